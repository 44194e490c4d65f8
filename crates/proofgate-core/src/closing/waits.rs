//! What a round waits for, and the alarms that it raises, as operators see them.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{BankId, Principal, state::ClusterState};

/// One thing that keeps a closed round from its certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoundWait {
    /// A bank is uploading its body.
    Upload {
        /// The bank.
        bank: BankId,
        /// The node that receives the body.
        node: Principal,
        /// The bytes that have arrived.
        received_bytes: u64,
        /// The length of the body.
        body_bytes: u64,
        /// The rate in the latest second, once one has been measured.
        bytes_per_second: Option<u64>,
        /// Whether the bank sends at less than `min_upload_rate`.
        is_trickling: bool,
    },
    /// A bank has sent its header, and has no upload open.
    SilentBank {
        /// The bank.
        bank: BankId,
    },
    /// No reachable node holds a body that was stored. A holder must return, or the bank upload again.
    LostBody {
        /// The bank.
        bank: BankId,
        /// The holders, which are down.
        holders: Vec<Principal>,
    },
    /// A stored submission is being verified.
    Verdict {
        /// The bank.
        bank: BankId,
        /// The nodes that hold its body.
        holders: Vec<Principal>,
    },
    /// The latest verified updates are being added to the durable sum.
    Sum {
        /// The nodes that hold them.
        holders: Vec<Principal>,
    },
    /// The coordinators are unmasking, auditing and signing.
    Certificate {
        /// The coordinators that are up.
        coordinators: Vec<Principal>,
    },
    /// Bodies are missing while the service cannot take them, so their banks may not be at fault.
    Service {
        /// The nodes that are silent, overloaded or backlogged.
        nodes: Vec<Principal>,
    },
    /// No leader with a majority answers.
    Leader,
    /// The same as `Verdict`, while verifiers are down or have let their lease of the submission expire.
    LateVerdict {
        /// The bank.
        bank: BankId,
        /// The nodes that hold its body.
        holders: Vec<Principal>,
        /// Those verifiers.
        verifiers: Vec<Principal>,
    },
}

impl RoundWait {
    /// Returns whether only a bank can end this wait. Its lease limits it, so it is no stall.
    pub(super) fn is_on_bank(&self) -> bool {
        match self {
            Self::Upload {
                received_bytes,
                body_bytes,
                ..
            } => received_bytes < body_bytes,
            _ => matches!(self, Self::SilentBank { .. }),
        }
    }
}

/// A condition of a round that needs an operator's attention.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RoundAlarm {
    /// A coordinator is often overloaded while the majority is not.
    SlowCoordinator {
        /// The coordinator.
        coordinator: Principal,
    },
    /// An overloaded majority has extended the deadline by more than two recovery windows.
    DeadlineExtended {
        /// The sum of the extensions.
        extension_ms: u64,
        /// Whether headers wait for the coordinators' threads, and not for the log.
        lacks_cpu: bool,
    },
    /// The deadline has been extended as long, since banks have waited for the model.
    SlowDelivery {
        /// The sum of the extensions.
        extension_ms: u64,
    },
    /// The deadline has been extended as long, since too few banks have sent a header.
    HeadersMissing {
        /// The number of headers in the log.
        header_count: u32,
        /// The round's `min_participants`.
        required_count: u32,
    },
    /// No reachable node holds bodies that were stored and are not yet in the durable sum.
    BodiesLost {
        /// The bank of one of them.
        first_bank: BankId,
        /// Their number.
        lost_count: u32,
    },
    /// Most of the uploads to a node have fallen silent together.
    UploadsSilent {
        /// The node.
        node: Principal,
        /// The number of silent uploads.
        silent_count: u32,
    },
    /// A closed round has made no progress for a while.
    Stalled {
        /// The first thing that it waits for.
        wait: RoundWait,
    },
    /// No round has started for a while, although rounds are not paused.
    NotOpening {
        /// What is missing.
        missing: String,
    },
}

impl RoundAlarm {
    /// Returns the stable name of the condition.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::SlowCoordinator { .. } => "slow_coordinator",
            Self::DeadlineExtended { .. }
            | Self::SlowDelivery { .. }
            | Self::HeadersMissing { .. } => "deadline_extended",
            Self::BodiesLost { .. } => "bodies_lost",
            Self::UploadsSilent { .. } => "uploads_silent",
            Self::Stalled { .. } | Self::NotOpening { .. } => "round_stalled",
        }
    }
}

/// Returns the alarm for `state`, in which no round has been running for a while.
pub fn find_opening_stall(state: &ClusterState) -> Option<RoundAlarm> {
    let missing = if state.round.is_some() {
        "a majority's signatures on the announcement"
    } else if state.round_limit == Some(0) || state.model.is_none() {
        return None;
    } else if state.next_committee.is_some() {
        "the change of the committee"
    } else if state.roster.banks.is_empty() {
        "an enrolled bank"
    } else if state.has_weight_overflow() {
        let option = crate::format_task_option(Some(state.get_task_name()));
        &format!(
            "sizes whose total weight fits the modulus; run `operator set-sizes FILE{option}` or `operator remove-sizes{option}`, or lower training.bits"
        )
    } else {
        "the subset keys"
    };
    Some(RoundAlarm::NotOpening {
        missing: missing.into(),
    })
}

impl fmt::Display for RoundWait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Upload {
                bank,
                node,
                received_bytes,
                body_bytes,
                ..
            } if received_bytes == body_bytes => write!(
                formatter,
                "the copies and the verdicts of the body of bank {bank}, which has arrived at {node}"
            ),
            Self::Upload {
                bank,
                node,
                received_bytes,
                body_bytes,
                bytes_per_second,
                is_trickling,
            } => {
                write!(
                    formatter,
                    "the upload of bank {bank} to {node}: {received_bytes} of {body_bytes} bytes"
                )?;
                if let Some(rate) = bytes_per_second {
                    write!(formatter, " at {rate} bytes/s")?;
                }
                formatter.write_str(if *is_trickling { ", trickling" } else { "" })
            }
            Self::SilentBank { bank } => {
                write!(formatter, "the upload of bank {bank}, which is silent")
            }
            Self::LostBody { bank, holders } if holders.is_empty() => {
                write!(formatter, "the body of bank {bank}, which has no copy left")
            }
            Self::LostBody { bank, holders } => write!(
                formatter,
                "the body of bank {bank}, whose holders are down: {}",
                join_nodes(holders)
            ),
            Self::Verdict { bank, holders } => write!(
                formatter,
                "the verdicts on bank {bank}, whose body is on {}",
                join_nodes(holders)
            ),
            Self::LateVerdict {
                bank,
                holders,
                verifiers,
            } => write!(
                formatter,
                "the verdicts on bank {bank}, whose body is on {}; late or down: {}",
                join_nodes(holders),
                join_nodes(verifiers)
            ),
            Self::Sum { holders } if holders.is_empty() => write!(formatter, "the seal of the sum"),
            Self::Sum { holders } => {
                write!(
                    formatter,
                    "the sum of the bodies on {}",
                    join_nodes(holders)
                )
            }
            Self::Certificate { coordinators } => write!(
                formatter,
                "the audit and the certificate of a majority of {}",
                join_nodes(coordinators)
            ),
            Self::Service { nodes } if nodes.is_empty() => {
                write!(
                    formatter,
                    "the service, which does not take uploads in time"
                )
            }
            Self::Service { nodes } => write!(
                formatter,
                "the service, which does not take uploads in time; down or overloaded: {}",
                join_nodes(nodes)
            ),
            Self::Leader => write!(formatter, "a leader with a majority of coordinators"),
        }
    }
}

impl fmt::Display for RoundAlarm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::SlowCoordinator { coordinator } => {
                write!(formatter, "{coordinator} is slow to take banks' headers")
            }
            Self::DeadlineExtended {
                extension_ms,
                lacks_cpu,
            } => write!(
                formatter,
                "an overload of the coordinators has extended the deadline by {extension_ms} ms; headers wait for a saturated resource, the {} of these nodes",
                if *lacks_cpu { "CPUs" } else { "disks or links" }
            ),
            Self::SlowDelivery { extension_ms } => write!(
                formatter,
                "the delivery of the model has extended the deadline by {extension_ms} ms; many banks have waited for their downloads, so check the links of the nodes that serve them"
            ),
            Self::HeadersMissing {
                header_count,
                required_count,
            } => write!(
                formatter,
                "the round stays open, since it has {header_count} headers and min_participants is {required_count}; check that banks reach the coordinators"
            ),
            Self::BodiesLost {
                first_bank,
                lost_count,
            } => write!(
                formatter,
                "no reachable node holds {lost_count} stored bodies, among them that of bank {first_bank}"
            ),
            Self::UploadsSilent { node, silent_count } => write!(
                formatter,
                "{silent_count} uploads to {node} fell silent within a second; check the network between the banks and that node"
            ),
            Self::Stalled { wait } => write!(formatter, "no progress while waiting for {wait}"),
            Self::NotOpening { missing } => write!(formatter, "the start waits for {missing}"),
        }
    }
}

fn join_nodes(nodes: &[Principal]) -> String {
    let names: Vec<_> = nodes.iter().map(ToString::to_string).collect();
    names.join(", ")
}
