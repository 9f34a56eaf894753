//! A removal outranks every older copy.

use super::{Disk, Item, Site, open};

#[test]
fn no_restore_brings_back_a_removed_item_even_to_stores_that_are_empty() {
    for stores in [1, 3] {
        let mut site = Site::new(stores);
        let (removed, kept) = (site.file(1).unwrap(), site.message(2).unwrap());
        site.command().back_up().unwrap();
        site.remove(&removed).unwrap();
        for is_wiped in [false, true] {
            if is_wiped {
                site.command().back_up().unwrap();
                site.disks.iter().for_each(|disk| disk.0.lock().objects.clear());
                site.restart();
            }
            let outcome = site.command().restore().unwrap();
            assert_eq!((outcome.held, outcome.removed), (1, 1));
            assert!(site.disks.iter().all(|disk| disk.has(&kept) && !disk.has(&removed)));
            assert!(!site.misses(&removed), "it is not lost either");
        }
    }
}

#[test]
fn an_old_disk_loses_its_copy_of_a_removed_item_and_gives_it_to_no_new_disk_or_backup() {
    let site = Site::new(5);
    let item = site.file(1).unwrap();
    let image = site.disks[1].0.lock().objects.clone();
    site.remove(&item).unwrap();
    site.disks[1].0.lock().objects = image;
    site.command().back_up().unwrap();
    site.disks[2].0.lock().objects.clear();
    site.refill();
    assert!(!site.disks.iter().chain([&site.backup]).any(|disk| disk.has(&item)) && !site.misses(&item));
}

/// Only so does MinIO show its unfinished uploads.
#[test]
fn a_bucket_is_asked_to_destroy_a_file_by_its_very_name_although_it_has_no_record() {
    let site = Site::new(3);
    site.message(1).unwrap();
    site.disks[2].0.lock().refuses = Some("files");
    let item = site.file(1).unwrap();
    site.remove(&item).unwrap();
    assert!(site.disks[2].0.lock().removed.contains(&item.path));
}

#[test]
fn a_removed_item_that_empty_stores_have_taken_again_is_restored_like_any_other() {
    let mut site = Site::new(1);
    let first = site.file(1).unwrap();
    site.command().back_up().unwrap();
    site.remove(&first).unwrap();
    for is_sent_again in [true, false] {
        site.command().back_up().unwrap();
        site.disks[0].0.lock().objects.clear();
        site.restart();
        assert!(!is_sent_again || site.file(1).unwrap().name == first.name);
        site.command().restore().unwrap();
        assert!(site.disks[0].has(&first));
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_removal_outlasts_the_loss_of_every_store_before_the_next_backup() {
    let site = Site::new(1);
    let item = site.file(1).unwrap();
    site.command().back_up().unwrap();
    site.remove(&item).unwrap();
    site.disks[0].0.lock().objects.clear();
    site.command().restore().unwrap();
    assert!(!site.disks[0].has(&item), "a known issue");
}

#[test]
fn one_of_two_stores_on_an_old_disk_loses_its_copy_of_a_removed_item() {
    let site = Site::new(2);
    let item = site.file(1).unwrap();
    let image = site.disks[1].0.lock().objects.clone();
    site.remove(&item).unwrap();
    site.disks[1].0.lock().objects = image;
    site.refill();
    assert!(!site.disks[1].has(&item) && !site.misses(&item));
}

/// Empties the stores, which then take the file again under its first name.
fn send_again(site: &mut Site, item: &Item) {
    wipe(site);
    assert_eq!(site.file(1).unwrap().name, item.name);
}

fn wipe(site: &mut Site) {
    site.disks.iter().for_each(|disk| disk.0.lock().objects.clear());
    site.restart();
}

#[test]
fn an_old_disks_note_takes_no_copy_that_was_stored_since() {
    let mut site = Site::new(2);
    let item = site.file(1).unwrap();
    site.remove(&item).unwrap();
    let image = site.disks[1].0.lock().objects.clone();
    send_again(&mut site, &item);
    site.disks[1].0.lock().objects = image;
    site.refill();
    assert!(site.disks[0].has(&item));
}

#[test]
fn a_backup_remembers_a_removal_that_an_old_disk_has_undone() {
    let mut site = Site::new(1);
    let item = site.file(1).unwrap();
    site.command().back_up().unwrap();
    let image = site.disks[0].0.lock().objects.clone();
    site.remove(&item).unwrap();
    site.command().back_up().unwrap();
    site.disks[0].0.lock().objects = image;
    site.command().back_up().unwrap();
    wipe(&mut site);
    site.command().restore().unwrap();
    assert!(!site.disks[0].has(&item) && !site.misses(&item));
}

#[test]
fn backups_from_before_and_after_a_removal_and_a_new_sending_are_restored_in_any_order() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut site = Site::new(3);
        let back_up = |site: &Site| site.command().back_up().map(|_| site.backup.0.lock().objects.clone()).unwrap();
        let item = site.file(1).unwrap();
        let before = back_up(&site);
        site.remove(&item).unwrap();
        let removed = back_up(&site);
        send_again(&mut site, &item);
        let backups = [before, removed, back_up(&site)];
        wipe(&mut site);
        for (step, backup) in order.into_iter().enumerate() {
            site.backup.0.lock().objects = backups[backup].clone();
            site.command().restore().unwrap();
            site.refill();
            let is_owed = order[..=step].contains(&2);
            assert!(!is_owed || site.disks.iter().all(|disk| disk.has(&item)), "{order:?}");
            assert!(order[..=step] != [1, 0] || !site.disks.iter().any(|disk| disk.has(&item)));
        }
        site.command().back_up().unwrap();
        wipe(&mut site);
        site.command().restore().unwrap();
        assert!(site.disks.iter().all(|disk| disk.has(&item)), "{order:?}");
    }
}

#[test]
fn an_item_that_is_sent_again_while_a_restore_runs_outlasts_the_next_loss() {
    // The stores, and how many of them have their note by then. A restore that is cut short cannot take any back.
    for (stores, noted) in [(1, 0), (2, 0), (3, 0), (3, 1), (5, 2)] {
        for is_cut_short in [false, true] {
            let case = (stores, noted, is_cut_short);
            let mut site = Site::new(stores);
            let item = site.file(1).unwrap();
            site.command().back_up().unwrap();
            site.remove(&item).unwrap();
            site.command().back_up().unwrap();
            wipe(&mut site);
            let (disks, name) = (site.disks.clone(), item.name.clone());
            site.disks[noted].0.lock().before_note = Some(Box::new(move || {
                let running = Site { inbox: open(&disks), disks: disks.clone(), backup: Disk::default() };
                running.store("file 1".into(), |_| Ok(name.clone())).unwrap();
                disks.iter().for_each(|disk| disk.0.lock().hides = is_cut_short.then_some("kept"));
            }));
            let restored = site.command().restore();
            if !is_cut_short {
                assert_eq!(restored.unwrap().removed, 0, "{case:?}");
                let is_noted = |disk: &Disk| disk.bytes(&format!("taken/{}", item.name)).is_some();
                assert!(site.disks.iter().all(|disk| disk.has(&item) && !is_noted(disk)), "{case:?}");
            }
            site.disks.iter().for_each(|disk| disk.0.lock().hides = None);
            site.refill();
            assert_eq!(site.command().back_up().unwrap().held, 1, "{case:?}");
            wipe(&mut site);
            site.command().restore().unwrap();
            assert!(site.disks.iter().all(|disk| disk.has(&item)), "{case:?}");
        }
    }
}
