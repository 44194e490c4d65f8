//! Runs shell commands with `proofgate` on the path.

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use super::assert_contains;

pub const BINARY: &str = env!("CARGO_BIN_EXE_proofgate");

/// A working directory and an environment, which stand for one machine.
#[derive(Clone)]
pub struct Shell {
    pub directory: PathBuf,
    variables: Vec<(&'static str, String)>,
}

impl Shell {
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        let directory = directory.into();
        std::fs::create_dir_all(&directory).unwrap();
        Self {
            directory,
            variables: Vec::new(),
        }
    }

    /// Works in the directory of a bank's or an operator's configuration file.
    pub fn from_config(config_path: &Path) -> Self {
        Self::new(config_path.parent().unwrap())
            .with_variable("PROOFGATE_CONFIG", config_path.display())
    }

    pub fn with_variable(&self, name: &'static str, value: impl ToString) -> Self {
        let mut shell = self.clone();
        shell.variables.push((name, value.to_string()));
        shell
    }

    pub fn build_command(&self, script: &str) -> Command {
        let binary_directory = Path::new(BINARY).parent().unwrap().display();
        let mut command = Command::new("sh");
        command
            .args(["-euc", script])
            .current_dir(&self.directory)
            .env(
                "PATH",
                format!("{binary_directory}:{}", std::env::var("PATH").unwrap()),
            )
            .envs(self.variables.clone());
        command
    }

    /// Returns the standard output of `script`, which must succeed.
    #[track_caller]
    pub fn run_script(&self, script: &str) -> String {
        self.expect_exit(script, 0, "")
    }

    #[track_caller]
    pub fn read_json(&self, script: &str) -> serde_json::Value {
        serde_json::from_str(&self.run_script(script)).unwrap()
    }

    #[track_caller]
    pub fn expect_error(&self, script: &str, expected_message: &str) {
        self.expect_exit(script, 1, expected_message);
    }

    /// Checks the exit status and the standard error of `script`, and returns its standard output.
    #[track_caller]
    pub fn expect_exit(
        &self,
        script: &str,
        expected_status: i32,
        expected_message: &str,
    ) -> String {
        let output = self.build_command(script).output().unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert_eq!(
            output.status.code(),
            Some(expected_status),
            "{script}\n{stdout}{stderr}"
        );
        assert_contains(&stderr, expected_message);
        stdout
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.directory.join(name), contents).unwrap();
    }

    pub fn read_text(&self, name: &str) -> String {
        std::fs::read_to_string(self.directory.join(name)).unwrap()
    }
}
