//! Finds a task by its name.

use proofgate_core::{DEFAULT_TASK_NAME, NamedTask};
use proofgate_proto::bank::{ListTasks, TaskList, TaskPhase, TaskSummary};
use tokio::time::timeout;

use crate::{Error, Session, failover::Schedule, revocation::is_denial, run_blocking, storage};

impl Session {
    /// Returns a session of the task `name`, which may be `"default"`. It shares the connections of this one, and has
    /// its own subdirectory of the state directory. A task that this key may not read is [`Error::UnknownTask`].
    pub async fn select_task(&self, name: &str) -> Result<Self, Error> {
        let cluster = self.get_cluster();
        if name == DEFAULT_TASK_NAME {
            return Ok(cluster.clone());
        }
        NamedTask::check_name(name).map_err(|error| Error::NotFound(error.to_string()))?;
        let to_task = |id| {
            let name = name.to_owned();
            cluster.to_task(NamedTask { id, name })
        };
        let saved_id = storage::read_task_id(cluster.get_directory(), name)
            .inspect_err(|error| tracing::warn!(%error, "cannot read the cached id of the task"))
            .unwrap_or_default();
        let find = Box::pin(cluster.find_task(name));
        let summary = match saved_id {
            None => find.await?,
            // The stored outcomes need no majority, and a revoked bank must obtain those of its submissions.
            Some(id) => match timeout(Schedule::BULK.hedge_delay, find).await {
                Ok(Err(error)) if is_denial(&error) => return to_task(id),
                Ok(Err(Error::Timeout { .. })) | Err(_) => return to_task(id),
                Ok(result) => result?,
            },
        };
        if saved_id != Some(summary.id) {
            let (directory, name) = (cluster.get_directory().to_owned(), name.to_owned());
            let save = move || storage::save_task_id(&directory, &name, summary.id);
            if let Err(error) = run_blocking(save).await {
                tracing::warn!(%error, "cannot save the id of the task");
            }
        }
        let session = to_task(summary.id)?;
        // Nobody vouches for these, and each is verified.
        _ = session.learn_committees(&summary.committee_changes);
        Ok(session)
    }

    /// Lists the tasks that this key may read: the default one, and then the others by name. A majority agrees on the
    /// names, the ids and the phases.
    pub async fn list_tasks(&self) -> Result<Vec<TaskSummary>, Error> {
        self.get_cluster().read_tasks(None).await
    }

    pub(crate) async fn find_task(&self, name: &str) -> Result<TaskSummary, Error> {
        let tasks = self.read_tasks(Some(name.to_owned())).await?;
        (tasks.into_iter().next()).ok_or_else(|| Error::UnknownTask {
            name: name.to_owned(),
            caller: self.get_identity().get_principal(),
        })
    }

    async fn read_tasks(&self, name: Option<String>) -> Result<Vec<TaskSummary>, Error> {
        fn summarize(task: &TaskSummary) -> impl PartialEq {
            (task.id, &task.name, task.phase)
        }
        let is_equal = |first: &TaskList, second: &TaskList| {
            (first.tasks.iter().map(summarize)).eq(second.tasks.iter().map(summarize))
        };
        let get_version = || self.get_committees().get_latest().version;
        loop {
            let (version, name) = (get_version(), name.clone());
            let lists = self.collect_agreeing(
                ListTasks { name },
                Schedule::IMMEDIATE,
                |_, list| (self.0.chain.lock()).extend_committees(&list.committee_changes),
                is_equal,
            );
            let mut lists = lists.await?;
            // The answers are a majority of the committee that was called.
            if get_version() == version {
                self.save_chain_or_warn().await;
                return Ok(lists.swap_remove(0).tasks);
            }
        }
    }

    /// Fails with [`Error::TaskFinished`] if a majority says that the last round of this session's task has ended.
    pub(crate) async fn check_unfinished(&self) -> Result<(), Error> {
        match self.get_task_name() {
            Some(name)
                if self.get_cluster().find_task(&name).await?.phase == TaskPhase::Finished =>
            {
                Err(Error::TaskFinished(name))
            }
            _ => Ok(()),
        }
    }
}
