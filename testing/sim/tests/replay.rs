//! A seed replays exactly.

use std::fs;

use alibi_world::{Options, World};

fn world(name: &str, seed: u64) -> World {
    let options = Options { scale: 0.02, seed, short: true, ..Options::default() };
    alibi_world::generate(name, &options).unwrap()
}

/// The history and the receipts, byte for byte.
fn output(world: &World) -> [String; 2] {
    let folder = tempfile::tempdir().unwrap();
    alibi_sim::simulate(world, Some((folder.path(), 1.0))).unwrap();
    ["history.jsonl", "receipts.jsonl"].map(|name| fs::read_to_string(folder.path().join(name)).unwrap())
}

/// If this fails, some core reads a clock, draws from a generator of its own, or follows a hash table's order.
#[test]
fn a_seed_replays_exactly_and_another_does_not() {
    let mut world = world("fenwater", 3);
    let (first, second) = (output(&world), output(&world));
    assert!(first[0].matches(r#""outcome":"proved""#).count() > 100);
    for (first, second) in first.iter().zip(&second) {
        assert_eq!(first.lines().zip(second.lines()).find(|(first, second)| first != second), None);
        assert_eq!(first.len(), second.len());
    }
    world.settings.seed += 1;
    assert!(output(&world)[0] != first[0]);
}
