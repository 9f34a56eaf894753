//! Everything that the report needs, in a form that hosts can send and add up.

mod measures;

use std::collections::BTreeMap;

use alibi_world::{Policy, World, draw};
use serde::{Deserialize, Serialize};

pub(crate) use measures::{Durations, Progress, Tally, ratio};

use crate::clients::CircuitUse;
use crate::faults::Faults;
use crate::{Fault, Outcome, Trip};
use measures::add_counts;

/// With few clients, one moment each would say too little of a changing world. So the run is cut into periods, to
/// give the ceiling about this many moments.
const DEMANDS: usize = 1_000;
const MOST_PERIODS: usize = 50;

/// What a judge found. Unless a field says otherwise, it covers round trips offered in the scored time.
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
    pub(crate) refusals: BTreeMap<String, u64>,
    pub(crate) unproved: BTreeMap<String, u64>,
    pub(crate) overhead: Durations,
    pub(crate) saving: Durations,
    pub(crate) replies: Progress,
    /// By log shard.
    pub(crate) saves: Vec<Progress>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Totals {
    /// These four are for the whole run.
    pub ever_sent: u64,
    pub detoured: u64,
    pub receipts: u64,
    pub false_proofs: u64,
    pub unproved_bytes: u64,
    /// Circuits that carried payload in the whole run, and those of them with a hostile entry and exit.
    pub circuits: u64,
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

impl Summary {
    pub(crate) fn new(world: &World) -> Self {
        let (duration_s, shards) = (world.settings.duration_s, world.settings.infrastructure.shards);
        Self {
            faults: Faults::default(),
            totals: Totals::default(),
            seconds: vec![Default::default(); duration_s.ceil() as usize],
            clients: vec![Vec::new(); world.clients.len()],
            carried: vec![0; world.relays.len()],
            refusals: BTreeMap::new(),
            unproved: BTreeMap::new(),
            overhead: Durations::default(),
            saving: Durations::default(),
            replies: Progress::new(duration_s),
            saves: vec![Progress::new(duration_s); shards],
        }
    }

    /// How often a fault was found.
    pub fn found(&self, fault: Fault) -> u64 {
        self.faults.count(fault)
    }

    pub(crate) fn count(&mut self, world: &World, trip: &Trip) {
        if let Some(sent) = &trip.sent {
            self.totals.ever_sent += 1;
            if let Some(replied_us) = sent.replied_us {
                self.replies.note(replied_us, replied_us);
                sent.saved_us.into_iter().for_each(|saved_us| self.saves[sent.shard].note(replied_us, saved_us));
            }
        }
        if !(0.0..world.settings.duration_s * 1e6).contains(&(trip.offered_us as f64)) {
            return;
        }
        let client = &world.clients[trip.client];
        let is = |outcome| u64::from(trip.outcome == outcome);
        let (refused, unproved) = (is(Outcome::Refused), is(Outcome::Unproved));
        let saved = trip.sent.as_ref().is_some_and(|sent| sent.saved_us.is_some());
        let tally = Tally { offered: 1, refused, unproved, proved_saved: is(Outcome::Proved) * u64::from(saved) };
        self.seconds[(trip.offered_us / 1_000_000) as usize][usize::from(client.story)] += tally;
        let lot = draw([trip.client as u64, trip.offered_us as u64]);
        let periods = (DEMANDS / world.clients.len()).clamp(1, MOST_PERIODS);
        let period = (trip.offered_us as f64 / 1e6 / world.settings.duration_s * periods as f64) as usize;
        self.demand(trip.client, Demand { policy: trip.policy, period, tally, sample_us: trip.offered_us, lot });
        if refused + unproved > 0 {
            let reasons = if refused > 0 { &mut self.refusals } else { &mut self.unproved };
            *reasons.entry(trip.reason.as_deref().unwrap_or("unstated").to_owned()).or_default() += 1;
        }

        let Some(sent) = &trip.sent else { return };
        sent.relays.into_iter().for_each(|relay| self.carried[relay] += 1);
        if trip.outcome != Outcome::Proved {
            let reply_bytes = if sent.legs[3].is_empty() { 0 } else { client.reply_bytes };
            self.totals.unproved_bytes += u64::from(client.request_bytes + reply_bytes);
        }
        if let Some(replied_us) = sent.replied_us {
            self.overhead.add(replied_us - trip.offered_us - sent.injected_us);
            sent.saved_us.into_iter().for_each(|saved_us| self.saving.add(saved_us - replied_us));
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
    pub(crate) fn count_circuits(&mut self, world: &World, mut circuits: Vec<CircuitUse>) {
        let hostile = world.hostile_relays();
        circuits.sort_by_key(|circuit| (circuit.client, circuit.first_sent_us));
        let switched = |pair: &&[CircuitUse]| pair[0].client == pair[1].client && pair[1].first_sent_us >= 0;
        let exposed = |circuit: &&CircuitUse| hostile[circuit.relays[0]] && hostile[circuit.relays[2]];
        self.totals.circuits = circuits.len() as u64;
        self.totals.switches = circuits.windows(2).filter(switched).count() as u64;
        self.totals.hostile_circuits = circuits.iter().filter(exposed).count() as u64;
    }

    /// Adds what another judge found about other clients of the same world.
    pub fn merge(&mut self, other: Self) {
        let (ours, theirs) = (&mut self.totals, other.totals);
        ours.ever_sent += theirs.ever_sent;
        ours.detoured += theirs.detoured;
        ours.receipts += theirs.receipts;
        ours.false_proofs += theirs.false_proofs;
        ours.unproved_bytes += theirs.unproved_bytes;
        ours.circuits += theirs.circuits;
        ours.hostile_circuits += theirs.hostile_circuits;
        ours.switches += theirs.switches;
        self.faults.merge(other.faults);
        let seconds = self.seconds.iter_mut().flatten().zip(other.seconds.into_iter().flatten());
        seconds.for_each(|(ours, theirs)| *ours += theirs);
        for (client, demands) in other.clients.into_iter().enumerate() {
            demands.into_iter().for_each(|demand| self.demand(client, demand));
        }
        self.carried.iter_mut().zip(other.carried).for_each(|(ours, theirs)| *ours += theirs);
        add_counts(&mut self.refusals, other.refusals);
        add_counts(&mut self.unproved, other.unproved);
        self.overhead.merge(other.overhead);
        self.saving.merge(other.saving);
        self.replies.merge(other.replies);
        self.saves.iter_mut().zip(other.saves).for_each(|(ours, theirs)| ours.merge(theirs));
    }
}
