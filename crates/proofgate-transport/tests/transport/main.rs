//! Tests of clients and servers on loopback sockets.

mod access;
mod fixture;
mod limits;
mod messages;
mod pki;
mod proxy;
mod recovery;
