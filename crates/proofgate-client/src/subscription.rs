//! Waits for a round's result at the node that will serve it, so that its first byte follows the
//! certificate without a handshake or a request.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use proofgate_core::{Certificate, Endorsed};
use proofgate_dataplane::blob::OpeningStream;
use proofgate_proto::blob::SubscribeToResult;
use proofgate_transport::{Download, Endpoint, Status};
use tokio::{sync::watch, time::sleep};

use crate::{CertifiedRound, Error, Session};

/// The pause after every source has failed.
const RETRY_DELAY: Duration = Duration::from_secs(2);

type Subscription = BoxFuture<'static, Result<(Arc<Endorsed<Certificate>>, Download), Status>>;

impl Session {
    /// Returns the certificate from one of `sources` or from `coordinators`, whichever is first, and
    /// the stream of the blob that `request` selects, unless its source is down.
    pub(crate) async fn await_result(
        &self,
        request: SubscribeToResult,
        sources: &[Endpoint],
        coordinators: impl Future<Output = Result<CertifiedRound, Error>>,
    ) -> Result<(CertifiedRound, Option<OpeningStream>), Error> {
        let (mut coordinators, mut sources) = (pin!(coordinators), sources.to_vec());
        let (mut live_sources, mut failure_count) = (self.0.live_sources.subscribe(), 0);
        loop {
            let Some(source) = sources
                .first()
                .filter(|_| failure_count < sources.len())
                .cloned()
            else {
                tokio::select! {
                    certified = &mut coordinators => return Ok((certified?, None)),
                    () = sleep(RETRY_DELAY) => failure_count = 0,
                }
                continue;
            };
            let mut subscription = self.subscribe(&source, request);
            let answer = tokio::select! {
                biased;
                answer = &mut subscription => answer,
                certified = &mut coordinators => {
                    let (certified, stream) = (certified?, subscription.map_ok(|(_, stream)| stream));
                    let is_up = certified.sources.contains(&source);
                    return Ok((certified, is_up.then(|| (source, stream.boxed()))));
                }
                others = wait_until_down(&mut live_sources, &source) => {
                    (sources, failure_count) = (others, 0);
                    continue;
                }
            };
            let checked = answer.and_then(|answer| {
                let checked = self.check_certificate(request.round, &answer.0);
                checked.map_err(|error| Status::data_loss(error.to_string()))?;
                Ok(answer)
            });
            match checked {
                Ok((certificate, stream)) => {
                    self.advance_head(&certificate).await?;
                    let certified = CertifiedRound {
                        certificate,
                        model: None,
                        sources,
                    };
                    return Ok((certified, Some((source, async { Ok(stream) }.boxed()))));
                }
                Err(status) => {
                    tracing::debug!(%source, cause = status.message(), "the subscription has failed")
                }
            }
            sources.rotate_left(1);
            failure_count += 1;
        }
    }

    /// The call needs no timeout: keepalives end it if `source` dies, and the coordinators answer in any case.
    fn subscribe(&self, source: &Endpoint, request: SubscribeToResult) -> Subscription {
        let (client, source) = (self.0.client.clone(), source.clone());
        async move { client.download(&source, request, Duration::MAX).await }.boxed()
    }
}

/// Returns the next list of live nodes that lacks `source`. Keepalives would take much longer to find that it is down.
async fn wait_until_down(
    live_sources: &mut watch::Receiver<Vec<Endpoint>>,
    source: &Endpoint,
) -> Vec<Endpoint> {
    loop {
        live_sources
            .changed()
            .await
            .expect("the session holds the sender");
        let live = live_sources.borrow_and_update();
        if !live.is_empty() && !live.contains(source) {
            return live.clone();
        }
    }
}
