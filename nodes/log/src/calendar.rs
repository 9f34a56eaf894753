//! The date by which a shard files and deletes receipts: one that a majority of its replicas bears out.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use alibi_base::PublicKey;
use alibi_records::receipts::Day;
use alibi_replica::{Replica, Unavailable};
use alibi_rpc::{Call, Node};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::machine::Log;

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(1);
/// How long the others' word for this replica's own date lasts, while they give no other.
const BORNE_OUT_FOR: Duration = Duration::from_secs(60);
/// A clock this near to midnight bears out both days, so that two replicas that are a little apart can carry a shard.
const SLACK: Duration = Duration::from_secs(3600);

/// Asks a replica for its wall clock.
#[derive(Serialize, Deserialize)]
struct Time;

impl Call for Time {
    const NAME: &'static str = "log.time";
    type Reply = Duration;
}

/// Clones share what they have heard.
#[derive(Clone)]
pub struct Calendar {
    node: Node,
    replica: Replica<Log>,
    /// The last date that a majority bore out, and when.
    agreed: Arc<Mutex<Option<(Day, Instant)>>>,
}

impl Calendar {
    /// Also tells the time to the keys that `is_replica` accepts.
    pub fn new(
        node: &Node,
        replica: Replica<Log>,
        is_replica: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
    ) -> Self {
        node.serve(is_replica, async |_, Time| alibi_net::clock::wall());
        Self { node: node.clone(), replica, agreed: Arc::default() }
    }

    /// It waits for the others only if this replica's own date is not the one that they last bore out.
    pub async fn today(&self) -> Result<Day, Unavailable> {
        let (own, agreed) = (day_of(alibi_net::clock::wall()), *self.agreed.lock());
        match agreed {
            Some((day, at)) if day == own && at.elapsed() < BORNE_OUT_FOR => Ok(day),
            _ => self.ask().await,
        }
    }

    /// Keeps the others' word fresh, so that neither a write nor a new leader waits for it.
    pub async fn keep(self) {
        let mut last = None;
        loop {
            let (agreed, own) = (self.ask().await, day_of(alibi_net::clock::wall()));
            let wrong = agreed.ok().filter(|day| day.0.abs_diff(own.0) > 1);
            if let Some(day) = wrong.filter(|_| wrong != last) {
                tracing::warn!(%own, %day, "this machine's date is not the other replicas', so theirs is used");
            }
            last = wrong;
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    async fn ask(&self) -> Result<Day, Unavailable> {
        let (voters, asked) = (self.replica.status().voters, Instant::now());
        let (mut calls, mut clocks) = (JoinSet::new(), Vec::new());
        for &voter in &voters {
            let node = self.node.clone();
            if voter.key == node.peer().key {
                clocks.push(alibi_net::clock::wall());
            } else {
                calls.spawn(async move { node.call(voter, &Time, ASK_TIMEOUT).await });
            }
        }
        while borne_out(&clocks, voters.len(), Duration::ZERO).is_none()
            && let Some(answer) = calls.join_next().await
        {
            clocks.extend(answer.ok().and_then(Result::ok));
        }
        calls.detach_all();
        if 2 * clocks.len() <= voters.len() {
            return Err(Unavailable::NoQuorum);
        }
        let day = borne_out(&clocks, voters.len(), SLACK);
        *self.agreed.lock() = day.map(|day| (day, asked));
        day.ok_or(Unavailable::NoDate)
    }
}

fn day_of(wall: Duration) -> Day {
    Day::of(SystemTime::UNIX_EPOCH + wall)
}

/// The day that most clocks show, of those that a majority of the voters' clocks is within `slack` of.
fn borne_out(clocks: &[Duration], voters: usize, slack: Duration) -> Option<Day> {
    let near = |day: Day, slack: Duration| {
        let days = |clock: &Duration| day_of(clock.saturating_sub(slack))..=day_of(*clock + slack);
        clocks.iter().filter(|clock| days(clock).contains(&day)).count()
    };
    let days = clocks.iter().map(|clock| day_of(*clock)).filter(|day| 2 * near(*day, slack) > voters);
    days.max_by_key(|day| (near(*day, Duration::ZERO), *day))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_needs_a_majority_of_the_voters_and_midnight_stops_nothing() {
        let of_three = |minutes: &[u64]| {
            let clocks = Vec::from_iter(minutes.iter().map(|minute| Duration::from_secs(60 * minute)));
            borne_out(&clocks, 3, SLACK).map(|day| day.0)
        };
        assert_eq!(of_three(&[500, 15_000, 15_100]), Some(10));
        assert_eq!(of_three(&[15_000]), None);
        assert_eq!(of_three(&[500, 15_000]), None);
        assert_eq!(of_three(&[14_399, 14_401]), Some(10));
        assert_eq!(of_three(&[14_398, 14_399, 14_401]), Some(9));
    }
}
