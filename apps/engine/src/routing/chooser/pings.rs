//! A client's own times to possible entry relays, which nobody else can measure.

use std::time::Duration;

use alibi_base::{Peer, Stamp};
use alibi_protocol::advice::{Ping, RelayId, Request};

/// A planner takes each time for the least of this many.
const USUAL_COUNT: f32 = 2.0;
/// The least of very many is about this many deviations of her link below that.
const FLOOR_DEVIATIONS: f32 = 1.3;
/// Scouts' times that differ by more than this met queues.
const MOST_OWN_JITTER_US: u32 = 8_000;
/// From this many pairs on, the scouts' times tell her jitter fairly well.
const TELLING_PAIRS: u32 = 3;
/// To see whether she has moved, she pings her nearest relays again: so many, at most so often.
const RECHECKED: usize = 3;
const BETWEEN_RECHECKS: Duration = Duration::from_secs(5);
/// She has, if each one's time has changed by more than this and by this many times her jitter.
pub(super) const MOVED_US: u32 = 2_000;
const MOVED_JITTERS: u32 = 3;
/// Or if it has fallen by more than this and than her jitter.
const QUICKER_US: u32 = 500;

#[derive(Debug, Default)]
pub(super) struct Pings {
    /// The relay that was first pinged last comes first.
    relays: Vec<Pinged>,
    /// How far apart two times to one scout were: the sum, and the pairs.
    apart_us: u32,
    pairs: u32,
    /// Whether a relay has been pinged that the plan in hand knew no time to.
    pub has_news: bool,
    /// Whether something suggests that they were taken elsewhere.
    pub are_doubted: bool,
    /// The relays that are being pinged again, each with its earlier time.
    rechecked: Vec<(Peer, u32)>,
    next_recheck: Stamp,
}

pub(super) enum Recheck {
    /// They have all seen her address before.
    Ping(Vec<Peer>),
    /// Only the recheck's own times are kept.
    Moved,
}

#[derive(Debug)]
struct Pinged {
    relay: RelayId,
    peer: Peer,
    least_us: u32,
    count: u16,
}

impl Pings {
    pub fn note(&mut self, peer: Peer, rtt_us: u32) {
        let relay = RelayId::from(&peer.key);
        if let Some(known) = self.relays.iter_mut().find(|known| known.relay == relay) {
            return (known.least_us, known.count) = (known.least_us.min(rtt_us), known.count.saturating_add(1));
        }
        self.relays.insert(0, Pinged { relay, peer, least_us: rtt_us, count: 1 });
        self.relays.truncate(Request::MOST_PINGS);
        self.has_news |= self.rechecked.is_empty();
    }

    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        self.relays.iter().map(|known| known.peer)
    }

    pub fn note_scout(&mut self, peer: Peer, rtt_us: u32) {
        if let Some(earlier_us) = self.least_us_to(RelayId::from(&peer.key)) {
            (self.apart_us, self.pairs) = (self.apart_us.saturating_add(earlier_us.abs_diff(rtt_us)), self.pairs + 1);
        }
        self.note(peer, rtt_us);
    }

    /// The next step in seeing whether she has moved, if the times are doubted. One relay that answers as before shows that
    /// she has not, so the nearest is asked first and alone.
    pub fn recheck(&mut self, now: Stamp, jitter_us: u32) -> Option<Recheck> {
        let has_changed = |&(peer, then_us): &(Peer, u32)| {
            let now_us = self.least_us_to((&peer.key).into())?;
            // The earlier time was picked for being low, so jitter seldom gives a lower.
            let noise_us = if now_us < then_us {
                QUICKER_US.max(jitter_us)
            } else {
                MOVED_US.max(jitter_us.saturating_mul(MOVED_JITTERS))
            };
            Some(now_us.abs_diff(then_us) > noise_us)
        };
        let has_changed = self.rechecked.iter().filter_map(has_changed).min();
        let wanted = match self.rechecked.len() {
            0 if std::mem::take(&mut self.are_doubted) && self.next_recheck <= now && !self.relays.is_empty() => {
                self.next_recheck = now + BETWEEN_RECHECKS;
                1
            }
            1 if has_changed != Some(false) => RECHECKED - 1,
            _ => 0,
        };
        let nearest = Vec::from_iter(std::iter::from_fn(|| self.set_nearest_aside()).take(wanted));
        if !nearest.is_empty() {
            return Some(Recheck::Ping(nearest));
        }
        let rechecked = std::mem::take(&mut self.rechecked);
        has_changed?.then(|| {
            self.relays.retain(|known| rechecked.iter().any(|(peer, _)| *peer == known.peer));
            (self.apart_us, self.pairs) = (0, 0);
            Recheck::Moved
        })
    }

    fn set_nearest_aside(&mut self) -> Option<Peer> {
        let others =
            self.relays.iter().enumerate().filter(|it| self.rechecked.iter().all(|(peer, _)| *peer != it.1.peer));
        let (nearest, _) = others.min_by_key(|(_, known)| known.least_us)?;
        let Pinged { peer, least_us, .. } = self.relays.remove(nearest);
        self.rechecked.push((peer, least_us));
        Some(peer)
    }

    pub fn least_us_to(&self, relay: RelayId) -> Option<u32> {
        self.relays.iter().find(|known| known.relay == relay).map(|known| known.least_us)
    }

    pub fn least_us(&self) -> Option<u32> {
        self.relays.iter().map(|known| known.least_us).min()
    }

    /// About the standard deviation of her link's RTT.
    pub fn jitter_us(&self) -> Option<u32> {
        self.apart_us.checked_div(self.pairs)
    }

    pub fn tell_jitter(&self) -> bool {
        self.pairs >= TELLING_PAIRS
    }

    pub fn met_queues(&self) -> bool {
        self.apart_us > self.pairs.saturating_mul(MOST_OWN_JITTER_US)
    }

    /// Each as if it were the least of the usual number. Otherwise an entry would look better with every circuit that
    /// failed on it.
    pub fn for_planner(&self, jitter_us: u32) -> Vec<Ping> {
        let ping = |known: &Pinged| {
            let luck = FLOOR_DEVIATIONS * (1.0 - (USUAL_COUNT / f32::from(known.count)).sqrt());
            Ping { relay: known.relay, rtt_us: known.least_us.saturating_add_signed((luck * jitter_us as f32) as i32) }
        };
        self.relays.iter().map(ping).collect()
    }
}
