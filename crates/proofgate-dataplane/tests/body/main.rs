//! Bodies that move between real servers and stores.

mod fixture;
mod reserve;
mod slow_senders;
mod store;
mod tasks;
mod transfers;
