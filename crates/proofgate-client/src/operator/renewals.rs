//! Lists the X.509 certificates of the members, and publishes renewed ones.

use std::{collections::BTreeMap, time::SystemTime};

use proofgate_core::Principal;
use proofgate_proto::renewal::{ListIdentities, PublishRenewals};
use proofgate_transport::pki::CertificateChain;

use super::Operator;
use crate::Error;

/// What the coordinators know of the certificates of one enrolled or pinned key.
#[derive(Clone, Debug, Default)]
pub struct IdentityStatus {
    /// The one that its owner has presented last; `None` if it has not connected since the coordinators started.
    pub installed: Option<CertificateChain>,
    /// A published one that lasts longer.
    pub renewal: Option<CertificateChain>,
}

impl Operator {
    /// Returns the status of every bank, node and operator that is not revoked. A certificate counts if it is for the
    /// pinned key, and is valid or has expired.
    pub async fn list_identities(&self) -> Result<BTreeMap<Principal, IdentityStatus>, Error> {
        let ordered = self.get_ordered_state().await?;
        let administration = self.get_administration().await?;
        let keys = (administration.roster).list_pinned_keys(&ordered.registry, &ordered.chain);
        let (mut presented, mut renewals) = (Vec::new(), Vec::new());
        for list in self.call_all(ListIdentities).await? {
            presented.extend(list.presented);
            renewals.extend(list.renewals);
        }
        presented.sort_by_key(|&(_, age)| age);
        renewals.sort();
        renewals.dedup();
        let parse_chain = |pem: &str| {
            let chain = CertificateChain::parse(pem).ok()?;
            (keys.get(&chain.subject.principal) == Some(&chain.subject.public_key)).then_some(chain)
        };
        let is_valid =
            |it: &CertificateChain| self.0.get_identity().verify_certificates(&it.pem).is_ok();
        let mut statuses =
            BTreeMap::from_iter(keys.keys().map(|&it| (it, IdentityStatus::default())));
        for chain in presented.iter().filter_map(|(pem, _)| parse_chain(pem)) {
            let status = statuses.entry(chain.subject.principal).or_default();
            if status.installed.is_none() && (chain.expiry < SystemTime::now() || is_valid(&chain))
            {
                status.installed = Some(chain);
            }
        }
        for chain in renewals.iter().filter_map(|pem| parse_chain(pem)) {
            let status = statuses.entry(chain.subject.principal).or_default();
            let mut known = status.installed.iter().chain(&status.renewal);
            if known.all(|it| it.expiry < chain.expiry) && is_valid(&chain) {
                status.renewal = Some(chain);
            }
        }
        Ok(statuses)
    }

    /// Gives the coordinators the certificates and the intermediates in `pem`. Their owners install them when theirs are due.
    pub async fn publish_renewals(&self, pem: String) -> Result<(), Error> {
        self.0.follow_committee().await?;
        self.call_all(PublishRenewals(pem)).await.map(drop)
    }
}
