//! The limits that keep one bank from degrading the service of the others.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Instant,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tonic::Status;

use crate::Peer;

/// The limits of each bank on one server.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct BankLimits {
    /// The number of open connections. A further connection closes the oldest.
    pub max_connections: u32,
    /// The number of requests in progress, over all connections.
    pub max_concurrent_requests: u32,
    /// The sustained request rate. A burst may hold twice this number.
    pub requests_per_second: u32,
}

impl Default for BankLimits {
    fn default() -> Self {
        Self {
            max_connections: 8,
            max_concurrent_requests: 32,
            requests_per_second: 100,
        }
    }
}

/// The usage of every bank that has connected.
///
/// The key includes the public key, so the holder of a revoked key cannot exhaust the limits of
/// the key that replaced it.
pub(crate) struct BankTable {
    limits: BankLimits,
    banks: Mutex<HashMap<Peer, Arc<BankUsage>>>,
}

pub(crate) struct BankUsage {
    limits: BankLimits,
    /// Dropping a sender closes its connection. The oldest is first.
    connections: Mutex<VecDeque<oneshot::Sender<()>>>,
    requests: Arc<Semaphore>,
    bucket: Mutex<TokenBucket>,
}

struct TokenBucket {
    token_count: f64,
    updated_at: Instant,
}

impl BankTable {
    pub fn new(limits: BankLimits) -> Self {
        let banks = Mutex::default();
        Self { limits, banks }
    }

    pub fn get_usage(&self, bank: Peer) -> Arc<BankUsage> {
        let create_usage = || BankUsage {
            limits: self.limits.clone(),
            connections: Mutex::default(),
            requests: Arc::new(Semaphore::new(self.limits.max_concurrent_requests as usize)),
            bucket: Mutex::new(TokenBucket {
                token_count: f64::INFINITY,
                updated_at: Instant::now(),
            }),
        };
        let mut banks = self.banks.lock();
        let usage = banks.entry(bank).or_insert_with(|| create_usage().into());
        usage.clone()
    }
}

impl BankUsage {
    /// Returns the HTTP/2 stream limit, which leaves room to refuse a request with a reason.
    pub fn get_stream_limit(&self) -> u32 {
        self.limits.max_concurrent_requests.saturating_add(32)
    }

    /// Registers a connection. The receiver completes when newer connections displace it.
    pub fn add_connection(&self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let mut connections = self.connections.lock();
        connections.retain(|connection| !connection.is_closed());
        connections.push_back(sender);
        if connections.len() > self.limits.max_connections as usize {
            connections.pop_front();
        }
        receiver
    }

    /// Admits a request, which is in progress until the permit is dropped.
    pub fn admit_request(&self) -> Result<OwnedSemaphorePermit, Status> {
        let refuse = |name, limit| {
            Status::resource_exhausted(format!("the bank exceeds the limit {name} = {limit}"))
        };
        let limits = &self.limits;
        let permit = (self.requests.clone().try_acquire_owned())
            .map_err(|_| refuse("max_concurrent_requests", limits.max_concurrent_requests))?;
        let rate = f64::from(limits.requests_per_second);
        let mut bucket = self.bucket.lock();
        let now = Instant::now();
        let refill = rate * (now - bucket.updated_at).as_secs_f64();
        bucket.token_count = (bucket.token_count + refill).min(2.0 * rate);
        bucket.updated_at = now;
        if bucket.token_count < 1.0 {
            return Err(refuse("requests_per_second", limits.requests_per_second));
        }
        bucket.token_count -= 1.0;
        Ok(permit)
    }
}
