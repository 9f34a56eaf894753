//! What clients and planners say to each other, through an endpoint.

mod forecast;
pub mod queue;
mod refusal;
mod waiving;

use std::time::Duration;

use alibi_base::{Peer, Private, PublicKey};
use alibi_proof::{Point, Policy, Waiver};
use alibi_records::snapshot::Entry;
use serde::{Deserialize, Serialize};

pub use self::forecast::{Chance, Forecast, LastMile};
pub use self::refusal::{Cause, Refusal};
pub use self::waiving::{least_waiver, put_back};

/// Slack at which about one round trip in a hundred fails.
pub const GOOD_US: i32 = 2_000;
/// With less slack than this, most round trips fail, and a refusal serves the reporter better.
pub const LEAST_US: i32 = 0;

/// Never-twice needs room between its ends, and seldom proves on real routes to a bureau much nearer than this.
pub const APART_KM: f32 = 3_500.0;

pub const FEWEST_HOPS: usize = 3;
pub const MOST_HOPS: usize = 6;

/// One item for each relay of a circuit, from the entry on. It derefs to a slice, and is made by `collect`.
pub type Hops<T> = tinyvec::ArrayVec<[T; MOST_HOPS]>;

/// The start of a relay's key: enough to tell relays apart in advice, at a quarter of the size.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelayId([u8; 8]);

impl From<&PublicKey> for RelayId {
    fn from(key: &PublicKey) -> Self {
        Self(*key.0.first_chunk().expect("a key is longer than an id"))
    }
}

impl RelayId {
    /// One id for a circuit's relays together, in any order.
    pub fn of_circuit(relays: &[Self]) -> Self {
        Self(relays.iter().fold(0, |sum, relay| u64::from_le_bytes(relay.0).wrapping_add(sum)).to_le_bytes())
    }

    /// The names of all the circuits that some or all of one circuit's relays would make.
    pub fn of_circuits_among(relays: &Hops<Self>) -> impl Iterator<Item = Self> {
        let sets = (0..1_u32 << relays.len()).filter(|set| set.count_ones() as usize >= FEWEST_HOPS);
        sets.map(|set| {
            let members = relays.iter().enumerate().filter(|(hop, _)| set >> hop & 1 == 1);
            Self::of_circuit(&Hops::from_iter(members.map(|(_, relay)| *relay)))
        })
    }
}

/// What a plan is for. Its town and countries decide which planner answers.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Goal {
    /// Where she says that she is, if she does. It only spares her some pings: a planner believes those over this.
    pub town: Private<Option<Point>>,
    /// The key of one of the endpoint's instances.
    pub endpoint: PublicKey,
    pub policy: Policy,
}

/// A client's request for a plan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub goal: Goal,
    /// What circuits need not prove of the goal's policy. No relay or bureau may be in those regions either.
    pub waived: Waiver,
    /// Entry relays that the client would like to keep.
    pub guards: Vec<RelayId>,
    /// Volunteers that have seen its address already, and so are its scouts where they will do.
    pub sample: Vec<RelayId>,
    /// Relays that it has just found dead or full, and circuits that it has stopped and would otherwise be offered again.
    pub shunned: Vec<RelayId>,
    /// Its own times to possible entry relays, all from where it is now. Nobody else can measure them.
    pub pings: Vec<Ping>,
    /// Whether [`Answer::Scout`] is still acceptable.
    pub may_scout: bool,
    /// The standard deviation of the RTT of its own link, or zero if that is unknown.
    pub jitter_us: u32,
    /// Whether it would go on to a bureau that a refusal names.
    pub any_bureau: bool,
    /// Whether it would go to any bureau that the planner picks. A plan may then be [`Answer::PlanTo`], and a refusal
    /// that names no bureau holds for them all.
    pub may_redirect: bool,
    /// It has no IPv4, so its entry and its scouts need an IPv6 address.
    pub ipv6_only: bool,
    /// The first anchor times its first stage, which then takes in its turnaround and is timed twice a round trip.
    pub echo: bool,
    /// It has a circuit, or asks only whether a refusal still holds. So a busy planner serves others first.
    pub can_wait: bool,
    pub purpose: Purpose,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    #[default]
    Send,
    /// She is finding out what is wrong, so even a busy planner's refusal says what would work.
    Examine,
    /// She wants no plan, but [`Answer::Forecast`] for the goal's town and this connection.
    Forecast(LastMile),
    /// She would waive what cannot be proved, so even a busy planner's refusal says what that is.
    SendAnyway,
}

impl Request {
    pub const MOST_GUARDS: usize = 3;
    pub const MOST_SHUNNED: usize = 16;
    pub const MOST_STOPPED: usize = 96;
    pub const MOST_PINGS: usize = 80;
    pub const LARGEST_SAMPLE: usize = 112;

    pub fn new(goal: Goal) -> Self {
        Self {
            goal,
            waived: Waiver::default(),
            guards: Vec::new(),
            sample: Vec::new(),
            shunned: Vec::new(),
            pings: Vec::new(),
            may_scout: false,
            jitter_us: 0,
            any_bureau: false,
            may_redirect: false,
            ipv6_only: false,
            echo: false,
            can_wait: false,
            purpose: Purpose::Send,
        }
    }

    pub fn forecast(goal: Goal, last_mile: LastMile) -> Self {
        Self { jitter_us: last_mile.jitter_us(), purpose: Purpose::Forecast(last_mile), ..Self::new(goal) }
    }

    pub fn is_within_limits(&self) -> bool {
        self.guards.len() <= Self::MOST_GUARDS
            && self.shunned.len() <= Self::MOST_SHUNNED + Self::MOST_STOPPED
            && self.pings.len() <= Self::MOST_PINGS
            && self.sample.len() <= Self::LARGEST_SAMPLE
    }
}

/// The least time in which a relay answered the client.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ping {
    pub relay: RelayId,
    pub rtt_us: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Plan(Plan),
    /// Her place is in doubt, or an unusually fast first link would decide a tight bound: ping these, and ask again.
    Scout(Vec<Peer>),
    Refused(Refusal),
    Forecast(Forecast),
    /// For the best bureau: this instance, or any other in its place.
    PlanTo(PublicKey, Plan),
    /// The planner is well, and has more requests than it can answer in time. Her turn is in about this long.
    Later {
        after_ms: u16,
    },
}

impl Answer {
    pub fn later(after: Duration) -> Self {
        Self::Later { after_ms: after.as_millis().try_into().unwrap_or(u16::MAX) }
    }
}

/// A few relays, and the circuits through them that should prove. It encodes to under 3 KB.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub relays: Vec<Entry>,
    pub routes: Vec<Route>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// As places in [`Plan::relays`].
    pub hops: Hops<u8>,
    /// The predicted mean RTT.
    pub rtt_us: u32,
    /// How far its tightest stage should be under its limit. Each has a jitter of its own, so this is scaled to
    /// that of one stage over four links and the client's own.
    pub slack_us: u32,
    /// One of its relays is busy, so pings would only add to the queue that they measured.
    pub crowded: bool,
}

impl Plan {
    /// A route's relays, unless they are too few, the plan lacks one, they may not share a circuit, or the entry is the
    /// cooperative's, which must never see a client's address.
    pub fn hops(&self, route: &Route) -> Option<Vec<&Entry>> {
        let hops: Vec<_> =
            route.hops.iter().map(|&index| self.relays.get(usize::from(index))).collect::<Option<_>>()?;
        (hops.len() >= FEWEST_HOPS && !hops[0].is_anchor() && may_share_circuit(&hops)).then_some(hops)
    }
}

/// No volunteer may run two relays of a circuit. The cooperative may, since it runs the endpoint and learns nothing more
/// from further landmarks.
pub fn may_share_circuit(relays: &[&Entry]) -> bool {
    let apart = |one: &Entry, other: &Entry| {
        one.key != other.key && (one.operator != other.operator || one.is_anchor() && other.is_anchor())
    };
    relays.iter().enumerate().all(|(index, one)| relays[..index].iter().all(|other| apart(one, other)))
}

/// What a client learned of one circuit. It says nothing of the client.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feedback {
    pub relays: Hops<RelayId>,
    pub outcome: Outcome,
    /// The least times from the client to each relay and back, along the circuit. Empty unless it pinged them all.
    pub pings_us: Hops<u32>,
    /// The stage that was late, counting from the client, if the circuit has several.
    pub late_stage: Option<u8>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Outcome {
    /// It passed its probes.
    Good,
    /// It failed, but was never expected to have much room, so its relays are not to blame.
    Tight,
    /// It broke, or was too slow although it should have had plenty of room.
    Spoiled,
    /// This later stage took less time than light needs, so one of its two anchors is not in its disc.
    TooFast { stage: u8 },
}

/// What one surveyor's challenge showed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    pub node: RelayId,
    pub heard: Heard,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Heard {
    /// An answer to one of the node's nearest surveyors, with the packets a second that it says it is sending.
    Near { rtt_us: u32, load: u32 },
    /// An answer to any other surveyor, which says more about the link than about the node.
    Far { rtt_us: u32 },
    /// Several challenges in a row went unanswered, while other nodes did answer.
    Nothing,
}
