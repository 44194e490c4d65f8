//! Draws values at and beyond the ends of their valid ranges.

use std::time::Duration;

use proofgate_core::*;
use proofgate_model::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::support::create_settings;

pub struct Generator(pub StdRng);

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self(StdRng::seed_from_u64(seed))
    }

    pub fn select_value<T: Clone>(&mut self, values: &[T]) -> T {
        values[self.0.random_range(..values.len())].clone()
    }

    /// Returns the result of `draw` with `probability`.
    pub fn draw_option<T>(
        &mut self,
        probability: f64,
        draw: impl FnOnce(&mut Self) -> T,
    ) -> Option<T> {
        self.0.random_bool(probability).then(|| draw(self))
    }

    /// Returns `usual` in nine of ten calls, and otherwise the result of `draw`.
    pub fn vary_value<T>(&mut self, usual: T, draw: impl FnOnce(&mut Self) -> T) -> T {
        self.draw_option(0.1, draw).unwrap_or(usual)
    }

    pub fn draw_u64(&mut self) -> u64 {
        let power = 1 << self.0.random_range(0..64);
        let center: u64 = self.select_value(&[0, 2, 4, 1_000, 10_000, 1 << 26, 1 << 32, power]);
        center.wrapping_add_signed(self.0.random_range(-1..=1))
    }

    pub fn draw_u32(&mut self) -> u32 {
        self.draw_u64() as u32
    }

    pub fn draw_f64(&mut self) -> f64 {
        let limits = [
            1e-30,
            1e-9,
            1e-3,
            0.5,
            1f64.next_down(),
            1.0,
            1e3,
            1e6,
            1e9,
            1e30,
        ];
        let valid = [
            self.select_value(&limits),
            10f64.powf(self.0.random_range(-10.0..10.0)),
        ];
        let usual = self.select_value(&valid);
        let invalid = [
            f64::NAN,
            f64::INFINITY,
            f64::MAX,
            f64::MIN,
            0.0,
            -0.0,
            5e-324,
            -1.0,
        ];
        self.vary_value(usual, |it| it.select_value(&invalid))
    }

    pub fn draw_duration(&mut self) -> Duration {
        let arbitrary = Duration::from_millis(self.draw_u64());
        let [shortest, longest] = [100, 7 * 86_400_000].map(Duration::from_millis);
        let fraction = Duration::from_nanos(100_999_999);
        self.select_value(&[arbitrary, shortest, longest, fraction, Duration::MAX])
    }

    pub fn draw_text(&mut self) -> String {
        let part = self.select_value(&[
            "loss",
            "\0\n\"'\\u{",
            "\u{10ffff}",
            "$__toml_private_datetime",
        ]);
        part.repeat(self.select_value(&[0, 1, 1, 16, 300]))
    }

    pub fn draw_principal(&mut self) -> Principal {
        use Role::*;
        let role = self.select_value(&[Bank, Coordinator, Ingest, Verifier, Operator]);
        let id = self.0.random_range(0..8);
        Principal::new(role, self.vary_value(id, Self::draw_u32))
    }

    pub fn draw_blob(&mut self) -> BlobRef {
        BlobRef {
            hash: Digest(self.0.random()),
            length: self.draw_u64(),
        }
    }

    pub fn draw_model_state(&mut self) -> ModelState {
        let draw_summary = |it: &mut Self| NormSummary {
            median: it.draw_f64().max(0.0),
            bound: it.draw_f64().max(0.0),
        };
        ModelState {
            model: self.draw_blob(),
            optimizer_state: self.draw_blob(),
            profile: UpdateProfile {
                statistic_count: self.draw_option(0.3, Self::draw_u64).unwrap_or(0) as usize,
                weights: self.draw_option(0.5, draw_summary),
                statistics: self.draw_option(0.5, draw_summary),
            },
        }
    }

    pub fn draw_round_settings(&mut self) -> RoundSettings {
        let usual = create_settings();
        RoundSettings {
            duration: self.vary_value(usual.duration, Self::draw_duration),
            recovery_window: self.vary_value(usual.recovery_window, Self::draw_duration),
            min_upload_rate: self.vary_value(usual.min_upload_rate, Self::draw_u32),
            silence_timeout: self.draw_option(0.1, Self::draw_duration),
            upload_limit: self.draw_option(0.1, Self::draw_duration),
            early_close: self.draw_option(0.3, |_| ()).is_some(),
            min_participants: self.draw_option(0.2, Self::draw_u32),
            verdict_quorum: self.vary_value(usual.verdict_quorum, Self::draw_u32),
            retained_rounds: self.draw_option(0.4, Self::draw_u32).unwrap_or(2),
            retain_proofs: self.0.random(),
            training: self.draw_training_settings(),
        }
    }

    pub fn draw_training_settings(&mut self) -> TrainingSettings {
        use OptimizerKind::*;
        let optimizer = self.select_value(&[FedAvg, FedAvgM, FedAdam]);
        let l2_bound = self.draw_option(0.3, Self::draw_f64);
        let get_probability = |is_used| if is_used { 0.3 } else { 0.01 };
        let [adaptive, momentum, adam] = [
            l2_bound.is_none(),
            optimizer == FedAvgM,
            optimizer == FedAdam,
        ]
        .map(get_probability);
        let draw_bits = |it: &mut Self| it.select_value(&[0, 1, 2, 2, 3, 8, 8, 16, 17, u8::MAX]);
        let draw_metric = |it: &mut Self| (it.draw_text(), [-it.draw_f64(), it.draw_f64()]);
        let draw_alarm = |it: &mut Self| (it.draw_text(), it.draw_f64());
        TrainingSettings {
            l2_bound,
            l2_multiple: self.draw_option(adaptive, Self::draw_f64),
            min_l2_bound: self.draw_option(adaptive, Self::draw_f64),
            max_l2_bound: self.draw_option(adaptive, Self::draw_f64),
            coordinate_bound: self.draw_option(0.3, Self::draw_f64),
            bits: self.draw_option(0.2, draw_bits),
            scale: self.draw_option(0.2, Self::draw_f64),
            optimizer,
            learning_rate: self.draw_option(0.3, Self::draw_f64),
            momentum: self.draw_option(momentum, Self::draw_f64),
            beta1: self.draw_option(adam, Self::draw_f64),
            beta2: self.draw_option(adam, Self::draw_f64),
            epsilon: self.draw_option(adam, Self::draw_f64),
            step_bits: self.draw_option(0.3, draw_bits).map(StepBits::Compact),
            statistics_bound: self.draw_option(0.2, Self::draw_f64),
            report: self.draw_option(0.2, |it| it.0.random()),
            metrics: self.draw_option(0.2, draw_metric).into_iter().collect(),
            alarm_on_fall: self.draw_option(0.02, draw_alarm).into_iter().collect(),
            alarm_on_rise: self.draw_option(0.02, draw_alarm).into_iter().collect(),
            version: self.draw_option(0.9, |it| {
                it.select_value(&[0, 1, 2, 2, 3, 3, 4, 4, u32::MAX])
            }),
        }
    }
}
