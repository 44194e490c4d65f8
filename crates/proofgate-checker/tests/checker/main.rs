//! The checker's tests: every check fails on a doctored history, and none fails on a legitimate one.

mod command_line;
mod excuses;
mod fixture;
mod generator;
mod legitimate;
mod model;
mod report;
mod scanner;
mod timeliness;
mod violations;
mod weights;
