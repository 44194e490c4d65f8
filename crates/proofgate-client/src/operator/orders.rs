//! Signs an order, and sends it until it has taken effect once, or is refused.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use proofgate_core::{
    Digest, ModelState, NamedTask, Signed, format_task_option,
    state::{Approvals, Operation, Order},
    timeouts::compute_slow_copy_timeout,
};
use proofgate_model::{Model, OptimizerState};
use proofgate_proto::operator::{FindOrder, GetChainHead, LoadModel, Operate, OrderOutcome};
use proofgate_transport::{Code, Endpoint, Status, call_hedged, split_into_chunks};
use tokio::time::{Instant, sleep};

use super::{Operator, get_unix_time_s};
use crate::{Error, failover::Schedule, observation::Request, run_blocking, storage};

/// A coordinator checks a model, and stores it on a majority, at least this fast.
const MIN_STORE_BYTES_PER_SECOND: f64 = 2e6;
/// An upload that sends less than this in `timeouts.request` has stalled. Keepalives send far less.
const MIN_PROGRESS_BYTES: u64 = 16 << 10;
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// An upload is limited by its progress instead.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(7 * 86_400);
const AWAITS_UPGRADE: &str = "the cluster was founded by an earlier release, and has pinned no operator's key; run `proofgate operator upgrade` first";

/// The encodings of a model and of its optimizer state.
pub type ModelFiles = [Bytes; 2];

/// Returns the encodings of `model` and `optimizer_state`.
pub fn get_model_files(model: &Model, optimizer_state: &OptimizerState) -> ModelFiles {
    [model.as_bytes().clone(), optimizer_state.as_bytes().clone()]
}

/// The orders of one command. They share an id, so at most one of them is logged.
struct OrderAttempts {
    id: Digest,
    /// The task of an operation that names none.
    task: Option<NamedTask>,
    approvals: Option<Approvals>,
    signed: Vec<Arc<Signed<Order>>>,
}

impl Operator {
    /// Returns the operator that sends the orders of all tasks, since they are in one chain, and a new command for it.
    fn begin_order(&self, approvals: Option<Approvals>) -> (Self, OrderAttempts) {
        let attempts = OrderAttempts {
            id: Digest(rand::random()),
            // The steps of a proposal name their tasks.
            task: self.0.get_task().filter(|_| approvals.is_none()).cloned(),
            approvals,
            signed: Vec::new(),
        };
        (self.to_cluster(), attempts)
    }

    /// Applies an operation that depends on the cluster's state, and returns it. `create_operation` runs
    /// again whenever another order comes first, so that the operation does not undo that order.
    pub async fn operate_on_head<F: Future<Output = Result<Operation, Error>>>(
        &self,
        create_operation: impl Fn() -> F,
    ) -> Result<Operation, Error> {
        let (cluster, mut attempts) = self.begin_order(None);
        let send = cluster.send_attempts(&mut attempts, create_operation, Schedule::BULK, Operate);
        let result = send.await;
        cluster.finish_order(attempts, result).await
    }

    /// Signs `operation` for the head of the chain, and again whenever another order comes first.
    pub(super) async fn send_order(&self, operation: Operation) -> Result<(), Error> {
        self.send_approved_order(operation, None).await
    }

    /// Does the same as [`Self::send_order`], with the `approvals` of a proposal whose next step is `operation`.
    pub(super) async fn send_approved_order(
        &self,
        operation: Operation,
        approvals: Option<Approvals>,
    ) -> Result<(), Error> {
        let create_operation = || std::future::ready(Ok(operation.clone()));
        let (cluster, mut attempts) = self.begin_order(approvals);
        let send = cluster.send_attempts(&mut attempts, create_operation, Schedule::BULK, Operate);
        let result = send.await;
        cluster.finish_order(attempts, result).await.map(drop)
    }

    /// Does the same as [`Self::send_approved_order`], and returns the id of the order. `find_files` is called only if
    /// the cluster lacks the model that `operation` names, which is then uploaded to one coordinator at a time.
    pub(super) async fn send_model(
        &self,
        operation: Operation,
        approvals: Option<Approvals>,
        find_files: impl Fn(ModelState) -> Result<ModelFiles, Error>,
    ) -> Result<Digest, Error> {
        let state = operation.find_model().expect("the operation names a model");
        let length = (state.model.length).saturating_add(state.optimizer_state.length);
        let store_time = Duration::from_secs_f64(length as f64 / MIN_STORE_BYTES_PER_SECOND);
        let schedule = Schedule {
            wait: store_time,
            attachments: &[Bytes::new()],
            ..Schedule::BULK
        };
        let create_operation = || std::future::ready(Ok(operation.clone()));
        let (cluster, mut attempts) = self.begin_order(approvals);
        let (mut targets, mut upload_error) = (cluster.0.list_coordinators(None).into_iter(), None);
        let result = loop {
            let send = cluster.send_attempts(&mut attempts, create_operation, schedule, LoadModel);
            let error = match send.await {
                Err(
                    error @ Error::Rejected {
                        code: Code::InvalidArgument,
                        ..
                    },
                ) => error,
                result => break result,
            };
            let Some((_, target)) = targets.next() else {
                break Err(upload_error.unwrap_or(error));
            };
            let order = attempts.signed.last().expect("an order was rejected");
            let blobs = find_files(state)?;
            match self.upload_model(&target, order, &blobs).await {
                // The next attempt confirms the outcome, or signs the order for a later head.
                Ok(OrderOutcome::Applied | OrderOutcome::Superseded) => {}
                Ok(OrderOutcome::Refused(cause)) => {
                    upload_error = Some(Error::OperationRefused(cause))
                }
                Err(status) => upload_error = Some(self.0.convert_rejection(&status)),
            }
        };
        let id = attempts.id;
        cluster.finish_order(attempts, result).await.map(|_| id)
    }

    /// Sends `order` with `blobs`. It may take any time, as long as it advances.
    async fn upload_model(
        &self,
        target: &Endpoint,
        order: &Arc<Signed<Order>>,
        blobs: &ModelFiles,
    ) -> Result<OrderOutcome, Status> {
        let (client, timeout) = (self.0.get_client(), self.0.0.timeouts.request);
        let length: u64 = blobs.iter().map(|blob| blob.len() as u64).sum();
        let has_response = AtomicBool::new(false);
        let wait_for_stall = async {
            let initial_bytes = client.get_byte_counts().0;
            let (mut sent_bytes, mut sent_at, mut advanced_at) =
                (0, Instant::now(), Instant::now());
            loop {
                sleep(PROGRESS_CHECK_INTERVAL).await;
                let byte_count = client.get_byte_counts().0 - initial_bytes;
                if byte_count >= sent_bytes + MIN_PROGRESS_BYTES {
                    (sent_bytes, sent_at, advanced_at) =
                        (byte_count, Instant::now(), Instant::now());
                }
                // The coordinator responds while it stores the model, but nothing shows that to be true.
                if has_response.swap(false, Relaxed)
                    && byte_count >= length
                    && sent_at.elapsed() < compute_slow_copy_timeout(length)
                {
                    advanced_at = Instant::now();
                }
                if advanced_at.elapsed() >= timeout {
                    return Status::deadline_exceeded(format!(
                        "the upload of {length} bytes to {target} has stalled after {byte_count}"
                    ));
                }
            }
        };
        let chunks = stream::iter(blobs.clone()).flat_map(split_into_chunks);
        let observe = |_: &_| has_response.store(true, Relaxed);
        let upload = client.exchange(
            target,
            LoadModel(order.clone()),
            chunks,
            UPLOAD_TIMEOUT,
            observe,
        );
        tokio::select! {
            result = Box::pin(upload) => result,
            status = wait_for_stall => Err(status),
        }
    }

    /// Returns the applied operation, without its task. Coordinators refuse some orders before they log them, so a refusal
    /// is logged here, unless the log has the order already.
    async fn finish_order(
        &self,
        mut attempts: OrderAttempts,
        result: Result<(), Error>,
    ) -> Result<Operation, Error> {
        let Some(last) = attempts.signed.last().cloned() else {
            return Err(result.expect_err("no order was signed"));
        };
        let (task, operation) = last.statement.operation.split_task();
        let operation = operation.clone();
        let cause = match result {
            Ok(()) => {
                self.save_confirmed_order(attempts.id).await;
                return Ok(operation);
            }
            // An abort that the signers dismiss is in the chain.
            Err(Error::OperationRefused(cause))
                if !matches!(operation, Operation::Abort { .. }) =>
            {
                cause
            }
            Err(Error::Timeout {
                setting,
                timeout,
                last_cause,
            }) => {
                return Err(Error::Timeout {
                    setting,
                    timeout,
                    last_cause: format!(
                        "{last_cause}. The order may still take effect; `proofgate operator log` shows whether it has"
                    ),
                });
            }
            Err(error) => return Err(error),
        };
        let record = Operation::RecordRefusal {
            description: operation.to_string(),
            cause: cause.clone(),
        };
        (attempts.task, attempts.approvals) = (task.cloned(), None);
        let create_record = || std::future::ready(Ok(record.clone()));
        match (self.send_attempts(&mut attempts, create_record, Schedule::BULK, Operate)).await {
            // A third coordinator has logged the order itself first.
            Ok(()) => {
                self.save_confirmed_order(attempts.id).await;
                Ok(operation)
            }
            // The log stores the cause, so its text cannot name the task.
            Err(_) if task.is_some() && cause.contains("`proofgate operator") => {
                Err(Error::OperationRefused(format!(
                    "{cause}; an order of this task needs{}",
                    format_task_option(task)
                )))
            }
            Err(_) => Err(Error::OperationRefused(cause)),
        }
    }

    /// Stores `id` for a later eviction. The order has taken effect, so a failure must not look like its own.
    async fn save_confirmed_order(&self, id: Digest) {
        let directory = self.0.get_directory().to_owned();
        let save = move || storage::save_confirmed_order(&directory, id);
        if let Err(error) = run_blocking(save).await {
            tracing::warn!(%error, "the order has succeeded, but an eviction cannot check that it is kept");
        }
    }

    /// Sends an order until a majority has applied it or two coordinators have refused it. No answer of one
    /// coordinator ends it, since an evicted one could then keep its seat from being filled.
    async fn send_attempts<
        R: Request<Response = OrderOutcome>,
        F: Future<Output = Result<Operation, Error>>,
    >(
        &self,
        attempts: &mut OrderAttempts,
        create_operation: impl Fn() -> F,
        schedule: Schedule<'_>,
        create_request: impl Fn(Arc<Signed<Order>>) -> R,
    ) -> Result<(), Error> {
        let send = async {
            let mut refusing_coordinator = None;
            let mut order = self.sign_order(attempts, &create_operation).await?;
            loop {
                let request = create_request(order.clone());
                match (self.0.call_coordinators(request, schedule, |_| Ok(()))).await? {
                    OrderOutcome::Applied => {
                        // A lying leader can give each coordinator another of the orders with this id.
                        // Those with the same head hold the same order.
                        let head = match attempts.signed.len() {
                            1 => None,
                            _ => self.get_chain_head().await?,
                        };
                        if self.confirm_order(attempts.id, head).await {
                            return Ok(());
                        }
                        // Only the latest committee confirms an order.
                        self.0.follow_committee().await?;
                    }
                    OrderOutcome::Refused(cause) => {
                        let sender = self.0.list_coordinators(None)[0].1.principal;
                        if *refusing_coordinator.get_or_insert(sender) != sender {
                            return Err(Error::OperationRefused(cause));
                        }
                        (self.0).record_cause(format!("only {sender} has refused it: {cause}"))
                    }
                    // Only now is the operation derived again: the state may otherwise include its effect.
                    OrderOutcome::Superseded => {
                        self.0.record_cause("another order came first".into());
                        order = self.sign_order(attempts, &create_operation).await?;
                    }
                }
                self.0.skip_preferred_coordinator();
            }
        };
        let timeout = self.0.0.timeouts.request.saturating_add(schedule.wait);
        (self.0.run_with_timeout("request", Some(timeout), send)).await
    }

    /// Reads the head of the chain, and then signs the result of `create_operation` for it.
    async fn sign_order<F: Future<Output = Result<Operation, Error>>>(
        &self,
        attempts: &mut OrderAttempts,
        create_operation: impl Fn() -> F,
    ) -> Result<Arc<Signed<Order>>, Error> {
        let head = self.get_chain_head().await?;
        let operation = create_operation().await?.to_task(attempts.task.as_ref());
        if head.is_none() && !matches!(operation, Operation::Upgrade(_)) {
            return Err(Error::OperationRefused(AWAITS_UPGRADE.into()));
        }
        Box::pin(self.check_disclosure(&operation)).await?;
        let order = Order {
            cluster_id: self.0.get_committees().get_latest().cluster_id,
            id: attempts.id,
            previous: head.unwrap_or_default(),
            unix_time_s: get_unix_time_s(),
            approvals: attempts.approvals.clone(),
            operation,
            signed_operation: None,
        };
        attempts.signed.push(Arc::new(self.sign_statement(order)?));
        Ok(attempts.signed[attempts.signed.len() - 1].clone())
    }

    /// Returns whether a majority has applied the order with `id`, and has `expected_head` if that is given.
    /// Every other majority then has a member that signs no later round without it.
    async fn confirm_order(&self, id: Digest, expected_head: Option<Digest>) -> bool {
        let version = self.0.get_committees().get_latest().version;
        let coordinators = self.0.list_coordinators(None);
        let Schedule {
            attempt_timeout,
            hedge_delay,
            ..
        } = Schedule::IMMEDIATE;
        let confirm = async |endpoint| {
            let client = self.0.get_client();
            let is_applied = (client.call(endpoint, FindOrder(id, Some(version)), attempt_timeout))
                .await?
                && (expected_head.is_none()
                    || client.call(endpoint, GetChainHead, attempt_timeout).await?
                        == expected_head);
            is_applied
                .then_some(())
                .ok_or_else(|| Status::not_found(format!("{endpoint} has not applied it")))
        };
        let attempts: Vec<_> = coordinators
            .iter()
            .map(|(_, endpoint)| confirm(endpoint))
            .collect();
        let confirmed = call_hedged(attempts, coordinators.len() / 2 + 1, hedge_delay).await;
        let record = |status: &Status| {
            self.0.record_cause(format!(
                "no majority confirms the order: {}",
                status.message()
            ))
        };
        confirmed.inspect_err(record).is_ok()
    }
}
