//! Simulated network conditions without privileges. Traffic passes through proxies that limit its
//! rate, delay it, hold it or reset it.
//!
//! A proxy terminates TCP, so it simulates neither packet loss nor slow start.

mod access_link;
mod limiter;
mod relay;
mod service;

pub use access_link::AccessLink;
pub(crate) use service::ServiceNetwork;
