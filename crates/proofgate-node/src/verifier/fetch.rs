//! Fetches what a verifier needs of a body: a holder's projection, or else the whole body.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::{Bytes, BytesMut};
use futures::{FutureExt, future::join_all};
use proofgate_core::{Body, Header, Principal, RoundId, timeouts::CALL_TIMEOUT};
use proofgate_proof::RoundContext;
use proofgate_transport::{Endpoint, Rpc, Status, call_hedged};

use super::{check::Proof, fetch_state::FetchState};
use crate::{
    node::{Node, run_computation},
    rpc::{FetchProofs, FetchedProof, LeasedSubmission, ReadBody},
    view::View,
};

const MIN_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A fetch that reads bodies at fewer bytes per second than this is hedged to another holder.
const MIN_FETCH_RATE: f64 = 100e6;

/// A proof, with the node that projects its masked update; `None` if no holder had intact bytes.
pub(super) type Fetched = Option<(Principal, Proof)>;

/// Bytes that are not the bank's get no verdict, and neither does a holder's word that a body is malformed.
pub(super) fn check_projected(
    context: &RoundContext,
    header: &Header,
    source: Principal,
    fetched: Option<FetchedProof>,
) -> Fetched {
    let FetchedProof { bytes, projection } = fetched?;
    header.open_proof(&context.parameters, &bytes).ok()?;
    let proof = Proof {
        bank: header.bank,
        bytes,
        projection: Some(projection.ok()?),
    };
    Some((source, proof))
}

pub(super) struct Fetcher<'a> {
    pub node: &'a Node,
    pub state: &'a FetchState,
    pub view: &'a View,
    pub context: &'a Arc<RoundContext>,
}

impl Fetcher<'_> {
    /// Fetches `submissions`, with one call per source, and returns one entry for each.
    pub async fn fetch_proofs(&self, submissions: &[LeasedSubmission]) -> Vec<Fetched> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (index, submission) in submissions.iter().enumerate() {
            groups.entry(submission.source).or_default().push(index);
        }
        let fetches = groups.into_iter().map(async |(source, indexes)| {
            let group: Vec<_> = indexes.iter().map(|&index| &submissions[index]).collect();
            let projected = source.map(|source| self.fetch_projected(source, &group).boxed());
            let whole = join_all(group.iter().map(|submission| self.fetch_whole(submission)));
            // Another holder's projection might not be independent of the other verdicts.
            let attempts = projected.into_iter().chain([whole.map(Ok).boxed()]);
            let attempts: Vec<_> = attempts.collect();
            let fetched = call_hedged(attempts, 1, self.compute_hedge_delay(group.len())).await;
            indexes
                .into_iter()
                .zip(fetched.into_iter().flatten().flatten())
        });
        let mut results = vec![None; submissions.len()];
        for (index, fetched) in join_all(fetches).await.into_iter().flatten() {
            results[index] = fetched;
        }
        results
    }

    fn compute_hedge_delay(&self, body_count: usize) -> Duration {
        let byte_count = body_count * Body::get_length(&self.context.parameters);
        MIN_HEDGE_DELAY.max(
            self.state
                .get_min_hedge_delay(RoundId::from(&**self.context)),
        ) + 2 * self.view.get_timeouts().round_trip
            + Duration::from_secs_f64(byte_count as f64 / MIN_FETCH_RATE)
    }

    fn find_endpoint(&self, holder: Principal) -> Result<&Endpoint, Status> {
        let ingest = self.view.find_ingest(holder);
        Ok(&ingest
            .ok_or_else(|| Status::unavailable(format!("{holder} is not in the view")))?
            .endpoint)
    }

    async fn call_holder<R: Rpc>(
        &self,
        holder: Principal,
        request: R,
    ) -> Result<R::Response, Status> {
        let call =
            (self.node.sum_client).call_bulk(self.find_endpoint(holder)?, request, CALL_TIMEOUT);
        self.state
            .measure_fetch(RoundId::from(&**self.context), call)
            .await
    }

    async fn fetch_projected(
        &self,
        source: Principal,
        group: &[&LeasedSubmission],
    ) -> Result<Vec<Fetched>, Status> {
        let headers = || group.iter().map(|submission| &submission.header.statement);
        let request = FetchProofs {
            round: RoundId::from(&**self.context),
            submissions: headers().map(|header| header.compute_id()).collect(),
        };
        let proofs = self.call_holder(source, request).await?;
        let check = |(header, proof)| check_projected(self.context, header, source, proof);
        Ok(headers().zip(proofs).map(check).collect())
    }

    async fn fetch_whole(&self, submission: &LeasedSubmission) -> Fetched {
        let mut holders = submission.holders.clone();
        holders.sort_by_key(|&holder| Some(holder) == submission.source);
        let attempts: Vec<_> = (holders
            .into_iter()
            .map(|holder| self.download_body(holder, submission)))
        .collect();
        let download = async {
            let mut bodies = call_hedged(attempts, 1, self.compute_hedge_delay(1)).await?;
            Ok(bodies.swap_remove(0))
        };
        let id = submission.header.statement.compute_id();
        let bytes = self.state.share_download(id, download).await.ok()?;
        let (bank, projection) = (submission.header.statement.bank, None);
        Some((
            self.node.principal,
            Proof {
                bank,
                bytes,
                projection,
            },
        ))
    }

    async fn download_body(
        &self,
        holder: Principal,
        submission: &LeasedSubmission,
    ) -> Result<Bytes, Status> {
        let (header, context) = (submission.header.clone(), self.context.clone());
        let length = Body::get_length(&context.parameters);
        let mut body = BytesMut::new();
        while body.len() < length {
            let request = ReadBody {
                round: RoundId::from(&*context),
                submission: header.statement.compute_id(),
                offset: body.len() as u64,
            };
            let range = self.call_holder(holder, request).await?;
            if range.len() != ReadBody::RANGE_BYTES.min(length - body.len()) {
                return Err(Status::data_loss(format!(
                    "{holder} sent a range of the wrong length"
                )));
            }
            body.extend_from_slice(&range);
        }
        let check = move || {
            header
                .statement
                .open_body(&context.parameters, &body)
                .map(drop)
                .map(|()| body.freeze())
        };
        (run_computation(length, check).await)
            .map_err(|refusal| Status::data_loss(refusal.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use proofgate_core::{Consortium, Digest, Role};
    use proofgate_proof::Parameters;
    use proofgate_transport::{Blocklist, Client, Identity, pki};

    use super::*;
    use crate::{monitor::Monitor, view::IngestView};

    /// Creates a verifier whose `sum_client` alone refuses to call `holder`.
    fn create_node(holder: Principal) -> Node {
        let (directory, principal) = (
            tempfile::tempdir().unwrap(),
            Principal::new(Role::Verifier, 1),
        );
        let authority = pki::Authority::create(&directory.path().join("ca")).unwrap();
        pki::issue_identity(&authority, directory.path(), principal).unwrap();
        let (identity, blocklist) = (
            Identity::load(directory.path()).unwrap(),
            Blocklist::default(),
        );
        blocklist.insert(holder);
        Node {
            bank_downloads: Arc::default(),
            overload: Default::default(),
            held_rounds: Default::default(),
            has_stop_signal: Default::default(),
            config: Default::default(),
            consortium: Consortium::new(Digest::default(), Vec::new(), Vec::new(), 1),
            principal,
            incarnation: 0,
            revoked_coordinators: Blocklist::default(),
            client: Client::new(&identity, None),
            relays: proofgate_transport::Relays::new(&identity, None, |_, _| {}),
            sum_client: Client::new(&identity, None).with_blocklist(blocklist),
            monitor: Arc::new(Monitor::new(&identity)),
            identity,
        }
    }

    /// On the other connections, a body would delay heartbeats and Raft messages.
    #[tokio::test]
    async fn holders_are_called_on_the_connections_of_the_sums() {
        let holder = Principal::new(Role::Coordinator, 1);
        let ingest = IngestView {
            blocked_tasks: Vec::new(),
            disk_reserve: None,
            endpoint: Endpoint {
                principal: holder,
                address: "127.0.0.1:0".into(),
            },
            incarnation: 0,
            upload_count: 0,
            is_busy: false,
            write_rate: 0,
            idle_millicores: 0,
            silent_ms: 0,
            capabilities: Default::default(),
            raft_id: None,
        };
        let fetcher = Fetcher {
            node: &create_node(holder),
            state: &FetchState::default(),
            view: &View {
                ingest: vec![ingest],
                ..View::default()
            },
            context: &Arc::new(RoundContext {
                cluster_id: [0; 32],
                round: 1,
                model_hash: [0; 32],
                parameters: Parameters::new(1_024, 1_000, 1_000_000, 100, 1).unwrap(),
                subset_keys: Vec::new(),
            }),
        };
        let status = fetcher.fetch_projected(holder, &[]).await.err().unwrap();
        assert_eq!(status.message(), format!("{holder} is revoked"));
    }
}
