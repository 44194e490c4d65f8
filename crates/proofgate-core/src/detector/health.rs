//! The result of the failure detector for one node, and the effect of each cause on it.

/// How well a node does one kind of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    /// It gets its share of the work.
    #[default]
    Healthy,
    /// It gets the work only if the healthy nodes are too few.
    Degraded(Cause),
    /// A new leader has yet to hear from it.
    Unknown,
    /// It gets none.
    Down(Cause),
}

/// Why a node is not healthy. Of two causes with the same effect, the earlier is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
pub enum Cause {
    /// It sends no heartbeats.
    #[strum(to_string = "silent")]
    Silent,
    /// An operator has drained it, or has not registered it.
    #[strum(to_string = "drained")]
    Drained,
    /// It is no coordinator, or its log is no voter's.
    #[strum(to_string = "no vote")]
    NoVote,
    /// Its log does not acknowledge the leader's entries.
    #[strum(to_string = "stuck log")]
    StuckLog,
    /// Its signer cannot write a record.
    #[strum(to_string = "unwritable signer record")]
    UnwritableRecord,
    /// It has no space for a further body, or its writes fail.
    #[strum(to_string = "full or failing storage")]
    FailingStorage,
    /// Direct reads of its bodies have failed. A late answer is no failure.
    #[strum(to_string = "unreadable bodies")]
    UnreadableBodies,
    /// Its writes to the log are slow.
    #[strum(to_string = "slow disk")]
    SlowDisk,
    /// Polls to and from it are late.
    #[strum(to_string = "late answers")]
    LateAnswers,
    /// Copies or test transfers to or from it are late.
    #[strum(to_string = "slow transfers")]
    SlowTransfers,
    /// Its storage keeps it from taking the bodies of some tasks, but not of all.
    #[strum(to_string = "full or failing storage for some tasks")]
    PartlyFailingStorage,
}

/// The health of one node for each kind of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Capabilities {
    /// Committing entries, signing, and leading.
    pub voting: Health,
    /// Taking new bodies.
    pub storing: Health,
    /// Answering reads: of bodies, of the log, of mask claims and of models.
    pub serving: Health,
}

impl Health {
    /// Returns whether the node gets its share of the work.
    pub fn is_healthy(self) -> bool {
        self == Self::Healthy
    }

    /// Returns whether the node can do the work, if slowly.
    pub fn is_usable(self) -> bool {
        matches!(self, Self::Healthy | Self::Degraded(_))
    }

    /// Returns why the node is degraded or down.
    pub fn get_cause(self) -> Option<Cause> {
        match self {
            Self::Degraded(cause) | Self::Down(cause) => Some(cause),
            Self::Healthy | Self::Unknown => None,
        }
    }

    /// Returns the worse of the two.
    fn combine(self, other: Self) -> Self {
        let rank = |health: &Self| match *health {
            Self::Down(cause) => (0, Some(cause)),
            Self::Unknown => (1, None),
            Self::Degraded(cause) => (2, Some(cause)),
            Self::Healthy => (3, None),
        };
        std::cmp::min_by_key(self, other, rank)
    }
}

impl Capabilities {
    /// Those of a node that a new leader has yet to hear from.
    pub const UNKNOWN: Self = Self {
        voting: Health::Unknown,
        storing: Health::Unknown,
        serving: Health::Unknown,
    };

    /// Returns the capabilities of a node with all of `causes`.
    pub fn from_causes(causes: impl IntoIterator<Item = Cause>) -> Self {
        (causes.into_iter()).fold(Self::default(), Self::add_cause)
    }

    /// Returns whether the node is up, and its log is behind the leader's or hard to reach.
    pub fn is_lagging(self) -> bool {
        let mut causes = [self.voting, self.serving]
            .into_iter()
            .filter_map(Health::get_cause);
        causes.any(|it| matches!(it, Cause::StuckLog | Cause::SlowDisk | Cause::LateAnswers))
    }

    fn add_cause(self, cause: Cause) -> Self {
        let (healthy, degraded, down) = (
            Health::Healthy,
            Health::Degraded(cause),
            Health::Down(cause),
        );
        let [voting, storing, serving] = match cause {
            Cause::Silent => [down, down, down],
            Cause::Drained | Cause::FailingStorage => [healthy, down, healthy],
            Cause::NoVote | Cause::UnwritableRecord => [down, healthy, healthy],
            Cause::StuckLog => [down, down, degraded],
            Cause::UnreadableBodies => [healthy, degraded, down],
            Cause::SlowDisk | Cause::LateAnswers => [degraded, degraded, degraded],
            Cause::SlowTransfers => [healthy, degraded, degraded],
            Cause::PartlyFailingStorage => [healthy, degraded, healthy],
        };
        Self {
            voting: self.voting.combine(voting),
            storing: self.storing.combine(storing),
            serving: self.serving.combine(serving),
        }
    }
}
