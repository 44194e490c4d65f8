//! Applies committed entries to the cluster state, which lives in memory and is restored from the
//! snapshot and the log.

use std::{io, sync::Arc};

use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder, StoredMembership,
    storage::{EntryResponder, RaftStateMachine},
    type_config::alias::StoredMembershipOf,
};
use proofgate_core::{Consortium, state::ClusterState, v1, v1::Upgrade};

use super::{
    AppliedState, CommandBatch, LogId, RaftTypes, SnapshotMeta,
    open_error::OpenError,
    signatures::memoize_signatures,
    snapshot::{SnapshotStore, StoredState},
    types::Snapshot,
};
use crate::{failpoint, node::run_blocking};

pub(crate) struct StateMachine {
    pub(super) applied: Arc<AppliedState>,
    meta: SnapshotMeta,
    snapshots: SnapshotStore,
    consortium: Consortium,
    /// The state under the rules of version 1, from its first command until the first command of
    /// this release. Meanwhile, `applied` holds its conversion.
    v1_state: Option<v1::ClusterState>,
}

impl StateMachine {
    pub(super) fn open(
        snapshots: SnapshotStore,
        consortium: &Consortium,
    ) -> Result<Self, OpenError> {
        let stored = snapshots.load()?;
        Ok(Self::new(snapshots, consortium, stored))
    }

    pub(super) fn new(
        snapshots: SnapshotStore,
        consortium: &Consortium,
        stored: Option<(SnapshotMeta, StoredState)>,
    ) -> Self {
        let mut state_machine = Self {
            applied: Arc::new(AppliedState::new(ClusterState::new(consortium), 0)),
            meta: SnapshotMeta::default(),
            snapshots,
            consortium: consortium.clone(),
            v1_state: None,
        };
        if let Some((meta, state)) = stored {
            state_machine.restore(meta, state);
        }
        state_machine
    }

    fn restore(&mut self, meta: SnapshotMeta, state: StoredState) {
        self.meta = meta;
        match state {
            StoredState::Current(state) => {
                self.v1_state = None;
                self.applied.replace(get_index(&self.meta), state);
            }
            StoredState::V1(state) => {
                self.v1_state = Some(state);
                self.publish_v1_state();
            }
        }
    }

    /// Advances the applied index alone. Under version 1, it advances with the conversion.
    fn skip_entry(&self) {
        if self.v1_state.is_none() {
            self.applied.update(get_index(&self.meta), false, |_, _| {});
        }
    }

    fn publish_v1_state(&self) {
        if let Some(state) = &self.v1_state {
            self.applied
                .replace(get_index(&self.meta), state.clone().upgrade());
        }
    }

    /// Version-1 commands are valid only at the start of a log whose consortium was founded in
    /// version 1. Anywhere else they would bypass the checks of evidence.
    fn apply_v1_commands(&mut self, commands: Vec<v1::Command>) {
        let is_initial = || *self.applied.read() == ClusterState::new(&self.consortium);
        if self.v1_state.is_none()
            && self.consortium.get_founding_charter().is_none()
            && is_initial()
        {
            self.v1_state = Some(v1::ClusterState::new(&self.consortium));
        }
        match &mut self.v1_state {
            Some(state) => commands
                .into_iter()
                .for_each(|command| state.apply(command)),
            None => tracing::error!("ignoring version-1 commands that follow the upgrade"),
        }
    }

    pub(super) fn get_meta(&self) -> &SnapshotMeta {
        &self.meta
    }
}

fn get_index(meta: &SnapshotMeta) -> u64 {
    meta.last_log_id.map_or(0, |log_id| log_id.index)
}

impl RaftStateMachine<RaftTypes> for StateMachine {
    type SnapshotData = Arc<StoredState>;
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
            let (applied, commands) = match &entry.payload {
                EntryPayload::Normal(CommandBatch::Current(commands)) => {
                    (Some(self.applied.clone()), &commands[..])
                }
                EntryPayload::Normal(CommandBatch::Task(task, commands)) => {
                    (self.applied.find_task(*task), &commands[..])
                }
                _ => (None, &[][..]),
            };
            if let Some(applied) = &applied {
                if (commands.iter())
                    .any(|it| matches!(it, proofgate_core::state::Command::Endorse { .. }))
                {
                    failpoint::wait_while_armed("apply_signatures").await;
                }
                memoize_signatures(applied, commands).await;
                self.publish_v1_state();
                self.v1_state = None;
            }
            self.meta.last_log_id = Some(entry.log_id);
            let index = entry.log_id.index;
            match (entry.payload, &mut self.v1_state) {
                (
                    EntryPayload::Normal(
                        CommandBatch::Current(commands) | CommandBatch::Task(_, commands),
                    ),
                    _,
                ) => {
                    let membership = self.meta.last_membership.membership();
                    let leader = membership.get_node(&entry.log_id.leader_id.node_id);
                    match applied {
                        Some(applied) => applied.apply_commands(
                            index,
                            leader.map(|disk| disk.get_id()),
                            commands,
                        ),
                        // Only a lying leader names a task that does not exist.
                        None => self.skip_entry(),
                    }
                }
                (EntryPayload::Normal(CommandBatch::V1(commands)), _) => {
                    self.apply_v1_commands(commands);
                    self.skip_entry();
                }
                (EntryPayload::Blank, Some(state)) => state.begin_term(),
                (EntryPayload::Blank, None) => self
                    .applied
                    .update(index, false, |state, _| state.begin_term()),
                (EntryPayload::Membership(membership), v1_state) => {
                    failpoint::trigger(match membership.get_joint_config().len() {
                        1 => "apply_voters",
                        _ => "apply_joint_voters",
                    });
                    let owners = super::types::list_voter_owners(&membership);
                    let voters = owners.map(|disk| disk.get_id()).collect();
                    self.meta.last_membership =
                        StoredMembership::new(Some(entry.log_id), membership);
                    if v1_state.is_none() {
                        self.applied
                            .update(index, false, |state, _| state.retire_leavers(&voters));
                    }
                }
            }
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        self.publish_v1_state();
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        SnapshotBuilder {
            meta: self.meta.clone(),
            state: Arc::new(match &self.v1_state {
                Some(state) => StoredState::V1(state.clone()),
                None => StoredState::Current(self.applied.read().clone()),
            }),
            snapshots: self.snapshots.clone(),
        }
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        state: Arc<StoredState>,
    ) -> io::Result<()> {
        let (snapshots, stored_meta) = (self.snapshots.clone(), meta.clone());
        let applied = self.applied.clone();
        let state = run_blocking(move || {
            let mut state = Arc::unwrap_or_clone(state);
            // The file must have the merged announcements too, or a restart would delete their blobs.
            if let StoredState::Current(state) = &mut state {
                state.merge_announcements(&applied.read());
            }
            snapshots.write(&stored_meta, &state).map(|()| state)
        });
        self.restore(meta.clone(), state.await?);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshots = self.snapshots.clone();
        match run_blocking(move || snapshots.load()).await {
            // The file was damaged after start-up. The state in memory is intact and at least as recent.
            Err(error) => {
                tracing::error!(%error, "cannot read the snapshot; taking a new one");
                self.get_snapshot_builder()
                    .await
                    .build_snapshot()
                    .await
                    .map(Some)
            }
            Ok(stored) => Ok(stored.map(|(meta, state)| Snapshot {
                meta,
                snapshot: Arc::new(state),
            })),
        }
    }
}

pub(crate) struct SnapshotBuilder {
    meta: SnapshotMeta,
    state: Arc<StoredState>,
    snapshots: SnapshotStore,
}

impl RaftSnapshotBuilder<RaftTypes> for SnapshotBuilder {
    type SnapshotData = Arc<StoredState>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (meta, state, snapshots) = (
            self.meta.clone(),
            self.state.clone(),
            self.snapshots.clone(),
        );
        run_blocking(move || {
            snapshots.write(&meta, &state).map(|()| Snapshot {
                meta,
                snapshot: state,
            })
        })
        .await
    }
}

pub(super) type Raft = openraft::Raft<RaftTypes, StateMachine>;
