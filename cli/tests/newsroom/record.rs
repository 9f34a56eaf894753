//! A reporter's record of what she sent, and her page on a phone.

use std::fs;

use serde_json::{Value, json};

use crate::common::{FAR, eventually};
use crate::pages::Page;
use crate::{Newsroom, STORY, files_under, ids};

const MARKUP: &str = "secret-<img/src=x/onerror=window.broken=1>";

/// With a second editor, an item leaves the outbox once one has it.
fn start() -> Newsroom {
    let room = Newsroom::start();
    room.add_editor("nina", STORY);
    room
}

fn deliver(room: &Newsroom, arguments: &str) -> String {
    let item = room.seal(arguments);
    room.tend_outbox();
    room.fetch_all("edna");
    assert_eq!(room.tend_outbox(), [""; 0]);
    item
}

fn record(room: &Newsroom) -> Value {
    room.succeed("sent --home ana")["items"].take()
}

/// A stall can leave a certificate to her next asking for replies.
fn certified(room: &Newsroom) -> Value {
    eventually("each has its certificate", || {
        let items = record(room);
        if items.as_array().unwrap().iter().all(|item| item["has_certificate"] == true) {
            return Ok(items);
        }
        room.replies();
        Err(items)
    })
}

#[test]
fn her_page_keeps_what_she_sent_sealed_with_a_certificate_that_verifies_until_she_turns_that_off() {
    let room = start();
    fs::write(room.path("secret-scan"), "secret-bytes").unwrap();
    let countries = format!("{FAR},NZ,AU,FJ,TO,PG,SB,VU");
    let item = deliver(&room, &format!("--never {countries} --message {MARKUP} secret-scan"));
    room.run(&format!("settings --home ana --never {countries}")).ok();
    assert_eq!(certified(&room)[0]["message"], MARKUP);
    assert!(!room.shows("ana", b"secret-"));
    room.run("sent --home ana --out copies").ok();
    let verify = |certificate: &str| format!("verify {certificate} --network edna/network.toml --file secret-scan");
    assert!(room.run(&verify(&format!("copies/{item}/certificate.json"))).ok().contains("all content Proved"));
    assert!(!room.shows("copies", b"secret-bytes"));

    let mut ana = Page::open(&mut room.network.command(&["app", "--home", "ana"]));
    let tab = &mut ana.tab;
    tab.resize(320, 568);
    tab.shows("#items .standing", "An editor has it");
    tab.shows("#items .facts", "All content Proved");
    tab.shows("#record-note", "Whoever takes this computer can read it, since you have no passphrase");
    tab.eval("document.querySelectorAll('#items details').forEach((it) => (it.open = true))");
    tab.shows("#items", "Australia, Fiji, New Zealand, Papua New Guinea, Samoa, Solomon Islands, Tonga and Vanuatu");
    tab.shows("#items .record .words", MARKUP);
    tab.shows("#items .record", "secret-scan · 12 bytes");
    tab.assert_fits();
    let (name, saved) = tab.download("#items .record a");
    assert_eq!(name, "certificate.json");
    room.run(&verify(saved.to_str().unwrap())).ok();

    tab.click("#show-settings");
    tab.assert_fits();
    tab.eval("window.confirm = () => false");
    tab.click("#keep-record");
    assert_eq!(ids(&record(&room)), [item]);
    tab.eval("window.confirm = () => true");
    tab.double_click("#keep-record", "document.getElementById('keep-record').textContent.startsWith('Keep')");
    tab.shows("#no-items", "");
    ana.assert_clean();
    drop(ana);
    deliver(&room, "--message later");
    assert!(record(&room) == json!([]) && !room.path("ana/sent").exists());

    room.run("sent --home ana --keep").ok();
    let [damaged, sound] = ["--message one", "--message two"].map(|arguments| deliver(&room, arguments));
    let is_it = |path: &std::path::PathBuf| path.to_str().unwrap().contains(&damaged);
    fs::write(files_under(&room.path("ana/sent")).into_iter().find(is_it).unwrap(), "rot").unwrap();
    let ran = room.run("sent --home ana");
    assert!(ran.out.contains(&sound));
    ran.fails(1, "some of the record is damaged");
    room.run(&format!("outbox --home ana --remove {damaged}")).ok();
    assert_eq!(ids(&record(&room)), [sound]);
}

#[test]
fn an_item_that_goes_again_keeps_its_certificate_until_one_counts_that_attempt() {
    let mut room = Newsroom::start();
    let item = deliver(&room, "--message news");
    let attempts = |room: &Newsroom| {
        certified(room);
        room.run("sent --home ana --out copies").ok();
        let text = fs::read_to_string(room.path(&format!("copies/{item}/certificate.json"))).unwrap();
        serde_json::from_str::<Value>(&text).unwrap()["log"]["word"]["attempts"]["sessions"].as_u64().unwrap()
    };
    let before = attempts(&room);
    room.network.kill("inbox");
    fs::remove_dir_all(room.path("site")).unwrap();
    room.start_inbox();
    assert_eq!(room.tend_outbox(), [&*item]);
    assert_eq!(record(&room)[0]["has_certificate"], true);
    room.fetch_all("edna");
    room.tend_outbox();
    assert!(attempts(&room) > before);
}

#[test]
fn a_waiting_item_says_why_from_the_moment_that_it_is_posted() {
    let mut room = Newsroom::start();
    room.network.kill("endpoint-7400");
    let mut ana = Page::open(&mut room.network.command(&["app", "--home", "ana"]));
    let tab = &mut ana.tab;
    tab.fill("#story", STORY);
    tab.eval(
        "window.seen = new Set(), new MutationObserver(() => document.querySelectorAll('#items li').forEach((row) =>
            seen.add(row.querySelector('.behind, .notice, details')?.textContent ?? ''))).observe(items, { childList: true }), 0",
    );
    tab.fill("#message", "news");
    tab.click("#post");
    tab.shows("#items :is(.notice, details)", "");
    assert_eq!(tab.eval("seen.size > 0 && !seen.has('')"), true);
}
