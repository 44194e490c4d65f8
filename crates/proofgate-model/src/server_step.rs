//! Derives the next model from the integer sum of a round, as `docs/models.md` specifies.

use crate::anchors::{ANCHORED_CODE_COUNT, apply_anchored_levels};
use crate::block_step::take_block_step;
use crate::levels::{CODE_COUNT, Levels, RareChange, Support};
use crate::sides::Sides;
use crate::statistics::CodeLayout;
use crate::step_source::{StepRule, get_range};
use crate::{CompactStep, Model, ModelError, OptimizerState, TrainingPlan};

/// What follows from the sum of a round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StepResult {
    /// The next model.
    pub model: Model,
    /// The next optimizer state.
    pub optimizer_state: OptimizerState,
    /// What banks download in place of the sum, if the plan has `step_bits`.
    pub compact_step: Option<CompactStep>,
}

/// The weights of the banks whose updates are in a sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SumWeights {
    /// The sum of the weights.
    pub total: u32,
    /// An upper bound on each weight.
    pub max_per_bank: u32,
    /// The number of banks.
    pub participant_count: u32,
}

impl From<u32> for SumWeights {
    /// Gives each of `bank_count` banks the weight 1.
    fn from(bank_count: u32) -> Self {
        Self {
            total: bank_count,
            max_per_bank: 1,
            participant_count: bank_count,
        }
    }
}

/// Applies the mean of the updates whose integer sum is `sum`. `bank_weights` has their banks'
/// weights, or their number. The model's weights take the step of the optimizer, and the statistics the mean.
///
/// The result has the same bytes on every machine, and is always finite. The moments in `state` are
/// ignored if a different kind of optimizer produced them.
pub fn take_server_step(
    model: &Model,
    state: &OptimizerState,
    plan: &TrainingPlan,
    sum: &[i32],
    bank_weights: impl Into<SumWeights>,
) -> Result<StepResult, ModelError> {
    let bank_weights = bank_weights.into();
    let total_weight = bank_weights.total;
    let [sums, statistics_sum, sparse_sum, report_sum] =
        plan.split_sum(sum, total_weight, total_weight)?;
    plan.get_weights()
        .check_length("model", model.get_dimension())?;
    let (mut statistics, mut anchors) = (model.get_statistics(), Vec::new());
    if let Some(segment) = plan.version.and(plan.levels).and(plan.statistics) {
        segment.check_length(
            "the model's statistics",
            ANCHORED_CODE_COUNT * statistics.len(),
        )?;
        let (sides, previous) = (Sides::new(Levels::new(&segment)), state.get_anchors());
        let norms = (plan.report.as_ref()).map_or(Vec::new(), |report| {
            report.decode_norms(report_sum, bank_weights.participant_count)
        });
        anchors = apply_anchored_levels(
            &sides,
            &mut statistics,
            (&previous, &model.list_hidden_flags()),
            ([statistics_sum, sparse_sum], &norms),
            bank_weights,
        );
    } else if let Some(segment) = plan.levels.and(plan.statistics) {
        let support = Support::for_minority(bank_weights);
        segment.check_length("the model's statistics", CODE_COUNT * statistics.len())?;
        let (levels, channel_sums) = (Levels::new(&segment), statistics_sum.chunks(CODE_COUNT));
        for (moments, sums) in statistics.iter_mut().zip(channel_sums) {
            let fills = std::array::from_fn(|index| levels.to_share(sums[index], bank_weights));
            let change = levels.find_supported_change(&fills, support);
            *moments = levels.apply_change(*moments, &fills, change, RareChange::Raise);
        }
    } else if let Some(segment) = &plan.statistics {
        let layout = CodeLayout::new(plan, segment, "the model's statistics", statistics.len())?;
        let unit = segment.scale / f64::from(total_weight);
        let channel_sums = statistics_sum.chunks_exact(layout.code_count);
        for (moments, sums) in statistics.iter_mut().zip(channel_sums) {
            *moments = layout.apply_change(*moments, sums, unit);
        }
    }

    let rule = StepRule {
        optimizer: plan.optimizer,
        scale: plan.scale,
        total_weight,
    };
    let (base, change) = ((model, state), [&statistics[..], &anchors]);
    let (compact_step, (model, optimizer_state)) = match plan.step_bits {
        None => {
            let read_range = |index| Ok(((), &sums[get_range(index, sums.len())]));
            (None, rule.apply_sums(model, state, change, read_range)?.0)
        }
        Some(bits) => {
            let (step, next) = match plan.has_block_step() {
                true => take_block_step(base, (rule, &statistics), sums, bits)?,
                false => {
                    CompactStep::encode_and_apply(base, (rule, change), sums, bank_weights, bits)?
                }
            };
            (Some(step), next)
        }
    };
    Ok(StepResult {
        model,
        optimizer_state,
        compact_step,
    })
}
