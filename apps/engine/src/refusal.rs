//! Why payload cannot leave, and what would work.

use alibi_base::version::Mismatch;
use alibi_proof::Reason;
use alibi_protocol::Dismissal;
use alibi_prover::BadHead;
use alibi_records::receipts::NotSaved;
use serde::{Deserialize, Serialize};

/// `Display` gives the cause and the remedy, for the reporter.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("{0}")]
    Plan(alibi_protocol::advice::Refusal),
    #[error("there is no bureau of that name; there are: {}", known.join(", "))]
    UnknownBureau { known: Vec<String> },
    #[error(
        "none of the volunteers' relays that you know answers. This network may be down, or want you to sign in. If it \
         blocks UDP and TCP alike, try another, such as a phone's hotspot, or name its HTTP proxy with \
         --http-proxy. If none answers there either, `alibi join` \
         with a new invitation finds new ones, and keeps your key. Any in your forbidden regions are not tried"
    )]
    NoRelayAnswers,
    #[error(
        "relays answer only late or now and then, so no circuit opens. Your connection may be slow, full or lossy, or \
         the relays overloaded; pause your other transfers, or try another network"
    )]
    RelaysAnswerLate,
    #[error(
        "relays answer short packets, but none has answered a full one, or a call by TCP. This network may drop \
         long packets, as a VPN or a tunnel with a small MTU does; try without it, or try another network"
    )]
    OnlyShortPackets,
    #[error(
        "your invitation is from an older release, and does not say which of its relays are volunteers'. \
         --via-landmark finds some, and may show your address, but not your key, to the cooperative. Or ask the \
         operator for a new invitation"
    )]
    NoVolunteerKnown,
    #[error(
        "this network has only IPv6, and none of the volunteers' relays that you know has it; try a network with IPv4, \
         or ask the operator for a new invitation once some do"
    )]
    NoIpv6Relay,
    #[error("the volunteers' relays that you know have only IPv6, and this machine has no route to them")]
    NoIpv6Route,
    #[error("relays answer but the bureau does not; try again later, or choose another bureau")]
    BureauSilent,
    #[error(
        "the bureau answers, but its inbox does not show that it can store anything; try again later, or choose another bureau"
    )]
    InboxDown,
    #[error("no circuit opens, and a relay says that it {0}; ask the network's operator which release to run")]
    RelayVersion(Mismatch),
    #[error("{0}; ask the network's operator")]
    Dismissed(Dismissal),
    #[error("the bureau cannot reach the directory, and nothing is proved on stale data; try again later")]
    NoLease,
    #[error("the directory offers snapshot {offered}, older than snapshot {used}, already used; tell the operator")]
    Rewound { used: u64, offered: u64 },
    #[error(
        "the directory signs with a key that your network.toml lacks or has retired; ask the operator for the current file"
    )]
    UnknownSigner,
    #[error("the client cannot write to its home folder; free some disk space, or make the folder writable")]
    Storage,
    #[error("too many receipts are waiting to be saved, because {0}; try again later")]
    OutboxFull(NotSaved),
    #[error("nothing is sent until the log has noted the session, and {0}; try again later")]
    NotOpened(NotSaved),
    #[error(
        "circuit after circuit went Unproved ({0}), so sending is paused. A slow, full or lossy connection does that, \
         and so would a detour: timing cannot tell them apart. Try a faster connection"
    )]
    Paused(Reason),
    #[error("the session has stopped, as you asked, after {unproved} Unproved round trips (the last: {last})")]
    Stopped { unproved: u32, last: Reason },
    #[error("the bureau that the request went to has restarted, is gone, or may have forgotten it")]
    BureauChanged,
    #[error("no circuit has passed its probes yet; try again shortly")]
    NoCircuit,
    #[error("too many round trips are already waiting; send more slowly")]
    Congested,
    #[error("the request is larger than one round trip holds")]
    TooLarge,
    #[error("the session is closed")]
    Closed,
    #[error(
        "every volunteer's relay that you know is in a region that you forbid, and would see your address. A new \
         invitation may name others. Or --start-anywhere, given to `alibi settings` or `alibi join`, lets one see your \
         address, though none of your payload"
    )]
    OnlyForbiddenRelays,
    #[error("the bureau lists no such service; it has: {}", listed.join(", "))]
    NoSuchService { listed: Vec<String> },
    #[error("your home may ask for more than this program can give: {0}")]
    HomeUnread(String),
    #[error("your settings no longer allow the bureau that this program uses; start it again")]
    BureauDropped,
    #[error(
        "{0}. This program has proved more before, and waives no more by itself, since a detour would look the same; if \
         you have moved, run `alibi confirm`"
    )]
    WaivesNoMore(alibi_protocol::advice::Cause),
    #[error(
        "a landmark or bureau that could prove this is down, and nothing is waived for an outage; try again later, and \
         tell the operator if it lasts"
    )]
    AnchorDown,
    #[error("the network is full, and the bureau has asked everybody to send less; try again shortly")]
    Crowded,
    #[error(
        "answers are coming too late to prove anything. Your connection or the network may be full; try again shortly"
    )]
    CircuitLate,
    #[error("an earlier reply is overdue. Your connection or the network may be full; try again shortly")]
    ReplyOverdue,
    #[error("earlier round trips may yet go Unproved, and your count allows no more; try again shortly")]
    AwaitsVerdicts,
}

impl Refusal {
    /// Whether it comes of silence, which may end at any time with no change of hers.
    pub fn is_silence(&self) -> bool {
        use Refusal::*;
        matches!(
            self,
            NoRelayAnswers
                | RelaysAnswerLate
                | OnlyShortPackets
                | NoIpv6Relay
                | NoIpv6Route
                | BureauSilent
                | AnchorDown
                | NoLease
                | NoCircuit
        )
    }

    /// Whether the relays that could prove are full.
    pub(crate) fn is_busy(&self) -> bool {
        matches!(self, Self::Plan(refusal) if refusal.cause == alibi_protocol::advice::Cause::Busy)
    }
}

impl From<BadHead> for Refusal {
    fn from(fault: BadHead) -> Self {
        match fault {
            BadHead::UnknownSigner => Self::UnknownSigner,
            BadHead::Rewound { used, offered } => Self::Rewound { used, offered },
        }
    }
}

impl From<alibi_protocol::advice::Cause> for Refusal {
    fn from(cause: alibi_protocol::advice::Cause) -> Self {
        Self::Plan(cause.into())
    }
}
