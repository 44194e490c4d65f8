//! The commands with which a bank, a node or an operator manages its own keys.

mod certificates;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use proofgate_core::{CoordinatorId, Member, Principal, Role};
use proofgate_transport::{Identity, Peer, pki};

pub use self::certificates::{
    expand_directory, list_visible_entries, read_chains, read_subject, read_subjects,
};
use crate::output::print_line;

#[derive(Args)]
pub struct IdentityOption {
    /// The directory of this bank's, node's or operator's key and certificates
    #[arg(
        long = "identity",
        env = "PROOFGATE_IDENTITY",
        default_value = "identity",
        value_name = "DIRECTORY",
        global = true
    )]
    pub identity_directory: PathBuf,
}

#[derive(Args)]
pub struct KeyOption {
    /// Keep an operator's or the authority's key in a PKCS#11 token, such as
    /// 'pkcs11:token=NAME;object=LABEL?module-path=LIBRARY'. It is generated there unless it exists. The PIN is read from
    /// PROOFGATE_PKCS11_PIN, or from the URI's pin-source
    #[arg(long = "key", value_name = "URI")]
    pub uri: Option<String>,
}

impl KeyOption {
    /// Makes the key file in `directory` name the key of `--key`, if that is given.
    pub fn link_identity_key(
        &self,
        directory: &Path,
        principal: Principal,
    ) -> Result<(), pki::PkiError> {
        match &self.uri {
            None => Ok(()),
            Some(_) if principal.role != Role::Operator => {
                Err(pki::PkiError::TokenNotSupported(principal))
            }
            Some(uri) => pki::link_token_key(&directory.join(pki::KEY_FILE), uri),
        }
    }
}

#[derive(Args)]
pub struct IdentityOptions {
    #[command(subcommand)]
    command: IdentityCommand,
    #[command(flatten)]
    identity: IdentityOption,
}

#[derive(Subcommand)]
enum IdentityCommand {
    /// Generate a private key, unless one exists, and print a signing request for the authority
    Request {
        /// The role and the id, such as bank-17, coordinator-1, ingest-1, verifier-1 or operator-1
        principal: Principal,
        /// A further DNS name or IP address for the certificate; repeatable
        #[arg(long = "name", value_name = "NAME")]
        names: Vec<String>,
        #[command(flatten)]
        key: KeyOption,
    },
    /// Check and install a certificate. A running process uses it from its next connection on
    Install {
        /// The certificate that the authority issued
        certificate: PathBuf,
        /// The authority's ca.crt; a renewal keeps the installed one by default
        #[arg(long, value_name = "FILE")]
        ca_certificate: Option<PathBuf>,
    },
    /// Print the principal, the public key and the expiry of the installed certificate
    Show,
    /// Generate a coordinator's wrapping key, unless one exists, and print its public description
    DescribeCoordinator {
        /// The host:port at which banks and nodes reach the coordinator
        #[arg(long)]
        address: String,
    },
}

impl IdentityOptions {
    pub fn run(self) -> anyhow::Result<()> {
        let directory = &self.identity.identity_directory;
        match self.command {
            IdentityCommand::Request {
                principal,
                names,
                key,
            } => {
                key.link_identity_key(directory, principal)?;
                print_line(pki::create_request(directory, principal, &names)?.trim_end())
            }
            IdentityCommand::Install {
                certificate,
                ca_certificate,
            } => {
                let identity =
                    Identity::install(directory, &certificate, ca_certificate.as_deref())
                        .with_context(|| format!("cannot install {}", certificate.display()))?;
                print_line(identity.describe_certificate())
            }
            IdentityCommand::Show => print_line(Identity::load(directory)?.describe_certificate()),
            IdentityCommand::DescribeCoordinator { address } => {
                let identity = Identity::load(directory)?;
                let subject = Peer {
                    principal: identity.get_principal(),
                    public_key: identity.get_public_key(),
                };
                let member = describe_coordinator(directory, subject, address)?;
                print_line(toml::to_string(&member)?.trim_end())
            }
        }
    }
}

/// Generates the wrapping key in `directory`, unless one exists, and returns the description of `subject`.
pub fn describe_coordinator(
    directory: &Path,
    subject: Peer,
    address: String,
) -> anyhow::Result<Member> {
    let principal = subject.principal;
    ensure!(
        principal.role == Role::Coordinator,
        "expected the identity of a coordinator, found {principal}"
    );
    parse_port(&address)?;
    Ok(Member {
        id: CoordinatorId(principal.id),
        address,
        signing_key: subject.public_key,
        wrapping_key: proofgate_node::create_wrapping_key(directory)?,
    })
}

/// Returns the port of the value of `--address`.
pub fn parse_port(address: &str) -> anyhow::Result<u16> {
    let port = (address.rsplit_once(':')).and_then(|(_, port)| port.parse().ok());
    (port.filter(|_| !address.contains('/')))
        .with_context(|| format!("--address is {address:?}; expected host:port"))
}
