//! The cooperative's whole network, and its variants.

use rand::seq::SliceRandom;

use super::builder::{Builder, countries};
use super::clients::{Crowd, USUAL_CROWD};
use crate::{Action, Node, Which};

pub(super) const HOSTILE_SHARE: f64 = 0.1;
pub(super) const CHURN_PER_HOUR: f64 = 0.05;
/// Where hijacks lead and hostile relays hide.
pub(super) const LAIRS: &str = "RU CN US IR";
/// Of directed links. A round trip uses eight, so a hijack meets 3% of the circuits.
const HIJACKED_SHARE: f64 = 0.004;
/// A small world takes a larger share, so that a hijack meets about this many circuits.
const CIRCUITS_MET: f64 = 40.0;

pub(super) fn usual(builder: &mut Builder) {
    network(builder);
    builder.add_crowd(&USUAL_CROWD);
    hijacks(builder);
}

pub(super) fn meetable(builder: &mut Builder) {
    network(builder);
    builder.add_crowd(&Crowd { meetable: 1.0, load: 1.05, ..USUAL_CROWD });
    hijacks(builder);
}

pub(super) fn stretched(builder: &mut Builder) {
    usual(builder);
    builder.world.settings.network.stretch = [1.4, 2.6];
}

pub(super) fn without_landmarks(builder: &mut Builder) {
    usual(builder);
    builder.world.settings.infrastructure.landmarks = 0;
}

/// Halfway, both leaders and a twentieth of the relays die in the same instant. They come back later.
pub(super) fn hour(builder: &mut Builder) {
    usual(builder);
    let at_s = builder.duration_s() / 2.0;
    let back_s = at_s + (at_s / 2.0).min(60.0);
    let mut relays = builder.steady_relays();
    relays.shuffle(&mut builder.rng);
    relays.truncate(builder.world.relays.iter().filter(|relay| relay.starts_up).count().div_ceil(20));
    let leaders = [Node::Log(Which::Leader), Node::Directory(Which::Leader)];
    for node in leaders.into_iter().chain(relays.into_iter().map(Node::Relay)) {
        builder.at(at_s, Action::Kill(node));
        builder.at(back_s, Action::Start(node));
    }
}

pub(super) fn network(builder: &mut Builder) {
    builder.add_relays();
    builder.make_hostile(HOSTILE_SHARE, countries(LAIRS));
    builder.churn(CHURN_PER_HOUR, 0);
}

/// One hijack every half minute, which lasts a quarter of one.
fn hijacks(builder: &mut Builder) {
    let share = (CIRCUITS_MET / 8.0 / builder.world.clients.len() as f64).clamp(HIJACKED_SHARE, 0.05);
    let targets = LAIRS.split(' ').flat_map(|code| countries(code).iter()).cycle();
    for (at_s, country) in builder.beats((builder.duration_s() / 4.0).min(10.0), 30.0).zip(targets) {
        builder.hijack(at_s, country, share, 15.0, None);
    }
}
