//! The built-in worlds are what they say they are.

use std::collections::{BTreeMap, BTreeSet};

use alibi_atlas::countries_at;
use alibi_world::{Action, BUILT_IN, LastMile, Node, Options, Which, World, generate};

fn world(name: &str, scale: f64) -> World {
    generate(name, &Options { scale, ..Options::default() }).unwrap()
}

#[test]
fn every_world_reads_back_as_written_and_follows_from_its_seed() {
    let folder = tempfile::tempdir().unwrap();
    for recipe in BUILT_IN.iter().filter(|recipe| !recipe.needs_pings) {
        for (scale, short) in [(0.002, true), (0.02, false)] {
            let options = Options { scale, short, seed: 3, ..Options::default() };
            let made = generate(recipe.name, &options).unwrap();
            made.write(folder.path()).unwrap();
            assert!(World::read(folder.path()).unwrap() == made, "{} changed on disk", recipe.name);
            assert!(generate(recipe.name, &options).unwrap() == made, "{} is not repeatable", recipe.name);
            assert!(generate(recipe.name, &Options { seed: 4, ..options }).unwrap() != made);
        }
    }
}

#[test]
fn fenwater_has_its_stated_size_and_skew() {
    let world = generate("fenwater", &Options { duration_s: Some(3600.0), ..Options::default() }).unwrap();
    let hostile = world.hostile_relays();
    let relays: Vec<_> = world.relays.iter().filter(|relay| relay.starts_up && !relay.landmark).collect();
    assert_eq!((relays.len(), world.landmarks().count(), world.clients.len()), (6_000, 64, 30_000));
    assert!((590..=600).contains(&hostile.iter().filter(|hostile| **hostile).count()));
    let places: std::collections::HashSet<_> = relays.iter().map(|relay| relay.place).collect();
    let countries: BTreeSet<_> = places.iter().flat_map(|&place| countries_at(place).iter()).collect();
    assert!((85..=100).contains(&countries.len()), "{} countries", countries.len());
    let churned = |action: &Action| matches!(action, Action::Leave { .. } | Action::Move { .. });
    assert_eq!(world.events.iter().filter(|event| churned(&event.action)).count(), 300);

    let mut rates: Vec<_> = world.clients.iter().map(|client| client.per_minute).collect();
    rates.sort_by(f64::total_cmp);
    assert!((rates.iter().sum::<f64>() - 2e6).abs() < 100.0);
    assert!(rates[29_700..].iter().sum::<f64>() > 200_000.0, "the busiest hundredth sends over a tenth");
    let mut by_endpoint = BTreeMap::<usize, f64>::new();
    world
        .clients
        .iter()
        .for_each(|client| *by_endpoint.entry(client.endpoint.unwrap()).or_default() += client.per_minute / 2e6);
    assert!(by_endpoint.len() == 15 && (0.22..0.4).contains(&by_endpoint[&0]), "{by_endpoint:?}");
    assert!((7_200..7_800).contains(&world.clients.iter().filter(|client| client.policy.never_twice).count()));
}

#[test]
fn the_internet_has_its_stated_last_miles_counts_and_tiny_relays() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("hosts.csv"), "id,lat,lon\na,50,8\nb,40,-74\n").unwrap();
    std::fs::write(folder.path().join("rtt.csv"), "src,dst,min_ms\na,b,90\n").unwrap();
    let options = Options { scale: 0.3, pings: Some(folder.path().into()), ..Options::default() };
    let world = generate("fenwater-internet", &options).unwrap();
    world.write(folder.path()).unwrap();
    assert!(World::read(folder.path()).unwrap() == world);
    for (delay_ms, wanted) in [(1.0, 0.3), (3.0, 0.5), (10.0, 0.2)] {
        let count = world.clients.iter().filter(|client| client.last_mile.delay_ms == delay_ms).count();
        assert!((count as f64 / world.clients.len() as f64 - wanted).abs() < 0.02);
    }
    assert!(world.clients.iter().all(|client| client.max_unproved.is_some() == client.policy.never_twice));
    let tiny = world.relays.iter().filter(|relay| relay.capacity < 320).count();
    assert!((140..220).contains(&tiny), "{tiny} of 1,800");

    let policed = world.clients.iter().filter(|client| client.last_mile.policer_mbit.is_some()).count();
    assert!((200..340).contains(&policed), "{policed} of 9,000");
    let mut unlimited = world;
    for client in &mut unlimited.clients {
        let LastMile { delay_ms, jitter_ms, loss, mbit, .. } = client.last_mile;
        assert!((1.0..=500.0).contains(&mbit.unwrap()));
        client.last_mile = LastMile { delay_ms, jitter_ms, loss, ..LastMile::default() };
    }
    assert!(generate("fenwater-unthrottled", &options).unwrap() == unlimited);
}

#[test]
fn the_uneven_world_is_as_unequal_as_stated() {
    let World { clients, endpoints, .. } = world("fenwater-uneven", 1.0);
    assert_eq!((clients.len(), BTreeSet::from_iter(endpoints.iter().map(|it| &it.name)).len()), (30_000, 100));
    let sets = BTreeSet::from_iter(clients.iter().map(|client| client.policy.never.to_string()));
    assert!(sets.len() > 2_000, "{} region sets", sets.len());
    assert!((2_800..3_200).contains(&clients.iter().filter(|client| client.is_virtual).count()));

    let mut rates = Vec::from_iter(clients.iter().map(|client| client.per_minute));
    rates.sort_by(f64::total_cmp);
    assert!(rates.chunks(27_000).all(|half| (half.iter().sum::<f64>() - 1e6).abs() < 100.0));
    let mut loads = vec![0.0; endpoints.len()];
    clients.iter().for_each(|client| loads[client.endpoint.unwrap()] += client.per_minute);
    loads.sort_by(f64::total_cmp);
    assert!(loads[99] > 30.0 * loads[50], "{loads:?}");
}

#[test]
fn a_surge_asks_for_its_stated_share_of_the_story_relays() {
    for (name, wanted) in [("surge", 0.7), ("surge-3x", 3.0)] {
        let world = world(name, 0.1);
        let story: Vec<_> = world.clients.iter().filter(|client| client.story).collect();
        assert_eq!(story.len() * 10, world.clients.len());
        let near = world.relays.iter().filter(|relay| relay.place.distance_m(story[0].place) < 2.5e6);
        let mut capacities: Vec<_> = near.map(|relay| f64::from(relay.capacity)).collect();
        capacities.sort_by(f64::total_cmp);
        capacities.pop();
        let packets = story.iter().map(|client| client.per_minute).sum::<f64>() / 60.0 * 4.0 * 6.0;
        assert!((packets / capacities.iter().sum::<f64>() / wanted - 1.0).abs() < 0.01);
    }
}

#[test]
fn replica_faults_never_cost_two_disks_of_a_group_in_quick_succession() {
    let world =
        generate("replicas", &Options { scale: 0.002, duration_s: Some(3600.0), ..Options::default() }).unwrap();
    let disk_lost = |action: &Action| match *action {
        Action::Wipe(Node::Log(which)) | Action::Rollback(Node::Log(which)) | Action::Corrupt(Node::Log(which)) => {
            assert!(matches!(which, Which::Number(_)));
            true
        }
        _ => false,
    };
    let times: Vec<_> = world.events.iter().filter(|event| disk_lost(&event.action)).map(|event| event.at_s).collect();
    assert!(times.len() > 200 && times.windows(2).all(|pair| pair[1] - pair[0] > 2.99));
}

#[test]
fn a_wrong_name_or_scale_is_refused() {
    let error = |name, options| generate(name, &options).unwrap_err().to_string();
    assert!(error("fenwatre", Options::default()).contains("there are demo, fenwater"));
    assert!(error("fenwater", Options { scale: f64::NAN, ..Options::default() }).contains("must be from"));
    assert!(error("fenwater", Options { duration_s: Some(0.0), ..Options::default() }).contains("duration_s"));
    assert!(error("fenwater-pings", Options::default()).contains("folder of pings"));
}
