//! The tests of the crate. Dishonest provers need its private items.

mod arithmetic;
mod edge_cases;
mod encapsulation;
mod independence;
mod inputs;
mod lookup;
mod reference;
mod round_trip;
mod segments;
mod soundness;
mod sums;
mod support;
mod vectors;
