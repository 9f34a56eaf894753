//! What a sender learns when an anchor is disowned just after it has timed her, or long after.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::time::SystemTime;

use alibi_base::Home;
use alibi_client::{Client, Profile, Reporter};
use alibi_newsroom::mail::{Fetched, Host, Item, News, Outbox};
use alibi_newsroom::transfer::Line;
use alibi_newsroom::transfer::upload::Upload;
use alibi_proof::Country;
use alibi_protocol::service::Request;
use alibi_records::receipts::Day;
use alibi_records::word::Fall;
use alibi_stream::Carrier;
use rustix::process::Signal;
use serde_json::Value;

use crate::bureaus::{BESIDE_LYON, with_wide_lyon};
use crate::common::{LOG_PORTS, eventually};
use crate::pages::Page;
use crate::{Newsroom, STORY, ids};

/// After a reboot, the bureau's disc rests on the landmark.
fn rest_on_the_tower(room: &mut Newsroom) {
    room.network.kill("endpoint-7400");
    room.network.environment = Box::new(|_| vec![(alibi_survey::REBOOTS_VARIABLE, "1".into())]);
    room.network.start_node("endpoint-7400");
    room.network.await_status("has a proved disc");
}

/// Notes the countries that any session avoids.
#[derive(Default)]
struct Watchful(RefCell<Vec<Country>>);

impl Host for Watchful {
    async fn connect(&self, reporter: &Reporter, profile: Profile) -> anyhow::Result<Line> {
        self.0.borrow_mut().extend(&profile.policy.never);
        Ok(Line::when_ready(Client::start(reporter, profile)?).await?.0)
    }

    async fn stopped(&self) {
        std::future::pending().await
    }

    fn tell(&self, _: &Item, _: News<'_>) {}
}

pub fn withdraw_the_disowning(room: &Newsroom) {
    room.run(&format!("admin disown tower --from {}", Day(Day::of(SystemTime::now()).0 + 2))).ok();
}

/// Returns the id of an item that an editor has, and whose receipts are all saved.
fn hand_over_news(room: &Newsroom) -> String {
    let item = room.seal("--message news");
    room.tend_outbox();
    room.fetch_all("edna");
    assert_eq!(room.tend_outbox(), [""; 0]);
    room.succeed("send note --home ana");
    item
}

fn disown_the_tower(room: &Newsroom) {
    room.run("admin resurvey paris").ok();
    room.run("admin disown tower --from 2020-01-01").ok();
}

#[test]
fn an_items_verdict_covers_every_round_trip_of_the_attempt_in_hand() {
    let mut room = Newsroom::start();
    fs::write(room.path("note"), "news").unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let ana = Reporter::open(Home::new(room.path("ana"))).unwrap();
    let mut profile = ana.profile(Default::default(), None).unwrap();
    profile.item = Some(alibi_records::receipts::ItemTag([7; 16]));
    let upload = Upload::of_item(room.path("note"), &ana, &profile, true, Default::default()).unwrap();
    let line = Line::new(Client::start(&ana, profile).unwrap());
    runtime.block_on(upload.send(&line, |_| {})).unwrap();
    runtime.block_on(line.tally().wait_for(|tally| tally.pending.trips == 0)).unwrap();

    // The tower times only later round trips, and the log is silent when she asks.
    rest_on_the_tower(&mut room);
    let prove = async || line.call_to_prove(Request::Bureaus).await.ok()?.1?.await.ok();
    eventually("a round trip is Proved", || runtime.block_on(prove()).ok_or(()));
    LOG_PORTS.iter().for_each(|port| room.network.signal(&format!("log-{port}"), Signal::STOP));
    disown_the_tower(&room);
    let told = eventually("an answer", || runtime.block_on(upload.earlier(&line)).ok_or(()));
    assert!(matches!(told.fall(), Some(Fall::Certain(_))), "{told:?}");
}

#[test]
fn a_sender_learns_of_a_disowning_and_of_its_correction_after_an_editor_has_her_item() {
    let mut room = Newsroom::start();
    rest_on_the_tower(&mut room);
    let hand_over = |message: &str| {
        let item = room.seal(&format!("--never NZ --message {message}"));
        room.tend_outbox();
        room.fetch_all("edna");
        assert_eq!(room.tend_outbox(), [""; 0]);
        item
    };
    let timed = hand_over("first");
    // A stall can leave its last receipts to her next command.
    room.succeed("send note --home ana");
    disown_the_tower(&room);
    let mut page = Page::open(&mut room.network.command(&["app", "--home", "ana"]));
    page.tab.shows("#fallen", "have fallen");
    page.assert_clean();
    drop(page);
    room.run_until("desk fetch --home edna --out edna-items", |ran| ran.out.contains(&timed)).fails(1, "FAILS");
    room.run(&format!("desk dismiss --home edna {timed}")).ok();
    hand_over("second");
    assert_eq!(ids(&room.succeed("outbox --home ana")["fallen"]), [&*timed]);
    assert!(!room.shows("ana/fetched", STORY.as_bytes()));

    withdraw_the_disowning(&room);
    room.until("replies --home ana", |told| told["fallen"].as_array().is_some_and(Vec::is_empty));
    room.run("admin disown tower --from 2021-01-01").ok();
    let (ana, host) = (Reporter::open(Home::new(room.path("ana"))).unwrap(), Watchful::default());
    eventually("she has the list", || tokio::runtime::Runtime::new().unwrap().block_on(Fetched::of(&ana).judge(&host)));
    assert!(!host.0.borrow().contains(&"NZ".parse().unwrap()), "nothing is asked about the items");
    room.run_until("outbox --home ana", |ran| ran.err.contains(&format!("a machine that timed {timed:.8}")));
    room.run(&format!("outbox --home ana --remove {timed:.8}")).ok();
    assert_eq!(ids(&room.succeed("outbox --home ana")["fallen"]), [""; 0]);
}

#[test]
fn a_sender_learns_that_her_own_bureau_is_disowned() {
    let room = crate::bureaus::with_lyon();
    let item = hand_over_news(&room);
    room.run("admin disown paris --from 2020-01-01").ok();
    room.until("outbox --home ana", |told| ids(&told["fallen"]) == [&*item]);
}

#[test]
fn the_outboxs_json_does_not_pass_a_disowned_item_whose_shard_is_down() {
    let mut room = Newsroom::start();
    rest_on_the_tower(&mut room);
    let is_proved = |told: &Value| told["items"][0]["state"]["facts"]["content"] == "proved";
    eventually("an item is stored and Proved", || {
        let (item, told) = (room.seal("--message news"), room.succeed("outbox --home ana"));
        is_proved(&told).then_some(()).ok_or_else(|| (told, room.run(&format!("outbox --home ana --remove {item}"))))
    });
    fs::write(room.path("more.toml"), format!("log_shards = [[{:?}]]", room.network.address(7110))).unwrap();
    let added = room.run("admin add more.toml").ok();
    room.network.start_listed(&added);
    room.network.await_status("log-1");
    disown_the_tower(&room);
    LOG_PORTS.iter().for_each(|port| room.network.kill(&format!("log-{port}")));

    room.until("outbox --home ana", |told| told["items"][0]["state"]["facts"]["content"] == "not_proved");
    assert!(!is_proved(&room.succeed("outbox --home ana --list")));

    LOG_PORTS.iter().for_each(|port| room.network.start_node(&format!("log-{port}")));
    withdraw_the_disowning(&room);
    room.until("outbox --home ana", |told| told["ok"] == true && is_proved(told));
}

#[test]
fn a_note_that_lacks_its_anchors_gets_them_from_the_log_and_is_in_doubt_until_then() {
    let mut room = Newsroom::start();
    let item = hand_over_news(&room);
    // As release 0.8.0 wrote it.
    let note = crate::files_under(&room.path("ana/fetched")).pop().unwrap();
    let released = format!("{}-{}-false", note.display(), alibi_base::Hash::ZERO);
    let policy = Reporter::open(Home::new(room.path("ana"))).unwrap().settings.policy.unwrap();
    alibi_client::write_home_file(released.as_ref(), &policy).unwrap();
    fs::remove_file(&note).unwrap();
    rest_on_the_tower(&mut room);
    disown_the_tower(&room);
    withdraw_the_disowning(&room);
    room.fetch("edna");
    fs::copy(room.path("edna/disowned.toml"), room.path("ana/disowned.toml")).unwrap();
    let fallen = &room.succeed("outbox --home ana --list")["fallen"];
    assert!(ids(fallen) == [&*item] && fallen[0]["is_certain"] == false, "{fallen}");
    room.until("outbox --home ana", |told| ids(&told["fallen"]).is_empty());
    assert!(note.exists());
}

#[test]
fn the_outbox_fails_while_it_cannot_ask_whether_the_proofs_of_a_fetched_item_hold() {
    let mut room = Newsroom::start();
    rest_on_the_tower(&mut room);
    let item = hand_over_news(&room);
    room.run("settings --home ana --never FR").ok();
    disown_the_tower(&room);
    room.run("outbox --home ana").fails(1, &format!("{item:.8}"));
    room.run("outbox --home ana --list").ok();
    room.until("replies --home ana --never NZ", |told| ids(&told["fallen"]) == [&*item]);
    room.run(&format!("outbox --home ana --remove {item:.8}")).ok();
    room.run("outbox --home ana").ok();
}

/// The only bureau that is left lies beside a country that the item avoided.
#[test]
fn a_sender_learns_of_a_disowning_although_the_items_policy_and_her_own_cannot_both_be_proved() {
    let room = with_wide_lyon();
    let item = room.seal(&format!("--message news --bureau paris --never {BESIDE_LYON}"));
    room.tend_outbox();
    room.fetch_all("edna");
    assert_eq!(room.tend_outbox(), [""; 0]);
    room.run("admin disown paris --from 2020-01-01").ok();
    let told = room.until("outbox --home ana", |told| ids(&told["fallen"]) == [&*item]);
    assert!(told["fallen"][0]["is_certain"] == true && told["unjudged"].is_null(), "{told}");
}

#[test]
fn an_item_that_an_editor_has_leaves_the_outbox_although_she_has_since_forbidden_its_bureau() {
    let room = with_wide_lyon();
    let item = room.seal("--message news --bureau lyon");
    room.tend_outbox();
    room.run(&format!("settings --home ana --never {BESIDE_LYON}")).ok();
    room.run("outbox --home ana").fails(1, "that you now forbid");
    assert_eq!(ids(&room.succeed("outbox --home ana --list")["items"]), [item]);
    room.fetch_all("edna");
    assert_eq!(room.tend_outbox(), [""; 0]);
}

#[test]
fn asking_after_an_item_avoids_what_she_has_forbidden_since_but_not_what_she_set_aside_for_it() {
    let room = Newsroom::start();
    room.run("settings --home ana --never FR").ok();
    room.seal("--message news --never NZ");
    room.tend_outbox();
    room.run("settings --home ana --never FR,FJ").ok();
    let (ana, host) = (Reporter::open(Home::new(room.path("ana"))).unwrap(), Watchful::default());
    tokio::runtime::Runtime::new().unwrap().block_on(Outbox::of(&ana).tend(None, &host)).unwrap();
    assert_eq!(BTreeSet::from_iter(host.0.take()), ["FJ", "NZ"].map(|code| code.parse().unwrap()).into());
}

#[test]
fn what_she_set_aside_for_one_item_is_still_avoided_in_asking_after_another() {
    let room = Newsroom::start();
    for saved in ["FJ", "WS"] {
        room.run(&format!("settings --home ana --never {saved}")).ok();
        room.seal("--message news --never NZ");
    }
    room.tend_outbox();
    room.run("settings --home ana --never FJ").ok();
    let (ana, host) = (Reporter::open(Home::new(room.path("ana"))).unwrap(), Watchful::default());
    tokio::runtime::Runtime::new().unwrap().block_on(Outbox::of(&ana).tend(None, &host)).unwrap();
    assert!(host.0.take().contains(&"FJ".parse().unwrap()));
}

#[test]
fn an_item_that_an_editor_has_fetched_meanwhile_counts_as_delivered_and_one_that_was_removed_does_not() {
    let room = Newsroom::start();
    room.add_editor("fay", crate::STORY);
    let (item, ana) = (hand_over_news(&room), Reporter::open(Home::new(room.path("ana"))).unwrap());
    let (runtime, outbox) = (tokio::runtime::Runtime::new().unwrap(), Outbox::of(&ana));
    let deliver = || runtime.block_on(outbox.deliver(item.parse().unwrap(), &Watchful::default())).unwrap();
    assert!(deliver().is_some_and(|facts| !facts.all_proved && !facts.content_proved));
    outbox.remove(&item).unwrap();
    assert!(deliver().is_none());
}
