//! Holds renewed X.509 certificates until their owners fetch them. They are public, and can be published again, so
//! they are outside the log.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use parking_lot::Mutex;
use proofgate_core::{
    Principal, PublicKey, Role, encoding,
    timeouts::{CALL_TIMEOUT, PROBE_TIMEOUT},
};
use proofgate_proto::renewal::{GetRenewals, IdentityList, ListIdentities, PublishRenewals};
use proofgate_transport::{Peer, Router, Status, pki::CertificateChain};
use tokio::time::sleep;

use crate::{
    files::write_durably,
    node::{Node, run_blocking, to_retry},
    raft::AppliedState,
};

const FILE_NAME: &str = "renewals";
const FORMAT_VERSION: u8 = 1;

pub(super) struct RenewalStore {
    node: Arc<Node>,
    applied: Arc<AppliedState>,
    /// The valid certificate of each principal that lasts longest, as PEM.
    renewals: Mutex<Arc<BTreeMap<Principal, String>>>,
    /// Held while the file is written.
    path: Mutex<PathBuf>,
}

fn list_keys(applied: &AppliedState) -> BTreeMap<Principal, PublicKey> {
    let state = applied.read();
    (state.roster).list_pinned_keys(&state.registry, &state.operator_chain)
}

impl RenewalStore {
    /// Reads the file. The other coordinators have the same certificates, so an unreadable one counts as empty.
    pub fn open(node: &Arc<Node>, applied: &Arc<AppliedState>) -> Arc<Self> {
        let path = node.config.data_directory.join(FILE_NAME);
        let decode = |bytes: Vec<u8>| encoding::decode_versioned(FORMAT_VERSION, &bytes).ok();
        Arc::new(Self {
            node: node.clone(),
            applied: applied.clone(),
            renewals: Mutex::new(fs::read(&path).ok().and_then(decode).unwrap_or_default()),
            path: Mutex::new(path),
        })
    }

    pub fn add_routes(self: &Arc<Self>, router: Router) -> Router {
        router
            .route(self, Self::get_renewals)
            .route(self, Self::publish_renewals)
            .route(self, Self::list_identities)
    }

    /// An owner gets the copies of all coordinators, since it keeps to one, which may have missed a publication.
    async fn get_renewals(
        self: Arc<Self>,
        peer: Peer,
        GetRenewals {
            principal,
            installed,
        }: GetRenewals,
    ) -> Result<Vec<String>, Status> {
        let mut renewals = Vec::from_iter(self.renewals.lock().get(&principal).cloned());
        if principal != peer.principal || installed.is_empty() {
            return match peer.principal.role {
                Role::Coordinator => Ok(renewals),
                _ => Err(Status::invalid_argument(
                    "expected the caller's principal and certificate",
                )),
            };
        }
        let identity = self.node.identity.clone();
        (run_blocking(move || identity.record_installed(peer, &installed)).await)
            .map_err(|error| Status::invalid_argument(error.to_string()))?;
        let request = GetRenewals {
            principal,
            installed: String::new(),
        };
        let peers = self.applied.list_peers(self.node.principal);
        let call = |peer| {
            self.node
                .client
                .call(peer, request.clone(), CALL_TIMEOUT / 2)
        };
        let mut answers = FuturesUnordered::from_iter(peers.iter().map(call))
            .filter_map(|result| ready(result.ok()));
        // A short command asks only once, so it waits for a majority, however late that is.
        let mut copies: Vec<_> = answers
            .by_ref()
            .take(peers.len().div_ceil(2))
            .collect()
            .await;
        copies.extend(
            answers
                .take_until(sleep(PROBE_TIMEOUT))
                .collect::<Vec<_>>()
                .await,
        );
        renewals.extend(copies.into_iter().filter_map(|mut answer| answer.pop()));
        renewals.sort();
        renewals.dedup();
        Ok(renewals)
    }

    async fn publish_renewals(
        self: Arc<Self>,
        _: Peer,
        PublishRenewals(pem): PublishRenewals,
    ) -> Result<(), Status> {
        let publish = move || {
            let verified = self.node.identity.verify_certificates(&pem);
            let chains = verified.and_then(|()| CertificateChain::parse_all(&pem));
            let chains = chains.map_err(|error| Status::invalid_argument(error.to_string()))?;
            let (path, keys) = (self.path.lock(), list_keys(&self.applied));
            let mut renewals = BTreeMap::clone(&self.renewals.lock());
            renewals.retain(|principal, _| keys.contains_key(principal));
            for CertificateChain {
                subject,
                expiry,
                pem,
            } in chains
            {
                let principal = subject.principal;
                if keys.get(&principal) != Some(&subject.public_key) {
                    return Err(Status::invalid_argument(format!(
                        "the certificate of {principal} is not for its enrolled or pinned key"
                    )));
                }
                // One operator's key must not displace a renewal by an earlier certificate, which is public.
                let outlasts = |held: &String| {
                    CertificateChain::parse(held)
                        .is_ok_and(|it| it.subject == subject && it.expiry > expiry)
                        && self.node.identity.verify_certificates(held).is_ok()
                };
                if renewals.get(&principal).is_some_and(outlasts) {
                    return Err(Status::invalid_argument(format!(
                        "a valid certificate of {principal} that lasts longer is published; leave this one out"
                    )));
                }
                renewals.insert(principal, pem);
            }
            let bytes = encoding::encode_versioned(FORMAT_VERSION, &renewals);
            *self.renewals.lock() = renewals.into();
            write_durably(&path, &[&bytes]).map_err(to_retry)
        };
        run_blocking(publish).await
    }

    async fn list_identities(
        self: Arc<Self>,
        _: Peer,
        _: ListIdentities,
    ) -> Result<IdentityList, Status> {
        let list = move || {
            let (identity, renewals) = (&self.node.identity, self.renewals.lock().clone());
            let mut presented = identity.get_expiring_peers().list_chains();
            presented.push((identity.get_certificate_pem(), Default::default()));
            IdentityList {
                presented,
                renewals: renewals.values().cloned().collect(),
            }
        };
        Ok(run_blocking(list).await)
    }
}
