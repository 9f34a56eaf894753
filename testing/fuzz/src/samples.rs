//! Genuine inputs to start from. Most come from the files that the first release stored for the upgrade test.

use std::collections::HashMap;
use std::io::Read;
use std::sync::LazyLock;

use alibi_base::{Hash, Identity, Peer, PublicKey, codec};
use alibi_log::calls::Submit;
use alibi_planner::{Map, Planning};
use alibi_proof::{Disc, Point, Policy};
use alibi_protocol::advice::{Feedback, Goal, Heard, Outcome, Timing};
use alibi_protocol::upload::{Ask, Manifest, measure};
use alibi_protocol::{Claims, Down, Invitation, Lease, Moment, Up};
use alibi_records::Network;
use alibi_records::receipts::{Checkpoint, Context, Listing, Record, Shift};
use alibi_records::registration::{Descriptor, Endorsement, Registration, Request, Ticket};
use alibi_records::snapshot::{CircuitKey, Entry, Kind};
use alibi_records::witness::{Answer, Epoch, GroupName, Held, Move, Question, Reading, Standing, WitnessSet};
use base64::prelude::{BASE64_STANDARD, Engine};
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::call::Call;

const ARCHIVE: &[u8] = include_bytes!("../../../cli/tests/upgrade/stored/alibi-0.1.0.tar.gz");
const PARIS: (f64, f64) = (48.86, 2.35);
const MADRID: (f64, f64) = (40.42, -3.7);

/// The files of homes, each with a home that has it. An input's first byte picks one.
pub const SETTINGS: [(&str, &str); 8] = [
    (".", "layout.toml"),
    ("bo", "network.toml"),
    ("bo", "node.toml"),
    ("bo", "contacts.toml"),
    ("bo", "position.toml"),
    ("bo", "identity.key"),
    ("volunteer-0", "node.toml"),
    ("alibi-network/hosts/127.0.77.1/endpoint-7400", "node.toml"),
];

pub fn stored(path: &str) -> Vec<u8> {
    static FILES: LazyLock<HashMap<String, Vec<u8>>> = LazyLock::new(|| {
        let mut archive = tar::Archive::new(flate2::read::GzDecoder::new(ARCHIVE));
        let read = |mut file: tar::Entry<'_, _>| {
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes).unwrap();
            (file.path().unwrap().to_string_lossy().trim_start_matches("./").to_owned(), bytes)
        };
        archive.entries().unwrap().map(Result::unwrap).map(read).collect()
    });
    FILES[path.trim_start_matches("./")].clone()
}

fn text(path: &str) -> String {
    String::from_utf8(stored(path)).unwrap()
}

pub static NETWORK: LazyLock<Network> = LazyLock::new(|| text("invitation.txt").parse::<Invitation>().unwrap().network);

/// Every exported line, without its checkpoint, which may bear other signatures too.
pub static GENUINE_LINES: LazyLock<Vec<Value>> = LazyLock::new(|| {
    let lines = text("all.jsonl") + &text("harbour.bundle");
    let mut lines: Vec<Value> = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    lines.retain(|line| line["evidence"].is_object());
    lines.iter_mut().for_each(|line| drop(line["evidence"]["checkpoint"].take()));
    lines
});

pub struct Receipt {
    pub context: Context,
    record: Record,
    pub listing: Listing,
    pub checkpoint: Checkpoint,
}

pub static RECEIPT: LazyLock<Receipt> = LazyLock::new(|| {
    fn unpack<T: DeserializeOwned>(field: &Value) -> T {
        codec::decode(&BASE64_STANDARD.decode(field.as_str().unwrap()).unwrap()).unwrap()
    }
    let evidence = serde_json::from_str::<Value>(text("all.jsonl").lines().next().unwrap()).unwrap()["evidence"].take();
    Receipt {
        context: unpack(&evidence["context"]),
        record: unpack(&evidence["record"]),
        listing: unpack(&evidence["listing"]),
        checkpoint: serde_json::from_value(evidence["checkpoint"].clone()).unwrap(),
    }
});

fn point((lat, lon): (f64, f64)) -> Point {
    Point::from_degrees(lat, lon).unwrap()
}

/// An endpoint, a landmark and some volunteers, whose keys are easy to guess.
pub static ENTRIES: LazyLock<Vec<Entry>> = LazyLock::new(|| {
    let entry = |number: u8| {
        let (key, place) = (PublicKey([number; 32]), point([PARIS, MADRID][usize::from(number % 2)]));
        let kind = match number {
            0 => Kind::Endpoint { name: "paris".into(), surveyed: Disc::new(place, 1000), steady: true, root: None },
            1 => Kind::Landmark { surveyed: Disc::new(place, 1000), steady: true, root: None },
            _ => Kind::Volunteer { claimed: place, ipv6: None },
        };
        let address = ([192, 0, 2, number], 7400).into();
        Entry { key, address, circuit_key: CircuitKey(key.0), operator: key, capacity: 10_000, kind }
    };
    (0..10).map(entry).collect()
});

fn timings() -> Vec<Timing> {
    let rtt_us = |entry: &Entry| (entry.place().approx_distance_m(point(PARIS)) / 90.0) as u32 + 500;
    let timing =
        |entry: &Entry| Timing { node: (&entry.key).into(), heard: Heard::Near { rtt_us: rtt_us(entry), load: 0 } };
    ENTRIES[1..].iter().map(timing).collect()
}

pub fn map() -> Map {
    let mut map = Map::default();
    ENTRIES.iter().for_each(|entry| map.list(entry));
    (0..5).for_each(|_| map.surveyed(&ENTRIES[0].key, &timings()));
    map
}

pub fn goal() -> Goal {
    let policy = Policy::new(["RU".parse().unwrap()], false);
    Goal { town: Some(point(MADRID)).into(), endpoint: ENTRIES[0].key, policy }
}

pub fn registration() -> Registration {
    let identity = Identity::from_seed([9; 32]);
    let (circuit_key, endorsement) = (CircuitKey([1; 32]), Endorsement::new(&identity, &identity.public()));
    let descriptor = Descriptor { port: 1, ipv6: None, circuit_key, claimed: point(PARIS), capacity: 9, endorsement };
    Registration::new(&identity, descriptor, Ticket { position: 3, seal: [4; 16] })
}

pub fn registrations() -> Vec<Vec<u8>> {
    vec![Request::new(1, Some(registration())).encode()]
}

pub fn ups() -> Vec<Vec<u8>> {
    let plan = codec::encode(&Up::Plan { nonce: 1, request: alibi_protocol::advice::Request::new(goal()) });
    let relays = [3, 2, 4].into_iter().map(|index| (&ENTRIES[index].key).into()).collect();
    let feedback = Up::Feedback(Feedback {
        relays,
        outcome: Outcome::Tight,
        late_stage: Some(1),
        pings_us: [500, 12_000, 13_000].into_iter().collect(),
    });
    let (context, run) = (Some(RECEIPT.context.clone().into()), RECEIPT.record.run.clone());
    let claims = Up::Claims(Claims { context, run, notice_within_ms: 2_000 });
    let item = Some((alibi_records::receipts::ItemTag([1; 16]), Default::default()));
    let inquiry = Up::Inquiry { item, running: Some(RECEIPT.context.session.id()) };
    vec![[codec::encode(&feedback), plan.clone()].concat(), plan, codec::encode(&claims), codec::encode(&inquiry)]
}

pub fn downs() -> Vec<Vec<u8>> {
    let (request, random) = (alibi_protocol::advice::Request::new(goal()), &mut StdRng::seed_from_u64(0));
    let answer = Planning::new(Default::default()).answer(&map(), &request, random);
    let volunteers = alibi_records::volunteers::Volunteers::new(RECEIPT.listing.head, ENTRIES.iter());
    let plan = Down::Plan { nonce: 1, answer: Some(alibi_protocol::Vouched::new(answer, &volunteers).into()) };
    let (head, anchors) = (RECEIPT.listing.head, Some(RECEIPT.listing.anchors.clone()));
    let lease = Lease {
        nonce: 1,
        head,
        read_age_ms: 5,
        read_begun: Moment::new(&[1; 32], 9),
        open_shards: vec![0, 1],
        anchors,
        unlisted: Vec::new(),
    };
    [plan, Down::Lease(lease.into()), Down::Findings(Default::default())].iter().map(codec::encode).collect()
}

pub fn shifts() -> Vec<Vec<u8>> {
    vec![codec::encode(&(Shift { stage: 0, before_us: 9_000, during_us: 90_000, seqs: 1..9 }, &RECEIPT.context))]
}

pub fn calls() -> Vec<Vec<u8>> {
    let (contexts, runs) = (vec![RECEIPT.context.clone().into()], vec![RECEIPT.record.run.clone()]);
    let note = codec::decode(&codec::encode(&RECEIPT.checkpoint)).unwrap();
    let calls = [
        Call::Submit(Submit { contexts, runs, ..Submit::default() }),
        Call::Checkpoint(note),
        Call::Survey(timings()),
        Call::Registers(reading().into()),
    ];
    calls.iter().map(codec::encode).collect()
}

/// From witnesses that the network's operator did not name.
fn reading() -> Reading {
    let (witness, question) = (Identity::from_seed([7; 32]), Question { nonce: Hash::ZERO, only: None });
    let peers = vec![Peer { key: witness.public(), address: ([192, 0, 2, 1], 1).into() }];
    let set = WitnessSet::first(&witness, peers.clone());
    let held = Held::begun_by(Move::new(&witness, &set, GroupName::Directory, Epoch::default(), peers));
    let standing = Standing { set: set.clone(), copied: Some(0) };
    Reading {
        set,
        question,
        answers: vec![Answer::new(&witness, &question, standing, vec![(GroupName::Directory, held)])],
    }
}

pub fn uploads() -> Vec<Vec<u8>> {
    let (size, sha256) = measure(&b"news"[..]).unwrap();
    let manifest = Manifest { name: "a.txt".into(), size, sha256 };
    let piece = Ask::Piece { id: manifest.id(&Hash::ZERO), index: 0, bytes: b"news".into() };
    let offer = Ask::Offer { secret: Hash::ZERO, manifest };
    vec![codec::encode(&(&offer, piece, &offer))]
}

/// One piece, another behind it, the first again, and both keys.
pub fn pieces() -> Vec<Vec<u8>> {
    let piece = |keys: &[(u64, [u8; 32])], offset: u64, bytes: &[u8]| codec::encode(&(keys, offset, bytes));
    let keys = piece(&[(4, [1; 32]), (0, [2; 32])], 8, b"");
    vec![[piece(&[], 0, b"news"), piece(&[], 4, b"more"), piece(&[], 0, b"anew"), keys].concat()]
}

/// A receipt, and a bundle without its borders and its long policies.
pub fn exports() -> Vec<Vec<u8>> {
    let short = |file| text(file).split_inclusive('\n').filter(|line| line.len() < 5000).take(4).collect::<String>();
    vec![short("all.jsonl").lines().next().unwrap().into(), short("harbour.bundle").into()]
}

pub fn typed() -> Vec<Vec<u8>> {
    let typed = ["nru, {BY};United Kingdom", "oEU + Türkiye", "aspies=14 eyes", "m4.5%", "d2026-02-28"];
    let others = [format!("k{}", Hash::ZERO), format!("i{}", text("invitation.txt"))];
    typed.map(String::from).into_iter().chain(others).map(String::into_bytes).collect()
}

pub fn settings() -> Vec<Vec<u8>> {
    let seed = |(which, (home, name))| [vec![which], stored(&format!("{home}/{name}"))].concat();
    (0..).zip(SETTINGS).map(seed).collect()
}

pub fn stores() -> Vec<Vec<u8>> {
    let bucket = "endpoint = 'http://127.0.0.1:9'\nname = 'n'\naccess_key_id = 'a'\nsecret_access_key = 's'";
    let folders = "folders = ['/a', '/b']\ndisk_gb = 0.5\ncheck_days = 7";
    vec![folders.into(), format!("folders = ['/a']\n[[bucket]]\n{bucket}").into_bytes()]
}
