//! Subset keys, without a dealer. Every round has its own: one member of each subset generates the
//! key and logs it, encrypted to each member. A coordinator never sees the key of another subset.

use std::{convert::Infallible, fs, path::Path, sync::Arc, time::Duration};

use anyhow::Context;
use parking_lot::Mutex;
use proofgate_core::{
    Committee, Member, PublicKey, encoding,
    state::{ClusterState, Command, SubsetKey},
};
use proofgate_proof::{KeyError, RoundContext, SecretKey};
use proofgate_transport::{Peer, Status};
use tokio::time::{sleep, timeout};
use zeroize::Zeroizing;

use super::{Coordinator, RETRY_DELAY};
use crate::{
    failpoint,
    files::write_durably,
    node::{run_computation, to_retry},
    rpc::CheckMaskClaims,
};

const FILE_NAME: &str = "wrapping.key";
const FILE_PREFIX: &str = "proofgate-wrapping-key-v1 ";
/// A subset's first member generates its key; the others do if it is still missing after this long.
const TAKEOVER_DELAY: Duration = Duration::from_millis(300);
/// A decapsulation takes about as long as processing this many bytes.
const DECAPSULATION_BYTES: usize = 48 << 10;
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);

/// Generates a coordinator's wrapping key unless it exists, and returns its public key.
pub fn create_wrapping_key(identity_directory: &Path) -> anyhow::Result<PublicKey> {
    let path = identity_directory.join(FILE_NAME);
    if !path.try_exists()? {
        let digits = Zeroizing::new(hex::encode(SecretKey::generate().to_bytes()));
        write_durably(&path, &[FILE_PREFIX.as_bytes(), digits.as_bytes(), b"\n"])
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(KeyRing::load(identity_directory)?.get_wrapping_key())
}

pub(super) struct KeyRing {
    wrapping_key: SecretKey,
    current: Mutex<Option<Arc<RoundKeys>>>,
}

/// The keys of the subsets that this coordinator belongs to, for one round.
pub(super) struct RoundKeys {
    pub context: RoundContext,
    /// By subset.
    pub keys: Vec<Option<SecretKey>>,
}

impl KeyRing {
    pub fn load(identity_directory: &Path) -> anyhow::Result<Self> {
        let path = identity_directory.join(FILE_NAME);
        let text = Zeroizing::new(
            fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?,
        );
        let mut bytes = Zeroizing::new([0; 32]);
        let decoded = text
            .trim_end()
            .strip_prefix(FILE_PREFIX)
            .and_then(|digits| hex::decode_to_slice(digits, &mut *bytes).ok());
        decoded.with_context(|| {
            format!(
                "{}: expected {FILE_PREFIX:?} and 64 hexadecimal digits",
                path.display()
            )
        })?;
        Ok(Self {
            wrapping_key: SecretKey::from_bytes(&bytes),
            current: Mutex::default(),
        })
    }

    pub fn get_wrapping_key(&self) -> PublicKey {
        PublicKey(self.wrapping_key.get_public_key())
    }

    /// Drops the keys of a round that has ended.
    pub fn erase_round(&self, round: u64) {
        self.current
            .lock()
            .take_if(|keys| keys.context.round <= round);
    }
}

fn encode_wrapping_info(committee: &Committee, round: u64, subset: u32) -> Vec<u8> {
    encoding::encode(&(
        "proofgate/subset-key/v1",
        committee.cluster_id,
        committee.version,
        round,
        subset,
    ))
}

fn generate_subset_key(
    committee: &Committee,
    round: u64,
    subset: u32,
    members: &[&Member],
) -> Result<SubsetKey, KeyError> {
    let (key, info) = (
        SecretKey::generate(),
        encode_wrapping_info(committee, round, subset),
    );
    let wrapped_keys = members
        .iter()
        .map(|member| Ok((member.id, key.wrap(&member.wrapping_key.0, &info)?.into())));
    let wrapped_keys = wrapped_keys.collect::<Result<_, KeyError>>()?;
    Ok(SubsetKey {
        committee_version: committee.version,
        round,
        subset,
        public_key: PublicKey(key.get_public_key()),
        wrapped_keys,
    })
}

impl Coordinator {
    pub(super) async fn offer_subset_keys(self: Arc<Self>) -> Infallible {
        loop {
            let find_incomplete = |state: &ClusterState| {
                let committee = state.committees.get_latest();
                (state.next_subset_keys.len() < committee.count_subsets())
                    .then(|| (committee.clone(), state.get_next_round_number()))
            };
            let (committee, round) = self.applied.wait_for(find_incomplete).await;
            self.offer_missing_keys(&committee, round, |members| members[0].id == self.id)
                .await;
            let is_complete = self.applied.wait_for(|state| {
                find_incomplete(state)
                    .is_none_or(|(_, next_round)| next_round != round)
                    .then_some(())
            });
            if timeout(TAKEOVER_DELAY, is_complete).await.is_err() {
                self.offer_missing_keys(&committee, round, |members| {
                    members.iter().any(|member| member.id == self.id)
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
                match generate_subset_key(committee, round, subset, members) {
                    Ok(key) => offers.push(self.replica.propose([Command::OfferSubsetKey(key)])),
                    Err(error) => self.node.monitor.raise_alarm(
                        "subset_key",
                        format!("cannot encrypt the key of subset {subset}: {error}"),
                    ),
                }
            }
        }
        futures::future::join_all(offers).await;
    }

    /// Returns this coordinator's keys for round `number`, each checked against its public key.
    pub(super) fn get_round_keys(&self, number: u64) -> Result<Arc<RoundKeys>, Status> {
        let mut current = self.keys.current.lock();
        if let Some(keys) = current.as_ref().filter(|keys| keys.context.round == number) {
            return Ok(keys.clone());
        }
        let round = self.applied.inspect_round(number, |round| {
            (
                round.to_context(),
                round.committee.clone(),
                round.subset_keys.clone(),
            )
        });
        let (context, committee, subset_keys) = round.ok_or_else(|| {
            to_retry(format!(
                "round {number} is not in progress on coordinator {}",
                self.id
            ))
        })?;
        let unwrap_key = |key: &SubsetKey| {
            let (_, wrapped) = key
                .wrapped_keys
                .iter()
                .find(|(member, _)| *member == self.id)?;
            let unwrapped = self.keys.wrapping_key.unwrap_key(
                wrapped,
                &encode_wrapping_info(&committee, number, key.subset),
                &key.public_key.0,
            );
            let raise_alarm = |error| {
                self.node.monitor.raise_alarm(
                    "subset_key",
                    format!(
                        "cannot decrypt the key of subset {} in round {number}: {error}",
                        key.subset
                    ),
                )
            };
            unwrapped.map_err(raise_alarm).ok()
        };
        Ok(current
            .insert(Arc::new(RoundKeys {
                context,
                keys: subset_keys.iter().map(unwrap_key).collect(),
            }))
            .clone())
    }

    /// Checks mask claims. A coordinator without the key asks for a retry; it never reports a mismatch.
    pub(super) async fn check_claims(&self, request: CheckMaskClaims) -> Result<Vec<bool>, Status> {
        _ = timeout(
            ROUND_TIMEOUT,
            self.applied
                .wait_for_milestone(|milestone| milestone.announced >= request.round),
        )
        .await;
        failpoint::trigger("claims_requested");
        let (keys, subset) = (self.get_round_keys(request.round)?, request.subset as usize);
        let claim_bytes = DECAPSULATION_BYTES + keys.context.parameters.get_masked_update_len();
        run_computation(request.claims.len() * claim_bytes, move || {
            let key = keys
                .keys
                .get(subset)
                .and_then(Option::as_ref)
                .ok_or_else(|| {
                    to_retry(format!("this coordinator lacks the key of subset {subset}"))
                })?;
            Ok(request
                .claims
                .iter()
                .map(|claim| claim.get_subset() == subset && claim.check(&keys.context, key))
                .collect())
        })
        .await
    }
}

pub(super) async fn handle_claims(
    coordinator: Arc<Coordinator>,
    _: Peer,
    request: CheckMaskClaims,
) -> Result<Vec<bool>, Status> {
    coordinator.check_claims(request).await
}
