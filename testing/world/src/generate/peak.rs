//! The whole network at its busiest hour, and each thing that could then tip it into a storm.
//!
//! With one seed they all have the same relays and clients. What happens to them begins a quarter of the way in.

use std::collections::BTreeMap;

use alibi_atlas::countries_at;
use rand::seq::SliceRandom;

use super::builder::Builder;
use super::clients::Crowd;
use super::{setbacks, uneven};
use crate::landmarks::DATA_CENTRES;
use crate::{Action, Node, Which};

/// At full scale this makes about 3,000 region sets.
const CROWD: Crowd = Crowd { particular: 0.135, ..uneven::CROWD };
/// About what measured pings have, for a run without them.
const REAL_STRETCH: [f64; 2] = [1.4, 2.6];
const SITE_RADIUS_M: f64 = 30_000.0;
const OFFLINE_S: f64 = 3_600.0;

pub(super) fn calm(builder: &mut Builder) {
    uneven::with_crowd(builder, &CROWD);
}

/// Begins with a calm day, and returns when that is to end.
fn calm_until(builder: &mut Builder) -> f64 {
    calm(builder);
    (builder.duration_s() / 4.0).round()
}

pub(super) fn cold(builder: &mut Builder) {
    calm(builder);
    let world = &mut builder.world;
    (world.settings.warmup_s, world.settings.network.stretch) = (0.0, REAL_STRETCH);
    world.clients.iter_mut().for_each(|client| client.endpoint = None);
}

pub(super) fn echo(builder: &mut Builder) {
    calm(builder);
    builder.world.clients.iter_mut().enumerate().for_each(|(index, client)| client.is_virtual = index % 2 == 0);
}

pub(super) fn burst(builder: &mut Builder) {
    let at_s = calm_until(builder);
    builder.at(at_s, Action::Rate { client: None, factor: 4.0 });
    builder.at(2.0 * at_s, Action::Rate { client: None, factor: 1.0 });
}

pub(super) fn double(builder: &mut Builder) {
    let at_s = calm_until(builder);
    builder.at(at_s, Action::Rate { client: None, factor: 2.0 });
}

pub(super) fn site(builder: &mut Builder) {
    let at_s = calm_until(builder);
    builder.add_landmarks();
    let relays = builder.world.relays.iter().enumerate();
    let there = relays.filter(|(_, relay)| relay.starts_up && relay.place.distance_m(DATA_CENTRES[0]) < SITE_RADIUS_M);
    let own = [Node::Log, Node::Directory, Node::Planner].map(|role| role(Which::Number(0)));
    for node in Vec::from_iter(there.map(|(relay, _)| Node::Relay(relay)).chain(own)) {
        builder.at(at_s, Action::Kill(node));
    }
}

pub(super) fn deaths(builder: &mut Builder) {
    calm(builder);
    let turns = setbacks::doomed_relays(builder);
    setbacks::kill_in_turn(builder, &turns);
}

pub(super) fn exodus(builder: &mut Builder) {
    let (at_s, mut relays) = (calm_until(builder), builder.reliable_relays());
    relays.shuffle(&mut builder.rng);
    relays.truncate(builder.world.relays.len() / 5);
    relays.into_iter().for_each(|relay| builder.at(at_s, Action::Leave { relay }));
}

/// The country is the one with the most clients, and they are the story's. An event that is due before the warm-up
/// happens as that begins, so only a warm-up of an hour gives them the whole hour.
pub(super) fn comeback(builder: &mut Builder) {
    let (at_s, mut by_country) = (calm_until(builder), BTreeMap::<_, Vec<usize>>::new());
    for (index, client) in builder.world.clients.iter().enumerate() {
        countries_at(client.place).iter().for_each(|country| by_country.entry(country).or_default().push(index));
    }
    builder.world.settings.warmup_s *= 3.0;
    builder.world.settings.story_at_s = Some(at_s);
    for client in by_country.into_values().max_by_key(Vec::len).unwrap_or_default() {
        builder.world.clients[client].story = true;
        builder.at(at_s - OFFLINE_S, Action::Cut { node: Node::Client(client), from: None, one_way: false });
        builder.at(at_s, Action::Heal { node: Node::Client(client), from: None });
    }
}
