//! The key and certificates of one principal, and their TLS configuration.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
    time::SystemTime,
};

use ed25519_dalek::SigningKey;
use parking_lot::Mutex;
use proofgate_core::{Principal, PublicKey};
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::Resumption,
    crypto::{
        CryptoProvider,
        aws_lc_rs::{self, kx_group},
    },
    pki_types::UnixTime,
    server::{NoServerSessionStorage, WebPkiClientVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};

use crate::{
    Peer,
    pki::{
        CA_CERTIFICATE_FILE, CERTIFICATE_FILE, KEY_FILE, PkiError,
        files::{decode_certificates, encode_key, read_key, read_text},
        parse_certificate,
    },
};

/// With the default groups, a client also generates a P-384 share that no node selects.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        kx_groups: vec![kx_group::X25519MLKEM768, kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
});

/// A principal with its private key and certificates. Clones share their state.
///
/// Each new connection uses the certificates that are on disk at that time. Files that are
/// invalid, or that name another principal or key, are logged and ignored.
#[derive(Clone)]
pub struct Identity(Arc<Inner>);

struct Inner {
    directory: PathBuf,
    peer: Peer,
    signing_key: SigningKey,
    /// The credentials, and the contents of the files from which they were built.
    current: Mutex<(Credentials, CertificateFiles)>,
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
    peer: Peer,
    expiry: SystemTime,
}

impl Identity {
    /// Loads `identity.key`, `identity.crt` and `ca.crt` from `directory`.
    pub fn load(directory: &Path) -> Result<Self, PkiError> {
        let signing_key = read_key(&directory.join(KEY_FILE))?;
        let files = CertificateFiles::read(directory)?;
        let credentials = (files.build_credentials(&signing_key))
            .map_err(|error| error.name_file(&directory.join(CERTIFICATE_FILE)))?;
        Ok(Self(Arc::new(Inner {
            directory: directory.to_owned(),
            peer: credentials.peer,
            signing_key,
            current: Mutex::new((credentials, files)),
        })))
    }

    /// Returns the principal that the certificate names.
    pub fn get_principal(&self) -> Principal {
        self.0.peer.principal
    }

    /// Returns the Ed25519 public key.
    pub fn get_public_key(&self) -> PublicKey {
        self.0.peer.public_key
    }

    /// Returns the Ed25519 private key.
    pub fn get_signing_key(&self) -> &SigningKey {
        &self.0.signing_key
    }

    /// Returns the expiry of the certificate that a new connection would use.
    pub fn get_certificate_expiry(&self) -> SystemTime {
        self.refresh_credentials().expiry
    }

    /// Returns the credentials, rebuilt if the certificate files have changed.
    pub(crate) fn refresh_credentials(&self) -> Credentials {
        if let Err(error) = self.reload_certificates() {
            let directory = self.0.directory.display();
            tracing::warn!(%directory, %error, "the previous certificates remain in use");
        }
        self.0.current.lock().0.clone()
    }

    fn reload_certificates(&self) -> Result<(), PkiError> {
        let files = CertificateFiles::read(&self.0.directory)?;
        let mut current = self.0.current.lock();
        if files != current.1 {
            let credentials = files.build_credentials(self.get_signing_key())?;
            PkiError::check_principal(self.get_principal(), credentials.peer.principal)?;
            *current = (credentials, files);
        }
        Ok(())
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
            certificate: read_text(&directory.join(CERTIFICATE_FILE))?,
            ca_certificates: read_text(&directory.join(CA_CERTIFICATE_FILE))?,
        })
    }

    fn build_credentials(&self, signing_key: &SigningKey) -> Result<Credentials, PkiError> {
        let chain = decode_certificates(&self.certificate)?;
        let (peer, expiry) = parse_certificate(&chain[0])?;
        if peer.public_key.0 != signing_key.verifying_key().to_bytes() {
            return Err(PkiError::KeyMismatch(KEY_FILE));
        }
        let (roots, verifier) = build_verifier(&self.ca_certificates)
            .map_err(|error| error.name_file(Path::new(CA_CERTIFICATE_FILE)))?;
        verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now())?;
        let key = CertifiedKey::from_der(chain, encode_key(signing_key).into(), &PROVIDER)?;
        let resolver = Arc::new(SingleCertAndKey::from(key));

        // Without resumption, every connection proves a currently valid certificate.
        let mut client_config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_cert_resolver(resolver.clone());
        client_config.alpn_protocols = vec![b"h2".to_vec()];
        client_config.resumption = Resumption::disabled();
        let mut server_config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(resolver);
        server_config.alpn_protocols = client_config.alpn_protocols.clone();
        server_config.session_storage = Arc::new(NoServerSessionStorage {});
        server_config.send_tls13_tickets = 0;
        Ok(Credentials {
            client_config: Arc::new(client_config),
            server_config: Arc::new(server_config),
            peer,
            expiry,
        })
    }
}

type Verifier = Arc<dyn rustls::server::danger::ClientCertVerifier>;

fn build_verifier(ca_certificates: &str) -> Result<(Arc<RootCertStore>, Verifier), PkiError> {
    let mut roots = RootCertStore::empty();
    for certificate in decode_certificates(ca_certificates)? {
        roots.add(certificate)?;
    }
    let roots = Arc::new(roots);
    let builder = WebPkiClientVerifier::builder_with_provider(roots.clone(), PROVIDER.clone());
    Ok((roots, builder.build().expect("roots is not empty")))
}
