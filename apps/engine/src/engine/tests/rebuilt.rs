//! Her only instance is gone for good, and another runs at an address that she was never told of.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use alibi_proof::Disc;
use alibi_protocol::advice::Cause;
use alibi_protocol::signpost;

use super::sim::{ENDPOINT, LANDMARK, RELAYS, SIBLING, Sim};
use super::working;

/// Returns the newest snapshot's sign for the new instance.
fn rebuild(sim: &mut Sim) -> Vec<u8> {
    let keys = sim.list_sibling_unannounced();
    sim.bureau.listed.remove(ENDPOINT);
    sim.fail_over(keys);
    sign(sim, sim.bureau.snapshot)
}

fn sign(sim: &Sim, snapshot: u64) -> Vec<u8> {
    let (head, anchors) = sim.bureau.head(snapshot);
    signpost::bureau_sign(head, None, &anchors, 0).unwrap()
}

/// Whether anything reaches the new instance while she tries to send.
fn dials_it(sim: &mut Sim) -> bool {
    let reached = Rc::new(Cell::new(false));
    let noted = reached.clone();
    sim.detour = Box::new(move |_, to, _| {
        noted.set(noted.get() || to == SIBLING);
        Some(Duration::ZERO)
    });
    sim.load(60, 1.0);
    reached.get()
}

#[test]
fn she_finds_it_through_volunteers_by_either_link_whether_or_not_she_has_ever_sent() {
    for seed in 0..24 {
        let (has_sent, restarts, by_tcp) = (seed % 3 > 0, seed % 3 > 1, seed % 2 > 0);
        let mut sim = Sim::new(seed, |_| {});
        if by_tcp {
            (sim.shared.has_tcp, sim.mtu) = (true, 0);
        }
        assert!(!has_sent || sim.try_one().is_proved());
        let sign = rebuild(&mut sim);
        sim.signs = (0..RELAYS).map(|relay| (relay, sign.clone())).collect();
        restarts.then(|| sim.restart());
        sim.try_one();
        assert!(sim.try_one().is_proved(), "seed {seed}");
        assert!(sim.shown_to.iter().all(|&node| node < RELAYS && node != LANDMARK), "seed {seed}");
    }
}

/// Her contacts put her only instance in China: it is there, or it had rebooted.
#[test]
fn she_dials_no_bureau_that_she_forbids_and_a_sign_names_one_that_she_does_not() {
    for seed in 0..8 {
        let (radius_m, cause) = match seed % 2 {
            0 => (1_000, Cause::EndpointInside(vec!["CN".parse().unwrap()])),
            _ => (9_000_000, Cause::UnsurveyedEndpoint),
        };
        let mut sim = Sim::new(seed, |profile| {
            Arc::make_mut(&mut profile.contacts).bureaus[0].place = Disc::new("39.9,116.4".parse().unwrap(), radius_m);
        });
        let by_tcp = seed % 4 > 1;
        if by_tcp {
            (sim.shared.has_tcp, sim.mtu) = (true, 0);
        }
        assert_eq!(sim.try_one().refused, Some(cause.into()), "seed {seed}");
        sim.detour =
            Box::new(|_, to, _| (to != ENDPOINT).then_some(Duration::ZERO).or_else(|| panic!("she dialled it")));
        sim.restart();
        sim.load(30, 1.0);

        sim.detour = Box::new(|_, _, _| Some(Duration::ZERO));
        let sign = if seed % 2 == 0 { rebuild(&mut sim) } else { sign(&sim, sim.bureau.snapshot) };
        sim.signs = (0..RELAYS).map(|relay| (relay, sign.clone())).collect();
        sim.restart();
        let trip = sim.try_one();
        assert!(trip.is_proved(), "seed {seed}: {:?}", trip.refused);
    }
}

#[test]
fn one_honest_volunteer_among_liars_is_enough() {
    for seed in 0..8 {
        let mut sim = working(seed);
        let (old, new) = (sign(&sim, sim.bureau.snapshot), rebuild(&mut sim));
        sim.signs = (0..RELAYS).map(|relay| (relay, [old.clone(), vec![1; 300]][relay % 2].clone())).collect();
        sim.signs.insert(seed as usize + 2, new);
        sim.load(30, 1.0);
        assert!(sim.try_one().is_proved(), "seed {seed}");
    }
}

#[test]
fn she_follows_no_sign_that_is_forged_or_older_than_a_snapshot_that_she_has_used() {
    for (is_forged, restarts) in [(false, false), (false, true), (true, false)] {
        let mut sim = working(1);
        let (used, true_sign) = (sim.bureau.snapshot, rebuild(&mut sim));
        sim.bureau.forges_heads = is_forged;
        let false_sign = sign(&sim, if is_forged { used + 1 } else { used - 1 });
        restarts.then(|| sim.restart());
        for (sign, is_followed) in [(false_sign, false), (true_sign, true)] {
            sim.signs = (0..RELAYS).map(|relay| (relay, sign.clone())).collect();
            assert_eq!(dials_it(&mut sim), is_followed, "forged: {is_forged}, restarted: {restarts}");
        }
    }
}

#[test]
fn two_volunteers_cannot_lead_a_newcomer_to_a_host_that_was_listed_long_ago() {
    for seed in 0..8 {
        let mut sim = Sim::new(seed, |_| {});
        let present = sign(&sim, sim.bureau.snapshot);
        rebuild(&mut sim);
        let old = sign(&sim, 1);
        sim.signs = [2, 3].map(|relay| (relay + seed as usize, old.clone())).into();
        assert!(!dials_it(&mut sim), "seed {seed}");
        (0..RELAYS).for_each(|relay| _ = sim.signs.entry(relay).or_insert(present.clone()));
        assert!(!dials_it(&mut sim), "seed {seed}");
    }
}

#[test]
fn no_number_of_volunteers_can_lead_a_newcomer_to_a_host_that_was_gone_before_her_invitation() {
    for liars in [3, RELAYS] {
        let mut sim = Sim::new(0, |_| {});
        let (invited_at, new) = (sim.bureau.snapshot, rebuild(&mut sim));
        for (sign, is_followed) in [(sign(&sim, 1), false), (sign(&sim, invited_at - 1), false), (new, true)] {
            sim.signs = (RELAYS - liars..RELAYS).map(|relay| (relay, sign.clone())).collect();
            assert_eq!(dials_it(&mut sim), is_followed);
        }
    }
}

#[test]
fn a_revoked_instance_that_still_answers_does_not_keep_her_from_the_new_one() {
    // In a few worlds, such as the last two, several of her calls open at the same moment.
    for seed in (0..12).chain([399, 837]) {
        let (has_sent, restarts, by_tcp) = (seed % 3 > 0, seed % 3 > 1, seed % 2 > 0);
        let mut sim = Sim::new(seed, |_| {});
        if by_tcp {
            (sim.shared.has_tcp, sim.mtu) = (true, 0);
        }
        assert!(!has_sent || sim.try_one().is_proved());
        let keys = sim.list_sibling_unannounced();
        let new = sim.run_beside(keys);
        new.listed.remove(ENDPOINT);
        let (head, anchors) = new.head(new.snapshot);
        sim.signs = (0..RELAYS).map(|relay| (relay, signpost::bureau_sign(head, None, &anchors, 0).unwrap())).collect();
        sim.bureau.listed.pop();
        (sim.bureau.snapshot, sim.bureau.cut_off_since) = (sim.bureau.snapshot - 1, Some(sim.now));
        if restarts {
            sim.restart();
        } else if has_sent {
            sim.run_s(40);
        }
        assert!(sim.try_one().is_proved(), "seed {seed}");
    }
}

#[test]
fn a_directory_that_is_down_has_her_call_few_volunteers() {
    let mut sim = working(1);
    let before = sim.shown_to.len();
    sim.bureau.cut_off_since = Some(sim.now);
    sim.load(300, 0.1);
    assert!(sim.shown_to.len() <= before + 3, "{:?}", sim.shown_to);
}
