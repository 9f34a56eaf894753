//! Terms that become stricter while a client runs.

use std::time::Duration;

use alibi_proof::{Disc, Policy, Timing};
use alibi_records::receipts::Basis;
use alibi_records::snapshot::Kind;

use super::bureau::other_key;
use super::sim::{Sim, place};
use super::{working, working_with};
use crate::{Profile, Refusal};

fn amend(sim: &mut Sim, change: impl FnOnce(&mut Profile)) {
    let mut profile = sim.profile.clone();
    change(&mut profile);
    sim.core.amend(profile, sim.now, &mut sim.shared);
}

fn never(codes: [&str; 2]) -> Policy {
    Policy::new(codes.map(|code| code.parse().unwrap()), false)
}

#[test]
fn the_next_round_trip_after_a_change_of_timing_rests_on_the_new_one() {
    let mut sim = working(1);
    sim.bureau.contexts.clear();
    amend(&mut sim, |it| it.timing = Timing::Echo);
    assert!(sim.try_one().is_proved());
    assert!(sim.bureau.contexts.values().all(|it| matches!(it.basis, Basis::Stages { timing: Timing::Echo, .. })));
}

#[test]
fn no_packet_goes_to_a_relay_in_a_country_that_she_has_added_even_if_no_other_is_left() {
    let changes: [fn(&mut Profile); 2] =
        [|it| it.policy = never(["CN", "DE"]), |it| it.bounds = Some(never(["CN", "DE"]))];
    for change in changes {
        let mut sim = working(1);
        amend(&mut sim, change);
        // Its circuits are told to close.
        sim.run_s(1);
        sim.shown_to.clear();
        assert_eq!(sim.try_one().refused, Some(Refusal::OnlyForbiddenRelays));
        sim.run_s(60);
        assert!(sim.shown_to.is_empty());
    }
}

#[test]
fn her_bounds_keep_payload_from_any_relay_that_may_be_inside_them() {
    let about_cologne = Disc::new(place("50.9,7.0"), 150_000);
    for (kind, is_taken) in [
        (Kind::Volunteer { claimed: place("50.9,7.0"), ipv6: None }, true),
        (Kind::Volunteer { claimed: place("49.6,6.1"), ipv6: None }, false),
        (Kind::Landmark { surveyed: about_cologne, steady: true, root: None }, false),
    ] {
        let mut sim = Sim::new(1, |it| it.bounds = Some(never(["CN", "LU"])));
        sim.bureau.listed[4].kind = kind;
        (sim.bureau.planned[4], sim.bureau.routes) = (sim.bureau.listed[4].clone(), vec![vec![0, 4, 2]]);
        assert_eq!(sim.try_one().sent.is_some(), is_taken);
        assert!(sim.bureau.contexts.values().all(|it| it.policy == sim.profile.policy));
    }
}

#[test]
fn contacts_name_no_landmark_by_a_centre_that_it_may_be_far_from() {
    let mut listed = Sim::new(1, |_| {}).bureau.listed;
    listed[4].kind = super::landmark("48.7,6.2");
    assert!(listed[super::LANDMARK].disc().radius_m > 1_000_000);
    assert_eq!(alibi_protocol::Contacts::sample(listed.iter(), 0).landmarks, [(listed[4].peer(), listed[4].place())]);
}

#[test]
fn lower_counts_stop_what_has_passed_them_already() {
    let with_one_unproved = || {
        let mut sim = working_with(1, |it| it.max_unproved = None);
        sim.diversion = Duration::from_millis(60);
        let late = sim.try_one();
        assert!(!late.is_proved());
        sim.diversion = Duration::ZERO;
        (sim, late.circuit())
    };
    let (mut sim, late) = with_one_unproved();
    assert_eq!(sim.try_one().circuit(), late);
    amend(&mut sim, |it| it.max_unproved = Some(0));
    assert!(sim.try_one().circuit().is_some_and(|next| Some(next) != late));
    let (mut sim, _) = with_one_unproved();
    amend(&mut sim, |it| it.stop_after = Some(1));
    assert!(matches!(sim.try_one().refused, Some(Refusal::Stopped { unproved: 1, .. })));
}

#[test]
fn a_lease_in_hand_serves_no_more_once_its_key_is_retired() {
    let mut sim = working(1);
    sim.shared.take_keys(vec![other_key().public()].into());
    sim.core.keys_changed();
    assert_eq!(sim.try_one().refused, Some(Refusal::UnknownSigner));
    sim.bureau.forges_heads = true;
    sim.run_s(10);
    assert!(sim.try_one().is_proved());
}
