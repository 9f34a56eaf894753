//! Hostile relays: the product's own relay with a hook that does what a world's `behaviours` say.
//!
//! Lying about place or capacity, adding delay, sneaking and twins need no hook: the relay's configuration and the
//! wire do those.

mod agenda;
mod bypass;
mod mischief;

use std::net::SocketAddr;
use std::path::PathBuf;

use alibi_base::Home;
use alibi_world::Behaviour;

use crate::stage::Stage;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long)]
    home: PathBuf,
    #[arg(long, num_args = 1..)]
    behaviours: Vec<Behaviour>,
    /// Of its circuits
    #[arg(long)]
    share: f64,
    #[arg(long)]
    seed: u64,
    /// The relays that it favours
    #[arg(long, num_args = 0..)]
    friends: Vec<SocketAddr>,
    /// The relays that will skip a middle with it, in the same order for all of them
    #[arg(long, num_args = 0..)]
    partners: Vec<SocketAddr>,
}

/// The options of `alibi lab hostile` for one of the world's relays.
pub(crate) fn arguments(stage: &Stage, index: usize) -> Vec<String> {
    let (world, relay) = (&stage.world, &stage.world.relays[index]);
    let address = |other: usize| stage.cast.member(stage.cast.relay(other)).peer().address.to_string();
    let does = |other: usize, behaviour| world.relays[other].behaviours.contains(&behaviour);
    let seed = world.settings.seed ^ (index as u64) << 32;
    let mut words = vec![format!("--share={}", relay.behaviour_share), format!("--seed={seed}"), "--behaviours".into()];
    words.extend(relay.behaviours.iter().map(Behaviour::to_string));
    if does(index, Behaviour::SelectiveDelay) {
        let hostile = world.hostile_relays();
        words.push("--friends".into());
        words.extend((0..hostile.len()).filter(|&other| hostile[other]).map(address));
    }
    if does(index, Behaviour::SkipLandmark) {
        words.push("--partners".into());
        words.extend((0..world.relays.len()).filter(|&other| does(other, Behaviour::SkipLandmark)).map(address));
    }
    words
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    alibi_relay::run_with(&Home::new(arguments.home.clone()), mischief::Mischief::new(arguments))
}
