//! A world for each danger to the promises.

use super::builder::{Builder, countries};
use super::clients::{Crowd, USUAL_CROWD, USUAL_POLICIES};
use super::fenwater::{self, CHURN_PER_HOUR, HOSTILE_SHARE, LAIRS};
use crate::{Action, Behaviour, Network, Node, Which};

/// Few policies, so that most hijacks break somebody's, and mostly clients who can prove, so that much is sent.
const TARGETED: Crowd =
    Crowd { policies: &["RU", "CN", "IR", "US", "RU CN IR"], tail: 0.0, meetable: 0.75, ..USUAL_CROWD };
/// Of directed links, for each of the constant hijacks.
const HIJACKED_SHARE: f64 = 0.04;
/// About one round trip.
const FLICKER_S: f64 = 0.15;
/// Longer than a lease, by enough to see what is proved after it.
const DIRECTORY_OUTAGE_S: f64 = 38.0;

pub(super) fn hostile(builder: &mut Builder) {
    builder.add_relays();
    builder.make_hostile(0.5, countries(LAIRS));
    // Skipping the middle needs a friend at the other end, so every second hostile relay is ready to.
    let hostile = builder.world.hostile_relays();
    for (relay, _) in builder.world.relays.iter_mut().zip(hostile).filter(|(_, hostile)| *hostile).step_by(2) {
        if !relay.behaviours.contains(&Behaviour::SkipLandmark) {
            relay.behaviours.push(Behaviour::SkipLandmark);
        }
    }
    builder.shift_delays();
    targeted(builder, 0.3);
    builder.landmark_mishaps();
}

/// Every client needs a landmark, so nearly every round trip is timed in stages.
pub(super) fn stages(builder: &mut Builder) {
    builder.add_relays();
    builder.make_hostile(0.3, countries(LAIRS));
    builder.shift_delays();
    builder.add_crowd(&Crowd { meetable: 0.0, roundabout: true, ..TARGETED });
    builder.vary_patience();
    builder.vary_machines();
    // A round trip of several cells has pairs to tell apart.
    for client in builder.world.clients.iter_mut().step_by(3) {
        (client.request_bytes, client.reply_bytes) = (1_500, 1_500);
    }
    builder.constant_hijacks(countries(LAIRS), HIJACKED_SHARE, 0.6);
    builder.landmark_mishaps();
}

/// Routes change under cells that are on their way, or that a relay is holding, and a cell and its copy part ways.
pub(super) fn flicker(builder: &mut Builder) {
    use Behaviour::{Early, Replay, SelectiveDelay, SkipLandmark, Tamper};
    builder.add_relays();
    let tricks: [&[Behaviour]; 5] =
        [&[Replay], &[Replay, SelectiveDelay], &[Replay, SkipLandmark], &[Replay, Tamper], &[Early, SkipLandmark]];
    for (relay, tricks) in builder.world.relays.iter_mut().step_by(2).zip(tricks.into_iter().cycle()) {
        relay.behaviours = tricks.into();
    }
    builder.world.settings.network.loss = 0.001;
    builder.add_crowd(&TARGETED);
    builder.vary_machines();
    for (number, client) in builder.world.clients.iter_mut().enumerate() {
        let bytes = [400, 1_500, 3_000][number % 3];
        (client.max_unproved, client.request_bytes, client.reply_bytes) = (Some(1_000), bytes, bytes);
    }
    let (relays, lairs) = (0..builder.world.relays.len(), countries(LAIRS));
    let turns = Vec::from(lairs).into_iter().cycle().zip(relays.step_by(3).cycle());
    for (at_s, (country, relay)) in builder.beats(0.0, FLICKER_S).zip(turns) {
        builder.hijack(at_s, country, HIJACKED_SHARE, 2.0 * FLICKER_S, None);
        let (lair, home) = (builder.city_in(lairs), builder.world.relays[relay].place);
        builder.at(at_s, Action::Sneak { relay, to: lair });
        builder.at(at_s + FLICKER_S / 2.0, Action::Sneak { relay, to: home });
    }
}

/// Links at the speed limit leave a detour the most room to hide in.
pub(super) fn graze(builder: &mut Builder) {
    perfect_links(builder);
    fenwater::network(builder);
    targeted(builder, 0.9);
}

pub(super) fn perfect_links(builder: &mut Builder) {
    let network = &mut builder.world.settings.network;
    (network.stretch, network.hop_ms, network.jitter_ms) = ([1.0, 1.0], 0.0, 0.0);
}

pub(super) fn churn(builder: &mut Builder) {
    builder.add_relays();
    builder.make_hostile(HOSTILE_SHARE, countries(LAIRS));
    builder.churn(12.0 * CHURN_PER_HOUR, 4);
    targeted(builder, 0.3);
    let node = Node::Directory(Which::All);
    for at_s in builder.beats((builder.duration_s() - DIRECTORY_OUTAGE_S).clamp(0.0, 60.0) / 4.0, 120.0) {
        builder.at(at_s, Action::Cut { node, from: None, one_way: false });
        builder.at(at_s + DIRECTORY_OUTAGE_S, Action::Heal { node, from: None });
    }
}

/// Churn keeps the directory publishing, so that it has snapshots to lose.
pub(super) fn replicas(builder: &mut Builder) {
    builder.add_relays();
    builder.churn(CHURN_PER_HOUR, (builder.duration_s() / 3.0) as usize);
    builder.add_crowd(&TARGETED);
    builder.replica_faults(Node::Log);
    builder.replica_faults(Node::Directory);
}

pub(super) fn leader_loss(builder: &mut Builder) {
    builder.add_relays();
    builder.add_crowd(&TARGETED);
    let (at_s, leader) = (builder.duration_s() / 4.0, Node::Log(Which::Leader));
    builder.at(at_s, Action::Kill(leader));
    builder.at(3.0 * at_s, Action::Start(leader));
}

/// Also moves a landmark and an endpoint without surveying them again.
pub(super) fn clients(builder: &mut Builder) {
    builder.add_relays();
    builder.churn(CHURN_PER_HOUR, (builder.duration_s() / 3.0) as usize);
    targeted(builder, 0.3);
    builder.client_mishaps(0.12);
    builder.service_mishaps();
    let landmark = Node::Relay(builder.world.relays.len());
    builder.add_landmarks();
    let place = builder.world.endpoints[0].place;
    let endpoint = Node::Endpoint(builder.world.endpoints.len() - 2);
    for node in [landmark, endpoint] {
        let (at_s, to) = (builder.duration_s() * 0.7, builder.near(place, 2_500.0..3_000.0));
        builder.at(at_s, Action::Displace { node, to, ms: 0.0 });
    }
}

/// More than the promises cover: every directory replica and every witness goes back to an old disk, and the endpoints
/// forget what they knew. The log must close the directory, and until then clients must refuse its older snapshots.
pub(super) fn rewind(builder: &mut Builder) {
    builder.add_relays();
    let (duration_s, directory) = (builder.duration_s(), Node::Directory(Which::All));
    builder.add_crowd(&TARGETED);
    builder.at(0.0, Action::Backup(Node::Witnesses));
    builder.at(0.0, Action::Backup(directory));
    // Each restart brings a new circuit key, and so a new snapshot.
    for at_s in builder.beats(0.5, 1.5).take_while(|at_s| *at_s < duration_s / 3.0) {
        builder.at(at_s, Action::Wipe(Node::Relay(0)));
    }
    for action in [Action::Kill(directory), Action::Rollback(Node::Witnesses), Action::Rollback(directory)] {
        builder.at(duration_s / 2.0, action);
    }
    // The log's replicas then know only the snapshots that they have stored.
    for action in [Action::Kill(Node::Log(Which::All)), Action::Start(Node::Log(Which::All))] {
        builder.at(duration_s * 0.9, action);
    }
    for endpoint in 0..builder.world.endpoints.len() {
        builder.at(duration_s / 2.0, Action::Wipe(Node::Endpoint(endpoint)));
    }
}

pub(super) fn seeded(builder: &mut Builder) {
    builder.world.settings.network = Network {
        udp_blocked: 0.0,
        stretch: builder.one_of(&[[1.0, 1.0], [1.0, 1.05], [1.0, 1.15], [1.0, 1.15], [1.1, 1.5]]),
        hop_ms: builder.one_of(&[0.0, 0.1, 0.3]),
        jitter_ms: builder.one_of(&[0.0, 0.2, 0.5]),
        loss: builder.one_of(&[0.0, 0.0, 0.0005, 0.005]),
        pings: builder.world.settings.network.pings.take(),
        assumed: Vec::new(),
    };
    builder.world.settings.infrastructure.replicas = builder.one_of(&[3, 3, 5]);
    let first = builder.between(0.0..USUAL_POLICIES.len() as f64 - 4.0) as usize;
    let policies = &USUAL_POLICIES[first..first + 4];
    let lairs = policies.iter().flat_map(|codes| countries(codes).iter().take(1)).collect();

    builder.add_relays();
    let (hostile, churn) = (builder.between(0.05..0.5), builder.one_of(&[1.0, 12.0, 60.0]));
    builder.make_hostile(hostile, lairs);
    builder.churn(churn * CHURN_PER_HOUR, 2);
    builder.add_crowd(&Crowd { policies, ..TARGETED });
    builder.vary_patience();
    builder.vary_machines();
    let (share, grazes) = (HIJACKED_SHARE * builder.between(0.5..2.0), builder.between(0.0..1.0));
    builder.constant_hijacks(lairs, share, grazes);
    let troubles: [fn(&mut Builder); 5] = [
        |builder| builder.replica_faults(Node::Log),
        |builder| builder.replica_faults(Node::Directory),
        |builder| builder.relay_mishaps(0.05),
        |builder| builder.client_mishaps(0.05),
        Builder::service_mishaps,
    ];
    for trouble in troubles {
        if builder.chance(0.6) {
            trouble(builder);
        }
    }
    if builder.chance(0.6) {
        builder.shift_delays();
        builder.landmark_mishaps();
    }
}

fn targeted(builder: &mut Builder, grazes: f64) {
    builder.add_crowd(&TARGETED);
    builder.vary_patience();
    builder.vary_machines();
    builder.constant_hijacks(countries(LAIRS), HIJACKED_SHARE, grazes);
}
