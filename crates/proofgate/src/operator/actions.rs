//! The commands that map to one operation, and the certificates that they read.

use std::{
    collections::BTreeSet,
    num::NonZeroU64,
    path::{Path, PathBuf},
};

use anyhow::ensure;
use clap::Subcommand;
use proofgate_client::Operator;
use proofgate_core::{
    BankId, BankSizes, CoordinatorId, Grant, NodeRegistry, OperatorRole, Principal, PublicKey,
    Registration, Role, SiteId, state::Operation,
};
use proofgate_proto::{load_consortium, read_toml};
use proofgate_transport::Peer;

use super::bank_list::BankList;
use crate::{
    client_options::ClientOptions,
    consortium::read_operator_key,
    identity::{read_subject, read_subjects},
    sizes_file::read_sizes,
};

/// The commands that map to one [`Operation`].
#[derive(Subcommand)]
pub enum Action {
    /// Add banks, from the next round on; one invalid certificate refuses all
    Enroll {
        /// The banks' certificates, or directories of them; PEM or DER
        #[arg(required_unless_present = "banks")]
        certificates: Vec<PathBuf>,
        /// With --task, in place of certificates: the ids of banks that the cluster has enrolled, such as 1-20,35, or all
        #[arg(long, value_name = "LIST", conflicts_with = "certificates")]
        banks: Option<BankList>,
    },
    /// Weight each bank's update by its size, from the next round on. Every member can read the sizes
    SetSizes {
        /// A CSV file with the columns `bank` and `size`, and a row for each enrolled bank. A size is a whole number in any unit, such as training rows
        file: PathBuf,
    },
    /// Give every bank the same weight, from the next round on
    RemoveSizes,
    /// Pin the keys of nodes and assign them to a site. An operator does that alone for new ingest nodes and verifiers of its own site. An ingest node or a verifier gets no work before that
    Register {
        /// The site of the organization that runs them: the id of its founding coordinator
        #[arg(long)]
        site: u32,
        /// The nodes' certificates, or directories of them; PEM or DER
        #[arg(required = true)]
        certificates: Vec<PathBuf>,
    },
    /// Pin the key of a further operator, or change the role of a pinned one
    AddOperator {
        /// The operator's certificate
        certificate: PathBuf,
        /// reader (models), auditor (status, exports and audits), operator (pause, resume, abort, its site's nodes) or admin
        #[arg(long)]
        role: OperatorRole,
        /// The site of the organization that holds the key; required for the roles operator and admin
        #[arg(long)]
        site: Option<u32>,
        /// The existing tasks that a reader or an auditor may read [default: all]
        #[arg(long, value_name = "NAMES", value_delimiter = ',')]
        tasks: Option<Vec<String>>,
    },
    /// Set the number of sites whose admins must approve an order. More sites than that must have an admin
    SetThreshold {
        /// With 1, any admin acts alone
        threshold: u32,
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
    /// Give a coordinator another address, between two rounds
    MoveCoordinator {
        /// The coordinator, such as coordinator-2
        #[arg(value_parser = parse_coordinator)]
        coordinator: CoordinatorId,
        /// The host:port at which others reach it from then on
        #[arg(long)]
        address: String,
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

impl Action {
    pub fn is_for_one_task(&self) -> bool {
        use Action::*;
        matches!(
            self,
            Enroll { .. } | SetSizes { .. } | RemoveSizes | Pause | Resume { .. } | Abort { .. }
        )
    }

    pub async fn into_operation(
        self,
        operator: &Operator,
        client: &ClientOptions,
    ) -> anyhow::Result<Operation> {
        Ok(match self {
            Self::Enroll {
                banks: Some(banks), ..
            } => {
                ensure!(
                    operator.get_session().get_task().is_some(),
                    "--banks needs --task; a new bank of the cluster is enrolled by its certificate"
                );
                Operation::Enroll(banks.resolve_keys(operator).await?)
            }
            Self::Enroll { certificates, .. } => {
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
            Self::AddOperator {
                certificate,
                role,
                site,
                tasks,
            } => {
                let key = read_operator_key(&certificate, get_verifier(operator))?;
                let mut further_tasks = Vec::new();
                for name in tasks.iter().flatten() {
                    further_tasks.extend(
                        operator
                            .select_task(name)
                            .await?
                            .get_session()
                            .get_task()
                            .cloned(),
                    );
                }
                let grant = Grant {
                    role,
                    site: site.map(SiteId),
                    tasks: tasks.map(BTreeSet::from_iter),
                };
                Operation::SetOperator(key, grant.replace_names(further_tasks.iter()))
            }
            Self::SetThreshold { threshold } => {
                // Afterwards, these orders would need approvals.
                operator.restate_version_1().await?;
                Operation::SetApprovalThreshold(threshold)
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
            Self::MoveCoordinator {
                coordinator,
                address,
            } => {
                crate::identity::parse_port(&address)?;
                Operation::MoveCoordinator(coordinator, address)
            }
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

pub fn read_bank_keys(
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

pub fn parse_coordinator(text: &str) -> anyhow::Result<CoordinatorId> {
    let principal: Principal = text.parse()?;
    ensure!(
        principal.role == Role::Coordinator,
        "expected a coordinator, found {principal}"
    );
    Ok(CoordinatorId(principal.id))
}

pub fn read_registrations(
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
pub fn check_sites(
    registry: &NodeRegistry,
    nodes: &[(Principal, Registration)],
) -> anyhow::Result<()> {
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
