//! Moving the lead away from a replica that is far slower than another would be.
//!
//! Each voter keeps measuring its *lag*: a round trip to a majority, and one to a quorum of the witnesses. Every caller pays
//! the leader's several times over. A leader that is merely slow keeps its majority, so no election would replace it.

use std::time::Duration;

use alibi_base::Peer;
use alibi_rpc::Call;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::epoch::Within;
use crate::member::Member;
use crate::state::Raft;

const SOUND_EVERY: Duration = Duration::from_millis(200);
const SOUND_TIMEOUT: Duration = Duration::from_secs(3);
/// An heir must save this much, and a third of the leader's lag.
const WORTH_A_MOVE: Duration = Duration::from_millis(200);
/// One slow sounding may be a pause. A leader that has lately handed over more than once needs twice as many each
/// time, since its slowness may be its load, which moves with the lead.
const SOUNDINGS: u32 = 2;
const LATELY: Duration = Duration::from_secs(120);

/// The reply is `None` unless that replica could take over.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetLag;

impl Call for GetLag {
    const NAME: &'static str = "replica.lag";
    type Reply = Option<Duration>;
}

#[derive(Default)]
pub(crate) struct Lag {
    pub majority: Stopwatch,
    pub witnesses: Stopwatch,
}

/// Times something that is done again and again.
#[derive(Default)]
pub(crate) struct Stopwatch(Mutex<Times>);

#[derive(Default)]
struct Times {
    /// The newest is last.
    took: [Duration; 2],
    began: Option<Instant>,
}

impl Stopwatch {
    pub async fn time<T>(&self, work: impl Future<Output = T>) -> T {
        let began = *self.0.lock().began.insert(Instant::now());
        let (done, mut times) = (work.await, self.0.lock());
        *times = Times { took: [times.took[1], began.elapsed()], began: None };
        done
    }

    /// The least and the most of the last two times, and of one that is under way and already longer.
    fn bounds(&self) -> (Duration, Duration) {
        let Times { took: [one, other], began } = *self.0.lock();
        (one.min(other), one.max(other).max(began.map_or(Duration::ZERO, |began| began.elapsed())))
    }
}

impl Member {
    /// It errs on the slow side, so that a whole network that slows down moves no lead.
    pub fn lag_as_heir(&self) -> Option<Duration> {
        let could_lead =
            self.fitness.is_fit() && self.is_caught_up() && self.may_stand() && self.roll.reaches_witnesses();
        could_lead.then(|| self.lag.majority.bounds().1 + self.lag.witnesses.bounds().1)
    }

    pub async fn hand_over_when_slow(&self, raft: &Raft) {
        let (mut slow, mut handed) = (0, Vec::<Instant>::new());
        loop {
            let heir = self.sound().await.filter(|_| self.leads(raft));
            slow = heir.map_or(0, |_| slow + 1);
            handed.retain(|at| at.elapsed() < LATELY);
            if let Some(heir) = heir.filter(|_| slow >= SOUNDINGS << handed.len().saturating_sub(1)) {
                tracing::warn!(to = %heir.address, "this replica hands over the lead, since its links are slow");
                let _ = raft.trigger().transfer_leader(heir.key).await;
                handed.push(Instant::now());
                slow = 0;
            }
            if slow == 0 {
                sleep(SOUND_EVERY).await;
            }
        }
    }

    /// Times a majority, and returns the voter that would lead much sooner, if any.
    async fn sound(&self) -> Option<Peer> {
        let (epoch, voters) = (self.roll.epoch()?, self.leadership.borrow().members.clone());
        let ask =
            async |peer: Peer| Some((self.node.call(peer, &Within(epoch, GetLag), SOUND_TIMEOUT).await.ok()?, peer));
        let others = voters.iter().copied().filter(|voter| voter.key != self.roll.own);
        let mut answers = FuturesUnordered::from_iter(others.map(ask)).filter_map(std::future::ready);
        let (began, majority) = (Instant::now(), answers.by_ref().take(voters.len() / 2));
        let mut heard: Vec<_> = self.lag.majority.time(majority.collect()).await;
        let own = began.elapsed() + self.lag.witnesses.bounds().0;
        if heard.len() < voters.len() / 2 || own < WORTH_A_MOVE {
            return None;
        }
        heard.extend(answers.take_until(sleep(SOUND_EVERY / 4)).collect::<Vec<_>>().await);
        let (lag, heir) = heard.into_iter().filter_map(|(lag, peer)| Some((lag?, peer))).min()?;
        (lag + WORTH_A_MOVE.max(own / 3) < own).then_some(heir)
    }
}
