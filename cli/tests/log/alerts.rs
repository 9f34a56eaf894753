//! What becomes of Unproved receipts, all-clears and shifts. The simulator's tests show when a client signs those.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use alibi_records::receipts::{AllClear, Context, ItemTag, Run, Shift};
use serde_json::Value;

use super::browser::{Browser, Running};
use super::*;

/// It would make a file in a shell, and an element in a page.
const STORY: &str = "$(touch made) <img src=x>";

/// Saves a session whose second and fourth round trips are late. Only the second is in the shift, which is saved twice.
async fn shift(room: &Newsroom, story: &str, during_us: u32) -> ClaimId {
    shift_of(room, room.reporter(story, never(&["RU"])).await, during_us).await
}

async fn shift_of(room: &Newsroom, mut reporter: Reporter, during_us: u32) -> ClaimId {
    let shift = Shift { stage: 1, before_us: 6_000, during_us, seqs: 1..2 };
    let shift = Signed { run: Run::shift(&reporter.identity, reporter.context().hash(), shift), ..reporter.open() };
    let claims = reporter.run(room.snapshot, [true, false, true, false]);
    for signed in [&reporter.open(), &claims, &shift, &shift, &reporter.close()] {
        room.save(signed).await;
    }
    ClaimId { session: reporter.context().session.id(), seq: 1 }
}

fn desk(room: &Newsroom, home: &str) -> Running {
    desk_with(room, home, "")
}

/// Her program keeps each alert, and `then` does this.
fn desk_with(room: &Newsroom, home: &str, then: &str) -> Running {
    let program = room.rig.path().join(format!("{home}.sh"));
    fs::write(&program, format!("#!/bin/sh\n[ $# = 0 ] && cat >> {home}.alerts{then}\n")).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o700)).unwrap();
    Running::start(room.rig.command().args(["desk", "app", "--no-browser", "--home", home, "--on-alert"]).arg(program))
}

/// Waits until the program has had the shift to this time, and returns all that it has had.
async fn alerts_until(room: &Newsroom, home: &str, during_us: u32) -> Vec<Value> {
    let read = async || {
        let text = fs::read_to_string(room.rig.path().join(format!("{home}.alerts"))).ok()?;
        let alerts: Vec<Value> = text.lines().map(serde_json::from_str).collect::<Result<_, _>>().ok()?;
        alerts.iter().any(|alert| alert["during_us"] == during_us).then_some(alerts)
    };
    eventually("an alert", read).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shift_reaches_its_own_editors_page_and_program_as_text_even_if_her_desk_was_stopped() {
    let room = Newsroom::start().await;
    let mut running = desk(&room, "editor");
    let url = running.url();
    let mut page = Browser::open(&url);
    page.shows("#watching", "Watching");
    assert_says(&room.alibi("desk app --home editor", 2), "served already");
    assert_says(&room.alibi("desk app --home editor --on-alert editor/network.toml", 2), "not a program");
    for (script, words) in [("#!/bin/sh\r\ntrue\r\n", "Windows line endings"), ("#!/no/shell\n", "its first line")] {
        let path = room.rig.path().join("unfit");
        std::fs::write(&path, script).unwrap();
        std::fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o700)).unwrap();
        assert_says(&room.alibi("desk app --home editor --on-alert unfit", 2), words);
    }

    shift(&room, STORY, 40_000).await;
    let alerts = alerts_until(&room, "editor", 40_000).await;
    assert!(alerts.len() == 1 && alerts[0]["story"] == STORY && alerts[0]["stage"] == 2, "{alerts:?}");
    page.shows("#alert-list", STORY);
    page.shows("#alert-list", "to bureau rose from 6.000 ms to 40.000 ms");
    assert!(page.eval("document.images.length") == 0 && !room.rig.path().join("made").exists());
    page.click("#clear");
    page.until("document.getElementById('alerts').hidden");
    assert!(!alerts[0]["words"].as_str().unwrap().contains("waived"));

    let mut waiving = room.reporter(STORY, never(&["RU"])).await;
    waiving.change(|context| context.session.waived.never = std::mem::take(&mut context.policy.never));
    let late = Shift { stage: 1, before_us: 6_000, during_us: 45_000, seqs: 1..2 };
    let late = Signed { run: Run::shift(&waiving.identity, waiving.context().hash(), late), ..waiving.open() };
    for signed in [&waiving.open(), &late] {
        room.save(signed).await;
    }
    page.shows("#alert-list", "She had waived all of her policy");
    assert!(!page.text("#alerts").contains("stopped using"));
    alerts_until(&room, "editor", 45_000).await;
    page.assert_clean(&url);

    drop(running);
    shift(&room, "other", 50_000).await;
    let other = room.rig.enrol("other", Role::auditor(Some(vec!["other".into()]))).await.unwrap();
    room.rig.home("other", &other).unwrap();
    let _running = ["editor", "other"].map(|home| desk(&room, home));
    assert_eq!(alerts_until(&room, "editor", 50_000).await.last().unwrap()["is_live"], false);
    // Shifts that a desk reads at once come in any order.
    alerts_until(&room, "other", 50_000).await;
    shift(&room, "other", 60_000).await;
    assert_eq!(alerts_until(&room, "other", 60_000).await.len(), 2);
}

/// Saves a session of today's client, whose second and fourth round trips are late, and an all-clear for these.
async fn late(room: &Newsroom, story: &str, cleared: &[u64]) {
    let plain = room.reporter(story, never(&["RU"])).await;
    let Context { session, policy, hops, .. } = Context::clone(plain.context());
    let mut reporter =
        Reporter::new(plain.identity, session.with_all_clears(), policy, hops, &room.endpoint.1).unwrap();
    room.save(&reporter.open()).await;
    room.save(&reporter.run(room.snapshot, [true, false, true, false])).await;
    for &seq in cleared {
        let run = Run::all_clear(&reporter.identity, reporter.context().hash(), AllClear { seqs: vec![seq] });
        room.save(&Signed { run, ..reporter.open() }).await;
    }
    room.save(&reporter.close()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unproved_receipt_raises_an_alert_unless_it_is_cleared_or_its_client_signs_no_all_clears() {
    let room = Newsroom::start().await;
    let mut older = room.reporter("older", never(&["RU"])).await;
    room.save(&older.open()).await;
    room.save(&older.run(room.snapshot, [false; 3])).await;
    late(&room, "cleared", &[1, 3]).await;
    late(&room, "missed", &[1]).await;
    // It is stopped while it waits for the all-clear.
    let (running, kept) = (desk(&room, "editor"), room.rig.path().join("editor/data/desk/alerts.json"));
    eventually("its place", async || fs::read_to_string(&kept).ok()?.find("missed")).await.unwrap();
    drop(running);
    let mut running = desk(&room, "editor");
    let mut page = Browser::open(&running.url());
    page.shows("#alert-list", "a round trip was late, and its circuit did not recover: the stage from");
    page.click("#clear");
    page.until("document.getElementById('alerts').hidden");

    late(&room, "cleared", &[3, 1]).await;
    tokio::join!(late(&room, "one", &[]), late(&room, "two", &[]), late(&room, "three", &[]));
    page.shows("#alert-list summary", "3 alerts of 3 reporters");
    let stories = async || {
        let text = fs::read_to_string(room.rig.path().join("editor.alerts")).ok()?;
        let alerts: Vec<Value> = text.lines().map(serde_json::from_str).collect::<Result<_, _>>().ok()?;
        assert!(alerts.iter().all(|alert| alert["cause"] == "late"), "{alerts:?}");
        let stories = Vec::from_iter(alerts.iter().map(|alert| alert["story"].as_str().unwrap().to_owned()));
        Some(stories.into_iter().collect::<std::collections::BTreeSet<_>>()).filter(|stories| stories.len() >= 4)
    };
    assert_eq!(Vec::from_iter(eventually("four alerts", stories).await.unwrap()), ["missed", "one", "three", "two"]);
    room.alibi("audit --home editor --story cleared --bundle all.bundle --tolerate narrow=4", 0);
    room.alibi("verify all.bundle --network editor/network.toml", 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_names_the_largest_shift_first_and_its_page_ranks_their_receipts_above_other_delays() {
    let room = Newsroom::start().await;
    let [less, more] = [shift(&room, STORY, 40_000).await, shift(&room, STORY, 90_000).await];
    let told = room.alibi("audit --home editor --page audit.html --bundle all.bundle --tolerate narrow=4", 0);
    let shifts = told.split_once("such as a diversion causes (2):\n").expect(&told).1;
    assert_says(shifts.lines().next().unwrap(), "to 90.000 ms");
    assert_says(&room.alibi("verify all.bundle --network editor/network.toml", 0), "to 90.000 ms");

    let mut page = Browser::open(&format!("file://{}", room.rig.path().join("audit.html").display()));
    page.shows("#findings li", "Lasting shift 1 of 2");
    let kinds =
        page.eval("[...document.querySelectorAll('#rows td:last-child')].slice(0, 4).map((cell) => cell.textContent)");
    assert_eq!(kinds, serde_json::json!(["Lasting shift", "Lasting shift", "Narrow miss", "Narrow miss"]));
    for (row, id) in [(1, more), (2, less)] {
        page.click(&format!("#rows tr:nth-child({row})"));
        page.shows("#facts", &id.to_string());
    }
    for (verdict, count) in [("Lasting shift", 2), ("Narrow miss", 4), ("Unproved", 4)] {
        page.fill("[name=verdict]", verdict);
        assert!(page.text("#totals").starts_with(&format!("0 Proved, {count} Unproved")), "{verdict}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_desk_raises_each_of_one_reporters_diversions_that_it_missed() {
    let room = Newsroom::start().await;
    let first = room.reporter("harbour", never(&["RU"])).await;
    let second = room.session(first.identity.clone(), 0, "harbour", never(&["RU"]));
    shift_of(&room, first, 40_000).await;
    shift_of(&room, second, 50_000).await;
    let _running = desk(&room, "editor");
    assert_eq!(alerts_until(&room, "editor", 50_000).await.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_alert_on_which_her_program_fails_is_tried_again_only_after_the_next() {
    let room = Newsroom::start().await;
    shift(&room, "first", 40_000).await;
    shift(&room, "second", 50_000).await;
    let _running = desk_with(&room, "editor", "; exit 1");
    let alerts = alerts_until(&room, "editor", 50_000).await;
    assert_eq!(alerts[1]["during_us"], 50_000);
}

#[test]
fn a_desk_raises_what_it_missed_days_ago_in_a_shard_where_it_has_no_place() {
    // Dropping it would wait for the replicas in this process, which may never end once their folders are gone.
    std::mem::ManuallyDrop::new(tokio::runtime::Runtime::new().unwrap()).block_on(miss_a_shift_in_a_new_shard());
}

async fn miss_a_shift_in_a_new_shard() {
    let mut room = Newsroom::start().await;
    let (running, kept) = (desk(&room, "editor"), room.rig.path().join("editor/data/desk/alerts.json"));
    shift(&room, "first", 40_000).await;
    eventually("its place", async || std::fs::metadata(&kept).ok()).await.unwrap();
    drop(running);
    room.rig.add_shard(1).await.unwrap();
    let ana = room.reporter("second", never(&["RU"])).await.identity;
    shift_of(&room, room.session(ana, 1, "second", never(&["RU"])), 50_000).await;

    // The replicas move into this process, whose clock can be stepped.
    room.rig.logs.retain(|(shard, _), _| *shard == 0);
    alibi_net::clock::adjust(2 * 86_400_000, 0);
    let mut replicas = Vec::new();
    for number in 0..alibi_logbench::REPLICAS {
        replicas.push(alibi_log::Server::start(&room.rig.log_home(1, number)).await.unwrap());
    }
    let _running = desk(&room, "editor");
    alerts_until(&room, "editor", 50_000).await;
}

impl Newsroom {
    /// Stops the shard and the witnesses, does something with each one's disk and a place for a copy, and starts them.
    async fn with_the_shards_disks(&mut self, change: impl Fn(&Path, &Path)) {
        self.rig.logs.clear();
        self.rig.witnesses.clear();
        let replicas = (0..alibi_logbench::REPLICAS).map(|number| self.rig.log_home(0, number));
        for home in replicas.chain((0..WITNESSES).map(|number| self.rig.witness_home(number))) {
            change(&home.data(), &home.path().join("old-disk"));
        }
        (0..WITNESSES).for_each(|number| self.rig.start_witness(number).unwrap());
        (0..alibi_logbench::REPLICAS).for_each(|number| self.rig.start_log(0, number).unwrap());
        let submitter = eventually("a submitter", async || self.rig.submitter(&self.endpoint.0).await.ok()).await;
        self.submitter = submitter.unwrap();
    }

    /// Has a desk read a history that the shard then loses with its witnesses, and grows the next past that one's end.
    async fn go_back_behind(&mut self, read: impl AsyncFnOnce(&Self), next: impl AsyncFnOnce(&Self, Identity)) {
        let ana = self.reporter("harbour", never(&["RU"])).await.identity;
        let grow = async |room: &Self, sessions: usize| {
            for _ in 0..sessions {
                room.save_session(room.session(ana.clone(), 0, "harbour", never(&["RU"])), 1).await;
            }
        };
        let copy = |data: &Path, old: &Path| _ = Command::new("cp").arg("-r").args([data, old]).status().unwrap();
        self.with_the_shards_disks(copy).await;
        grow(self, 25).await;
        read(self).await;
        let put_back = |data: &Path, old: &Path| fs::remove_dir_all(data).and_then(|()| fs::rename(old, data)).unwrap();
        self.with_the_shards_disks(put_back).await;
        next(self, ana.clone()).await;
        grow(self, 30).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_desk_raises_a_shift_that_a_shard_saved_behind_its_place_after_going_back() {
    let mut room = Newsroom::start().await;
    let read = async |room: &Newsroom| {
        shift(room, "first", 40_000).await;
        let (_running, kept) = (desk(room, "editor"), room.rig.path().join("editor/data/desk/alerts.json"));
        eventually("its place", async || fs::read_to_string(&kept).ok()?.find("during_us")).await.unwrap();
    };
    let next =
        async |room: &Newsroom, ana| _ = shift_of(room, room.session(ana, 0, "next", never(&["RU"])), 50_000).await;
    room.go_back_behind(read, next).await;
    let _running = desk(&room, "editor");
    alerts_until(&room, "editor", 50_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_desk_learns_of_a_delivery_that_a_shard_saved_behind_its_place_after_going_back() {
    let mut room = Newsroom::start().await;
    let fetch = |room: &Newsroom| room.alibi("desk fetch --home editor --out items", 1);
    let mut id = None;
    let next = async |room: &Newsroom, ana: Identity| id = Some(deliver(room, ana, 0).await);
    room.go_back_behind(async |room| _ = fetch(room), next).await;
    fetch(&room);
    assert_says(&room.file("editor/data/desk/memory.json"), &id.unwrap().to_string());
}

/// Has this shard save her word that the present endpoint has her one item. Returns the item's id.
async fn deliver(room: &Newsroom, ana: Identity, shard: u16) -> alibi_protocol::mail::ItemId {
    let (item, plain) = (ItemTag([7; 16]), room.session(ana.clone(), shard, "harbour", never(&["RU"])));
    let Context { session, policy, hops, .. } = Context::clone(plain.context());
    let sender = Reporter::new(ana, Session { item: Some(item), ..session }, policy, hops, &room.endpoint.1).unwrap();
    room.save(&sender.open()).await;
    room.save(&Signed { run: Run::delivery(&sender.identity, sender.context().hash()), ..sender.open() }).await;
    alibi_protocol::mail::ItemId::new(&sender.identity.public(), item)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_desk_keeps_for_its_replies_the_bureau_of_an_items_delivery_in_each_shard() {
    let mut room = Newsroom::start().await;
    room.rig.add_shard(1).await.unwrap();
    let ana = room.reporter("harbour", never(&["RU"])).await.identity;
    let id = deliver(&room, ana.clone(), 1).await;
    room.endpoint = room.rig.add_anchors(&[(Some("lyon"), point(PARIS))]).await.unwrap().remove(0);
    room.submitter = room.rig.submitter(&room.endpoint.0).await.unwrap();
    deliver(&room, ana, 0).await;
    room.alibi("desk fetch --home editor --out items", 1);
    let memory: Value = serde_json::from_str(&room.file("editor/data/desk/memory.json")).unwrap();
    assert_eq!(memory["last_bureaus"][id.to_string()], serde_json::json!({ "0": "lyon", "1": "paris" }));
}
