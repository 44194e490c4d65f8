//! The generated conversions between this crate's types and their messages.

use proofgate_model::{OptimizerKind, TrainingSettings};

use crate::{
    closing::*,
    decision::*,
    detector::{Capabilities, Cause, Health, Placement},
    eviction::MemberState,
    folding::*,
    history::*,
    signer::*,
    state::{Vote as AbortVote, *},
    *,
};

type IndexRange = std::ops::Range<usize>;
type TaskState = ClusterState;
type TaskTranscript = Transcript;

crate::include_conversions!("common");
crate::include_conversions!("command");
crate::include_conversions!("history");
crate::include_conversions!("state");
