//! What banks and operators read: rounds, outcomes and certificates.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::future::select;

use parking_lot::Mutex;
use proofgate_core::{
    Announcement, BankId, Body, Certificate, Digest, Endorsed, Outcome, Refusal, Role,
    derive_parameters, encoding,
    timeouts::{compute_body_window, compute_silence_wait, compute_upload_limit},
};
use proofgate_proto::{
    bank::{
        AwaitCertificate, CurrentRound, GetAnnouncement, GetOutcomes, GetRound, ListCertificates,
        MAX_CERTIFICATE_COUNT, RoundEnd, RoundInfo,
    },
    link_probe::{GetRoundRequirements, RoundRequirements},
};
use proofgate_transport::{Peer, Router, Status};
use tokio::time::timeout_at;

use super::{
    blobs::BlobStore,
    distributor::ResultDistributor,
    enrollment::RosterIndex,
    intake::{Intake, get_wait_end},
    round_reads::RoundReads,
};
use crate::{
    delivery::{is_streamed, list_live_sources, list_sources},
    leader_connection::LeaderConnection,
    node::to_retry,
    raft::{AppliedState, Replica},
};

/// A response may have 4 MiB, which a full page of certificates with long reports exceeds.
const MAX_CERTIFICATE_PAGE_BYTES: usize = 3 * proofgate_proto::MIB;

pub(super) struct BankApi {
    pub replica: Arc<Replica>,
    pub applied: Arc<AppliedState>,
    pub leader_connection: Arc<LeaderConnection>,
    pub round_reads: Arc<RoundReads>,
    pub distributor: Arc<ResultDistributor>,
    pub blobs: Arc<BlobStore>,
    pub intake: Arc<Intake>,
    pub roster_index: Mutex<RosterIndex>,
}

impl BankApi {
    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route(self, get_round)
            .route(self, get_round_requirements)
            .route(self, get_outcomes)
            .route(self, get_announcement)
            .route(self, await_certificate)
            .route(self, list_certificates)
    }
}

async fn get_round(api: Arc<BankApi>, peer: Peer, request: GetRound) -> Result<RoundInfo, Status> {
    let received_at = std::time::Instant::now();
    let announced = api
        .applied
        .wait_for_round_numbers(|round_numbers| round_numbers.announced >= request.min_round);
    let ended = async {
        match api.applied.get_further_task() {
            Some(_) => {
                api.applied
                    .wait_for(|state| state.has_ended().then_some(()))
                    .await
            }
            None => std::future::pending().await,
        }
    };
    _ = timeout_at(
        get_wait_end(request.wait_ms),
        select(pin!(announced), pin!(ended)),
    )
    .await;
    api.round_reads.catch_up().await?;
    let rank = get_roster_rank(&api, &peer);
    let sources = list_sources(&api.leader_connection.get_state().view, rank);
    let timeouts = api.leader_connection.get_state().view.get_timeouts();
    let state = api.applied.read();
    let enrollment = state
        .roster
        .find_bank(BankId(peer.principal.id), peer.public_key);
    let current = state
        .round
        .as_ref()
        .filter(|round| round.is_endorsed(&round.announcement))
        .map(|round| CurrentRound {
            announcement: round.announcement.clone(),
            phase: round.phase,
            waited_ms: Some(received_at.elapsed().as_millis() as u64),
            remaining_ms: api.applied.get_min_remaining_ms(round, &timeouts),
            extension_ms: round.clock.get_extension_ms(),
            min_upload_rate: round.settings.min_upload_rate,
            silence_timeout_ms: compute_silence_wait(
                &round.settings,
                Duration::from_millis(round.clock.get_body_window_ms()),
            )
            .as_millis() as u64,
            upload_limit_ms: compute_upload_limit(
                &round.settings,
                Duration::from_millis(round.clock.get_body_window_ms()),
            )
            .as_millis() as u64,
            is_on_roster: enrollment
                .is_some_and(|enrollment| enrollment.first_round <= round.get_number()),
        });
    Ok(RoundInfo {
        is_task_finished: state.has_ended(),
        committee_changes: state
            .committees
            .get_changes_after(request.committee_version)
            .to_vec(),
        current,
        latest_certificate: state.certificates.last().cloned(),
        upload_targets: (api.leader_connection.get_state().view)
            .list_upload_targets_for(state.get_task(), BankId(peer.principal.id)),
        sources,
    })
}

async fn get_round_requirements(
    api: Arc<BankApi>,
    _: Peer,
    _: GetRoundRequirements,
) -> Result<RoundRequirements, Status> {
    let state = api.applied.read();
    let subset_count = state.committees.get_latest().count_subsets();
    let total_weight = (state.roster).compute_max_total_weight(state.resolve_next_sizes().as_ref());
    let body_length = (state.resolve_current_plan())
        .and_then(|plan| derive_parameters(&plan, total_weight, subset_count).ok())
        .map_or(0, |parameters| Body::get_length(&parameters));
    let model_length = state.model.map_or(0, |(base, _)| base.model.length);
    let publication =
        (state.certificates.iter().rev()).find_map(|it| it.statement.get_publication());
    Ok(RoundRequirements {
        min_upload_rate: state.settings.min_upload_rate,
        duration_ms: state.settings.duration.as_millis() as u64,
        body_window_ms: compute_body_window(&state.settings, body_length).as_millis() as u64,
        upload_bytes: body_length as u64,
        download_bytes: publication.map_or(model_length, |it| it.get_derivation_input().length),
    })
}

async fn get_outcomes(
    api: Arc<BankApi>,
    peer: Peer,
    request: GetOutcomes,
) -> Result<Result<Vec<(Digest, Option<Outcome>)>, Refusal>, Status> {
    api.replica.catch_up().await?;
    Ok(api.applied.read().get_round(request.round).map(|round| {
        let attempts = round.ledger.get_attempts(BankId(peer.principal.id));
        attempts
            .iter()
            .map(|attempt| (attempt.id.digest, round.ledger.get_outcome(attempt)))
            .collect()
    }))
}

async fn get_announcement(
    api: Arc<BankApi>,
    _: Peer,
    request: GetAnnouncement,
) -> Result<Result<Arc<Endorsed<Announcement>>, Refusal>, Status> {
    api.replica.catch_up().await?;
    let state = api.applied.read();
    match state.get_round(request.round) {
        Ok(round) if !round.is_endorsed(&round.announcement) => {
            Err(to_retry("a majority has not signed the announcement yet"))
        }
        _ => Ok(state.get_announcement(request.round).cloned()),
    }
}

async fn list_certificates(
    api: Arc<BankApi>,
    _: Peer,
    request: ListCertificates,
) -> Result<Vec<Arc<Endorsed<Certificate>>>, Status> {
    let read_page = || {
        let (state, mut page_bytes) = (api.applied.read(), 0);
        let later =
            (state.certificates.iter()).skip(request.first_round.saturating_sub(1) as usize);
        let page = later.take(MAX_CERTIFICATE_COUNT).take_while(|certificate| {
            page_bytes += encoding::encode(certificate).len();
            page_bytes <= MAX_CERTIFICATE_PAGE_BYTES
        });
        Vec::from_iter(page.cloned())
    };
    // A certificate is final, so only the absence of one needs a majority.
    let page = read_page();
    if !page.is_empty() {
        return Ok(page);
    }
    api.round_reads.catch_up().await?;
    Ok(read_page())
}

async fn await_certificate(
    api: Arc<BankApi>,
    peer: Peer,
    request: AwaitCertificate,
) -> Result<RoundEnd, Status> {
    let answer = wait_for_round_end(api.clone(), peer, request);
    api.leader_connection.run_unless_slow(answer).await
}

async fn wait_for_round_end(
    api: Arc<BankApi>,
    peer: Peer,
    request: AwaitCertificate,
) -> Result<RoundEnd, Status> {
    let wait_end = get_wait_end(request.wait_ms);
    let applied = &api.applied;
    let bank = BankId(peer.principal.id);
    api.replica.wait_for_barrier(request.min_log_index).await?;
    let list_own_sources = || {
        list_live_sources(
            &api.leader_connection.get_state().view,
            get_roster_rank(&api, &peer),
        )
    };
    if peer.principal.role != Role::Bank {
        // An operator goes on to read the status, which follows the log.
        let logged = applied.wait_for_round_numbers(|numbers| numbers.certified >= request.round);
        if timeout_at(wait_end, logged).await.is_err() {
            api.round_reads.catch_up().await?;
        }
    }
    let certificate = loop {
        let changed = applied.watch_bank(bank);
        if let Some(certificate) = api.distributor.find_certificate(request.round) {
            break certificate;
        }
        let upload_targets = applied.inspect_round(request.round, |round| {
            let attempt = round
                .ledger
                .find_accepted(bank)
                .filter(|_| peer.principal.role == Role::Bank)?;
            api.intake.request_upload(round, attempt).ok()?
        });
        if let Some(targets) = upload_targets.flatten() {
            return Ok(RoundEnd::NeedsBody(targets));
        }
        let certified = api.distributor.wait_for_certificate(request.round.max(1));
        tokio::select! {
            () = changed => {}
            certified = timeout_at(wait_end, certified) => {
                if certified.is_err() || request.round == 0 {
                    // A coordinator that is cut off must send the bank to another one.
                    return api.replica.catch_up().await.map(|()| RoundEnd::Pending(list_own_sources()));
                }
            }
        }
    };
    let model = certificate.statement.state.model;
    let is_inline = !is_streamed(model) && api.distributor.is_public(model);
    let model = if is_inline {
        _ = api.distributor.load_current_blob(model).await;
        api.blobs.read_small_blob(model).await
    } else {
        None
    };
    let sources = list_own_sources();
    let committee_changes = applied
        .read()
        .committees
        .get_changes_after(request.committee_version)
        .to_vec();
    Ok(RoundEnd::Certified {
        committee_changes,
        certificate,
        model,
        sources,
    })
}

/// Returns the number of enrolled banks whose id is lower than that of `peer`.
fn get_roster_rank(api: &BankApi, peer: &Peer) -> usize {
    let roster = api.applied.read().roster.clone();
    (api.roster_index.lock()).find_rank(&roster, BankId(peer.principal.id))
}
