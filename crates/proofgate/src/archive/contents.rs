//! The objects of an archive: their keys, their encodings, and which of them a round needs.
//!
//! Nothing in an archive is trusted. A statement counts if its signatures verify, and a blob if it has its hash.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use proofgate_client::RetainedData;
use proofgate_core::{
    Announcement, BlobRef, Certificate, Consortium, Digest, ModelState, Participants, Signed,
    Statement, encoding,
    recovery::{Gap, Salvage},
    state::{Order, Transcript, find_due_replacement},
};
use serde::{Serialize, de::DeserializeOwned};

use super::store::Store;

const FORMAT_VERSION: u8 = 1;
/// The requests for statements that run at once.
pub(super) const CONCURRENT_REQUEST_COUNT: usize = 32;

pub(super) const CERTIFICATES: &str = "certificates";
pub(super) const ORDERS: &str = "orders";
pub(super) const ANNOUNCEMENTS: &str = "announcements";
pub(super) const COMMITTEES: &str = "committees";
const PROOFS: &str = "proofs";
const BLOBS: &str = "blobs";
/// A writer writes in the reverse order, so a listing has all that its certificates and orders need.
const KINDS: [&str; 6] = [
    CERTIFICATES,
    ORDERS,
    ANNOUNCEMENTS,
    COMMITTEES,
    PROOFS,
    BLOBS,
];

/// Returns the key and the bytes of a signed statement. Its key ends in its checksum, so no other object can take it.
pub(super) fn encode_statement(
    kind: &str,
    number: u64,
    signed: &impl Serialize,
) -> (String, Bytes) {
    let bytes = encoding::encode_versioned(FORMAT_VERSION, signed);
    let checksum = format!("{:.32}", Digest::compute(&bytes));
    (format_key_prefix(kind, number) + &checksum, bytes.into())
}

pub(super) fn format_key_prefix(kind: &str, number: u64) -> String {
    format!("{kind}/{number:010}-")
}

pub(super) fn encode_proofs(proofs: &[Bytes]) -> Bytes {
    encoding::encode_versioned(FORMAT_VERSION, &proofs).into()
}

/// Bulk data that a statement names.
#[derive(Clone, Copy)]
pub(super) enum DataObject {
    Blob(BlobRef),
    /// The proofs of the participants of this round.
    Proofs(u64),
}

impl DataObject {
    pub fn get_key(self) -> String {
        match self {
            Self::Blob(blob) => format!("{BLOBS}/{}", blob.hash),
            Self::Proofs(round) => format!("{PROOFS}/{round:010}"),
        }
    }
}

pub struct Archive {
    pub(super) store: Store,
    /// The objects that exist, as of the latest listing or write.
    pub(super) keys: BTreeSet<String>,
    /// The statements that do not have the checksum in their keys.
    pub(super) damaged_keys: BTreeSet<String>,
    /// Why statements could not be read. `None` makes that an error, for a writer, which can try again.
    pub(super) read_errors: Option<BTreeSet<String>>,
}

impl Archive {
    /// Lists the objects of the task of `consortium` under `location`. It fails if there are none, unless it `may_be_empty`.
    pub async fn open(
        location: &str,
        consortium: &Consortium,
        may_be_empty: bool,
    ) -> anyhow::Result<Self> {
        let mut archive = Self {
            store: Store::open(location, &consortium.get_task_id().to_string())?,
            keys: BTreeSet::new(),
            damaged_keys: BTreeSet::new(),
            read_errors: Some(BTreeSet::new()),
        };
        archive.list_keys().await?;
        ensure!(
            may_be_empty || !archive.keys.is_empty(),
            "{} holds no object; expected the location and the consortium.toml with which it was written",
            archive.store.location
        );
        Ok(archive)
    }

    pub(super) async fn list_keys(&mut self) -> anyhow::Result<()> {
        let mut keys = BTreeSet::new();
        for kind in KINDS {
            keys.extend(self.store.list_keys(kind).await?);
        }
        self.damaged_keys.retain(|key| keys.contains(key));
        self.keys = keys;
        Ok(())
    }

    /// Reads every statement, without verifying it. Each fork of the orders has its own transcript.
    pub async fn read_transcripts(&mut self) -> anyhow::Result<Vec<Transcript>> {
        let rounds = Transcript {
            certificates: self.read_statements(CERTIFICATES).await?,
            announcements: self.read_statements(ANNOUNCEMENTS).await?,
            committee_changes: self.read_statements(COMMITTEES).await?,
            ..Transcript::default()
        };
        let chains = list_chains(self.read_statements(ORDERS).await?);
        Ok(chains.chain([rounds]).collect())
    }

    /// Returns the statements that verify, and a description of each gap in their chains and of each damaged one.
    /// `shared` has the orders that other tasks have archived.
    pub(super) async fn read_verified(
        &mut self,
        consortium: &Consortium,
        shared: &[Transcript],
    ) -> anyhow::Result<(RetainedData, Vec<String>)> {
        let transcripts = [&self.read_transcripts().await?, shared].concat();
        let salvage = Salvage::merge_transcripts(consortium, &transcripts);
        let gaps = salvage.gaps.iter().map(ToString::to_string);
        let defects = (gaps.chain(self.list_unverified(&salvage)))
            .chain(self.describe_damage())
            .chain(self.read_errors.iter().flatten().cloned())
            .collect();
        Ok((RetainedData::from_salvage(&salvage, [].into()), defects))
    }

    /// Describes the rounds and the orders that `salvage` lacks without knowing it: their objects exist, and are
    /// damaged, unreadable or signed by an unknown committee.
    pub fn list_unverified(&self, salvage: &Salvage) -> Vec<String> {
        let find_last = |kind: &str, is_counted: &dyn Fn(&String) -> bool| {
            let keys = self.keys.iter().filter(|key| is_counted(key));
            let names = keys.filter_map(|key| key.strip_prefix(kind)?.strip_prefix('/'));
            (names.filter_map(|name| name.split_once('-')?.0.parse::<usize>().ok())).max()
        };
        let (state, mut gaps) = (&salvage.state, Vec::new());
        let first = state.certificates.len() + 1;
        if let Some(last) = find_last(CERTIFICATES, &|_| true).filter(|&it| it >= first)
            && (salvage.gaps.iter()).all(|gap| matches!(gap, Gap::MissingOrder(_)))
        {
            gaps.push(format!(
                "rounds {first} to {last}: the archived certificate of round {first} does not verify; it is damaged, or {COMMITTEES}/ lacks the committee that has signed it"
            ));
        }
        // An intact order beyond the chain may be one that an eviction has dropped.
        let is_lost = |key: &String| {
            self.damaged_keys.contains(key)
                || (self.read_errors.iter().flatten()).any(|it| it.contains(key))
        };
        let order_count = state.operator_chain.get_orders().len();
        if find_last(ORDERS, &is_lost).is_some_and(|index| index >= order_count) {
            gaps.push(format!(
                "the orders after the first {order_count}: the archive has a later one, which is damaged or unreadable"
            ));
        }
        gaps
    }

    pub(super) fn describe_damage(&self) -> impl Iterator<Item = String> {
        (self.damaged_keys.iter()).map(|key| {
            format!("an intact {key}: delete it, and `proofgate archive` writes it again")
        })
    }

    /// Reads the statements whose keys start with `prefix`, without verifying them.
    pub(super) async fn read_statements<T: DeserializeOwned>(
        &mut self,
        prefix: &str,
    ) -> anyhow::Result<Vec<T>> {
        let (store, keys) = (&self.store, self.keys.range(prefix.to_owned()..));
        let keys = keys.take_while(|key| key.starts_with(prefix));
        let reads = stream::iter(keys).map(async |key| (key, store.read_object(key).await));
        let (mut objects, mut statements) = (reads.buffered(CONCURRENT_REQUEST_COUNT), Vec::new());
        while let Some((key, bytes)) = objects.next().await {
            let statement = bytes.and_then(|bytes| {
                let is_intact = key.ends_with(&format!("-{:.32}", Digest::compute(&bytes)));
                let decoded = is_intact.then(|| encoding::decode_versioned(FORMAT_VERSION, &bytes));
                (decoded.transpose()).with_context(|| format!("{}/{key}", store.location))
            });
            match (statement, &mut self.read_errors) {
                (Ok(Some(statement)), _) => statements.push(statement),
                (Ok(None), _) => _ = self.damaged_keys.insert(key.clone()),
                (Err(error), Some(errors)) => {
                    _ = errors.insert(format!("a readable {key}: {error:#}"))
                }
                (Err(error), None) => return Err(error),
            }
        }
        Ok(statements)
    }

    pub(super) fn has_object(&self, object: DataObject) -> bool {
        self.keys.contains(&object.get_key())
    }

    pub async fn read_blob(&self, blob: BlobRef) -> anyhow::Result<Bytes> {
        let key = DataObject::Blob(blob).get_key();
        let bytes = self.read_listed(&key).await?;
        ensure!(BlobRef::compute(&bytes) == blob, "{key} is damaged");
        Ok(bytes)
    }

    /// Reads the proof of each of the encoded `participants`, and checks it against its header.
    pub async fn read_proofs(
        &self,
        announcement: &Announcement,
        participants: &[u8],
    ) -> anyhow::Result<Vec<Bytes>> {
        let key = DataObject::Proofs(announcement.round).get_key();
        let (bytes, parameters) = (
            self.read_listed(&key).await?,
            announcement.to_context()?.parameters,
        );
        let participants = Participants::decode(participants)?.0;
        let is_intact = |proofs: &Vec<Bytes>| {
            proofs.len() == participants.len()
                && (participants.iter().zip(proofs))
                    .all(|(it, proof)| it.header.statement.open_proof(&parameters, proof).is_ok())
        };
        let proofs = encoding::decode_versioned(FORMAT_VERSION, &bytes).ok();
        (proofs.filter(is_intact)).with_context(|| format!("{key} is damaged"))
    }

    async fn read_listed(&self, key: &str) -> anyhow::Result<Bytes> {
        ensure!(self.keys.contains(key), "the archive lacks {key}");
        self.store.read_object(key).await
    }
}

/// Lists the data that the round of `certificate` needs: its model and, as far as `data` has its announcement, the
/// inputs of its audit.
pub(super) fn list_round_objects(
    data: &RetainedData,
    certificate: &Certificate,
) -> Vec<DataObject> {
    let mut blobs = Vec::from(certificate.state.list_blobs());
    let Some(publication) = certificate.get_publication() else {
        // Any other abort keeps the model of the round before it.
        blobs.retain(|_| certificate.get_replacement().is_some());
        return blobs.into_iter().map(DataObject::Blob).collect();
    };
    let announcement = (data.announcements.get(&certificate.round)).map(|it| &it.statement);
    blobs.extend([publication.participants, publication.aggregate]);
    blobs.extend(announcement.iter().flat_map(|it| it.base.list_blobs()));
    let proofs = announcement.filter(|it| retains_proofs(data, it));
    (blobs.into_iter().map(DataObject::Blob))
        .chain(proofs.map(|_| DataObject::Proofs(certificate.round)))
        .collect()
}

pub(super) fn retains_proofs(data: &RetainedData, announcement: &Announcement) -> bool {
    (data.chain.list_settings_since(announcement)).is_some_and(|it| it[0].retain_proofs)
}

/// Lists the models that a restore needs: the latest, any ordered one, and the promoted ones.
pub(super) fn list_restored_models(data: &RetainedData) -> Vec<ModelState> {
    let (orders, certificates) = (data.chain.get_orders(), &data.certificates);
    let latest = certificates.last().map(|it| it.statement.state);
    (latest
        .or_else(|| data.chain.find_initial_model())
        .into_iter())
    .chain(find_due_replacement(orders, certificates).map(|(_, state)| state))
    .chain(data.chain.list_promotions().map(|(.., it)| it.state))
    .collect()
}

/// Lists the first and the last of each run of consecutive `rounds`, which are in ascending order.
pub fn list_ranges(rounds: impl Iterator<Item = u64>) -> Vec<(u64, u64)> {
    let rounds = Vec::from_iter(rounds);
    let runs = rounds.chunk_by(|first, second| first + 1 == *second);
    runs.map(|run| (run[0], run[run.len() - 1])).collect()
}

/// Describes the `rounds` whose data is missing. `task` is named unless `--since ROUND` applies to it.
pub(super) fn describe_gap(rounds: &BTreeSet<u64>, task: Option<&str>) -> Option<String> {
    let ranges = Vec::from_iter(list_ranges(rounds.iter().copied()).into_iter().map(
        |(first, last)| match first == last {
            true => first.to_string(),
            false => format!("{first} to {last}"),
        },
    ));
    Some(format!(
        "the model or the audit data of the rounds {}. If they are lost for good, --since {}{} accepts that",
        ranges.join(", "),
        task.map_or(String::new(), |name| format!("{name}=")),
        rounds.last()? + 1
    ))
}

/// Lists each path from an order without a known predecessor to one without a successor. Of the copies of an order, it
/// takes the last.
pub(super) fn list_chains(orders: Vec<Arc<Signed<Order>>>) -> impl Iterator<Item = Transcript> {
    let by_digest = BTreeMap::from_iter(
        orders
            .iter()
            .map(|it| (it.statement.compute_digest(), it.clone())),
    );
    let predecessors = BTreeSet::from_iter(orders.iter().map(|it| it.statement.previous));
    let heads = Vec::from_iter(
        by_digest
            .keys()
            .copied()
            .filter(|it| !predecessors.contains(it)),
    );
    heads.into_iter().map(move |head| {
        let find_previous = |order: &&Arc<Signed<Order>>| by_digest.get(&order.statement.previous);
        let mut chain =
            Vec::from_iter(std::iter::successors(by_digest.get(&head), find_previous).cloned());
        chain.reverse();
        Transcript {
            orders: chain,
            ..Transcript::default()
        }
    })
}
