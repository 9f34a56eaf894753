//! The encryption between two neighbours on a circuit, which covers all of a cell but its header.
//!
//! The client gives both neighbours a secret. The one nearer the endpoint adds a fresh salt, so that a replayed
//! create never brings back an old key there. The other seals nothing new until it has heard the client, whom no replay brings back.

use std::net::SocketAddr;
use std::ops::Range;

use alibi_base::{Hash, Private};
use aws_lc_rs::hkdf;
use serde::{Deserialize, Serialize};

use crate::channel::{Channel, NUMBER_BYTES, Secret, Seed, TAG_BYTES};
use crate::packet::{Cell, HEADER_BYTES, Kind, get, put, write_header};
use crate::{CELL_BYTES, Direction, LinkId, Outgoing, Purpose};

pub type Salt = [u8; 16];

const SALT: Range<usize> = HEADER_BYTES..HEADER_BYTES + size_of::<Salt>();
const SIGNAL: Range<usize> = HEADER_BYTES + NUMBER_BYTES..HEADER_BYTES + NUMBER_BYTES + 1;
pub const CELL_BODY: Range<usize> = SIGNAL.end..CELL_BYTES - TAG_BYTES;
pub const CREATED_BODY: Range<usize> = SALT.end + NUMBER_BYTES..CELL_BYTES - TAG_BYTES;

/// What a cell says to the neighbour itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// The cell has onion layers.
    Layers,
    Destroy,
}

/// One neighbour's side of a link.
pub struct Link {
    pub id: LinkId,
    /// At an entry relay, a reporter's address.
    pub peer: Private<SocketAddr>,
    salt: Salt,
    channel: Channel,
}

impl Link {
    pub fn new(id: LinkId, peer: SocketAddr, secret: &Seed, salt: Salt, sends: Direction) -> Self {
        let mut key = Secret::default();
        let extracted = hkdf::Salt::new(hkdf::HKDF_SHA256, &salt).extract(secret);
        let expanded = extracted.expand(&[b"alibi link 1"], hkdf::HKDF_SHA256);
        expanded.and_then(|expanded| expanded.fill(&mut key)).expect("the key is one hash long");
        Self { id, peer: Private(peer), salt, channel: Channel::new(&key, sends) }
    }

    /// Seals a cell whose layers are in place, and sends it.
    pub fn send(&mut self, cell: &mut Cell, signal: Signal, tag: u64, out: &mut impl FnMut(Outgoing<'_>)) {
        let (kind, travel) = match self.channel.sends() {
            Direction::Forward => (Kind::Forward, Purpose::Forward),
            Direction::Backward => (Kind::Backward, Purpose::Backward),
        };
        let purpose = if signal == Signal::Layers { travel } else { Purpose::Setup };
        write_header(cell, kind, self.id);
        put(&mut cell[SIGNAL], &signal);
        let (clear, span) = cell.split_at_mut(HEADER_BYTES);
        if self.channel.seal(clear, span).is_some() {
            out(Outgoing { to: *self.peer, bytes: cell, tag, purpose });
        }
    }

    /// Sends a cell that holds only a signal.
    pub fn signal(&mut self, signal: Signal, out: &mut impl FnMut(Outgoing<'_>)) {
        self.send(&mut [0; CELL_BYTES], signal, 0, out);
    }

    /// Ends an onward link on which this side has sent nothing. A replayed create and its replayed answer bring back an old
    /// key, whose numbers are used up, so this cell has a number of its own and is always the same.
    pub fn abandon(&self, out: &mut impl FnMut(Outgoing<'_>)) {
        let mut cell = [0; CELL_BYTES];
        write_header(&mut cell, Kind::Forward, self.id);
        put(&mut cell[SIGNAL], &Signal::Destroy);
        let (clear, span) = cell.split_at_mut(HEADER_BYTES);
        if self.channel.seal_fixed(clear, span).is_some() {
            out(Outgoing::untagged(*self.peer, &cell, Purpose::Setup));
        }
    }

    pub fn open(&mut self, cell: &mut Cell) -> Option<Signal> {
        let (clear, span) = cell.split_at_mut(HEADER_BYTES);
        get(self.channel.open(clear, span)?)
    }

    /// The highest number of a cell that has opened, and how many have.
    pub fn arrivals(&self) -> (u32, u32) {
        self.channel.arrivals()
    }

    /// Sends the answer to a create, whose layers are in place.
    pub fn send_created(&mut self, cell: &mut Cell, out: &mut impl FnMut(Outgoing<'_>)) {
        write_header(cell, Kind::Created, self.id);
        cell[SALT].copy_from_slice(&self.salt);
        let (clear, span) = cell.split_at_mut(SALT.end);
        if self.channel.seal(clear, span).is_some() {
            out(Outgoing::untagged(*self.peer, cell, Purpose::Setup));
        }
    }

    fn open_created(&mut self, cell: &mut Cell) -> Option<()> {
        let (clear, span) = cell.split_at_mut(SALT.end);
        self.channel.open(clear, span).map(drop)
    }
}

/// The link toward the endpoint, which has no key until the first answer brings its salt.
pub struct Onward {
    pub id: LinkId,
    pub peer: SocketAddr,
    secret: Seed,
    pub link: Option<Link>,
}

impl Onward {
    /// The id follows from the secret, which saves a create its bytes.
    pub fn new(peer: SocketAddr, secret: Seed) -> Self {
        let id =
            LinkId(u64::from_be_bytes(*Hash::of("alibi link id 1", &secret).0.first_chunk().expect("it is longer")));
        Self { id, peer, secret, link: None }
    }

    #[must_use]
    pub fn open_created(&mut self, cell: &mut Cell) -> Option<()> {
        if let Some(link) = &mut self.link {
            return link.open_created(cell);
        }
        let mut link = Link::new(self.id, self.peer, &self.secret, cell[SALT].try_into().ok()?, Direction::Forward);
        link.open_created(cell)?;
        self.link = Some(link);
        Some(())
    }
}
