//! The trusted authorities, and the verification of chains outside a handshake.

use std::{
    ops::Bound,
    sync::{Arc, LazyLock},
    time::SystemTime,
};

use rustls::{
    CertificateError, RootCertStore,
    crypto::{
        CryptoProvider,
        aws_lc_rs::{self, kx_group},
    },
    pki_types::{CertificateDer, UnixTime},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};

use super::{PkiError, get_expiry, parse_x509};

/// With the default groups, a client also generates a P-384 share that no node selects.
pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        kx_groups: vec![kx_group::X25519MLKEM768, kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
});

pub(crate) type Verifier = Arc<dyn ClientCertVerifier>;
pub(crate) type TrustPeriod = (Bound<SystemTime>, Bound<SystemTime>);

/// The contents of `ca.crt`. TLS libraries do not check the validity of a root themselves.
pub(crate) struct TrustRoots {
    /// The authorities that have not expired.
    pub roots: RootCertStore,
    /// From the latest expiry outside `roots` to the earliest one among them.
    pub period: TrustPeriod,
}

impl TrustRoots {
    pub fn parse(authorities: &[CertificateDer], now: SystemTime) -> Result<Self, PkiError> {
        let (mut roots, mut expiries) = (RootCertStore::empty(), Vec::new());
        for der in authorities {
            let expiry = get_expiry(&parse_x509(der)?);
            expiries.push(expiry);
            if now <= expiry {
                roots.add(der.clone())?;
            }
        }
        let (expired, valid): (Vec<_>, Vec<_>) = expiries.into_iter().partition(|&it| it < now);
        let start = expired
            .into_iter()
            .max()
            .map_or(Bound::Unbounded, Bound::Excluded);
        let end = valid
            .into_iter()
            .min()
            .map_or(Bound::Unbounded, Bound::Included);
        Ok(Self {
            roots,
            period: (start, end),
        })
    }
}

/// Returns `None` if `roots` is empty.
pub(crate) fn build_verifier(roots: Arc<RootCertStore>) -> Option<Verifier> {
    let builder = WebPkiClientVerifier::builder_with_provider(roots, PROVIDER.clone());
    builder.build().ok()
}

/// Verifies `certificate` as a client's at `time`, whether or not `roots` have expired.
pub(super) fn verify_chain(
    certificate: &CertificateDer,
    intermediates: &[CertificateDer],
    roots: &[CertificateDer],
    time: UnixTime,
) -> Result<(), rustls::Error> {
    let mut store = RootCertStore::empty();
    store.add_parsable_certificates(roots.iter().cloned());
    let verifier = build_verifier(store.into()).ok_or(CertificateError::UnknownIssuer)?;
    verifier.verify_client_cert(certificate, intermediates, time)?;
    Ok(())
}
