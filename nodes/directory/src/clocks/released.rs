//! When a replica last heard from an anchor that still runs release 0.9.
//!
//! Such an anchor reads the replicas' clocks only every 15 s. If they are all upgraded in that time, and then it is too,
//! its readings are all of processes that have ended. But it has followed the directory until it was stopped.

use std::collections::BTreeMap;
use std::sync::Arc;

use alibi_base::PublicKey;
use parking_lot::Mutex;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// An anchor of that release has read any process that has run for longer, unless it slept meanwhile.
pub const UNREAD_FOR_MS: u64 = 20_000;

/// Ends a call as an empty [extra](alibi_base::wire), which that release neither sends nor reads.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub enum Mark {
    #[default]
    Present,
    Missing,
}

/// The replica's clock at each anchor's last call without the mark. Clones share it.
#[derive(Clone, Default)]
pub(super) struct LastCalls(Arc<Mutex<BTreeMap<PublicKey, u64>>>);

impl Mark {
    /// The extra's number and length.
    const EXTRA: (u32, usize) = (2, 0);
}

impl Serialize for Mark {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Present => Self::EXTRA.serialize(to),
            Self::Missing => to.serialize_unit(),
        }
    }
}

impl<'de> Deserialize<'de> for Mark {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(<(u32, usize)>::deserialize(from).map_or(Self::Missing, |_| Self::Present))
    }
}

impl LastCalls {
    pub fn note(&self, anchor: PublicKey, mark: Mark, now_ms: u64, uptime_ms: u64) {
        if mark == Mark::Missing && uptime_ms <= UNREAD_FOR_MS {
            self.0.lock().insert(anchor, now_ms);
        }
    }

    pub fn of(&self, anchor: &PublicKey) -> Option<u64> {
        self.0.lock().get(anchor).copied()
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::wire;

    use super::*;
    use crate::Bookmark;
    use crate::calls::Follow;

    #[test]
    fn each_release_reads_the_others_call_and_only_the_earlier_ones_is_noted_while_the_replica_is_new() {
        let (bookmark, anchor, calls) = (Bookmark::default(), PublicKey([1; 32]), LastCalls::default());
        let present = wire::write(&Follow { after: 7, wait: true, bookmark, mark: Mark::default() });
        let released = wire::write(&wire::read::<(u64, bool, Bookmark)>(&present).unwrap());
        for (call, uptime_ms) in [(&released, 1_000), (&released, 2_000), (&present, 3_000), (&released, 21_000)] {
            calls.note(anchor, wire::read::<Follow>(call).unwrap().mark, 500 + uptime_ms, uptime_ms);
        }
        assert_eq!(calls.of(&anchor), Some(2_500));
    }
}
