//! Circuits whose landmarks stamp. Each stage's time must cover what its own links really did.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use alibi_onion::client::{Cause, Ending, Flaw};
use alibi_onion::{Direction, Purpose};
use alibi_proof::Timing::{Echo, Own};
use rand::prelude::*;

use crate::network::*;

fn staged(seed: u64, shape: &str) -> Network {
    Network::shaped(seed, Own, shape).opened()
}

#[test]
fn a_delay_counts_in_its_own_stage_whichever_cell_link_and_direction_it_hits() {
    let mut rng = StdRng::seed_from_u64(1);
    for (seed, (shape, timing)) in (0..300).zip(every_circuit().filter(|(shape, _)| shape.contains('L')).cycle()) {
        let mut net = Network::shaped(seed as u64, timing, shape).opened();
        net.service_time = ms(rng.random_range(0..2_000));
        // Pings use up numbers in the outer layers only.
        net.client.ping(seed % 2);
        net.run(ms(100));
        // One cell is late in each of two stages, so the worst whole RTT shows only one of them.
        let late = [rng.random_range(0..2), shape.len()].map(|link| {
            let purpose = *[Purpose::Forward, Purpose::Backward].choose(&mut rng).unwrap();
            (link, purpose, rng.random_range(0..5), rng.random_range(1_000..20_000))
        });
        let mut seen = [0; 2];
        net.link = Box::new(move |packet| {
            for (seen, (link, purpose, nth, late_us)) in seen.iter_mut().zip(late) {
                if packet.tag == 1 && packet.link() == link && packet.purpose == purpose {
                    packet.extra = Some(Duration::from_micros(if *seen == nth { late_us } else { 0 }));
                    *seen += 1;
                }
            }
            Vec::new()
        });
        let stages = net.trip(4_800, 4_800).unwrap().stages;
        assert_eq!(stages.len(), shape.matches('L').count() + 1);
        for (stage, &measured_us) in stages.iter().enumerate() {
            let links = (0..=shape.len()).filter(|&link| net.stage_of(link) == stage);
            let delays = late.iter().filter(|(link, ..)| net.stage_of(*link) == stage).map(|(.., late_us)| late_us);
            let true_us = links.map(|link| 2 * LINK_US[link]).sum::<u64>() + delays.sum::<u64>();
            assert!((true_us..true_us + 1_800).contains(&measured_us.into()), "{stages:?}, {late:?}");
        }
    }
}

#[test]
fn an_exit_cannot_alter_a_stamp_or_give_a_cell_another_cells() {
    for altered in (0..16).map(Some).chain([None]) {
        let (mut net, earlier) = (staged(2, "vLv"), Rc::new(RefCell::new(Vec::new())));
        net.plot = Box::new(move |cell| {
            (cell.node == 3 && cell.direction == Direction::Forward && cell.tag == 1).then_some(())?;
            let (mut cell, mut earlier) = (cell.clone(), earlier.borrow_mut());
            let stamp = cell.layers.last_chunk_mut::<16>().unwrap();
            earlier.push(*stamp);
            match (earlier.len(), altered) {
                (2, Some(at)) => stamp[at] ^= 1,
                (2, None) => *stamp = earlier[0],
                _ => {}
            }
            Some(vec![cell])
        });
        assert!(net.trip(400, 400).is_ok(), "a stamp that is passed on whole counts");
        assert_eq!(net.trip(400, 400), Err(Flaw::Lost));
    }
}

#[test]
fn an_exit_cannot_move_any_landmarks_stamp_to_another_cell_or_another_landmark() {
    const SLOT_BYTES: usize = 16;
    // Counted from the cell's end, the first and third slots hold stamps, and the second is a volunteer's.
    let moves = [(0, 0, true), (2, 2, true), (0, 2, false), (2, 0, false)];
    for (timing, (from, to, is_earlier)) in [Own, Echo].into_iter().flat_map(|timing| moves.map(|it| (timing, it))) {
        let (mut net, mut first) = (Network::shaped(2, timing, "vLvLv").opened(), None);
        net.plot = Box::new(move |cell| {
            (cell.node == 5 && cell.direction == Direction::Forward && cell.tag != 0).then_some(())?;
            let first: &Seen = first.get_or_insert_with(|| cell.clone());
            (cell.tag == 2).then_some(())?;
            let slot = |nth: usize| cell.layers.len() - (nth + 1) * SLOT_BYTES..cell.layers.len() - nth * SLOT_BYTES;
            let mut spliced = cell.clone();
            spliced.layers[slot(to)].copy_from_slice(&if is_earlier { first } else { cell }.layers[slot(from)]);
            Some(vec![spliced])
        });
        net.trip(400, 400).unwrap();
        let trip = net.send(request(400, 400), 2);
        net.run(2 * TIMEOUT);
        assert!(net.outcome(trip).is_err() && net.served == [0], "{timing:?}, slot {from} to {to}");
    }
}

#[test]
fn an_early_copy_of_a_reply_lends_its_stamp_to_no_later_one() {
    let mut net = staged(3, "vLv");
    // The exit sends junk at once and the reply late. The landmark stamps both, and only the reply opens.
    net.plot = Box::new(|cell| {
        let junk = Seen { layers: vec![7; cell.layers.len()], tag: 0, ..cell.clone() };
        (cell.node == 3 && cell.direction == Direction::Backward).then(|| vec![junk, cell.clone()])
    });
    net.link = Box::new(|packet| {
        packet.extra = Some(ms(if (packet.from, packet.to, packet.tag) == (3, 2, 1) { 9 } else { 0 }));
        Vec::new()
    });
    let stages = net.trip(400, 400).unwrap().stages;
    assert!((14_000..14_100).contains(&stages[0]) && (29_000..29_100).contains(&stages[1]), "{stages:?}");
}

#[test]
fn a_landmark_forgets_a_circuit_on_any_suspend() {
    for (timing, after_ms) in [(Own, 0), (Own, 16), (Echo, 0), (Echo, 16), (Echo, 44), (Echo, 50)] {
        let mut net = Network::shaped(4, timing, "vvL").opened();
        let trip = net.send(request(400, 400), 1);
        net.run(ms(after_ms));
        net.asleep_ns[3] = 200_000;
        net.run(ms(100));
        assert_eq!(net.outcome(trip), Err(Flaw::Closed));
        assert_eq!(net.ending(), Some(&Ending::Hop { hop: 2, cause: Cause::Forgotten }));
    }
}

#[test]
fn an_endpoint_forgets_its_circuits_on_any_suspend_and_builds_no_more() {
    for timing in [Own, Echo] {
        let mut net = Network::open(5, timing);
        net.service_time = ms(300);
        let trip = net.send(request(400, 400), 1);
        net.run(ms(200));
        net.asleep_ns[ENDPOINT] = 200_000;
        net.log.clear();
        net.run(TIMEOUT);
        assert_eq!((net.outcome(trip), net.served.len(), net.endpoint.circuit_count()), (Err(Flaw::TimedOut), 1, 0));
        net.rebuild();
        net.run(ms(3_000));
        assert!(net.endpoint.has_slept() && net.sent_by(ENDPOINT) == 0);
    }
}

/// The room for the middle's stamp passes the exit unread, whether the middle stamps or not.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_hostile_middle_cannot_signal_to_the_endpoint() {
    const SIGNAL: [u8; 16] = *b"the entry is r17";
    let (mut net, passed_on) = (Network::open(2, Own), Rc::new(RefCell::new(Vec::new())));
    let by_the_exit = passed_on.clone();
    net.plot = Box::new(move |cell| {
        (cell.node > 1 && cell.direction == Direction::Forward).then_some(())?;
        let mut cell = cell.clone();
        let room = cell.layers.last_chunk_mut().unwrap();
        match cell.node {
            2 => *room = SIGNAL,
            _ => by_the_exit.borrow_mut().push(*room),
        }
        Some(vec![cell])
    });
    assert!(net.trip(400, 400).is_ok());
    assert!(!passed_on.borrow().contains(&SIGNAL), "a known issue");
}
