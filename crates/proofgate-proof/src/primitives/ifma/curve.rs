//! Eight ristretto255 points, one per lane. The encoding and its variable names are those of
//! RFC 9496, and the complete addition formulas those of RFC 8032, section 5.1.4.

use std::arch::x86_64::__mmask8;

use super::field::{Elements, LANE_COUNT, Limbs, ONE, ZERO};

const D: Limbs = [
    0x34dca135978a3,
    0x1a8283b156ebd,
    0x5e7a26001c029,
    0x739c663a03cbb,
    0x52036cee2b6ff,
];
const DOUBLE_D: Limbs = [
    0x69b9426b2f159,
    0x35050762add7a,
    0x3cf44c0038052,
    0x6738cc7407977,
    0x2406d9dc56dff,
];
const SQRT_M1: Limbs = [
    0x61b274a0ea0b0,
    0xd5a5fc8f189d,
    0x7ef5e9cbd0c60,
    0x78595a6804c9e,
    0x2b8324804fc1d,
];
const INVSQRT_A_MINUS_D: Limbs = [
    0xfdaa805d40ea,
    0x2eb482e57d339,
    0x7610274bc58,
    0x6510b613dc8ff,
    0x786c8905cfaff,
];

/// Extended coordinates: the point is `(x / z, y / z)`, and `t z = x y`.
#[derive(Clone, Copy)]
pub struct Points {
    pub x: Elements,
    pub y: Elements,
    pub z: Elements,
    pub t: Elements,
}

/// Points with `z = 1`, in the form that is cheapest to add.
#[derive(Clone, Copy)]
pub struct AffinePoints {
    y_plus_x: Elements,
    y_minus_x: Elements,
    double_d_t: Elements,
}

impl Points {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn create_identity() -> Self {
        let (zero, one) = (Elements::broadcast(ZERO), Elements::broadcast(ONE));
        Self {
            x: zero,
            y: one,
            z: one,
            t: zero,
        }
    }

    /// Returns points with `z = 1`, or `None` if any of `encodings` is invalid. The lanes after
    /// them hold the identity.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn decompress(encodings: &[[u8; 32]]) -> Option<Self> {
        let mut padded = [[0; 32]; LANE_COUNT];
        padded[..encodings.len()].copy_from_slice(encodings);
        let (s, one) = (Elements::decode(&padded), Elements::broadcast(ONE));
        if s.encode() != padded || s.find_negative_lanes() != 0 {
            return None;
        }
        let ss = s.square();
        let (u1, u2) = (one.subtract(&ss), one.add(&ss));
        let u2_sqr = u2.square();
        let v = (Elements::broadcast(D).multiply(&u1.square()))
            .add(&u2_sqr)
            .negate();
        let (square_lanes, invsqrt) = compute_inverse_square_root(&v.multiply(&u2_sqr));
        let den_x = invsqrt.multiply(&u2);
        let den_y = invsqrt.multiply(&den_x).multiply(&v);
        let x = s.add(&s).multiply(&den_x).compute_absolute_value();
        let y = u1.multiply(&den_y);
        let t = x.multiply(&y);
        let invalid_lanes = !square_lanes | t.find_negative_lanes() | y.find_zero_lanes();
        (invalid_lanes == 0).then_some(Self { x, y, z: one, t })
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn compress(&self) -> [[u8; 32]; LANE_COUNT] {
        let Self { x, y, z, t } = self;
        let (u1, u2) = (z.add(y).multiply(&z.subtract(y)), x.multiply(y));
        let (_, invsqrt) = compute_inverse_square_root(&u1.multiply(&u2.square()));
        let (den1, den2) = (invsqrt.multiply(&u1), invsqrt.multiply(&u2));
        let z_inv = den1.multiply(&den2).multiply(t);
        let rotate = t.multiply(&z_inv).find_negative_lanes();
        let sqrt_m1 = Elements::broadcast(SQRT_M1);
        let (x, y) = (
            x.replace_lanes(rotate, &y.multiply(&sqrt_m1)),
            y.replace_lanes(rotate, &x.multiply(&sqrt_m1)),
        );
        let rotated_den = den1.multiply(&Elements::broadcast(INVSQRT_A_MINUS_D));
        let den_inv = den2.replace_lanes(rotate, &rotated_den);
        let y = y.replace_lanes(x.multiply(&z_inv).find_negative_lanes(), &y.negate());
        let s = den_inv.multiply(&z.subtract(&y));
        s.compute_absolute_value().encode()
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let scaled = Self {
            z: self.z.multiply(&other.z),
            ..*self
        };
        scaled.add_affine(&other.prepare_addend(), 0)
    }

    /// Adds `other`, or subtracts it in `negated_lanes`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add_affine(&self, other: &AffinePoints, negated_lanes: __mmask8) -> Self {
        let swap = |left: &Elements, right: &Elements| {
            (
                left.replace_lanes(negated_lanes, right),
                right.replace_lanes(negated_lanes, left),
            )
        };
        let (y_plus_x, y_minus_x) = swap(&other.y_plus_x, &other.y_minus_x);
        let a = self.y.subtract(&self.x).multiply(&y_minus_x);
        let b = self.y.add(&self.x).multiply(&y_plus_x);
        let c = self.t.multiply(&other.double_d_t);
        let d = self.z.add(&self.z);
        let (e, h) = (b.subtract(&a), b.add(&a));
        let (f, g) = swap(&d.subtract(&c), &d.add(&c));
        Self {
            x: e.multiply(&f),
            y: g.multiply(&h),
            z: f.multiply(&g),
            t: e.multiply(&h),
        }
    }

    /// Drops `z`. Unless that is 1, the caller multiplies the other summand's `z` by it.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn prepare_addend(&self) -> AffinePoints {
        AffinePoints {
            y_plus_x: self.y.add(&self.x),
            y_minus_x: self.y.subtract(&self.x),
            double_d_t: self.t.multiply(&Elements::broadcast(DOUBLE_D)),
        }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply(&self, factor: i64) -> Self {
        let Some(top_bit) = factor.unsigned_abs().checked_ilog2() else {
            return Self::create_identity();
        };
        let mut product = *self;
        for bit in (0..top_bit).rev() {
            product = product.add(&product);
            if factor.unsigned_abs() >> bit & 1 == 1 {
                product = product.add(self);
            }
        }
        if factor < 0 {
            (product.x, product.t) = (product.x.negate(), product.t.negate());
        }
        product
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        Self {
            x: self.x.broadcast_lane(lane),
            y: self.y.broadcast_lane(lane),
            z: self.z.broadcast_lane(lane),
            t: self.t.broadcast_lane(lane),
        }
    }
}

impl AffinePoints {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        Self {
            y_plus_x: self.y_plus_x.broadcast_lane(lane),
            y_minus_x: self.y_minus_x.broadcast_lane(lane),
            double_d_t: self.double_d_t.broadcast_lane(lane),
        }
    }
}

/// Returns the lanes in which `v` is a nonzero square, and there a root of `1 / v` of either sign.
/// The root of zero is zero. Both encodings are the same for either sign.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn compute_inverse_square_root(v: &Elements) -> (__mmask8, Elements) {
    let v3 = v.square().multiply(v);
    let root = v3.multiply(&v3.square().multiply(v).compute_root_power());
    let (check, one) = (v.multiply(&root.square()), Elements::broadcast(ONE));
    let flipped_lanes = check.add(&one).find_zero_lanes();
    (
        check.subtract(&one).find_zero_lanes() | flipped_lanes,
        root.replace_lanes(flipped_lanes, &root.multiply(&Elements::broadcast(SQRT_M1))),
    )
}
