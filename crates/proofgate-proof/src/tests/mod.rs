//! The tests of the crate. Dishonest provers need its private items.

mod arithmetic;
mod dense;
mod encapsulation;
mod folds;
mod independence;
mod inputs;
mod round_trip;
mod soundness;
mod sums;
mod support;
mod vectors;
