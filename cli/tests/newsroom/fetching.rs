//! Fetches from a desk that is busy, or whose own files are damaged.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use crate::browser::Running;
use crate::common::eventually;
use crate::{Newsroom, files_under, ids, noise};

fn wipe(room: &mut Newsroom) {
    room.network.kill("inbox");
    fs::remove_dir_all(room.path("site")).unwrap();
    room.start_inbox();
}

/// Items that are lost for good, as edna's last fetch has told her.
fn lose<const N: usize>(room: &mut Newsroom) -> [String; N] {
    let items = [(); N].map(|()| room.seal("--message lost"));
    room.tend_outbox();
    room.tend_outbox();
    items.iter().for_each(|item| _ = room.run(&format!("outbox --home ana --remove {item}")).ok());
    wipe(room);
    assert_eq!(ids(&room.fetch("edna")["absent"]).len(), N);
    items
}

fn damage_with_its_copy(room: &Newsroom, name: &str) {
    for ending in ["json", "json.copy"] {
        fs::write(room.path(&format!("edna/data/desk/{name}.{ending}")), [0; 512]).unwrap();
    }
}

#[test]
fn a_damaged_memory_keeps_no_item_from_her_and_undoes_no_dismissal() {
    let mut room = Newsroom::start();
    let [dismissed, missing] = lose(&mut room);
    room.run(&format!("desk dismiss --home edna {dismissed}")).ok();
    let new = room.seal("--message news");
    room.tend_outbox();
    damage_with_its_copy(&room, "memory");
    room.run("desk fetch --home edna --out edna-items").fails(1, "memory.json");
    let told = room.fetch("edna");
    assert_eq!([ids(&told["items"]), ids(&told["absent"])], [[new], [missing]]);
}

#[test]
fn an_item_whose_record_is_damaged_and_that_has_left_the_stores_stays_listed_and_keeps_its_reply() {
    let mut room = Newsroom::start();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.fetch_all("edna");
    room.tend_outbox();
    room.reply(&item, "thanks");
    damage_with_its_copy(&room, &item);
    wipe(&mut room);
    assert_eq!(room.fetch_all("edna"), [item]);
    assert_eq!(room.replies(), ["thanks"]);
}

/// No download ends while the page's folder is locked. Returns the lock.
fn start_stuck_page(room: &mut Newsroom) -> File {
    let slow = fs::create_dir(room.path("slow")).and_then(|()| File::open(room.path("slow"))).unwrap();
    slow.lock().unwrap();
    room.network.spawn("page", &["desk", "app", "--home", "edna", "--out", "slow", "--no-browser"]);
    slow
}

/// It is there once a download of the item has begun.
fn lock_of(room: &Newsroom, item: &str) -> Option<PathBuf> {
    let is_its_lock = |path: &PathBuf| path.to_str().unwrap().contains(&format!("{item}-"));
    files_under(&room.path("edna/data/desk")).into_iter().find(is_its_lock)
}

/// How many of the page's items wait for a lock.
fn begun(room: &Newsroom) -> usize {
    let (locks, pid) = (fs::read_to_string("/proc/locks").unwrap(), format!(" {} ", room.network.pid("page")));
    locks.lines().filter(|line| line.contains("->") && line.contains(&pid)).count()
}

fn await_begun(room: &Newsroom, count: usize) {
    eventually("the page has come to each item", || (begun(room) == count).then_some(()).ok_or_else(|| begun(room)));
}

#[test]
fn nine_long_downloads_hold_up_no_later_item_on_the_page() {
    let mut room = Newsroom::start();
    for number in 0..9 {
        room.seal(&format!("--message {number}"));
    }
    room.tend_outbox();
    let _slow = start_stuck_page(&mut room);
    await_begun(&room, 9);
    let later = room.seal("--message later");
    room.tend_outbox();
    eventually("it is begun", || lock_of(&room, &later).ok_or(()));
}

#[test]
fn a_message_passes_more_long_downloads_than_the_page_runs_at_once_and_all_arrive() {
    let mut room = Newsroom::start();
    fs::write(room.path("large"), noise(1, 50_000)).unwrap();
    let mut items = Vec::from_iter((0..17).map(|number| room.seal(&format!("--message {number} large"))));
    room.tend_outbox();
    let slow = start_stuck_page(&mut room);
    await_begun(&room, 16);
    items.push(room.seal("--message later"));
    room.tend_outbox();
    await_begun(&room, 17);
    assert!(lock_of(&room, &items[17]).is_some());
    drop(slow);
    for item in items {
        eventually("it arrives", || room.path(&format!("slow/{item}/certificate.json")).metadata());
    }
}

#[test]
fn a_fetch_that_is_long_over_one_item_holds_up_no_other_item_or_command() {
    let mut room = Newsroom::start();
    let ([missing], first) = (lose(&mut room), room.seal("--message first"));
    room.tend_outbox();
    let slow = start_stuck_page(&mut room);
    await_begun(&room, 1);

    let second = room.seal("--message second");
    room.tend_outbox();
    room.run(&format!("desk dismiss --home edna {missing}")).ok();
    assert_eq!(room.fetch_all("edna"), [&*first, &second]);
    await_begun(&room, 2);
    drop(slow);
    eventually("the page goes on", || room.path(&format!("slow/{first}/certificate.json")).metadata());
    assert_eq!(ids(&room.succeed("desk fetch --home edna --out slow")["items"]), [first, second]);
}

#[test]
fn a_fetch_does_not_wait_for_an_item_that_the_page_is_writing_to_its_folder() {
    let room = Newsroom::start();
    let large = room.seal("--message large");
    room.tend_outbox();
    room.fetch_all("edna");
    // This is how the page leaves things during a download.
    fs::remove_dir_all(room.path(&format!("edna-items/{large}"))).unwrap();
    let turn = File::open(lock_of(&room, &large).unwrap()).unwrap();
    turn.lock().unwrap();

    let other = room.seal("--message other");
    room.tend_outbox();
    let folder = room.path(&format!("edna-items/{other}"));
    let mut fetch = eventually("a fetch has the other item", || {
        let mut fetch =
            Running::start(&mut room.network.command(&["desk", "fetch", "--home", "edna", "--out", "edna-items"]));
        eventually("it fetches", || {
            (folder.exists() || fetch.child.try_wait().unwrap().is_some()).then_some(()).ok_or(())
        });
        folder.exists().then_some(fetch).ok_or(())
    });
    std::thread::sleep(Duration::from_secs(12));
    let has_ended = fetch.child.try_wait().unwrap().is_some();
    fetch.child.kill().unwrap();
    assert!(has_ended);

    let told = room.fetch("edna");
    assert_eq!((ids(&told["items"]), told["ok"] == true), (vec![large, other], true), "{told}");
}

#[test]
fn an_item_whose_record_is_damaged_and_that_has_left_the_stores_can_be_answered() {
    let mut room = Newsroom::start();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.fetch_all("edna");
    // Release 0.7.0 made no copy.
    fs::remove_file(room.path(&format!("edna/data/desk/{item}.json.copy"))).ok();
    room.fetch_all("edna");
    fs::write(room.path(&format!("edna/data/desk/{item}.json")), [0; 512]).unwrap();
    wipe(&mut room);
    room.fetch_all("edna");
    let ran = room.run_until(&format!("desk reply --home edna {item} thanks"), |ran| {
        ran.code == Some(0) || ran.err.contains("its record is damaged")
    });
    assert!(ran.code == Some(0), "{}", ran.err);
    assert_eq!(room.replies(), ["thanks"]);
}

/// The items that edna's fetches call absent, before her memory is damaged and after.
fn absent_across_damage(room: &Newsroom) -> [Vec<String>; 2] {
    let before = ids(&room.fetch("edna")["absent"]);
    fs::write(room.path("edna/data/desk/memory.json"), [0; 512]).unwrap();
    [before, ids(&room.fetch("edna")["absent"])]
}

#[test]
fn a_damaged_memory_undoes_no_dismissal_by_release_0_7() {
    let mut room = Newsroom::start();
    let [item] = lose(&mut room);
    room.run(&format!("desk dismiss --home edna {item}")).ok();
    // That release noted it only in the memory.
    fs::remove_file(room.path(&format!("edna/data/desk/{item}.dismissed"))).unwrap();
    fs::remove_file(room.path("edna/data/desk/memory.json.copy")).ok();
    let [before, after] = absent_across_damage(&room);
    assert_eq!(before, [""; 0]);
    assert_eq!(after, before);
}

#[test]
fn a_damaged_memory_hides_no_missing_item_that_the_log_has_pruned() {
    let mut room = Newsroom::start();
    let missing = lose::<1>(&mut room);
    room.prune_the_whole_log();
    let [before, after] = absent_across_damage(&room);
    assert_eq!(before, missing);
    assert_eq!(after, before);
}

#[test]
fn an_item_that_she_had_downloaded_is_not_opened_once_she_has_lost_its_story() {
    let room = Newsroom::start();
    let item = room.seal("--message news");
    room.tend_outbox();
    // A fetch waits for this lock when it has read an item's cover, which is all of a short one.
    fs::create_dir(room.path("items")).unwrap();
    let lock = File::open(room.path("items")).unwrap();
    lock.lock().unwrap();
    let mut fetch = Running::start(&mut room.network.command(&["desk", "fetch", "--home", "edna", "--out", "items"]));
    let waiter = format!("-> FLOCK  ADVISORY  WRITE {} ", fetch.child.id());
    eventually("it waits", || fs::read_to_string("/proc/locks").unwrap().find(&waiter).ok_or(()));
    room.run("admin stories edna --story mine").ok();
    std::thread::sleep(Duration::from_secs(1));
    drop(lock);
    assert_eq!(fetch.child.wait().unwrap().code(), Some(1));
    assert!(files_under(&room.path("items")).is_empty(), "{item}");
}
