//! Quorum-confirmed reads, shared among the followers who are waiting.
//!
//! A follower counts its lease from when it asked, so any confirmation that began after its call arrived will do. A
//! replica thus asks the quorum about once a second, however many nodes follow it.

use std::time::Instant;

use alibi_replica::{Replica, Unavailable};
use tokio::sync::Mutex;

use crate::state::State;

/// When the latest confirmation that succeeded began, and the turn to make another.
#[derive(Default)]
pub struct Reads {
    confirmed: parking_lot::Mutex<Option<Instant>>,
    /// Holds when the latest failure began, so that those who waited behind it do not each wait for their own.
    turn: Mutex<Option<(Instant, Unavailable)>>,
}

impl Reads {
    /// Returns once the replica holds everything that was committed before `arrived`.
    pub async fn confirm(&self, replica: &Replica<State>, arrived: Instant) -> Result<(), Unavailable> {
        let covered = || *self.confirmed.lock() > Some(arrived);
        if covered() {
            return Ok(());
        }
        let queued = Instant::now();
        let mut failure = self.turn.lock().await;
        match &*failure {
            _ if covered() => return Ok(()),
            Some((begun, why)) if *begun > queued => return Err(why.clone()),
            _ => {}
        }
        let begun = Instant::now();
        replica.read(|_| ()).await.inspect_err(|why| *failure = Some((begun, why.clone())))?;
        *self.confirmed.lock() = Some(begun);
        Ok(())
    }
}
