//! The canonical safetensors header, and the position of each tensor in the file.
//!
//! The header is written here because the `safetensors` crate serializes metadata in hash order.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use safetensors::tensor::Metadata;
use serde_json::json;

use crate::plan::check_dimension;
use crate::{Dtype, ModelError, TensorView};

const METADATA_KEY: &str = "__metadata__";
const EXCLUDED_KEY: &str = "proofgate.excluded";
const VERSION_KEY: &str = "proofgate.version";
const VERSION: &str = "1";

/// One tensor of a canonical file.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub name: String,
    pub dtype: Dtype,
    pub shape: Vec<usize>,
    pub is_trained: bool,
    /// Byte range, relative to the end of the header.
    pub range: Range<usize>,
}

/// Everything in a canonical file except the tensor data. All versions of a model share it.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Layout {
    /// Sorted by name.
    pub entries: Vec<Entry>,
    /// The length prefix and the padded JSON header.
    pub header: Vec<u8>,
    /// Byte range of the trained tensors in the file. They are contiguous and sorted by name.
    pub weights: Range<usize>,
    pub file_length: usize,
}

impl Layout {
    /// Computes the layout of `tensors`, in which every trained tensor has dtype `F32`.
    pub fn new(
        tensors: &[TensorView],
        excluded_names: &BTreeSet<String>,
    ) -> Result<Self, ModelError> {
        let mut entries = tensors
            .iter()
            .map(|tensor| create_entry(tensor, !excluded_names.contains(&*tensor.name)))
            .collect::<Result<Vec<_>, _>>()?;
        entries.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        if let Some(pair) = entries.windows(2).find(|pair| pair[0].name == pair[1].name) {
            return Err(ModelError::DuplicateTensor {
                name: pair[0].name.clone(),
            });
        }

        // Descending element size aligns every tensor, which memory-mapping readers require.
        let mut file_order: Vec<_> = entries.iter_mut().collect();
        file_order.sort_by_key(|entry| (Reverse(entry.dtype.bitsize()), !entry.is_trained));
        let mut data_length = 0;
        for entry in file_order {
            entry.range = data_length..data_length + entry.range.len();
            data_length = entry.range.end;
        }

        let mut trained = entries.iter().filter(|entry| entry.is_trained).peekable();
        let weights_offset = trained.peek().map_or(0, |entry| entry.range.start);
        let weights_length: usize = trained.map(|entry| entry.range.len()).sum();
        check_dimension(weights_length / size_of::<f32>())?;

        let header = encode_header(&entries);
        let weights_start = header.len() + weights_offset;
        Ok(Self {
            weights: weights_start..weights_start + weights_length,
            file_length: header.len() + data_length,
            entries,
            header,
        })
    }

    /// Returns the index in `entries` of the tensor called `name`.
    pub fn find_index(&self, name: &str) -> Result<usize, ModelError> {
        self.entries
            .binary_search_by(|entry| entry.name.as_str().cmp(name))
            .map_err(|_| ModelError::UnknownTensor {
                name: name.to_owned(),
            })
    }

    /// Returns the byte range of `entry` in the file.
    pub fn get_file_range(&self, entry: &Entry) -> Range<usize> {
        self.header.len() + entry.range.start..self.header.len() + entry.range.end
    }
}

/// Returns an entry whose range starts at 0.
fn create_entry(tensor: &TensorView, is_trained: bool) -> Result<Entry, ModelError> {
    let name = tensor.name.to_string();
    if name == METADATA_KEY {
        return Err(ModelError::ReservedName { name });
    }
    let element_count = tensor.count_elements()?;
    let (dtype, byte_count) = if is_trained {
        (Dtype::F32, element_count * size_of::<f32>())
    } else {
        (tensor.dtype, tensor.data.len())
    };
    Ok(Entry {
        name,
        dtype,
        shape: tensor.shape.clone(),
        is_trained,
        range: 0..byte_count,
    })
}

fn encode_header(entries: &[Entry]) -> Vec<u8> {
    let excluded_names: Vec<_> = entries
        .iter()
        .filter(|entry| !entry.is_trained)
        .map(|entry| &entry.name)
        .collect();
    let excluded = json!(json!(excluded_names).to_string());
    let mut text = format!(
        r#"{{"{METADATA_KEY}":{{"{EXCLUDED_KEY}":{excluded},"{VERSION_KEY}":"{VERSION}"}}"#
    );
    for entry in entries {
        let (name, dtype, shape) = (json!(entry.name), entry.dtype, json!(entry.shape));
        let Range { start, end } = entry.range;
        text += &format!(
            r#",{name}:{{"dtype":"{dtype}","shape":{shape},"data_offsets":[{start},{end}]}}"#
        );
    }
    text.push('}');
    let padded_length = text.len().next_multiple_of(8);
    let mut header = [&(padded_length as u64).to_le_bytes(), text.as_bytes()].concat();
    header.resize(size_of::<u64>() + padded_length, b' ');
    header
}

/// Returns the exclusions recorded in `header`, or `None` if proofgate did not write the file.
pub(crate) fn read_excluded_names(
    header: &Metadata,
) -> Result<Option<BTreeSet<String>>, ModelError> {
    let get_value = |key| {
        header
            .metadata()
            .as_ref()
            .and_then(|metadata| metadata.get(key))
            .map(String::as_str)
    };
    match get_value(VERSION_KEY) {
        None => Ok(None),
        Some(VERSION) => serde_json::from_str(get_value(EXCLUDED_KEY).unwrap_or_default())
            .map(Some)
            .map_err(|error| {
                ModelError::NotCanonical(format!(
                    "{EXCLUDED_KEY} is not a JSON array of names: {error}"
                ))
            }),
        Some(version) => Err(ModelError::NotCanonical(format!(
            "{VERSION_KEY} is {version:?}, expected {VERSION:?}"
        ))),
    }
}
