//! Every backup of a random history restores its state, or names a gap and fails. `PROOFGATE_SEED` selects the history.

use std::{collections::BTreeSet, fs, process::Stdio, time::Duration};

use futures::future::try_join_all;
use proofgate_core::{Role, RoundSettings};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    approvals::{create_operator, format_addition},
    archive::{Follower, UPDATE},
    export::{EXPORT_OVER_GAP, VERIFY},
    restores::{describe_task, format_audit, format_restore, start_empty_cluster},
    support::{
        DIMENSION, TIMEOUT, assert_contains,
        cluster::{TestCluster, create_long_settings},
        command::Shell,
        wait_until, write_model,
    },
    task_faults::create_task,
    tasks::select_task,
};

const STEP_COUNT: u32 = 30;

struct History {
    cluster: TestCluster,
    shell: Shell,
    rng: StdRng,
    follower: Option<Follower>,
    /// The names of the tasks, and of the finished ones.
    tasks: Vec<String>,
    finished: BTreeSet<String>,
    readers: Vec<u32>,
}

impl History {
    async fn train_rounds(&mut self, task: &str, count: u32) {
        let operator = self.cluster.operator.select_task(task).await.unwrap();
        let roster = operator.get_administration().await.unwrap().roster;
        let mut banks = self.cluster.open_banks();
        banks.retain(|bank| roster.banks.contains_key(&bank.get_id()));
        let banks = select_task(&banks, task).await;
        (self.cluster).run_operator(&format!("resume --rounds {count} --task {task}"));
        for _ in 0..count {
            let update =
                &Vec::from_iter((0..DIMENSION).map(|_| self.rng.random_range(-20..20_i16)));
            let rounds = banks.iter().map(async |bank| {
                let round = bank.await_next_round().await?;
                bank.submit(&round, update.clone()).await?;
                bank.await_round_end(&round).await
            });
            let ends = tokio::time::timeout(TIMEOUT, try_join_all(rounds));
            ends.await.unwrap().unwrap();
        }
    }

    /// Gives a random order that concerns `task` or the cluster.
    async fn give_order(&mut self, task: &str, step: u32) {
        let (cluster, rng) = (&self.cluster, &mut self.rng);
        let operator = cluster.operator.select_task(task).await.unwrap();
        let ordered = operator.get_ordered_state().await.unwrap();
        let rounds = operator.list_restorable_rounds().await.unwrap();
        let (name, is_running) = (rng.random_range(0..2), !self.finished.contains(task));
        let command = match (rng.random_range(0..12), rounds.choose(rng)) {
            (0 | 1, Some(round)) => format!("promote {round} --tag tag-{name}"),
            (2, Some(round)) if is_running => format!("rollback {round}"),
            (3, _) if is_running => {
                let path = self.shell.directory.join("new.safetensors");
                write_model(&path, &[step as f32; DIMENSION]);
                "load-model new.safetensors".into()
            }
            (4, _) => {
                let (count, has_proofs) = (rng.random_range(1..5), rng.random_bool(0.5));
                let changes = format!("retained_rounds = {count}\nretain_proofs = {has_proofs}");
                self.shell.write_file("change.toml", changes);
                "configure change.toml".into()
            }
            (5, _) if ordered.chain.find_sizes().is_some() => "remove-sizes".into(),
            (5, _) => {
                let banks = ordered.roster.banks.keys();
                let sizes = banks.map(|bank| format!("{bank},{}\n", rng.random_range(1..9_000)));
                self.shell.write_file("sizes.csv", String::from_iter(sizes));
                "set-sizes sizes.csv".into()
            }
            (6, _) => format!("checkpoints --keep {}", rng.random_range(0..9)),
            (7, _) if task != "default" && self.finished.insert(task.into()) => {
                return drop(cluster.run_operator(&format!("task finish {task}")));
            }
            // Banks 3 and 5 are in no further task.
            (7 | 8, _) if ordered.roster.banks.len() > 3 => {
                let bank = if ordered.roster.banks.len() == 5 {
                    5
                } else {
                    3
                };
                return drop(cluster.run_operator(&format!("revoke bank-{bank}")));
            }
            (9, _) => {
                let command = match self.readers.pop_if(|_| rng.random_bool(0.5)) {
                    Some(id) => format!("revoke operator-{id}"),
                    None => {
                        self.readers.push(step + 2);
                        format_addition(&create_operator(cluster, step + 2), "--role reader")
                    }
                };
                return drop(cluster.run_operator(&command));
            }
            _ if (ordered.chain.derive_attachments().settings)
                .contains_key(&format!("key{name}")) =>
            {
                format!("attach --remove key{name}")
            }
            _ => format!("attach --set key{name}={step}"),
        };
        println!("{command} --task {task}");
        cluster.run_operator(&format!("{command} --task {task}"));
    }

    async fn take_step(&mut self, step: u32) {
        let task = self.tasks.choose(&mut self.rng).unwrap().clone();
        let action = self.rng.random_range(0..14);
        println!("step {step}: action {action} in {task}");
        match action {
            0..3 if !self.finished.contains(&task) => {
                let count = self.rng.random_range(1..5);
                self.train_rounds(&task, count).await
            }
            3 if self.tasks.len() < 4 => {
                self.tasks.push(format!("task-{step}"));
                create_task(&self.cluster, &format!("task-{step}")).await;
            }
            4 => {
                let nodes = self.cluster.list_nodes(Role::Coordinator);
                let node = *nodes.choose(&mut self.rng).unwrap();
                self.cluster.restart_node(node).unwrap();
                (self
                    .cluster
                    .wait_for_every_status("it is ready", |it| it.is_ready))
                .await;
            }
            5 => {
                self.follower = match self.follower.take() {
                    Some(_) => None,
                    None => Some(Follower::start(&self.shell)),
                }
            }
            6 => {
                let mut command =
                    (self.shell).build_command("exec proofgate operator export --output export");
                let mut export = command
                    .stdout(Stdio::null())
                    .stderr(Stdio::null())
                    .spawn()
                    .unwrap();
                tokio::time::sleep(Duration::from_millis(self.rng.random_range(0..400))).await;
                export.kill().unwrap();
                export.wait().unwrap();
                self.shell.run_script(VERIFY);
            }
            _ => self.give_order(&task, step).await,
        }
    }

    /// Copies the archive to `damaged`, and deletes or truncates a random object. Nothing can show that the latest
    /// statement of a kind is deleted.
    fn damage_archive(&mut self) {
        let listing = self
            .shell
            .run_script("cp -r archive damaged; ls -d damaged/*/*");
        let directory = *Vec::from_iter(listing.lines())
            .choose(&mut self.rng)
            .unwrap();
        let names = self.shell.run_script(&format!("ls {directory}"));
        let names = Vec::from_iter(names.lines());
        let Some(name) = names.choose(&mut self.rng) else {
            return;
        };
        let is_deleted = self.rng.random_bool(0.5) && Some(name) != names.last();
        let command = if is_deleted {
            "rm"
        } else {
            "truncate --size=-1"
        };
        println!("{command} {directory}/{name}");
        self.shell
            .run_script(&format!("{command} {directory}/{name}"));
    }
}

async fn describe_tasks(cluster: &TestCluster) -> Vec<String> {
    let mut descriptions = Vec::new();
    for task in cluster.operator.get_session().list_tasks().await.unwrap() {
        descriptions.push(task.name.clone() + &describe_task(cluster, &task.name).await);
    }
    descriptions
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_backup_of_a_random_history_restores_it_or_names_a_gap() {
    let seed = std::env::var("PROOFGATE_SEED").map_or(1, |seed| seed.parse().unwrap());
    let settings = RoundSettings {
        early_close: true,
        ..create_long_settings()
    };
    let cluster = TestCluster::start_minimal(settings).await;
    let shell = cluster.operator_shell.with_variable("ARCHIVE", "archive");
    let follower = Some(Follower::start(&shell));
    for node in cluster.list_nodes(Role::Coordinator) {
        let path = cluster.get_directory().get_node(node).get_data_path();
        let is_known = async || fs::exists(path.join("held-rounds/followers")).unwrap();
        wait_until("the follower is known", is_known).await;
    }
    shell.run_script(EXPORT_OVER_GAP);
    let mut history = History {
        cluster,
        shell,
        rng: StdRng::seed_from_u64(seed),
        follower,
        tasks: vec!["default".into()],
        finished: BTreeSet::new(),
        readers: Vec::new(),
    };
    let [long_step, earlier_step] = [(); 2].map(|()| history.rng.random_range(0..STEP_COUNT));
    for step in 0..STEP_COUNT {
        history.take_step(step).await;
        if step == long_step {
            history.train_rounds("default", 101).await;
        }
        if step == earlier_step {
            history.cluster.run_operator("export --output earlier");
        }
    }
    history.follower = None;
    history
        .shell
        .run_script(&format!("{UPDATE}; {EXPORT_OVER_GAP}"));
    history.damage_archive();
    let History {
        cluster,
        shell,
        mut rng,
        ..
    } = history;
    let expected = describe_tasks(&cluster).await;
    cluster.kill_nodes();

    for command in [
        "verify-archive archive",
        "salvage --archive archive --output archived",
        "salvage ../nodes --output salvaged",
    ] {
        shell.run_script(&format_audit(command));
    }
    let mut backups = vec!["export", "archived", "salvaged"];
    let salvage = format_audit("salvage --archive damaged --output repaired");
    let output = shell.build_command(&salvage).output().unwrap();
    match output.status.success() {
        true => backups.push("repaired"),
        false => assert_contains(&String::from_utf8_lossy(&output.stderr), "It lacks:\n- "),
    }
    for name in backups {
        shell.run_script(&format_audit(&format!("verify-export {name}")));
        let restored = start_empty_cluster().await;
        if rng.random_bool(0.5) {
            restored.run_operator(&format_restore(&cluster, "earlier"));
        }
        restored.run_operator(&format_restore(&cluster, name));
        assert_eq!(
            describe_tasks(&restored).await,
            expected,
            "{name}, seed {seed}"
        );
    }
}
