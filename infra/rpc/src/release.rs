//! Telling which release a peer runs, and saying so when it cannot be understood.

use std::time::Duration;

use alibi_base::Peer;
use alibi_base::version::RELEASE;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{Call, Error};

const WARNING_GAP: Duration = Duration::from_secs(30);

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
}

impl Misunderstandings {
    pub fn note(&self, peer: Peer, call: &str, error: &Error) {
        if matches!(error, Error::UnknownCall | Error::Malformed) && call != GetRelease::NAME {
            let mut last = self.last_warning.lock();
            if last.is_none_or(|last| last.elapsed() >= WARNING_GAP) {
                *last = Some(Instant::now());
                tracing::warn!("{call} to {} failed: {error}. This is release {RELEASE}", peer.address);
            }
        }
    }
}
