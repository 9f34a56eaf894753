//! The time by a majority of the replicas' clocks. No one replica's may date what is signed or stored.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use alibi_replica::{Replica, Unavailable};
use alibi_rpc::{Call, Node};
use futures_util::stream::FuturesUnordered;
use futures_util::{Stream, StreamExt};
use serde::{Deserialize, Serialize};

use crate::state::State;

const ASK_TIME: Duration = Duration::from_secs(3);
/// Clocks this near to each other agree.
const SLACK: Duration = Duration::from_secs(600);

/// Asks a replica for its wall clock.
#[derive(Serialize, Deserialize)]
pub struct Time;

impl Call for Time {
    const NAME: &'static str = "directory.time";
    type Reply = Result<Duration, Unavailable>;
}

/// The earliest of a majority's clocks, for what is still true if it is dated too early.
pub async fn earliest(node: &Node, replica: &Replica<State>) -> Result<SystemTime, Unavailable> {
    let (majority, clocks) = clocks(node, replica);
    let heard: Vec<_> = clocks.take(majority).collect().await;
    let earliest = heard.iter().min().filter(|_| heard.len() == majority);
    earliest.map(|clock| UNIX_EPOCH + *clock).ok_or(Unavailable::NoQuorum)
}

/// The latest of a majority's clocks that agree. `None` if no such majority answers.
pub async fn borne_out(node: &Node, replica: &Replica<State>) -> Option<SystemTime> {
    let ((majority, mut clocks), mut heard) = (clocks(node, replica), Vec::new());
    loop {
        heard.push(clocks.next().await?);
        if let Some(clock) = agreed(&mut heard, majority) {
            return Some(UNIX_EPOCH + clock);
        }
    }
}

fn agreed(clocks: &mut [Duration], majority: usize) -> Option<Duration> {
    clocks.sort_unstable();
    clocks.windows(majority).rfind(|some| some[majority - 1] - some[0] <= SLACK).map(|some| some[majority - 1])
}

/// How many voters make a majority, and their clocks as they answer.
fn clocks(node: &Node, replica: &Replica<State>) -> (usize, impl Stream<Item = Duration> + Unpin + use<>) {
    let (voters, own) = (replica.status().voters, node.peer().key);
    let asks = FuturesUnordered::from_iter(voters.iter().map(|&voter| {
        let node = node.clone();
        async move {
            if voter.key == own {
                Some(alibi_net::clock::wall())
            } else {
                node.call(voter, &Time, ASK_TIME).await.ok()?.ok()
            }
        }
    }));
    (voters.len() / 2 + 1, asks.filter_map(std::future::ready))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_of_three_dates_nothing_whether_it_is_slow_or_fast() {
        let of_three = |minutes: &[u64]| {
            let mut clocks = Vec::from_iter(minutes.iter().map(|minute| Duration::from_secs(60 * minute)));
            agreed(&mut clocks, 2).map(|clock| clock.as_secs() / 60)
        };
        assert_eq!([of_three(&[500]), of_three(&[500, 15_000]), of_three(&[500, 15_000, 30_000])], [None; 3]);
        assert_eq!([of_three(&[500, 15_001, 15_000]), of_three(&[30_000, 15_000, 15_001])], [Some(15_001); 2]);
    }
}
