//! The operator's commands.

mod configure;
mod models;
mod restore;

use std::{
    collections::BTreeSet,
    num::NonZeroU64,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use proofgate_client::Operator;
use proofgate_core::{
    BankId, BankSizes, CoordinatorId, NodeRegistry, Principal, PublicKey, Registration, Role,
    SiteId, WeightClasses,
    state::{Operation, OperationRecord, Roster},
    text::restore_text,
};
use proofgate_proto::{load_consortium, read_toml, weights::WeightSummary};
use proofgate_transport::Peer;

use crate::{
    client_options::ClientOptions,
    consortium::{FloorOption, read_operator_key},
    export::export_cluster,
    identity::{read_subject, read_subjects},
    output::{print_json, print_line},
    report::format_comments,
    sizes_file::read_sizes,
};

const RESTATE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct OperatorOptions {
    #[command(subcommand)]
    command: OperatorCommand,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Subcommand)]
enum OperatorCommand {
    /// Begin training in a new cluster: configure, enroll, load-model and resume
    Start(StartOptions),
    /// Continue training in a new cluster from an export of a lost one: its latest model, its settings, its sizes and its checkpoint policy
    Restore(restore::RestoreOptions),
    /// Set the initial model, or replace the model between two rounds. It may have other tensors
    LoadModel(models::LoadModelOptions),
    /// Restore the model, the optimizer state and the bounds after an earlier round, and abort the round in progress
    Rollback(models::RollbackOptions),
    /// List the rounds that `rollback` can restore, or change how many checkpoints are kept
    Checkpoints(models::CheckpointOptions),
    /// Change settings from the next round on, and print the changes. A key that the file lacks keeps its value, in a table too
    Configure(configure::ConfigureOptions),
    #[command(flatten)]
    Action(Action),
    /// Pin this operator's key, the nodes' sites and the floor, once, in a cluster that an earlier release founded
    Upgrade {
        #[command(flatten)]
        floor: FloorOption,
        /// The nodes of one site, as SITE=FILE with a certificate or a directory of .crt files; repeatable
        #[arg(long = "site", value_name = "SITE=FILE", value_parser = parse_site_nodes)]
        sites: Vec<(SiteId, PathBuf)>,
    },
    /// Lock out a coordinator and its site without its cooperation, even if it leads. The others that are up must be a majority
    Evict {
        /// Such as coordinator-2
        #[arg(value_parser = parse_coordinator)]
        coordinator: CoordinatorId,
        /// Accept a coordinator that has never been in the committee, such as one that is joining
        #[arg(long)]
        non_member: bool,
        /// Go on if the command says that the members may lack a confirmed order. The cluster is then paused
        #[arg(long)]
        accept_lost_orders: bool,
        /// Go on if the command says that it would drop the receipts and the audit data of a published round
        #[arg(long)]
        accept_lost_rounds: bool,
    },
    /// Add a coordinator between two rounds, once it has caught up. It takes the seat of an evicted one, if there is one
    AddCoordinator {
        /// The new coordinator's output of `identity describe-coordinator`
        description: PathBuf,
    },
    /// Print the next round's settings, as a file for `configure`, with the bounds in force and the latest report as comments
    Settings,
    /// Print the enrolled banks with their sizes and weights, the revocations and the drained nodes
    Roster {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Print the site and the key of every registered node
    Registry {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Print every operator action with its time and its operator, oldest first
    Log {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Save the certificate chain, the retained models and audit bundles, the settings, the roster and the log
    Export {
        /// The directory to write. Models and bundles that it already has are not fetched again. The exit status is 1 if anything is missing
        #[arg(long, value_name = "DIRECTORY")]
        output: PathBuf,
    },
}

#[derive(Args)]
struct StartOptions {
    #[command(flatten)]
    model: models::ModelOptions,
    /// The banks' certificates, or a directory of them; repeatable
    #[arg(long = "banks", value_name = "PATH", required = true)]
    certificates: Vec<PathBuf>,
    /// A TOML file with the settings that differ from the defaults
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,
}

/// The commands that map to one [`Operation`].
#[derive(Subcommand)]
enum Action {
    /// Add banks, from the next round on; one invalid certificate refuses all
    Enroll {
        /// The banks' certificates, or directories of them; PEM or DER
        #[arg(required = true)]
        certificates: Vec<PathBuf>,
    },
    /// Weight each bank's update by its size, from the next round on. Every member can read the sizes
    SetSizes {
        /// A CSV file with the columns `bank` and `size`, and a row for each enrolled bank. A size is a whole number in any unit, such as training rows
        file: PathBuf,
    },
    /// Give every bank the same weight, from the next round on
    RemoveSizes,
    /// Pin the keys of nodes and assign them to a site. An ingest node or a verifier gets no work before that
    Register {
        /// The site of the organization that runs them: the id of its founding coordinator
        #[arg(long)]
        site: u32,
        /// The nodes' certificates, or directories of them; PEM or DER
        #[arg(required = true)]
        certificates: Vec<PathBuf>,
    },
    /// Pin the key of a further operator
    AddOperator {
        /// The operator's certificate
        certificate: PathBuf,
    },
    /// Replace a bank's key at once, and revoke the old key
    RotateKey {
        /// The bank's certificate for its new key
        certificate: PathBuf,
    },
    /// Lock out a bank, a node or an operator, at once and permanently
    Revoke {
        /// Such as bank-17 or verifier-2
        principal: Principal,
    },
    /// Stop giving new work to a node
    Drain {
        /// Such as ingest-1 or verifier-2
        node: Principal,
    },
    /// End a drain
    Undrain {
        /// Such as ingest-1 or verifier-2
        node: Principal,
    },
    /// Replace a coordinator between two rounds, once the new one has caught up
    ReplaceCoordinator {
        /// The coordinator that leaves, such as coordinator-2
        #[arg(value_parser = parse_coordinator)]
        old: CoordinatorId,
        /// The new coordinator's output of `identity describe-coordinator`
        #[arg(long = "with", value_name = "FILE")]
        description: PathBuf,
    },
    /// Open no further round; the current one runs to its end
    Pause,
    /// Open rounds
    Resume {
        /// Pause again after opening this many rounds
        #[arg(long = "rounds", value_name = "COUNT")]
        round_limit: Option<NonZeroU64>,
    },
    /// End a round without applying it, which voids its receipts
    Abort {
        /// The number of the round in progress
        round: u64,
        /// The reason, which every bank reads in the round's certificate
        #[arg(long)]
        reason: String,
    },
}

impl OperatorOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        let operator = Operator::from_session(self.client.open_session()?)?;
        match self.command {
            OperatorCommand::Start(options) => options.run(&operator).await,
            OperatorCommand::Restore(options) => options.run(&operator, &self.client).await,
            OperatorCommand::LoadModel(options) => options.run(&operator).await,
            OperatorCommand::Rollback(options) => options.run(&operator).await,
            OperatorCommand::Checkpoints(options) => options.run(&operator).await,
            OperatorCommand::Configure(options) => options.run(&operator).await,
            OperatorCommand::Action(action) => {
                let operation = action.into_operation(&operator, &self.client).await?;
                if matches!(operation, Operation::Resume { .. })
                    && let Some([old, new]) = operator.complete_upgrade().await?
                {
                    let differences = configure::describe_differences(&old, &new)?;
                    differences.iter().try_for_each(print_line)?;
                }
                operator.operate(operation.clone()).await?;
                match operation {
                    Operation::Enroll(banks) => {
                        print_line(format_args!("done: enroll {} banks", banks.len()))
                    }
                    Operation::SetSizes(Some(sizes)) => {
                        // The service scales the class floor with min_participants.
                        let sizes = operator.get_administration().await?.sizes.unwrap_or(sizes);
                        let summary = WeightSummary::new(&sizes, sizes.sizes.keys().copied());
                        print_line(format_args!(
                            "done: set the sizes of {} banks, from the next round on\nweights: {summary}",
                            sizes.sizes.len()
                        ))
                    }
                    operation => print_line(restore_text(&format!("done: {operation}"))),
                }
            }
            OperatorCommand::Upgrade { floor, sites } => {
                if operator.restate_version_1().await? {
                    return print_line(
                        "done: the cluster was upgraded before; orders now restate the revocations, the drains and the pause of release 0.1",
                    );
                }
                let mut nodes = Vec::new();
                for (site, path) in sites {
                    nodes.extend(read_registrations(&operator, site, &[path])?);
                }
                let floor = floor.participant_floor;
                let administration = operator.get_administration().await?;
                check_sites(&administration.registry, &nodes)?;
                let bank_count = administration.roster.banks.len();
                ensure!(
                    bank_count == 0 || floor as usize <= bank_count,
                    "--participant-floor is {floor}, but {bank_count} banks are enrolled; every round would be aborted, and the floor can never be changed"
                );
                operator.upgrade_cluster(floor, nodes).await?;
                print_line(
                    "done: upgrade; run `proofgate consortium update`, and give the file to every node and bank",
                )
            }
            OperatorCommand::Evict {
                coordinator,
                non_member,
                accept_lost_orders,
                accept_lost_rounds,
            } => {
                // The evicted coordinator may lead, and ignore orders.
                let restate = tokio::time::timeout(RESTATE_TIMEOUT, operator.restate_version_1());
                if !restate.await.is_ok_and(|result| result.is_ok()) {
                    tracing::warn!(
                        "cannot check that orders restate the revocations, the drains and the pause of release 0.1; check `proofgate operator roster` afterwards"
                    );
                }
                let options = proofgate_client::EvictionOptions {
                    allows_non_member: non_member,
                    accepts_lost_orders: accept_lost_orders,
                    accepts_lost_rounds: accept_lost_rounds,
                };
                let settled = operator.run_eviction(coordinator, options).await?;
                if let Some(certificate) = settled {
                    let result = certificate
                        .get_publication()
                        .map_or("aborted", |_| "published");
                    print_line(format_args!("round {} is {result}", certificate.round))?;
                }
                print_line(format_args!("done: {}", Operation::Evict(coordinator)))
            }
            OperatorCommand::AddCoordinator { description } => {
                let operation = operator.add_coordinator(read_toml(&description)?).await?;
                print_line(format_args!("done: {operation}"))
            }
            OperatorCommand::Settings => {
                let settings = toml::to_string(&operator.get_administration().await?.settings)?;
                let comments = format_comments(&operator.get_status().await?);
                print_line(format_args!("{comments}{}", settings.trim_end()))
            }
            OperatorCommand::Roster { json } => {
                let administration = operator.get_administration().await?;
                print_roster(&administration.roster, administration.sizes.as_ref(), json)
            }
            OperatorCommand::Registry { json } => {
                let registry = operator.get_administration().await?.registry;
                if json {
                    return print_json(&registry);
                }
                registry
                    .list_nodes()
                    .try_for_each(|(node, Registration { key, site })| {
                        print_line(format_args!("{node} at site {site} with key {key}"))
                    })
            }
            OperatorCommand::Log { json } => {
                let records = operator.get_administration().await?.operations;
                if json {
                    print_json(&records)
                } else {
                    records.iter().try_for_each(|record| print_record(record))
                }
            }
            OperatorCommand::Export { output } => {
                let consortium = load_consortium(&self.client.load_config()?.consortium)?;
                export_cluster(&operator, &consortium, &output).await
            }
        }
    }
}

impl StartOptions {
    /// Every step may be repeated until round 1 opens, so a failed command can be run again.
    async fn run(self, operator: &Operator) -> anyhow::Result<()> {
        let (model, banks) = (
            self.model.read_model()?,
            read_bank_keys(operator, &self.certificates)?,
        );
        ensure!(
            !models::have_rounds_begun(operator).await?,
            "training has begun; use `proofgate operator resume`, `configure`, `enroll` or `load-model`"
        );
        if let Some(path) = self.settings {
            configure::ConfigureOptions::from_file(path)
                .run(operator)
                .await?;
        }
        let bank_count = banks.len();
        operator.operate(Operation::Enroll(banks)).await?;
        print_line(format_args!("done: enroll {bank_count} banks"))?;
        models::load_model(operator, model, false).await?;
        operator
            .operate(Operation::Resume { round_limit: None })
            .await?;
        print_line("done: resume")
    }
}

impl Action {
    async fn into_operation(
        self,
        operator: &Operator,
        client: &ClientOptions,
    ) -> anyhow::Result<Operation> {
        Ok(match self {
            Self::Enroll { certificates } => {
                Operation::Enroll(read_bank_keys(operator, &certificates)?)
            }
            Self::SetSizes { file } => Operation::SetSizes(Some(BankSizes {
                sizes: read_sizes(&file)?,
                class_floor: load_consortium(&client.load_config()?.consortium)?.get_class_floor(),
            })),
            Self::RemoveSizes => Operation::SetSizes(None),
            Self::Register { site, certificates } => {
                let nodes = read_registrations(operator, SiteId(site), &certificates)?;
                check_sites(&operator.get_administration().await?.registry, &nodes)?;
                Operation::Register(nodes)
            }
            Self::AddOperator { certificate } => {
                Operation::AddOperator(read_operator_key(&certificate, get_verifier(operator))?)
            }
            Self::RotateKey { certificate } => get_bank_key(
                &certificate,
                read_subject(&certificate, get_verifier(operator))?,
            )
            .map(|(bank, key)| Operation::RotateKey(bank, key))?,
            Self::Revoke { principal } => Operation::Revoke(principal),
            Self::Drain { node } => Operation::Drain(node),
            Self::Undrain { node } => Operation::Undrain(node),
            Self::ReplaceCoordinator { old, description } => Operation::ReplaceCoordinator {
                old,
                new: read_toml(&description)?,
            },
            Self::Pause => Operation::Pause,
            Self::Resume { round_limit } => Operation::Resume {
                round_limit: round_limit.map(u64::from),
            },
            Self::Abort { round, reason } => Operation::Abort { round, reason },
        })
    }
}

/// Returns the identity whose authorities must have issued a certificate that an order pins.
fn get_verifier(operator: &Operator) -> Option<&proofgate_transport::Identity> {
    Some(operator.get_session().get_identity())
}

fn read_bank_keys(
    operator: &Operator,
    certificates: &[PathBuf],
) -> anyhow::Result<Vec<(BankId, PublicKey)>> {
    let subjects = read_subjects(certificates, get_verifier(operator))?.into_iter();
    subjects
        .map(|(path, subject)| get_bank_key(&path, subject))
        .collect()
}

fn get_bank_key(certificate: &Path, subject: Peer) -> anyhow::Result<(BankId, PublicKey)> {
    ensure!(
        subject.principal.role == Role::Bank,
        "{}: expected the certificate of a bank, found {}",
        certificate.display(),
        subject.principal
    );
    Ok((BankId(subject.principal.id), subject.public_key))
}

fn parse_coordinator(text: &str) -> anyhow::Result<CoordinatorId> {
    let principal: Principal = text.parse()?;
    ensure!(
        principal.role == Role::Coordinator,
        "expected a coordinator, found {principal}"
    );
    Ok(CoordinatorId(principal.id))
}

fn parse_site_nodes(text: &str) -> anyhow::Result<(SiteId, PathBuf)> {
    let (site, path) = text.split_once('=').context("expected SITE=FILE")?;
    Ok((SiteId(site.parse()?), path.into()))
}

fn read_registrations(
    operator: &Operator,
    site: SiteId,
    certificates: &[PathBuf],
) -> anyhow::Result<Vec<(Principal, Registration)>> {
    let register = |(_, subject): (PathBuf, Peer)| {
        let key = subject.public_key;
        (subject.principal, Registration { key, site })
    };
    Ok(read_subjects(certificates, get_verifier(operator))?
        .into_iter()
        .map(register)
        .collect())
}

/// Checks that each of `nodes` is assigned to a site that has a coordinator. A mistyped site would make one
/// organization count as two. A coordinator among `nodes` may found the site with its own id.
fn check_sites(registry: &NodeRegistry, nodes: &[(Principal, Registration)]) -> anyhow::Result<()> {
    let founders = (nodes.iter().copied()).filter(|(node, entry)| node.id == entry.site.0);
    let coordinators =
        (registry.list_nodes().chain(founders)).filter(|(node, _)| node.role == Role::Coordinator);
    let sites = BTreeSet::from_iter(coordinators.map(|(_, entry)| entry.site));
    for (node, Registration { site, .. }) in nodes {
        ensure!(
            sites.contains(site),
            "cannot register {node}: site {site} has no coordinator; the sites are {}. To prepare a new site, include the certificate of coordinator-{site}",
            Vec::from_iter(sites.iter().map(ToString::to_string)).join(", ")
        );
    }
    Ok(())
}

fn print_roster(roster: &Roster, sizes: Option<&BankSizes>, json: bool) -> anyhow::Result<()> {
    let classes = WeightClasses::from_sizes(sizes);
    let find_size = |bank: &BankId| {
        let weight = classes.get_class(*bank).get_nominal_weight();
        Some((sizes?.sizes.get(bank), weight))
    };
    if json {
        let mut value = serde_json::to_value(roster)?;
        for (bank, (size, weight)) in
            (roster.banks.keys()).filter_map(|bank| Some((bank, find_size(bank)?)))
        {
            let entry = &mut value["banks"][bank.to_string()];
            (entry["size"], entry["weight"]) = (size.copied().into(), weight.into());
        }
        return print_json(&value);
    }
    let exclusions = &roster.exclusions;
    let banks = roster.banks.iter().map(|(bank, enrollment)| {
        let size = match find_size(bank) {
            Some((Some(size), weight)) => format!(", size {size}, weight {weight}"),
            Some((None, weight)) => format!(", no size, weight {weight}"),
            None => String::new(),
        };
        // No order names the round, so the state after an eviction has 0.
        let first_round = match enrollment.first_round {
            0 => String::new(),
            round => format!(" from round {round}"),
        };
        format!(
            "enrolled bank-{bank} with key {}{first_round}{size}",
            enrollment.key
        )
    });
    banks
        .chain(
            exclusions
                .revoked_keys
                .iter()
                .map(|key| format!("revoked key {key}")),
        )
        .chain(
            exclusions
                .revoked_principals
                .iter()
                .map(|principal| format!("revoked {principal}")),
        )
        .chain(
            exclusions
                .drained_nodes
                .iter()
                .map(|node| format!("drained {node}")),
        )
        .try_for_each(print_line)
}

fn print_record(record: &OperationRecord) -> anyhow::Result<()> {
    // The end of the year 9999, after which RFC 3339 has no notation.
    const MAX_UNIX_TIME_S: u64 = 253_402_300_799;
    let time =
        SystemTime::UNIX_EPOCH + Duration::from_secs(record.unix_time_s.min(MAX_UNIX_TIME_S));
    let refusal = record
        .error
        .as_ref()
        .map_or(String::new(), |error| format!(" (refused: {error})"));
    print_line(format_args!(
        "{} {} {}{refusal}",
        humantime::format_rfc3339_seconds(time),
        record.operator,
        restore_text(&record.description)
    ))
}
