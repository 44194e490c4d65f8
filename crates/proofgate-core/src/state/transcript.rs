//! The signed statements of a state, and the state that follows from them alone.
//!
//! A lying leader can shape everything else: ledgers, round time, pending changes and padding. None of
//! it is in a [`Transcript`]. The size of a restored state is thus bounded by what operators and
//! majorities have signed, and [`ClusterState::restore`] cannot fail: it skips what does not verify.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use itertools::Itertools;
use rayon::prelude::*;

use super::{
    AttemptStatus, Batch, ClusterState, Ledger, Operation, OperationRecord, Order, OrderedState,
    Phase, Round, has_sealed_order, ledger::find_attempt_mut,
};
use crate::{
    Acceptance, AcceptanceBatch, AcceptanceTree, Announcement, BankSigned, Certificate, Committee,
    CommitteeChain, Consortium, Digest, Endorsed, Header, Participants, RoundSettings, Signed,
    Statement, TaskId,
};

/// Fewer batches than this are verified on the calling thread.
const MIN_PARALLEL_BATCH_COUNT: usize = 16;

/// Statements that an operator or a majority has signed. Each list may be partial.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Transcript {
    /// The changes of the committee.
    pub committee_changes: Vec<Endorsed<Committee>>,
    /// The certificates.
    pub certificates: Vec<Arc<Endorsed<Certificate>>>,
    /// The operators' chain, from its first order on.
    pub orders: Vec<Arc<Signed<Order>>>,
    /// The announcements of the current and the retained rounds.
    pub announcements: Vec<Arc<Endorsed<Announcement>>>,
    /// The receipts of those rounds.
    pub batches: Vec<ReceiptBatch>,
    /// The statements of the further tasks, without the orders.
    pub tasks: BTreeMap<TaskId, Transcript>,
}

impl Transcript {
    /// Returns the statements of `task`, where `None` is the default task.
    pub fn find_task(&self, task: Option<TaskId>) -> Option<&Self> {
        task.map_or(Some(self), |task| self.tasks.get(&task))
    }
}

/// A batch of acceptances, with the headers from which its leaves follow.
#[derive(Clone, Debug, PartialEq)]
pub struct ReceiptBatch {
    /// The batch.
    pub endorsed: Endorsed<AcceptanceBatch>,
    /// The header of each leaf, in order.
    pub headers: Vec<Arc<BankSigned<Header>>>,
}

impl ReceiptBatch {
    /// Returns the unsigned [`Certificate::to_acceptance_batch`] of a round with `participants`.
    pub fn from_participants(
        certificate: &Certificate,
        participants: Participants,
    ) -> Option<Self> {
        let headers = participants.0.into_iter().map(|entry| entry.header);
        Some(Self {
            endorsed: Endorsed::new(certificate.to_acceptance_batch()?),
            headers: headers.collect(),
        })
    }

    fn list_leaves(&self) -> impl Iterator<Item = Acceptance> {
        self.headers.iter().map(|header| Acceptance {
            bank: header.statement.bank,
            submission: header.statement.compute_digest(),
            commitment: header.statement.commitment,
        })
    }

    fn is_valid(&self, committees: &CommitteeChain) -> bool {
        let batch = &self.endorsed.statement;
        (committees.verify(&self.endorsed, batch.cluster_id, batch.round)).is_ok()
            && AcceptanceTree::build(self.list_leaves()).get_root() == batch.root
    }
}

impl ClusterState {
    /// Does the same as [`Self::to_transcript`], with the statements of every task.
    pub fn to_cluster_transcript(&self, with_receipts: bool) -> Transcript {
        let describe_task =
            |(&id, task): (&TaskId, &Self)| (id, task.to_transcript_without_orders(with_receipts));
        Transcript {
            tasks: self.tasks.iter().map(describe_task).collect(),
            ..self.to_transcript(with_receipts)
        }
    }

    /// Returns the signed statements of this state's own task, without the batches unless `with_receipts`.
    pub fn to_transcript(&self, with_receipts: bool) -> Transcript {
        Transcript {
            orders: self.operator_chain.get_orders().to_vec(),
            ..self.to_transcript_without_orders(with_receipts)
        }
    }

    fn to_transcript_without_orders(&self, with_receipts: bool) -> Transcript {
        let rounds = self.list_rounds().filter(|_| with_receipts);
        Transcript {
            committee_changes: self.committees.get_changes_after(0).to_vec(),
            certificates: self.certificates.clone(),
            orders: Vec::new(),
            announcements: self.list_announcements().cloned().collect(),
            batches: rounds.flat_map(list_receipt_batches).collect(),
            tasks: BTreeMap::new(),
        }
    }

    /// Returns the state that follows from `transcripts`. It has no round in progress, no pending
    /// change of the committee, and no outcome but receipts.
    pub fn restore(consortium: &Consortium, transcripts: &[&Transcript]) -> Self {
        let mut state =
            Self::restore_own_task(consortium, transcripts, |orders| !has_sealed_order(orders));
        let ids = Vec::from_iter(state.operator_chain.list_tasks().map(|task| task.id));
        state.restore_further_tasks(consortium, &ids, transcripts);
        state
    }

    /// Restores the further tasks with `ids` from `transcripts`, under the verified orders of this restored state.
    pub(crate) fn restore_further_tasks(
        &mut self,
        consortium: &Consortium,
        ids: &[TaskId],
        transcripts: &[&Transcript],
    ) {
        for &id in ids {
            let inherited = Transcript {
                committee_changes: self.committees.to_task(id).changes,
                ..Transcript::default()
            };
            let own = transcripts.iter().filter_map(|it| it.tasks.get(&id));
            let (transcripts, consortium) = (
                Vec::from_iter(own.chain([&inherited])),
                consortium.to_task(id),
            );
            let committees = restore_committees(&consortium, &transcripts);
            let mut settings = create_settings_map(&transcripts);
            let ordered_state = OrderedState::replay_verified(
                &consortium,
                &committees,
                (&self.derive_task_chain(id), usize::MAX),
                |it| record_settings(&mut settings, it),
            );
            let task = Self::restore_task(
                &consortium,
                committees,
                (ordered_state, settings),
                &transcripts,
            );
            self.tasks.insert(id, task);
        }
        self.share_exclusions();
        self.advance_tasks(&mut Default::default());
    }

    /// Does the same as [`Self::restore`] for the task of `consortium` alone, from a member's `transcripts`, in
    /// which the orders of other tasks may be sealed.
    pub fn restore_view(consortium: &Consortium, transcripts: &[&Transcript]) -> Self {
        Self::restore_own_task(consortium, transcripts, |_| true)
    }

    fn restore_own_task(
        consortium: &Consortium,
        transcripts: &[&Transcript],
        is_eligible: impl Fn(&[Arc<Signed<Order>>]) -> bool,
    ) -> Self {
        let committees = restore_committees(consortium, transcripts);
        let replayed = select_chain(consortium, &committees, transcripts, is_eligible);
        let mut state = Self::restore_task(consortium, committees, replayed, transcripts);
        let orders = state.operator_chain.get_orders().iter();
        state.operations =
            Vec::from_iter(orders.map(|order| OperationRecord::new(order, None).into()));
        state
    }

    fn restore_task(
        consortium: &Consortium,
        committees: CommitteeChain,
        (ordered_state, settings_by_head): (OrderedState, SettingsByHead),
        transcripts: &[&Transcript],
    ) -> Self {
        let mut state = Self {
            certificates: link_certificates(&committees, transcripts),
            committees,
            roster: Arc::new(ordered_state.roster),
            registry: Arc::new(ordered_state.registry),
            operator_chain: ordered_state.chain,
            settings: ordered_state.settings,
            ..Self::new(consortium)
        };
        state.restore_archive(transcripts, &settings_by_head);
        // No order names the dimension of a model that version 1 has loaded.
        let announced = (state.archive.back()).map(|round| &round.announcement.statement);
        let announced = announced.map(|last| (last.base, last.plan.dimension as u64));
        let certificates = state.certificates.iter().map(|signed| &signed.statement);
        state.model = (ordered_state.initial_model.or(announced)).map(|initial| {
            certificates.fold(initial, |(_, dimension), certificate| {
                certificate.to_model(dimension)
            })
        });
        state.round_limit =
            (ordered_state.round_limit).map(|limit| state.count_remaining_rounds(limit));
        state
    }

    /// Returns whether this state, which is restored from `transcripts`, may lack a confirmed order. That is one
    /// on another fork of the chain, whose holders are a majority with `unknown_count` further members.
    #[expect(
        clippy::indexing_slicing,
        reason = "`fork_index` is a position in both chains"
    )]
    pub(crate) fn may_lack_order(&self, transcripts: &[&Transcript], unknown_count: usize) -> bool {
        let orders = self.operator_chain.get_orders();
        let is_built_on = create_support_check(&self.committees, transcripts);
        // An earlier eviction has chosen among the forks before its order.
        let is_final = |order: &Arc<Signed<Order>>| {
            matches!(order.statement.operation, Operation::Evict(_)) || is_built_on(order)
        };
        let majority = self.committees.get_latest().get_majority();
        transcripts.iter().any(|transcript| {
            let mut pairs = transcript.orders.iter().zip(orders);
            let fork_index = pairs.position(|(held, kept)| held.signature != kept.signature);
            fork_index.is_some_and(|index| {
                let holder_count = count_holders(transcripts, index, &transcript.orders[index]);
                holder_count + unknown_count >= majority && !orders[index..].iter().any(is_final)
            })
        })
    }

    pub(super) fn list_announcements(&self) -> impl Iterator<Item = &Arc<Endorsed<Announcement>>> {
        let in_rounds = self.list_rounds().map(|round| &round.announcement);
        in_rounds.chain(&self.retained_announcements)
    }

    fn restore_archive(&mut self, transcripts: &[&Transcript], settings_by_head: &SettingsByHead) {
        let announcements = (transcripts.iter().flat_map(|it| &it.announcements))
            .filter(|announcement| self.is_certified_announcement(announcement))
            .sorted_by_key(|announcement| announcement.statement.round)
            .dedup_by(|first, second| first.statement.round == second.statement.round)
            .collect_vec();
        let batches = (transcripts.iter().flat_map(|it| &it.batches))
            .into_group_map_by(|batch| batch.endorsed.statement.round);
        let rounds = announcements.iter().rev().filter_map(|&announcement| {
            let settings = settings_by_head
                .get(&announcement.statement.operator_chain)?
                .as_ref()?;
            let batches = batches.get(&announcement.statement.round);
            self.restore_round(announcement, settings, batches.map_or(&[], Vec::as_slice))
        });
        let limit = self.derive_applied_retention(announcements.iter().copied());
        let rounds = Vec::from_iter(rounds.take(limit));
        self.archive = rounds.into_iter().rev().map(Arc::new).collect();
        let expired = (announcements.into_iter())
            .filter(|announcement| self.get_round(announcement.statement.round).is_err());
        self.retain_announcements(expired.cloned().collect(), limit);
    }

    /// Returns `None` for a published round if `batches` lack one of its receipts.
    fn restore_round(
        &self,
        announcement: &Arc<Endorsed<Announcement>>,
        (settings, bank_count): &(RoundSettings, u32),
        batches: &[&ReceiptBatch],
    ) -> Option<Round> {
        let statement = &announcement.statement;
        let certificate = Endorsed::clone(self.get_certificate(statement.round)?);
        let mut round = Round::open(
            statement.clone(),
            &statement.to_context().ok()?.parameters,
            self.committees.get_for_round(statement.round).clone(),
            settings.clone(),
            Vec::new(),
        );
        round.announcement = announcement.clone();
        let has_weights = statement.operator_chain.is_some() && *bank_count != statement.bank_count;
        round.bank_count = has_weights.then_some(*bank_count);
        round.phase = match certificate.statement.get_publication() {
            Some(_) => Phase::Published,
            None => Phase::Aborted,
        };
        let by_index = (batches.iter().copied())
            .into_group_map_by(|batch| batch.endorsed.statement.index)
            .into_iter()
            .sorted_by_key(|&(index, _)| index)
            .collect_vec();
        let valid = (by_index
            .into_par_iter()
            .with_min_len(MIN_PARALLEL_BATCH_COUNT))
        .filter_map(|(_, copies)| copies.into_iter().find(|it| it.is_valid(&self.committees)));
        let (whole, partial): (Vec<_>, Vec<_>) =
            valid.partition(|batch| batch.endorsed.statement.index == AcceptanceBatch::WHOLE_ROUND);
        let is_restored = [partial, whole].into_iter().any(|batches| {
            round.ledger = Ledger::from_batches(&batches);
            round.matches_result(&certificate.statement)
        });
        round.certificate = Some(certificate);
        is_restored.then_some(round)
    }

    /// Subtracts from `limit` the rounds that have opened since its order. A round whose announcement is
    /// not retained counts as one of them, so no more rounds open than the operator has allowed.
    fn count_remaining_rounds(&self, limit: u64) -> u64 {
        let orders = self.operator_chain.get_orders().iter().rev();
        let later = orders.take_while(|it| !it.statement.operation.opens_rounds());
        let heads = later.map(|order| order.statement.previous);
        let heads = BTreeSet::from_iter(heads.chain([self.operator_chain.get_head()]).map(Some));
        let earlier = (self.list_announcements().map(|signed| &signed.statement))
            .filter(|announcement| !heads.contains(&announcement.operator_chain));
        let last_earlier_round = earlier.map(|announcement| announcement.round).max();
        let later = self
            .certificates
            .iter()
            .skip(last_earlier_round.unwrap_or(0) as usize);
        let trained = later.filter(|signed| signed.statement.get_replacement().is_none());
        limit.saturating_sub(trained.count() as u64)
    }
}

fn list_receipt_batches(round: &Round) -> impl Iterator<Item = ReceiptBatch> {
    let ledger = &round.ledger;
    let signed = (ledger.batches.iter()).filter(|batch| round.is_endorsed(&batch.endorsed));
    signed.filter_map(|batch| {
        let find_header = |leaf: &Acceptance| Some(ledger.find_accepted(leaf.bank)?.header.clone());
        Some(ReceiptBatch {
            endorsed: batch.endorsed.clone(),
            headers: batch
                .leaves
                .iter()
                .map(find_header)
                .collect::<Option<_>>()?,
        })
    })
}

/// The settings and the number of banks of a round, by the head that its announcement names. Version 1 names none.
type SettingsByHead = BTreeMap<Option<Digest>, Option<(RoundSettings, u32)>>;

/// Returns an empty entry for each head that an announcement in `transcripts` names.
fn create_settings_map(transcripts: &[&Transcript]) -> SettingsByHead {
    let announcements = transcripts.iter().flat_map(|it| &it.announcements);
    (announcements.map(|signed| (signed.statement.operator_chain, None))).collect()
}

/// Fills the entries of `settings` for the head of `ordered_state`.
fn record_settings(settings: &mut SettingsByHead, ordered_state: &OrderedState) {
    let bank_count = ordered_state.roster.banks.len() as u32;
    for head in [None, Some(ordered_state.chain.get_head())] {
        if let Some(entry) = settings.get_mut(&head) {
            entry.get_or_insert_with(|| (ordered_state.settings.clone(), bank_count));
        }
    }
}

fn restore_committees(consortium: &Consortium, transcripts: &[&Transcript]) -> CommitteeChain {
    let changes = (transcripts
        .iter()
        .flat_map(|it| it.committee_changes.clone()))
    .sorted_by_key(|change| change.statement.version);
    CommitteeChain::new(consortium).with_changes(changes.as_slice())
}

/// Replays the valid chain that majority-signed statements have built on. Among those, it takes the one
/// that most transcripts follow at each fork: a confirmed order is held by a majority, so it wins against any
/// that the leader has shown to a minority only.
#[expect(clippy::expect_used, reason = "`chains` includes the empty one")]
fn select_chain(
    consortium: &Consortium,
    committees: &CommitteeChain,
    transcripts: &[&Transcript],
    is_eligible: impl Fn(&[Arc<Signed<Order>>]) -> bool,
) -> (OrderedState, SettingsByHead) {
    let is_built_on = create_support_check(committees, transcripts);
    let mut chains = Vec::from_iter(transcripts.iter().map(|it| it.orders.as_slice()));
    chains.retain(|orders| is_eligible(orders));
    chains.push(&[]);
    chains.sort_by_cached_key(|orders| {
        let orders_by_index = orders.iter().enumerate();
        let holder_counts =
            orders_by_index.map(|(index, it)| count_holders(transcripts, index, it));
        let built_on_count = orders.iter().filter(|order| is_built_on(order)).count();
        (built_on_count, Vec::from_iter(holder_counts))
    });
    let replay = |orders| {
        let mut settings = create_settings_map(transcripts);
        let record = |ordered_state: &OrderedState| record_settings(&mut settings, ordered_state);
        let ordered_state =
            OrderedState::replay_each(consortium, committees, orders, record).ok()?;
        Some((ordered_state, settings))
    };
    (chains.into_iter().rev().find_map(replay)).expect("an empty chain is valid")
}

fn count_holders(transcripts: &[&Transcript], index: usize, order: &Signed<Order>) -> usize {
    let held = transcripts.iter().filter_map(|it| it.orders.get(index));
    held.filter(|held| held.signature == order.signature)
        .count()
}

/// Returns a function that checks whether a majority-signed statement builds on an order.
fn create_support_check(
    committees: &CommitteeChain,
    transcripts: &[&Transcript],
) -> impl Fn(&Signed<Order>) -> bool {
    let mut heads = BTreeSet::new();
    let mut add_heads = |committees: &CommitteeChain, transcript: &Transcript| {
        let signed = (transcript.announcements.iter())
            .filter(|signed| committees.verify_announcement(signed).is_ok());
        heads.extend(signed.filter_map(|signed| signed.statement.operator_chain));
    };
    for transcript in transcripts {
        add_heads(committees, transcript);
        for (&id, task) in transcript.tasks.iter().take(crate::MAX_TASK_COUNT) {
            add_heads(
                &committees.to_task(id).with_changes(&task.committee_changes),
                task,
            );
        }
    }
    move |order| match &order.statement.operation {
        Operation::AddCoordinator(new) | Operation::ReplaceCoordinator { new, .. }
            if committees.has_member(new.id) =>
        {
            true
        }
        _ => heads.contains(&order.statement.compute_digest()),
    }
}

/// Returns the longest hash chain that ends in a majority-signed certificate.
fn link_certificates(
    committees: &CommitteeChain,
    transcripts: &[&Transcript],
) -> Vec<Arc<Endorsed<Certificate>>> {
    let is_signed = |signed: &Arc<_>| committees.verify_certificate(signed).is_ok();
    let by_round = (transcripts.iter().flat_map(|it| &it.certificates))
        .into_group_map_by(|certificate| certificate.statement.round);
    let mut previous = Digest::default();
    let linked = (1..).map_while(|round| {
        let copies = by_round.get(&round)?.iter().copied();
        let mut copies = copies.filter(|copy| copy.statement.previous_certificate == previous);
        // A year has 50,000 certificates, and each coordinator has verified its own copies.
        let certificate = match copies.clone().all_equal() {
            true => copies.next()?,
            false => copies.find(|copy| is_signed(copy))?,
        };
        previous = certificate.statement.compute_digest();
        Some(certificate.clone())
    });
    let mut certificates = Vec::from_iter(linked);
    while certificates.pop_if(|last| !is_signed(last)).is_some() {}
    certificates
}

impl Ledger {
    /// Returns the ledger of an ended round that holds only the acceptances of `batches`.
    fn from_batches(batches: &[&ReceiptBatch]) -> Self {
        let mut ledger = Self::default();
        for (batch, batch_index) in batches.iter().zip(0..) {
            for (header, leaf_index) in batch.headers.iter().zip(0..) {
                let id = header.statement.compute_id();
                ledger.record_header(id, header.clone());
                ledger.accepted.push(id);
                let record = ledger.banks.entry(id.bank).or_default();
                record.commitment_digest = Some(header.statement.commitment);
                #[expect(clippy::expect_used, reason = "it follows `record_header`")]
                let attempt =
                    find_attempt_mut(&mut ledger.banks, id).expect("it was just recorded");
                attempt.status = AttemptStatus::Accepted {
                    batch_index,
                    leaf_index,
                };
            }
            ledger.batches.push(Batch {
                endorsed: batch.endorsed.clone(),
                leaves: Arc::new(batch.list_leaves().collect()),
                decisions_index: None,
                tree: Default::default(),
            });
        }
        ledger.pending_count = 0;
        ledger
    }
}
