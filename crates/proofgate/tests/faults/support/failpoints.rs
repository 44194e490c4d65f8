//! Arms the failpoints of running nodes. A scope is [`ANY_NODE`], a role such as `ingest`, or one node.

use std::{fmt::Display, fs, path::PathBuf};

use proofgate_core::Principal;

use super::{Cluster, wait_for};

pub const ANY_NODE: &str = "any";

impl Cluster {
    fn get_failpoint_path(&self, scope: impl Display, name: &str) -> PathBuf {
        self.nodes
            .get_directory()
            .get_path()
            .join(format!("failpoints/{scope}/{name}"))
    }

    pub(super) fn enable_failpoints(&self, node: Principal) {
        let scopes = [&node.to_string(), node.role.as_str(), ANY_NODE];
        let directories = scopes.map(|scope| self.get_failpoint_path(scope, ""));
        directories.iter().try_for_each(fs::create_dir_all).unwrap();
        let path_list = std::env::join_paths(directories).unwrap();
        self.nodes
            .set_environment(node, "PROOFGATE_FAILPOINTS", path_list.to_str());
    }

    pub fn arm_failpoint(&self, scope: impl Display, name: &str, action: &str) {
        let path = self.get_failpoint_path(scope, name);
        fs::write(path.with_extension("new"), action).unwrap();
        fs::rename(path.with_extension("new"), path).unwrap();
    }

    pub fn disarm_failpoint(&self, scope: impl Display, name: &str) {
        fs::remove_file(self.get_failpoint_path(scope, name)).unwrap();
    }

    pub fn has_fired(&self, scope: impl Display, name: &str) -> bool {
        self.get_failpoint_path(scope, name)
            .with_extension("fired")
            .exists()
    }

    pub fn count_hung_threads(&self, scope: impl Display, name: &str) -> u64 {
        let path = self.get_failpoint_path(scope, name).with_extension("hung");
        fs::metadata(path).unwrap().len()
    }

    /// Waits until the failpoint has fired, and returns the id of the process in which it did.
    pub async fn wait_for_failpoint(&self, scope: impl Display, name: &str) -> u32 {
        let path = self.get_failpoint_path(scope, name).with_extension("fired");
        wait_for(name, async || fs::read_to_string(&path).ok()?.parse().ok()).await
    }

    /// Runs checked rounds until the failpoint fires. A step may miss a node in a round, because
    /// placement is random and a majority does not wait for the others.
    pub async fn run_rounds_until_fired(&self, scope: impl Display, name: &str) {
        const MAX_ROUND_COUNT: usize = 30;
        for _ in 0..MAX_ROUND_COUNT {
            self.run_round().await;
            if self.has_fired(&scope, name) {
                return;
            }
        }
        panic!("failpoint {name} of {scope} did not fire in {MAX_ROUND_COUNT} rounds");
    }

    /// Has each node write every body to its disk. Call it before the nodes start.
    pub fn spill_all_bodies(&self) {
        self.arm_failpoint(ANY_NODE, "body_memory", "fail");
    }

    /// Stops round time.
    pub fn hold_clock(&self) {
        self.arm_failpoint(ANY_NODE, "tick", "fail");
    }

    /// Lets round time run to the deadline and through the body window.
    pub fn release_clock(&self) {
        self.disarm_failpoint(ANY_NODE, "tick");
    }
}
