//! Every client's real chooser against one real planner, with the world's links, jitter, liars and spoilers, but none
//! of its events or queues. What is missing from the ceiling here is planning's own loss.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_judge::{Costs, Judge, Outcome, Report, Trip};
use alibi_plan::{Answer, Cause, Chooser, Ending, Memory, Planning, Probing, Request, Settings, Step};
use alibi_proof::{Borders, Disc, Terms, Timings};
use alibi_records::snapshot::Entry;
use alibi_world::{Client, World};
use rand::Rng;

use crate::stage::{STEP, Stage, number};

/// How long the surveyors have worked when the clients start, and over how long those do.
const HEAD_START_S: u64 = 5;
const STARTS_WITHIN: Duration = Duration::from_secs(5);
const KINDS: [&str; 3] = ["never_once", "never_twice", "both"];

struct Player<'a> {
    client: &'a Client,
    chooser: Chooser,
    state: State,
    /// When it next acts, unless it has a circuit.
    due: Stamp,
}

enum State {
    Working,
    Refusing(String),
    Sending(Box<Circuit>),
}

struct Circuit {
    terms: Terms,
    /// The RTT of each link without jitter, and what each relay adds to a packet.
    links_us: [f64; 4],
    delays_us: [f64; 3],
    spoiled: bool,
    hostile_ends: bool,
    has_landmark: bool,
    unproved: u32,
}

#[derive(Default)]
struct Tally {
    /// By kind of policy.
    proved: [u64; 3],
    lost: BTreeMap<String, u64>,
    answers: BTreeMap<&'static str, u64>,
    circuits: u64,
}

struct Rehearsal<'a> {
    stage: Stage<'a>,
    planning: Planning,
    hostile: Vec<bool>,
    tally: Tally,
}

pub fn run(world: &World, settings: Settings) -> anyhow::Result<()> {
    let (stage, planning) = (Stage::new(world)?, Planning::new(settings));
    let mut play = Rehearsal { stage, planning, hostile: world.hostile_relays(), tally: Tally::default() };
    play.stage.survey_for(HEAD_START_S);
    let player = |(client, seed)| {
        let due = play.stage.now + STARTS_WITHIN.mul_f64(play.stage.random.random());
        Player {
            client,
            chooser: Chooser::new(play.stage.goal(client), Memory::default(), seed),
            state: State::Working,
            due,
        }
    };
    let mut players: Vec<Player> = world.clients.iter().zip(0..).map(player).collect();
    let mut judge = Judge::new(Arc::new(world.clone()));
    let steps = |seconds: f64| (seconds / STEP.as_secs_f64()) as i64;
    for step in -steps(world.settings.warmup_s)..steps(world.settings.duration_s) {
        if step == 0 {
            println!("warm-up: {:?}, {} circuits", play.tally.answers, play.tally.circuits);
            play.tally = Tally::default();
        }
        play.stage.step();
        for (index, player) in players.iter_mut().enumerate() {
            play.act(player);
            if play.stage.random.random::<f64>() < player.client.per_minute / 60.0 * STEP.as_secs_f64() {
                play.offer(player);
                // The judge is told only of the offer, from which it works out the ceiling.
                let (policy, offered_us) = (player.client.policy, step * STEP.as_micros() as i64);
                judge.trip(&Trip {
                    client: index,
                    policy,
                    outcome: Outcome::Refused,
                    reason: None,
                    offered_us,
                    sent: None,
                });
            }
        }
    }
    play.report(&Report::new(world, &judge.finish(), Costs::default())?, &players);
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
                    let rtt_us = self.first_link_us(player.client, relay) + self.stage.delay_us(relay);
                    chooser.scouted(peer.address, (rtt_us + self.stage.jitter_us(2)) as u32);
                }
                player.due = now + 5 * STEP;
            }
            Step::Build { hops, ping } => self.build(player, &hops, ping),
            Step::Wait(until) => player.due = until,
            Step::Refuse { refusal, until } => {
                let cause = match refusal.cause {
                    Cause::TooSlow { by_us } => format!("TooSlow by under {:6} us", by_us.max(256).next_power_of_two()),
                    cause => format!("{cause:?}").chars().take_while(char::is_ascii_alphabetic).collect(),
                };
                (player.state, player.due) = (State::Refusing(cause), until);
            }
        }
    }

    fn first_link_us(&self, client: &Client, relay: usize) -> f64 {
        self.stage.link_us(client.place, self.stage.place(relay)) + 2e3 * client.last_mile_ms
    }

    fn build(&mut self, player: &mut Player, hops: &[Entry; 3], ping: bool) {
        let (mut circuit, chooser) = (self.circuit(player, hops), &mut player.chooser);
        self.tally.circuits += 1;
        let probing = loop {
            let mut reach_us = 0.0;
            for hop in (0..3).filter(|_| ping) {
                reach_us += circuit.links_us[hop] + circuit.delays_us[hop];
                chooser.pinged(hop as u8, (reach_us + self.stage.jitter_us(2 * hop + 2)) as u32);
                reach_us += circuit.delays_us[hop];
            }
            let timings = self.time(&circuit);
            player.due =
                player.due.max(self.stage.now) + Duration::from_micros(circuit.links_us.iter().sum::<f64>() as u64);
            match chooser.probed(self.stage.now, &circuit.terms, timings.as_ref()) {
                Probing::Again => {}
                decided => break decided,
            }
        };
        if probing == Probing::Use {
            circuit.unproved = 0;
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
        let (delays_us, hostile_ends) =
            (relays.map(|relay| stage.delay_us(relay)), self.hostile[entry] && self.hostile[exit]);
        let spoils = |relay: &alibi_world::Relay| {
            !relay.behaviours.is_empty() && self.stage.random.random_bool(relay.behaviour_share)
        };
        let spoiled = relays.map(|relay| &self.stage.world.relays[relay]).into_iter().any(spoils) && !hostile_ends;
        Circuit { terms, links_us, delays_us, spoiled, hostile_ends, has_landmark: !landmarks.is_empty(), unproved: 0 }
    }

    /// With never-twice, each outer leg is timed twice, and one of those exchanges holds up the round trip.
    fn time(&mut self, circuit: &Circuit) -> Option<Timings> {
        let Circuit { links_us, delays_us, .. } = circuit;
        let mut rtt_us = links_us.iter().sum::<f64>() + 2.0 * delays_us.iter().sum::<f64>() + self.stage.jitter_us(8);
        let mut leg = |base_us: f64| {
            circuit.terms.leg_limits()?;
            let [doorbell_us, cell_us] = [(); 2].map(|()| base_us + self.stage.jitter_us(2));
            rtt_us += doorbell_us;
            Some(doorbell_us.max(cell_us) as u32)
        };
        let (entry_rtt_us, exit_rtt_us) = (leg(links_us[0] + delays_us[0]), leg(links_us[3] + delays_us[2]));
        (!circuit.spoiled).then_some(Timings { rtt_us: rtt_us as u32, entry_rtt_us, exit_rtt_us })
    }

    fn offer(&mut self, player: &mut Player) {
        let policy = player.client.policy;
        let kind = usize::from(policy.never_twice) + usize::from(policy.never_twice && !policy.never.is_empty());
        let loss = match &mut player.state {
            // The offer waits for the circuit, so it is counted as the next circuit will most likely go.
            State::Working => "Waiting",
            State::Refusing(cause) => cause,
            State::Sending(circuit) => {
                if self.time(circuit).is_some_and(|timings| circuit.terms.judge(&timings, 0).is_proved()) {
                    self.tally.proved[kind] += 1;
                    return player.chooser.proved();
                }
                circuit.unproved += 1;
                if circuit.unproved > player.client.max_unproved {
                    player.chooser.ended(self.stage.now, Ending::Stopped);
                    player.state = State::Working;
                }
                "Unproved"
            }
        };
        *self.tally.lost.entry(loss.to_owned()).or_default() += 1;
    }

    fn report(&self, report: &Report, players: &[Player]) {
        let percent = |part: u64, whole: u64| 100.0 * part as f64 / whole as f64;
        let Tally { proved, lost, answers, circuits } = &self.tally;
        let (all, unproved) = (proved.iter().sum(), lost.get("Unproved").copied().unwrap_or(0));
        println!("scored time: {answers:?}, {circuits} circuits");
        let seconds = self.stage.now.at_least_since(Stamp::default()).as_secs();
        println!("survey: {} challenges a second", self.stage.challenges / seconds);
        println!("ceiling: {:.1}% of offered", percent(report.provable, report.offered));
        println!(
            "proved: {:.1}% of the ceiling, {:.2}% of sent",
            percent(all, report.provable),
            percent(all, all + unproved)
        );
        for (kind, &proved) in KINDS.iter().zip(proved) {
            let provable = report.by_policy[kind].provable;
            println!("  {kind}: {:.1}% of its ceiling of {provable}", percent(proved, provable));
        }
        lost.iter().for_each(|(why, &count)| println!("  {why}: {:.2}% of offered", percent(count, report.offered)));
        let share = |has: fn(&Circuit) -> bool| {
            players.iter().filter(|player| matches!(&player.state, State::Sending(circuit) if has(circuit))).count()
                as u64
        };
        let open = share(|_| true);
        println!("circuits with a landmark: {:.1}%", percent(share(|circuit| circuit.has_landmark), open));
        let predicted = 100.0 * report.hostile_entry_and_exit_predicted.unwrap_or(0.0);
        println!(
            "hostile entry and exit: {:.2}% ({predicted:.2}% predicted)",
            percent(share(|it| it.hostile_ends), open)
        );
    }
}
