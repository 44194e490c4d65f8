//! Omits from a view the tasks that have not changed since the receiver's last one, so that idle and finished tasks do
//! not lengthen a heartbeat's answer.

use std::collections::BTreeMap;

use proofgate_core::{TaskId, protobuf::Message};

use crate::{
    schema,
    view::{TaskView, View},
};

/// After this many bytes of changes, a node asks for all tasks again. A lying leader can thus not fill its memory.
const MAX_MERGED_BYTES: usize = 16 << 20;

/// The revision at which each task's view has last changed, in one leader's term.
pub(crate) struct TaskRevisions {
    /// It is random, so that no revision of another term is taken for one of this.
    first: u64,
    latest: u64,
    /// The views have no `remaining_ms`, which changes with every tick.
    tasks: BTreeMap<TaskId, (u64, TaskView)>,
}

impl Default for TaskRevisions {
    fn default() -> Self {
        let first = rand::random_range(1..u64::MAX / 2);
        Self {
            first,
            latest: first,
            tasks: BTreeMap::new(),
        }
    }
}

impl TaskRevisions {
    /// Removes from `view` the tasks that a node with `known_revision` has. No task is ever missing from a later view.
    pub fn omit_known_tasks(&mut self, view: &mut View, known_revision: u64) {
        let is_known = (self.first..=self.latest).contains(&known_revision);
        view.tasks.retain(|&id, task| {
            let remaining_ms = std::mem::replace(&mut task.remaining_ms, u64::MAX);
            if self.tasks.get(&id).is_none_or(|(_, latest)| latest != task) {
                self.latest += 1;
                self.tasks.insert(id, (self.latest, task.clone()));
            }
            task.remaining_ms = remaining_ms;
            let is_omitted = is_known && self.tasks[&id].0 <= known_revision;
            if is_omitted && remaining_ms != u64::MAX {
                view.omitted_remaining_ms.push((id, remaining_ms));
            }
            !is_omitted
        });
        (view.task_revision, view.omits_tasks) = (self.latest, is_known);
    }
}

impl View {
    /// Adds the omitted tasks from `previous`, whose `task_revision` the heartbeat has named.
    pub(crate) fn restore_omitted_tasks(&mut self, previous: &Self) {
        if !std::mem::take(&mut self.omits_tasks) {
            return;
        }
        let count_bytes =
            |task| size_of::<(TaskId, TaskView)>() + schema::TaskView::encode_value(task).len();
        self.merged_bytes =
            previous.merged_bytes + self.tasks.values().map(count_bytes).sum::<usize>();
        if self.merged_bytes > MAX_MERGED_BYTES {
            self.task_revision = 0;
        }
        // The heartbeat has then asked for all tasks.
        if previous.task_revision == 0 {
            return;
        }
        let remaining_ms = BTreeMap::from_iter(std::mem::take(&mut self.omitted_remaining_ms));
        for (&id, task) in &previous.tasks {
            self.tasks.entry(id).or_insert_with(|| TaskView {
                remaining_ms: remaining_ms.get(&id).copied().unwrap_or(u64::MAX),
                ..task.clone()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use proofgate_core::Digest;

    use super::*;

    fn get_id(index: u8) -> TaskId {
        TaskId::from_cluster_id(Digest([index; 32]))
    }

    fn create_view(indexes: impl Iterator<Item = u8>, name: &str) -> View {
        let task = TaskView {
            name: name.into(),
            ..View::default().get_task(get_id(0)).clone()
        };
        View {
            tasks: indexes.map(|it| (get_id(it), task.clone())).collect(),
            ..View::default()
        }
    }

    /// Sends `view` to the node that has `known`, and returns the number of tasks in the message.
    fn send_view(revisions: &mut TaskRevisions, view: &View, known: &mut View) -> usize {
        let mut sent = view.clone();
        revisions.omit_known_tasks(&mut sent, known.task_revision);
        let bytes = schema::View::encode_value(&sent);
        let mut received: View = schema::View::decode_value(bytes.into()).unwrap();
        received.restore_omitted_tasks(known);
        assert_eq!(received.tasks, view.tasks);
        *known = received;
        sent.tasks.len()
    }

    #[test]
    fn answer_lists_only_the_tasks_that_have_changed_for_its_receiver() {
        let (mut revisions, mut view) = (TaskRevisions::default(), create_view(0..200, "wire"));
        let (mut first, mut second) = (View::default(), View::default());
        assert_eq!(send_view(&mut revisions, &view, &mut first), 200);
        assert_eq!(send_view(&mut revisions, &view, &mut second), 200);
        view.tasks.get_mut(&get_id(1)).unwrap().certified_count = 1;
        assert_eq!(send_view(&mut revisions, &view, &mut first), 1);
        view.tasks.get_mut(&get_id(2)).unwrap().remaining_ms = 500;
        assert_eq!(send_view(&mut revisions, &view, &mut first), 0);
        view.tasks.extend(create_view(200..201, "card").tasks);
        assert_eq!(send_view(&mut revisions, &view, &mut second), 2);
        let next_term = &mut TaskRevisions::default();
        assert_eq!(send_view(next_term, &view, &mut second), 201);
    }

    #[test]
    fn lying_leader_cannot_accumulate_tasks() {
        let (mut known, name) = (View::default(), "x".repeat(MAX_MERGED_BYTES / 4));
        for index in 0..20 {
            let mut view = View {
                task_revision: 1,
                omits_tasks: true,
                ..create_view(index..index + 1, &name)
            };
            view.restore_omitted_tasks(&known);
            known = view;
            assert!(known.tasks.len() <= 4);
        }
    }
}
