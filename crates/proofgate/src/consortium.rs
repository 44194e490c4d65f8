//! Assembles and updates `consortium.toml`, the public root of trust of a cluster.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use proofgate_client::Session;
use proofgate_core::{Consortium, Digest, OperatorKey, Principal, Role, SiteId};
use proofgate_proto::{get_endpoint, load_consortium, read_toml};
use proofgate_transport::{Identity, Peer, pki::CERTIFICATE_FILE};

use crate::{
    client_options::ClientOptions,
    files::write_file,
    identity::{IdentityOption, read_subject},
    output::print_line,
};

#[derive(Subcommand)]
pub enum ConsortiumCommand {
    /// Print the consortium.toml of a new cluster, with a random cluster id
    Create(CreateOptions),
    /// Add the cluster's signed changes of coordinators, and its upgrade from version 1, to this machine's consortium.toml
    Update(ClientOptions),
}

#[derive(Args)]
pub struct CreateOptions {
    /// The outputs of `identity describe-coordinator` of 4 or 6 coordinators
    #[arg(required = true)]
    descriptions: Vec<PathBuf>,
    /// The certificate of an operator; repeatable [default: the one in the identity directory]
    #[arg(long = "operator", value_name = "FILE")]
    operators: Vec<PathBuf>,
    #[command(flatten)]
    floor: FloorOption,
    #[command(flatten)]
    founding: FoundingOptions,
    /// In a round with sizes, the fewest accepted banks that share a weight [default: 3]
    #[arg(long, value_name = "COUNT")]
    class_floor: Option<u32>,
    #[command(flatten)]
    identity: IdentityOption,
}

#[derive(Args)]
pub struct FloorOption {
    /// The lowest min_participants that any round may have. No operator can change it later. In a round of two, each
    /// bank learns the other's update
    #[arg(long, value_name = "COUNT")]
    pub participant_floor: u32,
}

#[derive(Args)]
pub struct FoundingOptions {
    /// The site of a founding operator, such as operator-7=2; repeatable. A site has the id of its coordinator
    #[arg(long = "admin", value_name = "OPERATOR=SITE", value_parser = parse_admin_site)]
    admin_sites: Vec<(Principal, SiteId)>,
    /// The number of sites whose admins must approve an order. More sites than that must have an admin [default: 2, or 1
    /// without --admin if every coordinator has a loopback address]
    #[arg(long, value_name = "COUNT")]
    approval_threshold: Option<u32>,
    /// Accept 3, 5 or 7 coordinators. One hacked site can then fork the model, and one restored machine can lose receipts
    #[arg(long)]
    allow_odd_committee: bool,
}

impl FoundingOptions {
    /// Returns the contents of `consortium.toml`, which is `consortium` with these options.
    pub fn format_consortium(&self, consortium: Consortium) -> anyhow::Result<String> {
        consortium.validate()?;
        let count = consortium.coordinators.len();
        ensure!(
            count.is_multiple_of(2) || self.allow_odd_committee,
            "two majorities of {count} coordinators may share only one, so one hacked site could fork the model and unmask an update, and one restored machine could lose receipts. Found the cluster with 4 or 6 coordinators, or pass --allow-odd-committee"
        );
        let is_local = consortium.coordinators.iter().all(|member| {
            let address = member.address.parse::<SocketAddr>();
            address.is_ok_and(|it| it.ip().is_loopback())
                || member.address.starts_with("localhost:")
        });
        let threshold =
            self.approval_threshold
                .unwrap_or(if is_local && self.admin_sites.is_empty() {
                    1
                } else {
                    2
                });
        let mut sites = BTreeMap::new();
        for &(admin, site) in &self.admin_sites {
            ensure!(
                sites.insert(admin, site).is_none(),
                "--admin names {admin} twice"
            );
        }
        let mut operators = consortium.operators.iter().map(OperatorKey::get_principal);
        let unassigned = operators.find(|it| threshold > 1 && !sites.contains_key(it));
        let consortium = consortium.with_approvals(threshold, sites);
        consortium.validate().context(
            "name the site of each founding operator with --admin OPERATOR=SITE; with --approval-threshold 1, one key can order anything alone",
        )?;
        if let Some(operator) = unassigned {
            anyhow::bail!(
                "{operator} has no site; add --admin {operator}=SITE if it is a founding admin, and otherwise leave it out, and add it later"
            );
        }
        Ok(toml::to_string(&consortium)?)
    }
}

fn parse_admin_site(text: &str) -> anyhow::Result<(Principal, SiteId)> {
    let (admin, site) = text.split_once('=').context("expected OPERATOR=SITE")?;
    Ok((admin.parse()?, SiteId(site.parse()?)))
}

impl ConsortiumCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create(options) => options.create_consortium(),
            Self::Update(client) => update_consortium(&client.apply_shared_default()).await,
        }
    }
}

impl CreateOptions {
    fn create_consortium(mut self) -> anyhow::Result<()> {
        let coordinators = self.descriptions.iter().map(|path| read_toml(path));
        let coordinators = coordinators.collect::<Result<_, _>>()?;
        if self.operators.is_empty() {
            self.operators
                .push(self.identity.identity_directory.join(CERTIFICATE_FILE));
        }
        let operators = self
            .operators
            .iter()
            .map(|path| read_operator_key(path, None));
        let operators = (operators.collect::<Result<_, _>>())
            .context("--operator must name the certificate of an operator")?;
        let floor = self.floor.participant_floor;
        let mut consortium =
            Consortium::new(Digest(rand::random()), coordinators, operators, floor);
        consortium.class_floor = self.class_floor;
        print_line(self.founding.format_consortium(consortium)?.trim_end())
    }
}

/// Returns the id and the key in the operator's certificate at `path`.
pub fn read_operator_key(path: &Path, verifier: Option<&Identity>) -> anyhow::Result<OperatorKey> {
    to_operator_key(path, read_subject(path, verifier)?)
}

/// Returns the id and the key of `subject`, whose certificate is at `path`.
pub fn to_operator_key(path: &Path, subject: Peer) -> anyhow::Result<OperatorKey> {
    ensure!(
        subject.principal.role == Role::Operator,
        "{}: expected the certificate of an operator, found {}",
        path.display(),
        subject.principal
    );
    Ok(OperatorKey {
        id: subject.principal.id,
        key: subject.public_key,
    })
}

async fn update_consortium(client: &ClientOptions) -> anyhow::Result<()> {
    client.refuse_task()?;
    let config = client.load_config()?;
    let (mut consortium, session) = (
        load_consortium(&config.consortium)?,
        Session::open(&config)?,
    );
    session.follow_committee().await?;
    let committees = session.get_committees();
    consortium.committee_changes = committees.get_changes_after(0).to_vec();
    if consortium.get_charter().is_none()
        && let Some(charter) = session.find_upgrade().await?
    {
        consortium.format_version = Consortium::FORMAT_VERSION;
        consortium.upgrade = Some(charter);
    }
    consortium.validate()?;
    write_file(&config.consortium, toml::to_string(&consortium)?)?;
    print_line(format_args!(
        "updated {}; the coordinators are:",
        config.consortium.display()
    ))?;
    committees
        .get_latest()
        .members
        .iter()
        .map(get_endpoint)
        .try_for_each(print_line)
}
