//! An implementation of `docs/models.md` and `docs/compact-step.md` for a model with one trained tensor, `weights`, of shape `[dimension]`.

use serde::{Deserialize, Serialize, Serializer};
use sha2::{Digest, Sha256};

use crate::update::MAX_DIMENSION;
use crate::{RoundParameters, UpdateDescriptor, UpdateError};

/// The weights before the first round.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InitialModel {
    /// Every weight is +0.
    #[default]
    Zeros,
    /// Each weight is a generated integer times 2^-15.
    Generated(UpdateDescriptor),
    /// The weights themselves.
    Literal(#[serde(serialize_with = "serialize_as_f64")] Vec<f32>),
}

/// Events are parsed through `f64`, so the shortest decimal form of an `f32` would be rounded twice.
fn serialize_as_f64<S: Serializer>(weights: &[f32], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(weights.iter().copied().map(f64::from))
}

/// The optimizer and its parameters.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "the names are those of docs/models.md")]
pub enum ServerStep {
    FedAvg {
        learning_rate: f64,
    },
    FedAvgM {
        learning_rate: f64,
        momentum: f64,
    },
    FedAdam {
        learning_rate: f64,
        beta1: f64,
        beta2: f64,
        epsilon: f64,
    },
}

/// Weights and optimizer state.
#[derive(Clone, Debug)]
pub struct Model {
    file_version: ModelFileVersion,
    weights: Vec<f32>,
    /// The vectors `m` and `v`, as far as the last optimizer used them.
    moments: Vec<Vec<f32>>,
    /// The vector `r`, if the last step was in the block code.
    remainders: Vec<f32>,
}

impl Model {
    /// Creates the model before the first round. `dimension` applies to [`InitialModel::Zeros`].
    pub fn new(
        initial_model: &InitialModel,
        file_version: ModelFileVersion,
        dimension: usize,
    ) -> Result<Self, UpdateError> {
        let weights = match initial_model {
            InitialModel::Zeros if dimension > MAX_DIMENSION => {
                return Err(UpdateError::Dimension(dimension));
            }
            InitialModel::Zeros => vec![0.0; dimension],
            InitialModel::Generated(descriptor) => descriptor
                .generate()?
                .into_iter()
                .map(|value| value as f32 / 32768.0)
                .collect(),
            InitialModel::Literal(weights) => weights.clone(),
        };
        Ok(Self {
            file_version,
            weights,
            moments: Vec::new(),
            remainders: Vec::new(),
        })
    }

    /// Returns the flat vector.
    pub fn get_weights(&self) -> &[f32] {
        &self.weights
    }

    /// Lists the models that may follow from the `sum` of `participant_count` updates, starting with
    /// that of the exact sum. Which bins fit a round's budget depends on an entropy code, so any are allowed.
    pub fn list_successors(
        &self,
        parameters: &RoundParameters,
        sum: &[i64],
        (total_weight, participant_count): (usize, usize),
    ) -> impl Iterator<Item = Self> {
        let may_round =
            parameters.has_step_budget && participant_count > 256 && self.weights.len() > 65_536;
        let coarsenesses = [0, 16, 4, 1].into_iter();
        coarsenesses
            .take(if may_round { 4 } else { 1 })
            .map(move |coarseness| {
                let (mut model, sum) = (self.clone(), round_to_bins(sum, coarseness, total_weight));
                model.apply_aggregate(
                    &sum,
                    total_weight,
                    parameters.scale,
                    &parameters.server_step,
                    parameters.step_bits,
                );
                model
            })
    }

    /// Takes the server step for the integer `sum` of updates whose weights add up to `total_weight`.
    /// It is in the block code if `step_bits` is set.
    pub fn apply_aggregate(
        &mut self,
        sum: &[i64],
        total_weight: usize,
        scale: f64,
        server_step: &ServerStep,
        step_bits: Option<u8>,
    ) {
        let moment_count = match server_step {
            ServerStep::FedAvg { .. } => 0,
            ServerStep::FedAvgM { .. } => 1,
            ServerStep::FedAdam { .. } => 2,
        };
        if self.moments.len() != moment_count {
            self.moments = vec![vec![0.0; self.weights.len()]; moment_count];
        }
        let unit = scale / total_weight as f64;
        let (mut steps, remainders) = (Vec::new(), std::mem::take(&mut self.remainders));
        for (index, total) in sum.iter().enumerate().take(self.weights.len()) {
            let mut update_moment = |moment_index: usize, decay: f64, increment: f64| {
                let moment = &mut self.moments[moment_index][index];
                *moment = round_to_f32(decay * f64::from(*moment) + increment);
                f64::from(*moment)
            };
            let mean = *total as f64 * unit;
            let step = match *server_step {
                ServerStep::FedAvg { learning_rate } => learning_rate * mean,
                ServerStep::FedAvgM {
                    learning_rate,
                    momentum,
                } => learning_rate * update_moment(0, momentum, mean),
                ServerStep::FedAdam {
                    learning_rate,
                    beta1,
                    beta2,
                    epsilon,
                } => {
                    let first_moment = update_moment(0, beta1, (1.0 - beta1) * mean);
                    let second_moment = update_moment(1, beta2, (1.0 - beta2) * (mean * mean));
                    (learning_rate * first_moment) / (second_moment.sqrt() + epsilon)
                }
            };
            steps.push(
                remainders
                    .get(index)
                    .map_or(step, |&remainder| step + f64::from(remainder)),
            );
        }
        if let Some(bits) = step_bits {
            self.remainders = steps
                .chunks_mut(64)
                .flat_map(|block| round_block(block, bits))
                .collect();
        }
        for (weight, step) in self.weights.iter_mut().zip(steps) {
            *weight = round_to_f32(f64::from(*weight) + step);
        }
    }

    /// Returns the model hash: the SHA-256 of the canonical file.
    pub fn compute_hash(&self) -> String {
        let (dimension, byte_count) = (self.weights.len(), self.weights.len() * size_of::<f32>());
        let metadata = match self.file_version {
            ModelFileVersion::V1 => {
                r#""__metadata__":{"proofgate.excluded":"[]","proofgate.version":"1"}"#
            }
            ModelFileVersion::V2 => concat!(
                r#""__metadata__":{"format":"pt","proofgate.dtypes":"{}","proofgate.excluded":"[]","#,
                r#""proofgate.order":"[]","proofgate.statistics":"[]","proofgate.tied":"{}","proofgate.version":"2"}"#
            ),
        };
        let tensor = format!(
            r#""weights":{{"dtype":"F32","shape":[{dimension}],"data_offsets":[0,{byte_count}]}}"#
        );
        let mut header = format!("{{{metadata},{tensor}}}").into_bytes();
        header.resize(header.len().next_multiple_of(8), b' ');
        let data: Vec<u8> = self
            .weights
            .iter()
            .flat_map(|weight| weight.to_le_bytes())
            .collect();
        let hasher = Sha256::new().chain_update((header.len() as u64).to_le_bytes());
        hex::encode(hasher.chain_update(header).chain_update(data).finalize())
    }
}

/// Returns the center of the bin of each value of `sum`.
fn round_to_bins(sum: &[i64], coarseness: i64, total_weight: usize) -> Vec<i64> {
    if coarseness == 0 {
        return sum.to_vec();
    }
    let largest = sum.iter().map(|value| value.abs()).max().unwrap_or(0);
    let (mut edges, mut edge, variance) = (vec![0], 0, total_weight.div_ceil(6) as i64);
    while edge <= largest {
        edge += (edge.min((coarseness * edge.min(variance)).isqrt()).max(1) - 1) | 1;
        edges.push(edge);
    }
    let round_value = |value: &i64| {
        let end = edges.partition_point(|&edge| edge <= value.abs());
        value.signum() * ((edges[end - 1] + edges[end]) / 2)
    };
    sum.iter().map(round_value).collect()
}

/// Replaces `steps` with multiples of their scale, and returns the remainders.
fn round_block(steps: &mut [f64], bits: u8) -> Vec<f32> {
    let limit = 2_f32.powi(i32::from(bits) - 1) - 1.0;
    let largest = steps
        .iter()
        .map(|&step| round_to_f32(step).abs())
        .fold(0.0, f32::max);
    let scale = f32::from_bits((largest / limit).to_bits() & 0xffff_0000);
    let round_step = |step: &mut f64| {
        let target = round_to_f32(*step);
        let quotient = if scale == 0.0 { 0.0 } else { target / scale };
        // The multiple is an integer, so its zero is positive.
        let multiple = quotient.round_ties_even().min(limit).max(-limit) as i32;
        let applied = multiple as f32 * scale;
        *step = applied.into();
        target - applied
    };
    steps.iter_mut().map(round_step).collect()
}

fn round_to_f32(value: f64) -> f32 {
    (value as f32).clamp(f32::MIN, f32::MAX)
}

/// Returns the SHA-256 of an integer sum, with each coordinate as a little-endian `i64`.
pub fn hash_aggregate<T: Copy + Into<i64>>(sum: &[T]) -> String {
    let bytes: Vec<u8> = sum
        .iter()
        .flat_map(|total| (*total).into().to_le_bytes())
        .collect();
    hex::encode(Sha256::digest(bytes))
}

/// The version of the model file, whose header the model hash covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "`docs/models.md` describes each version")]
pub enum ModelFileVersion {
    #[default]
    V1,
    V2,
}
