//! Reads the proofs in the files of stopped nodes, and changes no file.

use std::{collections::BTreeMap, fs::File, io, os::unix::fs::FileExt, path::Path, sync::Arc};

use bytes::Bytes;
use proofgate_core::{Body, Header, SubmissionId};
use proofgate_proof::Parameters;

use super::proof_file::FileName;

/// The file and the offset of each copy of each proof.
#[derive(Default)]
pub struct ProofIndex(BTreeMap<SubmissionId, Vec<(Arc<Path>, u64)>>);

impl ProofIndex {
    /// Adds the readable records of the file at `path`, and returns whether it is a file of proofs.
    pub fn add_file(&mut self, path: &Path) -> io::Result<bool> {
        let file_name = path.file_name().unwrap_or_default().to_string_lossy();
        let Some(name) = FileName::parse(&file_name) else {
            return Ok(false);
        };
        let (file, path) = (File::open(path)?, Arc::<Path>::from(path));
        for (header, position) in name.list_records(&file)?.flatten() {
            let copies = self.0.entry(header.compute_id()).or_default();
            copies.push((path.clone(), position));
        }
        Ok(true)
    }

    /// Returns the commitment and the proof of `header`, if any copy matches it.
    pub fn read_proof(&self, header: &Header, parameters: &Parameters) -> Option<Bytes> {
        let copies = self.0.get(&header.compute_id())?;
        copies.iter().find_map(|(path, offset)| {
            let mut bytes = vec![0; Body::get_proof_end(parameters)];
            File::open(path)
                .ok()?
                .read_exact_at(&mut bytes, *offset)
                .ok()?;
            header.open_proof(parameters, &bytes).ok()?;
            Some(bytes.into())
        })
    }
}
