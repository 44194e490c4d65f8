//! The older certificates of a snapshot, in immutable files. A snapshot names them, and does not write them again.

use std::{
    collections::VecDeque,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use proofgate_core::{Certificate, Digest, Endorsed, TaskId, encoding, state::ClusterState};

use crate::files::{list_file_names, write_durably};

const FORMAT_VERSION: u8 = 1;
const NAME_PREFIX: &str = "certificates-";
const CERTIFICATES_PER_FILE: usize = 256;

type Certificates = Vec<Arc<Endorsed<Certificate>>>;

pub(super) struct CertificateFiles {
    directory: PathBuf,
    /// The hash and the contents of the files that are known to be durable, least recently written first.
    known: VecDeque<(Digest, Certificates)>,
}

impl CertificateFiles {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.to_owned(),
            known: VecDeque::new(),
        }
    }

    /// Moves the older certificates of each task from `state` into files, and returns their hashes in order.
    pub fn store(&mut self, state: &mut ClusterState) -> io::Result<Vec<Digest>> {
        // Nothing reads the files until a restart. So each call writes one again, which repairs latent damage.
        self.known.pop_front();
        let further = state.tasks.values_mut().map(|task| &mut task.certificates);
        let mut hashes = Vec::new();
        for certificates in [&mut state.certificates].into_iter().chain(further) {
            for contents in certificates.chunks_exact(CERTIFICATES_PER_FILE) {
                hashes.push(self.store_file(contents)?);
            }
            certificates.drain(..certificates.len() - certificates.len() % CERTIFICATES_PER_FILE);
        }
        Ok(hashes)
    }

    fn store_file(&mut self, contents: &[Arc<Endorsed<Certificate>>]) -> io::Result<Digest> {
        let is_same =
            |known: &Certificates| (known.iter().zip(contents)).all(|(a, b)| Arc::ptr_eq(a, b));
        if let Some(&(hash, _)) = self.known.iter().find(|(_, known)| is_same(known)) {
            return Ok(hash);
        }
        let bytes = encoding::encode_versioned(FORMAT_VERSION, &contents);
        let hash = Digest::compute(&bytes);
        write_durably(&self.get_path(hash), &[&bytes])?;
        self.known.retain(|(known, _)| *known != hash);
        self.known.push_back((hash, contents.to_vec()));
        Ok(hash)
    }

    /// Reverses [`Self::store`]. After an error, `state` has the certificates of all intact files.
    pub fn load(&mut self, state: &mut ClusterState, hashes: &[Digest]) -> io::Result<()> {
        let mut result = Ok(());
        self.known.clear();
        for &hash in hashes {
            match self.read_file(hash) {
                Ok(contents) => self.known.push_back((hash, contents)),
                Err(error) => result = Err(error),
            }
        }
        let prepend = |id: TaskId, certificates: &mut Certificates| {
            let older = self.known.iter().flat_map(|(_, contents)| contents);
            certificates.splice(
                ..0,
                older
                    .filter(|it| TaskId::from_cluster_id(it.statement.cluster_id) == id)
                    .cloned(),
            );
        };
        prepend(state.get_task(), &mut state.certificates);
        (state.tasks.iter_mut()).for_each(|(&id, task)| prepend(id, &mut task.certificates));
        result
    }

    fn read_file(&self, hash: Digest) -> io::Result<Certificates> {
        let path = self.get_path(hash);
        let describe = |kind, cause: &dyn std::fmt::Display| {
            io::Error::new(kind, format!("{}: {cause}", path.display()))
        };
        let bytes = fs::read(&path).map_err(|error| describe(error.kind(), &error))?;
        if Digest::compute(&bytes) != hash {
            return Err(describe(
                io::ErrorKind::InvalidData,
                &"the file does not have the hash in its name",
            ));
        }
        encoding::decode_versioned(FORMAT_VERSION, &bytes)
            .map_err(|error| describe(io::ErrorKind::Other, &error))
    }

    /// Deletes all files but those of `hashes`.
    pub fn retain(&mut self, hashes: &[Digest]) -> io::Result<()> {
        self.known.retain(|(hash, _)| hashes.contains(hash));
        for name in list_file_names(&self.directory)? {
            let hash = name
                .strip_prefix(NAME_PREFIX)
                .and_then(|hash| hash.parse().ok());
            if hash.is_some_and(|hash| !hashes.contains(&hash)) {
                fs::remove_file(self.directory.join(name))?;
            }
        }
        Ok(())
    }

    fn get_path(&self, hash: Digest) -> PathBuf {
        self.directory.join(format!("{NAME_PREFIX}{hash}"))
    }
}
