//! Bodies that move between real servers and stores.

mod eviction;
mod fixture;
mod proofs;
mod slow_senders;
mod store;
mod tasks;
mod transfers;
