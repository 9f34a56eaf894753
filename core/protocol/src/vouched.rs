//! A planner's answer as it reaches the client: with the snapshot's word that its volunteers are volunteers.
//!
//! The client sends packets to the relays that it is told of. Unchecked, a planner or an endpoint could call one of
//! the cooperative's hosts a volunteer, and so learn her address.

use alibi_base::PublicKey;
use alibi_records::snapshot::{Entry, SignedHead, VerifiedHead};
use alibi_records::volunteers::{Inclusion, Volunteers};
use serde::{Deserialize, Serialize};

use crate::advice::{Answer, Forecast, Plan, Refusal};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vouched {
    /// With its endpoint, if the planner picked that.
    Plan(Option<PublicKey>, Plan, Inclusion),
    Scout(Vec<Entry>, Inclusion),
    Refused(Refusal),
    Forecast(Forecast),
    Later {
        after_ms: u16,
    },
}

impl Vouched {
    /// The planner may have another snapshot, so this leaves out what `listed` lacks, and takes its entries.
    pub fn new(answer: Answer, listed: &Volunteers) -> Self {
        match answer {
            Answer::Plan(plan) => Self::plan(None, plan, listed),
            Answer::PlanTo(endpoint, plan) => Self::plan(Some(endpoint), plan, listed),
            Answer::Scout(scouts) => {
                let scouts: Vec<_> = scouts.iter().filter_map(|scout| listed.get(&scout.key).cloned()).collect();
                let inclusion = listed.prove(&scouts);
                Self::Scout(scouts, inclusion)
            }
            Answer::Refused(refusal) => Self::Refused(refusal),
            Answer::Forecast(forecast) => Self::Forecast(forecast),
            Answer::Later { after_ms } => Self::Later { after_ms },
        }
    }

    fn plan(endpoint: Option<PublicKey>, mut plan: Plan, listed: &Volunteers) -> Self {
        let (planned, mut places) = (std::mem::take(&mut plan.relays), Vec::new());
        for relay in &planned {
            let kept = if relay.is_anchor() { Some(relay) } else { listed.get(&relay.key) };
            places.push(kept.map(|_| plan.relays.len() as u8));
            plan.relays.extend(kept.cloned());
        }
        plan.routes.retain_mut(|route| {
            let moved = |hop: &mut u8| places.get(usize::from(*hop))?.map(|place| *hop = place);
            route.hops.iter_mut().try_for_each(moved).is_some()
        });
        let inclusion = listed.prove(&plan.relays);
        Self::Plan(endpoint, plan, inclusion)
    }

    /// The answer, if a signed head bears it out. A plan's landmarks are checked later, against the lease.
    pub fn check(self, verify: impl FnOnce(&SignedHead) -> Option<VerifiedHead>) -> Option<Answer> {
        match self {
            Self::Plan(endpoint, plan, proof) => {
                proof.covers(&plan.relays, &verify(&proof.head)?).then_some(match endpoint {
                    Some(endpoint) => Answer::PlanTo(endpoint, plan),
                    None => Answer::Plan(plan),
                })
            }
            Self::Scout(mut scouts, proof) => {
                scouts.retain(|scout| !scout.is_anchor());
                let covered = proof.covers(&scouts, &verify(&proof.head)?);
                covered.then(|| Answer::Scout(scouts.iter().map(Entry::peer).collect()))
            }
            Self::Refused(refusal) => Some(Answer::Refused(refusal)),
            Self::Forecast(forecast) => Some(Answer::Forecast(forecast)),
            Self::Later { after_ms } => Some(Answer::Later { after_ms }),
        }
    }
}
