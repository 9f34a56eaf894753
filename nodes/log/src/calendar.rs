//! The date by which a shard files and deletes receipts: one that a majority of its replicas bears out.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use alibi_base::PublicKey;
use alibi_records::receipts::Day;
use alibi_replica::{Replica, Unavailable};
use alibi_rpc::{Call, Node, next_beat};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use crate::machine::Log;

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// By a leader. A follower asks only so often that it would not wait if it took over.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// How long the others' word for this replica's own date lasts, while they give no other.
const BORNE_OUT_FOR: Duration = Duration::from_secs(60);
/// Clocks this near to each other agree although midnight lies between them, so that two sound replicas can carry a shard.
const SLACK: Duration = Duration::from_secs(120);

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

    /// The same with the time in milliseconds since 1970: this replica's own, as far as that lies within the day.
    pub async fn now(&self) -> Result<(Day, u64), Unavailable> {
        let (today, day_ms) = (self.today().await?, Duration::from_hours(24).as_millis() as u64);
        let midnight = u64::from(today.0) * day_ms;
        Ok((today, (alibi_net::clock::wall().as_millis() as u64).clamp(midnight, midnight + day_ms - 1)))
    }

    /// Keeps the others' word fresh, so that neither a write nor a new leader waits for it.
    pub async fn keep(self) {
        let mut last = None;
        loop {
            let (agreed, own) = (self.ask().await, day_of(alibi_net::clock::wall()));
            let wrong = agreed.clone().ok().filter(|day| day.0.abs_diff(own.0) > 1);
            if let Some(day) = wrong.filter(|_| wrong != last) {
                tracing::warn!(%own, %day, "this machine's date is not the other replicas', so theirs is used");
            }
            last = wrong;
            let asked = Instant::now();
            next_beat(ASK_EVERY).await;
            while agreed.is_ok() && self.replica.leading().is_err() && asked.elapsed() < BORNE_OUT_FOR / 4 {
                next_beat(ASK_EVERY).await;
            }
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

/// The day that a majority of the voters' clocks show, or else the latest of a majority that are within `slack` of each other.
fn borne_out(clocks: &[Duration], voters: usize, slack: Duration) -> Option<Day> {
    let within = |slack: Duration| {
        let bears_out = |one: Duration, other: Duration| day_of(one) == day_of(other) || one.abs_diff(other) <= slack;
        let has_majority =
            |one: &&Duration| 2 * clocks.iter().filter(|other| bears_out(**one, **other)).count() > voters;
        clocks.iter().filter(has_majority).map(|clock| day_of(*clock)).max()
    };
    within(Duration::ZERO).or_else(|| within(slack))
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
        // At 00:20, beside a clock that is a day, or half an hour, slow. Then at 23:40, beside one that is as fast.
        for apart in [[14_420, 12_980], [14_420, 14_390], [14_380, 15_820], [14_380, 14_410]] {
            assert_eq!(of_three(&apart), None, "{apart:?}");
        }
    }
}
