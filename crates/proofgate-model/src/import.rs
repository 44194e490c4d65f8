//! Creates an initial model: decides how each tensor is treated, and encodes the file.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use safetensors::tensor::Metadata;

use crate::annotations::{Annotations, ExcludedRole, Framework, Version};
use crate::declaration::{check_declarations, resolve_declarations, select_names};
use crate::layout::{Layout, UpdateRule};
use crate::normalization::{find_normalizations, is_running, list_paired_names};
use crate::tensor::{list_tensors, parse_header, parse_safetensors};
use crate::{
    Declaration, Dtype, MAX_DIMENSION, MAX_MODEL_BYTES, Model, ModelError, Normalization,
    SettingsError, Spread, TensorKind, TensorView,
};

/// What the caller knows about an initial model beyond the names and values of its tensors.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// Excludes each tensor whose whole name matches (`*`: any characters, `?`: one). A pattern
    /// without a match is an error.
    pub excluded_patterns: Vec<String>,
    /// Patterns with the role of their tensors, which overrides all that the fields below imply.
    pub roles: Vec<(String, Declaration)>,
    /// What the framework knows about the tensors that may need a role.
    pub kinds: BTreeMap<String, TensorKind>,
    /// Texts that the model records for tensors, by which a framework tells like layers apart.
    pub labels: BTreeMap<String, String>,
    /// For an adapter, texts that the model records for the tensors of its base, by which a framework recognizes them.
    pub base: BTreeMap<String, String>,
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

impl ImportOptions {
    fn from_patterns(excluded_patterns: &[String]) -> Self {
        Self {
            excluded_patterns: excluded_patterns.to_vec(),
            ..Self::default()
        }
    }
}

impl Model {
    /// Creates an initial model from any safetensors file, by the rules of [`Self::from_tensors`].
    /// A file that proofgate wrote keeps the role of its tensors, and without
    /// `excluded_patterns` also its hash.
    pub fn import(safetensors: &[u8], excluded_patterns: &[String]) -> Result<Self, ModelError> {
        Self::import_with(
            safetensors,
            &ImportOptions::from_patterns(excluded_patterns),
        )
    }

    /// Like [`Self::import`], with the patterns and the roles of `options`.
    pub fn import_with(safetensors: &[u8], options: &ImportOptions) -> Result<Self, ModelError> {
        let (header, mut tensors) = parse_safetensors(safetensors)?;
        let is_recorded = Annotations::read(&header)?.is_some();
        if is_recorded
            && options.excluded_patterns.is_empty()
            && options.roles.is_empty()
            && let Ok(model) = Self::decode(Bytes::copy_from_slice(safetensors))
        {
            return Ok(model);
        }
        let (options, annotations) = read_options(&header, &mut tensors, options)?;
        encode_model(&tensors, &options, annotations, !is_recorded)
    }

    /// Does the same as [`Self::import_with`] for this model, with `tensors` in place of its own.
    pub fn rewrite(
        &self,
        mut tensors: Vec<TensorView>,
        options: &ImportOptions,
    ) -> Result<Self, ModelError> {
        let (header, _) = parse_safetensors(self.as_bytes())?;
        tensors.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        let (options, annotations) = read_options(&header, &mut tensors, options)?;
        encode_model(&tensors, &options, annotations, false)
    }

    /// Fails if the header at the start of `prefix` shows that [`Self::import_with`] would exceed
    /// [`MAX_DIMENSION`] or [`MAX_MODEL_BYTES`]. Otherwise returns the file length that it states.
    pub fn check_limits(prefix: &[u8], options: &ImportOptions) -> Result<u64, ModelError> {
        let (header, file_length) = parse_header(prefix)?;
        if file_length > MAX_MODEL_BYTES as u64 {
            return Err(ModelError::TooLarge(file_length));
        }
        let mut tensors = list_tensors(&header, |_| &[]);
        let (mut options, mut annotations) = read_options(&header, &mut tensors, options)?;
        // Only their values tell whether these are statistics, which do not count as trained.
        let undecided_names =
            list_paired_names(&tensors).filter(|name| !options.parameter_names.contains(name));
        options.excluded_names.extend(undecided_names);
        let declarations = resolve_declarations(&tensors, &options.roles)?;
        assign_update_rules(&tensors, &options, &declarations, &mut annotations)?;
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
    /// Running statistics are recognized by name. Embedding tables and the scales of float8 layers
    /// are refused until [`ImportOptions::roles`] declares them. The rest is trained.
    pub fn from_tensors(
        tensors: &[TensorView],
        excluded_patterns: &[String],
    ) -> Result<Self, ModelError> {
        Self::from_tensors_with(tensors, &ImportOptions::from_patterns(excluded_patterns))
    }

    /// Like [`Self::from_tensors`], with what the framework knows about the tensors.
    pub fn from_tensors_with(
        tensors: &[TensorView],
        options: &ImportOptions,
    ) -> Result<Self, ModelError> {
        let mut annotations = Annotations {
            labels: options.labels.clone(),
            base: options.base.clone(),
            ..Annotations::default()
        };
        if options.is_ordered {
            let mut names: Vec<_> = tensors.iter().map(|tensor| &tensor.name).collect();
            names.sort_unstable();
            annotations.order = tensors
                .iter()
                .map(|tensor| names.partition_point(|&name| *name < tensor.name))
                .collect();
        }
        encode_model(tensors, options, annotations, true)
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
    options: &ImportOptions,
) -> Result<(ImportOptions, Annotations), ModelError> {
    let mut options = options.clone();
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
            annotations.base = recorded.base;
            annotations.dtypes = recorded.dtypes;
            annotations.inputs = recorded.inputs;
            annotations.labels = recorded.labels;
            annotations.order = recorded.order;
            annotations.roles = recorded.roles;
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

/// Only a model that `is_new` needs declarations: a file that proofgate wrote has its roles.
fn encode_model(
    tensors: &[TensorView],
    options: &ImportOptions,
    mut annotations: Annotations,
    is_new: bool,
) -> Result<Model, ModelError> {
    let declarations = resolve_declarations(tensors, &options.roles)?;
    assign_update_rules(tensors, options, &declarations, &mut annotations)?;
    if is_new {
        check_declarations(tensors, &options.kinds, &declarations, &annotations)?;
    }
    let layout = Layout::new(tensors, annotations)?;
    for (&name, _) in (declarations.iter()).filter(|(_, role)| ***role == Declaration::Input) {
        if layout.entries[layout.get_index(name)].update_rule != UpdateRule::Statistic {
            return Err(ModelError::InputWithoutStatistic { name: name.into() });
        }
    }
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
    declarations: &BTreeMap<&str, &Declaration>,
    annotations: &mut Annotations,
) -> Result<(), ModelError> {
    let options = apply_declarations(options.clone(), declarations, annotations);
    let mut excluded = select_excluded_names(tensors, &options)?;
    // Tied tensors are one tensor, so what excludes any of its names applies to all of them.
    let to_sources = options.tied.iter();
    let to_copies = options.tied.iter().map(|(name, source)| (source, name));
    for (name, other_name) in to_sources.chain(to_copies) {
        if excluded.contains(name) {
            excluded.insert(other_name.clone());
        }
        if let Some(&role) = annotations.roles.get(name) {
            let other_role = annotations.roles.entry(other_name.clone()).or_insert(role);
            *other_role = role.max(*other_role);
        }
    }
    annotations.tied = options.tied.clone();
    annotations.tied.retain(|name, _| !excluded.contains(name));

    annotations.statistics = remove_statistics(&options.statistics, |it| excluded.contains(it));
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

/// Returns `options` as if the framework had known what `declarations` state.
fn apply_declarations(
    mut options: ImportOptions,
    declarations: &BTreeMap<&str, &Declaration>,
    annotations: &mut Annotations,
) -> ImportOptions {
    let (mut layers, mut averaged_names) = (BTreeSet::new(), Vec::new());
    for (&name, &declaration) in declarations {
        match declaration {
            Declaration::Shared => {}
            Declaration::Frozen => _ = annotations.roles.insert(name.into(), ExcludedRole::Frozen),
            Declaration::Local => _ = annotations.roles.insert(name.into(), ExcludedRole::Local),
            Declaration::Statistic => averaged_names.push(name),
            Declaration::Variance(mean) => {
                averaged_names.extend(mean.as_deref().into_iter().chain([name]));
                let (mean, spread) = (mean.clone(), Some(Spread::Variance(name.into())));
                layers.insert(Normalization { mean, spread });
            }
            Declaration::Input => _ = annotations.inputs.insert(name.into()),
            Declaration::Scaling(factor) => {
                _ = annotations
                    .labels
                    .insert(name.into(), format!("scaling:{factor}"))
            }
            Declaration::Tied(source) if source == name => {}
            Declaration::Tied(source) => _ = options.tied.insert(name.into(), source.clone()),
        }
    }
    for name in averaged_names {
        // A mean that is itself declared frozen or local stays so.
        if !matches!(
            declarations.get(name),
            Some(Declaration::Frozen | Declaration::Local)
        ) {
            annotations.roles.remove(name);
        }
        options.excluded_names.remove(name);
        options.parameter_names.remove(name);
        options.buffer_names.insert(name.into());
    }
    let paired_names = BTreeSet::from_iter(layers.iter().flat_map(Normalization::list_names));
    options.statistics = remove_statistics(&options.statistics, |it| paired_names.contains(it));
    options.statistics.extend(layers);
    (options.excluded_names).extend(annotations.roles.keys().cloned());
    options
}

/// Returns `layers` without the tensors whose name `is_removed`.
fn remove_statistics(
    layers: &BTreeSet<Normalization>,
    is_removed: impl Fn(&str) -> bool,
) -> BTreeSet<Normalization> {
    let layers = layers.iter().cloned().map(|mut layer| {
        layer.mean.take_if(|name| is_removed(name));
        layer.spread.take_if(|spread| is_removed(spread.get_name()));
        layer
    });
    (layers.filter(|layer| layer.list_names().next().is_some())).collect()
}

fn select_excluded_names(
    tensors: &[TensorView],
    options: &ImportOptions,
) -> Result<BTreeSet<String>, ModelError> {
    let excluded = tensors.iter().filter(|tensor| {
        tensor.is_integer()
            || tensor.name.ends_with("num_batches_tracked")
            || options.excluded_names.contains(&*tensor.name)
    });
    let mut names = BTreeSet::from_iter(excluded.map(|tensor| tensor.name.to_string()));
    for pattern in &options.excluded_patterns {
        names.extend(select_names(tensors, pattern)?.into_iter().map(Into::into));
    }
    Ok(names)
}
