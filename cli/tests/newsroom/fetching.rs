//! Fetches from a desk that is busy, or whose own files are damaged.

use std::fs::{self, File};

use crate::common::eventually;
use crate::{Newsroom, ids};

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

#[test]
fn a_damaged_memory_keeps_no_item_from_her_and_undoes_no_dismissal() {
    let mut room = Newsroom::start();
    let [dismissed, missing] = lose(&mut room);
    room.run(&format!("desk dismiss --home edna {dismissed}")).ok();
    let new = room.seal("--message news");
    room.tend_outbox();
    fs::write(room.path("edna/data/desk/memory.json"), [0; 512]).unwrap();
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
    fs::write(room.path(&format!("edna/data/desk/{item}.json")), [0; 512]).unwrap();
    wipe(&mut room);
    assert_eq!(room.fetch_all("edna"), [item]);
    assert_eq!(room.replies(), ["thanks"]);
}

#[test]
fn a_fetch_that_is_long_over_one_item_holds_up_no_other_item_or_command() {
    let mut room = Newsroom::start();
    let ([missing], first) = (lose(&mut room), room.seal("--message first"));
    room.tend_outbox();
    // No item can be begun in a folder that is locked.
    let slow = fs::create_dir(room.path("slow")).and_then(|()| File::open(room.path("slow"))).unwrap();
    slow.lock().unwrap();
    room.network.spawn("page", &["desk", "app", "--home", "edna", "--out", "slow", "--no-browser"]);
    let pid = format!(" {} ", room.network.pid("page"));
    let await_begun = |count| {
        eventually("the page has come to each item", || {
            let locks = fs::read_to_string("/proc/locks").unwrap();
            let begun = locks.lines().filter(|line| line.contains("->") && line.contains(&pid)).count();
            (begun == count).then_some(()).ok_or(begun)
        })
    };
    await_begun(1);

    let second = room.seal("--message second");
    room.tend_outbox();
    room.run(&format!("desk dismiss --home edna {missing}")).ok();
    assert_eq!(room.fetch_all("edna"), [&*first, &second]);
    await_begun(2);
    drop(slow);
    eventually("the page goes on", || room.path(&format!("slow/{first}/certificate.json")).metadata());
    assert_eq!(ids(&room.succeed("desk fetch --home edna --out slow")["items"]), [first, second]);
}
