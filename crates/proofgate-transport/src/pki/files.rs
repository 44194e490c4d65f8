//! The PEM files of keys and certificates.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::Path,
};

use ed25519_dalek::{
    SigningKey,
    pkcs8::{DecodePrivateKey, EncodePrivateKey, KeypairBytes},
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, pem::PemObject};
use zeroize::Zeroizing;

use super::PkiError;

/// Whether a new key is synchronized to disk before it is used.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Durability {
    Synchronized,
    Buffered,
}

/// Runs `operation`, and adds `path` to its error.
pub(super) fn access_file<T>(
    path: &Path,
    operation: impl FnOnce() -> Result<T, PkiError>,
) -> Result<T, PkiError> {
    operation().map_err(|error| error.name_file(path))
}

pub(crate) fn read_text(path: &Path) -> Result<String, PkiError> {
    access_file(path, || Ok(fs::read_to_string(path)?))
}

pub(super) fn write_text(path: &Path, text: &str) -> Result<(), PkiError> {
    access_file(path, || Ok(fs::write(path, text)?))
}

/// Decodes every section of type `T` in `pem`. The result is not empty.
pub(super) fn decode_pem<T: PemObject>(
    pem: &str,
    expected: &'static str,
) -> Result<Vec<T>, PkiError> {
    let pem = pem.replace('\u{feff}', "");
    match T::pem_slice_iter(Zeroizing::new(pem).as_bytes()).collect::<Result<Vec<T>, _>>() {
        Ok(sections) if !sections.is_empty() => Ok(sections),
        Ok(_) => Err(PkiError::describe_malformed(expected, "none found")),
        Err(error) => Err(PkiError::describe_malformed(expected, error)),
    }
}

pub(crate) fn decode_certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>, PkiError> {
    decode_pem(pem, "a PEM certificate")
}

pub(crate) fn encode_key(key: &SigningKey) -> PrivatePkcs8KeyDer<'static> {
    let document = key.to_pkcs8_der().expect("an Ed25519 key is encodable");
    document.as_bytes().to_vec().into()
}

pub(crate) fn read_key(path: &Path) -> Result<SigningKey, PkiError> {
    const EXPECTED: &str = "an Ed25519 private key in PKCS#8 PEM";
    let pem = Zeroizing::new(read_text(path)?);
    access_file(path, || {
        let mode = fs::metadata(path)?.mode() & 0o777;
        if mode & 0o007 != 0 {
            return Err(PkiError::ExposedKey(mode));
        }
        let keys = Zeroizing::new(decode_pem::<PrivatePkcs8KeyDer>(&pem, EXPECTED)?);
        SigningKey::from_pkcs8_der(keys[0].secret_pkcs8_der())
            .map_err(|error| PkiError::describe_malformed(EXPECTED, error))
    })
}

/// Generates a key in a new file with mode 600. Fails if `path` exists.
pub(super) fn create_key(path: &Path, durability: Durability) -> Result<SigningKey, PkiError> {
    let key = SigningKey::generate(&mut rand::rng());
    // PKCS#8 version 1, without the public key, is the form that OpenSSL reads.
    let mut key_bytes = KeypairBytes::from(&key);
    key_bytes.public_key = None;
    let pem = key_bytes.to_pkcs8_pem(Default::default());
    let pem = pem.expect("an Ed25519 key is encodable");
    access_file(path, || Ok(create_file(path, &pem, 0o600, durability)?))?;
    Ok(key)
}

pub(super) fn read_or_create_key(
    path: &Path,
    durability: Durability,
) -> Result<SigningKey, PkiError> {
    match path.exists() {
        true => read_key(path),
        false => create_key(path, durability),
    }
}

/// Creates a file and its directory. Fails if `path` exists.
pub(super) fn create_file(
    path: &Path,
    text: &str,
    mode: u32,
    durability: Durability,
) -> io::Result<()> {
    use std::os::unix::fs::OpenOptionsExt;

    let path = std::path::absolute(path)?;
    let directory = path.parent().expect("path ends with a file name");
    fs::create_dir_all(directory)?;
    let mut file = (File::options().write(true).create_new(true).mode(mode)).open(&path)?;
    file.write_all(text.as_bytes())?;
    if durability == Durability::Synchronized {
        file.sync_all()?;
        File::open(directory)?.sync_all()?;
    }
    Ok(())
}
