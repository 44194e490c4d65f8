//! One honest coordinator: the real signer, its record on a disk, and the soft state of its tasks.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use proofgate_core::{signer::*, state::*, *};
use proofgate_proof::{MaskSum, MaskedSum};

use super::{Mutation, oracle::Oracle};
use crate::support::*;

pub struct Node {
    pub id: CoordinatorId,
    pub signer: Signer,
    mutation: Option<Mutation>,
    consortium: Arc<Consortium>,
    /// It survives a crash, like `blobs`, and also the loss of the data directory.
    record: Vec<u8>,
    order_record: Option<Arc<OrderRecord>>,
    pub blobs: BTreeMap<BlobRef, Participants>,
    /// The sums of a complete accepted set.
    sums: Option<Arc<RunningSums>>,
    audited: Option<(Audit, Certificate)>,
    pub seal: Option<Signed<Seal>>,
    pub certificate: Option<Signed<Certificate>>,
}

impl Node {
    pub fn new(id: CoordinatorId, consortium: Arc<Consortium>, mutation: Option<Mutation>) -> Self {
        let records = (Record::default().encode(), Some(Arc::default()));
        Self::start(id, consortium, mutation, records)
    }

    fn start(
        id: CoordinatorId,
        consortium: Arc<Consortium>,
        mutation: Option<Mutation>,
        (record, order_record): (Vec<u8>, Option<Arc<OrderRecord>>),
    ) -> Self {
        let mut signer = create_signer(id, &consortium, Record::decode(&record).unwrap())
            .with_order_record(order_record.clone());
        if let Some(Mutation::IgnoreRule(rule)) = mutation {
            signer.ignore_rule(rule);
        }
        Self {
            id,
            signer,
            mutation,
            consortium,
            record,
            order_record,
            blobs: BTreeMap::new(),
            sums: None,
            audited: None,
            seal: None,
            certificate: None,
        }
    }

    pub fn crash(&mut self) {
        let records = (std::mem::take(&mut self.record), self.order_record.take());
        *self = Self {
            blobs: std::mem::take(&mut self.blobs),
            ..Self::start(self.id, self.consortium.clone(), self.mutation, records)
        };
    }

    /// Returns whether the node confirms the orders of `state` to an operator who knows `committee_version`.
    pub fn confirm_orders(&mut self, state: &ClusterState, committee_version: u32) -> bool {
        let confirmed = self.signer.confirm_orders(state, Some(committee_version));
        confirmed.map(|it| self.sync_output(it)).is_ok()
    }

    pub fn sign_attestation(&mut self, state: &ClusterState) -> Option<Signed<Attestation>> {
        let signed = self
            .signer
            .sign_attestation(state, Attestation::from_state(state)?);
        Some(self.sync_output(signed.ok()?))
    }

    pub fn sign_vote(
        &mut self,
        state: &ClusterState,
        attestations: &[Signed<Attestation>],
    ) -> Option<Signed<SuccessorVote>> {
        state.next_committee.as_ref()?;
        let signed = self.signer.sign_successor_vote(state, attestations);
        Some(self.sync_output(signed.ok()?))
    }

    /// Does what a coordinator does when it has applied an order.
    pub fn record_orders(&mut self, state: &ClusterState) -> Option<()> {
        self.signer.follow_orders(state).ok()?;
        self.order_record = self.signer.get_order_record().cloned();
        Some(())
    }

    /// Gives the signer of a further task the order record of its coordinator. `cluster` is the signer of the default task.
    pub fn share_order_record(&mut self, cluster: &Self) {
        self.order_record = cluster.order_record.clone();
        self.signer.set_order_record(self.order_record.clone());
    }

    /// Does what a coordinator does when it starts without a log.
    pub fn begin_refill(&mut self) {
        let epoch = self.signer.summarize_record().frozen_epoch;
        let refilled = OrderRecord::default().with_refill_epoch(Some(epoch));
        self.order_record.get_or_insert(refilled.into());
    }

    /// Leaves the signer without an order record, as after an upgrade from release 0.3 or damage to its file.
    pub fn delete_order_record(&mut self) {
        let placeholder = create_signer(self.id, &self.consortium, Record::default());
        self.signer = std::mem::replace(&mut self.signer, placeholder).with_order_record(None);
        self.order_record = None;
    }

    fn sync_output<T>(&mut self, unsynced: Unsynced<T>) -> T {
        self.order_record = self.signer.get_order_record().cloned();
        let store = |record: &Record| {
            if self.mutation != Some(Mutation::SkipSync) {
                self.record = record.encode();
            }
            Ok::<_, Infallible>(())
        };
        let Ok(output) = unsynced.sync(store);
        output
    }

    pub fn sign_logged(&mut self, state: &ClusterState, oracle: &mut Oracle) -> Command {
        oracle.observe_state(state);
        let unsynced = self.signer.sign_logged(state);
        let LogSignatures { signatures, denial } = self.sync_output(unsynced);
        oracle.filter_denial(denial.map_or(Ok(()), Err));
        for (subject, _) in &signatures {
            oracle.record_logged(self.id, state, *subject);
        }
        Command::Endorse {
            coordinator: self.id,
            signatures,
        }
    }

    /// Sums the accepted set of `state` once it is complete.
    pub fn sum_masks(&mut self, state: &ClusterState, oracle: &mut Oracle) -> Option<()> {
        oracle.observe_state(state);
        state.round.as_ref().filter(|round| round.is_complete())?;
        let keys = oracle.filter_denial(self.signer.get_round_keys(state))?;
        let announcement = RunningSums::new(keys.clone()).to_seal().announcement;
        if self
            .sums
            .as_ref()
            .is_some_and(|sums| sums.to_seal().announcement == announcement)
        {
            return Some(());
        }
        let sums = RunningSums::new(keys);
        let additions = oracle.filter_denial(self.signer.list_additions(state, &sums))?;
        self.sums = Some(Arc::new(sums.add_participants(additions).ok()?));
        Some(())
    }

    pub fn describe_sums(&self) -> Option<finalization::SummedSet> {
        self.sums.as_ref().map(|sums| finalization::SummedSet {
            seal: sums.to_seal(),
            foreign_subsets: sums.list_foreign_subsets(),
        })
    }

    pub fn sign_seal(&mut self, state: &ClusterState, oracle: &mut Oracle) -> Option<()> {
        oracle.observe_state(state);
        let unsynced = oracle.filter_denial(self.signer.sign_seal(state))?;
        let signed = self.sync_output(unsynced);
        // A newcomer's log may lag in a round of the earlier committee, where its signature counts for nothing.
        let committees = &state.committees;
        if (committees
            .get_for_round(signed.statement.round)
            .find_member(self.id))
        .is_some()
        {
            oracle.record_seal(self.id, signed.statement);
        }
        self.seal = Some(signed);
        Some(())
    }

    fn open_sums(
        &mut self,
        state: &ClusterState,
        seal: &Endorsed<Seal>,
        oracle: &mut Oracle,
    ) -> Option<SealedSums> {
        let sums = self.sums.clone();
        let sums = sums.filter(|sums| sums.to_seal().round == seal.statement.round)?;
        let unsynced = oracle.filter_denial(self.signer.open_sums(state, seal, sums))?;
        Some(self.sync_output(unsynced))
    }

    pub fn release_sum(
        &mut self,
        state: &ClusterState,
        (seal, subsets): (&Endorsed<Seal>, &[u32]),
        oracle: &mut Oracle,
    ) -> Option<Vec<u8>> {
        let key = self.open_sums(state, seal, oracle)?.release_key(subsets)?;
        let release = key.apply_keystream(0, self.sums.as_ref()?.encrypt_release(subsets, 0)?);
        oracle.record_release(seal.statement.round, subsets, &release);
        Some(release)
    }

    /// Returns the subsets whose sums the node needs for `seal`, unless it has audited that round.
    pub fn list_needed_subsets(
        &mut self,
        state: &ClusterState,
        seal: &Endorsed<Seal>,
        oracle: &mut Oracle,
    ) -> Option<Vec<u32>> {
        let audited_round = self
            .audited
            .as_ref()
            .map(|(_, certificate)| certificate.round);
        (audited_round != Some(seal.statement.round)).then_some(())?;
        Some(self.open_sums(state, seal, oracle)?.list_foreign_subsets())
    }

    /// Unmasks, audits and takes the server step.
    pub fn audit_result(
        &mut self,
        state: &ClusterState,
        seal: &Endorsed<Seal>,
        (masked_sum, releases): (&MaskedSum, &[MaskSum]),
        oracle: &mut Oracle,
    ) -> Option<()> {
        let unmasked = self
            .open_sums(state, seal, oracle)?
            .unmask(masked_sum.clone(), |_| Ok(releases.to_vec()))
            .ok()?;
        let Ok(audit) = unmasked.audit() else {
            oracle.count_event("audit failed");
            return None;
        };
        let participants = self.sums.as_ref()?.to_participants();
        let certificate = create_publication(
            &state.round.as_ref()?.announcement.statement,
            &participants,
            unmasked.get_aggregate().get_values(),
        );
        (self.blobs).insert(certificate.get_publication()?.participants, participants);
        self.audited = Some((audit, certificate));
        Some(())
    }

    pub fn sign_publication(&mut self, state: &ClusterState, oracle: &mut Oracle) -> Option<()> {
        let (audit, certificate) = self.audited.clone()?;
        let unsynced = self.signer.sign_publication(state, audit, certificate);
        let signed = self.sync_output(oracle.filter_denial(unsynced)?);
        oracle.record_certificate(self.id, &signed.statement);
        self.certificate = Some(signed);
        Some(())
    }

    pub fn freeze(&mut self, eviction: &Eviction) -> Option<Report> {
        let unsynced = self.signer.freeze(eviction).ok()?;
        Some(self.sync_output(unsynced))
    }

    pub fn resolve(
        &mut self,
        resolution: &Resolution,
        oracle: &mut Oracle,
    ) -> Option<SignedSettlement> {
        let unsynced = self.signer.resolve(resolution);
        let settlement = self.sync_output(oracle.filter_denial(unsynced)?);
        match &settlement {
            Settlement::Nothing => {}
            Settlement::Certificate(signed) => {
                oracle.record_certificate(self.id, &signed.statement)
            }
            Settlement::Successor(signed) => oracle.record_successor(self.id, &signed.statement),
        }
        Some(settlement)
    }
}
