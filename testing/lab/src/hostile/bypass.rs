//! An entry and a later relay that hand cells straight to each other, past those between.
//!
//! They are given more than real attackers have: the lab's tag tells them for certain that they share a circuit. Each
//! reports the tag of a circuit's first payload cell to the partner that the tag picks, which introduces the two.

use std::collections::VecDeque;
use std::net::SocketAddr;

use alibi_base::{Stamp, codec};
use alibi_earth::SPOILED;
use alibi_onion::relay::Passing;
use alibi_onion::{Direction, Incoming, LinkId, Outgoing, Purpose};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::agenda::{Agenda, Cell, TRIP_MASK};

/// Starts every whisper, and no packet of the product's.
const MARK: &[u8] = b"\xffpsst";
/// How many unmatched reports an introducer keeps.
const REPORTS_KEPT: usize = 256;

#[derive(Serialize, Deserialize)]
enum Whisper {
    Saw { trip: u64, circuit: u64 },
    Meet { yours: u64, partner: SocketAddr, theirs: u64 },
    Cell { circuit: u64, forward: bool, layers: Vec<u8> },
}

#[derive(Default)]
pub struct Bypass {
    partners: Vec<SocketAddr>,
    /// Each circuit that was reported, and the far end of it if that is a partner.
    circuits: HashMap<LinkId, Option<(SocketAddr, u64)>>,
    reports: VecDeque<(u64, SocketAddr, u64)>,
}

impl Bypass {
    pub fn new(partners: Vec<SocketAddr>) -> Self {
        Self { partners, ..Self::default() }
    }

    /// Notices the payload of a circuit on which this relay is the entry, or has another between them.
    pub fn watch(&mut self, now: Stamp, cell: &Passing<'_>, agenda: &mut Agenda) {
        let trip = cell.tag & TRIP_MASK;
        if trip != 0 && cell.depth != 1 && !self.circuits.contains_key(&cell.circuit) {
            self.circuits.insert(cell.circuit, None);
            let introducer = self.partners[trip as usize % self.partners.len()];
            whisper(now, introducer, 0, &Whisper::Saw { trip, circuit: cell.circuit.0 }, agenda);
        }
    }

    /// Sends a cell that is bound for the middle to the partner beyond it, if there is one.
    pub fn divert(&mut self, now: Stamp, cell: &Passing<'_>, agenda: &mut Agenda) -> bool {
        let forward = cell.direction == Direction::Forward;
        let inward = forward == (cell.depth == 0);
        let Some(&Some((partner, circuit))) = self.circuits.get(&cell.circuit).filter(|_| inward) else { return false };
        let message = Whisper::Cell { circuit, forward, layers: cell.layers.to_vec() };
        whisper(now, partner, cell.tag | SPOILED, &message, agenda);
        true
    }

    /// Returns whether the packet was a whisper.
    pub fn hear(&mut self, now: Stamp, packet: &Incoming<'_>, agenda: &mut Agenda) -> bool {
        let Some(Ok(message)) = packet.bytes.strip_prefix(MARK).map(codec::decode) else { return false };
        match message {
            Whisper::Saw { trip, circuit } => {
                if let Some(&(_, first, theirs)) = self.reports.iter().find(|report| report.0 == trip) {
                    whisper(now, packet.from, 0, &Whisper::Meet { yours: circuit, partner: first, theirs }, agenda);
                    whisper(
                        now,
                        first,
                        0,
                        &Whisper::Meet { yours: theirs, partner: packet.from, theirs: circuit },
                        agenda,
                    );
                }
                self.reports.push_front((trip, packet.from, circuit));
                self.reports.truncate(REPORTS_KEPT);
            }
            Whisper::Meet { yours, partner, theirs } => {
                tracing::debug!("skipping the middle of a circuit");
                self.circuits.insert(LinkId(yours), Some((partner, theirs)));
            }
            Whisper::Cell { circuit, forward, layers } => {
                let direction = if forward { Direction::Forward } else { Direction::Backward };
                agenda.inject(now, Cell { circuit: LinkId(circuit), direction, tag: packet.tag, layers });
            }
        }
        true
    }
}

fn whisper(now: Stamp, to: SocketAddr, tag: u64, message: &Whisper, agenda: &mut Agenda) {
    agenda.send(now, Outgoing { to, bytes: &[MARK, &codec::encode(message)].concat(), tag, purpose: Purpose::Setup });
}
