//! The create cell, which nests one handshake for each hop, and the cheap checks that a node makes on one.
//!
//! ```text
//! kind, link id | depth | by identity | stop | check | Noise message: orders, the next check and message | padding
//! ```
//!
//! A relay writes the rest of the next hop's create by itself, so that seven hops fit one cell.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use alibi_base::version::{self, Mismatch};
use alibi_base::{PublicKey, Stamp};
use aws_lc_rs::hmac;
use rand::prelude::*;
use serde::{Deserialize, Serialize};

use crate::channel::{Channel, Seed};
use crate::frame::Left;
use crate::hop::{Cause, Hop};
use crate::link::{Link, Onward};
use crate::noise::{self, Initiator};
use crate::pace::Pacer;
use crate::packet::{Cell, HEADER_BYTES, Kind, get, parse_any_create, put, write_header};
use crate::stamping::StampKey;
use crate::{CELL_BYTES, Direction, LinkId, NodeKeys, Outgoing, Purpose};

const DEPTH: usize = HEADER_BYTES;
const BY_IDENTITY: usize = DEPTH + 1;
/// The depth at which the create turns back, to show how far it gets. The check leaves it out.
pub const STOP: usize = BY_IDENTITY + 1;
/// The stop of a create that goes all the way. It does not show how long the way is.
pub const NO_STOP: u8 = u8::MAX;
const CHECK: Range<usize> = STOP + 1..STOP + 1 + size_of::<Check>();

/// The room for [`RelayOrders`], before the next hop's create.
pub const ORDERS_BYTES: usize = 89;
/// The most that [`EndpointOrders`] take beside the hello.
const ENDPOINT_ORDERS_BYTES: usize = 36;
const RELAY_BYTES: usize = size_of::<Check>() + noise::OVERHEAD_BYTES + ORDERS_BYTES;
const REJECT_BYTES: usize = HEADER_BYTES + 1;

/// A circuit on which no cell has followed the create is forgotten after this long.
pub const UNCONFIRMED_TIMEOUT: Duration = Duration::from_secs(30);

/// Shows that the sender knows the hop's identity key, and tells a repeated create from another with its id.
pub type Check = [u8; 16];

/// What the client tells a relay.
#[derive(Serialize, Deserialize)]
pub struct RelayOrders {
    pub link_secret: Seed,
    pub next_secret: Seed,
    pub early_secret: Seed,
    pub next: SocketAddr,
    pub next_by_identity: bool,
    pub is_exit: bool,
    pub carries_payload: bool,
    pub tolerant: bool,
    /// Asks a steady landmark to stamp the cells.
    pub stamp_key: Option<StampKey>,
}

/// What the client tells the endpoint.
#[derive(Serialize, Deserialize)]
pub struct EndpointOrders<'a> {
    pub link_secret: Seed,
    pub nonce: Seed,
    pub carries_payload: bool,
    /// A bit for each relay whose stamp every cell must bear.
    pub stamping: u8,
    #[serde(with = "serde_bytes")]
    pub hello: &'a [u8],
}

#[derive(Serialize, Deserialize)]
pub struct Welcome {
    pub words: Vec<u8>,
    pub left: Left,
}

/// The endpoint's answer: a welcome, or the reason for a refusal.
pub type Greeting = Result<Welcome, Vec<u8>>;

/// A create's length without its padding.
pub const fn length(depth: usize) -> usize {
    CELL_BYTES - depth * RELAY_BYTES
}

/// A blank payload for a hop's handshake.
pub fn payload(depth: usize) -> Vec<u8> {
    vec![0; length(depth) - CHECK.end - noise::OVERHEAD_BYTES]
}

/// The longest hello to an endpoint at this depth.
pub const fn hello_room(depth: usize) -> usize {
    length(depth) - CHECK.end - noise::OVERHEAD_BYTES - ENDPOINT_ORDERS_BYTES
}

/// The part of a create that the hop before it is given.
pub fn nested(cell: &Cell, depth: usize) -> &[u8] {
    &cell[CHECK.start..length(depth)]
}

/// The create that a relay passes on. Its client chooses the address and most bytes, but it looks like nothing else.
pub fn unnest(onward: &Onward, depth: usize, by_identity: bool, nested: &[u8]) -> Cell {
    let mut cell = blank(onward.id, depth, by_identity);
    cell[CHECK.start..length(depth)].copy_from_slice(nested);
    cell
}

fn blank(id: LinkId, depth: usize, by_identity: bool) -> Cell {
    let mut cell = [0; CELL_BYTES];
    write_header(&mut cell, Kind::Create, id);
    (cell[DEPTH], cell[BY_IDENTITY], cell[STOP]) = (depth as u8, by_identity.into(), NO_STOP);
    cell
}

/// Makes one hop's create. It fails if the hop's key is no key.
pub fn seal(rng: &mut StdRng, hop: &Hop, depth: usize, id: LinkId, payload: &[u8]) -> Option<(Cell, Initiator)> {
    let mut cell = blank(id, depth, hop.circuit_key.is_none());
    let key = hop.circuit_key.or_else(|| hop.key.x25519())?;
    let (head, message) = cell.split_at_mut(CHECK.end);
    let initiator = Initiator::start(rng, &key, &head[..STOP], payload, message)?;
    let check = check(&check_key(&hop.key), &cell, depth);
    cell[CHECK].copy_from_slice(&check);
    Some((cell, initiator))
}

fn check_key(identity: &PublicKey) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, &[b"alibi create 1", &identity.0[..]].concat())
}

fn check(key: &hmac::Key, cell: &Cell, depth: usize) -> Check {
    let mut mac = hmac::Context::with_key(key);
    mac.update(&cell[..STOP]);
    mac.update(&cell[CHECK.end..length(depth)]);
    *mac.sign().as_ref().first_chunk().expect("a check is shorter than a hash")
}

/// A create that passed the keyed check.
pub struct Create<'a> {
    pub id: LinkId,
    pub from: SocketAddr,
    pub depth: usize,
    pub by_identity: bool,
    pub stop: u8,
    pub check: Check,
    cell: &'a Cell,
}

/// A hop's half of a finished handshake.
pub struct Opened {
    pub payload: Vec<u8>,
    pub reply: noise::Reply,
    pub layer: Channel,
}

/// Sources share this many rate limits, by a hash of their address.
const SOURCE_BUCKETS: usize = 64;
/// How many datagrams a second may be told that their circuit is unknown or unwelcome.
const REJECTS_PER_S: u32 = 2000;

/// Stands between strangers and a node's costly work. Junk costs one hash, and creates are rationed.
pub struct Gate {
    pub keys: NodeKeys,
    pub rng: StdRng,
    check_key: hmac::Key,
    creates: Pacer,
    /// No one address gets more than half of the ration.
    by_source: [Pacer; SOURCE_BUCKETS],
    hasher: foldhash::fast::FixedState,
    rejects: Pacer,
}

impl Gate {
    pub fn new(keys: NodeKeys, creates_per_s: u32, rng: &mut impl CryptoRng) -> Self {
        Self {
            check_key: check_key(&keys.identity),
            keys,
            hasher: foldhash::fast::FixedState::with_seed(rng.random()),
            rng: StdRng::from_rng(rng),
            creates: Pacer::per_second(creates_per_s),
            by_source: [Pacer::per_second(creates_per_s / 2); SOURCE_BUCKETS],
            rejects: Pacer::per_second(REJECTS_PER_S),
        }
    }

    /// Passes a create that is meant for this node, in one of the places that it can take.
    pub fn check<'a>(&self, from: SocketAddr, id: LinkId, cell: &'a Cell, depths: Range<usize>) -> Option<Create<'a>> {
        let depth = Some(usize::from(cell[DEPTH])).filter(|depth| depths.contains(depth))?;
        let check = check(&self.check_key, cell, depth);
        aws_lc_rs::constant_time::verify_slices_are_equal(&check, &cell[CHECK]).ok()?;
        Some(Create { id, from, depth, by_identity: cell[BY_IDENTITY] != 0, stop: cell[STOP], check, cell })
    }

    /// Does the handshake, if the node has room and the ration allows.
    pub fn open(&mut self, now: Stamp, create: &Create<'_>, has_room: bool) -> Result<Opened, Cause> {
        let source = &mut self.by_source[self.hasher.hash_one(create.from.ip()) as usize % SOURCE_BUCKETS];
        if !(has_room && source.take(now) && self.creates.take(now)) {
            return Err(Cause::Busy);
        }
        let (own, mut payload) = (self.keys.pair(create.by_identity), payload(create.depth));
        let (prologue, message) = (&create.cell[..STOP], &create.cell[CHECK.end..length(create.depth)]);
        let (reply, layer) =
            noise::respond(&mut self.rng, own, prologue, message, &mut payload).ok_or(Cause::StaleKey)?;
        Ok(Opened { payload, reply, layer })
    }

    /// The link back to a create's sender.
    pub fn link(&mut self, create: &Create<'_>, secret: &Seed) -> Link {
        Link::new(create.id, create.from, secret, self.rng.random(), Direction::Backward)
    }

    /// Tells a neighbour that there is no such circuit here. With no key, the id is all that vouches for this, so
    /// someone who watches a link can end a circuit on it. That costs time, and never a wrong timing.
    pub fn reject(&mut self, now: Stamp, to: SocketAddr, id: LinkId, cause: Cause, out: &mut impl FnMut(Outgoing<'_>)) {
        if self.rejects.take(now) {
            let mut datagram = [0; REJECT_BYTES];
            write_header(&mut datagram, Kind::Reject, id);
            put(&mut datagram[HEADER_BYTES..], &cause);
            out(Outgoing::untagged(to, &datagram, Purpose::Setup));
        }
    }

    /// Rejects a create of another version, in that version, so that its client can say what to upgrade.
    #[cold]
    pub fn reject_foreign(&mut self, now: Stamp, from: SocketAddr, bytes: &[u8], out: &mut impl FnMut(Outgoing<'_>)) {
        let Some((theirs, id)) = parse_any_create(bytes) else { return };
        let cause = match Mismatch::check(version::CELLS, theirs) {
            Ok(()) => return,
            Err(Mismatch::Older) => Cause::Older,
            Err(Mismatch::Newer) => Cause::Newer,
        };
        self.reject(now, from, id, cause, &mut |reject| {
            let mut datagram = reject.bytes.to_vec();
            datagram[0] = theirs << 4 | datagram[0] & 0xf;
            out(Outgoing { bytes: &datagram, ..reject });
        });
    }
}

pub fn parse_reject(datagram: &[u8]) -> Option<Cause> {
    get(datagram.get(HEADER_BYTES..).filter(|_| datagram.len() == REJECT_BYTES)?)
}

#[cfg(test)]
mod tests {
    use alibi_base::codec::encode;
    use alibi_proof::MOST_RELAYS;

    use super::*;
    use crate::layer::CREATED;
    use crate::{MAX_GREETING_BYTES, MAX_HELLO_BYTES};

    #[test]
    fn the_longest_orders_and_greeting_fit() {
        let (link_secret, next) = ([u8::MAX; 16], (std::net::Ipv6Addr::from_bits(u128::MAX), u16::MAX).into());
        let (next_secret, stamp_key) = (link_secret, Some(link_secret));
        let (next_by_identity, is_exit, carries_payload, tolerant) = (true, true, true, true);
        let orders = RelayOrders {
            link_secret,
            next_secret,
            early_secret: link_secret,
            next,
            next_by_identity,
            is_exit,
            carries_payload,
            tolerant,
            stamp_key,
        };
        assert_eq!(encode(&orders).len(), ORDERS_BYTES);

        let hello = &vec![0; hello_room(MOST_RELAYS)];
        let orders = EndpointOrders { link_secret, nonce: link_secret, carries_payload, stamping: u8::MAX, hello };
        assert!(hello.len() >= MAX_HELLO_BYTES && encode(&orders).len() == payload(MOST_RELAYS).len());
        let greeting = Greeting::Ok(Welcome { words: vec![0; MAX_GREETING_BYTES], left: Left::from_us(0) });
        assert!(encode(&greeting).len() <= CREATED.room(MOST_RELAYS));
    }
}
