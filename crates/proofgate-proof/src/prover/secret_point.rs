//! Curve points that depend on the update, and are erased when they are dropped.

use crrl::ristretto255::Point;
use zeroize::Zeroizing;

/// A sum of generators that depends on the update. It occupies exactly two cache lines.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct SecretPoint(pub Point);

impl Default for SecretPoint {
    fn default() -> Self {
        Self(Point::NEUTRAL)
    }
}

impl zeroize::DefaultIsZeroes for SecretPoint {}

/// Points that are erased on drop.
pub type SecretPoints = Zeroizing<Vec<SecretPoint>>;
