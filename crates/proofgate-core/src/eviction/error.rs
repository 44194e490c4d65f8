//! The reasons for which an eviction fails, as the operator reads them.

use itertools::Itertools;

use crate::{CoordinatorId, signer::Denial, state::OperationError};

/// Why an attempt has failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum EvictionError {
    #[error("the cluster has pinned no operator's key; run `proofgate operator upgrade` first")]
    AwaitsUpgrade,
    #[error("only an admin can evict, and no coordinator that has answered knows {0} as one")]
    NotAnAdmin(crate::Principal),
    #[error("coordinator {0} is not in the committee; to evict it all the same, pass --non-member")]
    NeverAMember(CoordinatorId),
    #[error(
        "coordinator {evicted} has been replaced by coordinator {member} at the same site; if that site is hacked, evict coordinator {member}. To evict only the replaced one, pass --non-member"
    )]
    Replaced {
        evicted: CoordinatorId,
        member: CoordinatorId,
    },
    #[error(transparent)]
    Signing(#[from] crate::SigningError),
    #[error(transparent)]
    Refused(#[from] OperationError),
    #[error(
        "the members hold two conflicting orders, and either may have succeeded{}",
        describe_absence(absent)
    )]
    ForkedOrders { absent: Vec<CoordinatorId> },
    #[error(
        "the members may lack a confirmed order: {} lost both the log and the order record, and the last order that is kept is {last_order:?}{}. Put back a data directory if you can. Otherwise pass --accept-lost-orders, which pauses the cluster, and repeat the missing orders before you resume",
        describe_members(empty),
        describe_absence(absent)
    )]
    UnknownOrders {
        empty: Vec<CoordinatorId>,
        absent: Vec<CoordinatorId>,
        last_order: String,
    },
    #[error(
        "the members' orders lack the last one that has succeeded for this operator, and the last order that is kept is {last_order:?}{}. Put back a data directory if you can. Otherwise pass --accept-lost-orders, which pauses the cluster, and repeat the missing orders before you resume",
        describe_absence(absent)
    )]
    LostOrder {
        absent: Vec<CoordinatorId>,
        last_order: String,
    },
    #[error(
        "no member holds every certificate up to round {round}{}; if a replaced coordinator does, copy its state as docs/membership.md describes. `proofgate audit salvage` reads older data directories",
        describe_absence(absent)
    )]
    MissingCertificates {
        round: u64,
        absent: Vec<CoordinatorId>,
    },
    #[error(
        "the restart would drop the receipts and the audit data of round {}, which no member that has answered holds{}. Start every member, put back any data directory, and run the command again. If that data is lost for good, pass --accept-lost-rounds",
        rounds.iter().join(" and round "),
        describe_absence(absent)
    )]
    LostRounds {
        rounds: Vec<u64>,
        absent: Vec<CoordinatorId>,
    },
    #[error("{denial}{}", describe_absence(absent))]
    Unresolved {
        denial: Denial,
        absent: Vec<CoordinatorId>,
    },
    #[error("no majority signed the same end of the round")]
    NoSettlement,
    #[error(
        "task {0}: {1}. To evict all the same, pass --accept-lost-rounds; that task may then stall, and the others go on"
    )]
    Task(String, Box<Self>),
    #[error(
        "it has yet to hand over to the latest committee, and the members of its own that have answered are no majority. Start the replaced coordinator, or let the round of the task end, and evict then"
    )]
    LaggingTask,
}

fn describe_members(ids: &[CoordinatorId]) -> String {
    let names = ids.iter().map(|id| format!("coordinator-{id}")).join(", ");
    format!("{names} {}", if ids.len() == 1 { "has" } else { "have" })
}

fn describe_absence(absent: &[CoordinatorId]) -> String {
    let describe = |id| format!("; coordinator-{id} did not answer");
    absent.iter().map(describe).join("")
}
