//! Worlds whose places are chosen by hand.

use super::builder::{Builder, city, countries};
use super::dangers::perfect_links;
use crate::{Action, Client, Hijack, Node, Place, Policy, Relay};

const CAPACITY: f64 = 20_000.0;

/// Each client is named for what it shows. The scale makes no difference.
pub(super) fn demo(builder: &mut Builder) {
    let settings = &mut builder.world.settings;
    (settings.warmup_s, settings.infrastructure.shards, settings.infrastructure.planners) = (4.0, 1, 1);
    let place = |name| city(name).place;
    for name in
        ["Paris", "Paris", "Paris", "Lyon", "Madrid", "Madrid", "Lisbon", "Sydney", "Sydney", "Toronto", "Toronto"]
    {
        builder.add_relay(place(name), CAPACITY);
    }
    let landmarks = [("lm-paris", "Paris"), ("lm-santiago", "Santiago"), ("lm-toronto", "Toronto")];
    builder.world.relays.extend(landmarks.map(|(name, at)| Relay::landmark(name.into(), place(at))));
    let bureau = builder.add_endpoint("Paris", place("Paris"));
    let clients = [
        ("never-once", "Madrid", "RU", false),
        ("never-twice", "Toronto", "", true),
        ("going-around", "Sydney", "CN", false),
        ("hijacked", "Lisbon", "RU", false),
        ("refused", "Helsinki", "RU DE", false),
        ("virtual", "Madrid", "CN", false),
    ];
    for (name, at, never, never_twice) in clients {
        let client = Client::new(name.into(), place(at), bureau, Policy { never: countries(never), never_twice });
        builder.world.clients.push(Client { per_minute: 240.0, is_virtual: name == "virtual", ..client });
    }
    let (country, from) = (city("Moscow").country, Some(Node::Client(3)));
    let for_s = builder.duration_s();
    builder.at(for_s / 2.0, Action::Hijack(Hijack { country, share: 1.0, for_s, within_km: None, from, to: None }));
}

/// A client's place, its bureau's, and the region sets that it avoids.
type Scene = (Place, Place, &'static [&'static str]);

const fn scene(client: [f64; 2], bureau: [f64; 2], policies: &'static [&'static str]) -> Scene {
    (Place::new(client[0], client[1]), Place::new(bureau[0], bureau[1]), policies)
}

const SCENES: [Scene; 12] = [
    // Across the antimeridian: Fiji to Samoa, and the Aleutians, which straddle it, to Anchorage.
    scene([-18.14, 178.44], [-13.83, -171.76], &["AU", "US", "FR", "KI"]),
    scene([51.88, -176.65], [61.22, -149.90], &["RU", "JP", "CA"]),
    // Over the North Pole, and from the South Pole itself.
    scene([78.22, 15.63], [71.29, -156.79], &["RU", "GB", "CN", "DK"]),
    scene([-90.0, 0.0], [-43.53, 172.64], &["CL", "ZA", "AU", "NO"]),
    // Antipodes, between which every direction is the shortest.
    scene([40.42, -3.70], [-40.42, 176.30], &["RU", "BR", "IS"]),
    // Enclaves and exclaves: Lesotho, San Marino and Kaliningrad.
    scene([-29.31, 27.48], [-29.87, 28.06], &["ZA", "AO", "CD"]),
    scene([43.94, 12.45], [48.86, 2.35], &["IT", "RU", "TR"]),
    scene([54.35, 18.65], [52.52, 13.40], &["RU", "IR", "ES"]),
    // Territories far from their sovereigns: French Guiana and Puerto Rico; Diego Garcia and Réunion.
    scene([-3.73, -38.53], [4.71, -74.07], &["FR", "US", "GB", "ES"]),
    scene([6.93, 79.86], [-1.29, 36.82], &["GB", "FR", "CN"]),
    // Beside disputed land, and on a border: Odesa and Narva.
    scene([46.48, 30.73], [44.43, 26.10], &["RU", "IR", "GB"]),
    scene([59.38, 28.19], [59.33, 18.07], &["RU", "TR", "IS"]),
];

/// Every scene has its own bureau, relays at both ends and a landmark halfway. The scale sets the clients' number.
pub(super) fn awkward(builder: &mut Builder) {
    perfect_links(builder);
    let relays_per_end = (100.0 * builder.scale).ceil() as usize + 1;
    let mut avoided = countries("");
    for (number, (home, bureau, policies)) in SCENES.into_iter().enumerate() {
        let endpoint = builder.add_endpoint(&format!("bureau-{number}"), bureau);
        for end in [home, bureau].repeat(relays_per_end) {
            let place = builder.near(end, 0.0..60.0);
            builder.add_relay(place, CAPACITY);
        }
        let never_once = policies.iter().map(|codes| Policy { never: countries(codes), never_twice: false });
        let choices: Vec<_> = never_once.chain([Policy { never: countries(""), never_twice: true }]).collect();
        for &policy in choices.iter().cycle().take(((2_500.0 * builder.scale) as usize).max(choices.len())) {
            builder.add_client(home, endpoint, policy);
            avoided = avoided.union(policy.never);
        }
    }
    builder.share_load(0, 1.0);
    builder.vary_patience();
    builder.vary_machines();
    builder.make_hostile(0.1, avoided);
    // Many countries share the time, so several hijacks run at once.
    for part in Vec::from(avoided).chunks(6) {
        builder.constant_hijacks(part.iter().copied().collect(), 0.015, 0.5);
    }
    for (number, (home, bureau, _)) in SCENES.into_iter().enumerate() {
        let way: Vec<_> = home.geodesic(bureau, home.distance_m(bureau) / 1.5).collect();
        builder.world.relays.push(Relay::landmark(format!("lm-{number}"), way[1].rounded()));
    }
}
