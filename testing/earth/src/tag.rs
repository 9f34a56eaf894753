//! What the tag beside a packet says. A relay copies the tag of a cell that came in to the cell that goes out, payload
//! or not, so the Earth learns how that cell came, and what it owes for the way through the relay.

use crate::node::Site;

/// A round trip's tag must fit in this many bits. The Earth uses the rest.
pub const TAG_BITS: u32 = 46;
/// A hostile relay puts this on its extra copy of a cell. Its way is judged only if it reaches the far end first.
pub const EXTRA_COPY: u64 = 1 << TAG_BITS;
/// A hostile relay puts this on a cell that the far end must refuse, so that it does not count as having arrived.
pub const SPOILED: u64 = 2 << TAG_BITS;
const CELL_BITS: u32 = 7;
/// An end numbers a round trip's cells up to this. Any more share the last number.
pub(crate) const LAST_CELL: u8 = (1 << CELL_BITS) - 1;
const ORIGIN_SHIFT: u32 = TAG_BITS + 2;
/// How many steps of one round trip a tag can name.
pub(crate) const MOST_STEPS: usize = 1 << (u64::BITS - ORIGIN_SHIFT - CELL_BITS);

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Mark {
    /// Not payload. It entered the relay that holds it at this site.
    Other(Option<Site>),
    Payload(Payload),
}

/// One cell of a round trip, or a copy of it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Payload {
    pub trip: u64,
    /// Its number among those that its end has sent.
    pub cell: u8,
    /// The step of this host's logbook that it took last.
    pub step: u16,
    pub copied: bool,
    pub spoiled: bool,
}

impl Mark {
    pub fn read(tag: u64) -> Self {
        let origin = (tag >> ORIGIN_SHIFT) as u16;
        match tag & ((1 << TAG_BITS) - 1) {
            0 => Self::Other(origin.checked_sub(1)),
            trip => Self::Payload(Payload {
                trip,
                cell: origin as u8 & LAST_CELL,
                step: origin >> CELL_BITS,
                copied: tag & EXTRA_COPY != 0,
                spoiled: tag & SPOILED != 0,
            }),
        }
    }

    pub fn tag(self) -> u64 {
        match self {
            Self::Other(entered) => entered.map_or(0, |site| u64::from(site) + 1) << ORIGIN_SHIFT,
            Self::Payload(Payload { trip, cell, step, copied, spoiled }) => {
                let flags = (u64::from(copied) * EXTRA_COPY) | (u64::from(spoiled) * SPOILED);
                trip | flags | u64::from(step << CELL_BITS | u16::from(cell)) << ORIGIN_SHIFT
            }
        }
    }

    pub fn payload(self) -> Option<Payload> {
        match self {
            Self::Payload(payload) => Some(payload),
            Self::Other(_) => None,
        }
    }
}
