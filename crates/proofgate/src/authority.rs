//! The commands of the certificate authority.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, ensure};
use clap::{
    Args, Subcommand,
    builder::{PossibleValuesParser, TypedValueParser},
};
use proofgate_core::{Principal, Role, duration::parse_duration};
use proofgate_transport::pki::{
    Authority, CA_CERTIFICATE_FILE, EXPIRY_WARNING_PERIOD, PemKind, read_pem,
};

use crate::{
    files::write_file,
    identity::{KeyOption, expand_directory, read_chains},
    output::print_line,
};

const DEFAULT_VALIDITY: &str = "365d";

#[derive(Subcommand)]
pub enum AuthorityCommand {
    /// Generate the authority's key, ca.key, and its certificate, ca.crt
    Create {
        /// The directory of the authority
        #[arg(long, value_name = "DIRECTORY")]
        authority: PathBuf,
        #[command(flatten)]
        key: KeyOption,
    },
    /// Issue certificates for signing requests; one invalid request refuses all
    Sign(SignOptions),
    /// Issue new certificates for the keys and the names of valid ones, without requests; one invalid certificate refuses all
    Renew {
        /// The directory of the authority
        #[arg(long, value_name = "DIRECTORY")]
        authority: PathBuf,
        /// The time until the new certificates expire
        #[arg(long, default_value = DEFAULT_VALIDITY, value_parser = parse_duration)]
        validity: Duration,
        /// Receives all new certificates, for `operator publish-certificates`
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// A file from `operator certificates --output`, or other certificates or directories of them
        #[arg(required = true)]
        certificates: Vec<PathBuf>,
    },
}

#[derive(Args)]
pub struct SignOptions {
    /// The directory of the authority
    #[arg(long, value_name = "DIRECTORY")]
    authority: PathBuf,
    /// The role that every request must have
    #[arg(long, value_parser = build_role_parser())]
    role: Role,
    /// The time until the certificates expire
    #[arg(long, default_value = DEFAULT_VALIDITY, value_parser = parse_duration)]
    validity: Duration,
    /// Receives one certificate per request, such as bank-17.crt
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
    /// Requests, or directories of them. A file's name, such as bank-17.csr, states whose it must be
    #[arg(required = true)]
    requests: Vec<PathBuf>,
}

fn build_role_parser() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(Role::ALL.map(Role::as_str)).try_map(|name| {
        Role::ALL
            .into_iter()
            .find(|role| role.as_str() == name)
            .ok_or("unknown role")
    })
}

impl AuthorityCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create { authority, key } => {
                Authority::create_with_key(&authority, key.uri.as_deref())?;
                print_line(format_args!(
                    "created {}",
                    authority.join(CA_CERTIFICATE_FILE).display()
                ))
            }
            Self::Renew {
                authority,
                validity,
                output,
                certificates,
            } => {
                let (authority, chains) =
                    (Authority::load(&authority)?, read_chains(&certificates)?);
                let renewals = chains.iter().map(|chain| {
                    (authority.renew_certificate(&chain.pem, validity))
                        .with_context(|| format!("cannot renew {}", chain.subject.principal))
                });
                write_file(&output, renewals.collect::<anyhow::Result<String>>()?)?;
                warn_about_expiry(&authority, validity);
                let (count, path) = (chains.len(), output.display());
                print_line(format_args!("wrote {count} certificates to {path}"))
            }
            Self::Sign(options) => options.write_certificates(&options.sign_requests()?),
        }
    }
}

fn warn_about_expiry(authority: &Authority, validity: Duration) {
    if authority.get_expiry() < SystemTime::now() + validity.max(EXPIRY_WARNING_PERIOD) {
        tracing::warn!(
            "the authority's certificate expires at {}, and no certificate lasts longer; rotate the authority",
            humantime::format_rfc3339_seconds(authority.get_expiry())
        );
    }
}

impl SignOptions {
    pub fn new(authority: PathBuf, role: Role, requests: PathBuf, output: PathBuf) -> Self {
        let validity = parse_duration(DEFAULT_VALIDITY).expect("the default is a duration");
        Self {
            authority,
            role,
            validity,
            output,
            requests: vec![requests],
        }
    }

    /// Returns the certificate of each request.
    pub fn sign_requests(&self) -> anyhow::Result<BTreeMap<Principal, String>> {
        let authority = Authority::load(&self.authority)?;
        let mut certificates = BTreeMap::new();
        let paths = self
            .requests
            .iter()
            .map(|path| expand_directory(path, PemKind::Request));
        for path in paths.collect::<Result<Vec<_>, _>>()?.concat() {
            let request = read_pem(&path, PemKind::Request)?;
            let mut sign = || {
                let principal = self.parse_file_name(&path)?;
                let certificate = authority.sign_request(&request, principal, self.validity)?;
                ensure!(
                    certificates.insert(principal, certificate).is_none(),
                    "{principal} has two requests"
                );
                Ok(())
            };
            sign().with_context(|| format!("cannot sign {}", path.display()))?;
        }
        warn_about_expiry(&authority, self.validity);
        Ok(certificates)
    }

    pub fn write_certificates(
        &self,
        certificates: &BTreeMap<Principal, String>,
    ) -> anyhow::Result<()> {
        for (principal, certificate) in certificates {
            write_file(&self.output.join(format!("{principal}.crt")), certificate)?;
        }
        print_line(format_args!(
            "wrote {} {} certificates to {}",
            certificates.len(),
            self.role.as_str(),
            self.output.display()
        ))
    }

    fn parse_file_name(&self, path: &Path) -> anyhow::Result<Principal> {
        let stem = path.file_stem().unwrap_or_default().to_string_lossy();
        let principal: Principal = stem
            .parse()
            .context("the file name must state the principal")?;
        ensure!(
            principal.role == self.role,
            "the file name states {principal}, but --role is {}",
            self.role.as_str()
        );
        Ok(principal)
    }
}
