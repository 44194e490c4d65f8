//! Finds the best split of a node. It uses only exactly rounded operations, so every bank finds the same one.

use super::{Trees, specification::HESSIAN_FACTOR};

/// The inverse of the variance that is assumed for the difference between a node's weight and its parent's.
const PRIOR_PRECISION: f64 = 40.0;
/// A leaf's sum of hessians must exceed its noise by this many standard deviations.
const MIN_HESSIAN_DEVIATIONS: f64 = 2.0;

/// The sums of the gradients and of the hessians of some records.
pub(super) type Sums = [f64; 2];

pub(super) fn add_sums(first: Sums, second: Sums, factor: f64) -> Sums {
    [0, 1].map(|index| first[index] + factor * second[index])
}

/// The sums of one node for each bin of each feature.
#[derive(Clone, Debug)]
pub(super) struct Histogram {
    pub bins: Vec<Sums>,
    /// The variance of the noise in each sum of gradients.
    pub variance: f64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Split {
    pub feature_index: usize,
    /// The last bin of the left child.
    pub bin_index: usize,
    pub is_missing_left: bool,
    pub gain: f64,
    /// The index of the left child, which the right one follows.
    pub left_index: usize,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Node {
    /// The Newton step of its records, without the learning rate.
    pub weight: f64,
    pub hessian: f64,
    pub split: Option<Split>,
}

impl Node {
    /// Without noise, the weight is XGBoost's. Noise of the `variance` moves it toward `parent_weight`.
    /// Also returns the reduction of the loss, without the part that is expected from fitting the noise.
    fn fit(trees: &Trees, sums: Sums, variance: f64, parent_weight: f64) -> (Self, f64) {
        let (gradient, hessian) = (sums[0], sums[1].max(trees.min_child_weight));
        let shrinkage = PRIOR_PRECISION * variance / hessian;
        let curvature = hessian + trees.reg_lambda + shrinkage;
        let node = Self {
            weight: (shrinkage * parent_weight - gradient) / curvature,
            hessian,
            split: None,
        };
        let reduction = node.compute_reduction(trees, gradient);
        (node, reduction - 2.0 * variance / curvature)
    }

    fn compute_reduction(&self, trees: &Trees, gradient: f64) -> f64 {
        -self.weight * (2.0 * gradient + (self.hessian + trees.reg_lambda) * self.weight)
    }
}

impl Histogram {
    /// Returns the histogram of the sibling of `child`, if this is their parent's.
    pub fn subtract_child(&self, child: &Self) -> Self {
        let pairs = self.bins.iter().zip(&child.bins);
        Self {
            bins: (pairs.map(|(&own, &child)| add_sums(own, child, -1.0))).collect(),
            variance: self.variance + child.variance,
        }
    }

    /// Lists the bins of each feature, with their total.
    fn list_features<'a>(&'a self, trees: &'a Trees) -> impl Iterator<Item = (&'a [Sums], Sums)> {
        trees.features.iter().scan(&self.bins[..], |rest, feature| {
            let bins = rest.split_off(..feature.count_bins())?;
            let total = (bins.iter()).fold([0.0; 2], |total, &bin| add_sums(total, bin, 1.0));
            Some((bins, total))
        })
    }

    /// Returns the sums of the node and their variance. Each feature has them with its own noise.
    fn estimate_total(&self, trees: &Trees) -> (Sums, f64) {
        let (mut weighted, mut precision) = ([0.0; 2], 0.0);
        for (bins, total) in self.list_features(trees) {
            weighted = add_sums(weighted, total, 1.0 / bins.len() as f64);
            precision += 1.0 / bins.len() as f64;
        }
        (weighted.map(|it| it / precision), self.variance / precision)
    }

    pub fn fit_root(&self, trees: &Trees) -> Node {
        let (total, variance) = self.estimate_total(trees);
        Node::fit(trees, total, variance, 0.0).0
    }

    /// Returns the split of `node` with the highest positive gain, and its children, which start at `left_index`.
    pub fn find_split(
        &self,
        trees: &Trees,
        node: Node,
        left_index: usize,
    ) -> Option<(Split, [Node; 2])> {
        let (total, total_variance) = self.estimate_total(trees);
        let hessian = total[1];
        let baseline = Node { hessian, ..node }.compute_reduction(trees, total[0]);
        let mut best: Option<(Split, _)> = None;
        for (feature_index, (bins, own_total)) in self.list_features(trees).enumerate() {
            let (&missing, present) = bins.split_last()?;
            let (excess, mut below) = (add_sums(own_total, total, -1.0), [0.0; 2]);
            for (bin_index, &bin) in present.iter().enumerate() {
                below = add_sums(below, bin, 1.0);
                for is_missing_left in [false, true] {
                    let left_count = (bin_index + 1 + usize::from(is_missing_left)) as f64;
                    let fraction = left_count / bins.len() as f64;
                    // The feature's excess over the node's total is noise, which all of its bins share.
                    let left = add_sums(below, missing, is_missing_left.into());
                    let left = add_sums(left, excess, -fraction);
                    let sides = [left, add_sums(total, left, -1.0)];
                    let variance = self.variance * left_count * (1.0 - fraction) + total_variance;
                    let min_hessian = (MIN_HESSIAN_DEVIATIONS * variance.sqrt() / HESSIAN_FACTOR)
                        .max(trees.min_child_weight);
                    if fraction == 1.0 || sides.iter().any(|side| side[1] < min_hessian) {
                        continue;
                    }
                    let fits = sides.map(|side| Node::fit(trees, side, variance, node.weight));
                    let gain = fits[0].1 + fits[1].1 - baseline;
                    if gain > best.map_or(0.0, |it| it.0.gain) {
                        let split = Split {
                            feature_index,
                            bin_index,
                            is_missing_left,
                            gain,
                            left_index,
                        };
                        best = Some((split, fits.map(|it| it.0)));
                    }
                }
            }
        }
        best
    }
}
