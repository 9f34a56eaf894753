//! Datagrams, as the caller's socket sees them.

use std::net::SocketAddr;

use alibi_base::version;

/// The length of every cell.
pub const CELL_BYTES: usize = 1200;
pub(crate) type Cell = [u8; CELL_BYTES];

/// A cell's kind and link id, which are all that it shows in the clear.
pub(crate) const HEADER_BYTES: usize = 9;

/// A circuit's random name on one link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct LinkId(pub u64);

impl LinkId {
    /// Where it starts in a datagram.
    pub const OFFSET: usize = 1;

    /// The circuit that a datagram is for, if it is for any. Nothing is authenticated yet.
    pub fn of(datagram: &[u8]) -> Option<Self> {
        parse_header(datagram).map(|(_, id)| id)
    }
}

/// A datagram that arrived. Cells are decrypted in place.
pub struct Incoming<'a> {
    pub from: SocketAddr,
    pub bytes: &'a mut [u8],
    /// The lab's mark on a payload cell; otherwise 0.
    pub tag: u64,
}

impl Incoming<'_> {
    /// The circuit that it asks for, if it looks like a create.
    pub fn as_create(&self) -> Option<LinkId> {
        self.as_cell(Kind::Create)
    }

    /// Its circuit, if it looks like a cell that follows a create before the answer.
    pub fn as_early(&self) -> Option<LinkId> {
        self.as_cell(Kind::Early)
    }

    #[inline]
    fn as_cell(&self, kind: Kind) -> Option<LinkId> {
        (self.bytes.len() == CELL_BYTES && self.bytes[0] == kind as u8).then(|| LinkId::of(self.bytes))?
    }
}

/// A datagram to send. It may be to a reporter, so it has no `Debug`.
#[derive(Clone, Copy)]
pub struct Outgoing<'a> {
    pub to: SocketAddr,
    pub bytes: &'a [u8],
    /// The lab's mark on a payload cell; otherwise 0.
    pub tag: u64,
    pub purpose: Purpose,
}

impl<'a> Outgoing<'a> {
    pub(crate) fn untagged(to: SocketAddr, bytes: &'a [u8], purpose: Purpose) -> Self {
        Self { to, bytes, tag: 0, purpose }
    }
}

/// Which way a cell travels.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    /// Toward the endpoint.
    Forward,
    /// Toward the client.
    Backward,
}

impl Direction {
    pub fn reversed(self) -> Self {
        match self {
            Self::Forward => Self::Backward,
            Self::Backward => Self::Forward,
        }
    }
}

/// What its sender knows a datagram to be.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Building, refusing or destroying a circuit, or warning its exit.
    Setup,
    /// A cell toward the endpoint.
    Forward,
    /// A cell toward the client.
    Backward,
    Survey,
}

/// A datagram's first byte. The high half is the protocol's version.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Kind {
    Create = version::CELLS << 4,
    Created,
    Forward,
    Backward,
    Reject,
    Challenge,
    Answer,
    Beat,
    Warning,
    Early,
    Way,
    Sign,
}

pub(crate) fn parse_header(datagram: &[u8]) -> Option<(Kind, LinkId)> {
    use Kind::*;
    let (&first, rest) = datagram.split_first()?;
    let kind = *[Create, Created, Forward, Backward, Reject, Challenge, Answer, Beat, Warning, Early, Way, Sign]
        .get(usize::from(first.checked_sub(Create as u8)?))?;
    Some((kind, LinkId(u64::from_be_bytes(*rest.first_chunk()?))))
}

/// The version and link id of a create. Every version must keep these in their places, and a reject as it is.
pub(crate) fn parse_any_create(datagram: &[u8]) -> Option<(u8, LinkId)> {
    let (&first, rest) = datagram.split_first().filter(|(first, _)| *first & 0xf == 0)?;
    (datagram.len() >= CELL_BYTES).then_some((first >> 4, LinkId(u64::from_be_bytes(*rest.first_chunk()?))))
}

pub(crate) fn write_header(datagram: &mut [u8], kind: Kind, id: LinkId) {
    datagram[0] = kind as u8;
    datagram[LinkId::OFFSET..HEADER_BYTES].copy_from_slice(&id.0.to_be_bytes());
}

/// Encodes one of our own values at the start of a field that is long enough for any of them.
pub(crate) fn put(field: &mut [u8], value: &impl serde::Serialize) {
    postcard::to_slice(value, field).expect("the field has room for every value of its type");
}

/// Decodes the value at the start of a field, ignoring the padding after it.
pub(crate) fn get<'a, T: serde::Deserialize<'a>>(field: &'a [u8]) -> Option<T> {
    postcard::from_bytes(field).ok()
}
