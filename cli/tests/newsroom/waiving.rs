//! Items, files and replies under a policy that has Belgium, which is too near the bureau to be proved.

use std::fs;

use serde_json::json;

use super::common::FAR;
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
