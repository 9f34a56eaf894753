//! A relay's own registrar against replicas that share one listing, on virtual time.

use std::cell::RefCell;

use alibi_base::{Identity, Stamp, codec};
use alibi_records::registration::{self, Descriptor, Endorsement, REQUEST_BYTES, Registrar, Request, Ticket};
use alibi_records::{DirectoryReplica, Network};
use rand::prelude::*;

use super::*;
use crate::View;
use crate::listing::Listing;

const OWN: &str = "[2001:db8::1]:1";
const STRANGERS: &str = "[2001:db8::53]:1";
const REPLICAS: usize = 3;

impl AsMut<Self> for Application {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}

fn at(address: &str) -> SocketAddr {
    address.parse().unwrap()
}

fn node() -> Identity {
    Identity::from_seed([1; 32])
}

fn registrar(start: u8, second: &str) -> Registrar {
    let SocketAddr::V6(second) = at(second) else { panic!() };
    let (circuit_key, endorsement) = (CircuitKey([start; 32]), Endorsement::new(&node(), &node().public()));
    let (ipv6, claimed) = (Some(*second.ip()), "1,2".parse().unwrap());
    let descriptor = Descriptor { port: second.port(), ipv6, circuit_key, claimed, capacity: 1, endorsement };
    let replica = |port| {
        let address = ([192, 0, 2, 9], port as u16).into();
        DirectoryReplica { key: node().public(), address, registry: address }
    };
    let ([operator_keys, snapshot_keys, log_keys], name, witnesses) = Default::default();
    let directory = (0..REPLICAS).map(replica).collect();
    let network =
        Network { format: 1, name, operator_keys, snapshot_keys, log_keys, directory, witnesses, retired: Vec::new() };
    Registrar::new(&network, node(), descriptor, &mut StdRng::seed_from_u64(start.into()))
}

/// Runs one start of a relay for 90 s, in which it registers several times, and the replicas answer in their order.
/// `answer` says from where a replica's challenge to an address is answered at some time, if at all. Returns each second
/// address that the relay was listed with in turn, and the challenges that were sent.
fn run(
    listing: &RefCell<Listing>,
    (start, second): (u8, &str),
    mut answer: impl FnMut(usize, SocketAddr, Duration) -> Option<SocketAddr>,
) -> (Vec<Option<SocketAddr>>, usize) {
    let mut replicas = [(); REPLICAS].map(|()| Checks::new(|it| listing.borrow().has_second_address(it)));
    let (mut relay, began, view) = (registrar(start, second), Instant::now(), View::default());
    let (mut seconds, mut nonce, mut challenges, mut credit_bytes) = (Vec::new(), 0, 0, 0_usize);
    for time in (0..4_500).map(|polls| POLL * polls) {
        let (now, mut passed) = (Stamp::default() + time, Vec::new());
        for (registry, request) in relay.poll(now) {
            nonce = Request::decode(&request).unwrap().unwrap().nonce;
            let ticket = Ticket { position: listing.borrow().position(), seal: [0; 16] };
            let given = codec::encode(&registration::Answer::Ticket { nonce, ticket });
            let Some(request) = relay.handle(registry, &given, now) else { continue };
            let descriptor = Request::decode(&request).unwrap().unwrap().registration.unwrap().descriptor;
            let (key, ip, ticket_position) = (node().public(), [192, 0, 2, 1].into(), ticket.position);
            let application = Application { key, ip, descriptor, ticket_position };
            passed.extend(replicas[usize::from(registry.port())].take(began + time, application));
            credit_bytes += REQUEST_BYTES;
        }
        for (replica, checks) in replicas.iter_mut().enumerate() {
            let mut outbox = Outbox::default();
            passed.extend(checks.tick(began + time, &mut outbox));
            outbox.drain(|to, _, bytes| {
                challenges += 1;
                credit_bytes = credit_bytes.checked_sub(bytes.len()).expect("it sends less than it was sent");
                let nonce = Challenge::decode(bytes).unwrap().nonce;
                let reply = Answer { nonce, circuit_key: [start; 32], load: Default::default() }.encode();
                passed.extend(answer(replica, to, time).and_then(|from| checks.receive(from, &reply)));
            });
        }
        for application in passed {
            let Some(standing) = listing.borrow_mut().register(application, &view.roster) else { continue };
            relay.handle(at("192.0.2.9:0"), &codec::encode(&registration::Answer::Standing { nonce, standing }), now);
            let snapshot = listing.borrow().next_snapshot(&view, 1, &node()).unwrap();
            seconds.push(snapshot.listed[0].as_entry(true).map(|entry| entry.address));
        }
    }
    seconds.dedup();
    (seconds, challenges)
}

fn only_own(_: usize, to: SocketAddr, _: Duration) -> Option<SocketAddr> {
    (to == at(OWN)).then_some(to)
}

#[test]
fn a_strangers_address_is_left_out_and_gets_less_than_the_liar_sent() {
    assert_eq!(run(&RefCell::default(), (1, STRANGERS), only_own).0, [None]);
    assert_eq!(run(&RefCell::default(), (1, STRANGERS), |_, _, _| Some(at(OWN))).0, [None], "answered from elsewhere");
}

#[test]
fn a_replica_without_ipv6_lists_no_strangers_address() {
    assert_eq!(run(&RefCell::default(), (1, STRANGERS), |_, _, _| None).0, [None]);
}

#[test]
fn an_address_is_checked_once_for_each_run_and_again_when_it_changes() {
    let (listing, mut losses) = (RefCell::default(), 0..2);
    assert_eq!(run(&listing, (1, OWN), |_, to, _| losses.next().is_none().then_some(to)).0, [Some(at(OWN))]);
    assert_eq!(run(&listing, (1, OWN), |_, _, _| None), (vec![Some(at(OWN))], 0));
    for changed in [(1, STRANGERS), (1, "[2001:db8::1]:53"), (2, OWN)] {
        assert_eq!(run(&listing.clone(), changed, |_, _, _| None).0, [None], "{changed:?}");
    }
}

#[test]
fn replicas_whose_ipv6_is_missing_or_reaches_only_other_providers_take_no_entry_away() {
    for (sound, start) in (0..REPLICAS).flat_map(|sound| (0..10).map(move |start| (sound, start))) {
        let (seconds, _) = run(&RefCell::default(), (start, OWN), |replica, to, _| (replica == sound).then_some(to));
        assert_eq!(seconds, [Some(at(OWN))], "{sound} {start}");
    }
}

#[test]
fn lines_that_break_take_no_entry_away_and_lines_that_come_back_list_it() {
    for turn in (1..70).step_by(4).map(|polls| POLL * polls) {
        let breaks = run(&RefCell::default(), (1, OWN), |_, to, time| (time < turn).then_some(to)).0;
        let comes_back = run(&RefCell::default(), (1, OWN), |_, to, time| (time >= turn).then_some(to)).0;
        assert_eq!((&breaks[..], comes_back.last()), (&[Some(at(OWN))][..], Some(&Some(at(OWN)))), "{turn:?}");
    }
}
