//! An operator: changes settings and membership, and reads the status.

use std::time::Duration;

use proofgate_core::{Digest, Role, state::Operation};
use proofgate_model::{Model, OptimizerState};
use proofgate_proto::{
    operator::{Administration, GetAdministration, GetStatus, LoadModel, Operate},
    status::ClusterStatus,
};

use crate::{Error, OperatorConfig, Session, failover::Schedule};

/// The time that [`Operator::get_status`] waits for a coordinator that is in contact with a majority.
const READY_STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A model is sent to a second coordinator only if the first is slower than this.
const MIN_LOAD_BYTES_PER_SECOND: f64 = 2e6;

/// An operator. Clones share their state.
#[derive(Clone)]
pub struct Operator(Session);

impl Operator {
    /// Loads the files that `config` names. It opens no connection.
    pub fn open(config: &OperatorConfig) -> Result<Self, Error> {
        Self::from_session(Session::open(config)?)
    }

    /// Creates an operator that makes its calls through `session`.
    pub fn from_session(session: Session) -> Result<Self, Error> {
        session.require_role(Role::Operator).map(Self)
    }

    /// Returns the session, which reads rounds, certificates, models and audit bundles.
    pub fn get_session(&self) -> &Session {
        &self.0
    }

    /// Applies `operation` exactly once, however often it is retried.
    pub async fn operate(&self, operation: Operation) -> Result<(), Error> {
        self.follow_committee().await?;
        let request = Operate {
            id: Digest(rand::random()),
            operation,
        };
        self.0
            .call_coordinators(request, Schedule::BULK, |_| Ok(()))
            .await?
            .map_err(Error::OperationRefused)
    }

    /// Sets the initial model and optimizer state. This is possible only before round 1.
    pub async fn load_model(
        &self,
        model: &Model,
        optimizer_state: &OptimizerState,
    ) -> Result<(), Error> {
        self.follow_committee().await?;
        let request = LoadModel {
            id: Digest(rand::random()),
            model: model.as_bytes().clone(),
            optimizer_state: optimizer_state.as_bytes().clone(),
        };
        let transfer_time = Duration::from_secs_f64(
            (request.model.len() + request.optimizer_state.len()) as f64
                / MIN_LOAD_BYTES_PER_SECOND,
        );
        let schedule = Schedule {
            wait: transfer_time,
            ..Schedule::BULK
        };
        self.0
            .call_coordinators(request, schedule, |_| Ok(()))
            .await?
            .map_err(Error::OperationRefused)
    }

    /// Returns the view of a ready coordinator or, if none is ready, of any that answers.
    pub async fn get_status(&self) -> Result<ClusterStatus, Error> {
        let check_ready = |status: &ClusterStatus| {
            if status.is_ready {
                Ok(())
            } else {
                Err("it is not ready".to_owned())
            }
        };
        let ready_status = self
            .0
            .call_coordinators(GetStatus, Schedule::IMMEDIATE, check_ready);
        let Ok(status) = tokio::time::timeout(READY_STATUS_TIMEOUT, ready_status).await else {
            return self
                .0
                .call_coordinators(GetStatus, Schedule::IMMEDIATE, |_| Ok(()))
                .await;
        };
        let status = status?;
        let committees = self.0.get_committees();
        if status
            .voters
            .iter()
            .any(|&voter| committees.get_latest().find_member(voter).is_none())
        {
            self.follow_committee().await?;
        }
        Ok(status)
    }

    /// Returns the settings, the roster and the record of operator actions.
    pub async fn get_administration(&self) -> Result<Administration, Error> {
        self.follow_committee().await?;
        self.0
            .call_coordinators(GetAdministration, Schedule::BULK, |_| Ok(()))
            .await
    }

    /// Learns and saves committee changes, and finds a coordinator that answers.
    async fn follow_committee(&self) -> Result<(), Error> {
        self.0.get_round().await.map(drop)
    }
}
