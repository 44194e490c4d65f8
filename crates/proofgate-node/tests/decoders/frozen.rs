//! Compares this build with the files in `frozen/`, which hold the schema and the stored data of release 0.2.
//!
//! Until their formats are released, `cargo test --test decoders -- --ignored` writes them again.

use std::{collections::BTreeSet, fs, path::PathBuf};

use bytes::Bytes;
use openraft::{EntryPayload, testing::log_id, type_config::alias::EntryOf};
use proofgate_core::{
    protobuf::{Convert, Message},
    state::{Changes, ClusterState},
};
use proofgate_node::{
    rpc::{CommandBatch, RaftTypes, SnapshotMeta},
    schema::{self, change},
};
use prost::Message as _;

use crate::{
    samples::{DESCRIPTORS, format_path, list_methods},
    targets::{CLUSTER, support::cluster::Cluster},
};

const LOG_VERSION: u8 = 3;
const SNAPSHOT_VERSION: u8 = 2;

fn get_path(name: &str) -> PathBuf {
    PathBuf::from_iter([env!("CARGO_MANIFEST_DIR"), "tests/decoders/frozen", name])
}

fn read_file(name: &str) -> Bytes {
    fs::read(get_path(name)).unwrap().into()
}

/// Returns one line for each RPC, each field and each enum value.
fn describe_schema() -> BTreeSet<String> {
    let mut lines = BTreeSet::from_iter(list_methods().iter().map(|method| {
        let (request, response) = (method.input(), method.output());
        format!(
            "{}({}): {}",
            format_path(method),
            request.name(),
            response.name()
        )
    }));
    for message in DESCRIPTORS.all_messages() {
        lines.extend(message.fields().map(|field| {
            let label = match (
                field.is_list(),
                field.field_descriptor_proto().proto3_optional(),
            ) {
                (true, _) => "repeated ",
                (_, true) => "optional ",
                _ => "",
            };
            format!(
                "{} = {}: {label}{:?}",
                field.full_name(),
                field.number(),
                field.kind()
            )
        }));
    }
    for values in DESCRIPTORS.all_enums() {
        let describe = |value: prost_reflect::EnumValueDescriptor| {
            format!("{} = {}", value.full_name(), value.number())
        };
        lines.extend(values.values().map(describe));
    }
    let is_own = |line: &String| !line.starts_with("google.");
    let shorten = |line: String| line.replace("proofgate.v2.", "");
    lines.into_iter().filter(is_own).map(shorten).collect()
}

/// The parts of the frozen schema that only earlier releases send, and that nothing stores.
const RETIRED: &[&str] = &[
    "/Node/ReportBodies(",
    "ReportBodies.",
    "ReportVerdicts.claims ",
    "ReportVerdicts.released ",
    "ReportVerdicts.verdicts ",
    "Lease.has_backlog ",
    "CheckMaskClaims.round = 1:",
    "CommitteeNews.certified_count ",
    "CommitteeNews.proof_rounds ",
    "FetchProofs.round = 1:",
    "FoldJob.round = 1:",
    "FoldJob.timeout ",
    "FoldResult.",
    "RangeResult.err ",
    "StoreFold.",
    "SumRange.submissions ",
    "/Node/StoreFold(",
    "/Node/SumRange(",
    "Lease.round = 1:",
    "ReadBody.round = 1:",
    "ReadProof.round = 1:",
    "ReportVerdicts.round = 1:",
    "SumRange.round = 1:",
    "IngestView.copy_delays ",
    "IngestView.is_drained ",
    "View.announcement ",
    "View.certified_count ",
    "View.public_blobs ",
    "View.waits ",
    "RecordUpdate.observation ",
    "RecordVersion.observation_version ",
];

#[test]
fn schema_only_grows() {
    let (frozen, current) = (
        fs::read_to_string(get_path("schema.txt")).unwrap(),
        describe_schema(),
    );
    assert!(frozen.lines().count() > 500);
    let is_retired = |line: &str| RETIRED.iter().any(|prefix| line.starts_with(prefix));
    let is_changed = |&line: &&str| current.contains(line) == is_retired(line);
    let changed = Vec::from_iter(frozen.lines().filter(is_changed));
    assert_eq!(changed, [""; 0], "see the rules in docs/formats.md");
}

/// An earlier coordinator must reach the same state from the same log, and read this build's encoding of both.
#[test]
fn frozen_log_gives_the_frozen_snapshot() {
    let (record, snapshot) = (read_file("log-record.bin"), read_file("snapshot.bin"));
    assert_eq!(record[0], LOG_VERSION);
    let mut changes = schema::Record::decode(record.slice(1..)).unwrap().changes;
    let Some(change::Kind::Append(append)) = changes.remove(0).kind else {
        panic!("the record starts with entries");
    };
    let entries: Vec<EntryOf<RaftTypes>> = append.entries.into_value().unwrap();
    assert!(
        encode_record(&entries) == record,
        "the encoding of the log has changed"
    );

    let mut state = Cluster::create_empty().state;
    for entry in entries {
        let EntryPayload::Normal(CommandBatch::Current(commands)) = entry.payload else {
            panic!("each entry holds commands");
        };
        for command in commands {
            state.apply(command, &mut Changes::default());
        }
    }
    assert_eq!(state.certificates.len(), 2);
    let (meta, frozen_state): (SnapshotMeta, ClusterState) =
        schema::Snapshot::decode_versioned(SNAPSHOT_VERSION, snapshot.clone()).unwrap();
    assert!(
        state == frozen_state,
        "a command has another effect than before"
    );
    assert!(
        schema::Snapshot::encode_versioned(SNAPSHOT_VERSION, &(meta, state)) == snapshot,
        "the encoding of the snapshot has changed"
    );
}

fn encode_record(entries: &Vec<EntryOf<RaftTypes>>) -> Vec<u8> {
    let entries = Convert::from_value(entries);
    let record = schema::Record {
        peer_claims: Vec::new(),
        metadata: None,
        changes: vec![schema::Change {
            kind: Some(change::Kind::Append(change::Append { entries })),
        }],
    };
    [vec![LOG_VERSION], record.encode_to_vec()].concat()
}

#[test]
#[ignore = "overwrites the frozen files"]
fn write_frozen_files() {
    let entries = Vec::from_iter(CLUSTER.log.chunks(4).zip(1..).map(
        |(commands, index)| EntryOf::<RaftTypes> {
            log_id: log_id::<RaftTypes>(1, 1, index),
            payload: EntryPayload::Normal(CommandBatch::Current(commands.to_vec())),
        },
    ));
    let meta = SnapshotMeta {
        last_log_id: entries.last().map(|entry| entry.log_id),
        ..Default::default()
    };
    let snapshot =
        schema::Snapshot::encode_versioned(SNAPSHOT_VERSION, &(meta, CLUSTER.state.clone()));
    let schema = String::from_iter(describe_schema().into_iter().map(|line| line + "\n"));
    fs::write(get_path("log-record.bin"), encode_record(&entries)).unwrap();
    fs::write(get_path("snapshot.bin"), snapshot).unwrap();
    fs::write(get_path("schema.txt"), schema).unwrap();
}
