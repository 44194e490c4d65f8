//! After a failed audit, checks again every mask claim that another holder of one of this coordinator's
//! keys has signed as a match, and names the signer of a false one.

use std::{convert::Infallible, sync::Arc};

use proofgate_core::{
    decision::hash_claims,
    state::{ClusterState, MatchedClaims, Round},
    timeouts::CALL_TIMEOUT,
};
use tokio::{sync::watch, time::sleep};

use super::{claim_checks::KeyHolder, finalizer::AuditFailures};
use crate::{
    leader_connection::LeaderConnection,
    node::run_blocking,
    rpc::LeasedSubmission,
    verifier::{Verifier, run_with_child},
};

/// The number of proofs that are fetched and verified together.
const CHUNK_LENGTH: usize = 8;

pub(super) async fn review_claims(
    key_holder: Arc<KeyHolder>,
    leader_connection: Arc<LeaderConnection>,
    mut failures: watch::Receiver<AuditFailures>,
) -> Infallible {
    let (node, applied) = (&key_holder.node, &key_holder.applied);
    loop {
        _ = failures.changed().await;
        let number = failures.borrow_and_update().round;
        let review = run_with_child(node, &leader_connection, async |verifier| {
            let registry = applied.read().registry.clone();
            let list_matches =
                |round: &Round| round.list_matches_shared_with(node.principal, &registry);
            let matches = applied.inspect_round(number, list_matches);
            for chunk in matches.unwrap_or_default().chunks(CHUNK_LENGTH) {
                review_matches(&key_holder, &verifier, number, chunk.to_vec()).await?;
            }
            Ok(())
        });
        let has_ended =
            |state: &ClusterState| (state.certificates.len() as u64 >= number).then_some(());
        tokio::select! {
            result = review => if let Err(error) = result {
                tracing::warn!(round = number, %error, "cannot check the mask claims again");
            },
            () = applied.wait_for(has_ended) => {}
        }
        sleep(CALL_TIMEOUT).await;
    }
}

/// The log holds only the digest of a submission's claims, so they are derived from its proof again.
async fn review_matches(
    key_holder: &KeyHolder,
    verifier: &Verifier,
    round: u64,
    mut matches: Vec<MatchedClaims>,
) -> anyhow::Result<()> {
    let keys = key_holder.get_round_keys(round)?;
    // The whole body is downloaded only if a holder's projection does not lead to that digest.
    for uses_projection in [true, false] {
        let to_leased = |matched: &MatchedClaims| LeasedSubmission {
            header: matched.header.clone(),
            source: matched.holders.first().copied().filter(|_| uses_projection),
            holders: matched.holders.clone(),
        };
        let leased: Vec<_> = matches.iter().map(to_leased).collect();
        let checked = verifier
            .verify_leased(keys.get_context().into(), &leased)
            .await?;
        for (matched, checked) in std::mem::take(&mut matches).into_iter().zip(checked) {
            let claims = checked.and_then(|(_, verification)| verification.ok());
            let Some(claims) = claims.filter(|claims| hash_claims(claims) == matched.claims) else {
                matches.push(matched);
                continue;
            };
            let (keys, bank) = (keys.clone(), matched.header.statement.bank);
            let is_false = move |&(subset, _): &(u32, _)| {
                let claim = claims.get(subset as usize);
                claim.and_then(|claim| keys.check_claim(subset as usize, claim)) == Some(false)
            };
            let found = run_blocking(move || matched.signers.into_iter().find(is_false)).await;
            if let Some((subset, signer)) = found {
                let message = format!(
                    "in round {round}, {signer} signed that the mask of bank {bank} for subset {subset} matches, and it does not"
                );
                (key_holder.node.monitor).raise_alarm("false_mask_match", message);
            }
        }
    }
    Ok(())
}
