//! What a circuit tells its client.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_proof::Timings;

use super::Passage;
use crate::frame::Trip;
use crate::hop::Cause;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// The endpoint accepted the hello.
    Ready {
        welcome: Vec<u8>,
    },
    /// A payload cell was handed out at this time.
    PayloadSent {
        trip: Trip,
        at: Stamp,
        resend: bool,
    },
    /// The round trip can no longer be proved, though its reply may still come. This comes at most once, and
    /// before any resend leaves, so a client that counts it can stop the resend.
    Spoiled {
        trip: Trip,
        flaw: Flaw,
    },
    /// The first of the reply's cells to arrive has come.
    ReplyBegan {
        trip: Trip,
    },
    /// A pair has lengthened a stage of an unfinished round trip, whose times will be at least these.
    AtLeast {
        trip: Trip,
        timings: Timings,
        /// The same with what her own clock shows of the first stage. Under `echo` that is only a reason for doubt.
        likely: Timings,
    },
    /// The whole reply is here. Its timings follow at once, or under `echo` with the first anchor's answer.
    Replied {
        trip: Trip,
        reply: Vec<u8>,
    },
    /// The last event of every round trip. A flaw here is the first that it had.
    Finished {
        trip: Trip,
        outcome: Result<Timings, Flaw>,
        /// The endpoint's raw clock before the last of the reply's cells left, or 0 if none came.
        left_us: u64,
        /// Its times mean nothing if there is a flaw.
        passage: Passage,
    },
    /// The only event of every probe.
    Probed {
        trip: Trip,
        outcome: Result<Timings, Flaw>,
    },
    /// A round trip is overdue, and so is the answer to the query about it. Or the first anchor has left two questions
    /// unanswered. The circuit may be dead.
    Unanswered,
    /// A relay answered a ping. Its word is all that this rests on, so it is advice and never proof.
    Pong {
        hop: usize,
        rtt: Duration,
    },
    /// A relay is overloaded, and will close the circuit unless its payload stops. Control messages and replies
    /// still pass.
    Crowded {
        hop: usize,
    },
    /// The exit says that the endpoint may be dead. That is advice, like a pong.
    Warned,
    Control(Vec<u8>),
    /// The circuit's last event, after every round trip's. Transmit once more, then drop it.
    Closed(Ending),
}

/// The cells that an entry relay has sent to its client, and those of them that never came.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LinkLoss {
    pub sent: u32,
    pub lost: u32,
}

/// Why some payload cell of a round trip has no timing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("a cell was lost")]
    Lost,
    #[error("no whole reply came in time")]
    TimedOut,
    #[error("the first anchor did not say when the reply's echo came")]
    NoEcho,
    #[error("the machine was suspended meanwhile")]
    Slept,
    #[error("it took over 30 s")]
    Overlong,
    #[error("an interval was negative, so a clock is wrong")]
    Impossible,
    #[error("payload was stopped before the round trip was done")]
    Stopped,
    #[error("the circuit closed first")]
    Closed,
}

/// Why a circuit closed, or never opened.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Ending {
    /// `hop` indexes the route. Unless it is the entry, the hop before it may be the one at fault, or lying.
    #[error("hop {hop} {cause}")]
    Hop { hop: usize, cause: Cause },
    /// The endpoint refused the hello or closed the circuit, and gave this reason.
    #[error("the endpoint refused the circuit")]
    Endpoint { reason: Vec<u8> },
    #[error("the circuit was idle for too long")]
    Idle,
    #[error("the client closed the circuit")]
    Local,
}
