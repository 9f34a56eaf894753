//! Each behaviour, as something done to a passing cell or an outgoing packet.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_earth::{EXTRA_COPY, SPOILED};
use alibi_onion::relay::Passing;
use alibi_onion::{Direction, Incoming, LinkId, Outgoing, Purpose, STAMP_BYTES};
use alibi_relay::{Controls, Hook};
use alibi_world::{Behaviour, draw};
use foldhash::{HashMap, HashSet};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Plot;
use super::agenda::{Agenda, Cell, TRIP_MASK};
use super::bypass::Bypass;

/// The share of a victim's cells that meet a destructive trick. The rest pass, so that the client stays a while.
const STRIKE_CHANCE: f64 = 0.4;
const HOLD_MS: Range<u64> = 2..40;
/// About as much as a stage has to spare.
const SHIFT_US: Range<u64> = 100..8_000;
/// Each packet comes again while its round trip may be under way, and some also at once or long after.
const REPLAY_AFTER_MS: Range<u64> = 0..300;
const ALSO_AFTER_MS: [Range<u64>; 2] = [0..1, 3_000..6_000];

pub struct Mischief {
    behaviours: Vec<Behaviour>,
    share: f64,
    friends: HashSet<SocketAddr>,
    rng: StdRng,
    agenda: Agenda,
    bypass: Bypass,
    /// The circuits that it picks on, from their first payload: it lets probes pass, to be chosen. Each has the last
    /// cell that came back on it.
    victims: HashMap<LinkId, Option<Cell>>,
    /// The relay's depth on a victim's circuit, while it sends what that circuit's cell has caused.
    in_hand: Option<usize>,
}

impl Mischief {
    pub fn new(Plot { behaviours, share, seed, friends, partners }: Plot) -> Self {
        Self {
            behaviours,
            share,
            friends: friends.into_iter().collect(),
            rng: StdRng::seed_from_u64(seed),
            agenda: Agenda::default(),
            bypass: Bypass::new(partners),
            victims: HashMap::default(),
            in_hand: None,
        }
    }

    fn does(&self, behaviour: Behaviour) -> bool {
        self.behaviours.contains(&behaviour)
    }

    fn strikes(&mut self, behaviour: Behaviour) -> bool {
        self.does(behaviour) && self.rng.random_bool(STRIKE_CHANCE)
    }

    fn later(&mut self, now: Stamp, ms: Range<u64>) -> Stamp {
        now + Duration::from_millis(self.rng.random_range(ms))
    }

    /// When to send a packet again.
    fn replays(&mut self, now: Stamp) -> Vec<Stamp> {
        let mut waits: Vec<_> = ALSO_AFTER_MS.into_iter().filter(|_| self.strikes(Behaviour::Replay)).collect();
        waits.extend(self.does(Behaviour::Replay).then_some(REPLAY_AFTER_MS));
        waits.into_iter().map(|ms| self.later(now, ms)).collect()
    }

    /// Answers a cell on its way out with the last one that came back, or at first with the cell itself.
    fn answer_early(&mut self, now: Stamp, cell: &Passing<'_>) {
        let last = self.victims.entry(cell.circuit).or_default();
        if cell.direction == Direction::Backward {
            *last = Some(Cell::copied(cell));
            return;
        }
        let forged = || Cell { direction: Direction::Backward, tag: 0, ..Cell::taken(cell) };
        self.agenda.inject(now, last.clone().unwrap_or_else(forged));
    }
}

impl Hook for Mischief {
    fn incoming(&mut self, now: Stamp, packet: &mut Incoming<'_>) -> bool {
        self.in_hand = None;
        !self.bypass.hear(now, packet, &mut self.agenda)
    }

    fn passing(&mut self, now: Stamp, mut cell: Passing<'_>) -> bool {
        // Copies of copies would multiply along a circuit.
        if cell.tag & EXTRA_COPY != 0 {
            return true;
        }
        if cell.tag & TRIP_MASK != 0 && draw([cell.circuit.0]) < self.share {
            self.victims.entry(cell.circuit).or_default();
        }
        if !self.victims.contains_key(&cell.circuit) {
            return true;
        }
        self.in_hand = Some(cell.depth);
        if self.does(Behaviour::SkipLandmark) {
            self.bypass.watch(now, &cell, &mut self.agenda);
        }
        if self.does(Behaviour::Early) {
            self.answer_early(now, &cell);
        }
        for at in self.replays(now) {
            self.agenda.inject(at, Cell::copied(&cell));
        }
        if self.strikes(Behaviour::SkipLandmark) && self.bypass.divert(now, &cell, &mut self.agenda) {
            return false;
        }
        let tampers = self.strikes(Behaviour::Tamper);
        if tampers {
            let bit = 1 << self.rng.random_range(0..8);
            let at = self.rng.random_range(0..cell.layers.len());
            cell.layers[at] ^= bit;
            // Where no landmark stamps, nobody reads the room for stamps, so a cell that is altered there may be taken.
            let stamps = if cell.direction == Direction::Forward { cell.depth * STAMP_BYTES } else { 0 };
            cell.tag |= if at < cell.layers.len() - stamps { SPOILED } else { 0 };
        }
        let withholds = cell.direction == Direction::Backward && self.strikes(Behaviour::WithholdReplies);
        if tampers && !withholds {
            // The relay's own loop would send it with the tag that it came with.
            self.agenda.inject(now, Cell::taken(&cell));
        }
        !(tampers || withholds)
    }

    fn outgoing(&mut self, now: Stamp, packet: Outgoing<'_>, send: &mut impl FnMut(Outgoing<'_>)) {
        let Some(depth) = self.in_hand else { return send(packet) };
        for at in self.replays(now) {
            self.agenda.send(at, Outgoing { tag: packet.tag | EXTRA_COPY, ..packet });
        }
        // It takes itself for the exit from the third place on.
        let to_relay = packet.purpose == if depth >= 2 { Purpose::Backward } else { Purpose::Forward };
        let shuns = to_relay && self.does(Behaviour::SelectiveDelay) && !self.friends.contains(&packet.to);
        if shuns {
            let at = self.later(now, HOLD_MS);
            return self.agenda.send(at, packet);
        }
        if matches!(packet.purpose, Purpose::Forward | Purpose::Backward) && self.strikes(Behaviour::ShiftDelay) {
            let at = now + Duration::from_micros(self.rng.random_range(SHIFT_US));
            return self.agenda.send(at, packet);
        }
        send(packet);
    }

    fn deadline(&self) -> Option<Stamp> {
        self.agenda.deadline()
    }

    fn tick(&mut self, now: Stamp, controls: &mut Controls<'_>) {
        self.agenda.carry_out(now, controls);
    }
}
