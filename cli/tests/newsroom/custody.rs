//! What the desk, the outbox and the operator say of an item that falls short of two keys, or that has left its bureau.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use alibi_base::{Hash, Home, PublicKey};
use alibi_protocol::mail::custody::RELEASE;
use alibi_protocol::mail::{Label, Shelf};
use alibi_protocol::upload::{Answer, Ask, Manifest};
use serde_json::{Value, json};

use crate::{Newsroom, STORY, files_under, ids};

fn is_release(key: &std::path::Path) -> bool {
    fs::read(key).unwrap() == RELEASE
}

impl Newsroom {
    #[track_caller]
    fn must(&self, line: &str) -> String {
        self.run_until(line, |ran| ran.code == Some(0)).out
    }

    fn key_of(&self, home: &str) -> PublicKey {
        Home::new(self.path(home)).identity().unwrap().public()
    }

    /// Posts an item, which this editor fetches. Returns it, and why its sender then keeps each copy.
    fn deliver(&self, editor: &str) -> (String, Vec<Value>) {
        let item = self.seal("--message news");
        self.tend_outbox();
        self.fetch(editor);
        (item, self.kept())
    }

    fn kept(&self) -> Vec<Value> {
        self.succeed("outbox --home ana")["kept"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["state"]["keeping"].clone())
            .collect()
    }

    fn stored(&self, store: &str, start: &str) -> Vec<std::path::PathBuf> {
        let is_it = |path: &std::path::PathBuf| path.to_string_lossy().contains(&format!("/file-{start}"));
        files_under(&self.path(store).join("files")).into_iter().filter(is_it).collect()
    }

    fn remove_stored(&self, start: &str) {
        self.copies(start);
        self.remove_paths(self.stored("site/a", start));
    }

    fn remove_paths(&self, paths: impl IntoIterator<Item = std::path::PathBuf>) {
        for path in paths {
            self.must(&format!("inbox remove --folder site/a --stores stores.toml {}", path.display()));
        }
    }

    /// Edna fetches an item alone, and its sender drops it once Fay has a key. Returns it, and the keys stored since.
    fn deliver_and_add_fay(&self) -> (String, Vec<std::path::PathBuf>) {
        let (item, kept) = self.deliver("edna");
        assert_eq!(kept, ["one_key"]);
        let name = format!("key-{item}");
        self.copies(&name);
        let own = self.stored("site/a", &name);
        assert!(own.len() == 1 && !is_release(&own[0]), "{own:?}");
        self.add_editor("fay", STORY);
        crate::eventually("she drops her copy", || self.kept().is_empty().then_some(()).ok_or(()));
        let later = crate::eventually("the first store has Fay's key and the release", || {
            let later = Vec::from_iter(self.stored("site/a", &name).into_iter().filter(|path| !own.contains(path)));
            if later.len() > 1 && later.iter().any(|path| is_release(path)) { Ok(later) } else { Err(later) }
        });
        (item, later)
    }

    fn lose(&self, item: &str) {
        self.copies(&format!("item-{item}"))
            .iter()
            .for_each(|copy| fs::remove_dir_all(copy.parent().unwrap()).unwrap());
    }
}

#[test]
fn a_former_editors_word_releases_nothing_and_a_revoked_spare_is_missed_and_never_comes_back() {
    let room = Newsroom::start();
    let (item, kept) = room.deliver("edna");
    assert_eq!(kept, ["one_key"]);
    room.run("admin revoke edna").ok();
    assert!(room.run("admin revoke edna").ok().contains("Already revoked"));
    room.run("admin revoke edne").fails(2, "nobody is called");
    room.add_editor("gil", STORY);
    assert!(room.run("admin add-editor gil --story harbour --out gil").ok().contains("already done"));
    room.run("admin add-editor gil --story mines --out gil").fails(2, "not empty");
    room.must("desk spare --home gil --out stick");
    assert_eq!(room.kept(), ["unfetched"]);
    room.fetch_all("gil");
    assert!(room.kept().is_empty());

    let old = room.key_of("stick");
    assert!(room.run(&format!("admin revoke {old}")).err.contains(&item));
    room.run_until("status", |ran| ran.out.contains(&item)).fails(1, "[items_at_risk]");
    let told = room.fetch("gil");
    assert_eq!(
        (&told["ok"], &told["at_risk"]),
        (&json!(false), &json!([{"id": item, "story": STORY, "risk": "one_key"}]))
    );
    room.run("desk spare --home gil --out stick").fails(2, "revoked");
    room.run(&format!("admin sign-spare gil {old}")).fails(2, "revoked");
    let told = room.must("desk spare --home gil --out new-stick");
    room.run(told.lines().find_map(|line| line.strip_prefix("  alibi ")).unwrap()).ok();
    room.must("status");
    room.fetch_all("gil");
}

#[test]
fn an_item_that_an_earlier_release_left_with_one_key_is_found_and_no_key_goes_unasked_to_a_new_editor() {
    let room = Newsroom::start();
    room.add_editor("fay", STORY);
    let (item, kept) = room.deliver("edna");
    assert!(kept.is_empty());
    // Release 0.9.0 left none of these.
    room.remove_stored(&format!("key-{item}"));
    assert!(room.run("admin revoke fay").err.contains(&item));
    room.add_editor("gil", STORY);
    assert_eq!(ids(&room.fetch("edna")["at_risk"]), [&*item]);
    room.run_until("status", |ran| ran.out.contains("[items_at_risk]"));
    assert_eq!(ids(&room.fetch("gil")["unfetched"]), [&*item]);
    room.must("desk hand-over --home edna --story harbour");
    room.must("status");
}

#[test]
fn a_hand_over_passes_over_no_item_in_silence_and_no_bad_one_blocks_another() {
    let room = Newsroom::start();
    room.must("desk spare --home edna --out stick");
    let [lost, removed, sound] = [(); 3].map(|()| room.deliver("edna").0);
    room.remove_stored(&format!("item-{removed}"));
    room.copies(&format!("item-{lost}")).iter().for_each(|copy| fs::remove_dir_all(copy.parent().unwrap()).unwrap());
    room.run_until("desk fetch --home edna --out edna-items", |ran| ran.out.contains(&lost)).fails(1, "last copy");
    assert_eq!(ids(&room.fetch("edna")["at_risk"]), [&*lost]);

    room.add_editor("fay", STORY);
    let handed = room.run_until("desk hand-over --home edna --story harbour", |ran| ran.out.contains("to fay: 1"));
    assert!(!handed.out.contains(&removed));
    handed.fails(1, &format!("{lost}  NOT HANDED OVER"));
    let told = room.fetch("fay");
    let absence =
        |id: &str| told["absent"].as_array().unwrap().iter().find(|it| it["id"] == id).map(|it| it["absence"].clone());
    assert_eq!([absence(&lost), absence(&removed)], [Some("missing".into()), Some("fetched_before".into())]);
    assert_eq!((&told["ok"], ids(&told["items"])), (&json!(false), vec![sound.clone()]));

    // She has only what was handed to her, and the first store's copies of that are damaged.
    fs::remove_dir_all(room.path("fay/data")).unwrap();
    room.add_editor("gil", STORY);
    for key in room.stored("site/a", &format!("key-{sound}")) {
        let (mut bytes, time) = (fs::read(&key).unwrap(), key.metadata().unwrap().modified().unwrap());
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&key, bytes).and_then(|()| fs::File::open(&key)?.set_modified(time)).unwrap();
    }
    assert!(!room.must("desk hand-over --home fay --story harbour").contains("cannot open"));
    assert_eq!(ids(&room.fetch("gil")["items"]), [sound]);

    // A reporter's own program can store a file that is no parcel under an item's name.
    let name = format!("item-{}-{}.sealed", "ab".repeat(16), Shelf::of_story(STORY));
    let offer = Ask::Offer { secret: Hash::ZERO, manifest: Manifest { name, size: 0, sha256: Hash::of_parts(&[]) } };
    let (store, visit) = (alibi_inbox::Store::open(&room.path("junk")).unwrap(), Default::default());
    crate::eventually("it is stored", || {
        matches!(store.answer(offer.clone(), &visit), Answer::Stored(_)).then_some(()).ok_or(())
    });
    room.must("inbox backup --folder junk --to junk-backup");
    room.must("inbox restore --folder site/a --stores stores.toml --from junk-backup");
    room.run("desk spare --home gil --out other-stick").fails(1, "abababab");
    room.run("desk dismiss --home gil --all").ok();
    room.must("desk spare --home gil --out other-stick");
}

#[test]
fn a_release_that_its_bureau_has_lost_is_put_back() {
    let room = Newsroom::start();
    let (item, later) = room.deliver_and_add_fay();
    room.fetch_all("edna");
    room.remove_paths(later);
    assert_eq!(ids(&room.fetch("edna")["at_risk"]), [&*item]);
    room.run_until("status", |ran| ran.out.contains(&item)).fails(1, "[items_at_risk]");
    room.must("desk hand-over --home edna --story harbour");
    assert_eq!(ids(&room.fetch("fay")["items"]), [item]);
}

#[test]
fn one_key_is_told_although_the_sender_left_no_release() {
    let room = Newsroom::start();
    let (item, later) = room.deliver_and_add_fay();
    // A sender of release 0.9.0 leaves none.
    room.remove_paths(later.into_iter().filter(|path| is_release(path)));
    room.run("admin revoke fay").ok();
    assert_eq!(ids(&room.fetch("edna")["at_risk"]), [&*item]);
    room.run_until("status", |ran| ran.out.contains(&item)).fails(1, "[items_at_risk]");
}

#[test]
fn a_lost_item_without_a_release_is_missing() {
    let room = Newsroom::start();
    let [item, removed] = [(); 2].map(|()| room.deliver("edna").0);
    room.remove_stored(&format!("item-{removed}"));
    room.lose(&item);
    room.add_editor("fay", STORY);
    let absence = |told: &Value, id: &str| {
        told["absent"].as_array().unwrap().iter().find(|it| it["id"] == id).map(|it| it["absence"].clone())
    };
    let told = crate::eventually("it is missed", || {
        Some(room.fetch("fay")).filter(|told| absence(told, &item).is_some()).ok_or(())
    });
    assert_eq!(
        [absence(&told, &item), absence(&told, &removed)],
        [Some("missing".into()), Some("fetched_before".into())]
    );
    room.run("desk hand-over --home edna --story harbour").fails(1, &format!("{item}  NOT HANDED OVER"));
}

#[test]
fn an_item_that_was_removed_and_sent_again_is_sent_once_more_when_it_is_lost() {
    let room = Newsroom::start();
    let item = room.seal("--message news");
    let name = format!("item-{item}");
    let is_stored = || !room.stored("site/a", &name).is_empty();
    room.tend_outbox();
    room.remove_stored(&name);
    crate::eventually("it comes again", || {
        room.run("outbox --home ana");
        is_stored().then_some(()).ok_or(())
    });
    room.fetch("edna");
    assert_eq!(room.kept(), ["one_key"]);
    room.lose(&item);
    let told = room.run_until("outbox --home ana", |ran| is_stored() || ran.out.contains("on purpose"));
    assert!(!told.out.contains("on purpose") && is_stored());

    // Now every store goes back to just after the removal.
    room.fetch("edna");
    for copy in [&name, &format!("fetched-{item}")].into_iter().flat_map(|start| room.copies(start)) {
        let folder = copy.parent().unwrap();
        fs::remove_file(folder.ancestors().nth(2).unwrap().join("kept/files").join(folder.file_name().unwrap())).ok();
        fs::remove_dir_all(folder).unwrap();
    }
    let told = room.run_until("outbox --home ana", |ran| is_stored() || ran.out.contains("on purpose"));
    assert!(!told.out.contains("on purpose") && is_stored());
}

#[test]
fn a_revoked_senders_certificate_is_renewed_and_the_one_that_names_her_is_kept() {
    let mut room = Newsroom::start();
    let (item, _) = room.deliver("edna");
    let verify = |name: &str| format!("verify edna-items/{item}/{name} --network edna/network.toml");
    crate::eventually("it is certified", || {
        room.fetch_all("edna");
        Some(room.run(&verify("certificate.json"))).filter(|ran| ran.code == Some(0)).ok_or(())
    });
    let first = fs::read(room.path(&format!("edna-items/{item}/certificate.json"))).unwrap();
    room.run("admin revoke ana").ok();
    room.run("admin change-keys").ok();
    for name in crate::common::LOG_PORTS.map(|port| format!("log-{port}")) {
        room.network.kill(&name);
        room.network.start_node(&name);
    }
    room.run_until("status", |ran| ran.code == Some(0) && !ran.out.contains("retired"));
    room.fetch_all("edna");
    assert!(!room.run(&verify("certificate.json")).ok().contains("retired"));
    assert!(files_under(&room.path("edna-items")).iter().any(|path| fs::read(path).unwrap() == first));
}

#[test]
fn no_editor_answers_in_anothers_name_and_what_is_removed_is_gone() {
    let room = Newsroom::start();
    ["fay", "gil"].iter().for_each(|name| room.add_editor(name, STORY));
    let (item, _) = room.deliver("edna");
    let fay = Home::new(room.path("fay"));
    let (network, endpoint) =
        (alibi_records::Network::of(&fay).unwrap(), Home::new(room.network.home_of("endpoint-7400")));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let node = alibi_rpc::Node::caller(&fay.identity().unwrap(), network.directory[0].address).unwrap();
        let bureau = alibi_desk::Bureau::new(
            "paris".into(),
            &[endpoint.identity().unwrap().public()],
            &[network.directory[0].peer()],
            node,
        );
        bureau.put(STORY, Label::answered(item.parse().unwrap(), &room.key_of("gil")), None).await.unwrap();
    });
    room.fetch_all("edna");
    let listed = room.run("desk list --home edna --out edna-items").ok();
    assert!(listed.contains("answered by another editor"), "{listed}");

    room.run(&format!("desk reply --home edna {item} text edna/spare.key")).fails(2, "secret key");
    fs::create_dir(room.path("stick")).unwrap();
    room.must("desk spare --home edna --out stick/spare");
    room.run(&format!("desk reply --home edna {item} text stick")).fails(2, "secret key");

    room.reply(&item, "lighthouse");
    let desk = alibi_desk::Desk::open(&Home::new(room.path("edna"))).unwrap();
    let [page, command] = [(); 2].map(|()| alibi_desk::Tray::new(&desk, room.path("edna-items")));
    let found = || page.list(&alibi_desk::Query { words: "lighthouse".into(), ..Default::default() }).unwrap().matching;
    assert_eq!(found(), 1);
    let shown = serde_json::to_value(command.open(item.parse().unwrap()).unwrap()).unwrap();
    command.remove(shown["thread"]["replies"][0]["id"].as_str().unwrap().parse().unwrap()).unwrap();
    assert_eq!(found(), 0);

    room.must("desk fetch --home edna");
    let draft = room.path("edna-items/.alibi-draft-of-a-killed-fetch");
    fs::create_dir(&draft).and_then(|()| fs::write(draft.join("message.txt"), "news")).unwrap();
    fs::set_permissions(room.path(&format!("edna-items/{item}")), fs::Permissions::from_mode(0o500)).unwrap();
    room.run(&format!("desk remove --home edna edna-items/{item}")).ok();
    assert!(["edna-items", "edna/items"].iter().all(|folder| files_under(&room.path(folder)).is_empty()));
}
