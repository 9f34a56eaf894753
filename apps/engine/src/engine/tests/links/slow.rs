//! Uploads over links that are slow, or that turn so.

use super::*;
use crate::congestion::path::SLOW_LINK;

/// One cell takes her link for about as long as she has to spare, or for longer.
#[test]
fn under_echo_a_slow_link_with_little_slack_carries_half_its_rate_and_spoils_little() {
    for (mbit, slack_ms, least_share) in [(0.5, 20.0, 0.55), (0.6, 9.0, 0.55), (1.0, 12.0, 0.45), (2.0, 6.0, 0.5)] {
        let (share, unproved) = upload_for(60, Case { timing: Timing::Echo, slack_ms, ..link(mbit) });
        assert!(share > least_share && unproved < 0.05, "{mbit} Mbit/s: {share} {unproved}");
    }
}

/// A cell takes 16 ms, and she has 9 to spare.
#[test]
fn under_echo_a_file_crosses_a_link_whose_one_cell_outlasts_the_slack() {
    for seed in 0..3 {
        let case = Case { timing: Timing::Echo, seed, are_pieces: true, downlink_times: 8, ..link(0.6) };
        let Outcome { sent_bytes, unproved_bytes, .. } =
            Bulk::by_landmarks(case, Duration::from_millis(19)).run(Duration::from_secs(60));
        assert!(sent_bytes > 1_500_000 && unproved_bytes < sent_bytes / 20, "{sent_bytes} {unproved_bytes}");
    }
}

/// For 20 s after her link has fallen to an eighth: the Proved share of the most that TCP could have, and the Unproved bytes.
fn after_a_fall(timing: Timing, seed: u64, are_pieces: bool) -> (f64, usize) {
    let case = Case { timing, seed, slack_ms: 25.0, are_pieces, downlink_times: 16, ..link(20.0) };
    let mut bulk = Bulk::by_landmarks_with(case);
    bulk.run(Duration::from_secs(3));
    bulk.sim.bottleneck = Some(Bottleneck::new(link(2.5).limits, 1));
    let Outcome { sent_bytes, unproved_bytes, .. } = bulk.run(Duration::from_secs(20));
    ((sent_bytes - unproved_bytes) as f64 * 8e-6 / 20.0 / (TCP_SHARE * 2.5), unproved_bytes)
}

#[test]
fn an_upload_soon_follows_a_link_that_falls_to_an_eighth() {
    for (timing, seed) in TIMINGS.into_iter().flat_map(|timing| (0..3).map(move |seed| (timing, seed))) {
        let (share, unproved_bytes) = after_a_fall(timing, seed, true);
        assert!(share > 0.45 && unproved_bytes < 800_000, "{timing:?}, seed {seed}: {share} {unproved_bytes}");
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_connection_soon_follows_a_link_that_falls_to_an_eighth() {
    for (timing, seed) in TIMINGS.into_iter().flat_map(|timing| (0..3).map(move |seed| (timing, seed))) {
        assert!(after_a_fall(timing, seed, false).0 > 0.45, "a known issue");
    }
}

/// At the first rate it looks like a slow link, and a fifth of its pieces are spoiled at any rate.
#[test]
fn a_jittery_link_does_not_pass_for_a_slow_one() {
    for seed in 0..12 {
        let mobile = Case { timing: Timing::Echo, loss: 0.01, jitter_ms: 4.0, keeps_order: true, ..link(15.0) };
        let case = Case { seed, slack_ms: 18.0, are_pieces: true, ..mobile }.within(|it| it.stalls_per_s = 1.5);
        let mut bulk = Bulk::by_landmarks_with(case);
        bulk.sim.downlink_times = 3;
        let has_risen = (0..80).any(|_| bulk.run(Duration::from_millis(100)).paced / 100.0 > 3.0 * SLOW_LINK);
        assert!(has_risen, "seed {seed}: {:?}", bulk.flow);
    }
}
