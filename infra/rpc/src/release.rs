//! Telling which release a peer runs, and saying so when it cannot be understood.

use std::collections::HashMap;
use std::time::Duration;

use alibi_base::version::RELEASE;
use alibi_base::{Peer, PublicKey};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Call, Error};

const WARNING_GAP: Duration = Duration::from_secs(30);
/// A node opens its port before it serves every call.
const STARTING_TIME: Duration = Duration::from_secs(10);

/// Asks a node for its release. Every node answers it to any key that it admits.
#[derive(Serialize, Deserialize)]
pub struct GetRelease;

impl Call for GetRelease {
    const NAME: &'static str = "rpc.release";
    const MAX_REPLY: usize = 64;
    type Reply = String;
}

/// Logs calls that a peer did not understand, since most callers only try again.
#[derive(Default)]
pub(crate) struct Misunderstandings {
    last_warning: Mutex<Option<Instant>>,
    /// When each peer first and last lacked a call. One that has lacked none for a while is forgotten.
    lacking: Mutex<HashMap<PublicKey, (Instant, Instant)>>,
}

impl Misunderstandings {
    pub fn note(&self, peer: Peer, call: &str, error: &Error) {
        if call != GetRelease::NAME && self.is_due(peer.key, error, Instant::now()) {
            tracing::warn!("{call} to {} failed: {error}. This is release {RELEASE}", peer.address);
        }
    }

    fn is_due(&self, peer: PublicKey, error: &Error, now: Instant) -> bool {
        match error {
            Error::Malformed => {}
            Error::UnknownCall if self.has_lacked_calls_for(peer, now) >= STARTING_TIME => {}
            _ => return false,
        }
        let mut last = self.last_warning.lock();
        let is_due = last.is_none_or(|last| now - last >= WARNING_GAP);
        if is_due {
            *last = Some(now);
        }
        is_due
    }

    fn has_lacked_calls_for(&self, peer: PublicKey, now: Instant) -> Duration {
        let mut lacking = self.lacking.lock();
        lacking.retain(|_, (_, last)| now - *last <= 2 * WARNING_GAP);
        let (first, last) = lacking.entry(peer).or_insert((now, now));
        *last = now;
        now - *first
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn warnings(error: &Error, at_s: &[u64]) -> Vec<u64> {
        let (noted, start) = (Misunderstandings::default(), Instant::now());
        let is_due = |at_s: &u64| noted.is_due(PublicKey([1; 32]), error, start + Duration::from_secs(*at_s));
        at_s.iter().copied().filter(is_due).collect()
    }

    #[test]
    fn a_peer_that_lacks_calls_only_as_it_starts_is_not_said_to_run_another_release() {
        assert_eq!(warnings(&Error::UnknownCall, &[0, 1, 9, 500, 501]), [0; 0]);
        assert_eq!(warnings(&Error::UnknownCall, &[0, 9, 10, 20, 40]), [10, 40]);
        assert_eq!(warnings(&Error::Malformed, &[0, 9, 30]), [0, 30]);
    }
}
