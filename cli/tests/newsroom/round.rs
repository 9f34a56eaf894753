//! From a reporter to her editor, and back.

use std::fs;

use alibi_base::Home;

use crate::common::PLACE;
use crate::{Newsroom, STORY, files_under, noise};

#[test]
fn a_folder_reaches_only_its_editor_and_her_reply_only_its_sender() {
    let room = Newsroom::start();
    let photos = Vec::from_iter(
        (0..40).map(|number| (format!("secret-photos/day{}/{number}.jpg", number % 2), noise(number, 30_000))),
    );
    for (path, bytes) in &photos {
        fs::create_dir_all(room.path(path).parent().unwrap()).and_then(|()| fs::write(room.path(path), bytes)).unwrap();
    }
    let posted = room.run(&format!("post --home ana --story {STORY} --message secret-words secret-photos --json"));
    let told: serde_json::Value = serde_json::from_str(&posted.out).unwrap();
    assert_eq!(posted.code, told["facts"]["all_proved"].as_bool().map(|all| (!all).into()), "{posted:?}");
    let id = told["item"].as_str().unwrap();
    assert_eq!(room.tend_outbox(), [id]);
    let key = Home::new(room.path("ana")).identity().unwrap().public();
    assert!(!room.shows("ana", b"secret-") && !room.shows("ana", &photos[0].1[..16]));

    room.add_editor("otto", "another");
    assert_eq!(room.fetch_all("otto"), [""; 0]);
    room.run(&format!("desk reply --home otto {id} hello")).fails(2, "is not the id of an item that you have fetched");
    room.run("desk fetch --home ana --out stolen").fails(2, "a reporter's folder");
    assert_eq!(room.fetch_all("edna"), [id]);
    let again = &room.fetch("edna")["items"][0];
    assert!(again["sender"] == "ana" && again["story"] == STORY && again["is_new"] == false, "{again}");
    let folder = room.path("edna-items").join(id);
    assert_eq!(fs::read(folder.join("message.txt")).unwrap(), b"secret-words");
    assert_eq!(files_under(&folder.join("files")).len(), photos.len());
    assert!(photos.iter().all(|(path, bytes)| fs::read(folder.join("files").join(path)).unwrap() == *bytes));

    let (map, words) = (noise(99, 1_200_000), "secret-thanks\x1b[2J\u{9b}\nFrom:boss");
    fs::write(room.path("secret-map"), &map).unwrap();
    room.run_until(&format!("desk reply --home edna {id:.8} {words} secret-map"), |ran| ran.code == Some(0));
    room.network.join("bo");
    assert_eq!(room.succeed("replies --home bo")["replies"], serde_json::json!([]));
    let reply = &room.succeed("replies --home ana --out letters")["replies"][0]["reply"];
    assert!(reply["editor"] == "edna" && reply["item"] == id && reply["message"] == words, "{reply}");
    assert!(
        fs::read(room.path("letters").join(reply["id"].as_str().unwrap()).join("files/secret-map")).unwrap() == map
    );
    assert!(!room.run("replies --home ana --json").out.contains('\u{9b}'));
    let printed = room.run("replies --home ana").out;
    assert!(printed.contains("\n  | secret-thanks\u{fffd}[2J\u{fffd}\n  | From:boss\n"), "{printed}");
    room.run_until("desk spare --home edna --out stick", |ran| ran.code == Some(0));
    assert_eq!(room.tend_outbox(), [""; 0]);
    assert!(files_under(&room.path("ana/outbox")).is_empty() && !room.shows("ana", b"secret-"));
    for secret in
        [&b"secret-"[..], STORY.as_bytes(), &key.0, key.to_string().as_bytes(), &photos[0].1[..16], &map[..16]]
    {
        assert!(!room.shows("site", secret), "{secret:?}");
    }
}

#[test]
fn replies_are_asked_for_under_the_policy_of_her_latest_item() {
    let room = Newsroom::start();
    let join = format!("join {} --home bea --at {PLACE}", room.network.invite("bea"));
    room.run_until(&join, |ran| ran.code == Some(0));
    let post =
        |policy| room.run(&format!("post --home bea --story harbour --later --message news --never {policy}")).ok();
    post("NZ");
    room.succeed("outbox --home bea");
    room.succeed("replies --home bea");
    // The bureau is in France.
    let item = post("NZ,FR");
    room.run("replies --home bea").fails(1, "FR");
    room.run("replies --home bea --never-twice --bureau ,").fails(2, "NZ");

    // Release 0.7.0 did not note it.
    let [noted, aside] = ["bea/mailbox/latest-policy.toml", "aside"].map(|name| room.path(name));
    fs::rename(&noted, &aside).unwrap();
    room.run("replies --home bea").fails(1, "FR");
    fs::rename(aside, noted).unwrap();
    room.run(&format!("outbox --home bea --remove {}", item.trim())).ok();
    room.run("replies --home bea").fails(1, "FR");
}
