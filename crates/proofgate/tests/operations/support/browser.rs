//! Drives one page of a headless Chromium through the DevTools protocol, over a pipe.

use std::{os::unix::fs::MetadataExt, process::Stdio};

use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::{Child, ChildStdin, ChildStdout, Command},
    time::{Duration, Instant, sleep, timeout},
};

use super::TIMEOUT;

/// Chromium reads commands from file descriptor 3, writes to 4, and exits when the pipe closes.
const SCRIPT: &str = r#"exec chromium --headless --disable-gpu --no-first-run --disable-background-networking \
    --disable-component-update --host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE 127.0.0.1' \
    --remote-debugging-pipe "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1"#;

pub struct Browser {
    _process: Child,
    commands: ChildStdin,
    messages: BufReader<ChildStdout>,
    command_count: u64,
    session_id: Option<Value>,
    _profile: TempDir,
}

impl Browser {
    pub async fn start() -> Self {
        let profile = tempfile::tempdir().unwrap();
        let is_root = profile.path().metadata().unwrap().uid() == 0;
        let mut process = Command::new("sh")
            .args(["-c", SCRIPT, "sh"])
            .args(is_root.then_some("--no-sandbox"))
            .arg(format!("--user-data-dir={}", profile.path().display()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let mut browser = Self {
            commands: process.stdin.take().unwrap(),
            messages: BufReader::new(process.stdout.take().unwrap()),
            _process: process,
            command_count: 0,
            session_id: None,
            _profile: profile,
        };
        let blank = json!({"url": "about:blank"});
        let target = browser.call_method("Target.createTarget", blank).await;
        let parameters = json!({"targetId": target["targetId"], "flatten": true});
        let session = browser.call_method("Target.attachToTarget", parameters);
        browser.session_id = Some(session.await["sessionId"].clone());
        browser.call_method("Runtime.enable", json!({})).await;
        browser.set_width(1_280).await;
        browser
    }

    pub async fn set_width(&mut self, width: u32) {
        let metrics =
            json!({"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": false});
        self.call_method("Emulation.setDeviceMetricsOverride", metrics)
            .await;
    }

    pub async fn open_page(&mut self, url: String) {
        self.call_method("Page.navigate", json!({"url": url})).await;
    }

    /// Saves the whole page as `NAME.png` in the directory `PROOFGATE_SCREENSHOTS`, if that is set.
    pub async fn save_screenshot(&mut self, name: &str) {
        let Some(directory) = std::env::var_os("PROOFGATE_SCREENSHOTS") else {
            return;
        };
        let parameters = json!({"captureBeyondViewport": true});
        let image = self.call_method("Page.captureScreenshot", parameters).await;
        let text = format!(
            "-----BEGIN PNG-----\n{}\n-----END PNG-----",
            image["data"].as_str().unwrap()
        );
        let path = std::path::Path::new(&directory).join(format!("{name}.png"));
        std::fs::write(path, pem::parse(text).unwrap().contents()).unwrap();
    }

    /// Returns the value of a JavaScript `expression`, or `null` if it throws.
    pub async fn evaluate_script(&mut self, expression: &str) -> Value {
        let parameters =
            json!({"expression": expression, "returnByValue": true, "awaitPromise": true});
        self.call_method("Runtime.evaluate", parameters).await["result"]["value"].take()
    }

    /// Waits until the visible elements that match `selector` hold each of `expected`. White space
    /// counts as one space.
    pub async fn wait_for_text(&mut self, selector: &str, expected: &[&str]) {
        let script = format!(
            r"[...document.querySelectorAll({selector:?})].filter((element) => element.checkVisibility())
                .map((element) => element.innerText).join(' ').replace(/\s+/g, ' ')"
        );
        let start = Instant::now();
        loop {
            let value = self.evaluate_script(&script).await;
            let text = value.as_str().unwrap_or_default();
            if expected.iter().all(|part| text.contains(part)) {
                return;
            }
            let is_in_time = start.elapsed() < TIMEOUT;
            assert!(is_in_time, "expected {expected:?} in {selector}: {text}");
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Returns the result of `method`. An uncaught exception of the page fails the test.
    async fn call_method(&mut self, method: &str, parameters: Value) -> Value {
        self.command_count += 1;
        let mut command = json!({"id": self.command_count, "method": method, "params": parameters});
        if let Some(session_id) = &self.session_id {
            command["sessionId"] = session_id.clone();
        }
        let command = format!("{command}\0");
        let written = self.commands.write_all(command.as_bytes()).await;
        written.expect("chromium is on PATH");
        loop {
            let mut bytes = Vec::new();
            let read = timeout(TIMEOUT, self.messages.read_until(0, &mut bytes));
            read.await.expect("chromium answers").unwrap();
            assert_eq!(bytes.pop(), Some(0), "chromium is missing or has exited");
            let mut message: Value = serde_json::from_slice(&bytes).unwrap();
            assert_ne!(message["method"], "Runtime.exceptionThrown", "{message}");
            if message["id"] == self.command_count {
                return message["result"].take();
            }
        }
    }
}
