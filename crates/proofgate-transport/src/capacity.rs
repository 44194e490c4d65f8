//! The share of the open file limit that connections may use. The remainder is for the node's own
//! files and for the connections of other nodes, so that banks cannot make a write or a peer fail.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use parking_lot::Mutex;
use proofgate_core::timeouts::STALL_TIMEOUT;
use rlimit::Resource;
use tokio::sync::oneshot;

use crate::{FileShortage, keepalive::Activity};

/// Handshakes and the node each get this fraction of the limit, within `RESERVE_RANGE`.
const RESERVE_DIVISOR: usize = 16;
const RESERVE_RANGE: std::ops::RangeInclusive<usize> = 128..=4_096;

/// Bounds the memory and the delay of the queued handshakes, which anybody can open.
const LOANS_PER_HANDSHAKE: usize = 4;

/// One address has this fraction of the handshakes as its share.
const ADDRESS_SHARE_DIVISOR: usize = 16;

/// The authenticated addresses are forgotten at this number.
const MAX_AUTHENTICATED_ADDRESSES: usize = 1 << 17;

/// The pending handshakes, by address. An IPv6 host has a whole network of 64 bits.
#[derive(Default)]
pub(crate) struct HandshakeCounts(Mutex<Handshakes>);

#[derive(Default)]
struct Handshakes {
    counts: HashMap<IpAddr, usize>,
    /// The number of those that got the longer timeout.
    extended_count: usize,
    /// The addresses from which a handshake has succeeded, which takes a certificate.
    authenticated: HashSet<IpAddr>,
    success_count: usize,
}

/// One pending handshake. It is removed on drop.
pub(crate) struct HandshakeEntry {
    table: Arc<HandshakeCounts>,
    source: IpAddr,
    is_extended: bool,
}

fn to_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 64 << 64).into()),
        address => address,
    }
}

impl HandshakeCounts {
    pub fn add_handshake(self: &Arc<Self>, address: IpAddr) -> HandshakeEntry {
        let source = to_source(address);
        *self.0.lock().counts.entry(source).or_default() += 1;
        HandshakeEntry {
            table: self.clone(),
            source,
            is_extended: false,
        }
    }

    pub fn record_success(&self, address: IpAddr) {
        let mut state = self.0.lock();
        if state.authenticated.len() >= MAX_AUTHENTICATED_ADDRESSES {
            state.authenticated.clear();
        }
        state.authenticated.insert(to_source(address));
        state.success_count += 1;
    }

    /// Returns the number of handshakes that have succeeded since the previous call.
    pub fn take_success_count(&self) -> usize {
        std::mem::take(&mut self.0.lock().success_count)
    }
}

impl HandshakeEntry {
    /// Returns whether it may outlast the short timeout while `max_handshakes` are pending. Stalled handshakes look
    /// like those of distant banks, so half may. A further quarter is for the addresses that have authenticated.
    pub fn try_extend(&mut self, max_handshakes: usize) -> bool {
        let mut state = self.table.0.lock();
        if state.counts[&self.source] > max_handshakes / ADDRESS_SHARE_DIVISOR {
            return false;
        }
        let max_extended_count = match state.authenticated.contains(&self.source) {
            true => max_handshakes / 4 * 3,
            false => max_handshakes / 2,
        };
        if !self.is_extended && state.extended_count < max_extended_count {
            state.extended_count += 1;
            self.is_extended = true;
        }
        self.is_extended
    }
}

impl Drop for HandshakeEntry {
    fn drop(&mut self) {
        let mut state = self.table.0.lock();
        state.extended_count -= usize::from(self.is_extended);
        if let Some(count @ 2..) = state.counts.remove(&self.source) {
            state.counts.insert(self.source, count - 1);
        }
    }
}

/// Dropping it closes the connection.
struct OpenConnection {
    activity: Arc<Activity>,
    opened_at: Instant,
    _sender: oneshot::Sender<()>,
}

impl OpenConnection {
    /// Returns whether its bank loses time if it is closed. The first call of a new one may be on its way.
    fn is_needed(&self) -> bool {
        self.activity.has_urgent_call()
            || (!self.activity.has_had_call() && self.opened_at.elapsed() < STALL_TIMEOUT)
    }
}

/// The open connections of all banks.
pub(crate) struct ConnectionTable {
    /// The number of sockets whose handshake may be in progress.
    pub max_handshakes: usize,
    file_limit: usize,
    max_connections: usize,
    next_key: AtomicU64,
    files: Mutex<Files>,
}

/// The oldest entry of each map is first.
#[derive(Default)]
struct Files {
    connections: BTreeMap<u64, OpenConnection>,
    /// The handshakes that use a file which no connection needs.
    loans: BTreeMap<u64, oneshot::Sender<()>>,
    /// The connections of nodes beyond the reserve.
    node_connection_count: usize,
}

impl Files {
    fn count_used(&self) -> usize {
        self.connections.len() + self.loans.len() + self.node_connection_count
    }
}

/// The entry of one connection or loan. It is removed on drop.
pub(crate) struct TableEntry {
    table: Arc<ConnectionTable>,
    key: u64,
    /// Completes when the connection must close to make room for a newer one.
    pub evicted: oneshot::Receiver<()>,
}

impl ConnectionTable {
    /// Divides the current soft limit on open files.
    pub fn new() -> Self {
        let file_limit = Resource::NOFILE.get_soft().unwrap_or(u64::MAX);
        let file_limit = usize::try_from(file_limit).unwrap_or(usize::MAX);
        let reserve =
            (file_limit / RESERVE_DIVISOR).clamp(*RESERVE_RANGE.start(), *RESERVE_RANGE.end());
        Self {
            max_handshakes: reserve,
            file_limit,
            max_connections: file_limit.saturating_sub(2 * reserve).max(1),
            next_key: AtomicU64::new(0),
            files: Mutex::default(),
        }
    }

    /// Lends a free file to a handshake, until a connection needs it.
    pub fn try_lend_file(self: &Arc<Self>) -> Option<TableEntry> {
        let files = &mut *self.files.lock();
        let is_free = files.count_used() < self.max_connections;
        (is_free && files.loans.len() < LOANS_PER_HANDSHAKE * self.max_handshakes).then(|| {
            let (sender, entry) = self.create_entry();
            files.loans.insert(entry.key, sender);
            entry
        })
    }

    /// Keeps files for `node_connection_count` connections to and from other nodes. Half of the node's reserve is for those.
    pub fn reserve_files(&self, node_connection_count: usize) {
        self.files.lock().node_connection_count =
            node_connection_count.saturating_sub(self.max_handshakes / 2);
    }

    /// Registers a connection, even beyond the limit.
    pub fn add_connection(self: &Arc<Self>, activity: Arc<Activity>) -> TableEntry {
        let (sender, entry) = self.create_entry();
        let connection = OpenConnection {
            activity,
            opened_at: Instant::now(),
            _sender: sender,
        };
        self.files.lock().connections.insert(entry.key, connection);
        entry
    }

    /// Closes sockets down to the limit, but never the last connection: the newest loan, or else the newest idle connection,
    /// the oldest that only waits in long polls, or the oldest. Only the last is a shortage.
    pub fn evict_excess(&self) -> Option<FileShortage> {
        let (files, mut shortage) = (&mut *self.files.lock(), None);
        while files.count_used() > self.max_connections
            && files.connections.len() + files.loans.len() > 1
        {
            if files.loans.pop_last().is_some() {
                continue;
            }
            let mut unneeded = files.connections.iter().filter(|(_, it)| !it.is_needed());
            // A bank's first connection is the one that it will use again; later ones served a hedge or a download.
            let idle = unneeded.clone().rfind(|(_, it)| it.activity.is_idle());
            if let Some((&key, _)) = idle.or_else(|| unneeded.next()) {
                files.connections.remove(&key);
                continue;
            }
            files.connections.pop_first();
            shortage = Some(FileShortage {
                occurred_at: Instant::now(),
                file_limit: self.file_limit,
            });
        }
        shortage
    }

    fn create_entry(self: &Arc<Self>) -> (oneshot::Sender<()>, TableEntry) {
        let (sender, evicted) = oneshot::channel();
        let entry = TableEntry {
            table: self.clone(),
            key: self.next_key.fetch_add(1, Relaxed),
            evicted,
        };
        (sender, entry)
    }
}

impl Drop for TableEntry {
    fn drop(&mut self) {
        let mut files = self.table.files.lock();
        files.connections.remove(&self.key);
        files.loans.remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn authenticated_address_gets_the_longer_timeout_during_a_flood() {
        let (table, to_address) = (Arc::new(HandshakeCounts::default()), |id| {
            IpAddr::from([10, 0, 0, id])
        });
        table.record_success(to_address(99));
        let mut entries = Vec::from_iter((0..100).map(|id| table.add_handshake(to_address(id))));
        let extended_ids = (0..100).filter(|&id| entries[id].try_extend(128));
        assert!(extended_ids.eq((0..64).chain([99])));
        entries.drain(..2);
        assert!(entries[70].try_extend(128) && !entries[71].try_extend(128));
    }

    #[test]
    fn loans_are_limited_although_files_are_free() {
        let table = Arc::new(ConnectionTable {
            max_handshakes: 2,
            ..ConnectionTable::new()
        });
        let loans = Vec::from_iter(std::iter::from_fn(|| table.try_lend_file()));
        assert_eq!(loans.len(), 2 * LOANS_PER_HANDSHAKE);
    }

    #[test]
    fn connection_evicts_a_loan_and_a_loan_evicts_nothing() {
        let table = Arc::new(ConnectionTable {
            max_connections: 2,
            ..ConnectionTable::new()
        });
        let mut connection = table.add_connection(Arc::default());
        let mut loan = table.try_lend_file().unwrap();
        assert!(table.try_lend_file().is_none());
        let _second = table.add_connection(Arc::default());
        assert!(table.evict_excess().is_none());
        assert_eq!(loan.evicted.try_recv(), Err(TryRecvError::Closed));
        assert_eq!(connection.evicted.try_recv(), Err(TryRecvError::Empty));
    }

    #[test]
    fn node_connections_evict_idle_banks_then_long_polls_and_only_then_cause_a_shortage() {
        let table = Arc::new(ConnectionTable {
            max_connections: 6,
            ..ConnectionTable::new()
        });
        let activities = [(); 6].map(|()| Arc::<Activity>::default());
        let _calls = [(0, true), (2, false), (4, false)]
            .map(|(index, is_urgent)| activities[index].accept_call(is_urgent));
        drop([1, 3].map(|index| activities[index].accept_call(true)));
        let mut entries = activities.map(|activity| table.add_connection(activity));
        // The first call of the last one is on its way, however slowly this test runs.
        table
            .files
            .lock()
            .connections
            .last_entry()
            .unwrap()
            .get_mut()
            .opened_at += STALL_TIMEOUT * 600;
        for (step, expected_index) in [3, 1, 2, 4, 0].into_iter().enumerate() {
            let evicted = &mut entries[expected_index].evicted;
            assert_eq!(evicted.try_recv(), Err(TryRecvError::Empty));
            table.reserve_files(table.max_handshakes / 2 + step + 1);
            assert_eq!(table.evict_excess().is_some(), expected_index == 0);
            assert_eq!(evicted.try_recv(), Err(TryRecvError::Closed));
        }
    }
}
