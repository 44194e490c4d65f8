//! Bodies that move between real servers and stores.

mod fixture;
mod store;
mod transfers;
