//! Calling a node's own few planners, and one stand-in while none of those answers.
//!
//! A connection outlasts its calls. If a node spread its calls over the others, one stall would leave every node
//! connected to every planner for good.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use alibi_base::{Peer, PublicKey};
use alibi_rpc::{Call, Node};
use foldhash::HashMap;
use parking_lot::Mutex;

/// Long enough for a new connection from the far side of the world.
pub(crate) const TIMEOUT: Duration = Duration::from_millis(1500);
/// One of its own that failed a call is passed over for this long, or until it answers another.
const AVOID_FOR: Duration = Duration::from_secs(10);

pub(crate) struct Calling {
    pub node: Node,
    failed_at: Mutex<HashMap<PublicKey, Instant>>,
}

/// How many stand-ins have failed since one of the node's own last answered.
#[derive(Default)]
pub(crate) struct StandIn(AtomicUsize);

impl Calling {
    pub fn new(node: Node) -> Self {
        Self { node, failed_at: Mutex::default() }
    }

    pub fn is_avoided(&self, planner: &Peer) -> bool {
        self.failed_at.lock().get(&planner.key).is_some_and(|failed_at| failed_at.elapsed() < AVOID_FOR)
    }

    pub async fn call_own<C: Call>(&self, planner: Peer, call: &C) -> Option<C::Reply> {
        self.note(planner, self.node.call(planner, call, TIMEOUT).await.ok())
    }

    fn note<R>(&self, planner: Peer, reply: Option<R>) -> Option<R> {
        match reply {
            Some(_) => self.failed_at.lock().remove(&planner.key),
            None => self.failed_at.lock().insert(planner.key, Instant::now()),
        };
        reply
    }

    pub async fn call<C: Call>(&self, planners: [Vec<Peer>; 2], stand_in: &StandIn, call: &C) -> Option<C::Reply> {
        self.call_by(planners, stand_in, |planner| async move { self.node.call(planner, call, TIMEOUT).await.ok() })
            .await
    }

    /// Tries its own in turn, and then the others. Later calls start from the stand-in that answered.
    pub async fn call_by<R, F: Future<Output = Option<R>>>(
        &self,
        [own, others]: [Vec<Peer>; 2],
        stand_in: &StandIn,
        call: impl Fn(Peer) -> F,
    ) -> Option<R> {
        for planner in own.into_iter().filter(|planner| !self.is_avoided(planner)) {
            if let Some(reply) = self.note(planner, call(planner).await) {
                stand_in.0.store(0, Relaxed);
                return Some(reply);
            }
        }
        let first = stand_in.0.load(Relaxed);
        for turn in first..first + others.len() {
            if let Some(reply) = call(others[turn % others.len()]).await {
                stand_in.0.store(turn, Relaxed);
                return Some(reply);
            }
            _ = stand_in.0.compare_exchange(turn, turn + 1, Relaxed, Relaxed);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;

    use super::*;
    use crate::calls::Survey;

    #[tokio::test]
    async fn a_call_finds_a_stand_in_and_later_calls_keep_to_it() {
        let bind = |seed| Node::bind(&Identity::from_seed([seed; 32]), ([127, 0, 0, 1], 0).into()).unwrap();
        let (calling, stand_in, planners) = (Calling::new(bind(9)), StandIn::default(), [0, 1, 2, 3, 4].map(bind));
        let serve = |number: u64| planners[number as usize].serve(|_| true, move |_, Survey(_)| async move { number });
        let peers = planners.each_ref().map(Node::peer);
        let call =
            async || calling.call([peers[..1].to_vec(), peers[1..].to_vec()], &stand_in, &Survey(Vec::new())).await;
        [3, 4].into_iter().for_each(serve);
        assert_eq!(call().await, Some(3));
        [0, 1].into_iter().for_each(serve);
        assert_eq!(call().await, Some(3));
        assert_eq!(peers.map(|peer| calling.is_avoided(&peer)), [true, false, false, false, false]);
        calling.call_own(peers[0], &Survey(Vec::new())).await;
        assert_eq!(call().await, Some(0));
    }

    #[tokio::test]
    async fn a_call_succeeds_while_any_planner_is_up() {
        let bind = |seed| Node::bind(&Identity::from_seed([seed; 32]), ([127, 0, 0, 1], 0).into()).unwrap();
        let (calling, planners) = (Calling::new(bind(9)), [0, 1, 2].map(bind));
        planners[2].serve(|_| true, |_, Survey(_)| async { 2 });
        let [own, dead, up] = planners.each_ref().map(Node::peer);
        let reply = calling.call([vec![own], vec![dead, up]], &StandIn::default(), &Survey(Vec::new())).await;
        assert_eq!(reply, Some(2));
    }
}
