//! An honest round with its audit bundle, which the tests alter.

use std::sync::Arc;

use proofgate_client::audit::{AuditBundle, AuditError, AuditReport, PublishedData, verify};
use proofgate_core::*;
use proofgate_model::TrainingSettings;

use crate::{
    mock_cluster::Cluster,
    mock_service::{COORDINATE_BOUND, L2_BOUND},
};

pub(super) const BANK: BankId = BankId(1);

/// Round 3 of a cluster with three banks, after a published and an aborted round.
pub(super) struct Fixture {
    pub(super) cluster: Cluster,
    pub(super) bundle: AuditBundle,
    pub(super) receipt: Receipt,
}

impl Fixture {
    pub(super) async fn create() -> Self {
        Self::create_with(TrainingSettings::from_integer_bounds(
            COORDINATE_BOUND,
            L2_BOUND,
        ))
        .await
    }

    /// `training` applies from round 2 on.
    pub(super) async fn create_with(training: TrainingSettings) -> Self {
        let cluster = Cluster::start(8).await;
        cluster.lock_service().training = training;
        let banks = [0, 1, 2].map(|id| cluster.open_bank(id));
        for round_number in 1..=3 {
            for bank in &banks {
                let update = vec![(round_number + bank.get_id().0) as i16; 8];
                bank.submit(&bank.await_next_round().await.unwrap(), update)
                    .await
                    .unwrap();
            }
            let mut service = cluster.lock_service();
            if round_number == 2 {
                service.abort_round();
                service.replace_coordinator(0, cluster.members[3].clone());
            } else {
                service.publish_round();
            }
            service.open_round();
        }
        let receipt = banks[1].find_receipt(3).await.unwrap().receipt;
        let fetch =
            tokio::spawn(
                async move { banks[1].get_session().fetch_audit_bundle(None, true).await },
            );
        Self {
            bundle: fetch.await.unwrap().unwrap(),
            cluster,
            receipt,
        }
    }

    pub(super) fn verify(&self, bundle: &AuditBundle) -> Result<AuditReport, AuditError> {
        verify(&self.cluster.consortium, bundle, Some(&self.receipt))
    }

    pub(super) fn alter_bundle(&self, alter: impl FnOnce(&mut AuditBundle)) -> AuditError {
        let mut bundle = self.bundle.clone();
        alter(&mut bundle);
        self.verify(&bundle).unwrap_err()
    }

    pub(super) fn alter_data(&self, alter: impl FnOnce(&mut PublishedData)) -> AuditError {
        self.alter_bundle(|bundle| alter(bundle.publication.as_mut().unwrap()))
    }

    /// Alters the last certificate, and signs it with a majority.
    pub(super) fn alter_certificate(
        &self,
        alter: impl FnOnce(&mut Certificate, &mut AuditBundle),
    ) -> AuditError {
        self.alter_bundle(|bundle| {
            let mut certificate = bundle.certificates.pop().unwrap().statement.clone();
            alter(&mut certificate, bundle);
            bundle
                .certificates
                .push(Arc::new(self.cluster.lock_service().endorse(certificate)));
        })
    }

    pub(super) fn alter_announcement(&self, alter: impl FnOnce(&mut Announcement)) -> AuditError {
        self.alter_certificate(|certificate, bundle| {
            let mut announcement = bundle.announcement.statement.clone();
            alter(&mut announcement);
            certificate.announcement = announcement.compute_digest();
            bundle.announcement = Arc::new(self.cluster.lock_service().endorse(announcement));
        })
    }

    pub(super) fn alter_publication(
        &self,
        alter: impl FnOnce(&mut Publication, &mut PublishedData),
    ) -> AuditError {
        self.alter_certificate(|certificate, bundle| {
            let RoundResult::Published(publication) = &mut certificate.result else {
                panic!("round 3 is published")
            };
            alter(publication, bundle.publication.as_mut().unwrap());
        })
    }

    pub(super) fn alter_participants(
        &self,
        alter: impl FnOnce(&mut Vec<Participant>),
    ) -> AuditError {
        self.alter_publication(|publication, data| {
            let mut participants = Participants::decode(&data.participants).unwrap();
            alter(&mut participants.0);
            data.participants = participants.encode().into();
            publication.participants = BlobRef::compute(&data.participants);
            publication.participant_count = participants.0.len() as u32;
            publication.accepted_root = participants.compute_root();
        })
    }
}
