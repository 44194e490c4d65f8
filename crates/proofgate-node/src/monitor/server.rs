//! The read-only HTTP server of the page, the metrics and the health checks.

use std::{
    collections::VecDeque,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use axum::{
    Extension, Json, Router,
    extract::{ConnectInfo, Request, State},
    http::{StatusCode, header, uri::Authority},
    middleware,
    middleware::Next,
    response::{IntoResponse, Response},
    routing::get,
    serve::Listener,
};
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use prometheus_client::{encoding::text, registry::Registry};
use tokio::task::{AbortHandle, JoinSet};

use super::{Monitor, TaskMonitor, history_routes};
use crate::NodeConfig;

/// A further connection closes the oldest, so clients can neither use up the node's files nor lock a monitor out.
const MAX_CONNECTIONS: usize = 32;
/// A connection without a request for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

const OPENMETRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
/// The path, the content type and the contents of each file of the page.
const PAGE_FILES: [(&str, &str, &str); 7] = [
    (
        "/",
        "text/html; charset=utf-8",
        include_str!("page/index.html"),
    ),
    (
        "/dashboard.css",
        "text/css; charset=utf-8",
        include_str!("page/dashboard.css"),
    ),
    (
        "/dashboard.js",
        JAVASCRIPT,
        include_str!("page/dashboard.js"),
    ),
    ("/charts.js", JAVASCRIPT, include_str!("page/charts.js")),
    ("/details.js", JAVASCRIPT, include_str!("page/details.js")),
    ("/elements.js", JAVASCRIPT, include_str!("page/elements.js")),
    ("/overview.js", JAVASCRIPT, include_str!("page/overview.js")),
];
const RESPONSE_HEADERS: [(header::HeaderName, &str); 3] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CACHE_CONTROL, "no-store"),
];

/// Serves `monitor` on `address`, to the host names and the clients that `config` admits.
pub(crate) async fn serve(
    address: SocketAddr,
    config: NodeConfig,
    monitor: Arc<Monitor>,
) -> anyhow::Result<()> {
    let router = (PAGE_FILES.into_iter())
        .fold(Router::new(), |router, (path, content_type, text)| {
            router.route(path, get(([(header::CONTENT_TYPE, content_type)], text)))
        })
        .route(
            "/status.json",
            get(async |TaskMonitor(monitor)| Json(monitor.build_report())),
        )
        .route(
            "/metrics",
            get(async |State(monitor): State<Arc<Monitor>>| {
                (
                    [(header::CONTENT_TYPE, OPENMETRICS)],
                    monitor.encode_metrics(),
                )
            }),
        )
        .merge(history_routes::create_router(config.monitor_bank_outcomes))
        .layer(middleware::from_fn_with_state(
            config.monitor_hosts.into(),
            check_host,
        ))
        // These reveal nothing, and load balancers call them by any name.
        .route("/healthz", get("alive\n"))
        .route("/readyz", get(check_readiness))
        .layer(middleware::map_response(async |response: Response| {
            (RESPONSE_HEADERS, response)
        }))
        .with_state(monitor);
    serve_router(address, router).await
}

/// Serves only `/metrics`, for a process that is no node. It answers any host name, so they must reveal nothing.
pub async fn serve_metrics(address: SocketAddr, registry: Registry) -> anyhow::Result<()> {
    let registry = Arc::new(registry);
    let encode_metrics = async move || {
        let mut text = String::new();
        text::encode(&mut text, &registry).expect("a string takes any text");
        ([(header::CONTENT_TYPE, OPENMETRICS)], text)
    };
    serve_router(
        address,
        Router::new().route("/metrics", get(encode_metrics)),
    )
    .await
}

async fn serve_router(address: SocketAddr, router: Router) -> anyhow::Result<()> {
    let mut listener = proofgate_transport::bind(address)
        .with_context(|| format!("cannot listen on monitor_address {address}"))?;
    let (mut connections, mut by_age) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    loop {
        let (socket, client_address) = Listener::accept(&mut listener).await;
        while connections.try_join_next().is_some() {}
        by_age.retain(|connection| !connection.is_finished());
        if by_age.len() >= MAX_CONNECTIONS {
            by_age.pop_front().inspect(AbortHandle::abort);
            connections.join_next().await;
        }
        let service = router.clone().layer(Extension(ConnectInfo(client_address)));
        let connection = (http1::Builder::new().timer(TokioTimer::new()))
            .header_read_timeout(IDLE_TIMEOUT)
            .serve_connection(TokioIo::new(socket), TowerToHyperService::new(service));
        by_age.push_back(connections.spawn(connection));
    }
}

async fn check_readiness(State(monitor): State<Arc<Monitor>>) -> (StatusCode, &'static str) {
    match monitor.build_report().is_ready {
        true => (StatusCode::OK, "ready\n"),
        false => (
            StatusCode::SERVICE_UNAVAILABLE,
            "not ready: no contact with a leader, or not yet a voter\n",
        ),
    }
}

/// Refuses every DNS name but `localhost` and `hosts`. Otherwise a web page whose name its owner rebinds to
/// this address could read the responses in an operator's browser.
async fn check_host(State(hosts): State<Arc<[String]>>, request: Request, next: Next) -> Response {
    let authority = request
        .headers()
        .get(header::HOST)
        .and_then(|value| Authority::try_from(value.as_bytes()).ok());
    let host = authority.as_ref().map_or("", Authority::host);
    let is_host =
        |name: &str| (name.trim_end_matches('.')).eq_ignore_ascii_case(host.trim_end_matches('.'));
    if is_host("localhost")
        || hosts.iter().any(|name| is_host(name))
        || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    {
        return next.run(request).await;
    }
    (
        StatusCode::MISDIRECTED_REQUEST,
        "the Host header must be an IP address, localhost, or a name in the node's monitor_hosts\n",
    )
        .into_response()
}
