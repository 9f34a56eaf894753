//! An item outlives the machine of the editor who fetched it.

use std::fs;

use alibi_base::Home;
use serde_json::Value;

use crate::{Newsroom, STORY, files_under, ids};

impl Newsroom {
    /// Posts an item, and has edna fetch it.
    fn fetched_item(&self, message: &str) -> String {
        fs::write(self.path("photo"), message.repeat(20_000)).unwrap();
        let item = self.seal(&format!("--message {message} photo"));
        self.tend_outbox();
        assert!(self.fetch_all("edna").contains(&item));
        item
    }

    /// Tends the outbox, and returns why each fetched item stays.
    fn keeping(&self) -> Vec<String> {
        let told = self.succeed("outbox --home ana");
        let kept = told["kept"].as_array().unwrap();
        assert_eq!(
            (self.path("ana/outbox").read_dir().unwrap().count(), &told["items"][0]),
            (kept.len(), &Value::Null)
        );
        kept.iter().map(|it| it["state"]["keeping"].as_str().unwrap().to_owned()).collect()
    }

    fn lose_laptop(&self) {
        ["edna", "edna-items"].iter().for_each(|folder| fs::remove_dir_all(self.path(folder)).unwrap());
        self.run("admin revoke edna").ok();
    }

    fn parcels(&self, item: &str) -> usize {
        let is_parcel = |path: &&std::path::PathBuf| path.to_string_lossy().contains(&format!("file-item-{item}"));
        files_under(&self.path("site/a/files")).iter().filter(is_parcel).count()
    }

    #[track_caller]
    fn has_whole(&self, editor: &str, item: &str) {
        let folder = format!("{editor}-items/{item}");
        self.run(&format!(
            "verify {folder}/certificate.json --network {editor}/network.toml --file {folder}/files/photo"
        ))
        .ok();
    }

    fn notes_one_key(&self) -> bool {
        self.run_until("status", |ran| ran.code == Some(0)).out.contains("only one key opens the items of \"harbour\"")
    }
}

#[test]
fn while_one_key_opens_an_item_its_sender_keeps_it_and_hands_it_to_the_next_editor_without_sending_it_again() {
    let room = Newsroom::start();
    let item = room.fetched_item("crane");
    assert_eq!(room.keeping(), ["one_key"]);
    assert!(room.run("outbox --home ana --list").ok().contains("alibi desk spare") && room.notes_one_key());
    assert!(room.fetch("edna")["lone_key"].to_string().contains("alibi desk spare"));

    room.lose_laptop();
    assert_eq!(room.keeping(), ["one_key"]);
    room.add_editor("edna", STORY);
    assert_eq!(room.keeping(), ["one_key"]);
    assert_eq!((room.fetch_all("edna"), room.parcels(&item)), (vec![item.clone()], 1));
    room.has_whole("edna", &item);

    room.add_editor("fay", STORY);
    assert_eq!(room.keeping(), [""; 0]);
    assert_eq!((room.fetch_all("fay"), room.parcels(&item), room.notes_one_key()), (vec![item], 1, false));
}

#[test]
fn a_spare_counts_once_it_has_left_her_home_and_hands_over_only_what_came_before_she_was_revoked() {
    let room = Newsroom::start();
    let item = room.fetched_item("crane");
    room.run("desk spare --home edna --out edna/stick").fails(2, "in your own folder");
    room.run("desk spare --home edna --out ana").fails(2, "not your spare");
    assert_eq!(room.keeping(), ["one_key"]);
    (0..2).for_each(|_| drop(room.run_until("desk spare --home edna --out stick", |ran| ran.code == Some(0))));
    let spare = Home::new(room.path("stick")).identity().unwrap().key_file();
    assert!(["edna", "alibi-network"].iter().all(|folder| !room.shows(folder, spare.trim().as_bytes())));
    assert_eq!((room.keeping(), room.notes_one_key()), (vec![], false));
    assert_eq!(room.fetch("edna")["lone_key"], Value::Null);

    room.lose_laptop();
    room.run("desk hand-over --home stick --story harbour").fails(1, "no other editor");
    room.add_editor("fay", STORY);
    let later = room.seal("--message later");
    room.tend_outbox();
    let told = room.fetch("fay");
    assert_eq!((&told["ok"], ids(&told["unfetched"])), (&false.into(), vec![item.clone()]));
    room.run("desk fetch --home stick --out stick-items").fails(1, "reads no item");
    room.run("desk hand-over --home stick --story sport").fails(1, "does not have the story");
    let handed = room.run_until("desk hand-over --home stick --story harbour", |ran| ran.code == Some(0)).out;
    assert!(
        handed.contains("to fay: 1\n") && handed.contains(&format!("{later}  This key cannot open it")),
        "{handed}"
    );
    assert_eq!(room.fetch_all("fay"), [&*item, &later]);
    room.has_whole("fay", &item);
    room.run_until(&format!("desk reply --home fay {item} thanks"), |ran| ran.code == Some(0));
    assert_eq!(room.replies(), ["thanks"]);

    room.network.run(&["admin", "revoke", "edna's spare"]).ok();
    room.run("desk hand-over --home stick --story harbour").fails(1, "");
}

#[test]
fn a_new_spare_counts_once_it_is_signed_and_opens_the_items_from_before() {
    let room = Newsroom::start();
    let item = room.fetched_item("crane");
    room.run_until("desk spare --home edna --out lost", |ran| ran.code == Some(0));
    assert_eq!(room.keeping(), [""; 0]);
    let told = room.run_until("desk spare --home edna --out stick", |ran| ran.code == Some(0)).out;
    room.run(told.lines().find_map(|line| line.strip_prefix("  alibi ")).unwrap()).ok();
    assert!(!room.notes_one_key());
    assert_eq!((&room.fetch("edna")["lone_key"], room.notes_one_key()), (&Value::Null, false));

    // The spare keeps a story that she loses.
    room.run("admin stories edna --story sport").ok();
    room.add_editor("fay", STORY);
    room.run("desk fetch --home fay --out fay-items").fails(1, "");
    assert!(room.run("desk dismiss --home fay --all").ok().contains(&item));
    assert_eq!(room.fetch_all("fay"), [""; 0]);
    ["edna", "lost"]
        .iter()
        .for_each(|home| room.run(&format!("desk hand-over --home {home} --story harbour")).fails(1, ""));
    room.run_until("desk hand-over --home stick --story harbour", |ran| ran.code == Some(0));
    assert_eq!(room.fetch_all("fay"), [item]);
}

#[test]
fn a_new_spare_opens_all_that_senders_have_dropped_before_the_earlier_one_is_revoked() {
    let room = Newsroom::start();
    room.run_until("desk spare --home edna --out first", |ran| ran.code == Some(0));
    let before = room.fetched_item("crane");
    let told = room.run_until("desk spare --home edna --out stick", |ran| ran.code == Some(0)).out;
    let between = room.fetched_item("hook");
    assert_eq!(room.keeping(), [""; 0]);
    room.run(told.lines().find_map(|line| line.strip_prefix("  alibi ")).unwrap()).ok();

    room.lose_laptop();
    room.add_editor("fay", STORY);
    room.run_until("desk hand-over --home stick --story harbour", |ran| ran.code == Some(0));
    assert_eq!(ids(&room.fetch("fay")["items"]), [before, between]);
}

#[test]
fn a_spare_that_was_revoked_before_it_counted_is_given_no_later_item() {
    let room = Newsroom::start();
    room.run_until("desk spare --home edna --out first", |ran| ran.code == Some(0));
    let told = room.run_until("desk spare --home edna --out stolen", |ran| ran.code == Some(0)).out;
    room.run(told.lines().find_map(|line| line.strip_prefix("  alibi ")).unwrap()).ok();
    room.network.run(&["admin", "revoke", "edna's spare"]).ok();
    let item = room.fetched_item("crane");
    let is_key = |path: &&std::path::PathBuf| path.to_string_lossy().contains(&format!("/file-key-{item}"));
    let opens = |home: &str| {
        let keys = Vec::from_iter(files_under(&room.path("site/a/files")).iter().filter(is_key).flat_map(fs::read));
        let parcel = fs::File::open(&room.copies(&format!("item-{item}"))[0]).unwrap();
        alibi_parcel::Parcel::open_with(parcel, &Home::new(room.path(home)).identity().unwrap(), &keys).is_ok()
    };
    assert!(!opens("stolen") && !opens("first"));
    room.add_editor("fay", STORY);
    assert_eq!(room.keeping(), [""; 0]);
    crate::eventually("fay has a key", || opens("fay").then_some(()).ok_or(()));
    assert!(!opens("stolen") && !opens("first"));
}

#[test]
fn items_and_replies_go_after_a_change_of_keys_to_people_who_have_either_file() {
    let mut room = Newsroom::start();
    let before = room.fetched_item("crane");
    room.run_until("desk spare --home edna --out stick", |ran| ran.code == Some(0));
    room.reply(&before, "first");
    assert_eq!(room.keeping(), [""; 0]);
    room.run("admin change-keys").ok();
    let after = room.fetched_item("hook");
    assert_eq!(room.keeping(), [""; 0]);
    room.reply(&after, "second");
    assert_eq!(room.replies(), ["first", "second"]);

    room.add_editor("fay", STORY);
    room.run_until("desk hand-over --home stick --story harbour", |ran| ran.code == Some(0));
    assert_eq!(room.fetch_all("fay"), [&*before, &after]);
    fs::copy(room.path("alibi-network/network.toml"), room.path("ana/network.toml")).unwrap();
    room.fetched_item("rope");
    assert_eq!(room.replies(), ["first", "second"]);

    // A certificate of a retired key needs the operator's list, until the log has the new key and a fetch renews it. Edna was
    // given no new file.
    let verify = |who| format!("verify {who}-items/{before}/certificate.json --network {who}/network.toml");
    assert!(!room.run(&verify("edna")).ok().contains("retired"));
    for (who, verify) in ["edna", "fay"].map(|who| (who, verify(who))) {
        fs::remove_file(room.path(&format!("{who}/vouched.list"))).unwrap();
        room.run(&verify).fails(1, "only a retired key");
        assert!(room.run(&format!("{verify} --trust-retired")).ok().contains("since been retired"));
    }
    room.run_until("status", |ran| ran.out.contains("signs with a retired key"));
    for name in crate::common::LOG_PORTS.map(|port| format!("log-{port}")) {
        room.network.kill(&name);
        room.network.start_node(&name);
    }
    room.run_until("status", |ran| ran.code == Some(0) && !ran.out.contains("retired"));
    for who in ["edna", "fay"] {
        room.fetch_all(who);
        assert!(!room.run(&verify(who)).ok().contains("retired"));
    }
}

/// The new name stands for the true one, and the item's for one that a former operator has signed for her.
#[test]
fn an_item_whose_masthead_a_retired_key_has_signed_is_shown_under_the_name_that_the_directory_has() {
    let room = Newsroom::start();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.run("admin change-keys").ok();
    let [folder, ana] = ["alibi-network", "ana"].map(|name| alibi_base::Home::new(room.path(name)));
    let (network, key) = (alibi_records::Network::of(&folder).unwrap(), ana.identity().unwrap().public());
    let renamed = alibi_records::roster::Member { key, name: "mole".into(), role: alibi_records::roster::Role::Client };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let node = alibi_rpc::Node::caller(&folder.identity().unwrap(), network.directory[0].address).unwrap();
        alibi_directory::Admin::new(&node, &network).enrol(vec![renamed]).await.unwrap();
    });
    room.fetch_all("edna");
    assert!(fs::read_to_string(room.path(&format!("edna-items/{item}/item.json"))).unwrap().contains("\"mole\""));
}

#[test]
fn a_name_that_only_a_retired_key_gives_to_a_key_that_is_not_enrolled_is_not_shown() {
    let room = Newsroom::start();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.run("admin change-keys").ok();
    room.run("admin revoke ana").ok();
    room.fetch_all("edna");
    let about = fs::read_to_string(room.path(&format!("edna-items/{item}/item.json"))).unwrap();
    assert!(about.contains("\"sender\": \"the unknown key ") && !about.contains("ana"), "{about}");
}

#[test]
fn a_kept_item_goes_again_if_its_bureau_loses_it_but_not_if_that_removes_it() {
    let room = Newsroom::start();
    let item = room.fetched_item("crane");
    assert_eq!(room.keeping(), ["one_key"]);
    room.copies(&format!("item-{item}")).iter().for_each(|copy| fs::remove_dir_all(copy.parent().unwrap()).unwrap());
    crate::eventually("it is back", || {
        room.tend_outbox();
        (room.parcels(&item) == 1).then_some(()).ok_or(())
    });
    assert_eq!(room.keeping(), ["one_key"]);

    let [copy, ..] = room.copies(&format!("item-{item}"));
    room.run(&format!("inbox remove --folder site/a --stores stores.toml {}", copy.display())).ok();
    room.add_editor("fay", STORY);
    assert_eq!((room.keeping(), room.parcels(&item)), (vec!["removed".into()], 0));
    room.run(&format!("outbox --home ana --remove {item}")).ok();
    assert_eq!(room.keeping(), [""; 0]);
}

#[test]
fn a_revoked_editors_folder_that_still_has_her_spare_learns_of_no_later_item_until_the_operator_says_so() {
    let room = Newsroom::start();
    let earlier = room.fetched_item("crane");
    let told = room.run("admin revoke edna").ok();
    room.add_editor("fay", STORY);
    let later = room.seal("--message later");
    room.run("outbox --home ana");
    fs::rename(room.path("edna/spare.key"), room.path("edna/identity.key")).unwrap();
    let refused = room.run("desk hand-over --home edna --story harbour");
    assert!(refused.code != Some(0) && ![&earlier, &later].iter().any(|it| refused.out.contains(*it)), "{refused:?}");

    room.run(&told.split('`').nth(1).unwrap().replace("alibi ", "").replace("STORY", STORY)).ok();
    room.run_until("desk hand-over --home edna --story harbour", |ran| ran.out.contains(&later));
    assert!(room.fetch_all("fay").contains(&earlier));
}
