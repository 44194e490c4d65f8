//! What a holder on a saturated link concludes about its partners.

use std::time::{Duration, Instant};

use proofgate_core::{flow::*, timeouts::SLOW_COPY_DELAY, *};

use crate::{nodes::create_context, scenario::Scenario, support::get_ingest, world::World};

const BODY_BYTES: usize = 5_800_000;

/// Runs `check` for a holder that receives 60 MB/s, and whose partners receive nothing.
fn run_with_holder(is_busy: bool, download_count: usize, check: impl FnOnce(&CopyContext)) {
    let (world, own) = (World::new(Scenario::create_light()), get_ingest(0));
    let view = &world.nodes[&own].view;
    let mut context = create_context(own, view);
    let load = PartnerLoad {
        write_rate: 60_000_000,
        is_busy,
        ..PartnerLoad::default()
    };
    context.loads.insert(own, load);
    context.download_count = download_count;
    check(&context);
}

fn list_late_partners(partners: &mut Partners, now: Instant) -> Vec<Principal> {
    let mut delays = partners.list_delays(now);
    delays.retain(|it| u128::from(it.1) > SLOW_COPY_DELAY.as_millis());
    Vec::from_iter(delays.into_iter().map(|it| it.0))
}

#[test]
fn slow_test_transfer_blames_the_partner_only_if_the_link_of_the_holder_has_room() {
    for (is_busy, download_count, expected) in [(false, 0, 1), (true, 0, 0), (false, 100, 0)] {
        run_with_holder(is_busy, download_count, |context| {
            let (mut partners, now) = (Partners::default(), Instant::now());
            let test = TestTransfer {
                partner: get_ingest(1),
                length: BODY_BYTES,
                body_length: BODY_BYTES,
                duration: Duration::from_secs(3),
                has_ended: true,
            };
            partners.record_test(context, test, now);
            assert_eq!(list_late_partners(&mut partners, now).len(), expected);
        });
    }
}

#[test]
fn partner_that_has_just_joined_is_slow_only_if_it_lags_far_more_than_another() {
    for (lag_s, expected) in [(1, 0), (5, 1)] {
        run_with_holder(true, 0, |context| {
            let (mut partners, now) = (Partners::default(), Instant::now());
            partners.record_lag(context, get_ingest(1), Duration::from_millis(450), now);
            partners.record_lag(context, get_ingest(2), Duration::from_secs(lag_s), now);
            assert_eq!(list_late_partners(&mut partners, now).len(), expected);
        });
    }
}

#[test]
fn holder_whose_uploads_wait_for_lagging_copies_uses_every_site() {
    for (is_busy, expected_count) in [(false, 1), (true, 3)] {
        run_with_holder(is_busy, 0, |context| {
            let (mut partners, now) = (Partners::default(), Instant::now());
            partners.record_lag(context, get_ingest(2), Duration::from_millis(300), now);
            let mut chosen = Vec::new();
            for _ in 0..6 {
                let count_copies = |node| chosen.iter().filter(|&&it| it == node).count();
                let partner = partners.choose_partner(context, (&[], &[]), count_copies, now);
                chosen.push(partner.unwrap());
            }
            assert_eq!(context.registry.count_sites(chosen), expected_count);
        });
    }
}
