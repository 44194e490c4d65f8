//! Waits for a round's result at the node that will serve it, so that its first byte follows the
//! certificate without a handshake or a request.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use proofgate_core::{Certificate, Endorsed};
use proofgate_dataplane::blob::OpeningStream;
use proofgate_proto::blob::SubscribeToResult;
use proofgate_transport::{Download, Endpoint, Status};
use tokio::time::sleep;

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
        let mut coordinators = pin!(coordinators);
        loop {
            for (index, source) in sources.iter().enumerate() {
                let mut subscription = self.subscribe(source, request);
                let answer = tokio::select! {
                    biased;
                    answer = &mut subscription => answer,
                    certified = &mut coordinators => {
                        let (certified, stream) = (certified?, subscription.map_ok(|(_, stream)| stream));
                        let is_up = certified.sources.contains(source);
                        return Ok((certified, is_up.then(|| (source.clone(), stream.boxed()))));
                    }
                };
                let checked = answer
                    .map_err(|status| status.message().to_owned())
                    .and_then(|answer| {
                        self.check_certificate(request.round, &answer.0)
                            .map(|()| answer)
                    });
                match checked {
                    Ok((certificate, stream)) => {
                        self.advance_head(&certificate).await?;
                        let certified = CertifiedRound {
                            certificate,
                            model: None,
                            sources: [&sources[index..], &sources[..index]].concat(),
                        };
                        return Ok((
                            certified,
                            Some((source.clone(), async { Ok(stream) }.boxed())),
                        ));
                    }
                    Err(cause) => tracing::debug!(%source, cause, "the subscription has failed"),
                }
            }
            tokio::select! {
                certified = &mut coordinators => return Ok((certified?, None)),
                () = sleep(RETRY_DELAY) => {}
            }
        }
    }

    /// The call needs no timeout: keepalives end it if `source` dies, and the coordinators answer in any case.
    fn subscribe(&self, source: &Endpoint, request: SubscribeToResult) -> Subscription {
        let (client, source) = (self.0.client.clone(), source.clone());
        async move { client.download(&source, request, Duration::MAX).await }.boxed()
    }
}
