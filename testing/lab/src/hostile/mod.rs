//! Hostile relays: the product's own relay with a hook that does what a world's `behaviours` say.
//!
//! Lying about place or capacity, adding delay, sneaking and twins need no hook: the relay's configuration and the
//! Earth do those.

mod agenda;
mod bypass;
mod mischief;

use std::net::SocketAddr;
use std::path::PathBuf;

use alibi_base::Home;
use alibi_world::Behaviour;

pub use self::mischief::Mischief;
use crate::stage::scenery::Scenery;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long)]
    home: PathBuf,
    #[command(flatten)]
    plot: Plot,
}

#[derive(clap::Args)]
pub struct Plot {
    #[arg(long)]
    behaviours: Vec<Behaviour>,
    /// Of its circuits
    #[arg(long)]
    share: f64,
    #[arg(long)]
    seed: u64,
    /// The relays that it favours
    #[arg(long)]
    friends: Vec<SocketAddr>,
    /// The relays that will skip a middle with it, in the same order for all of them
    #[arg(long)]
    partners: Vec<SocketAddr>,
}

impl Scenery {
    /// What one of the world's relays does, if it is hostile.
    pub fn mischief(&self, index: usize) -> Option<Mischief> {
        (!self.world.relays[index].behaviours.is_empty()).then(|| Mischief::new(self.plot(index)))
    }

    pub(crate) fn plot(&self, index: usize) -> Plot {
        let (world, relay) = (&self.world, &self.world.relays[index]);
        let address = |other: usize| self.cast.member(self.cast.relay(other)).peer().address;
        let does = |other: usize, behaviour| world.relays[other].behaviours.contains(&behaviour);
        let hostile = if does(index, Behaviour::SelectiveDelay) { world.hostile_relays() } else { Vec::new() };
        let skips = |other: &usize| does(index, Behaviour::SkipLandmark) && does(*other, Behaviour::SkipLandmark);
        Plot {
            behaviours: relay.behaviours.clone(),
            share: relay.behaviour_share,
            seed: world.settings.seed ^ (index as u64) << 32,
            friends: (0..hostile.len()).filter(|&other| hostile[other]).map(address).collect(),
            partners: (0..world.relays.len()).filter(skips).map(address).collect(),
        }
    }
}

impl Plot {
    /// As options of `alibi lab hostile`.
    pub(crate) fn words(&self) -> Vec<String> {
        let mut words = vec![format!("--share={}", self.share), format!("--seed={}", self.seed)];
        words.extend(self.behaviours.iter().map(|behaviour| format!("--behaviours={behaviour}")));
        words.extend(self.friends.iter().map(|friend| format!("--friends={friend}")));
        words.extend(self.partners.iter().map(|partner| format!("--partners={partner}")));
        words
    }
}

pub fn run(Arguments { home, plot }: Arguments) -> anyhow::Result<()> {
    alibi_relay::run_with(&Home::new(home), Mischief::new(plot))
}
