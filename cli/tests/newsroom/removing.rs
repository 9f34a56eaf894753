//! What a removal takes, and what nothing else may.

use std::fs;

use serde_json::json;

use super::bureaus::with_lyon;
use super::waiving::tend_unprovably;
use super::{Newsroom, files_under, ids};

#[test]
fn an_item_is_removed_by_the_id_that_it_had_before_its_waiver_and_she_is_told_how_far_it_got() {
    let room = Newsroom::start();
    let posted = room.seal("--anyway -m Hello");
    let renamed = tend_unprovably(&room);
    let told = room.succeed(&format!("outbox --home ana --remove {posted:.8}"));
    assert!(renamed != posted && told["items"] == json!([]), "{told}");
    assert_eq!(told["removed"], json!({ "id": renamed, "reach": "may_have_arrived" }));

    let waiting = room.seal("-m Hello");
    assert_eq!(room.succeed(&format!("outbox --home ana --remove {waiting}"))["removed"]["reach"], "never_left");
}

#[test]
fn her_record_goes_only_when_she_asks_and_then_for_good() {
    let mut room = Newsroom::start();
    let item = room.seal("-m Hello");
    room.tend_outbox();
    room.fetch("edna");
    let recorded = |room: &Newsroom| room.succeed("sent --home ana")["items"].take();
    room.until("outbox --home ana", |told| {
        ids(&told["kept"]) == [&*item] && recorded(&room)[0]["has_certificate"] == true
    });

    // Her copy stays, so a bureau that is silent about it is a failure.
    room.network.kill("inbox");
    room.run("outbox --home ana").fails(1, "not every bureau has said");
    room.start_inbox();

    // It waits again, as after `outbox --bureau`, and cannot connect.
    let path = room.path(&format!("ana/outbox/{item}/entry.toml"));
    let stored = fs::read_to_string(&path).unwrap();
    fs::write(&path, stored.replace("is = \"stored\"", "is = \"waiting\"")).unwrap();
    room.network.kill("endpoint-7400");
    room.run("outbox --home ana").fails(1, "not every item is delivered");
    assert_eq!(recorded(&room)[0]["has_certificate"], true);
    fs::write(&path, stored).unwrap();
    room.network.start_node("endpoint-7400");

    assert!(room.run("sent --home ana --keep-none").err.contains(&format!("still has all of {item:.8}")));
    room.run("sent --home ana --keep").ok();
    room.succeed("outbox --home ana");
    assert_eq!(recorded(&room), json!([]));
}

#[test]
fn an_item_that_was_fetched_and_then_removed_goes_to_no_bureau_again() {
    let room = with_lyon();
    let [unheard, moved] = ["unheard", "moved"].map(|words| room.seal(&format!("-m {words} --bureau paris")));
    room.tend_outbox();
    room.fetch("edna");
    for item in [&unheard, &moved] {
        let [copy, ..] = room.copies(&format!("item-{item}"));
        let path = copy.strip_prefix(room.path("site/a")).unwrap().display();
        room.run(&format!("inbox remove --folder site/a --stores stores.toml {path}")).ok();
    }
    // She died as it was stored.
    let path = room.path(&format!("ana/outbox/{unheard}/entry.toml"));
    let mut entry: toml::Table = alibi_base::files::read_toml(&path).unwrap();
    entry.remove("stored_as");
    entry["state"] = toml::toml! { is = "waiting" }.into();
    alibi_base::files::write_toml(&path, &entry).unwrap();
    let [there, aside] = [format!("ana/outbox/{moved}"), "aside".into()].map(|path| room.path(&path));
    fs::rename(&there, &aside).unwrap();
    room.until("outbox --home ana", |told| told["kept"][0]["state"]["keeping"] == "removed");

    fs::rename(aside, there).unwrap();
    let told = room.succeed("outbox --home ana --bureau lyon");
    assert_eq!([0, 1].map(|number| &told["kept"][number]["state"]["keeping"]), ["removed"; 2], "{told}");
    let copies = ["site", "lyon"].into_iter().flat_map(|folder| files_under(&room.path(folder)));
    assert_eq!(copies.filter(|path| path.to_string_lossy().contains("/file-item-")).count(), 0);
}

#[test]
fn a_certificate_comes_although_she_has_since_saved_another_policy() {
    let room = Newsroom::start();
    room.add_editor("nina", super::STORY);
    room.seal("-m Hello --never NZ");
    room.tend_outbox();
    room.fetch("edna");
    room.until("outbox --home ana", |told| told["items"] == json!([]));

    // As a log that was silent in that session would have left it.
    let (ana, kept) =
        (alibi_base::Home::new(room.path("ana")).identity().unwrap(), files_under(&room.path("ana/sent")));
    let mut recorded: serde_json::Value =
        serde_json::from_slice(&alibi_seal::open(&ana, &fs::read(&kept[0]).unwrap()).unwrap()).unwrap();
    (recorded["word"], recorded["asked_ms"]) = (json!(null), json!(0));
    fs::remove_file(&kept[0]).unwrap();
    fs::write(
        kept[0].with_extension("open"),
        alibi_seal::seal(&[ana.public()], recorded.to_string().as_bytes()).unwrap(),
    )
    .unwrap();
    room.run_until("replies --home ana", |_| room.succeed("sent --home ana")["items"][0]["has_certificate"] == true);
}

#[test]
fn a_failed_read_leaves_no_item_out_of_her_record() {
    let room = Newsroom::start();
    room.add_editor("nina", super::STORY);
    let item = room.seal("-m Hello");
    room.tend_outbox();
    room.fetch("edna");
    let (cover, aside) = (room.path(&format!("ana/outbox/{item}/own.sealed")), room.path("aside"));
    fs::rename(&cover, &aside).and_then(|()| std::os::unix::fs::symlink(&cover, &cover)).unwrap();
    room.run_until("outbox --home ana", |ran| ran.code == Some(0) || ran.err.contains("own.sealed"))
        .fails(1, "own.sealed");
    fs::rename(aside, cover).unwrap();
    room.until("outbox --home ana", |told| told["items"] == json!([]));
    assert_eq!(ids(&room.succeed("sent --home ana")["items"]), [item]);
}
