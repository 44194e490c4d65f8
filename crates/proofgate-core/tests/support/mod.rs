//! Deterministic identities, commands and cached proofs.

#![allow(dead_code, reason = "each test binary uses a part of this module")]

pub mod cluster;
pub mod driver;
pub mod folds;
pub mod proofs;

use std::{collections::BTreeMap, sync::RwLock, time::Duration};

use ed25519_dalek::{Signature, Signer as _, SigningKey};
use proofgate_core::{signer::*, state::*, *};
use proofgate_model::TrainingSettings;
use proofgate_proof::SecretKey;

pub const DIMENSION: usize = 8;
pub const COORDINATE_BOUND: u16 = 7;
pub const OPERATOR: Principal = Principal::new(Role::Operator, 1);

pub const fn get_verifier(id: u32) -> Principal {
    Principal::new(Role::Verifier, id)
}

pub const fn get_ingest(id: u32) -> Principal {
    Principal::new(Role::Ingest, id)
}

/// Results that all seeds share. Curve arithmetic is most of a simulation's time.
struct Memo<T>(RwLock<BTreeMap<Digest, T>>);

impl<T: Clone> Memo<T> {
    const fn new() -> Self {
        Self(RwLock::new(BTreeMap::new()))
    }

    fn get_or_compute(&self, key: Digest, compute: impl FnOnce() -> T) -> T {
        let known = self.0.read().unwrap().get(&key).cloned();
        known.unwrap_or_else(|| {
            let value = compute();
            self.0.write().unwrap().entry(key).or_insert(value).clone()
        })
    }
}

/// Derives the key of `principal` after `rotation_count` rotations.
pub fn derive_key(principal: impl Into<Principal>, rotation_count: u32) -> SigningKey {
    static KEYS: Memo<SigningKey> = Memo::new();
    let seed = compute_hash(&(principal.into(), rotation_count));
    KEYS.get_or_compute(seed, || SigningKey::from_bytes(&seed.0))
}

pub fn get_public_key(key: &SigningKey) -> PublicKey {
    PublicKey(key.verifying_key().to_bytes())
}

pub fn compute_hash(value: &impl serde::Serialize) -> Digest {
    Digest::compute(&encoding::encode(value))
}

pub fn create_blob(label: &impl serde::Serialize) -> BlobRef {
    BlobRef::compute(&encoding::encode(label))
}

fn derive_wrapping_key(id: CoordinatorId) -> SecretKey {
    SecretKey::from_bytes(&compute_hash(&("wrapping key", id)).0)
}

pub fn create_signer(id: CoordinatorId, consortium: &Consortium, record: Record) -> Signer {
    let keys = SignerKeys {
        id,
        signing_key: derive_key(id, 0),
        wrapping_key: derive_wrapping_key(id),
    };
    Signer::new(keys, consortium, record)
}

pub fn create_member(id: u32) -> Member {
    static MEMBERS: Memo<Member> = Memo::new();
    MEMBERS.get_or_compute(compute_hash(&id), || Member {
        id: CoordinatorId(id),
        address: format!("coordinator-{id}.invalid:7000"),
        signing_key: get_public_key(&derive_key(CoordinatorId(id), 0)),
        wrapping_key: PublicKey(derive_wrapping_key(CoordinatorId(id)).get_public_key()),
    })
}

pub fn create_consortium(coordinator_count: u32) -> Consortium {
    let coordinators = (1..=coordinator_count).map(create_member).collect();
    let operators = vec![create_operator_key(OPERATOR.id)];
    Consortium::new(Digest([7; 32]), coordinators, operators, 1)
}

pub fn create_operator_key(id: u32) -> OperatorKey {
    let key = get_public_key(&derive_key(Principal::new(Role::Operator, id), 0));
    OperatorKey { id, key }
}

fn sign_digest(signer: Principal, digest: Digest) -> Signature {
    static SIGNATURES: Memo<Signature> = Memo::new();
    let sign = || derive_key(signer, 0).sign(&digest.0);
    SIGNATURES.get_or_compute(compute_hash(&(signer, digest)), sign)
}

pub fn sign_as<T: Statement>(signer: impl Into<Principal>, statement: T) -> Signed<T> {
    let signer = signer.into();
    Signed {
        signature: sign_digest(signer, statement.compute_digest()),
        statement,
        signer,
    }
}

pub fn create_registration(node: Principal, site: u32) -> (Principal, Registration) {
    let (key, site) = (get_public_key(&derive_key(node, 0)), SiteId(site));
    (node, Registration { key, site })
}

/// Registers ingest nodes and verifiers `0..8`, each at a site of its own.
pub fn create_registrations() -> Operation {
    let nodes = (0..8).flat_map(|id| [get_ingest(id), get_verifier(id)]);
    Operation::Register(
        nodes
            .zip(100..)
            .map(|(node, site)| create_registration(node, site))
            .collect(),
    )
}

pub fn create_settings() -> RoundSettings {
    RoundSettings {
        duration: Duration::from_secs(3),
        recovery_window: Duration::from_secs(1),
        min_participants: Some(2),
        retained_rounds: 2,
        training: TrainingSettings::from_integer_bounds(COORDINATE_BOUND, 20),
        ..RoundSettings::default()
    }
}

/// Returns the model after `round`. The model hash has two values, so that proofs can be cached;
/// the hash of the optimizer state covers `content`.
pub fn create_model_state(round: u64, content: &impl serde::Serialize) -> ModelState {
    ModelState {
        model: create_blob(&(round % 2)),
        optimizer_state: create_blob(content),
        profile: Default::default(),
    }
}

pub fn create_enrollment(banks: impl IntoIterator<Item = u32>) -> Operation {
    let banks = banks.into_iter().map(BankId);
    Operation::Enroll(
        banks
            .map(|bank| (bank, get_public_key(&derive_key(bank, 0))))
            .collect(),
    )
}

/// Lists the operations that start a cluster with banks `0..bank_count`.
pub fn list_setup_operations(settings: RoundSettings, bank_count: u32) -> [Operation; 5] {
    [
        create_registrations(),
        Operation::Configure(settings),
        Operation::LoadModel {
            state: create_model_state(0, &0),
            dimension: DIMENSION as u64,
        },
        create_enrollment(0..bank_count),
        Operation::Resume { round_limit: None },
    ]
}

/// Returns the task `name` as the cluster of `state` would create it now.
pub fn create_task(state: &ClusterState, name: &str) -> NamedTask {
    NamedTask::new(name, &state.committees, [1; 16])
}

/// Lists the operations that create `task` and start it with banks `0..bank_count`.
pub fn list_task_operations(
    task: &NamedTask,
    settings: RoundSettings,
    bank_count: u32,
) -> [Operation; 5] {
    let mut operations = list_setup_operations(settings, bank_count);
    operations[0] = Operation::CreateTask;
    operations.map(|operation| operation.to_task(Some(task)))
}

/// Checks that what a member of each task gets of the chain gives that task's state, and shows no other further task.
pub fn check_public_views(consortium: &Consortium, state: &ClusterState) {
    for task in state.list_tasks() {
        let orders: Vec<std::sync::Arc<Signed<Order>>> =
            encoding::decode(&encoding::encode(&task.operator_chain.list_public_orders())).unwrap();
        let mut named = orders
            .iter()
            .filter_map(|it| it.statement.operation.split_task().0);
        assert!(
            named.all(|named| named.id == task.get_task()),
            "private_tasks"
        );
        let consortium = consortium.to_task(task.get_task());
        let ordered =
            OrderedState::replay(&consortium, &task.committees, &orders).expect("public_views");
        assert!(
            ordered.chain.get_head() == state.operator_chain.get_head()
                && ordered.settings == task.settings
                && ordered.roster.list_keys().eq(task.roster.list_keys()),
            "public_views"
        );
    }
}

pub fn create_order(state: &ClusterState, sequence_number: usize, operation: Operation) -> Order {
    Order {
        cluster_id: state.committees.get_latest().cluster_id,
        id: compute_hash(&sequence_number),
        previous: state.operator_chain.get_head(),
        unix_time_s: 0,
        approvals: None,
        operation,
        signed_operation: None,
    }
}

pub fn create_operate_command(
    state: &ClusterState,
    sequence_number: usize,
    operation: Operation,
) -> Command {
    // The command of release 0.3 refuses the default settings.
    let to_command = match operation {
        Operation::Configure(_) | Operation::Upgrade(_) | Operation::ForTask(_) => {
            Command::from_order
        }
        _ => Command::Operate,
    };
    to_command(sign_as(OPERATOR, create_order(state, sequence_number, operation)).into())
}

/// Returns the state that follows from the signed statements of `state` and an order to evict `evicted`.
pub fn evict_in_chain(state: &ClusterState, evicted: CoordinatorId) -> ClusterState {
    let mut transcript = state.to_transcript(true);
    let order = create_order(state, usize::MAX, Operation::Evict(evicted));
    transcript.orders.push(sign_as(OPERATOR, order).into());
    let founder_count = state.committees.get_for_round(0).members.len();
    ClusterState::restore(&create_consortium(founder_count as u32), &[&transcript])
}

/// Returns the offer of the first member of `subset`. Encryption is random, so offers are cached.
pub fn create_key_offer(state: &ClusterState, subset: u32) -> Command {
    static OFFERS: Memo<Signed<SubsetKey>> = Memo::new();
    let (committee, round) = (state.committees.get_latest(), state.get_next_round_number());
    let create_offer = || {
        let key = proofs::get_subset_key((subset + committee.version) as usize);
        let offerer = committee.list_subsets()[subset as usize][0].id;
        sign_as(
            offerer,
            SubsetKey::wrap(committee, round, subset, key).unwrap(),
        )
    };
    let cache_key = compute_hash(&(committee, round, subset));
    Command::OfferSubsetKey(OFFERS.get_or_compute(cache_key, create_offer))
}

/// Signs every statement of `state` that needs the signature of `coordinator`.
pub fn create_endorsement(state: &ClusterState, coordinator: CoordinatorId) -> Option<Command> {
    let unsigned =
        Some(state.list_unsigned(coordinator)).filter(|unsigned| !unsigned.is_empty())?;
    let sign = |subject| sign_digest(coordinator.into(), state.find_digest(subject).unwrap());
    let signatures = unsigned
        .into_iter()
        .map(|subject| (subject, sign(subject)))
        .collect();
    Some(Command::Endorse {
        coordinator,
        signatures,
    })
}

pub fn create_publication(
    announcement: &Announcement,
    participants: &Participants,
    aggregate: &[i32],
) -> Certificate {
    let publication = Publication {
        participant_count: participants.0.len() as u32,
        accepted_root: participants.compute_root(),
        participants: BlobRef::compute(&participants.encode()),
        aggregate: create_blob(&aggregate),
        report: None,
        compact_step: None,
    };
    let state = create_model_state(announcement.round, &(announcement.base, aggregate));
    announcement.to_certificate(state, RoundResult::Published(publication))
}

/// Returns the public record of the accepted submissions of a round that is not archived.
pub fn list_participants(ledger: &Ledger) -> Participants {
    let mut participants = Vec::from_iter(ledger.list_accepted(0).map(|attempt| Participant {
        header: attempt.header.clone(),
        commitment: ledger.get_commitment(attempt.id.bank).unwrap().clone(),
    }));
    participants.sort_by_key(|participant| participant.header.statement.bank);
    Participants(participants)
}

/// Returns the command that publishes `aggregate` with the signatures of `signers`.
pub fn create_publish_command(
    round: &Round,
    aggregate: &[i32],
    signers: impl IntoIterator<Item = CoordinatorId>,
) -> Command {
    let statement = create_publication(
        &round.announcement.statement,
        &list_participants(&round.ledger),
        aggregate,
    );
    let sign = |signer| (signer, sign_as(signer, statement.clone()).signature);
    let signatures = signers.into_iter().map(sign).collect();
    Command::Round(
        round.get_number(),
        RoundCommand::Publish(
            Endorsed {
                statement,
                signatures,
            }
            .into(),
        ),
    )
}

pub fn create_tick(elapsed_ms: u64) -> Tick {
    Tick {
        elapsed_ms,
        round_trip_ms: 0,
        extension_cause: None,
    }
}

/// Returns the statement in which `node` gives `report` on each of the bodies `ids` of `round`.
pub fn sign_body_reports(
    round: &Round,
    node: Principal,
    ids: &[SubmissionId],
    report: BodyReport,
) -> std::sync::Arc<Signed<BodyReports>> {
    let reports = BodyReports {
        announcement: round.announcement.statement.compute_digest(),
        incarnation: 0,
        reports: ids.iter().map(|&id| (id, report.clone())).collect(),
    };
    sign_as(node, reports).into()
}

/// Returns the command in which `node` reports on the body `id` of `round`.
pub fn create_body_report(
    round: &Round,
    node: Principal,
    id: SubmissionId,
    report: BodyReport,
) -> Command {
    let reports = vec![sign_body_reports(round, node, &[id], report)];
    Command::Batch(decision::SubmissionBatch::from_reports(
        round.get_number(),
        reports,
    ))
}

/// Returns `submission` with its header changed by `change` and signed again.
pub fn alter_header(
    submission: &Submission,
    key: &SigningKey,
    change: impl FnOnce(&mut Header),
) -> Submission {
    let mut header = submission.header.statement.clone();
    change(&mut header);
    Submission {
        header: BankSigned::sign(header, key).into(),
        ..submission.clone()
    }
}

/// Returns a submission whose commitment and header have the right form at any dimension. Its body is no proof.
pub fn create_unproven_submission(round: &Round, bank: BankId) -> Submission {
    let context = round.to_context();
    let mut commitment = vec![0; context.parameters.get_commitment_len() - 32];
    commitment.extend(Digest::compute(&[]).0);
    let update = proofgate_proof::ProvenUpdate {
        commitment,
        proof: Vec::new(),
        masked_update: Vec::new(),
    };
    Submission::sign(&context, bank, &update, &derive_key(bank, 0))
}

pub fn get_id(submission: &Submission) -> SubmissionId {
    submission.header.statement.compute_id()
}

pub fn create_ready_report(state: &ClusterState, newcomer: CoordinatorId) -> Command {
    let cluster_id = state.committees.get_latest().cluster_id;
    Command::ReportReady(sign_as(newcomer, Readiness { cluster_id }))
}

/// Returns the attestation of every member of the committee that `state` proposes.
pub fn create_attestations(state: &ClusterState) -> Vec<Signed<Attestation>> {
    let members = state
        .next_committee
        .iter()
        .flat_map(|next| &next.statement.members);
    let attest = |member: &Member| Some(sign_as(member.id, Attestation::from_state(state)?));
    members.filter_map(attest).collect()
}
