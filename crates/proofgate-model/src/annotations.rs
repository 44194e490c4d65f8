//! What a model file records about its tensors, in the `__metadata__` of its header.

use std::collections::{BTreeMap, BTreeSet};

use safetensors::tensor::Metadata;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{Dtype, ModelError, Normalization};

const FORMAT_KEY: &str = "format";
const BASE_KEY: &str = "proofgate.base";
const DTYPES_KEY: &str = "proofgate.dtypes";
const EXCLUDED_KEY: &str = "proofgate.excluded";
const INPUTS_KEY: &str = "proofgate.inputs";
const LABELS_KEY: &str = "proofgate.labels";
const ORDER_KEY: &str = "proofgate.order";
const ROLES_KEY: &str = "proofgate.roles";
const STATISTICS_KEY: &str = "proofgate.statistics";
const TIED_KEY: &str = "proofgate.tied";
const VERSION_KEY: &str = "proofgate.version";

/// The version of the file format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Version {
    /// Records only the excluded names, among which are the running statistics.
    One,
    /// Stored as version 3 if it has roles, labels, inputs or a base.
    #[default]
    Two,
}

/// The declared role of an excluded tensor. Of two tied tensors, the greater one applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum ExcludedRole {
    Frozen,
    Local,
}

/// The tensor layout conventions that loaders distinguish by the `format` key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Framework {
    #[default]
    PyTorch,
    TensorFlow,
    Flax,
    Mlx,
}

impl Framework {
    const ALL: [Self; 4] = [Self::PyTorch, Self::TensorFlow, Self::Flax, Self::Mlx];

    /// Returns the framework that `header` names, or the default.
    pub fn read(header: &Metadata) -> Self {
        let name = get_value(header, FORMAT_KEY);
        let mut frameworks = Self::ALL.into_iter();
        frameworks
            .find(|framework| Some(framework.get_name()) == name)
            .unwrap_or_default()
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::PyTorch => "pt",
            Self::TensorFlow => "tf",
            Self::Flax => "flax",
            Self::Mlx => "mlx",
        }
    }
}

/// A tensor that is named in none of `excluded`, `statistics` and the keys of `tied` is trained.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Annotations {
    pub version: Version,
    pub framework: Framework,
    /// The imported dtype of each tensor that was converted to `F32`.
    pub dtypes: BTreeMap<String, Dtype>,
    pub excluded: BTreeSet<String>,
    /// The excluded tensors whose role was declared.
    pub roles: BTreeMap<String, ExcludedRole>,
    /// What distinguishes a tensor from others of its shape, if they are matched by position, or the scaling of an adapter.
    pub labels: BTreeMap<String, String>,
    /// For an adapter, a fingerprint of each tensor of its base, which the model lacks.
    pub base: BTreeMap<String, String>,
    /// The statistics that were declared to normalize inputs.
    pub inputs: BTreeSet<String>,
    /// The tensors in the framework's order, as indices into the sorted names. Empty if unknown.
    pub order: Vec<usize>,
    pub statistics: BTreeSet<Normalization>,
    /// Maps the name of a copy to the name of its source.
    pub tied: BTreeMap<String, String>,
}

impl Annotations {
    /// Returns `None` if proofgate did not write the file.
    pub fn read(header: &Metadata) -> Result<Option<Self>, ModelError> {
        let version = match get_value(header, VERSION_KEY) {
            None => return Ok(None),
            Some("1") => Version::One,
            Some("2" | "3") => Version::Two,
            Some(version) => {
                return Err(ModelError::NotCanonical(format!(
                    r#"{VERSION_KEY} is {version:?}, expected "1", "2" or "3""#
                )));
            }
        };
        let mut annotations = Self {
            version,
            excluded: read_json(header, EXCLUDED_KEY, "array of names")?,
            ..Self::default()
        };
        if version == Version::Two {
            annotations.framework = Framework::read(header);
            annotations.dtypes = read_json(header, DTYPES_KEY, "object of dtypes")?;
            annotations.order = read_json(header, ORDER_KEY, "array of indices")?;
            annotations.statistics = read_json(header, STATISTICS_KEY, "array of layers")?;
            annotations.tied = read_json(header, TIED_KEY, "object of names")?;
        }
        if get_value(header, VERSION_KEY) == Some("3") {
            annotations.labels = read_json(header, LABELS_KEY, "object of labels")?;
            annotations.roles = read_json(header, ROLES_KEY, "object of roles")?;
            if get_value(header, BASE_KEY).is_some() {
                annotations.base = read_json(header, BASE_KEY, "object of fingerprints")?;
            }
            if get_value(header, INPUTS_KEY).is_some() {
                annotations.inputs = read_json(header, INPUTS_KEY, "array of names")?;
            }
        }
        Ok(Some(annotations))
    }

    /// Returns the canonical JSON object, whose keys are sorted.
    pub fn encode(&self) -> String {
        let excluded = (EXCLUDED_KEY, write_json(&self.excluded));
        let mut metadata = match self.version {
            Version::One => BTreeMap::from([excluded, (VERSION_KEY, "1".into())]),
            Version::Two => BTreeMap::from([
                (FORMAT_KEY, self.framework.get_name().into()),
                (DTYPES_KEY, write_json(&self.dtypes)),
                excluded,
                (ORDER_KEY, write_json(&self.order)),
                (STATISTICS_KEY, write_json(&self.statistics)),
                (TIED_KEY, write_json(&self.tied)),
                (VERSION_KEY, "2".into()),
            ]),
        };
        if !self.base.is_empty() {
            metadata.insert(BASE_KEY, write_json(&self.base));
        }
        if !self.inputs.is_empty() {
            metadata.insert(INPUTS_KEY, write_json(&self.inputs));
        }
        if !(self.labels.is_empty()
            && self.roles.is_empty()
            && self.inputs.is_empty()
            && self.base.is_empty())
        {
            metadata.extend([
                (LABELS_KEY, write_json(&self.labels)),
                (ROLES_KEY, write_json(&self.roles)),
                (VERSION_KEY, "3".into()),
            ]);
        }
        json!(metadata).to_string()
    }
}

fn get_value<'a>(header: &'a Metadata, key: &str) -> Option<&'a str> {
    Some(header.metadata().as_ref()?.get(key)?)
}

fn read_json<T: DeserializeOwned>(
    header: &Metadata,
    key: &str,
    expected: &str,
) -> Result<T, ModelError> {
    serde_json::from_str(get_value(header, key).unwrap_or_default()).map_err(|error| {
        ModelError::NotCanonical(format!("{key} is not a JSON {expected}: {error}"))
    })
}

fn write_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the keys of every map are strings")
}
