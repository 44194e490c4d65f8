//! Converts settings and training plans.

use super::Upgrade;
use crate::v1::{
    settings::RoundSettings,
    training::{Optimizer, OptimizerKind, TrainingPlan, TrainingSettings},
};

impl Upgrade for RoundSettings {
    type Current = crate::RoundSettings;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            duration: self.duration,
            recovery_window: self.recovery_window,
            min_upload_rate: 500_000,
            silence_timeout: None,
            upload_limit: None,
            early_close: false,
            min_participants: Some(self.min_participants),
            verdict_quorum: self.verdict_quorum,
            retained_rounds: self.retained_rounds,
            retain_proofs: self.retain_proofs,
            training: self.training.upgrade(),
        }
    }
}

impl Upgrade for TrainingSettings {
    type Current = proofgate_model::TrainingSettings;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            optimizer: self.optimizer.upgrade(),
            l2_bound: self.l2_bound,
            coordinate_bound: self.coordinate_bound,
            bits: self.bits,
            scale: self.scale,
            learning_rate: self.learning_rate,
            momentum: self.momentum,
            beta1: self.beta1,
            beta2: self.beta2,
            epsilon: self.epsilon,
            ..Self::Current::UNVERSIONED
        }
    }
}

impl Upgrade for OptimizerKind {
    type Current = proofgate_model::OptimizerKind;

    fn upgrade(self) -> Self::Current {
        use proofgate_model::OptimizerKind as Current;
        match self {
            Self::FedAvg => Current::FedAvg,
            Self::FedAvgM => Current::FedAvgM,
            Self::FedAdam => Current::FedAdam,
        }
    }
}

impl Upgrade for TrainingPlan {
    type Current = proofgate_model::TrainingPlan;

    fn upgrade(self) -> Self::Current {
        Self::Current {
            dimension: self.dimension,
            coordinate_bound: self.coordinate_bound,
            squared_norm_bound: self.squared_norm_bound,
            scale: self.scale,
            optimizer: self.optimizer.upgrade(),
            statistics: None,
            report: None,
            step_bits: None,
            min_variance_ratio: None,
            levels: None,
            version: None,
        }
    }
}

impl Upgrade for Optimizer {
    type Current = proofgate_model::Optimizer;

    fn upgrade(self) -> Self::Current {
        use proofgate_model::Optimizer as Current;
        match self {
            Self::FedAvg { learning_rate } => Current::FedAvg { learning_rate },
            Self::FedAvgM {
                learning_rate,
                momentum,
            } => Current::FedAvgM {
                learning_rate,
                momentum,
            },
            Self::FedAdam {
                learning_rate,
                beta1,
                beta2,
                epsilon,
            } => Current::FedAdam {
                learning_rate,
                beta1,
                beta2,
                epsilon,
            },
        }
    }
}
