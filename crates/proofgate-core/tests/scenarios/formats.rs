//! Frozen vectors of the signed formats, computed without this crate. A change that fails a test
//! here invalidates the signatures that banks have stored, and needs a new `Statement::DOMAIN`.

use ed25519_dalek::SigningKey;
use proofgate_core::{encoding::*, protobuf::Message as _, *};
use proofgate_model::{
    MetricMean, NormBin, NormSummary, Optimizer, ReportPlan, RoundReport, SegmentPlan,
    TrainingPlan, UpdateProfile,
};

use crate::{
    assert_matches,
    support::{OPERATOR, cluster::Cluster, create_consortium, create_order, sign_as},
};

const STATE: ModelState = ModelState {
    model: create_blob(4, 5),
    optimizer_state: create_blob(6, 7),
    profile: UpdateProfile::EMPTY,
};

const fn create_digest(byte: u8) -> Digest {
    Digest([byte; 32])
}

const fn create_blob(byte: u8, length: u64) -> BlobRef {
    BlobRef {
        hash: create_digest(byte),
        length,
    }
}

/// `text` is hexadecimal; `01*32` stands for 32 bytes of value 1.
fn expand_hex(text: &str) -> String {
    let expand_field = |field: &str| {
        field
            .strip_suffix("*32")
            .map_or(field.to_owned(), |byte| byte.repeat(32))
    };
    text.split(' ').map(expand_field).collect()
}

/// Checks that the version-1 `bytes` upgrade to `statement`, and that both have `expected_digest`.
#[track_caller]
fn assert_upgraded<T>(statement: &T::Current, bytes: &str, expected_digest: &str)
where
    T: Statement + serde::de::DeserializeOwned + v1::Upgrade<Current: Statement>,
{
    let stored: T = decode(&hex::decode(expand_hex(bytes)).unwrap()).unwrap();
    assert_frozen(&stored, bytes, expected_digest);
    assert_eq!(encode(&stored.upgrade()), encode(statement));
    assert_eq!(statement.compute_digest().to_string(), expected_digest);
}

#[track_caller]
fn assert_frozen<T: Statement + serde::de::DeserializeOwned>(
    statement: &T,
    expected_bytes: &str,
    expected_digest: &str,
) {
    let expected_bytes = expand_hex(expected_bytes);
    assert_eq!(hex::encode(encode(statement)), expected_bytes);
    assert_eq!(
        decode::<T>(&hex::decode(expected_bytes).unwrap())
            .unwrap()
            .compute_digest()
            .to_string(),
        expected_digest
    );
}

#[test]
fn bank_statements_are_frozen() {
    let (cluster_id, round, model_hash, bank) =
        (create_digest(1), 300, create_digest(2), BankId(17));
    let commitment = Commitment {
        cluster_id,
        round,
        model_hash,
        bank,
        limits: (4_096, 127, 10_000),
        bytes: vec![0xaa, 0xbb, 0xcc].into(),
    };
    assert_frozen(
        &commitment,
        "01*32 ac02 02*32 11 8020 7f 904e 03 aabbcc",
        "31de7763add580dd56dfd1619dbdb160b1bf0e5c46b8616481d07f054f21fbd1",
    );
    let header = Header {
        cluster_id,
        round,
        model_hash,
        bank,
        commitment: create_digest(3),
        proof: create_digest(4),
        masked_update: create_digest(5),
    };
    assert_frozen(
        &header,
        "01*32 ac02 02*32 11 03*32 04*32 05*32",
        "8704c519371515a43559bb0bf39ffbe94a87e877182b174897b479914d294d1f",
    );
    let mut signed = BankSigned::sign(header, &SigningKey::from_bytes(&[9; 32]));
    assert_eq!(
        hex::encode(signed.signature.to_bytes()),
        "0bf02d5f959d3f3ba42c26b1f2921f8d1ea76a158c6751c9b20fa4c2b562b385ca6eeaf628af42edb264caa4f497f49c036f0b61147f65fb1113198605652109"
    );
    assert_eq!(signed.verify(), Ok(()));
    signed.statement.round += 1;
    assert_matches!(signed.verify(), Err(SignatureError::Invalid { .. }));
}

#[test]
fn acceptances_are_frozen() {
    let batch = AcceptanceBatch {
        cluster_id: create_digest(1),
        round: 300,
        index: 2,
        leaf_count: 3,
        root: create_digest(4),
    };
    assert_frozen(
        &batch,
        "01*32 ac02 02 03 04*32",
        "a88867548a0169a2ff67a2b1aeeade9defffc263697e769331dce1dad62e4281",
    );
    let leaves = (0..3).map(|bank| Acceptance {
        bank: BankId(bank),
        submission: create_digest(1),
        commitment: create_digest(2),
    });
    assert_eq!(
        AcceptanceTree::build(leaves).get_root().to_string(),
        "538899ae971f53df2ad5e473d7476c70bf44fe21b923e10a4fbcd11772b30617"
    );
}

#[test]
fn committee_is_frozen() {
    let member = Member {
        id: CoordinatorId(3),
        address: "a:1".into(),
        signing_key: PublicKey([4; 32]),
        wrapping_key: PublicKey([5; 32]),
    };
    assert_frozen(
        &Committee {
            cluster_id: create_digest(1),
            version: 2,
            first_round: 300,
            members: vec![member],
        },
        "01*32 02 ac02 01 03 03613a31 04*32 05*32",
        "be99cd37e4ee04340d44adc7a5c1fc78971b76c23890e28d852dce51ba98f660",
    );
}

#[test]
fn announcement_is_frozen() {
    let announcement = Announcement {
        cluster_id: create_digest(1),
        round: 300,
        previous_certificate: create_digest(2),
        base: STATE,
        plan: TrainingPlan {
            dimension: 4_096,
            coordinate_bound: 127,
            squared_norm_bound: 10_000,
            scale: 0.5,
            optimizer: Optimizer::FedAvg { learning_rate: 1.0 },
            statistics: None,
            report: None,
            step_bits: None,
            min_variance_ratio: None,
            levels: None,
            version: None,
        },
        duration_ms: 600_000,
        bank_count: 3_000,
        min_participants: 10,
        operator_chain: None,
        subset_keys: vec![PublicKey([8; 32])],
    };
    assert_upgraded::<v1::Announcement>(
        &announcement,
        "01*32 ac02 02*32 04*32 05 06*32 07 8020 7f 904e 000000000000e03f 00 000000000000f03f c0cf24 b817 0a 01 08*32",
        "606780909bf9838713bbb5bf550f7454cd07999a0f0a5e5d3e3b8ae1e57e6e85",
    );

    // Release 0.1 made proofs of this length. An upgraded cluster has narrower rows.
    let mut large = announcement.clone();
    (large.plan.dimension, large.plan.coordinate_bound) = (2_000_000, 32767);
    large.plan.squared_norm_bound = 2_000_000 * 32767 * 32767;
    large.subset_keys = vec![PublicKey([8; 32]); 3];
    let get_proof_length = |it: &Announcement| it.to_context().unwrap().parameters.get_proof_len();
    assert_eq!(get_proof_length(&large), 548_713);
    large.operator_chain = Some(create_digest(9));
    assert_eq!(get_proof_length(&large), 286_697);

    // Each field of version 2 changes the digest by itself.
    let profile = UpdateProfile {
        statistic_count: 2,
        weights: Some(NormSummary {
            median: 0.5,
            bound: 1.0,
        }),
        statistics: None,
    };
    let statistics = SegmentPlan {
        dimension: 4,
        coordinate_bound: 127,
        squared_norm_bound: 9,
        scale: 0.5,
    };
    let extensions: [&dyn Fn(&mut Announcement); 5] = [
        &|announcement| announcement.plan.step_bits = Some(4),
        &|announcement| announcement.operator_chain = Some(create_digest(9)),
        &|announcement| announcement.base.profile = profile,
        &|announcement| announcement.plan.statistics = Some(statistics),
        &|announcement| {
            announcement.plan.report = Some(ReportPlan {
                coordinate_bound: 4_095,
                metrics: Vec::new(),
            })
        },
    ];
    let mut extended = announcement.clone();
    for extend in extensions {
        let mut altered = announcement.clone();
        extend(&mut altered);
        assert_ne!(altered.compute_digest(), announcement.compute_digest());
        extend(&mut extended);
    }
    assert_frozen(
        &extended,
        "01*32 ac02 02*32 04*32 05 06*32 07 02 01 000000000000e03f 000000000000f03f 00 8020 7f 904e 000000000000e03f 00 000000000000f03f 01 04 7f 09 000000000000e03f 01 ff1f 00 01 04 c0cf24 b817 0a 01 08*32 01 09*32",
        "b3a124e58ec854a1edb725ed55862c86cfba3c8a574a05a95dce70a13fc08095",
    );
    extended.plan.min_variance_ratio = Some(0.5);
    assert_frozen(
        &extended,
        "01*32 ac02 02*32 04*32 05 06*32 07 02 01 000000000000e03f 000000000000f03f 00 8020 7f 904e 000000000000e03f 00 000000000000f03f 01 04 7f 09 000000000000e03f 01 ff1f 00 02 0104 000000000000e03f c0cf24 b817 0a 01 08*32 01 09*32",
        "97d7c9a13b243a17f4846b87910cf8bec9bcc7e1110a052ce26a814e1b491a88",
    );
}

#[test]
fn certificates_are_frozen() {
    let certify = |result| Certificate {
        cluster_id: create_digest(1),
        round: 300,
        previous_certificate: create_digest(2),
        announcement: create_digest(3),
        state: STATE,
        result,
    };
    let publication = Publication {
        participant_count: 8,
        accepted_root: create_digest(9),
        participants: create_blob(10, 11),
        aggregate: create_blob(12, 13),
        report: None,
        compact_step: None,
    };
    assert_upgraded::<v1::Certificate>(
        &certify(RoundResult::Published(publication.clone())),
        "01*32 ac02 02*32 03*32 04*32 05 06*32 07 00 08 09*32 0a*32 0b 0c*32 0d",
        "749a117506c9b7a05924304c2bd1615b058ee437566d508db37a8fbc007fa45b",
    );
    let report = RoundReport {
        l2_bound: 1.0,
        median_l2_norm: 0.5,
        clipped_count: 3,
        norm_histogram: vec![NormBin {
            minimum: 0.5,
            maximum: None,
            count: 8,
        }],
        metrics: vec![MetricMean {
            name: "ok".into(),
            mean: Some(0.5),
            reporter_count: 7,
        }],
    };
    assert_frozen(
        &certify(RoundResult::Published(Publication {
            report: Some(report.into()),
            compact_step: Some(create_blob(14, 15)),
            ..publication.clone()
        })),
        "01*32 ac02 02*32 03*32 04*32 05 06*32 07 00 00 00 00 08 09*32 0a*32 0b 0c*32 0d 01 000000000000f03f 000000000000e03f 03 01 000000000000e03f 00 08 01 026f6b 01 000000000000e03f 07 01 0e*32 0f",
        "47f5281ddc30dca2693e9ed528a3e0fec3994a9ae3856b923e16601822acce65",
    );
    let mut certificate = certify(RoundResult::Published(publication.clone()));
    let digest = certificate.compute_digest();
    let compact = certify(RoundResult::Published(Publication {
        compact_step: Some(create_blob(14, 15)),
        ..publication
    }));
    assert_ne!(compact.compute_digest(), digest);
    certificate.state.profile.statistic_count = 1;
    assert_ne!(certificate.compute_digest(), digest);

    let certify_abort = |reason| certify(RoundResult::Aborted(reason));
    assert_upgraded::<v1::Certificate>(
        &certify_abort(AbortReason::TooFewParticipants {
            accepted: 1,
            required: 10,
        }),
        "01*32 ac02 02*32 03*32 04*32 05 06*32 07 01 00 01 0a",
        "4f3cd3b555188f84e178106b0e213cbe257c394b50da8de2b70953b69a468635",
    );
    assert_upgraded::<v1::Certificate>(
        &certify_abort(AbortReason::DataLost { lost_count: 2 }),
        "01*32 ac02 02*32 03*32 04*32 05 06*32 07 01 01 02",
        "daa4cdc21fbf01ccde8700ac1a7df7e7a6e243a0843696b3fb171195684c27b9",
    );
    assert_upgraded::<v1::Certificate>(
        &certify_abort(AbortReason::Operator {
            operator: OPERATOR,
            reason: "ok".into(),
        }),
        "01*32 ac02 02*32 03*32 04*32 05 06*32 07 01 02 04 01 026f6b",
        "d8228a42320c2c4ae20e71e6aca1d9a97c627502c1972bd88b7114511273f6cf",
    );
}

#[test]
fn stored_record_names_its_version() {
    assert_eq!(Participants(Vec::new()).encode(), [1, 0]);
    assert_matches!(
        Participants::decode(&[2, 0]),
        Err(DecodeError::UnsupportedVersion {
            found: 2,
            supported: 1
        })
    );
    assert_matches!(
        Participants::decode(&[1, 0, 0]),
        Err(DecodeError::TrailingBytes(1))
    );
    assert_matches!(Participants::decode(&[1]), Err(DecodeError::Invalid(_)));
}

#[test]
fn orders_charters_and_refusals_are_frozen() {
    let (cluster_id, key) = (create_digest(1), PublicKey([4; 32]));
    let operators = vec![OperatorKey { id: 1, key }];
    assert_frozen(
        &Charter {
            cluster_id,
            first_round: 300,
            participant_floor: 10,
            operators,
        },
        "01*32 ac02 0a 01 01 04*32",
        "208d20f859ca6983fe33288140e77bde6292243d45b396c91efbc1bc0d64b9f2",
    );
    let create_order = |operation| state::Order {
        cluster_id,
        id: create_digest(2),
        previous: create_digest(3),
        unix_time_s: 300,
        approvals: None,
        operation,
        signed_operation: None,
    };
    assert_frozen(
        &create_order(state::Operation::Enroll(vec![(BankId(17), key)])),
        "01*32 02*32 03*32 ac02 02 01 11 04*32",
        "d20707414ec6bf12016ea679a01ef0d133ea7003e72161e39bc0a2bd7b6e9c75",
    );
    let node = (
        Principal::new(Role::Verifier, 5),
        Registration {
            key,
            site: SiteId(6),
        },
    );
    assert_frozen(
        &create_order(state::Operation::Register(vec![node])),
        "01*32 02*32 03*32 ac02 0b 01 03 05 04*32 06",
        "8522eb2c760f2e31b09e0761c0e853e5cad5bd2959d0e04991b35b52991c6570",
    );
    let refusal = Refusal::Late { round: 300 };
    assert_frozen(
        &RefusalNotice {
            cluster_id,
            round: 300,
            bank: BankId(17),
            subject: create_digest(2),
            refusal,
        },
        "01*32 ac02 11 02*32 00 ac02",
        "c86792f80d391d6cd006f2959ee5a7f17e752690e6be2224ebfbdabd99740790",
    );
}

#[test]
fn every_order_is_logged_in_a_field_that_earlier_releases_refuse() {
    const LAST_FIELD_OF_RELEASE_0_4: u8 = 11;
    let mut cluster = Cluster::configure(&create_consortium(4));
    let order = create_order(&cluster.state, 1_000, state::Operation::Pause);
    let command = state::Command::from_order(sign_as(OPERATOR, order).into());
    let field_number = schema::Command::encode_value(&command)[0] >> 3;
    assert!(field_number > LAST_FIELD_OF_RELEASE_0_4);
    cluster.apply(command);
    assert_eq!(cluster.state.round_limit, Some(0));
}

#[test]
fn replay_refuses_the_rules_that_an_earlier_release_refused() {
    use state::Command::{Operate, OperateV2, OperateV3};
    let commands: [fn(_) -> _; 3] = [Operate, OperateV2, OperateV3];
    let is_applied = commands.map(|to_command| {
        let mut cluster = Cluster::configure(&create_consortium(4));
        let mut settings = cluster.state.settings.clone();
        settings.training.version = Some(4);
        settings.retained_rounds += 1;
        let operation = state::Operation::Configure(settings.clone());
        let order = create_order(&cluster.state, 1_000, operation);
        cluster.apply(to_command(sign_as(OPERATOR, order).into()));
        cluster.state.settings == settings
    });
    assert_eq!(is_applied, [false, false, true]);
}
