//! Calling the planners: one for a plan, and all of them with what was measured.

use std::cmp::Reverse;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use alibi_base::{Hash, Peer, PublicKey};
use alibi_directory::Follower;
use alibi_plan::{Answer, Feedback, Goal, Request, Timing};
use alibi_rpc::{Call, Node};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::calls::{Ask, Survey, Tell};

/// Long enough for a new connection from the far side of the world.
const TIMEOUT: Duration = Duration::from_millis(1500);
const FEEDBACK_EVERY: Duration = Duration::from_millis(250);
const MOST_WAITING_FEEDBACK: usize = 16_000;
/// A planner that failed a call is not asked for plans for this long, or until it answers another.
const AVOID_FOR: Duration = Duration::from_secs(10);

/// The planners that the roster lists. Clones share one state.
#[derive(Clone)]
pub struct Planners(Arc<Shared>);

struct Shared {
    node: Node,
    directory: Follower,
    feedback: Mutex<Vec<Feedback>>,
    failed_at: Mutex<HashMap<PublicKey, Instant>>,
    starts: Mutex<HashMap<PublicKey, u64>>,
}

/// The planners in the order in which to ask them about a goal, by rendezvous hashing. When one joins or dies, only
/// the goals for which it comes first change hands.
pub fn ranked(goal: &Goal, mut planners: Vec<Peer>) -> Vec<Peer> {
    let goal = Hash::of("alibi planner goal", goal);
    planners.sort_by_cached_key(|planner| Reverse(Hash::of_parts(&[&goal.0, &planner.key.0])));
    planners
}

impl Planners {
    /// Call this inside a tokio runtime.
    pub fn new(node: Node, directory: Follower) -> Self {
        let (feedback, failed_at, starts) = Default::default();
        let shared = Arc::new(Shared { node, directory, feedback, failed_at, starts });
        tokio::spawn(pass_on_feedback(Arc::downgrade(&shared)));
        Self(shared)
    }

    /// `None` if no planner answers, or the goal's is too busy.
    pub async fn plan(&self, request: &Request) -> Option<Answer> {
        let mut planners = ranked(&request.goal, self.0.directory.view().roster.planners());
        planners.retain(|planner| !self.0.is_avoided(planner));
        let ask = Ask(request.clone());
        for planner in planners {
            // A busy planner's goals are not passed on: the others would have to work out their geometry anew.
            if let Some(answer) = self.0.call(planner, &ask).await {
                return answer;
            }
        }
        None
    }

    /// Queues clients' feedback for every planner. It is dropped if too much is waiting.
    pub fn feedback(&self, feedback: impl IntoIterator<Item = Feedback>) {
        let mut waiting = self.0.feedback.lock();
        let room = MOST_WAITING_FEEDBACK.saturating_sub(waiting.len());
        waiting.extend(feedback.into_iter().take(room));
    }

    /// Gives a surveyor's timings to every planner. Returns whether one of them has started since it was last given
    /// any, and so knows none of the earlier ones.
    pub async fn survey(&self, timings: Vec<Timing>) -> bool {
        let replies = self.0.call_all(Survey(timings)).await;
        let mut starts = self.0.starts.lock();
        replies.into_iter().filter(|&(planner, start)| starts.insert(planner, start) != Some(start)).count() > 0
    }
}

impl Shared {
    fn is_avoided(&self, planner: &Peer) -> bool {
        self.failed_at.lock().get(&planner.key).is_some_and(|failed_at| failed_at.elapsed() < AVOID_FOR)
    }

    async fn call<C: Call>(&self, planner: Peer, call: &C) -> Option<C::Reply> {
        let reply = self.node.call(planner, call, TIMEOUT).await.ok();
        match reply {
            Some(_) => self.failed_at.lock().remove(&planner.key),
            None => self.failed_at.lock().insert(planner.key, Instant::now()),
        };
        reply
    }

    async fn call_all<C: Call>(self: &Arc<Self>, call: C) -> Vec<(PublicKey, C::Reply)> {
        let (call, planners) = (Arc::new(call), self.directory.view().roster.planners());
        let each = |planner: Peer| {
            let (shared, call) = (self.clone(), call.clone());
            async move { Some((planner.key, shared.call(planner, &*call).await?)) }
        };
        JoinSet::from_iter(planners.into_iter().map(each)).join_all().await.into_iter().flatten().collect()
    }
}

/// While a planner is avoided this calls even with nothing to say, and so notices at once when it is back.
async fn pass_on_feedback(shared: Weak<Shared>) {
    loop {
        tokio::time::sleep(FEEDBACK_EVERY).await;
        let Some(shared) = shared.upgrade() else { return };
        let feedback = std::mem::take(&mut *shared.feedback.lock());
        let planners = shared.directory.view().roster.planners();
        if !feedback.is_empty() || planners.iter().any(|planner| shared.is_avoided(planner)) {
            tokio::spawn(async move { shared.call_all(Tell(feedback)).await });
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_proof::{Disc, Point, Policy};

    use super::*;

    #[test]
    fn goals_split_evenly_and_only_a_dead_planners_goals_move() {
        let planner = |number| Peer { key: PublicKey([number; 32]), address: ([127, 0, 0, 1], 1).into() };
        let four: Vec<Peer> = (0..4).map(planner).collect();
        let mut shares = [0; 4];
        for radius_m in 0..4000 {
            let client = Disc::new(Point::from_degrees(50.0, 8.0).unwrap(), radius_m);
            let goal = Goal { client, endpoint: PublicKey([9; 32]), policy: Policy::new([], true) };
            let (before, after) = (ranked(&goal, four.clone()), ranked(&goal, four[..3].to_vec()));
            shares[usize::from(before[0].key.0[0])] += 1;
            assert_eq!(after[0], before[usize::from(before[0] == four[3])]);
        }
        assert!(shares.iter().all(|share| (900..1100).contains(share)), "{shares:?}");
    }
}
