//! Open bugs of prunes and restores. Each test asks for what should hold, and is expected to fail.

use super::world::{World, blank};
use super::*;

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_pruned_run_that_is_handed_in_again_cannot_be_read() {
    let (mut world, context) = (World::new(), context(1, 0));
    let runs = [(context.clone(), run(&context, &mut StdRng::seed_from_u64(0)))];
    for day in [1, 3] {
        let log = world.log.get_mut();
        log.apply(append(log, Day(day), &runs)).unwrap();
        assert!(day == 1 || world.left().is_empty(), "a known issue");
        world.prune(3, 2);
        assert!(world.left().is_empty());
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_pruned_receipt_beside_a_held_one_leaves_the_disk() {
    let mut world = World::new();
    world.save(1, &[1, 2]);
    world.hold(story(1));
    world.prune(3, 2);
    assert_eq!(world.left(), [(1, 1)]);
    let shows_it = |bytes: &[u8]| bytes.windows(7).any(|it| it == b"story-2");
    assert!(!files(&world.log.borrow()).into_iter().any(|(bytes, _)| shows_it(&bytes)), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_the_loss_of_a_restore_without_the_archive_ends_once_that_is_read_back() {
    let mut world = World::new();
    world.save(1, &[1]);
    world.archive_all();
    world.restore_blind(&blank());
    world.save(2, &[2]);
    world.sees_stores.set(true);
    world.archive_all();
    world.tend();
    assert_eq!(world.left(), [(1, 1), (2, 2)]);
    assert!(world.failing().is_empty(), "a known issue");
}
