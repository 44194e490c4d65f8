//! Which models and audit records the state keeps.

use std::{sync::Arc, time::Duration};

use proofgate_core::{state::*, *};

use crate::support::{cluster::Cluster, *};

/// Ends one round for each letter of `results`: `p` publishes it, and `a` aborts it.
fn end_rounds(cluster: &mut Cluster, results: &str) {
    for result in results.chars() {
        if result == 'p' {
            cluster.accept_banks(0..2);
            let remaining_ms = cluster.get_round().clock.get_remaining_ms();
            cluster.apply_to_round(RoundCommand::Tick(create_tick(remaining_ms)));
            cluster.publish();
        } else {
            cluster.request_abort();
            cluster.advance();
        }
    }
}

/// Lists the published rounds whose announcements and blobs are kept.
fn list_auditable_rounds(state: &ClusterState) -> Vec<u64> {
    let public = Vec::from_iter(state.list_public_blobs());
    let is_auditable = |certificate: &&Certificate| {
        let announcement = state.get_announcement(certificate.round).ok();
        (announcement.zip(certificate.get_publication())).is_some_and(|(signed, publication)| {
            let blobs = [
                signed.statement.base.model,
                certificate.state.model,
                publication.aggregate,
            ];
            blobs.iter().all(|blob| public.contains(blob))
        })
    };
    let certificates = state.certificates.iter().map(|signed| &signed.statement);
    Vec::from_iter(
        certificates
            .filter(is_auditable)
            .map(|certificate| certificate.round),
    )
}

#[test]
fn only_published_rounds_expire_an_audit_record() {
    let mut cluster = Cluster::start();
    for (results, expected) in [
        ("ppaaaaa", [1, 2]),
        ("pa", [2, 8]),
        ("aap", [8, 12]),
        ("pp", [13, 14]),
    ] {
        end_rounds(&mut cluster, results);
        let state = &cluster.state;
        assert_eq!(list_auditable_rounds(state), expected);
        assert_eq!(state.archive.len(), 2);
        assert!(state.retained_announcements.len() <= 2);
        state.verify_evidence(&create_consortium(3)).unwrap();
    }
}

#[test]
fn snapshot_neither_drops_nor_forges_an_announcement() {
    let mut cluster = Cluster::start();
    end_rounds(&mut cluster, "ppa");
    let own = cluster.state.clone();
    end_rounds(&mut cluster, "aa");
    let mut snapshot = cluster.state.clone();
    snapshot.retained_announcements.clear();
    snapshot.merge_announcements(&own);
    assert_eq!(snapshot, cluster.state);

    let forged = Arc::make_mut(&mut snapshot.retained_announcements[0]);
    forged.statement.bank_count += 1;
    let error = snapshot.verify_evidence(&create_consortium(3)).unwrap_err();
    assert!(
        error.to_string().contains("retained announcements"),
        "{error}"
    );
}

#[test]
fn one_model_per_day_is_kept_until_the_operator_sets_another_policy() {
    let mut cluster = Cluster::configure(&create_consortium(3));
    let settings = RoundSettings {
        duration: Duration::from_secs(8 * 3_600),
        retained_rounds: 1,
        ..create_settings()
    };
    cluster.operate(Operation::Configure(settings)).unwrap();
    cluster.advance();
    end_rounds(&mut cluster, "pppppapppp");
    let list_rounds = |cluster: &Cluster| Vec::from_iter(cluster.state.list_restorable_rounds());
    assert_eq!(list_rounds(&cluster), [3, 7, 9, 10]);
    let public = Vec::from_iter(cluster.state.list_public_blobs());
    let is_kept = |round| public.contains(&cluster.get_certificate(round).state.optimizer_state);
    assert_eq!([2, 3, 4, 7].map(is_kept), [false, true, false, true]);

    let create_policy = |count| {
        Operation::SetCheckpoints(CheckpointPolicy {
            count,
            ..Default::default()
        })
    };
    cluster.operate(create_policy(1_001)).unwrap_err();
    cluster.operate(create_policy(1)).unwrap();
    end_rounds(&mut cluster, "p");
    assert_eq!(list_rounds(&cluster), [9, 11]);
}

/// An eviction keeps only what a majority has signed, and reads all of it in one message.
#[test]
fn snapshot_neither_strips_nor_pads_the_signatures_of_a_retained_announcement() {
    let mut cluster = Cluster::start();
    end_rounds(&mut cluster, "ppaa");
    let edits: [fn(&mut Endorsed<Announcement>); 2] = [
        |signed| signed.signatures.clear(),
        |signed| {
            let signature = *signed.signatures.values().next().unwrap();
            (signed.signatures).extend((10..1_000).map(|id| (CoordinatorId(id), signature)));
        },
    ];
    for edit in edits {
        let mut snapshot = cluster.state.clone();
        edit(Arc::make_mut(&mut snapshot.retained_announcements[0]));
        let error = snapshot.check_snapshot(&create_consortium(3), &cluster.state);
        let error = error.unwrap_err().to_string();
        assert!(error.contains("retained announcements"), "{error}");
    }
    let restored = evict_in_chain(&cluster.state, CoordinatorId(1));
    assert_eq!(list_auditable_rounds(&restored), [1, 2]);
}

/// An eviction drops such rounds. Its state would then lack the published rounds that they have
/// expired. With more than two of those, no coordinator would install it as a snapshot.
#[test]
fn snapshot_archives_no_round_without_a_signed_announcement() {
    for (results, is_restorable) in [("paaa", true), ("ppaaa", false)] {
        let (consortium, mut cluster) = (create_consortium(3), Cluster::start());
        end_rounds(&mut cluster, "p");
        let own = cluster.state.clone();
        end_rounds(&mut cluster, results);
        let mut snapshot = cluster.state.clone();
        snapshot.check_snapshot(&consortium, &own).unwrap();
        for round in &mut snapshot.archive {
            let announcement = &mut Arc::make_mut(round).announcement;
            Arc::make_mut(announcement).signatures.clear();
        }
        let restored = evict_in_chain(&snapshot, CoordinatorId(1));
        assert_eq!(restored.verify_evidence(&consortium).is_ok(), is_restorable);
        let error = snapshot.check_snapshot(&consortium, &own).unwrap_err();
        assert!(error.to_string().contains("retained rounds"), "{error}");
    }
}

#[test]
fn another_interval_keeps_one_existing_checkpoint_of_each_interval() {
    for (interval_hours, expected) in [
        (3, &[4, 8, 12, 16, 18, 19][..]),
        (7, &[4, 8, 16, 19]),
        (100, &[4, 19]),
    ] {
        let (consortium, hour) = (create_consortium(3), Duration::from_secs(3_600));
        let mut cluster = Cluster::configure(&consortium);
        let settings = RoundSettings {
            duration: hour,
            retained_rounds: 1,
            ..create_settings()
        };
        let create_policy = |hour_count| {
            Operation::SetCheckpoints(CheckpointPolicy {
                count: 100,
                interval: hour_count * hour,
            })
        };
        cluster.operate(Operation::Configure(settings)).unwrap();
        cluster.operate(create_policy(4)).unwrap();
        cluster.advance();
        end_rounds(&mut cluster, &"p".repeat(18));
        cluster.operate(create_policy(interval_hours)).unwrap();
        end_rounds(&mut cluster, "p");
        let restored = evict_in_chain(&cluster.state, CoordinatorId(1));
        for state in [&cluster.state, &restored] {
            assert_eq!(Vec::from_iter(state.list_restorable_rounds()), expected);
            state.verify_evidence(&consortium).unwrap();
        }
    }
}

/// Version 1 revoked keys without an order.
#[test]
fn eviction_keeps_restated_revocations() {
    let mut cluster = Cluster::start();
    let keys = std::collections::BTreeSet::from([PublicKey([7; 32])]);
    let restatement = Operation::RestateRevokedKeys(keys.clone());
    cluster.operate(restatement.clone()).unwrap_err();
    Arc::make_mut(&mut cluster.state.roster)
        .exclusions
        .revoked_keys = keys.clone();
    cluster.operate(restatement).unwrap();
    let restored = evict_in_chain(&cluster.state, CoordinatorId(1));
    assert_eq!(restored.roster.exclusions.revoked_keys, keys);
}

#[test]
fn promotion_needs_the_certified_model_and_keeps_it_through_a_restart() {
    let mut cluster = Cluster::start();
    end_rounds(&mut cluster, "pp");
    let (consortium, state) = (create_consortium(3), cluster.get_certificate(1).state);
    let promote = |tag: &str, round| {
        Operation::Promote(Promotion {
            tag: tag.into(),
            source_cluster: consortium.cluster_id,
            round,
            state,
        })
    };
    let foreign = Operation::Promote(Promotion {
        tag: "production".into(),
        source_cluster: Digest::default(),
        round: 2,
        state,
    });
    for (operation, expected) in [
        (promote("production", 2), "not the one that round 2"),
        (promote("production", 0), "not the one that round 0"),
        (promote("production", 3), "round 3 has not ended"),
        (foreign, "only before round 1"),
        (promote("", 1), "expected 1 to 64"),
        (promote("a/b", 1), "expected 1 to 64"),
    ] {
        let error = cluster.operate(operation).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    for tag in ["production", "candidate", "production"] {
        cluster.operate(promote(tag, 1)).unwrap();
    }
    end_rounds(&mut cluster, "pppp");
    let restarted = ClusterState::restore(&consortium, &[&cluster.state.to_transcript(true)]);
    for kept in [&cluster.state, &restarted] {
        assert_eq!(Vec::from_iter(kept.list_restorable_rounds()), [1, 5, 6]);
        let public = Vec::from_iter(kept.list_public_blobs());
        assert!(state.list_blobs().iter().all(|blob| public.contains(blob)));
        let find_number = |tag| kept.find_promotion(tag).map(|record| record.number);
        let numbers = ["production", "candidate", "other"].map(find_number);
        assert_eq!(numbers, [Some(2), Some(1), None]);
    }
}

#[test]
fn eviction_keeps_the_rounds_that_a_lower_retention_has_yet_to_expire() {
    let consortium = create_consortium(3);
    let mut cluster = Cluster::configure(&consortium);
    let configure = |retained_rounds| {
        Operation::Configure(RoundSettings {
            retained_rounds,
            ..create_settings()
        })
    };
    cluster.operate(configure(3)).unwrap();
    cluster.advance();
    end_rounds(&mut cluster, "pppaa");
    cluster.operate(configure(1)).unwrap();
    let restored = evict_in_chain(&cluster.state, CoordinatorId(1));
    for state in [&cluster.state, &restored] {
        assert_eq!(list_auditable_rounds(state), [1, 2, 3]);
        assert_eq!(state.archive.len(), 3);
    }
    restored.verify_evidence(&consortium).unwrap();
    let transcript = restored.to_cluster_transcript(true);
    assert!(ClusterState::restore(&consortium, &[&transcript]) == restored);

    // Round 6 has opened under the earlier setting.
    end_rounds(&mut cluster, "pp");
    let restored = evict_in_chain(&cluster.state, CoordinatorId(1));
    assert_eq!(list_auditable_rounds(&restored), [7]);
}
