//! The judge of one run, or of one host's clients.

use std::sync::Arc;

use alibi_world::{Action, Node, Policy, World};
use foldhash::fast::RandomState;
use foldhash::{HashMap, HashSet};
use indexmap::{IndexMap, IndexSet};

use crate::blows::Blow;
use crate::comparison::Comparison;
use crate::exposure::Exposure;
use crate::freshness::{Freshness, LEASE_MS};
use crate::inequality::{Limits, Reference};
use crate::offer::Offer;
use crate::routes::Routes;
use crate::sent_trips::{Facts, SentTrips};
use crate::snapshots::SnapshotUse;
use crate::stops::SessionUse;
use crate::{Fault, Outcome, Receipt, Sent, Summary, Terms, Timing, Trip, TripId};

/// Tell it events as they are applied and offers as they end, then the log's receipts.
///
/// Each host of a split run has a judge for its own clients, which hears every event and those clients' receipts.
pub struct Judge {
    world: Arc<World>,
    summary: Summary,
    routes: Routes,
    exposure: Exposure,
    freshness: Freshness,
    snapshots: Vec<SnapshotUse>,
    sessions: HashMap<u128, SessionUse>,
    blows: Vec<Blow>,
    trips: SentTrips,
    /// Read back as Proved, although she was told Unproved. The receipt that she was told of may be yet to come.
    overstated: IndexSet<TripId, RandomState>,
    /// The world wipes or rolls back the directory. The lab also reports as wiped any node that it only starts anew.
    may_lose_snapshots: bool,
    /// The relays that claim another place during the run.
    moving: HashSet<usize>,
    reference: Reference,
    limits: IndexMap<Terms, Limits, RandomState>,
    /// By the numbers of a receipt's terms and of its round trip's facts.
    compared: HashMap<(usize, Timing, u32), Comparison>,
}

impl Judge {
    pub fn new(world: Arc<World>) -> Self {
        Self {
            summary: Summary::new(&world),
            routes: Routes::default(),
            exposure: Exposure::default(),
            freshness: Freshness::new(&world),
            snapshots: vec![SnapshotUse::default(); world.clients.len()],
            sessions: HashMap::default(),
            blows: Blow::all(&world),
            trips: SentTrips::default(),
            overstated: IndexSet::default(),
            may_lose_snapshots: world.events.iter().any(|event| {
                matches!(event.action, Action::Wipe(Node::Directory(_)) | Action::Rollback(Node::Directory(_)))
            }),
            moving: HashSet::from_iter(world.events.iter().filter_map(|event| match event.action {
                Action::Move { relay, .. } => Some(relay),
                _ => None,
            })),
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
        let is_virtual = self.world.clients[trip.client].is_virtual;
        self.sessions.entry(sent.id.session).or_insert_with(unused).note(trip, sent, &self.world);

        let legs = self.routes.legs(&sent.legs);
        let detoured = self.routes.breach(&legs, trip.rest(), &[]).is_some();
        let (counts, world) = (&mut self.summary.totals.whole_run, &self.world);
        counts.detoured += u64::from(detoured);
        counts.echo_sent += u64::from(is_virtual);
        counts.echo_detoured += u64::from(is_virtual && detoured);
        if let Some(cargo) = &trip.cargo {
            let never_once = Policy { never_twice: false, ..trip.rest() };
            let has_crossed = detoured && self.routes.breach(&legs, never_once, &[]).is_some();
            self.exposure.note(sent.id, cargo, has_crossed);
            counts.pieces_detoured += u64::from(has_crossed && cargo.piece.is_some());
            counts.keys_sent += cargo.keys.len() as u64;
        }
        let landmarks = sent.relays.iter().filter(|&&relay| world.relays[relay].landmark).map(|&it| Node::Relay(it));
        let unsteady = landmarks.chain(sent.endpoint.map(Node::Endpoint)).any(|anchor| !world.is_steady(anchor));
        let facts = Facts {
            policy: trip.rest(),
            waived: sent.waived,
            legs,
            client: sent.legs.first().and_then(|leg| leg.first()?.first().copied()),
            is_virtual,
            landmarks: sent.relays.iter().map(|&relay| world.relays[relay].landmark).collect(),
            saved: sent.saved_us.map(|_| trip.outcome),
            stale: sent.endpoint.and_then(|endpoint| self.freshness.check(endpoint, sent)),
        };
        let may_waive = world.clients[trip.client].anyway && !sent.waived.never_twice;
        let is_forbidden = |place| self.routes.countries_at(place).meets(trip.policy.never);
        let claims =
            sent.relays.iter().filter(|relay| !self.moving.contains(relay)).map(|&it| world.relays[it].claimed);
        let mut hosts = claims.chain(sent.endpoint.map(|endpoint| world.endpoints[endpoint].place));
        let checks = [
            (trip.waived().is_some() && !may_waive, Fault::WaivedUnasked),
            (trip.waived().is_some() && hosts.any(is_forbidden), Fault::HostForbidden),
            (!self.trips.insert(sent.id, sent.snapshot, facts), Fault::IdReused),
            (self.snapshots[trip.client].goes_back(sent.snapshot, sent.sent_us), Fault::OlderSnapshot),
            (trip.outcome == Outcome::Proved && sent.saved_us.is_none(), Fault::ToldBeforeSaved),
            (trip.outcome == Outcome::Unproved && sent.judged_us.is_none(), Fault::NotCounted),
            (unsteady, Fault::UnsteadyAnchor),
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
            match entry.facts.saved {
                Some(Outcome::Unproved) if receipt.proved => _ = self.overstated.insert(receipt.id),
                told => faults.extend(told.is_some_and(|told| told != verdict).then_some(Fault::ReceiptLost)),
            }
        }
        if receipt.proved {
            let (counts, terms) = (&mut self.summary.totals.whole_run, receipt.terms);
            counts.proved += 1;
            counts.echo_proved += u64::from(receipt.timing == Timing::Echo);
            let number = (self.limits.get_index_of(terms))
                .unwrap_or_else(|| self.limits.insert_full(terms.clone(), self.reference.limits(terms)).0);
            faults.extend(self.limits[number].faults(receipt));
            faults.extend((receipt.age_ms > LEASE_MS).then_some(Fault::LeaseTooOld));
            match entry {
                None => faults.push(Fault::NothingSent),
                Some(entry) => {
                    let known = self.compared.entry((number, receipt.timing, entry.kind));
                    let truth =
                        known.or_insert_with(|| Comparison::new(&self.routes, terms, receipt.timing, entry.facts));
                    faults.extend(&truth.faults);
                    faults.extend(truth.beats_fibre(receipt).then_some(Fault::FasterThanFibre));
                    faults.extend((!entry.same_snapshot).then_some(Fault::OtherSnapshot));
                }
            }
        }
        self.summary.totals.whole_run.false_proofs += u64::from(faults.iter().any(|fault| fault.falsifies()));
        faults.into_iter().for_each(|fault| self.summary.faults.add(fault, receipt.id));
    }

    /// One that is Unproved only since the directory had lost its snapshot. A claim that was sent again after that loss may
    /// have an earlier receipt too. This one then counts, so she must not have been told Proved.
    pub fn receipt_without_snapshot(&mut self, id: TripId) {
        self.summary.totals.whole_run.receipts_checked += 1;
        self.overstated.swap_remove(&id);
        let Some(entry) = self.trips.read_back(id, 0) else { return };
        if entry.read_before && !self.may_lose_snapshots {
            self.summary.faults.add(Fault::LoggedTwice, id);
        }
        if entry.facts.saved.is_some_and(|told| told != Outcome::Unproved) {
            self.summary.faults.add(Fault::ReceiptLost, id);
        }
    }

    /// Every receipt that was not read back by now is lost.
    pub fn finish(self) -> Summary {
        self.finish_with(Fault::ReceiptLost)
    }

    /// The same where the log fell silent before it was read to its end. Those receipts may be there, and still fail the run.
    pub fn finish_unread(self) -> Summary {
        self.finish_with(Fault::ReceiptUnread)
    }

    fn finish_with(mut self, absence: Fault) -> Summary {
        self.trips.lost().for_each(|id| self.summary.faults.add(absence, id));
        self.overstated.into_iter().for_each(|id| self.summary.faults.add(Fault::ReceiptLost, id));
        self.exposure.exposed().for_each(|id| self.summary.faults.add(Fault::ContentExposed, id));
        for id in self.sessions.values().flat_map(SessionUse::overruns) {
            self.summary.faults.add(Fault::PayloadAfterCount, id);
        }
        self.sessions
            .values_mut()
            .flat_map(SessionUse::unrested)
            .for_each(|(fault, id)| self.summary.faults.add(fault, id));
        self.summary.count_circuits(&self.world, self.sessions.values());
        self.summary.blows = self.blows.into_iter().map(Blow::cost).collect();
        self.summary
    }
}
