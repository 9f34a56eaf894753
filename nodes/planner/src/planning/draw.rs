//! Drawing a circuit at random from all those that fit a budget.

use rand::Rng;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;

use super::field::Lane;
use super::scene::Forecast;
use crate::map::{Node, TICK_US};

/// Relays looked at for each hop. One of them is then chosen by weight.
const PROPOSALS: usize = 8;
/// However loose the bound, a circuit takes at most twice as long as the fastest, or this much longer.
const WANDER_US: i32 = 50_000;

impl<'a> Lane<'_, 'a> {
    /// Draws a circuit with at least this much slack, by a given entry if there is one. `favour` scales a relay's
    /// chance. It fails now and then, when a draw leads nowhere.
    pub fn draw(
        &self,
        entry: Option<&'a Node>,
        slack: i32,
        favour: impl Fn(&Node) -> f32,
        random: &mut impl Rng,
    ) -> Option<Forecast<'a>> {
        let least = self.shape.least;
        let budget = self.shape.budget(slack).min(least + least.max(WANDER_US / TICK_US));
        let mut chosen = Vec::from_iter(entry);
        while chosen.len() < 3 {
            chosen.push(self.draw_next(&chosen, budget, &favour, random)?);
        }
        self.scene().forecast(chosen.try_into().ok()?).filter(|forecast| forecast.slack >= slack)
    }

    /// Every relay that fits is proposed equally often, wherever it is and whatever capacity it claims.
    fn draw_next(
        &self,
        chosen: &[&Node],
        budget: i32,
        favour: impl Fn(&Node) -> f32,
        random: &mut impl Rng,
    ) -> Option<&'a Node> {
        let setting = self.scene().setting;
        let (map, traffic) = (setting.map, setting.traffic);
        let places = self.next_places(chosen, budget);
        let mut proposals: Vec<(i32, &Node)> = match self.shape.landmark_at(chosen.len()) {
            Some(landmark) => vec![(places.first()?.0, landmark)],
            None => {
                let volunteers = |index: usize| &map.places.all()[places[index].1].volunteers;
                let by_size = WeightedIndex::new(places.iter().map(|&(_, place)| setting.supply.counts[place])).ok()?;
                let mut propose = || {
                    let index = by_size.sample(random);
                    let any = std::iter::repeat_with(|| map.node(*volunteers(index).choose(random)?));
                    Some((places[index].0, any.take(PROPOSALS).flatten().find(|node| node.is_available(traffic))?))
                };
                (0..PROPOSALS).filter_map(|_| propose()).collect()
            }
        };
        proposals.retain(|&(least, node)| self.admits(chosen, node, budget - least));
        let weight = |node: &Node| {
            let merit = node.room(traffic) * node.trust(traffic) * map.operator_weight(node) * favour(node);
            merit * self.prospects(chosen, node, budget)
        };
        let by_weight = WeightedIndex::new(proposals.iter().map(|(_, node)| weight(node))).ok()?;
        let (_, node) = proposals[by_weight.sample(random)];
        // Being the only relay that fits must not save a suspect, while a circuit with less slack could avoid it.
        (random.random::<f32>() >= node.suspicion && setting.allows(node)).then_some(node)
    }

    /// Roughly how many circuits go on by way of this relay. One that is already beside the endpoint can be followed only
    /// by its neighbours, who would otherwise get far more than their share.
    fn prospects(&self, chosen: &[&Node], next: &Node, budget: i32) -> f32 {
        let volunteers = (chosen.len() + 1..3).take_while(|&hop| self.shape.landmark_at(hop).is_none()).count();
        if volunteers == 0 {
            return 1.0;
        }
        (self.followers(&[chosen, &[next]].concat(), budget) as f32).powi(volunteers as i32)
    }
}
