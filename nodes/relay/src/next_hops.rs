//! Where a circuit may go on to: only to an address and port at which the directory lists a node.
//!
//! A create's client chooses the next address and most of the bytes, and nothing on the relay's machine shows which
//! addresses its firewall guards. But the directory lists a node only at an IP address from which it has returned a
//! ticket. So a stranger can have only a host listed at which he already receives, and gains nothing by the relay.
//!
//! The relay keeps the [prints](Print) of those addresses, so a circuit waits for the directory only if its next hop is
//! not among them. While the directory is silent, its last word stands.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_records::addresses::{Answer, Cursor, PAGE, Print, Question};

const REFRESH_EVERY: Duration = Duration::from_secs(60);
/// Creates toward unknown addresses make it ask no more often than this.
const LEAST_GAP: Duration = Duration::from_millis(250);
/// The wait for a round's answers. Each round that gets none adds as much again, up to the longest.
const PATIENCE: Duration = Duration::from_secs(1);
const LONGEST_PATIENCE: Duration = Duration::from_secs(5);
/// Another replica's log must be read from its start, so a replica that has answered keeps its turn for so many rounds.
const MOST_SILENCES: u32 = 3;
/// The most pages that it asks for in one round.
const WINDOW: usize = 16;

pub struct NextHops {
    /// Each with the edition that last named it.
    listed: HashMap<Print, u64>,
    /// The directory has had its chance to name every address that it listed by then. `None` until it has once.
    as_of: Option<Stamp>,
    /// When the latest create came that had to wait.
    missed: Stamp,
    cursor: Cursor,
    /// The changes that are known to follow the cursor.
    left: usize,
    /// Picks the replica.
    turn: usize,
    nonce: u64,
    round: Option<Round>,
    /// The rounds that have run out since the last answer.
    silences: u32,
    /// Whether the directory took its last registration. It answers no stranger.
    is_registered: Option<bool>,
    /// When to repeat a question that may have come before its registration.
    repeat: Option<Stamp>,
}

#[derive(Clone, Copy)]
struct Round {
    began: Stamp,
    awaited_pages: usize,
}

impl NextHops {
    /// The nonce must be random.
    pub fn new(nonce: u64) -> Self {
        let (listed, as_of, missed, cursor, left, round, silences, is_registered, repeat) = Default::default();
        let turn = usize::from(nonce as u8);
        Self { listed, as_of, missed, cursor, left, turn, nonce, round, silences, is_registered, repeat }
    }

    /// Takes the directory's latest word on its registration.
    pub fn see_registration(&mut self, now: Stamp, is_registered: bool) {
        let is_news = self.is_registered.replace(is_registered) != Some(is_registered);
        if is_news && is_registered && self.cursor == Cursor::default() {
            self.repeat = Some(now + LEAST_GAP);
        }
    }

    /// Until then the relay forwards nothing.
    pub fn are_known(&self) -> bool {
        self.as_of.is_some()
    }

    pub fn contains(&self, next: SocketAddr) -> bool {
        self.listed.contains_key(&next.into())
    }

    /// Whether a create that came at this time must wait, because its next hop may have just been listed.
    pub fn must_wait(&mut self, came: Stamp, next: SocketAddr) -> bool {
        let waits = !self.contains(next) && self.as_of.is_none_or(|as_of| as_of < came && self.silences == 0);
        if waits {
            self.missed = self.missed.max(came);
        }
        waits
    }

    /// When to call [`Self::poll`].
    pub fn deadline(&self) -> Stamp {
        match (self.round, self.as_of) {
            (Some(round), _) if self.is_registered == Some(false) => round.began + REFRESH_EVERY,
            (Some(round), _) => {
                self.repeat.unwrap_or(round.began + (PATIENCE * (self.silences + 1)).min(LONGEST_PATIENCE))
            }
            (None, Some(as_of)) if self.left == 0 => {
                as_of + if self.missed > as_of { LEAST_GAP } else { REFRESH_EVERY }
            }
            _ => Stamp::default(),
        }
    }

    /// The questions that are due, each with its registry.
    pub fn poll(&mut self, now: Stamp, registries: &[SocketAddr]) -> Vec<(SocketAddr, Vec<u8>)> {
        if now < self.deadline() {
            return Vec::new();
        }
        let awaited_pages = self.left.div_ceil(PAGE).clamp(1, WINDOW);
        if self.round.replace(Round { began: now, awaited_pages }).is_some() {
            self.silences += 1;
            self.turn += usize::from(self.silences >= MOST_SILENCES || self.cursor == Cursor::default());
        }
        (self.nonce, self.repeat) = (self.nonce.wrapping_add(1), None);
        let question = |page| {
            let from = Cursor { offset: self.cursor.offset + page * PAGE, ..self.cursor };
            Some((registries[self.turn.checked_rem(registries.len())?], Question { nonce: self.nonce, from }.encode()))
        };
        (0..awaited_pages).filter_map(question).collect()
    }

    /// Takes a registry's datagram, and returns whether it was an answer. A page counts only if it is the next.
    pub fn receive(&mut self, bytes: &[u8]) -> bool {
        let Some(Answer { nonce, from, changes, left }) = Answer::decode(bytes) else { return false };
        let is_same_log = from.edition == self.cursor.edition;
        let is_next = nonce == self.nonce && from.offset == if is_same_log { self.cursor.offset } else { 0 };
        let Some(Round { began, awaited_pages }) = self.round.take_if(|_| is_next) else { return true };
        (self.cursor, self.left, self.silences) = (Cursor { offset: from.offset + changes.len(), ..from }, left, 0);
        self.repeat = None;
        for (print, came) in changes {
            _ = if came { self.listed.insert(print, from.edition) } else { self.listed.remove(&print) };
        }
        if left == 0 {
            self.listed.retain(|_, edition| *edition == from.edition);
            self.as_of = Some(began);
        } else if is_same_log && awaited_pages > 1 {
            self.round = Some(Round { began, awaited_pages: awaited_pages - 1 });
        }
        true
    }
}

#[cfg(test)]
mod tests;
