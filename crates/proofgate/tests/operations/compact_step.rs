//! Switches between the block code, the compact step and the exact step in a running cluster.

use proofgate_core::{BankId, Role, RoundSettings, state::Operation};
use proofgate_model::{Model, OptimizerState};

use crate::support::{
    STEP,
    cluster::{TestCluster, create_large_model_settings, create_settings},
};

/// The model is too large to be inline, and so is its step.
const DIMENSION: usize = 200_000;

fn create_step_settings(version: u32, step_bits: Option<u8>) -> RoundSettings {
    let mut settings = create_large_model_settings();
    settings.training.step_bits = Some(proofgate_model::StepBits::from_bits(step_bits));
    settings.training.version = Some(version);
    settings
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_model_is_the_exact_sum_once_the_block_code_is_off() {
    let cluster = TestCluster::create(0, 2, create_large_model_settings());
    let coordinators = cluster.list_nodes(Role::Coordinator);
    (coordinators.iter()).for_each(|&node| cluster.enable_power_loss(node).unwrap());
    let cluster = cluster.start_nodes().await;
    let initial = Model::from_flat(&vec![0.0; DIMENSION]).unwrap();
    let state = OptimizerState::default();
    cluster.operator.load_model(&initial, &state).await.unwrap();
    let (bank, shell) = (
        cluster.open_bank(BankId(1)).unwrap(),
        cluster.get_bank_shell(2),
    );
    let update = Vec::from_iter((0..DIMENSION).map(|index| (index % 7) as i16 - 3));
    shell.write_file("model.safetensors", initial.as_bytes());

    // Round 2 then leaves the record of its step. Only a coordinator that was late has the model's file.
    let failpoint = cluster.get_directory().get_path().join("model_write");
    std::fs::write(failpoint, "fail").unwrap();

    let steps = [(3, Some(2)), (3, Some(4)), (4, Some(2)), (4, None)];
    for (number, (version, step_bits)) in (1_u8..).zip(steps) {
        // `operator configure` refuses the block code, which an earlier release may have ordered.
        let settings = Operation::Configure(create_step_settings(version, step_bits));
        cluster.operator.operate(settings).await.unwrap();
        if number == 1 {
            // `operator resume` would select the latest rules, as it does in round 2.
            cluster.hold_clock();
            let round_limit = Some(1);
            let resume = || async { Ok(Operation::Resume { round_limit }) };
            cluster.operator.operate_on_head(resume).await.unwrap();
        } else {
            cluster.open_held_round().await;
        }
        let round = bank.await_next_round().await.unwrap();
        bank.submit(&round, update.clone()).await.unwrap();
        let count_received = || bank.get_session().get_client().get_byte_counts().1;
        let received_before = count_received();
        let ended = cluster.end_round(&bank, &round).await;
        let step = ended.certificate.statement.get_compact_step();
        assert_eq!(step.is_some(), step_bits.is_some());
        // Round 2 follows a download of the remainders, which runs in the background.
        if number == 3 {
            let received = count_received() - received_before;
            assert!(received < initial.as_bytes().len() as u64 / 2, "{received}");
        } else if number == 2 {
            cluster.cut_power(&coordinators).unwrap();
            cluster.kill_nodes();
            shell.write_file("expected.safetensors", ended.model.as_bytes());
            shell.run_script(&format!(
                "find ../../nodes -name {} -delete
                proofgate audit salvage --consortium ../../consortium.toml ../../nodes --unsigned --output export
                cmp export/models/2.safetensors expected.safetensors",
                ended.certificate.statement.state.model.hash
            ));
            cluster.start().await.unwrap();
        }
        let sums = update
            .iter()
            .map(|&value| f32::from(value) * f32::from(number) * STEP);
        assert_eq!(ended.model.to_flat().into_iter().eq(sums), number > 1);

        let report = shell.run_script(&format!(
            "proofgate model get --base model.safetensors --output model.safetensors
            proofgate audit fetch --round {number} --output round-{number}.audit
            proofgate audit verify round-{number}.audit --consortium ../../consortium.toml"
        ));
        assert!(report.contains("follows from the aggregate"), "{report}");
        shell.write_file("expected.safetensors", ended.model.as_bytes());
        shell.run_script("cmp model.safetensors expected.safetensors");
    }
}

/// The settings are those of a cluster that was upgraded without `operator resume`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_block_code_ends_after_one_round_without_an_order() {
    let cluster = TestCluster::create(0, 2, create_settings())
        .start_nodes()
        .await;
    let (initial, state) = (
        Model::from_flat(&[0.0; 2]).unwrap(),
        OptimizerState::default(),
    );
    cluster.operator.load_model(&initial, &state).await.unwrap();
    let settings = Operation::Configure(RoundSettings {
        training: create_step_settings(3, Some(2)).training,
        ..create_settings()
    });
    cluster.operator.operate(settings).await.unwrap();
    let bank = cluster.open_bank(BankId(1)).unwrap();
    for (number, expected) in [(1, [8.0, 0.0]), (2, [16.0, 2.0])] {
        cluster.hold_clock();
        let resume = || async {
            Ok(Operation::Resume {
                round_limit: Some(1),
            })
        };
        cluster.operator.operate_on_head(resume).await.unwrap();
        let round = bank.await_next_round().await.unwrap();
        bank.submit(&round, vec![8_i16, 1]).await.unwrap();
        let ended = cluster.end_round(&bank, &round).await;
        assert_eq!(ended.model.to_flat(), expected.map(|sum| sum * STEP));
        let report = cluster.get_bank_shell(2).run_script(&format!(
            "proofgate audit fetch --round {number} --output round.audit
            proofgate audit verify round.audit --consortium ../../consortium.toml"
        ));
        assert!(report.contains("follows from the aggregate"), "{report}");
    }
}
