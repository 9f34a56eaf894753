//! The volunteers that can take circuits, by place. It is kept up to date one relay at a time, so that no change costs a
//! pass over them all.

use std::collections::BTreeMap;

use super::{NEVER, Node, Ticks, Traffic};

/// One for each kind of traffic.
#[derive(Debug, Default)]
pub(super) struct Supplies([Supply; Traffic::ALL.len()]);

#[derive(Debug, Default)]
pub(crate) struct Supply {
    pub counts: Vec<u32>,
    /// [`NEVER`] where there is none.
    pub least_delays: Vec<Ticks>,
    /// How many add each delay.
    delays: Vec<BTreeMap<Ticks, u32>>,
    crowded: u32,
}

/// What one node adds to a supply. The default is nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Offer {
    /// `None` if it is no volunteer, or can take no circuit.
    delay: Option<Ticks>,
    crowded: bool,
}

pub(super) type Offers = [Offer; Traffic::ALL.len()];

impl Supplies {
    pub fn under(&self, traffic: Traffic) -> &Supply {
        &self.0[traffic as usize]
    }

    /// Call this after any change to a node.
    pub fn recount(&mut self, node: &mut Node) {
        let offer = |traffic| Offer {
            delay: (!node.entry.is_anchor() && node.is_available(traffic)).then(|| node.delay(traffic)),
            crowded: node.is_crowded() || node.room(traffic) <= 0.0,
        };
        if node.entry.endpoint_name().is_none() {
            self.count_as(Traffic::ALL.map(offer), node);
        }
    }

    /// Takes out a relay that has left.
    pub fn withdraw(&mut self, node: &mut Node) {
        self.count_as(Offers::default(), node);
    }

    fn count_as(&mut self, offers: Offers, node: &mut Node) {
        let counted = std::mem::replace(&mut node.counted, offers);
        for (supply, (old, new)) in self.0.iter_mut().zip(counted.into_iter().zip(offers)) {
            supply.replace(node.place, old, new);
        }
    }
}

impl Supply {
    /// Whether load is holding any relay back.
    pub fn some_crowded(&self) -> bool {
        self.crowded > 0
    }

    fn replace(&mut self, place: usize, old: Offer, new: Offer) {
        if place >= self.counts.len() {
            self.counts.resize(place + 1, 0);
            self.least_delays.resize(place + 1, NEVER);
            self.delays.resize_with(place + 1, BTreeMap::new);
        }
        self.crowded = self.crowded + u32::from(new.crowded) - u32::from(old.crowded);
        if old.delay == new.delay {
            return;
        }
        let (delays, count) = (&mut self.delays[place], &mut self.counts[place]);
        if let Some(delay) = new.delay {
            *delays.entry(delay).or_default() += 1;
            *count += 1;
        }
        if let Some(delay) = old.delay {
            match delays.get_mut(&delay) {
                Some(alike) if *alike > 1 => *alike -= 1,
                _ => drop(delays.remove(&delay)),
            }
            *count -= 1;
        }
        self.least_delays[place] = delays.keys().next().copied().unwrap_or(NEVER);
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
                    let available = || map.volunteers(place).filter(|node| node.is_available(traffic));
                    let least = available().map(|node| node.delay(traffic)).min().unwrap_or(NEVER);
                    assert_eq!((supply.counts[place], supply.least_delays[place]), (available().count() as u32, least));
                }
            }
        }
    }
}
