//! What a removal takes, and what nothing else may.

use std::fs;

use serde_json::json;

use super::waiving::tend_unprovably;
use super::{Newsroom, ids};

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
