//! No packet of hers goes to one of the cooperative's hosts, whatever she is told.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::codec;
use alibi_protocol::{Contacts, MixedContacts};
use alibi_records::snapshot::Kind;

use super::history::Trip;
use super::sim::{ENDPOINT, LANDMARK, RELAYS, Sim, address, place};
use crate::Refusal;
use crate::slot::Slot;

type Lie<'a> = &'a dyn Fn(&mut Sim);

fn saw_volunteers_only(sim: &Sim) -> bool {
    sim.shown_to.iter().all(|&node| node != LANDMARK && node < RELAYS)
}

#[test]
fn she_starts_within_seconds_from_the_one_volunteer_that_is_left() {
    for seed in 0..RELAYS as u64 {
        let mut sim = Sim::new(seed, |_| {});
        let left = seed as usize / 3 * 3;
        sim.dead = (0..RELAYS).filter(|&relay| relay != left && relay != LANDMARK).collect();
        sim.run(Duration::from_millis(1_300));
        assert!(sim.core.leases.snapshot().is_some() && saw_volunteers_only(&sim), "seed {seed}");
    }
}

#[test]
fn with_every_volunteer_gone_she_is_told_so_and_no_landmark_is_tried() {
    let mut sim = Sim::new(1, |_| {});
    sim.dead = (0..RELAYS).filter(|&relay| relay != LANDMARK).collect();
    assert_eq!(sim.try_one().refused, Some(Refusal::NoRelayAnswers));
    sim.run_s(600);
    assert!(saw_volunteers_only(&sim));
    sim.dead.clear();
    sim.run_s(15);
    assert!(sim.try_one().is_proved());
}

#[test]
fn in_a_network_too_slow_for_circuits_she_sends_little_and_is_back_soon_after() {
    let mut sim = Sim::new(1, |_| {});
    sim.queue = Duration::from_secs(1);
    sim.run_s(10);
    let before = sim.packet_count;
    sim.run_s(120);
    assert!(sim.packet_count - before < 4 * 120, "{} packets", sim.packet_count - before);
    sim.queue = Duration::ZERO;
    sim.run_s(5);
    assert!(sim.core.leases.snapshot().is_some());
}

#[test]
fn contacts_of_an_earlier_release_are_sent_nothing_until_a_volunteer_is_known() {
    for seed in 0..8 {
        let mut sim = Sim::new(seed, |_| {});
        let (found, Contacts { volunteers, landmarks, bureaus, .. }) =
            (sim.profile.contacts.clone(), (*sim.profile.contacts).clone());
        let mixed = MixedContacts { relays: [landmarks, volunteers[..seed as usize].to_vec()].concat(), bureaus };
        sim.disk.insert(Slot::MixedContacts, codec::encode(&mixed));
        sim.profile.contacts = Arc::new(mixed.into());
        sim.restart();
        assert!(sim.try_one().refused == Some(Refusal::NoVolunteerKnown) && sim.shown_to.is_empty());
        sim.profile.contacts = found;
        sim.restart();
        assert!(sim.try_one().is_proved() && saw_volunteers_only(&sim));
    }
}

#[test]
fn no_plan_or_list_of_scouts_leads_her_to_the_cooperative() {
    let landmark_as_entry = |sim: &mut Sim| sim.bureau.routes = vec![vec![LANDMARK as u8, 0, 2]];
    let ping_them_all = |sim: &mut Sim| {
        sim.bureau.instead =
            Some(alibi_protocol::advice::Answer::Scout(sim.bureau.listed.iter().map(|it| it.peer()).collect()))
    };
    let call_them_volunteers = |sim: &mut Sim| {
        let mut claimed = sim.bureau.listed.clone();
        claimed.iter_mut().for_each(|entry| entry.kind = Kind::Volunteer { claimed: place("50.9,7.0"), ipv6: None });
        (sim.bureau.planned, sim.bureau.claimed) = (claimed.clone(), Some(claimed));
    };
    let change_an_address = |sim: &mut Sim| {
        let mut claimed = sim.bureau.listed.clone();
        claimed[0].address = claimed[LANDMARK].address;
        (sim.bureau.routes, sim.bureau.claimed) = (vec![vec![0, 4, 2]], Some(claimed));
    };
    let lies: [&[Lie]; 5] = [
        &[&landmark_as_entry],
        &[&ping_them_all],
        &[&landmark_as_entry, &call_them_volunteers],
        &[&ping_them_all, &call_them_volunteers],
        &[&change_an_address],
    ];
    for (case, lies) in lies.into_iter().enumerate() {
        let mut sim = Sim::new(1, |_| {});
        lies.iter().for_each(|lie| lie(&mut sim));
        sim.offer();
        sim.run_s(1);
        assert!(sim.core.leases.snapshot().is_some() && saw_volunteers_only(&sim), "case {case}");
    }
}

#[test]
fn she_is_back_within_seconds_of_a_bureau_that_was_long_gone() {
    for seed in 0..20 {
        let mut sim = super::working(seed);
        sim.dead.insert(ENDPOINT);
        sim.load(30, 1.0);
        let (before, down_s) = (sim.packet_count, 60 + seed);
        sim.load(down_s, 1.0);
        let packets_per_s = (sim.packet_count - before) / down_s;
        sim.dead.clear();
        sim.restart_endpoint();
        let back = sim.now;
        sim.load(40, 2.0);
        let proved = sim.history().into_values().filter(Trip::is_proved).map(|trip| trip.sent.unwrap().at);
        let took = proved.filter(|at| *at > back).min().unwrap().at_most_since(back);
        assert!(took < Duration::from_secs(4) && packets_per_s <= 5, "seed {seed}: {took:?} {packets_per_s}");
    }
}

#[test]
fn no_list_of_contacts_leads_her_to_the_cooperative() {
    let mut sim = Sim::new(1, |_| {});
    let mut named = sim.bureau.listed.clone();
    named[LANDMARK].kind = Kind::Volunteer { claimed: place("50.9,7.0"), ipv6: None };
    sim.bureau.named = Some(named);
    assert!(sim.try_one().is_proved());
    sim.run_s(60);
    assert!(!sim.shown_to.contains(&LANDMARK));

    sim.dead = (0..RELAYS).filter(|&relay| relay != LANDMARK).collect();
    sim.restart();
    sim.try_one();
    assert!(!sim.shown_to.contains(&LANDMARK));
}

#[test]
fn a_circuit_that_is_lost_just_before_she_gives_up_is_no_reason_to_ask_a_landmark() {
    for lost_ms in (4_000..10_000).step_by(100) {
        for is_bureau in [false, true] {
            let mut sim = Sim::new(lost_ms, |_| {});
            sim.bureau.log_down = true;
            let tag = sim.offer();
            sim.run(Duration::from_millis(lost_ms));
            let entries = Vec::from_iter(sim.core.circuits.iter().map(|circuit| circuit.relays[0]));
            let is_lost = |&node: &usize| {
                if is_bureau { node == ENDPOINT } else { entries.contains(&sim.bureau.listed[node].key) }
            };
            sim.dead = (0..=ENDPOINT).filter(is_lost).collect();
            sim.run_s(7);
            let cause = sim.history()[&tag].refused.clone().unwrap();
            let is_false = cause == Refusal::NoRelayAnswers || cause == Refusal::BureauSilent && !is_bureau;
            assert!(!is_false, "{cause:?} for a loss of {:?} at {lost_ms} ms", sim.dead);
        }
    }
}

fn with_volunteers_in_a_forbidden_country(seed: u64, count: usize, start_anywhere: bool) -> Sim {
    Sim::new(seed, |profile| {
        let volunteers = Arc::make_mut(&mut profile.contacts).volunteers.iter_mut();
        let abroad = volunteers.filter(|(relay, _)| (0..count).any(|node| address(node) == relay.address));
        abroad.for_each(|(_, claimed)| *claimed = place("39.9,116.4"));
        profile.start_anywhere = start_anywhere;
    })
}

#[test]
fn no_silence_makes_her_call_a_relay_in_a_forbidden_country() {
    for seed in 0..4 {
        let mut sim = with_volunteers_in_a_forbidden_country(seed, 6, false);
        sim.dead = (if seed % 2 == 0 { ENDPOINT } else { 6 }..=ENDPOINT).collect();
        assert!(sim.try_one().refused.is_some());
        sim.run_s(120);
        assert!(!sim.shown_to.is_empty() && sim.shown_to.iter().all(|&node| node >= 6), "{:?}", sim.shown_to);
    }
}

#[test]
fn with_no_other_relay_she_starts_in_a_forbidden_country_only_if_she_agrees() {
    let mut sim = with_volunteers_in_a_forbidden_country(1, RELAYS, false);
    assert!(sim.try_one().refused == Some(Refusal::OnlyForbiddenRelays) && sim.shown_to.is_empty());
    assert!(with_volunteers_in_a_forbidden_country(1, RELAYS, true).try_one().is_proved());
}

#[test]
fn a_link_that_was_slow_before_it_went_away_is_told_as_gone() {
    let mut sim = Sim::new(1, |_| {});
    sim.queue = Duration::from_secs(1);
    assert_eq!(sim.try_one().refused, Some(Refusal::RelaysAnswerLate));
    sim.dead = (0..RELAYS).collect();
    sim.run_s(40);
    assert_eq!(sim.try_one().refused, Some(Refusal::NoRelayAnswers));
}

#[test]
fn her_first_circuit_has_no_two_relays_of_one_operator() {
    for seed in 0..20 {
        let mut sim = Sim::new(seed, |_| {});
        let mut listed = sim.bureau.listed.clone();
        let operator = listed[2].operator;
        listed[2..RELAYS].iter_mut().for_each(|relay| relay.operator = operator);
        sim.profile.contacts = Contacts::from_bytes(&Contacts::sample(listed.iter(), seed).to_bytes()).unwrap().into();
        sim.restart();
        sim.run(Duration::from_millis(5));
        let is_his = |key: &&_| listed[2..RELAYS].iter().any(|relay| relay.key == **key);
        let most = sim.core.circuits.iter().map(|circuit| circuit.relays.iter().filter(is_his).count()).max();
        assert_eq!(most, Some(1), "seed {seed}");
    }
}

#[test]
fn her_consent_does_not_count_while_she_knows_a_relay_elsewhere_whatever_is_silent() {
    for (has_sent, silent) in
        [false, true].into_iter().flat_map(|it| [(it, ENDPOINT..ENDPOINT + 1), (it, 0..RELAYS), (it, 6..RELAYS)])
    {
        let mut sim = with_volunteers_in_a_forbidden_country(1, 6, true);
        let abroad = sim.bureau.listed[..6].iter_mut().filter(|relay| !relay.is_anchor());
        abroad.for_each(|relay| relay.kind = Kind::Volunteer { claimed: place("39.9,116.4"), ipv6: None });
        sim.bureau.planned = sim.bureau.listed[..RELAYS].to_vec();
        sim.bureau.routes.retain(|route| route.iter().all(|&relay| relay >= 6));
        assert!(!has_sent || sim.try_one().is_proved());
        sim.dead = silent.clone().collect();
        sim.load(30, 1.0);
        sim.dead.clear();
        sim.run_s(30);
        assert!(sim.try_one().is_proved());
        assert!(sim.shown_to.iter().all(|&node| node >= 6), "{silent:?}: {:?}", sim.shown_to);
    }
}

#[test]
fn fetched_contacts_are_stored_with_their_operators_and_unlike_any_earlier_list() {
    let mut sim = super::working(1);
    let earlier = sim.disk[&Slot::Contacts].clone();
    sim.restart();
    assert!(sim.try_one().is_proved() && sim.disk[&Slot::Contacts] != earlier);
    let stored = Contacts::from_bytes(&sim.disk[&Slot::Contacts]).unwrap();
    assert_eq!(stored.operators.len(), RELAYS - 1);
}
