//! Compares the size and the encoding time of messages with postcard's for the same values.

#[path = "../../proofgate-core/tests/support/mod.rs"]
mod support;

use std::{hint::black_box, time::Instant};

use bytes::Bytes;
use openraft::{EntryPayload, raft::AppendEntriesRequest, testing::log_id};
use proofgate_core::{
    BankId, Digest, SubmissionId, encoding,
    protobuf::{Convert, Message},
    state::Command,
};
use proofgate_node::{
    rpc::{CommandBatch, FetchProofs, RaftTypes, Vote},
    schema,
};
use proofgate_proto::bank::{GetRound, Submit};
use serde::{Serialize, de::DeserializeOwned};
use support::cluster::Cluster;

/// Returns the nanoseconds per call in the fastest of 200 batches.
fn measure_time<T>(length: usize, mut work: impl FnMut() -> T) -> f64 {
    let call_count = (200_000 / length.max(200)).max(1);
    let run_batch = |_| {
        let start = Instant::now();
        (0..call_count).for_each(|_| drop(black_box(work())));
        start.elapsed().as_nanos() as f64 / call_count as f64
    };
    (0..200).map(run_batch).fold(f64::INFINITY, f64::min)
}

/// `fields` holds the fields of `value` in a form that serde encodes.
fn print_row<M: Message + Convert<T>, T, F: Serialize + DeserializeOwned>(
    name: &str,
    value: &T,
    fields: &F,
) {
    let (postcard, protobuf) = (encoding::encode(fields), M::encode_value(value));
    let (lengths, protobuf) = ([postcard.len(), protobuf.len()], Bytes::from(protobuf));
    let times = [
        measure_time(lengths[0], || encoding::encode(black_box(fields))),
        measure_time(lengths[0], || M::encode_value(black_box(value))),
        measure_time(lengths[0], || {
            encoding::decode::<F>(black_box(&postcard)).unwrap()
        }),
        measure_time(lengths[0], || {
            M::decode_value::<T>(protobuf.clone()).unwrap()
        }),
    ];
    println!(
        "{name}: bytes {lengths:?}, encoding {:.0?} ns, decoding {:.0?} ns",
        &times[..2],
        &times[2..]
    );
}

fn print_append(name: &str, commands: Vec<Command>) {
    let (raft_id, index) = (2, 100_000);
    let entry = (!commands.is_empty()).then(|| openraft::Entry {
        log_id: log_id::<RaftTypes>(5, raft_id, index + 1),
        payload: EntryPayload::Normal(CommandBatch::Current(commands)),
    });
    let request = AppendEntriesRequest::<RaftTypes> {
        vote: Vote::new_committed(5, raft_id),
        prev_log_id: Some(log_id::<RaftTypes>(5, raft_id, index)),
        entries: Vec::from_iter(entry),
        leader_commit: Some(log_id::<RaftTypes>(5, raft_id, index)),
    };
    print_row::<schema::AppendEntriesRequest, _, _>(name, &request, &request);
}

fn main() {
    println!("Each pair is [postcard, protobuf].");
    let request = GetRound {
        min_round: 1_000,
        wait_ms: 30_000,
        committee_version: 1,
    };
    print_row::<schema::GetRound, _, _>("GetRound", &request, &(1_000u64, 30_000u32, 1u32));

    let mut cluster = Cluster::start();
    let submission = cluster.accept_banks(0..2).remove(0);
    let (header, commitment) = (
        submission.header.clone(),
        Some(submission.commitment.clone()),
    );
    let request = Submit {
        header: header.clone(),
        commitment: commitment.clone(),
        min_log_index: 100_000,
        wait_ms: 30_000,
        is_uploading: true,
        round_trip_ms: None,
    };
    let fields = (
        header.clone(),
        commitment.clone(),
        100_000u64,
        30_000u32,
        true,
    );
    print_row::<schema::Submit, _, _>("Submit", &request, &fields);
    let outcome = cluster
        .get_outcome(&submission)
        .expect("the submission is decided");
    print_row::<schema::Outcome, _, _>("Receipt", &outcome, &outcome);

    print_append("AppendEntries, empty", Vec::new());
    print_append(
        "AppendEntries, 64 headers",
        vec![Command::Submit { header, commitment }; 64],
    );

    let submissions = Vec::from_iter((0..64).map(|bank| SubmissionId {
        bank: BankId(bank),
        digest: Digest::compute(&bank.to_le_bytes()),
    }));
    let fields = (1_000u64, submissions.clone());
    let request = FetchProofs {
        round: proofgate_core::TaskId::default().to_round(1_000),
        submissions,
    };
    print_row::<schema::FetchProofs, _, _>("FetchProofs, 64 ids", &request, &fields);

    let range = Bytes::from(vec![7; 4 << 20]);
    print_row::<schema::BytesValue, _, _>("Range of 4 MiB", &range, &range);
}
