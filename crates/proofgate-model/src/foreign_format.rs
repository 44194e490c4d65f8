//! Names the format of a file that was mistaken for a safetensors file.

/// The first bytes of each format, and what to do about it.
const FORMATS: [(&[u8], &str); 10] = [
    (
        b"version https://git-lfs",
        "it is a Git LFS pointer, not the weights; run `git lfs pull`",
    ),
    (
        b"PK\x03\x04",
        "it is a ZIP archive, such as a .pt, .npz or .keras file; load it and convert it with proofgate.write_initial_model or safetensors",
    ),
    (
        b"\x93NUMPY",
        "it is a NumPy .npy file; load it and convert it with proofgate.write_initial_model or safetensors",
    ),
    (
        b"\x89HDF",
        "it is an HDF5 file, such as a Keras .h5 file; load it and convert it with proofgate.write_initial_model or safetensors",
    ),
    (
        b"\x80",
        "it is a Python pickle, such as an old .pt or a .pkl file; load it and convert it with proofgate.write_initial_model or safetensors",
    ),
    (
        b"GGUF",
        "it is a GGUF file; export the model as safetensors",
    ),
    (b"\x1f\x8b", "it is compressed with gzip; decompress it"),
    (
        b"\x28\xb5\x2f\xfd",
        "it is compressed with zstd; decompress it",
    ),
    (
        b"{",
        "it is JSON text, such as a configuration or the index of a sharded model; save the weights as one file",
    ),
    (
        b"<",
        "it is HTML or XML text, such as the error page of a failed download",
    ),
];

/// Returns why `bytes`, which failed to parse, are no safetensors file, if their format shows it.
pub(crate) fn describe_foreign_format(bytes: &[u8]) -> Option<&'static str> {
    if bytes.is_empty() {
        return Some("it is empty");
    }
    // A safetensors header length can start with any of the bytes above.
    if let Some(([.., 0, 0, 0, 0], [b'{', ..])) = bytes.split_first_chunk::<8>() {
        return None;
    }
    let text = bytes.strip_prefix(b"\xef\xbb\xbf").unwrap_or(bytes);
    let mut formats = FORMATS.into_iter();
    formats
        .find(|(magic, _)| text.trim_ascii_start().starts_with(magic))
        .map(|(_, description)| description)
}
