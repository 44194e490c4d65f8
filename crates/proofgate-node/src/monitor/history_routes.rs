//! The paths that serve a coordinator's record of past rounds.

use std::{net::SocketAddr, sync::Arc};

use axum::{
    Json, Router,
    extract::{ConnectInfo, Query},
    http::StatusCode,
    routing::get,
};
use proofgate_core::BankId;
use serde::Deserialize;

use super::{ClusterSource, Monitor, TaskMonitor};
use crate::{config::MonitorAudience, node::run_blocking};

type Answer<T> = Result<Json<T>, (StatusCode, &'static str)>;

#[derive(Deserialize)]
struct RoundQuery {
    round: u64,
}

#[derive(Deserialize)]
struct BankQuery {
    bank: BankId,
    round: Option<u64>,
}

pub(super) fn create_router(bank_audience: MonitorAudience) -> Router<Arc<Monitor>> {
    let list_rounds = async |TaskMonitor(monitor): TaskMonitor| {
        read_history(&monitor, |history| Some(history.list_rounds())).await
    };
    let get_round = move |TaskMonitor(monitor): TaskMonitor,
                          client: ConnectInfo<SocketAddr>,
                          query: Query<RoundQuery>| async move {
        let read = move |history: &dyn ClusterSource| {
            let mut detail = history.get_round_detail(query.round)?;
            if !bank_audience.includes(client.ip()) {
                detail.groups.clear();
            }
            Some(detail)
        };
        read_history(&monitor, read).await
    };
    let list_bank_outcomes = move |TaskMonitor(monitor): TaskMonitor,
                                   client: ConnectInfo<SocketAddr>,
                                   query: Query<BankQuery>| async move {
        if !bank_audience.includes(client.ip()) {
            return Err((
                StatusCode::FORBIDDEN,
                "monitor_bank_outcomes hides single banks from this client; use `proofgate status --bank`, with --task for a further task\n",
            ));
        }
        let read = move |history: &dyn ClusterSource| {
            Some(history.list_bank_outcomes(query.bank, query.round))
        };
        read_history(&monitor, read).await
    };
    Router::new()
        .route("/rounds.json", get(list_rounds))
        .route("/round.json", get(get_round))
        .route("/bank.json", get(list_bank_outcomes))
}

async fn read_history<T: Send + 'static>(
    monitor: &Monitor,
    read: impl FnOnce(&dyn ClusterSource) -> Option<T> + Send + 'static,
) -> Answer<T> {
    let history = monitor.get_cluster();
    let history = history.ok_or((StatusCode::NOT_FOUND, "only a coordinator records rounds\n"))?;
    let answer = run_blocking(move || read(&*history)).await;
    (answer.map(Json)).ok_or((StatusCode::NOT_FOUND, "there is no record of this round\n"))
}
