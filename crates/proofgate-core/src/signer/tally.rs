//! Collects signatures outside the log.

use std::collections::BTreeMap;

use crate::{Committee, Digest, Endorsed, Principal, Signed, Statement, Violation};

/// The signatures on the statements that members have sent for one step of a round.
pub struct Tally<T>(BTreeMap<Digest, Endorsed<T>>);

impl<T> Default for Tally<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T: Statement + Clone> Tally<T> {
    /// Counts `signed`, and returns its statement once a majority of `committee` has signed it.
    pub fn add(
        &mut self,
        committee: &Committee,
        signed: Signed<T>,
    ) -> Result<Option<Endorsed<T>>, Violation> {
        let mut members = committee.members.iter();
        let member = members
            .find(|member| Principal::from(member.id) == signed.signer)
            .ok_or(Violation::UnknownSigner(signed.signer))?;
        let (signer, digest) = (signed.signer, signed.statement.compute_digest());
        (committee.verify_signature::<T>(member.id, digest, &signed.signature)).map_err(|_| {
            Violation::InvalidSignature {
                signer,
                domain: T::DOMAIN,
            }
        })?;
        let endorsed = self
            .0
            .entry(digest)
            .or_insert_with(|| Endorsed::new(signed.statement));
        endorsed.signatures.insert(member.id, signed.signature);
        Ok((endorsed.signatures.len() >= committee.get_majority()).then(|| endorsed.clone()))
    }
}
