//! Counting a file's earlier attempts from the log.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::bureaus::add_endpoint;
use crate::common::{ANCHORS, Network, eventually, own_ip};
use crate::files::Bureau;
use crate::{REPORTER, Running, audit, noise};

/// Makes `to` a copy of the home `from`.
fn copy_home(network: &Network, from: &str, to: &str) {
    assert!(Command::new("cp").arg("-a").args([from, to].map(|home| network.path(home))).status().unwrap().success());
}

/// The exit code and the JSON of a file that is stored.
#[track_caller]
fn send(network: &Network, home: &str, file: &str, options: &[&str]) -> (Option<i32>, Value) {
    let ran = network.run(&[&["send-file", file, "--json", "--story", "leak", "--home", home], options].concat());
    let told: Value = serde_json::from_str(&ran.out).unwrap();
    assert!(told["stored_as"].is_string(), "{ran:?}");
    (ran.code, told)
}

fn add_shard(network: &mut Network) {
    let addresses = [7110, 7111, 7112].map(|port| network.address(port));
    fs::write(network.path("more.toml"), format!("log_shards = [{addresses:?}]")).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.await_status("saves to 2 of 2 shards");
}

/// Kills the nodes whose names start so, and returns those names.
fn kill_all(network: &mut Network, prefix: &str) -> Vec<String> {
    let names = Vec::from_iter(network.names().into_iter().filter(|name| name.starts_with(prefix)));
    names.iter().for_each(|name| network.kill(name));
    names
}

#[test]
fn a_home_from_before_an_attempt_at_another_bureau_is_seen_to_lack_it() {
    let (mut bureau, address) = (Bureau::start(), format!("{}:7801", own_ip()));
    fs::write(bureau.network.path("film"), noise(6, 12_000_000)).unwrap();
    bureau.network.spawn("other-inbox", &["inbox", "--folder", "other", "--listen", &address]);
    add_endpoint(&mut bureau.network, "desk", 2, &format!("services.inbox.address = \"{address}\""));
    copy_home(&bureau.network, REPORTER, "old");

    let arguments = ["send-file", "film", "--story", "leak", "--home", REPORTER, "--bureau", "paris"];
    let sending = Running::start(&bureau.network, &arguments);
    bureau.await_pieces(20);
    bureau.network.kill("endpoint-7400");
    sending.says("Waiting: ");
    bureau.network.start_node("endpoint-7400");
    sending.wait().fails(1, "delivered, but not all of it is Proved");
    let verdicts = audit(&bureau.network, "leak").0;
    let logged = |wanted| verdicts.iter().filter(|verdict| *verdict == wanted).count();

    let (code, told) = send(&bureau.network, "old", "film", &["--bureau", "desk"]);
    let earlier = &told["earlier"];
    assert!(logged("unproved") > 0 && told["bytes"]["unproved"].as_u64() > Some(0), "{told}");
    assert!(earlier["unproved"] == logged("unproved") && earlier["proved"] == logged("proved"), "{told}");
    assert!(
        code == Some(1) && earlier["sessions"] == 1 && earlier["unclosed"] == 0 && earlier["missing"] == 0,
        "{told}"
    );
}

#[test]
fn every_shard_is_asked_and_one_that_is_down_leaves_the_count_open() {
    let mut bureau = Bureau::start();
    let network = &mut bureau.network;
    fs::write(network.path("note"), "a note").unwrap();
    network.join("bo");
    assert_eq!(send(network, REPORTER, "note", &[]).1["earlier"]["sessions"], 0);
    assert_eq!(send(network, "bo", "note", &[]).1["earlier"]["sessions"], 0);

    add_shard(network);
    let first_shard = kill_all(network, "log-710");
    let (code, told) = send(network, REPORTER, "note", &[]);
    assert!(code == Some(1) && told["earlier"].is_null() && told["bytes"]["record_lost"] == true, "{told}");

    first_shard.iter().for_each(|name| network.start_node(name));
    network.await_status("saves to 2 of 2 shards");
    let (code, told) = send(network, REPORTER, "note", &[]);
    assert!(told["earlier"]["sessions"] == 2 && told["bytes"]["unknown"] == 0, "{told}");
    assert_eq!(code == Some(0), told["bytes"]["unproved"] == 0, "{told}");
}

#[test]
fn labels_that_an_audit_takes_for_one_story_share_their_attempts_and_a_forecast_is_none() {
    let bureau = Bureau::start();
    let network = &bureau.network;
    fs::write(network.path("note"), "a note").unwrap();
    network.run(&["send-file", "note", "--forecast", "--story", "caf\u{e9}", "--home", REPORTER]).ok();
    for (story, sessions) in [("caf\u{e9}", 0), ("cafe\u{301}", 1), ("caf\u{e9} ", 2), ("cafe", 0)] {
        let ran = network.run(&["send-file", "note", "--json", "--story", story, "--home", REPORTER]);
        let told: Value = serde_json::from_str(&ran.out).unwrap();
        assert_eq!(told["earlier"]["sessions"], sessions, "{story:?}: {ran:?}");
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_earlier_releases_attempt_is_counted_under_another_name() {
    let bureau = Bureau::start();
    let network = &bureau.network;
    ["note", "renamed"].iter().for_each(|name| fs::write(network.path(name), "a note").unwrap());
    send(network, REPORTER, "note", &[]);
    let paths = network.path(REPORTER).join("uploads").read_dir().unwrap().map(|entry| entry.unwrap().path());
    for record in paths.filter(|path| path.extension().is_some_and(|it| it == "toml")) {
        let released = "format = 1\nattempts = [7]\nbytes = { proved = 0, unproved = 9_000_000, unknown = 0 }";
        fs::write(record, released).unwrap();
    }
    let is_counted = |file| send(network, REPORTER, file, &[]).1["bytes"]["unproved"].as_u64() >= Some(9_000_000);
    assert!(is_counted("note"));
    assert!(is_counted("renamed"), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_attempt_in_a_shard_that_the_directory_has_forgotten_is_not_taken_for_none() {
    let mut bureau = Bureau::start();
    let network = &mut bureau.network;
    ["note", "renamed"].iter().for_each(|name| fs::write(network.path(name), "a note").unwrap());
    network.run(&["admin", "backup", "backup"]).ok();
    let orders = fs::read(network.path("alibi-network/orders")).unwrap();
    add_shard(network);
    let first_shard = kill_all(network, "log-710");
    let sending = Running::start(network, &["send-file", "note", "--story", "leak", "--home", REPORTER]);
    eventually("the file is stored", || {
        network.path("inbox/files").read_dir().ok().and_then(|mut it| it.next()).ok_or(())
    })
    .unwrap();
    sending.interrupt();
    first_shard.iter().for_each(|name| network.start_node(name));

    for name in kill_all(network, "directory-") {
        fs::remove_dir_all(network.home_of(&name).join("data")).unwrap();
    }
    fs::write(network.path("alibi-network/orders"), orders).unwrap();
    let told = network.run(&["admin", "restore", "backup", "--group", "directory", "--give-up-lost-orders"]).ok();
    network.start_listed(&told);
    network.survey(&ANCHORS);
    eventually("she can send", || {
        Some(network.run(&["doctor", "--home", REPORTER])).filter(|it| it.code == Some(0)).ok_or(())
    });
    assert_ne!(send(network, REPORTER, "renamed", &[]).1["earlier"]["sessions"], 0, "a known issue");
}
