//! Items, files and replies under a policy that has Belgium, which is too near the bureau to be proved.

use std::fs;

use serde_json::json;

use super::common::{FAR, eventually};
use super::pages::Page;
use super::{Newsroom, STORY, ids, noise};

/// An anchor's disc there ends 2 km short of Belgium's region, which is less than a proof allows for her travel.
const BESIDE_BELGIUM: &str = "50.0,2.9";

#[test]
fn an_item_waits_for_her_consent_and_then_proves_the_rest_and_all_that_shows_it_says_so() {
    let room = Newsroom::at(BESIDE_BELGIUM, "");
    let waived = json!({ "never": ["BE"], "areas": false, "never_twice": false });
    room.run(&format!("settings --home ana --never BE,{FAR}")).ok();
    fs::write(room.path("photo"), noise(1, 50_000)).unwrap();
    let posted = room.seal("-m Hello photo");
    let told = room.until("outbox --home ana", |told| told["items"][0]["would_waive"] == waived);
    assert!(ids(&told["items"]) == [&*posted] && room.fetch("edna")["items"] == json!([]));

    room.run(&format!("outbox --home ana --anyway {posted}")).fails(1, "waiving BE");
    let told = room.until("outbox --home ana", |told| told["items"][0]["state"]["is"] == "stored");
    let (item, facts) = (ids(&told["items"]).remove(0), &told["items"][0]["state"]["facts"]);
    assert!(item != posted && told["items"][0]["waived"] == waived);
    assert_eq!([&facts["content"], &facts["content_proved"]], [&json!("waived"), &json!(false)]);

    assert_eq!(room.fetch_all("edna"), [&*item]);
    let verify = format!("verify edna-items/{item}/certificate.json --network edna/network.toml --file photo");
    let verified = room.run(&verify);
    assert!(verified.code == Some(1) && verified.out.contains("FAILS for what was waived: BE"), "{verified:?}");
    let audit = |never| room.run(&format!("audit --home edna --story {STORY} --never {never} --accept-proved-content"));
    assert!(audit(FAR).ok().contains("says nothing of what was waived: BE"));
    assert!(audit("BE").out.contains("Audit FAILED"));

    room.reply(&item, "Leave");
    room.until("replies --home ana", |told| told["ok"] == false && told["replies"] == json!([]));
    let told = room.until("replies --home ana --anyway", |told| told["replies"][0]["reply"]["message"] == "Leave");
    assert_eq!([&told["ok"], &told["waived"]], [&json!(false), &waived]);
}

#[test]
fn with_nothing_left_to_prove_an_item_and_a_file_still_arrive_and_count_as_exposed() {
    let room = Newsroom::at(BESIDE_BELGIUM, "");
    let bytes = noise(2, 300_000);
    fs::write(room.path("photo"), &bytes).unwrap();
    let post = format!("post --home ana --story {STORY} --never BE --anyway --accept-proved-content photo");
    let ran = room.run(&post);
    let item = ran.out.trim().to_owned();
    ran.fails(1, "only by waiving BE");
    let told = room.fetch("edna");
    assert!(ids(&told["items"]) == [&*item] && told["items"][0]["facts"]["content"] == "not_proved", "{told}");
    assert!(fs::read(room.path(&format!("edna-items/{item}/files/photo"))).unwrap() == bytes);

    for (never, content) in [("BE".to_owned(), "not_proved"), (format!("BE,{FAR}"), "waived")] {
        let send = format!("send-file --home ana --never {never} --accept-proved-content photo");
        let told = room.until(&format!("{send} --anyway"), |told| told["content"] == content);
        assert_eq!([&told["ok"], &told["waived"]["never"]], [&json!(false), &json!(["BE"])]);
        room.run(&send).fails(1, "nothing was sent");
    }
}

#[test]
fn her_page_takes_consent_for_one_item_at_a_time_and_neither_page_calls_it_proved_without_the_waiver() {
    let room = Newsroom::at(BESIDE_BELGIUM, "");
    room.run(&format!("settings --home ana --never BE,{FAR}")).ok();
    let mut ana = Page::open(&mut room.network.command(&["app", "--home", "ana"]));
    let (tab, is_ticked) = (&mut ana.tab, "document.getElementById('anyway').checked");
    tab.click("#anyway");
    assert_eq!(tab.eval(is_ticked), true);
    tab.reload();
    tab.until(&format!("document.getElementById('compose')?.checkVisibility() && !{is_ticked}"));
    tab.click("#anyway");
    tab.fill("#country", "NZ");
    tab.until(&format!("!{is_ticked}"));

    tab.fill("#story", STORY);
    tab.fill("#message", "first");
    tab.click("#anyway");
    tab.click("#post");
    tab.shows("#items .facts", "Waived: Belgium. The rest Proved");
    assert_eq!(tab.eval(is_ticked), false);
    for message in ["second", "third"] {
        tab.fill("#message", message);
        tab.click("#post");
        tab.shows("#items", message);
    }
    tab.until("document.querySelectorAll('#items .anyway').length === 2");
    tab.eval("window.asked = [], window.confirm = (words) => asked.push(words)");
    tab.double_click("#items .anyway", "document.querySelectorAll('#items .facts').length === 2");
    assert_eq!(tab.eval("asked.map((words) => words.includes('without proof for Belgium?'))"), json!([true]));

    let mut edna = Page::open(&mut room.network.command(&["desk", "app", "--home", "edna"]));
    let desk = &mut edna.tab;
    desk.until("document.querySelectorAll('#items .waived').length === 2");
    desk.click("#items button");
    desk.shows("#message", "third");
    desk.shows("#facts", "Waived: Belgium. The rest Proved");
    desk.shows("#before", "Waived: Belgium");
    desk.shows("#waiver", "without proof for Belgium");
    assert!(!desk.text("body").contains("All content Proved") && !desk.text("#items").contains("second"));
    assert!(room.run("desk list --home edna third").ok().contains("WAIVED, and so not proved: BE"));
    desk.fill("#reply", "Leave");
    crate::desk_page::send(desk);

    tab.click("#ask");
    tab.shows("#ask-offer", "Belgium");
    assert_eq!(tab.text("#replies, #no-replies"), "No replies yet. Only you can open a reply to your item.");
    eventually("the reply comes", || {
        tab.click("#ask-anyway");
        tab.until("!document.getElementById('ask-offer').hidden || replies.textContent !== ''");
        tab.eval("replies.textContent.includes('Leave')").as_bool().unwrap().then_some(()).ok_or(())
    });
    tab.shows("#asked-anyway", "waived Belgium");
    assert!(!tab.text("#items").contains("All content Proved"));
    ana.assert_clean();
    edna.assert_clean();
}
