//! What readers and endpoints are given while the shard changes under them.

use alibi_records::witness::Epoch;

use super::world::{World, blank};
use super::*;
use crate::keeping::{Lead, resume};

#[test]
fn a_page_from_the_middle_of_a_segment_has_the_record_of_a_prune() {
    let mut world = World::new();
    world.save(1, &Vec::from_iter((0..100).map(|it| 1 + it % 2)));
    world.hold(story(1));
    world.prune(3, 2);
    let (mut view, size) = (world.view().unwrap().under(world.ledger.clone(), 0), world.log.borrow().tree().size);
    let second = Cursor { leaf: crate::TILE_LEAVES, contexts_from: 0 };
    assert_eq!([2, 1].map(|it| view.page(&story(it), size, second).unwrap().1.is_some()), [true, false]);
}

#[test]
fn a_restored_shard_gives_no_bookmark_until_it_has_resumed() {
    let mut world = World::new();
    world.save(1, &[1]);
    world.archive_all();
    world.begin_restore(&blank(), true);
    assert!(world.log.borrow().bookmark(Epoch::default()).is_none());
    resume(&world).unwrap();
    let bookmark = world.log.borrow().bookmark(Epoch::default()).unwrap();
    world.save(1, &[2]);
    assert!(world.log.borrow().lacking(&bookmark.head, bookmark.missing, true).is_empty());
}

#[test]
fn a_restore_grows_the_witnessed_tree_over_segments_that_were_pruned_after_its_copy() {
    for had in [0, 1, 63, 64, 70, 100] {
        let (mut world, clients) = (World::new(), Vec::from_iter((0..100).map(|it| 2 + it % 3)));
        world.save(1, &clients[..had]);
        let copy = world.copy();
        for (day, clients) in [(1, &clients[had..]), (2, &[1, 2]), (3, &clients), (5, &[3])] {
            world.save(day, clients);
            world.archive_all();
        }
        world.hold(story(1));
        world.prune(5, 4);
        let before = (world.log.borrow().own_head(), world.records());
        world.restore(&copy);
        assert!((world.log.borrow().own_head(), world.records()) == before, "the copy had {had}");
        assert!(world.failing().is_empty() && world.is_whole(&story(1)) && !world.is_whole(&story(2)));
    }
}

#[test]
fn no_segment_passes_for_pruned_by_a_prune_that_the_ledger_lacks() {
    let mut world = World::new();
    world.save(1, &[1]);
    world.archive_all();
    let ledger = world.ledger.clone();
    world.prune(3, 2);
    world.ledger = ledger;
    world.restore(&blank());
    assert_eq!(world.failing(), [0, 1, 2, 3]);
}

#[test]
fn a_restore_from_before_one_that_could_not_see_the_stores_adds_no_loss_to_that_ones() {
    let mut world = World::new();
    world.save(1, &[1]);
    world.archive_all();
    world.restore_blind(&blank());
    world.save(3, &[2]);
    world.sees_stores.set(true);
    world.archive_all();
    world.tend();
    world.save(5, &[3]);
    world.archive_all();
    world.tend();
    let before = (world.log.borrow().tree(), world.records());
    world.restore(&blank());
    assert!((world.log.borrow().tree(), world.records()) == before);
    assert_eq!(world.failing(), [1]);
}
