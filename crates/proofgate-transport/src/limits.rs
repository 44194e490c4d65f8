//! The limits that keep one bank from degrading the service of the others.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use parking_lot::Mutex;
use proofgate_core::TaskId;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tonic::Status;

use crate::Peer;

/// A bank whose calls hold less memory than this always gets that for one more message.
const BANK_MEMORY_BYTES: usize = 768 << 10;
/// All banks share this memory for further messages.
const SHARED_MEMORY_BYTES: usize = 64 << 20;

tokio::task_local! {
    static CURRENT_PERMIT: RequestPermit;
}

/// One of a bank's `max_concurrent_requests`, which is in use until every clone is dropped. Work that can outlive
/// its handler holds a clone, so that a bank cannot pile it up by cancelling calls.
#[derive(Clone, Default)]
pub struct RequestPermit {
    _permit: Option<Arc<OwnedSemaphorePermit>>,
}

impl RequestPermit {
    /// Returns the permit of the request that this task serves. It is empty unless that is a bank's.
    pub fn get_current() -> Self {
        CURRENT_PERMIT.try_with(Self::clone).unwrap_or_default()
    }

    /// Returns `work`, which holds this permit as the current one.
    pub fn attach_to<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT_PERMIT.scope(self, work)
    }
}

/// The limits of each bank on one server, which it gets again for each further task that it calls.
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
    shared_memory: Arc<Semaphore>,
}

pub(crate) struct BankUsage {
    limits: BankLimits,
    /// Dropping a sender closes its connection. The oldest is first.
    connections: Mutex<VecDeque<oneshot::Sender<()>>>,
    /// The further tasks that the bank has called. It may run a process for each.
    tasks: Mutex<HashSet<TaskId>>,
    requests: Arc<Semaphore>,
    bucket: Mutex<TokenBucket>,
    memory_bytes: AtomicUsize,
    shared_memory: Arc<Semaphore>,
}

/// The memory of one message of a bank. It is returned on drop.
pub(crate) struct MemoryCharge {
    bank: Arc<BankUsage>,
    byte_count: usize,
    _shared: Option<OwnedSemaphorePermit>,
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.bank.memory_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

struct TokenBucket {
    token_count: f64,
    updated_at: Instant,
}

impl BankTable {
    pub fn new(limits: BankLimits) -> Self {
        Self {
            limits,
            banks: Mutex::default(),
            shared_memory: Arc::new(Semaphore::new(SHARED_MEMORY_BYTES)),
        }
    }

    pub fn get_usage(&self, bank: Peer) -> Arc<BankUsage> {
        let create_usage = || BankUsage {
            limits: self.limits.clone(),
            connections: Mutex::default(),
            tasks: Mutex::default(),
            requests: Arc::new(Semaphore::new(self.limits.max_concurrent_requests as usize)),
            bucket: Mutex::new(TokenBucket {
                token_count: f64::INFINITY,
                updated_at: Instant::now(),
            }),
            memory_bytes: AtomicUsize::new(0),
            shared_memory: self.shared_memory.clone(),
        };
        let mut banks = self.banks.lock();
        let usage = banks.entry(bank).or_insert_with(|| create_usage().into());
        usage.clone()
    }
}

impl BankUsage {
    /// Adds the limits of `task`, which exists, unless the bank has them.
    pub fn add_task(&self, task: TaskId) {
        if self.tasks.lock().insert(task) {
            (self.requests).add_permits(self.limits.max_concurrent_requests as usize);
        }
    }

    fn scale_limit(&self, limit: u32) -> u32 {
        limit.saturating_mul(1 + self.tasks.lock().len() as u32)
    }

    /// Returns the HTTP/2 stream limit, which leaves room to refuse a request with a reason.
    pub fn get_stream_limit(&self) -> u32 {
        self.scale_limit(self.limits.max_concurrent_requests)
            .saturating_add(32)
    }

    /// Registers a connection. The receiver completes when newer connections displace it.
    pub fn add_connection(&self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let mut connections = self.connections.lock();
        connections.retain(|connection| !connection.is_closed());
        connections.push_back(sender);
        if connections.len() > self.scale_limit(self.limits.max_connections) as usize {
            connections.pop_front();
        }
        receiver
    }

    /// Admits `byte_count` bytes of a request or a response into memory.
    pub fn charge_memory(self: &Arc<Self>, byte_count: usize) -> Result<MemoryCharge, Status> {
        let held_bytes = self.memory_bytes.fetch_add(byte_count, Relaxed);
        let mut charge = MemoryCharge {
            bank: self.clone(),
            byte_count,
            _shared: None,
        };
        if held_bytes >= BANK_MEMORY_BYTES {
            let permit_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
            let shared = (self.shared_memory.clone()).try_acquire_many_owned(permit_count);
            charge._shared = Some(shared.map_err(|_| {
                Status::resource_exhausted(format!(
                    "the other calls of the bank hold {held_bytes} bytes of this node's memory"
                ))
            })?);
        }
        Ok(charge)
    }

    /// Admits a request, which is in progress until the permit is dropped.
    pub fn admit_request(&self) -> Result<RequestPermit, Status> {
        let refuse = |name, limit| {
            Status::resource_exhausted(format!("the bank exceeds the limit {name} = {limit}"))
        };
        let limits = &self.limits;
        let permit = (self.requests.clone().try_acquire_owned())
            .map_err(|_| refuse("max_concurrent_requests", limits.max_concurrent_requests))?;
        let rate = f64::from(self.scale_limit(limits.requests_per_second));
        let mut bucket = self.bucket.lock();
        let now = Instant::now();
        let refill = rate * (now - bucket.updated_at).as_secs_f64();
        bucket.token_count = (bucket.token_count + refill).min(2.0 * rate);
        bucket.updated_at = now;
        if bucket.token_count < 1.0 {
            return Err(refuse("requests_per_second", limits.requests_per_second));
        }
        bucket.token_count -= 1.0;
        Ok(RequestPermit {
            _permit: Some(permit.into()),
        })
    }
}
