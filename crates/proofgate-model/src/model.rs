//! A model: named tensors, backed by their canonical encoding.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::annotations::{Annotations, ExcludedRole, Version};
use crate::hashed_bytes::HashedBytes;
use crate::layout::{Entry, Layout, UpdateRule};
use crate::normalization::{find_normalizations, is_batch_statistic, is_running, split_name};
use crate::tensor::{parse_safetensors, read_f32_values};
use crate::{Dtype, ModelError, Moments, Normalization, TensorView};

/// An immutable model. Cloning copies no tensor data.
///
/// Trained tensors and statistics are finite `F32` values, whatever dtype they were imported from.
/// Excluded tensors keep their imported dtype and bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Model {
    canonical: HashedBytes,
    pub(crate) layout: Arc<Layout>,
}

/// How rounds and banks treat a tensor. A tied copy has the role of its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TensorRole {
    /// Moved by the server step.
    Trained,
    /// A running statistic, averaged over the banks.
    Statistic,
    /// Excluded from training. Every bank uses the initial value.
    Frozen,
    /// Each bank has its own: a tensor that is declared local, or an excluded counter or running
    /// statistic, which starts from the initial value.
    Local,
}

impl Model {
    /// Decodes the output of [`Self::as_bytes`] without copying it. Refuses any other encoding,
    /// so that a model has exactly one hash.
    pub fn decode(canonical: Bytes) -> Result<Self, ModelError> {
        let (layout, tensors) = read_layout(&canonical)?;
        for (entry, tensor) in layout.entries.iter().zip(&tensors) {
            match entry.update_rule {
                UpdateRule::Trained => tensor.visit_floats(|_, _| ())?,
                UpdateRule::Tied { source_index } => tensor.check_tie(&tensors[source_index])?,
                UpdateRule::Statistic | UpdateRule::Excluded => {}
            }
        }
        for layer in &layout.annotations.statistics {
            check_statistics(layer, |name| &tensors[layout.get_index(name)])?;
        }
        Ok(Self {
            canonical: HashedBytes::new(canonical),
            layout: Arc::new(layout),
        })
    }

    /// Lists the byte ranges of `canonical` that no round changes, in order and not adjacent.
    /// It checks the header, but not the values of the trained tensors.
    pub fn list_excluded_ranges(canonical: &[u8]) -> Result<Vec<Range<usize>>, ModelError> {
        let (layout, _) = read_layout(canonical)?;
        let mut ranges: Vec<_> = (layout.entries.iter())
            .filter(|entry| entry.update_rule == UpdateRule::Excluded)
            .map(|entry| layout.get_file_range(entry))
            .collect();
        ranges.sort_unstable_by_key(|range| (range.start, range.end));
        ranges.dedup_by(|next, previous| {
            let is_adjacent = previous.end == next.start;
            if is_adjacent {
                previous.end = next.end;
            }
            is_adjacent
        });
        Ok(ranges)
    }

    /// Returns the canonical encoding, which is a valid safetensors file.
    pub fn as_bytes(&self) -> &Bytes {
        self.canonical.as_bytes()
    }

    /// Returns the SHA-256 digest of [`Self::as_bytes`], computed once.
    pub fn get_hash(&self) -> [u8; 32] {
        self.canonical.get_hash()
    }

    /// Returns the number of trained coordinates. Tied tensors count once.
    pub fn get_dimension(&self) -> usize {
        self.layout.weights.len() / size_of::<f32>()
    }

    /// Returns all tensors, sorted by name.
    pub fn get_tensors(&self) -> Vec<TensorView<'_>> {
        let entries = self.layout.entries.iter();
        entries.map(|entry| self.view_entry(entry)).collect()
    }

    /// Returns the tensor called `name`.
    pub fn get_tensor(&self, name: &str) -> Result<TensorView<'_>, ModelError> {
        Ok(self.view_entry(&self.layout.entries[self.layout.find_index(name)?]))
    }

    /// Returns the names in the framework's order, if the initial model had one.
    pub fn get_order(&self) -> Option<Vec<&str>> {
        let order = &self.layout.annotations.order;
        let names = order.iter().map(|&index| &*self.layout.entries[index].name);
        (!order.is_empty()).then(|| names.collect())
    }

    /// Returns the dtype in which the tensor called `name` was imported, if it was converted.
    pub fn get_imported_dtype(&self, name: &str) -> Option<Dtype> {
        self.layout.annotations.dtypes.get(name).copied()
    }

    /// Returns the name of each tied copy, with the name of its source.
    pub fn get_ties(&self) -> &BTreeMap<String, String> {
        &self.layout.annotations.tied
    }

    /// Returns what an adapter records of its base; see [`crate::ImportOptions::base`].
    pub fn get_base_fingerprints(&self) -> &BTreeMap<String, String> {
        &self.layout.annotations.base
    }

    /// Returns the label of each tensor that has one; see [`crate::ImportOptions::labels`].
    pub fn get_labels(&self) -> &BTreeMap<String, String> {
        &self.layout.annotations.labels
    }

    /// Returns true if the tensor called `name` is neither loaded nor submitted by any bank.
    pub fn is_declared_local(&self, name: &str) -> bool {
        self.layout.annotations.roles.get(name) == Some(&ExcludedRole::Local)
    }

    /// Returns the role of the tensor called `name`.
    pub fn get_role(&self, name: &str) -> Result<TensorRole, ModelError> {
        match self.layout.annotations.roles.get(name) {
            Some(ExcludedRole::Frozen) => return Ok(TensorRole::Frozen),
            Some(ExcludedRole::Local) => return Ok(TensorRole::Local),
            None => {}
        }
        let entry = &self.layout.entries[self.layout.find_index(name)?];
        let tensor = self.view_entry(entry);
        // Stacked layers of Flax NNX have one `count` per layer for each random stream.
        let is_counter = name.ends_with("num_batches_tracked")
            || (tensor.dtype == Dtype::U32 && split_name(name).1 == "count")
            || (tensor.is_integer() && entry.shape.iter().all(|&length| length == 1));
        let get_tensor = |name: &str| {
            let entry = &self.layout.entries[self.layout.find_index(name).ok()?];
            Some((
                self.view_entry(entry),
                entry.update_rule == UpdateRule::Excluded,
            ))
        };
        Ok(match entry.update_rule {
            UpdateRule::Trained => TensorRole::Trained,
            UpdateRule::Statistic => TensorRole::Statistic,
            UpdateRule::Tied { source_index } => {
                self.get_role(&self.layout.entries[source_index].name)?
            }
            UpdateRule::Excluded if is_counter || is_running(name) => TensorRole::Local,
            UpdateRule::Excluded if is_batch_statistic(name, get_tensor) => TensorRole::Local,
            UpdateRule::Excluded => TensorRole::Frozen,
        })
    }

    /// Returns true if the tensor called `name` exists and has [`TensorRole::Trained`].
    pub fn is_trained(&self, name: &str) -> bool {
        self.get_role(name) == Ok(TensorRole::Trained)
    }

    /// Returns the trained coordinates in canonical order: tensors by name, elements row-major.
    pub fn to_flat(&self) -> Vec<f32> {
        read_f32_values(&self.as_bytes()[self.layout.weights.clone()]).collect()
    }

    /// Returns the length of [`Self::get_statistics`].
    pub fn get_statistic_count(&self) -> usize {
        let layers = self.layout.annotations.statistics.iter();
        layers.map(|layer| self.count_channels(layer)).sum()
    }

    /// Lists the statistics tensors that hold variances or standard deviations.
    pub fn list_spread_names(&self) -> impl Iterator<Item = &str> {
        let layers = self.layout.annotations.statistics.iter();
        layers.filter_map(|layer| Some(layer.spread.as_ref()?.get_name()))
    }

    /// Returns the statistics in canonical order: layers as the header lists them, then channels.
    pub fn get_statistics(&self) -> Vec<Moments> {
        let layers = self.layout.annotations.statistics.iter();
        layers.flat_map(|layer| self.read_layer(layer)).collect()
    }

    /// A layer without a mean has the mean 0. One without a spread has the variance
    /// `max(1, mean^2)`, which gives the change of its mean a unit.
    pub(crate) fn read_layer(&self, layer: &Normalization) -> impl Iterator<Item = Moments> {
        let read_values = |name| read_f32_values(self.get_data(self.get_entry(name)));
        let mut means = layer.mean.as_deref().map(read_values);
        let mut variances = layer.spread.as_ref().map(|spread| {
            read_values(spread.get_name()).map(move |value| spread.to_variance(value))
        });
        (0..self.count_channels(layer)).map(move |_| {
            let mean = means.as_mut().and_then(Iterator::next).unwrap_or(0.0);
            let variance = variances.as_mut().and_then(Iterator::next);
            let variance = variance.unwrap_or((mean * mean).clamp(1.0, f32::MAX));
            Moments { mean, variance }
        })
    }

    pub(crate) fn count_channels(&self, layer: &Normalization) -> usize {
        let name = layer.list_names().next();
        name.map_or(0, |name| {
            self.get_entry(name).range.len() / size_of::<f32>()
        })
    }

    fn get_entry(&self, name: &str) -> &Entry {
        &self.layout.entries[self.layout.get_index(name)]
    }

    pub(crate) fn get_data(&self, entry: &Entry) -> &[u8] {
        &self.as_bytes()[self.layout.get_file_range(entry)]
    }

    fn view_entry<'a>(&'a self, entry: &'a Entry) -> TensorView<'a> {
        let data = self.get_data(entry);
        TensorView::new(&entry.name, entry.dtype, entry.shape.clone(), data)
    }

    /// Returns a copy whose trained coordinates and statistics `modify` has changed. They must
    /// remain finite, and the variances at least 0.
    pub(crate) fn modify_values(
        &self,
        modify: impl FnOnce(&mut [[u8; 4]], &mut [Moments]),
    ) -> Self {
        let mut file = self.as_bytes().to_vec();
        let mut statistics = self.get_statistics();
        modify(
            file[self.layout.weights.clone()].as_chunks_mut().0,
            &mut statistics,
        );
        let mut statistics = statistics.into_iter();
        for layer in &self.layout.annotations.statistics {
            let find_range = |name| self.layout.get_file_range(self.get_entry(name));
            let mean_range = layer.mean.as_deref().map(find_range);
            let spread = layer.spread.as_ref();
            let spread = spread.map(|spread| (spread, find_range(spread.get_name())));
            for (index, (old, new)) in self.read_layer(layer).zip(&mut statistics).enumerate() {
                if let Some(range) = &mean_range {
                    file[range.clone()].as_chunks_mut().0[index] = new.mean.to_le_bytes();
                }
                // Squaring a deviation and taking the root again can change it.
                if let Some((spread, range)) = &spread
                    && new.variance != old.variance
                {
                    let value = spread.to_value(new.variance);
                    file[range.clone()].as_chunks_mut().0[index] = value.to_le_bytes();
                }
            }
        }
        for (copy, source) in self.layout.list_ties() {
            let destination = self.layout.get_file_range(copy).start;
            file.copy_within(self.layout.get_file_range(source), destination);
        }
        Self {
            canonical: HashedBytes::new(file),
            layout: Arc::clone(&self.layout),
        }
    }
}

/// Parses and checks the header of a canonical file.
fn read_layout(canonical: &[u8]) -> Result<(Layout, Vec<TensorView<'_>>), ModelError> {
    let (header, tensors) = parse_safetensors(canonical)?;
    let mut annotations = Annotations::read(&header)?
        .ok_or_else(|| ModelError::NotCanonical("the header has no proofgate.version".into()))?;
    if annotations.version == Version::One {
        find_version_1_statistics(&tensors, &mut annotations);
    }
    let layout = Layout::new(&tensors, annotations)?;
    if !canonical.starts_with(&layout.header) {
        return Err(ModelError::NotCanonical(
            "the header differs from the canonical header of its tensors".into(),
        ));
    }
    Ok((layout, tensors))
}

/// Version 1 excluded the running statistics. Those that are stored as version 2 would store them
/// are averaged, which leaves the header as it is.
fn find_version_1_statistics(tensors: &[TensorView], annotations: &mut Annotations) {
    let candidates = tensors.iter().filter(|tensor| {
        tensor.dtype == Dtype::F32
            && annotations.excluded.contains(&*tensor.name)
            && is_running(&tensor.name)
    });
    let get_tensor = |name: &str| &tensors[tensors.partition_point(|tensor| &*tensor.name < name)];
    annotations.statistics = find_normalizations(candidates, &BTreeSet::new());
    annotations
        .statistics
        .retain(|layer| check_statistics(layer, get_tensor).is_ok());
}

fn check_statistics<'a>(
    layer: &Normalization,
    get_tensor: impl Fn(&str) -> &'a TensorView<'a>,
) -> Result<(), ModelError> {
    if let Some(name) = &layer.mean {
        get_tensor(name).visit_floats(|_, _| ())?;
    }
    match &layer.spread {
        Some(spread) => get_tensor(spread.get_name()).visit_spreads(|_, _| ()),
        None => Ok(()),
    }
}

impl fmt::Debug for Model {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Model")
            .field("tensor_count", &self.layout.entries.len())
            .field("dimension", &self.get_dimension())
            .finish_non_exhaustive()
    }
}
