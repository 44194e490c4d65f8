//! The nodes of proofgate: coordinator, ingest and verifier. `docs/architecture.md` describes them.

mod batcher;
mod blob_cache;
mod config;
mod coordinator;
mod failpoint;
mod files;
mod ingest;
mod link;
mod monitor;
mod node;
mod raft;
pub mod rpc;
mod verifier;
mod view;

pub use config::NodeConfig;
pub use coordinator::{create_wrapping_key, format_coordinator, run_coordinator};
pub use ingest::run_ingest;
pub use verifier::{run_stand_in, run_verifier};

pub(crate) fn tr(stage: u32, bank: u32) {
    static BUF: std::sync::LazyLock<Option<parking_lot::Mutex<Vec<(u32, u32, f64)>>>> = std::sync::LazyLock::new(|| std::env::var("TRACE").ok().map(|d| {
        std::thread::spawn(move || { use std::io::Write; let mut f = std::fs::File::create(format!("{d}/{}", std::process::id())).unwrap();
            loop { std::thread::sleep(std::time::Duration::from_millis(200)); let v = std::mem::take(&mut *BUF.as_ref().unwrap().lock());
            f.write_all(v.iter().map(|(s, b, t)| format!("{s} {b} {t}\n")).collect::<String>().as_bytes()).unwrap(); } });
        Default::default() }));
    if let Some(b) = &*BUF { b.lock().push((stage, bank, std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64())); }
}

pub(crate) fn on(c: char) -> bool { static X: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("X").unwrap_or_default()); X.contains(c) }
