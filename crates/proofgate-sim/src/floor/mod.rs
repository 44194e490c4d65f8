//! The floor of a workload: its bytes, on its schedule and links, over plain TCP and with no service.
//!
//! Each bank sends a body to one server, which forwards it to the other holders as it arrives. Once
//! the deadline has passed and every body has arrived, each bank receives the bytes of an aggregate
//! from one server. Connections are open before the round. There is no TLS, disk, proof or sum.

mod bank;
mod server;

use std::time::{Duration, SystemTime};

use proofgate_core::{BankId, Body, Committee};
use proofgate_model::{CompactStep, DEFAULT_STEP_BITS};
use tokio::time::Instant;

pub use self::{
    bank::{BankTimes, FloorReport, run_banks},
    server::run_server,
};
use crate::workload::{
    Workload,
    schedule::{BankRole, BankSchedule},
};

const CHUNK_BYTES: usize = 256 * 1_024;
/// `sqrt(2 * pi * e)`: a normal value has the entropy of a uniform one over this many standard deviations.
const NORMAL_ENTROPY_WIDTH: f64 = 4.13;

/// What every process of one run must agree on.
#[derive(Clone, Debug)]
pub struct FloorPlan {
    /// The banks, their links and their schedule in round 1. Faults are ignored.
    pub workload: Workload,
    /// The `host:port` of every server. The first `cluster.ingest_nodes` take bodies, or else all.
    pub servers: Vec<String>,
    /// When the round opens.
    pub opening: SystemTime,
    /// The bytes that each bank receives; by default an estimate of the compact step's size.
    pub download_bytes: Option<usize>,
}

/// What a connection is for. It starts with this byte.
#[repr(u8)]
enum Purpose {
    Upload,
    Copy,
    Download,
    /// A server says that all of its uploads have arrived.
    Completion,
}

impl FloorPlan {
    fn to_instant(&self, offset_s: f64) -> Instant {
        let time = self.opening + Duration::from_secs_f64(offset_s);
        match time.duration_since(SystemTime::now()) {
            Ok(remaining) => Instant::now() + remaining,
            Err(elapsed) => Instant::now() - elapsed.duration(),
        }
    }

    fn get_body_length(&self) -> anyhow::Result<usize> {
        Ok(Body::get_length(&self.workload.to_parameters()?))
    }

    fn get_download_bytes(&self) -> usize {
        let round = &self.workload.round;
        let deviation = round.l2_bound as f64
            * (f64::from(self.workload.banks.count) / round.dimension as f64).sqrt();
        let bit_count = (NORMAL_ENTROPY_WIDTH * deviation).log2().clamp(1.0, 32.0);
        let lossless_bytes = (round.dimension as f64 * bit_count / 8.0) as usize;
        let step_bits = round.step_bits.unwrap_or(DEFAULT_STEP_BITS);
        let budget = CompactStep::compute_budget(step_bits, round.dimension);
        self.download_bytes.unwrap_or(
            match CompactStep::may_round(self.workload.banks.count, round.dimension) {
                true => lossless_bytes.min(budget),
                false => lossless_bytes,
            },
        )
    }

    fn count_holders(&self) -> usize {
        match self.workload.cluster.ingest_nodes as usize {
            0 => self.servers.len(),
            count => count.min(self.servers.len()),
        }
    }

    fn count_copies(&self) -> usize {
        Committee::compute_subset_size(self.workload.cluster.coordinators as usize)
    }

    fn get_upload_server(&self, bank: BankId) -> usize {
        bank.0 as usize % self.count_holders()
    }

    /// Lists every bank, with its schedule if it sends a whole body on time.
    fn list_banks(&self) -> Vec<(BankRole, Option<BankSchedule>)> {
        use proofgate_checker::Behavior::{AbandonUpload, CommitOnly, Late, TrickleUpload};
        let roles = self.workload.assign_roles();
        let bank_schedules = self.workload.schedule_round(&roles, 1);
        let select_bank_schedule = |(role, bank_schedule): (BankRole, Option<BankSchedule>)| {
            (
                role,
                bank_schedule.filter(|_| {
                    ![AbandonUpload, CommitOnly, Late, TrickleUpload].contains(&role.behavior)
                }),
            )
        };
        roles
            .into_iter()
            .zip(bank_schedules)
            .map(select_bank_schedule)
            .collect()
    }
}
