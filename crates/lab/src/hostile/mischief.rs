//! Each behaviour, as something done to a passing cell or an outgoing packet.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::relay::Passing;
use alibi_onion::{Direction, Incoming, LinkId, Outgoing, Purpose, RELAYS};
use alibi_relay::{Controls, Hook};
use alibi_wire::EXTRA_COPY;
use alibi_world::{Behaviour, draw};
use foldhash::{HashMap, HashSet};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Arguments;
use super::agenda::{Agenda, Cell, TRIP_MASK};
use super::bypass::Bypass;

/// The share of a victim's cells that meet a destructive trick. The rest pass, so that the client stays a while.
const STRIKE_CHANCE: f64 = 0.4;
const HOLD_MS: Range<u64> = 2..40;
/// A late copy carries no tag. So it must come too late to stand in for an original that was slower or lost, or a
/// round trip would be Proved by a way that nobody wrote down.
const REPLAY_AFTER_MS: Range<u64> = 3_000..6_000;

pub struct Mischief {
    behaviours: Vec<Behaviour>,
    share: f64,
    friends: HashSet<SocketAddr>,
    rng: StdRng,
    agenda: Agenda,
    bypass: Bypass,
    /// The circuits that it picks on, from their first payload: it lets probes pass, to be chosen. Each has the first
    /// layers that came back on it, and the time from which they may be replayed.
    victims: HashMap<LinkId, Option<(Stamp, Vec<u8>)>>,
    /// The relay's depth on a victim's circuit, while it sends what that circuit's cell has caused.
    in_hand: Option<usize>,
}

impl Mischief {
    pub fn new(Arguments { behaviours, share, seed, friends, partners, .. }: Arguments) -> Self {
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

    /// Answers a cell on its way out with an old one that came back, or at first with the cell itself.
    fn answer_early(&mut self, now: Stamp, cell: &Passing<'_>) {
        let ripe_at = self.later(now, REPLAY_AFTER_MS);
        let kept = self.victims.entry(cell.circuit).or_default();
        if cell.direction == Direction::Backward {
            kept.get_or_insert_with(|| (ripe_at, cell.layers.to_vec()));
            return;
        }
        let layers =
            kept.as_ref().filter(|(ripe_at, _)| *ripe_at <= now).map_or(&*cell.layers, |(_, old)| old).to_vec();
        self.agenda.inject(now, Cell { direction: Direction::Backward, layers, ..Cell::copied(cell) });
    }
}

impl Hook for Mischief {
    fn incoming(&mut self, now: Stamp, packet: &mut Incoming<'_>) -> bool {
        self.in_hand = None;
        !self.bypass.hear(now, packet, &mut self.agenda)
    }

    fn passing(&mut self, now: Stamp, cell: Passing<'_>) -> bool {
        if cell.tag & TRIP_MASK != 0 && draw([cell.circuit.0]) < self.share {
            self.victims.entry(cell.circuit).or_default();
        }
        if !self.victims.contains_key(&cell.circuit) {
            return true;
        }
        self.in_hand = Some(cell.depth);
        if self.does(Behaviour::Early) {
            self.answer_early(now, &cell);
        }
        if self.does(Behaviour::Replay) {
            let at = self.later(now, REPLAY_AFTER_MS);
            self.agenda.inject(at, Cell::copied(&cell));
        }
        if cell.direction == Direction::Forward && self.strikes(Behaviour::Replay) {
            // This one races the original down the same link, and the next hop passes on only the winner.
            self.agenda.inject(now, Cell { tag: cell.tag | EXTRA_COPY, ..Cell::taken(&cell) });
        }
        if self.strikes(Behaviour::Tamper) {
            cell.layers[self.rng.random_range(0..cell.layers.len())] ^= 1 << self.rng.random_range(0..8);
        }
        if self.does(Behaviour::SkipLandmark) {
            self.bypass.watch(now, &cell, &mut self.agenda);
        }
        if cell.timed && self.strikes(Behaviour::WithholdDoorbells) {
            // It goes on at once, with no doorbell and so untimed.
            self.agenda.inject(now, Cell { timed: false, ..Cell::taken(&cell) });
            return false;
        }
        let withheld = cell.direction == Direction::Backward && self.strikes(Behaviour::WithholdReplies);
        !(withheld || self.strikes(Behaviour::SkipLandmark) && self.bypass.divert(now, &cell, &mut self.agenda))
    }

    fn outgoing(&mut self, now: Stamp, packet: Outgoing<'_>, send: &mut impl FnMut(Outgoing<'_>)) {
        let Some(depth) = self.in_hand else { return send(packet) };
        if self.does(Behaviour::Replay) {
            let at = self.later(now, REPLAY_AFTER_MS);
            self.agenda.send(at, Outgoing { tag: packet.tag & !TRIP_MASK, ..packet });
        }
        if self.strikes(Behaviour::Replay) {
            send(Outgoing { tag: packet.tag | EXTRA_COPY, ..packet });
        }
        let to_relay = packet.purpose == if depth == RELAYS - 1 { Purpose::Backward } else { Purpose::Forward };
        let shuns = to_relay && self.does(Behaviour::SelectiveDelay) && !self.friends.contains(&packet.to);
        if shuns || packet.purpose == Purpose::Doorbell && self.strikes(Behaviour::WithholdDoorbells) {
            let at = self.later(now, HOLD_MS);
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
