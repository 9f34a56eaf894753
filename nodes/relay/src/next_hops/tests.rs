//! A relay of a public network, on virtual time, with three replicas that are 40 ms away.

use std::collections::VecDeque;
use std::net::Ipv4Addr;

use alibi_base::{Identity, Peer, PublicKey};
use alibi_onion::client::Route;
use alibi_onion::{ClientCircuit, Incoming};
use alibi_records::DirectoryReplica;
use alibi_records::addresses::Log;
use rand::prelude::*;

use super::*;
use crate::Carrier;
use crate::carrier::tests::carrier_of;
use crate::hook::Honest;

const STEP: Duration = Duration::from_millis(10);
const RTT: Duration = Duration::from_millis(40);
const STRANGER: &str = "198.51.100.99:1";
const NODE: &str = "203.0.113.10:7400";
const NEWCOMER: &str = "198.51.100.4:7400";

fn at(address: &str) -> SocketAddr {
    address.parse().unwrap()
}

fn registry(replica: usize) -> SocketAddr {
    ([192, 0, 2, 1 + replica as u8], 7001).into()
}

fn far(number: u32) -> SocketAddr {
    (Ipv4Addr::from_bits(0x5000_0000 + number), 7400).into()
}

#[derive(Debug, PartialEq, Eq)]
enum Fate {
    Passed,
    Refused,
    Dropped,
}

struct Rig {
    carrier: Carrier<Honest>,
    now: Stamp,
    random: StdRng,
    /// `None` while it is down.
    replicas: [Option<Log>; 3],
    loss: f64,
    answers: VecDeque<(Stamp, SocketAddr, Vec<u8>)>,
    questions: Vec<Question>,
    /// Of questions and answers.
    bytes: usize,
    /// Where all else went.
    sent: Vec<SocketAddr>,
}

impl Rig {
    fn new(listed: &[SocketAddr]) -> Self {
        let replica = |it| DirectoryReplica { key: PublicKey([0; 32]), address: registry(it), registry: registry(it) };
        let mut carrier = carrier_of(400, &Identity::from_seed([1; 32]), (0..3).map(replica).collect());
        assert!(carrier.uplink.next_hops.replace(NextHops::new(0)).is_some());
        let (now, loss, answers, questions, bytes, sent) = Default::default();
        let (random, replicas) = (StdRng::seed_from_u64(1), [1, 2, 3].map(|edition| Some(Log::new(edition << 32))));
        let mut rig = Self { carrier, now, random, replicas, loss, answers, questions, bytes, sent };
        rig.list(listed);
        rig
    }

    fn started(listed: &[SocketAddr]) -> Self {
        let mut rig = Self::new(listed);
        rig.run(Duration::from_secs(1));
        rig
    }

    fn list(&mut self, listed: &[SocketAddr]) {
        self.replicas.iter_mut().flatten().for_each(|log| log.follow(listed.iter().copied()));
    }

    fn hops(&self) -> &NextHops {
        self.carrier.uplink.next_hops.as_ref().unwrap()
    }

    fn run(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f64(STEP).round() as u32 {
            self.carrier.tick(self.now);
            self.carrier.outbox().drain(|to, _, bytes| {
                let Some(replica) = (0..3).find(|&it| registry(it) == to) else { return self.sent.push(to) };
                let Some(question) = Question::decode(bytes) else { return };
                let log = self.replicas[replica].as_ref().filter(|_| !self.random.random_bool(self.loss));
                let answer = log.map(|log| log.answer(question).encode());
                self.questions.push(question);
                self.bytes += bytes.len() + answer.as_ref().map_or(0, Vec::len);
                self.answers.extend(answer.map(|answer| (self.now + RTT, to, answer)));
            });
            self.now = self.now + STEP;
            while let Some((_, from, mut bytes)) = self.answers.pop_front_if(|(due, ..)| *due <= self.now) {
                self.carrier.receive(self.now, Incoming { from, bytes: &mut bytes, tag: 0 });
            }
        }
    }

    fn send_create(&mut self, next: SocketAddr) {
        let route = Route::new([Peer { key: Identity::from_seed([1; 32]).public(), address: next }.into(); 4]);
        ClientCircuit::new(self.now, &mut self.random, &route, |_| Vec::new()).unwrap().transmit(self.now, &mut |it| {
            self.carrier.receive(self.now, Incoming { from: at(STRANGER), bytes: &mut it.bytes.to_vec(), tag: 0 });
        });
    }

    /// What becomes of one create within three seconds, and how long that takes.
    fn create(&mut self, next: &str) -> (Fate, Duration) {
        self.send_create(at(next));
        for waited in (0..300).map(|steps| STEP * steps) {
            self.run(STEP);
            match std::mem::take(&mut self.sent)[..] {
                [] => {}
                [to] if to == at(STRANGER) => return (Fate::Refused, waited),
                [to] if to == at(next) => return (Fate::Passed, waited),
                ref sent => panic!("one create caused {sent:?}"),
            }
        }
        (Fate::Dropped, Duration::ZERO)
    }
}

/// Its own machine, its link, its router's old and new addresses, a host behind its firewall, and the other family.
const UNLISTED: [&str; 8] = [
    "203.0.113.10:53",
    "[::ffff:203.0.113.10]:53",
    "203.0.120.9:7400",
    "203.0.113.4:53",
    "198.51.100.4:53",
    "203.0.114.9:53",
    "[2001:db8:1:2::20]:53",
    "[2001:db8:7::1]:7400",
];

#[test]
fn no_byte_goes_to_an_address_that_is_not_listed_whether_or_not_the_directory_answers() {
    let mut rig = Rig::started(&[at(NODE)]);
    for _ in 0..2 {
        UNLISTED.into_iter().for_each(|next| assert_eq!(rig.create(next).0, Fate::Refused, "{next}"));
        assert_eq!(rig.create(NODE), (Fate::Passed, Duration::ZERO));
        rig.replicas = Default::default();
    }
    rig.run(Duration::from_secs(3_600));
    UNLISTED.into_iter().for_each(|next| assert_eq!(rig.create(next), (Fate::Refused, Duration::ZERO), "{next}"));
    assert_eq!(rig.create(NODE), (Fate::Passed, Duration::ZERO));
}

#[test]
fn a_private_address_is_refused_even_if_the_directory_lists_it() {
    assert_eq!(Rig::started(&[at("10.0.0.1:7400")]).create("10.0.0.1:7400"), (Fate::Refused, Duration::ZERO));
}

#[test]
fn a_relay_that_starts_while_the_directory_is_down_forwards_nothing_until_one_replica_is_back() {
    let mut rig = Rig::new(&[at(NODE)]);
    let [.., last] = std::mem::take(&mut rig.replicas);
    UNLISTED.into_iter().chain([NODE]).for_each(|next| assert_eq!(rig.create(next).0, Fate::Dropped));
    rig.replicas[2] = last;
    rig.run(3 * LONGEST_PATIENCE + RTT);
    assert_eq!((rig.sent.len(), rig.create(NODE)), (0, (Fate::Passed, Duration::ZERO)));
}

#[test]
fn a_relay_that_is_refused_seldom_asks_and_once_it_is_listed_it_asks_at_once() {
    let mut rig = Rig::new(&[at(NODE)]);
    let replicas = std::mem::take(&mut rig.replicas);
    rig.carrier.uplink.next_hops.as_mut().unwrap().see_registration(rig.now, false);
    rig.run(REFRESH_EVERY + RTT);
    assert_eq!(rig.questions.len(), 2);
    rig.replicas = replicas;
    rig.carrier.uplink.next_hops.as_mut().unwrap().see_registration(rig.now, true);
    rig.run(LEAST_GAP + 2 * RTT);
    assert!(rig.hops().are_known());
}

#[test]
fn only_the_first_create_toward_a_newcomer_waits_and_the_directory_is_not_told_where_it_goes() {
    let asked = [NEWCOMER, "198.51.100.5:7400"].map(|next| {
        let mut rig = Rig::started(&[at(NODE)]);
        assert_eq!(rig.create(next), (Fate::Refused, RTT));
        rig.list(&[at(NODE), at(NEWCOMER), at("198.51.100.5:7400")]);
        let (fate, waited) = rig.create(next);
        assert!(fate == Fate::Passed && waited <= LEAST_GAP + RTT, "{fate:?} after {waited:?}");
        assert_eq!([next, NODE].map(|next| rig.create(next)), [const { (Fate::Passed, Duration::ZERO) }; 2]);
        rig.questions
    });
    assert!(asked[0].len() == 3 && asked[0] == asked[1], "{asked:?}");
}

#[test]
fn an_address_is_refused_within_a_minute_of_being_dropped() {
    let mut rig = Rig::started(&[at(NODE), at(NEWCOMER)]);
    rig.list(&[at(NODE)]);
    rig.run(REFRESH_EVERY);
    assert_eq!([NEWCOMER, NODE].map(|next| rig.create(next).0), [Fate::Refused, Fate::Passed]);
}

#[test]
fn a_flood_of_creates_draws_one_packet_for_each_and_four_questions_a_second() {
    let mut rig = Rig::started(&[at(NODE)]);
    for number in 0..1_000 {
        rig.send_create(far(number));
        rig.run(STEP);
    }
    rig.run(Duration::from_secs(1));
    assert!(rig.sent == [at(STRANGER); 1_000] && rig.questions.len() <= 2 + 4 * 10, "{}", rig.questions.len());
}

#[test]
fn no_forged_or_mangled_answer_lists_an_address() {
    let (mut hops, mut log, mut random) = (NextHops::new(1 << 40), Log::new(9), StdRng::seed_from_u64(1));
    log.follow([at(NODE)]);
    let question = Question::decode(&hops.poll(Stamp::default(), &[registry(0)])[0].1).unwrap();
    for _ in 0..20_000 {
        let mut bytes = log.answer(Question { nonce: random.random(), ..question }).encode();
        *bytes.choose_mut(&mut random).unwrap() = random.random();
        hops.receive(&bytes);
    }
    assert!(hops.listed.is_empty() && !hops.are_known());
    assert!(hops.receive(&log.answer(question).encode()) && hops.contains(at(NODE)));
}

/// A twentieth of them are replaced each hour.
#[test]
fn six_thousand_addresses_are_read_in_six_round_trips_and_followed_for_under_100_kb_an_hour() {
    let listed = |minute: u32| Vec::from_iter((5 * minute..5 * minute + 6_000).map(far));
    let mut rig = Rig::new(&listed(0));
    rig.run(6 * RTT);
    assert!(rig.hops().are_known() && std::mem::take(&mut rig.bytes) < 170_000);
    for minute in 1..=60 {
        rig.list(&listed(minute));
        rig.run(REFRESH_EVERY);
    }
    assert!(rig.bytes < 100_000, "{}", rig.bytes);
    assert!(rig.hops().listed.len() == 6_000 && listed(60).into_iter().all(|it| rig.hops().contains(it)));
}

#[test]
fn it_never_loses_a_listed_address_and_ends_with_just_those_through_losses_restarts_and_new_editions() {
    for seed in 0..10 {
        let (lasting, mut random) = (Vec::from_iter((0..300).map(far)), StdRng::seed_from_u64(seed));
        let (mut rig, mut listed) = (Rig::started(&lasting), Vec::new());
        rig.loss = 0.2;
        for _ in 0..40 {
            rig.replicas[random.random_range(0..3)] = random.random_bool(0.7).then(|| Log::new(random.random()));
            listed = lasting.iter().copied().chain((300..900).filter(|_| random.random()).map(far)).collect();
            rig.list(&listed);
            rig.send_create(far(1_000));
            for _ in 0..random.random_range(1..100) {
                rig.run(RTT);
                assert!(lasting.iter().step_by(30).all(|it| rig.hops().contains(*it)), "seed {seed}");
            }
        }
        (rig.loss, rig.replicas[1]) = (0.0, Some(Log::new(random.random())));
        rig.list(&listed);
        rig.run(2 * REFRESH_EVERY);
        assert!(rig.hops().listed.len() == listed.len() && listed.iter().all(|it| rig.hops().contains(*it)));
    }
}
