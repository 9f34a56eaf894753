//! Counting round trips by what became of them.

use std::ops::{Add, AddAssign, SubAssign};

use alibi_proof::{Reason, Speed};

/// Round trips, and the user's bytes in them. A byte that travels twice counts twice.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Count {
    pub trips: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Tally {
    /// The log has saved a Proved receipt.
    pub proved: Count,
    /// The weakest of those.
    pub speed: Option<Speed>,
    /// By the client's word or the log's.
    pub unproved: Count,
    /// In flight, or waiting for the log.
    pub pending: Count,
    /// The log found a round trip Unproved that the client may have taken for Proved.
    pub is_overruled: bool,
    /// Some of her policy was waived, so the Proved ones prove only the rest.
    pub is_waived: bool,
    /// All of it was, for some round trip. That one's key left, or its reply was taken, with no proof.
    pub has_sent_anyway: bool,
    pub last_reason: Option<Reason>,
}

impl Tally {
    /// She may have acted on a verdict that the log overruled. Under never-twice it is being seen that counts, and keys are no help.
    pub fn may_expose(&self, never_twice: bool) -> bool {
        self.is_overruled || self.has_sent_anyway || never_twice && self.unproved.trips > 0
    }
}

impl Count {
    pub fn bytes(&self) -> u64 {
        self.sent_bytes + self.received_bytes
    }
}

impl Add for Count {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        self += other;
        self
    }
}

impl AddAssign for Count {
    fn add_assign(&mut self, other: Self) {
        self.trips += other.trips;
        self.sent_bytes += other.sent_bytes;
        self.received_bytes += other.received_bytes;
    }
}

impl SubAssign for Count {
    fn sub_assign(&mut self, other: Self) {
        self.trips -= other.trips;
        self.sent_bytes -= other.sent_bytes;
        self.received_bytes -= other.received_bytes;
    }
}
