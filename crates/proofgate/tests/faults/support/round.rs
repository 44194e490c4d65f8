//! One round, as banks see it: submissions, receipts, and the exact check of its certificate.

use std::{cell::RefCell, collections::BTreeMap};

use futures::future::join_all;
use proofgate_client::SendOptions;
use proofgate_core::{
    AbortReason, AcceptanceTree, Announcement, BankId, Certificate, CoordinatorId, Outcome,
    Principal, Receipt, RoundResult, Submission,
    state::{Operation, Phase},
};
use proofgate_model::take_server_step;
use proofgate_proof::{ProvenUpdate, RoundContext, dishonest::prove_unchecked, prove};
use proofgate_proto::bank::Progress;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    ANY_NODE, Cluster,
    cluster::{BANK_COUNT, COORDINATE_BOUND, DIMENSION},
    run_with_timeout, wait_until,
};

/// The banks of [`Round::prove_honest`].
pub const HONEST_BANKS: std::ops::RangeInclusive<u32> = 1..=6;
/// The bank of [`Round::prove_over_norm`].
pub const CHEATER: u32 = 7;

/// A submission with what it was made from.
#[derive(Clone)]
pub struct Proven {
    pub bank: u32,
    pub update: Vec<i16>,
    pub parts: std::rc::Rc<ProvenUpdate>,
    pub submission: Submission,
}

pub struct Round<'a> {
    cluster: &'a Cluster,
    pub number: u64,
    pub id: proofgate_core::RoundId,
    announcement: Announcement,
    context: RoundContext,
    /// The weights that the banks are expected to get, except for those of 1.
    pub expected_weights: BTreeMap<u32, i32>,
    receipts: RefCell<BTreeMap<u32, (Proven, Receipt)>>,
}

pub fn choose_coordinator(coordinator: Principal) -> SendOptions {
    SendOptions {
        first_coordinator: Some(CoordinatorId(coordinator.id)),
        ..SendOptions::default()
    }
}

impl Cluster {
    /// Opens the next round. It stays open until the clock is released.
    pub async fn open_round(&self) -> Round<'_> {
        let number = self.latest_round.get() + 1;
        self.latest_round.set(number);
        self.operate(Operation::Resume {
            round_limit: Some(1),
        })
        .await;
        let info =
            run_with_timeout("an announcement", self.get_session(1).await_round(number)).await;
        // A bank learns of a new committee when it joins a round, and these banks skip that step.
        let get_version = |bank| self.get_session(bank).get_committees().get_latest().version;
        for bank in (2..=BANK_COUNT).filter(|&bank| get_version(bank) < get_version(1)) {
            let join = self.get_session(bank).await_round(number);
            run_with_timeout("the new committee", join).await.unwrap();
        }
        let announcement = info
            .unwrap()
            .current
            .unwrap()
            .announcement
            .statement
            .clone();
        assert_eq!(announcement.round, number);
        assert_eq!(
            announcement.base.model.hash.0,
            self.expected_state.borrow().0.get_hash()
        );
        let context = announcement.to_context().unwrap();
        Round {
            cluster: self,
            number,
            id: announcement.get_round_id(),
            announcement,
            context,
            expected_weights: BTreeMap::new(),
            receipts: RefCell::default(),
        }
    }

    /// Runs and checks a round with six honest banks and a cheater, and returns their submissions.
    pub async fn run_round(&self) -> Vec<Proven> {
        let round = self.open_round().await;
        let honest = round.submit_all().await;
        round.finish().await;
        honest
    }
}

impl Round<'_> {
    /// Proves an update within the bounds. Each round, bank and `variant` has another one.
    pub fn prove_update(&self, bank: u32, variant: u64) -> Proven {
        let mut generator =
            StdRng::seed_from_u64(self.number << 32 | variant << 16 | u64::from(bank));
        let update: Vec<i16> = (0..DIMENSION)
            .map(|_| generator.random_range(-200..=200))
            .collect();
        let parts = prove(&self.context, bank, &update).unwrap().into();
        self.sign_parts(bank, update, parts)
    }

    pub fn prove_honest(&self) -> Vec<Proven> {
        HONEST_BANKS
            .map(|bank| self.prove_update(bank, 0))
            .collect()
    }

    pub fn prove_over_norm(&self) -> Proven {
        let parts = prove_unchecked(
            &self.context,
            CHEATER,
            &[i32::from(COORDINATE_BOUND); DIMENSION],
        );
        self.sign_parts(CHEATER, Vec::new(), parts.into())
    }

    /// Labels `parts` as the submission of `bank` in this round.
    pub fn sign_parts(
        &self,
        bank: u32,
        update: Vec<i16>,
        parts: std::rc::Rc<ProvenUpdate>,
    ) -> Proven {
        let signing_key = self
            .cluster
            .get_session(bank)
            .get_identity()
            .get_signing_key();
        let submission = Submission::sign(&self.context, BankId(bank), &parts, signing_key);
        Proven {
            bank,
            update,
            parts,
            submission,
        }
    }

    /// Sends `proven` until it has an outcome. A receipt enters the expected result of the round.
    pub async fn send_submission(&self, proven: &Proven, options: SendOptions) -> Outcome {
        let send = self
            .cluster
            .get_session(proven.bank)
            .send(&proven.submission, options);
        let outcome = run_with_timeout(&format!("the outcome of bank {}", proven.bank), send)
            .await
            .unwrap();
        if let Outcome::Accepted(receipt) = &outcome {
            self.record_receipt(proven, receipt);
        }
        outcome
    }

    /// Asserts that a bank never gets two different receipts in a round.
    pub fn record_receipt(&self, proven: &Proven, receipt: &Receipt) {
        let mut receipts = self.receipts.borrow_mut();
        let (_, first) = receipts
            .entry(proven.bank)
            .or_insert((proven.clone(), receipt.clone()));
        assert_eq!(first, receipt, "bank {} has two receipts", proven.bank);
    }

    pub async fn expect_receipt(&self, proven: &Proven, options: SendOptions) {
        let outcome = self.send_submission(proven, options).await;
        assert!(
            matches!(outcome, Outcome::Accepted(_)),
            "honest bank {} got {outcome:?}",
            proven.bank
        );
    }

    /// Spreads the banks over the coordinators. Left alone, each keeps to the one that answered it last.
    pub async fn expect_receipts(&self, submissions: &[Proven]) {
        let coordinators = self.cluster.list_coordinators();
        let sends = submissions.iter().zip(coordinators.into_iter().cycle());
        join_all(sends.map(|(proven, coordinator)| {
            self.expect_receipt(proven, choose_coordinator(coordinator))
        }))
        .await;
    }

    pub async fn expect_refusal(&self, proven: &Proven, reason: &str) {
        match self.send_submission(proven, SendOptions::default()).await {
            Outcome::Refused(refusal) => assert_eq!(
                refusal.get_reason(),
                reason,
                "bank {}: {refusal}",
                proven.bank
            ),
            Outcome::Accepted(_) => panic!("bank {} got a receipt; expected {reason}", proven.bank),
        }
    }

    /// Submits for the honest banks and the cheater at once, and returns the honest submissions.
    pub async fn submit_all(&self) -> Vec<Proven> {
        let (honest, cheat) = (self.prove_honest(), self.prove_over_norm());
        tokio::join!(
            self.expect_receipts(&honest),
            self.expect_refusal(&cheat, "invalid_proof")
        );
        honest
    }

    /// Logs the header of `proven`, and sends no body.
    pub async fn send_header(&self, proven: &Proven) -> Progress {
        let send = self
            .cluster
            .get_session(proven.bank)
            .send_header(&proven.submission, SendOptions::default());
        run_with_timeout("a logged header", send).await.unwrap()
    }

    /// Sends headers and bodies, without waiting for decisions.
    pub async fn store_bodies(&self, submissions: &[Proven]) {
        let store = |proven| {
            wait_until("a stored body", async move || {
                match self.send_header(proven).await {
                    Progress::NeedsBody(targets) => self.upload_body(proven, &targets).await,
                    _ => true,
                }
            })
        };
        join_all(submissions.iter().map(store)).await;
    }

    /// Has the honest banks verified while the failpoint `fold` keeps them from their acceptances.
    pub async fn verify_unfolded(&self) -> Vec<Proven> {
        let honest = self.prove_honest();
        self.verify_without_fold(&honest).await;
        honest
    }

    /// Arms the failpoint `fold`, and waits until `submissions` are verified. It works once per cluster.
    pub async fn verify_without_fold(&self, submissions: &[Proven]) {
        self.cluster.arm_failpoint(ANY_NODE, "fold", "fail");
        self.store_bodies(submissions).await;
        self.cluster.arm_failpoint(ANY_NODE, "all_verified", "fail");
        (self.cluster.wait_for_failpoint(ANY_NODE, "all_verified")).await;
    }

    pub async fn wait_for_acceptances(&self, accepted_count: u32) {
        wait_until("the acceptances", async || {
            let status = self.cluster.operator.get_status().await.unwrap();
            status.rounds[0].accepted_count == accepted_count
        })
        .await;
    }

    /// Sends the header, and the body to `holder` alone. That waits while `holder` counts as slow.
    pub async fn store_body_at(&self, proven: &Proven, holder: Principal) {
        self.send_header(proven).await;
        let targets = [self.cluster.get_endpoint(holder)];
        let is_stored = async || self.upload_body(proven, &targets).await;
        wait_until(&format!("a body at {holder}"), is_stored).await;
    }

    /// Tries one upload, and returns whether the body is stored.
    pub async fn upload_body(
        &self,
        proven: &Proven,
        targets: &[proofgate_transport::Endpoint],
    ) -> bool {
        let (session, Submission { header, body, .. }) =
            (self.cluster.get_session(proven.bank), &proven.submission);
        session
            .upload_body(header, body.clone(), targets, Default::default())
            .await
            .is_ok()
    }

    pub async fn wait_for_phase(&self, phase: Phase) {
        wait_until(&format!("the phase {phase:?}"), async || {
            let info = self
                .cluster
                .operator
                .get_session()
                .get_round()
                .await
                .unwrap();
            info.current.is_some_and(|current| current.phase == phase)
        })
        .await;
    }

    /// Runs the clock to the deadline, and holds it again. Something else must keep the round from its seal.
    pub async fn close(&self) {
        self.cluster.release_clock();
        self.wait_for_phase(Phase::Closed).await;
        self.cluster.hold_clock();
    }

    /// Runs the clock, and checks that the round is published.
    pub async fn finish(&self) {
        self.cluster.release_clock();
        self.expect_publication().await;
        self.cluster.hold_clock();
    }

    /// Checks that every receipted bank gets the model that follows from exactly the receipted
    /// updates, and the same receipt when it sends again. The banks upload again on request.
    pub async fn expect_publication(&self) {
        let (submissions, receipts): (Vec<_>, Vec<_>) =
            self.receipts.borrow().values().cloned().unzip();
        let get_weight = |proven: &Proven| *self.expected_weights.get(&proven.bank).unwrap_or(&1);
        let sum: Vec<i32> = (0..DIMENSION)
            .map(|index| {
                submissions
                    .iter()
                    .map(|proven| get_weight(proven) * i32::from(proven.update[index]))
                    .sum()
            })
            .collect();
        let (model, optimizer_state) = self.cluster.expected_state.borrow().clone();
        let expected = take_server_step(
            &model,
            &optimizer_state,
            &self.announcement.plan,
            &sum,
            submissions.iter().map(get_weight).sum::<i32>() as u32,
        )
        .unwrap();
        self.cluster
            .expected_state
            .replace((expected.model, expected.optimizer_state));
        let accepted_root =
            AcceptanceTree::build(receipts.iter().map(|receipt| receipt.acceptance)).get_root();
        let ends = submissions
            .iter()
            .map(|proven| self.check_certificate(proven.bank, Some(&proven.submission)));
        for certificate in join_all(ends).await {
            let publication = certificate.get_publication().unwrap();
            assert_eq!(
                (
                    publication.participant_count as usize,
                    publication.accepted_root
                ),
                (receipts.len(), accepted_root)
            );
        }
        self.expect_receipts(&submissions).await;
    }

    /// Checks that the round is aborted and leaves the model unchanged. No bank uploads again.
    pub async fn expect_abort(&self) -> AbortReason {
        match self.check_certificate(1, None).await.result {
            RoundResult::Aborted(reason) => reason,
            result => panic!("expected an abort, found {result:?}"),
        }
    }

    async fn check_certificate(&self, bank: u32, submission: Option<&Submission>) -> Certificate {
        let session = self.cluster.get_session(bank);
        let certified = run_with_timeout(
            "a certificate",
            session.await_certificate(self.number, None, submission),
        )
        .await
        .unwrap();
        let certificate = certified.certificate.statement.clone();
        let model_bytes = session
            .download(&certified.sources, certificate.state.model)
            .await
            .unwrap();
        let (model, optimizer_state) = &*self.cluster.expected_state.borrow();
        assert!(
            model_bytes == model.as_bytes(),
            "wrong model in {certificate:?}"
        );
        assert_eq!(
            certificate.state.optimizer_state.hash.0,
            optimizer_state.get_hash()
        );
        certificate
    }
}
