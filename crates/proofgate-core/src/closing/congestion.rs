//! Detects that the service's links toward the banks are the bottleneck of the uploads.
//!
//! A node cannot see that in one upload, which looks like that of a slow bank. Congestion therefore begins only while
//! most of the round's banks upload at once, too slowly each, and together about as fast as the service has received
//! in this round. It lasts only while a node keeps receiving at such a rate, and each bank's bytes count twice at most.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{UploadProgress, upload_rate::SAMPLE_DURATION};
use crate::{BankId, Principal, SubmissionId};

/// Fewer banks may be slow by coincidence.
const MIN_BANK_COUNT: usize = 3;
/// A node is saturated while it receives at least this share of the busiest node's rate. Links differ.
const MIN_NODE_RATE_SHARE: f64 = 0.25;
/// Congestion outlasts one sample without evidence, in which the banks may be reconnecting.
const EVIDENCE_DURATION: Duration = SAMPLE_DURATION.saturating_mul(2);
/// An upload that moves to another node may send its body again.
const MAX_COUNTED_BODIES: u64 = 2;

/// The properties of a round by which its uploads are judged.
#[derive(Clone, Copy)]
pub(super) struct UploadLoad {
    pub submission_count: usize,
    pub body_length: u64,
    /// In bytes per second.
    pub min_upload_rate: f64,
}

#[derive(Default)]
pub(super) struct Congestion {
    offsets: BTreeMap<(Principal, SubmissionId), u64>,
    counted_bytes: BTreeMap<BankId, u64>,
    sample_bytes: BTreeMap<Principal, u64>,
    sample_time: Duration,
    /// The highest rate of all nodes together, in bytes per second.
    peak_rate: f64,
    episode: Option<Episode>,
}

#[derive(Default)]
struct Episode {
    /// The most banks that have been slow at once.
    bank_count: usize,
    busiest_node_rate: f64,
    remaining_time: Duration,
}

impl Congestion {
    /// Advances by one tick, after which `uploads` are open, and returns whether the links are congested.
    pub fn advance(
        &mut self,
        uploads: impl Iterator<Item = (Principal, UploadProgress)>,
        load: UploadLoad,
        elapsed: Duration,
    ) -> bool {
        let previous_offsets = std::mem::take(&mut self.offsets);
        let mut senders: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for (node, upload) in uploads {
            let (key, bank) = ((node, upload.submission), upload.submission.bank);
            self.offsets.insert(key, upload.received_bytes);
            let added = (previous_offsets.get(&key))
                .map_or(0, |&offset| upload.received_bytes.saturating_sub(offset));
            let counted = self.counted_bytes.entry(bank).or_default();
            let added = added.min(load.body_length * MAX_COUNTED_BODIES - *counted);
            *counted += added;
            *self.sample_bytes.entry(node).or_default() += added;
            if !upload.is_blocked {
                senders.entry(node).or_default().insert(bank);
            }
        }
        if let Some(episode) = &mut self.episode {
            episode.remaining_time = episode.remaining_time.saturating_sub(elapsed);
        }
        self.sample_time += elapsed;
        if self.sample_time >= SAMPLE_DURATION {
            self.evaluate_sample(&senders, load);
        }
        // The banks that submit later count too, so a few early ones cannot prepare a pause.
        self.episode.take_if(|episode| {
            episode.remaining_time.is_zero() || episode.bank_count * 2 <= load.submission_count
        });
        self.episode.is_some()
    }

    fn evaluate_sample(
        &mut self,
        senders: &BTreeMap<Principal, BTreeSet<BankId>>,
        load: UploadLoad,
    ) {
        let seconds = std::mem::take(&mut self.sample_time).as_secs_f64();
        let rates: BTreeMap<_, _> = (std::mem::take(&mut self.sample_bytes).into_iter())
            .map(|(node, byte_count)| (node, byte_count as f64 / seconds))
            .collect();
        let is_too_slow = |rate, bank_count| rate < bank_count as f64 * load.min_upload_rate;
        let total_rate: f64 = rates.values().sum();
        self.peak_rate = self.peak_rate.max(total_rate);
        let bank_count = BTreeSet::from_iter(senders.values().flatten()).len();
        if bank_count >= MIN_BANK_COUNT
            && bank_count * 2 > load.submission_count
            && is_too_slow(total_rate, bank_count)
            && total_rate >= load.min_upload_rate.max(self.peak_rate / 2.0)
        {
            let episode = self.episode.get_or_insert_default();
            episode.bank_count = episode.bank_count.max(bank_count);
            episode.busiest_node_rate =
                (rates.values().copied()).fold(episode.busiest_node_rate, f64::max);
            episode.remaining_time = EVIDENCE_DURATION;
        } else if let Some(episode) = &mut self.episode {
            let is_saturated = |(node, banks): (_, &BTreeSet<_>)| {
                banks.len() > 1
                    && rates[node] >= episode.busiest_node_rate * MIN_NODE_RATE_SHARE
                    && is_too_slow(rates[node], banks.len())
            };
            if senders.iter().any(is_saturated) {
                episode.remaining_time = EVIDENCE_DURATION;
            }
        }
    }
}
