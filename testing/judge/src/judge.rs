//! The judge of one run, or of one host's clients.

use std::ops::Range;
use std::sync::Arc;

use alibi_world::{Action, FIBRE_M_PER_US, Node, World};
use foldhash::HashMap;
use foldhash::fast::RandomState;
use indexmap::IndexMap;

use crate::blows::Blow;
use crate::freshness::{Freshness, LEASE_MS};
use crate::inequality::{Limits, Reference};
use crate::offer::Offer;
use crate::routes::Routes;
use crate::sent_trips::{Facts, SentTrips};
use crate::snapshots::SnapshotUse;
use crate::stops::SessionUse;
use crate::{Fault, Outcome, Receipt, Sent, Summary, Terms, Trip};

/// What rounding may take off a measured time.
const ROUNDING_US: f64 = 5.0;

/// Tell it events as they are applied and offers as they end, then the log's receipts.
///
/// Each host of a split run has a judge for its own clients, which hears every event and those clients' receipts.
pub struct Judge {
    world: Arc<World>,
    summary: Summary,
    routes: Routes,
    freshness: Freshness,
    snapshots: Vec<SnapshotUse>,
    sessions: HashMap<u128, SessionUse>,
    blows: Vec<Blow>,
    /// When each client's clocks are stopped, in microseconds.
    clock_stops: Vec<Vec<Range<i64>>>,
    trips: SentTrips,
    reference: Reference,
    limits: IndexMap<Terms, Limits, RandomState>,
    /// By the numbers of a receipt's terms and of its round trip's facts.
    compared: HashMap<(usize, u32), Comparison>,
}

/// What a Proved receipt's terms show beside the truth of a round trip.
struct Comparison {
    faults: Vec<Fault>,
    /// The least true time of the whole round trip, and then of each stage.
    least_us: Vec<f64>,
}

impl Judge {
    pub fn new(world: Arc<World>) -> Self {
        Self {
            summary: Summary::new(&world),
            routes: Routes::default(),
            freshness: Freshness::new(&world),
            snapshots: vec![SnapshotUse::default(); world.clients.len()],
            sessions: HashMap::default(),
            blows: Blow::all(&world),
            clock_stops: clock_stops(&world),
            trips: SentTrips::default(),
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

    /// Takes all the attempts at one offer in order, or its refusal. Offers may come in any order.
    /// Returns whether an attempt that she was told was Proved truly broke its policy.
    pub fn offer(&mut self, attempts: &[Trip]) -> bool {
        self.summary.count(&self.world, Offer(attempts));
        self.blows.iter_mut().for_each(|blow| blow.note(Offer(attempts)));
        let sent = attempts.iter().filter_map(|trip| Some((trip, trip.sent.as_ref()?)));
        sent.filter(|(trip, sent)| self.check(trip, sent) && trip.outcome == Outcome::Proved).count() > 0
    }

    /// A service was given the request that the lab knows by this tag for a second time.
    pub fn ran_twice(&mut self, tag: u64) {
        self.summary.faults.add(Fault::RanTwice, format!("{tag:#x}"));
    }

    /// A client sent a packet of any kind straight to this node of the cooperative's.
    pub fn address_shown(&mut self, client: usize, node: Node) {
        let example = format!("{} to {}", self.world.clients[client].name, self.world.name(node));
        self.summary.faults.add(Fault::AddressShown, example);
    }

    /// Returns whether the payload truly broke its policy.
    fn check(&mut self, trip: &Trip, sent: &Sent) -> bool {
        let unused = || SessionUse::new(trip.client, self.world.clients[trip.client].max_unproved);
        self.sessions.entry(sent.id.session).or_insert_with(unused).note(sent, trip.policy.never_twice);

        let legs = self.routes.legs(&sent.legs);
        let detoured = self.routes.breach(&legs, trip.policy, &[]).is_some();
        self.summary.totals.whole_run.detoured += u64::from(detoured);
        let ended_us = sent.replied_us.unwrap_or(sent.sent_us);
        let in_flight_us = |stop: &Range<i64>| (stop.end.min(ended_us) - stop.start.max(sent.sent_us)).max(0);
        let facts = Facts {
            policy: trip.policy,
            legs,
            detoured,
            stopped_us: self.clock_stops[trip.client].iter().map(in_flight_us).sum(),
            landmarks: sent.relays.map(|relay| self.world.relays[relay].landmark),
            steady: sent.relays.map(|relay| self.world.is_steady(Node::Relay(relay))),
            saved: sent.saved_us.map(|_| trip.outcome),
            stale: sent.endpoint.and_then(|endpoint| self.freshness.check(endpoint, sent)),
        };
        let checks = [
            (!self.trips.insert(sent.id, sent.snapshot, facts), Fault::IdReused),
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
        self.summary.totals.whole_run.receipts_checked += 1;
        let entry = self.trips.read_back(receipt.id, receipt.snapshot);
        let mut faults = Vec::new();
        if let Some(entry) = &entry {
            let verdict = if receipt.proved { Outcome::Proved } else { Outcome::Unproved };
            faults.extend(entry.read_before.then_some(Fault::LoggedTwice));
            faults.extend(entry.facts.saved.is_some_and(|told| told != verdict).then_some(Fault::ReceiptLost));
        }
        if !receipt.stage_rtt_us.is_empty() {
            let counts = &mut self.summary.totals.whole_run;
            counts.staged += 1;
            counts.staged_proved += u64::from(receipt.proved);
            counts.staged_detoured += u64::from(entry.as_ref().is_some_and(|entry| entry.facts.detoured));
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
                    let times_us = receipt.rtt_us.iter().chain(receipt.stage_rtt_us);
                    let too_fast =
                        times_us.zip(&truth.least_us).any(|(&us, &least)| f64::from(us) + ROUNDING_US < least);
                    faults.extend(&truth.faults);
                    faults.extend(too_fast.then_some(Fault::FasterThanFibre));
                    faults.extend((!entry.same_snapshot).then_some(Fault::OtherSnapshot));
                }
            }
        }
        self.summary.totals.whole_run.false_proofs += u64::from(faults.iter().any(|fault| fault.falsifies()));
        faults.into_iter().for_each(|fault| self.summary.faults.add(fault, receipt.id));
    }

    /// Every receipt that was not read back by now is lost.
    pub fn finish(mut self) -> Summary {
        self.trips.lost().for_each(|id| self.summary.faults.add(Fault::ReceiptLost, id));
        for id in self.sessions.values().flat_map(SessionUse::overruns) {
            self.summary.faults.add(Fault::PayloadAfterCount, id);
        }
        self.summary.count_circuits(&self.world, self.sessions.values());
        self.summary.blows = self.blows.into_iter().map(Blow::cost).collect();
        self.summary
    }
}

fn compare(routes: &Routes, terms: &Terms, facts: &Facts) -> Comparison {
    let (named, asked, legs) = (terms.policy, facts.policy, &facts.legs);
    let shortest_m = routes.shortest_m(legs);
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
        terms.steady.iter().zip(facts.steady).any(|(&said, truly)| said && !truly).then_some(Fault::FalselySteady),
        shortest_m.is_none().then_some(Fault::RoutesMissing),
        facts.stale,
    ];
    let (faults, shortest_m) = (Vec::from_iter(faults.into_iter().flatten()), shortest_m.unwrap_or_default());
    let disc = |end: usize| {
        [Some(terms.client)].into_iter().chain(terms.landmarks).nth(end).flatten().unwrap_or(terms.endpoint)
    };
    // A time is that of the worst pair. Some cell took the longest route, and its partner at least the straight way.
    let least_us = |span: Range<usize>| {
        let stopped_us = if span.start == 0 { facts.stopped_us as f64 } else { 0.0 };
        let (near, far, one_way_m) = (disc(span.start), disc(span.end), shortest_m[span.clone()].iter().sum::<f64>());
        let straight_m = near.centre.distance_m(far.centre) - f64::from(near.radius_m) - f64::from(far.radius_m);
        let excess_m = |leg: usize| match routes.stood_still(legs) {
            true => routes.longest_m(legs, leg) - shortest_m[leg],
            false => routes.longest_between_m(legs, leg, near, far) - one_way_m,
        };
        // This is for near misses. A route that makes the receipt false is reported as that.
        let excess_m = if faults.is_empty() { span.map(excess_m).fold(0.0, f64::max) } else { 0.0 };
        let pair_us = |partner_m: f64| (one_way_m + partner_m.max(excess_m + straight_m)) / FIBRE_M_PER_US;
        // Her clock lacks no more than the time that it stood still. The far one lacks nothing, but there the partner
        // has no payload, and may have gone another way.
        (pair_us(one_way_m) - stopped_us).max(pair_us(0.0))
    };
    let least_us = std::iter::once(0..4).chain(terms.stages()).map(least_us).collect();
    Comparison { faults, least_us }
}

fn clock_stops(world: &World) -> Vec<Vec<Range<i64>>> {
    let mut stops = vec![Vec::new(); world.clients.len()];
    for event in &world.events {
        if let Action::Clock { node: Node::Client(client), stop_ms, .. } = event.action
            && stop_ms > 0.0
        {
            stops[client].push((event.at_s * 1e6) as i64..(event.at_s * 1e6 + stop_ms * 1e3) as i64);
        }
    }
    stops
}
