//! What honest coordinators reply to the plan of a fold.

use proofgate_core::{folding::*, state::*, *};

use super::sign_as;

/// Returns the work that a coordinator with `state` derives from `plan`.
pub fn derive_work(state: &ClusterState, plan: &FoldPlan) -> Result<FoldWork, PlanError> {
    let round = state.round.as_ref().unwrap();
    plan.derive_work(
        round,
        (&state.registry, &state.roster.exclusions),
        &state.derive_current_classes(),
    )
}

/// Returns the statement that `masked_sum` is the fold of `plan`.
pub fn describe_fold(state: &ClusterState, plan: &FoldPlan, masked_sum: BlobRef) -> CheckedFold {
    let work = derive_work(state, plan).unwrap();
    CheckedFold {
        announcement: work.announcement,
        submissions: work.submissions,
        fold: Fold {
            participant_count: plan.count_participants(),
            masked_sum,
        },
    }
}

pub fn sign_fold(member: CoordinatorId, checked: CheckedFold) -> FoldReply {
    FoldReply::Stored(sign_as(member, checked).into())
}

/// Returns the outcome once the first members of the committee of `round` have signed `checked`.
pub fn store_fold(round: &Round, checked: CheckedFold) -> FoldOutcome {
    let mut tally = FoldTally::new(round.committee.clone(), Default::default());
    (round.committee.members.iter())
        .find_map(|it| tally.record_reply(it.id, Some(sign_fold(it.id, checked))))
        .unwrap()
}
