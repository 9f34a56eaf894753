//! Items and replies in a network of two bureaus.

use std::fs;

use crate::Newsroom;
use crate::common::own_ip;
use crate::losses::add_endpoint;

fn with_lyon() -> Newsroom {
    let (mut room, inbox) = (Newsroom::start(), format!("{}:7801", own_ip()));
    room.network.spawn("lyon", &["inbox", "--folder", "lyon", "--listen", &inbox]);
    add_endpoint(&mut room.network, "lyon", &format!("services.inbox.address = {inbox:?}"));
    room
}

#[test]
fn an_item_and_a_reply_outlive_their_bureau() {
    let mut room = with_lyon();
    let answered = room.seal("--message news --bureau lyon");
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&answered, "before");
    let unfetched = room.seal("--message more --bureau lyon");
    assert_eq!(room.tend_outbox(), [&*unfetched]);
    room.run("admin revoke lyon").ok();
    room.network.kill("endpoint-7401");

    room.until("outbox --home ana", |told| told["items"][0]["state"]["bureau"] == "paris");
    assert_eq!(room.fetch_all("edna"), [&*answered, &unfetched]);
    room.reply(&answered, "after");
    assert_eq!(room.replies(), ["before", "after"]);
}

#[test]
fn replies_are_found_at_a_bureau_that_her_home_does_not_know_of() {
    let mut room = with_lyon();
    room.seal("--message news");
    room.tend_outbox();
    let list = room.path("ana/mailbox/bureaus.toml");
    let (copy, item) = (fs::read(&list).unwrap(), room.seal("--message more --bureau lyon"));
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&item, "thanks");
    fs::write(&list, &copy).unwrap();
    assert_eq!(room.replies(), ["thanks"]);

    // One that was left elsewhere also comes to the item's bureau.
    room.reply(&item, "again --bureau paris");
    room.fetch_all("edna");
    assert_eq!(room.succeed("replies --home ana --bureau lyon")["replies"][1]["reply"]["message"], "again");

    fs::write(list, copy).unwrap();
    room.network.kill("endpoint-7401");
    fs::remove_file(room.path("ana/found.toml")).ok();
    let is_silent = |told: &serde_json::Value| told["passed_over"][0].to_string().contains("the bureau does not");
    room.until("replies --home ana --via-landmark", |told| told["ok"] == true && is_silent(told));
    assert!(!room.path("ana/found.toml").exists(), "a landmark has seen her address");
}
