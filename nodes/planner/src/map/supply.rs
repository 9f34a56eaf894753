//! The volunteers that can take circuits, by place. It is kept up to date one relay at a time, so that no change costs a
//! pass over them all.

use alibi_base::PublicKey;
use foldhash::HashMap;

use super::{NEVER, Node, Ticks, Traffic};
use alibi_protocol::advice::RelayId;

/// The weight of a relay with ample room and a good name. Those of all that a directory may list fit in 32 bits.
const FULL_WEIGHT: f32 = 16_384.0;
/// However many relays an operator runs, they are drawn as if they were at most this share of all, or this many.
const OPERATOR_SHARE: f32 = 0.02;
const OPERATOR_RELAYS: f32 = 4.0;

#[derive(Debug, Default)]
pub(super) struct Supplies {
    by_traffic: [Supply; Traffic::ALL.len()],
    /// How many relays each runs.
    operators: HashMap<PublicKey, u32>,
    relays: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Supply {
    pub weights: Vec<u32>,
    /// Their sum.
    pub weight: u32,
    /// [`NEVER`] where there is none.
    pub least_delays: Vec<Ticks>,
    /// Each place's are in order.
    offers: Vec<Vec<Offer>>,
    crowded: u32,
}

/// A volunteer that can take a circuit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Offer {
    pub delay: Ticks,
    pub relay: RelayId,
    pub weight: u32,
}

/// What one node adds to a supply. The default is nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Counted {
    offer: Option<Offer>,
    crowded: bool,
}

impl Counted {
    pub fn weight(&self) -> u32 {
        self.offer.map_or(0, |offer| offer.weight)
    }
}

impl Supplies {
    pub fn under(&self, traffic: Traffic) -> &Supply {
        &self.by_traffic[traffic as usize]
    }

    pub fn operator_count(&self) -> usize {
        self.operators.len()
    }

    /// Takes in a node that has joined. An endpoint only makes room for its place.
    pub fn add(&mut self, node: &mut Node) {
        if node.entry.endpoint_name().is_some() {
            return self.count_as(Default::default(), node);
        }
        *self.operators.entry(node.entry.operator).or_default() += 1;
        self.relays += 1;
        self.recount(node);
    }

    /// Call this after any change to a node, and now and then for all, since its operator's other relays count.
    pub fn recount(&mut self, node: &mut Node) {
        if node.entry.endpoint_name().is_some() {
            return;
        }
        let most = (OPERATOR_SHARE * self.relays as f32).max(OPERATOR_RELAYS);
        let full_weight = FULL_WEIGHT * (most / self.operators[&node.entry.operator] as f32).min(1.0);
        let count = |traffic| {
            let weight = (full_weight * node.room(traffic) * node.trust(traffic)).ceil().max(1.0) as u32;
            let offer = Offer { delay: node.delay(traffic), relay: node.id(), weight };
            Counted {
                offer: (!node.entry.is_anchor() && node.is_available(traffic)).then_some(offer),
                crowded: node.is_crowded() || node.room(traffic) <= 0.0,
            }
        };
        self.count_as(Traffic::ALL.map(count), node);
    }

    /// Takes out a relay that has left.
    pub fn withdraw(&mut self, node: &mut Node) {
        self.count_as(Default::default(), node);
        self.relays -= 1;
        match self.operators.get_mut(&node.entry.operator) {
            Some(relays) if *relays > 1 => *relays -= 1,
            _ => drop(self.operators.remove(&node.entry.operator)),
        }
    }

    fn count_as(&mut self, counted: [Counted; Traffic::ALL.len()], node: &mut Node) {
        let before = std::mem::replace(&mut node.counted, counted);
        for (supply, (old, new)) in self.by_traffic.iter_mut().zip(before.into_iter().zip(counted)) {
            supply.replace(node.place, old, new);
        }
    }
}

impl Supply {
    /// Whether load is holding any relay back.
    pub fn some_crowded(&self) -> bool {
        self.crowded > 0
    }

    /// The quickest first.
    pub fn offers(&self, place: usize) -> &[Offer] {
        &self.offers[place]
    }

    fn replace(&mut self, place: usize, old: Counted, new: Counted) {
        if place >= self.weights.len() {
            self.weights.resize(place + 1, 0);
            self.least_delays.resize(place + 1, NEVER);
            self.offers.resize_with(place + 1, Vec::new);
        }
        self.crowded = self.crowded + u32::from(new.crowded) - u32::from(old.crowded);
        if old.offer == new.offer {
            return;
        }
        self.weight = self.weight - old.weight() + new.weight();
        let (offers, weight) = (&mut self.offers[place], &mut self.weights[place]);
        if let Some(offer) = old.offer {
            offers.remove(offers.partition_point(|other| *other < offer));
            *weight -= offer.weight;
        }
        if let Some(offer) = new.offer {
            offers.insert(offers.partition_point(|other| *other < offer), offer);
            *weight += offer.weight;
        }
        self.least_delays[place] = offers.first().map_or(NEVER, |offer| offer.delay);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::tests::{id, key, landmark, map_of, volunteer};
    use alibi_protocol::advice::{Heard, Timing};

    #[test]
    fn after_any_changes_the_supply_is_what_a_pass_over_all_relays_finds() {
        let random = &mut StdRng::seed_from_u64(0);
        let mut map = map_of(&[landmark(100, (50.1, 8.7)), landmark(101, (48.9, 2.4))]);
        for _ in 0..5_000 {
            let (number, surveyor) = (random.random_range(0..20), key(random.random_range(100..102)));
            let near = Heard::Near { rtt_us: random.random_range(0..20_000), load: random.random_range(0..12_000) };
            match random.random_range(0..8) {
                0 => map.list(&volunteer(number, (50.0, f64::from(random.random_range(0..4))))),
                1 => map.unlist(&key(number)),
                2 => drop(map.tick()),
                3 => map.surveyed(&surveyor, &[Timing { node: id(number), heard: Heard::Nothing }]),
                _ => map.surveyed(&surveyor, &[Timing { node: id(number), heard: near }]),
            }
            for (traffic, supply) in Traffic::ALL.map(|traffic| (traffic, map.supply(traffic))) {
                let held_back = |node: &Node| node.is_crowded() || node.room(traffic) <= 0.0;
                assert_eq!(supply.some_crowded(), map.nodes.values().any(held_back));
                for place in 0..map.places.all().len() {
                    let available = || {
                        let there =
                            map.nodes.values().filter(move |node| node.place == place && !node.entry.is_anchor());
                        there.filter(|node| node.is_available(traffic))
                    };
                    let least = available().map(|node| node.delay(traffic)).min().unwrap_or(NEVER);
                    assert_eq!((supply.offers(place).len(), supply.least_delays[place]), (available().count(), least));
                    assert_eq!(
                        supply.weights[place],
                        supply.offers(place).iter().map(|offer| offer.weight).sum::<u32>()
                    );
                }
            }
        }
    }
}
