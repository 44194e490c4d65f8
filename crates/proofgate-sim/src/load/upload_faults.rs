//! Banks whose links fail during the upload. The client library does not know of the failures.

use proofgate_client::SendOptions;
use proofgate_core::Outcome;

use super::{
    OpenedRound,
    bank::SimulatedBank,
    outgoing::{Outgoing, Payload},
};
use crate::network::{AccessLink, Stop};

impl SimulatedBank {
    /// Logs the header, sends `body_share` of the masked update, and is silent until the round has
    /// ended. It then asks for the outcome.
    pub(super) async fn abandon_upload(
        &self,
        opened: &OpenedRound,
        outgoing: &Outgoing,
        body_share: f64,
    ) -> anyhow::Result<Outcome> {
        let (link, session) = (self.get_link(), self.bank.get_session());
        let Payload::Unchecked(submission) = &outgoing.payload else {
            anyhow::bail!("a bank that abandons its upload needs an unchecked submission");
        };
        session
            .send_header(submission, SendOptions::default())
            .await?;
        let length = self.shard.parameters.get_masked_update_len();
        link.schedule_stop(Stop {
            remaining_bytes: (length as f64 * body_share) as usize,
            ..Stop::default()
        });
        tokio::select! {
            // The header alone may have been refused.
            Ok(_) = outgoing.send(&self.bank, SendOptions::default()) => {}
            _ = self.shard.follower.wait_for_end(opened.index) => {}
        }
        link.reset_connections();
        self.send_submission(outgoing, SendOptions::default()).await
    }

    /// Logs the header, and loses every connection after a third of the body and after another third.
    /// A header that the bank's own link lost would be late through no fault of the service.
    pub(super) async fn interrupt_upload(&self, outgoing: &Outgoing) -> anyhow::Result<Outcome> {
        let (link, session) = (self.get_link(), self.bank.get_session());
        let submission = outgoing.load_submission().await?;
        (session.send_header(&submission, SendOptions::default())).await?;
        drop(submission);
        let interrupt = async {
            for _ in 0..2 {
                link.schedule_stop(Stop {
                    remaining_bytes: self.shard.get_body_length() / 3,
                    ..Stop::default()
                });
                link.wait_for_stop().await;
                link.reset_connections();
            }
            std::future::pending().await
        };
        let outcome = tokio::select! {
            biased;
            never = interrupt => never,
            outcome = self.send_submission(outgoing, SendOptions::default()) => outcome,
        };
        // After an early refusal, an interruption is still due.
        link.cancel_stop();
        outcome
    }

    pub(super) fn get_link(&self) -> &AccessLink {
        self.shard.links.get_link(self.role.bank)
    }
}
