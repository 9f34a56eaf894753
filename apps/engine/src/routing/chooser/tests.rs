//! The chooser against a planner that draws at random from a hundred volunteers, and offers each guard.

use alibi_base::{Hash, PublicKey};
use alibi_proof::Policy;
use alibi_protocol::advice::Plan;
use alibi_records::snapshot::{CircuitKey, Kind};
use rand::seq::SliceRandom;

use super::*;

const DIVERTED: Ending = Ending::Stopped { explained: false };

fn volunteer(number: u8) -> Entry {
    let (key, claimed) = (PublicKey(Hash::of("test", &number).0), "40.42,-3.7".parse().unwrap());
    let (address, circuit_key) = (([10, 0, 0, number], 9000).into(), CircuitKey(key.0));
    Entry { key, address, circuit_key, operator: key, capacity: 10_000, kind: Kind::Volunteer { claimed, ipv6: None } }
}

fn id(relay: &Entry) -> RelayId {
    RelayId::from(&relay.key)
}

struct Client {
    chooser: Chooser,
    random: StdRng,
    volunteers: Vec<Entry>,
    planner_answers: bool,
    standpoint: Standpoint,
    now: Stamp,
}

impl Client {
    fn new(memory: Memory, seed: u64) -> Self {
        let (town, policy) = (Some("38.72,-9.14".parse().unwrap()), Policy::new(["CN".parse().unwrap()], false));
        let mut random = StdRng::seed_from_u64(seed);
        let chooser =
            Chooser::new(Goal { town: town.into(), endpoint: volunteer(200).key, policy }, memory, &mut random);
        let (volunteers, standpoint) = ((0..100).map(volunteer).collect(), Standpoint::default());
        Self { chooser, random, volunteers, planner_answers: true, standpoint, now: Stamp::default() }
    }

    /// One whose every circuit takes the same three relays.
    fn in_smallest_network() -> Self {
        Self { volunteers: (0..3).map(volunteer).collect(), ..Self::new(Memory::default(), 1) }
    }

    fn plan(&mut self, request: &Request) -> Answer {
        if self.volunteers.len() == 3 {
            let routes = vec![Route { hops: (0..3).collect(), rtt_us: 30_000, slack_us: 20_000, crowded: false }];
            return match request.shunned[..] {
                [] => Answer::Plan(Plan { relays: self.volunteers.clone(), routes }),
                _ if request.shunned.iter().any(|it| self.volunteers.iter().all(|relay| id(relay) != *it)) => {
                    Answer::Refused(Cause::AllStopped.into())
                }
                _ => Answer::Refused(Cause::Busy.into()),
            };
        }
        self.volunteers.shuffle(&mut self.random);
        self.volunteers.sort_by_key(|relay| !request.guards.contains(&id(relay)));
        let route = |n: u8| Route {
            hops: Hops::from_iter([n % 5, 5 + n % 6, 11 + n % 7]),
            rtt_us: 30_000,
            slack_us: 20_000,
            crowded: false,
        };
        Answer::Plan(Plan { relays: self.volunteers[..18].to_vec(), routes: (0..32).map(route).collect() })
    }

    /// Follows the chooser to its next circuit, or to a refusal.
    fn build(&mut self) -> Result<Choice, Cause> {
        let deadline = self.now + Duration::from_secs(3_600);
        loop {
            assert!(self.now < deadline, "it waits without end");
            match self.chooser.next(self.now, self.standpoint) {
                Step::Ask(request) => {
                    let answer = self.planner_answers.then(|| self.plan(&request));
                    self.chooser.answered(self.now, answer, self.standpoint);
                }
                Step::Build { choice, .. } => return Ok(choice),
                Step::Wait(until) => self.now = until,
                Step::Refuse { refusal, until } => {
                    self.now = until;
                    return Err(refusal.cause);
                }
                Step::Scout(_) => unreachable!("this planner asks for no pings"),
            }
        }
    }

    /// The seconds at which it tries a circuit in ten minutes, if each ends so, and what it is refused for meanwhile.
    fn tries_s(&mut self, ping_us: u32, ending: Ending) -> (Vec<u64>, Vec<Cause>) {
        let (mut tries_s, mut causes) = (Vec::new(), Vec::new());
        while self.now < Stamp::default() + Duration::from_secs(600) {
            match self.build() {
                Ok(mut choice) => {
                    tries_s.push(self.now.at_least_since(Stamp::default()).as_secs());
                    self.chooser.pinged(&mut choice, 0, ping_us);
                    self.chooser.ended(self.now, &choice, ending);
                }
                Err(cause) => causes.push(cause),
            }
        }
        causes.dedup();
        (tries_s, causes)
    }
}

#[test]
fn stopped_relays_are_never_drawn_together_again_even_with_no_planner() {
    let mut first = Client::new(Memory::default(), 1);
    first.build().unwrap();
    let mut client = Client { planner_answers: false, ..Client::new(first.chooser.memory().clone(), 2) };
    let mut used = BTreeSet::new();
    // So many failures earn waits, after each of which it tries again.
    let not_a_wait = |built: &Result<_, Cause>| *built != Err(Cause::ProbesFail);
    while let Some(Ok(choice)) = std::iter::repeat_with(|| client.build()).take(1_000).find(not_a_wait) {
        assert!(used.insert(RelayId::of_circuit(&choice.relays)));
        client.chooser.ended(client.now, &choice, DIVERTED);
    }
    assert_eq!((used.len(), client.build()), (32, Err(Cause::NoPlanner)));
}

#[test]
fn a_client_past_her_share_of_the_planners_is_refused_only_if_she_has_no_old_plan() {
    let mut planned = Client::new(Memory::default(), 1);
    planned.build().unwrap();
    for (memory, end) in [(planned.chooser.memory().clone(), Ok(())), (Memory::default(), Err(Cause::OverShare))] {
        let mut client = Client { planner_answers: false, ..Client::new(memory, 2) };
        client.chooser.answered(client.now, Some(Answer::Refused(Cause::OverShare.into())), client.standpoint);
        assert_eq!(client.build().map(drop), end);
    }
}

#[test]
fn a_client_keeps_to_three_entries_through_many_failures() {
    let (mut client, mut entries) = (Client::new(Memory::default(), 1), BTreeSet::new());
    for _ in 0..50 {
        let choice = client.build().unwrap();
        entries.insert(choice.relays[0]);
        client.chooser.accepted(&choice);
        (1..=30).for_each(|nth| client.chooser.proved(&choice, nth, 2));
        client.chooser.ended(client.now, &choice, DIVERTED);
    }
    assert_eq!(entries.len(), 3);
}

/// The entries of 200 circuits in a row that a later hop spoils. She restarts after every tenth.
fn entries_when_spoiled(seed: u64, passes_probes: bool, ending: Ending) -> Vec<RelayId> {
    let mut client = Client::new(Memory::default(), seed);
    let spoil = |nth: u64| {
        if nth % 10 == 9 {
            let kept = alibi_base::codec::encode(client.chooser.memory());
            client = Client::new(alibi_base::codec::decode(&kept).unwrap(), 1_000 * nth + seed);
        }
        let choice = (0..10).find_map(|_| client.build().ok()).unwrap();
        if passes_probes {
            client.chooser.accepted(&choice);
        }
        client.chooser.ended(client.now, &choice, ending);
        choice.relays[0]
    };
    (0..200).map(spoil).collect()
}

#[test]
fn spoiled_circuits_show_her_address_to_three_entries_and_one_more_each_time_that_their_run_doubles() {
    let in_probes =
        [Ending::Broken { hop: Some(2) }, Ending::Full { hop: 1 }, Ending::Late { by_us: 9_000, far: true }];
    for (passes_probes, ending) in in_probes.map(|ending| (false, ending)).into_iter().chain([(true, DIVERTED)]) {
        for seed in 0..10 {
            let entries = entries_when_spoiled(seed, passes_probes, ending);
            let shown = [9, 18, 36, 72, 144, 200].map(|run| BTreeSet::from_iter(&entries[..run]).len());
            assert_eq!(shown, [3, 4, 5, 6, 7, 8], "{ending:?}, seed {seed}");
            let turns = entries[9..].chunks(10).flat_map(|between_restarts| between_restarts.chunk_by(RelayId::eq));
            assert!(turns.map(<[_]>::len).max() <= Some(3), "one entry held her");
        }
    }
}

#[test]
fn a_standby_shares_no_relay_with_the_circuit_in_use() {
    for seed in 0..20 {
        let mut client = Client::new(Memory::default(), seed);
        let active = client.build().unwrap();
        client.chooser.accepted(&active);
        client.standpoint.holds = Some(active.relays);
        assert!(client.build().unwrap().relays.iter().all(|relay| !active.relays.contains(relay)));
    }
}

#[test]
fn late_circuits_are_tried_ever_more_slowly_and_the_refusal_says_whose_the_delay_is() {
    let late = Ending::Late { by_us: 15_000, far: false };
    let (tries_s, causes) = Client::new(Memory::default(), 1).tries_s(8_000, late);
    assert!((20..60).contains(&tries_s.len()), "{tries_s:?}");
    assert_eq!(causes, [Cause::TooSlow { by_us: 15_000 }]);
    let (_, causes) = Client::new(Memory::default(), 1).tries_s(68_000, late);
    assert!(matches!(causes[..], [Cause::SlowLastMile { adds_us: 55_000..62_000 }]), "{causes:?}");
}

#[test]
fn a_client_in_a_crowd_tries_a_few_times_and_then_twice_a_minute() {
    let (tries_s, causes) = Client::new(Memory::default(), 1).tries_s(8_000, Ending::Full { hop: 1 });
    assert!(tries_s[3] < 7 && (20..32).contains(&tries_s.len()), "{tries_s:?}");
    assert_eq!(causes, [Cause::Busy]);
}

#[test]
fn a_relay_that_she_cannot_do_without_is_tried_again_after_a_silence_and_never_called_full() {
    let (mut client, silent) = (Client::in_smallest_network(), Ending::Broken { hop: Some(2) });
    let choice = client.build().unwrap();
    client.chooser.ended(client.now, &choice, silent);
    assert_eq!((client.build().map(|again| again.relays), client.now), (Ok(choice.relays), Stamp::default()));

    let (tries_s, causes) = Client::in_smallest_network().tries_s(8_000, silent);
    assert!((20..60).contains(&tries_s.len()), "{tries_s:?}");
    assert_eq!(causes, [Cause::ProbesFail]);
}

#[test]
fn a_relay_that_is_full_or_unlisted_is_not_tried_again_for_want_of_others() {
    for (ending, is_unlisted) in [(Ending::Full { hop: 2 }, false), (Ending::Broken { hop: Some(2) }, true)] {
        let mut client = Client::in_smallest_network();
        let choice = client.build().unwrap();
        if is_unlisted {
            client.chooser.unlisted(client.now, &volunteer(2).key);
        }
        client.chooser.ended(client.now, &choice, ending);
        assert!(client.build().is_err());
    }
}

#[test]
fn relays_hear_of_ample_slack_only_in_a_crowd() {
    let mut client = Client::new(Memory::default(), 1);
    let choice = client.build().unwrap();
    client.chooser.ended(client.now, &choice, Ending::Full { hop: 1 });
    assert!(!choice.is_tolerant() && client.build().unwrap().is_tolerant());
}

#[test]
fn spoiling_honest_circuits_barely_raises_the_share_with_hostile_ends() {
    let hostile: Vec<_> = (0..10).map(|number| id(&volunteer(number))).collect();
    let settle = |seed| {
        let mut client = Client::new(Memory::default(), seed);
        loop {
            let Ok(choice) = client.build() else { continue };
            let [entry, middle, exit] = [0, 1, 2].map(|hop| hostile.contains(&choice.relays[hop]));
            client.chooser.accepted(&choice);
            if entry && exit || !(entry || middle || exit) {
                return entry;
            }
            client.chooser.ended(client.now, &choice, DIVERTED);
        }
    };
    let caught = (0..10_000).filter(|&seed| settle(seed)).count();
    assert!((50..160).contains(&caught), "{caught} in 10,000, where chance alone gives 100");
}

/// How often a client asks in ten minutes, if she is always refused.
fn asks_when_refused(second_ping_us: u32) -> usize {
    let (mut client, mut asked) = (Client::new(Memory::default(), 1), 0);
    let scout = Peer { key: client.volunteers[0].key, address: client.volunteers[0].address };
    while client.now < Stamp::default() + Duration::from_secs(600) {
        match client.chooser.next(client.now, client.standpoint) {
            Step::Ask(request) => {
                let refusal = Answer::Refused(Cause::TooSlow { by_us: 9_000 }.into());
                let answer = if request.pings.is_empty() { Answer::Scout(vec![scout]) } else { refusal };
                client.chooser.answered(client.now, Some(answer), client.standpoint);
                asked += 1;
            }
            Step::Scout(_) => {
                [20_000, second_ping_us].into_iter().for_each(|us| client.chooser.scouted(scout.address, us))
            }
            Step::Refuse { until, .. } => client.now = until,
            other => panic!("{other:?}"),
        }
    }
    asked
}

#[test]
fn a_refusal_stands_for_minutes_unless_it_rests_on_pings_that_met_queues() {
    for (second_ping_us, asks) in [(21_000, 4..10), (60_000, 40..100)] {
        let asked = asks_when_refused(second_ping_us);
        assert!(asks.contains(&asked), "{asked}");
    }
}

#[test]
fn refusals_in_a_slow_spell_end_soon_after_it() {
    for cause in [Cause::NoLandmarkNearClient, Cause::TooSlow { by_us: 1_000 }] {
        let back_s = |seed| {
            let mut client = Client::new(Memory::default(), seed);
            while client.now < Stamp::default() + Duration::from_secs(45) {
                client.chooser.answered(client.now, Some(Answer::Refused(cause.clone().into())), client.standpoint);
                let Step::Refuse { until, .. } = client.chooser.next(client.now, client.standpoint) else { panic!() };
                client.now = until;
            }
            client.now.at_least_since(Stamp::default()).as_secs()
        };
        let mean_s = (0..100).map(back_s).sum::<u64>() / 100;
        assert!(mean_s < 90, "{cause:?}: {mean_s}");
    }
}

#[test]
fn a_plan_that_guessed_her_first_link_wrongly_gets_one_try() {
    let mut client = Client::new(Memory::default(), 1);
    let mut choice = client.build().unwrap();
    client.chooser.pinged(&mut choice, 0, 150_000);
    client.chooser.ended(client.now, &choice, Ending::Late { by_us: 100_000, far: true });
    let Step::Ask(request) = client.chooser.next(client.now, client.standpoint) else { panic!("it kept the plan") };
    assert_eq!(request.pings.iter().map(|ping| ping.rtt_us).collect::<Vec<_>>(), [150_000]);
}

#[test]
fn old_pings_are_dropped_once_her_nearest_relays_all_answer_at_other_times() {
    let pings_after = |now_us: [u32; 3]| {
        let mut client = Client::new(Memory::default(), 1);
        let scouts = Vec::from_iter((100..108).map(|number| volunteer(number).peer()));
        client.chooser.answered(client.now, Some(Answer::Scout(scouts.clone())), client.standpoint);
        assert_eq!(client.chooser.next(client.now, client.standpoint), Step::Scout(scouts.clone()));
        scouts.iter().zip(3..).for_each(|(scout, ms)| client.chooser.scouted(scout.address, ms * 1_000));
        let mut choice = client.build().unwrap();
        client.chooser.pinged(&mut choice, 0, 60_000);
        client.chooser.ended(client.now, &choice, Ending::Late { by_us: 50_000, far: true });
        for nearest in [0..1, 1..3].into_iter().take(if now_us[0] == 3_000 { 1 } else { 2 }) {
            let again = client.chooser.next(client.now, client.standpoint);
            assert_eq!(again, Step::Scout(scouts[nearest.clone()].to_vec()));
            nearest.for_each(|scout| client.chooser.scouted(scouts[scout].address, now_us[scout]));
        }
        let Step::Ask(request) = client.chooser.next(client.now, client.standpoint) else { panic!("it kept the plan") };
        request.pings.len()
    };
    assert_eq!((pings_after([55_000, 60_000, 58_000]), pings_after([55_000, 4_200, 58_000])), (3, 9));
    assert_eq!(pings_after([3_000, 60_000, 58_000]), 9);
}

#[test]
fn an_entry_looks_no_better_for_being_pinged_often() {
    let (mut random, relay) = (StdRng::seed_from_u64(1), volunteer(0).peer());
    let mut mean_us = |count| {
        let reported_us = |_| {
            let mut pings = Pings::default();
            // A mobile link: 3 ms of jitter each way.
            let mut way_us = || 10_000.0 - 3_000.0 * random.random::<f32>().ln();
            (0..count).for_each(|_| pings.note(relay, (way_us() + way_us()) as u32));
            pings.for_planner(4_243)[0].rtt_us
        };
        (0..500).map(reported_us).sum::<u32>() / 500
    };
    let (few_us, many_us) = (mean_us(2), mean_us(30));
    assert!((few_us..few_us + 2_000).contains(&many_us), "{few_us} and {many_us}");
}

/// Whoever could predict the draws could wait on her next circuit. Any other kind of generator fails to compile here.
#[test]
fn relays_are_drawn_by_a_cryptographic_generator_with_a_seed_of_its_own() {
    fn next(generator: &mut impl CryptoRng) -> u64 {
        generator.next_u64()
    }
    let [one, other] = [1, 2].map(|seed| next(&mut Client::new(Memory::default(), seed).chooser.random));
    assert_ne!(one, other);
}

#[test]
fn one_who_has_proved_asks_again_within_half_a_minute_after_each_of_twenty_refusals() {
    let mut client = Client::new(Memory::default(), 1);
    let choice = client.build().unwrap();
    client.chooser.proved(&choice, 1, 2);
    let refuse = |_| {
        client.chooser.answered(
            client.now,
            Some(Answer::Refused(Cause::NoLandmarkNearClient.into())),
            client.standpoint,
        );
        let Step::Refuse { until, .. } = client.chooser.next(client.now, client.standpoint) else { panic!() };
        until.at_least_since(std::mem::replace(&mut client.now, until)).as_secs()
    };
    let waits_s: Vec<_> = (0..21).map(refuse).collect();
    assert!(waits_s[..20].iter().all(|&wait_s| wait_s < 30) && waits_s[20] >= 300, "{waits_s:?}");
}

#[test]
fn a_network_that_is_back_ends_her_back_off_once_for_each_time_that_she_has_proved() {
    let mut client = Client::new(Memory::default(), 1);
    let mut forgives = |proves: bool| {
        let choice = (0..10).find_map(|_| client.build().ok()).unwrap();
        if proves {
            client.chooser.proved(&choice, 1, 2);
        }
        (0..8).for_each(|_| client.chooser.ended(client.now, &choice, Ending::Broken { hop: None }));
        client.chooser.reconnected(client.now) && !client.chooser.is_refusing()
    };
    assert_eq!([false, false, true, false].map(&mut forgives), [true, false, true, false]);
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_crowd_does_not_tell_her_relays_what_she_has_to_spare() {
    let mut client = Client::new(Memory::default(), 1);
    let choice = client.build().unwrap();
    client.chooser.ended(client.now, &choice, Ending::Full { hop: 1 });
    assert!(!client.build().unwrap().is_tolerant(), "a known issue");
}

/// She cannot tell which relay spoiled it, and an entry that kept her could spoil circuits until the exit was its own.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_spoiled_circuit_shows_her_address_to_no_other_entry() {
    let mut client = Client::new(Memory::default(), 1);
    let spoil = |_| {
        let choice = (0..10).find_map(|_| client.build().ok()).unwrap();
        client.chooser.accepted(&choice);
        client.chooser.ended(client.now, &choice, DIVERTED);
        choice.relays[0]
    };
    assert_eq!((0..4).map(spoil).collect::<BTreeSet<_>>().len(), 1, "a known issue");
}

#[test]
fn she_is_not_told_to_try_again_when_every_circuit_is_stopped_for_good() {
    let (tries_s, causes) = Client::in_smallest_network().tries_s(5_000, DIVERTED);
    assert_eq!(tries_s.len(), 1);
    assert_eq!(causes.last(), Some(&Cause::AllStopped));
}
