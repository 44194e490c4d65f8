//! Downloads certified and promoted models.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::{Args, Subcommand};
use proofgate_client::{Error, LoadRecords, PromotedModel, Session};
use proofgate_core::{DEFAULT_TASK_NAME, Digest};
use proofgate_model::Model;

use crate::{
    client_options::ClientOptions,
    files::{read_model_file, write_file},
    operator::listings::describe_promotion,
    output::print_line,
};

#[derive(Subcommand)]
pub enum ModelCommand {
    /// Download a model, verify it against its certificate, and save it as a safetensors file
    Get(GetOptions),
    /// Check offline that a file from `model get --tag` was promoted to that tag
    Verify(VerifyOptions),
}

#[derive(Args)]
pub struct VerifyOptions {
    /// The model. FILE.promotion.json must be beside it
    file: PathBuf,
    /// The expected tag
    #[arg(long)]
    tag: String,
    /// The expected task
    #[arg(long, value_name = "NAME", default_value = DEFAULT_TASK_NAME)]
    task: String,
    /// The cluster's root of trust
    #[arg(long, value_name = "FILE", default_value = "consortium.toml")]
    consortium: PathBuf,
}

#[derive(Args)]
pub struct GetOptions {
    /// The model after this round, where 0 is the initial model [default: the latest]
    #[arg(long)]
    round: Option<u64>,
    /// An earlier file from `model get`, which may be the output. If the rounds since took compact steps, only those are downloaded
    #[arg(long, value_name = "FILE")]
    base: Option<PathBuf>,
    /// The model that was last promoted to this tag. Its evidence is written to FILE.promotion.json
    #[arg(long, conflicts_with_all = ["round", "base"])]
    tag: Option<String>,
    /// Wait until the tag has a later promotion than the one in the output file, or its first
    #[arg(long, requires = "tag")]
    wait: bool,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    client: ClientOptions,
}

impl ModelCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Get(options) => match &options.tag {
                Some(tag) => options.get_promoted_model(tag).await,
                None => options.get_certified_model().await,
            },
            Self::Verify(options) => {
                let promoted = PromotedModel::read(
                    &options.file,
                    &options.task,
                    &options.tag,
                    &options.consortium,
                )?;
                let description = describe_promotion(&promoted.promotion.record.statement);
                print_line(format_args!("verified: {description}"))
            }
        }
    }
}

impl GetOptions {
    async fn get_promoted_model(&self, tag: &str) -> anyhow::Result<()> {
        let client = self.client.apply_bank_default();
        let config = client.load_config()?;
        let cluster = Session::open(&config)?;
        let session = loop {
            match cluster.select_task(client.get_task_name()).await {
                Err(error @ Error::Timeout { .. }) if self.wait => {
                    tracing::warn!(%error, tag, "still waiting for a promotion")
                }
                result => break result?,
            }
        };
        let promoted = if self.wait {
            // A file that is missing, damaged or of another tag or task is replaced at once.
            let known = PromotedModel::read(
                &self.output,
                client.get_task_name(),
                tag,
                &config.consortium,
            );
            let known_count = known.map_or(0, |it| it.promotion.record.statement.number);
            session.await_promoted_model(tag, known_count).await?
        } else {
            session.get_promoted_model(tag).await?
        };
        promoted.write(&self.output)?;
        print_line(format_args!(
            "wrote {} with {}",
            self.output.display(),
            describe_promotion(&promoted.promotion.record.statement)
        ))
    }

    async fn get_certified_model(&self) -> anyhow::Result<()> {
        let base = self.base.as_deref().map(read_base_model).transpose()?;
        let session = self.client.apply_bank_default().open_task_session().await?;
        // A bank trains next, and must not learn only afterwards that it cannot submit.
        let is_bank = session.get_identity().get_principal().role == proofgate_core::Role::Bank;
        if is_bank {
            session.check_state_directory()?;
        }
        let model = match base {
            Some(base) => session.update_model(base, self.round).await?,
            None => session.get_model(self.round).await?,
        };
        if is_bank {
            LoadRecords::new(session.get_directory(), Digest(model.get_hash())).save(None)?;
        }
        write_file(&self.output, model.as_bytes())?;
        print_line(format_args!(
            "wrote model {} with {} trained parameters to {}",
            Digest(model.get_hash()),
            model.get_dimension(),
            self.output.display()
        ))
    }
}

/// Reads the file of a `--base` option.
pub fn read_base_model(path: &Path) -> anyhow::Result<Model> {
    Model::decode(read_model_file(path, &Default::default())?.into()).with_context(|| {
        format!(
            "--base {} is not a file from `proofgate model get`",
            path.display()
        )
    })
}
