//! Collects a majority's signatures on the statements in the log, and logs them in one entry.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc};

use ed25519_dalek::Signature;
use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{
    CoordinatorId, Member,
    state::{AbortStep, ClusterState, Command, Subject},
    timeouts::RETRY_DELAY,
};
use proofgate_proto::get_endpoint;
use proofgate_transport::Status;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use super::LocalCoordinator;
use crate::{batcher::PIPELINE_DEPTH, node::to_retry, rpc::SignLogged};

type Response = (CoordinatorId, Vec<(Subject, Signature)>);

pub(super) async fn collect_signatures(coordinator: Arc<LocalCoordinator>) -> Infallible {
    let mut running = JoinSet::new();
    // The statements that a running attempt covers.
    let mut covered = BTreeSet::new();
    loop {
        let find_uncovered = |state: &ClusterState| {
            let incomplete = state.list_incomplete().into_iter();
            let uncovered: BTreeSet<_> = incomplete
                .map(|(subject, _)| subject)
                .filter(|subject| !covered.contains(subject))
                .collect();
            (!uncovered.is_empty()).then_some(uncovered)
        };
        let uncovered = coordinator.applied.wait_for_ledger(find_uncovered);
        tokio::select! {
            subjects = uncovered, if running.len() < PIPELINE_DEPTH => {
                covered.extend(&subjects);
                let coordinator = coordinator.clone();
                running.spawn(async move {
                    if !endorse_subjects(&coordinator, &subjects).await {
                        sleep(RETRY_DELAY).await;
                    }
                    subjects
                });
            }
            Some(ended) = running.join_next() => {
                let subjects = ended.expect("an attempt does not panic");
                covered.retain(|subject| !subjects.contains(subject));
            }
        }
    }
}

/// Asks every member at once, and logs the first signatures that complete `subjects`, or else those
/// that it got. Returns whether `subjects` are complete.
async fn endorse_subjects(coordinator: &LocalCoordinator, subjects: &BTreeSet<Subject>) -> bool {
    let applied = &coordinator.applied;
    let successor_votes = coordinator.attestor.collect_votes().await;
    let request = SignLogged {
        min_log_index: applied.get_index(),
        subjects: subjects.iter().copied().collect(),
        successor_votes,
    };
    let members = applied.read().committees.get_latest().members.clone();
    let mut calls: FuturesUnordered<_> = members
        .iter()
        .map(|member| ask_signer(coordinator, member, request.clone()))
        .collect();
    let mut responses = Vec::new();
    loop {
        let is_sufficient =
            |state: &ClusterState| is_completed_by(state, subjects, &responses).then_some(());
        tokio::select! {
            biased;
            () = applied.wait_for_ledger(is_sufficient) => break,
            response = calls.next() => match response {
                Some(response) => responses.extend(response),
                None => break,
            },
        }
    }
    drop(calls);
    // One objection dismisses an abort, unless a majority of consents precedes it.
    let is_objection =
        |subject: &_| matches!(subject, Subject::AbortVote(_, vote) if !vote.is_consent);
    responses.retain(|(_, signatures)| !signatures.is_empty());
    responses.sort_by_key(|(_, signatures)| {
        !signatures.iter().any(|(subject, _)| is_objection(subject))
    });
    let commands = responses
        .into_iter()
        .map(|(coordinator, signatures)| Command::Endorse {
            coordinator,
            signatures,
        });
    let commands: Vec<_> = commands.collect();
    if !commands.is_empty() {
        // Folds pace these entries already, and receipts wait for them.
        _ = coordinator.replica.commit_as_leader(commands).await;
    }
    is_completed_by(&applied.read(), subjects, &[])
}

/// Returns whether the log and `responses` together hold a majority on each of `subjects`. A vote on
/// an abort waits for every member, so that no reachable signer's objection comes too late.
fn is_completed_by(
    state: &ClusterState,
    subjects: &BTreeSet<Subject>,
    responses: &[Response],
) -> bool {
    let majority = state.committees.get_latest().get_majority();
    let mut incomplete = state.list_incomplete();
    incomplete.retain(|(subject, _)| subjects.contains(subject));
    incomplete.into_iter().all(|(subject, mut signers)| {
        let has_signed =
            |(_, signatures): &&Response| signatures.iter().any(|(signed, _)| *signed == subject);
        signers.extend(
            responses
                .iter()
                .filter(has_signed)
                .map(|(signer, _)| *signer),
        );
        signers.len() >= majority && !matches!(subject, Subject::AbortStep(.., AbortStep::Consent))
    })
}

/// Returns the valid signatures of `member`.
async fn ask_signer(
    coordinator: &LocalCoordinator,
    member: &Member,
    request: SignLogged,
) -> Result<Response, Status> {
    let (node, limit) = (&coordinator.node, coordinator.replica.get_commit_timeout());
    let signatures = if member.id == coordinator.id {
        let signed = timeout(limit, coordinator.signer.sign_logged(request));
        signed.await.map_err(to_retry)??
    } else {
        let endpoint = get_endpoint(member);
        node.client.call(&endpoint, request, limit).await?
    };
    let mut valid = Vec::new();
    for signed in signatures {
        let checked = coordinator
            .applied
            .read()
            .check_signature(member.id, &signed);
        let is_current = checked.map_err(|violation| {
            node.monitor
                .raise_alarm("invalid_signature", violation.to_string());
            to_retry(violation)
        })?;
        valid.extend(is_current.then_some(signed));
    }
    Ok((member.id, valid))
}
