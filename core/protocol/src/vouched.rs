//! A planner's answer as it reaches the client: with the snapshot's word that its volunteers are volunteers.
//!
//! The client sends packets to the relays that it is told of. Unchecked, a planner or an endpoint could call one of
//! the cooperative's hosts a volunteer, and so learn her address.

use alibi_records::snapshot::{Entry, SignedHead, VerifiedHead};
use alibi_records::volunteers::{Inclusion, Volunteers};
use serde::{Deserialize, Serialize};

use crate::advice::{Answer, Forecast, Plan, Refusal};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vouched {
    Plan(Plan, Inclusion),
    Scout(Vec<Entry>, Inclusion),
    Refused(Refusal),
    Forecast(Forecast),
    Rather(Vec<String>),
    Later { after_ms: u16 },
}

impl Vouched {
    /// The planner may have another snapshot, so this leaves out what `listed` lacks, and takes its entries.
    pub fn new(answer: Answer, listed: &Volunteers) -> Self {
        match answer {
            Answer::Plan(mut plan) => {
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
                Self::Plan(plan, inclusion)
            }
            Answer::Scout(scouts) => {
                let scouts: Vec<_> = scouts.iter().filter_map(|scout| listed.get(&scout.key).cloned()).collect();
                let inclusion = listed.prove(&scouts);
                Self::Scout(scouts, inclusion)
            }
            Answer::Refused(refusal) => Self::Refused(refusal),
            Answer::Forecast(forecast) => Self::Forecast(forecast),
            Answer::Rather(bureaus) => Self::Rather(bureaus),
            Answer::Later { after_ms } => Self::Later { after_ms },
        }
    }

    /// The answer, if a signed head bears it out. A plan's landmarks are checked later, against the lease.
    pub fn check(self, verify: impl FnOnce(&SignedHead) -> Option<VerifiedHead>) -> Option<Answer> {
        match self {
            Self::Plan(plan, proof) => proof.covers(&plan.relays, &verify(&proof.head)?).then_some(Answer::Plan(plan)),
            Self::Scout(mut scouts, proof) => {
                scouts.retain(|scout| !scout.is_anchor());
                let covered = proof.covers(&scouts, &verify(&proof.head)?);
                covered.then(|| Answer::Scout(scouts.iter().map(Entry::peer).collect()))
            }
            Self::Refused(refusal) => Some(Answer::Refused(refusal)),
            Self::Forecast(forecast) => Some(Answer::Forecast(forecast)),
            Self::Rather(bureaus) => Some(Answer::Rather(bureaus)),
            Self::Later { after_ms } => Some(Answer::Later { after_ms }),
        }
    }
}
