//! Founds a cluster with two commands per machine. Each combines steps of `identity`, `ca` and `consortium`.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use proofgate_core::{BlobRef, Consortium, Digest, Member, Principal, Role};
use proofgate_node::NodeConfig;
use proofgate_proto::{load_consortium, read_toml};
use proofgate_transport::{
    Identity, Peer,
    pki::{self, Authority, CA_CERTIFICATE_FILE, CA_KEY_FILE},
};

use crate::{
    authority::SignOptions,
    consortium::{FloorOption, FoundingOptions, to_operator_key},
    files::{read_bytes, write_file},
    identity::{KeyOption, describe_coordinator, list_visible_entries, parse_port},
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
        #[command(flatten)]
        key: KeyOption,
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
    #[command(flatten)]
    founding: FoundingOptions,
}

impl SetupCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Request {
                principal,
                address,
                key,
            } => create_request(principal, address, &key),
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

fn create_request(
    principal: Principal,
    address: Option<String>,
    key: &KeyOption,
) -> anyhow::Result<()> {
    let config = create_config(principal, address.as_deref())?;
    let directory = Path::new(IDENTITY_DIRECTORY);
    key.link_identity_key(directory, principal)?;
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
        let (mut issued, mut coordinators, mut operators) = (Vec::new(), Vec::new(), Vec::new());
        for role in roles {
            let [requests, output] =
                [&self.requests, &self.output].map(|it| it.join(role.as_str()));
            let options = SignOptions::new(self.authority.clone(), role, requests.clone(), output);
            let certificates = options.sign_requests()?;
            for certificate in certificates.values() {
                let subject = pki::inspect_certificate(certificate)?;
                match role {
                    Role::Coordinator => coordinators.push(read_description(&requests, subject)?),
                    Role::Operator => operators.push(to_operator_key(&requests, subject)?),
                    _ => {}
                }
            }
            issued.push((options, certificates));
        }
        self.check_output(
            issued
                .iter()
                .flat_map(|(_, certificates)| certificates.keys()),
        )?;
        let floor = self.floor.participant_floor;
        let consortium = Consortium::new(Digest(rand::random()), coordinators, operators, floor);
        let text = self.founding.format_consortium(consortium)?;
        let authority = pki::read_certificates(&self.authority.join(CA_CERTIFICATE_FILE))?;
        for (options, certificates) in &issued {
            options.write_certificates(certificates)?;
        }
        write_file(&self.output.join(CA_CERTIFICATE_FILE), authority)?;
        write_file(&consortium_path, text)?;
        print_consortium(&consortium_path)?;
        print_line(format_args!(
            "send {} to every machine",
            self.output.display()
        ))
    }

    /// Refuses an output directory with a file of anyone but `principals`, whom `operator start` might enroll.
    fn check_output<'a>(
        &self,
        principals: impl Iterator<Item = &'a Principal>,
    ) -> anyhow::Result<()> {
        let get_path = |principal: &Principal| self.output.join(get_certificate_path(*principal));
        let expected = BTreeSet::from_iter(principals.map(get_path));
        let directories = Role::ALL.map(|role| self.output.join(role.as_str()));
        for directory in directories.iter().filter(|directory| directory.is_dir()) {
            for path in list_visible_entries(directory)? {
                ensure!(
                    expected.contains(&path),
                    "{} has no request in {}; delete it, or choose another --output",
                    path.display(),
                    self.requests.display()
                );
            }
        }
        Ok(())
    }

    /// Lists the roles that have a subdirectory. Any other entry would be skipped unnoticed.
    fn list_roles(&self) -> anyhow::Result<Vec<Role>> {
        let mut roles = Vec::new();
        for entry in list_visible_entries(&self.requests)? {
            let role = (Role::ALL.into_iter()).find(|role| entry.ends_with(role.as_str()));
            roles.push(role.with_context(|| {
                format!(
                    "{} is not the directory of a role; the request of bank-17 belongs in bank/bank-17.csr",
                    entry.display()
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

fn get_certificate_path(principal: Principal) -> String {
    format!("{}/{principal}.crt", principal.role.as_str())
}

/// Reads the description of the coordinator `subject` in `directory`.
fn read_description(directory: &Path, subject: Peer) -> anyhow::Result<Member> {
    let path = directory.join(format!("{}.toml", subject.principal));
    let member: Member = read_toml(&path)?;
    ensure!(
        (member.id.into(), member.signing_key) == (subject.principal, subject.public_key),
        "{} does not describe the id and the key in the request of {}",
        path.display(),
        subject.principal
    );
    Ok(member)
}

fn install_files(principal: Principal, directory: &Path) -> anyhow::Result<()> {
    let (source, target) = (directory.join(CONSORTIUM_FILE), Path::new(CONSORTIUM_FILE));
    let consortium = load_consortium(&source)?;
    let is_installed = target.exists();
    ensure!(
        !is_installed || load_consortium(target)?.cluster_id == consortium.cluster_id,
        "this machine's {CONSORTIUM_FILE} is that of another cluster; move it aside, since it verifies that cluster's receipts"
    );
    let certificate = directory.join(get_certificate_path(principal));
    let (identity_directory, authority) = (
        Path::new(IDENTITY_DIRECTORY),
        directory.join(CA_CERTIFICATE_FILE),
    );
    let identity = Identity::install(identity_directory, &certificate, Some(&authority))
        .with_context(|| format!("cannot install {}", certificate.display()))?;
    print_line(identity.describe_certificate())?;
    let founder = (consortium.coordinators.iter()).find(|member| principal == member.id.into());
    // A coordinator that has had a log is never formatted: if it has lost its data, it must rejoin instead.
    let needs_format = founder.is_some() && !proofgate_node::has_had_log(identity_directory)?;
    if needs_format || (principal.role == Role::Coordinator && !is_installed) {
        let own: Member = read_toml(Path::new(&format!("{principal}.toml")))?;
        ensure!(
            founder == Some(&own),
            "{} lacks the description in {principal}.toml",
            source.display()
        );
    }
    if !is_installed {
        write_file(target, read_bytes(&source)?)?;
    }
    if needs_format {
        format_coordinator()?;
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
    let describe = |principal| match consortium.admin_sites.get(&principal) {
        Some(site) => format!("{principal} of site {site}"),
        None => principal.to_string(),
    };
    let names = Vec::from_iter(coordinators.chain(operators).map(describe));
    if let Some(threshold) = consortium.approval_threshold {
        print_line(format_args!("the approval threshold is {threshold}"))?;
    }
    print_line(format_args!(
        "{} pins {}, and has the SHA-256 hash {hash}",
        path.display(),
        names.join(", ")
    ))
}
