//! Seeded fuzzing of what an endpoint, a client and the directory's registry read from strangers.

use alibi_base::{Hash, Identity, codec};
use alibi_proof::{Disc, Point};
use alibi_protocol::service::{Reply, Request};
use alibi_protocol::{Contacts, Down, Hello, Lease, LeaseRequest, Moment, Redemption, Up};
use alibi_records::registration::{self, Answer, Descriptor, Endorsement, Registration, Ticket};
use alibi_records::snapshot::{Anchors, CircuitKey, Entry, Head, Kind};
use rand::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

const ROUNDS: usize = 20_000;

fn identity() -> Identity {
    Identity::from_seed([9; 32])
}

fn place() -> Point {
    Point::from_degrees(48.9, 2.4).unwrap()
}

/// Variations on an encoding: bytes changed, cut off, or replaced by a huge length.
fn mutants(bytes: Vec<u8>) -> impl Iterator<Item = Vec<u8>> {
    let mut rng = StdRng::seed_from_u64(bytes.len() as u64);
    (0..ROUNDS).map(move |_| {
        let mut mutant = bytes.clone();
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..=mutant.len());
            match rng.random_range(0..6) {
                0 => mutant.truncate(at),
                1 => drop(mutant.splice(at..at, [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f])),
                2 => mutant.insert(at, rng.random()),
                _ => mutant.iter_mut().skip(at).take(1).for_each(|byte| *byte = rng.random()),
            }
        }
        mutant
    })
}

/// The mutants that still parse. None may stand for more than it brought.
fn survivors<T: Serialize + DeserializeOwned>(value: &T) -> Vec<T> {
    let parse =
        |bytes: Vec<u8>| codec::decode(&bytes).ok().inspect(|read| assert!(codec::encode(read).len() <= bytes.len()));
    let survivors: Vec<T> = mutants(codec::encode(value)).filter_map(parse).collect();
    assert!(!survivors.is_empty() && survivors.len() < ROUNDS);
    survivors
}

#[test]
fn no_changed_lease_passes_for_another_snapshot_or_anchor() {
    let (key, address) = (identity().public(), "192.0.2.1:1".parse().unwrap());
    let anchor = |number| Entry {
        key: Identity::from_seed([number; 32]).public(),
        address,
        circuit_key: CircuitKey([number; 32]),
        operator: key,
        capacity: 1,
        kind: Kind::Landmark { surveyed: Disc::new(place(), 1000), steady: false, root: None },
    };
    let anchors = Anchors::from((0..5).map(anchor).collect::<Vec<_>>());
    let (anchors_root, anchor_count) = (anchors.root(), anchors.count());
    let head = Head { number: 7, previous: Hash::ZERO, anchors_root, anchor_count, relays_root: Hash::ZERO };
    let proven = Some(vec![anchors.prove(&anchor(2).key).unwrap().clone()]);
    let lease = Lease {
        nonce: 1,
        head: head.sign(&identity()),
        read_age_ms: 5,
        read_begun: Moment::new(&[1; 32], 9),
        open_shards: vec![0],
        anchors: proven,
        unlisted: vec![],
    };
    let signed = lease.head;
    for mutant in survivors(&Down::Lease(Box::new(lease))) {
        let Down::Lease(lease) = mutant else { continue };
        let Ok(verified) = lease.head.verify(&[key]) else { continue };
        assert_eq!(*verified, head);
        let mut passed = lease.anchors.iter().flatten().filter_map(|proven| verified.check(proven).ok());
        assert!(passed.all(|entry| *entry == anchor(2)));
    }
    let listed = alibi_records::volunteers::Volunteers::new(signed, anchors.entries());
    survivors(&Down::Contacts(Contacts::sample(anchors.entries(), 0)));
    survivors(&Down::VouchedContacts(
        alibi_protocol::VouchedContacts::new(Contacts::sample(anchors.entries(), 0), &listed).into(),
    ));
}

#[test]
fn no_changed_hello_or_registration_is_still_signed() {
    let hello = Hello::new(&identity(), None, b"binding", 7);
    assert!(survivors(&hello).iter().all(|mutant| mutant.is_signed(b"binding") == (*mutant == hello)));

    let endorsement = Endorsement::new(&identity(), &identity().public());
    let descriptor = Descriptor {
        port: 1,
        ipv6: None,
        circuit_key: CircuitKey([1; 32]),
        claimed: place(),
        capacity: 9,
        endorsement,
    };
    let ticket = Ticket { position: 3, seal: [4; 16] };
    let signed = Registration::new(&identity(), descriptor, ticket);
    let request = registration::Request::new(u64::MAX, Some(signed.clone())).encode();
    for mutant in mutants(request.clone()).filter_map(|bytes| registration::Request::decode(&bytes)?.ok()?.registration)
    {
        assert_eq!(mutant.is_signed(), mutant == signed);
    }
    let longest = Answer::Ticket { nonce: u64::MAX, ticket: Ticket { position: u64::MAX, ..ticket } };
    assert!(codec::encode(&longest).len() < request.len());
    survivors(&longest);
}

#[test]
fn changed_requests_and_replies_parse_within_their_size_or_not_at_all() {
    let keys = vec![identity().public(); 2];
    let (landmarks, relays, proven_under) = (keys.clone(), keys, Some(Hash::ZERO));
    survivors(&Up::Lease(LeaseRequest {
        nonce: 1,
        fresh: true,
        at_least: 2,
        landmarks,
        proven_under,
        relays,
        answer_within_ms: 3,
    }));
    survivors(&Up::Redeem(Redemption::new(&identity(), &identity().public())));
    survivors(&Request::Message { service: "inbox".into(), body: vec![1; 40] });
    survivors(&Reply::Body(vec![2; 40]));
}
