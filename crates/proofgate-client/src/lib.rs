//! The libraries of banks and operators, and the offline audit.
//!
//! ```no_run
//! # use proofgate_client::{Bank, BankConfig, Error};
//! # fn train(weights: &[f32]) -> Vec<f32> { weights.to_vec() }
//! # async fn run() -> Result<(), Error> {
//! let bank = Bank::open(&BankConfig::load("bank.toml".as_ref())?)?;
//! loop {
//!     let round = bank.await_next_round().await?;
//!     let update = train(&round.model.to_flat());
//!     let accepted = bank.submit(&round, update).await?;
//!     println!("round {}: {:?}", accepted.receipt.get_round(), accepted.clipping);
//! }
//! # }
//! ```
//!
//! [`Bank`] and [`Operator`] are built on [`Session`], which verifies answers and fails over
//! between coordinators, but sends whatever it is given.

mod accepted;
mod advice;
mod answer_error;
mod attachments;
pub mod audit;
mod bank;
mod catch_up;
mod chain;
mod config;
mod cross_check;
mod cross_check_timer;
mod deadline;
mod delivery;
pub mod doctor;
mod download;
mod error;
mod failover;
mod fingerprint;
mod ledger;
mod load_records;
mod observation;
mod operator;
mod output_file;
mod promotion;
mod queries;
mod query_attachment;
mod reads;
mod receipt_file;
mod refusal;
mod revocation;
mod round;
mod session;
mod storage;
mod submission;
mod subscription;
mod tasks;
mod timing;
mod update;
mod upload;
mod upload_record;

pub use accepted::Accepted;
pub use bank::{Bank, QueryRound};
pub use config::{BankConfig, ClientConfig, ModelDelivery, OperatorConfig, Timeouts};
pub use cross_check::finish_renewal_checks;
pub use error::Error;
pub use ledger::{Ledger, LedgerEntry, TrainingProgress};
pub use load_records::LoadRecords;
pub use observation::{Answer, Observation, Observer};
pub use operator::{
    EvictionOptions, IdentityStatus, ModelFiles, Operator, Proposals, QueryTask, QueryTaskOptions,
    ReplacementProgress, RetainedData, create_query_model, get_model_files,
};
pub use output_file::{refuse_url, write_output_file};
pub use promotion::{PromotedModel, SignedPromotion};
pub use proofgate_core::state::{Attachments, SettingValue};
pub use queries::{QUERY_TASK_NAME, TREE_TASK_NAME, read_query_result};
pub use reads::CertifiedRound;
pub use receipt_file::{ReceiptFile, read_receipt};
pub use refusal::{RefusalError, SignedRefusal, read_refusal};
pub use round::{EndedRound, PreparedSubmission, Round};
pub use session::Session;
pub use submission::SendOptions;
pub use update::Update;

/// Runs `work` on a thread that may block, and propagates its panic.
async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and drops the caller next.
        Err(_) => std::future::pending().await,
    }
}

/// Runs CPU-bound `work` off the async threads, whatever their floating-point mode. One such job runs per core, which bounds the
/// memory of a process with hundreds of banks.
async fn run_computation<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    use std::{sync::LazyLock, thread::available_parallelism};

    use proofgate_model::with_default_float_environment;
    use tokio::sync::Semaphore;

    static PERMITS: LazyLock<Semaphore> =
        LazyLock::new(|| Semaphore::new(available_parallelism().map_or(1, usize::from)));
    let permit = PERMITS.acquire().await;
    run_blocking(move || (with_default_float_environment(work), permit).0).await
}
