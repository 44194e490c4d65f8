//! Clipping and stochastic rounding.

use std::convert::Infallible;

use proofgate_model::{QuantizedUpdate, TrainingPlan, TrainingSettings, quantize};
use proptest::prelude::*;
use rand::{Rng, RngExt, TryRng};

use crate::support::*;

/// With every byte `0xff`, each coordinate is rounded up; with 0, down.
struct ConstantRng(u8);

impl TryRng for ConstantRng {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(u32::from_le_bytes([self.0; 4]))
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(u64::from_le_bytes([self.0; 8]))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        bytes.fill(self.0);
        Ok(())
    }
}

fn create_plan(
    dimension: usize,
    coordinate_bound: u16,
    squared_norm_bound: u64,
    scale: f64,
) -> TrainingPlan {
    TrainingPlan {
        coordinate_bound,
        squared_norm_bound,
        scale,
        ..resolve_toml("", dimension)
    }
}

/// Quantizes `update` and asserts both integer bounds.
fn quantize_checked(plan: &TrainingPlan, update: &[f32], rng: &mut impl Rng) -> QuantizedUpdate {
    let quantized = quantize(plan, update, rng).unwrap();
    assert_eq!(quantized.values.len(), plan.dimension);
    assert!(
        quantized
            .values
            .iter()
            .all(|value| value.unsigned_abs() <= plan.coordinate_bound)
    );
    let squared_norm: u64 = quantized
        .values
        .iter()
        .map(|value| u64::from(value.unsigned_abs()).pow(2))
        .sum();
    assert!(squared_norm <= plan.squared_norm_bound);
    assert!((0.0..=1.0).contains(&quantized.clipping.l2_scale_factor));
    quantized
}

/// Laplace-distributed coordinates with the given L2 norm.
fn generate_update(dimension: usize, l2_norm: f64) -> Vec<f32> {
    let mut rng = create_rng(1);
    let values: Vec<f64> = (0..dimension)
        .map(|_| (rng.random::<f64>() / rng.random::<f64>()).ln())
        .collect();
    let factor = l2_norm / values.iter().map(|value| value * value).sum::<f64>().sqrt();
    values.iter().map(|value| (value * factor) as f32).collect()
}

#[test]
fn clip_report_states_how_much_was_clipped() {
    let plan = create_plan(3, 35, 2500, 0.5);
    let quantized = quantize_checked(&plan, &[60.0, -80.0, 0.0], &mut create_rng(0));
    assert_eq!(quantized.values, [30, -35, 0]);
    let report = quantized.clipping;
    assert_eq!(
        (
            report.original_l2_norm,
            report.l2_scale_factor,
            report.clipped_coordinate_count
        ),
        (100.0, 0.25, 1)
    );
    assert!(report.is_clipped());
    assert_error_contains(
        quantize(&plan, &[0.0], &mut create_rng(0)),
        "update has 1 coordinates",
    );
    assert_error_contains(
        quantize(&create_plan(1, 32768, 1, 1.0), &[0.0], &mut create_rng(0)),
        "is 32768",
    );
}

#[test]
fn large_values_within_large_bounds_stay_distinct() {
    let plan = resolve_toml("l2_bound = 1000\ncoordinate_bound = 500\nscale = 0.25", 3);
    assert_eq!(
        quantize_checked(&plan, &[9.0, 90.0, -400.0], &mut create_rng(0)).values,
        [36, 360, -1600]
    );
}

#[test]
fn rounding_never_exceeds_the_norm_bound() {
    let plan = resolve_toml("l2_bound = 1\nbits = 8\ncoordinate_bound = 0.5", 4096);
    let update = generate_update(4096, 1.0);
    for seed in 0..500 {
        assert!(
            quantize_checked(&plan, &update, &mut create_rng(seed))
                .clipping
                .l2_scale_factor
                > 0.96
        );
    }
    // Rounding every coordinate away from zero is far beyond the headroom.
    let positive_update: Vec<_> = update.iter().map(|value| value.abs()).collect();
    let factor = quantize_checked(&plan, &positive_update, &mut ConstantRng(0xff))
        .clipping
        .l2_scale_factor;
    assert!((0.7..0.96).contains(&factor), "factor is {factor}");
}

#[test]
fn rounding_is_unbiased_within_and_at_the_norm_bound() {
    const TRIAL_COUNT: u32 = 20_000;
    let update = [0.01, -0.01, 0.25, -0.5, 0.999, 3.3, -7.75, 20.5, -19.1];
    for squared_norm_bound in [10_000, 600, 8] {
        let plan = create_plan(update.len(), 127, squared_norm_bound, 1.0);
        let mut rng = create_rng(2);
        let factor = quantize_checked(&plan, &update, &mut rng)
            .clipping
            .l2_scale_factor;
        assert!(factor > 0.0 && (factor == 1.0) == (squared_norm_bound == 10_000));
        let samples: Vec<_> = (0..TRIAL_COUNT)
            .map(|_| quantize_checked(&plan, &update, &mut rng).values)
            .collect();
        for (index, &value) in update.iter().enumerate() {
            let mean = samples
                .iter()
                .map(|sample| f64::from(sample[index]))
                .sum::<f64>()
                / f64::from(TRIAL_COUNT);
            let expected = f64::from(value) * factor;
            let fraction = expected.rem_euclid(1.0);
            let standard_error = (fraction * (1.0 - fraction) / f64::from(TRIAL_COUNT)).sqrt();
            assert!(
                (mean - expected).abs() <= 5.0 * standard_error,
                "mean {mean}, expected {expected}"
            );
        }
    }
}

#[test]
fn few_bits_do_not_clamp_a_sparse_update() {
    for (bits, dimension) in [(8, 4096), (8, 2_000_000), (2, 100_000)] {
        let plan = resolve_toml(&format!("l2_bound = 1\nbits = {bits}"), dimension);
        let mut update = vec![0.0; dimension];
        update[7] = 0.99;
        let quantized = quantize_checked(&plan, &update, &mut create_rng(0));
        assert!(!quantized.clipping.is_clipped());
        assert_near(
            f64::from(quantized.values[7]) * plan.scale,
            0.99,
            plan.scale,
        );
    }
}

#[test]
fn defaults_preserve_an_update_at_the_norm_bound() {
    // The default coordinate bound at 16 bits is the L2 bound, so rounding noise grows with `sqrt(d)`.
    for (dimension, l2_norm, default_error) in [(4096, 1.0, 0.001), (2_000_000, 5.5, 0.018)] {
        let update = generate_update(dimension, l2_norm);
        for (settings, max_relative_error) in [
            ("", default_error),
            ("coordinate_bound = 0.125", 0.001),
            ("bits = 8", 0.43),
            ("bits = 8\nversion = 1", 0.12),
        ] {
            let plan = resolve_toml(&format!("l2_bound = {l2_norm}\n{settings}"), dimension);
            let quantized = quantize_checked(&plan, &update, &mut create_rng(3));
            let errors = quantized
                .values
                .iter()
                .zip(&update)
                .map(|(&step_count, &value)| f64::from(step_count) * plan.scale - f64::from(value));
            let relative_error = errors.map(|error| error * error).sum::<f64>().sqrt() / l2_norm;
            assert!(
                relative_error < max_relative_error,
                "{relative_error} with {settings:?}"
            );
            assert_eq!(quantized.clipping.clipped_coordinate_count, 0);
        }
    }
}

fn generate_coordinate() -> impl Strategy<Value = f32> {
    use prop::num::f32::{NEGATIVE, NORMAL, POSITIVE, SUBNORMAL, ZERO};
    prop_oneof![
        POSITIVE | NEGATIVE | NORMAL | SUBNORMAL | ZERO,
        Just(f32::MAX),
        Just(f32::MIN)
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn both_bounds_hold_for_any_plan_update_and_random_bits(
        update in prop_oneof![
            prop::collection::vec(generate_coordinate(), 1..40),
            prop::collection::vec(-3.0..3.0f32, 1..1500),
        ],
        coordinate_bound in prop_oneof![Just(1), Just(32767), 1..=32767u16],
        squared_norm_bound in prop_oneof![0..3u64, 0..3000u64, 0..1u64 << 36, any::<u64>()],
        scale in prop_oneof![Just(1e-30), Just(1e30), Just(1.0), 1e-5..2.0f64],
        seed: u64,
    ) {
        let plan = create_plan(update.len(), coordinate_bound, squared_norm_bound, scale);
        quantize_checked(&plan, &update, &mut create_rng(seed));
        quantize_checked(&plan, &update, &mut ConstantRng(0));
        quantize_checked(&plan, &update, &mut ConstantRng(0xff));
    }

    #[test]
    fn integers_exactly_at_both_bounds_are_unchanged(values in prop::collection::vec(-32767..=32767i16, 1..100), byte: u8) {
        let coordinate_bound = values.iter().map(|value| value.unsigned_abs()).max().unwrap().max(1);
        let squared_norm_bound = values.iter().map(|&value| i64::from(value).pow(2) as u64).sum();
        let scale = TrainingSettings::from_integer_bounds(1, 1).scale.unwrap();
        let update: Vec<_> = values.iter().map(|&value| f32::from(value) * scale as f32).collect();
        let plan = create_plan(values.len(), coordinate_bound, squared_norm_bound, scale);
        let quantized = quantize_checked(&plan, &update, &mut ConstantRng(byte));
        prop_assert!(!quantized.clipping.is_clipped());
        prop_assert_eq!(quantized.values, values);
    }
}
