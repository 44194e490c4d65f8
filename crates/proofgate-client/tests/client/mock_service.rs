//! The state that the scripted coordinators share. It aggregates and signs like a real cluster.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use ed25519_dalek::{Signer, SigningKey};
use proofgate_core::{
    state::{Operation, Order, Phase},
    *,
};
use proofgate_model::{
    Model, OptimizerKind, OptimizerState, PlanInputs, TrainingSettings, UpdateProfile,
    evaluate_aggregate, take_server_step,
};
use proofgate_proof::{Aggregate, MaskSum, MaskedSum, RoundContext, SecretKey, unmask};
use proofgate_proto::bank::{CurrentRound, RoundInfo};
use proofgate_transport::Endpoint;

pub const COORDINATE_BOUND: u16 = 1_000;
pub const L2_BOUND: u64 = 4_000;

pub fn get_operator_key() -> SigningKey {
    SigningKey::from_bytes(&[1; 32])
}

pub struct Entry {
    pub participant: Participant,
    pub body: Option<Bytes>,
}

pub struct Service {
    pub committees: CommitteeChain,
    pub signing_keys: BTreeMap<CoordinatorId, SigningKey>,
    pub announcements: Vec<Arc<Endorsed<Announcement>>>,
    pub certificates: Vec<Arc<Endorsed<Certificate>>>,
    pub entries: BTreeMap<(u64, BankId), Entry>,
    pub blobs: BTreeMap<BlobRef, Bytes>,
    pub model: Model,
    pub optimizer_state: OptimizerState,
    pub optimizer: OptimizerKind,
    pub training: TrainingSettings,
    profile: UpdateProfile,
    pub orders: Vec<Arc<Signed<Order>>>,
    pub operation_ids: Vec<Digest>,
    pub order_times: std::collections::BTreeSet<u64>,
    /// This many of the first nodes are reported to be down while a round is pending.
    pub down_count: usize,
    chain_head: Digest,
    subset_keys: Vec<SecretKey>,
}

impl Service {
    pub fn new(
        consortium: &Consortium,
        signing_keys: BTreeMap<CoordinatorId, SigningKey>,
        dimension: usize,
    ) -> Self {
        Self {
            committees: CommitteeChain::new(consortium),
            signing_keys,
            announcements: Vec::new(),
            certificates: Vec::new(),
            entries: BTreeMap::new(),
            blobs: BTreeMap::new(),
            model: Model::from_flat(&vec![0.0; dimension]).unwrap(),
            optimizer_state: OptimizerState::default(),
            optimizer: OptimizerKind::FedAvg,
            training: TrainingSettings::from_integer_bounds(COORDINATE_BOUND, L2_BOUND),
            profile: UpdateProfile::EMPTY,
            orders: Vec::new(),
            chain_head: consortium.get_charter().unwrap().compute_digest(),
            operation_ids: Vec::new(),
            order_times: Default::default(),
            down_count: 0,
            subset_keys: (0..3).map(|_| SecretKey::generate()).collect(),
        }
    }

    /// Signs `statement` with a majority of the latest committee.
    pub fn endorse<T: Statement>(&self, statement: T) -> Endorsed<T> {
        let digest = statement.compute_digest();
        let signers = self.committees.get_latest().members.iter().take(2);
        let signatures = signers
            .map(|member| (member.id, self.signing_keys[&member.id].sign(&digest.0)))
            .collect();
        Endorsed {
            statement,
            signatures,
        }
    }

    pub fn store_blob(&mut self, bytes: impl Into<Bytes>) -> BlobRef {
        let bytes = bytes.into();
        let blob = BlobRef::compute(&bytes);
        self.blobs.insert(blob, bytes);
        blob
    }

    fn store_state(&mut self) -> ModelState {
        let (model, optimizer_state) = (
            self.model.as_bytes().clone(),
            self.optimizer_state.as_bytes().clone(),
        );
        ModelState {
            model: self.store_blob(model),
            optimizer_state: self.store_blob(optimizer_state),
            profile: self.profile,
        }
    }

    /// Appends the order of operator 1 for `operation` to the chain.
    pub fn push_order(&mut self, operation: Operation) {
        let order = Order {
            cluster_id: self.committees.get_latest().cluster_id,
            id: Digest(rand::random()),
            previous: self.chain_head,
            unix_time_s: 0,
            approvals: None,
            operation,
            signed_operation: None,
        };
        self.chain_head = order.compute_digest();
        let operator = Principal::new(Role::Operator, 1);
        (self.orders).push(Signed::sign(order, operator, &get_operator_key()).into());
    }

    pub fn open_round(&mut self) {
        let settings = TrainingSettings {
            optimizer: self.optimizer,
            ..self.training.clone()
        };
        self.push_order(Operation::Configure(RoundSettings {
            min_participants: Some(1),
            duration: std::time::Duration::from_secs(1),
            training: settings.clone(),
            ..RoundSettings::default()
        }));
        let announcement = Announcement {
            cluster_id: self.committees.get_latest().cluster_id,
            round: self.announcements.len() as u64 + 1,
            previous_certificate: self
                .certificates
                .last()
                .map(|last| last.statement.compute_digest())
                .unwrap_or_default(),
            base: self.store_state(),
            plan: settings
                .resolve_round(&PlanInputs {
                    profile: self.profile,
                    ..PlanInputs::new(self.model.get_dimension())
                })
                .unwrap(),
            duration_ms: 1_000,
            bank_count: 10,
            min_participants: 1,
            operator_chain: Some(self.chain_head),
            subset_keys: self
                .subset_keys
                .iter()
                .map(|key| PublicKey(key.get_public_key()))
                .collect(),
        };
        self.announcements
            .push(Arc::new(self.endorse(announcement)));
    }

    pub fn find_refusal(&self, header: &Header) -> Option<Refusal> {
        let (round, received) = (header.round, header.commitment);
        let Some(entry) = self.entries.get(&(round, header.bank)) else {
            return (round <= self.certificates.len() as u64).then_some(Refusal::Late { round });
        };
        let expected = entry.participant.header.statement.commitment;
        (expected != received).then_some(Refusal::CommitmentConflict { expected, received })
    }

    pub fn get_context(&self) -> RoundContext {
        self.announcements
            .last()
            .unwrap()
            .statement
            .to_context()
            .unwrap()
    }

    /// Publishes the current round with every stored body.
    pub fn publish_round(&mut self) {
        let context = self.get_context();
        let parameters = &context.parameters;
        let (mut masked_sum, mut mask_sums) = (
            MaskedSum::new(parameters),
            vec![MaskSum::new(parameters); 3],
        );
        let mut participants = Participants(Vec::new());
        for ((_, bank), entry) in self
            .entries
            .iter()
            .filter(|((round, _), _)| *round == context.round)
        {
            let body = entry
                .participant
                .header
                .statement
                .open_body(parameters, entry.body.as_ref().unwrap())
                .unwrap();
            masked_sum.add(body.masked_update).unwrap();
            for (subset, sum) in mask_sums.iter_mut().enumerate() {
                sum.add(
                    &context,
                    bank.0,
                    subset,
                    body.commitment,
                    &self.subset_keys[subset],
                )
                .unwrap();
            }
            participants.0.push(entry.participant.clone());
        }
        let aggregate: Aggregate = unmask(parameters, &masked_sum, &mask_sums).unwrap();
        let (plan, participant_count) = (
            &self.announcements.last().unwrap().statement.plan,
            participants.0.len() as u32,
        );
        let next = take_server_step(
            &self.model,
            &self.optimizer_state,
            plan,
            aggregate.get_values(),
            participant_count,
        )
        .unwrap();
        (self.model, self.optimizer_state) = (next.model, next.optimizer_state);
        let evaluation = evaluate_aggregate(
            plan,
            &self.profile,
            0,
            aggregate.get_values(),
            participant_count,
            self.training
                .resolve_rise_limit(self.announcements.len() as u64, 1, false),
        )
        .unwrap();
        self.profile = evaluation.profile;
        let publication = Publication {
            participant_count,
            accepted_root: participants.compute_root(),
            participants: self.store_blob(participants.encode()),
            aggregate: self.store_blob(aggregate.encode()),
            report: evaluation.report.map(Box::new),
            compact_step: next
                .compact_step
                .map(|step| self.store_blob(step.as_bytes().to_vec())),
        };
        self.certify(RoundResult::Published(publication));
    }

    pub fn abort_round(&mut self) {
        self.certify(RoundResult::Aborted(AbortReason::TooFewParticipants {
            accepted: 0,
            required: 1,
        }));
    }

    fn certify(&mut self, result: RoundResult) {
        let state = self.store_state();
        let announcement = &self.announcements.last().unwrap().statement;
        let Announcement {
            cluster_id,
            round,
            previous_certificate,
            ..
        } = *announcement;
        let certificate = Certificate {
            cluster_id,
            round,
            previous_certificate,
            announcement: announcement.compute_digest(),
            state,
            result,
        };
        self.certificates.push(Arc::new(self.endorse(certificate)));
    }

    pub fn create_receipt(&self, round: u64, acceptance: Acceptance) -> Receipt {
        let (cluster_id, root) = (
            self.committees.get_latest().cluster_id,
            AcceptanceTree::build([acceptance]).get_root(),
        );
        let batch = self.endorse(AcceptanceBatch {
            cluster_id,
            round,
            index: 0,
            leaf_count: 1,
            root,
        });
        Receipt {
            acceptance,
            batch,
            leaf_index: 0,
            path: Vec::new(),
        }
    }

    /// Replaces the coordinator at `index` with `member`, from the next round on.
    pub fn replace_coordinator(&mut self, index: usize, member: Member) {
        let mut next = self.committees.get_latest().clone();
        next.members[index] = member;
        (next.version, next.first_round) = (next.version + 1, self.announcements.len() as u64 + 1);
        self.committees.extend(self.endorse(next)).unwrap();
    }

    pub fn list_endpoints(&self) -> Vec<Endpoint> {
        self.committees
            .get_latest()
            .members
            .iter()
            .map(proofgate_proto::get_endpoint)
            .collect()
    }

    pub fn get_round_info(&self, committee_version: u32) -> RoundInfo {
        let current = self.announcements.get(self.certificates.len()).cloned();
        RoundInfo {
            is_task_finished: false,
            committee_changes: self
                .committees
                .get_changes_after(committee_version)
                .to_vec(),
            current: current.map(|announcement| CurrentRound {
                min_upload_rate: 500_000,
                silence_timeout_ms: 1_000,
                upload_limit_ms: 150_000,
                waited_ms: None,
                announcement,
                phase: Phase::Open,
                remaining_ms: 0,
                extension_ms: 0,
                is_on_roster: true,
            }),
            latest_certificate: self.certificates.last().cloned(),
            sources: self.list_endpoints(),
            upload_targets: self.list_endpoints(),
        }
    }
}
