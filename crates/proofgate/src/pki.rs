//! Keys, signing requests and certificates.

use std::path::PathBuf;

use clap::Subcommand;
use proofgate_transport::pki::Authority;

use crate::output::print_line;

#[derive(Subcommand)]
pub enum PkiCommand {
    /// Run the consortium's certificate authority
    #[command(subcommand)]
    Ca(AuthorityCommand),
}

#[derive(Subcommand)]
pub enum AuthorityCommand {
    /// Generate ca.key and ca.crt
    Create {
        /// The directory of the authority
        #[arg(long)]
        authority: PathBuf,
    },
}

impl PkiCommand {
    pub fn run(self) -> anyhow::Result<()> {
        let Self::Ca(AuthorityCommand::Create { authority }) = self;
        Authority::create(&authority)?;
        print_line(format_args!(
            "created the authority in {}",
            authority.display()
        ))
    }
}
