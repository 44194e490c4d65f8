//! Keys in a PKCS#11 token. The tests need Debian's softhsm2.

use std::path::Path;

use crate::{
    approvals::{approve, format_addition, propose, start_shared_cluster},
    support::{assert_contains, command::Shell, parse_principal},
};

const MODULE: &str = "module-path=/usr/lib/softhsm/libsofthsm2.so";

/// Creates the token `site`. Returns a shell that has its PIN, and the URI of a key in `$KEY`.
fn create_token(directory: &Path) -> Shell {
    let shell = Shell::new(directory)
        .with_variable("SOFTHSM2_CONF", directory.join("softhsm.conf").display())
        .with_variable("PROOFGATE_PKCS11_PIN", "4711")
        .with_variable("KEY", format!("pkcs11:token=site;object=my%20key?{MODULE}"));
    shell.run_script(
        r#"mkdir tokens; echo "directories.tokendir = $PWD/tokens" > softhsm.conf
        softhsm2-util --init-token --free --label site --pin 4711 --so-pin 0815"#,
    );
    shell
}

#[test]
#[ignore = "needs SoftHSM"]
fn authority_in_a_token_signs_and_each_misuse_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let shell = create_token(directory.path());
    let sign = "proofgate ca sign --authority authority --role bank --output . bank-1.csr";
    shell.run_script(&format!(
        r#"proofgate ca create --authority authority --key "$KEY"
        proofgate identity request bank-1 > bank-1.csr
        {sign}
        proofgate identity install bank-1.crt --ca-certificate authority/ca.crt"#
    ));
    assert!(shell.read_text("authority/ca.key").starts_with("pkcs11:"));
    let request = "proofgate identity request operator-1 --identity other --key";
    for (script, expected) in [
        (
            format!("PROOFGATE_PKCS11_PIN=1234 {sign}"),
            "has refused the PIN",
        ),
        (format!("unset PROOFGATE_PKCS11_PIN; {sign}"), "needs a PIN"),
        (
            format!("{request} 'pkcs11:token=x;object=a?{MODULE}'"),
            "matches 0 tokens",
        ),
        (
            format!("{request} 'pkcs11:object=a?module-path=/absent.so'"),
            "cannot load",
        ),
        (
            format!("{request} $KEY").replace("other", "identity"),
            "holds another key",
        ),
        (
            format!("{request} $KEY").replace("operator", "bank"),
            "needs its key in a file",
        ),
        (
            "cp -r authority copy; sed -i s/my%20key/gone/ copy/ca.key; ".to_owned()
                + &sign.replace("y authority", "y copy"),
            "matches 0 Ed25519 private keys",
        ),
    ] {
        shell.expect_error(&script, expected);
    }
    // The same URI selects the same key again, also with the PIN in a file.
    shell.run_script(&format!(
        r#"unset PROOFGATE_PKCS11_PIN; printf '4711\r\n' > pin
        proofgate ca create --authority again --key "$KEY&pin-source=file:$PWD/pin"
        cp authority/ca.crt again; {}"#,
        sign.replace("y authority", "y again")
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs SoftHSM"]
async fn admin_in_a_token_approves_orders_evicts_and_exports() {
    let (cluster, [first, second, ..]) = start_shared_cluster().await;
    let admin = create_token(&cluster.get_directory().get_path().join("operator-5"));
    admin.run_script(
        r#"proofgate identity request operator-5 --key "$KEY"; cp ../consortium.toml ."#,
    );
    cluster.issue_certificate(&admin, parse_principal("operator-5"), "30d");
    assert!(
        admin
            .read_text("identity/identity.key")
            .starts_with("pkcs11:")
    );
    approve(
        &second,
        &propose(&first, &format_addition(&admin, "--role admin --site 3")),
    );

    assert_contains(
        &approve(&admin, &propose(&first, "checkpoints --keep 3")),
        "done: keep",
    );
    cluster.run_round(&cluster.open_banks()).await;
    assert_contains(
        &approve(&admin, &propose(&first, "evict coordinator-4")),
        "done: evict",
    );
    let output = admin.run_script(
        "proofgate operator pause
        proofgate operator export --output export
        proofgate audit verify-export export",
    );
    assert_contains(&output, "as operator-5 has exported it");
}

/// Returns a shell whose `$KEY` is behind `token_module.c`.
fn create_wrapped_token(directory: &Path) -> Shell {
    let shell = create_token(directory);
    shell.write_file("module.c", include_str!("token_module.c"));
    shell.run_script("cc -shared -fPIC -pthread -o module.so module.c -ldl");
    let module = directory.join("module.so");
    shell.with_variable(
        "KEY",
        format!("pkcs11:object=key?module-path={}", module.display()),
    )
}

#[test]
#[ignore = "needs SoftHSM"]
fn module_that_runs_a_thread_stays_loaded() {
    let directory = tempfile::tempdir().unwrap();
    create_wrapped_token(directory.path()).run_script(
        r#"for name in 1 2 3 4 5; do proofgate ca create --authority $name --key "$KEY"; done"#,
    );
}

#[test]
#[ignore = "needs SoftHSM"]
fn key_signs_again_after_its_session_is_closed() {
    let directory = tempfile::tempdir().unwrap();
    create_wrapped_token(directory.path()).run_script(
        r#"proofgate ca create --authority authority --key "$KEY"
        proofgate identity request bank-1 > bank-1.csr; touch reset
        proofgate ca sign --authority authority --role bank --output . bank-1.csr; test ! -e reset"#,
    );
}
