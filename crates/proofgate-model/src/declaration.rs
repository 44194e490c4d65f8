//! The roles that an operator declares, and the tensors that are refused without one.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use wildmatch::WildMatch;

use crate::annotations::Annotations;
use crate::normalization::split_name;
use crate::{ModelError, TensorView};

/// The vocabulary and position tables of a Transformers checkpoint, and the prompt of PEFT.
const TEXT_TABLE_NAMES: [&str; 8] = [
    "embed_in",
    "embed_out",
    "embed_positions",
    "embed_tokens",
    "position_embeddings",
    "prompt_embeddings",
    "token_type_embeddings",
    "word_embeddings",
];

/// What an operator states about a tensor. `docs/model-files.md` defines each role.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Declaration {
    /// Its rows may be published. It keeps the role that it has otherwise.
    Shared,
    /// Every bank uses the initial value.
    Frozen,
    /// Each bank has its own, which is neither loaded nor submitted.
    Local,
    /// A running average.
    Statistic,
    /// A running variance, and the name of its mean if it has one.
    Variance(Option<String>),
    /// A running statistic of input features, which can be rare, although a matrix has as many outputs.
    Input,
    /// The factor on the output of a LoRA matrix, as a decimal number. The tensor keeps its role.
    Scaling(String),
    /// A copy of the tensor with this name.
    Tied(String),
}

impl FromStr for Declaration {
    type Err = ModelError;

    fn from_str(text: &str) -> Result<Self, ModelError> {
        Ok(match (text, text.split_once(':')) {
            ("shared", _) => Self::Shared,
            ("frozen", _) => Self::Frozen,
            ("local", _) => Self::Local,
            ("statistic", _) => Self::Statistic,
            ("variance", _) => Self::Variance(None),
            ("input", _) => Self::Input,
            (_, Some(("scaling", factor))) if factor.parse().is_ok_and(f64::is_finite) => {
                Self::Scaling(factor.into())
            }
            (_, Some(("variance", mean))) => Self::Variance(Some(mean.into())),
            (_, Some(("tied", source))) => Self::Tied(source.into()),
            _ => return Err(ModelError::UnknownRole(text.into())),
        })
    }
}

/// What the framework knows about a tensor whose name may not show it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TensorKind {
    /// An embedding table.
    Table,
    /// The matrix of a dense layer, which is no table whatever its name.
    Dense,
    /// State of a wrapped module, which can be a variance.
    State,
}

/// Returns the names that match `pattern`, of which there must be one.
pub(crate) fn select_names<'a>(
    tensors: &'a [TensorView],
    pattern: &str,
) -> Result<Vec<&'a str>, ModelError> {
    let matcher = WildMatch::new(pattern);
    let names = tensors.iter().map(|tensor| &*tensor.name);
    let names = Vec::from_iter(names.filter(|name| matcher.matches(name)));
    if names.is_empty() {
        let pattern = pattern.into();
        return Err(ModelError::UnmatchedPattern { pattern });
    }
    Ok(names)
}

/// Returns the declaration of each tensor that has one. Any other role overrides `Shared`.
pub(crate) fn resolve_declarations<'a>(
    tensors: &'a [TensorView],
    roles: &'a [(String, Declaration)],
) -> Result<BTreeMap<&'a str, &'a Declaration>, ModelError> {
    let mut declarations = BTreeMap::new();
    for (pattern, role) in roles {
        for name in select_names(tensors, pattern)? {
            let declared = declarations.entry(name).or_insert(role);
            if **declared == Declaration::Shared {
                *declared = role;
            } else if *declared != role && *role != Declaration::Shared {
                return Err(ModelError::ConflictingRole { name: name.into() });
            }
        }
    }
    Ok(declarations)
}

/// Fails if rounds would change a tensor that needs a declaration, and has none that suits it.
pub(crate) fn check_declarations(
    tensors: &[TensorView],
    kinds: &BTreeMap<String, TensorKind>,
    declarations: &BTreeMap<&str, &Declaration>,
    annotations: &Annotations,
) -> Result<(), ModelError> {
    let get_source = |name| annotations.tied.get(name).map_or(name, String::as_str);
    let shared = (declarations.iter())
        .filter(|(_, role)| !matches!(role, Declaration::Tied(_) | Declaration::Scaling(_)));
    let shared = BTreeSet::from_iter(shared.map(|(name, _)| get_source(name)));
    let means = declarations.values().filter_map(|role| match role {
        Declaration::Variance(mean) => mean.as_deref(),
        _ => None,
    });
    let means = BTreeSet::from_iter(means);
    let histories = (tensors.iter()).filter_map(|it| it.name.rsplit_once("amax_history"));
    let scales = BTreeSet::from_iter(histories.flat_map(|(prefix, suffix)| {
        ["amax_history", "scale"].map(|variable| format!("{prefix}{variable}{suffix}"))
    }));

    let (mut scale_names, mut state_names, mut table_names) = (Vec::new(), Vec::new(), Vec::new());
    for tensor in (tensors.iter()).filter(|it| !annotations.excluded.contains(&*it.name)) {
        let (name, kind) = (&*tensor.name, kinds.get(&*tensor.name));
        let is_table = kind.map_or_else(|| has_table_name(tensor), |it| *it == TensorKind::Table);
        match declarations.get(name) {
            Some(Declaration::Variance(_)) => {}
            _ if scales.contains(name) => scale_names.push(name.to_owned()),
            Some(Declaration::Statistic) => {}
            _ if means.contains(name) => {}
            _ if kind == Some(&TensorKind::State) => state_names.push(name.to_owned()),
            _ if is_table && !shared.contains(get_source(name)) => {
                table_names.push(name.to_owned())
            }
            _ => {}
        }
    }
    let reasons = [
        (
            table_names,
            "The published models would show which rows of an embedding table a bank has trained, and their labels. Declare it \"local\" if it has a row per customer, card or account, and otherwise \"shared\" or \"frozen\"",
        ),
        (
            scale_names,
            "Averaging can publish the scale of a float8 layer as 0, which gives NaN. Declare the scales and their histories \"local\", or \"frozen\" once they are calibrated",
        ),
        (
            state_names,
            "The state of a wrapped module can be a variance, which averaging as a mean can make negative. Declare it \"variance\", \"statistic\", \"local\" or \"frozen\"",
        ),
    ];
    match reasons.into_iter().find(|(names, _)| !names.is_empty()) {
        Some((names, reason)) => Err(ModelError::UndeclaredRole { names, reason }),
        None => Ok(()),
    }
}

/// Returns true for a matrix such as `user_emb.weight` or `params.Embed_0.embedding`.
fn has_table_name(tensor: &TensorView) -> bool {
    let name = tensor.name.to_lowercase();
    let mut components = name.split(['.', '/']);
    let is_table_word = |word: &str| {
        let stem = word.trim_end_matches(|it: char| it.is_ascii_digit() || it == 's');
        word.contains("embed") || stem == "emb"
    };
    tensor.shape.len() == 2
        && split_name(&name).1 != "kernel"
        && !components.any(|component| TEXT_TABLE_NAMES.contains(&component))
        // PEFT keeps the trained rows of a table in a matrix of their own.
        && (name.split(['.', '/', '_']).any(is_table_word) || name.contains("trainable_tokens_delta"))
}
