//! The PEM files of keys and certificates.

use std::{
    fs,
    fs::File,
    io,
    io::Write,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
};

use ed25519_dalek::{
    SigningKey,
    pkcs8::{DecodePrivateKey, EncodePrivateKey, KeypairBytes},
};
use zeroize::Zeroizing;

use super::{
    PemKind, PkiError, PrivateKey,
    chain::encode_certificates,
    encoding::{decode_certificates, decode_pem, decode_text, has_mixed_encodings},
    token::{TokenKey, URI_SCHEME},
};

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

pub(super) fn write_text(path: &Path, text: &str) -> Result<(), PkiError> {
    access_file(path, || Ok(fs::write(path, text)?))
}

/// Replaces a public file atomically, because a running process may read it at any time.
pub(crate) fn replace_text(directory: &Path, name: &str, text: &str) -> Result<(), PkiError> {
    let path = directory.join(name);
    access_file(&path, || {
        let mut builder = tempfile::Builder::new();
        let mut file =
            (builder.permissions(fs::Permissions::from_mode(0o666))).tempfile_in(directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        Ok(file.persist(&path).map(drop).map_err(io::Error::from)?)
    })
}

/// Reads a key, or opens the one in a token if the file holds a `pkcs11:` URI.
pub(crate) fn read_key(path: &Path) -> Result<PrivateKey, PkiError> {
    let pem = Zeroizing::new(read_pem(path, PemKind::Key)?);
    access_file(path, || {
        let mode = fs::metadata(path)?.mode() & 0o777;
        if mode & 0o007 != 0 {
            return Err(PkiError::ExposedKey(mode));
        }
        if pem.trim_start().starts_with(URI_SCHEME) {
            return Ok(PrivateKey::Token(TokenKey::open(&pem)?.into()));
        }
        let keys = Zeroizing::new(decode_pem(&pem, PemKind::Key)?);
        let key = SigningKey::from_pkcs8_der(&keys[0]);
        Ok(PrivateKey::File(
            key.map_err(|error| PemKind::Key.describe_malformed(error))?
                .into(),
        ))
    })
}

/// Makes the key file at `path` name the key of `uri`, which is generated in its token unless it exists there.
pub fn link_token_key(path: &Path, uri: &str) -> Result<(), PkiError> {
    if path.exists() {
        let is_same = Zeroizing::new(read_pem(path, PemKind::Key)?).trim() == uri.trim();
        return is_same
            .then_some(())
            .ok_or(PkiError::KeyExists.name_file(path));
    }
    TokenKey::open_or_generate(uri)?;
    let text = format!("{}\n", uri.trim());
    access_file(path, || {
        Ok(create_file(path, &text, 0o600, Durability::Synchronized)?)
    })
}

/// Generates a key in a new file with mode 600. Fails if `path` exists.
pub(super) fn create_key(path: &Path, durability: Durability) -> Result<PrivateKey, PkiError> {
    let key = SigningKey::generate(&mut rand::rng());
    // PKCS#8 version 1, without the public key, is the form that OpenSSL reads.
    let mut key_bytes = KeypairBytes::from(&key);
    key_bytes.public_key = None;
    let pem = key_bytes.to_pkcs8_pem(Default::default());
    let pem = pem.expect("an Ed25519 key is encodable");
    access_file(path, || Ok(create_file(path, &pem, 0o600, durability)?))?;
    Ok(PrivateKey::File(key.into()))
}

pub(super) fn read_or_create_key(
    path: &Path,
    durability: Durability,
) -> Result<PrivateKey, PkiError> {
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
        sync_directory(directory)?;
    }
    Ok(())
}

/// Makes the entries of `directory` durable, if its file system can do so. SMB, FUSE and the shared
/// directories of virtual machines may not, and a client works without: see `journal/diagnostics.md`.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    const UNSUPPORTED: [i32; 5] = [
        libc::EINVAL,
        libc::EBADF,
        libc::ENOSYS,
        libc::ENOTSUP,
        libc::EOPNOTSUPP,
    ];
    match File::open(directory)?.sync_all() {
        Err(error)
            if error
                .raw_os_error()
                .is_some_and(|code| UNSUPPORTED.contains(&code)) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Reads a PEM or DER file, and returns it as PEM.
pub fn read_pem(path: &Path, kind: PemKind) -> Result<String, PkiError> {
    let bytes = Zeroizing::new(access_file(path, || Ok(fs::read(path)?))?);
    Ok(match (kind, &bytes[..]) {
        // DER starts with a SEQUENCE, of which only that of a key has a length of one byte.
        (PemKind::Certificate | PemKind::Request, [0x30, 0x81..=0x83, ..])
        | (PemKind::Key, [0x30, _, 0x02, 0x01, ..]) => {
            pem::encode(&pem::Pem::new(kind.list_labels()[0], bytes.to_vec()))
        }
        _ if has_mixed_encodings(&bytes) => {
            let cause = "UTF-8 text is joined with UTF-16 or binary data; use one file for each";
            return access_file(path, || Err(kind.describe_malformed(cause)));
        }
        _ => decode_text(&bytes),
    })
}

/// Reads the certificates in a PEM or DER file, and returns them as PEM. A private key beside them is left out.
pub fn read_certificates(path: &Path) -> Result<String, PkiError> {
    let text = Zeroizing::new(read_pem(path, PemKind::Certificate)?);
    Ok(encode_certificates(&access_file(path, || {
        decode_certificates(&text)
    })?))
}
