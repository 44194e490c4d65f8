//! How TCP reacts to a link that drops every packet. A proxy imitates it, since it terminates TCP.

use std::time::Duration;

/// The first timeout of a SYN.
pub(super) const SYN_TIMEOUT: Duration = Duration::from_secs(1);
/// The first timeout of a segment on Linux, without the round trip.
pub(super) const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns at the first transmission at which `is_dropped` is false. `timeout` doubles after each loss,
/// so a connection stays stalled after an outage, for up to the length of that outage.
pub(super) async fn retransmit_until_delivered(
    mut timeout: Duration,
    is_dropped: impl Fn() -> bool,
) {
    while is_dropped() {
        tokio::time::sleep(timeout).await;
        timeout = (2 * timeout).min(MAX_RETRANSMISSION_TIMEOUT);
    }
}
