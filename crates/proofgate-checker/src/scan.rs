//! Searches files for plain updates.
//!
//! Each update contributes one window per encoding: the shortest that starts at its first nonzero coordinate and has
//! enough entropy not to occur by chance. Windows have few distinct lengths, so a Rabin-Karp search needs only their
//! hashes, and makes one pass per length.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use bitpacking::{BitPacker, BitPacker8x};
use rayon::prelude::*;
use sha2::{Digest, Sha256};

use crate::{Event, EventKind, Leak, Scan, Update, UpdateError};

const WINDOW_LENGTHS: [usize; 4] = [64, 256, 2048, 8192];
const MAX_WINDOW_LENGTH: usize = WINDOW_LENGTHS[WINDOW_LENGTHS.len() - 1];
const MIN_ENTROPY_BITS: f64 = 80.0;
const CHUNK_LENGTH: usize = 1 << 20;
const HASH_BASE: u64 = 0x9e37_79b9_7f4a_7c15;

/// The distances from 2^16, ..., 2^31 down to the primes modulo which the service packs vectors.
const PRIME_OFFSETS: [u32; 16] = [15, 1, 5, 1, 3, 9, 3, 15, 3, 39, 5, 39, 57, 3, 35, 1];

/// Appends one coordinate, given with the round's scale.
type Encoder = fn(&mut Vec<u8>, i32, f64) -> io::Result<()>;

const ENCODINGS: [(&str, Encoder); 11] = [
    ("i8", |output, value, _| {
        output.write_all(&i8::try_from(value).map_err(io::Error::other)?.to_le_bytes())
    }),
    ("i16_le", |output, value, _| {
        output.write_all(&(value as i16).to_le_bytes())
    }),
    ("i16_be", |output, value, _| {
        output.write_all(&(value as i16).to_be_bytes())
    }),
    ("i32_le", |output, value, _| {
        output.write_all(&value.to_le_bytes())
    }),
    ("i32_be", |output, value, _| {
        output.write_all(&value.to_be_bytes())
    }),
    ("i64_le", |output, value, _| {
        output.write_all(&i64::from(value).to_le_bytes())
    }),
    ("f32_le", |output, value, _| {
        output.write_all(&(value as f32).to_le_bytes())
    }),
    ("scaled_f32_le", |output, value, scale| {
        output.write_all(&((f64::from(value) * scale) as f32).to_le_bytes())
    }),
    ("zigzag_varint", |output, value, _| {
        output.write_all(postcard::to_slice(&value, &mut [0; 5]).map_err(io::Error::other)?)
    }),
    ("json_decimal", |output, value, _| {
        write!(output, "{value},")
    }),
    ("debug_decimal", |output, value, _| {
        write!(output, "{value}, ")
    }),
];

/// An update to search for.
#[derive(Clone, Debug)]
pub struct ScanTarget {
    /// The update's round.
    pub round: u64,
    /// The update's bank.
    pub bank: u32,
    /// The update.
    pub update: Update,
    /// The round's quantization scale.
    pub scale: f64,
}

struct Window {
    round: u64,
    bank: u32,
    encoding: &'static str,
    length: usize,
    rolling_hash: u64,
    digest: [u8; 32],
}

/// Searches files for a fixed set of updates. Building one regenerates the updates; scanning can then be repeated.
pub struct Scanner {
    /// The windows by rolling hash. Equal windows of different updates are searched for once.
    windows: HashMap<u64, Window>,
    window_lengths: BTreeSet<usize>,
    /// One bit per prefix of a rolling hash. It rejects most offsets without a lookup in `windows`.
    filter: Vec<u64>,
    filter_shift: u32,
    searched_update_count: usize,
    skipped_update_count: usize,
}

impl Scanner {
    /// Prepares a search for `targets`, on the rayon thread pool.
    pub fn new(targets: &[ScanTarget]) -> Result<Self, UpdateError> {
        let selections = targets
            .par_iter()
            .map(select_windows)
            .collect::<Result<Vec<_>, _>>()?;
        let skipped_update_count = selections
            .iter()
            .filter(|windows| windows.is_empty())
            .count();
        let windows: HashMap<_, _> = selections
            .into_iter()
            .flatten()
            .map(|window| (window.rolling_hash, window))
            .collect();
        let mut filter = vec![0; windows.len().next_power_of_two().max(1024)];
        let filter_shift = u64::BITS - filter.len().ilog2();
        for hash in windows.keys() {
            filter[(hash >> filter_shift) as usize] |= get_filter_mask(*hash);
        }
        Ok(Self {
            window_lengths: windows.values().map(|window| window.length).collect(),
            windows,
            filter,
            filter_shift,
            searched_update_count: targets.len() - skipped_update_count,
            skipped_update_count,
        })
    }

    /// Prepares a search for the updates of all submissions in `events`.
    pub fn from_events(events: &[Event]) -> Result<Self, UpdateError> {
        let mut scales = BTreeMap::new();
        let mut submissions = Vec::new();
        for event in events {
            match &event.kind {
                EventKind::Announcement(announcement) => {
                    scales.insert(announcement.round, announcement.parameters.scale);
                }
                EventKind::Submission(submission) => submissions.push(submission),
                _ => {}
            }
        }
        let targets = submissions.into_iter().filter_map(|submission| {
            let scale = scales.get(&submission.round).copied().unwrap_or(1.0);
            Some(ScanTarget {
                round: submission.round,
                bank: submission.bank,
                update: submission.update.clone()?,
                scale,
            })
        });
        Self::new(&targets.collect::<Vec<_>>())
    }

    /// Scans files and directory trees, on the rayon thread pool, and reports each update once per file.
    ///
    /// The service may be running: a path that does not exist, or no longer does, is skipped.
    pub fn scan_paths(&self, paths: &[PathBuf]) -> io::Result<Scan> {
        let mut chunks = Vec::new();
        let mut byte_count = 0;
        for entry in paths.iter().flat_map(walkdir::WalkDir::new) {
            let file = entry.and_then(|entry| Ok((entry.metadata()?, entry.into_path())));
            if let Some((metadata, path)) =
                skip_missing(file.map_err(io::Error::from))?.filter(|file| file.0.is_file())
            {
                byte_count += metadata.len();
                chunks.extend(
                    (0..metadata.len())
                        .step_by(CHUNK_LENGTH)
                        .map(|offset| (path.clone(), offset)),
                );
            }
        }
        let scan_chunk = |(path, offset): &(PathBuf, u64)| {
            skip_missing(self.scan_chunk(path, *offset)).map_err(|error| {
                io::Error::new(error.kind(), format!("cannot read {path:?}: {error}"))
            })
        };
        let results = chunks
            .par_iter()
            .map(scan_chunk)
            .collect::<io::Result<Vec<_>>>()?;
        let mut leaks: Vec<Leak> = results.into_iter().flatten().flatten().collect();
        let mut reported = BTreeSet::new();
        leaks.retain(|leak| reported.insert((leak.round, leak.bank, leak.path.clone())));
        let Self {
            searched_update_count,
            skipped_update_count,
            ..
        } = *self;
        Ok(Scan {
            byte_count,
            searched_update_count,
            skipped_update_count,
            leaks,
        })
    }

    fn scan_chunk(&self, path: &Path, offset: u64) -> io::Result<Vec<Leak>> {
        let mut file = File::open(path)?;
        file.seek(SeekFrom::Start(offset))?;
        let mut bytes = Vec::new();
        file.take((CHUNK_LENGTH + MAX_WINDOW_LENGTH) as u64)
            .read_to_end(&mut bytes)?;
        let mut leaks = Vec::new();
        for &length in self.window_lengths.range(..=bytes.len()) {
            let outgoing_factor = HASH_BASE.wrapping_pow(length as u32);
            let mut hash = compute_rolling_hash(&bytes[..length - 1]);
            let mut outgoing = 0;
            for (index, candidate) in bytes.windows(length).enumerate() {
                let change = u64::from(candidate[length - 1])
                    .wrapping_sub(outgoing_factor.wrapping_mul(outgoing));
                hash = hash.wrapping_add(change).wrapping_mul(HASH_BASE);
                outgoing = candidate[0].into();
                let mask = get_filter_mask(hash);
                if self.filter[(hash >> self.filter_shift) as usize] & mask == mask
                    && let Some(window) = self.windows.get(&hash)
                    && Sha256::digest(candidate)[..] == window.digest
                {
                    leaks.push(Leak {
                        round: window.round,
                        bank: window.bank,
                        path: path.display().to_string(),
                        offset: offset + index as u64,
                        encoding: window.encoding.into(),
                    });
                }
            }
        }
        Ok(leaks)
    }
}

fn skip_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn get_filter_mask(hash: u64) -> u64 {
    1 << (hash >> 24 & 63) | 1 << (hash >> 30 & 63)
}

fn compute_rolling_hash(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |hash, byte| {
        hash.wrapping_add((*byte).into()).wrapping_mul(HASH_BASE)
    })
}

fn select_windows(target: &ScanTarget) -> Result<Vec<Window>, UpdateError> {
    let values = target.update.get_values()?;
    let start = values.iter().position(|value| *value != 0).unwrap_or(0);
    let create_window = |encoding, bytes: &[u8]| Window {
        round: target.round,
        bank: target.bank,
        encoding,
        length: bytes.len(),
        rolling_hash: compute_rolling_hash(bytes),
        digest: Sha256::digest(bytes).into(),
    };
    let select_window = |(encoding, encode): (&'static str, Encoder)| {
        let (values, mut bytes, mut value_count) = (&values[start..], Vec::new(), 0);
        for length in WINDOW_LENGTHS {
            while bytes.len() < length {
                encode(&mut bytes, *values.get(value_count)?, target.scale).ok()?;
                value_count += 1;
            }
            if is_distinctive(&values[..value_count]) {
                return Some(create_window(encoding, &bytes[..length]));
            }
        }
        None
    };
    let select_packed_window = |(width, offset): (u8, u32)| {
        let values = &values[start - start % BitPacker8x::BLOCK_LEN..];
        let mut blocks = values.chunks(BitPacker8x::BLOCK_LEN);
        let mut bytes = Vec::new();
        for length in WINDOW_LENGTHS {
            while bytes.len() < length {
                bytes.extend(pack_residues(blocks.next()?, width, (1 << width) - offset));
            }
            // The packer deals the values to 8 lanes.
            let value_count = (length / usize::from(width) * 8).min(values.len());
            if is_distinctive(&values[..value_count]) {
                return Some(create_window("packed_residues", &bytes[..length]));
            }
        }
        None
    };
    let packed_windows = (16..).zip(PRIME_OFFSETS).filter_map(select_packed_window);
    Ok(ENCODINGS
        .into_iter()
        .filter_map(select_window)
        .chain(packed_windows)
        .collect())
}

/// Returns one block of a masked update whose mask is zero.
fn pack_residues(block: &[i32], width: u8, modulus: u32) -> Vec<u8> {
    let mut residues = [0; BitPacker8x::BLOCK_LEN];
    for (residue, value) in residues.iter_mut().zip(block) {
        *residue = value.rem_euclid(modulus as i32) as u32;
    }
    let mut bytes = vec![0; BitPacker8x::compressed_block_size(width)];
    BitPacker8x::new().compress(&residues, &mut bytes, width);
    bytes
}

/// Whether `values` are unlikely in unrelated data. The differences exclude counters, such as a list of bank ids.
fn is_distinctive(values: &[i32]) -> bool {
    let differences = values.windows(2).map(|pair| pair[1].wrapping_sub(pair[0]));
    estimate_entropy(values.iter().copied()) >= MIN_ENTROPY_BITS
        && estimate_entropy(differences) >= MIN_ENTROPY_BITS
}

/// The empirical entropy of the whole sequence, in bits.
fn estimate_entropy(values: impl ExactSizeIterator<Item = i32>) -> f64 {
    let total = values.len();
    let mut nonzero: Vec<i32> = values.filter(|value| *value != 0).collect();
    nonzero.sort_unstable();
    let counts = nonzero
        .chunk_by(i32::eq)
        .map(<[i32]>::len)
        .chain([total - nonzero.len()]);
    counts
        .filter(|count| *count > 0)
        .map(|count| count as f64 * (total as f64 / count as f64).log2())
        .sum()
}
