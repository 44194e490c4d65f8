//! Tells two processes that share an identity from one that restarts, by the incarnations in their heartbeats.

use std::collections::{BTreeMap, VecDeque};

use crate::Principal;

/// The last heartbeats of an ended process may arrive after its successor's first. Each causes two switches.
const MIN_SWITCH_COUNT: u32 = 10;
/// The report is repeated after this many further switches, which take minutes at most.
const REPORT_INTERVAL: u32 = 200;
const MAX_INCARNATION_COUNT: usize = 64;

/// For each node, its incarnations, the latest heard first, and the switches among them since the newest appeared.
#[derive(Debug, Default)]
pub struct CloneDetector(BTreeMap<Principal, (VecDeque<u64>, u32)>);

impl CloneDetector {
    /// Records a heartbeat, and returns whether to report that several processes run as `node`.
    pub fn record_heartbeat(&mut self, node: Principal, incarnation: u64) -> bool {
        let (incarnations, switch_count) = self.0.entry(node).or_default();
        match incarnations.iter().position(|&known| known == incarnation) {
            Some(0) => return false,
            Some(index) => {
                incarnations.remove(index);
                *switch_count = switch_count.wrapping_add(1);
            }
            None => *switch_count = 0,
        }
        incarnations.push_front(incarnation);
        incarnations.truncate(MAX_INCARNATION_COUNT);
        *switch_count % REPORT_INTERVAL == MIN_SWITCH_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CoordinatorId;

    fn count_reports(incarnations: impl Iterator<Item = u64>) -> usize {
        let (mut detector, node) = (CloneDetector::default(), CoordinatorId(1).into());
        incarnations
            .filter(|&it| detector.record_heartbeat(node, it))
            .count()
    }

    #[test]
    fn clones_are_reported_repeatedly_and_restarts_never() {
        for process_count in [2, 3, 20] {
            assert_eq!(
                count_reports((0..400).map(|index| index % process_count)),
                2
            );
        }
        let restarts = (1..400).flat_map(|next| [next, next - 1, next, next - 1, next, next]);
        assert_eq!(count_reports(restarts), 0);
    }
}
