//! Renewed X.509 certificates, which the coordinators hold until their owners fetch them. No coordinator is trusted
//! with them: an owner installs one only if its own authority has signed it for its own key.

use std::time::Duration;

use proofgate_core::{Principal, timeouts::CALL_TIMEOUT};
use proofgate_transport::{Client, Endpoint, Identity};

/// Asks a coordinator for the renewed certificates of a principal, as PEM. Only a coordinator may name another one.
#[derive(Clone, Debug)]
pub struct GetRenewals {
    /// Their owner.
    pub principal: Principal,
    /// The owner's present certificate, which may be later than that of its connection.
    pub installed: String,
}

/// Gives one coordinator renewed certificates and their intermediates, as PEM. One that is invalid refuses all.
#[derive(Clone, Debug)]
pub struct PublishRenewals(pub String);

/// Asks one coordinator for the X.509 certificates that it knows.
#[derive(Clone, Debug)]
pub struct ListIdentities;

/// The answer to [`ListIdentities`], as PEM.
#[derive(Clone, Debug)]
pub struct IdentityList {
    /// The certificate that each peer has presented last, and the time since.
    pub presented: Vec<(String, Duration)>,
    /// The latest published certificate of each principal.
    pub renewals: Vec<String>,
}

/// Installs a renewed certificate of `identity`, if the first of `coordinators` that answers knows one.
pub async fn renew_certificate(identity: &Identity, client: &Client, coordinators: &[Endpoint]) {
    let principal = identity.get_principal();
    let create_request = || GetRenewals {
        principal,
        installed: identity.get_certificate_pem(),
    };
    for coordinator in coordinators {
        let Ok(renewals) = client
            .call(coordinator, create_request(), CALL_TIMEOUT)
            .await
        else {
            continue;
        };
        for renewal in renewals {
            // It blocks, so that a short command does not exit in the middle of it.
            match identity.install_renewal(&renewal) {
                Ok(true) => {
                    tracing::info!(
                        "installed a renewed certificate: {}",
                        identity.describe_certificate()
                    );
                    _ = client
                        .call(coordinator, create_request(), CALL_TIMEOUT)
                        .await;
                }
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%principal, %error, "cannot install a renewed certificate")
                }
            }
        }
        return;
    }
}
