//! What a planner has learned of one relay or endpoint, beyond what it says of itself.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use alibi_base::planted::{Fault, planted};
use alibi_proof::{Borders, Country, Policy};
use alibi_records::snapshot::Entry;

use super::blame::Blame;
use super::links::Spot;
use super::recent::Recent;
use super::supply::Counted;
use super::tick::{Ticks, ticks};
use alibi_protocol::advice::RelayId;
use alibi_protocol::advice::queue::{full_load, wait_us};

/// Lateness up to this much is taken for jitter.
const NOISE_US: f32 = 300.0;
/// A relay that adds this much delay is drawn half as often, even for circuits that could afford it.
const TOLERATED_DELAY_US: f32 = 1_500.0;
/// Spare packets a second past this win no more circuits, so claiming a vast capacity gains little.
const AMPLE_SPARE: f32 = 4_000.0;
/// A relay whose load should make packets wait this long is crowded.
const CROWDED_US: f32 = 100.0;
/// Of the load at which a relay stops admitting.
const NEARLY_FULL: f32 = 0.7;
/// The packets a second that a circuit usually adds.
const CIRCUIT_LOAD: f32 = 10.0;
/// A relay of ten times this capacity makes one round trip in a hundred late.
const RISKY_CAPACITY: f32 = 20.0;
const MOST_RISK: f32 = 0.1;
/// What a full relay's refusals and shedding cost a circuit, and the power of its fullness by which that falls.
const FULL_RISK: (f32, i32) = (0.1, 2);
/// How often a relay that no surveyor has reached is drawn, beside one that has answered.
const UNHEARD_TRUST: f32 = 0.3;

/// Whether to count the load that relays now carry. What would prove on idle ones tells a crowd from a lasting cause.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Traffic {
    Present,
    Idle,
}

impl Traffic {
    pub const ALL: [Self; 2] = [Self::Present, Self::Idle];
}

#[derive(Debug)]
pub(crate) struct Node {
    pub entry: Entry,
    pub spot: Spot,
    pub place: usize,
    /// Only an anchor has one.
    pub site: usize,
    /// Two bits for each country: whether its region holds the claimed place, and whether that has been worked out.
    countries: [AtomicU64; 8],
    /// These follow from the rest, by the traffic. A search reads them thousands of times.
    delays: [Ticks; Traffic::ALL.len()],
    rooms: [f32; Traffic::ALL.len()],
    /// How much longer it took to answer its nearest surveyors than its claimed place explains.
    lateness_us: Recent,
    /// The same, at the times when no crowd explained it.
    idle_lateness_us: Recent,
    delay_us: f32,
    queue_us: f32,
    load: f32,
    /// The queue that its load should cause.
    expected_wait_us: f32,
    pub blame: Blame,
    /// The surveyors that cannot reach it, and since when, if nobody has reached it since.
    pub missed_by: Vec<(RelayId, u32)>,
    /// When an anchor was listed or last gave timings, in the seconds for which the planner has been listening.
    pub(super) reported_s: u32,
    /// What the supplies hold of it.
    pub(super) counted: [Counted; Traffic::ALL.len()],
}

impl Node {
    pub fn new(entry: Entry, spot: Spot, place: usize) -> Self {
        let (lateness_us, idle_lateness_us, missed_by, counted) = Default::default();
        let mut node = Self {
            entry,
            spot,
            place,
            site: 0,
            countries: Default::default(),
            delays: Default::default(),
            rooms: Default::default(),
            lateness_us,
            idle_lateness_us,
            delay_us: 0.0,
            queue_us: 0.0,
            load: 0.0,
            expected_wait_us: 0.0,
            blame: Blame::default(),
            missed_by,
            reported_s: 0,
            counted,
        };
        node.derive();
        node
    }

    fn derive(&mut self) {
        let room = |load: f32| ((full_load(self.entry.capacity as f32) - load) / AMPLE_SPARE).clamp(0.0, 1.0);
        self.rooms = [room(self.load), room(0.0)];
        // An endpoint's hold is not timed.
        let is_relay = self.entry.endpoint_name().is_none();
        self.delays = Traffic::ALL.map(|traffic| if is_relay { ticks(self.delay_us(traffic)) } else { 0 });
    }

    /// Whether it may be in a country's region.
    pub fn is_in(&self, country: Country) -> bool {
        let (borders, place) = (Borders::current(), self.entry.disc());
        let work_out = || borders.regions(&Policy::new([country], false)).is_ok_and(|region| region.touches(place));
        let index = borders.countries().binary_search(&country).unwrap_or(usize::MAX);
        let (Some(word), shift) = (self.countries.get(index / 32), 2 * (index % 32)) else { return work_out() };
        if word.load(Relaxed) >> shift & 0b10 == 0 {
            word.fetch_or((0b10 | u64::from(work_out())) << shift, Relaxed);
        }
        word.load(Relaxed) >> shift & 1 == 1
    }

    pub fn id(&self) -> RelayId {
        RelayId::from(&self.entry.key)
    }

    /// Only a surveyor whose own place is known can say how late it was.
    pub fn answered(&mut self, late_us: Option<f32>, load: u32) {
        self.load = load as f32;
        self.expected_wait_us = wait_us(self.load, self.entry.capacity.max(1) as f32);
        let Some(late_us) = late_us.filter(|_| !planted(Fault::ClaimedPositions)) else { return self.derive() };
        self.lateness_us.push(late_us);
        if !self.is_crowded() {
            self.idle_lateness_us.push(late_us);
        }
        self.delay_us = (self.idle_lateness_us.steady() - NOISE_US).max(0.0);
        self.queue_us = (self.lateness_us.least_of(2) - NOISE_US - self.delay_us).max(0.0);
        self.derive();
    }

    pub fn is_crowded(&self) -> bool {
        self.expected_wait_us > CROWDED_US
    }

    /// Clients on such a relay seldom keep a standby, so a short queue is not enough.
    pub fn is_nearly_full(&self) -> bool {
        self.fullness() > NEARLY_FULL
    }

    /// What it adds to each packet that it sends: by design, by not being where it says, or by queueing.
    pub fn delay_us(&self, traffic: Traffic) -> f32 {
        match traffic {
            Traffic::Present => (self.delay_us + self.queue_us).max(self.wait_us(self.load)),
            Traffic::Idle => self.delay_us.max(self.wait_us(0.0)),
        }
    }

    /// The queue at a load, once one more circuit has joined it.
    fn wait_us(&self, load: f32) -> f32 {
        wait_us(load + CIRCUIT_LOAD, self.entry.capacity.max(1) as f32)
    }

    /// The share of round trips that a circuit would lose to its own bursts on a relay so small, or to the crowd on one
    /// so full.
    pub fn risk(&self, traffic: Traffic) -> f32 {
        let small = (RISKY_CAPACITY / self.entry.capacity as f32).powi(2).min(MOST_RISK);
        let fullness = if traffic == Traffic::Present { self.fullness().min(1.0) } else { 0.0 };
        small.max(FULL_RISK.0 * fullness.powi(FULL_RISK.1))
    }

    /// Its load, over that at which it stops admitting.
    fn fullness(&self) -> f32 {
        self.load / full_load(self.entry.capacity.max(1) as f32)
    }

    /// Its chance in a draw, beside the others'.
    pub fn weight(&self) -> u32 {
        self.counted[Traffic::Present as usize].weight()
    }

    /// What it adds to each of its links.
    pub fn delay(&self, traffic: Traffic) -> Ticks {
        self.delays[traffic as usize]
    }

    pub fn is_available(&self, traffic: Traffic) -> bool {
        self.missed_by.is_empty() && self.room(traffic) > 0.0
    }

    /// From 0, when it is full, to 1.
    pub fn room(&self, traffic: Traffic) -> f32 {
        self.rooms[traffic as usize]
    }

    /// From 0 to 1: how well it has behaved.
    pub fn trust(&self, traffic: Traffic) -> f32 {
        let heard = if self.lateness_us.is_empty() { UNHEARD_TRUST } else { 1.0 };
        heard * (1.0 - self.blame.suspicion()).powi(4) / (1.0 + (self.delay_us(traffic) / TOLERATED_DELAY_US).powi(2))
    }
}
