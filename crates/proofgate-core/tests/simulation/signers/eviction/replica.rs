//! One honest coordinator's data directory and process, around the real [`Responder`].

use proofgate_core::{eviction::*, state::*, *};

use super::super::{node::Node, oracle::Oracle};

pub struct Replica {
    pub consortium: Consortium,
    /// The state of its log, which is also the one that it saves when it suspends itself.
    pub state: ClusterState,
    pub is_suspended: bool,
    pub restart: Option<Restart>,
    /// The epochs whose first disk it has created. The write counters survive a lost disk.
    founded_epochs: Vec<u32>,
}

impl Replica {
    pub fn new(consortium: &Consortium, state: ClusterState) -> Self {
        Self {
            consortium: consortium.clone(),
            state,
            is_suspended: false,
            restart: None,
            founded_epochs: Vec::new(),
        }
    }

    fn run_responder<T>(&self, node: &Node, decide: impl FnOnce(Responder) -> T) -> T {
        decide(Responder {
            consortium: &self.consortium,
            state: &self.state,
            record: &node.signer.summarize_record(),
            restart_epoch: (self.restart.as_ref()).map_or(0, |it| it.order.statement.epoch),
            is_suspended: self.is_suspended,
        })
    }

    pub fn lose_disk(&mut self, node: &mut Node) {
        (self.state, self.restart) = (ClusterState::new(&self.consortium), None);
        self.is_suspended = false;
        node.blobs.clear();
        node.begin_refill();
        self.restart_process(node);
    }

    /// Does what a coordinator does at its start.
    pub fn restart_process(&mut self, node: &mut Node) {
        node.crash();
        self.is_suspended &= self.run_responder(node, |it| it.stays_suspended());
        let Some(restart) = self.restart.as_ref().filter(|_| !self.is_suspended) else {
            return;
        };
        let RestartOrder { epoch, voters, .. } = &restart.order.statement;
        if voters.contains(&node.id) && !self.founded_epochs.contains(epoch) {
            self.founded_epochs.push(*epoch);
            self.state = ClusterState::decode(restart.state.clone()).unwrap();
        } else if self.state.get_epoch() < *epoch {
            self.state = ClusterState::new(&self.consortium);
        }
    }

    /// Returns whether it still accepts the messages of the evicted leader.
    pub fn follows_old_leader(&self) -> bool {
        !self.is_suspended && self.restart.is_none()
    }

    /// Returns `None` where the operator gets an error or no answer. With `is_interrupted`, the process
    /// crashes after the first durable write.
    pub fn handle_request(
        &mut self,
        (node, oracle): (&mut Node, &mut Oracle),
        request: &Request,
        is_interrupted: bool,
    ) -> Option<Response> {
        let response = match request {
            &Request::ReadTranscript { with_receipts } => {
                let read = |blob| node.blobs.get(&blob).cloned();
                Response::State(
                    self.run_responder(node, |it| it.describe_state(with_receipts, read)),
                )
            }
            &Request::LimitSeals(round) => Response::Progress(node.signer.limit_seals(Some(round))),
            Request::Freeze(eviction, transcript, approvals) => {
                let checked = self.run_responder(node, |it| {
                    it.check_freeze(eviction, transcript, approvals.as_ref())
                });
                (checked.expect("eviction_completes: the freeze is refused")).then_some(())?;
                let report = node.freeze(&eviction.statement.to_task(self.consortium.task))?;
                if !self.is_suspended {
                    self.is_suspended = !is_interrupted;
                    self.restart_process(node);
                    return None;
                }
                Response::Report(report)
            }
            Request::Resolve(resolution) => Response::Settlement(node.resolve(resolution, oracle)?),
            Request::SignReceipts(certificate, changes) => {
                oracle.count_event("receipts signed in an eviction");
                Response::Receipts(node.signer.sign_receipts(certificate, changes).unwrap())
            }
            Request::SignAnnouncement(announcement, certificate, changes) => {
                oracle.count_event("announcement signed in an eviction");
                let signed = (node.signer).sign_ended_announcement(
                    *announcement.clone(),
                    certificate,
                    changes,
                );
                Response::Announcement(signed.unwrap())
            }
            Request::InstallRestart(restart) => {
                let checked = self.run_responder(node, |it| it.check_restart(restart));
                if checked.expect("eviction_completes: the restart is refused") {
                    self.restart = Some(restart.clone());
                    self.restart_process(node);
                    return None;
                }
                Response::Installed
            }
        };
        if is_interrupted {
            self.restart_process(node);
        }
        (!is_interrupted).then_some(response)
    }
}
