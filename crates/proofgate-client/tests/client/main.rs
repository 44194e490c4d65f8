//! Tests of the client against scripted coordinators, over real sockets, TLS and proofs.

mod aborts;
mod audit;
mod bank;
mod compact_step;
mod config;
mod delivery;
mod failover;
mod floor;
mod frozen_tensors;
mod mock_cluster;
mod mock_service;
mod scripted;
mod stored_outcomes;
mod wrong_outcomes;
mod wrong_rounds;
