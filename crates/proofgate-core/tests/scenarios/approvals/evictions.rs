//! Which evictions a member takes part in, under an approval threshold.

use proofgate_core::eviction::Responder;

use super::*;

impl Cluster {
    /// Returns whether a member with the state of `self` freezes for, and whether it installs, an eviction of
    /// coordinator 4 that `signer` runs on the chain of `presented`.
    fn check_eviction(
        &self,
        presented: &Cluster,
        signer: u32,
        proposal: Option<&SignedProposal>,
    ) -> [bool; 2] {
        self.check_eviction_at(presented, signer, proposal, 0)
    }

    /// Does the same while the member's clock shows `unix_time_s`. The orders state the time 0.
    fn check_eviction_at(
        &self,
        presented: &Cluster,
        signer: u32,
        proposal: Option<&SignedProposal>,
        unix_time_s: u64,
    ) -> [bool; 2] {
        let record = create_signer(CoordinatorId(2), &self.consortium, Record::default());
        let responder = Responder {
            consortium: &self.consortium,
            state: &self.state,
            record: &record.summarize_record(),
            restart_epoch: 0,
            is_suspended: false,
        };
        let (evicted, epoch) = (CoordinatorId(4), self.state.get_epoch() + 1);
        let eviction = Eviction {
            evicted,
            order: presented.state.operator_chain.get_head(),
            nonce: 0,
            epoch,
            reason: AbortReason::Operator {
                operator: get_operator(signer),
                reason: String::new(),
            },
        };
        let freeze = responder.check_freeze(
            &sign_as(get_operator(signer), eviction),
            &presented.state.to_transcript(false),
            proposal.map(|it| &it.approvals),
        );
        let mut next = presented.clone();
        next.order_count += 1_000;
        while next.state.get_epoch() < epoch {
            let order = next.sign_order(signer, &Operation::Evict(evicted), proposal);
            if next.log_order(order).is_err() {
                return [freeze.is_ok(), false];
            }
        }
        let state = bytes::Bytes::from(next.state.encode());
        let order = RestartOrder {
            epoch,
            state: Digest::compute(&state),
            voters: [1, 2, 3].map(CoordinatorId).into(),
        };
        let order = sign_as(get_operator(signer), order);
        let restart = Restart { order, state };
        let is_installed = responder.check_restart(&restart).is_ok_and(|is_due| is_due)
            && responder
                .check_restart_expiry(&restart, unix_time_s)
                .is_ok();
        [freeze.is_ok(), is_installed]
    }
}

#[test]
fn eviction_needs_two_other_sites_and_revokes_the_keys_of_its_site() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let [single, with_evicted, approved] =
        [&[1, 5][..], &[1, 4], &[1, 2]].map(|approvers| cluster.propose(&[EVICTION], approvers));
    let other = cluster.propose(&[Operation::Evict(CoordinatorId(3))], &[1, 2]);
    cluster.order_alone(4, &Operation::Pause).unwrap();
    for (signer, proposal) in [
        (1, None),
        (1, Some(&single)),
        (1, Some(&with_evicted)),
        (1, Some(&other)),
        (3, Some(&approved)),
    ] {
        assert_eq!(
            cluster.check_eviction(&cluster, signer, proposal),
            [false; 2]
        );
    }
    assert_eq!(
        cluster.check_eviction(&cluster, 1, Some(&approved)),
        [true; 2]
    );

    // A member on a fork with the orders of the evicted site takes part.
    let mut forked = cluster.clone();
    forked
        .order_alone(4, &Operation::WithdrawApproval(approved.compute_id()))
        .unwrap();
    assert_eq!(
        forked.check_eviction(&cluster, 1, Some(&approved)),
        [true; 2]
    );
    forked
        .order_alone(2, &Operation::WithdrawApproval(approved.compute_id()))
        .unwrap();
    assert_eq!(
        forked.check_eviction(&cluster, 1, Some(&approved)),
        [false; 2]
    );

    let before = cluster.clone();
    cluster.apply_step(1, &approved, 0).unwrap();
    assert_eq!(
        cluster.check_eviction(&cluster, 2, Some(&approved)),
        [true; 2]
    );
    let revoked = Err(AuthorityError::Revoked(get_operator(4)));
    assert_eq!(cluster.order_alone(4, &Operation::Pause), revoked);
    let evicted = cluster.clone();
    // Once the cluster has gone on, the approvals restart it no more, not even from an earlier chain.
    cluster
        .order_approved(&[2, 3], &create_enrollment([1]))
        .unwrap();
    for presented in [&cluster, &evicted, &before] {
        assert_eq!(
            cluster.check_eviction(presented, 1, Some(&approved)),
            [false; 2]
        );
    }
}

#[test]
fn evicted_site_cannot_make_a_lagging_member_refuse_a_new_admin() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let mut lagging = cluster.clone();
    cluster
        .order_approved(&[1, 2], &grant_role(6, OperatorRole::Admin, 3))
        .unwrap();
    let proposal = cluster.propose(&[EVICTION], &[1, 4, 6]);
    lagging
        .order_alone(4, &Operation::WithdrawApproval(proposal.compute_id()))
        .unwrap();
    assert_eq!(
        lagging.check_eviction(&cluster, 6, Some(&proposal)),
        [true; 2]
    );
}

#[test]
fn sole_admin_of_the_past_cannot_evict_from_a_chain_before_the_threshold() {
    let mut cluster = Cluster::new(create_consortium(4));
    let mut past = cluster.clone();
    for id in 1..=3 {
        cluster
            .order_alone(1, &grant_role(id, OperatorRole::Admin, id))
            .unwrap();
    }
    let raise = Operation::SetApprovalThreshold(2);
    assert_eq!(cluster.order_alone(1, &raise), ONE_OF_TWO);
    cluster.order_approved(&[1, 2], &raise).unwrap();
    assert_eq!(past.check_eviction(&past, 1, None), [true; 2]);
    assert_eq!(cluster.check_eviction(&past, 1, None), [false; 2]);

    // On its fork, it can pin keys of its own for other sites.
    for (id, site) in [(1, 1), (8, 2), (9, 3)] {
        past.order_alone(1, &grant_role(id, OperatorRole::Admin, site))
            .unwrap();
    }
    past.order_approved(&[1, 8], &raise).unwrap();
    let proposal = past.propose(&[EVICTION], &[1, 8]);
    assert_eq!(
        cluster.check_eviction(&past, 1, Some(&proposal)),
        [false; 2]
    );
    assert!(
        past.state
            .check_snapshot(&cluster.consortium, &cluster.state)
            .is_err()
    );
}

#[test]
fn backdated_restart_is_refused_once_its_approvals_have_expired() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let proposal = cluster.propose(&[EVICTION], &[1, 2]);
    let expiry = proposal.approvals.proposal.expiry_unix_s;
    for (unix_time_s, expected) in [(expiry, true), (expiry + 1, false)] {
        let [_, is_installed] =
            cluster.check_eviction_at(&cluster, 1, Some(&proposal), unix_time_s);
        assert_eq!(is_installed, expected);
    }
}

/// An attempt that may have lost orders pauses each task, which the members of the others see only as a sealed order.
#[test]
fn repeated_eviction_replays_in_the_view_of_every_task() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let tasks = ["wire", "card"].map(|name| create_task(&cluster.state, name));
    for task in &tasks {
        let creation = Operation::CreateTask.to_task(Some(task));
        cluster.order_approved(&[1, 2], &creation).unwrap();
    }
    let proposal = cluster.propose(&[EVICTION], &[1, 2]);
    cluster.apply_step(1, &proposal, 0).unwrap();
    let pause = Operation::Pause.to_task(Some(&tasks[0]));
    cluster.order_alone(1, &pause).unwrap();
    cluster.apply_step(1, &proposal, 0).unwrap();
    check_public_views(&cluster.consortium, &cluster.state);

    let finish = Operation::FinishTask.to_task(Some(&tasks[0]));
    cluster.order_approved(&[1, 2], &finish).unwrap();
    assert_eq!(
        cluster.apply_step(1, &proposal, 0),
        Err(AuthorityError::NotTheNextStep)
    );
}
