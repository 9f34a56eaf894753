//! The client's position, and the events after which it can no longer be trusted.
//!
//! A reporter who travels on with her old position could be Proved from inside a forbidden region. So a position
//! holds only until something suggests that the machine may have moved, and only she can renew it.

use std::net::IpAddr;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_proof::{Disc, Point};
use serde::{Deserialize, Serialize};

/// How long the position of a machine that is not marked fixed holds.
pub const LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// A client's disc has 5 km to spare, which is this long by road in a city.
pub const LONG_SUSPEND: Duration = Duration::from_secs(5 * 60);

/// A place that the reporter confirmed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Position {
    /// The coarse disc that receipts will show.
    pub disc: Disc,
    /// An office machine's position does not expire with age alone.
    pub fixed: bool,
    /// The network that the machine was on when she confirmed it.
    pub link: Link,
    /// How long ago that was.
    pub age: Duration,
    /// Tells one confirmation from the next, so that an expiry on disk ends the right one.
    pub serial: u64,
    /// Set if it expired before the client was given it.
    pub expired: Option<Expiry>,
}

/// What a machine can see of the network that it is on, without sending anything.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    /// The address that its packets leave from. `None` while it has no route.
    pub source: Option<IpAddr>,
    /// The router's hardware address, where known. Two homes often hand out the same private address.
    pub router: Option<[u8; 6]>,
}

/// Why a position no longer holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Expiry {
    #[error("this machine is on another network")]
    NetworkChanged,
    #[error("this machine was asleep or off")]
    Suspended,
    #[error("a round trip was faster than light allows from there")]
    Contradicted,
    #[error("it is over a day old")]
    TooOld,
}

impl Position {
    /// An exact place, confirmed just now by a machine with this address.
    pub fn exact(place: Point, address: IpAddr) -> Self {
        Self {
            disc: Disc::coarse(place),
            fixed: false,
            link: address.into(),
            age: Duration::ZERO,
            serial: 0,
            expired: None,
        }
    }
}

impl From<IpAddr> for Link {
    fn from(source: IpAddr) -> Self {
        Self { source: Some(source), router: None }
    }
}

impl Link {
    /// Whether `now` is another network. Being offline, or having forgotten the router, shows nothing.
    pub fn is_left_for(&self, now: &Self) -> bool {
        let other_router = self.router.zip(now.router).is_some_and(|(then, now)| then != now);
        other_router || now.source.is_some() && now.source != self.source
    }
}

/// A position under watch. Once it has expired, nothing but a new confirmation brings it back.
#[derive(Debug)]
pub(crate) struct Watch {
    position: Position,
    since: Stamp,
    last_look: Stamp,
    expired: Option<Expiry>,
}

impl Watch {
    pub fn new(position: Position, now: Stamp) -> Self {
        Self { position, since: now, last_look: now, expired: None }
    }

    pub fn position(&self) -> &Position {
        &self.position
    }

    pub fn expired(&self) -> Option<Expiry> {
        self.expired
    }

    /// Returns whether this ended the position.
    pub fn expire(&mut self, cause: Expiry) -> bool {
        let held = self.expired.is_none();
        self.expired.get_or_insert(cause);
        held
    }

    /// What the clocks say against the position. A client looks at least twice a minute, so the slew between two
    /// looks is seconds at most, and a larger gap between the clocks is a suspend.
    pub fn look(&mut self, now: Stamp) -> Option<Expiry> {
        let before = std::mem::replace(&mut self.last_look, now);
        if now.at_most_since(before) - now.at_least_since(before) >= LONG_SUSPEND {
            return Some(Expiry::Suspended);
        }
        let age = self.position.age + now.at_most_since(self.since);
        (!self.position.fixed && age >= LIFETIME).then_some(Expiry::TooOld)
    }
}
