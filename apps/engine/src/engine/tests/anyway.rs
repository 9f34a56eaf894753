//! Waiving what cannot be proved, by her choice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alibi_proof::{Policy, Reason, Verdict, Waiver};
use alibi_records::receipts::ItemTag;

use super::sim::{CLIENT, Sim};
use crate::{Consent, Event, Profile, Refusal};

fn policy(never: &str) -> Policy {
    Policy::new(never.split_whitespace().map(|code| code.parse().unwrap()), false)
}

fn waiver(never: &str) -> Waiver {
    Waiver::of_all(&policy(never))
}

/// The rig's relays are in Germany, and its circuits are quick enough to prove China, though not Poland.
fn start(never: &str, needs_waived: Waiver, adjust: impl FnOnce(&mut Profile)) -> Sim {
    let mut sim = Sim::new(1, |profile| {
        (profile.policy, profile.anyway) = (policy(never), Consent::Regions);
        adjust(profile);
    });
    sim.bureau.needs_waived = needs_waived;
    sim
}

/// What each context that the log has seen asks to prove, and waives.
fn signed(sim: &Sim) -> BTreeSet<[String; 2]> {
    let contexts = sim.bureau.contexts.values();
    contexts.map(|it| [Waiver::of_all(&it.policy).to_string(), it.session.waived.to_string()]).collect()
}

#[test]
fn she_waives_what_the_planner_names_and_proves_the_rest() {
    let mut sim = start("AU CN GB", waiver("GB"), |_| {});
    assert!(sim.try_one().is_proved());
    assert_eq!(signed(&sim), [["AU, CN", "GB"].map(String::from)].into());
    assert!(sim.events.iter().any(|(_, it)| matches!(it, Event::Sent { waived, .. } if *waived == waiver("GB"))));
}

#[test]
fn nothing_is_waived_without_her_consent_or_behind_an_items_tag_and_never_twice_needs_its_own() {
    let twice = Waiver { never_twice: true, ..Waiver::default() };
    type Adjust = fn(&mut Profile);
    let cases: [(Waiver, Adjust); 3] = [
        (waiver("GB"), |profile| profile.anyway = Consent::None),
        (waiver("GB"), |profile| profile.item = Some(ItemTag([1; 16]))),
        (twice, |profile| profile.policy.never_twice = true),
    ];
    for (needed, adjust) in cases {
        let mut sim = start("CN GB", needed.clone(), adjust);
        assert!(sim.try_one().sent.is_none() && sim.payload_cells.is_empty());
        let names_it = |cause: &Refusal| matches!(cause, Refusal::Plan(it) if it.waiver.as_ref() == Some(&needed));
        assert!(sim.events.iter().any(|(_, it)| matches!(it, Event::Refused { cause, .. } if names_it(cause))));
    }
}

#[test]
fn her_probes_say_what_to_waive_if_the_planner_is_too_hopeful() {
    let mut sim = start("CN PL", Waiver::default(), |_| {});
    assert!(sim.try_one().is_proved());
    assert!(signed(&sim).contains(&["CN", "PL"].map(String::from)));
}

#[test]
fn her_first_message_outwaits_the_finding_of_a_waiver_on_a_slow_link() {
    let mut sim = start("AU CN", Waiver::default(), |_| {});
    slow_her_link(&mut sim);
    let tag = sim.offer();
    sim.run_s(60);
    assert_eq!(sim.history()[&tag].verdict(), Some(Verdict::Unproved(Reason::SentAnyway)));
    assert!(!sim.events.iter().any(|(_, it)| matches!(it, Event::Blocked(_))));
}

#[test]
fn no_payload_passes_a_relay_in_a_waived_country_whatever_the_planner_says() {
    let mut sim = start("CN DE", waiver("DE"), |_| {});
    assert!(sim.try_one().sent.is_none() && sim.payload_cells.is_empty());
}

#[test]
fn a_waiver_that_grows_begins_another_session_and_a_new_policy_starts_from_none() {
    let mut sim = start("CN GB", Waiver::default(), |profile| profile.policy = policy("CN"));
    let mut sessions = vec![sim.try_one()];
    for (never, needed) in [("CN GB", "GB"), ("AU CN", "")] {
        sim.bureau.needs_waived = waiver(needed);
        sim.core.set_policy(policy(never), sim.now, &mut sim.shared);
        sessions.push(sim.try_one());
    }
    assert!(sessions.iter().all(|trip| trip.is_proved()));
    assert_eq!(signed(&sim), [["CN", ""], ["CN", "GB"], ["AU, CN", ""]].map(|it| it.map(String::from)).into());
    assert_eq!(Vec::from_iter(sim.bureau.counts.values().copied()), [1, 1]);
}

#[test]
fn by_tcp_whose_resends_go_unseen_she_can_only_send_anyway_until_udp_is_back() {
    let behind_a_proxy = |anyway| {
        let mut sim =
            start("AU CN", Waiver::default(), |profile| (profile.anyway, profile.max_unproved) = (anyway, None));
        (sim.shared.has_tcp, sim.shared.counts_resends, sim.mtu) = (true, false, 0);
        sim.restart();
        sim.load(20, 2.0);
        sim.run_s(15);
        sim
    };
    let unasked = behind_a_proxy(Consent::None);
    let names_all = |cause: &Refusal| matches!(cause, Refusal::Plan(it) if it.waiver == Some(waiver("AU CN")));
    assert!(unasked.payload_cells.is_empty());
    assert!(unasked.events.iter().any(|(_, it)| matches!(it, Event::Refused { cause, .. } if names_all(cause))));

    let mut sim = behind_a_proxy(Consent::Regions);
    let verdicts = Vec::from_iter(sim.history().values().map(|trip| trip.verdict()));
    assert!(verdicts.len() > 20 && verdicts.iter().all(|it| *it == Some(Verdict::Unproved(Reason::SentAnyway))));
    sim.mtu = usize::MAX;
    sim.load(120, 2.0);
    assert!(sim.try_one().is_proved() && signed(&sim).contains(&["AU, CN", ""].map(String::from)));
}

/// The most of ten round trips that one circuit carried, with nothing left to prove.
fn most_on_a_circuit(max_unproved: Option<u32>) -> u32 {
    let mut sim = start("CN", waiver("CN"), |profile| profile.max_unproved = max_unproved);
    let mut counts = BTreeMap::<_, u32>::new();
    for trip in (0..10).map(|_| sim.try_one()).filter(|trip| trip.sent.is_some()) {
        assert!(trip.replied.is_some() && trip.verdict() == Some(Verdict::Unproved(Reason::SentAnyway)), "{trip:?}");
        *counts.entry(trip.circuit()).or_default() += 1;
    }
    counts.into_values().max().unwrap()
}

#[test]
fn what_she_sends_anyway_is_never_proved_and_only_her_own_count_stops_its_circuit() {
    assert_eq!([None, Some(0), Some(2)].map(most_on_a_circuit), [10, 1, 3]);
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_busy_client_gives_up_a_waiver_that_she_no_longer_needs() {
    let mut sim = start("CN GB", waiver("GB"), |_| {});
    sim.load(5, 1.0);
    sim.bureau.needs_waived = Waiver::default();
    sim.load(300, 1.0);
    assert!(signed(&sim).contains(&["CN", "GB"].map(String::from)));
    assert!(signed(&sim).contains(&["CN, GB", ""].map(String::from)), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_her_own_count_does_not_slow_what_has_nothing_left_to_prove() {
    let [freely, counted] = [None, Some(3)].map(|max_unproved| {
        let mut sim = start("CN", waiver("CN"), |profile| profile.max_unproved = max_unproved);
        sim.load(5, 400.0);
        sim.events.iter().filter(|(_, it)| matches!(it, Event::Replied { .. })).count()
    });
    assert!(10 * counted > 9 * freely, "a known issue: {counted} of {freely}");
}

/// Has her link add 300 ms from now on.
fn slow_her_link(sim: &mut Sim) {
    sim.detour = Box::new(|from, _, _| Some(Duration::from_millis(if from == CLIENT { 300 } else { 0 })));
}

#[test]
fn nothing_is_waived_for_an_outage_and_she_goes_on_once_it_is_over() {
    use alibi_protocol::advice::{self, Answer, Cause};
    let mut sim = start("AU CN", Waiver::default(), |_| {});
    sim.bureau.instead = Some(Answer::Refused(advice::Refusal::from(Cause::NoWayAround).for_outage()));
    assert_eq!(sim.try_one().refused, Some(Refusal::AnchorDown));
    sim.bureau.instead = None;
    sim.run_s(30);
    assert!(sim.try_one().is_proved() && signed(&sim) == [["AU, CN", ""].map(String::from)].into());
}

#[test]
fn whoever_slows_a_client_that_has_proved_makes_it_waive_no_more_until_she_confirms_a_move() {
    let mut sim = start("AU CN GB", waiver("GB"), |_| {});
    assert!(sim.try_one().is_proved());
    slow_her_link(&mut sim);
    sim.bureau.needs_waived = waiver("AU CN GB");
    sim.load(120, 1.0);
    // Nor does a rest make it forget.
    sim.run_s(300);
    sim.load(60, 1.0);
    assert_eq!(signed(&sim), [["AU, CN", "GB"].map(String::from)].into());
    assert!(matches!(sim.try_one().refused, Some(Refusal::WaivesNoMore(_))));
    sim.core.confirm(sim.profile.hint.map(|it| *it), sim.now, &mut sim.shared);
    sim.load(60, 1.0);
    assert!(signed(&sim).contains(&["", "AU, CN, GB"].map(String::from)), "{:?}", signed(&sim));
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_whoever_slows_her_link_before_she_has_proved_makes_her_waive_nothing() {
    let mut sim = start("AU CN", Waiver::default(), |_| {});
    slow_her_link(&mut sim);
    sim.load(60, 1.0);
    assert!(signed(&sim).iter().all(|[_, waived]| waived.is_empty()), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_her_next_command_on_a_slow_link_does_not_seek_the_same_waiver_again() {
    let mut sim = start("AU CN", Waiver::default(), |_| {});
    slow_her_link(&mut sim);
    let [first, next] = [(); 2].map(|()| {
        let (began, tag) = (sim.now, sim.offer());
        sim.run_s(60);
        let waited = sim.history()[&tag].sent.unwrap().at.at_least_since(began);
        sim.restart();
        waited
    });
    assert!(next < first / 2, "a known issue: {first:?}, and then {next:?}");
}
