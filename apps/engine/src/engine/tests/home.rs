//! What a client owes to her home: its other commands, its disk, and the plans that it keeps.

use alibi_base::{Peer, PublicKey, codec};
use alibi_proof::Disc;
use alibi_protocol::Contacts;
use alibi_protocol::service::{Exchange, Request, Step};

use super::*;
use crate::{Offer, Slot};

#[test]
fn no_payload_leaves_under_an_older_snapshot_than_another_command_has_used() {
    let mut sim = working(50);
    let hear = |sim: &mut Sim, number: u64| {
        sim.disk.insert(Slot::Snapshot, codec::encode(&number));
        sim.core.snapshot_used(number);
    };
    sim.bureau.snapshot = 11;
    hear(&mut sim, 11);
    let (offered, sent) = (sim.now, sim.try_one().sent.unwrap());
    assert!(sent.snapshot == 11 && sent.at.at_most_since(offered) < 2 * RTT);
    hear(&mut sim, 12);
    assert_eq!(sim.try_one().refused, Some(Refusal::Rewound { used: 12, offered: 11 }));
}

#[test]
fn a_home_that_cannot_be_written_sends_nothing_under_a_snapshot_that_it_has_stored() {
    let mut sim = working(52);
    sim.disk_works = false;
    sim.restart();
    assert_eq!(sim.try_one().refused, Some(Refusal::Storage));
    sim.disk_works = true;
    assert!(sim.try_one().is_proved());
}

#[test]
fn a_home_that_could_not_keep_a_closing_count_opens_no_session() {
    let mut sim = working(52);
    sim.disk_works = false;
    sim.restart();
    let openings = sim.bureau.openings.len();
    assert_eq!((sim.try_one().refused, sim.bureau.openings.len()), (Some(Refusal::Storage), openings));
}

#[test]
fn a_relay_that_was_dropped_since_her_plan_was_kept_is_not_used_again() {
    for (seed, planner_down) in (53..61).zip([false, true].into_iter().cycle()) {
        let mut sim = working(seed);
        let banned = sim.history()[&1].sent.unwrap().relays[0];
        let node = banned as u8;
        sim.bureau.listed.remove(node.into());
        sim.bureau.planned[usize::from(node)] = sim.bureau.planned[usize::from((node + 3) % RELAYS as u8)].clone();
        (sim.bureau.snapshot, sim.bureau.planner_down) = (11, planner_down);
        sim.restart();
        let trip = sim.try_one();
        assert!(trip.is_proved() && !trip.sent.unwrap().relays.contains(&banned), "seed {seed}");
    }
}

#[test]
fn a_relay_that_only_her_invitation_names_is_dialled_only_once_the_others_are_gone() {
    for seed in 0..10 {
        let mut sim = Sim::new(seed, |_| {});
        let later = Contacts::sample(sim.bureau.listed[6..].iter(), seed);
        sim.disk.insert(Slot::Contacts, codec::encode(&later));
        // With no planner, only bootstrap circuits are built.
        (sim.bureau.planner_down, sim.dead) = (true, (6..RELAYS - 1).collect());
        sim.restart();
        sim.run_s(5);
        assert!(sim.core.leases.snapshot().is_some() && sim.shown_to.first() >= Some(&6), "seed {seed}");
        sim.dead.insert(RELAYS - 1);
        sim.restart();
        sim.run_s(5);
        assert!(sim.core.leases.snapshot().is_some(), "seed {seed}");
    }
}

#[test]
fn a_dead_bureau_of_many_instances_does_not_keep_her_from_another() {
    for dead in 3..7 {
        let mut sim = Sim::new(dead.into(), |profile| {
            let mut contacts = (*profile.contacts).clone();
            let near = |number| alibi_protocol::Bureau {
                name: "berlin".into(),
                peer: Peer { key: PublicKey([number; 32]), address: ([10, 0, 0, 11], 9000).into() },
                place: Disc::coarse(place("52.52,13.40")),
            };
            contacts.volunteers.retain(|(relay, _)| relay.address != near(0).peer.address);
            contacts.bureaus.extend((0..dead).map(near));
            (profile.contacts, profile.bureaus) = (contacts.into(), crate::Bureaus::Any);
            profile.policy = Policy::new(["GB".parse().unwrap()], false);
        });
        sim.dead.insert(11);
        sim.run_s(1);
        assert!(sim.core.leases.snapshot().is_some(), "{dead} instances");
    }
}

#[test]
fn a_bureau_that_opened_after_she_joined_and_is_down_is_no_misspelling() {
    let mut sim = Sim::new(63, |_| {});
    let mut once = (*sim.profile.contacts).clone();
    let peer = Peer { key: PublicKey([99; 32]), address: ([10, 0, 0, 11], 9000).into() };
    once.bureaus.push(alibi_protocol::Bureau { name: "lyon".into(), peer, place: once.bureaus[0].place });
    sim.disk.insert(Slot::Contacts, codec::encode(&once));
    let mut send_to = |names| {
        sim.profile.bureaus = crate::Bureaus::parse(names, &[]).unwrap();
        sim.restart();
        sim.try_one().refused
    };
    assert_eq!([send_to("paris"), send_to("paris, lyon"), send_to("lyon")], [None, None, Some(Refusal::BureauSilent)]);
    assert!(matches!(send_to("paris, lyons"), Some(Refusal::UnknownBureau { .. })));
}

#[test]
fn what_she_withdraws_before_it_has_left_never_leaves() {
    let mut sim = Sim::new(61, |_| {});
    let tag = sim.offer();
    sim.run(RTT);
    sim.core.withdraw(sim.now, &mut sim.shared);
    sim.run_s(5);
    assert!(sim.history()[&tag].refused == Some(Refusal::Closed) && sim.core.is_closed());
}

#[test]
fn the_waiting_bytes_of_a_stream_that_was_closed_go_nowhere_and_bind_her_to_nothing() {
    let mut sim = working(63);
    let offer = |sim: &mut Sim, tag, step| {
        sim.core.offer(
            Offer { tag, request: Request::Stream { id: 7, step }, is_piece: false },
            sim.now,
            &mut sim.shared,
        );
    };
    let (token, bytes) = Default::default();
    let exchange = Exchange { token, number: 0, floor: 0, consumed: 0, offset: 0, bytes, last: false, room: 0 };
    offer(&mut sim, 101, Step::Open { host: "wiki".into(), port: 80 });
    sim.run(RTT / 4);
    offer(&mut sim, 102, Step::Exchange(exchange.clone()));
    sim.run(RTT / 4);
    offer(&mut sim, 103, Step::Exchange(exchange));
    offer(&mut sim, 104, Step::Close { clean: false });
    sim.run(RTT);
    assert_eq!([101, 102, 103, 104].map(|tag| sim.history()[&tag].sent.is_some()), [true, true, false, true]);
    assert_eq!(sim.core.streams.at(sim.now), None);
}

#[test]
fn an_opening_that_never_got_its_cue_binds_her_to_nothing() {
    let mut sim = working_with(66, |profile| profile.timing = Timing::Echo);
    sim.dead.extend(0..RELAYS);
    let request = Request::Stream { id: 7, step: Step::Open { host: "wiki".into(), port: 80 } };
    sim.core.offer(Offer { tag: 101, request, is_piece: false }, sim.now, &mut sim.shared);
    sim.run_s(11);
    assert!(sim.history()[&101].refused.is_some() && sim.core.streams.at(sim.now).is_none());
}

#[test]
fn what_still_waits_for_its_cue_never_leaves_once_she_has_withdrawn_it() {
    let mut sim = working_with(64, |profile| profile.timing = Timing::Echo);
    let tag = sim.offer();
    sim.run(LINK);
    sim.core.withdraw(sim.now, &mut sim.shared);
    sim.run_s(5);
    assert!(sim.history()[&tag].refused == Some(Refusal::Closed) && sim.core.is_closed());
}

#[test]
fn the_choices_that_earlier_releases_kept_are_dropped_even_if_they_cannot_be_read() {
    let mut sim = Sim::new(65, |_| {});
    sim.disk.insert(Slot::ReleasedChoices, vec![1]);
    sim.restart();
    assert!(sim.try_one().is_proved() && !sim.disk.contains_key(&Slot::ReleasedChoices));
}
