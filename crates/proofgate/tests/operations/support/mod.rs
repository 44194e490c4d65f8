//! What the tests share.

pub mod browser;
pub mod cluster;
pub mod command;
mod idle_time;
pub mod load;
pub mod raw_connection;

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    path::Path,
    time::{Duration, Instant},
};

use proofgate_core::Principal;
use proofgate_model::Model;

/// The number of coordinates of every test model.
pub const DIMENSION: usize = 256;
/// The model units of one integer step. Its small multiples are exact in `f32`.
pub const STEP: f32 = 1.0 / 32_768.0;
/// A test fails if one of its conditions takes longer than this.
pub const TIMEOUT: Duration = Duration::from_secs(90);

pub fn parse_principal(text: &str) -> Principal {
    text.parse().unwrap()
}

pub async fn wait_until(description: &str, mut is_satisfied: impl AsyncFnMut() -> bool) {
    let start = Instant::now();
    while !is_satisfied().await {
        assert!(
            start.elapsed() < TIMEOUT,
            "timed out waiting until {description}"
        );
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

pub fn read_model(path: &Path) -> Model {
    Model::decode(std::fs::read(path).unwrap().into()).unwrap()
}

pub fn write_model(path: &Path, weights: &[f32]) {
    std::fs::write(path, Model::from_flat(weights).unwrap().as_bytes()).unwrap();
}

/// Writes `trained.safetensors`: `model.safetensors` with `step_count` steps added to every weight.
pub fn train_model(directory: &Path, step_count: f32) {
    let base = read_model(&directory.join("model.safetensors")).to_flat();
    let trained: Vec<_> = base
        .iter()
        .map(|weight| weight + step_count * STEP)
        .collect();
    write_model(&directory.join("trained.safetensors"), &trained);
}

/// Returns the whole response to `request_line`, such as `GET /healthz`, or the error of the socket.
pub fn send_http_request(address: SocketAddr, host: &str, request_line: &str) -> String {
    let exchange = || {
        let (mut stream, mut response) = (TcpStream::connect(address)?, String::new());
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.write_all(
            format!("{request_line} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n")
                .as_bytes(),
        )?;
        stream.read_to_string(&mut response).map(|_| response)
    };
    exchange().unwrap_or_else(|error| error.to_string())
}

pub fn fetch_path(address: SocketAddr, path: &str) -> String {
    send_http_request(address, &address.to_string(), &format!("GET {path}"))
}

/// Returns the body of the response as JSON, or `null` if it is something else.
pub fn fetch_json(address: SocketAddr, path: &str) -> serde_json::Value {
    let response = fetch_path(address, path);
    let (_, body) = response.split_once("\r\n\r\n").unwrap_or_default();
    serde_json::from_str(body).unwrap_or_default()
}

pub async fn wait_until_ready(monitor_address: SocketAddr) {
    let is_ready = async || fetch_path(monitor_address, "/readyz").starts_with("HTTP/1.1 200");
    wait_until(&format!("{monitor_address} is ready"), is_ready).await;
}
