//! Decodes text, PEM and DER files in the forms in which editors, shells and OpenSSL save them.

use std::{fs, io, path::Path};

use rustls::pki_types::CertificateDer;

use super::PkiError;

/// What a PEM or DER file holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PemKind {
    /// X.509 certificates.
    Certificate,
    /// A PKCS#10 signing request.
    Request,
    /// A PKCS#8 private key.
    Key,
}

impl PemKind {
    /// The first label is the standard one.
    pub(super) fn list_labels(self) -> &'static [&'static str] {
        match self {
            Self::Certificate => &["CERTIFICATE", "X509 CERTIFICATE"],
            Self::Request => &["CERTIFICATE REQUEST", "NEW CERTIFICATE REQUEST"],
            Self::Key => &["PRIVATE KEY"],
        }
    }

    pub(super) fn describe_malformed(self, cause: impl ToString) -> PkiError {
        let expected = match self {
            Self::Certificate => "a PEM certificate",
            Self::Request => "a PEM certificate signing request",
            Self::Key => "an Ed25519 private key in PKCS#8 PEM",
        };
        PkiError::describe_malformed(expected, cause)
    }
}

/// Reads a UTF-8 file, or a UTF-16 file with a byte order mark, as PowerShell's `>` writes it.
pub fn read_text(path: &Path) -> io::Result<String> {
    Ok(decode_text(&fs::read(path)?))
}

pub(super) fn decode_text(bytes: &[u8]) -> String {
    encoding_rs::UTF_8.decode(bytes).0.into_owned()
}

/// PowerShell's `>>` appends UTF-16 to any file. The PEM parser would skip that part as a comment.
pub(super) fn has_mixed_encodings(bytes: &[u8]) -> bool {
    const MARKER: &[u8] = b"-----BEGIN";
    bytes.contains(&0) && bytes.windows(MARKER.len()).any(|window| window == MARKER)
}

/// Returns the DER contents of every section of `kind` in `text`. The result is not empty.
pub(super) fn decode_pem(text: &str, kind: PemKind) -> Result<Vec<Vec<u8>>, PkiError> {
    let sections = pem::parse_many(text).map_err(|error| kind.describe_malformed(error))?;
    // The parser stops without an error at a section that lacks one of its two lines.
    let line_counts = ["-----BEGIN", "-----END"].map(|marker| text.matches(marker).count());
    if line_counts != [sections.len(); 2] {
        return Err(kind.describe_malformed("a section lacks its BEGIN or END line"));
    }
    let (matching, others): (Vec<_>, Vec<_>) = sections
        .into_iter()
        .partition(|section| kind.list_labels().contains(&section.tag()));
    // A key and its certificate can share a file. Any other section would be skipped unnoticed.
    let is_companion = |section: &&pem::Pem| {
        !matching.is_empty() && (kind == PemKind::Key || section.tag().ends_with("PRIVATE KEY"))
    };
    if let Some(other) = others.iter().find(|section| !is_companion(section)) {
        return Err(kind.describe_malformed(format_args!("found the section {:?}", other.tag())));
    }
    if matching.is_empty() {
        return Err(kind.describe_malformed(if text.contains('\0') {
            "the file is binary, or UTF-16 without a byte order mark"
        } else {
            "the file has no BEGIN line"
        }));
    }
    Ok(matching.into_iter().map(pem::Pem::into_contents).collect())
}

pub(crate) fn decode_certificates(text: &str) -> Result<Vec<CertificateDer<'static>>, PkiError> {
    let sections = decode_pem(text, PemKind::Certificate)?;
    Ok(sections.into_iter().map(CertificateDer::from).collect())
}
