//! The body stores of all tasks on one node. They share its memory and its disk queue.

use std::{collections::BTreeMap, fs, io, sync::Arc};

use parking_lot::RwLock;
use proofgate_core::TaskId;
use proofgate_transport::Status;

use super::BodyStore;

/// The store of the default task, and one subdirectory of it for each other task.
pub struct TaskStores {
    root: Arc<BodyStore>,
    stores: RwLock<BTreeMap<TaskId, Arc<BodyStore>>>,
    /// Held while a store is created, since its directory can be locked only once.
    creation: parking_lot::Mutex<()>,
}

impl TaskStores {
    /// Opens the stores of the tasks that have a directory in `root`, the store of `default_task`.
    pub fn open(root: Arc<BodyStore>, default_task: TaskId) -> io::Result<Arc<Self>> {
        let mut stores = BTreeMap::from([(default_task, root.clone())]);
        for entry in fs::read_dir(&root.directory)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if let Ok(task) = name.parse() {
                stores.insert(task, root.open_subdirectory(&name)?);
            }
        }
        Ok(Arc::new(Self {
            root,
            stores: RwLock::new(stores),
            creation: Default::default(),
        }))
    }

    /// Returns the store of `task`, if this node has ever opened one of its rounds.
    pub fn find_store(&self, task: TaskId) -> Option<Arc<BodyStore>> {
        self.stores.read().get(&task).cloned()
    }

    /// Returns the store of `task`, and creates it if needed. The caller has verified an announcement of `task`.
    pub async fn open_store(self: &Arc<Self>, task: TaskId) -> Result<Arc<BodyStore>, Status> {
        if let Some(store) = self.find_store(task) {
            return Ok(store);
        }
        let (all, resources) = (self.clone(), &self.root.resources);
        let create = move || {
            let _turn = all.creation.lock();
            let open = || all.root.open_subdirectory(&task.to_string());
            let store = all.find_store(task).map_or_else(open, Ok)?;
            all.stores.write().insert(task, store.clone());
            Ok(store)
        };
        let created = resources.disk.run_write(create).await;
        created.map_err(|error| resources.report_disk_error(&error))
    }
}
