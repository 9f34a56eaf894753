//! What the endpoint knows of one stream; no I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use alibi_protocol::service::{Exchange, Failure, Slice, Standing};

use crate::far::share::Share;
use crate::queue::Queue;
use crate::reassembly::Reassembly;
use crate::{LEAST_WINDOW_BYTES, MAX_EXCHANGES, PIECE_BYTES, WIDEST_WINDOW_BYTES, WINDOW_BYTES};

/// A lost exchange holds up all that follow it for about this many RTTs.
const RTTS_HELD: u64 = 4;
const PIECE: u64 = PIECE_BYTES as u64;

#[derive(Default)]
pub struct State {
    up: Reassembly,
    /// The offset at which the client's bytes end, once it has said.
    up_end: Option<u64>,
    /// The service's bytes, from `consumed` on.
    down: Queue,
    consumed: u64,
    /// Every byte before this has fallen to some exchange.
    dealt_to: u64,
    /// What fell to each answered exchange from the floor up.
    dealt: BTreeMap<u64, Range<u64>>,
    floor: u64,
    /// The most that the client has had in flight, one way, if its exchanges were all of one size.
    in_flight: u64,
    /// One more than the highest exchange number heard, and than the highest answered.
    heard_to: u64,
    answered_to: u64,
    ended: bool,
    broken: bool,
    taken: bool,
    /// The standing in the latest reply.
    told: Standing,
    share: Share,
    /// This stream's part of that share.
    held: usize,
}

impl State {
    pub fn new(share: Share) -> Self {
        let mut state = Self::default();
        (state.share, state.told.limit) = (share, LEAST_WINDOW_BYTES);
        state
    }

    /// Takes the client's half of an exchange.
    pub fn hear(&mut self, exchange: Exchange) -> Result<(), Failure> {
        let Exchange { number, floor, consumed, offset, bytes, last, room, .. } = exchange;
        let end = offset.saturating_add(bytes.len() as u64);
        let numbered = number < u64::MAX && number.checked_sub(floor).is_some_and(|ahead| ahead < MAX_EXCHANGES);
        let past_end = self.up_end.is_some_and(|up_end| end > up_end);
        if !numbered || past_end || consumed > self.dealt_to || bytes.len() > PIECE_BYTES {
            return Err(Failure::Malformed);
        }
        if !bytes.is_empty() && end > self.standing().limit.max(self.up.whole_to()) {
            return Err(Failure::Busy);
        }
        self.in_flight = self.in_flight.max((number - floor) * bytes.len().max(room.into()) as u64);
        if !self.up.add(offset, bytes) {
            return Err(Failure::Malformed);
        }
        self.up_end = self.up_end.or(last.then_some(end));
        self.down.discard(consumed.saturating_sub(self.consumed) as usize);
        self.consumed = self.consumed.max(consumed);
        self.floor = self.floor.max(floor);
        self.dealt = self.dealt.split_off(&self.floor);
        self.heard_to = self.heard_to.max(number + 1);
        self.account();
        Ok(())
    }

    pub fn heard_to(&self) -> u64 {
        self.heard_to
    }

    pub fn is_newest(&self, number: u64) -> bool {
        number.saturating_add(1) >= self.heard_to
    }

    /// Whether holding an exchange's reply could still bring the client anything.
    pub fn may_hold(&self, number: u64) -> bool {
        self.is_newest(number) && number >= self.answered_to && !(self.ended && self.up_end.is_some())
    }

    /// The reply to an exchange that was heard.
    ///
    /// A repeat gets the same bytes. One below the floor gets none: it is a straggler whose reply nobody awaits, and
    /// bytes dealt to it would be lost for good.
    pub fn answer(&mut self, number: u64, room: u16) -> Slice {
        let mut range = self.consumed..self.consumed;
        if number >= self.floor {
            if !self.dealt.contains_key(&number) {
                self.told = self.standing();
                let from = self.dealt_to;
                self.dealt_to = self.told.produced.min(from + PIECE.min(room.into()));
                self.dealt.insert(number, from..self.dealt_to);
            }
            range = self.dealt[&number].clone();
        }
        self.answered_to = self.answered_to.max(number + 1);
        let at = |offset: u64| offset.saturating_sub(self.consumed) as usize;
        let bytes = self.down.copy(at(range.start)..at(range.end));
        Slice { offset: range.start, bytes, standing: self.standing() }
    }

    /// How many of the service's bytes wait for an exchange.
    pub fn undealt_bytes(&self) -> u64 {
        self.standing().produced - self.dealt_to
    }

    /// Whether a reply now would tell the client something that it may be waiting for.
    pub fn has_news(&self) -> bool {
        self.undealt_bytes() > 0 || self.has_changed()
    }

    /// Whether there is news that the client has no reason to ask for.
    pub fn needs_bell(&self) -> bool {
        let unannounced = self.dealt_to == self.told.produced && self.undealt_bytes() > 0;
        self.answered_to == self.heard_to && (unannounced || self.has_changed())
    }

    fn has_changed(&self) -> bool {
        let (now, told) = (self.standing(), self.told);
        let cramped = self.up.whole_to() + PIECE > told.limit && self.up_end.is_none();
        let room_opened = cramped && now.limit >= told.limit + PIECE;
        // The window can narrow below what was dealt, and then only the client's word frees it.
        let newly_stalled = now.stalled && !told.stalled && self.undealt_bytes() == 0;
        (now.ended, now.broken) != (told.ended, told.broken) || room_opened || newly_stalled
    }

    fn standing(&self) -> Standing {
        Standing {
            produced: self.consumed + self.down.len() as u64,
            limit: self.up.taken() + self.window(),
            stalled: !self.ended && !self.has_room(),
            ended: self.ended,
            broken: self.broken,
            taken: self.taken,
        }
    }

    fn window(&self) -> u64 {
        let by_path = (RTTS_HELD * self.in_flight).clamp(WINDOW_BYTES, WIDEST_WINDOW_BYTES);
        if self.share.is_ample() { by_path } else { LEAST_WINDOW_BYTES }
    }

    pub fn has_room(&self) -> bool {
        (self.down.len() as u64) < self.window()
    }

    pub fn produce(&mut self, bytes: Vec<u8>) {
        self.down.push(bytes);
        self.account();
    }

    pub fn end(&mut self) {
        self.ended = true;
    }

    pub fn fail(&mut self) {
        self.broken = true;
    }

    pub fn note_taken(&mut self) {
        self.taken = true;
    }

    /// Whether the client may be waiting only to hear that the service has taken her bytes.
    pub fn awaits_taking(&self) -> bool {
        self.is_all_written() && !self.ended && !self.taken
    }

    /// The next bytes for the service.
    pub fn unwritten(&self) -> &[u8] {
        self.up.front()
    }

    pub fn wrote(&mut self, count: usize) {
        self.up.take(count);
        self.account();
    }

    pub fn knows_end(&self) -> bool {
        self.up_end.is_some()
    }

    pub fn is_all_written(&self) -> bool {
        self.up_end == Some(self.up.taken())
    }

    fn account(&mut self) {
        self.hold(self.up.held_bytes() + self.down.len());
    }

    fn hold(&mut self, bytes: usize) {
        self.share.change(self.held, bytes);
        self.held = bytes;
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.hold(0);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;

    use super::*;
    use crate::far::MAX_STREAMS_OF_A_CLIENT;
    use crate::far::share::AMPLE_BYTES;

    fn exchange(number: u64, floor: u64) -> Exchange {
        Exchange {
            token: Default::default(),
            number,
            floor,
            consumed: 0,
            offset: 0,
            bytes: Vec::new(),
            last: false,
            room: u16::MAX,
        }
    }

    fn ask(state: &mut State, number: u64, floor: u64) -> Vec<u8> {
        state.hear(exchange(number, floor)).unwrap();
        state.answer(number, u16::MAX).bytes
    }

    #[test]
    fn repeats_and_stragglers_take_no_new_bytes() {
        let mut state = State::new(Share::default());
        state.produce(b"one".to_vec());
        assert_eq!(ask(&mut state, 0, 0), b"one");
        state.produce(b"two".to_vec());
        assert_eq!(ask(&mut state, 0, 0), b"one");
        assert!(state.needs_bell(), "the first reply may be the one that arrived, and it told of nothing more");
        assert_eq!(ask(&mut state, 1, 1), b"two");
        state.produce(b"three".to_vec());
        assert_eq!(ask(&mut state, 0, 0), b"");
        assert_eq!(ask(&mut state, 2, 2), b"three");
    }

    #[test]
    fn impossible_exchanges_are_refused() {
        let mut state = State::new(Share::default());
        let bad = [
            exchange(MAX_EXCHANGES, 0),
            exchange(0, 1),
            exchange(u64::MAX, u64::MAX),
            Exchange { consumed: 1, ..exchange(0, 0) },
            Exchange { bytes: vec![0; PIECE_BYTES + 1], ..exchange(0, 0) },
            Exchange { offset: u64::MAX, bytes: vec![0], ..exchange(0, 0) },
            Exchange { offset: WINDOW_BYTES, bytes: vec![0], ..exchange(0, 0) },
        ];
        for exchange in bad {
            assert!(state.hear(exchange).is_err());
        }
        assert_eq!(state.held, 0);
    }

    #[test]
    fn windows_narrow_while_other_streams_hold_too_much() {
        let all_held = Arc::new(AtomicUsize::new(AMPLE_BYTES - 1));
        let (state, mut hog) = (State::new(Share::of(all_held.clone())), State::new(Share::of(all_held)));
        hog.produce(b"x".to_vec());
        assert_eq!(state.standing().limit, LEAST_WINDOW_BYTES);
        drop(hog);
        assert_eq!(state.standing().limit, WINDOW_BYTES);
    }

    /// Claims the widest window and fills it both ways, while neither she nor the service reads.
    fn glutted(share: Share) -> State {
        let mut state = State::new(share);
        let piece =
            |index| Exchange { offset: index * PIECE, bytes: vec![0; PIECE_BYTES], ..exchange(MAX_EXCHANGES - 1, 0) };
        let refusal = (0..).find_map(|index| state.hear(piece(index)).err());
        assert!(matches!(refusal, Some(Failure::Busy)), "{refusal:?}");
        while state.has_room() {
            state.produce(vec![0; PIECE_BYTES]);
        }
        state
    }

    #[test]
    fn a_client_who_fills_all_her_streams_leaves_another_a_wide_window() {
        let all_held = Arc::<AtomicUsize>::default();
        let hog = Share::of(all_held.clone());
        let streams = Vec::from_iter((0..MAX_STREAMS_OF_A_CLIENT).map(|_| glutted(hog.clone())));
        assert_eq!(streams[0].held as u64, 2 * WIDEST_WINDOW_BYTES);
        assert!(glutted(Share::of(all_held)).held as u64 > WIDEST_WINDOW_BYTES / 2);
        assert_eq!(State::new(hog.clone()).standing().limit, LEAST_WINDOW_BYTES);
        drop(streams);
        assert_eq!(State::new(hog).standing().limit, WINDOW_BYTES);
    }
}
