//! Tests of clients and servers on loopback sockets.

mod access;
mod chains;
mod charges;
mod expiry;
mod fixture;
mod inspection;
mod limits;
mod messages;
mod pki;
mod proxy;
mod recovery;
mod relay;
