//! The date by which a relay counts its month. It has no I/O.
//!
//! Any one clock may be wrong, so it takes a date only from two that agree, of its machine's and those of the
//! directory's replicas. It reckons on from there by the time since boot, which nobody sets.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_records::registration::{Answer, Request};

/// More than a mistaken time zone puts between two clocks.
const AGREE_WITHIN: Duration = Duration::from_secs(24 * 3600);
/// It asks again once its machine's date is this far from its reckoning.
const STRAYED: Duration = Duration::from_secs(60);
const FIRST_GAP: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_secs(3600);

pub struct Calendar {
    /// The date on which two clocks last agreed, and when that was.
    agreed: Option<(Duration, Stamp)>,
    /// Each replica's answer to the latest question.
    told: BTreeMap<SocketAddr, Duration>,
    nonce: u64,
    /// It asks no sooner.
    pub due: Stamp,
    gap: Duration,
}

impl Calendar {
    /// The nonce must be random.
    pub fn new(nonce: u64) -> Self {
        Self { agreed: None, told: BTreeMap::new(), nonce, due: Stamp::default(), gap: FIRST_GAP }
    }

    /// As time since 1970. `None` until two clocks have agreed.
    pub fn date(&self, now: Stamp) -> Option<Duration> {
        self.agreed.map(|(date, at)| date + now.at_most_since(at))
    }

    /// What to send to every replica, if it is time to. `wall` is its machine's date.
    pub fn question(&mut self, now: Stamp, wall: Duration) -> Option<Vec<u8>> {
        if self.date(now).is_some_and(|date| date.abs_diff(wall) < STRAYED) {
            (self.due, self.gap) = (now + FIRST_GAP, FIRST_GAP);
        }
        if now < self.due {
            return None;
        }
        self.told.clear();
        (self.nonce, self.due, self.gap) = (self.nonce.wrapping_add(1), now + self.gap, LONGEST_GAP.min(2 * self.gap));
        Some(Request::new(self.nonce, None).encode())
    }

    /// Takes a registry's datagram, and returns whether it answers the question.
    pub fn receive(&mut self, from: SocketAddr, bytes: &[u8], now: Stamp, wall: Duration) -> bool {
        let Some(date) = Answer::date_of_ticket(bytes, self.nonce) else { return false };
        self.told.insert(from, date);
        let mut dates = Vec::from_iter(self.told.values().copied().chain([wall]));
        dates.sort_unstable();
        let closest = dates.windows(2).map(|pair| (pair[1] - pair[0], pair[0])).min();
        self.agreed = closest.filter(|(apart, _)| *apart <= AGREE_WITHIN).map(|(_, date)| (date, now)).or(self.agreed);
        true
    }
}
