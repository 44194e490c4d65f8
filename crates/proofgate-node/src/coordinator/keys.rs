//! Offers the subset keys of the next round.

use std::{convert::Infallible, sync::Arc, time::Duration};

use proofgate_core::{
    Committee, Member,
    state::{ClusterState, Command},
    timeouts::RETRY_DELAY,
};
use proofgate_proof::SecretKey;
use tokio::time::{sleep, timeout};

use super::signing::LocalSigner;
use crate::{
    node::Node,
    raft::{AppliedState, Replica},
};

/// A subset's first member generates its key; the others do if it is still missing after this long.
const TAKEOVER_DELAY: Duration = Duration::from_millis(300);

pub(super) struct SubsetKeyGenerator {
    pub node: Arc<Node>,
    pub replica: Arc<Replica>,
    pub applied: Arc<AppliedState>,
    pub signer: LocalSigner,
}

impl SubsetKeyGenerator {
    pub(super) async fn offer_subset_keys(self: Arc<Self>) -> Infallible {
        loop {
            let find_incomplete = |state: &ClusterState| {
                let committee = state.committees.get_latest();
                (state.next_subset_keys.len() < committee.count_subsets())
                    .then(|| (committee.clone(), state.get_next_round_number()))
            };
            let (committee, round) = self.applied.wait_for(find_incomplete).await;
            self.offer_missing_keys(&committee, round, |members| {
                members[0].id == self.node.get_coordinator_id()
            })
            .await;
            let is_complete = self.applied.wait_for(|state| {
                find_incomplete(state)
                    .is_none_or(|(_, next_round)| next_round != round)
                    .then_some(())
            });
            if timeout(TAKEOVER_DELAY, is_complete).await.is_err() {
                self.offer_missing_keys(&committee, round, |members| {
                    members
                        .iter()
                        .any(|member| member.id == self.node.get_coordinator_id())
                })
                .await;
                sleep(RETRY_DELAY).await;
            }
        }
    }

    async fn offer_missing_keys(
        &self,
        committee: &Committee,
        round: u64,
        is_responsible: impl Fn(&[&Member]) -> bool,
    ) {
        let mut offers = Vec::new();
        for (members, subset) in committee.list_subsets().iter().zip(0..) {
            if is_responsible(members)
                && !self.applied.read().next_subset_keys.contains_key(&subset)
            {
                let key = SecretKey::generate();
                match self.signer.offer_subset_key(committee, round, subset, &key) {
                    Ok(offer) => {
                        offers.push(self.replica.propose([Command::OfferSubsetKey(offer)]))
                    }
                    Err(error) => self.node.monitor.raise_alarm(
                        "subset_key",
                        format!("cannot encrypt the key of subset {subset}: {error}"),
                    ),
                }
            }
        }
        futures::future::join_all(offers).await;
    }
}
