//! The cooperative's whole network, and its variants.

use std::ops::Range;

use rand::seq::SliceRandom;

use super::builder::{Builder, Urn, countries};
use super::clients::{Crowd, USUAL_CROWD};
use crate::{Action, LastMile, Node, Which};

pub(super) const HOSTILE_SHARE: f64 = 0.1;
pub(super) const CHURN_PER_HOUR: f64 = 0.05;
/// Where hijacks lead and hostile relays hide.
pub(super) const LAIRS: &str = "RU CN US IR";
/// Of directed links. A round trip uses eight, so a hijack meets 3% of the circuits.
const HIJACKED_SHARE: f64 = 0.004;
/// A small world takes a larger share, so that a hijack meets about this many circuits.
const CIRCUITS_MET: f64 = 40.0;

/// Wired, Wi-Fi and mobile, each with its share of the clients. The mix is an assumption.
const LAST_MILES: [(LastMile, f64); 3] = [
    (LastMile { delay_ms: 1.0, jitter_ms: 0.0, loss: 0.0, ..LastMile::PERFECT }, 0.3),
    (LastMile { delay_ms: 3.0, jitter_ms: 1.0, loss: 0.002, ..LastMile::PERFECT }, 0.5),
    (LastMile { delay_ms: 10.0, jitter_ms: 3.0, loss: 0.005, ..LastMile::PERFECT }, 0.2),
];
/// The limits of the same three kinds, which are an assumption too.
const LIMITS: [Limits; 3] = [
    Limits { mbit: 10.0..500.0, buffer_ms: 20.0..200.0, policed: 0.0, stalls_per_s: 0.0 },
    Limits { mbit: 3.0..100.0, buffer_ms: 50.0..500.0, policed: 0.02, stalls_per_s: 0.1 },
    Limits { mbit: 1.0..40.0, buffer_ms: 200.0..1_000.0, policed: 0.1, stalls_per_s: 0.5 },
];
const POLICER_MBIT: Range<f64> = 0.5..5.0;
const INTERNET_LOSS: f64 = 0.000_2;

struct Limits {
    mbit: Range<f64>,
    buffer_ms: Range<f64>,
    /// The share that have a policer.
    policed: f64,
    stalls_per_s: f64,
}

pub(super) fn usual(builder: &mut Builder) {
    network(builder);
    builder.add_crowd(&USUAL_CROWD);
    hijacks(builder);
}

/// The same clients and events as in [`unthrottled`], with limits on each last mile.
pub(super) fn internet(builder: &mut Builder) {
    unthrottled(builder);
    // Even on a logarithmic scale, and rounded to a tenth.
    let draw = |builder: &mut Builder, range: &Range<f64>| {
        (builder.between(range.start.ln()..range.end.ln()).exp() * 10.0).round() / 10.0
    };
    for index in 0..builder.world.clients.len() {
        let mile = builder.world.clients[index].last_mile;
        let limits = &LIMITS[LAST_MILES.iter().position(|(kind, _)| *kind == mile).expect("it was drawn from them")];
        builder.world.clients[index].last_mile = LastMile {
            mbit: Some(draw(builder, &limits.mbit)),
            buffer_ms: draw(builder, &limits.buffer_ms),
            policer_mbit: builder.chance(limits.policed).then(|| draw(builder, &POLICER_MBIT)),
            stalls_per_s: limits.stalls_per_s,
            ..mile
        };
    }
}

/// Its links come from the pings.
pub(super) fn unthrottled(builder: &mut Builder) {
    builder.world.settings.network.loss = INTERNET_LOSS;
    builder.add_relays_with(Builder::tor_like_capacity);
    unsettle_relays(builder);
    builder.add_crowd(&USUAL_CROWD);
    let last_miles = Urn::new(LAST_MILES);
    for index in 0..builder.world.clients.len() {
        let last_mile = *last_miles.draw(builder);
        let client = &mut builder.world.clients[index];
        client.last_mile = last_mile;
        client.max_unproved = client.max_unproved.filter(|_| client.policy.never_twice);
    }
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
    let mut relays = builder.reliable_relays();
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
    unsettle_relays(builder);
}

pub(super) fn unsettle_relays(builder: &mut Builder) {
    builder.make_hostile(HOSTILE_SHARE, countries(LAIRS));
    builder.churn(CHURN_PER_HOUR, 0);
}

/// One hijack every half minute, which lasts a quarter of one.
pub(super) fn hijacks(builder: &mut Builder) {
    let share = (CIRCUITS_MET / 8.0 / builder.world.clients.len() as f64).clamp(HIJACKED_SHARE, 0.05);
    let targets = LAIRS.split(' ').flat_map(|code| countries(code).iter()).cycle();
    for (at_s, country) in builder.beats((builder.duration_s() / 4.0).min(10.0), 30.0).zip(targets) {
        builder.hijack(at_s, country, share, 15.0, None);
    }
}
