//! Finds and reads the certificates and signing requests that a command names.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use proofgate_transport::{
    Identity, Peer,
    pki::{self, CertificateChain, PemKind},
};

/// A larger file in a directory is not searched for certificates.
const MAX_SEARCHED_FILE_BYTES: u64 = 16 << 20;

/// Returns the subject of every certificate in `paths`, which are files or directories, with its
/// file. It leaves out authorities. Each must be valid, and issued by an authority that `verifier` trusts, if that is given.
pub fn read_subjects(
    paths: &[PathBuf],
    verifier: Option<&Identity>,
) -> anyhow::Result<Vec<(PathBuf, Peer)>> {
    let mut subjects = Vec::new();
    for path in paths {
        let previous_count = subjects.len();
        for file in expand_directory(path, PemKind::Certificate)? {
            let pem = pki::read_pem(&file, PemKind::Certificate)?;
            let peers = pki::inspect_certificates(&pem);
            let verified = verifier.map_or(Ok(()), |identity| identity.verify_certificates(&pem));
            let peers = peers.and_then(|peers| verified.map(|()| peers));
            let peers = peers.with_context(|| file.display().to_string())?;
            subjects.extend(peers.into_iter().map(|peer| (file.clone(), peer)));
        }
        ensure!(
            subjects.len() > previous_count,
            "{} has only the certificate of an authority",
            path.display()
        );
    }
    Ok(subjects)
}

/// Returns every certificate in `paths` with the intermediates of its file, without verifying it. An empty file
/// has none: `operator certificates` writes one if none is due.
pub fn read_chains(paths: &[PathBuf]) -> anyhow::Result<Vec<CertificateChain>> {
    let is_empty = |path| fs::metadata(path).is_ok_and(|it| it.is_file() && it.len() == 0);
    let (mut chains, paths) = (Vec::new(), paths.iter().filter(|path| !is_empty(*path)));
    for path in paths.clone() {
        for file in expand_directory(path, PemKind::Certificate)? {
            let parsed = CertificateChain::parse_all(&pki::read_certificates(&file)?);
            chains.extend(parsed.with_context(|| file.display().to_string())?);
        }
    }
    ensure!(
        !chains.is_empty() || paths.count() == 0,
        "the files have only certificates of authorities"
    );
    Ok(chains)
}

/// Returns the subject of the only certificate at `path`, as [`read_subjects`] does.
pub fn read_subject(path: &Path, verifier: Option<&Identity>) -> anyhow::Result<Peer> {
    match &read_subjects(&[path.to_owned()], verifier)?[..] {
        [(_, subject)] => Ok(*subject),
        subjects => bail!(
            "{} has {} certificates; expected 1",
            path.display(),
            subjects.len()
        ),
    }
}

/// Returns `path` if it is a file, and otherwise its files with an extension of `kind`, in name
/// order. Fails if any other file below it holds that kind, which would be skipped unnoticed.
pub fn expand_directory(path: &Path, kind: PemKind) -> anyhow::Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    let extensions: &[&str] = match kind {
        PemKind::Request => &["csr", "req", "p10"],
        _ => &["crt", "cer", "cert"],
    };
    let mut files = Vec::new();
    for entry in list_visible_entries(path)? {
        let extension = entry.extension().unwrap_or_default().to_ascii_lowercase();
        let has_extension = |extensions: &[&str]| extensions.iter().any(|&one| extension == one);
        // Keys, requests and certificates all use the extensions of the two encodings.
        let is_encoding = has_extension(&["pem", "der"]) && !entry.is_dir();
        if has_extension(extensions) || (is_encoding && !holds_another_kind(&entry, kind)) {
            files.push(entry);
        } else if kind == PemKind::Certificate && has_extension(&["p7b", "p7c", "p12", "pfx"]) {
            bail!(
                "{} would be skipped, because PKCS#7 and PKCS#12 files are not read; export its certificates as PEM, and move it out of {}",
                entry.display(),
                path.display()
            );
        } else if let Some(skipped) = find_file_of_kind(&entry, kind)? {
            bail!(
                "{} would be skipped, because of its extension or its subdirectory; name it as an argument, or move it out of {}",
                skipped.display(),
                path.display()
            );
        }
    }
    ensure!(
        !files.is_empty(),
        "{} has no .{} file",
        path.display(),
        extensions[0]
    );
    Ok(files)
}

/// Leaves out hidden files, such as the `._` companions that macOS writes.
pub fn list_visible_entries(directory: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let mut paths: Vec<_> = entries
        .with_context(|| format!("cannot list {}", directory.display()))?
        .into_iter()
        .filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."))
        .map(|entry| entry.path())
        .collect();
    paths.sort();
    Ok(paths)
}

fn find_file_of_kind(path: &Path, kind: PemKind) -> anyhow::Result<Option<PathBuf>> {
    if !path.is_dir() || path.is_symlink() {
        return Ok(holds_kind(path, kind).then(|| path.to_owned()));
    }
    let entries = list_visible_entries(path)?;
    let mut results = entries.iter().map(|entry| find_file_of_kind(entry, kind));
    results.find_map(Result::transpose).transpose()
}

fn holds_kind(path: &Path, kind: PemKind) -> bool {
    let metadata = fs::metadata(path);
    metadata.is_ok_and(|metadata| metadata.is_file() && metadata.len() <= MAX_SEARCHED_FILE_BYTES)
        && pki::read_pem(path, kind).is_ok_and(|pem| match kind {
            PemKind::Certificate => {
                pki::inspect_certificates(&pem).is_ok_and(|peers| !peers.is_empty())
            }
            PemKind::Request => pki::inspect_request(&pem).is_ok(),
            PemKind::Key => pem.contains("PRIVATE KEY") && !pem.contains("CERTIFICATE"),
        })
}

fn holds_another_kind(path: &Path, kind: PemKind) -> bool {
    let kinds = [PemKind::Certificate, PemKind::Request, PemKind::Key];
    kinds
        .into_iter()
        .find(|&other| holds_kind(path, other))
        .is_some_and(|other| other != kind)
}
