//! What the simulated banks of one process share.

use std::{num::NonZeroUsize, path::Path, time::Duration};

use parking_lot::Mutex;
use proofgate_checker::UpdateKind;
use proofgate_client::{Bank, ClientConfig, ModelDelivery};
use proofgate_core::{BankId, Body};
use proofgate_proof::{Parameters, dishonest};
use tokio::sync::Semaphore;

use super::{
    follower::RoundFollower, links::BankLinks, recorder::Recorder, selection::BankSelection,
};
use crate::{
    ClusterDirectory,
    workload::{
        Workload,
        schedule::{BankRole, BankSchedule},
    },
};

/// How a [`Shard`] runs its banks.
#[derive(Clone, Copy, Debug)]
pub struct ShardOptions {
    /// The banks to run.
    pub selection: BankSelection,
    /// How they obtain each new model.
    pub model_delivery: ModelDelivery,
    /// The number of proofs that are made at once.
    pub proving_threads: NonZeroUsize,
}

/// What the banks of a process share.
pub(super) struct ShardState {
    pub(super) workload: Workload,
    pub(super) directory: ClusterDirectory,
    pub(super) options: ShardOptions,
    pub(super) roles: Vec<BankRole>,
    pub(super) links: BankLinks,
    pub(super) parameters: Parameters,
    /// The index and the turns of the round that was scheduled last.
    pub(super) bank_schedules: Mutex<(u32, Vec<Option<BankSchedule>>)>,
    pub(super) proving_permits: Semaphore,
    pub(super) follower: RoundFollower,
    pub(super) recorder: Recorder,
}

impl ShardState {
    pub(super) async fn open_bank(&self, bank: BankId) -> anyhow::Result<Bank> {
        let config = load_config(&self.directory.get_bank_config_path(bank))?;
        let local_address = self.options.selection.get_local_address(bank);
        let bank = Bank::open(&ClientConfig {
            model_delivery: self.options.model_delivery,
            source_address: local_address.map(Into::into).or(config.source_address),
            proxy: self
                .links
                .get_address(bank)
                .map(Into::into)
                .or(config.proxy),
            ..config
        })?;
        let bank = bank.select_task(self.workload.tasks.get_name()).await?;
        if self.workload.banks.update == UpdateKind::Repeating {
            bank.replace_prover(dishonest::prove_distinct_rows);
        }
        Ok(bank)
    }

    pub(super) fn get_body_length(&self) -> usize {
        Body::get_length(&self.parameters)
    }

    pub(super) fn get_role(&self, bank: BankId) -> BankRole {
        self.roles[bank.0 as usize - 1]
    }

    pub(super) fn get_bank_schedule(&self, round_index: u32, bank: BankId) -> Option<BankSchedule> {
        let mut bank_schedules = self.bank_schedules.lock();
        if bank_schedules.0 != round_index {
            *bank_schedules = (
                round_index,
                self.workload.schedule_round(&self.roles, round_index),
            );
        }
        bank_schedules.1[bank.0 as usize - 1]
    }
}

/// The caller decides when to stop waiting, so a client's own timeouts must not end a call.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30 * 86_400);

pub(super) fn load_config(path: &Path) -> anyhow::Result<ClientConfig> {
    let mut config = ClientConfig::load(path)?;
    (
        config.timeouts.request,
        config.timeouts.submission,
        config.timeouts.round,
    ) = (CLIENT_TIMEOUT, CLIENT_TIMEOUT, None);
    Ok(config)
}
