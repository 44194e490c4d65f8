//! Keeps a bank from sending one update in two rounds whose sums may both become known. The same updates
//! without one bank's would reveal that bank's.

use futures::{StreamExt, stream::FuturesUnordered};
use proofgate_core::{Announcement, Digest, Outcome, Refusal, RoundResult};
use proofgate_proto::{FileError, bank::HasLeftUnsealed, get_endpoint};
use tokio::time::{sleep, timeout};

use super::Bank;
use crate::{
    Error, Session,
    failover::{compute_backoff, is_permanent},
    fingerprint::UpdateFingerprint,
    refusal::CALL_TIMEOUT,
    storage::Store,
};

impl Session {
    /// Returns whether a majority of the coordinators of `round` says that it has not sealed it. Nothing is
    /// unmasked without the seal of a majority, and the two would have an honest member in common.
    pub(super) async fn is_unsealed(&self, round: u64) -> bool {
        let committees = self.get_committees();
        let committee = committees.get_for_round(round);
        let ask = async |member| {
            let (endpoint, request) = (get_endpoint(member), HasLeftUnsealed { round });
            for failure_count in 0.. {
                match (self.get_client().call(&endpoint, request, CALL_TIMEOUT)).await {
                    Ok(is_unsealed) => return is_unsealed,
                    Err(status) if is_permanent(&status) => break,
                    Err(_) => sleep(compute_backoff(failure_count)).await,
                }
            }
            false
        };
        let mut answers = FuturesUnordered::from_iter(committee.members.iter().map(ask));
        let count_answers = async {
            let mut missing_count = committee.get_majority();
            while (1..=answers.len()).contains(&missing_count) {
                missing_count -= usize::from(answers.next().await == Some(true));
            }
            missing_count == 0
        };
        timeout(CALL_TIMEOUT, count_answers).await == Ok(true)
    }
}

impl Bank {
    /// Checks that the update with `fingerprint` may be sent in the round of `announcement`.
    pub(super) async fn check_resend(
        &self,
        announcement: &Announcement,
        fingerprint: UpdateFingerprint,
    ) -> Result<(), Error> {
        let (next_round, model) = (announcement.round, announcement.base.model.hash);
        // The model of a round that follows a publication is new, so only the indexed records are read.
        let head = self.0.session.0.chain.lock().head.clone();
        let may_be_old_model = head.is_none_or(|head| head.statement.get_publication().is_none());
        let search = Search {
            model,
            fingerprint,
            may_be_old_model,
        };
        let find_in_other_clusters = move |store: &Store| {
            for other in store.list_other_clusters()? {
                if let Some(&(round, _)) = search.list_sent_rounds(&other)?.last() {
                    let directory = other.directory;
                    return Err(Error::RepeatedInOtherCluster { round, directory });
                }
            }
            Ok(search.list_sent_rounds(store)?)
        };
        for (round, is_model_known) in self.access_store(find_in_other_clusters).await? {
            if round < next_round
                && (is_model_known || self.may_have_trained(round, model).await?)
                && self.may_sum_be_known(round, next_round).await?
            {
                return Err(Error::RepeatedUpdate { round });
            }
        }
        Ok(())
    }

    /// Returns false if `round` is known to have trained another model than `model`.
    async fn may_have_trained(&self, round: u64, model: Digest) -> Result<bool, Error> {
        let session = &self.0.session;
        let base = match session.list_certificates(round - 1, round - 1).await?.pop() {
            Some(previous) => previous.statement.state,
            // No certificate names the initial model, and its announcement expires.
            None => match session.get_announcement(round).await {
                Ok(announcement) => announcement.statement.base,
                Err(_) => return Ok(true),
            },
        };
        Ok(base.model.hash == model)
    }

    /// Returns whether the published `round` lacks this bank's update. A signed refusal is about one
    /// submission, so the service must also list no other, which the state directory may have lost.
    async fn is_left_out(&self, round: u64) -> Result<bool, Error> {
        let refusal = self.load_refusal(round).await?;
        let is_refused = refusal.is_some_and(|it| !matches!(it, Refusal::Expired { .. }));
        if !is_refused || self.load_receipt(round).await?.is_some() {
            return Ok(false);
        }
        match self.0.session.get_outcomes(round).await {
            Ok(outcomes) => {
                Ok((outcomes.iter()).all(|it| matches!(it.1, Some(Outcome::Refused(_)))))
            }
            Err(Error::Refused(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Returns whether a sum of `round` with this bank's update may be known. `next_round` trains the same model.
    async fn may_sum_be_known(&self, round: u64, next_round: u64) -> Result<bool, Error> {
        let session = &self.0.session;
        let certificates = session.list_certificates(round, round).await?;
        let certificate = &certificates[0].statement;
        Ok(match certificate.result {
            RoundResult::Aborted(_) => {
                !certificate.denies_seal() && !self.0.session.is_unsealed(round).await
            }
            RoundResult::Published(_) if self.is_left_out(round).await? => false,
            // Without a replacement the steps have added up to zero, as in a test with empty updates.
            RoundResult::Published(_) => (session.list_certificates(round, next_round - 1).await?)
                .iter()
                .any(|later| later.statement.get_replacement().is_some()),
        })
    }
}

#[derive(Clone, Copy)]
struct Search {
    model: Digest,
    fingerprint: UpdateFingerprint,
    may_be_old_model: bool,
}

impl Search {
    /// Lists the rounds in which `store` has the update, each with whether its record names the model.
    /// Releases 0.1 and 0.2 recorded no model, and their updates are found through their receipts.
    fn list_sent_rounds(&self, store: &Store) -> Result<Vec<(u64, bool)>, FileError> {
        if let Some(round) = store.read_sent_round(self.model, self.fingerprint.weights_digest)? {
            return Ok(vec![(round, true)]);
        }
        let mut rounds = Vec::new();
        if !self.may_be_old_model {
            return Ok(rounds);
        }
        let mut candidates = [store.list_receipts()?, store.list_submissions()?].concat();
        candidates.sort_unstable();
        candidates.dedup();
        for round in candidates {
            let Some((submission, clipping)) = store.describe_submission(round)? else {
                continue;
            };
            let stored = store.read_update_digests(submission)?;
            // This update has a record that names its model, and so has every later one.
            if stored.is_some_and(|it| it.without_metrics.is_some()) {
                break;
            }
            if self.fingerprint.is_match(stored, clipping) {
                rounds.push((round, false));
            }
        }
        Ok(rounds)
    }
}
