//! Unproved pieces of an upload rest a circuit, where other round trips would stop it.

use std::collections::BTreeMap;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_proof::Timing;
use alibi_protocol::service::{Exchange, Request, Step, Token, UPLOAD_PORT};

use super::sim::{CLIENT, Sim};
use super::{RTT, TIMINGS, ask_twice};
use crate::{Event, Profile, RestNews};

const DETOUR: Duration = Duration::from_millis(50);

/// A client with the default count, whose upload is open.
fn uploading(seed: u64, adjust: impl FnOnce(&mut Profile)) -> Sim {
    let mut sim = Sim::new(seed, |profile| {
        profile.max_unproved = None;
        adjust(profile);
    });
    open(&mut sim);
    sim
}

fn open(sim: &mut Sim) {
    (sim.bureau.answers_streams, sim.bureau.fills_replies, sim.offers_pieces) = (true, true, true);
    sim.offer_request(Request::Stream { id: 1, step: Step::Open { host: "inbox".into(), port: UPLOAD_PORT } });
    while !sim.events.iter().any(|(_, event)| matches!(event, Event::Replied { .. })) {
        sim.run(RTT);
    }
}

fn offer_piece(sim: &mut Sim, room: u16) -> u64 {
    let (token, bytes) = (Token::default(), vec![0; 2_500]);
    let piece = Exchange { token, number: 0, floor: 0, consumed: 0, offset: 0, bytes, last: false, room };
    sim.offer_request(Request::Stream { id: 1, step: Step::Exchange(piece) })
}

fn send(sim: &mut Sim, pieces: u32, gap: Duration) {
    for _ in 0..pieces {
        offer_piece(sim, 0);
        sim.run(gap);
    }
}

fn spoil_four(sim: &mut Sim) {
    sim.diversion = DETOUR;
    send(sim, 4, 20 * RTT);
    sim.diversion = Duration::ZERO;
    sim.run_s(1);
}

/// The Proved and the Unproved round trips of each circuit.
fn verdicts(sim: &Sim) -> BTreeMap<Vec<PublicKey>, [u32; 2]> {
    let (mut relays_of, mut counts) = (BTreeMap::new(), BTreeMap::<_, [u32; 2]>::new());
    for (_, event) in &sim.events {
        match event {
            Event::Sent { tag, relays, .. } => _ = relays_of.insert(tag, relays),
            Event::Ended { tag, verdict, .. } => {
                counts.entry(relays_of[tag].clone()).or_default()[usize::from(!verdict.is_proved())] += 1
            }
            _ => {}
        }
    }
    counts
}

fn news(sim: &Sim) -> Vec<RestNews> {
    sim.events.iter().filter_map(|(_, it)| if let Event::Rest { news, .. } = it { Some(*news) } else { None }).collect()
}

fn rests(sim: &Sim) -> usize {
    news(sim).iter().filter(|news| **news == RestNews::Began).count()
}

#[test]
fn a_circuit_outlasts_many_rests_if_it_proves_in_between_and_every_piece_has_its_receipt() {
    for timing in TIMINGS {
        let mut sim = uploading(1, |profile| profile.timing = timing);
        sim.bureau.routes.truncate(1);
        for _ in 0..15 {
            send(&mut sim, 30, 4 * RTT);
            // Pieces that still waited for the pace would be diverted too, and so be over a fifth.
            while sim.core.has_round_trips() {
                sim.run(RTT);
            }
            spoil_four(&mut sim);
        }
        sim.run_s(5);
        let sum = |side: usize| verdicts(&sim).values().map(|counts| counts[side]).sum::<u32>();
        assert_eq!((sum(0) + sum(1), sim.bureau.receipts.len()), (511, 511), "{timing:?}");
        assert!(sum(1) >= 60 && rests(&sim) > 10, "{timing:?}");
        assert!(verdicts(&sim).keys().all(|relays| !sim.core.counts.has_stopped(relays)));
    }
}

#[test]
fn with_a_count_of_her_own_or_never_twice_pieces_stop_a_circuit_as_all_else_does() {
    let asks: [fn(&mut Profile); 3] =
        [|it| it.max_unproved = Some(3), |it| it.stop_after = Some(100), |it| ask_twice(it, true)];
    for ask in asks {
        let mut sim = uploading(2, ask);
        spoil_four(&mut sim);
        let relays = verdicts(&sim).into_iter().find(|(_, counts)| counts[1] == 4).unwrap().0;
        assert!(rests(&sim) == 0 && sim.core.counts.has_stopped(&relays));
    }
}

/// The delay holds up her probes too, or spares them.
#[test]
fn a_detour_of_everything_gets_no_more_pieces_than_it_would_other_round_trips() {
    let mut sums = [0; 2];
    for (timing, seed) in TIMINGS.into_iter().flat_map(|timing| (0..3).map(move |seed| (timing, seed))) {
        for (delay_ms, spares_probes) in [(30, false), (300, false), (30, true), (300, true)] {
            let detoured = [true, false].map(|offers_pieces| {
                let mut sim = uploading(seed, |profile| profile.timing = timing);
                sim.offers_pieces = offers_pieces;
                send(&mut sim, 100, RTT);
                sim.detour = Box::new(move |from, _, is_payload| {
                    Some(Duration::from_millis(delay_ms) * u32::from(from == CLIENT && (is_payload || !spares_probes)))
                });
                send(&mut sim, 1_000, RTT / 2);
                sim.detoured.len()
            });
            // Where probes pass, random pauses decide how many circuits the detour meets.
            assert!(
                spares_probes || detoured[0] <= detoured[1],
                "{timing:?}, seed {seed}, {delay_ms} ms: {detoured:?}"
            );
            sums = [sums[0] + detoured[0], sums[1] + detoured[1]];
        }
    }

    assert!(sums[0] <= sums[1] + sums[1] / 10, "{sums:?}");
}

/// Under `echo` a verdict comes a cue after its reply, and her own clock shows at once that the reply is late.
#[test]
fn pieces_that_look_late_hold_payload_back_before_their_verdicts_come() {
    let mut sim = uploading(5, |profile| profile.timing = Timing::Echo);
    send(&mut sim, 500, RTT / 8);
    sim.run_s(1);
    let seen = sim.events.len();
    sim.diversion_back = DETOUR;
    send(&mut sim, 100, RTT / 8);
    let told = |is_it: fn(&Event) -> bool| (seen..).zip(&sim.events[seen..]).filter(move |(_, (_, it))| is_it(it));
    let fourth_reply = told(|it| matches!(it, Event::Replied { .. })).nth(3).unwrap().0;
    let first_verdict = told(|it| matches!(it, Event::Counted { .. })).next().unwrap().0;
    assert!(fourth_reply < first_verdict);
    assert!(!sim.payload_cells.iter().any(|(told, _)| (fourth_reply + 1..=first_verdict).contains(told)));
}

#[test]
fn a_rest_keeps_the_endpoint_from_sending_what_it_owes() {
    let mut sim = uploading(3, |_| {});
    send(&mut sim, 20, RTT);
    sim.diversion = DETOUR;
    send(&mut sim, 3, 20 * RTT);
    offer_piece(&mut sim, 0);
    let long = offer_piece(&mut sim, 30_000);
    sim.run_s(5);
    let has_come = |wanted| sim.events.iter().any(|(_, it)| matches!(it, Event::Replied { tag, .. } if *tag == wanted));
    assert!(rests(&sim) == 1 && sim.payload_cells.iter().any(|(_, tag)| *tag == long) && !has_come(long));
    sim.diversion = Duration::ZERO;
    let next = offer_piece(&mut sim, 0);
    sim.run_s(1);
    assert!(sim.events.iter().any(|(_, it)| matches!(it, Event::Replied { tag, .. } if *tag == next)));
    assert_eq!(verdicts(&sim).len(), 1);
}

#[test]
fn a_rest_resets_a_tcp_connection_and_its_relays_are_probed_before_they_carry_again() {
    let mut sim = Sim::new(4, |profile| (profile.max_unproved, profile.timing) = (None, Timing::Own));
    (sim.shared.has_tcp, sim.mtu) = (true, 0);
    sim.bureau.routes.truncate(1);
    open(&mut sim);
    send(&mut sim, 20, RTT);
    let link = sim.core.circuits.in_role(crate::routing::circuit::Role::Active).unwrap();
    spoil_four(&mut sim);
    assert!(rests(&sim) == 1 && !sim.tcp.open.contains_key(&link));
    send(&mut sim, 20, 4 * RTT);
    let in_time = news(&sim).into_iter().filter(|it| matches!(it, RestNews::ProbeCame { in_time: true, .. })).count();
    assert_eq!((in_time, Vec::from_iter(verdicts(&sim).into_values())), (3, vec![[41, 4]]));
}

/// Each piece has three cells, and every other packet of hers that is no payload is late or lost.
#[test]
fn a_probe_that_is_overdue_or_lost_breaks_the_row_that_ends_a_rest() {
    for detour in [Some(Duration::from_millis(400)), None] {
        let mut sim = uploading(1, |_| {});
        sim.bureau.routes.truncate(1);
        send(&mut sim, 20, RTT);
        sim.diversion = DETOUR;
        send(&mut sim, 3, 20 * RTT);
        let mut count = 0;
        sim.detour = Box::new(move |from, _, is_payload| {
            count += u32::from(from == CLIENT && !is_payload);
            if from == CLIENT && !is_payload && count % 2 == 0 { detour } else { Some(Duration::ZERO) }
        });
        send(&mut sim, 1, RTT);
        sim.run_s(5);
        let (mut row, mut last) = (0, None);
        let left = news(&sim)
            .into_iter()
            .filter_map(|it| if let RestNews::ProbeLeft(probe) = it { Some(probe) } else { None });
        for probe in left.filter(|_| rests(&sim) == 1) {
            row = if news(&sim).contains(&RestNews::ProbeCame { probe, in_time: true }) { row + 1 } else { 0 };
            last = last.max(Some(row));
        }
        let relays = verdicts(&sim).into_iter().find(|(_, counts)| counts[1] >= 4).unwrap().0;
        assert!(last.is_some_and(|longest| longest < 3), "{last:?}");
        assert!(sim.core.counts.probes_wanted(&relays).is_some());
    }
}
