//! Inboxes and their stores fail while messages and files come in.

use std::fs;
use std::net::{TcpListener, TcpStream};

use alibi_inbox::Name;
use alibi_inbox::roll::Condition::{Unread, Unwritable, Whole};

use crate::common::{Network, THIS_BUILD, eventually};
use crate::load::{Load, file, message, noise};
use crate::{FOLDERS, PORT, await_copies, await_whole, bucket_at, call_roll, copy, has, lose, site, start};

const THREE: &str = "folders = ['a', 'b', 'c']";

#[test]
fn nothing_stored_is_lost_as_each_store_in_turn_is_wiped_or_put_back_and_two_inboxes_are_killed() {
    let mut site = site(THREE);
    let inboxes = [("a", PORT), ("b", PORT + 1)];
    inboxes.into_iter().for_each(|(folder, port)| start(&mut site, folder, port));
    let load = Load::on(&inboxes.map(|(_, port)| site.address(port)));
    for (round, folder) in FOLDERS.into_iter().cycle().take(6).enumerate() {
        load.await_more();
        let stored = load.stored();
        inboxes.into_iter().for_each(|(folder, _)| site.kill(folder));
        for item in &stored {
            assert!(FOLDERS.iter().filter(|folder| has(&site.path(folder), item)).count() >= 2, "{}", item.path);
        }
        let old = format!("old-{folder}");
        if round < FOLDERS.len() {
            copy(&site, folder, &old);
            lose(&site, folder);
        } else {
            lose(&site, folder);
            copy(&site, &old, folder);
        }
        inboxes.into_iter().for_each(|(folder, port)| start(&mut site, folder, port));
        await_copies(&site, &FOLDERS, &load.stored());
    }
    let (stored, _) = load.end();
    await_whole(&site, &stored);
    await_copies(&site, &FOLDERS, &stored);
}

#[test]
fn a_store_that_is_wiped_or_damaged_while_the_inbox_runs_costs_no_answer_and_is_refilled() {
    let mut site = site(THREE);
    start(&mut site, "a", PORT);
    let load = Load::on(&[site.address(PORT)]);
    load.await_more();
    lose(&site, "b");
    load.await_more();
    let (stored, failures) = load.end();
    assert!(failures.is_empty(), "{failures:?}");
    await_copies(&site, &FOLDERS, &stored);
    await_whole(&site, &stored);

    let of_kind = |kind| Vec::from_iter(stored.iter().filter(|item| item.path.starts_with(kind)));
    for items in ["messages", "files"].map(of_kind) {
        // Whichever store is asked first for a copy, a damaged one does not spread.
        for (folder, item) in [("a", 0), ("b", 0), ("b", 1), ("c", 1)] {
            fs::write(
                site.path(folder).join(&items[item].path),
                Vec::from_iter(items[item].bytes.iter().map(|byte| !byte)),
            )
            .unwrap();
        }
        fs::remove_file(site.path("c").join(&items[2].path)).unwrap();
    }
    await_copies(&site, &FOLDERS, &stored);
    let names = fs::read_dir(site.path("a/messages")).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(names.filter(|name| name.to_string_lossy().contains(".changed-")).count(), 1, "an editor's work stays");
}

#[test]
fn what_is_on_its_way_as_the_inboxs_own_folder_is_lost_does_not_pass_for_taken() {
    let mut site = site(THREE);
    start(&mut site, "a", PORT);
    for _ in 0..4 {
        let load = Load::on(&[site.address(PORT)]);
        load.await_more();
        lose(&site, "a");
        let (stored, _) = load.end();
        await_copies(&site, &FOLDERS, &stored);
    }
}

#[test]
fn an_item_whose_last_copy_is_damaged_is_reported_as_lost() {
    let mut site = site(THREE);
    start(&mut site, "a", PORT);
    let address = site.address(PORT);
    let stored = [message(&address, noise(1, 200)), file(&address, noise(2, 200))].map(Result::unwrap);
    await_copies(&site, &FOLDERS, &stored);
    await_whole(&site, &stored);
    site.kill("a");
    stored.iter().for_each(|item| fs::write(site.path("a").join(&item.path), &item.bytes[..100]).unwrap());
    ["b", "c"].into_iter().for_each(|folder| lose(&site, folder));
    start(&mut site, "a", PORT);
    eventually("both to be missed", || {
        let found = call_roll(&site, &stored);
        (found.missing.len() == 2).then_some(()).ok_or(found)
    });
}

#[test]
fn a_hung_or_dead_store_costs_no_answer_and_without_a_majority_nothing_is_called_stored() {
    let hung = TcpListener::bind((crate::common::own_ip(), PORT)).unwrap();
    let mut site = site(&format!("folders = ['b']\n{}", bucket_at(&hung.local_addr().unwrap().to_string())));
    start(&mut site, "a", PORT);
    let (address, load) = (site.address(PORT), Load::on(&[site.address(PORT)]));
    load.await_more();
    eventually("the hung store is named", || {
        Some(call_roll(&site, &[]).stores).filter(|it| *it == [Whole, Whole, Unread]).ok_or(())
    });
    drop(hung);
    load.await_more();
    let (stored, failures) = load.end();
    assert!(failures.is_empty(), "{failures:?}");
    assert!(stored.iter().all(|item| has(&site.path("a"), item) && has(&site.path("b"), item)));

    eventually("the folder is blocked", || {
        lose(&site, "b");
        fs::write(site.path("b"), "in the way")
    });
    assert!(message(&address, noise(1, 200)).is_err() && file(&address, noise(2, 200)).is_err());
    fs::remove_file(site.path("b")).unwrap();
    assert!(has(&site.path("b"), &file(&address, noise(2, 200)).unwrap()));
}

#[test]
fn what_an_editor_took_under_an_earlier_release_stays_taken_and_is_not_lost() {
    let mut site = site(THREE);
    start(&mut site, "a", PORT);
    let address = site.address(PORT);
    let stored = [message(&address, noise(1, 9)), file(&address, noise(2, 9)), message(&address, noise(3, 9))];
    let stored = stored.map(Result::unwrap);
    await_copies(&site, &FOLDERS, &stored);
    await_whole(&site, &stored);
    site.kill("a");
    fs::write(site.path("a/format"), "1\n").unwrap();
    ["a/messages", "a/files"].into_iter().for_each(|folder| lose(&site, folder));
    // The last is destroyed everywhere.
    fs::remove_file(site.path("c").join(&stored[2].path)).unwrap();
    lose(&site, "b");
    start(&mut site, "a", PORT);
    await_copies(&site, &["b"], &stored[..2]);
    await_whole(&site, &stored);
    assert!(!stored.iter().any(|item| has(&site.path("a"), item)));
}

#[test]
fn what_is_deleted_by_hand_comes_back_and_what_is_removed_is_gone_until_it_is_sent_again() {
    let mut site = site(THREE);
    start(&mut site, "a", PORT);
    let address = site.address(PORT);
    let stored = [message(&address, noise(1, 9)), file(&address, noise(2, 9))].map(Result::unwrap);
    await_copies(&site, &FOLDERS, &stored);
    ["a/messages", "a/files"].into_iter().for_each(|folder| lose(&site, folder));
    await_copies(&site, &FOLDERS, &stored);

    let remove = ["inbox", "remove", "--folder", "a", "--stores", "stores.toml", &stored[0].path, &stored[1].path];
    site.run(&[&remove[..], &["messages/none.txt"]].concat()).fails(2, "nothing was removed");
    site.run(&remove).ok();
    await_whole(&site, &stored);
    assert!(!stored.iter().any(|item| FOLDERS.iter().any(|folder| has(&site.path(folder), item))));

    let again = [file(&address, noise(2, 9)).unwrap()];
    await_copies(&site, &FOLDERS, &again);
    assert_eq!(file(&address, noise(2, 9)).unwrap().path, again[0].path);
    site.kill("a");
    FOLDERS.into_iter().for_each(|folder| lose(&site, &format!("{folder}/files")));
    start(&mut site, "a", PORT);
    assert_eq!(call_roll(&site, &again).missing.len(), 1);
}

#[test]
fn files_are_stored_while_the_inboxs_own_folder_is_dead_even_after_a_restart() {
    let mut site = site("folders = ['b', 'c']");
    start(&mut site, "a", PORT);
    eventually("the folder is blocked", || {
        lose(&site, "a");
        fs::write(site.path("a"), "in the way")
    });
    let first = file(&site.address(PORT), noise(1, 100_000)).unwrap();
    site.kill("a");
    start(&mut site, "a", PORT);
    let stored = [first, file(&site.address(PORT), noise(2, 100_000)).unwrap()];
    assert!(stored.iter().all(|item| has(&site.path("b"), item) && has(&site.path("c"), item)));
    fs::remove_file(site.path("a")).unwrap();
    await_copies(&site, &FOLDERS, &stored);
}

#[test]
fn a_backup_under_load_has_all_that_was_stored_before_it_and_a_restore_under_load_takes_nothing_away() {
    let mut site = site(THREE);
    start(&mut site, "a", PORT);
    let load = Load::on(&[site.address(PORT)]);
    load.await_more();
    let before = load.stored();
    let back_up = ["inbox", "backup", "--folder", "a", "--stores", "stores.toml", "--to", "backup"];
    site.run(&back_up).ok();
    assert!(before.iter().all(|item| has(&site.path("backup"), item)));
    load.await_more();
    let (stored, _) = load.end();
    let (saved, unsaved): (Vec<_>, Vec<_>) = stored.iter().cloned().partition(|item| has(&site.path("backup"), item));

    site.kill("a");
    FOLDERS.into_iter().for_each(|folder| lose(&site, folder));
    start(&mut site, "a", PORT);
    assert_eq!(call_roll(&site, &stored).missing.len(), stored.len());
    let since = Vec::from_iter((0..5).map(|seed| message(&site.address(PORT), noise(seed, 9)).unwrap()));
    let restore = ["inbox", "restore", "--folder", "a", "--stores", "stores.toml", "--from", "backup"];
    let load = Load::on(&[site.address(PORT)]);
    site.run(&restore).ok();
    let (meanwhile, failures) = load.end();
    assert!(failures.is_empty(), "{failures:?}");
    assert!(FOLDERS.iter().all(|folder| saved.iter().all(|item| has(&site.path(folder), item))));
    await_copies(&site, &FOLDERS, &[since, meanwhile].concat());
    // The second load sends the first one's files again.
    let still_lost = unsaved.iter().filter(|item| !has(&site.path("a"), item));
    assert_eq!(call_roll(&site, &stored).missing, still_lost.map(|item| Name::at(&item.path).unwrap()).collect());

    fs::write(site.path("backup").join(&saved[0].path), "rot").unwrap();
    site.run(&back_up).ok();
    assert!(has(&site.path("backup"), &saved[0]));
    site.run(&["inbox", "backup", "--folder", "a", "--to", "b"]).fails(2, "neither empty nor a backup");
    site.run(&["inbox", "restore", "--folder", "a", "--from", "nowhere"]).fails(2, "no backup");
}

#[test]
fn a_store_that_is_listed_twice_is_refused_and_no_error_shows_a_key() {
    let site = site("folders = ['b', 'link']");
    fs::create_dir(site.path("b")).and_then(|()| std::os::unix::fs::symlink("b", site.path("link"))).unwrap();
    let start = ["inbox", "--folder", "a", "--stores", "stores.toml", "--listen", &site.address(PORT)];
    site.run(&start).fails(2, "twice");
    fs::write(site.path("stores.toml"), "[[bucket]]\nsecret_access_key = 'hush").unwrap();
    let ran = site.run(&start);
    assert!(ran.code == Some(2) && !ran.err.contains("hush"), "{ran:?}");
}

fn start_with_small_store(site: &mut Network, small: &str) {
    let (address, mount) = (site.address(PORT), format!("mkdir {small} && mount -t tmpfs -o size=64k small {small}"));
    let inbox = format!("{mount} && exec {THIS_BUILD} inbox --folder a --stores stores.toml --listen {address}");
    site.program = "unshare".into();
    site.spawn("a", &["--map-root-user", "--mount", "sh", "-c", &inbox]);
    eventually("the inbox listens", || TcpStream::connect(&address));
}

#[test]
#[ignore = "mounts a small disk, in a namespace of its own"]
fn a_full_own_folder_costs_no_file() {
    let mut site = site(THREE);
    start_with_small_store(&mut site, "a");
    let stored = file(&site.address(PORT), noise(1, 100_000)).unwrap();
    assert!(has(&site.path("b"), &stored) && has(&site.path("c"), &stored));
}

#[test]
#[ignore = "mounts a small disk, in a namespace of its own"]
fn a_full_store_costs_no_answer_and_is_not_taken_for_whole() {
    let mut site = site(THREE);
    start_with_small_store(&mut site, "c");
    let load = Load::on(&[site.address(PORT)]);
    eventually("the store is full", || {
        load.await_more();
        Some(call_roll(&site, &[])).filter(|it| it.stores[2] == Unwritable).ok_or(())
    });
    load.await_more();
    let (stored, failures) = load.end();
    assert!(failures.is_empty(), "{failures:?}");
    site.kill("a");
    site.program = THIS_BUILD.into();
    // The small disk has gone with its namespace, so `c` is now a bare mount point.
    fs::write(site.path("stores.toml"), "folders = ['b', 'c', 'd']").unwrap();
    start(&mut site, "a", PORT);
    await_copies(&site, &["a", "b", "d"], &stored);
    assert_eq!(site.path("c").read_dir().unwrap().count(), 0);
}

#[test]
fn no_command_writes_to_another_users_inbox() {
    let site = site(THREE);
    fs::create_dir(site.path("a")).unwrap();
    // Only root can give a folder away, and for anybody else the root folder is another's.
    if std::os::unix::fs::chown(site.path("a"), Some(54_321), None).is_err() {
        lose(&site, "a");
        std::os::unix::fs::symlink("/", site.path("a")).unwrap();
    }
    site.run(&["inbox", "restore", "--folder", "a", "--from", "backup"]).fails(2, "locked out");
    site.run(&["inbox", "remove", "--folder", "a", "messages/1.txt"]).fails(2, "locked out");
}
