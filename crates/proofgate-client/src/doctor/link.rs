//! Measures the link to a node, and compares it with what a round needs.

use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use proofgate_proto::link_probe::{
    MAX_PROBE_BYTES, MAX_PROBE_DURATION, PROBE_CHUNK, ProbeDownload, ProbeUpload,
    RoundRequirements, measure_rate,
};
use proofgate_transport::{Client, Endpoint, Status};

use super::diagnosis::{LinkRates, Problem, Severity, format_rate};

pub(super) async fn measure_link(
    client: &Client,
    endpoint: &Endpoint,
    timeout: Duration,
) -> Result<LinkRates, Status> {
    let length = MAX_PROBE_BYTES;
    let (_, download) = client
        .download(endpoint, ProbeDownload { length }, timeout)
        .await?;
    let pieces = stream::try_unfold(download, |mut download| async move {
        Ok(download.read_piece().await?.map(|piece| (piece, download)))
    });
    let download_rate = measure_rate(pieces).await?;
    // On a slow link, the rest of the download would delay the answers to the upload.
    client.disconnect();
    let chunk_count = length as usize / PROBE_CHUNK.len();
    let chunks = stream::iter(vec![Bytes::from_static(&PROBE_CHUNK); chunk_count]);
    let timeout = timeout.saturating_add(2 * MAX_PROBE_DURATION);
    let upload = client
        .upload(endpoint, ProbeUpload, chunks, timeout)
        .await?;
    Ok(LinkRates {
        node: endpoint.principal,
        upload_rate: upload.bytes_per_second,
        download_rate,
    })
}

/// Returns the problem of `link`, if it is too slow for `round`, which `subject` names.
pub(super) fn evaluate_link(
    link: &LinkRates,
    subject: &str,
    round: &RoundRequirements,
) -> Option<Problem> {
    let compute_seconds = |bytes: u64, rate: u64| bytes as f64 / rate.max(1) as f64;
    let upload_seconds = compute_seconds(round.upload_bytes, link.upload_rate);
    let download_seconds = compute_seconds(round.download_bytes, link.download_rate);
    let [duration, window] = [round.duration_ms, round.body_window_ms].map(|ms| ms as f64 / 1e3);
    let (severity, cause) = if download_seconds >= duration {
        let cause = format!(
            "at {}, the download takes {download_seconds:.0} s, and {subject} lasts {duration} s",
            format_rate(link.download_rate)
        );
        (Severity::Error, cause)
    } else if link.upload_rate < round.min_upload_rate.into() {
        let (severity, consequence) = match round.upload_bytes {
            0 => (
                Severity::Error,
                "a large update would not arrive in time".to_owned(),
            ),
            _ if upload_seconds > window => (
                Severity::Error,
                format!(
                    "an update takes {upload_seconds:.0} s, and is awaited for only {window:.0} s after the deadline"
                ),
            ),
            _ => (
                Severity::Warning,
                "an update of the current size still arrives in time".to_owned(),
            ),
        };
        let [rate, minimum] = [link.upload_rate, round.min_upload_rate.into()].map(format_rate);
        let cause = format!(
            "the upload rate is {rate}, below the minimum of {minimum} in {subject}: {consequence}"
        );
        (severity, cause)
    } else {
        return None;
    };
    let remedy = "use a faster or less busy link, and stop training by training_seconds; or have the operator lower min_upload_rate or raise the duration";
    Some(Problem::new(severity, "slow_link", cause, remedy))
}

#[cfg(test)]
mod tests {
    use proofgate_core::CoordinatorId;

    use super::*;

    #[test]
    fn a_slow_link_is_an_error_only_if_a_transfer_would_end_too_late() {
        for (upload_rate, download_rate, upload_bytes, expected) in [
            (500_000, 500_000, 7_300_000, None),
            (450_000, 500_000, 7_300_000, Some(Severity::Warning)),
            (250_000, 500_000, 7_300_000, Some(Severity::Error)),
            (250_000, 500_000, 10_000, Some(Severity::Warning)),
            (250_000, 500_000, 0, Some(Severity::Error)),
            (0, 500_000, 10_000, Some(Severity::Error)),
            (500_000, 50_000, 7_300_000, Some(Severity::Error)),
        ] {
            let link = LinkRates {
                node: CoordinatorId(1).into(),
                upload_rate,
                download_rate,
            };
            let round = RoundRequirements {
                min_upload_rate: 500_000,
                duration_ms: 60_000,
                body_window_ms: 4_000 + upload_bytes / 500,
                upload_bytes,
                download_bytes: 5_000_000,
            };
            let severity = evaluate_link(&link, "a round", &round).map(|problem| problem.severity);
            assert_eq!(severity, expected, "{link:?}, {round:?}");
        }
    }
}
