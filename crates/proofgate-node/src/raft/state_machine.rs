//! Applies committed entries to the cluster state, which lives in memory and is restored from the
//! snapshot and the log.

use std::{io, sync::Arc};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder, StoredMembership,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::StoredMembershipOf,
};
use proofgate_core::{Consortium, state::ClusterState};

use super::{
    AppliedState, LogId, OpenError, RaftTypes, Snapshot, SnapshotMeta,
    snapshot::{SnapshotStore, decode_snapshot, encode_snapshot},
};
use crate::node::run_blocking;

pub(crate) struct StateMachine {
    pub(super) applied: Arc<AppliedState>,
    meta: SnapshotMeta,
    snapshots: SnapshotStore,
}

impl StateMachine {
    pub(super) fn open(
        snapshots: SnapshotStore,
        consortium: &Consortium,
    ) -> Result<Self, OpenError> {
        let (meta, state) = snapshots
            .load()?
            .unwrap_or_else(|| (SnapshotMeta::default(), ClusterState::new(consortium)));
        Ok(Self {
            applied: Arc::new(AppliedState::new(state, get_index(&meta))),
            meta,
            snapshots,
        })
    }

    pub(super) fn get_last_applied(&self) -> Option<LogId> {
        self.meta.last_log_id
    }
}

fn get_index(meta: &SnapshotMeta) -> u64 {
    meta.last_log_id.map_or(0, |log_id| log_id.index)
}

impl RaftStateMachine<RaftTypes> for StateMachine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogId>, StoredMembershipOf<RaftTypes>)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S: Stream<Item = io::Result<EntryResponder<RaftTypes>>> + Unpin + Send>(
        &mut self,
        mut entries: S,
    ) -> io::Result<()> {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.meta.last_log_id = Some(entry.log_id);
            let (applied, index) = (&self.applied, entry.log_id.index);
            match entry.payload {
                EntryPayload::Blank => applied.update(index, false, |state, _| state.begin_term()),
                EntryPayload::Normal(batch) => applied.apply_commands(index, batch.0),
                EntryPayload::Membership(membership) => {
                    self.meta.last_membership =
                        StoredMembership::new(Some(entry.log_id), membership);
                    applied.update(index, false, |_, _| {});
                }
            }
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        SnapshotBuilder {
            meta: self.meta.clone(),
            state: Arc::new(self.applied.read().clone()),
            snapshots: self.snapshots.clone(),
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, bytes: Bytes) -> io::Result<()> {
        let (snapshots, stored_meta) = (self.snapshots.clone(), meta.clone());
        let state = run_blocking(move || {
            let (_, state) = decode_snapshot(&bytes).map_err(io::Error::other)?;
            snapshots.write(&stored_meta, &bytes).map(|()| state)
        });
        self.applied.replace(get_index(meta), state.await?);
        self.meta = meta.clone();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshots = self.snapshots.clone();
        match run_blocking(move || snapshots.read()).await {
            // The file was damaged after start-up. The state in memory is intact and at least as recent.
            Err(error) => {
                tracing::error!(%error, "cannot read the snapshot; taking a new one");
                self.get_snapshot_builder()
                    .await
                    .build_snapshot()
                    .await
                    .map(Some)
            }
            snapshot => snapshot,
        }
    }
}

pub(crate) struct SnapshotBuilder {
    meta: SnapshotMeta,
    state: Arc<ClusterState>,
    snapshots: SnapshotStore,
}

impl RaftSnapshotBuilder<RaftTypes> for SnapshotBuilder {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (meta, state, snapshots) = (
            self.meta.clone(),
            self.state.clone(),
            self.snapshots.clone(),
        );
        run_blocking(move || {
            let snapshot = encode_snapshot(&meta, &state);
            snapshots
                .write(&meta, &snapshot)
                .map(|()| Snapshot { meta, snapshot })
        })
        .await
    }
}
