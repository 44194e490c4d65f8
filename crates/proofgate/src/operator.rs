//! The operator's commands.

mod actions;
mod bank_list;
mod certificates;
mod configure;
pub mod listings;
mod model_sources;
mod models;
mod proposals;
mod queries;
mod restore;
mod restored_access;
pub mod tasks;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use proofgate_client::Operator;
use proofgate_core::{
    CoordinatorId, Registration, SiteId,
    state::{Operation, SignedProposal},
    text::restore_text,
};
use proofgate_proto::{read_toml, weights::WeightSummary};

use self::{
    actions::{Action, check_sites, parse_coordinator, read_bank_keys, read_registrations},
    model_sources::ModelSources,
};
use crate::{
    attachments::AttachOptions,
    client_options::ClientOptions,
    consortium::FloorOption,
    export::export_cluster,
    output::{print_json, print_line},
    report::format_comments,
};

const TRAINING_HAS_BEGUN: &str =
    "training has begun; use `proofgate operator resume`, `configure`, `enroll` or `load-model`";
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
    #[command(flatten)]
    Order(OrderCommand),
    /// Propose one of the commands above to the admins of the other sites, with this admin's approval
    Propose(proposals::ProposeOptions),
    /// List the proposals that await approvals
    Pending {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Show everything that a proposal orders, sign it, and apply it if enough sites have approved
    Approve(proposals::ApproveOptions),
    /// Order what an approved proposal has left to do. It can be repeated after a failure
    Apply(proposals::ApplyOptions),
    /// Void this admin's approval of a proposal that has not been applied
    Withdraw {
        /// The id that `pending` prints, the digest that `approve` has printed, or a file from `propose --output`
        #[arg(value_name = "ID|DIGEST|FILE")]
        proposal: PathBuf,
    },
    /// Print the approval threshold, and the role and the site of every operator's key
    Keys {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Pin this operator's key, the nodes' sites and the floor, once, in a cluster that an earlier release founded
    Upgrade {
        #[command(flatten)]
        floor: FloorOption,
        /// The nodes of one site, as SITE=FILE with a certificate or a directory of .crt files; repeatable
        #[arg(long = "site", value_name = "SITE=FILE", value_parser = parse_site_nodes)]
        sites: Vec<(SiteId, PathBuf)>,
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
    /// Print when the certificate of each bank, node and operator expires, earliest first
    Certificates(certificates::ListOptions),
    /// Hand renewed certificates to the coordinators, from which their owners install them by themselves
    PublishCertificates {
        /// Files from `ca renew` or from another PKI, or directories of them; PEM or DER
        #[arg(required = true)]
        certificates: Vec<PathBuf>,
    },
    /// Print the promotions to each tag, oldest first
    Promotions {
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

/// The commands that give orders. Each runs at once, or is proposed.
#[derive(Subcommand)]
enum OrderCommand {
    /// Begin training in a new cluster: configure, enroll, load-model and resume
    Start(StartOptions),
    /// Train several models in one cluster
    #[command(subcommand)]
    Task(tasks::TaskCommand),
    /// Ask the banks for a pooled result, and wait for it. Repeating the command prints the result again
    #[command(subcommand)]
    Query(queries::QueryCommand),
    /// Ask the banks to score their labeled records with a promoted model, and print the pooled ROC-AUC and PR-AUC
    Evaluate(queries::EvaluateOptions),
    /// Continue training in a new cluster from an export of a lost one: its latest model, settings, banks, revocations, readers and promotions
    Restore(restore::RestoreOptions),
    /// Set the initial model, or replace the model between two rounds. It may have other tensors
    LoadModel(models::LoadModelOptions),
    /// Restore the model, the optimizer state and the bounds after an earlier round, and abort the round in progress
    Rollback(models::RollbackOptions),
    /// Give the model after a round a tag, for `model get --tag`, and keep it for the life of the cluster
    Promote(models::PromoteOptions),
    /// List the rounds that `rollback` can restore, or change how many checkpoints are kept
    Checkpoints(models::CheckpointOptions),
    /// Change settings from the next round on, and print the changes. A key that the file lacks keeps its value, in a table too
    Configure(configure::ConfigureOptions),
    /// Give the banks signed settings and files, from the next round on. Without an option, list them
    Attach(AttachOptions),
    #[command(flatten)]
    Action(Action),
    /// Lock out a coordinator and its site without its cooperation, even if it leads. The others that are up must be a majority
    Evict {
        /// Such as coordinator-2
        #[arg(value_parser = parse_coordinator)]
        coordinator: CoordinatorId,
        #[command(flatten)]
        flags: EvictionFlags,
    },
    /// Add a coordinator between two rounds, once it has caught up. It takes the seat of an evicted one, if there is one
    AddCoordinator {
        /// The new coordinator's output of `identity describe-coordinator`
        description: PathBuf,
    },
}

/// What a command orders, for a proposal.
#[derive(Default)]
struct Plan {
    operations: Vec<Operation>,
    models: ModelSources,
    eviction: EvictionFlags,
}

#[derive(Args, Clone, Copy, Default)]
struct EvictionFlags {
    /// In an eviction, accept a coordinator that has never been in the committee, such as one that is joining
    #[arg(long)]
    non_member: bool,
    /// In an eviction, go on if the command says that the members may lack a confirmed order. The cluster is then paused
    #[arg(long)]
    accept_lost_orders: bool,
    /// In an eviction, go on if the command says that it would drop the receipts and the audit data of a published round
    #[arg(long)]
    accept_lost_rounds: bool,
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

impl OperatorCommand {
    /// Returns whether the command takes `--task`.
    fn is_for_one_task(&self) -> bool {
        use OrderCommand::*;
        match self {
            Self::Order(command) | Self::Propose(proposals::ProposeOptions { command, .. }) => {
                match command {
                    Action(action) => action.is_for_one_task(),
                    Start(_) | LoadModel(_) | Rollback(_) | Promote(_) | Checkpoints(_)
                    | Configure(_) | Attach(_) | Evaluate(_) => true,
                    Task(_) | Query(_) | Restore(_) | Evict { .. } | AddCoordinator { .. } => false,
                }
            }
            Self::Export { .. }
            | Self::Settings
            | Self::Roster { .. }
            | Self::Promotions { .. }
            | Self::Log { .. } => true,
            _ => false,
        }
    }
}

impl OperatorOptions {
    pub async fn run(self) -> anyhow::Result<()> {
        if !self.command.is_for_one_task() {
            self.client.refuse_task()?;
        }
        let operator = match self.command {
            OperatorCommand::Export { .. } => {
                let cluster = Operator::open(&self.client.load_config()?)?;
                cluster
                    .select_retained_task(self.client.get_task_name())
                    .await?
            }
            _ => Operator::from_session(self.client.open_task_session().await?)?,
        };
        match self.command {
            OperatorCommand::Order(command) => command.run(&operator, &self.client).await,
            OperatorCommand::Propose(options) => options.run(&operator, &self.client).await,
            OperatorCommand::Pending { json } => proposals::print_pending(&operator, json).await,
            OperatorCommand::Approve(options) => options.run(&operator, &self.client).await,
            OperatorCommand::Apply(options) => options.run(&operator).await,
            OperatorCommand::Withdraw { proposal } => {
                proposals::withdraw_approval(&operator, &proposal).await
            }
            OperatorCommand::Keys { json } => listings::print_keys(&operator, json).await,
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
            OperatorCommand::Settings => {
                let settings = toml::to_string(&operator.get_administration().await?.settings)?;
                let comments = format_comments(&operator.get_status().await?);
                print_line(format_args!("{comments}{}", settings.trim_end()))
            }
            OperatorCommand::Roster { json } => {
                let administration = operator.get_administration().await?;
                listings::print_roster(&administration.roster, administration.sizes.as_ref(), json)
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
            OperatorCommand::Certificates(options) => options.run(&operator).await,
            OperatorCommand::PublishCertificates { certificates } => {
                certificates::publish_certificates(&operator, &certificates).await
            }
            OperatorCommand::Promotions { json } => {
                listings::print_promotions(&operator, json).await
            }
            OperatorCommand::Log { json } => {
                let records = operator.get_administration().await?.operations;
                if json {
                    print_json(&records)
                } else {
                    records
                        .iter()
                        .try_for_each(|record| listings::print_record(record))
                }
            }
            OperatorCommand::Export { output } => {
                export_cluster(&operator, &output, self.client.task.is_none()).await
            }
        }
    }
}

impl OrderCommand {
    async fn run(self, operator: &Operator, client: &ClientOptions) -> anyhow::Result<()> {
        match self {
            Self::Start(options) => options.run(operator).await,
            Self::Task(tasks::TaskCommand::List { json }) => {
                tasks::print_tasks(operator.get_session(), json).await
            }
            Self::Task(command) => command.plan(operator).await?.run(operator).await,
            Self::Query(command) => command.read_request()?.run(operator).await,
            Self::Evaluate(options) => options.read_request(operator).await?.run(operator).await,
            Self::Restore(options) => options.run(operator, client).await,
            Self::LoadModel(options) => options.run(operator).await,
            Self::Rollback(options) => options.run(operator).await,
            Self::Promote(options) => options.plan(operator).await?.run(operator).await,
            Self::Checkpoints(options) => options.run(operator).await,
            Self::Configure(options) => options.run(operator).await,
            Self::Attach(_) => self.plan(operator, client).await?.run(operator).await,
            Self::Action(action) => {
                let operation = action.into_operation(operator, client).await?;
                if matches!(operation, Operation::Resume { .. })
                    && let Some([old, new]) = operator.complete_upgrade().await?
                {
                    let differences = configure::describe_differences(&old, &new)?;
                    differences.iter().try_for_each(print_line)?;
                }
                operator.operate(operation.clone()).await?;
                match operation {
                    Operation::SetSizes(Some(sizes)) => {
                        // The service scales the class floor with min_participants.
                        let sizes = operator.get_administration().await?.sizes.unwrap_or(sizes);
                        let summary = WeightSummary::new(&sizes, sizes.sizes.keys().copied());
                        print_line(format_args!(
                            "done: set the sizes of {} banks, from the next round on\nweights: {summary}",
                            sizes.sizes.len()
                        ))
                    }
                    operation => print_done(&operation),
                }
            }
            Self::Evict { coordinator, flags } => flags.evict(operator, coordinator, None).await,
            Self::AddCoordinator { description } => {
                print_done(&operator.add_coordinator(read_toml(&description)?).await?)
            }
        }
    }

    /// Returns what [`Self::run`] would order now.
    async fn plan(self, operator: &Operator, client: &ClientOptions) -> anyhow::Result<Plan> {
        let mut plan = Plan::default();
        plan.operations = match self {
            Self::Start(options) => return options.plan(operator).await,
            Self::Task(command) => return command.plan(operator).await,
            Self::Query(command) => return command.read_request()?.plan(operator).await,
            Self::Evaluate(options) => {
                return options.read_request(operator).await?.plan(operator).await;
            }
            Self::Restore(options) => return Ok(options.plan(operator, client).await?.0),
            Self::LoadModel(options) => return options.plan(operator).await,
            Self::Rollback(options) => return options.plan(operator).await,
            Self::Promote(options) => return options.plan(operator).await,
            Self::Checkpoints(options) => vec![options.create_operation(operator).await?],
            Self::Configure(options) => vec![Operation::Configure(options.plan(operator).await?)],
            Self::Attach(options) => Vec::from_iter(options.plan(operator).await?),
            Self::Action(action) => match action.into_operation(operator, client).await? {
                resume @ Operation::Resume { .. } => {
                    let version = configure::plan_rules_version(operator).await?;
                    version.into_iter().chain([resume]).collect()
                }
                operation => vec![operator.resolve_revocation(operation).await?],
            },
            Self::Evict { coordinator, flags } => {
                plan.eviction = flags;
                vec![Operation::Evict(coordinator)]
            }
            Self::AddCoordinator { description } => {
                let (registration, addition) =
                    operator.plan_addition(read_toml(&description)?).await?;
                registration.into_iter().chain([addition]).collect()
            }
        };
        Ok(plan)
    }
}

impl Plan {
    /// Orders the operations without approvals.
    async fn run(&self, operator: &Operator) -> anyhow::Result<()> {
        for operation in &self.operations {
            let find_files = |state| self.models.find_files(state);
            (operator.operate_with_files(operation.clone(), find_files)).await?;
            print_done(operation)?;
        }
        Ok(())
    }
}

impl EvictionFlags {
    /// Evicts `coordinator`. Without `proposal`, it uses an approved one that the coordinators hold, or none.
    async fn evict(
        self,
        operator: &Operator,
        coordinator: CoordinatorId,
        proposal: Option<&SignedProposal>,
    ) -> anyhow::Result<()> {
        // The evicted coordinator may lead, and ignore orders.
        let restate = tokio::time::timeout(RESTATE_TIMEOUT, operator.restate_version_1());
        if !restate.await.is_ok_and(|result| result.is_ok()) {
            tracing::warn!(
                "cannot check that orders restate the revocations, the drains and the pause of release 0.1; check `proofgate operator roster` afterwards"
            );
        }
        let options = proofgate_client::EvictionOptions {
            allows_non_member: self.non_member,
            accepts_lost_orders: self.accept_lost_orders,
            accepts_lost_rounds: self.accept_lost_rounds,
        };
        let settled = match proposal.cloned() {
            None => operator.run_eviction(coordinator, options).await?,
            proposal => (operator.run_approved_eviction(coordinator, options, proposal)).await?,
        };
        if let Some(certificate) = settled {
            let result = certificate
                .get_publication()
                .map_or("aborted", |_| "published");
            print_line(format_args!("round {} is {result}", certificate.round))?;
        }
        print_done(&Operation::Evict(coordinator))
    }
}

fn print_done(operation: &Operation) -> anyhow::Result<()> {
    let (task, operation) = operation.split_task();
    let scope = task.map_or(String::new(), |task| format!("task {}: ", task.name));
    let description = match operation {
        Operation::Enroll(banks) => format!("enroll {} banks", banks.len()),
        Operation::Configure(_) => "configure, from the next round on".into(),
        operation => operation.to_string(),
    };
    print_line(restore_text(&format!("done: {scope}{description}")))
}

impl StartOptions {
    async fn plan(self, operator: &Operator) -> anyhow::Result<Plan> {
        let banks = read_bank_keys(operator, &self.certificates)?;
        ensure!(
            !models::have_rounds_begun(operator).await?,
            TRAINING_HAS_BEGUN
        );
        let configuration = match self.settings {
            Some(path) => Some(Operation::Configure(
                (configure::ConfigureOptions::from_file(path).plan(operator)).await?,
            )),
            None => configure::plan_rules_version(operator).await?,
        };
        let model = self.model.read_model()?;
        let operations = configuration.into_iter().chain([
            Operation::Enroll(banks),
            Operation::from_model(&model.0, &model.1)?,
            Operation::Resume { round_limit: None },
        ]);
        Ok(Plan {
            operations: operations.collect(),
            models: ModelSources::from_model(&model),
            ..Plan::default()
        })
    }

    /// Every step may be repeated until round 1 opens, so a failed command can be run again.
    async fn run(self, operator: &Operator) -> anyhow::Result<()> {
        let (model, banks) = (
            self.model.read_model()?,
            read_bank_keys(operator, &self.certificates)?,
        );
        ensure!(
            !models::have_rounds_begun(operator).await?,
            TRAINING_HAS_BEGUN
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

fn parse_site_nodes(text: &str) -> anyhow::Result<(SiteId, PathBuf)> {
    let (site, path) = text.split_once('=').context("expected SITE=FILE")?;
    Ok((SiteId(site.parse()?), path.into()))
}
