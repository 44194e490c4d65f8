//! The leader's decisions on when a round closes and what it waits for, as pure state machines.
//!
//! Their state is soft: a new leader starts new ones from the log and from heartbeats. Times are
//! durations since an arbitrary instant of the leader's monotonic clock.

mod body_wait;
mod clock_check;
mod deadline;
mod delivery_wait;
mod driver;
mod health;
mod lease;
mod lost_bodies;
mod round_pacer;
mod shared_outage;
mod waits;

pub use clock_check::{ClockCheck, FastClock, TickTotals};
pub use deadline::FlushReply;
pub use driver::{DriverAction, DriverEvent, RoundDriver};
pub use health::{BankPoll, ClusterHealth, NodeHealth, UploadProgress};
pub use round_pacer::{MAX_ROUND_BURST, RoundPacer};
pub use waits::{RoundAlarm, RoundWait, find_opening_stall};
