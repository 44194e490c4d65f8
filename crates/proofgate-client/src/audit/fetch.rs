//! Downloads the audit bundle of a round.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use proofgate_core::{
    Announcement, Certificate, Charter, Endorsed, Header, Participants, Publication, RoundResult,
    Signed,
    state::{MissingCertificate, Operation, Order, RECENT_CERTIFICATE_COUNT, select_excerpt},
};
use proofgate_proof::Parameters;
use proofgate_proto::bank::{ListOrders, ReadProof};
use proofgate_transport::{Code, Endpoint, Status, call_hedged, run_hedged};

use super::bundle::{AuditBundle, PublishedData, to_view};
use crate::{
    Error, Session,
    failover::{Schedule, compute_backoff},
};

const CONCURRENT_PROOF_COUNT: usize = 4;
const PROOF_HEDGE_DELAY: Duration = Duration::from_secs(1);
const PROOF_TIMEOUT: Duration = Duration::from_secs(30);
/// If the nodes that answer lack a proof, the others are awaited for this long.
const UNREACHABLE_HOLDER_TIMEOUT: Duration = Duration::from_secs(3);

impl Session {
    /// Downloads the bundle of an ended and retained `round`; `None` is the latest.
    /// `include_proofs` needs a round that ran with `retain_proofs`.
    pub async fn fetch_audit_bundle(
        &self,
        round: Option<u64>,
        include_proofs: bool,
    ) -> Result<AuditBundle, Error> {
        let sources = self.get_round_after_abort(round).await?.sources;
        let ended_round = self.get_ended_round();
        let round = round.unwrap_or(ended_round);
        if !(1..=ended_round).contains(&round) {
            return Err(Error::NotFound(format!(
                "round {round} has no certificate; {ended_round} rounds have ended"
            )));
        }
        let announcement = self.get_announcement(round).await?;
        let orders = self.list_orders().await?;
        let certificates = self.fetch_excerpt(&orders, round).await?;
        let mut data = None;
        if let Some(RoundResult::Published(publication)) = certificates
            .last()
            .map(|certificate| &certificate.statement.result)
        {
            let announcement = &announcement.statement;
            let mut fetched =
                (self.fetch_published_data(announcement, publication, &sources)).await?;
            if include_proofs {
                let proofs = self.fetch_proofs(announcement, &fetched.participants, &sources);
                fetched.proofs = Some(proofs.await?);
            }
            data = Some(fetched);
        }
        let committee_changes = self.get_committees().get_changes_after(0).to_vec();
        Ok(AuditBundle {
            committee_changes,
            orders,
            certificates,
            announcement,
            publication: data,
        })
    }

    /// Downloads the certificates that the audit of the ended `round` reads.
    async fn fetch_excerpt(
        &self,
        orders: &[Arc<Signed<Order>>],
        round: u64,
    ) -> Result<Vec<Arc<Endorsed<Certificate>>>, Error> {
        let (orders, mut certificates) = (to_view(orders, self.0.consortium.task), Vec::new());
        loop {
            let missing = match select_excerpt(&orders, &certificates, round) {
                Ok(excerpt) => return Ok(excerpt),
                Err(MissingCertificate(missing)) => missing,
            };
            let first_round = missing.saturating_sub(RECENT_CERTIFICATE_COUNT);
            let last_round = round.min(missing.saturating_add(RECENT_CERTIFICATE_COUNT));
            certificates.extend(self.list_certificates(first_round, last_round).await?);
            certificates.sort_by_key(|signed| signed.statement.round);
            certificates.dedup_by_key(|signed| signed.statement.round);
        }
    }

    /// Downloads the inputs of a round's server step, without the proofs.
    pub async fn fetch_published_data(
        &self,
        announcement: &Announcement,
        publication: &Publication,
        sources: &[Endpoint],
    ) -> Result<PublishedData, Error> {
        let base = announcement.base;
        Ok(PublishedData {
            participants: self.download(sources, publication.participants).await?,
            aggregate: self.download(sources, publication.aggregate).await?,
            base_model: self.download(sources, base.model).await?,
            base_optimizer_state: self.download(sources, base.optimizer_state).await?,
            proofs: None,
        })
    }

    /// Returns the operators' chain, oldest order first, without verifying it.
    pub async fn list_orders(&self) -> Result<Vec<Arc<Signed<Order>>>, Error> {
        self.call_coordinators(ListOrders::default(), Schedule::LARGE_RESPONSE, |_| Ok(()))
            .await
    }

    /// Returns the signed charter of a cluster that was upgraded from version 1. It asks a majority, since
    /// one coordinator may deny the upgrade.
    pub async fn find_upgrade(&self) -> Result<Option<Endorsed<Charter>>, Error> {
        let (coordinators, committees) = (self.list_coordinators(None), self.get_committees());
        let attempts: Vec<_> = (coordinators.iter())
            .map(|(_, endpoint)| {
                (self.0.client).call(endpoint, ListOrders::default(), self.0.timeouts.request)
            })
            .collect();
        let chains = call_hedged(attempts, coordinators.len() / 2 + 1, Duration::ZERO).await;
        let chains = chains.map_err(|status| self.convert_rejection(&status))?;
        let find_charter = |orders: &Vec<Arc<Signed<Order>>>| {
            let Operation::Upgrade(upgrade) = &orders.first()?.statement.operation else {
                return None;
            };
            (committees.verify_charter(&upgrade.charter).ok()).map(|()| upgrade.charter.clone())
        };
        Ok(chains.iter().find_map(find_charter))
    }

    /// Downloads the proof of each of the encoded `participants`, and checks it against its header.
    pub async fn fetch_proofs(
        &self,
        announcement: &Announcement,
        participants: &[u8],
        sources: &[Endpoint],
    ) -> Result<Vec<Bytes>, Error> {
        let parameters = announcement
            .to_context()
            .map_err(|error| Error::Inconsistent(error.to_string()))?
            .parameters;
        let participants = Participants::decode(participants)
            .map_err(|error| Error::Inconsistent(error.to_string()))?;
        let fetches = stream::iter(participants.0).map(|participant| async move {
            let fetch = self.fetch_proof(&participant.header.statement, &parameters, sources);
            let timeout = self.0.timeouts.request;
            tokio::select! {
                biased;
                result = fetch => result,
                () = self.wait_for_idle_link(timeout) => Err(self.describe_timeout("request", timeout)),
            }
        });
        fetches.buffered(CONCURRENT_PROOF_COUNT).try_collect().await
    }

    /// Asks every source in turn, until one has the proof or all that are up have answered that they lack it.
    async fn fetch_proof(
        &self,
        header: &Header,
        parameters: &Parameters,
        sources: &[Endpoint],
    ) -> Result<Bytes, Error> {
        let request = ReadProof {
            round: header.get_round_id(),
            submission: header.compute_id(),
        };
        let (start, mut failure_count) = (Instant::now(), 0);
        loop {
            let (request, lacking_count) = (&request, &AtomicUsize::new(0));
            let read_proof = |index: usize| async move {
                let bytes = self
                    .0
                    .client
                    .call_bulk(&sources[index], request.clone(), PROOF_TIMEOUT)
                    .await;
                let bytes = bytes.inspect_err(|status| {
                    if matches!(status.code(), Code::NotFound | Code::Unimplemented) {
                        lacking_count.fetch_add(1, Relaxed);
                    } else {
                        self.record_cause(format!(
                            "cannot read the proof of bank {}: {}",
                            header.bank,
                            status.message()
                        ));
                    }
                })?;
                header.open_proof(parameters, &bytes).map_err(|refusal| {
                    lacking_count.fetch_add(1, Relaxed);
                    Status::data_loss(refusal.to_string())
                })?;
                Ok(bytes)
            };
            let attempts = (0..sources.len()).map(read_proof);
            let stalls =
                stream::repeat(()).then(|()| self.0.client.wait_while_receiving(PROOF_HEDGE_DELAY));
            if let Ok(mut proofs) = run_hedged(attempts, 1, stalls).await {
                return Ok(proofs.remove(0));
            }
            let (lacking_count, source_count) = (lacking_count.load(Relaxed), sources.len());
            let unreachable_count = source_count - lacking_count;
            if unreachable_count == 0
                || (lacking_count > 0 && start.elapsed() >= UNREACHABLE_HOLDER_TIMEOUT)
            {
                let subject = match unreachable_count {
                    0 => "no node".into(),
                    count => {
                        format!("{count} of {source_count} nodes cannot be read, and no other node")
                    }
                };
                return Err(Error::NotFound(format!(
                    "{subject} stores the proof of bank {} in round {}; proofs are kept for the retained rounds that ran with retain_proofs = true",
                    header.bank, header.round
                )));
            }
            tokio::time::sleep(compute_backoff(failure_count)).await;
            failure_count += 1;
        }
    }
}
