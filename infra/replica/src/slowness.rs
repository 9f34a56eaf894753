//! Moving the lead away from a replica that is far slower than another would be.
//!
//! A voter's *lag* is a round trip to a majority, and one to a quorum of the witnesses. Every caller pays the leader's
//! several times over. A leader that is merely slow keeps its majority, so no election would replace it.
//!
//! A leader whose heartbeats are answered late measures its own, and has the others measure theirs. Otherwise none does.

use std::time::Duration;

use alibi_base::Peer;
use alibi_rpc::{Call, GetRelease, next_beat};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::Instant as _;
use openraft::async_runtime::watch::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::epoch::Within;
use crate::member::Member;
use crate::process::busy_time;
use crate::state::Raft;

const SOUND_EVERY: Duration = Duration::from_millis(200);
const SOUND_TIMEOUT: Duration = Duration::from_secs(3);
/// An heir must save this much, and a third of the leader's lag.
const WORTH_A_MOVE: Duration = Duration::from_millis(200);
/// One slow sounding may be a pause. A group that has lately moved its lead more than once needs twice as many each
/// time, since the slowness may be the load, which moves with the lead.
const SOUNDINGS: u32 = 2;
const LATELY: Duration = Duration::from_secs(120);
/// A follower goes on measuring for so long after it was asked.
const ASKED_FOR: Duration = Duration::from_secs(4);

/// From a leader. The reply is `None` unless that replica could take over, and has measured its lag.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetLag;

impl Call for GetLag {
    const NAME: &'static str = "replica.lag";
    type Reply = Option<Duration>;
}

#[derive(Clone, Copy, PartialEq)]
enum Heir {
    Sooner(Peer),
    /// The others begin to measure when they are first asked.
    Unknown,
}

#[derive(Default)]
pub(crate) struct Lag {
    majority: Stopwatch,
    pub witnesses: Stopwatch,
    /// When a leader last asked for it, and in which term.
    asked: Mutex<Option<(Instant, u64)>>,
}

/// Times something that is done again and again.
#[derive(Default)]
pub(crate) struct Stopwatch(Mutex<Times>);

#[derive(Default)]
struct Times {
    /// The newest is last.
    took: [Option<Duration>; 2],
    began: Option<Instant>,
}

impl Stopwatch {
    pub async fn time<T>(&self, work: impl Future<Output = T>) -> T {
        let began = *self.0.lock().began.insert(Instant::now());
        let (done, mut times) = (work.await, self.0.lock());
        *times = Times { took: [times.took[1], Some(began.elapsed())], began: None };
        done
    }

    /// The least and the most of the last two times, and of one that is under way and already longer.
    fn bounds(&self) -> Option<(Duration, Duration)> {
        let Times { took: [one, other], began } = *self.0.lock();
        let (one, other) = (one.or(other)?, other?);
        Some((one.min(other), one.max(other).max(began.map_or(Duration::ZERO, |began| began.elapsed()))))
    }

    fn least(&self) -> Duration {
        self.bounds().unwrap_or_default().0
    }
}

impl Member {
    /// It errs on the slow side, so that a whole network that slows down moves no lead.
    pub fn lag_as_heir(&self) -> Option<Duration> {
        *self.lag.asked.lock() = Some((Instant::now(), self.leadership.borrow().term));
        let could_lead =
            self.fitness.is_fit() && self.is_caught_up() && self.may_stand() && self.roll.reaches_witnesses();
        Some(self.lag.majority.bounds()?.1 + self.lag.witnesses.bounds()?.1).filter(|_| could_lead)
    }

    pub async fn hand_over_when_slow(&self, raft: &Raft) {
        let (mut slow, mut moves) = (0, Vec::<Instant>::new());
        loop {
            if slow == 0 {
                next_beat(SOUND_EVERY).await;
            }
            moves.retain(|at| at.elapsed() < LATELY);
            let (term, asked) = (self.leadership.borrow().term, *self.lag.asked.lock());
            let asked = asked.filter(|(at, _)| at.elapsed() < ASKED_FOR);
            // The leader that asked has most likely handed over.
            if asked.is_some_and(|(_, of)| of < term) {
                *self.lag.asked.lock() = None;
                moves.push(Instant::now());
            }
            if !self.leads(raft) {
                slow = 0;
                self.time_majority(asked.is_some()).await;
            } else if slow > 0 || self.seems_slow(raft) {
                let heir = self.sound().await.filter(|heir| self.leads(raft) && (slow == 0 || *heir != Heir::Unknown));
                slow = heir.map_or(0, |_| slow + 1);
                if let Some(Heir::Sooner(heir)) = heir.filter(|_| slow >= SOUNDINGS << moves.len().saturating_sub(1)) {
                    tracing::warn!(to = %heir.address, "this replica hands over the lead, since its links are slow");
                    let _ = raft.trigger().transfer_leader(heir.key).await;
                    moves.push(Instant::now());
                    slow = 0;
                }
            }
        }
    }

    /// A majority answers a heartbeat well within a move's worth, unless its links are slow.
    fn seems_slow(&self, raft: &Raft) -> bool {
        let sent = raft.metrics().borrow_watched().last_quorum_acked;
        sent.is_some_and(|sent| sent.into_inner().elapsed() + self.lag.witnesses.least() >= WORTH_A_MOVE)
    }

    /// The other voters, and how many of them make a majority with this one.
    fn other_voters(&self) -> (Vec<Peer>, usize) {
        let mut voters = self.leadership.borrow().members.clone();
        let needed = voters.len() / 2;
        voters.retain(|voter| voter.key != self.roll.own);
        (voters, needed)
    }

    async fn time_majority(&self, is_wanted: bool) {
        if is_wanted {
            let (others, needed) = self.other_voters();
            let ask = async |peer| self.node.call(peer, &GetRelease, SOUND_TIMEOUT).await.ok();
            let answers = FuturesUnordered::from_iter(others.into_iter().map(ask)).filter_map(std::future::ready);
            self.lag.majority.time(answers.take(needed).count()).await;
        } else {
            *self.lag.majority.0.lock() = Times::default();
        }
    }

    /// Times a majority. `None` if that is quick, or if no other voter would lead much sooner.
    async fn sound(&self) -> Option<Heir> {
        let (epoch, (others, needed), began) = (self.roll.epoch()?, self.other_voters(), Instant::now());
        let ask =
            async |peer: Peer| Some((self.node.call(peer, &Within(epoch, GetLag), SOUND_TIMEOUT).await.ok()?, peer));
        let mut answers = FuturesUnordered::from_iter(others.into_iter().map(ask)).filter_map(std::future::ready);
        let busy = busy_time();
        let mut heard: Vec<_> = answers.by_ref().take(needed).collect().await;
        let own = began.elapsed() + self.lag.witnesses.least();
        // Its load would move with the lead, and the heir would have to learn every circuit anew.
        let is_loaded = busy_time() - busy > own;
        if heard.len() < needed || own < WORTH_A_MOVE || is_loaded {
            return None;
        }
        heard.extend(answers.take_until(sleep(SOUND_EVERY / 4)).collect::<Vec<_>>().await);
        let Some((lag, heir)) = heard.into_iter().filter_map(|(lag, peer)| Some((lag?, peer))).min() else {
            return Some(Heir::Unknown);
        };
        (lag + WORTH_A_MOVE.max(own / 3) < own).then_some(Heir::Sooner(heir))
    }
}
