use std::collections::BTreeSet;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_proof::{Borders, Terms, Timings};

use super::*;
use alibi_client::chooser::{Chooser, Ending, Losses, Memory, Probing, Step};
use alibi_protocol::advice::Cause;

const DIVERTED: Losses = Losses { all: 4, narrow: 0 };
const JITTERED: Losses = Losses { all: 4, narrow: 4 };

/// A chooser whose every probe takes as long as the test says.
struct Client {
    chooser: Chooser,
    terms: Terms,
    now: Stamp,
}

impl Client {
    fn new(memory: Memory, seed: u64) -> Self {
        let goal = Iberia::goal();
        let terms = Terms::new(Borders::current(), &goal.policy, goal.client, &[], point(PARIS).into()).unwrap();
        Self { chooser: Chooser::new(goal, memory, &mut StdRng::seed_from_u64(seed)), terms, now: Stamp::default() }
    }

    /// Follows the chooser to its next circuit, or to a refusal. With no network, no planner answers.
    fn build(&mut self, mut network: Option<&mut Iberia>) -> Result<[PublicKey; 3], Cause> {
        loop {
            match self.chooser.next(self.now) {
                Step::Ask(request) => self.chooser.answered(self.now, network.as_mut().map(|it| it.answer(&request))),
                Step::Build { hops, .. } => return Ok(hops.map(|hop| hop.key)),
                Step::Wait(until) | Step::Pause(until) => self.now = until,
                Step::Refuse { refusal, until } => {
                    self.now = until;
                    return Err(refusal.cause);
                }
                Step::Scout(_) => panic!("the bound is loose"),
            }
        }
    }

    fn probe_once(&mut self, slack_us: i32) -> Probing {
        let rtt_us = self.terms.max_rtt_us().unwrap().saturating_add_signed(-slack_us);
        let timings = Timings { rtt_us, entry_rtt_us: None, exit_rtt_us: None, stages: Default::default() };
        self.chooser.probed(self.now, &self.terms, Some(&timings))
    }

    /// Probes until the chooser decides, and returns whether it keeps the circuit.
    fn probe(&mut self, slack_us: i32) -> bool {
        let mut probes = std::iter::repeat_with(|| self.probe_once(slack_us));
        probes.find(|probing| *probing != Probing::Again) == Some(Probing::Use)
    }
}

#[test]
fn stopped_relays_are_never_drawn_together_again_even_with_no_planner() {
    let (mut network, mut first) = (Iberia::new(|_, _| {}), Client::new(Memory::default(), 1));
    first.build(Some(&mut network)).unwrap();
    let (mut client, mut used) = (Client::new(first.chooser.memory().clone(), 2), BTreeSet::new());
    // So many failures earn waits, after each of which it tries again.
    let not_a_wait = |built: &Result<_, Cause>| *built != Err(Cause::ProbesFail);
    while let Some(Ok(mut relays)) = std::iter::repeat_with(|| client.build(None)).find(not_a_wait) {
        relays.sort();
        assert!(used.insert(relays) && client.probe(20_000));
        client.chooser.ended(client.now, Ending::Stopped, DIVERTED);
    }
    assert!(used.len() > 20, "{}", used.len());
    assert_eq!(client.build(None), Err(Cause::NoPlanner));
}

#[test]
fn a_planner_moves_on_from_the_circuits_that_are_stopped() {
    let mut network = Iberia::new(|_, _| {});
    (6..100).for_each(|number| network.map.unlist(&key(number)));
    let (mut client, mut used) = (Client::new(Memory::default(), 1), BTreeSet::new());
    // There are so many ways to take three of six.
    for _ in 0..20 {
        let mut relays = client.build(Some(&mut network)).unwrap();
        relays.sort();
        assert!(used.insert(relays) && client.probe(20_000));
        (0..100).for_each(|_| client.chooser.proved());
        client.chooser.ended(client.now, Ending::Stopped, DIVERTED);
    }
    let shunned = used.iter().map(|keys| RelayId::of_circuit(keys.each_ref().map(RelayId::from))).collect();
    let answer = network.answer(&Request { shunned, ..Request::new(Iberia::goal()) });
    assert!(matches!(answer, Answer::Refused(refusal) if refusal.cause == Cause::ProbesFail));
}

#[test]
fn a_client_keeps_to_three_entries_through_many_failures() {
    let (mut network, mut client) = (Iberia::new(|_, _| {}), Client::new(Memory::default(), 1));
    let mut entries = BTreeSet::new();
    for _ in 0..50 {
        entries.insert(client.build(Some(&mut network)).unwrap()[0]);
        assert!(client.probe(20_000));
        if let Some(request) = client.chooser.refresh(client.now) {
            client.chooser.answered(client.now, Some(network.answer(&request)));
        }
        (0..30).for_each(|_| client.chooser.proved());
        client.chooser.ended(client.now, Ending::Stopped, DIVERTED);
    }
    assert_eq!(entries.len(), 3);
}

#[test]
fn circuits_with_too_little_slack_are_dropped_ever_more_slowly() {
    let (mut network, mut client) = (Iberia::new(|_, _| {}), Client::new(Memory::default(), 1));
    let mut tries = 0;
    while client.now < Stamp::default() + Duration::from_secs(600) {
        match client.build(Some(&mut network)) {
            Ok(_) => tries += u32::from(!client.probe(-200)),
            Err(cause) => assert_eq!(cause, Cause::ProbesFail),
        }
    }
    assert!((20..60).contains(&tries), "{tries}");
}

#[test]
fn only_misses_that_the_probes_foretold_bring_no_pause() {
    // How long it waits in all, over twelve circuits that each have this slack, prove so many, and are stopped.
    let waited_s = |slack_us, proved, losses| {
        let (mut network, mut client) = (Iberia::new(|_, _| {}), Client::new(Memory::default(), 1));
        for _ in 0..12 {
            while client.build(Some(&mut network)).is_err() || !client.probe(slack_us) {}
            (0..proved).for_each(|_| client.chooser.proved());
            client.chooser.ended(client.now, Ending::Stopped, losses);
        }
        client.now.at_least_since(Stamp::default()).as_secs()
    };
    assert_eq!(waited_s(1_000, 5, JITTERED), 0);
    for (slack_us, proved, losses) in [(1_000, 5, DIVERTED), (20_000, 5, JITTERED), (1_000, 0, JITTERED)] {
        assert!(waited_s(slack_us, proved, losses) > 300, "{slack_us} {proved} {losses:?}");
    }
}

#[test]
fn one_probe_in_time_is_enough_only_after_a_circuit_that_jitter_stopped() {
    for (losses, expected) in [(JITTERED, Probing::Use), (DIVERTED, Probing::Again)] {
        let (mut network, mut client) = (Iberia::new(|_, _| {}), Client::new(Memory::default(), 1));
        while client.build(Some(&mut network)).is_err() || !client.probe(1_000) {}
        (0..20).for_each(|_| client.chooser.proved());
        client.chooser.ended(client.now, Ending::Stopped, losses);
        client.build(Some(&mut network)).unwrap();
        assert_eq!(client.probe_once(300), expected);
    }
}

#[test]
fn a_client_in_a_crowd_tries_a_few_times_and_then_twice_a_minute() {
    let (mut network, mut client) = (Iberia::new(|_, _| {}), Client::new(Memory::default(), 1));
    let mut tries_s = Vec::new();
    while client.now < Stamp::default() + Duration::from_secs(600) {
        match client.build(Some(&mut network)) {
            Ok(_) => {
                tries_s.push(client.now.at_least_since(Stamp::default()).as_secs());
                client.chooser.ended(client.now, Ending::Full { hop: 1 }, Losses::default());
            }
            Err(cause) => assert_eq!(cause, Cause::Busy),
        }
    }
    assert!(tries_s[3] < 7 && (20..32).contains(&tries_s.len()), "{tries_s:?}");
}

#[test]
fn relays_hear_of_ample_slack_only_in_a_crowd() {
    let (mut network, mut client) = (Iberia::new(|_, _| {}), Client::new(Memory::default(), 1));
    client.build(Some(&mut network)).unwrap();
    assert!(!client.chooser.is_tolerant());
    client.chooser.ended(client.now, Ending::Full { hop: 1 }, Losses::default());
    client.build(Some(&mut network)).unwrap();
    assert!(client.chooser.is_tolerant());
}

/// The planner hears nothing here, so only the client's own rules stand in the way.
#[test]
fn spoiling_honest_circuits_barely_raises_the_share_with_hostile_ends() {
    let (mut network, hostile): (_, Vec<PublicKey>) = (Iberia::new(|_, _| {}), (0..10).map(key).collect());
    let mut settle = |seed| {
        let mut client = Client::new(Memory::default(), seed);
        loop {
            let Ok(relays) = client.build(Some(&mut network)) else { continue };
            let [entry, middle, exit] = relays.map(|relay| hostile.contains(&relay));
            assert!(client.probe(20_000));
            if entry && exit || !(entry || middle || exit) {
                return entry;
            }
            client.chooser.ended(client.now, Ending::Stopped, DIVERTED);
        }
    };
    let caught = (0..10_000).filter(|&seed| settle(seed)).count();
    assert!((50..160).contains(&caught), "{caught} in 10,000, where chance alone gives 100");
}
