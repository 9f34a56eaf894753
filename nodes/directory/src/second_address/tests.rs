use alibi_base::Identity;
use alibi_records::registration::{Descriptor, Endorsement, REQUEST_BYTES};

use super::*;

const OWN: &str = "2001:db8::1";
const REPLICA: &str = "3fff:1::2";
const SOUND: &str = "3fff:2::2";
const STRANGERS: &str = "2001:db8::53";

impl AsMut<Self> for Application {
    fn as_mut(&mut self) -> &mut Self {
        self
    }
}

fn application(start: u8, ipv6: &str) -> Application {
    let (node, claimed) = (Identity::from_seed([1; 32]), "1,2".parse().unwrap());
    let (circuit_key, endorsement) = (CircuitKey([start; 32]), Endorsement::new(&node, &node.public()));
    let descriptor = Descriptor { port: 1, ipv6: ipv6.parse().ok(), circuit_key, claimed, capacity: 1, endorsement };
    Application { key: node.public(), ip: [192, 0, 2, 1].into(), descriptor, ticket_position: 0 }
}

/// Whether an address is kept, and how many bytes go there. `answer` says from where a challenge to an address is
/// answered, if at all. One relay is listed at [`OWN`].
fn check(
    checks: &mut Checks<Application>,
    application: Application,
    mut answer: impl FnMut(SocketAddr) -> Option<SocketAddr>,
) -> (bool, usize) {
    check_at(REPLICA, checks, application, |to, _| answer(to))
}

/// The same, by a replica at this address. `answer` is told how long the check has run.
fn check_at(
    replica: &str,
    checks: &mut Checks<Application>,
    application: Application,
    mut answer: impl FnMut(SocketAddr, Duration) -> Option<SocketAddr>,
) -> (bool, usize) {
    let began = checks.rounds.last().map_or_else(Instant::now, |round| round.left + CHALLENGE_EVERY);
    let (mut now, mut outbox, mut sent) = (began, Outbox::default(), 0);
    let (address, circuit_key) = (stated(&application), application.descriptor.circuit_key.0);
    let witness = Peer { key: application.key, address: own() };
    let mut done = checks.take(now, application, |_| true);
    while done.is_none() {
        done = checks.tick(now, || vec![witness], |_| replica.parse().ok(), &mut outbox).pop();
        outbox.drain(|to, _, bytes| {
            sent += if Some(to) == address { bytes.len() } else { 0 };
            let reply =
                Answer { nonce: Challenge::decode(bytes).unwrap().nonce, circuit_key, load: Default::default() };
            done = answer(to, now - began).and_then(|from| checks.receive(from, &reply.encode())).or(done.take());
        });
        now += POLL;
    }
    (done.unwrap().descriptor.ipv6.is_some(), sent)
}

fn own() -> SocketAddr {
    SocketAddr::new(OWN.parse().unwrap(), 1)
}

fn only_own(to: SocketAddr) -> Option<SocketAddr> {
    (to == own()).then_some(to)
}

#[test]
fn a_strangers_address_is_left_out_and_gets_less_than_the_liar_sent() {
    let (is_kept, sent) = check(&mut Checks::new(), application(1, STRANGERS), only_own);
    assert!(!is_kept && sent < REQUEST_BYTES, "{sent}");
    assert!(!check(&mut Checks::new(), application(1, STRANGERS), |_| Some(own())).0, "answered from elsewhere");
}

#[test]
fn an_address_is_checked_once_for_each_run_and_again_when_it_changes() {
    let (mut checks, mut losses) = (Checks::new(), 0..3);
    assert!(check(&mut checks, application(1, OWN), |to| losses.next().is_none().then_some(to)).0);
    assert_eq!(check(&mut checks, application(1, OWN), |_| None), (true, 0));
    assert!(!check(&mut checks, application(1, STRANGERS), only_own).0);
    assert!(check(&mut checks, application(2, OWN), |_| None).1 > 0);
    assert!(check(&mut checks, application(2, SOUND), Some).0);
    assert!(!check(&mut checks, application(3, SOUND), only_own).0);
    assert!(check(&mut checks, application(2, OWN), only_own).0);
}

#[test]
fn a_replica_whose_ipv6_is_missing_or_broken_takes_no_entry_away() {
    let honest = application(1, OWN);
    assert_eq!(Checks::new().take(Instant::now(), honest.clone(), |_| false), Some(honest.clone()));
    assert!(check(&mut Checks::new(), honest.clone(), |_| None).0);
    let mut once_working = Checks::new();
    assert!(!check(&mut once_working, application(1, STRANGERS), only_own).0);
    assert!(check(&mut once_working, honest, |_| None).0);
}

#[test]
fn a_neighbour_does_not_vouch_for_a_broken_line() {
    for replica in ["2001:db8::2", "2001:db8:ffff::2"] {
        let mut checks = Checks::new();
        assert!(check_at(replica, &mut checks, application(1, OWN), |to, _| only_own(to)).0);
        assert!(check_at(replica, &mut checks, application(1, SOUND), |to, _| only_own(to)).0, "{replica}");
    }
}

#[test]
fn neighbours_do_not_crowd_out_the_far_relays_and_only_a_few_are_challenged() {
    let relays = |ip: &'static str, count| {
        (1..=count)
            .map(move |port| Peer { key: PublicKey([2; 32]), address: (ip.parse::<IpAddr>().unwrap(), port).into() })
    };
    for (far, expected) in [(1, 1), (9, WITNESSES)] {
        let (mut checks, mut outbox, now, mut sent) = (Checks::new(), Outbox::default(), Instant::now(), 0);
        checks.take(now, application(1, STRANGERS), |_| true);
        let listed = || relays("3fff:1::3", 500).chain(relays(SOUND, far)).collect();
        checks.tick(now, listed, |_| REPLICA.parse().ok(), &mut outbox);
        outbox.drain(|to, _, _| sent += usize::from(to.ip().to_string() == SOUND));
        assert_eq!(sent, expected);
    }
}

#[test]
fn a_line_that_breaks_or_comes_back_during_a_check_takes_no_entry_away() {
    for (turn, worked) in (0..70).flat_map(|polls| [(POLL * polls, false), (POLL * polls, true)]) {
        let answer = |to, time| ((time < turn) == worked).then_some(to);
        assert!(check_at(REPLICA, &mut Checks::new(), application(1, SOUND), answer).0, "{turn:?} {worked}");
    }
}

/// It looks just the same as a liar beside an honest relay.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_replica_that_reaches_only_some_other_providers_takes_no_entry_away() {
    assert!(check(&mut Checks::new(), application(1, SOUND), only_own).0, "a known issue");
}
