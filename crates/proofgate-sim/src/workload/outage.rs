//! The banks that follow the library's advice, and those that have an outage in every round.

use proofgate_checker::Behavior;
use proofgate_core::Body;

use super::{OutageShare, Workload, schedule::BankRole};

/// The share of its body that a bank on a schedule sends before its outage.
pub const BODY_SHARE_BEFORE_OUTAGE: f64 = 1.0 / 3.0;
/// The time that the service gets to log the header of a bank whose upload an outage interrupts.
const HEADER_TIME_S: f64 = 0.05;
/// The round trips of that header and of the upload's start.
const ROUND_TRIP_COUNT: f64 = 2.0;

impl Workload {
    /// Selects the advised banks and those with outages, independently, among the plainly honest `roles`.
    pub(super) fn assign_advice_and_outages(&self, roles: &mut [BankRole]) {
        let [advised, interrupted] = ["advice", "outages"].map(|purpose| {
            let mut indices = self.shuffle_indices(&mut self.create_generator(purpose, 0));
            indices.retain(|&index| roles[index].behavior == Behavior::Honest);
            indices
        });
        let count_banks = |share: f64| (share * advised.len() as f64).round() as usize;
        for &index in &advised[..count_banks(self.banks.advised_fraction)] {
            roles[index].is_advised = true;
        }
        let (mut covered_share, mut start) = (0.0, 0);
        for outage in &self.outages {
            covered_share += outage.fraction;
            let end = count_banks(covered_share).min(interrupted.len());
            for &index in &interrupted[start..end] {
                roles[index].outage = Some(*outage);
            }
            start = end;
        }
    }

    /// Returns the start of `outage`, counted from the round's opening.
    pub fn compute_outage_start_s(&self, outage: OutageShare) -> f64 {
        self.round.duration_s + outage.end_s - outage.duration_s
    }

    /// Returns when a bank on a schedule must send, so that its outage starts in mid-upload.
    pub(super) fn compute_interrupted_send_s(&self, role: BankRole) -> Option<f64> {
        let outage = role.outage.filter(|_| !role.is_advised)?;
        let body_length = Body::get_length(&self.to_parameters().ok()?);
        let transfer_s = role.link_index.map_or(0.0, |index| {
            let byte_count = (BODY_SHARE_BEFORE_OUTAGE * body_length as f64) as usize;
            self.links[index].compute_transfer_s(byte_count, ROUND_TRIP_COUNT)
        });
        Some(self.compute_outage_start_s(outage) - transfer_s - HEADER_TIME_S)
    }
}
