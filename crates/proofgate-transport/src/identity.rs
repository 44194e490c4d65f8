//! The key and certificates of one principal, and their TLS configuration.

use std::{
    convert::Infallible,
    ops::RangeBounds,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use ed25519_dalek::{Signature, Signer, SigningKey};
use parking_lot::Mutex;
use proofgate_core::{Principal, PublicKey};
use rustls::{
    ClientConfig, ServerConfig,
    client::Resumption,
    pki_types::{CertificateDer, UnixTime},
    server::{NoServerSessionStorage, ResolvesServerCertUsingSni},
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};
use tokio::sync::Notify;

use crate::{
    Peer, Peers,
    connection_failure::NodeVerifier,
    pki::{
        CA_CERTIFICATE_FILE, CERTIFICATE_FILE, CertificateChain, ExpiringPeers, Expiry, KEY_FILE,
        PemKind, PkiError, PrivateKey, decode_certificates,
        files::{read_key, replace_text},
        inspect_certificate, parse_certificate, parse_x509, read_certificates, read_pem,
        trust::{PROVIDER, TrustPeriod, TrustRoots, Verifier, build_verifier},
    },
};

const EXPIRY_LOG_INTERVAL: Duration = Duration::from_secs(3_600);
/// A certificate that is due is asked for this often in its remaining time, and at least once per [`EXPIRY_LOG_INTERVAL`].
const RENEWAL_CHECK_COUNT: u32 = 50;
/// An open connection is closed within twice this time once the authority of its peer is no longer trusted.
const TRUST_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// A principal with its private key and certificates. Clones share their state.
///
/// Each new connection uses the certificates that are on disk at that time. Files that are
/// invalid, or that name another principal or key, are logged and ignored. An expired authority is
/// not trusted, and an approaching expiry is logged.
#[derive(Clone)]
pub struct Identity(Arc<Inner>);

struct Inner {
    directory: PathBuf,
    peer: Peer,
    signing_key: PrivateKey,
    /// The credentials, and the contents of the files from which they were built.
    current: Mutex<(Credentials, CertificateFiles)>,
    /// Signals each replacement of the credentials.
    replaced: Notify,
    /// When an open connection last had the files read. The one that holds the lock reads them for all.
    checked_at: tokio::sync::Mutex<tokio::time::Instant>,
    expiry_logged_at: Mutex<Option<Instant>>,
    renewal_checked_at: Mutex<Option<Instant>>,
    expiring_peers: ExpiringPeers,
    peers: Peers,
}

#[derive(PartialEq)]
struct CertificateFiles {
    certificate: String,
    ca_certificates: String,
}

#[derive(Clone)]
pub(crate) struct Credentials {
    pub client_config: Arc<ClientConfig>,
    pub server_config: Arc<ServerConfig>,
    /// The certificates of `ca.crt`.
    pub authorities: Arc<[CertificateDer<'static>]>,
    /// `None` if every authority has expired.
    verifier: Option<Verifier>,
    peer: Peer,
    expiry: Expiry,
    /// The times at which exactly the trusted authorities have not expired.
    trust_period: TrustPeriod,
}

impl Identity {
    /// Loads `identity.key`, `identity.crt` and `ca.crt` from `directory`.
    pub fn load(directory: &Path) -> Result<Self, PkiError> {
        let signing_key = read_key(&directory.join(KEY_FILE))?;
        let files = CertificateFiles::read(directory)?;
        let credentials = (files.build_verified_credentials(&signing_key))
            .map_err(|error| error.name_file(&directory.join(CERTIFICATE_FILE)))?;
        let expiry = credentials.expiry;
        let identity = Self(Arc::new(Inner {
            directory: directory.to_owned(),
            peer: credentials.peer,
            signing_key,
            current: Mutex::new((credentials, files)),
            replaced: Notify::new(),
            checked_at: tokio::time::Instant::now().into(),
            expiry_logged_at: Mutex::default(),
            renewal_checked_at: Mutex::default(),
            expiring_peers: ExpiringPeers::default(),
            peers: Peers::default(),
        }));
        identity.log_approaching_expiry(expiry);
        Ok(identity)
    }

    /// Installs `certificate` beside the key in `directory`, and loads the identity. Without a
    /// `ca_certificate`, the installed one stays. Invalid files never replace valid ones.
    pub fn install(
        directory: &Path,
        certificate: &Path,
        ca_certificate: Option<&Path>,
    ) -> Result<Self, PkiError> {
        let key_path = directory.join(KEY_FILE);
        if !key_path.exists() {
            return Err(PkiError::MissingKey(key_path));
        }
        let installed_ca_path = directory.join(CA_CERTIFICATE_FILE);
        let files = CertificateFiles {
            certificate: read_certificates(certificate)?,
            ca_certificates: read_certificates(ca_certificate.unwrap_or(&installed_ca_path))?,
        };
        let installed = read_pem(&directory.join(CERTIFICATE_FILE), PemKind::Certificate);
        if let Ok(installed) = installed.and_then(|pem| inspect_certificate(&pem)) {
            let (expected, found) = (
                installed.principal,
                inspect_certificate(&files.certificate)?.principal,
            );
            if expected != found {
                return Err(PkiError::OtherIdentity { expected, found });
            }
        }
        files.build_verified_credentials(&read_key(&key_path)?)?;
        replace_text(directory, CA_CERTIFICATE_FILE, &files.ca_certificates)?;
        replace_text(directory, CERTIFICATE_FILE, &files.certificate)?;
        Self::load(directory)
    }

    /// Returns whether to ask for a renewed certificate now, and if so counts that as done. It reads no file.
    pub fn take_renewal_check(&self) -> bool {
        let (expiry, mut checked_at) = (
            self.0.current.lock().0.expiry,
            self.0.renewal_checked_at.lock(),
        );
        let remaining = expiry.certificate.duration_since(SystemTime::now());
        let interval =
            (remaining.unwrap_or_default() / RENEWAL_CHECK_COUNT).min(EXPIRY_LOG_INTERVAL);
        let is_due =
            expiry.is_renewal_due() && checked_at.is_none_or(|it| it.elapsed() >= interval);
        if is_due {
            *checked_at = Some(Instant::now());
        }
        is_due
    }

    /// Returns the certificate that a new connection would use, with its intermediates.
    pub fn get_certificate_pem(&self) -> String {
        self.refresh_credentials();
        self.0.current.lock().1.certificate.clone()
    }

    /// Installs the certificate in `pem` if it lasts longer than the present one, and returns whether it does. It fails
    /// unless that is valid under the installed `ca.crt`, for this principal and this key.
    pub fn install_renewal(&self, pem: &str) -> Result<bool, PkiError> {
        let renewal = CertificateChain::parse(pem)?;
        PkiError::check_principal(self.get_principal(), renewal.subject.principal)?;
        let files = CertificateFiles {
            certificate: renewal.pem,
            ..CertificateFiles::read(&self.0.directory)?
        };
        let expiry = files
            .build_verified_credentials(&self.0.signing_key)?
            .expiry;
        let is_later = expiry.get_earliest() > self.get_certificate_expiry();
        if is_later {
            replace_text(&self.0.directory, CERTIFICATE_FILE, &files.certificate)?;
            self.refresh_credentials();
        }
        Ok(is_later)
    }

    /// Records the certificate in `pem` as the one that `peer` has installed since it connected, if it is valid for its key.
    pub fn record_installed(&self, peer: Peer, pem: &str) -> Result<(), PkiError> {
        let installed = CertificateChain::parse(pem)?;
        if installed.subject != peer {
            return Err(PkiError::KeyMismatch("the key of the connection"));
        }
        self.verify_certificates(&installed.pem)?;
        let chain = decode_certificates(&installed.pem)?;
        let expiry = Expiry::from_chain(&chain, &self.refresh_credentials().authorities)?;
        (self.0.expiring_peers).record_chain(peer.principal, (chain, expiry), Instant::now());
        Ok(())
    }

    /// Checks that this identity would accept a connection with each certificate in `pem`, except those of authorities.
    pub fn verify_certificates(&self, pem: &str) -> Result<(), PkiError> {
        let credentials = self.refresh_credentials();
        let expired = PkiError::ExpiredAuthority(credentials.expiry.authority);
        let (verifier, certificates) = (
            credentials.verifier.ok_or(expired)?,
            decode_certificates(pem)?,
        );
        let is_authority = |der: &CertificateDer| parse_x509(der).is_ok_and(|it| it.is_ca());
        let (authorities, others): (Vec<_>, Vec<_>) =
            certificates.into_iter().partition(is_authority);
        others.iter().try_for_each(|der| {
            verifier.verify_client_cert(der, &authorities, UnixTime::now())?;
            Ok(())
        })
    }

    /// Returns the principal, the public key and the expiry in one line.
    pub fn describe_certificate(&self) -> String {
        let expiry = humantime::format_rfc3339_seconds(self.get_certificate_expiry());
        let (principal, key) = (self.get_principal(), self.get_public_key());
        format!("{principal}, key {key}, expires {expiry}")
    }

    /// Returns the principal that the certificate names.
    pub fn get_principal(&self) -> Principal {
        self.0.peer.principal
    }

    /// Returns the Ed25519 public key.
    pub fn get_public_key(&self) -> PublicKey {
        self.0.peer.public_key
    }

    /// Returns the Ed25519 private key of a bank or a node.
    ///
    /// # Panics
    ///
    /// If the key is in a token, which only that of an operator can be. Operators use [`Self::get_signer`].
    pub fn get_signing_key(&self) -> &SigningKey {
        match &self.0.signing_key {
            PrivateKey::File(key) => key,
            PrivateKey::Token(_) => panic!("the key of {} is in a token", self.get_principal()),
        }
    }

    /// Returns what signs with the private key, in a file or in a token.
    pub fn get_signer(&self) -> impl Signer<Signature> + Send + Sync + use<> {
        self.0.signing_key.clone()
    }

    /// Returns when the certificates that a new connection would use stop working.
    pub fn get_certificate_expiry(&self) -> SystemTime {
        self.get_expiry().get_earliest()
    }

    /// Returns the same for the identity's and the authority's certificate separately.
    pub fn get_expiry(&self) -> Expiry {
        self.refresh_credentials().expiry
    }

    /// Returns the certificates of the peers that this identity serves.
    pub fn get_expiring_peers(&self) -> &ExpiringPeers {
        &self.0.expiring_peers
    }

    /// Returns what the connections of this identity share about their peers.
    pub fn get_peers(&self) -> &Peers {
        &self.0.peers
    }

    /// Returns the credentials, rebuilt if the files have changed or an authority has expired.
    pub(crate) fn refresh_credentials(&self) -> Credentials {
        for result in [
            self.reload_certificates(),
            self.remove_expired_authorities(SystemTime::now()),
        ] {
            if let Err(error) = result {
                let directory = self.0.directory.display();
                tracing::warn!(%directory, %error, "the previous certificates remain in use");
            }
        }
        let credentials = self.0.current.lock().0.clone();
        self.log_approaching_expiry(credentials.expiry);
        credentials
    }

    /// Returns whether the certificate of `credentials` has been replaced by one with another expiry.
    pub(crate) fn has_replaced(&self, credentials: &Credentials) -> bool {
        self.0.current.lock().0.expiry.certificate != credentials.expiry.certificate
    }

    /// Returns once the current authorities reject `chain`, which a peer has presented to `credentials`.
    /// A connection is not woken while the credentials stay the same: `journal/wake-ups.md`.
    pub(crate) async fn wait_until_distrusted(
        &self,
        credentials: Credentials,
        chain: Vec<CertificateDer<'static>>,
    ) {
        tokio::select! {
            () = self.wait_for_rejection(credentials, &chain) => {}
            never = self.poll_certificate_files() => match never {},
        }
    }

    async fn wait_for_rejection(
        &self,
        mut credentials: Credentials,
        chain: &[CertificateDer<'static>],
    ) {
        let get_current = || self.0.current.lock().0.clone();
        let is_trusted = |verifier: &Verifier| {
            (verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now())).is_ok()
        };
        loop {
            let replaced = self.0.replaced.notified();
            if Arc::ptr_eq(&credentials.server_config, &get_current().server_config) {
                replaced.await;
            }
            // Thousands of verifications at once would delay the banks' threads.
            tokio::time::sleep(TRUST_CHECK_INTERVAL.mul_f64(rand::random())).await;
            credentials = get_current();
            if !credentials.verifier.as_ref().is_some_and(is_trusted) {
                return;
            }
        }
    }

    /// Refreshes the credentials every [`TRUST_CHECK_INTERVAL`], once all earlier callers have ended.
    async fn poll_certificate_files(&self) -> Infallible {
        let mut checked_at = self.0.checked_at.lock().await;
        loop {
            tokio::time::sleep_until(*checked_at + TRUST_CHECK_INTERVAL).await;
            *checked_at = tokio::time::Instant::now();
            self.refresh_credentials();
        }
    }

    fn reload_certificates(&self) -> Result<(), PkiError> {
        let files = CertificateFiles::read(&self.0.directory)?;
        let mut current = self.0.current.lock();
        if files != current.1 {
            let credentials = files.build_verified_credentials(&self.0.signing_key)?;
            PkiError::check_principal(self.get_principal(), credentials.peer.principal)?;
            *current = (credentials, files);
            self.0.replaced.notify_waiters();
        }
        Ok(())
    }

    /// Trusts an authority again if the clock has been set back to before its expiry.
    fn remove_expired_authorities(&self, now: SystemTime) -> Result<(), PkiError> {
        let (credentials, files) = &mut *self.0.current.lock();
        if !credentials.trust_period.contains(&now) {
            *credentials = files.build_credentials(&self.0.signing_key, now)?;
            self.0.replaced.notify_waiters();
        }
        Ok(())
    }

    fn log_approaching_expiry(&self, expiry: Expiry) {
        let mut logged_at = self.0.expiry_logged_at.lock();
        if logged_at.is_none_or(|time| time.elapsed() > EXPIRY_LOG_INTERVAL)
            && let Some(warning) = expiry.describe_warning()
        {
            tracing::warn!("{}: {warning}", self.get_principal());
            *logged_at = Some(Instant::now());
        }
    }
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.peer.fmt(formatter)
    }
}

impl CertificateFiles {
    fn read(directory: &Path) -> Result<Self, PkiError> {
        Ok(Self {
            certificate: read_pem(&directory.join(CERTIFICATE_FILE), PemKind::Certificate)?,
            ca_certificates: read_pem(&directory.join(CA_CERTIFICATE_FILE), PemKind::Certificate)?,
        })
    }

    /// Fails unless peers with the same `ca.crt` would accept the certificate now.
    fn build_verified_credentials(
        &self,
        signing_key: &PrivateKey,
    ) -> Result<Credentials, PkiError> {
        let now = SystemTime::now();
        let credentials = self.build_credentials(signing_key, now)?;
        let expiry = credentials.expiry;
        let Some(verifier) = (credentials.verifier.as_ref()).filter(|_| now <= expiry.authority)
        else {
            return Err(PkiError::ExpiredAuthority(expiry.authority));
        };
        if expiry.certificate < now {
            return Err(PkiError::Expired(expiry.certificate));
        }
        let chain = decode_certificates(&self.certificate)?;
        verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now())?;
        Ok(credentials)
    }

    /// There is no verifier if every authority has expired. The credentials then accept no peer.
    fn build_credentials(
        &self,
        signing_key: &PrivateKey,
        now: SystemTime,
    ) -> Result<Credentials, PkiError> {
        let chain = decode_certificates(&self.certificate)?;
        let peer = parse_certificate(&chain[0])?;
        if peer.public_key.0 != signing_key.get_public_key().to_bytes() {
            return Err(PkiError::KeyMismatch(KEY_FILE));
        }
        let name_file = |error: PkiError| error.name_file(Path::new(CA_CERTIFICATE_FILE));
        let authorities = decode_certificates(&self.ca_certificates).map_err(name_file)?;
        let trust = TrustRoots::parse(&authorities, now).map_err(name_file)?;
        let (roots, expiry) = (
            Arc::new(trust.roots),
            Expiry::from_chain(&chain, &authorities)?,
        );
        let verifier = build_verifier(roots.clone());
        signing_key.check_owner(peer.principal)?;
        let key = CertifiedKey::new(chain, signing_key.to_tls_key(&PROVIDER)?);
        let resolver = Arc::new(SingleCertAndKey::from(key));

        // Without resumption, every connection proves a currently valid certificate.
        let mut client_config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(NodeVerifier::new(roots, &PROVIDER)))
            .with_client_cert_resolver(resolver.clone());
        client_config.alpn_protocols = vec![b"h2".to_vec()];
        if peer.principal.role.is_node() {
            (client_config.alpn_protocols).push(crate::wire::NODE_PROTOCOL.into());
        }
        client_config.resumption = Resumption::disabled();
        let builder = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])?;
        let mut server_config = match verifier.clone() {
            Some(verifier) => builder
                .with_client_cert_verifier(verifier)
                .with_cert_resolver(resolver),
            // An empty resolver has no certificate, so every handshake fails.
            None => builder
                .with_no_client_auth()
                .with_cert_resolver(Arc::new(ResolvesServerCertUsingSni::new())),
        };
        server_config.alpn_protocols = vec![
            crate::wire::BULK_PROTOCOL.into(),
            b"h2".to_vec(),
            crate::wire::RELAY_PROTOCOL.into(),
            crate::wire::INGEST_RELAY_PROTOCOL.into(),
        ];
        server_config.session_storage = Arc::new(NoServerSessionStorage {});
        server_config.send_tls13_tickets = 0;
        Ok(Credentials {
            client_config: Arc::new(client_config),
            server_config: Arc::new(server_config),
            verifier,
            peer,
            expiry,
            authorities: authorities.into(),
            trust_period: trust.period,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::FutureExt;
    use proofgate_core::BankId;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::pki::{Authority, issue_identity};

    #[test]
    fn an_authority_is_trusted_again_once_the_clock_is_corrected() {
        let root = tempfile::tempdir().unwrap();
        let authority = Authority::create(&root.path().join("authority")).unwrap();
        let directory = root.path().join("identity");
        issue_identity(&authority, &directory, BankId(1).into()).unwrap();
        let identity = Identity::load(&directory).unwrap();
        let after_expiry = authority.get_expiry() + Duration::from_secs(1);
        for (now, expected) in [(after_expiry, false), (SystemTime::now(), true)] {
            identity.remove_expired_authorities(now).unwrap();
            assert_eq!(identity.0.current.lock().0.verifier.is_some(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_connection_polls_the_files_and_short_connections_do_not_postpone_a_distrust() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("identity");
        let issue_from = |name: &str| {
            let authority = Authority::create(&root.path().join(name)).unwrap();
            issue_identity(&authority, &directory, BankId(1).into()).unwrap();
        };
        issue_from("old");
        let identity = Identity::load(&directory).unwrap();
        let chain = decode_certificates(&identity.0.current.lock().1.certificate).unwrap();
        let poll_count = Arc::new(AtomicUsize::new(0));
        let open_connection = || {
            let (credentials, poll_count) = (identity.refresh_credentials(), poll_count.clone());
            let (identity, chain) = (identity.clone(), chain.clone());
            let mut wait =
                async move { identity.wait_until_distrusted(credentials, chain).await }.boxed();
            tokio::spawn(std::future::poll_fn(move |context| {
                poll_count.fetch_add(1, Relaxed);
                wait.poll_unpin(context)
            }))
        };
        let mut connections = Vec::from_iter((0..100).map(|_| open_connection()));
        sleep(TRUST_CHECK_INTERVAL * 21 / 2).await;
        assert_eq!(poll_count.load(Relaxed), 100 + 10);

        issue_from("new");
        let last = connections.pop().unwrap();
        let close_others = async {
            for connection in connections {
                connection.abort();
                sleep(TRUST_CHECK_INTERVAL / 4).await;
            }
        };
        let (result, ()) = tokio::join!(timeout(TRUST_CHECK_INTERVAL * 2, last), close_others);
        result.unwrap().unwrap();
    }
}
