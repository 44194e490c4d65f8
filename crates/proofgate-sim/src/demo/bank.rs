//! One bank of the demo.

use proofgate_checker::Behavior;
use proofgate_client::{Bank, Error, Round, SendOptions};
use proofgate_core::{Digest, Outcome, derive_parameters};
use proofgate_model::{ModelUpdate, encode_update};
use proofgate_proof::prepare_prover;
use serde::{Deserialize, Serialize};

use super::{
    classifier,
    classifier::{METRIC_NAME, create_training_settings},
    transactions,
};
use crate::load::forgery::{forge_proof, sign_proof};

const TRANSACTION_COUNT: usize = 1_000;
/// A poisoning bank reverses its update and multiplies it by this.
const POISON_FACTOR: i32 = 50;
/// One bank in this many cheats.
const CHEATER_INTERVAL: u32 = 20;
const CHEATS: [Behavior; 4] = [
    Behavior::OverNorm,
    Behavior::SwappedUpdate,
    Behavior::StaleModel,
    Behavior::WrongMask,
];

/// How one round ended for one bank.
#[derive(Debug, Serialize, Deserialize)]
pub struct BankResult {
    pub(super) round: u64,
    /// The reason of the refusal; `None` for a receipt.
    pub(super) refusal: Option<String>,
    pub(super) is_cheater: bool,
    /// The hash of the verified model that the bank holds after the round.
    pub(super) model_hash: Digest,
}

/// A bank that trains on its own transactions.
pub struct DemoBank {
    bank: Bank,
    transactions: Vec<transactions::Transaction>,
    cheat: Option<Behavior>,
}

pub(super) fn choose_cheat(bank: u32) -> Option<Behavior> {
    bank.is_multiple_of(CHEATER_INTERVAL)
        .then(|| CHEATS[(bank / CHEATER_INTERVAL - 1) as usize % CHEATS.len()])
}

impl DemoBank {
    /// Generates the transactions of `bank`, connects it and builds the prover's tables, which
    /// together take too long for the first round on a small machine.
    pub async fn open(bank: Bank) -> anyhow::Result<Self> {
        let id = bank.get_id().0;
        bank.get_session().get_round().await?;
        let dimension = classifier::create_parameters().len();
        let plan = create_training_settings().resolve(dimension)?;
        // The tables depend on neither the number of banks nor that of subsets.
        prepare_prover(&derive_parameters(&plan, 1, 3)?);
        Ok(Self {
            bank,
            transactions: transactions::generate_private(id, TRANSACTION_COUNT),
            cheat: choose_cheat(id),
        })
    }

    /// Takes part in the next round.
    pub async fn run_round(&self) -> anyhow::Result<BankResult> {
        let round = self.bank.await_next_round().await?;
        let parameters = round.model.to_flat();
        let mut update =
            ModelUpdate::from(classifier::train_update(&parameters, &self.transactions));
        // The PR-AUC of transactions without a fraud is undefined.
        let pr_auc = Some(classifier::compute_pr_auc(&parameters, &self.transactions))
            .filter(|value| value.is_finite());
        update
            .metrics
            .extend(pr_auc.map(|value| (METRIC_NAME.into(), value)));
        let refusal = match self.cheat {
            Some(cheat) => match self.send_forgery(&round, cheat, &update).await? {
                Outcome::Accepted(_) => None,
                Outcome::Refused(refusal) => Some(refusal),
            },
            None => match self.bank.submit(&round, update).await {
                Err(Error::Refused(refusal)) => Some(refusal),
                result => result.map(|_| None)?,
            },
        };
        let model_hash = Digest(self.bank.await_round_end(&round).await?.model.get_hash());
        let refusal = refusal.map(|refusal| refusal.get_reason().to_owned());
        Ok(BankResult {
            round: round.get_number(),
            refusal,
            is_cheater: self.cheat.is_some(),
            model_hash,
        })
    }

    async fn send_forgery(
        &self,
        round: &Round,
        cheat: Behavior,
        update: &ModelUpdate,
    ) -> anyhow::Result<Outcome> {
        let announcement = &round.announcement.statement;
        let factor = if cheat == Behavior::OverNorm {
            -POISON_FACTOR
        } else {
            1
        };
        let encoded = encode_update(&announcement.plan, update, &mut rand::rng())?;
        let mut values = Vec::from_iter(encoded.values.iter().copied().map(i32::from));
        for weight in &mut values[..announcement.plan.dimension] {
            *weight *= factor;
        }
        let mut context = announcement.to_context()?;
        if cheat == Behavior::StaleModel {
            context.model_hash = rand::random();
        }
        let submission = sign_proof(
            &self.bank,
            &context,
            &forge_proof(cheat, &context, self.bank.get_id().0, &values),
        );
        Ok(self
            .bank
            .get_session()
            .send(&submission, SendOptions::default())
            .await?)
    }
}
