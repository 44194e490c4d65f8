//! The sizes and bounds of a round, and the positions that follow from them.

pub mod blocks;
pub mod digits;
pub mod multiplier;
pub mod parameters;
pub mod segment;
