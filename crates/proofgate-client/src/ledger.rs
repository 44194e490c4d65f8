//! A bank's durable record of the queries that it has answered, in all tasks and clusters of its state directory.

use std::{fs::File, path::PathBuf};

use proofgate_core::{Announcement, Digest, Statement};
use proofgate_proto::FileError;
use proofgate_query::{Query, QueryError, QueryKind, QueryPolicy};
use serde::{Deserialize, Serialize};

use crate::{Error, Session, storage};

/// A query that a bank has answered. It stays, and stays paid for, whatever becomes of its round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerEntry {
    /// The digest of the query.
    pub query: Digest,
    /// Its kind.
    pub kind: QueryKind,
    /// Its cost; `None` if the answer had no noise.
    #[serde(deserialize_with = "Option::deserialize")]
    pub rho: Option<f64>,
    /// The round that asked it.
    pub round: u64,
    /// The digest of that round's announcement.
    pub announcement: Digest,
}

/// The file of a bank's [`LedgerEntry`]s.
#[derive(Clone)]
pub struct Ledger(PathBuf);

impl Ledger {
    /// Returns the ledger of the bank of `session`.
    pub fn new(session: &Session) -> Self {
        let principal = session.get_identity().get_principal();
        Self((session.get_directory()).with_file_name(format!("{principal}.queries.json")))
    }

    /// Lists the answered queries, oldest first.
    pub fn list_entries(&self) -> Result<Vec<LedgerEntry>, FileError> {
        let Some(bytes) = storage::read_optional(&self.0)? else {
            return Ok(Vec::new());
        };
        serde_json::from_slice(&bytes).map_err(|error| FileError::new(&self.0, error))
    }

    /// Checks `query` against `policy`, and returns the entries with its own. A round takes one answer of a bank and
    /// reveals one sum, so a second attempt under the same announcement is free.
    pub(crate) fn check_query(
        &self,
        policy: &QueryPolicy,
        query: &Query,
        announcement: &Announcement,
    ) -> Result<Vec<LedgerEntry>, Error> {
        let entry = LedgerEntry {
            query: Digest::compute(&query.to_json()),
            kind: query.get_kind(),
            rho: query.rho,
            round: announcement.round,
            announcement: announcement.compute_digest(),
        };
        let mut entries = self.list_entries()?;
        entries.retain(|earlier| *earlier != entry);
        if let Some(earlier) = entries.iter().find(|earlier| earlier.query == entry.query) {
            return Err(Error::Query(QueryError(format!(
                "this bank has answered the same query in round {}, as {} records, and answers each once",
                earlier.round,
                self.0.display()
            ))));
        }
        let spent_rhos = Vec::from_iter(entries.iter().filter_map(|earlier| earlier.rho));
        policy.check_query(entry.kind, entry.rho, &spent_rhos)?;
        entries.push(entry);
        Ok(entries)
    }

    /// Checks `query` and records it durably, in one step for all processes of the bank.
    pub(crate) fn charge_query(
        &self,
        policy: &QueryPolicy,
        query: &Query,
        announcement: &Announcement,
    ) -> Result<(), Error> {
        let lock_path = self.0.with_extension("lock");
        let lock = File::create(&lock_path).and_then(|file| file.lock().map(|()| file));
        let _lock = lock.map_err(|error| FileError::new(&lock_path, error))?;
        let entries = self.check_query(policy, query, announcement)?;
        Ok(storage::replace_json(&self.0, &entries)?)
    }
}
