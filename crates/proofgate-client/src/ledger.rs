//! A bank's durable record of the queries that it has answered, in all tasks and clusters of its state directory.

use std::{
    collections::BTreeSet,
    fs::File,
    path::{Path, PathBuf},
    sync::Arc,
};

use proofgate_core::{Announcement, BankId, Digest, Statement, TaskId, encoding};
use proofgate_proto::FileError;
use proofgate_query::{Query, QueryError, QueryKind};
use serde::{Deserialize, Serialize};

use crate::{Error, Session, config::PolicySource, storage};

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
    /// For trees, the digest of the set of banks, unless no sum of the training can be known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub banks: Option<Digest>,
    /// For trees, how far the bank has answered. Release 0.5 leaves it out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub progress: Option<TrainingProgress>,
}

/// The part of a [`LedgerEntry`] that each round of a training of trees replaces.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrainingProgress {
    /// The name of the training's task.
    pub task_name: String,
    /// Its id, which a restore changes.
    pub task_id: TaskId,
    /// The latest round that the bank may have answered.
    pub last_round: u64,
    /// The cost of the remaining rounds, which no other query may spend; 0 once the training has stopped.
    pub reserved_rho: f64,
}

impl LedgerEntry {
    /// Returns the progress of a training that has reserved a part of the budget.
    pub(crate) fn get_reservation(&self) -> Option<&TrainingProgress> {
        self.progress.as_ref().filter(|it| it.reserved_rho > 0.0)
    }
}

/// What an answer adds to a ledger.
#[derive(Clone)]
pub(crate) struct Charge {
    pub entry: LedgerEntry,
    /// The cost for which the budget must have room: that of the entry after the query's last round.
    pub required_rho: Option<f64>,
    pub max_records: u64,
    /// For trees, the banks of the training.
    pub banks: Arc<BTreeSet<BankId>>,
}

/// Returns the value of [`LedgerEntry::banks`].
pub(crate) fn compute_banks_digest(banks: &BTreeSet<BankId>) -> Digest {
    Digest::compute(&encoding::encode(banks))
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
            progress: None,
        };
        Self {
            entry,
            required_rho: query.rho,
            max_records: query.max_records,
            banks: Arc::default(),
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
        policy: &PolicySource,
        charge: Charge,
    ) -> Result<Vec<LedgerEntry>, Error> {
        let (mut entry, mut entries, path) = (charge.entry, self.list_entries()?, self.0.display());
        let (policy, mut paid_rho) = (policy.read_policy()?, 0.0);
        let mut has_checked_banks = false;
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
            paid_rho = earlier.rho.unwrap_or(0.0);
            entry.rho = entry.rho.map(|rho| rho.max(paid_rho));
            has_checked_banks = earlier.banks.is_some();
            if let (Some(progress), Some(earlier)) = (&mut entry.progress, earlier.progress) {
                // Another process of this bank may be ahead.
                progress.last_round = progress.last_round.max(earlier.last_round);
            }
        }
        if !has_checked_banks
            && let Some(earlier) = entries.iter().rfind(|it| it.banks.is_some())
            && entry.banks.is_some_and(|it| Some(it) != earlier.banks)
            && let changed =
                BTreeSet::from_iter(policy.allow_changed_banks.iter().copied().map(BankId))
            && Some(compute_banks_digest(&(&*charge.banks ^ &changed))) != earlier.banks
        {
            return refuse(format!(
                "this bank has trained trees with another set of banks from round {} on, as {path} records. The difference would reveal the histograms of the banks that have left or joined, so `allow_changed_banks` in the [queries] table of bank.toml must list exactly those once they agree, as in [3, 7]; it lists {:?}",
                earlier.round,
                Vec::from_iter(&policy.allow_changed_banks)
            ));
        }
        let mut spent_rhos = Vec::from_iter(entries.iter().filter_map(|earlier| earlier.rho));
        policy.check_query(entry.kind, charge.required_rho, paid_rho, &spent_rhos)?;
        for reservation in entries.iter().filter_map(LedgerEntry::get_reservation) {
            spent_rhos.push(reservation.reserved_rho);
            if (policy.check_query(entry.kind, charge.required_rho, paid_rho, &spent_rhos)).is_err()
            {
                return refuse(format!(
                    "the query needs a part of queries.epsilon = {} that is reserved for the running training of trees in the task {:?}. Pausing that task and ending its open round releases the reservation",
                    policy.epsilon, reservation.task_name
                ));
            }
        }
        if let (Some(progress), Some(required_rho), Some(rho)) =
            (&mut entry.progress, charge.required_rho, entry.rho)
        {
            progress.reserved_rho = (required_rho - rho).max(0.0);
        }
        if entry.rho.is_some() && entry.kind != QueryKind::Vector {
            policy.check_max_records(charge.max_records)?;
        }
        entries.push(entry);
        Ok(entries)
    }

    /// Excludes the bank's other threads and processes until the result is dropped.
    fn acquire_lock(&self) -> Result<File, FileError> {
        let lock_path = self.0.with_extension("lock");
        let lock = File::create(&lock_path).and_then(|file| file.lock().map(|()| file));
        lock.map_err(|error| FileError::new(&lock_path, error))
    }

    /// Checks `charge` and records it durably, in one step for all processes of the bank.
    pub(crate) fn add_charge(&self, policy: &PolicySource, charge: Charge) -> Result<(), Error> {
        let _lock = self.acquire_lock()?;
        let entries = self.check_charge(policy, charge)?;
        Ok(storage::replace_json(&self.0, &entries)?)
    }

    /// Applies `modify` to the entry that equals `expected`, unless another answer has changed it meanwhile.
    pub(crate) fn modify_entry(
        &self,
        expected: &LedgerEntry,
        modify: fn(&mut LedgerEntry),
    ) -> Result<(), FileError> {
        let _lock = self.acquire_lock()?;
        let mut entries = self.list_entries()?;
        (entries.iter_mut().filter(|it| *it == expected)).for_each(modify);
        storage::replace_json(&self.0, &entries)
    }

    /// Charges the level `level_index` of `level_count`, whose total is `charge`, and returns the digits to send.
    ///
    /// A level keeps its first `digits`, which the file at `path` holds. The rounds that repeat it have the same banks,
    /// so their sums are equal, and any number of aborts reveals and costs as much as none. After a new key, which
    /// `rotation_count` shows, its holder may answer otherwise, and repeated noise would cancel; the level is then paid again.
    pub(crate) fn charge_level(
        &self,
        policy: &PolicySource,
        mut charge: Charge,
        [level_index, level_count]: [u64; 2],
        rotation_count: u64,
        path: &Path,
        digits: Vec<i16>,
    ) -> Result<Vec<i16>, Error> {
        let Some(rho) = charge.entry.rho else {
            return self.add_charge(policy, charge).map(|()| digits);
        };
        let _lock = self.acquire_lock()?;
        let answer = match storage::read_record::<LevelAnswer>(path)? {
            Some(saved)
                if (saved.level_index, saved.rotation_count) == (level_index, rotation_count) =>
            {
                saved
            }
            Some(saved)
                if (saved.level_index, saved.rotation_count) > (level_index, rotation_count) =>
            {
                let message =
                    "another process of this bank has answered a later round of the training";
                return Err(QueryError(message.into()).into());
            }
            // After a new key or a lost file, the ledger may have this level already. Its new noise is then paid for again.
            _ => {
                let mut entries = self.list_entries()?.into_iter();
                let earlier = entries.find(|it| it.query == charge.entry.query);
                let paid_share = earlier.and_then(|it| it.rho).unwrap_or(0.0) / rho;
                let earlier_count = (paid_share * level_count as f64).round() as u64;
                LevelAnswer {
                    level_index,
                    rotation_count,
                    paid_count: earlier_count.max(level_index) + 1,
                    digits,
                }
            }
        };
        let compute_cost = |count| Some(rho * (count as f64 / level_count as f64));
        charge.entry.rho = compute_cost(answer.paid_count);
        charge.required_rho = compute_cost(answer.paid_count + level_count - level_index - 1);
        let entries = self.check_charge(policy, charge)?;
        storage::save_record(path, &answer)?;
        storage::replace_json(&self.0, &entries)?;
        Ok(answer.digits)
    }
}

/// A bank's latest answer with noise in a training of trees.
#[derive(Serialize, Deserialize)]
struct LevelAnswer {
    level_index: u64,
    rotation_count: u64,
    /// The number of levels that the training has cost, with this one.
    paid_count: u64,
    digits: Vec<i16>,
}

#[cfg(test)]
mod tests {
    use proofgate_query::QueryPolicy;

    use super::*;

    #[test]
    fn level_repeats_its_digits_or_is_paid_again() {
        let directory = tempfile::tempdir().unwrap();
        let (ledger, path) = (
            Ledger(directory.path().join("ledger.json")),
            directory.path().join("level.bin"),
        );
        let policy = PolicySource::Fixed(QueryPolicy {
            allow: vec![QueryKind::Trees],
            ..QueryPolicy::default()
        });
        let rho = Some(0.25);
        let entry = LedgerEntry {
            query: Digest::default(),
            kind: QueryKind::Trees,
            rho,
            round: 1,
            announcement: Digest::default(),
            banks: None,
            progress: None,
        };
        let charge = Charge {
            entry,
            required_rho: rho,
            max_records: u64::MAX,
            banks: Arc::default(),
        };
        // Returns the digit to send, and the number of paid levels.
        let charge_level = |level_index, rotation_count, digit| {
            let sent = ledger.charge_level(
                &policy,
                charge.clone(),
                [level_index, 4],
                rotation_count,
                &path,
                vec![digit],
            );
            Some((
                sent.ok()?[0],
                ledger.list_entries().unwrap()[0].rho.unwrap() * 16.0,
            ))
        };
        assert_eq!(charge_level(0, 0, 1), Some((1, 1.0)));
        assert_eq!(charge_level(0, 0, 2), Some((1, 1.0)));
        assert_eq!(charge_level(0, 1, 3), Some((3, 2.0)));
        assert_eq!(charge_level(0, 1, 4), Some((3, 2.0)));
        assert_eq!(charge_level(0, 0, 5), None);
        std::fs::remove_file(&path).unwrap();
        assert_eq!(charge_level(0, 1, 6), Some((6, 3.0)));
        assert_eq!(charge_level(1, 1, 7), Some((7, 4.0)));
        assert_eq!(charge_level(0, 1, 8), None);
    }
}
