//! A leader that shows a dismissal to some signers and an abort to others. Coordinator 1 of 4 lies.

use std::convert::Infallible;

use proofgate_core::{signer::*, state::*, *};

use crate::support::{cluster::*, *};

/// The records of coordinators 2 to 4. Each call restarts its signer.
#[derive(Default)]
struct Signers([Record; 3]);

impl Signers {
    fn run_step<T>(
        &mut self,
        id: u32,
        step: impl FnOnce(&mut Signer) -> Option<Unsynced<T>>,
    ) -> Option<T> {
        let record = &mut self.0[id as usize - 2];
        let stored = Record::decode(&record.encode()).unwrap();
        let mut signer = create_signer(CoordinatorId(id), &create_consortium(4), stored);
        let store = |new: &Record| {
            *record = new.clone();
            Ok::<_, Infallible>(())
        };
        step(&mut signer)?.sync(store).ok()
    }

    fn sign_seal(&mut self, id: u32, cluster: &Cluster) -> bool {
        self.run_step(id, |signer| signer.sign_seal(&cluster.state).ok())
            .is_some()
    }

    /// Logs what each of `ids` signs.
    fn endorse(&mut self, ids: &[u32], cluster: &mut Cluster) {
        for &id in ids {
            if id == 1 {
                cluster.endorse(id);
                continue;
            }
            let output = self.run_step(id, |signer| Some(signer.sign_logged(&cluster.state)));
            cluster.apply(Command::Endorse {
                coordinator: CoordinatorId(id),
                signatures: output.unwrap().signatures,
            });
        }
    }
}

/// Coordinator 2 has sealed, and 1, 3 and 4 consent to an abort for lost data. Returns a log that is aborted
/// by those consents, and one in which the objection of 2 dismisses them.
fn create_forks() -> (Signers, Cluster, Cluster) {
    let (mut signers, mut aborted) = (
        Signers::default(),
        Cluster::configure(&create_consortium(4)),
    );
    aborted.advance();
    aborted.accept_banks(0..2);
    aborted.close();
    assert!(signers.sign_seal(2, &aborted));
    aborted.lose_bodies();
    let (state, log) = (aborted.state.clone(), Vec::new());
    let mut dismissed = Cluster { state, log };
    signers.endorse(&[1, 3, 4], &mut aborted);
    signers.endorse(&[2], &mut dismissed);
    assert_eq!(aborted.get_round().phase, Phase::Aborted);
    assert_eq!(dismissed.get_round().dismissed_abort_count, 1);
    (signers, aborted, dismissed)
}

#[test]
fn upheld_abort_frees_the_objector_and_cannot_be_dismissed() {
    let (mut signers, mut aborted, mut dismissed) = create_forks();
    signers.endorse(&[1, 2, 3], &mut aborted);
    assert!(aborted.state.certificates.is_empty());
    signers.endorse(&[2], &mut aborted);
    assert_eq!(aborted.get_certificate(1).get_publication(), None);
    signers.endorse(&[1, 2, 3, 4], &mut dismissed);
    assert!(!signers.sign_seal(4, &dismissed));
}

#[test]
fn dismissal_frees_a_consenter_and_cannot_be_upheld() {
    let (mut signers, mut aborted, mut dismissed) = create_forks();
    signers.endorse(&[1, 4], &mut dismissed);
    assert!(!signers.sign_seal(4, &dismissed));
    signers.endorse(&[2], &mut dismissed);
    assert!(signers.sign_seal(4, &dismissed));
    signers.endorse(&[1, 2, 3, 4, 2, 4], &mut aborted);
    assert!(aborted.state.certificates.is_empty());
}

/// The log counts a signature on the bound digest and stops collecting, so the signers must count it too.
#[test]
fn dismissal_with_a_bound_signature_frees_a_consenter() {
    let (mut signers, _, mut dismissed) = create_forks();
    let liar = CoordinatorId(1);
    let subject = (dismissed.state.list_unsigned(liar).into_iter())
        .find(|it| matches!(it, Subject::AbortStep(.., AbortStep::Dismiss)))
        .unwrap();
    let successor = Committee {
        version: 1,
        ..dismissed.state.committees.get_latest().clone()
    };
    let digest = successor.bind_digest(dismissed.state.find_digest(subject).unwrap());
    let signature = ed25519_dalek::Signer::sign(&derive_key(liar, 0), &digest.0);
    dismissed.apply(Command::Endorse {
        coordinator: liar,
        signatures: vec![(subject, signature)],
    });
    signers.endorse(&[4], &mut dismissed);
    assert!(!signers.sign_seal(4, &dismissed));
    signers.endorse(&[2], &mut dismissed);
    assert!(signers.sign_seal(4, &dismissed));
}

/// The sealed coordinators consent to the operator's abort, and the leader then gives it another reason.
#[test]
fn consents_free_no_signer_for_another_reason() {
    let (mut signers, mut cluster) = (
        Signers::default(),
        Cluster::configure(&create_consortium(4)),
    );
    cluster.advance();
    cluster.accept_banks(0..2);
    cluster.close();
    assert!(signers.sign_seal(2, &cluster) && signers.sign_seal(3, &cluster));
    cluster.request_abort();
    signers.endorse(&[1, 2, 3], &mut cluster);
    let certificate = cluster.state.round.as_mut().unwrap().certificate.as_mut();
    let reason = AbortReason::DataLost { lost_count: 1 };
    certificate.unwrap().statement.result = RoundResult::Aborted(reason);
    signers.endorse(&[1, 2, 3, 4, 2, 3], &mut cluster);
    assert!(cluster.state.certificates.is_empty());
}
