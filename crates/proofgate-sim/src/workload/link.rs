//! The banks' links, and the times that follow from them.

use std::time::Duration;

use proofgate_core::Committee;
use proofgate_proof::{ParameterError, Parameters};

use super::{LinkShare, Workload};

/// The documented body window is this time, plus the time of a body at [`BODY_WINDOW_RATE`].
const BASE_BODY_WINDOW_S: f64 = 4.0;
const BODY_WINDOW_RATE: f64 = 500e3;
/// TLS and HTTP/2 add this share to a transfer at most.
pub(super) const PROTOCOL_OVERHEAD: f64 = 0.01;
/// The round trips of a header, of a new connection and of an upload.
pub(super) const UPLOAD_ROUND_TRIP_COUNT: f64 = 5.0;

/// Returns the time that the service promises a body after the deadline.
pub fn compute_body_window_s(body_length: usize) -> f64 {
    BASE_BODY_WINDOW_S + body_length as f64 / BODY_WINDOW_RATE
}

impl Workload {
    /// Returns the parameters of the workload's proofs.
    pub fn to_parameters(&self) -> Result<Parameters, ParameterError> {
        let member_count = self.cluster.coordinators as usize;
        let subset_count = (0..Committee::compute_subset_size(member_count))
            .fold(1, |count, chosen| {
                count * (member_count - chosen) / (chosen + 1)
            });
        Parameters::new(
            self.round.dimension,
            self.round.coordinate_bound,
            self.round.l2_bound.pow(2),
            self.banks.count,
            subset_count,
        )
    }

    /// Returns the index into `links` of every bank, in id order.
    pub(super) fn assign_links(&self) -> Vec<Option<usize>> {
        let indices = self.shuffle_indices(&mut self.create_generator("links", 0));
        let mut link_indices = vec![None; indices.len()];
        // Rounding the cumulative share keeps links whose fractions sum to 1 from missing a bank.
        let (mut covered_share, mut start) = (0.0, 0);
        for (link_index, link) in self.links.iter().enumerate() {
            covered_share += link.fraction;
            let end = ((covered_share * indices.len() as f64).round() as usize).min(indices.len());
            indices[start..end]
                .iter()
                .for_each(|&index| link_indices[index] = Some(link_index));
            start = end;
        }
        link_indices
    }
}

impl LinkShare {
    /// Returns the round-trip time.
    pub fn get_round_trip(&self) -> Duration {
        Duration::from_secs_f64(self.round_trip_ms / 1e3)
    }

    /// Returns the time that `byte_count` bytes and `round_trip_count` round trips take.
    pub fn compute_transfer_s(&self, byte_count: usize, round_trip_count: f64) -> f64 {
        let bit_count = byte_count as f64 * 8.0 * (1.0 + PROTOCOL_OVERHEAD);
        round_trip_count * self.round_trip_ms / 1e3
            + self.mbit_s.map_or(0.0, |mbit_s| bit_count / mbit_s / 1e6)
    }

    /// Returns whether a body whose sending starts `margin_s` before the deadline misses the body window.
    pub fn is_too_slow(&self, body_length: usize, margin_s: f64) -> bool {
        self.compute_transfer_s(body_length, UPLOAD_ROUND_TRIP_COUNT)
            > margin_s + compute_body_window_s(body_length)
    }
}
