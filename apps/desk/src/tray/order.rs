//! The order of her items. It goes by their senders' clocks, but those may be behind.

use std::cmp::Reverse;
use std::collections::HashMap;

use alibi_protocol::mail::ItemId;

use super::{Entry, Look};

/// Items that were written this close together may well arrive in another order.
const OVERTAKING_MS: u64 = 10 * 60 * 1000;

/// An item, or what she has written to its sender, by when her desk first had it.
struct Event {
    seen_ms: u64,
    /// An item's id, and its sender's time.
    item: Option<(u64, ItemId)>,
}

impl Look {
    pub(super) fn time_of(&self, entry: &Entry) -> u64 {
        self.moved.get(&entry.item.id).copied().unwrap_or(entry.item.written_ms)
    }

    pub(super) fn order(&self, entry: &Entry) -> (u64, ItemId) {
        (self.time_of(entry), entry.item.id)
    }

    /// Puts the newest first.
    pub(super) fn in_order(mut self) -> Self {
        let mut threads = HashMap::<_, Vec<_>>::new();
        for entry in &self.items {
            let letters = self.replies.get(&entry.item.id).into_iter().flatten().map(|letter| letter.written_ms);
            // A record that was lost is made again, perhaps after her answer.
            let seen_ms = letters.clone().fold(entry.fetched_ms.unwrap_or(0), u64::min);
            let events = threads.entry(entry.thread()).or_default();
            events.push(Event { seen_ms, item: Some((entry.item.written_ms, entry.item.id)) });
            events.extend(letters.map(|seen_ms| Event { seen_ms, item: None }));
        }
        self.moved = threads.into_values().flat_map(moved_in).collect();
        let mut items = std::mem::take(&mut self.items);
        items.sort_by_cached_key(|entry| Reverse(self.order(entry)));
        Self { items, ..self }
    }
}

/// A thread's items that came after a letter of hers, or after a much later item, each with a time just after that.
fn moved_in(mut events: Vec<Event>) -> Vec<(ItemId, u64)> {
    events.sort_unstable_by_key(|event| (event.seen_ms, event.item.is_none(), event.item));
    let (mut moved, mut floor_ms, mut latest_ms) = (Vec::new(), 0, 0);
    for Event { seen_ms, item } in events {
        let Some((written_ms, id)) = item else {
            floor_ms = floor_ms.max(seen_ms);
            continue;
        };
        if written_ms.saturating_add(OVERTAKING_MS) < latest_ms {
            floor_ms = floor_ms.max(latest_ms);
        }
        if written_ms < floor_ms {
            floor_ms += 1;
            moved.push((id, floor_ms));
        }
        // A clock that was ahead moves nothing beyond the time at which its item came.
        latest_ms = latest_ms.max(written_ms.min(seen_ms));
    }
    moved
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each event is when it was seen, and an item's sender's time, in minutes.
    fn moved(events: &[(u64, Option<u64>)]) -> Vec<(u8, u64)> {
        let event = |(number, (seen, written)): (u8, &(u64, Option<u64>))| Event {
            seen_ms: seen * 60_000,
            item: written.map(|written| (written * 60_000, ItemId([number; 16]))),
        };
        moved_in((0..).zip(events).map(event).collect()).into_iter().map(|(id, ms)| (id.0[0], ms / 60_000)).collect()
    }

    #[test]
    fn an_item_from_a_clock_that_has_fallen_behind_follows_what_the_desk_had_before() {
        assert_eq!(moved(&[(500, Some(499)), (501, None), (503, Some(383)), (503, Some(382))]), [(3, 501), (2, 501)]);
        assert_eq!(moved(&[(500, Some(499)), (503, Some(383)), (600, Some(599))]), [(1, 499)]);
    }

    #[test]
    fn items_of_one_fetch_and_those_that_were_just_overtaken_keep_their_times() {
        assert_eq!(moved(&[(500, Some(499)), (500, Some(100)), (501, Some(498)), (502, None)]), []);
        assert_eq!(moved(&[(0, Some(499)), (0, Some(100)), (501, None), (503, Some(502))]), []);
    }
}
