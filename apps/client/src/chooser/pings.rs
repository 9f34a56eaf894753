//! A client's own times to possible entry relays, which nobody else can measure.

use alibi_protocol::advice::{Ping, RelayId, Request};

/// A planner takes each time for the least of this many.
const USUAL_COUNT: f32 = 2.0;
/// The least of very many is about this many deviations of her link below that.
const FLOOR_DEVIATIONS: f32 = 1.3;
/// Scouts' times that differ by more than this met queues.
const MOST_OWN_JITTER_US: u32 = 8_000;
/// From this many pairs on, the scouts' times tell her jitter fairly well.
const TELLING_PAIRS: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Pings {
    /// The relay that was first pinged last comes first.
    relays: Vec<Pinged>,
    /// How far apart two times to one scout were: the sum, and the pairs.
    apart_us: u32,
    pairs: u32,
    /// Whether a relay has been pinged that the plan in hand knew no time to.
    pub has_news: bool,
}

#[derive(Debug)]
struct Pinged {
    relay: RelayId,
    least_us: u32,
    count: u16,
}

impl Pings {
    pub fn note(&mut self, relay: RelayId, rtt_us: u32) {
        if let Some(known) = self.relays.iter_mut().find(|known| known.relay == relay) {
            return (known.least_us, known.count) = (known.least_us.min(rtt_us), known.count.saturating_add(1));
        }
        self.relays.insert(0, Pinged { relay, least_us: rtt_us, count: 1 });
        self.relays.truncate(Request::MOST_PINGS);
        self.has_news = true;
    }

    pub fn note_scout(&mut self, relay: RelayId, rtt_us: u32) {
        if let Some(earlier_us) = self.least_us_to(relay) {
            (self.apart_us, self.pairs) = (self.apart_us.saturating_add(earlier_us.abs_diff(rtt_us)), self.pairs + 1);
        }
        self.note(relay, rtt_us);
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
