//! Leases from more than one instance, and when she leaves one that has her streams and gives none.

use std::time::Duration;

use alibi_base::{Identity, PublicKey};
use alibi_protocol::Contacts;
use alibi_protocol::advice::{Answer, Cause, Refusal};
use alibi_protocol::service::{Request, Step};
use alibi_records::snapshot::{Entry, Kind};

use super::TIMINGS;
use super::sim::{ENDPOINT, SIBLING, Sim};
use crate::turn::Turn;
use crate::{Bureaus, Event};

/// She has a stream at the first of two instances. The other's answers are made up.
fn streaming() -> (Sim, [PublicKey; 2]) {
    let mut sim = Sim::new(1, |_| {});
    let hers = sim.bureau.listed[ENDPOINT].clone();
    let other = Entry { key: Identity::from_seed([77; 32]).public(), ..hers.clone() };
    sim.load(2, 5.0);
    let keys = [hers.key, other.key];
    sim.bureau.listed.push(other);
    sim.core.dialer.cache(Contacts::sample(sim.bureau.listed.iter(), 0));
    sim.core.list_bureaus();
    sim.core.streams.leaving(
        &Request::Stream { id: 1, step: Step::Open { host: "desk".into(), port: 1 } },
        hers.key,
        sim.now,
    );
    (sim, keys)
}

/// Tells her each answer in turn: who gave it, and whether it was a lease. Returns the instance in hand.
fn after(sim: &mut Sim, answers: &[(PublicKey, bool)]) -> PublicKey {
    let turn = &mut Turn::new(sim.now, &mut sim.shared);
    for &(from, is_lease) in answers {
        if is_lease { sim.core.lease_given(from, turn) } else { sim.core.lease_declined(from, turn) }
    }
    sim.core.ranked_bureaus(sim.now)[0]
}

#[test]
fn she_leaves_her_streams_only_for_an_instance_that_twice_in_a_row_had_the_directory_when_theirs_had_not() {
    let (mut sim, [hers, other]) = streaming();
    let [declines, gives, other_gives] = [(hers, false), (hers, true), (other, true)];
    assert_eq!(after(&mut sim, &[declines, other_gives, other_gives]), hers, "it was not asked again");
    assert_eq!(after(&mut sim, &[gives, declines, other_gives]), hers, "it gave one in between");
    assert_eq!(after(&mut sim, &[declines, other_gives]), other);
}

#[test]
fn a_renewal_on_an_old_read_does_not_show_that_her_instance_is_cut_off() {
    let (mut sim, [hers, other]) = streaming();
    // The read in hand is not this instance's, as when the other has given the last lease.
    sim.core.leases = alibi_prover::Leases::new(0);
    assert_eq!(after(&mut sim, &[(hers, false), (other, true), (hers, false), (other, true)]), hers);
    sim.load(2, 5.0);
    assert!(!sim.core.renewal.wants_read, "no new read was asked for");
}

/// The other's clock is far ahead, so by it any lease would be young for ever.
#[test]
fn a_lease_from_another_instance_counts_on_no_circuit_to_hers() {
    for (timing, is_cut_off) in TIMINGS.into_iter().flat_map(|timing| [(timing, false), (timing, true)]) {
        let mut sim = Sim::new(1, |profile| profile.timing = timing);
        sim.bureau.has_sibling = true;
        while sim.core.leases.snapshot().is_none() {
            sim.run(super::LINK);
        }
        sim.bureau.cut_off_since = is_cut_off.then(alibi_base::Stamp::default);
        let trip = sim.try_one();
        assert_eq!((trip.is_proved(), trip.sent.is_some()), (!is_cut_off, !is_cut_off), "{timing:?}");
    }
}

/// A volunteer is new to her as well, so her contacts take a round trip more than the refusal does.
#[test]
fn a_refusal_that_names_a_bureau_newer_than_her_contacts_waits_for_them_but_not_for_ever() {
    for is_listed in [true, false] {
        let mut sim = Sim::new(1, |profile| profile.bureaus = Bureaus::Any);
        let [mut bureau, volunteer] = [(ENDPOINT, 77), (0, 78)].map(|(like, seed)| Entry {
            key: Identity::from_seed([seed; 32]).public(),
            ..sim.bureau.listed[like].clone()
        });
        let Kind::Endpoint { name, surveyed, .. } = &mut bureau.kind else { unreachable!() };
        (*name, surveyed.centre) = ("madrid".into(), "40.42,-3.7".parse().unwrap());
        sim.bureau.listed.extend([volunteer].into_iter().chain(is_listed.then(|| bureau.clone())));
        sim.bureau.instead =
            Some(Answer::Refused(Refusal { bureaus: vec!["madrid".into()], ..Cause::NoWayAround.into() }));
        let (offer, has_turned) =
            (sim.offer(), |sim: &Sim| sim.core.progress.goal().is_some_and(|it| it.endpoint == bureau.key));
        for _ in 0..1_000 {
            if !has_turned(&sim) {
                sim.run(super::LINK);
            }
        }
        assert_eq!(
            (has_turned(&sim), sim.history().get(&offer).is_none_or(|trip| trip.refused.is_none())),
            (is_listed, is_listed)
        );
    }
}

#[test]
fn she_is_not_told_at_once_that_no_planner_answers_if_another_instance_may_reach_one() {
    for has_another in [false, true] {
        let mut sim = Sim::new(1, |_| {});
        let other = Entry { key: Identity::from_seed([77; 32]).public(), ..sim.bureau.listed[ENDPOINT].clone() };
        sim.bureau.listed.extend(has_another.then_some(other));
        sim.bureau.planner_down = true;
        sim.core.dialer.cache(Contacts::sample(sim.bureau.listed.iter(), 0));
        sim.core.list_bureaus();
        let offer = sim.offer();
        while sim.bureau.plans_asked == 0 {
            sim.run(super::LINK);
        }
        sim.run(10 * super::LINK);
        assert_eq!(sim.history().get(&offer).is_none_or(|trip| trip.refused.is_none()), has_another);
    }
}

#[test]
fn no_message_leaves_for_an_instance_with_thousands_of_services_that_lacks_its_own() {
    let mut sim = Sim::new(1, |_| {});
    sim.bureau.services = (0..2000).map(|number| format!("service-{number}")).collect();
    sim.run_s(1);
    let keys = sim.list_sibling();
    sim.run_beside(keys).services = (2000..4000).map(|number| format!("service-{number}")).collect();
    for (number, place) in [(7, ENDPOINT), (2007, ENDPOINT + 1), (8, ENDPOINT)] {
        sim.events.clear();
        sim.offer_request(Request::Message { service: format!("service-{number}"), body: Vec::new() });
        sim.run_s(1);
        let sent_to = |(_, it): &(_, Event)| if let Event::Sent { instance, .. } = it { Some(*instance) } else { None };
        assert_eq!(Vec::from_iter(sim.events.iter().filter_map(sent_to)), [sim.bureau.listed[place].key]);
    }
    let unlisted = sim.offer();
    sim.run_s(1);
    assert!(
        sim.events.iter().any(|(_, it)| matches!(it, Event::Replied { tag, .. } if *tag == unlisted)),
        "nobody says so"
    );
}

#[test]
fn only_the_first_of_several_commands_waits_for_her_usual_instance_while_it_is_dead_or_slow() {
    for seed in 0..16 {
        let mut sim = Sim::new(seed, |_| {});
        let keys = sim.list_sibling();
        sim.run_beside(keys);
        let command = |sim: &mut Sim| {
            let (began, contacts) = (sim.now, Contacts::sample(sim.bureau.listed.iter(), 0));
            sim.disk.insert(crate::Slot::Contacts, contacts.to_bytes());
            sim.restart();
            let earlier = sim.events.len();
            let trip = sim.try_one();
            assert!(trip.is_proved(), "seed {seed}: {trip:?}");
            let sent = |(at, it): &(_, Event)| {
                if let Event::Sent { instance, .. } = it { Some((*at, *instance)) } else { None }
            };
            let (at, instance) = sim.events[earlier..].iter().find_map(sent).unwrap();
            (alibi_base::Stamp::at_most_since(at, began), instance)
        };
        let (at_first, usual) = command(&mut sim);
        let node = if usual == sim.bureau.listed[ENDPOINT].key { ENDPOINT } else { SIBLING };
        match seed % 2 {
            0 => _ = sim.dead.insert(node),
            _ => sim.slow = Some((node, 400..=400)),
        }
        let [(waited, _), (next, _), (last, _)] = [(); 3].map(|()| command(&mut sim));
        assert!(next.max(last) < waited.min(2 * at_first), "seed {seed}: {at_first:?}, {waited:?}, {next:?}, {last:?}");
        (sim.dead, sim.slow) = Default::default();
        sim.run_s(300);
        assert_eq!(command(&mut sim).1, usual, "seed {seed}");
    }
}

/// As when an upload is resumed after its bureau has closed.
#[test]
fn once_she_keeps_to_a_bureau_that_she_does_not_know_no_payload_leaves_for_the_one_in_use() {
    for timing in TIMINGS {
        let mut sim = super::working_with(1, |profile| (profile.timing, profile.bureaus) = (timing, Bureaus::Any));
        sim.load(2, 20.0);
        sim.offer();
        sim.core.keep_to("lyon", sim.now, &mut sim.shared);
        let cells = sim.payload_cells.len();
        let refused = sim.try_one().refused;
        assert_eq!(sim.payload_cells.len(), cells);
        assert!(matches!(refused, Some(crate::Refusal::UnknownBureau { .. })), "{refused:?}");
        sim.core.keep_to("paris", sim.now, &mut sim.shared);
        assert!(sim.try_one().is_proved());
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_her_first_command_soon_leaves_her_usual_instance_once_that_is_slow() {
    for seed in 0..8 {
        let mut sim = Sim::new(seed, |_| {});
        let keys = sim.list_sibling();
        sim.run_beside(keys);
        let mut is_quick = |slow| {
            sim.disk.insert(crate::Slot::Contacts, Contacts::sample(sim.bureau.listed.iter(), 0).to_bytes());
            sim.slow = slow;
            sim.restart();
            let began = sim.now;
            sim.try_one().sent.is_some_and(|sent| sent.at < began + Duration::from_secs(2))
        };
        assert!(is_quick(None));
        // One of them is her usual one.
        assert!(is_quick(Some(([ENDPOINT, SIBLING][seed as usize % 2], 300..=300))), "a known issue");
    }
}
