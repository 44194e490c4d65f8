//! Downloads certified models.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::{Args, Subcommand};
use proofgate_core::Digest;
use proofgate_model::Model;

use crate::{
    client_options::ClientOptions,
    files::{read_model_file, write_file},
    output::print_line,
};

#[derive(Subcommand)]
pub enum ModelCommand {
    /// Download a model, verify it against its certificate, and save it as a safetensors file
    Get(GetOptions),
}

#[derive(Args)]
pub struct GetOptions {
    /// The model after this round, where 0 is the initial model [default: the latest]
    #[arg(long)]
    round: Option<u64>,
    /// An earlier file from `model get`, which may be the output. If the rounds since took compact steps, only those are downloaded
    #[arg(long, value_name = "FILE")]
    base: Option<PathBuf>,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    client: ClientOptions,
}

impl ModelCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self::Get(options) = self;
        let base = options.base.as_deref().map(read_base_model).transpose()?;
        let session = options.client.apply_bank_default().open_session()?;
        // A bank trains next, and must not learn only afterwards that it cannot submit.
        if session.get_identity().get_principal().role == proofgate_core::Role::Bank {
            session.check_state_directory()?;
        }
        let model = match base {
            Some(base) => session.update_model(base, options.round).await?,
            None => session.get_model(options.round).await?,
        };
        write_file(&options.output, model.as_bytes())?;
        print_line(format_args!(
            "wrote model {} with {} trained parameters to {}",
            Digest(model.get_hash()),
            model.get_dimension(),
            options.output.display()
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
