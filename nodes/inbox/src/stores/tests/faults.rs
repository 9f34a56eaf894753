use std::time::Duration;

use alibi_base::Hash;
use alibi_protocol::upload::{Answer, Manifest};

use super::disk::Mode;
use super::{Item, Site};
use crate::item::{ADOPTED, MESSAGES};
use crate::roll::Condition;
use crate::stores::Wait;
use crate::stores::medium::Medium;

#[test]
fn an_item_that_is_deleted_by_hand_comes_back_or_is_missed() {
    for stores in [1, 3] {
        let mut site = Site::new(stores);
        let item = site.message(1).unwrap();
        site.disks[0].remove(&item.path).unwrap();
        site.restart();
        site.refill();
        assert_eq!((site.disks[0].has(&item), site.misses(&item)), (stores == 3, stores == 1));
    }
}

#[test]
fn a_file_that_is_sent_again_after_its_removal_is_backed_up_and_is_missed_if_it_was_not() {
    for is_backed_up in [false, true] {
        let mut site = Site::new(1);
        site.remove(&site.file(1).unwrap()).unwrap();
        site.command().back_up().unwrap();
        let again = site.file(1).unwrap();
        if is_backed_up {
            site.command().back_up().unwrap();
        }
        site.disks[0].0.lock().objects.clear();
        site.restart();
        site.command().restore().unwrap();
        assert_eq!((site.disks[0].has(&again), site.misses(&again)), (is_backed_up, !is_backed_up));
    }
}

/// As release 0.7.0 left it once an editor had deleted an item from the inbox's own folder.
fn released_site() -> (Site, Item) {
    let site = Site::new(3);
    let taken = site.file(1).unwrap();
    site.disks.iter().for_each(|disk| disk.remove("format").unwrap());
    site.disks[0].write("format", b"1\n").unwrap();
    site.disks[0].remove(&taken.path).unwrap();
    (site, taken)
}

#[test]
fn what_editors_took_under_an_earlier_release_stays_taken_and_its_stale_notes_hide_nothing() {
    let (mut site, taken) = released_site();
    site.disks[0].write(&format!("{}/manifest.toml", taken.name), b"").unwrap();
    let sent_again = site.file(2).unwrap();
    for disk in site.disks.iter().chain([&site.backup]) {
        disk.write(&format!("taken/{}", sent_again.name), b"").unwrap();
    }
    site.command().back_up().unwrap();
    assert!(site.backup.has(&taken) && site.backup.has(&sent_again));
    site.restart();
    site.tend();
    assert!(!site.disks[0].has(&taken) && site.disks[1].has(&taken));
    for item in [&taken, &sent_again] {
        site.disks.iter().for_each(|disk| disk.remove(&item.path).unwrap());
    }
    site.restart();
    assert!(!site.misses(&taken) && site.misses(&sent_again));
}

#[test]
fn a_backup_fails_if_the_stores_that_have_an_item_are_not_mounted_or_die_meanwhile() {
    for mode in [Mode::Unmounted, Mode::Dying] {
        let (mut site, item) = released_site();
        site.restart();
        site.disks[1..].iter().for_each(|disk| disk.set(mode));
        assert!(site.command().back_up().is_err());
        assert_eq!(site.inbox.examine().1[1..], [Condition::Unread; 2]);
        site.disks[1..].iter().for_each(|disk| disk.set(Mode::Up));
        site.command().back_up().unwrap();
        assert!(site.backup.has(&item));
    }
}

#[test]
fn a_copy_that_is_listed_but_cannot_be_read_is_mended_or_missed_until_a_restore() {
    let site = Site::new(3);
    let item = site.file(1).unwrap();
    site.disks[2].spoil(&item.path, None);
    site.tend();
    assert!(site.disks[2].has(&item));
    site.command().back_up().unwrap();
    site.disks.iter().for_each(|disk| disk.spoil(&item.path, None));
    site.tend();
    assert!(site.misses(&item));
    site.command().restore().unwrap();
    assert!(!site.misses(&item));
}

#[test]
fn a_restore_passes_over_an_item_that_was_destroyed() {
    let site = Site::new(3);
    let item = site.message(1).unwrap();
    site.command().back_up().unwrap();
    site.remove(&item).unwrap();
    site.backup.remove(&item.path).unwrap();
    site.tend();
    site.command().restore().unwrap();
    assert!(!site.misses(&item) && !site.disks.iter().any(|disk| disk.has(&item)));
}

#[test]
fn no_store_gets_the_note_of_an_adoption_without_its_items() {
    let site = Site::new(3);
    site.disks[0].write("messages/2026-01-02T030405.678Z-0123456789abcdef.txt", b"news").unwrap();
    site.inbox.adopt(&site.inbox.survey()).unwrap();
    site.disks[1].0.lock().refuses = Some(MESSAGES);
    site.refill();
    assert_eq!(Vec::from_iter(site.disks.iter().map(|disk| disk.list(ADOPTED).unwrap().len())), [1, 0, 1]);
}

#[test]
fn a_write_does_not_wait_for_ever_for_a_store_that_hangs() {
    let site = Site::new(3);
    site.disks[1].set(Mode::Full);
    site.disks[2].set(Mode::Hung);
    let wait = Wait::WRITING.beating(Duration::from_millis(50));
    assert!(site.inbox.start(site.inbox.all(), wait, |_, member| member.medium.try_writing()).majority().is_err());
    site.disks[2].set(Mode::Up);
}

#[test]
fn two_buckets_confirm_nothing_while_the_folder_is_still_syncing_and_their_copies_are_read_once_settled() {
    let site = Site::new(3);
    site.disks[1..].iter().for_each(|bucket| bucket.0.lock().syncs_late = true);
    site.disks[0].set(Mode::Hung);
    let name = crate::Name::for_message();
    std::thread::scope(|scope| {
        let keeping = scope.spawn(|| site.inbox.keep_bytes(&name, b"news".into()).unwrap());
        std::thread::sleep(Duration::from_millis(200));
        let was_confirmed = keeping.is_finished();
        site.disks[0].set(Mode::Up);
        assert!(!was_confirmed);
    });
    let item = site.message(1).unwrap();
    site.disks[1].spoil(&item.path, Some(&[0; 9]));
    site.inbox.inspect_doubtful(&site.inbox.muster(), 1, std::time::Instant::now() + crate::stores::member::SETTLED);
    site.refill();
    assert!(site.disks[1].has(&item));
}

#[test]
fn stores_that_are_empty_or_not_mounted_do_not_outvote_a_note_of_removal() {
    let site = Site::new(3);
    let first = site.file(1).unwrap();
    site.remove(&first).unwrap();
    site.disks[1].set(Mode::Unmounted);
    for _ in 0..20 {
        site.disks[0].0.lock().objects.clear();
        assert_ne!(site.file(1).unwrap().name, first.name);
    }
}

#[test]
fn a_stall_does_not_lengthen_the_rest_after_a_chore() {
    let site = Site::new(1);
    site.message(1).unwrap();
    let muster = site.inbox.muster();
    let rests = || crate::stores::tending::CHORES.map(|chore| chore(&site.inbox, &muster, 0));
    site.disks[0].set(Mode::Hung);
    std::thread::scope(|scope| {
        let stalled = scope.spawn(rests);
        std::thread::sleep(Duration::from_millis(200));
        site.disks[0].set(Mode::Up);
        assert_eq!(stalled.join().unwrap(), rests());
    });
}

#[test]
fn an_inbox_that_is_new_or_upgraded_with_one_store_down_can_be_backed_up() {
    let new = Site::new(3);
    new.disks.iter().for_each(|disk| disk.0.lock().objects.clear());
    for mut site in [new, released_site().0] {
        site.disks[2].set(Mode::Down);
        site.restart();
        let item = site.message(1).unwrap();
        assert!(site.command().back_up().is_err_and(|why| why.to_string().contains("all others were copied")));
        assert!(site.backup.has(&item));
        assert!(crate::stores::Parcels::new(site.inbox.clone()).list(|_| true).is_ok());
    }
}

#[test]
fn an_inbox_that_is_upgraded_without_its_own_folder_counts_the_stores_that_the_release_filled() {
    for is_inherited in [true, false] {
        let (mut site, item) = released_site();
        let manifest = toml::to_string(&site.inbox.member(1).read_record(&item.name).unwrap()).unwrap();
        for disk in site.disks.iter().filter(|_| is_inherited) {
            disk.write(&format!("kept/{}", item.name), manifest.as_bytes()).unwrap();
        }
        site.disks[0].set(Mode::Down);
        site.restart();
        assert_eq!(crate::stores::Parcels::new(site.inbox.clone()).list(|_| true).is_ok(), is_inherited);
        assert!(site.command().back_up().is_err());
        assert_eq!(site.backup.has(&item), is_inherited);
    }
}

#[test]
fn a_removed_name_is_not_confirmed_again_after_a_restore() {
    let site = Site::new(3);
    let first = site.file(1).unwrap();
    site.command().back_up().unwrap();
    site.remove(&first).unwrap();
    site.command().restore().unwrap();
    assert_ne!(site.file(1).unwrap().name, first.name);
}

#[test]
fn a_copy_that_arrives_after_its_removal_does_not_stay() {
    let site = Site::new(3);
    let item = site.message(1).unwrap();
    site.remove(&item).unwrap();
    assert!(site.message(1).is_err() && !site.disks.iter().any(|disk| disk.has(&item)));
}

#[test]
fn an_inbox_whose_only_folder_is_dead_takes_a_file_for_its_buckets() {
    let (mut stores, in_the_way) = (Site::new(3).inbox, tempfile::NamedTempFile::new().unwrap());
    stores.0[0] = crate::stores::in_folder(in_the_way.path()).unwrap();
    let manifest = Manifest { name: "a".into(), size: 1, sha256: Hash::ZERO };
    let (uploads, visit) = (crate::uploads::Uploads::new(stores), Default::default());
    let offer = || uploads.offer(manifest.id(&Hash::ZERO), manifest.clone(), &visit);
    let answer = std::iter::repeat_with(offer).find(|it| !matches!(it, Answer::Checking(_))).unwrap();
    assert!(matches!(answer, Answer::Missing { .. }), "{answer:?}");
}

/// A mend must have it on some disk first, as the next test asks.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_inbox_goes_on_without_its_only_folder_although_no_bucket_syncs() {
    let site = Site::new(3);
    site.disks[1..].iter().for_each(|bucket| bucket.0.lock().syncs_late = true);
    site.message(1).unwrap();
    site.disks[0].set(Mode::Down);
    assert!(site.message(2).is_ok(), "a known issue");
}

#[test]
fn a_message_that_only_buckets_took_is_confirmed_only_if_one_of_them_syncs() {
    let site = Site::new(3);
    site.disks[1..].iter().for_each(|bucket| bucket.0.lock().syncs_late = true);
    site.disks[0].set(Mode::Full);
    assert!(site.message(1).is_err() && site.inbox.try_writing().is_err());
    site.disks[2].0.lock().syncs_late = false;
    assert!(site.message(2).is_ok() && site.inbox.try_writing().is_ok());
}

#[test]
fn a_backup_fails_if_a_majority_was_wiped_and_the_store_that_is_left_is_down() {
    let mut site = Site::new(3);
    let item = site.message(1).unwrap();
    site.disks[..2].iter().for_each(|disk| disk.0.lock().objects.clear());
    site.disks[2].set(Mode::Down);
    site.refill();
    assert!(site.misses(&item));
    assert!(site.command().back_up().is_err());
    site.restart();
    assert!(site.message(2).is_ok() && site.command().back_up().is_err());
    site.disks[2].set(Mode::Unmounted);
    assert!(site.command().back_up().is_err());

    site.disks[2].set(Mode::Up);
    site.refill();
    site.disks[2].set(Mode::Down);
    assert!(site.command().back_up().is_err() && site.backup.has(&item));
}

#[test]
fn a_restore_that_is_run_again_forgets_the_removal_of_what_it_had_copied() {
    let site = Site::new(1);
    let item = site.message(1).unwrap();
    site.command().back_up().unwrap();
    site.remove(&item).unwrap();
    site.disks[0].write(&item.path, &item.bytes).unwrap();
    site.command().restore().unwrap();
    site.disks[0].remove(&item.path).unwrap();
    assert!(site.misses(&item));
}

#[test]
fn one_store_under_two_names_counts_once_if_it_is_the_own_folder_and_is_otherwise_refused() {
    let Site { disks, .. } = Site::new(3);
    let count =
        |listed: &[usize]| super::open(listed.iter().map(|&it| &disks[it])).without_aliases().ok().map(|it| it.0.len());
    assert_eq!([count(&[0, 1, 2]), count(&[0, 1, 0, 2]), count(&[0, 1, 1])], [Some(3), Some(3), None]);
    assert!(disks.iter().all(|disk| disk.0.lock().objects.keys().all(|path| !path.starts_with("trial-"))));
}

#[test]
fn a_removal_takes_the_drafts_of_its_item_and_needs_no_new_folder_for_its_note() {
    /// Moves each draft out of reach of its clean-up, as a crash would.
    struct Crash<'a>(&'a std::path::Path);
    impl std::io::Read for Crash<'_> {
        fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
            let draft = self.0.read_dir()?.next().unwrap()?.path();
            std::fs::rename(&draft, draft.with_added_extension("left")).and(Err(std::io::ErrorKind::Other.into()))
        }
    }
    let folder = tempfile::tempdir().unwrap();
    let site = Site { inbox: crate::stores::Stores::open(folder.path(), None).unwrap(), ..Site::new(1) };
    // A disk that stalls counts as unread.
    while !folder.path().join("format").exists() {
        site.inbox.mark_new();
    }
    assert!(folder.path().join("taken/files").is_dir());
    let (item, incoming, own) = (site.file(1).unwrap(), folder.path().join("incoming"), site.inbox.member(0));
    own.put(&item.name, &own.read_record(&item.name).unwrap(), Crash(&incoming)).unwrap_err();
    assert_eq!(incoming.read_dir().unwrap().count(), 1);
    site.inbox.remove(&[item.path]).unwrap();
    assert_eq!(incoming.read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_stall_does_not_put_off_the_next_refill() {
    let (site, stall) = (Site::new(3), Duration::from_millis(1500));
    let item = site.message(1).unwrap();
    site.disks[2].set(Mode::Hung);
    tokio::spawn(site.inbox.clone().tend());
    tokio::time::sleep(stall).await;
    site.disks[2].set(Mode::Up);
    // The survey that stalled may bring the first copy, but not the second.
    let refilled_twice = async {
        for _ in 0..2 {
            site.disks[1].0.lock().objects.clear();
            while !site.disks[1].has(&item) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    };
    tokio::time::timeout(19 * stall, refilled_twice).await.unwrap();
}

#[test]
fn a_backup_leaves_an_item_that_is_just_arriving_to_the_inbox() {
    let site = Site::new(1);
    site.disks[0].write(&crate::Name::for_message().to_string(), b"news").unwrap();
    site.command().back_up().unwrap();
    assert_eq!(site.disks[0].list(ADOPTED).unwrap(), [""; 0]);
}

#[test]
fn damage_that_was_reported_is_known_after_a_restart_until_it_is_mended() {
    let mut site = Site::new(1);
    let item = site.message(1).unwrap();
    site.disks[0].write(&item.path, b"rotten").unwrap();
    site.tend();
    assert!(!site.inbox.examine().0.accounts_for(&item.name));
    site.restart();
    assert!(site.misses(&item));
    site.disks[0].write(&item.path, &item.bytes).unwrap();
    site.restart();
    assert!(!site.misses(&item));
}

#[test]
fn damage_that_a_backup_or_a_restore_finds_is_known_at_once_to_a_running_inbox() {
    for command in [crate::stores::Stores::back_up, crate::stores::Stores::restore] {
        let site = Site::new(1);
        let item = site.file(1).unwrap();
        // The note of the first damage is still there at the second.
        for _ in 0..2 {
            site.disks[0].write(&item.path, &item.bytes).unwrap();
            assert!(!site.misses(&item));
            site.disks[0].spoil(&item.path, Some(b"rotten"));
            command(&site.command()).unwrap();
            assert!(site.misses(&item));
        }
    }
}

#[test]
fn inboxes_that_share_a_store_learn_each_others_flaws_and_keep_no_note_of_a_mended_one() {
    let mut site = Site::new(1);
    let (items, other) = ([1, 2].map(|number| site.message(number).unwrap()), super::open(&site.disks));
    let inboxes = [site.inbox.clone(), other];
    inboxes.iter().for_each(|inbox| drop(inbox.examine()));
    for (inbox, item) in inboxes.iter().zip(&items) {
        site.disks[0].spoil(&item.path, Some(b"rotten"));
        inbox.member(0).inspect(&item.name);
        inbox.examine();
    }
    assert!(items.iter().all(|item| site.misses(item)));
    site.restart();
    assert!(items.iter().all(|item| site.misses(item)));
    items.iter().for_each(|item| site.disks[0].write(&item.path, &item.bytes).unwrap());
    assert_eq!(site.inbox.examine().0.items().count(), 2);
    assert_eq!(site.disks[0].list("flaws").unwrap(), [""; 0]);
}
