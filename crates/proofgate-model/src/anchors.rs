//! Limits how far a minority of the banks moves a running statistic, over any number of rounds.
//!
//! The levels measure a change against the model, so a change that they admit can be repeated. From version 4
//! of the rules on, each channel therefore has an *anchor*: a mean and a variance that only a majority moves.
//! `journal/bugs/two-diverged-banks-set-the-statistics.md` has the argument.

use crate::histogram::{count_banks, estimate_norm, remove_idle};
use crate::levels::{RareChange, Support};
use crate::sides::{SIDE_CODE_COUNT, Sides};
use crate::{Fall, Moments, NormBin, SumWeights};

/// The flags that follow a channel's sides.
const VOTE_COUNT: usize = 4;

/// The codes per channel: the sides and the votes.
pub(crate) const ANCHORED_CODE_COUNT: usize = SIDE_CODE_COUNT + VOTE_COUNT;

/// The largest deviation, and distance from the anchor's mean, in deviations of the anchor. It admits
/// a column that any minority has in cents instead of dollars.
const MAX_DEVIATION_RATIO: f64 = 128.0;

/// The same limit, in the channel's own unit, for an input that has never varied at a majority.
const MAX_RARE_DEVIATION: f64 = (1u32 << 24) as f64;

/// A majority is half of the banks that have changed the channel, and at least this share of all.
const MIN_MAJORITY: f64 = 1.0 / 3.0;

/// A bank has diverged if the norm of its weights is this many times the median.
const DIVERGED_NORM_RATIO: f64 = 16.0;

/// Returns whether so many banks have diverged that the levels would admit their statistics.
fn has_diverged_minority(norms: &[NormBin]) -> bool {
    let norms = remove_idle(norms, u32::MAX);
    let bank_count = count_banks(&norms);
    let rank = bank_count.saturating_sub(bank_count.div_ceil(9).max(2));
    estimate_norm(&norms, rank) > DIVERGED_NORM_RATIO * estimate_norm(&norms, bank_count / 2)
}

/// Returns the flags of one channel. None depends on the layer's momentum.
pub(crate) fn list_votes([base, trained]: [Moments; 2], fall: Fall) -> [bool; VOTE_COUNT] {
    [
        trained != base,
        trained.mean > base.mean,
        trained.mean < base.mean,
        // The variance of the input is then over 1/32 of the model's.
        trained.variance != base.variance && fall < Fall::Steepest,
    ]
}

/// What one round's sums say about a channel.
struct Channel {
    /// The result if a minority's changes are admitted.
    proposed: Moments,
    /// The result if only a majority's are, and the rises of rare features.
    supported_or_rare: Moments,
    /// The result if only a majority's are.
    supported: Moments,
    /// The next anchor. Its variance is 0 until the input has varied at a majority.
    anchor: Moments,
    mean_limits: [f32; 2],
    variance_limits: [f32; 2],
}

impl Channel {
    fn new(
        sides: &Sides,
        [base, mut anchor]: [Moments; 2],
        (sums, sparse_sums): (&[i32], [i32; 2]),
        weights: SumWeights,
        is_hidden: bool,
    ) -> Self {
        let fractions: [f64; ANCHORED_CODE_COUNT] =
            std::array::from_fn(|index| sides.decode_fraction(sums[index], weights));
        let [.., changed, mean_rise, mean_fall, varied] = fractions;
        let majority = (changed / 2.0).max(MIN_MAJORITY);
        let (levels, fills) = (&sides.levels, sides.convert_fractions(&fractions));
        let apply_change = |support, rare_change| {
            let change = (sides.find_supported_change(
                (&fractions, sparse_sums),
                weights,
                support,
                is_hidden,
            ))
            .unwrap_or_else(|| levels.find_supported_change(&fills, support));
            let rare_change = if is_hidden {
                RareChange::None
            } else {
                rare_change
            };
            levels.apply_change(base, &fills, change, rare_change)
        };
        let supported = apply_change(Support::for_majority(majority), RareChange::Keep);
        if mean_rise >= majority && supported.mean > anchor.mean
            || mean_fall >= majority && supported.mean < anchor.mean
        {
            anchor.mean = supported.mean;
        }
        if varied >= majority {
            anchor.variance = supported.variance.max(1.0);
        }
        let deviation = match f64::from(anchor.variance) {
            0.0 => MAX_RARE_DEVIATION,
            variance => MAX_DEVIATION_RATIO * variance.sqrt(),
        };
        let offset_mean = |offset| (f64::from(anchor.mean) + offset) as f32;
        // Only false codes lower a variance against such a rise, or far below the majority's.
        let may_fall = levels.get_large_rise_share(&fills) < MIN_MAJORITY;
        let min_variance = if may_fall {
            supported.variance / 4.0
        } else {
            base.variance
        };
        let max_variance = ((deviation * deviation) as f32).max(base.variance);
        // A statistic that is already beyond a limit may stay, or return.
        Self {
            proposed: apply_change(Support::for_minority(weights), RareChange::Raise),
            supported_or_rare: apply_change(Support::for_majority(majority), RareChange::Raise),
            supported,
            anchor,
            mean_limits: [
                offset_mean(-deviation).min(base.mean),
                offset_mean(deviation).max(base.mean),
            ],
            variance_limits: [min_variance.min(max_variance), max_variance],
        }
    }

    fn clamp_moments(&self, Moments { mean, variance }: Moments) -> Moments {
        let clamp_value = |value: f32, [min, max]: [f32; 2]| value.clamp(min, max);
        Moments {
            mean: clamp_value(mean, self.mean_limits),
            variance: clamp_value(variance, self.variance_limits),
        }
    }
}

/// Applies `sums` and `sparse_sums` to `statistics`, and returns the next anchors. Without `anchors`, they start at the model's means.
/// `norms` are those of the banks' weights, and `hidden_flags` marks the channels of hidden units.
///
/// A bank that has diverged is wrong in many channels, and in some of them within the limits. So if
/// one channel would exceed a limit, all follow only the majority in this round.
pub(crate) fn apply_anchored_levels(
    sides: &Sides,
    statistics: &mut [Moments],
    (anchors, hidden_flags): (&[Moments], &[bool]),
    ([sums, sparse_sums], norms): ([&[i32]; 2], &[NormBin]),
    weights: SumWeights,
) -> Vec<Moments> {
    let has_diverged = has_diverged_minority(norms);
    let create_channel = |(index, (&base, sums)): (usize, (&Moments, _))| {
        let initial = Moments {
            variance: 0.0,
            ..base
        };
        let anchor = anchors.get(index).copied().unwrap_or(initial);
        Channel::new(sides, [base, anchor], sums, weights, hidden_flags[index])
    };
    let channel_sums = statistics.iter().zip(
        sums.chunks(ANCHORED_CODE_COUNT)
            .zip(sparse_sums.as_chunks().0.iter().copied()),
    );
    let channels = Vec::from_iter(channel_sums.enumerate().map(create_channel));
    let is_within_limits = (channels.iter()).all(|it| it.clamp_moments(it.proposed) == it.proposed);
    for (moments, channel) in statistics.iter_mut().zip(&channels) {
        *moments = channel.clamp_moments(match (is_within_limits, has_diverged) {
            (true, false) => channel.proposed,
            // Very large banks look diverged in every round, so they must not stop a rare feature.
            (true, true) => channel.supported_or_rare,
            (false, _) => channel.supported,
        });
    }
    channels.iter().map(|channel| channel.anchor).collect()
}
