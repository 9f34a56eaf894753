//! What release 0.8 had ordered, by its own commands, becomes entries that hold for every history.

use alibi_records::witness::Epoch;

use super::archiving::Stores;
use super::world::{World, blank, copy_of, operator};
use super::*;
use crate::keeping::holding;
use crate::released::{Finished, FirstOrders, Orders};

/// With a segment for each of these days and clients.
fn released(log: &mut Log, days: &[(u16, &[u8])]) {
    for (day, clients) in days {
        let mut rng = StdRng::seed_from_u64(u64::from(*day) << 8 | u64::from(clients[0]));
        let runs = Vec::from_iter(clients.iter().map(|it| (context(*it, 0), run(&context(*it, 0), &mut rng))));
        let Command::Append(runs, snapshots, _) = append(log, Day(*day), &runs) else { unreachable!() };
        log.apply(Command::ThirdAppend(runs, snapshots)).unwrap();
        log.seal();
    }
}

fn log_of(days: &[(u16, &[u8])]) -> Log {
    let mut log = blank();
    released(&mut log, days);
    log
}

fn delete_days(log: &mut Log, days: &[u16]) {
    for doomed in prunable(log, Day(100)).into_iter().filter(|it| days.contains(&it.day.0)) {
        log.apply(order_to_prune(doomed)).unwrap();
    }
}

fn restore_as_released(log: &mut Log) {
    log.apply(Command::FirstRestored { orders: FirstOrders::default(), today: Day(50) }).unwrap();
}

fn finished(log: &Log, before: u16, holds: Vec<Filter>) -> Finished {
    let kept = log.segments().iter().filter(|it| it.pruned.is_none() && it.day.0 < before);
    let (kept, ordered_by) = (kept.map(|it| (it.day, it.leaves.start)).collect(), operator().public());
    let (before, last_met) = (Day(before), Some(Day(before - 1)));
    Finished { shard: 0, epoch: Epoch(1), before, last_met, holds, kept, ordered_by, ordered_on: Day(200) }
}

fn upgrade(log: Log, stores: Stores, finished: &[Finished]) -> World {
    let mut world = World::upgraded(log, stores);
    let (log, orders) = (world.log.get_mut(), Orders::default());
    let (legacies, files, losses) = ([log.legacy(0)], log.source(), Vec::from_iter(log.losses()));
    let follow = |hold: Filter| {
        let keep = crate::with_eve(&hold);
        let keep = Filter { sessions: Some(holding::held(&files, log.segments(), &losses, &keep)?), ..keep };
        Some((hold, holding::followed(&files, log.segments(), &losses, &keep, Day(201))))
    };
    let followed = Vec::from_iter(orders.dated_holds(&legacies, finished).into_iter().filter_map(follow));
    (world.ledger, world.today) = (orders.convert(&legacies, (finished, &followed), Day(201), &operator()), 201);
    world.learn();
    world.tend();
    world
}

#[test]
fn a_segment_of_release_0_8_keeps_its_bytes() {
    let segment = log_of(&[(3, &[1])]).segments()[0].clone();
    let Segment { leaves, day, receipts, runs_bytes, parts_bytes, heads_bytes, anchors_bytes, .. } = segment.clone();
    let fields =
        (leaves, day, receipts, runs_bytes, parts_bytes, heads_bytes, anchors_bytes, 0_u32, 0_u64, false, None::<u8>);
    assert_eq!(codec::encode(&segment), codec::encode(&fields));
}

#[test]
fn all_that_the_shard_still_has_stays_and_what_was_deleted_stays_away_from_an_older_copy() {
    let days: [(u16, &[u8]); 4] = [(1, &[2]), (2, &[1, 2]), (3, &[4]), (9, &[3])];
    let (mut log, copy) = (log_of(&days), log_of(&days));
    hold(&mut log, "case", 1, Some(story(1)));
    delete_days(&mut log, &[1, 3]);
    hold(&mut log, "later", 1, Some(story(4)));
    let finished = finished(&log, 5, vec![story(1)]);
    for finished in [&[finished][..], &[]] {
        let mut world = upgrade(copy_of(&log), Stores::default(), finished);
        assert_eq!(world.ledger.holds().count(), 2);
        for _ in 0..2 {
            assert_eq!(world.left(), [(2, 1), (2, 2), (9, 3)]);
            assert_eq!([story(1), story(2), story(4)].map(|it| world.is_whole(&it)), [true, false, false]);
            world.restore(&copy);
        }
        assert_eq!((world.salvage(&copy), world.kept()), (0, vec![2, 9]));
    }
}

#[test]
fn another_historys_segments_of_pruned_days_give_back_only_what_was_held() {
    let (mut lost, stores) = (log_of(&[(1, &[1, 2]), (2, &[3]), (7, &[2])]), Stores::default());
    lost.apply(archiving::begin()).unwrap();
    stores.take_all(&mut lost);
    for has_finished in [true, false] {
        let mut log = blank();
        restore_as_released(&mut log);
        released(&mut log, &[(1, &[4]), (2, &[4])]);
        log.apply(archiving::begin()).unwrap();
        hold(&mut log, "case", 1, Some(story(1)));
        delete_days(&mut log, &[1, 2]);
        hold(&mut log, "case", 2, None);
        let finished = Vec::from_iter(has_finished.then(|| finished(&log, 5, vec![story(1)])));

        let mut unconverted = World::upgraded(copy_of(&log), stores.copied());
        unconverted.tend();
        assert_eq!((unconverted.left(), unconverted.stored()), (vec![], vec![1, 2, 7]));
        let world = upgrade(log, stores.copied(), &finished);
        assert_eq!((world.left(), world.stored()), (vec![(1, 1), (7, 2)], vec![1, 7]));
    }
}

#[test]
fn a_lost_receipt_that_was_held_at_a_prune_of_the_stores_is_salvaged_after_its_release() {
    let (lost, mut log) = (log_of(&[(1, &[1, 2])]), blank());
    restore_as_released(&mut log);
    log.apply(archiving::begin()).unwrap();
    hold(&mut log, "case", 1, Some(story(1)));
    log.apply(Command::Archive(Archival::PruneStrays(Day(5)))).unwrap();
    let finished = finished(&log, 5, vec![story(1)]);
    hold(&mut log, "case", 2, None);
    let mut world = upgrade(log, Stores::default(), &[finished]);
    world.salvage(&lost);
    assert_eq!(world.left(), [(1, 1)]);
}

#[test]
fn a_hold_with_only_dates_keeps_of_another_historys_pruned_days_only_its_own_and_the_sessions_that_it_follows() {
    let (lost, mut log) = (log_of(&[(1, &[1, 2]), (2, &[3])]), log_of(&[(1, &[4]), (9, &[2])]));
    delete_days(&mut log, &[1]);
    let finished = finished(&log, 5, Vec::new());
    let spans = vec![crate::days::Span { first: Day(1), last: Day(2), tree: None }];
    log.note_lacking(spans);
    hold(&mut log, "dates", 1, Some(Filter { from: Some(Day(9)), to: Some(Day(9)), ..Filter::default() }));
    let mut world = upgrade(log, Stores::default(), &[finished]);
    world.salvage(&lost);
    assert_eq!(world.left(), [(1, 2), (9, 2)]);
}

/// The shard, and a copy from before release 0.8 deleted its only segment.
fn pruned_on_a_day_with_a_loss_and_held_later() -> (World, Log) {
    let mut log = blank();
    restore_as_released(&mut log);
    log.apply(Command::Name(7)).unwrap();
    released(&mut log, &[(1, &[1])]);
    let copy = copy_of(&log);
    delete_days(&mut log, &[1]);
    let finished = finished(&log, 5, Vec::new());
    hold(&mut log, "later", 1, Some(story(1)));
    (upgrade(log, Stores::default(), &[finished]), copy)
}

#[test]
fn a_salvage_under_a_later_hold_brings_back_no_segment_that_release_0_8_deleted() {
    let (mut world, copy) = pruned_on_a_day_with_a_loss_and_held_later();
    assert_eq!((world.salvage(&copy), world.left()), (0, vec![]));
}

#[test]
fn a_restore_under_a_later_hold_brings_back_nothing_that_release_0_8_pruned_from_another_folder() {
    let (mut world, copy) = pruned_on_a_day_with_a_loss_and_held_later();
    let (mut folder, mut other_history) = (Orders::default(), blank());
    folder.note_forked_prunings(&world.log.get_mut().legacy(0));
    restore_as_released(&mut other_history);
    other_history.apply(Command::Name(8)).unwrap();
    released(&mut other_history, &[(1, &[1])]);
    // That release would have kept what it had never seen.
    for (mut copy, left) in [(copy, vec![]), (other_history, vec![(1, 1)])] {
        copy.released_deletions(&folder, 0).into_iter().for_each(|command| drop(copy.apply(command).unwrap()));
        world.restore(&copy);
        assert_eq!(world.left(), left);
    }
}

/// That release named what it kept by days and leaves alone.
#[test]
fn a_lost_segment_of_a_day_that_release_0_8_pruned_stays_away_although_a_kept_one_has_its_leaves() {
    let (lost, mut log) = (log_of(&[(1, &[2])]), blank());
    restore_as_released(&mut log);
    released(&mut log, &[(1, &[1])]);
    hold(&mut log, "case", 1, Some(story(1)));
    let finished = finished(&log, 5, vec![story(1)]);
    let mut world = upgrade(log, Stores::default(), &[finished]);
    world.salvage(&lost);
    assert_eq!(world.left(), [(1, 1)]);
}

#[test]
fn of_two_histories_in_one_place_every_restore_gives_all_of_the_kept_one_and_only_what_was_held_of_the_other() {
    for lost_clients in [&[3][..], &[3, 4], &[3, 4, 5]] {
        let (mut lost, mut log, stores) = (log_of(&[(1, lost_clients)]), blank(), Stores::default());
        let lost_disk = copy_of(&lost);
        restore_as_released(&mut log);
        released(&mut log, &[(1, &[1, 2])]);
        let kept_disk = copy_of(&log);
        for history in [&mut lost, &mut log] {
            history.apply(archiving::begin()).unwrap();
            stores.take_all(history);
        }
        hold(&mut log, "case", 1, Some(story(1)));
        hold(&mut log, "other", 1, Some(story(4)));
        let finished = finished(&log, 5, vec![story(1), story(4)]);
        let mut world = upgrade(log, stores, &[finished]);
        let expected = &[(1, 1), (1, 2), (1, 4)][..2 + usize::from(lost_clients.contains(&4))];
        assert_eq!(world.left(), expected);
        for disk in [&lost_disk, &kept_disk] {
            world.restore(disk);
            [&lost_disk, &kept_disk].into_iter().for_each(|disk| _ = world.salvage(disk));
            assert_eq!(world.left(), expected);
        }
    }
}

#[test]
fn the_start_of_a_segment_that_was_kept_for_not_being_so_old_is_restored() {
    let (mut log, mut start) = (blank(), blank());
    for (log, clients) in [(&mut log, &[1, 2][..]), (&mut start, &[1])] {
        restore_as_released(log);
        released(log, &[(9, &[3]), (1, clients)]);
    }
    let finished = finished(&log, 5, Vec::new());
    let mut world = upgrade(log, Stores::default(), &[finished]);
    world.restore(&start);
    assert_eq!(world.left(), [(1, 1), (9, 3)]);
}

/// Any lost session may have gone on in the hold's lost days, so that release kept it too.
#[test]
fn a_hold_whose_dates_are_lost_keeps_another_historys_receipts_and_brings_back_none_that_release_0_8_deleted() {
    let (lost, mut log) = (log_of(&[(1, &[2])]), blank());
    restore_as_released(&mut log);
    log.apply(Command::Name(7)).unwrap();
    released(&mut log, &[(1, &[1])]);
    let (mut copy, mut folder) = (copy_of(&log), Orders::default());
    let dates = Filter { from: Some(Day(9)), to: Some(Day(9)), ..Filter::default() };
    delete_days(&mut log, &[1]);
    hold(&mut log, "dates", 1, Some(dates.clone()));
    folder.note_forked_prunings(&log.legacy(0));
    let finished = finished(&log, 5, vec![dates]);
    let mut world = upgrade(log, Stores::default(), &[finished]);
    [&copy, &lost].into_iter().for_each(|disk| _ = world.salvage(disk));
    assert_eq!(world.left(), [(1, 2)]);
    copy.released_deletions(&folder, 0).into_iter().for_each(|command| drop(copy.apply(command).unwrap()));
    world.restore(&copy);
    assert_eq!(world.left(), []);
}

#[test]
fn no_converted_prune_takes_a_stamped_segment_or_one_from_after_its_own_date() {
    let mut log = log_of(&[(1, &[1])]);
    delete_days(&mut log, &[1]);
    let fast = Finished { last_met: Some(Day(1)), ..finished(&log, 150, Vec::new()) };
    let later = log_of(&[(1, &[1]), (2, &[2])]);
    let mut world = upgrade(log, Stores::default(), &[fast]);
    world.save(1, &[3]);
    world.salvage(&later);
    world.tend();
    assert_eq!(world.left(), [(1, 3), (2, 2)]);
}

#[test]
fn a_new_prune_takes_old_segments_but_for_one_that_a_slow_date_had_filed_too_early() {
    let mut world = upgrade(log_of(&[(1, &[1]), (9, &[2]), (2, &[3])]), Stores::default(), &[]);
    world.prune(201, 5);
    assert_eq!(world.left(), [(2, 3), (9, 2)]);
    world.prune(201, 10);
    assert!(world.kept().is_empty());
}

#[test]
fn the_newest_version_of_each_hold_stands_and_a_tie_keeps_receipts() {
    let state = |(version, held): (u64, bool)| Hold { version, filter: held.then(Filter::default) };
    for (folder, shard, stands) in
        [((2, false), (1, true), 0), ((1, true), (2, false), 0), ((1, true), (1, true), 1), ((3, true), (3, false), 1)]
    {
        let (mut log, orders) =
            (blank(), Orders { holds: [("case".into(), state(folder))].into(), pruned: Vec::new() });
        hold(&mut log, "case", shard.0, state(shard).filter);
        let ledger = orders.convert(&[log.legacy(0)], (&[], &[]), Day(9), &operator());
        assert!(ledger.holds().count() == stands && ledger.has_converted(0), "{folder:?} {shard:?}");
    }
}
