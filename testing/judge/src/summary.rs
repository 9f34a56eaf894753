//! Everything that the report needs, in a form that hosts can send and add up.

use std::collections::BTreeMap;

use alibi_world::{Policy, World, draw};
use serde::{Deserialize, Serialize};

use crate::blows::{Cost, died_with_instance, found_instance_dead};
use crate::faults::Faults;
use crate::measures::{Durations, Progress, Tally, add_counts};
use crate::offer::Offer;
use crate::stops::SessionUse;
use crate::{Fault, Outcome, Sent, WholeRun};

/// With few clients, one moment each would say too little of a changing world. So the run is cut into periods, to
/// give the ceiling about this many moments.
const DEMANDS: usize = 1_000;
const MOST_PERIODS: usize = 50;

/// What a judge found. Unless a field says otherwise, it covers the offers of the scored time.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// For the whole run.
    pub(crate) faults: Faults,
    pub(crate) totals: Totals,
    /// By the second of the offer: the other clients, then the story's.
    pub(crate) seconds: Vec<[Tally; 2]>,
    /// By client, for each period and each policy that it had.
    pub(crate) clients: Vec<Vec<Demand>>,
    /// By relay, the round trips that it carried.
    pub(crate) carried: Vec<u64>,
    /// For each kind of policy, and last for those who asked for nothing.
    pub(crate) reasons: [Reasons; 4],
    pub(crate) overhead: Durations,
    /// The same, for offers that lost no cell.
    pub(crate) lossless_overhead: Durations,
    /// From an offer until it was sent, and until it was refused.
    pub(crate) held: Durations,
    pub(crate) refusing: Durations,
    pub(crate) saving: Durations,
    /// For each of the world's faults.
    pub(crate) blows: Vec<Cost>,
    pub(crate) replies: Progress,
    /// By log shard.
    pub(crate) saves: Vec<Progress>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub whole_run: WholeRun,
    pub unproved_bytes: u64,
    /// Pairs of an offer and one of its countries, and those that a saved receipt proves.
    pub pairs: u64,
    pub pairs_proved: u64,
    pub retried: u64,
    pub unanswered: u64,
    pub died_with_instance: u64,
    pub found_instance_dead: u64,
    /// Circuits that carried payload in the whole run, those with a volunteer at each end, and those with a hostile one.
    pub circuits: u64,
    pub volunteer_circuits: u64,
    pub hostile_circuits: u64,
    pub switches: u64,
}

/// What one client offered under one policy in one period of the run.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Demand {
    pub policy: Policy,
    pub period: usize,
    pub tally: Tally,
    /// The time of one of its offers, drawn evenly: that with the least lot.
    pub sample_us: i64,
    lot: f64,
}

/// How many offers were refused or Unproved, by the client's name for why.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Reasons {
    pub refusal_reasons: BTreeMap<String, u64>,
    pub unproved_reasons: BTreeMap<String, u64>,
}

impl Reasons {
    pub(crate) fn merge(&mut self, other: Self) {
        add_counts(&mut self.refusal_reasons, other.refusal_reasons);
        add_counts(&mut self.unproved_reasons, other.unproved_reasons);
    }
}

/// Never-once, never-twice, both or neither, from 0.
pub(crate) fn kind(policy: Policy) -> usize {
    (usize::from(!policy.never.is_empty()) + 2 * usize::from(policy.never_twice) + 3) % 4
}

impl Summary {
    pub(crate) fn new(world: &World) -> Self {
        let (duration_s, shards) = (world.settings.duration_s, world.settings.infrastructure.shards);
        Self {
            faults: Faults::default(),
            totals: Totals::default(),
            seconds: vec![Default::default(); duration_s.ceil() as usize],
            clients: vec![Vec::new(); world.clients.len()],
            carried: vec![0; world.relays.len()],
            reasons: Default::default(),
            overhead: Durations::default(),
            lossless_overhead: Durations::default(),
            held: Durations::default(),
            refusing: Durations::default(),
            saving: Durations::default(),
            blows: Vec::new(),
            replies: Progress::new(duration_s),
            saves: vec![Progress::new(duration_s); shards],
        }
    }

    /// How often a fault was found.
    pub fn found(&self, fault: Fault) -> u64 {
        self.faults.count(fault)
    }

    pub(crate) fn count(&mut self, world: &World, offer: Offer) {
        let trip = offer.first();
        for sent in offer.attempts() {
            self.totals.whole_run.sent += 1;
            if let Some(replied_us) = sent.replied_us {
                self.replies.note(replied_us, replied_us);
                sent.saved_us.into_iter().for_each(|saved_us| self.saves[sent.shard].note(replied_us, saved_us));
            }
        }
        if !(0.0..world.settings.duration_s * 1e6).contains(&(trip.offered_us as f64)) {
            return;
        }
        let client = &world.clients[trip.client];
        let tally = Tally::of(offer);
        self.seconds[(trip.offered_us / 1_000_000) as usize][usize::from(client.story)] += tally;
        self.totals.pairs += trip.policy.never.iter().count() as u64;
        self.totals.pairs_proved += (tally.proved_saved + tally.waived) * trip.rest().never.iter().count() as u64;
        let lot = draw([trip.client as u64, trip.offered_us as u64]);
        let periods = (DEMANDS / world.clients.len()).clamp(1, MOST_PERIODS);
        let period = (trip.offered_us as f64 / 1e6 / world.settings.duration_s * periods as f64) as usize;
        self.demand(trip.client, Demand { policy: trip.policy, period, tally, sample_us: trip.offered_us, lot });
        if tally.refused + tally.unproved > 0 {
            let Reasons { refusal_reasons, unproved_reasons } = &mut self.reasons[kind(trip.policy)];
            let reasons = if tally.refused > 0 { refusal_reasons } else { unproved_reasons };
            *reasons.entry(offer.worst().reason.as_deref().unwrap_or("unstated").to_owned()).or_default() += 1;
        }

        trip.refused_us.into_iter().for_each(|refused_us| self.refusing.add(refused_us - trip.offered_us));
        if let Some(first) = &trip.sent {
            self.count_sent(world, offer, first);
        }
    }

    fn count_sent(&mut self, world: &World, offer: Offer, first: &Sent) {
        let (client, offered_us) = (&world.clients[offer.first().client], offer.first().offered_us);
        for (outcome, sent) in offer.0.iter().filter_map(|trip| Some((trip.outcome, trip.sent.as_ref()?))) {
            sent.relays.iter().for_each(|&relay| self.carried[relay] += 1);
            if outcome != Outcome::Proved {
                let reply_bytes = if sent.legs.last().is_none_or(Vec::is_empty) { 0 } else { client.reply_bytes };
                self.totals.unproved_bytes += u64::from(client.request_bytes + reply_bytes);
            }
            sent.saved_us
                .zip(sent.replied_us)
                .into_iter()
                .for_each(|(saved, replied)| self.saving.add(saved - replied));
        }
        self.held.add(first.sent_us - offered_us);
        self.totals.retried += u64::from(offer.0.len() > 1);
        if let Some((sent, replied_us)) = offer.answer().and_then(|sent| Some((sent, sent.replied_us?))) {
            let overhead_us = replied_us - offered_us - sent.injected_us;
            self.overhead.add(overhead_us);
            if offer.attempts().all(|sent| !sent.lost_cell) {
                self.lossless_overhead.add(overhead_us);
            }
        } else {
            self.totals.unanswered += 1;
            self.totals.died_with_instance += u64::from(died_with_instance(world, first));
            self.totals.found_instance_dead += u64::from(found_instance_dead(world, first));
        }
    }

    fn demand(&mut self, client: usize, more: Demand) {
        let Some(known) =
            self.clients[client].iter_mut().find(|known| (known.period, known.policy) == (more.period, more.policy))
        else {
            return self.clients[client].push(more);
        };
        known.tally += more.tally;
        if more.lot < known.lot {
            (known.lot, known.sample_us) = (more.lot, more.sample_us);
        }
    }

    /// A switch is a client's first payload on any circuit but its first.
    pub(crate) fn count_circuits<'a>(&mut self, world: &World, sessions: impl Iterator<Item = &'a SessionUse>) {
        let hostile = world.hostile_relays();
        let uses = |session: &'a SessionUse| {
            let ends = |relays: &[usize]| [relays[0], relays[relays.len() - 1]];
            session.circuits.iter().map(move |(relays, used)| (session.client, used.first_sent_us, ends(relays)))
        };
        let mut circuits: Vec<_> = sessions.flat_map(uses).collect();
        circuits.sort_unstable();
        let switches = circuits.windows(2).filter(|pair| pair[0].0 == pair[1].0 && pair[1].1 >= 0);
        let exposed = circuits.iter().filter(|(.., [entry, exit])| hostile[*entry] && hostile[*exit]);
        let by_volunteers = circuits.iter().filter(|(.., [_, exit])| !world.relays[*exit].landmark);
        self.totals.circuits = circuits.len() as u64;
        self.totals.volunteer_circuits = by_volunteers.count() as u64;
        self.totals.switches = switches.count() as u64;
        self.totals.hostile_circuits = exposed.count() as u64;
    }

    pub fn whole_run(&self) -> WholeRun {
        self.totals.whole_run
    }

    /// One line for each kind of fault that was found.
    pub fn broken_promises(&self) -> Vec<String> {
        self.faults.0.iter().map(|(fault, (count, id))| format!("{}: {count}, first {id}", fault.describe())).collect()
    }

    /// Adds what another judge found about other clients of the same world.
    pub fn merge(&mut self, other: Self) {
        let (ours, theirs) = (&mut self.totals, other.totals);
        ours.whole_run += theirs.whole_run;
        ours.unproved_bytes += theirs.unproved_bytes;
        ours.pairs += theirs.pairs;
        ours.pairs_proved += theirs.pairs_proved;
        ours.retried += theirs.retried;
        ours.unanswered += theirs.unanswered;
        ours.died_with_instance += theirs.died_with_instance;
        ours.found_instance_dead += theirs.found_instance_dead;
        ours.circuits += theirs.circuits;
        ours.volunteer_circuits += theirs.volunteer_circuits;
        ours.hostile_circuits += theirs.hostile_circuits;
        ours.switches += theirs.switches;
        self.faults.merge(other.faults);
        let seconds = self.seconds.iter_mut().flatten().zip(other.seconds.into_iter().flatten());
        seconds.for_each(|(ours, theirs)| *ours += theirs);
        for (client, demands) in other.clients.into_iter().enumerate() {
            demands.into_iter().for_each(|demand| self.demand(client, demand));
        }
        self.carried.iter_mut().zip(other.carried).for_each(|(ours, theirs)| *ours += theirs);
        self.reasons.iter_mut().zip(other.reasons).for_each(|(ours, theirs)| ours.merge(theirs));
        self.overhead.merge(other.overhead);
        self.lossless_overhead.merge(other.lossless_overhead);
        self.held.merge(other.held);
        self.refusing.merge(other.refusing);
        self.saving.merge(other.saving);
        self.blows.iter_mut().zip(other.blows).for_each(|(ours, theirs)| ours.merge(theirs));
        self.replies.merge(other.replies);
        self.saves.iter_mut().zip(other.saves).for_each(|(ours, theirs)| ours.merge(theirs));
    }
}
