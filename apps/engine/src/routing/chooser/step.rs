//! What a [`Chooser`] tells its client to do, and what it is told of the outcome.

use std::time::Duration;

use alibi_base::{Peer, Stamp};
use alibi_protocol::advice::{Hops, Purpose, Refusal, RelayId, Request, Route};
use alibi_records::snapshot::Entry;

#[cfg(doc)]
use crate::routing::chooser::Chooser;

/// With this much slack on top of the queues that its plan expects, a circuit can afford fuller relays.
const TOLERANT_SLACK_US: u32 = 8_000;

/// What a client that wants a circuit should do next.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Send this to the endpoint, over any circuit, and call [`Chooser::answered`].
    Ask(Request),
    /// Send each relay two survey challenges, give the times to [`Chooser::scouted`], and when all have answered
    /// or 500 ms have passed call [`Chooser::next`].
    Scout(Vec<Peer>),
    /// Build through these relays, and probe. Call [`Chooser::accepted`] if it passes, and [`Chooser::ended`] when it
    /// ends.
    Build { hops: Vec<Entry>, choice: Choice },
    /// Hold payload, and call [`Chooser::next`] then.
    Wait(Stamp),
    /// Refuse payload, and call [`Chooser::next`] at `until`.
    Refuse { refusal: Refusal, until: Stamp },
}

/// One circuit that was drawn.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Choice {
    pub relays: Hops<RelayId>,
    pub route: Route,
    /// How many hops, from the entry on, to ping beside the probes. Give the times to [`Chooser::pinged`].
    pub pinged_hops: usize,
    /// The stage that was late last, if it has several.
    pub late_stage: Option<u8>,
    /// A stage that was ever faster than light. Whatever else the circuit does, its feedback says that.
    pub fast_stage: Option<u8>,
    /// Where she reaches its entry.
    pub entry: Peer,
    pub pings_us: Hops<Option<u32>>,
    /// Whether it should have had so much slack that lateness is its relays' fault.
    pub(super) ample: bool,
}

impl Choice {
    pub fn is_crowded(&self) -> bool {
        self.route.crowded
    }

    pub fn predicted_rtt(&self) -> Duration {
        Duration::from_micros(self.route.rtt_us.into())
    }

    /// Whether to tell its relays that it can afford longer queues. That hints at the policy, so they are told only in
    /// a crowd, where it may win the circuit a place.
    pub fn is_tolerant(&self) -> bool {
        self.route.crowded && self.route.slack_us >= TOLERANT_SLACK_US
    }
}

/// What the chooser needs to know of its client.
#[derive(Debug, Clone, Copy, Default)]
pub struct Standpoint {
    /// The circuit that it has, if this one is to be a standby.
    pub holds: Option<Hops<RelayId>>,
    /// It has no circuit to ask by, so the plan in hand must do.
    pub cut_off: bool,
    /// The standard deviation of its slack, once a circuit has shown that.
    pub jitter_us: Option<u32>,
    pub ipv6_only: bool,
    /// It may send to more than one bureau.
    pub any_bureau: bool,
    /// The first anchor times its first stage.
    pub echo: bool,
    pub purpose: Purpose,
}

/// Why a circuit ended. Hops count from 0 at the entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// A relay refused it, or shed it.
    Full { hop: u8 },
    /// It could not be built or fell silent, at this hop if that is known.
    Broken { hop: Option<u8> },
    /// A hop has restarted since the plan was made.
    Outdated,
    /// Its probes missed the limit, by about this much. `far` if jitter does not explain that.
    Late { by_us: u32, far: bool },
    /// Its probes missed the limit by widely varying amounts.
    Queued,
    /// It proves, but far more slowly than it did, while another circuit is as quick as ever.
    Slow,
    /// It passed its count of Unproved round trips. These relays are never drawn together again. `explained` if
    /// the loss and jitter that the client has measured account for that.
    Stopped { explained: bool },
    /// The client closed it for reasons of its own.
    Closed,
}
