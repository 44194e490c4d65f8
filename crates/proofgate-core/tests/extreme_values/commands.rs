//! Sequences of commands whose signatures are valid, so that their values reach the state machine.

use std::sync::Arc;

use proofgate_core::{decision::*, history::LedgerSummary, retention::Retention, state::*, *};
use rand::RngExt;

use crate::{
    generator::Generator,
    support::{cluster::*, proofs::sign_verdicts, *},
};

const STEP_COUNT: usize = 150;

/// Returns the number of published rounds.
pub fn apply_commands(mut generator: Generator) -> usize {
    let consortium = create_consortium(generator.select_value(&[3, 3, 4]));
    let (mut cluster, generator) = (Cluster::configure(&consortium), &mut generator);
    for step_index in 1..=STEP_COUNT {
        match (generator.0.random_range(0..14), cluster.state.round.clone()) {
            (0..=2, _) => apply_order(&mut cluster, generator),
            (3, _) => _ = cluster.apply(generator.select_value(&cluster.log)),
            (4, Some(_)) => cluster.state.begin_term(),
            (5..=7, Some(round)) => {
                (0..3).for_each(|_| submit_update(&mut cluster, &round, generator))
            }
            (8..=10, Some(round)) => {
                let number = generator.vary_value(round.get_number(), Generator::draw_u64);
                cluster.apply(Command::Round(
                    number,
                    draw_round_command(&round, generator),
                ));
            }
            (11, Some(_)) => end_round(&mut cluster, generator),
            _ => cluster.advance(),
        }
        let state = &cluster.state;
        if step_index % 10 == 0 {
            state.verify_evidence(&consortium).unwrap();
            assert_eq!(ClusterState::decode(state.encode().into()).unwrap(), *state);
            let restored = ClusterState::restore(&consortium, &[&state.to_transcript(true)]);
            restored.verify_evidence(&consortium).unwrap();
        }
        let summarize = |round| LedgerSummary::from_round(round, &state.roster);
        std::hint::black_box((
            Vec::from_iter(state.list_rounds().map(summarize)),
            Vec::from_iter(state.list_public_blobs()),
            Retention::from(state),
            state.has_weight_overflow(),
        ));
    }
    let certificates = cluster.state.certificates.iter();
    certificates
        .filter_map(|it| it.statement.get_publication())
        .count()
}

fn apply_order(cluster: &mut Cluster, generator: &mut Generator) {
    let operation = draw_operation(&cluster.state, generator);
    let order = Order {
        unix_time_s: generator.draw_u64(),
        ..create_order(&cluster.state, cluster.log.len(), operation)
    };
    let to_command =
        generator.select_value(&[Command::Operate, Command::OperateV2, Command::OperateV3]);
    cluster.apply(to_command(sign_as(OPERATOR, order).into()));
}

fn draw_operation(state: &ClusterState, generator: &mut Generator) -> Operation {
    let principal = generator.draw_principal();
    let (id, ended_round) = (principal.id, state.certificates.len() as u64);
    match generator.0.random_range(0..35) {
        0..=5 => Operation::Configure(generator.draw_round_settings()),
        6 => Operation::LoadModel {
            state: generator.draw_model_state(),
            dimension: generator.draw_u64(),
        },
        7 | 8 => Operation::ReplaceModel(ModelChange {
            state: generator.draw_model_state(),
            dimension: generator.draw_u64(),
            source_round: generator.draw_option(0.5, Generator::draw_u64),
            ended_round: generator.vary_value(ended_round, Generator::draw_u64),
        }),
        9 => create_enrollment(id..=id.saturating_add(generator.vary_value(0, |_| 300))),
        10 => Operation::RotateKey(BankId(id), get_public_key(&derive_key(principal, 1))),
        11 => Operation::Revoke(principal),
        12 => Operation::RevokeNonMember(CoordinatorId(id)),
        13 => generator.select_value(&[Operation::Drain, Operation::Undrain])(principal),
        14 => Operation::ReplaceCoordinator {
            old: CoordinatorId(generator.draw_principal().id),
            new: create_member(id),
        },
        15 => match generator.draw_option(0.5, Generator::draw_text) {
            Some(address) => Operation::MoveCoordinator(CoordinatorId(id), address),
            None => Operation::AddCoordinator(create_member(id)),
        },
        16 => Operation::Abort {
            round: generator.vary_value(ended_round + 1, Generator::draw_u64),
            reason: generator.draw_text(),
        },
        17 => Operation::Register(vec![create_registration(principal, generator.draw_u32())]),
        18 => Operation::AddOperator(create_operator_key(id)),
        19 => Operation::Evict(CoordinatorId(id)),
        20 | 21 => Operation::SetSizes(generator.draw_option(0.9, |it| BankSizes {
            class_floor: it.draw_option(0.5, Generator::draw_u32).unwrap_or(1),
            sizes: (state.roster.banks.keys().map(|&bank| (bank, it.draw_u64()))).collect(),
        })),
        22 => Operation::SetCheckpoints(CheckpointPolicy {
            count: generator.draw_u32(),
            interval: generator.draw_duration(),
        }),
        23 => Operation::RecordRefusal {
            description: generator.draw_text(),
            cause: generator.draw_text(),
        },
        24 => Operation::RestateRevokedKeys(state.roster.exclusions.revoked_keys.clone()),
        25 => Operation::SetOperator(
            create_operator_key(id),
            Grant {
                role: generator.select_value(&OperatorRole::ALL),
                site: generator.draw_option(0.8, |it| SiteId(it.draw_principal().id)),
                tasks: generator.draw_option(0.2, |it| [it.draw_text()].into()),
            },
        ),
        26 => Operation::SetApprovalThreshold(generator.draw_u32()),
        27 => Operation::WithdrawApproval(compute_hash(&id)),
        28 => {
            let drawn = generator.draw_model_state();
            Operation::ContinueTraining(PriorTraining {
                model: state.model.map_or(drawn, |(loaded, _)| loaded).model.hash,
                round_count: generator.draw_u64(),
                step_gain: generator.vary_value(2.0, Generator::draw_f64),
                weights: drawn.profile.weights,
                statistics: drawn.profile.statistics,
            })
        }
        29 => {
            let drawn = generator.draw_model_state();
            let cluster_id = state.committees.get_latest().cluster_id;
            Operation::Promote(proofgate_core::state::Promotion {
                tag: generator.vary_value("production".into(), Generator::draw_text),
                source_cluster: generator.vary_value(cluster_id, |_| compute_hash(&id)),
                round: generator.vary_value(ended_round, Generator::draw_u64),
                state: state.model.map_or(drawn, |(latest, _)| latest),
            })
        }
        30 => Operation::RevokeKeys([create_operator_key(id).key].into()),
        31 => {
            let name = generator.vary_value("rate".into(), Generator::draw_text);
            let value = generator.draw_option(0.8, |it| SettingValue::Float(it.draw_f64()));
            let file = generator.draw_option(0.8, |it| it.draw_text().into());
            let change = AttachmentChange {
                settings: [(name.clone(), value)].into(),
                files: [(name, file)].into(),
            };
            let opening = generator.draw_option(0.5, |it| Operation::OpenRounds {
                first_round: it.vary_value(state.get_next_round_number(), Generator::draw_u64),
                round_count: it.vary_value(1, Generator::draw_u64),
                change: it.draw_option(0.5, |_| change.clone()),
            });
            opening.unwrap_or(Operation::Attach(change))
        }
        _ => {
            let round_limit = generator.draw_option(0.5, Generator::draw_u64);
            generator.vary_value(Operation::Resume { round_limit }, |_| Operation::Pause)
        }
    }
}

/// Logs a commitment and a header, reports on the body, and a decision. The state machine verifies no proof.
fn submit_update(cluster: &mut Cluster, round: &Round, generator: &mut Generator) {
    let (announcement, parameters) = (&round.announcement.statement, round.to_context().parameters);
    let (bank, bounds) = (
        BankId(generator.draw_principal().id),
        parameters.get_first_bounds(),
    );
    let length = generator.vary_value(parameters.get_commitment_len(), |it| {
        it.draw_u32() as usize % 4_096
    });
    let filler = generator.0.random();
    let commitment = Commitment {
        cluster_id: announcement.cluster_id,
        round: generator.vary_value(announcement.round, Generator::draw_u64),
        model_hash: announcement.base.model.hash,
        bank,
        limits: (
            generator.vary_value(bounds.dimension as u64, Generator::draw_u64),
            bounds.coordinate_bound,
            bounds.squared_norm_bound,
        ),
        bytes: vec![filler; length].into(),
    };
    let header = Header {
        cluster_id: commitment.cluster_id,
        round: commitment.round,
        model_hash: commitment.model_hash,
        bank,
        commitment: Digest::compute(&commitment.bytes),
        proof: Digest(generator.0.random()),
        masked_update: Digest([filler; 32]),
    };
    let (id, key) = (header.compute_id(), derive_key(bank, 0));
    let mut commitment = Some(Arc::new(BankSigned::sign(commitment, &key)));
    if let Some(commitment) = commitment.take_if(|_| generator.0.random()) {
        cluster.apply(Command::Commit(commitment));
    }
    let header = BankSigned::sign(header, &key).into();
    cluster.apply(Command::Submit { header, commitment });
    for node in (0..4).map(get_ingest) {
        let report = generator.vary_value(BodyReport::Stored, |it| {
            let mismatch = BodyReport::Mismatch(Refusal::from_malformed(it.draw_text()).into());
            it.select_value(&[BodyReport::Lost, mismatch])
        });
        cluster.apply(create_body_report(round, node, id, report));
    }
    let decisions = draw_decisions(round, id, generator);
    let accepted_count = cluster.get_round().ledger.get_accepted_count();
    let fold = draw_fold(accepted_count + 1, generator);
    cluster.apply_to_round(match generator.0.random() {
        true => RoundCommand::Accept { decisions, fold },
        false => RoundCommand::Decide(decisions),
    });
}

fn draw_decisions(round: &Round, submission: SubmissionId, generator: &mut Generator) -> Decisions {
    let (claims, subsets) = (Digest::default(), round.committee.list_subsets());
    let finding = generator.vary_value(Finding::Valid(claims), |it| {
        Finding::Refused(Refusal::from_malformed(it.draw_text()))
    });
    let verdicts = (0..3).map(get_verifier).map(|source| {
        let finding = finding.clone();
        sign_verdicts(
            round,
            source,
            vec![Verdict {
                submission,
                source,
                finding,
            }],
        )
    });
    let mismatches = Vec::from_iter(generator.draw_option(0.1, Generator::draw_u32));
    let claim_checks = round.committee.members.iter().map(|member| {
        let own = (0..)
            .zip(&subsets)
            .filter(|(_, members)| members.contains(&member));
        let mismatches = mismatches.clone();
        let checks = ClaimChecks {
            announcement: round.announcement.statement.compute_digest(),
            subsets: own.map(|(subset, _)| subset).collect(),
            checks: vec![ClaimCheck {
                submission,
                claims,
                mismatches,
            }],
        };
        Arc::new(sign_as(member.id, checks))
    });
    Decisions {
        submissions: vec![submission; generator.vary_value(1, |it| it.select_value(&[0, 2]))],
        unverifiable: Vec::from_iter(generator.draw_option(0.05, |_| submission)),
        evidence: Arc::new(Evidence {
            verdicts: verdicts.collect(),
            claim_checks: claim_checks.collect(),
        }),
    }
}

fn draw_fold(accepted_count: u32, generator: &mut Generator) -> Fold {
    Fold {
        participant_count: generator.vary_value(accepted_count, Generator::draw_u32),
        masked_sum: generator.draw_blob(),
    }
}

fn draw_round_command(round: &Round, generator: &mut Generator) -> RoundCommand {
    use ExtensionCause::*;
    let causes = [
        NewTerm,
        TickGap,
        Overload,
        SlowCoordinator,
        UnreachableCoordinator,
        SlowDelivery,
    ];
    let fold = draw_fold(round.ledger.get_accepted_count(), generator);
    match generator.0.random_range(0..6) {
        0 => RoundCommand::Deadline,
        1 => RoundCommand::Fold(fold),
        2 => RoundCommand::Seal {
            participant_count: fold.participant_count,
            masked_sum: fold.masked_sum,
        },
        3 => draw_expiry(round, generator),
        _ => RoundCommand::Tick(Tick {
            elapsed_ms: generator.draw_u64(),
            round_trip_ms: generator.draw_u32(),
            extension_cause: generator.draw_option(0.5, |it| it.select_value(&causes)),
        }),
    }
}

fn draw_expiry(round: &Round, generator: &mut Generator) -> RoundCommand {
    RoundCommand::ExpireBodies(ExpiredBodies {
        bodies: (round
            .list_needed_bodies()
            .map(|it| (it.id, it.holders.clone())))
        .collect(),
        waited_ms: generator.draw_u64(),
    })
}

/// Closes the round and usually publishes it. A round that needs too many ticks is aborted.
fn end_round(cluster: &mut Cluster, generator: &mut Generator) {
    if cluster.get_round().clock.get_remaining_ms() > 20_000 {
        return cluster.request_abort();
    }
    cluster.close();
    let fold = draw_fold(cluster.get_round().ledger.get_accepted_count(), generator);
    cluster.apply_to_round(RoundCommand::Fold(fold));
    cluster.apply_to_round(draw_expiry(cluster.get_round(), generator));
    cluster.seal(fold.participant_count);
    if generator.0.random_bool(0.8) {
        let committee = cluster.get_round().committee.clone();
        cluster.certify(committee.members.iter().map(|member| member.id.0), &[1]);
        cluster.advance();
    }
}
