//! What an operator's key may read and order.

use std::{collections::BTreeSet, fmt, str::FromStr};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{Digest, NamedTask, ParseIdError, SiteId, encoding};

/// The task of a request or an order that names none.
pub const DEFAULT_TASK_NAME: &str = "default";

/// The role of an operator's key. Each role includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperatorRole {
    /// Downloads models and their certificates.
    Reader,
    /// Reads the status, the orders and the audit data.
    Auditor,
    /// Pauses, resumes and aborts rounds, and registers and drains the nodes of its site.
    Operator,
    /// Proposes and approves every other order.
    Admin,
}

impl OperatorRole {
    /// Every role, from the least privileged on.
    pub const ALL: [Self; 4] = [Self::Reader, Self::Auditor, Self::Operator, Self::Admin];
}

impl fmt::Display for OperatorRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Reader => "reader",
            Self::Auditor => "auditor",
            Self::Operator => "operator",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for OperatorRole {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let role = Self::ALL.into_iter().find(|role| role.to_string() == text);
        role.ok_or_else(|| ParseIdError::new("reader, auditor, operator or admin", text))
    }
}

/// The permissions of an operator's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The role.
    pub role: OperatorRole,
    /// The organization that holds the key. An eviction of the site revokes the key. An admin without a site counts
    /// toward no approval threshold above 1.
    pub site: Option<SiteId>,
    /// The names of the tasks that a reader or an auditor may read; `None` is every task. Every bank reads the order
    /// with a grant, so that has the [`NamedTask::compute_alias`] of each further task, unless it is of release 0.5.
    pub tasks: Option<BTreeSet<String>>,
}

impl Grant {
    /// Returns the grant of an admin of `site`.
    pub fn create_admin(site: Option<SiteId>) -> Self {
        Self {
            role: OperatorRole::Admin,
            site,
            tasks: None,
        }
    }

    /// Returns this grant with the name of each of `tasks` in place of its alias.
    pub fn resolve_aliases<'a>(mut self, tasks: impl Iterator<Item = &'a NamedTask>) -> Self {
        if let Some(names) = &mut self.tasks {
            for task in tasks {
                if names.remove(&task.compute_alias()) {
                    names.insert(task.name.clone());
                }
            }
        }
        self
    }

    /// Returns this grant with the alias of each of `tasks` in place of its name.
    pub fn replace_names<'a>(mut self, tasks: impl Iterator<Item = &'a NamedTask>) -> Self {
        if let Some(names) = &mut self.tasks {
            for task in tasks {
                if names.remove(&task.name) {
                    names.insert(task.compute_alias());
                }
            }
        }
        self
    }

    /// Returns whether the key may read the task `name`, once its aliases are resolved.
    pub fn covers_task(&self, name: &str) -> bool {
        self.tasks.as_ref().is_none_or(|tasks| tasks.contains(name))
    }
}

impl NamedTask {
    /// Returns what stands for this task in a [`Grant`]. It is no valid name, and only who knows the id can recognize it.
    pub fn compute_alias(&self) -> String {
        let digest = Digest::compute(&encoding::encode(&("proofgate/task-alias/v1", self.id)));
        format!("#{digest:.32}")
    }
}

impl fmt::Display for Grant {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.role)?;
        if let Some(site) = self.site {
            write!(formatter, " of site {site}")?;
        }
        match &self.tasks {
            Some(tasks) => write!(formatter, " for the tasks {:?}", tasks.iter().format(", ")),
            None => Ok(()),
        }
    }
}
