//! Telling an outage from distances and times, since only those are a reason to waive.

use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_proof::Waiver;
use alibi_protocol::advice::{RelayId, Request};
use rand::Rng;

use super::forecast::Forecaster;
use super::score::LEAST_SLACK;
use super::whereabouts::Whereabouts;
use super::{Planning, REFUSAL_KEPT_S};
use crate::map::{Map, Node};

/// The network as it would be if every enrolled anchor were up.
pub(super) struct AllUp {
    /// When it was drawn, and who was down then.
    of: (u32, Vec<PublicKey>),
    map: Map,
    /// What one remembers of the geometry is tied to one map's sites.
    planning: Planning,
}

impl Planning {
    /// All that she would have to waive if the anchors that are down were up, if that is less than she must without them.
    /// A landmark that she shuns is down too, since she may be the first to notice.
    pub(super) fn waiver_but_for_outage(
        &self,
        map: &Map,
        request: &Request,
        her: Whereabouts,
        random: &mut impl Rng,
    ) -> Option<Waiver> {
        let down = Vec::from_iter(map.anchors_down().map(|entry| entry.key));
        let is_landmark = |id: &RelayId| map.node(*id).is_some_and(|node| node.entry.is_anchor());
        if down.is_empty() && !request.shunned.iter().any(is_landmark) {
            return None;
        }
        let AllUp { map, planning, .. } = &*self.all_up(map, &down);
        let mut needs = |shunned: Vec<RelayId>| {
            let request = &Request { shunned, ..request.clone() };
            let forecaster = Forecaster::new(planning, map, request, her);
            let is_hers = |it: &&Node| request.any_bureau || it.entry.key == request.goal.endpoint;
            let is_up = |it: &&Node| it.entry.is_steady() && !request.shunned.contains(&it.id());
            let bureaus = Vec::from_iter(map.endpoints().filter(is_hers).filter(is_up));
            match forecaster.has_circuit(&bureaus, LEAST_SLACK, random) {
                true => Some(request.waived.clone()),
                false => forecaster.waiver(&bureaus, random),
            }
        };
        let with = needs(Vec::from_iter(request.shunned.iter().copied().filter(|id| map.node(*id).is_none())))?;
        let without = needs(request.shunned.iter().copied().chain(down.iter().map(RelayId::from)).collect());
        without.is_none_or(|without| with.parts() < without.parts()).then_some(with)
    }

    /// Drawing it takes a pass over all relays, so one serves for a while.
    fn all_up(&self, map: &Map, down: &[PublicKey]) -> Arc<AllUp> {
        let (of, mut kept) = ((map.now_s() / REFUSAL_KEPT_S, down.to_vec()), self.all_up.lock());
        kept.take_if(|kept| kept.of != of);
        let draw = || {
            let mut sketch = map.sketch();
            map.anchors_down().for_each(|entry| sketch.list(entry));
            Arc::new(AllUp { of, map: sketch, planning: Planning::new(self.settings) })
        };
        kept.get_or_insert_with(draw).clone()
    }
}
