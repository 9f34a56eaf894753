//! The payload of a round trip: what the client asks of a listed service, and what comes back.

use std::time::Duration;

use alibi_base::{Hash, codec, wire};
use alibi_records::credential::Credential;
use alibi_records::receipts::{Day, ItemTag};
use serde::{Deserialize, Serialize};

use crate::mail::Shelf;

/// The most that a message, or its reply, may hold. The rest of a round trip's 64 KiB is for this envelope.
pub const MAX_BODY_BYTES: usize = 65_000;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Message {
        service: String,
        #[serde(with = "serde_bytes")]
        body: Vec<u8>,
    },
    /// One step of a stream. The client draws its id, which names it only among that client's.
    Stream { id: u64, step: Step },
    /// Asks who edits a story. The reply's body is a [`Keyring`](alibi_records::keyholders::Keyring).
    Masthead { story: String, nonce: [u8; 16] },
    /// Leaves a [key](crate::mail::lock) to an item of hers in the inbox, on this shelf. The reply is [`Reply::Done`] once
    /// that is stored.
    HandOver { item: ItemTag, story: Shelf, shelf: Shelf, key: Vec<u8> },
    /// Asks which bureaus the roster has, whether or not they are running. The reply's body lists each instance's name and place,
    /// and then has the signed list of [disowned](alibi_records::Disowned) anchors, if there are any.
    Bureaus,
    /// Asks for the log's [word](alibi_records::word) on an item of hers. The reply's body is an `Option<SignedWord>`.
    Word { item: ItemTag, first_day: Day },
}

/// A message's last attempt leaves within this time of its first.
pub const RETRY_WITHIN: Duration = Duration::from_secs(30);

/// Follows a message that may be sent again, and names it among its sender's. The endpoint runs it at most once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageId {
    pub number: u64,
    /// The sender is done with every message below this number.
    pub floor: u64,
}

impl wire::Extra for MessageId {
    const NUMBER: u32 = 1;
}

/// No program asks for this port. An upload does, which tells the client that its stream is not worth waiting for.
pub const UPLOAD_PORT: u16 = 0;
/// How an inbox's reply to a message begins.
pub const INBOX_STORED: &str = "Stored as ";
/// Its whole reply to an empty one.
pub const INBOX_IS_WELL: &str = "The inbox can store messages. An empty one is not stored.\n";

/// Whether a web exit would take a stream to this. A name with no dot is a bureau's own. An address is refused as at any other
/// bureau, since a program that gives one has probably asked her own network's DNS for it.
pub fn is_for_the_web(host: &str, port: u16) -> bool {
    let is_label =
        |label: &str| !label.is_empty() && label.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
    let name = host.strip_suffix('.').unwrap_or(host);
    let has_top = name.rsplit_once('.').is_some_and(|(_, top)| top.starts_with(|c: char| c.is_ascii_alphabetic()));
    port != UPLOAD_PORT && name.len() <= 253 && has_top && name.split('.').all(is_label)
}

/// Any step may arrive twice, late, or by another circuit, and has its effect once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Connects to the service listed as `host:port`, or else as `host`, or else to a site by the web exit. See also [`UPLOAD_PORT`].
    Open {
        host: String,
        port: u16,
    },
    Exchange(Exchange),
    /// Forgets the stream. Unless it is `clean`, the service's connection is reset.
    Close {
        clean: bool,
    },
}

/// Names one connection to a service. The endpoint draws it as it connects.
///
/// A late or repeated `Open` may connect again, here or at another instance. That connection has another token, so none
/// of the stream's bytes reach it or come from it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token(pub [u8; 8]);

/// Bytes for the service, if there are any, and a request for the next [`Slice`] of its own.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exchange {
    pub token: Token,
    /// Counts from 0. An exchange that is sent again keeps its number, and gets the same bytes back.
    pub number: u64,
    /// Every exchange below this number has had its reply.
    pub floor: u64,
    /// How many of the service's bytes the client has passed on.
    pub consumed: u64,
    pub offset: u64,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    /// No bytes follow these.
    pub last: bool,
    /// The most that its slice may hold. With none, its reply does not wait for the service.
    pub room: u16,
}

/// The bytes that fell to one exchange, and how the stream stood then.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub offset: u64,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    pub standing: Standing,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// How many bytes the service has sent.
    pub produced: u64,
    /// The offset up to which the client may send.
    pub limit: u64,
    /// The endpoint reads no more from the service until it hears that more was consumed.
    pub stalled: bool,
    /// `produced` is final.
    pub ended: bool,
    /// The service's connection failed, so bytes may be missing in either direction.
    pub broken: bool,
    /// The service's host has acknowledged all the client's bytes and their end, so a close can no longer lose any.
    pub taken: bool,
}

impl Request {
    pub fn encode(&self, id: Option<MessageId>) -> Vec<u8> {
        wire::write_with(self, id.as_ref())
    }

    pub fn decode(bytes: &[u8]) -> Option<(Self, Option<MessageId>)> {
        wire::read_with(bytes).ok()
    }

    /// The most of a stream's bytes that its reply may hold.
    pub fn room(&self) -> u64 {
        if let Self::Stream { step: Step::Exchange(exchange), .. } = self { exchange.room.into() } else { 0 }
    }

    /// The user's own bytes in it.
    pub fn cargo(&self) -> &[u8] {
        match self {
            Self::Message { body, .. } => body,
            Self::Stream { step: Step::Exchange(exchange), .. } => &exchange.bytes,
            Self::Stream { .. } | Self::Masthead { .. } | Self::HandOver { .. } | Self::Bureaus | Self::Word { .. } => {
                &[]
            }
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Body(#[serde(with = "serde_bytes")] Vec<u8>),
    Failed(Failure),
    /// A stream was closed.
    Done,
    Slice(Slice),
    Opened(Token),
}

/// What a [`Failure`] shows of its message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// The service cannot have it, so a reporter may send it again.
    NotDelivered,
    Unknown,
    Delivered,
}

impl Failure {
    pub fn fate(&self) -> Fate {
        match self {
            Self::Malformed
            | Self::Unlisted { .. }
            | Self::UnlistedHere { .. }
            | Self::Unreachable
            | Self::UnreachableHere
            | Self::PortClosed { .. }
            | Self::NoSuchSite
            | Self::LookUpLate
            | Self::SiteSilent
            | Self::Busy
            | Self::NoDirectory => Fate::NotDelivered,
            Self::NoReply | Self::Unanswered | Self::NotTheInbox | Self::StreamGone => Fate::Unknown,
            Self::ReplyTooLarge => Fate::Delivered,
        }
    }
}

impl Reply {
    /// The service's own bytes in it.
    pub fn cargo(&self) -> &[u8] {
        match self {
            Self::Body(bytes) | Self::Slice(Slice { bytes, .. }) => bytes,
            Self::Failed(_) | Self::Done | Self::Opened(_) => &[],
        }
    }
}

/// What an endpoint tells a client as its circuit opens.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Welcome {
    /// Numbers this process's record of the sender's messages, which lasts at least as long as the circuit. A message
    /// may be sent again only to the record that it first went to, since no other can know it for a repeat.
    pub record: u64,
    /// The endpoint's wall clock, in seconds since 1970. No proof rests on it.
    pub date_s: u64,
    /// See [`crate::Down::Ailing`].
    pub is_ailing: bool,
    /// Hers from now on, if it is not the one that she showed.
    pub credential: Option<Credential>,
    pub services: ServiceList,
}

impl Welcome {
    pub fn encode(&self) -> Vec<u8> {
        let fields = (self.record.to_be_bytes(), self.date_s.to_be_bytes(), self.is_ailing, self.credential);
        [&codec::encode(&fields)[..], &self.services.0].concat()
    }

    pub fn decode(bytes: &[u8]) -> Self {
        let ((record, date_s, is_ailing, credential), services) = codec::decode_prefix(bytes).unwrap_or_default();
        let [record, date_s] = [record, date_s].map(u64::from_be_bytes);
        Self { record, date_s, is_ailing, credential, services: ServiceList(services.to_vec()) }
    }
}

/// The services of an endpoint, as it tells them in its welcome: four bytes of each name's hash, or a Bloom filter if those would not fit.
/// Empty if it does not say.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ServiceList(pub Vec<u8>);

impl ServiceList {
    /// The name under which it has a web exit.
    pub const WEB_EXIT: &str = "* web exit";
    /// More would not fit a welcome.
    const MOST: usize = 100;
    /// No list of hashes has this length.
    const FILTER_BYTES: usize = 4 * Self::MOST - 1;
    const FILTER_HASHES: u8 = 8;

    /// Takes each service's name, and whether it takes streams as well as messages.
    pub fn new<'a>(services: impl ExactSizeIterator<Item = (&'a String, bool)>) -> Self {
        let marks = services.map(|(name, streams)| Self::mark(name, streams));
        if marks.len() <= Self::MOST {
            return Self(marks.flatten().collect());
        }
        let mut filter = vec![0; Self::FILTER_BYTES];
        marks.flat_map(Self::bits).for_each(|(byte, bit)| filter[byte] |= bit);
        Self(filter)
    }

    /// Whether it can seem to have a service that it lacks.
    pub fn is_filter(&self) -> bool {
        self.0.len() == Self::FILTER_BYTES
    }

    fn bits(mark: [u8; 4]) -> impl Iterator<Item = (usize, u8)> {
        (0..Self::FILTER_HASHES).map(move |number| {
            let [high, low, bit, ..] = Hash::of_parts(&[&mark, &[number]]).0;
            (usize::from(u16::from_be_bytes([high, low])) % Self::FILTER_BYTES, 1 << (bit % 8))
        })
    }

    fn has(&self, mark: [u8; 4]) -> bool {
        match self.0.len() {
            0 => true,
            Self::FILTER_BYTES => Self::bits(mark).all(|(byte, bit)| self.0[byte] & bit != 0),
            _ => self.0.as_chunks().0.contains(&mark),
        }
    }

    fn mark(name: &str, streams: bool) -> [u8; 4] {
        let name = name.trim_end_matches('.').to_ascii_lowercase();
        *Hash::of_parts(&[&[streams.into()], name.as_bytes()]).0.first_chunk().expect("a hash is longer")
    }

    /// False only if the endpoint is sure to answer that it lists no such service.
    pub fn may_serve(&self, request: &Request) -> bool {
        let has = |name: &str, streams| self.has(Self::mark(name, streams));
        match request {
            Request::Message { service, .. } => has(service, true) || has(service, false),
            Request::Stream { step: Step::Open { host, port }, .. } => {
                has(host, true)
                    || has(&format!("{}:{port}", host.trim_end_matches('.')), true)
                    || is_for_the_web(host, *port) && has(Self::WEB_EXIT, true)
            }
            Request::Stream { .. } | Request::HandOver { .. } | Request::Bureaus | Request::Word { .. } => true,
            // Any bureau could answer, but her item will follow.
            Request::Masthead { .. } => has(crate::mail::SERVICE, true),
        }
    }
}

/// Why the endpoint brought no reply from the service.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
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
    #[error(
        "the endpoint no longer has this connection; it has restarted, heard nothing for too long, or is another instance"
    )]
    StreamGone,
    #[error("the service closed the connection and answered nothing, as a forwarder does whose server is down")]
    Unanswered,
    #[error(
        "what answered is not the inbox; it may be a forwarder whose inbox is down, or a program that the bureau must list with `protocol = \"custom\"`"
    )]
    NotTheInbox,
    #[error("the bureau serves nobody until it has read the directory again; try again shortly")]
    NoDirectory,
    /// The client's own reading of [`Self::Unlisted`].
    #[error(
        "this endpoint lists no such service, but another may, which is down or cannot be used beside your open connections; \
         try again later, or with none open. This one has: {}",
        listed.join(", ")
    )]
    UnlistedHere { listed: Vec<String> },
    /// A client says this in place of `Unreachable`, if another instance may reach its inbox.
    #[error("the endpoint could not connect to the service; another instance may")]
    UnreachableHere,
    #[error("the bureau's web exit reaches only these ports: {open:?}")]
    PortClosed { open: Vec<u16> },
    /// It does not say which, lest she learn the names of the bureau's own machines.
    #[error("the bureau's web exit finds no address for that name, or only ones that are private or its own")]
    NoSuchSite,
    #[error("the site does not answer the bureau's web exit")]
    SiteSilent,
    #[error("the bureau's web exit could not look that name up in time")]
    LookUpLate,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_bureau_with_a_web_exit_draws_a_sites_stream_and_none_draws_an_address_or_an_upload() {
        let sites = [("example.org", 443), ("www.Example.org.", 80), ("xn--e1a.xn--p1ai", 80)];
        let addresses =
            ["11.0.0.1", "11.1", "0xb.0x1", "::ffff:11.0.0.1", "wiki", "wiki.", "a..org", "a b.org", "a\0.org"];
        let others = addresses.map(|host| (host, 80)).into_iter().chain([("example.org", UPLOAD_PORT)]);
        for name in ["desk", ServiceList::WEB_EXIT] {
            let list = ServiceList::new([(&name.to_owned(), true)].into_iter());
            let serves = |(host, port): (&str, u16)| {
                list.may_serve(&Request::Stream { id: 1, step: Step::Open { host: host.into(), port } })
            };
            assert_eq!(sites.map(serves), [name != "desk"; 3]);
            assert!(!others.clone().any(serves));
        }
    }

    #[test]
    fn a_service_that_takes_only_messages_draws_no_stream() {
        let [plain, framed] = ["desk", "wire"].map(String::from);
        let list = ServiceList::new([(&plain, true), (&framed, false)].into_iter());
        let serves = |name: &str| {
            let message = Request::Message { service: name.into(), body: Vec::new() };
            let stream = Request::Stream { id: 1, step: Step::Open { host: name.into(), port: 80 } };
            [message, stream].map(|request| list.may_serve(&request))
        };
        assert_eq!(["desk", "wire", "other"].map(serves), [[true, true], [true, false], [false, false]]);
    }
}
