//! Roles and approvals: what one key, or all keys of one site, cannot do.

mod aborts;
mod evictions;
mod long_proposals;
mod staleness;

use proofgate_core::{signer::*, state::*, *};

use crate::support::{self, *};

/// Operators 1 to 4 are the admins of sites 1 to 4. Operator 5 is a second admin of site 1.
fn create_shared_consortium() -> Consortium {
    let sites = [(1, 1), (2, 2), (3, 3), (4, 4), (5, 1)];
    let mut consortium = create_consortium(4);
    consortium.operators = sites.map(|(id, _)| create_operator_key(id)).into();
    let sites = sites.map(|(id, site)| (get_operator(id), SiteId(site)));
    let consortium = consortium.with_approvals(2, sites.into());
    consortium.validate().unwrap();
    consortium
}

const fn get_operator(id: u32) -> Principal {
    Principal::new(Role::Operator, id)
}

fn grant_role(id: u32, role: OperatorRole, site: u32) -> Operation {
    let (site, tasks) = (Some(SiteId(site)), None);
    Operation::SetOperator(create_operator_key(id), Grant { role, site, tasks })
}

fn configure_retention(retained_rounds: u32) -> Operation {
    Operation::Configure(RoundSettings {
        retained_rounds,
        ..create_settings()
    })
}

fn create_transcript(orders: &[std::sync::Arc<Signed<Order>>]) -> Transcript {
    Transcript {
        orders: orders.to_vec(),
        ..Transcript::default()
    }
}

#[derive(Clone)]
struct Cluster {
    consortium: Consortium,
    state: ClusterState,
    order_count: usize,
}

impl Cluster {
    fn new(consortium: Consortium) -> Self {
        Self {
            state: ClusterState::new(&consortium),
            consortium,
            order_count: 0,
        }
    }

    fn propose(&mut self, operations: &[Operation], approvers: &[u32]) -> SignedProposal {
        self.order_count += 1;
        let (chain, nonce) = (&self.state.operator_chain, compute_hash(&self.order_count));
        let mut proposal = SignedProposal::new(
            self.consortium.cluster_id,
            chain,
            operations.into(),
            nonce,
            0,
        );
        for &id in approvers {
            proposal.add_approval(sign_as(
                get_operator(id),
                proposal.approvals.proposal.clone(),
            ));
        }
        proposal
    }

    fn sign_order(
        &mut self,
        signer: u32,
        operation: &Operation,
        proposal: Option<&SignedProposal>,
    ) -> Signed<Order> {
        self.order_count += 1;
        let order = Order {
            approvals: proposal.map(|it| it.approvals.clone()),
            ..create_order(&self.state, self.order_count, operation.clone())
        };
        sign_as(get_operator(signer), order)
    }

    /// Logs `order`. A replay of the chain must agree on whether it is authorized, and the oldest command must refuse it too.
    fn log_order(&mut self, order: Signed<Order>) -> Result<(), AuthorityError> {
        let order: Signed<Order> = encoding::decode(&encoding::encode(&order)).unwrap();
        let expected = self.state.get_authority().check_order(&order);
        let mut orders = self.state.operator_chain.get_orders().to_vec();
        orders.push(order.clone().into());
        let replayed = OrderedState::replay(&self.consortium, &self.state.committees, &orders);
        assert_eq!(replayed.is_ok(), expected.is_ok(), "{order:?}");
        if matches!(order.statement.operation, Operation::Evict(_)) {
            if expected.is_ok() {
                self.state =
                    ClusterState::restore(&self.consortium, &[&create_transcript(&orders)]);
            }
            return expected;
        }
        let mut other = self.state.clone();
        other.apply(
            Command::Operate(order.clone().into()),
            &mut Changes::default(),
        );
        (self.state).apply(Command::from_order(order.into()), &mut Changes::default());
        assert!(expected.is_ok() || other == self.state);
        let error = self.state.operations.last().unwrap().error.clone();
        assert_eq!(error, expected.as_ref().err().map(ToString::to_string));
        self.state.verify_evidence(&self.consortium).unwrap();
        let decoded = ClusterState::decode(self.state.encode().into()).unwrap();
        assert_eq!(decoded, self.state);
        check_public_views(&self.consortium, &self.state);
        expected
    }

    fn order_alone(&mut self, signer: u32, operation: &Operation) -> Result<(), AuthorityError> {
        let order = self.sign_order(signer, operation, None);
        self.log_order(order)
    }

    fn apply_step(
        &mut self,
        signer: u32,
        proposal: &SignedProposal,
        index: usize,
    ) -> Result<(), AuthorityError> {
        let order = self.sign_order(signer, &proposal.operations[index], Some(proposal));
        self.log_order(order)
    }

    /// Has the last of `approvers` order `operation`.
    fn order_approved(
        &mut self,
        approvers: &[u32],
        operation: &Operation,
    ) -> Result<(), AuthorityError> {
        let proposal = self.propose(std::slice::from_ref(operation), approvers);
        self.apply_step(*approvers.last().unwrap(), &proposal, 0)
    }
}

const ONE_OF_TWO: Result<(), AuthorityError> = Err(AuthorityError::TooFewApprovals {
    required: 2,
    found: 1,
});
const EVICTION: Operation = Operation::Evict(CoordinatorId(4));

#[test]
fn no_key_and_no_site_gives_an_admin_order_alone() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let setup = list_setup_operations(create_settings(), 4);
    let proposal = cluster.propose(&setup, &[1, 2]);
    (0..setup.len()).for_each(|index| cluster.apply_step(3, &proposal, index).unwrap());
    let (state, dimension) = (create_model_state(0, &1), DIMENSION as u64);
    for operation in [
        Operation::LoadModel { state, dimension },
        Operation::ReplaceModel(ModelChange {
            state,
            dimension,
            source_round: None,
            ended_round: 0,
        }),
        configure_retention(1),
        Operation::SetSizes(None),
        Operation::Attach(Default::default()),
        Operation::OpenRounds {
            first_round: 1,
            round_count: 1,
            change: Some(Default::default()),
        },
        Operation::SetCheckpoints(CheckpointPolicy::default()),
        create_enrollment([9]),
        Operation::RotateKey(BankId(1), get_public_key(&derive_key(BankId(1), 1))),
        Operation::Revoke(BankId(1).into()),
        Operation::Revoke(get_operator(3)),
        Operation::RevokeNonMember(CoordinatorId(9)),
        Operation::RestateRevokedKeys(Default::default()),
        Operation::AddCoordinator(create_member(9)),
        Operation::ReplaceCoordinator {
            old: CoordinatorId(3),
            new: create_member(9),
        },
        EVICTION,
        Operation::AddOperator(create_operator_key(9)),
        grant_role(9, OperatorRole::Admin, 3),
        Operation::SetApprovalThreshold(1),
        Operation::Drain(CoordinatorId(3).into()),
        Operation::Undrain(get_verifier(1)),
        Operation::Register(vec![create_registration(get_verifier(20), 2)]),
        Operation::Register(vec![create_registration(get_verifier(1), 1)]),
        Operation::Register(vec![create_registration(CoordinatorId(9).into(), 1)]),
        Operation::Register(
            [(20, 1), (21, 2)]
                .map(|(id, site)| create_registration(get_ingest(id), site))
                .into(),
        ),
    ] {
        let mut cluster = cluster.clone();
        if operation.opens_rounds() {
            cluster.order_alone(1, &Operation::Pause).unwrap();
        }
        assert_eq!(
            cluster.order_alone(1, &operation),
            ONE_OF_TWO,
            "{operation}"
        );
        assert_eq!(
            cluster.order_approved(&[1, 5], &operation),
            ONE_OF_TWO,
            "{operation}"
        );
        let mut forged = cluster.propose(std::slice::from_ref(&operation), &[1]);
        let signatures = &mut forged.approvals.signatures;
        signatures.insert(get_operator(2), signatures[&get_operator(1)]);
        assert_eq!(cluster.apply_step(1, &forged, 0), ONE_OF_TWO, "{operation}");
        assert_eq!(
            cluster.order_approved(&[1, 2], &operation),
            Ok(()),
            "{operation}"
        );
    }
}

#[test]
fn each_role_orders_only_its_own_operations() {
    let mut cluster = Cluster::new(create_shared_consortium());
    for (id, role) in (10..).zip(OperatorRole::ALL) {
        cluster
            .order_approved(&[1, 2], &grant_role(id, role, 3))
            .unwrap();
        let node = get_verifier(id);
        for operation in [
            Operation::Pause,
            Operation::Register(vec![create_registration(node, 3)]),
            Operation::Drain(node),
            Operation::Undrain(node),
            Operation::Drain(CoordinatorId(3).into()),
        ] {
            let result = cluster.order_alone(id, &operation);
            assert_eq!(
                result.is_ok(),
                role >= OperatorRole::Operator,
                "{role} {operation}"
            );
        }
        let result = cluster.order_approved(&[id, 1], &create_enrollment([id]));
        assert_eq!(result.is_ok(), role == OperatorRole::Admin, "{role}");
        let proposal = cluster.propose(&[create_enrollment([id + 10])], &[1, 2]);
        let result = cluster.apply_step(id, &proposal, 0);
        assert_eq!(result.is_ok(), role >= OperatorRole::Operator, "{role}");
    }
}

#[test]
fn steps_apply_once_and_in_order_wherever_the_head_is() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let proposal = cluster.propose(&[create_enrollment([1]), configure_retention(3)], &[1, 2]);
    let out_of_order = Err(AuthorityError::NotTheNextStep);
    assert_eq!(cluster.apply_step(1, &proposal, 1), out_of_order);
    let other = cluster.sign_order(1, &create_enrollment([2]), Some(&proposal));
    assert_eq!(cluster.log_order(other), out_of_order);
    for index in 0..2 {
        cluster.order_alone(4, &Operation::Pause).unwrap();
        cluster
            .order_approved(&[3, 4], &create_enrollment([7]))
            .unwrap();
        assert_eq!(cluster.apply_step(1, &proposal, index), Ok(()));
        assert_eq!(cluster.apply_step(1, &proposal, index), out_of_order);
    }
}

#[test]
fn proposal_ends_when_superseded_withdrawn_expired_or_its_approver_is_revoked() {
    let mut base = Cluster::new(create_shared_consortium());
    let proposal = base.propose(&[configure_retention(1)], &[1, 2]);
    let withdrawal = Operation::WithdrawApproval(proposal.compute_id());

    let mut cluster = base.clone();
    cluster
        .order_approved(&[2, 3], &configure_retention(9))
        .unwrap();
    assert_eq!(
        cluster.apply_step(1, &proposal, 0),
        Err(AuthorityError::Superseded)
    );

    let mut cluster = base.clone();
    cluster.order_alone(2, &withdrawal).unwrap();
    assert_eq!(cluster.apply_step(1, &proposal, 0), ONE_OF_TWO);

    let mut cluster = base.clone();
    cluster
        .order_approved(&[3, 4], &Operation::Revoke(get_operator(2)))
        .unwrap();
    assert_eq!(cluster.apply_step(1, &proposal, 0), ONE_OF_TWO);

    let mut late = base
        .sign_order(1, &proposal.operations[0], Some(&proposal))
        .statement;
    late.unix_time_s = PROPOSAL_LIFETIME.as_secs() + 1;
    assert_eq!(
        base.log_order(sign_as(get_operator(1), late)),
        Err(AuthorityError::Expired)
    );

    base.order_alone(3, &withdrawal).unwrap();
    assert_eq!(base.apply_step(1, &proposal, 0), Ok(()));
}

#[test]
fn others_replace_a_lost_key_and_always_keep_a_quorum() {
    let mut cluster = Cluster::new(create_shared_consortium());
    cluster
        .order_approved(&[1, 2], &Operation::Revoke(get_operator(3)))
        .unwrap();
    cluster
        .order_approved(&[1, 2], &grant_role(6, OperatorRole::Admin, 3))
        .unwrap();
    cluster
        .order_approved(&[6, 4], &create_enrollment([1]))
        .unwrap();
    for demotion in [
        Operation::Revoke(get_operator(4)),
        grant_role(4, OperatorRole::Auditor, 4),
        grant_role(4, OperatorRole::Admin, 1),
        EVICTION,
    ] {
        assert_eq!(
            cluster.order_approved(&[4, 1], &demotion),
            ONE_OF_TWO,
            "{demotion}"
        );
    }
    let mut shared_key = create_operator_key(1);
    shared_key.id = 7;
    for (operation, expected) in [
        (
            Operation::SetApprovalThreshold(4),
            "needs admins at more than 4 sites",
        ),
        (Operation::SetApprovalThreshold(0), "expected at least 1"),
        (grant_role(7, OperatorRole::Admin, 9), "has no coordinator"),
        (grant_role(3, OperatorRole::Admin, 3), "is revoked"),
        (
            Operation::SetOperator(shared_key, Grant::create_admin(Some(SiteId(2)))),
            "in use",
        ),
        (
            Operation::SetOperator(create_operator_key(7), Grant::create_admin(None)),
            "needs a site",
        ),
    ] {
        let error = cluster
            .state
            .check_key_operation(&operation)
            .unwrap_err()
            .to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn submitter_cannot_add_a_name_to_the_approvers() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let mut proposal = cluster.propose(&[create_enrollment([1])], &[1, 2]);
    let signatures = &mut proposal.approvals.signatures;
    signatures.insert(get_operator(3), signatures[&get_operator(1)]);
    assert_eq!(
        cluster.apply_step(1, &proposal, 0),
        Err(AuthorityError::InvalidProposal)
    );
}

#[test]
fn sealed_round_is_aborted_only_with_approvals() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let setup = list_setup_operations(create_settings(), 4);
    let proposal = cluster.propose(&setup, &[1, 2]);
    (0..setup.len()).for_each(|index| cluster.apply_step(1, &proposal, index).unwrap());
    let mut rounds = support::cluster::Cluster {
        state: cluster.state.clone(),
        log: Vec::new(),
    };
    rounds.advance();
    rounds.accept_banks(0..4);
    rounds.close();
    cluster.state = rounds.state;
    let abort = Operation::Abort {
        round: 1,
        reason: String::new(),
    };
    for (is_sealed, is_approved) in [(false, false), (true, false), (true, true)] {
        let mut cluster = cluster.clone();
        let mut signer = create_signer(CoordinatorId(3), &cluster.consortium, Record::default());
        if is_sealed {
            drop(signer.sign_seal(&cluster.state).unwrap());
        }
        match is_approved {
            true => cluster.order_approved(&[1, 2], &abort).unwrap(),
            false => cluster.order_alone(1, &abort).unwrap(),
        }
        let mut list_signed = |state: &ClusterState| {
            let output = signer.sign_logged(state).sync(|_| Ok::<_, ()>(())).unwrap();
            Vec::from_iter(output.signatures.into_iter().map(|(subject, _)| subject))
        };
        let vote = Vote {
            request_index: 0,
            is_consent: !is_sealed || is_approved,
        };
        let expected = match vote.is_consent {
            true => Subject::AbortStep(1, 0, AbortStep::Consent),
            false => Subject::AbortVote(1, vote),
        };
        assert_eq!(list_signed(&cluster.state), [expected]);
        // A lying leader can log the abort although this signer has not consented.
        for id in [1, 2, 4].map(CoordinatorId) {
            let command = create_endorsement(&cluster.state, id).unwrap();
            cluster.state.apply(command, &mut Changes::default());
        }
        assert_eq!(
            list_signed(&cluster.state).contains(&Subject::Abort(1)),
            vote.is_consent
        );
    }
}

#[test]
fn orders_do_not_verify_under_a_consortium_with_a_lower_threshold() {
    let mut cluster = Cluster::new(create_shared_consortium());
    cluster
        .order_approved(&[1, 2], &create_enrollment([1]))
        .unwrap();
    let mut consortium = create_shared_consortium();
    consortium.approval_threshold = Some(1);
    assert!(cluster.state.verify_evidence(&consortium).is_err());
}

/// A sealed pause is longer than the original.
#[test]
fn orders_within_the_quota_replay_in_the_view_of_every_task() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let task = create_task(&cluster.state, "wire");
    let creation = Operation::CreateTask.to_task(Some(&task));
    cluster.order_approved(&[1, 2], &creation).unwrap();
    let large = Operation::Register(vec![create_registration(get_verifier(1), 4); 1_800]);
    let large_count = (16 << 20) / encoding::encode(&cluster.sign_order(4, &large, None)).len() - 1;
    let pauses = std::iter::repeat(Operation::Pause.to_task(Some(&task)));
    for operation in std::iter::repeat_n(large, large_count).chain(pauses) {
        let order = cluster.sign_order(4, &operation, None);
        if let Err(error) = cluster.state.get_authority().check_order(&order) {
            assert_eq!(error, AuthorityError::QuotaExceeded(get_operator(4)));
            break;
        }
        (cluster.state).apply(Command::from_order(order.into()), &mut Changes::default());
    }
    check_public_views(&cluster.consortium, &cluster.state);
}

#[test]
fn one_key_cannot_grow_the_chain_without_limit() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let register =
        |count| Operation::Register(vec![create_registration(get_verifier(1), 4); count]);
    let result = cluster.order_alone(4, &register(2_000));
    assert!(matches!(result, Err(AuthorityError::TooLong(_))));
    let operation = register(1_800);
    let applied_count = (0..300).position(|_| {
        let order = cluster.sign_order(4, &operation, None);
        (cluster.state).apply(Command::from_order(order.into()), &mut Changes::default());
        cluster.state.operations.last().unwrap().error.is_some()
    });
    assert!(applied_count.is_some_and(|count| count > 250));
    let exceeded = Err(AuthorityError::QuotaExceeded(get_operator(4)));
    assert_eq!(cluster.order_alone(4, &Operation::Pause), exceeded);
    cluster.order_alone(3, &Operation::Pause).unwrap();
    cluster
        .order_approved(&[1, 2], &create_enrollment([1]))
        .unwrap();
    assert_eq!(cluster.order_alone(4, &Operation::Pause), exceeded);
    let chain = &cluster.state.operator_chain;
    let key = chain.get_key(get_operator(4)).unwrap();
    let grant = chain.get_grant(get_operator(4)).unwrap();
    let pinning = Operation::SetOperator(OperatorKey { id: 4, key }, grant);
    cluster.order_approved(&[1, 2], &pinning).unwrap();
    cluster.order_alone(4, &Operation::Pause).unwrap();
}

#[test]
fn one_key_neither_fills_the_pool_nor_moves_the_head_under_its_revocation() {
    let (mut cluster, mut pool) = (
        Cluster::new(create_shared_consortium()),
        ProposalPool::default(),
    );
    let mut add = |cluster: &Cluster, sender, proposal: &SignedProposal| {
        let authority = cluster.state.get_authority();
        let result = pool.add_proposal(authority, get_operator(sender), proposal.clone(), 0);
        let is_blocked =
            |&id: &u32| (pool.find_blocking_proposal(authority, get_operator(id), 0)).is_some();
        result.map(|()| Vec::from_iter((1..=5).filter(is_blocked)))
    };
    for index in 0..17 {
        let proposal = cluster.propose(&[Operation::Revoke(get_operator(2))], &[1, 5]);
        let expected = match index {
            16 => Err(PoolError::TooManyProposals(get_operator(1))),
            _ => Ok(vec![]),
        };
        assert_eq!(add(&cluster, 1, &proposal), expected);
    }
    let mut revocation = cluster.propose(&[Operation::Revoke(get_operator(1))], &[2]);
    assert_eq!(
        add(&cluster, 5, &revocation),
        Err(PoolError::NotApproved(get_operator(5)))
    );
    assert_eq!(add(&cluster, 2, &revocation), Ok(vec![]));
    let mut forged = revocation.clone();
    let signature = sign_as(get_operator(1), forged.approvals.proposal.clone()).signature;
    forged
        .approvals
        .signatures
        .insert(get_operator(2), signature);
    assert_eq!(add(&cluster, 1, &forged), Ok(vec![]));
    forged.operations = vec![Operation::Pause];
    assert_eq!(add(&cluster, 1, &forged), Err(PoolError::Inconsistent));
    let mut second = revocation.clone();
    second.approvals.signatures.clear();
    for proposal in [&mut second, &mut revocation] {
        proposal.add_approval(sign_as(
            get_operator(3),
            proposal.approvals.proposal.clone(),
        ));
    }
    assert_eq!(add(&cluster, 3, &second), Ok(vec![1, 5]));
    cluster.apply_step(3, &revocation, 0).unwrap();
    let later = cluster.propose(&[create_enrollment([1])], &[2]);
    assert_eq!(add(&cluster, 2, &later), Ok(vec![]));
}

#[test]
fn site_cannot_end_an_approved_drain_alone() {
    let mut cluster = Cluster::new(create_shared_consortium());
    let [drain, undrain] =
        [Operation::Drain, Operation::Undrain].map(|it| it(CoordinatorId(3).into()));
    cluster.order_approved(&[1, 2], &drain).unwrap();
    cluster.order_alone(3, &drain).unwrap();
    assert_eq!(cluster.order_alone(3, &undrain), ONE_OF_TWO);
    cluster.order_approved(&[3, 2], &undrain).unwrap();
    for operation in [drain, undrain] {
        cluster.order_alone(3, &operation).unwrap();
    }
}
