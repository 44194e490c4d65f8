//! Operates clusters of real processes through the command line, as the operator guide describes.

mod access;
mod audit;
mod bad_input;
mod bank_answers;
mod certificates;
mod compact_step;
mod delivery;
mod deployment;
mod doctor;
mod evaluation;
mod fallback_verifier;
mod formats;
mod history;
mod hostile_load;
mod membership;
mod monitoring;
mod page;
mod releases;
mod repeated_submit;
mod replacement;
mod retention;
mod rounds;
mod setup;
mod sizes;
mod support;
mod unknown_keys;
