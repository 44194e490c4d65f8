//! The canonical safetensors header, and the position and role of each tensor in the file.
//!
//! The header is written here because the `safetensors` crate serializes metadata in hash order.

use std::{cmp::Reverse, ops::Range};

use serde_json::json;

use crate::{
    Dtype, ModelError, TensorView,
    annotations::{Annotations, Version},
    limits::MAX_MODEL_BYTES,
    plan::check_dimension,
};

const METADATA_KEY: &str = "__metadata__";

/// What a round does to a tensor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UpdateRule {
    Trained,
    Statistic,
    /// Overwritten with the trained tensor or the statistic at `source_index`.
    Tied {
        source_index: usize,
    },
    Excluded,
}

/// One tensor of a canonical file.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Entry {
    pub name: String,
    pub dtype: Dtype,
    pub shape: Vec<usize>,
    pub update_rule: UpdateRule,
    /// Byte range, relative to the end of the header.
    pub range: Range<usize>,
}

/// Everything in a canonical file except the tensor data. All versions of a model share it.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Layout {
    /// Sorted by name.
    pub entries: Vec<Entry>,
    pub annotations: Annotations,
    /// The length prefix and the padded JSON header.
    pub header: Vec<u8>,
    /// Byte range of the trained tensors in the file. They are contiguous and sorted by name.
    pub weights: Range<usize>,
    pub file_length: usize,
}

impl Layout {
    /// Computes the layout of `tensors`, in which only excluded tensors keep their dtype.
    pub fn new(tensors: &[TensorView], annotations: Annotations) -> Result<Self, ModelError> {
        (tensors.iter()).try_for_each(|tensor| tensor.count_elements().map(drop))?;
        Self::from_shapes(tensors, annotations)
    }

    /// Does the same without the data of `tensors`, whose sizes must not overflow.
    pub fn from_shapes(
        tensors: &[TensorView],
        annotations: Annotations,
    ) -> Result<Self, ModelError> {
        let mut entries = tensors
            .iter()
            .map(|tensor| create_entry(tensor, annotations.excluded.contains(&*tensor.name)))
            .collect::<Result<Vec<_>, _>>()?;
        entries.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        if let Some(pair) = entries.windows(2).find(|pair| pair[0].name == pair[1].name) {
            return Err(ModelError::DuplicateTensor {
                name: pair[0].name.clone(),
            });
        }
        check_annotations(&entries, &annotations)?;
        mark_statistics(&mut entries, &annotations)?;
        mark_tied_tensors(&mut entries, &annotations)?;

        // Descending element size aligns every tensor, which memory-mapping readers require.
        let is_trained = |entry: &Entry| entry.update_rule == UpdateRule::Trained;
        let mut file_order: Vec<_> = entries.iter_mut().collect();
        file_order.sort_by_key(|entry| (Reverse(entry.dtype.bitsize()), !is_trained(entry)));
        let mut data_length = 0;
        for entry in file_order {
            entry.range = data_length..data_length + entry.range.len();
            data_length = entry.range.end;
        }

        let mut trained = entries.iter().filter(|entry| is_trained(entry)).peekable();
        let weights_offset = trained.peek().map_or(0, |entry| entry.range.start);
        let weights_length: usize = trained.map(|entry| entry.range.len()).sum();
        check_dimension(weights_length / size_of::<f32>())?;

        let header = encode_header(&entries, &annotations);
        let file_length = header.len() + data_length;
        if file_length > MAX_MODEL_BYTES {
            return Err(ModelError::TooLarge(file_length as u64));
        }
        let weights_start = header.len() + weights_offset;
        Ok(Self {
            weights: weights_start..weights_start + weights_length,
            file_length,
            entries,
            annotations,
            header,
        })
    }

    /// Returns the index in `entries` of the tensor called `name`.
    pub fn find_index(&self, name: &str) -> Result<usize, ModelError> {
        find_index(&self.entries, name)
    }

    /// Returns the index of a tensor that the annotations name.
    pub fn get_index(&self, name: &str) -> usize {
        self.find_index(name)
            .expect("`new` has checked the annotations")
    }

    /// Returns the byte range of `entry` in the file.
    pub fn get_file_range(&self, entry: &Entry) -> Range<usize> {
        self.header.len() + entry.range.start..self.header.len() + entry.range.end
    }

    /// Returns each tied copy with its source.
    pub fn list_ties(&self) -> impl Iterator<Item = (&Entry, &Entry)> {
        self.entries
            .iter()
            .filter_map(|entry| match entry.update_rule {
                UpdateRule::Tied { source_index } => Some((entry, &self.entries[source_index])),
                _ => None,
            })
    }
}

fn find_index(entries: &[Entry], name: &str) -> Result<usize, ModelError> {
    entries
        .binary_search_by(|entry| entry.name.as_str().cmp(name))
        .map_err(|_| ModelError::UnknownTensor {
            name: name.to_owned(),
        })
}

/// Returns an entry whose range starts at 0.
fn create_entry(tensor: &TensorView, is_excluded: bool) -> Result<Entry, ModelError> {
    let name = tensor.name.to_string();
    if name == METADATA_KEY {
        return Err(ModelError::ReservedName { name });
    }
    let element_count: usize = tensor.shape.iter().product();
    let (update_rule, dtype, byte_count) = if is_excluded {
        let byte_count = element_count * tensor.dtype.bitsize() / 8;
        (UpdateRule::Excluded, tensor.dtype, byte_count)
    } else {
        let byte_count = element_count * size_of::<f32>();
        (UpdateRule::Trained, Dtype::F32, byte_count)
    };
    Ok(Entry {
        name,
        dtype,
        shape: tensor.shape.clone(),
        update_rule,
        range: 0..byte_count,
    })
}

fn check_annotations(entries: &[Entry], annotations: &Annotations) -> Result<(), ModelError> {
    let keys = annotations.dtypes.keys().chain(annotations.labels.keys());
    for name in (annotations.excluded.iter().chain(&annotations.inputs)).chain(keys) {
        find_index(entries, name)?;
    }
    if let Some(name) = (annotations.roles.keys()).find(|it| !annotations.excluded.contains(*it)) {
        return Err(ModelError::ConflictingRole { name: name.clone() });
    }
    for (name, &dtype) in &annotations.dtypes {
        if !matches!(dtype, Dtype::F64 | Dtype::F16 | Dtype::BF16) {
            let name = name.clone();
            return Err(ModelError::UnsupportedDtype { name, dtype });
        }
    }
    let mut order = annotations.order.clone();
    order.sort_unstable();
    if !order.is_empty() && !order.into_iter().eq(0..entries.len()) {
        return Err(ModelError::NotCanonical(
            "proofgate.order does not list each tensor once".into(),
        ));
    }
    Ok(())
}

fn mark_statistics(entries: &mut [Entry], annotations: &Annotations) -> Result<(), ModelError> {
    let expected_update_rule = match annotations.version {
        Version::One => UpdateRule::Excluded,
        Version::Two => UpdateRule::Trained,
    };
    for layer in &annotations.statistics {
        let mut layer_shape = None;
        for name in layer.list_names() {
            let entry = &mut entries[find_index(entries, name)?];
            entry.check_shape(layer_shape.get_or_insert_with(|| entry.shape.clone()))?;
            entry.replace_update_rule(expected_update_rule, UpdateRule::Statistic)?;
        }
        if layer_shape.is_none() {
            return Err(ModelError::NotCanonical(
                "a layer of proofgate.statistics names no tensor".into(),
            ));
        }
    }
    Ok(())
}

fn mark_tied_tensors(entries: &mut [Entry], annotations: &Annotations) -> Result<(), ModelError> {
    for (name, source) in &annotations.tied {
        let source_index = find_index(entries, source)?;
        if annotations.tied.contains_key(source) || annotations.excluded.contains(source) {
            return Err(ModelError::ConflictingRole {
                name: source.clone(),
            });
        }
        let source_shape = entries[source_index].shape.clone();
        let entry = &mut entries[find_index(entries, name)?];
        entry.check_shape(&source_shape)?;
        entry.replace_update_rule(UpdateRule::Trained, UpdateRule::Tied { source_index })?;
    }
    Ok(())
}

impl Entry {
    /// Checks that a tensor of shape `actual` fits this entry.
    pub fn check_shape(&self, actual: &[usize]) -> Result<(), ModelError> {
        if self.shape != actual {
            return Err(ModelError::ShapeMismatch {
                name: self.name.clone(),
                expected: self.shape.clone(),
                actual: actual.to_vec(),
            });
        }
        Ok(())
    }

    fn replace_update_rule(
        &mut self,
        expected: UpdateRule,
        new: UpdateRule,
    ) -> Result<(), ModelError> {
        if std::mem::replace(&mut self.update_rule, new) != expected {
            return Err(ModelError::ConflictingRole {
                name: self.name.clone(),
            });
        }
        Ok(())
    }
}

fn encode_header(entries: &[Entry], annotations: &Annotations) -> Vec<u8> {
    let mut text = format!(r#"{{"{METADATA_KEY}":{}"#, annotations.encode());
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
