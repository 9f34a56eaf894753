//! What the client knows of one stream, and when it starts an exchange; no I/O.

use std::collections::{BTreeMap, BTreeSet};

use alibi_protocol::service::{Exchange, Slice, Standing, Token};

use crate::keyed::{Sealer, Ticket};
use crate::reassembly::Reassembly;
use crate::{LEAST_WINDOW_BYTES, MAX_EXCHANGES, PIECE_BYTES};

/// With this many exchanges in flight, small writes are gathered until one ends, since each costs a receipt.
const EAGER_EXCHANGES: usize = 8;

#[derive(Default)]
pub struct State {
    /// The program's bytes that have not left; at most a piece.
    pub unsent: Vec<u8>,
    /// The program will write no more.
    pub up_ended: bool,
    /// The endpoint may have news, or may not know the circuit in use.
    pub nudged: bool,
    pub down: Reassembly,
    /// What the program's bytes pass through, if each exchange's are to have a key of their own.
    pub sealer: Option<Sealer>,
    /// For the piece in the exchange that was started last.
    pub ticket: Option<Ticket>,
    sent: u64,
    last_sent: bool,
    /// How many had been sent when the service last sent anything.
    answered: u64,
    /// The exchanges in flight that carry any.
    carrying: BTreeSet<u64>,
    /// The total of the slices that have come.
    received: u64,
    consumed_told: u64,
    /// The latest word on each point. Replies come in any order.
    far: Standing,
    /// Each exchange that has had no reply, with the room in it, and the total of that.
    in_flight: BTreeMap<u64, u16>,
    room_in_flight: u64,
    next_number: u64,
}

impl State {
    /// The bytes that the next exchange should move, both ways together, if one is called for. It moves at most a
    /// `piece` each way.
    pub fn wanted(&self, piece: usize) -> Option<usize> {
        if self.next_number - self.floor() >= MAX_EXCHANGES {
            return None;
        }
        let is_whole = self.waiting(piece) >= piece || self.sealer.as_ref().is_some_and(Sealer::repeats);
        let eager = self.in_flight.len() < EAGER_EXCHANGES || is_whole || self.up_ended;
        let up = if eager { self.sendable(piece) } else { 0 };
        let down = self.unasked(piece);
        let end_untold = self.has_said_all() && !self.last_sent;
        let room_untold = self.far.stalled && self.down.taken() > self.consumed_told;
        // An exchange in flight is sent until it is answered, and may bring the news itself.
        let asks = self.nudged && self.in_flight.is_empty();
        (up + down > 0 || end_untold || room_untold || asks).then_some(up + down)
    }

    /// How many bytes, up to a `piece`, are known to wait at the endpoint with no exchange to bring them.
    pub fn unasked(&self, piece: usize) -> usize {
        self.far.produced.saturating_sub(self.received + self.room_in_flight).min(piece as u64) as usize
    }

    /// How many bytes, up to a `piece`, wait to leave.
    fn waiting(&self, piece: usize) -> usize {
        self.sealer.as_ref().map_or(self.unsent.len().min(piece), |sealer| sealer.wanted(self.unsent.len(), piece))
    }

    fn has_said_all(&self) -> bool {
        self.up_ended && self.unsent.is_empty() && self.sealer.as_ref().is_none_or(Sealer::is_idle)
    }

    fn sendable(&self, piece: usize) -> usize {
        let count = self.waiting(piece);
        let fits = self.sent + count as u64 <= self.far.limit.max(LEAST_WINDOW_BYTES);
        if fits && !self.far.broken { count } else { 0 }
    }

    fn floor(&self) -> u64 {
        self.in_flight.keys().next().copied().unwrap_or(self.next_number)
    }

    pub fn start_exchange(&mut self, token: Token, piece: usize, room: usize) -> Exchange {
        let (number, floor, offset) = (self.next_number, self.floor(), self.sent);
        let count = self.sendable(piece);
        let (bytes, ticket) = match self.sealer.as_mut().filter(|_| count > 0) {
            Some(sealer) => sealer.seal(&mut self.unsent, count),
            None => (self.unsent.drain(..count).collect(), None),
        };
        // The endpoint would hold a reply that has spare room, for an answer that cannot come before the key does.
        let room = if ticket.is_some() { self.unasked(piece) } else { room } as u16;
        self.ticket = ticket;
        self.in_flight.insert(number, room);
        self.room_in_flight += u64::from(room);
        self.next_number += 1;
        self.carrying.extend((!bytes.is_empty()).then_some(number));
        self.sent += bytes.len() as u64;
        self.last_sent = self.has_said_all();
        self.far.stalled &= self.down.taken() == self.consumed_told;
        (self.consumed_told, self.nudged) = (self.down.taken(), false);
        Exchange { token, number, floor, consumed: self.consumed_told, offset, bytes, last: self.last_sent, room }
    }

    /// False if the slice cannot belong to the stream.
    #[must_use]
    pub fn finish_exchange(&mut self, number: u64, Slice { offset, bytes, standing }: Slice) -> bool {
        self.room_in_flight -= self.in_flight.remove(&number).map_or(0, u64::from);
        self.received += bytes.len() as u64;
        self.carrying.remove(&number);
        self.answered = if bytes.is_empty() { self.answered } else { self.sent };
        self.far = Standing {
            produced: self.far.produced.max(standing.produced),
            limit: self.far.limit.max(standing.limit),
            stalled: self.far.stalled || standing.stalled,
            ended: self.far.ended || standing.ended,
            broken: self.far.broken || standing.broken,
            taken: self.far.taken || standing.taken,
        };
        self.down.add(offset, bytes)
    }

    /// Whether the program has every byte that the service sent.
    pub fn is_all_delivered(&self) -> bool {
        self.far.ended && self.down.taken() == self.far.produced
    }

    pub fn is_broken(&self) -> bool {
        self.far.broken
    }

    /// Whether the service's host has every byte that the program sent.
    pub fn is_all_taken(&self) -> bool {
        self.far.taken && self.is_all_sent()
    }

    /// Whether a reset could cost the service some of the program's bytes. The endpoint tells of none that it holds, so over
    /// a piece that the service has not answered is in doubt.
    pub fn owes(&self) -> bool {
        let is_in_doubt = !self.far.taken && self.sent - self.answered > PIECE_BYTES as u64;
        !self.unsent.is_empty() || !self.carrying.is_empty() || is_in_doubt
    }

    pub fn is_all_sent(&self) -> bool {
        self.last_sent && self.in_flight.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keyed_piece_leaves_no_room_to_wait_for_and_its_key_does() {
        let mut state = State { sealer: Some(Sealer::default()), unsent: vec![0; 100], ..State::default() };
        assert_eq!(state.start_exchange(Token::default(), 1000, 1000).room, 0);
        assert_eq!(state.wanted(1000), None);
        state.sealer.as_mut().unwrap().judge(state.ticket.take().unwrap(), true);
        assert_eq!(state.start_exchange(Token::default(), 1000, 1000).room, 1000);
    }

    #[test]
    fn a_repeat_that_is_shorter_than_a_piece_holds_up_nothing() {
        let mut state = State { sealer: Some(Sealer::default()), unsent: vec![0; 30_000], ..State::default() };
        for _ in 0..2 * EAGER_EXCHANGES {
            state.start_exchange(Token::default(), 1000, 0);
        }
        state.sealer.as_mut().unwrap().judge(state.ticket.take().unwrap(), false);
        assert!(state.wanted(1500).is_some_and(|bytes| bytes < 1500));
        state.start_exchange(Token::default(), 1500, 0);
        assert_eq!(state.wanted(1500), Some(1500));
    }

    #[test]
    fn nudges_do_not_pile_up_exchanges_and_none_is_forgotten() {
        let mut state = State { nudged: true, ..State::default() };
        let first = state.start_exchange(Token::default(), 1000, 1000);
        state.nudged = true;
        assert_eq!(state.wanted(1000), None);
        assert!(
            state.finish_exchange(first.number, Slice { offset: 0, bytes: Vec::new(), standing: Standing::default() })
        );
        assert_eq!(state.wanted(1000), Some(0));
    }
}
