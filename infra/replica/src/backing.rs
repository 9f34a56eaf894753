//! Keeping two replicas that stand at once from splitting the vote.
//!
//! A replica stands only after a round of pre-votes, which Raft grants to all who qualify. So two whose timers end
//! together both stand, both lose, and wait half a second more. Here the lesser of them is refused. A pre-vote binds
//! nobody, so refusing one can cost time, but never safety.

use std::time::Duration;

use alibi_base::PublicKey;
use openraft::raft::VoteRequest;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::raft::{LogId, Types};

/// Longer than a pre-vote's way between replicas, and short of the time between two rounds, so that a replica that
/// keeps asking and cannot win does not shut out the others.
const BACKED_FOR: Duration = Duration::from_millis(150);

/// Term, then log, then key.
type Rank = (u64, Option<LogId>, PublicKey);

/// The replica, perhaps this one, that this one last backed to stand.
#[derive(Default)]
pub(crate) struct Backing(Mutex<Option<(Rank, Instant)>>);

impl Backing {
    /// Backs the replica that asks, unless a better one was backed a moment ago.
    pub fn backs(&self, request: &VoteRequest<Types>) -> bool {
        let standing = request.vote.leader_id;
        let (rank, mut backed) = ((standing.term, request.last_log_id, standing.voted_for), self.0.lock());
        let is_best = backed.is_none_or(|(best, since)| best <= rank || since.elapsed() >= BACKED_FOR);
        if is_best {
            *backed = Some((rank, Instant::now()));
        }
        is_best
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::{Vote, log_id};

    fn request(key: u8, entries: u64) -> VoteRequest<Types> {
        VoteRequest::new(Vote::new(2, PublicKey([key; 32])), Some(log_id(1, entries)))
    }

    #[tokio::test(start_paused = true)]
    async fn of_two_that_ask_at_once_only_the_better_is_backed_by_both() {
        for (lesser, better) in [(request(1, 5), request(2, 5)), (request(2, 4), request(1, 5))] {
            let (of_lesser, of_better) = (Backing::default(), Backing::default());
            assert!(of_lesser.backs(&lesser) && of_better.backs(&better));
            assert!(of_lesser.backs(&better) && !of_better.backs(&lesser));
            tokio::time::sleep(BACKED_FOR).await;
            assert!(of_better.backs(&lesser));
        }
    }
}
