//! What a power loss leaves of a directory tree: each file as of its last sync, under the names
//! that its directory had at that directory's last sync.

use std::{
    collections::HashMap,
    ffi::OsString,
    fs::{self, File, Permissions},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

/// The synced state of the trees below `roots`, in memory.
pub(super) struct DurableFiles {
    roots: Vec<(PathBuf, u64)>,
    inodes: HashMap<u64, Inode>,
}

struct Inode {
    /// Keeps the file system from reusing the number.
    _handle: File,
    permissions: Permissions,
    is_directory: bool,
    bytes: Vec<u8>,
    entries: Vec<(OsString, u64)>,
}

impl DurableFiles {
    /// Takes everything below `roots`, which are canonical paths, as synced.
    pub fn load(roots: &[PathBuf]) -> io::Result<Self> {
        let mut files = Self {
            roots: Vec::new(),
            inodes: HashMap::new(),
        };
        for root in roots {
            files.roots.push((root.clone(), fs::metadata(root)?.ino()));
            for entry in walkdir::WalkDir::new(root) {
                files.record_sync(entry?.path())?;
            }
        }
        Ok(files)
    }

    /// Returns whether `path` is in one of the trees.
    pub fn contains(&self, path: &Path) -> bool {
        self.roots.iter().any(|(root, _)| path.starts_with(root))
    }

    /// Takes the contents of the file or the entries of the directory at `path` as synced.
    pub fn record_sync(&mut self, path: &Path) -> io::Result<()> {
        let (mut bytes, mut entries) = (Vec::new(), Vec::new());
        if path.is_dir() {
            for entry in fs::read_dir(path)? {
                let entry = entry?;
                // An entry may be deleted meanwhile.
                entries.extend(
                    self.add_inode(&entry.path())
                        .map(|it| (entry.file_name(), it)),
                );
            }
        } else {
            bytes = fs::read(path)?;
        }
        let number = self.add_inode(path)?;
        (self.inodes.entry(number))
            .and_modify(|inode| (inode.bytes, inode.entries) = (bytes, entries));
        Ok(())
    }

    /// Returns the number of the inode at `path`. A new one is empty until its sync.
    fn add_inode(&mut self, path: &Path) -> io::Result<u64> {
        let handle = File::open(path)?;
        let metadata = handle.metadata()?;
        self.inodes.entry(metadata.ino()).or_insert(Inode {
            _handle: handle,
            permissions: metadata.permissions(),
            is_directory: metadata.is_dir(),
            bytes: Vec::new(),
            entries: Vec::new(),
        });
        Ok(metadata.ino())
    }

    /// Replaces the trees with their synced state. No process may use them.
    pub fn drop_unsynced_writes(&mut self) -> io::Result<()> {
        for (root, number) in &self.roots {
            fs::remove_dir_all(root)?;
            self.write_inode(root, *number)?;
        }
        *self = Self::load(&Vec::from_iter(
            self.roots.iter().map(|(root, _)| root.clone()),
        ))?;
        Ok(())
    }

    fn write_inode(&self, path: &Path, number: u64) -> io::Result<()> {
        let inode = &self.inodes[&number];
        if inode.is_directory {
            fs::create_dir(path)?;
        } else {
            fs::write(path, &inode.bytes)?;
        }
        for (name, number) in &inode.entries {
            self.write_inode(&path.join(name), *number)?;
        }
        fs::set_permissions(path, inode.permissions.clone())
    }
}
