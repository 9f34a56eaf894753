//! The witnesses, in two models. [`quorums`] shows that a set of them acts as one register although one goes back, and
//! [`group`] shows what a group makes of such a register, whichever of its own disks go back.

mod group;
mod quorums;

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model};

trait Searched:
    Model<State: Hash + Debug + Clone + PartialEq + Send + Sync, Action: Debug + Clone + PartialEq> + Send + Sync + 'static
{
    fn search(self) -> CheckerBuilder<Self> {
        self.checker().threads(std::thread::available_parallelism().unwrap().get().min(4))
    }

    fn assert_holds(self) {
        let checker = self.search().spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }

    fn assert_breaks(self, property: &'static str) {
        let checker = self.search().finish_when(HasDiscoveries::AnyOf(BTreeSet::from([property]))).spawn_bfs().join();
        println!("{:?}", checker.assert_any_discovery(property).into_actions());
    }
}

/// Every subset of a set of bits, the empty one too.
fn subsets(of: u8) -> impl Iterator<Item = u8> {
    (0..=of).filter(move |subset| subset & !of == 0)
}

fn bits(set: u8) -> impl Iterator<Item = usize> + Clone {
    (0..8).filter(move |at| set >> at & 1 == 1)
}
