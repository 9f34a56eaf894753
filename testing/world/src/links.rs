//! How long a packet takes between two true places, and which way it goes.

use alibi_atlas::Outline;

use crate::pings::Pings;
use crate::settings::Assumed;
use crate::{Hijack, LastMile, Network, Node, Place, Settings, WorldError};

/// Two thirds of the speed of light.
pub const FIBRE_M_PER_US: f64 = 299.792_458 * 2.0 / 3.0;

/// A host this near to an end of an assumed link shares it.
const ASSUMED_WITHIN_M: f64 = 50_000.0;

/// One direction between two places. A packet also waits for its sender's queue and added delay.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Link {
    /// The way and the hop together.
    pub delay_us: f64,
    /// The mean of an exponential that is drawn for each packet.
    pub jitter_us: f64,
    /// The mean of a second one, for a client's last mile.
    pub last_mile_jitter_us: f64,
    pub loss: f64,
    /// Where a hijack bends the route, which is otherwise the geodesic.
    pub via: Option<Place>,
}

impl Link {
    /// The link with a client at one end. No hijack goes around her last mile.
    pub fn with_last_mile(self, mile: LastMile) -> Self {
        Self {
            delay_us: self.delay_us + mile.delay_ms * 1e3,
            last_mile_jitter_us: self.last_mile_jitter_us + mile.jitter_ms * 1e3,
            loss: self.loss + (1.0 - self.loss) * mile.loss,
            ..self
        }
    }
}

/// The link model. Its answers depend on the world alone, so every process and host gets the same ones.
pub struct Links {
    seed: u64,
    network: Network,
    pings: Option<Pings>,
}

impl Links {
    pub fn new(settings: &Settings) -> Result<Self, WorldError> {
        let pings = settings.network.pings.as_deref().map(Pings::read).transpose()?;
        Ok(Self { seed: settings.seed, network: settings.network.clone(), pings })
    }

    /// An undisturbed link. It takes about a microsecond to work out.
    pub fn plain(&self, from: Place, to: Place) -> Link {
        self.over(from, to, from.distance_m(to))
    }

    /// [`Self::plain`], for a caller who has the geodesic's length already.
    pub fn over(&self, from: Place, to: Place, distance_m: f64) -> Link {
        let way_m = match (self.assumed_stretch(from, to), &self.pings) {
            (Some(stretch), _) => distance_m * stretch,
            (None, Some(pings)) => pings.way_m(from, to, distance_m),
            (None, None) => {
                let cell = |place: Place| (place.cell().0 as u64) << 16 ^ u64::from(place.cell().1 as u16);
                let [least, most] = self.network.stretch;
                distance_m * (least + (most - least) * draw([self.seed, cell(from), cell(to)]))
            }
        };
        let delay_us = way_m / FIBRE_M_PER_US + self.network.hop_ms * 1e3;
        Link {
            delay_us,
            jitter_us: self.network.jitter_ms * 1e3,
            last_mile_jitter_us: 0.0,
            loss: self.network.loss,
            via: None,
        }
    }

    fn assumed_stretch(&self, from: Place, to: Place) -> Option<f64> {
        let is_at = |place: Place, [lat, lon]: [f64; 2]| {
            (place.lat - lat).abs() < 1.0 && place.distance_m(Place::new(lat, lon)) <= ASSUMED_WITHIN_M
        };
        let joins = |link: &&Assumed| {
            [[from, to], [to, from]].iter().any(|it| is_at(it[0], link.from) && is_at(it[1], link.to))
        };
        self.network.assumed.iter().find(joins).map(|link| link.stretch)
    }

    /// The link as a hijack makes it, if the hijack takes it: the shortest way through the country's bare outline at
    /// exactly 2/3 c, with no hop or jitter. `event` is the hijack's index among the world's events. A link that is
    /// taken costs some tens of microseconds to work out.
    pub fn hijacked(&self, event: usize, hijack: &Hijack, from: (Node, Place), to: (Node, Place)) -> Option<Link> {
        let (a, b) = (number(from.0)?, number(to.0)?);
        if hijack.from.is_some_and(|node| node != from.0) || hijack.to.is_some_and(|node| node != to.0) {
            return None;
        }
        let lot = |a, b| draw([self.seed, event as u64, a, b]);
        let aimed = hijack.from.is_some() || hijack.to.is_some();
        let taken = match hijack.within_km {
            Some(_) if !aimed => lot(a, b) < lot(b, a) && lot(a.min(b), !a.max(b)) < hijack.share,
            _ => lot(a, b) < hijack.share,
        };
        if !taken {
            return None;
        }
        let (from, to) = (from.1, to.1);
        let (via, direct_m) = (Outline::of(hijack.country).via(from, to), from.distance_m(to));
        let way_m = via.map_or(direct_m, |via| from.distance_m(via) + via.distance_m(to));
        let suits = hijack.within_km.is_none_or(|km| via.is_some() && way_m - direct_m <= km * 1e3);
        suits.then_some(Link {
            delay_us: way_m / FIBRE_M_PER_US,
            jitter_us: 0.0,
            last_mile_jitter_us: 0.0,
            loss: self.network.loss,
            via,
        })
    }
}

/// A number for each node that a hijack can reach.
fn number(node: Node) -> Option<u64> {
    match node {
        Node::Relay(index) => Some(3 * index as u64),
        Node::Endpoint(index) => Some(3 * index as u64 + 1),
        Node::Client(index) => Some(3 * index as u64 + 2),
        Node::Instance(..)
        | Node::Log(_)
        | Node::Shard(_)
        | Node::Directory(_)
        | Node::Planner(_)
        | Node::Witnesses => None,
    }
}

/// A number in `0..1` that is fixed by the words and looks random, from SplitMix64's finaliser.
pub fn draw<const N: usize>(words: [u64; N]) -> f64 {
    let mixed = words.into_iter().fold(0u64, |state, word| {
        let mut z = (state ^ word).wrapping_add(0x9e37_79b9_7f4a_7c15);
        z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        z ^ (z >> 31)
    });
    (mixed >> 11) as f64 / (1u64 << 53) as f64
}
