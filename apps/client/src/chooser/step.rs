//! What a [`Chooser`] tells its client to do, and what it is told of the outcome.

use alibi_base::{Peer, Stamp};
use alibi_records::snapshot::Entry;

#[cfg(doc)]
use crate::chooser::Chooser;
use alibi_protocol::advice::{Refusal, Request};

/// What a client without a circuit should do next.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Send this to the endpoint, over any circuit, and call [`Chooser::answered`].
    Ask(Request),
    /// Send each relay two survey challenges, give the times to [`Chooser::scouted`], and when all have answered
    /// or 500 ms have passed call [`Chooser::next`].
    Scout(Vec<Peer>),
    /// Build through entry, middle and exit, then probe and call [`Chooser::probed`]. If `ping` is set, ping each hop
    /// beside each probe and call [`Chooser::pinged`]. Call [`Chooser::ended`] if it fails at any time.
    Build { hops: Box<[Entry; 3]>, ping: bool },
    /// Hold payload, and call [`Chooser::next`] then.
    Wait(Stamp),
    /// Refuse payload, and call [`Chooser::next`] at `until`.
    Refuse { refusal: Refusal, until: Stamp },
    /// Circuit after circuit has passed its probes and then lost payload. Refuse payload, and call [`Chooser::next`]
    /// then.
    Pause(Stamp),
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
    /// Its probes stayed too slow for the policy.
    Late,
    /// It passed its count of Unproved round trips. These three relays are never drawn together again.
    Stopped,
    /// The client closed it for reasons of its own.
    Closed,
}

/// The round trips that a circuit did not prove.
#[derive(Debug, Clone, Copy, Default)]
pub struct Losses {
    /// Unproved, or still unanswered.
    pub all: u32,
    /// Those that came back, and were no [clear miss](crate::chooser::is_clear_miss).
    pub narrow: u32,
}
