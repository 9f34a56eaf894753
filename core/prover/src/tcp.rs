//! Why no resend can hide in a circuit's TCP connection.
//!
//! A kernel may send a cell's bytes twice, by two ways, and only the copy that comes first is timed. It may do so until
//! they are acknowledged, which can be after the reply has come. So a round trip's times stand only once both kernels
//! have said, of every datagram that passed while it was under way, that it is acknowledged and was sent once.

use std::collections::VecDeque;

use alibi_base::planted::{Fault, planted};
use alibi_base::{Delivery, Stamp};

/// How many datagrams she has sent on a connection, and how many she has received.
pub(crate) type Mark = [u64; 2];

#[derive(Debug, Default)]
pub(crate) struct Connection {
    pub passed: Mark,
    /// Before the latest `transmit`.
    pub before: Mark,
    /// Her own kernel's word, and the entry's.
    reported: [Delivery; 2],
    /// Each reply that no report covers yet, and when it came.
    awaited: VecDeque<(Mark, Stamp)>,
}

pub(crate) enum Finding {
    SentOnce,
    Resent,
    Unacknowledged,
}

impl Connection {
    pub fn replied(&mut self, now: Stamp) -> Mark {
        self.awaited.push_back((self.passed, now));
        self.passed
    }

    pub fn report(&mut self, reported: [Delivery; 2]) {
        self.reported = reported;
        self.awaited.retain(|&(mark, _)| !covers(reported, mark));
    }

    pub fn awaited(&self) -> impl Iterator<Item = Stamp> {
        self.awaited.iter().map(|&(_, since)| since)
    }

    /// What is known of the datagrams between two marks.
    pub fn finding(&self, from: Mark, to: Mark) -> Finding {
        assert!(from[0] < to[0] && from[1] < to[1], "a round trip's datagrams pass its course");
        let is_resent = |end: usize, bug| self.reported[end].sent_once_from > from[end] && !planted(bug);
        if is_resent(0, Fault::OwnResendIgnored) || is_resent(1, Fault::EntryResendIgnored) {
            Finding::Resent
        } else if covers(self.reported, to) || planted(Fault::VerdictBeforeReport) {
            Finding::SentOnce
        } else {
            Finding::Unacknowledged
        }
    }
}

fn covers([own, far]: [Delivery; 2], [sent, received]: Mark) -> bool {
    own.acknowledged >= sent && far.acknowledged >= received
}
