//! Creates an initial model: decides how each tensor is treated, and encodes the file.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use safetensors::tensor::Metadata;
use wildmatch::WildMatch;

use crate::annotations::{Annotations, Framework, Version};
use crate::layout::{Layout, UpdateRule};
use crate::normalization::{find_normalizations, is_running, list_paired_names};
use crate::tensor::{list_tensors, parse_header, parse_safetensors};
use crate::{
    Dtype, MAX_DIMENSION, MAX_MODEL_BYTES, Model, ModelError, Normalization, SettingsError,
    TensorView,
};

/// What the caller knows about an initial model beyond the names and values of its tensors.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// Excludes each tensor whose whole name matches (`*`: any characters, `?`: one). A pattern
    /// without a match is an error.
    pub excluded_patterns: Vec<String>,
    /// Excludes these tensors.
    pub excluded_names: BTreeSet<String>,
    /// Tensors that are not statistics, whatever their names.
    pub parameter_names: BTreeSet<String>,
    /// Tensors that are statistics, whatever their names.
    pub buffer_names: BTreeSet<String>,
    /// Normalization layers in addition to those that the names show.
    pub statistics: BTreeSet<Normalization>,
    /// Maps the name of a tensor to the name of the tensor whose memory it shares.
    pub tied: BTreeMap<String, String>,
    /// Whether the tensors come in the framework's order, which the model then records.
    pub is_ordered: bool,
}

impl Model {
    /// Creates an initial model from any safetensors file, by the rules of [`Self::from_tensors`].
    /// A file that proofgate wrote keeps the role of its tensors, and without
    /// `excluded_patterns` also its hash.
    pub fn import(safetensors: &[u8], excluded_patterns: &[String]) -> Result<Self, ModelError> {
        let (header, mut tensors) = parse_safetensors(safetensors)?;
        if excluded_patterns.is_empty()
            && Annotations::read(&header)?.is_some()
            && let Ok(model) = Self::decode(Bytes::copy_from_slice(safetensors))
        {
            return Ok(model);
        }
        let (options, annotations) = read_options(&header, &mut tensors, excluded_patterns)?;
        encode_model(&tensors, &options, annotations)
    }

    /// Fails if the header at the start of `prefix` shows that [`Self::import`] would exceed
    /// [`MAX_DIMENSION`] or [`MAX_MODEL_BYTES`]. Otherwise returns the file length that it states.
    pub fn check_limits(prefix: &[u8], excluded_patterns: &[String]) -> Result<u64, ModelError> {
        let (header, file_length) = parse_header(prefix)?;
        if file_length > MAX_MODEL_BYTES as u64 {
            return Err(ModelError::TooLarge(file_length));
        }
        let mut tensors = list_tensors(&header, |_| &[]);
        let (mut options, mut annotations) =
            read_options(&header, &mut tensors, excluded_patterns)?;
        // Only their values tell whether these are statistics, which do not count as trained.
        let undecided_names =
            list_paired_names(&tensors).filter(|name| !options.parameter_names.contains(name));
        options.excluded_names.extend(undecided_names);
        assign_update_rules(&tensors, &options, &mut annotations)?;
        match Layout::from_shapes(&tensors, annotations) {
            Err(ModelError::Settings(SettingsError::InvalidDimension(dimension)))
                if dimension > MAX_DIMENSION =>
            {
                Err(SettingsError::InvalidDimension(dimension).into())
            }
            Err(error @ ModelError::TooLarge(_)) => Err(error),
            _ => Ok(file_length),
        }
    }

    /// Creates an initial model from tensors in any order.
    ///
    /// Integer and boolean tensors, and those that match one of `excluded_patterns`, are excluded.
    /// Running statistics are recognized by name. The rest is trained.
    pub fn from_tensors(
        tensors: &[TensorView],
        excluded_patterns: &[String],
    ) -> Result<Self, ModelError> {
        let options = ImportOptions {
            excluded_patterns: excluded_patterns.to_vec(),
            ..ImportOptions::default()
        };
        Self::from_tensors_with(tensors, &options)
    }

    /// Like [`Self::from_tensors`], with what the framework knows about the tensors.
    pub fn from_tensors_with(
        tensors: &[TensorView],
        options: &ImportOptions,
    ) -> Result<Self, ModelError> {
        let mut annotations = Annotations::default();
        if options.is_ordered {
            let mut names: Vec<_> = tensors.iter().map(|tensor| &tensor.name).collect();
            names.sort_unstable();
            annotations.order = tensors
                .iter()
                .map(|tensor| names.partition_point(|&name| *name < tensor.name))
                .collect();
        }
        encode_model(tensors, options, annotations)
    }

    /// Creates a model with one trained tensor called `weights`.
    pub fn from_flat(values: &[f32]) -> Result<Self, ModelError> {
        let data: Vec<u8> = values
            .iter()
            .flat_map(|value| value.to_le_bytes())
            .collect();
        let tensor = TensorView::new("weights", Dtype::F32, vec![values.len()], &data);
        Self::from_tensors(&[tensor], &[])
    }
}

/// Returns the roles and the annotations that the header of a file records.
fn read_options(
    header: &Metadata,
    tensors: &mut Vec<TensorView>,
    excluded_patterns: &[String],
) -> Result<(ImportOptions, Annotations), ModelError> {
    let mut options = ImportOptions {
        excluded_patterns: excluded_patterns.to_vec(),
        ..ImportOptions::default()
    };
    let mut annotations = Annotations::default();
    match Annotations::read(header)? {
        None => options.tied = restore_shared_tensors(header, tensors),
        Some(recorded) => {
            options.excluded_names = recorded.excluded;
            match recorded.version {
                Version::One => options.excluded_names.retain(|name| !is_running(name)),
                Version::Two => options.parameter_names.extend(header.offset_keys()),
            }
            options.statistics = recorded.statistics;
            options.tied = recorded.tied;
            annotations.dtypes = recorded.dtypes;
            annotations.order = recorded.order;
        }
    }
    annotations.framework = Framework::read(header);
    Ok((options, annotations))
}

/// Adds the tensors that `safetensors.torch.save_model` dropped because they share memory, and
/// returns their ties. It records each as a metadata entry from the dropped to the kept name.
fn restore_shared_tensors(
    header: &Metadata,
    tensors: &mut Vec<TensorView>,
) -> BTreeMap<String, String> {
    let mut tied = BTreeMap::new();
    for (name, source) in header.metadata().iter().flatten() {
        let is_tensor_name = name.contains('.') && header.info(name).is_none();
        if is_tensor_name && let Some(tensor) = tensors.iter().find(|tensor| tensor.name == *source)
        {
            let mut copy = tensor.clone();
            copy.name = name.clone().into();
            tensors.push(copy);
            tied.insert(name.clone(), source.clone());
        }
    }
    tied
}

fn encode_model(
    tensors: &[TensorView],
    options: &ImportOptions,
    mut annotations: Annotations,
) -> Result<Model, ModelError> {
    assign_update_rules(tensors, options, &mut annotations)?;
    let layout = Layout::new(tensors, annotations)?;
    let mut file = layout.header.clone();
    file.resize(layout.file_length, 0);
    for tensor in tensors {
        let entry = &layout.entries[layout.find_index(&tensor.name)?];
        let data = &mut file[layout.get_file_range(entry)];
        if entry.update_rule == UpdateRule::Excluded {
            data.copy_from_slice(tensor.data);
        } else {
            let values = data.as_chunks_mut().0;
            tensor.visit_floats(|index, value| values[index] = (value as f32).to_le_bytes())?;
        }
    }
    // Decoding applies the header size limit, so every model that exists can be decoded.
    Model::decode(file.into())
}

fn assign_update_rules(
    tensors: &[TensorView],
    options: &ImportOptions,
    annotations: &mut Annotations,
) -> Result<(), ModelError> {
    let mut excluded = select_excluded_names(tensors, options)?;
    // Tied tensors are one tensor, so excluding any of its names excludes all of them.
    for (name, source) in &options.tied {
        if excluded.contains(name) {
            excluded.insert(source.clone());
        }
    }
    for (name, source) in &options.tied {
        if excluded.contains(source) {
            excluded.insert(name.clone());
        } else {
            annotations.tied.insert(name.clone(), source.clone());
        }
    }

    for layer in &options.statistics {
        let mut layer = layer.clone();
        layer.mean.take_if(|name| excluded.contains(name));
        layer
            .spread
            .take_if(|spread| excluded.contains(spread.get_name()));
        if layer.list_names().next().is_some() {
            annotations.statistics.insert(layer);
        }
    }
    let declared = options.statistics.iter();
    let declared: BTreeSet<_> = declared.flat_map(Normalization::list_names).collect();
    let candidates = tensors.iter().filter(|tensor| {
        let name = &*tensor.name;
        !(excluded.contains(name)
            || declared.contains(name)
            || options.tied.contains_key(name)
            || options.parameter_names.contains(name))
    });
    let layers = find_normalizations(candidates, &options.buffer_names);
    annotations.statistics.extend(layers);

    let converted = tensors.iter().filter(|tensor| tensor.dtype != Dtype::F32);
    annotations
        .dtypes
        .extend(converted.map(|tensor| (tensor.name.to_string(), tensor.dtype)));
    annotations
        .dtypes
        .retain(|name, _| !excluded.contains(name));
    annotations.excluded = excluded;
    Ok(())
}

fn select_excluded_names(
    tensors: &[TensorView],
    options: &ImportOptions,
) -> Result<BTreeSet<String>, ModelError> {
    let mut excluded: Vec<_> = tensors
        .iter()
        .filter(|tensor| {
            tensor.is_integer()
                || tensor.name.ends_with("num_batches_tracked")
                || options.excluded_names.contains(&*tensor.name)
        })
        .collect();
    for pattern in &options.excluded_patterns {
        let matcher = WildMatch::new(pattern);
        let previous_count = excluded.len();
        excluded.extend(
            tensors
                .iter()
                .filter(|tensor| matcher.matches(&tensor.name)),
        );
        if excluded.len() == previous_count {
            return Err(ModelError::UnmatchedPattern {
                pattern: pattern.clone(),
            });
        }
    }
    Ok(excluded
        .iter()
        .map(|tensor| tensor.name.to_string())
        .collect())
}
