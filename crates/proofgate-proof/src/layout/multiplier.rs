//! The integer by which a term of a sum is multiplied.

use std::ops::Neg;

/// How often a term counts in a sum. Bodies, masks and commitments are linear, so the same multipliers
/// give sums that unmask and pass the audit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Multiplier {
    /// The factor in the weighted segments.
    weighted: i64,
    /// The factor in the unweighted segment.
    unweighted: i64,
}

impl Multiplier {
    /// Adds a term as it is.
    pub const ONE: Self = Self::from_weight(1);

    /// Adds a new term with `weight`.
    pub const fn from_weight(weight: u32) -> Self {
        Self {
            weighted: weight as i64,
            unweighted: 1,
        }
    }

    /// Changes the weight of a term that the sum has already, from `old_weight` to `new_weight`.
    pub fn from_weight_change(old_weight: u32, new_weight: u32) -> Self {
        Self {
            weighted: i64::from(new_weight) - i64::from(old_weight),
            unweighted: 0,
        }
    }

    pub(crate) fn get_factor(self, is_weighted: bool) -> i64 {
        if is_weighted {
            self.weighted
        } else {
            self.unweighted
        }
    }
}

impl Neg for Multiplier {
    type Output = Self;

    fn neg(self) -> Self {
        Self {
            weighted: -self.weighted,
            unweighted: -self.unweighted,
        }
    }
}
