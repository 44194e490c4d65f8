//! Downloads certified models.

use std::path::PathBuf;

use clap::{Args, Subcommand};
use proofgate_core::Digest;

use crate::{client_options::ClientOptions, files::write_file, output::print_line};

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
    /// The file to write
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    client: ClientOptions,
}

impl ModelCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self::Get(options) = self;
        let model = options
            .client
            .open_session()?
            .get_model(options.round)
            .await?;
        write_file(&options.output, model.as_bytes())?;
        print_line(format_args!(
            "wrote model {} with {} trained parameters to {}",
            Digest(model.get_hash()),
            model.get_dimension(),
            options.output.display()
        ))
    }
}
