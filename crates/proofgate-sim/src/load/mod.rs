//! The banks and the operator of a workload, against a cluster that is up.
//!
//! They need only addresses and credentials, know nothing of faults, and have no channel between
//! them: each follows the announced rounds and writes its own history.

mod bank;
mod close_times;
mod follower;
pub(crate) mod forgery;
mod links;
mod operator;
mod outage;
mod outgoing;
mod preparation;
mod recorder;
mod selection;
mod shard_state;
mod upload_faults;

use std::sync::Arc;

use anyhow::Context;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use proofgate_checker::EventKind;
use proofgate_client::Session;
use tokio::{sync::Semaphore, task::JoinSet};

pub(crate) use self::links::BankLinks;
use self::{
    bank::SimulatedBank,
    shard_state::{ShardState, load_config},
};
pub use self::{
    follower::{OpenedRound, RoundFollower},
    operator::{RoundDriver, describe_run},
    recorder::Recorder,
    selection::{BankSelection, ShardId},
    shard_state::ShardOptions,
};
use crate::{ClusterDirectory, workload::Workload};

/// Limits the memory of the proofs that a process makes at once to about 7 GB.
const MAX_PROVING_COORDINATES: usize = 2 * proofgate_model::MAX_DIMENSION;
const MIN_CONCURRENT_READ_COUNT: usize = 4;
/// The banks of a process read in at most this many waves, each of which takes several round trips.
const MAX_READ_WAVE_COUNT: usize = 20;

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
        let session = (Session::open(&config)?.select_task(workload.tasks.get_name())).await?;
        let follower = RoundFollower::new(session, recorder.clone(), workload.rounds).await?;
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
        let banks = futures::stream::iter(own_roles)
            .map(|role| SimulatedBank::open(&state, role, Arc::default()))
            .buffered(MIN_CONCURRENT_READ_COUNT)
            .try_collect()
            .await?;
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
            .buffer_unordered(self.count_concurrent_reads())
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
            .buffer_unordered(self.count_concurrent_reads())
            .try_collect()
            .await
    }

    fn count_concurrent_reads(&self) -> usize {
        (self.banks.len().div_ceil(MAX_READ_WAVE_COUNT)).max(MIN_CONCURRENT_READ_COUNT)
    }

    /// Records the error of `result` if it is one of the client library.
    pub fn record_failure(&self, result: &anyhow::Result<()>) {
        self.state.recorder.record_client_error(result);
    }

    /// Ends the history.
    pub fn close_history(&self) -> anyhow::Result<()> {
        self.state.recorder.record_event(EventKind::End);
        self.state.recorder.flush_events()
    }
}
