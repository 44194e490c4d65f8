//! The time for which a closed round waits for a missing body.

use std::time::Duration;

use crate::RoundSettings;

/// The part of the body window in which a bank reconnects and resumes its upload.
pub const BASE_BODY_WINDOW: Duration = Duration::from_secs(4);
/// Without `silence_timeout`, a bank survives an outage of this length at any time in its body window.
pub const DEFAULT_SILENCE_LIMIT: Duration = Duration::from_secs(15);
/// The time after the deadline, without outages, during which an overload can pause the body window.
pub const MAX_BACKLOG_PAUSE: Duration = Duration::from_secs(600);
const DEFAULT_SILENCE_WAIT: Duration = Duration::from_secs(5);

/// Returns the body window: the time that a body of `body_length` bytes gets after the deadline, at any rate.
pub fn compute_body_window(settings: &RoundSettings, body_length: usize) -> Duration {
    compute_window_at_rate(settings.min_upload_rate, body_length)
}

/// Returns the body window for a `min_upload_rate`, which may come from an unsigned answer.
pub fn compute_window_at_rate(min_upload_rate: u32, body_length: usize) -> Duration {
    BASE_BODY_WINDOW
        + Duration::from_millis(body_length as u64 * 1_000 / u64::from(min_upload_rate.max(1)))
}

/// Returns the longest outage that a bank survives if it stops training when its library says so.
pub fn compute_outage_margin(round_duration: Duration) -> Duration {
    DEFAULT_SILENCE_LIMIT.min(round_duration / 4)
}

/// Returns the wait for a stored body that no reachable node holds. Its bank may have to upload all of it again.
pub fn compute_lost_body_timeout(settings: &RoundSettings, body_window: Duration) -> Duration {
    (settings.duration / 2).max(body_window)
}

/// Returns the least time for which a silent bank is awaited after the deadline.
pub fn compute_silence_wait(settings: &RoundSettings, body_window: Duration) -> Duration {
    (settings.silence_timeout.unwrap_or(DEFAULT_SILENCE_WAIT)).min(body_window)
}

/// Returns the time after the deadline by which an upload that outlasts its `body_window` must be able to finish.
/// Two windows let a bank at `min_upload_rate` start again. An operator who sets only `silence_timeout` grants no more.
pub fn compute_upload_limit(settings: &RoundSettings, body_window: Duration) -> Duration {
    let default = settings.duration / 4 * u32::from(settings.silence_timeout.is_none());
    settings
        .upload_limit
        .unwrap_or(default)
        .max(body_window * 2)
}
