//! What can be read after prunes, restores and salvage. Client N has the story N % 5, and one session.

use std::fs;

use super::world::{World, blank};
use super::*;
use crate::keeping::{Lead, resume};
use crate::store::items;

/// Each of these days has one archived segment, with a receipt of each client.
fn archived(world: &mut World, days: &[(u16, &[u8])]) {
    for (day, clients) in days {
        world.save(*day, clients);
        world.archive_all();
    }
}

#[test]
fn a_prune_hides_each_receipt_that_it_does_not_keep_and_deletes_a_segment_once_it_has_no_other() {
    let mut world = World::new();
    [(1, &[1, 2][..]), (2, &[2]), (3, &[3])].iter().for_each(|(day, clients)| _ = world.save(*day, clients));
    let hold = world.hold(Filter { stories: Some(["STORY-1".into()].into()), ..Filter::default() });
    world.prune_only(3);
    for kept in [&[1, 2, 3][..], &[1, 3]] {
        assert_eq!((world.left(), &world.kept()[..]), (vec![(1, 1), (3, 3)], kept));
        let third = Filter { from: Some(Day(3)), ..Filter::default() };
        let asked = [story(1), third, story(2), story(4), Filter::default()];
        assert_eq!(asked.map(|it| world.is_whole(&it)), [true, true, false, false, false]);
        world.tend();
    }
    world.hold(story(2));
    world.release(hold);
    world.tend();
    assert_eq!(world.left(), [(1, 1), (3, 3)], "a later hold undoes nothing, and a release prunes nothing");
    world.prune(4, 3);
    assert_eq!((world.left(), world.kept()), (vec![(3, 3)], vec![3]));
    assert!(!world.is_whole(&story(2)) && !world.is_whole(&story(1)));
}

#[test]
fn a_pruned_session_is_followed_to_an_error_and_a_held_one_beside_it_is_not() {
    let mut world = World::new();
    world.save(1, &[1, 2]);
    world.hold(story(1));
    world.prune(3, 2);
    let view = world.view().unwrap().under(world.ledger.clone(), 0);
    let follow = |client| view.follow(0, [context(client, 0).session.id()].into(), |_, _, _| ());
    assert!(follow(1).is_ok() && matches!(follow(2), Err(ReadError::Pruned(_))));
    let mut found = Vec::new();
    view.find(|_, _| true, &Filter::default(), 0..64, |context, _, _| found.push(context.session.client.0[0])).unwrap();
    assert_eq!(found, [1]);
}

#[test]
fn a_hold_with_dates_keeps_its_eve_and_the_rest_of_its_sessions() {
    let mut world = World::new();
    // Client 6 has the same story as client 1.
    for (client, day) in [(6, 1), (1, 2), (2, 3), (11, 4), (1, 5), (4, 6), (6, 7), (2, 8), (1, 9)] {
        world.save(day, &[client]);
    }
    let hold = Filter { from: Some(Day(5)), to: Some(Day(6)), ..story(1) };
    world.hold(hold.clone());
    world.prune(20, 20);
    assert_eq!(world.left(), [(2, 1), (4, 11), (5, 1), (9, 1)]);
    assert!(world.is_whole(&crate::with_eve(&hold)) && !world.is_whole(&story(1)));
}

#[test]
fn the_rest_of_a_held_session_stays_although_a_restore_had_lost_it_or_the_holds_dates() {
    // Client 6 has the same story as client 1.
    let days: [(u16, &[u8]); 5] = [(1, &[1, 6, 2]), (4, &[1]), (5, &[3]), (8, &[1, 6]), (9, &[2])];
    for (had, left) in [(3, &[(1, 1), (4, 1), (8, 1)][..]), (1, &[(1, 1), (1, 6), (4, 1), (8, 1), (8, 6)])] {
        let mut world = World::new();
        archived(&mut world, &days[..had]);
        let copy = world.copy();
        archived(&mut world, &days[had..]);
        world.restore_blind(&copy);
        world.hold(Filter { from: Some(Day(4)), to: Some(Day(4)), ..story(1) });
        world.sees_stores.set(true);
        world.prune(20, 20);
        assert_eq!(world.left(), left, "the copy had {had} days");
    }
}

#[test]
fn a_segment_of_a_holds_dates_that_cannot_be_read_keeps_only_that_holds_stories_from_being_pruned() {
    let mut world = World::new();
    archived(&mut world, &[(1, &[6]), (2, &[2]), (5, &[1])]);
    let day = world.key().folder.path(&Day(5).to_string());
    let places = [0, 1].map(|store| (world.stores.folder(store).join(&day), world.stores.folder(2 + store)));
    places.iter().for_each(|(place, away)| fs::rename(place, away).unwrap());
    world.hold(Filter { from: Some(Day(5)), to: Some(Day(5)), ..story(1) });
    world.prune(20, 20);
    places.iter().for_each(|(place, away)| fs::rename(away, place).unwrap());
    assert_eq!(world.left(), [(1, 6), (5, 1)]);
}

#[test]
fn a_restore_with_new_witnesses_takes_back_what_the_archive_has_and_calls_no_later_day_whole() {
    let mut world = World::new();
    archived(&mut world, &[(1, &[1])]);
    let copy = world.copy();
    archived(&mut world, &[(2, &[2]), (3, &[3])]);
    world.log.replace(copy);
    let restored = Restored { head: None, awaits_archive: true, keys: vec![world.key()] };
    world.log.get_mut().apply(Command::Restored(restored.into())).unwrap();
    resume(&world).unwrap();
    world.order(Command::Date(Day(6)), false).unwrap();
    assert_eq!((world.left().len(), world.failing()), (3, vec![3, 4, 5, 6]));
}

#[test]
fn a_segment_under_a_slow_date_waits_for_its_true_day_and_one_under_a_fast_date_holds_up_no_other() {
    let mut world = World::new();
    [(1, 1), (9, 2), (2, 3), (900, 4), (3, 5)].iter().for_each(|(day, client)| _ = world.save(*day, &[*client]));
    world.prune(10, 5);
    assert_eq!(world.left(), [(2, 3), (9, 2), (900, 4)]);
}

#[test]
fn a_prune_under_a_fast_date_takes_nothing_that_was_saved_after_it_from_any_history() {
    let (mut world, empty) = (World::new(), blank());
    archived(&mut world, &[(1, &[1])]);
    let before = world.copy();
    world.restore_blind(&empty);
    world.prune(500, 400);
    let after = world.copy();
    world.sees_stores.set(true);
    archived(&mut world, &[(2, &[2]), (3, &[3])]);
    for copy in [&after, &before, &empty] {
        world.restore_blind(copy);
        world.sees_stores.set(true);
        world.restore(&world.copy());
        world.archive_all();
        world.tend();
        assert_eq!(world.left(), [(2, 2), (3, 3)]);
    }
}

#[test]
fn old_disks_bring_no_new_receipt_under_an_earlier_prune() {
    let mut world = World::new();
    world.save(1, &[1]);
    let old = world.copy();
    world.prune(500, 400);
    world.roll_back(&old);
    world.save(1, &[2]);
    world.tend();
    assert_eq!(world.left(), [(1, 2)]);
}

#[test]
fn a_restore_that_takes_back_the_whole_witnessed_tree_records_no_loss() {
    for had in [0, 1, 63, 64, 70] {
        let (mut world, clients) = (World::new(), Vec::from_iter((0..100).map(|it| it % 7)));
        world.save(1, &clients[..had]);
        let copy = world.copy();
        archived(&mut world, &[(1, &clients[had..]), (2, &[2]), (2, &clients), (4, &[3])]);
        let kept = |world: &World| {
            let log = world.log.borrow();
            (log.own_head(), log.totals().clone(), world.records())
        };
        let before = kept(&world);
        world.restore(&copy);
        assert!(kept(&world) == before && world.failing().is_empty(), "the copy had {had}");
        world.archive_all();
        world.tend();
        assert!(kept(&world) == before && world.stored() == [1, 2, 2, 4]);
    }
}

#[test]
fn a_restore_is_whole_although_the_witnesses_lagged_within_a_segment() {
    let (mut world, empty) = (World::new(), blank());
    world.save(1, &[1, 2]);
    let witnessed = world.copy();
    archived(&mut world, &[(1, &[3])]);
    world.log.replace(witnessed);
    world.restore(&empty);
    assert_eq!((world.left().len(), world.failing()), (3, vec![]));
}

#[test]
fn a_restore_fails_the_days_that_it_lacks_and_still_takes_back_what_lies_beyond() {
    let mut world = World::new();
    archived(&mut world, &[(1, &[1])]);
    let copy = world.copy();
    archived(&mut world, &[(2, &[2]), (3, &[3]), (4, &[4])]);
    world.save(5, &[5]);
    let (survivor, third) = (world.copy(), world.key().folder.path(&Day(3).to_string()));
    let [lost, away] = [world.stores.folder(0).join(&third), world.stores.folder(2)];
    fs::rename(&lost, &away).and_then(|()| fs::remove_dir_all(world.stores.folder(1).join(&third))).unwrap();
    world.restore(&copy);
    assert_eq!((world.left(), world.failing()), (vec![(1, 1), (2, 2), (4, 4)], vec![2, 3, 4, 5]));
    fs::rename(away, lost).unwrap();
    world.tend();
    assert_eq!([world.salvage(&survivor), world.salvage(&survivor)], [1, 0]);
    assert_eq!((world.left().len(), world.log.borrow().totals().receipts()), (5, 5));
}

#[test]
fn a_restored_shard_waits_for_its_archive_and_a_second_restore_still_knows_what_it_lacks() {
    let (mut world, empty) = (World::new(), blank());
    archived(&mut world, &[(1, &[1]), (2, &[2])]);
    let stores = std::mem::take(&mut world.stores);
    world.begin_restore(&empty, true);
    assert!(resume(&world).is_err(), "folders that are not mounted look empty");
    let (context, log) = (context(1, 0), world.log.get_mut());
    let saved = log.apply(append(log, Day(2), &[(context.clone(), run(&context, &mut StdRng::seed_from_u64(0)))]));
    assert!(matches!(saved.unwrap(), Outcome::Appended(answers) if answers[0].is_err()));
    world.restore_blind(&empty);
    assert_eq!(world.failing(), [1, 2]);
    (world.stores, world.sees_stores) = (stores, true.into());
    world.restore(&empty);
    assert_eq!((world.left().len(), world.failing()), (2, vec![]));
}

#[test]
fn a_restore_follows_the_witnessed_history_and_gives_anothers_segments_new_leaves_under_their_own_key() {
    let (mut world, empty) = (World::new(), blank());
    archived(&mut world, &[(1, &[1]), (2, &[2])]);
    world.signing_key.set(2);
    world.restore_blind(&empty);
    archived(&mut world, &[(3, &[3]), (4, &[4])]);
    let witnessed = world.log.borrow().own_head();
    world.sees_stores.set(true);
    world.restore(&empty);
    assert!(world.log.borrow().descends_from(&codec::encode(&witnessed)).unwrap());
    assert_eq!((world.left().len(), world.failing()), (4, vec![1, 2]));
    world.prune(5, 3);
    assert_eq!(
        (world.left(), world.stored()),
        (vec![(3, 3), (4, 4)], vec![3, 4]),
        "later days before them delay nothing"
    );
}

#[test]
fn an_adopted_or_salvaged_segment_has_its_rows_for_items() {
    let (mut world, empty, mut context) = (World::new(), blank(), context(1, 0));
    context.session.item = Some(alibi_records::receipts::ItemTag([9; 16]));
    let (mark, log) = (context.session.attempt().unwrap().0, world.log.get_mut());
    log.apply(append(log, Day(1), &[(context.clone(), run(&context, &mut StdRng::seed_from_u64(0)))])).unwrap();
    let disk = world.copy();
    world.archive_all();
    for salvages in [true, false] {
        world.restore_blind(&empty);
        world.save(2, &[2]);
        world.sees_stores.set(!salvages);
        if salvages {
            _ = world.salvage(&disk)
        } else {
            (world.archive_all(), world.tend()).0
        }
        assert_eq!(items::find(&world.log.borrow().files, mark, 0).unwrap(), [(64, context.session.id())]);
    }
}

#[test]
fn no_restore_brings_back_a_pruned_receipt_that_lies_beside_a_held_one() {
    let (from, both) = (|day| Filter { from: Some(Day(day)), ..story(1) }, &[(1, 1), (4, 6)][..]);
    // A hold whose dates are lost at the prune keeps its story on every day.
    for (hold, left) in [(story(1), both), (from(4), both), (from(6), &[])] {
        for is_archived in [false, true] {
            let (mut world, empty) = (World::new(), blank());
            [(1, &[1, 2][..]), (4, &[6, 3])].iter().for_each(|(day, clients)| _ = world.save(*day, clients));
            let copy = world.copy();
            is_archived.then(|| world.archive_all());
            world.restore_blind(&empty);
            world.hold(hold.clone());
            world.prune(6, 5);
            world.hold(Filter::default());
            world.sees_stores.set(true);
            for _ in 0..2 {
                world.restore(if is_archived { &empty } else { &copy });
                assert_eq!(world.left(), left);
            }
        }
    }
}

#[test]
fn a_prune_after_old_disks_had_lost_a_held_receipt_holds_for_the_newer_disk_too() {
    let mut world = World::new();
    world.save(1, &[2]);
    let older = world.copy();
    world.save(1, &[1]);
    let newer = world.copy();
    world.roll_back(&older);
    world.hold(story(1));
    world.prune(3, 2);
    world.restore(&newer);
    assert_eq!(world.left(), [(1, 1)]);
}

#[test]
fn an_older_copy_takes_a_missing_object_for_deleted_only_by_its_tombstone() {
    let (mut world, empty) = (World::new(), blank());
    archived(&mut world, &[(1, &[2]), (2, &[1])]);
    let older = world.copy();
    world.restore_blind(&empty);
    world.hold(story(1));
    world.prune(4, 3);
    world.sees_stores.set(true);
    world.archive_all();
    world.tend();
    assert_eq!(world.stored(), [2]);
    world.restore(&older);
    assert!(world.left() == [(2, 1)] && world.kept() == [2] && world.is_whole(&story(1)));

    for store in [0, 1] {
        let folder = world.stores.folder(store).join(crate::store::Tombstone::folder(world.key().folder));
        folder.read_dir().unwrap().flatten().for_each(|file| fs::write(file.path(), "forged").unwrap());
    }
    world.restore(&older);
    assert_eq!(world.kept(), [1, 2], "it may have had a held receipt");
}

/// The model knows only what was saved and ordered, and when.
#[test]
fn what_can_be_read_is_what_was_saved_and_not_pruned_whatever_is_lost_and_found() {
    let seeds = std::env::var("SEEDS").map_or(24, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let (mut world, mut rng, mut day) = (World::new(), StdRng::seed_from_u64(seed), 1);
        let (mut unpruned, mut holds, mut disks) = (BTreeMap::new(), Vec::<(u64, u8)>::new(), vec![blank()]);
        for step in 0..40 {
            day += u16::from(rng.random_bool(0.3));
            world.today = day;
            let (choice, disk) = (rng.random_range(0..16), rng.random_range(0..disks.len()));
            if (10..14).contains(&choice) {
                disks.push(world.copy());
            }
            match choice {
                0..5 => {
                    let (count, of) = (*[1, 3, 70].choose(&mut rng).unwrap(), rng.random_range(0..4));
                    let clients = Vec::from_iter((0..count).map(|_| of + rng.random_range(0..2)));
                    unpruned.extend(world.save(day, &clients).into_iter().zip(clients.iter().map(|it| (day, *it))));
                }
                5 | 6 => world.archive_all(),
                7 if rng.random() && !holds.is_empty() => world.release(holds.swap_remove(0).0),
                7 => holds.extend(Some(rng.random_range(0..5)).map(|held| (world.hold(story(held)), held))),
                8 | 9 => {
                    let before = day + 1 - rng.random_range(0..day.min(4));
                    unpruned.retain(|_, (day, client)| *day >= before || holds.iter().any(|(_, held)| held == client));
                    world.prune_only(before);
                }
                10 => {}
                11 => world.roll_back(&disks[disk]),
                12 => world.restore_blind(&disks[disk]),
                13 => world.restore(&disks[disk]),
                14 if world.sees_stores.get() => _ = world.salvage(&disks[disk]),
                _ => world.sees_stores.set(true),
            }
            // Its objects may have been deleted since, and it must see their tombstones before it is read.
            let sees_stores = world.sees_stores.replace(true);
            if sees_stores || world.log.borrow().catalogue().is_some_and(|it| it.dropped().next().is_some()) {
                world.tend();
            }
            world.sees_stores.set(sees_stores);
            let (read, failing) = (world.records(), world.failing());
            assert!(read.keys().all(|run| unpruned.contains_key(run)), "seed {seed}, step {step}: one is back");
            let missed = unpruned.iter().find(|(run, (day, _))| !read.contains_key(run) && !failing.contains(day));
            assert_eq!(missed, None, "seed {seed}, step {step}");
        }
        world.sees_stores.set(true);
        world.archive_all();
        world.tend();
        disks.iter().for_each(|disk| _ = world.salvage(disk));
        assert!(world.records() == unpruned, "seed {seed}");
        assert!(disks.iter().all(|disk| world.salvage(disk) == 0), "seed {seed}");
        holds.into_iter().for_each(|(hold, _)| world.release(hold));
        world.prune(day + 1, day + 1);
        assert!(world.kept().is_empty() && world.stored().is_empty(), "seed {seed}");
    }
}

#[test]
fn a_pruned_day_costs_a_reader_one_page_however_many_segments_it_had() {
    let mut world = World::new();
    for day in [1, 1, 1, 2] {
        world.save(day, &[1]);
        world.seal();
    }
    world.prune(3, 3);
    let (mut view, size) = (world.view().unwrap(), world.log.borrow().tree().size);
    let (page, pruned) = view.page(&story(1), size, Cursor::default()).unwrap();
    assert_eq!(pruned.map(|it| (it.day, it.receipts)), Some((Day(1), 3)));
    assert_eq!(view.page(&story(1), size, page.next).unwrap().1.map(|it| it.day), Some(Day(2)));
}
