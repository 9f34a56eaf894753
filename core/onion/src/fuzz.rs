//! Peers that hold the right keys and say anything at all. Each function panics if its victim breaks a rule.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Identity, Stamp, codec};
use alibi_proof::{MOST_RELAYS, Timing};
use rand::prelude::*;

use crate::channel::Channel;
use crate::client::{self, Hop, Route};
use crate::create::{self, EndpointOrders, Gate, Greeting, ORDERS_BYTES};
use crate::early;
use crate::endpoint::{self, Decision};
use crate::frame::Left;
use crate::layer::{CELL, CREATED, Note};
use crate::link::{Onward, Signal};
use crate::packet::{Cell, get, put};
use crate::shape::Shape;
use crate::*;

const PEER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

/// Gives the text of each step's cell, until it has no more.
pub type Script<'a> = &'a dyn Fn(&mut StdRng, u32) -> Option<Vec<u8>>;

fn node(rng: &mut StdRng) -> (NodeKeys, Hop) {
    let keys = NodeKeys::new(&Identity::from_seed(rng.random()), rng);
    (keys.clone(), Hop { key: keys.identity, address: PEER, circuit_key: Some(keys.circuit_key()) })
}

/// The cell that an action sends last.
fn sent(act: impl FnOnce(&mut &mut dyn FnMut(Outgoing<'_>))) -> Cell {
    let mut cell = [0; CELL_BYTES];
    act(&mut (&mut (|packet: Outgoing<'_>| cell.copy_from_slice(packet.bytes)) as _));
    cell
}

/// A cell with this text in one hop's layer.
fn sealed(text: &[u8], depth: usize, layer: &mut Channel) -> Cell {
    let mut cell = [0; CELL_BYTES];
    CELL.plaintext(&mut cell, depth).iter_mut().zip(text).for_each(|(byte, made)| *byte = *made);
    layer.seal(&[], CELL.span(&mut cell, depth)).unwrap();
    cell
}

fn any_shape(rng: &mut StdRng) -> Shape {
    Shape::all().choose(rng).expect("there are some")
}

/// Gives an endpoint each text as a cell's frames, and returns how many whole requests it found.
pub fn hostile_client(seed: u64, script: Script<'_>) -> usize {
    let limits = endpoint::Limits { buffered_bytes: 40_000, ..Default::default() };
    let rng = &mut StdRng::seed_from_u64(seed);
    let depth = any_shape(rng).relays();
    let ((keys, hop), mut now, mut payload) = (node(rng), Stamp::default(), create::payload(depth));
    let mut table = Endpoint::new(keys, limits, rng);
    let (link_secret, nonce) = rng.random();
    put(&mut payload, &EndpointOrders { link_secret, nonce, carries_payload: true, stamping: 0, hello: &[] });
    let mut onward = Onward::new(PEER, link_secret);
    let (mut cell, mut initiator) = create::seal(rng, &hop, depth, onward.id, &payload).unwrap();
    let receive = |table: &mut Endpoint<()>, now, bytes: &mut Cell| {
        table.receive(now, Incoming { from: PEER, bytes, tag: 0 }, |_| Decision::Accept { data: (), welcome: vec![] })
    };
    receive(&mut table, now, &mut cell);
    let mut created = sent(|out| table.transmit(now, out));
    let mut early_layer = early::layer(&nonce, Direction::Forward);
    for text in (0..10).map_while(|step| script(&mut StdRng::seed_from_u64(seed ^ u64::from(step)), step)) {
        let mut cell = sealed(&text, depth, &mut early_layer);
        receive(&mut table, now, &mut sent(|out| early::send(&mut cell, &onward, out)));
    }
    while let Some(event) = table.next_event() {
        assert!(matches!(event, endpoint::Event::Control { .. }), "an early cell carried payload");
    }
    onward.open_created(&mut created).unwrap();
    let (mut link, mut layer) = (onward.link.unwrap(), initiator.finish(CREATED.prefix(&mut created, depth)).unwrap());

    let mut served = HashSet::new();
    for step in 0.. {
        let Some(text) = script(rng, step) else { break };
        now = now + Duration::from_millis(1);
        let mut cell = sealed(&text, depth, &mut layer);
        receive(&mut table, now, &mut sent(|out| link.send(&mut cell, Signal::Layers, 0, out)));
        while let Some(event) = table.next_event() {
            if let endpoint::Event::Request { circuit, trip, .. } = event {
                assert!(served.insert(trip));
                let _may_be_full = table.reply(circuit, trip, vec![0; rng.random_range(0..5000)]);
            }
        }
        table.transmit(now, &mut |_| {});
        assert!(table.buffered_bytes() < limits.buffered_bytes + 3 * MAX_MESSAGE_BYTES);
    }
    table.transmit(now + IDLE_TIMEOUT, &mut |_| {});
    assert_eq!((table.circuit_count(), table.buffered_bytes()), (0, 0));
    served.len()
}

/// Gives a client each text as a cell's frames, or now and then as a relay's note. Returns how many replies were whole.
pub fn hostile_endpoint(seed: u64, script: Script<'_>) -> usize {
    let rng = &mut StdRng::seed_from_u64(seed);
    let ((keys, hop), mut now) = (node(rng), Stamp::default());
    let (shape, timing) = (any_shape(rng), *[Timing::Own, Timing::Echo].choose(rng).unwrap());
    let (relays, stamping) = (shape.relays(), std::array::from_fn(|depth| shape.stamps_at(depth)));
    let route = Route { stamping, timing, expected_rtt: Duration::ZERO, ..Route::new(vec![hop; relays + 1]) };
    let mut client = ClientCircuit::new(now, rng, &route, |_| Vec::new()).unwrap();
    let (mut gate, mut cell) = (Gate::new(keys, 100, rng), sent(|out| client.transmit(now, out)));
    let (mut links, mut layers, mut created) = (Vec::new(), Vec::new(), [0; CELL_BYTES]);
    for depth in 0..=relays {
        let create = gate.check(PEER, LinkId::of(&cell).unwrap(), &cell, depth..depth + 1).unwrap();
        let opened = gate.open(now, &create, true).ok().unwrap();
        links.push(gate.link(&create, &get(&opened.payload).unwrap()));
        if depth < relays {
            let onward = Onward::new(PEER, get::<create::RelayOrders>(&opened.payload).unwrap().next_secret);
            cell = create::unnest(&onward, depth + 1, false, &opened.payload[ORDERS_BYTES..]);
        }
        layers.push((opened.layer, opened.reply));
    }
    let welcome = create::Welcome { words: Vec::new(), left: Left::from_us(0) };
    put(CREATED.plaintext(&mut created, relays), &Greeting::Ok(welcome));
    for (depth, (layer, reply)) in layers.iter_mut().enumerate().rev() {
        layer.seal(&[], CREATED.span(&mut created, depth)).unwrap();
        CREATED.prefix(&mut created, depth).copy_from_slice(reply);
    }
    client.receive(now, &mut sent(|out| links[0].send_created(&mut created, out)));
    assert!(client.is_open());

    let (mut started, mut finished, mut replies) = (Vec::new(), Vec::new(), 0);
    for step in 0.. {
        now = now + Duration::from_millis(rng.random_range(0..60));
        if step % 10 == 0 {
            started.extend(client.send(now, vec![0; rng.random_range(0..4000)], 1, Duration::from_secs(5)));
        }
        let Some(text) = script(rng, step) else { break };
        let depth = if rng.random_ratio(1, 4) { shape.first_anchor() } else { relays };
        let left = if depth == relays { codec::encode(&Left::from_us(now.raw_ns / 1000)) } else { Vec::new() };
        let mut cell = sealed(&[left, text].concat(), depth, &mut layers[depth].0);
        for depth in (0..depth).rev() {
            let note = if shape.stamps_at(depth) { Note::Stamped(rng.random()) } else { Note::Pass };
            CELL.wrap(&mut cell, depth, &mut layers[depth].0, note).unwrap();
        }
        client.receive(now, &mut sent(|out| links[0].send(&mut cell, Signal::Layers, 0, out)));
        client.tick(now);
        client.transmit(now, &mut |_| {});
    }
    client.tick(now + Duration::from_secs(5));
    while let Some(event) = client.next_event() {
        match event {
            client::Event::Finished { trip, outcome, .. } => {
                assert!(outcome.iter().all(|timings| timings.stages.len() == shape.stages()));
                finished.push(trip);
            }
            client::Event::Replied { .. } => replies += 1,
            _ => {}
        }
    }
    finished.sort();
    assert_eq!(finished, started);
    replies
}

/// A relay's host that admits all, and keeps what is sent.
#[derive(Default)]
struct Sent(Vec<Vec<u8>>);

impl relay::Host for Sent {
    fn send(&mut self, packet: Outgoing<'_>) {
        self.0.push(packet.bytes.to_vec());
    }

    fn admit(&mut self, _: Stamp, _: &relay::Application) -> Result<(), client::Cause> {
        Ok(())
    }

    fn load(&mut self, _: Stamp) -> survey::Load {
        survey::Load::default()
    }
}

/// Gives a relay the first text as its orders, and each other in its own layer and as a stranger's datagram.
pub fn hostile_neighbour(seed: u64, script: Script<'_>) -> Option<()> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let texts: Vec<_> = (0..).map_while(|step| script(rng, step)).collect();
    let ((keys, hop), depth, mut now) = (node(rng), rng.random_range(0..MOST_RELAYS), Stamp::default());
    let (mut relay, mut payload) = (Relay::new(keys, Default::default(), rng), create::payload(depth));
    let mut receive = |now, bytes: &mut [u8]| {
        let mut sent = Sent::default();
        relay.receive(now, Incoming { from: PEER, bytes, tag: 0 }, &mut sent);
        relay.tick(now);
        sent.0
    };
    for text in &texts {
        assert!(receive(now, &mut text.to_vec()).concat().len() <= text.len(), "a stranger got more than it sent");
    }
    let (orders, texts) = texts.split_first()?;
    payload.iter_mut().zip(orders).for_each(|(byte, made)| *byte = *made);
    let mut onward = Onward::new(PEER, get(&payload)?);
    let (mut cell, mut initiator) = create::seal(rng, &hop, depth, onward.id, &payload).unwrap();
    cell[create::STOP] = depth as u8;
    let mut created: Cell = receive(now, &mut cell).pop()?.try_into().ok()?;
    onward.open_created(&mut created)?;
    let (mut link, mut layer) = (onward.link?, initiator.finish(CREATED.prefix(&mut created, depth))?);
    for text in texts {
        now = now + Duration::from_millis(rng.random_range(0..60));
        let mut cell = sealed(text, depth, &mut layer);
        assert!(receive(now, &mut sent(|out| link.send(&mut cell, Signal::Layers, 0, out))).len() <= 2);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::{Fragment, Frame, Held};
    use crate::message::Chunk;
    use crate::question::{Answer, Arrived, Question};

    /// Frames about round trips near `near`, with edge values and a few changed bytes.
    fn babble(rng: &mut StdRng, near: u32) -> Vec<u8> {
        let (mut text, filler) = (Vec::new(), [1; CHUNK_BYTES + 1]);
        for _ in 0..rng.random_range(1..4) {
            let trip = near.saturating_sub(3) + rng.random_range(0..6);
            let edge =
                |rng: &mut StdRng| *[0, 0, 1, 1, 2, 63, 64, 65, 69, 128, 255, 40_000, u32::MAX].choose(rng).unwrap();
            let bytes = &filler[..*[0, 1, 2, 982, CHUNK_BYTES, CHUNK_BYTES + 1].choose(rng).unwrap()];
            let (index, count) = if rng.random() { (0, 1) } else { (edge(rng) as u8, edge(rng) as u8) };
            let chunk = Chunk { index, count, bytes };
            let (chunks, number) = (get(&codec::encode(&rng.random::<u128>())).unwrap(), edge(rng));
            let held = Held { hold_us: number, stamps: (0..rng.random_range(0..4)).map(|_| rng.random()).collect() };
            let arrivals =
                (0..rng.random_range(0..4)).map(|_| Arrived { number: edge(rng), at_us: edge(rng) }).collect();
            let answer = Answer { left_us: u64::from(edge(rng)) << rng.random_range(0..33), arrivals };
            if rng.random_ratio(1, 20) {
                return codec::encode(&(Note::Answer, answer));
            }
            text.extend(codec::encode(&match rng.random_range(0..14) {
                0 => Frame::Floor(trip.saturating_sub(3)),
                1..3 => Frame::Request { trip, gap_us: number as u16, chunk },
                3 => Frame::Probe { trip },
                4..6 => Frame::Reply { trip, held, chunk },
                6 => Frame::Holds { trip, first: edge(rng) as u8, held: vec![held; rng.random_range(0..4)] },
                7 => Frame::Answer(answer),
                8 => Frame::Query { trip },
                9 => Frame::Status { trip, received: chunks, replied: rng.random() },
                10 => Frame::Resend { trip, wanted: chunks },
                11 => Frame::Question(Question { number, floor: edge(rng), wants_answer: rng.random() }),
                _ => Frame::Control(Fragment {
                    message: trip as u16,
                    length: number as u16,
                    offset: edge(rng) as u16,
                    bytes,
                }),
            }));
        }
        if rng.random_ratio(1, 4) {
            let at = rng.random_range(0..text.len().min(12));
            text[at] = rng.random();
        }
        text
    }

    fn play<T>(peer: fn(u64, Script<'_>) -> T) -> Vec<T> {
        (0..100).map(|seed| peer(seed, &|rng, step| (step < 1000).then(|| babble(rng, step / 10)))).collect()
    }

    #[test]
    fn no_client_can_crash_an_endpoint_run_a_request_twice_or_overfill_it() {
        let requests: usize = play(hostile_client).iter().sum();
        assert!(requests > 100, "only {requests} requests were whole");
    }

    #[test]
    fn no_endpoint_can_crash_a_client_or_keep_a_round_trip_from_finishing_once() {
        let replies: usize = play(hostile_endpoint).iter().sum();
        assert!(replies > 100, "only {replies} replies were whole");
    }

    #[test]
    fn no_neighbour_can_crash_a_relay() {
        let [plain, stamping] = [0, 1].map(|stamps| {
            let script = |rng: &mut StdRng, step| match step {
                // Its last field asks for stamps.
                0 => Some([&[0; 58][..], &[stamps]].concat()),
                _ => (step < 300)
                    .then(|| vec![rng.random_range(0..11), rng.random_range(0..3), 0, rng.random_range(0..2)]),
            };
            (0..60).filter_map(|seed| hostile_neighbour(seed, &script)).count()
        });
        assert_eq!(plain, 60);
        assert!((40..60).contains(&stamping), "{stamping} circuits were built, where an entry alone refuses to stamp");
    }
}
