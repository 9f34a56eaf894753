//! Warning a dead instance's clients before they send to it.
//!
//! A request that leaves for a dead instance may never go to another, so it is lost. Each instance therefore sends a
//! [`Pulse`] of beats to one other of its bureau, and the beats name its circuits' last links. If they stop, that one's
//! [`Vigil`] sends each exit an alias of each of those links, and the exit passes the warning on to their clients.
//!
//! ```text
//! beat:     kind, start of the sender's circuit key | number | round, links | tag
//! warning:  kind, alias | more aliases
//! ```
//!
//! A warning is advice, and costs a client one probe. The alias is all that vouches for it. That is a hash of the link's
//! id, since whoever learns the id itself can end the circuit.

mod pulse;
#[cfg(test)]
mod tests;
mod vigil;

use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::Hash;
use serde::{Deserialize, Serialize};

pub use self::pulse::Pulse;
pub use self::vigil::Vigil;
use crate::channel::Channel;
use crate::packet::{HEADER_BYTES, Kind, write_header};
use crate::{CELL_BYTES, Direction, LinkId, NodeKeys};

const BEAT: Duration = Duration::from_millis(20);
const IDS_IN_A_WARNING: usize = (CELL_BYTES - 1) / size_of::<LinkId>();

/// An instance's circuit key, which names one run of it.
pub type Run = [u8; 32];

/// A circuit's link from its exit to its endpoint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastLink {
    pub exit: SocketAddr,
    pub id: LinkId,
}

#[derive(Serialize, Deserialize)]
enum Beat {
    /// Each round names every link, and a new link is named at once.
    Alive { round: u32, links: Vec<LastLink> },
    /// It has no circuit left, or another watcher.
    Farewell,
}

fn beat_id(sender: &Run) -> LinkId {
    LinkId(u64::from_be_bytes(*sender.first_chunk().expect("a key is longer than an id")))
}

/// Our side of the beats to or from another run. Beats go forward. `None` if its key is no key.
fn channel(keys: &NodeKeys, other: &Run, sends: Direction) -> Option<Channel> {
    let (shared, own) = (keys.pair(false).agree(other)?, keys.circuit_key());
    let ends = if sends == Direction::Forward { (own, *other) } else { (*other, own) };
    Some(Channel::new(&Hash::of("alibi beat 1", &(shared, ends)).0, sends))
}

pub(crate) fn alias(id: LinkId) -> LinkId {
    LinkId(u64::from_be_bytes(
        *Hash::of("alibi warning 1", &id.0).0.first_chunk().expect("a hash is longer than an id"),
    ))
}

fn warning(links: &[LastLink]) -> Vec<u8> {
    let mut datagram = vec![0; HEADER_BYTES];
    write_header(&mut datagram, Kind::Warning, alias(links[0].id));
    datagram.extend(links[1..].iter().flat_map(|link| alias(link.id).0.to_be_bytes()));
    datagram
}

/// The aliases in a datagram whose kind is that of a warning.
pub(crate) fn warned(datagram: &[u8]) -> impl Iterator<Item = LinkId> {
    datagram[1..].as_chunks().0.iter().take(IDS_IN_A_WARNING).map(|id| LinkId(u64::from_be_bytes(*id)))
}
