//! Calling a node's own few planners, and one stand-in while none of those answers.
//!
//! A connection outlasts its calls. If a node spread its calls over the others, one stall would leave every node
//! connected to every planner for good.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use alibi_base::{Peer, PublicKey};
use alibi_rpc::{Call, Error, GetRelease, Node};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::task::JoinSet;

/// Long enough for a new connection from the far side of the world.
pub(crate) const TIMEOUT: Duration = Duration::from_millis(1500);
/// One of its own that failed a call is passed over for this long, or until it answers another.
const AVOID_FOR: Duration = Duration::from_secs(10);
const PING_GAP: Duration = Duration::from_millis(100);

pub(crate) struct Calling {
    pub node: Node,
    failed_at: Mutex<HashMap<PublicKey, Instant>>,
}

/// Which stand-in last answered, until one of the node's own does.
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

    /// Tries the first of its own, and then whichever answers a ping, its own before the others. Later calls start from the stand-in that answered.
    pub async fn call_by<R, F: Future<Output = Option<R>>>(
        &self,
        [own, others]: [Vec<Peer>; 2],
        stand_in: &StandIn,
        call: impl Fn(Peer) -> F,
    ) -> Option<R> {
        let first = stand_in.0.load(Relaxed);
        let own = own.into_iter().filter(|planner| !self.is_avoided(planner)).map(|planner| (planner, None));
        let turns = (first..first + others.len()).map(|turn| (others[turn % others.len()], Some(turn)));
        let (mut left, mut next) = (Vec::from_iter(own.chain(turns)), 0);
        while next < left.len() {
            let (planner, turn) = left.remove(next);
            let reply = call(planner).await;
            if let Some(reply) = if turn.is_none() { self.note(planner, reply) } else { reply } {
                stand_in.0.store(turn.unwrap_or(0), Relaxed);
                return Some(reply);
            }
            next = if left.len() > 1 { self.first_alive(&left).await? } else { 0 };
        }
        None
    }

    /// The place of the first of these to answer a ping. Each is pinged a little after the one before it, so that many
    /// dead ones cost no time-out each, and few beyond a live one are connected to.
    async fn first_alive(&self, planners: &[(Peer, Option<usize>)]) -> Option<usize> {
        let mut pings = JoinSet::new();
        for (place, &(planner, _)) in planners.iter().enumerate() {
            let node = self.node.clone();
            pings.spawn(async move {
                tokio::time::sleep(PING_GAP * place as u32).await;
                let answer = node.call(planner, &GetRelease, TIMEOUT).await;
                (place, !matches!(answer, Err(Error::TimedOut | Error::Unreachable(_))))
            });
        }
        while let Some(Ok((place, is_alive))) = pings.join_next().await {
            match planners[place] {
                _ if is_alive => return Some(place),
                (own, None) => _ = self.note(own, None::<()>),
                _ => {}
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;

    use super::*;
    use crate::calls::News;

    #[tokio::test]
    async fn a_call_finds_a_stand_in_and_later_calls_keep_to_it() {
        let bind = |seed| Node::bind(&Identity::from_seed([seed; 32]), ([127, 0, 0, 1], 0).into()).unwrap();
        let (calling, stand_in, planners) = (Calling::new(bind(9)), StandIn::default(), [0, 1, 2, 3, 4].map(bind));
        let serve = |number: u64| planners[number as usize].serve(|_| true, move |_, _: News| async move { number });
        let peers = planners.each_ref().map(Node::peer);
        let call = async || calling.call([peers[..1].to_vec(), peers[1..].to_vec()], &stand_in, &News::default()).await;
        [3, 4].into_iter().for_each(serve);
        assert_eq!(call().await, Some(3));
        [0, 1].into_iter().for_each(serve);
        assert_eq!(call().await, Some(3));
        assert_eq!(peers.map(|peer| calling.is_avoided(&peer)), [true, false, false, false, false]);
        calling.call_own(peers[0], &News::default()).await;
        assert_eq!(call().await, Some(0));
    }

    #[tokio::test]
    async fn a_call_succeeds_while_any_planner_is_up() {
        let bind = |seed| Node::bind(&Identity::from_seed([seed; 32]), ([127, 0, 0, 1], 0).into()).unwrap();
        let (calling, planners) = (Calling::new(bind(9)), [0, 1, 2].map(bind));
        planners[2].serve(|_| true, |_, _: News| async { 2 });
        let [own, dead, up] = planners.each_ref().map(Node::peer);
        let reply = calling.call([vec![own], vec![dead, up]], &StandIn::default(), &News::default()).await;
        assert_eq!(reply, Some(2));
    }

    #[tokio::test]
    async fn many_silent_planners_cost_a_call_one_time_out() {
        let bind = |seed| Node::bind(&Identity::from_seed([seed; 32]), ([127, 0, 0, 1], 0).into()).unwrap();
        let (calling, up, silent) = (Calling::new(bind(9)), bind(8), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        up.serve(|_| true, |_, _: News| async { 8 });
        let paused =
            |seed| Peer { key: Identity::from_seed([seed; 32]).public(), address: silent.local_addr().unwrap() };
        let planners = [(0..3).map(paused).collect(), (3..7).map(paused).chain([up.peer()]).collect()];
        let called = AtomicUsize::new(0);
        let call = async |planner| {
            called.fetch_add(1, Relaxed);
            calling.node.call(planner, &News::default(), TIMEOUT).await.ok()
        };
        assert_eq!((calling.call_by(planners, &StandIn::default(), call).await, called.load(Relaxed)), (Some(8), 2));
    }
}
