//! The judge of one run, or of one host's clients.

use std::sync::Arc;

use alibi_world::{Action, FIBRE_M_PER_US, World};
use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexMap;

use crate::clients::{CircuitUse, SnapshotUse};
use crate::freshness::{Freshness, LEASE_MS};
use crate::inequality::{Limits, Reference};
use crate::ledger::{Facts, Ledger};
use crate::routes::Routes;
use crate::{Fault, Outcome, Receipt, Sent, Summary, Terms, Trip};

const DEFAULT_COUNT: u32 = 3;
/// What rounding may take off a measured time.
const ROUNDING_US: f64 = 5.0;

/// Tell it events as they are applied and round trips as they end, then the log's receipts.
///
/// Each host of a split run has a judge for its own clients, which hears every event and those clients' receipts.
pub struct Judge {
    world: Arc<World>,
    summary: Summary,
    routes: Routes,
    freshness: Freshness,
    snapshots: Vec<SnapshotUse>,
    circuits: HashMap<(u128, [usize; 3]), CircuitUse>,
    ledger: Ledger,
    reference: Reference,
    limits: IndexMap<Terms, Limits, RandomState>,
    /// By the numbers of a receipt's terms and of its round trip's facts.
    compared: HashMap<(usize, u32), Comparison>,
}

/// What a Proved receipt's terms show beside the truth of a round trip.
struct Comparison {
    faults: Vec<Fault>,
    least_rtt_us: f64,
}

impl Judge {
    pub fn new(world: Arc<World>) -> Self {
        Self {
            summary: Summary::new(&world),
            routes: Routes::default(),
            freshness: Freshness::new(&world),
            snapshots: vec![SnapshotUse::default(); world.clients.len()],
            circuits: HashMap::default(),
            ledger: Ledger::default(),
            reference: Reference::default(),
            limits: IndexMap::default(),
            compared: HashMap::default(),
            world,
        }
    }

    /// An event that the lab has applied, with any `leader` replaced by that replica's number. The time is from
    /// just after a fault took hold, or just before it was lifted.
    pub fn applied(&mut self, at_us: i64, action: &Action) {
        self.freshness.apply(at_us, action);
    }

    /// Round trips may come in any order.
    /// Returns whether its payload truly broke its policy.
    pub fn trip(&mut self, trip: &Trip) -> bool {
        self.summary.count(&self.world, trip);
        trip.sent.as_ref().is_some_and(|sent| self.check(trip, sent))
    }

    fn check(&mut self, trip: &Trip, sent: &Sent) -> bool {
        let client = &self.world.clients[trip.client];
        let circuit = self.circuits.entry((sent.id.session, sent.relays));
        circuit
            .or_insert_with(|| CircuitUse::new(trip.client, sent))
            .note(sent, client.max_unproved.unwrap_or(DEFAULT_COUNT));

        let legs = self.routes.legs(&sent.legs);
        let detoured = self.routes.breach(&legs, trip.policy, &[]).is_some();
        self.summary.totals.detoured += u64::from(detoured);
        let facts = Facts {
            policy: trip.policy,
            legs,
            landmarks: sent.relays.map(|relay| self.world.relays[relay].landmark),
            saved: sent.saved_us.map(|_| trip.outcome),
            stale: sent.endpoint.and_then(|endpoint| self.freshness.check(endpoint, sent)),
        };
        let checks = [
            (!self.ledger.insert(sent.id, sent.snapshot, facts), Fault::IdReused),
            (self.snapshots[trip.client].goes_back(sent.snapshot, sent.sent_us), Fault::OlderSnapshot),
            (trip.outcome == Outcome::Proved && sent.saved_us.is_none(), Fault::ToldBeforeSaved),
            (trip.outcome == Outcome::Unproved && sent.judged_us.is_none(), Fault::NotCounted),
            (sent.reply_wrong, Fault::WrongReply),
        ];
        for (_, fault) in checks.into_iter().filter(|(found, _)| *found) {
            self.summary.faults.add(fault, sent.id);
        }
        detoured
    }

    /// A receipt read back from the log, after its round trip was told.
    pub fn receipt(&mut self, receipt: &Receipt) {
        self.summary.totals.receipts += 1;
        let entry = self.ledger.read_back(receipt.id, receipt.snapshot);
        let mut faults = Vec::new();
        if let Some(entry) = &entry {
            let verdict = if receipt.proved { Outcome::Proved } else { Outcome::Unproved };
            faults.extend(entry.read_before.then_some(Fault::LoggedTwice));
            faults.extend(entry.facts.saved.is_some_and(|told| told != verdict).then_some(Fault::ReceiptLost));
        }
        if receipt.proved {
            let terms = receipt.terms;
            let number = (self.limits.get_index_of(terms))
                .unwrap_or_else(|| self.limits.insert_full(terms.clone(), self.reference.limits(terms)).0);
            faults.extend(self.limits[number].faults(receipt));
            faults.extend((receipt.age_ms > LEASE_MS).then_some(Fault::LeaseTooOld));
            match entry {
                None => faults.push(Fault::NothingSent),
                Some(entry) => {
                    let known = self.compared.entry((number, entry.kind));
                    let truth = known.or_insert_with(|| compare(&self.routes, terms, entry.facts));
                    let too_fast = receipt.rtt_us.is_some_and(|rtt| f64::from(rtt) + ROUNDING_US < truth.least_rtt_us);
                    faults.extend(&truth.faults);
                    faults.extend(too_fast.then_some(Fault::FasterThanFibre));
                    faults.extend((!entry.same_snapshot).then_some(Fault::OtherSnapshot));
                }
            }
        }
        self.summary.totals.false_proofs += u64::from(faults.iter().any(|fault| fault.falsifies()));
        faults.into_iter().for_each(|fault| self.summary.faults.add(fault, receipt.id));
    }

    /// Every receipt that was not read back by now is lost.
    pub fn finish(mut self) -> Summary {
        self.ledger.lost().for_each(|id| self.summary.faults.add(Fault::ReceiptLost, id));
        for circuit in self.circuits.values() {
            if let Some(id) = circuit.overrun(self.world.clients[circuit.client].max_unproved.unwrap_or(DEFAULT_COUNT))
            {
                self.summary.faults.add(Fault::PayloadAfterCount, id);
            }
        }
        self.summary.count_circuits(&self.world, self.circuits.into_values().collect());
        self.summary
    }
}

fn compare(routes: &Routes, terms: &Terms, facts: &Facts) -> Comparison {
    let (named, asked, legs) = (terms.policy, facts.policy, &facts.legs);
    let one_way_m = routes.one_way_m(legs);
    // A landmark ends one leg and starts the next.
    let landmarks =
        (0..).zip(terms.landmarks).filter_map(|(hop, disc)| disc.map(|disc| [(hop, disc), (hop + 1, disc)]));
    let mut waypoints = landmarks.flatten().chain([(0, terms.client), (3, terms.endpoint)]);
    let pretends = terms.landmarks.iter().zip(facts.landmarks).any(|(disc, truly)| disc.is_some() && !truly);
    let faults = [
        routes.breach(legs, named, &terms.alliances),
        (!named.never.covers(asked.never) || asked.never_twice && !named.never_twice).then_some(Fault::NamesLess),
        (!waypoints.all(|(leg, disc)| routes.all_visit(legs, leg, disc))).then_some(Fault::WaypointElsewhere),
        pretends.then_some(Fault::FalseLandmark),
        one_way_m.is_none().then_some(Fault::RoutesMissing),
        facts.stale,
    ];
    let least_rtt_us = 2.0 * one_way_m.unwrap_or(0.0) / FIBRE_M_PER_US;
    Comparison { faults: faults.into_iter().flatten().collect(), least_rtt_us }
}
