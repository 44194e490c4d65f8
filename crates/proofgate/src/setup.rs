//! Founds a cluster with two commands per machine. Each combines steps of `identity`, `ca` and `consortium`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use proofgate_core::{BlobRef, Member, Principal, Role};
use proofgate_node::NodeConfig;
use proofgate_proto::{load_consortium, read_toml};
use proofgate_transport::{
    Identity,
    pki::{self, Authority, CA_CERTIFICATE_FILE, CA_KEY_FILE},
};

use crate::{
    authority::SignOptions,
    consortium::{FloorOption, create_consortium, to_operator_key},
    files::{read_bytes, write_file},
    identity::{describe_coordinator, parse_port, read_subjects},
    output::print_line,
};

const IDENTITY_DIRECTORY: &str = "identity";
const CONSORTIUM_FILE: &str = "consortium.toml";

#[derive(Subcommand)]
pub enum SetupCommand {
    /// On each machine: generate its keys, its request for the authority and, for a node, its configuration
    Request {
        /// The role and the id, such as coordinator-1, ingest-1, verifier-1, operator-1 or bank-17
        principal: Principal,
        /// The host:port at which others reach a coordinator or an ingest node
        #[arg(long)]
        address: Option<String>,
    },
    /// On the authority's machine: sign all requests, and assemble the consortium.toml of a new cluster
    Issue(IssueOptions),
    /// On each machine: install its certificate and consortium.toml, and format a coordinator
    Install {
        /// The same principal as in `setup request`
        principal: Principal,
        /// The output of `setup issue`
        directory: PathBuf,
    },
}

#[derive(Args)]
pub struct IssueOptions {
    /// Has a subdirectory for each role, with the files from `setup request`, such as bank/bank-17.csr
    requests: PathBuf,
    /// The directory of the authority, which is created unless it exists
    #[arg(long, value_name = "DIRECTORY", default_value = "authority")]
    authority: PathBuf,
    /// Receives the certificates and consortium.toml, all of which are public
    #[arg(long, value_name = "DIRECTORY", default_value = "certificates")]
    output: PathBuf,
    #[command(flatten)]
    floor: FloorOption,
}

impl SetupCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Request { principal, address } => create_request(principal, address),
            Self::Issue(options) => options.issue_certificates(),
            Self::Install {
                principal,
                directory,
            } => install_files(principal, &directory),
        }
    }
}

fn get_config_path(role: Role) -> PathBuf {
    format!("{}.toml", role.as_str()).into()
}

/// Returns the configuration file of a node, or `None` for a client.
fn create_config(
    principal: Principal,
    address: Option<&str>,
) -> anyhow::Result<Option<toml::Table>> {
    let mut config = toml::toml! { monitor_address = "127.0.0.1:7480" };
    match (principal.role, address) {
        (Role::Coordinator | Role::Ingest, None) => bail!("{principal} needs --address"),
        (Role::Coordinator | Role::Ingest, Some(address)) => {
            let host = if address.starts_with('[') {
                "[::]"
            } else {
                "0.0.0.0"
            };
            let listen_address = format!("{host}:{}", parse_port(address)?);
            config.extend(toml::toml! {
                data_directory = "/var/lib/proofgate"
                listen_address = listen_address
            });
            if principal.role == Role::Ingest {
                config.insert("advertised_address".into(), address.into());
            }
        }
        (_, Some(_)) => bail!("{principal} accepts no connection, so it takes no --address"),
        (Role::Verifier, None) => {}
        (_, None) => return Ok(None),
    }
    Ok(Some(config))
}

fn create_request(principal: Principal, address: Option<String>) -> anyhow::Result<()> {
    let config = create_config(principal, address.as_deref())?;
    let directory = Path::new(IDENTITY_DIRECTORY);
    let request = pki::create_request(directory, principal, &[])?;
    let mut names = format!("{principal}.csr");
    write_file(Path::new(&names), &request)?;
    if let Some(address) = address.filter(|_| principal.role == Role::Coordinator) {
        let member = describe_coordinator(directory, pki::inspect_request(&request)?, address)?;
        write_file(
            Path::new(&format!("{principal}.toml")),
            toml::to_string(&member)?,
        )?;
        names += &format!(" and {principal}.toml");
    }
    if let Some(config) = config {
        let path = get_config_path(principal.role);
        match path.exists() {
            true => print_line(format_args!("kept the existing {}", path.display()))?,
            false => {
                write_file(&path, config.to_string())?;
                print_line(format_args!("wrote {}", path.display()))?;
            }
        }
    }
    print_line(format_args!("send {names} to the authority"))
}

impl IssueOptions {
    fn issue_certificates(&self) -> anyhow::Result<()> {
        let consortium_path = self.output.join(CONSORTIUM_FILE);
        ensure!(
            !consortium_path.exists(),
            "{} exists, and a second one would found another cluster; sign further requests with `proofgate ca sign`",
            consortium_path.display()
        );
        let roles = self.list_roles()?;
        if !self.authority.join(CA_KEY_FILE).exists() {
            Authority::create(&self.authority)?;
        }
        let get_directories =
            |role: Role| [&self.requests, &self.output].map(|path| path.join(role.as_str()));
        for role in roles {
            let [requests, output] = get_directories(role);
            SignOptions::new(self.authority.clone(), role, requests, output).sign_requests()?;
        }
        let [descriptions, certificates] = get_directories(Role::Coordinator);
        let mut coordinators = Vec::new();
        for (_, subject) in read_subjects(&[certificates])? {
            let path = descriptions.join(format!("{}.toml", subject.principal));
            let member: Member = read_toml(&path)?;
            ensure!(
                (member.id.into(), member.signing_key) == (subject.principal, subject.public_key),
                "{} does not describe the id and the key in the request of {}",
                path.display(),
                subject.principal
            );
            coordinators.push(member);
        }
        let [_, certificates] = get_directories(Role::Operator);
        let subjects = read_subjects(&[certificates])?.into_iter();
        let operators = subjects.map(|(path, subject)| to_operator_key(&path, subject));
        let operators = operators.collect::<Result<_, _>>()?;
        let text = create_consortium(coordinators, operators, self.floor.participant_floor, None)?;
        let authority = read_bytes(&self.authority.join(CA_CERTIFICATE_FILE))?;
        write_file(&self.output.join(CA_CERTIFICATE_FILE), authority)?;
        write_file(&consortium_path, text)?;
        print_consortium(&consortium_path)?;
        print_line(format_args!(
            "send {} to every machine",
            self.output.display()
        ))
    }

    /// Lists the roles that have a subdirectory. Any other entry would be skipped unnoticed.
    fn list_roles(&self) -> anyhow::Result<Vec<Role>> {
        let entries = fs::read_dir(&self.requests).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let entries =
            entries.with_context(|| format!("cannot list {}", self.requests.display()))?;
        let mut roles = Vec::new();
        for entry in entries
            .iter()
            .filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."))
        {
            let role = Role::ALL
                .into_iter()
                .find(|role| entry.file_name() == role.as_str());
            roles.push(role.with_context(|| {
                format!(
                    "{} is not the directory of a role; the request of bank-17 belongs in bank/bank-17.csr",
                    entry.path().display()
                )
            })?);
        }
        for role in [Role::Coordinator, Role::Operator] {
            ensure!(
                roles.contains(&role),
                "{} has no directory {}",
                self.requests.display(),
                role.as_str()
            );
        }
        roles.sort();
        Ok(roles)
    }
}

fn install_files(principal: Principal, directory: &Path) -> anyhow::Result<()> {
    let (source, target) = (directory.join(CONSORTIUM_FILE), Path::new(CONSORTIUM_FILE));
    let consortium = load_consortium(&source)?;
    let is_installed = target.exists();
    ensure!(
        !is_installed || load_consortium(target)?.cluster_id == consortium.cluster_id,
        "this machine's {CONSORTIUM_FILE} is that of another cluster; move it aside, since it verifies that cluster's receipts"
    );
    let certificate = directory.join(format!("{}/{principal}.crt", principal.role.as_str()));
    let (identity_directory, authority) = (
        Path::new(IDENTITY_DIRECTORY),
        directory.join(CA_CERTIFICATE_FILE),
    );
    let identity = Identity::install(identity_directory, &certificate, Some(&authority))
        .with_context(|| format!("cannot install {}", certificate.display()))?;
    print_line(identity.describe_certificate())?;
    // A second run never formats: a coordinator that has lost its data must rejoin instead.
    if !is_installed {
        let founder = (consortium.coordinators.iter()).find(|member| principal == member.id.into());
        if principal.role == Role::Coordinator {
            let own: Member = read_toml(Path::new(&format!("{principal}.toml")))?;
            ensure!(
                founder == Some(&own),
                "{} lacks the description in {principal}.toml",
                source.display()
            );
        }
        write_file(target, read_bytes(&source)?)?;
        if founder.is_some() {
            format_coordinator().inspect_err(|_| _ = fs::remove_file(target))?;
        }
    }
    print_consortium(target)
}

fn format_coordinator() -> anyhow::Result<()> {
    let config = NodeConfig::load(&get_config_path(Role::Coordinator))?;
    proofgate_node::format_coordinator(&config)?;
    print_line(format_args!(
        "formatted {}",
        config.data_directory.display()
    ))
}

/// Prints what all parties compare before they trust the file at `path`.
fn print_consortium(path: &Path) -> anyhow::Result<()> {
    let (consortium, hash) = (
        load_consortium(path)?,
        BlobRef::compute(&read_bytes(path)?).hash,
    );
    let coordinators = (consortium.coordinators.iter()).map(|member| Principal::from(member.id));
    let charter = consortium.get_charter();
    let operators = (charter.iter())
        .flat_map(|charter| charter.operators.iter().map(|key| key.get_principal()));
    let names = Vec::from_iter(
        coordinators
            .chain(operators)
            .map(|principal| principal.to_string()),
    );
    print_line(format_args!(
        "{} pins {}, and has the SHA-256 hash {hash}",
        path.display(),
        names.join(", ")
    ))
}
