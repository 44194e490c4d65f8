use super::*;
use crate::{BankId, PublicKey, Registration, SiteId, timeouts::*};

/// The poll delays and the copy delays of one node.
type Measurements = (Vec<(CoordinatorId, u32)>, Vec<(Principal, u32)>);

/// Four coordinators and some ingest nodes, each at the site of its id modulo `site_count`.
struct Nodes {
    site_count: u32,
    busy_nodes: Vec<Principal>,
    nodes: BTreeMap<Principal, Measurements>,
}

fn get_ingest(id: u32) -> Principal {
    Principal::new(Role::Ingest, id)
}

fn get_coordinator(id: u32) -> Principal {
    Principal::new(Role::Coordinator, id)
}

impl Nodes {
    fn new(ingest_count: u32, site_count: u32) -> Self {
        let nodes = (0..4)
            .map(get_coordinator)
            .chain((0..ingest_count).map(get_ingest));
        let nodes = nodes.map(|node| (node, Default::default())).collect();
        Self {
            site_count,
            busy_nodes: Vec::new(),
            nodes,
        }
    }

    fn set_copy_delays(&mut self, sender: u32, receivers: &[u32], delay_ms: u32) {
        let delays = receivers.iter().map(|&id| (get_ingest(id), delay_ms));
        self.nodes
            .get_mut(&get_ingest(sender))
            .unwrap()
            .1
            .extend(delays);
    }

    fn assess(&self) -> Assessment {
        let register = |&node: &Principal| {
            let site_count = if node.role == Role::Ingest {
                self.site_count
            } else {
                4
            };
            let (key, site) = (PublicKey([0; 32]), SiteId(node.id % site_count));
            (node, Registration { key, site })
        };
        let observations = self.nodes.iter().map(|(&node, it)| Observation {
            node,
            silence: Duration::ZERO,
            faults: Vec::new(),
            has_late_threads: self.busy_nodes.contains(&node),
            poll_delays: &it.0,
            copy_delays: &it.1,
        });
        let registry = self.nodes.keys().map(register).collect();
        assess_nodes(&Vec::from_iter(observations), &registry, 2, Duration::MAX)
    }

    fn list_ejected_ids(&self) -> Vec<u32> {
        Vec::from_iter(self.assess().placement.ejected.iter().map(|it| it.id))
    }
}

fn count_occurrences(nodes: impl Iterator<Item = Principal>) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    nodes.for_each(|node| *counts.entry(node).or_insert(0) += 1);
    counts.into_values().collect()
}

#[test]
fn late_coordinator_is_healthy_while_two_others_are_saturated() {
    for (busy_ids, expected) in [(vec![0, 1], false), (vec![1, 2], true)] {
        let mut nodes = Nodes::new(0, 4);
        nodes.busy_nodes = busy_ids.into_iter().map(get_coordinator).collect();
        for (node, (poll_delays, _)) in &mut nodes.nodes {
            let peers = (0..4).filter(|&id| id != node.id);
            poll_delays.extend(peers.map(|id| (CoordinatorId(id), 900 * u32::from(id == 0))));
        }
        let voting = nodes.assess().nodes[&get_coordinator(0)].voting;
        assert_eq!(voting.is_healthy(), expected);
    }
}

#[test]
fn banks_and_copies_are_spread_evenly_over_different_sites() {
    let placement = Nodes::new(12, 4).assess().placement;
    for id_step in [1, 12, 100] {
        let lists: Vec<_> = (0..3_000)
            .map(|index| placement.list_targets(BankId(index * id_step)))
            .collect();
        assert!(lists.iter().all(|list| list[0].id % 4 != list[1].id % 4));
        let first_counts = count_occurrences(lists.iter().map(|list| list[0]));
        assert!(first_counts.iter().all(|count| (240..=260).contains(count)));
        let of_one_node = lists.iter().filter(|list| list[0] == get_ingest(0));
        assert_eq!(count_occurrences(of_one_node.map(|list| list[1])).len(), 9);
    }
    let find_partner = |id| {
        let partner = placement.list_successors(get_ingest(id))[0];
        assert_ne!(partner.id % 4, id % 4);
        partner
    };
    assert_eq!(count_occurrences((0..12).map(find_partner)), [1; 12]);
}

#[test]
fn coordinators_take_bodies_when_ingest_nodes_lack_a_spare_or_a_second_site() {
    for (ingest_count, site_count, expected_count) in [(3, 3, 3), (2, 2, 6), (6, 1, 10)] {
        let placement = Nodes::new(ingest_count, site_count).assess().placement;
        assert_eq!(placement.list_nodes().count(), expected_count);
    }
}

#[test]
fn only_the_slow_end_of_a_late_copy_is_ejected() {
    let list_slow_ids = |late_copies: &[(u32, &[u32])]| {
        let mut nodes = Nodes::new(8, 4);
        for id in 0..4 {
            let timely_copy = (get_coordinator((id + 1) % 4), 0);
            nodes
                .nodes
                .get_mut(&get_coordinator(id))
                .unwrap()
                .1
                .push(timely_copy);
        }
        for &(sender, receivers) in late_copies {
            nodes.set_copy_delays(sender, receivers, 3_000);
        }
        nodes.list_ejected_ids()
    };
    assert_eq!(list_slow_ids(&[(0, &[1])]), [1]);
    assert_eq!(list_slow_ids(&[(0, &[1]), (1, &[2])]), [1]);
    assert_eq!(list_slow_ids(&[(0, &[1, 2])]), [0]);
    assert_eq!(
        list_slow_ids(&[(0, &[1, 5]), (2, &[1, 5]), (1, &[3])]),
        [1, 5]
    );
    // Node 4 is late for two slow senders, and node 1 finds two slow receivers.
    let neighbors: [(_, &[_]); 4] = [(0, &[2]), (1, &[2, 3]), (2, &[3, 4]), (3, &[4, 5])];
    assert_eq!(list_slow_ids(&neighbors), [2, 3]);
    let saturated: [(_, &[_]); 5] = [(0, &[1]), (1, &[2]), (3, &[4]), (4, &[5]), (6, &[7])];
    assert!(list_slow_ids(&saturated).is_empty());
}

/// Each row holds what the coordinator of one site has measured.
fn list_lagging_ids(rows: [[u32; 4]; 4]) -> Vec<u32> {
    let mut nodes = Nodes::new(0, 4);
    for (node, row) in nodes.nodes.values_mut().zip(rows) {
        node.0 = (0..).map(CoordinatorId).zip(row).collect();
    }
    let nodes = nodes.assess().nodes.into_iter();
    Vec::from_iter(nodes.filter_map(|(node, it)| it.is_lagging().then_some(node.id)))
}

#[test]
fn only_the_coordinator_behind_the_full_link_is_slow() {
    let late_first = [900, 0, 0, 0];
    assert_eq!(
        list_lagging_ids([[900; 4], late_first, late_first, late_first]),
        [0]
    );
    assert!(list_lagging_ids([[0; 4], late_first, [0; 4], [0; 4]]).is_empty());
    assert!(list_lagging_ids([[900, 400, 400, 400]; 4]).is_empty());
}

#[test]
fn coordinator_whose_own_calls_queue_is_slow() {
    assert_eq!(
        list_lagging_ids([[0, 900, 900, 900], [0; 4], [0; 4], [0; 4]]),
        [0]
    );
    assert_eq!(list_lagging_ids([[0, 0, 900, 900]; 4]), [2, 3]);
}

#[test]
fn each_capability_reports_its_worst_cause() {
    use Cause::*;
    let expected = Capabilities {
        voting: Health::Degraded(SlowDisk),
        storing: Health::Down(Drained),
        serving: Health::Down(UnreadableBodies),
    };
    let causes = [
        SlowTransfers,
        UnreadableBodies,
        LateAnswers,
        Drained,
        SlowDisk,
    ];
    assert_eq!(Capabilities::from_causes(causes), expected);
}

#[test]
fn leader_hands_over_only_if_it_stays_slow_beside_a_healthy_majority() {
    let (healthy, slow) = (
        Capabilities::default(),
        Capabilities::from_causes([Cause::SlowDisk]),
    );
    for (follower, expected) in [(healthy, Some(HandoverCause::Slow)), (slow, None)] {
        let mut handover = Handover::default();
        let mut step = |own, half_count| {
            let now = MIN_LEADERSHIP_DURATION + Duration::from_millis(200) * half_count;
            handover.step((own, &[own, healthy, follower]), true, now)
        };
        assert_eq!([step(slow, 0), step(healthy, 1), step(slow, 2)], [None; 3]);
        assert_eq!(step(slow, 4), expected);
    }
}

#[test]
fn leader_that_a_majority_answers_but_cannot_call_resigns() {
    let (own, silent) = (
        Capabilities::default(),
        Capabilities::from_causes([Cause::Silent]),
    );
    for (has_quorum, expected) in [(true, Some(HandoverCause::Unreachable)), (false, None)] {
        let mut handover = Handover::default();
        let mut step = |now| handover.step((own, &[own, silent, silent]), has_quorum, now);
        assert_eq!(
            [step(NODE_DOWN_TIMEOUT), step(NODE_LOST_TIMEOUT)],
            [None, expected]
        );
    }
}

#[test]
fn alarm_names_a_node_that_stays_degraded_for_longer_than_one_measurement() {
    let (mut nodes, slow) = (
        DegradedNodes::default(),
        Capabilities::from_causes([Cause::SlowTransfers]),
    );
    let mut step = |seconds| {
        let transient = if seconds % 60 < 31 {
            slow
        } else {
            Capabilities::default()
        };
        let capabilities = [(get_ingest(1), transient), (get_ingest(2), slow)];
        let message = nodes.step(capabilities.into_iter(), Duration::from_secs(seconds))?;
        assert_eq!(
            message,
            "the other nodes take the work of ingest-2 (slow transfers)"
        );
        Some(seconds)
    };
    assert_eq!(Vec::from_iter((0..100).filter_map(&mut step)), [46, 77]);
}

#[test]
fn slow_leader_stays_until_the_others_have_been_timely_for_five_seconds() {
    let (slow, healthy) = (
        Capabilities::from_causes([Cause::SlowDisk]),
        Capabilities::default(),
    );
    let mut handover = Handover::default();
    let resigns = |&seconds: &u64| {
        let voters = [slow, healthy, if seconds <= 10 { slow } else { healthy }];
        (handover.step((slow, &voters), true, Duration::from_secs(seconds))).is_some()
    };
    assert_eq!((0..100).find(resigns), Some(16));
}

/// Lists the seconds of the resignations within 600 s, if each leader has `cause` while `is_slow` holds.
fn list_resignations(cause: Cause, round_s: u64, is_slow: impl Fn(u64) -> bool) -> Vec<u64> {
    let (mut handover, mut elected_s) = (Handover::default(), 0);
    let resigns = |&now_s: &u64| {
        let own = Capabilities::from_causes(is_slow(now_s).then_some(cause));
        let voters = [own, Capabilities::default(), Capabilities::default()];
        handover.record_certified_count(now_s / round_s);
        let uptime = Duration::from_secs(now_s - elected_s);
        let resigns = handover.step((own, &voters), true, uptime).is_some();
        if resigns {
            (handover, elected_s) = (Handover::new(Some(Duration::ZERO), own), now_s);
        }
        resigns
    };
    (0..600).filter(resigns).collect()
}

#[test]
fn overload_of_every_leader_causes_one_resignation_per_round_and_minute() {
    let list = |round_s| list_resignations(Cause::LateAnswers, round_s, |it| it % 20 < 15);
    assert_eq!(list(1_000), [6]);
    assert_eq!(list(300), [6, 354]);
    assert!(list(10).is_sorted_by(|first, second| first + 60 <= *second));
}

#[test]
fn successor_resigns_for_a_slow_disk_or_after_a_timely_minute() {
    let is_slow = |now_s| now_s < 10 || (100..110).contains(&now_s);
    assert_eq!(
        list_resignations(Cause::LateAnswers, 1_000, is_slow),
        [6, 100]
    );
    assert_eq!(
        list_resignations(Cause::SlowDisk, 1_000, |it| it < 15),
        [6, 12]
    );
}

#[test]
fn successor_stays_only_if_it_answers_late_as_its_predecessor_did() {
    use Cause::{LateAnswers, SlowDisk};
    for (causes, expected_s) in [
        ([LateAnswers, LateAnswers], 61),
        ([SlowDisk, LateAnswers], 6),
        ([LateAnswers, SlowDisk], 6),
    ] {
        let [predecessor, own] = causes.map(|it| Capabilities::from_causes([it]));
        let mut handover = Handover::new(Some(Duration::ZERO), predecessor);
        let voters = [own, Capabilities::default(), Capabilities::default()];
        let resigns = |&seconds: &u64| {
            // The round of the election ends after 1 s.
            handover.record_certified_count(u64::from(seconds > 1));
            (handover.step((own, &voters), true, Duration::from_secs(seconds))).is_some()
        };
        assert_eq!((0..100).find(resigns), Some(expected_s));
    }
}

#[test]
fn leader_that_lacks_cpu_resigns_only_for_a_successor_that_has_some() {
    let (own, healthy) = (
        Capabilities::from_causes([Cause::LateAnswers]),
        Capabilities::default(),
    );
    for (has_late_threads, idle_millicores, expected) in
        [(true, 100, false), (true, 900, true), (false, 100, true)]
    {
        let mut handover = Handover::default();
        handover.record_cpus(has_late_threads, idle_millicores);
        let step = |now_s| {
            handover.step(
                (own, &[own, healthy, healthy]),
                true,
                Duration::from_secs(now_s),
            )
        };
        assert_eq!((0..100).find_map(step).is_some(), expected);
    }
}

#[test]
fn nodes_of_several_sites_are_ejected_only_if_they_are_very_late() {
    for (delays_ms, expected) in [
        ([900, 10], vec![0]),
        ([900, 900], vec![]),
        ([900, 3_000], vec![1]),
    ] {
        let mut nodes = Nodes::new(8, 4);
        (0..8).for_each(|id| nodes.set_copy_delays(id, &[(id + 2) % 8], 10));
        for sender in [6, 7] {
            nodes.set_copy_delays(sender, &[0], delays_ms[0]);
            nodes.set_copy_delays(sender, &[1], delays_ms[1]);
        }
        assert_eq!(nodes.list_ejected_ids(), expected);
    }
}

/// Six coordinators keep three copies, which two sites can hold.
#[test]
fn slow_site_of_three_is_ejected_although_a_body_has_three_copies() {
    let describe = |id| {
        let health = Capabilities::from_causes((id % 3 == 0).then_some(Cause::SlowTransfers));
        (get_ingest(id), SiteId(id % 3), health.storing)
    };
    let placement = Placement::new((0..9).map(describe).collect(), 3);
    assert_eq!(placement.ejected, [0, 3, 6].map(get_ingest).into());
}

#[test]
fn slow_leader_stays_while_the_healthy_voters_are_a_majority_but_no_quorum() {
    let [slow, silent] = [Cause::SlowDisk, Cause::Silent].map(|it| Capabilities::from_causes([it]));
    let healthy = Capabilities::default();
    let resigns = |quorum_size, last| {
        let (mut handover, voters) = (Handover::default(), [slow, healthy, healthy, healthy, last]);
        handover.record_quorum_size(quorum_size);
        (0..20).any(|seconds| {
            (handover.step((slow, &voters), true, Duration::from_secs(seconds))).is_some()
        })
    };
    assert!(resigns(3, silent) && resigns(4, healthy));
    assert!(!resigns(4, silent) && !resigns(4, slow));
}
