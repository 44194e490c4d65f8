//! Failpoints: named steps at which a test makes a running node crash, pause or fail.
//!
//! They exist only with the feature `failpoints`, which the fault tests enable. A failpoint is armed
//! while a file with its name lies in a directory of the path list `PROOFGATE_FAILPOINTS`. The file
//! holds `crash` (SIGKILL), `pause` (SIGSTOP), `hang`, `panic` or `fail`, and then ` once` if the first
//! process to get there disarms it. That process writes its id to `<name>.fired`. Each thread that
//! hangs appends a byte to `<name>.hung`.

use std::{io, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Returns whether this process looks for failpoints.
pub(crate) fn is_enabled() -> bool {
    cfg!(feature = "failpoints") && std::env::var_os("PROOFGATE_FAILPOINTS").is_some()
}

/// Does nothing, and returns false.
#[cfg(not(feature = "failpoints"))]
#[inline(always)]
pub(crate) fn trigger(_name: impl std::fmt::Display) -> bool {
    false
}

/// Performs the action of failpoint `name` if it is armed, and returns whether that is `fail`.
#[cfg(feature = "failpoints")]
pub(crate) fn trigger(name: impl std::fmt::Display) -> bool {
    use std::fs;

    use signal_hook::{
        consts::{SIGKILL, SIGSTOP},
        low_level::raise,
    };

    let Some(directories) = std::env::var_os("PROOFGATE_FAILPOINTS") else {
        return false;
    };
    let mut paths = std::env::split_paths(&directories).map(|path| path.join(name.to_string()));
    let Some((action, path)) = paths.find_map(|path| Some((fs::read_to_string(&path).ok()?, path)))
    else {
        return false;
    };
    if action.ends_with(" once") && fs::remove_file(&path).is_err() {
        return false;
    }
    _ = fs::write(path.with_extension("fired"), std::process::id().to_string());
    match action.trim_end_matches(" once") {
        "crash" => _ = raise(SIGKILL),
        // A signal to the process, rather than to this thread, could let the step go on for a while.
        "pause" => _ = raise(SIGSTOP),
        "hang" => {
            let mut options = fs::File::options();
            let file = options
                .create(true)
                .append(true)
                .open(path.with_extension("hung"));
            _ = file.and_then(|mut file| io::Write::write_all(&mut file, b"."));
            std::thread::sleep(Duration::MAX)
        }
        "fail" => return true,
        action => panic!("failpoint {name} has the action {action:?}"),
    }
    false
}

/// Returns `ENOSPC` while failpoint `name` is armed with `fail`.
pub(crate) fn check_disk_space(name: &str) -> io::Result<()> {
    if trigger(name) {
        return Err(rustix::io::Errno::NOSPC.into());
    }
    Ok(())
}

/// Flips the lowest bit after the version byte of `encoded` while failpoint `name` is armed with `fail`.
pub(crate) fn flip_bit(name: &str, mut encoded: Vec<u8>) -> Vec<u8> {
    if trigger(name) {
        encoded[1] ^= 1;
    }
    encoded
}

/// Flips a bit in the last byte of the encoding of `value` while failpoint `name` is armed with `fail`.
pub(crate) fn falsify<T: serde::Serialize + serde::de::DeserializeOwned>(
    name: &str,
    value: T,
) -> T {
    if !trigger(name) {
        return value;
    }
    let mut encoded = proofgate_core::encoding::encode(&value);
    *encoded.last_mut().expect("the value is not empty") ^= 1;
    proofgate_core::encoding::decode(&encoded).expect("the value ends with an integer")
}

/// Waits while failpoint `name` is armed with `fail`.
pub(crate) async fn wait_while_armed(name: &str) {
    while trigger(name) {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
