//! Relays that hold their own keys and cheat with them.

use std::collections::BTreeSet;

use alibi_onion::client::Flaw;
use alibi_onion::{Direction, LinkId, Purpose};
use alibi_proof::Timing::{Echo, Own};

use crate::network::*;

#[test]
fn an_entry_and_an_exit_cannot_skip_the_landmark_between_them() {
    // The exit's layers start this much later in a cell than the entry's do.
    for shift in [0, 9, 18] {
        for skipped in [Direction::Forward, Direction::Backward] {
            let mut net = Network::open(1, Own);
            let (mut circuits, (near, far)) = ([None; 4], if skipped == Direction::Forward { (1, 3) } else { (3, 1) });
            net.plot = Box::new(move |cell| {
                circuits[cell.node] = Some(cell.circuit);
                let layers = match skipped {
                    Direction::Forward => cell.layers[shift..].to_vec(),
                    Direction::Backward => [&vec![0; shift], &cell.layers[..]].concat(),
                };
                let handed = Seen { node: far, circuit: circuits[far]?, layers, ..cell.clone() };
                (cell.node == near && cell.direction == skipped && cell.tag == 1).then(|| vec![handed])
            });
            net.client.probe(net.now(CLIENT)).unwrap();
            net.run(ms(100));
            assert!(net.trip(400, 400).is_err());
            assert!(net.log.iter().any(|packet| packet.from == far && packet.tag == 1), "the plot ran");
            assert_eq!(net.reply(1), None);
            assert_eq!(net.served.is_empty(), skipped == Direction::Forward);
        }
    }
}

#[test]
fn an_early_answer_is_ignored_whatever_it_is_made_of() {
    for (cheat, timing) in (1..=3).flat_map(|cheat| [(cheat, Own), (cheat, Echo)]) {
        let (mut net, mut earlier) = (Network::open(2, timing), Vec::new());
        net.plot = Box::new(move |cell| {
            (cell.node == cheat).then_some(())?;
            earlier.push(Seen { direction: Direction::Backward, ..cell.clone() });
            (cell.direction == Direction::Forward).then(|| [&earlier[..], std::slice::from_ref(cell)].concat())
        });
        for _ in 0..4 {
            assert!(net.trip(400, 400).unwrap().rtt_us >= RTT_US);
        }
        assert!(net.log.len() > 4 * 8 + 10, "the plot ran");
    }
}

#[test]
fn a_cell_that_a_relay_replays_or_alters_dies_at_the_next_hop() {
    for cheat in 1..=3 {
        let mut net = Network::open(3, Own);
        net.plot = Box::new(move |cell| {
            let altered = (0..cell.layers.len()).step_by(7).map(|at| {
                let mut altered = cell.clone();
                altered.layers[at] ^= 1;
                altered
            });
            let plotted = cell.node == cheat && cell.direction == Direction::Forward;
            plotted.then(|| altered.chain([cell.clone(), cell.clone()]).collect())
        });
        assert!(net.trip(400, 400).is_ok());
        assert_eq!(net.served, [0]);
        assert_eq!(net.log.iter().filter(|packet| packet.from != cheat).count(), 6);
    }
}

#[test]
fn a_packet_that_a_stranger_replays_or_alters_dies_at_once() {
    let mut clean = Network::shaped(4, Echo, "vLvL").opened();
    clean.trip(400, 400).unwrap();
    let mut net = Network::shaped(4, Echo, "vLvL").opened();
    net.link = Box::new(|packet| {
        let altered = (9..packet.bytes.len()).step_by(5).map(|at| {
            let mut altered = packet.clone();
            altered.bytes[at] ^= 0x80;
            altered
        });
        let copies = altered.chain([packet.clone(), packet.clone()]).collect();
        packet.extra = None;
        copies
    });
    assert_eq!(net.trip(400, 400), clean.outcome(0));
    assert_eq!(net.log.len(), clean.log.len());
}

#[test]
fn a_replayed_create_and_its_old_answer_make_no_relay_use_a_number_twice() {
    let mut net = Network::new(5, Own);
    net.run(ms(1_000));
    net.trip(400, 400).unwrap();
    let set_up = Vec::from_iter(net.log.iter().filter(|it| it.to == 1 && it.purpose == Purpose::Setup).cloned());
    let (id, now) = (LinkId::of(&set_up[0].bytes).unwrap(), net.now(1));
    net.relays[0].clear();
    set_up.into_iter().for_each(|packet| net.deliver(packet));
    net.at_relay(1, |relay, owner| relay.hang_up(now, address(CLIENT), id, owner));

    let onward = net.log.iter().filter(|packet| (packet.from, packet.to) == (1, 2));
    let cell_kind = onward.clone().find(|packet| packet.purpose == Purpose::Forward).unwrap().bytes[0];
    let cells = Vec::from_iter(onward.filter(|packet| packet.bytes[0] == cell_kind));
    assert_eq!(cells.last().unwrap().purpose, Purpose::Setup, "the replayed circuit was ended");
    assert_eq!(BTreeSet::from_iter(cells.iter().map(|cell| &cell.bytes[..13])).len(), cells.len());
}

#[test]
fn a_request_held_back_until_its_resend_has_run_never_runs_again() {
    let (mut net, mut held) = (Network::open(8, Own), None::<Seen>);
    net.plot = Box::new(move |cell| match (cell.node, cell.direction, cell.tag, &held) {
        (3, Direction::Forward, 1, None) => {
            held = Some(cell.clone());
            Some(Vec::new())
        }
        (3, Direction::Forward, 2, Some(first)) => Some(vec![cell.clone(), first.clone()]),
        _ => None,
    });
    assert_eq!(net.trip(400, 400), Err(Flaw::Lost));
    net.send(request(400, 400), 2);
    net.run(ms(100));
    assert_eq!(net.served, [0, 1]);
}
