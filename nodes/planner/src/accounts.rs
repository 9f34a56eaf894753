//! Keeping each client to her share of the planners' time. Only work that a planner says it did counts against it.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Peer, PublicKey, Shares};
use alibi_net::clock;
use alibi_protocol::advice::{Answer, Cause};
use alibi_rpc::Node;
use foldhash::HashMap;
use parking_lot::Mutex;

use crate::calling::TIMEOUT;
use crate::calls::Ask;

/// This bounds the work that one client can start before any of it is charged.
const MOST_UNDER_WAY: usize = 60;
/// A reply is awaited for this long, to learn its cost, though its answer is of no use after the time-out.
const COST_AWAITED: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Accounts {
    shares: Arc<Shares>,
    under_way: Mutex<HashMap<PublicKey, usize>>,
}

/// One request under way.
struct Turn<'a>(&'a Accounts, PublicKey);

impl Accounts {
    /// Asks, unless she has had her share. With too many requests unanswered, this one goes unanswered too.
    pub async fn within_share(&self, client: PublicKey, ask: impl Future<Output = Option<Answer>>) -> Option<Answer> {
        if self.shares.is_spent(&client, clock::now()) {
            return Some(Answer::Refused(Cause::OverShare.into()));
        }
        let _turn = self.turn(client)?;
        ask.await
    }

    fn turn(&self, client: PublicKey) -> Option<Turn<'_>> {
        let mut under_way = self.under_way.lock();
        let count = under_way.entry(client).or_default();
        (*count < MOST_UNDER_WAY).then(|| {
            *count += 1;
            Turn(self, client)
        })
    }

    /// Calls one planner, and charges her for its work even if nobody is still waiting for it.
    pub async fn call(&self, client: PublicKey, node: Node, planner: Peer, ask: Ask) -> Option<Answer> {
        let shares = self.shares.clone();
        let call = tokio::spawn(async move {
            let (answer, cost) = node.call(planner, &ask, COST_AWAITED).await.ok()?;
            shares.charge(client, clock::now(), cost);
            Some(answer)
        });
        tokio::time::timeout(TIMEOUT, call).await.ok()?.ok()?
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut under_way = self.0.under_way.lock();
        if let Some(count @ 2..) = under_way.remove(&self.1) {
            under_way.insert(self.1, count - 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;
    use alibi_proof::Policy;
    use alibi_protocol::advice::{Goal, Request};
    use tokio::sync::Semaphore;

    use super::*;

    const ANSWER: Option<Answer> = Some(Answer::Scout(Vec::new()));

    fn over_share() -> Option<Answer> {
        Some(Answer::Refused(Cause::OverShare.into()))
    }

    /// With a planner that answers once it is let, and says that each answer took a minute.
    async fn ask_costly(accounts: &Accounts, client: PublicKey, leave: Arc<Semaphore>) -> (Option<Answer>, [Node; 2]) {
        let [node, planner] =
            [1, 2].map(|seed| Node::bind(&Identity::from_seed([seed; 32]), ([127, 0, 0, 1], 0).into()).unwrap());
        planner.serve(
            |_| true,
            move |_, Ask(..)| {
                let leave = leave.clone();
                async move { (leave.acquire().await.ok().and(ANSWER).unwrap(), Duration::from_secs(60)) }
            },
        );
        let goal = Goal { town: None.into(), endpoint: client, policy: Policy::new([], true) };
        let ask = Ask(Request::new(goal.clone()), crate::Lot::new(&client, &goal.policy));
        let call = accounts.call(client, node.clone(), planner.peer(), ask);
        (accounts.within_share(client, call).await, [node, planner])
    }

    #[tokio::test]
    async fn a_client_whose_plans_cost_too_much_is_refused_and_nobody_else_is() {
        let (accounts, [greedy, modest]) = (Accounts::default(), [1, 2].map(|it| PublicKey([it; 32])));
        assert_eq!(ask_costly(&accounts, greedy, Semaphore::new(1).into()).await.0, ANSWER);
        assert_eq!(accounts.within_share(greedy, async { ANSWER }).await, over_share());
        for _ in 0..1000 {
            assert_eq!(accounts.within_share(modest, async { ANSWER }).await, ANSWER);
        }
    }

    #[tokio::test]
    async fn a_plan_that_outlasts_the_time_out_is_charged() {
        let (accounts, client, leave) = (Accounts::default(), PublicKey([1; 32]), Arc::new(Semaphore::new(0)));
        let (answer, _nodes) = ask_costly(&accounts, client, leave.clone()).await;
        assert_eq!((answer, accounts.within_share(client, async { ANSWER }).await), (None, ANSWER));
        leave.add_permits(1);
        let refused = async {
            while accounts.within_share(client, async { ANSWER }).await != over_share() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(COST_AWAITED, refused).await.unwrap();
    }

    #[tokio::test]
    async fn requests_that_hang_are_bounded_and_spend_nothing() {
        let (accounts, client) = (Accounts::default(), PublicKey([1; 32]));
        let mut hung = Vec::new();
        for number in 0..200 {
            let mut request = Box::pin(accounts.within_share(client, std::future::pending()));
            let end = tokio::select! { biased; end = &mut request => Some(end), () = async {} => None };
            assert_eq!(end, (number >= MOST_UNDER_WAY).then_some(None));
            hung.push(request);
        }
        drop(hung);
        assert_eq!(accounts.within_share(client, async { ANSWER }).await, ANSWER);
        assert!(accounts.under_way.lock().is_empty());
    }
}
