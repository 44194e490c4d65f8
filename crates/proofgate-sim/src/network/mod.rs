//! Simulated network conditions without privileges. Traffic passes through proxies that limit its
//! rate, delay it, hold it or reset it.
//!
//! A proxy terminates TCP, so it simulates neither random packet loss nor slow start.

mod access_link;
mod interface;
mod limiter;
mod loss;
mod process;
mod relay;
mod service;

pub(crate) use access_link::get_bank_address;
pub use access_link::{AccessLink, Stop};
pub(crate) use process::Proxies;
pub use process::run_proxies;
pub(crate) use service::ServiceNetwork;
