//! The tests of the crate. Dishonest provers need its private items.

mod arithmetic;
mod encapsulation;
mod independence;
mod inputs;
mod lookup;
mod round_trip;
mod soundness;
mod sums;
mod support;
mod vectors;
