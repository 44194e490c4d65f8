//! The banks and the operator of a workload, against a cluster that is up.
//!
//! They need only addresses and credentials, know nothing of faults, and have no channel between
//! them: each follows the announced rounds and writes its own history.

mod bank;
mod follower;
pub(crate) mod forgery;
mod links;
mod operator;
mod outage;
mod preparation;
mod recorder;
mod selection;
mod upload_faults;

use std::{num::NonZeroUsize, path::Path, sync::Arc, time::Duration};

use anyhow::Context;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use proofgate_checker::EventKind;
use proofgate_client::{Bank, ClientConfig, ModelDelivery, Session};
use proofgate_core::{BankId, Body};
use proofgate_proof::Parameters;
use tokio::{sync::Semaphore, task::JoinSet};

use self::bank::SimulatedBank;
pub(crate) use self::links::BankLinks;
pub use self::{
    follower::{OpenedRound, RoundFollower},
    operator::{RoundDriver, describe_run},
    recorder::Recorder,
    selection::{BankSelection, ShardId},
};
use crate::{
    ClusterDirectory,
    workload::{
        Workload,
        schedule::{BankRole, BankSchedule},
    },
};

/// The caller decides when to stop waiting, so a client's own timeouts must not end a call.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30 * 86_400);
/// Limits the memory of the proofs that a process makes at once to about 7 GB.
const MAX_PROVING_COORDINATES: usize = 2 * proofgate_model::MAX_DIMENSION;
const CONCURRENT_READ_COUNT: usize = 4;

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
struct ShardState {
    workload: Workload,
    directory: ClusterDirectory,
    options: ShardOptions,
    roles: Vec<BankRole>,
    links: BankLinks,
    parameters: Parameters,
    /// The index and the turns of the round that was scheduled last.
    bank_schedules: Mutex<(u32, Vec<Option<BankSchedule>>)>,
    proving_permits: Semaphore,
    follower: RoundFollower,
    recorder: Recorder,
}

impl ShardState {
    fn open_bank(&self, bank: BankId) -> anyhow::Result<Bank> {
        let config = load_config(&self.directory.get_bank_config_path(bank))?;
        let local_address = self.options.selection.get_local_address(bank);
        Ok(Bank::open(&ClientConfig {
            model_delivery: self.options.model_delivery,
            source_address: local_address.map(Into::into).or(config.source_address),
            proxy: self
                .links
                .get_address(bank)
                .map(Into::into)
                .or(config.proxy),
            ..config
        })?)
    }

    fn get_body_length(&self) -> usize {
        Body::get_length(&self.parameters)
    }

    fn get_role(&self, bank: BankId) -> BankRole {
        self.roles[bank.0 as usize - 1]
    }

    fn get_bank_schedule(&self, round_index: u32, bank: BankId) -> Option<BankSchedule> {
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

fn load_config(path: &Path) -> anyhow::Result<ClientConfig> {
    let mut config = ClientConfig::load(path)?;
    (
        config.timeouts.request,
        config.timeouts.submission,
        config.timeouts.round,
    ) = (CLIENT_TIMEOUT, CLIENT_TIMEOUT, None);
    Ok(config)
}

/// The simulated banks of one process.
pub struct Shard {
    state: Arc<ShardState>,
    banks: Vec<Arc<SimulatedBank>>,
}

impl Shard {
    /// Loads the banks' credentials, and waits until the cluster says which round is next.
    pub async fn open(
        workload: Workload,
        directory: ClusterDirectory,
        options: ShardOptions,
        recorder: Recorder,
    ) -> anyhow::Result<Self> {
        let roles = workload.assign_roles();
        let own_roles = options.selection.select_roles(&roles)?;
        let mut config = load_config(&directory.get_bank_config_path(own_roles[0].bank))?;
        config.state_directory.push("follower");
        let follower =
            RoundFollower::new(Session::open(&config)?, recorder.clone(), workload.rounds).await?;
        let parameters = workload.to_parameters()?;
        proofgate_proof::prepare_prover(&parameters);
        let proof_count = MAX_PROVING_COORDINATES / workload.round.dimension;
        let proving_permits = Semaphore::new(options.proving_threads.get().min(proof_count));
        let bank_schedules = Mutex::new((1, workload.schedule_round(&roles, 1)));
        let state = Arc::new(ShardState {
            links: BankLinks::start(&workload, options.selection, &own_roles)?,
            workload,
            directory,
            options,
            roles,
            parameters,
            bank_schedules,
            proving_permits,
            follower,
            recorder,
        });
        let banks = own_roles
            .into_iter()
            .map(|role| SimulatedBank::open(&state, role, Arc::default()))
            .collect::<Result<_, _>>()?;
        Ok(Self { state, banks })
    }

    /// Returns the progress of the rounds.
    pub fn get_follower(&self) -> &RoundFollower {
        &self.state.follower
    }

    /// Has each bank connect and create its state directory, as it would have in an earlier round.
    pub async fn connect_banks(&self) -> anyhow::Result<()> {
        let reads = futures::stream::iter(&self.banks)
            .map(|bank| bank.bank.get_session().get_round().map_ok(drop));
        Ok(reads
            .buffer_unordered(CONCURRENT_READ_COUNT)
            .try_collect()
            .await?)
    }

    /// Runs until every bank has its answers and the last model. Dropping the future stops the banks.
    pub async fn run_rounds(&self) -> anyhow::Result<()> {
        let run_bank = |bank: Arc<SimulatedBank>| async move {
            let result = match bank.role.outage {
                Some(outage) => bank.run_with_outages(outage).await,
                None => bank.run_rounds().await,
            };
            result.with_context(|| format!("bank {}", bank.role.bank))
        };
        let mut tasks: JoinSet<_> = self.banks.iter().cloned().map(run_bank).collect();
        let banks = async {
            while let Some(result) = tasks.join_next().await {
                result??;
            }
            Ok(())
        };
        tokio::try_join!(self.state.follower.follow_rounds(), banks).map(drop)
    }

    /// Asks again for every certificate, and for every outcome that was not asked for again yet.
    pub async fn recheck_answers(&self) -> anyhow::Result<()> {
        self.state.follower.recheck_certificates().await?;
        let rechecks =
            futures::stream::iter(&self.banks).map(|bank| bank.recheck_outcomes(u64::MAX));
        rechecks
            .buffer_unordered(CONCURRENT_READ_COUNT)
            .try_collect()
            .await
    }

    /// Ends the history.
    pub fn close_history(&self) -> anyhow::Result<()> {
        self.state.recorder.record_event(EventKind::End);
        self.state.recorder.flush_events()
    }
}
