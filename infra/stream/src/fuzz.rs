//! Each end of a stream, with a peer that says anything at all. A function panics if its end breaks a rule.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use alibi_protocol::service::{Exchange, Slice};

use crate::{PIECE_BYTES, WIDEST_WINDOW_BYTES, far, near};

/// Before each exchange, the service reads what it can and sends so many bytes.
pub fn hostile_client(exchanges: impl Iterator<Item = (u16, Exchange)>) {
    let held = Arc::<AtomicUsize>::default();
    let mut state = far::state::State::new(far::share::Share::of(held.clone()));
    for (produced, exchange) in exchanges {
        state.wrote(state.unwritten().len());
        if state.has_room() && produced > 0 {
            state.produce(vec![0; produced.into()]);
        }
        let Exchange { number, room, .. } = exchange;
        if state.hear(exchange).is_ok() {
            assert!(state.answer(number, room).bytes.len() <= PIECE_BYTES);
        }
        std::hint::black_box((state.needs_bell(), state.has_news(), state.may_hold(number)));
        assert!(held.load(Relaxed) as u64 <= 3 * WIDEST_WINDOW_BYTES);
    }
    drop(state);
    assert_eq!(held.load(Relaxed), 0);
}

pub fn hostile_endpoint(slices: impl Iterator<Item = Slice>) {
    let mut state = near::state::State::default();
    for slice in slices {
        state.unsent.resize(PIECE_BYTES, 0);
        assert!(state.wanted(PIECE_BYTES).is_none_or(|bytes| bytes <= 2 * PIECE_BYTES));
        let number = state.start_exchange(Default::default(), PIECE_BYTES, PIECE_BYTES).number;
        if !state.finish_exchange(number, slice) {
            return;
        }
        state.down.take(state.down.front().len());
    }
}
