//! What a simulated bank proves before its send time.

use std::time::Instant;

use proofgate_checker::{Advice, Behavior, UpdateDescriptor};
use proofgate_client::{Bank, Error, PreparedSubmission, Round};
use proofgate_core::BankId;
use proofgate_proof::{ProvenUpdate, RoundContext};
use tokio::task::spawn_blocking;

use super::{
    OpenedRound,
    bank::SimulatedBank,
    forgery::{extract_proof, forge_proof, narrow_update, sign_proof},
    outgoing::{Outgoing, Payload},
};
use crate::workload::schedule::BankSchedule;

impl SimulatedBank {
    /// Trains for as long as the library advises, if the bank follows the advice, and returns the end of that time.
    async fn train_model(&self, joined: Option<&Round>) -> Option<Instant> {
        let get_advice = |round| self.bank.get_training_deadline(round);
        let deadline =
            (self.role.is_advised).then(|| joined.map_or_else(Instant::now, get_advice))?;
        // A bank that gets the round after the advised time has not chosen to be late.
        let deadline = match self.role.outage {
            None => deadline.max(Instant::now()),
            Some(_) => deadline,
        };
        tokio::time::sleep_until(deadline.into()).await;
        Some(deadline)
    }

    /// Proves what the bank sends in `opened`: two submissions if it equivocates, otherwise one.
    /// `joined` is `None` if the bank has missed the round; it then sends anyway, so that the history shows it.
    pub(super) async fn prepare_submissions(
        &self,
        opened: &OpenedRound,
        joined: Option<&Round>,
        BankSchedule {
            behavior, target, ..
        }: BankSchedule,
    ) -> anyhow::Result<Vec<Outgoing>> {
        let (training_deadline, recorder) = (self.train_model(joined).await, &self.shard.recorder);
        // A bank that is paused with a permit would delay the others.
        let _permit = match self.role.outage {
            None => Some(self.shard.proving_permits.acquire().await?),
            Some(_) => None,
        };
        let advice = training_deadline.map(|deadline| Advice {
            round_duration_s: opened.get_duration().as_secs_f64(),
            training_deadline_s: recorder.to_seconds(deadline),
            proving_start_s: recorder.to_seconds(Instant::now()),
        });
        let mut context = opened.announcement.statement.to_context()?;
        let describe_update = |variant| {
            self.shard
                .workload
                .describe_update(self.role, opened.index, variant)
        };
        let to_outgoing = |context: &RoundContext, proven: &ProvenUpdate, update| Outgoing {
            payload: Payload::Unchecked(sign_proof(&self.bank, context, proven)),
            update,
            advice,
        };
        match (behavior, joined) {
            (Behavior::Replay, _) => {
                let proven = self
                    .old_proof
                    .get()
                    .expect("the first round made the proof");
                return Ok(vec![to_outgoing(&context, proven, None)]);
            }
            (Behavior::StolenProof, _) => {
                let proven = self
                    .copy_proof(opened, &context, joined.zip(target))
                    .await?;
                return Ok(vec![to_outgoing(&context, &proven, None)]);
            }
            (Behavior::StaleModel, _) => context.model_hash = opened.stale_model_hash.0,
            // `Bank` saves what it prepares, and would upload it again on request.
            (Behavior::ExitAfterReceipt, _) => self.bank.get_session().connect_for_upload(),
            (_, Some(round)) if behavior.is_honest() => {
                if let Some(prepared) =
                    prepare_update(&self.bank, round, describe_update(0)).await?
                {
                    return Ok(vec![Outgoing {
                        payload: Payload::Checked(prepared),
                        update: Some(describe_update(0)),
                        advice,
                    }]);
                }
            }
            _ => {}
        }
        let mut submissions = Vec::new();
        for update in (0..=u32::from(behavior == Behavior::Equivocate)).map(describe_update) {
            let proven = prove_update(behavior, &context, self.role.bank, update).await?;
            submissions.push(to_outgoing(&context, &proven, Some(update)));
        }
        Ok(submissions)
    }

    /// Makes the valid proof for the first round that a replaying bank sends in every later one.
    pub(super) async fn prepare_old_proof(&self, opened: &OpenedRound) -> anyhow::Result<()> {
        let _permit = self.shard.proving_permits.acquire().await?;
        let (context, update) = (
            opened.announcement.statement.to_context()?,
            self.shard
                .workload
                .describe_update(self.role, opened.index, 0),
        );
        let proven = prove_update(Behavior::Honest, &context, self.role.bank, update).await?;
        self.old_proof.get_or_init(|| proven);
        Ok(())
    }

    /// Returns the very bytes that the target sends, if both share a machine: whichever of the two
    /// prepares first saves the target's submission. Without a target, the proof is that of a made-up bank.
    async fn copy_proof(
        &self,
        opened: &OpenedRound,
        context: &RoundContext,
        source: Option<(&Round, BankId)>,
    ) -> anyhow::Result<ProvenUpdate> {
        if let Some((round, target)) = source {
            let update =
                self.shard
                    .workload
                    .describe_update(self.shard.get_role(target), opened.index, 0);
            if let Some(prepared) =
                prepare_update(&self.shard.open_bank(target).await?, round, update).await?
                && let Ok(submission) = prepared.load_submission().await
            {
                return extract_proof(context, &submission);
            }
        }
        prove_update(
            Behavior::Honest,
            context,
            BankId(0),
            self.shard
                .workload
                .describe_update(self.role, opened.index, 0),
        )
        .await
    }
}

/// Returns `None` if the library declines because the round has ended.
async fn prepare_update(
    bank: &Bank,
    round: &Round,
    update: UpdateDescriptor,
) -> anyhow::Result<Option<PreparedSubmission>> {
    let values =
        spawn_blocking(move || update.generate().map(|values| narrow_update(&values))).await??;
    match bank.prepare(round, values).await {
        Err(Error::Refused(_)) => Ok(None),
        result => Ok(Some(result?)),
    }
}

async fn prove_update(
    behavior: Behavior,
    context: &RoundContext,
    bank: BankId,
    update: UpdateDescriptor,
) -> anyhow::Result<ProvenUpdate> {
    let context = context.clone();
    spawn_blocking(move || Ok(forge_proof(behavior, &context, bank.0, &update.generate()?))).await?
}
