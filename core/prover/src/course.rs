//! A circuit as its receipts name it, and the times that it must meet.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::planted::{Fault, planted};
use alibi_base::{Delivery, Identity, Stamp};
use alibi_onion::client::{Hop, LinkLoss, Route};
use alibi_onion::{Binding, ClientCircuit, LinkId, Outgoing};
use alibi_proof::{Borders, Policy, Reason, Terms, Timing, Timings};
use alibi_records::receipts::{self, AllClear, Anchor, Basis, Context, Link, Run, SessionId};
use alibi_records::snapshot::{CircuitKey, Entry};
use rand::CryptoRng;

use crate::claim::{Sealed, SignedClaim};
use crate::tcp::{Connection, ENTRY, OWN};

/// The context and the terms of one circuit, made together with it from the same entries.
#[derive(Debug)]
pub struct Course {
    pub(crate) link: LinkId,
    pub(crate) session: SessionId,
    context: Arc<Sealed>,
    /// If it is [sent anyway](Self::is_anyway), those of her whole policy, which then only say what is too fast.
    terms: Terms,
    timing: Timing,
    anyway: bool,
    anchors: Vec<Entry>,
    chunk_bytes: usize,
    /// If its entry is reached by TCP.
    pub(crate) connection: Option<Box<Connection>>,
}

/// How a circuit is to be used. Nothing here but `timing` and `link` enters a proof.
#[derive(Debug, Clone, Copy)]
pub struct Tuning {
    pub timing: Timing,
    pub link: Link,
    pub ipv6_only: bool,
    /// As in [`Route`].
    pub tolerant: bool,
    pub expected_rtt: Duration,
    pub brisk: bool,
}

impl Course {
    /// Starts a circuit through `nodes`, which are its relays and then its endpoint, unless it could never prove
    /// what the session's waiver leaves of her `policy`, or one of them may be in a region of `bounds`.
    pub fn build(
        session: &receipts::Session,
        [policy, bounds]: [&Policy; 2],
        nodes: &[Entry],
        tuning: Tuning,
        now: Stamp,
        random: &mut impl CryptoRng,
        hello: impl FnOnce(&Binding) -> Vec<u8>,
    ) -> Result<(Self, ClientCircuit), Reason> {
        let (borders, Tuning { timing, link, ipv6_only, tolerant, expected_rtt, brisk }) = (Borders::current(), tuning);
        let (endpoint, relays) = nodes.split_last().ok_or(Reason::PastLimits)?;
        let anchors = Vec::from_iter(nodes.iter().filter(|node| node.is_anchor()).cloned());
        if !anchors.iter().all(Entry::is_steady) {
            return Err(Reason::NotSteady);
        }
        let (name, anchor) = endpoint.endpoint_name().zip(Anchor::of(endpoint)).ok_or(Reason::AnchorsNotInSnapshot)?;
        // No time keeps a circuit out of a region that is waived, so this must, whatever the planner says.
        if bounds.never_once() && !planted(Fault::WaivedRelays) {
            let regions = borders.regions(bounds)?;
            // She never calls the endpoint, and her disc of it may be outdated until this circuit has a lease.
            let is_left_to_the_proof = session.waived.is_empty() && policy == bounds;
            if (if is_left_to_the_proof { relays } else { nodes }).iter().any(|node| regions.touches(node.disc())) {
                return Err(Reason::PastLimits);
            }
        }
        let rest = policy.without(&session.waived);
        let anyway = rest.asks_nothing();
        let context = Context {
            session: session.clone(),
            policy: rest,
            borders: borders.hash(),
            endpoint_name: name.to_owned(),
            endpoint: anchor,
            hops: relays.iter().map(receipts::Hop::of).collect(),
            basis: Basis::Stages { timing, link },
        };
        let discs = Vec::from_iter(context.anchors().map(|anchor| anchor.disc));
        let terms = Terms::new(borders, if anyway { policy } else { &context.policy }, &discs)?;
        if !anyway && !terms.attainable() {
            return Err(Reason::TooSlow);
        }

        let (expected_rtt, connection) = (expected_rtt * link.first_rtts(), (link == Link::Tcp).then(Box::default));
        let hop = |node: &Entry| Hop { key: node.key, address: node.address, circuit_key: Some(node.circuit_key.0) };
        let mut route =
            Route { timing, tolerant, expected_rtt, brisk, ..Route::new(Vec::from_iter(nodes.iter().map(hop))) };
        // Only a volunteer can be an entry.
        route.hops[0].address = nodes[0].as_entry(ipv6_only).ok_or(Reason::PastLimits)?.address;
        route.stamping.iter_mut().zip(relays).for_each(|(stamps, relay)| *stamps = relay.is_anchor());
        let wire = ClientCircuit::new(now, random, &route, hello).map_err(|_| Reason::PastLimits)?;
        let (link, session, chunk_bytes) = (wire.id(), session.id(), route.chunk_bytes());
        Ok((
            Self {
                link,
                session,
                context: Sealed::new(context),
                terms,
                timing,
                anyway,
                anchors,
                chunk_bytes,
                connection,
            },
            wire,
        ))
    }

    /// Has its circuit transmit, and numbers the datagrams of one that goes by TCP. None of those may be dropped.
    pub fn transmit(&mut self, wire: &mut ClientCircuit, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        let Some(connection) = &mut self.connection else { return wire.transmit(now, out) };
        connection.before = connection.passed;
        wire.transmit(now, &mut |packet| {
            connection.passed[OWN] += 1;
            out(packet);
        });
    }

    /// Takes word that the latest `transmit` has sent payload.
    pub fn payload_left(&mut self) {
        self.connection.iter_mut().for_each(|connection| connection.payload_end = connection.passed[OWN]);
    }

    /// Takes her kernel's word that so many of her datagrams are acknowledged.
    pub fn acknowledged(&mut self, count: u64) {
        self.connection.iter_mut().for_each(|connection| connection.released = count);
    }

    /// Whether her kernel may yet send, or resend, payload of its own accord.
    pub fn kernel_holds_payload(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.holds_payload())
    }

    /// Takes word that its connection has brought a datagram.
    pub fn received_by_tcp(&mut self) {
        self.connection.iter_mut().for_each(|connection| connection.passed[ENTRY] += 1);
    }

    /// Takes what her kernel and her entry's say of its connection. Each report names only the latest resends, so none may be left out.
    pub fn report(&mut self, own: Delivery, far: Delivery) {
        self.connection.iter_mut().for_each(|connection| connection.report([own, far]));
    }

    /// Over TCP no cell is missing, but a resend costs as a loss does, if anything is to be proved.
    pub fn resent(&self) -> Option<LinkLoss> {
        let short = |count: u64| count.try_into().unwrap_or(u32::MAX);
        let lost = |it: &Connection| if self.anyway { 0 } else { short(it.doubted) };
        self.connection.as_ref().map(|it| LinkLoss { sent: short(it.passed.iter().sum()), lost: lost(it) })
    }

    /// When each reply came that waits for such a report, the oldest first.
    pub fn unreported(&self) -> impl Iterator<Item = Stamp> {
        self.connection.iter().flat_map(|connection| connection.awaited())
    }

    /// Signs that it was in time again after some of its round trips.
    pub fn all_clear(&self, identity: &Identity, all_clear: AllClear) -> SignedClaim {
        SignedClaim::new(self.context.clone(), Run::all_clear(identity, self.context.hash(), all_clear))
    }

    /// Signs that it has held up her round trips, of which the next would have this number.
    pub fn outage(&self, identity: &Identity, seq: u64) -> SignedClaim {
        SignedClaim::new(self.context.clone(), Run::outage(identity, self.context.hash(), seq))
    }

    pub fn context(&self) -> &Arc<Sealed> {
        &self.context
    }

    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    /// Why no round trip with these times or longer ones would meet what it has to.
    pub fn too_slow(&self, timings: &Timings) -> Option<Reason> {
        self.terms.too_slow(timings).filter(|_| !self.anyway)
    }

    /// Whether all of her policy is waived, so that each of its round trips is Unproved.
    pub fn is_anyway(&self) -> bool {
        self.anyway
    }

    pub fn timing(&self) -> Timing {
        self.timing
    }

    /// The landmarks and the endpoint, which the snapshot in use must list just so.
    pub fn anchors(&self) -> &[Entry] {
        &self.anchors
    }

    pub fn chunk_bytes(&self) -> usize {
        self.chunk_bytes
    }

    /// The cells that a request or a reply takes.
    pub fn cells(&self, message: &[u8]) -> u32 {
        message.len().div_ceil(self.chunk_bytes).max(1) as u32
    }

    /// Names the run of the endpoint's program that it ends at.
    pub fn process(&self) -> CircuitKey {
        self.context.context().endpoint.circuit_key
    }
}
