//! Calling the planners: the goal's for a plan, and a hub, which tells the rest, with what was measured.

use std::cmp::Reverse;
use std::sync::{Arc, Weak};
use std::time::Duration;

use alibi_base::{Hash, Peer, PublicKey};
use alibi_directory::Follower;
use alibi_protocol::advice::{Answer, Goal, Request, Timing};
use alibi_records::roster::Roster;
use alibi_rpc::{Call, Node};
use parking_lot::Mutex;

use crate::accounts::Accounts;
use crate::calling::{Calling, StandIn};
use crate::calls::{Ask, Survey, Tell};
use crate::{Lot, Report};

/// A call costs both ends far more than what it carries, and blame builds up over seconds.
const FEEDBACK_EVERY: Duration = Duration::from_secs(1);
const WHILE_ONE_IS_AVOIDED: Duration = Duration::from_millis(250);
const MOST_WAITING_FEEDBACK: usize = 16_000;

const TOWN_DEG: f64 = 0.001;

/// An instance shares its goals among this many planners at least, so that a dead one's do not all fall on one.
const FEWEST_OWN: usize = 3;
/// So many planners share the work of passing news on, while they answer.
pub(crate) const HUBS: usize = 3;

/// The planners that the roster lists. Clones share one state.
#[derive(Clone)]
pub struct Planners(Arc<State>);

struct State {
    calling: Calling,
    directory: Follower,
    feedback: Mutex<Vec<Report>>,
    accounts: Accounts,
    for_plans: StandIn,
    for_news: StandIn,
    /// The latest reply to a survey.
    starts: Mutex<Option<u64>>,
}

/// The planners that an endpoint's instance asks first, and then the others.
///
/// A bureau's instances divide the planners as they divide its clients. So an instance keeps a few connections however
/// many planners there are, and a client's requests reach the same planners by way of any bureau.
pub fn own_and_others(roster: &Roster, instance: &PublicKey) -> [Vec<Peer>; 2] {
    let mut planners = roster.planners();
    let share = roster.share_of(instance, planners.len());
    planners.rotate_left(share.start);
    let others = planners.split_off(share.len().max(FEWEST_OWN).min(planners.len()));
    [planners, others]
}

/// Some planners in the order in which to ask them about a goal, by rendezvous hashing. When one dies, only the goals
/// for which it comes first change hands.
pub fn ranked(goal: &Goal, mut planners: Vec<Peer>) -> Vec<Peer> {
    // The geometry follows the forbidden countries. Her town and her bureau spread a policy that many ask for.
    let cell = goal.town.map(|town| [town.lat(), town.lon()].map(|degrees| (degrees / TOWN_DEG).floor() as i32));
    let goal = Hash::of("alibi planner goal", &(cell.ok_or(goal.endpoint), &goal.policy.never));
    planners.sort_by_cached_key(|planner| Reverse(Hash::of_parts(&[&goal.0, &planner.key.0])));
    planners
}

impl Planners {
    /// Call this inside a tokio runtime.
    pub fn new(node: Node, directory: Follower) -> Self {
        let (calling, (feedback, accounts, for_plans, for_news, starts)) = (Calling::new(node), Default::default());
        let shared = Arc::new(State { calling, directory, feedback, accounts, for_plans, for_news, starts });
        tokio::spawn(pass_on_feedback(Arc::downgrade(&shared)));
        Self(shared)
    }

    /// `None` if no planner answers. The client's key goes no further than this.
    pub async fn plan(&self, client: PublicKey, request: &Request) -> Option<Answer> {
        self.0.accounts.within_share(client, self.ask(client, request)).await
    }

    async fn ask(&self, client: PublicKey, request: &Request) -> Option<Answer> {
        let key = self.0.calling.node.peer().key;
        let [own, mut others] = own_and_others(&self.0.directory.view().roster, &key);
        // Every bureau has an instance with the same planners, and those must not all turn to one stand-in.
        let first = usize::from(key.0[0]) % others.len().max(1);
        others.rotate_left(first);
        let lot = Lot::new(&client, &request.goal.policy);
        let call =
            |planner| self.0.accounts.call(client, self.0.calling.node.clone(), planner, Ask(request.clone(), lot));
        // A busy planner's goals are not passed on: the others would have to work out their geometry anew.
        self.0.calling.call_by([ranked(&request.goal, own), others], &self.0.for_plans, call).await
    }

    /// Queues clients' feedback for every planner. It is dropped if too much is waiting.
    pub fn feedback(&self, feedback: impl IntoIterator<Item = Report>) {
        let mut waiting = self.0.feedback.lock();
        let room = MOST_WAITING_FEEDBACK.saturating_sub(waiting.len());
        waiting.extend(feedback.into_iter().take(room));
    }

    /// Gives a surveyor's timings to every planner. Returns whether one of them has started since it was last given
    /// any, and so knows none of the earlier ones, and what its hub asks of it.
    pub async fn survey(&self, timings: Vec<Timing>) -> Option<(bool, crate::Briefing)> {
        let (starts, briefing) = self.0.call_hub(&Survey(timings)).await?;
        Some((self.0.starts.lock().replace(starts) != Some(starts), briefing))
    }
}

impl State {
    /// Calls this node's hub, or failing that another. All nodes take the same stand-ins, so that hubs stay few.
    async fn call_hub<C: Call>(&self, call: &C) -> Option<C::Reply> {
        let mut hubs = self.directory.view().roster.planners();
        let others = hubs.split_off(hubs.len().min(HUBS));
        let first = usize::from(self.calling.node.peer().key.0[0]).checked_rem(hubs.len())?;
        hubs.rotate_left(first);
        self.calling.call([hubs, others], &self.for_news, call).await
    }
}

/// This also calls each avoided planner with nothing to say, and so notices at once when it is back.
async fn pass_on_feedback(shared: Weak<State>) {
    let mut period = FEEDBACK_EVERY;
    loop {
        alibi_rpc::next_beat(std::mem::replace(&mut period, FEEDBACK_EVERY)).await;
        let Some(shared) = shared.upgrade() else { return };
        let feedback = std::mem::take(&mut *shared.feedback.lock());
        let planners = shared.directory.view().roster.planners();
        for planner in planners.into_iter().filter(|planner| shared.calling.is_avoided(planner)) {
            period = WHILE_ONE_IS_AVOIDED;
            let shared = shared.clone();
            tokio::spawn(async move { shared.calling.call_own(planner, &Tell(Vec::new())).await });
        }
        if !feedback.is_empty() {
            tokio::spawn(async move { shared.call_hub(&Tell(feedback)).await });
        }
    }
}

#[cfg(test)]
mod tests {
    use alibi_proof::{Disc, Point, Policy};

    use alibi_records::roster::{Member, Role};

    use super::*;

    #[test]
    fn an_instance_has_few_planners_and_a_bureau_loads_them_all_about_evenly() {
        let surveyed = Disc::new(Point::from_degrees(50.0, 8.0).unwrap(), 0);
        for (instances, planners) in [(1, 1), (4, 2), (1, 30), (10, 30), (7, 30), (40, 10)] {
            let mut roster = Roster::default();
            let mut enrol = |number, name: &str, role| {
                roster.insert(Member { key: PublicKey([number; 32]), name: name.into(), role })
            };
            (0..instances).for_each(|number| enrol(number, "paris", Role::Endpoint { surveyed, steady: true }));
            enrol(99, "rome", Role::Endpoint { surveyed, steady: true });
            (0..planners)
                .for_each(|number| enrol(100 + number, "", Role::Planner { address: ([127, 0, 0, 1], 1).into() }));
            let mut loads = vec![0.0; planners.into()];
            for instance in 0..instances {
                let [own, others] = own_and_others(&roster, &PublicKey([instance; 32]));
                assert!(own.len() <= FEWEST_OWN.max(planners.div_ceil(instances).into()));
                assert_eq!(own.len() + others.len(), loads.len());
                own.iter().for_each(|planner| loads[usize::from(planner.key.0[0] - 100)] += 1.0 / own.len() as f32);
            }
            let even = f32::from(instances) / f32::from(planners);
            assert!(loads.iter().all(|load| (0.8..1.2).contains(&(load / even))), "{loads:?}");
        }
    }

    #[test]
    fn goals_split_evenly_and_only_a_dead_planners_goals_move() {
        let planner = |number| Peer { key: PublicKey([number; 32]), address: ([127, 0, 0, 1], 1).into() };
        let four: Vec<Peer> = (0..4).map(planner).collect();
        let mut shares = [0; 4];
        for number in 0..4000 {
            let town = Point::from_degrees(50.0, f64::from(number) / 100.0).ok();
            let goal = Goal { town: town.into(), endpoint: PublicKey([9; 32]), policy: Policy::new([], false) };
            let (before, after) = (ranked(&goal, four.clone()), ranked(&goal, four[..3].to_vec()));
            shares[usize::from(before[0].key.0[0])] += 1;
            assert_eq!(after[0], before[usize::from(before[0] == four[3])]);
        }
        assert!(shares.iter().all(|share| (900..1100).contains(share)), "{shares:?}");
    }
}
