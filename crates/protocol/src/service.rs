//! The payload of a round trip: what the client asks of a listed service, and what comes back.

use serde::{Deserialize, Serialize};

/// The most that a message, or its reply, may hold. The rest of a round trip's 64 KiB is for this envelope.
pub const MAX_BODY_BYTES: usize = 65_000;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Message {
        service: String,
        #[serde(with = "serde_bytes")]
        body: Vec<u8>,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Body(#[serde(with = "serde_bytes")] Vec<u8>),
    Failed(Failure),
}

/// Why the endpoint brought no reply from the service.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("the endpoint could not read the request")]
    Malformed,
    #[error("the endpoint lists no such service; it has: {}", listed.join(", "))]
    Unlisted { listed: Vec<String> },
    #[error("the endpoint could not connect to the service")]
    Unreachable,
    #[error("the service broke off or took too long; it may have received the message")]
    NoReply,
    #[error("the service's reply is over {MAX_BODY_BYTES} bytes")]
    ReplyTooLarge,
    #[error("the endpoint has too many requests waiting for the service")]
    Busy,
}
