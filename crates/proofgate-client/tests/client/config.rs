//! The configuration file.

use std::time::Duration;

use proofgate_client::{BankConfig, Error, Operator};
use proofgate_core::BankId;

use crate::mock_cluster::Cluster;

#[test]
fn paths_start_at_the_file_and_a_bom_and_crlf_change_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("bank.toml");
    std::fs::write(
        &path,
        "\u{feff}consortium = \"shared/consortium.toml\"\r\n[timeouts]\r\nround = \"5m\"\r\n",
    )
    .unwrap();
    let config = BankConfig::load(&path).unwrap();
    assert_eq!(
        config.consortium,
        directory.path().join("shared/consortium.toml")
    );
    assert_eq!(config.state_directory, directory.path().join("state"));
    assert_eq!(config.timeouts.round, Some(Duration::from_secs(300)));
}

#[test]
fn an_invalid_key_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("bank.toml");
    for (text, expected) in [
        ("state_dir = \"state\"", "unknown field `state_dir`"),
        ("proxy = \"proxy\"", "(proxy): expected host:port"),
        ("timeouts.request = \"0s\"", "timeouts.request is 0"),
    ] {
        std::fs::write(&path, text).unwrap();
        let error = BankConfig::load(&path).unwrap_err().to_string();
        assert!(
            error.contains("bank.toml") && error.contains(expected),
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_certificate_of_another_role_is_refused() {
    let cluster = Cluster::start(1).await;
    assert!(matches!(
        Operator::open(&cluster.create_config(BankId(0).into())),
        Err(Error::WrongRole { .. })
    ));
}

#[test]
fn a_syntax_error_shows_no_password() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("bank.toml");
    for text in ["proxy: \"http://bank:TOKEN==@host:3128\"", "proxy TOKEN=="] {
        std::fs::write(&path, text).unwrap();
        let error = BankConfig::load(&path).unwrap_err().to_string();
        assert!(
            error.contains("line 1") && !error.contains("TOKEN"),
            "{error}"
        );
    }
}
