//! Adds to an archive what a cluster has and the archive lacks.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use anyhow::Context;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use proofgate_client::{Operator, RetainedData};
use proofgate_core::Certificate;

use super::{contents::*, store::Store};
use crate::export::{ClusterSource, Source};

/// After this many failed writes in a row, an update goes on to the statements. They succeed unless the store is down.
const MAX_WRITE_FAILURE_COUNT: usize = 3;
/// While an update runs, an order is written within this time.
const ORDER_POLL_INTERVAL: Duration = Duration::from_secs(3);

pub struct ArchiveWriter {
    pub operator: Operator,
    pub archive: Archive,
    /// The statements of the archive, and of the cluster as of the latest update.
    pub data: RetainedData,
    /// The rounds up to this one have their statements in the archive.
    pub archived_round: u64,
    /// Those among them that lack any data.
    pub incomplete_rounds: BTreeSet<u64>,
    /// What the latest update could not copy, although the cluster should have it.
    pub failures: Vec<String>,
}

impl ArchiveWriter {
    /// Opens the objects of the task of `operator` under `location`.
    pub async fn open(operator: Operator, location: &str) -> anyhow::Result<Self> {
        let consortium = operator.get_session().get_consortium();
        let mut archive = Archive::open(location, consortium, true).await?;
        archive.read_errors = None;
        let (data, _) = archive.read_verified(consortium, &[]).await?;
        (operator.get_session()).learn_committees(data.committees.get_changes_after(0))?;
        Ok(Self {
            operator,
            archive,
            data,
            archived_round: 0,
            incomplete_rounds: BTreeSet::new(),
            failures: Vec::new(),
        })
    }

    /// Makes the next update check every round against a new listing, in case objects were deleted.
    pub async fn forget_progress(&mut self) -> anyhow::Result<()> {
        self.archive.list_keys().await?;
        self.archived_round = 0;
        Ok(())
    }

    /// Returns the number of orders from the first one on that the store has. After a failed update, [`Self::data`] has more.
    pub fn count_archived_orders(&self) -> usize {
        let orders = self.data.chain.get_orders().iter().zip(0..);
        let keys = orders.map(|(it, index)| encode_statement(ORDERS, index, it).0);
        keys.take_while(|key| self.archive.keys.contains(key))
            .count()
    }

    /// Writes all that is available. After an error or a crash, the next call continues.
    pub async fn update_archive(&mut self) -> anyhow::Result<()> {
        let (certificates, orders) = (self.data.certificates.clone(), self.data.chain.get_orders());
        let mut data = self.operator.read_retained(certificates, orders).await?;
        let retained_rounds = BTreeSet::from_iter(data.announcements.keys().copied());
        // Copies of one announcement differ in their signatures.
        data.announcements.append(&mut self.data.announcements);
        // An archived announcement did not count while an earlier certificate or order was missing.
        for round in self.archived_round + 1..=data.certificates.len() as u64 {
            if !data.announcements.contains_key(&round) {
                let prefix = format_key_prefix(ANNOUNCEMENTS, round);
                data.add_announcements(self.archive.read_statements(&prefix).await?);
            }
        }
        (self.data, self.failures) = (data, Vec::new());

        let (data, archive) = (&self.data, &mut self.archive);
        let mut copier = DataCopier {
            source: ClusterSource::new(self.operator.get_session()),
            data,
            archive,
            failures: &mut self.failures,
            write_failure_count: 0,
        };
        for state in list_restored_models(data) {
            for blob in state.list_blobs() {
                copier.copy_object(DataObject::Blob(blob), true).await;
            }
        }
        let new_certificates = &data.certificates[self.archived_round as usize..];
        let earlier = (self.incomplete_rounds.range(..=self.archived_round))
            .map(|&round| &data.certificates[round as usize - 1]);
        // An object that the store keeps refusing must not delay the later rounds.
        let rounds = Vec::from_iter(
            new_certificates
                .iter()
                .chain(earlier)
                .map(|it| &it.statement),
        );
        let mut incomplete_rounds = BTreeSet::new();
        for &certificate in &rounds {
            let is_retained = retained_rounds.contains(&certificate.round);
            if !copier.copy_round(certificate, is_retained).await {
                incomplete_rounds.insert(certificate.round);
            }
        }

        let changes = data.committees.get_changes_after(0).iter();
        let changes =
            changes.map(|it| encode_statement(COMMITTEES, it.statement.version.into(), it));
        write_statements(archive, changes).await?;
        let announcements = rounds
            .iter()
            .filter_map(|it| data.announcements.get(&it.round));
        let announcements =
            announcements.map(|it| encode_statement(ANNOUNCEMENTS, it.statement.round, it));
        write_statements(archive, announcements).await?;
        let orders = data.chain.get_orders().iter().zip(0..);
        write_statements(
            archive,
            orders.map(|(it, index)| encode_statement(ORDERS, index, it)),
        )
        .await?;
        let certificates = new_certificates.iter();
        let certificates =
            certificates.map(|it| encode_statement(CERTIFICATES, it.statement.round, it));
        write_statements(archive, certificates).await?;
        self.archived_round = data.certificates.len() as u64;
        self.incomplete_rounds = incomplete_rounds;
        Ok(())
    }
}

/// Writes the orders after the first `order_count` as they arrive. It runs beside an update, so that no download delays a revocation.
pub async fn follow_orders(
    operator: &Operator,
    location: &str,
    mut order_count: usize,
) -> Infallible {
    let (task, mut head) = (operator.get_session().get_consortium().get_task_id(), None);
    loop {
        tokio::time::sleep(ORDER_POLL_INTERVAL).await;
        let write_orders = async {
            if operator.get_chain_head().await? != head {
                let chain = operator.get_ordered_state().await?.chain;
                let store = Store::open(location, &task.to_string())?;
                for (order, index) in chain.get_orders().iter().zip(0..).skip(order_count) {
                    let (key, bytes) = encode_statement(ORDERS, index, order);
                    store.create_object(&key, bytes).await?;
                    order_count += 1;
                }
                head = Some(chain.get_head());
            }
            anyhow::Ok(())
        };
        if let Err(error) = write_orders.await {
            tracing::debug!("cannot archive the latest orders during an update: {error:#}");
        }
    }
}

struct DataCopier<'a> {
    source: ClusterSource<'a>,
    data: &'a RetainedData,
    archive: &'a mut Archive,
    failures: &'a mut Vec<String>,
    /// The writes that have failed since one has succeeded.
    write_failure_count: usize,
}

impl DataCopier<'_> {
    /// Returns whether the archive then has all of the round.
    async fn copy_round(&mut self, certificate: &Certificate, is_retained: bool) -> bool {
        let publication = certificate.get_publication();
        let mut is_complete =
            publication.is_none() || self.data.announcements.contains_key(&certificate.round);
        // A checkpoint is retained without its audit data.
        let is_due =
            is_retained && publication.is_some_and(|it| self.data.is_stored(it.participants));
        for object in list_round_objects(self.data, certificate) {
            is_complete &= self.copy_object(object, is_due).await;
        }
        is_complete
    }

    /// Returns whether the archive then has `object`.
    async fn copy_object(&mut self, object: DataObject, is_due: bool) -> bool {
        let is_listed = matches!(object, DataObject::Blob(blob) if self.data.is_stored(blob));
        if self.archive.has_object(object) || !(is_due || is_listed) {
            return self.archive.has_object(object);
        }
        if self.write_failure_count >= MAX_WRITE_FAILURE_COUNT {
            return false;
        }
        let key = object.get_key();
        let result = match self.download_object(object).await {
            Ok(bytes) => {
                let result = self.archive.store.create_object(&key, bytes).await;
                self.write_failure_count =
                    result.as_ref().map_or(self.write_failure_count + 1, |()| 0);
                result
            }
            Err(error) => Err(error),
        };
        match result {
            Ok(()) => _ = self.archive.keys.insert(key),
            Err(error) => self.failures.push(format!("{key}: {error:#}")),
        }
        self.archive.has_object(object)
    }

    async fn download_object(&mut self, object: DataObject) -> anyhow::Result<Bytes> {
        let (source, data) = (&mut self.source, self.data);
        let round = match object {
            DataObject::Blob(blob) => return source.read_blob(data, blob, true).await,
            DataObject::Proofs(round) => round,
        };
        let publication = data.certificates[round as usize - 1]
            .statement
            .get_publication();
        let blob = publication.context("the round is aborted")?.participants;
        let participants = source.read_blob(data, blob, true).await?;
        let announcement = &data.announcements[&round].statement;
        let proofs = source
            .read_proofs(data, announcement, &participants)
            .await?;
        Ok(encode_proofs(&proofs))
    }
}

async fn write_statements(
    Archive { store, keys, .. }: &mut Archive,
    statements: impl Iterator<Item = (String, Bytes)>,
) -> anyhow::Result<()> {
    let new = statements.filter(|(key, _)| !keys.contains(key));
    let writes = stream::iter(new)
        .map(async |(key, bytes)| store.create_object(&key, bytes).await.map(|()| key));
    let written: Vec<_> = writes
        .buffered(CONCURRENT_REQUEST_COUNT)
        .try_collect()
        .await?;
    keys.extend(written);
    Ok(())
}
