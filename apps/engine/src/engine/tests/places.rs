//! Her town is only a hint, and her network may change at any moment.

use std::time::Duration;

use alibi_protocol::advice::{Answer, Cause, Outcome};

use super::history::Trip;
use super::sim::{LANDMARK, LINK, RELAYS, Sim, landmark, place};
use super::{RTT, TIMINGS, working_with};

#[test]
fn she_proves_with_a_wrong_town_or_none_and_no_context_holds_a_position() {
    for hint in [None, Some("40.71,-74.01"), Some("39.90,116.40")] {
        let sim = working_with(15, |profile| profile.hint = hint.map(|hint| place(hint).into()));
        assert!(sim.bureau.contexts.values().all(|context| context.position().is_none()));
    }
}

#[test]
fn from_inside_the_forbidden_country_nothing_is_sent_whatever_town_she_gives() {
    for timing in TIMINGS {
        let mut sim = Sim::new(41, |profile| profile.timing = timing);
        // Light takes this long from China's nearest border to her entries.
        sim.detour = Box::new(|from, to, _| Some(Duration::from_millis(23) * u32::from(from.max(to) > RELAYS)));
        assert!(sim.try_one().refused.is_some() && sim.payload_cells.is_empty());
    }
}

#[test]
fn she_carries_on_by_herself_when_her_address_changes_at_any_moment() {
    for (timing, links) in TIMINGS.into_iter().flat_map(|timing| (0..24).map(move |links| (timing, links))) {
        let mut sim = working_with(13, |profile| profile.timing = timing);
        let caught = sim.offer();
        sim.run(LINK * links + LINK / 2);
        sim.core.see_address(Some([10, 9, 9, 9].into()));
        let (offered, next) = (sim.now, sim.try_one());
        assert!(next.is_proved() && next.sent.unwrap().at.at_most_since(offered) < 10 * RTT, "{timing:?}, {links}");
        let trips = sim.history();
        assert!(trips[&trips[&caught].retry.unwrap_or(caught)].replied.is_some(), "{timing:?}, {links}");
    }
}

#[test]
fn confirming_ends_a_refusal_that_would_have_stood_for_minutes_and_costs_no_round_trip() {
    let mut sim = Sim::new(42, |_| {});
    sim.bureau.instead = Some(Answer::Refused(Cause::NoWayAround.into()));
    assert!(sim.try_one().refused.is_some());
    sim.bureau.instead = None;
    let asked = sim.bureau.plans_asked;
    for _ in 0..2 {
        sim.core.confirm(None, sim.now, &mut sim.shared);
        sim.load(1, 100.0);
    }
    sim.run_s(5);
    assert!(sim.history().values().skip(1).all(Trip::is_proved) && sim.bureau.plans_asked == asked + 2);
}

#[test]
fn a_later_stage_that_beats_light_carries_no_payload_and_is_reported() {
    let mut sim = Sim::new(62, |_| {});
    sim.bureau.listed[LANDMARK].kind = landmark("38.72,-9.14");
    (sim.bureau.planned, sim.bureau.routes) = (sim.bureau.listed[..RELAYS].to_vec(), vec![vec![0, LANDMARK as u8, 2]]);
    assert!(sim.try_one().refused == Some(Cause::ProbesFail.into()) && sim.payload_cells.is_empty());
    let outcomes = Vec::from_iter(sim.bureau.feedback.iter().map(|feedback| feedback.outcome));
    assert!(!outcomes.is_empty() && outcomes.iter().all(|it| *it == Outcome::TooFast { stage: 1 }), "{outcomes:?}");
}
