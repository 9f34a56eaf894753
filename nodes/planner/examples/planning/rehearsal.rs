//! Every client's real chooser against one real planner, with the world's links, jitter, queues, liars and spoilers.
//! Of its events, only changes of rate and relays that leave take place.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_client::chooser::{Chooser, Ending, Losses, Memory, Probing, Step, is_clear_miss, slack_us};
use alibi_judge::{Costs, Judge, Outcome, Report, Trip};
use alibi_planner::{Planning, Settings};
use alibi_proof::{Borders, Disc, Terms, Timings};
use alibi_protocol::advice::{Answer, Request};
use alibi_records::snapshot::Entry;
use alibi_world::{Action, Client, World};
use rand::Rng;

use crate::stage::{STEP, Stage, number};
use crate::tally::{Tally, UNPROVED};
use crate::uplink::Uplink;

/// How long the surveyors have worked when the clients start, and over how long those do.
const HEAD_START_S: u64 = 5;
const STARTS_WITHIN: Duration = Duration::from_secs(5);
/// How long an offer waits for a circuit.
const PATIENCE_US: i64 = 10_000_000;

struct Player<'a> {
    client: &'a Client,
    chooser: Chooser,
    state: State,
    /// On its rate.
    factor: f64,
    /// When it next acts, unless it has a circuit.
    due: Stamp,
    /// When the offers that wait were made.
    waiting_us: VecDeque<i64>,
}

enum State {
    Working,
    Refusing(String),
    Sending(Box<Circuit>),
}

struct Circuit {
    terms: Terms,
    relays: [usize; 3],
    /// The RTT of each link without jitter.
    links_us: [f64; 4],

    spoiled: bool,
    hostile_ends: bool,
    has_landmark: bool,
    losses: Losses,
}

struct Rehearsal<'a> {
    stage: Stage<'a>,
    planning: Planning,
    hostile: Vec<bool>,
    tally: Tally,
}

pub fn run(world: &World, settings: Settings, late_us: f64) -> anyhow::Result<()> {
    let (mut stage, planning) = (Stage::new(world)?, Planning::new(settings));
    stage.late_us = late_us;
    let mut play = Rehearsal { stage, planning, hostile: world.hostile_relays(), tally: Tally::default() };
    play.stage.survey_for(HEAD_START_S);
    let player = |(client, seed)| {
        let due = play.stage.now + STARTS_WITHIN.mul_f64(play.stage.random.random());
        Player {
            client,
            chooser: Chooser::new(
                play.stage.goal(client),
                Memory::default(),
                &mut <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(seed),
            ),
            state: State::Working,
            factor: 1.0,
            due,
            waiting_us: VecDeque::new(),
        }
    };
    let mut players: Vec<Player> = world.clients.iter().zip(0..).map(player).collect();
    let (mut judge, mut events) = (Judge::new(Arc::new(world.clone())), world.events.iter().peekable());
    let steps = |seconds: f64| (seconds / STEP.as_secs_f64()) as i64;
    for step in -steps(world.settings.warmup_s)..steps(world.settings.duration_s) {
        while let Some(event) = events.next_if(|event| steps(event.at_s) <= step) {
            match event.action {
                Action::Rate { client: Some(client), factor } => players[client].factor = factor,
                Action::Leave { relay } => play.stage.uplinks[relay].is_up = false,
                _ => {}
            }
        }
        play.stage.step();
        for (index, player) in players.iter_mut().enumerate().filter(|(_, player)| player.client.per_minute > 0.0) {
            play.act(player);
            let offered_us = step * STEP.as_micros() as i64;
            let expected = player.factor * player.client.per_minute / 60.0 * STEP.as_secs_f64();
            for _ in 0..(expected + play.stage.random.random::<f64>()) as u32 {
                player.waiting_us.push_back(offered_us);
                // The judge is told only of the offer, from which it works out the ceiling.
                let (policy, outcome) = (player.client.policy, Outcome::Refused);
                judge.trip(&Trip { client: index, policy, outcome, reason: None, offered_us, sent: None });
            }
            play.dispatch(player, offered_us);
        }
    }
    for player in &players {
        if let State::Sending(circuit) = &player.state {
            play.tally.last_circuit(circuit.has_landmark, circuit.hostile_ends);
        }
    }
    let seconds = play.stage.now.at_least_since(Stamp::default()).as_secs();
    println!("survey: {} challenges a second", play.stage.challenges / seconds);
    let report = Report::new(world, &judge.finish(), Costs::default())?;
    play.tally.print(&report);
    for (slack_us, share) in crate::best::shares(&play.stage) {
        let of_ceiling = 100.0 * share * report.offered as f64 / report.provable as f64;
        println!("a circuit with over {slack_us} µs of slack exists for {of_ceiling:.1}% of the ceiling");
    }
    Ok(())
}

impl Rehearsal<'_> {
    fn ask(&mut self, chooser: &mut Chooser, request: &Request) {
        let answer = self.planning.answer(&self.stage.map, request, &mut self.stage.random);
        let kind = match answer {
            Answer::Plan(_) => "plans",
            Answer::Scout(_) => "scoutings",
            Answer::Refused(_) => "refusals",
        };
        *self.tally.answers.entry(kind).or_default() += 1;
        chooser.answered(self.stage.now, Some(answer));
    }

    fn act(&mut self, player: &mut Player) {
        let (now, chooser) = (self.stage.now, &mut player.chooser);
        if matches!(player.state, State::Sending(_)) || now < player.due {
            return;
        }
        match chooser.next(now) {
            Step::Ask(request) => {
                self.ask(chooser, &request);
                player.due = now + 5 * STEP;
            }
            Step::Scout(peers) => {
                for peer in peers.iter().chain(&peers) {
                    let relay = number(peer.address);
                    let rtt_us = self.first_link_us(player.client, relay) + self.stage.send_us(relay);
                    chooser.scouted(peer.address, (rtt_us + self.stage.jitter_us(2)) as u32);
                }
                player.due = now + 5 * STEP;
            }
            Step::Build { hops, ping } => self.build(player, &hops, ping),
            Step::Wait(until) => player.due = until,
            Step::Pause(until) => (player.state, player.due) = (State::Refusing("Paused".into()), until),
            Step::Refuse { refusal, until } => {
                let cause = format!("{:?}", refusal.cause).chars().take_while(char::is_ascii_alphabetic).collect();
                (player.state, player.due) = (State::Refusing(cause), until);
            }
        }
    }

    fn first_link_us(&self, client: &Client, relay: usize) -> f64 {
        self.stage.link_us(client.place, self.stage.place(relay)) + 2e3 * client.last_mile.delay_ms
    }

    fn build(&mut self, player: &mut Player, hops: &[Entry; 3], ping: bool) {
        let (circuit, chooser) = (self.circuit(player, hops), &mut player.chooser);
        self.tally.circuits += 1;
        let rtt = Duration::from_micros(circuit.links_us.iter().sum::<f64>() as u64);
        (player.state, player.due) = (State::Working, self.stage.now + rtt);
        let tolerant = chooser.is_tolerant();
        if let Some(ending) =
            self.ending(circuit.relays, |uplink, now| !uplink.admission.admit(now, uplink.circuits, tolerant))
        {
            return chooser.ended(self.stage.now, ending, Losses::default());
        }
        let probing = loop {
            let mut reach_us = 0.0;
            for hop in (0..3).filter(|_| ping) {
                reach_us += circuit.links_us[hop] + self.stage.send_us(circuit.relays[hop]);
                chooser.pinged(hop as u8, (reach_us + self.stage.jitter_us(2 * hop + 2)) as u32);
                reach_us += self.stage.send_us(circuit.relays[hop]);
            }
            let timings = self.time(&circuit);
            player.due = player.due + rtt;
            match chooser.probed(self.stage.now, &circuit.terms, timings.as_ref()) {
                Probing::Again => {}
                decided => break decided,
            }
        };
        if probing == Probing::Use {
            circuit.relays.iter().for_each(|&relay| self.stage.uplinks[relay].circuits += 1);
            player.state = State::Sending(Box::new(circuit));
            if let Some(request) = chooser.refresh(self.stage.now) {
                self.ask(chooser, &request);
            }
        }
        self.stage.feedback.extend(chooser.take_feedback());
    }

    fn circuit(&mut self, player: &Player, hops: &[Entry; 3]) -> Circuit {
        let (stage, goal) = (&self.stage, player.chooser.goal());
        let (relays, endpoint) = (hops.each_ref().map(|hop| number(hop.address)), stage.endpoint_of(player.client));
        let landmarks: Vec<Disc> = hops.iter().filter_map(Entry::surveyed).collect();
        let far_end = stage.entries[endpoint].surveyed().expect("an endpoint is surveyed");
        let terms =
            Terms::new(Borders::current(), &goal.policy, goal.client, &landmarks, far_end).expect("it was planned");
        let link_us = |from, to| stage.link_us(stage.place(from), stage.place(to));
        let [entry, middle, exit] = relays;
        let links_us = [
            self.first_link_us(player.client, entry),
            link_us(entry, middle),
            link_us(middle, exit),
            link_us(exit, endpoint),
        ];
        let hostile_ends = self.hostile[entry] && self.hostile[exit];
        let spoils = |relay: &alibi_world::Relay| {
            !relay.behaviours.is_empty() && self.stage.random.random_bool(relay.behaviour_share)
        };
        let spoiled = relays.map(|relay| &self.stage.world.relays[relay]).into_iter().any(spoils) && !hostile_ends;
        Circuit {
            terms,
            relays,
            links_us,
            spoiled,
            hostile_ends,
            has_landmark: !landmarks.is_empty(),
            losses: Losses::default(),
        }
    }

    /// With never-twice, each outer leg is timed twice, and one of those exchanges holds up the round trip.
    fn time(&mut self, circuit: &Circuit) -> Option<Timings> {
        let (stage, Circuit { links_us, relays, .. }) = (&mut self.stage, circuit);
        let held_us: f64 = relays.iter().chain(relays).map(|&relay| stage.send_us(relay)).sum();
        let mut rtt_us = links_us.iter().sum::<f64>() + held_us + stage.jitter_us(8);
        let mut leg = |link_us: f64, relay| {
            circuit.terms.leg_limits()?;
            let [doorbell_us, cell_us] = [(); 2].map(|()| link_us + stage.send_us(relay) + stage.jitter_us(2));
            rtt_us += doorbell_us;
            Some(doorbell_us.max(cell_us) as u32)
        };
        let (entry_rtt_us, exit_rtt_us) = (leg(links_us[0], relays[0]), leg(links_us[3], relays[2]));
        (!circuit.spoiled).then_some(Timings {
            rtt_us: rtt_us as u32,
            entry_rtt_us,
            exit_rtt_us,
            stages: Default::default(),
        })
    }

    /// Whether one of these relays is dead, or turns their circuit away.
    fn ending(&mut self, relays: [usize; 3], turns_away: impl Fn(&mut Uplink, Stamp) -> bool) -> Option<Ending> {
        relays.into_iter().zip(0..).find_map(|(relay, hop)| match &mut self.stage.uplinks[relay] {
            uplink if !uplink.is_up => Some(Ending::Broken { hop: Some(hop) }),
            uplink => turns_away(uplink, self.stage.now).then_some(Ending::Full { hop }),
        })
    }

    /// Sends or refuses the offers that wait, unless the client is still looking for a circuit.
    fn dispatch(&mut self, player: &mut Player, now_us: i64) {
        while let Some(&offered_us) = player.waiting_us.front()
            && (!matches!(player.state, State::Working) || now_us - offered_us > PATIENCE_US)
        {
            let outcome = self.offer(player);
            self.tally.offered(player.client, offered_us, outcome);
            player.waiting_us.pop_front();
        }
    }

    /// An error is why the round trip was not Proved.
    fn offer(&mut self, player: &mut Player) -> Result<(), String> {
        let circuit = match &mut player.state {
            State::Working => return Err("Waiting".into()),
            State::Refusing(cause) => return Err(cause.clone()),
            State::Sending(circuit) => circuit,
        };
        let tolerant = player.chooser.is_tolerant();
        let mut ending =
            self.ending(circuit.relays, |uplink, now| uplink.admission.shed(now, uplink.circuits, tolerant));
        let timings = if ending.is_none() { self.time(circuit) } else { None };
        if timings.is_some_and(|timings| circuit.terms.judge(&timings, 0).is_proved()) {
            player.chooser.proved();
            return Ok(());
        }
        let slack_us = timings.and_then(|timings| slack_us(&circuit.terms, &timings));
        circuit.losses.all += 1;
        circuit.losses.narrow += u32::from(slack_us.is_some_and(|slack_us| !is_clear_miss(slack_us)));
        ending = ending.or((circuit.losses.all > player.client.max_unproved.unwrap_or(3)).then_some(Ending::Stopped));
        if let Some(ending) = ending {
            circuit.relays.iter().for_each(|&relay| self.stage.uplinks[relay].circuits -= 1);
            player.chooser.ended(self.stage.now, ending, circuit.losses);
            player.state = State::Working;
        }
        Err(UNPROVED.into())
    }
}
