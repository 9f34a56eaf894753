//! The circuits that a leader knows, and working out the limits of new ones.
//!
//! Countries take microseconds. A policy's own areas and alliances can take far longer, so those have a lane of their own.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Hash, PublicKey, Shares};
use alibi_net::clock;
use alibi_records::receipts::{Circuit, Circuits, Context, NotSaved};
use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::calls::Submit;

/// What a circuit's geometry may cost before it counts against its client's share.
const ORDINARY_COST: Duration = Duration::from_millis(1);
/// How long other runs wait for a costly circuit that came in the same call.
const SHARED_WAIT: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Geometry {
    circuits: Circuits,
    shares: Shares,
    /// The clients who are in the lane, or wait for it.
    in_lane: Mutex<HashSet<PublicKey>>,
    lane: tokio::sync::Mutex<()>,
}

impl Geometry {
    pub fn enter_period(&self, period: u32) {
        self.circuits.enter_period(period);
    }

    pub fn known(&self, context: &Hash) -> Option<Arc<Circuit>> {
        self.circuits.get(context)
    }

    /// Takes a call's costly circuits through the lane. It may return sooner, and they are then there for a retry.
    pub async fn work_ahead(self: &Arc<Self>, call: &Submit) {
        let costly = call.contexts.iter().filter(|it| is_costly(it)).map(|it| (it.hash(), it.clone()));
        let (hashes, mut new): (Vec<_>, Vec<_>) = costly.filter(|(hash, _)| self.known(hash).is_none()).unzip();
        if new.is_empty() {
            return;
        }
        let mut clients = HashSet::from_iter(new.iter().map(|context| context.session.client));
        clients.retain(|client| self.in_lane.lock().insert(*client));
        new.retain(|context| clients.contains(&context.session.client));
        if new.is_empty() {
            return;
        }
        let this = self.clone();
        let work = tokio::spawn(async move {
            let (_turn, it) = (this.lane.lock().await, this.clone());
            drop(spawn_blocking(move || new.iter().for_each(|context| drop(it.within_share(context)))).await);
            this.in_lane.lock().retain(|client| !clients.contains(client));
        });
        if call.runs.iter().all(|run| hashes.contains(&run.context)) {
            drop(work.await);
        } else {
            drop(timeout(SHARED_WAIT, work).await);
        }
    }

    /// For a context of a call that has been [worked ahead](Self::work_ahead).
    pub fn circuit(&self, context: &Context) -> Result<Arc<Circuit>, NotSaved> {
        if is_costly(context) && self.in_lane.lock().contains(&context.session.client) {
            return self.known(&context.hash()).ok_or(NotSaved::Lagging);
        }
        self.within_share(context)
    }

    /// A client who has had her share keeps her runs, and sends them again.
    fn within_share(&self, context: &Context) -> Result<Arc<Circuit>, NotSaved> {
        let client = context.session.client;
        if self.shares.is_spent(&client, clock::now()) {
            return self.known(&context.hash()).ok_or(NotSaved::Busy);
        }
        let (circuit, cost) = clock::cost_of(|| self.circuits.add(context));
        self.shares.charge(client, clock::now(), cost.saturating_sub(ORDINARY_COST));
        circuit
    }
}

fn is_costly(context: &Context) -> bool {
    !context.policy.areas.is_empty() || !context.policy.alliances.is_empty()
}

#[cfg(test)]
mod tests {
    use alibi_base::Identity;
    use alibi_proof::Disc;
    use alibi_records::receipts::Run;

    use super::*;
    use crate::machine::tests::context;

    #[test]
    fn a_client_past_her_share_waits_only_with_new_circuits_and_holds_up_nobody() {
        let geometry = Geometry::default();
        let add = |context| geometry.circuit(&context).map(drop);
        assert_eq!(add(context(1, 1)), Ok(()));
        geometry.shares.charge(context(1, 1).session.client, clock::now(), 20 * Shares::BURST);
        assert_eq!([context(1, 1), context(1, 2), context(2, 2)].map(add), [Ok(()), Err(NotSaved::Busy), Ok(())]);
    }

    #[tokio::test]
    async fn a_costly_circuit_holds_up_no_other_run_of_its_call_and_is_there_for_the_retry() {
        let (geometry, cheap, mut costly) = (Arc::<Geometry>::default(), context(1, 1), context(2, 2));
        costly.policy.areas.push(Disc::new("10,10".parse().unwrap(), 1000));
        let contexts = [&cheap, &costly].map(|context| Arc::new(context.clone())).into();
        let runs = [&cheap, &costly].map(|context| Run::open(&Identity::from_seed([1; 32]), context.hash(), 0)).into();
        let taken = geometry.lane.lock().await;
        geometry.work_ahead(&Submit { contexts, credentials: Vec::new(), runs }).await;
        assert_eq!([&cheap, &costly].map(|it| geometry.circuit(it).map(drop)), [Ok(()), Err(NotSaved::Lagging)]);
        drop(taken);
        while !geometry.in_lane.lock().is_empty() {
            tokio::task::yield_now().await;
        }
        assert!(geometry.known(&costly.hash()).is_some());
    }
}
