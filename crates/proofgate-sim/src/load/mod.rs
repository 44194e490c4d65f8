//! The banks and the operator of a workload, against a cluster that is up.
//!
//! They need only addresses and credentials, know nothing of faults, and have no channel between
//! them: each follows the announced rounds and writes its own history.

mod bank;
mod follower;
pub(crate) mod forgery;
mod operator;
mod preparation;
mod recorder;

use std::{net::Ipv4Addr, num::NonZeroUsize, path::Path, str::FromStr, sync::Arc, time::Duration};

use anyhow::Context;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use proofgate_checker::EventKind;
use proofgate_client::{Bank, ClientConfig, ModelDelivery, Session};
use proofgate_core::BankId;
use proofgate_proof::Parameters;
use tokio::{sync::Semaphore, task::JoinSet};

use self::bank::SimulatedBank;
pub use self::{
    follower::{OpenedRound, RoundFollower},
    operator::{RoundDriver, describe_run},
    recorder::Recorder,
};
use crate::{
    ClusterDirectory,
    workload::{
        Workload,
        schedule::{BankRole, Turn},
    },
};

/// The caller decides when to stop waiting, so a client's own timeouts must not end a call.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30 * 86_400);
const CONCURRENT_READ_COUNT: usize = 4;
const FIRST_BANK_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 0);

/// One of several equal parts of the banks, written `index/count` with `index` from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShardId {
    /// The part.
    pub index: u32,
    /// The number of parts.
    pub count: u32,
}

impl FromStr for ShardId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let shard = text.split_once('/').and_then(|(index, count)| {
            Some(Self {
                index: index.parse().ok()?,
                count: count.parse().ok()?,
            })
        });
        shard
            .filter(|shard| shard.index < shard.count)
            .ok_or(format!(
                "expected INDEX/COUNT with INDEX from 0 to COUNT - 1, found {text:?}"
            ))
    }
}

/// How a [`Shard`] runs its banks.
#[derive(Clone, Copy, Debug)]
pub struct ShardOptions {
    /// The banks to run.
    pub shard: ShardId,
    /// How they obtain each new model.
    pub model_delivery: ModelDelivery,
    /// The number of proofs that are made at once.
    pub proving_threads: NonZeroUsize,
    /// Whether the cluster listens on the loopback interface, where each bank gets its own address.
    pub is_cluster_local: bool,
}

/// What the banks of a process share.
struct ShardState {
    workload: Workload,
    directory: ClusterDirectory,
    options: ShardOptions,
    roles: Vec<BankRole>,
    /// The index and the turns of the round that was scheduled last.
    turns: Mutex<(u32, Vec<Option<Turn>>)>,
    proving_permits: Semaphore,
    follower: RoundFollower,
    recorder: Recorder,
}

impl ShardState {
    fn open_bank(&self, bank: BankId) -> anyhow::Result<Bank> {
        let config = load_config(&self.directory.get_bank_config_path(bank))?;
        // Past 14,000 connections between one pair of addresses, Linux takes milliseconds to find a port.
        let own_address = (self.options.is_cluster_local && cfg!(target_os = "linux"))
            .then(|| Ipv4Addr::from_bits(FIRST_BANK_ADDRESS.to_bits() + bank.0).into());
        Ok(Bank::open(&ClientConfig {
            model_delivery: self.options.model_delivery,
            source_address: own_address.or(config.source_address),
            ..config
        })?)
    }

    fn get_role(&self, bank: BankId) -> BankRole {
        self.roles[bank.0 as usize - 1]
    }

    fn get_turn(&self, round_index: u32, bank: BankId) -> Option<Turn> {
        let mut turns = self.turns.lock();
        if turns.0 != round_index {
            *turns = (
                round_index,
                self.workload.schedule_round(&self.roles, round_index),
            );
        }
        turns.1[bank.0 as usize - 1]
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
        let (roles, ShardId { index, count }) = (workload.assign_roles(), options.shard);
        let own_roles: Vec<_> = roles
            .iter()
            .copied()
            .skip(index as usize)
            .step_by(count as usize)
            .collect();
        let first_role = own_roles.first().with_context(|| {
            format!(
                "shard {index}/{count} has no bank; banks.count is {}",
                roles.len()
            )
        })?;
        let mut config = load_config(&directory.get_bank_config_path(first_role.bank))?;
        config.state_directory.push("follower");
        let follower =
            RoundFollower::new(Session::open(&config)?, recorder.clone(), workload.rounds).await?;
        let round = &workload.round;
        // The prover's tables do not depend on the number of subsets.
        let parameters = Parameters::new(
            round.dimension,
            round.coordinate_bound,
            round.l2_bound.pow(2),
            workload.banks.count,
            3,
        )?;
        proofgate_proof::prepare_prover(&parameters);
        let proving_permits = Semaphore::new(options.proving_threads.get());
        let turns = Mutex::new((1, workload.schedule_round(&roles, 1)));
        let state = Arc::new(ShardState {
            workload,
            directory,
            options,
            roles,
            turns,
            proving_permits,
            follower,
            recorder,
        });
        let banks = own_roles
            .into_iter()
            .map(|role| SimulatedBank::open(&state, role))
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
            bank.run_rounds()
                .await
                .with_context(|| format!("bank {}", bank.role.bank))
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
