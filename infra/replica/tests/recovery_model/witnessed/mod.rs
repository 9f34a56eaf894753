//! The witnesses, in two models. [`quorums`] shows that a set of them acts as one register although one goes back, and
//! [`group`] shows what a group makes of such a register, whichever of its own disks go back.

mod group;
mod quorums;

use std::fmt::Debug;
use std::hash::Hash;
use std::mem::discriminant;

use itertools::Itertools;
use rand::prelude::*;
use stateright::{Checker, Expectation, Model};

const STEPS_A_WALK: usize = 40;
const MOST_WALKS: u64 = 1_000_000;

trait Searched:
    Model<State: Hash + Debug + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq> + Send + Sync + 'static
{
    fn assert_holds(self) {
        let threads = std::thread::available_parallelism().unwrap().get().min(4);
        let checker = self.checker().threads(threads).spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }

    /// Walks at random from fixed seeds, for bounds that are too wide to search whole. Returns the first walk that
    /// breaks one of the wanted properties. Each kind of step is as likely as any other, however many forms it has.
    fn walk(&self, walks: u64, wanted: impl Fn(&str) -> bool) -> Option<(&'static str, Vec<Self::Action>)> {
        let mut properties = self.properties();
        properties.retain(|it| it.expectation == Expectation::Always && wanted(it.name));
        for seed in 0..walks {
            let (mut rng, mut state, mut path) =
                (StdRng::seed_from_u64(seed), self.init_states().remove(0), Vec::new());
            for _ in 0..STEPS_A_WALK {
                let mut steps = Vec::new();
                self.actions(&state, &mut steps);
                let mut kinds = Vec::from_iter(steps.iter().map(discriminant).unique());
                kinds.shuffle(&mut rng);
                steps.shuffle(&mut rng);
                let in_turn =
                    kinds.iter().flat_map(|kind| steps.iter().filter(move |step| discriminant(*step) == *kind));
                let mut moves = in_turn.filter_map(|step| Some((step, self.next_state(&state, step.clone())?)));
                let Some((step, next)) = moves.find(|(_, next)| *next != state) else { break };
                path.push(step.clone());
                state = next;
                if let Some(broken) = properties.iter().find(|it| !(it.condition)(self, &state)) {
                    return Some((broken.name, path));
                }
            }
        }
        None
    }

    fn assert_walks_hold(self, walks: u64) {
        assert_eq!(self.walk(walks, |_| true), None);
    }

    fn assert_breaks(self, property: &'static str) {
        println!("{:?}", self.walk(MOST_WALKS, |name| name == property).expect("no walk breaks it").1);
    }
}

/// Every subset of a set of bits, the empty one too.
fn subsets(of: u8) -> impl Iterator<Item = u8> {
    (0..=of).filter(move |subset| subset & !of == 0)
}

fn bits(set: u8) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |at| set >> at & 1 == 1)
}
