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
    /// Its cost, which grows with each round of trees; `None` if the answer had no noise.
    #[serde(deserialize_with = "Option::deserialize")]
    pub rho: Option<f64>,
    /// The first round that asked it.
    pub round: u64,
    /// The digest of that round's announcement. For trees, that of the task, the banks and this bank's records.
    pub announcement: Digest,
    /// For trees, the digest of the set of banks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub banks: Option<Digest>,
}

/// What an answer adds to a ledger.
#[derive(Clone)]
pub(crate) struct Charge {
    pub entry: LedgerEntry,
    /// The cost for which the budget must have room: that of the entry after the query's last round.
    pub required_rho: Option<f64>,
}

impl Charge {
    /// Returns the charge for a `query` that takes only the round of `announcement`.
    pub fn from_round(query: &Query, announcement: &Announcement) -> Self {
        let entry = LedgerEntry {
            query: Digest::compute(&query.to_json()),
            kind: query.get_kind(),
            rho: query.rho,
            round: announcement.round,
            announcement: announcement.compute_digest(),
            banks: None,
        };
        Self {
            entry,
            required_rho: query.rho,
        }
    }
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

    /// Checks `charge` against `policy`, and returns the entries with its own. A round takes one answer of a bank and
    /// reveals one sum, so a second attempt under the same announcement is free.
    pub(crate) fn check_charge(
        &self,
        policy: &QueryPolicy,
        charge: Charge,
    ) -> Result<Vec<LedgerEntry>, Error> {
        let (mut entry, mut entries, path) = (charge.entry, self.list_entries()?, self.0.display());
        let refuse = |message| Err(Error::Query(QueryError(message)));
        if let Some(index) = entries.iter().position(|it| it.query == entry.query) {
            let earlier = entries.remove(index);
            if (earlier.round, earlier.announcement) != (entry.round, entry.announcement) {
                let cause = match entry.kind {
                    QueryKind::Trees => {
                        "; a training continues only in its own rounds, with the same banks and the same records"
                    }
                    _ => "",
                };
                return refuse(format!(
                    "this bank has answered the same query in round {}, as {path} records, and answers each once{cause}",
                    earlier.round
                ));
            }
            entry.rho = (entry.rho.zip(earlier.rho)).map(|(new, old)| new.max(old));
        } else if let Some(earlier) = entries.iter().rfind(|it| it.banks.is_some())
            && entry.banks.is_some_and(|it| Some(it) != earlier.banks)
            && !policy.allow_changed_banks
        {
            return refuse(format!(
                "this bank has trained trees with another set of banks from round {} on, as {path} records. The difference would reveal the histograms of the banks that have left or joined, so it needs `allow_changed_banks = true` in the [queries] table of bank.toml",
                earlier.round
            ));
        }
        let spent_rhos = Vec::from_iter(entries.iter().filter_map(|earlier| earlier.rho));
        policy.check_query(entry.kind, charge.required_rho, &spent_rhos)?;
        entries.push(entry);
        Ok(entries)
    }

    /// Checks `charge` and records it durably, in one step for all processes of the bank.
    pub(crate) fn add_charge(&self, policy: &QueryPolicy, charge: Charge) -> Result<(), Error> {
        let lock_path = self.0.with_extension("lock");
        let lock = File::create(&lock_path).and_then(|file| file.lock().map(|()| file));
        let _lock = lock.map_err(|error| FileError::new(&lock_path, error))?;
        let entries = self.check_charge(policy, charge)?;
        Ok(storage::replace_json(&self.0, &entries)?)
    }
}
