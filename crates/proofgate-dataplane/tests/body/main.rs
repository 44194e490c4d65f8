//! Bodies that move between real servers and stores.

mod fixture;
mod reserve;
mod store;
mod transfers;
