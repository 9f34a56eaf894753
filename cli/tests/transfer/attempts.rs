//! Counting an upload's earlier attempts, of which the log is the only memory.

use std::fs;
use std::process::Command;
use std::time::Duration;

use alibi_base::Home;
use alibi_client::{Reporter, Settings};
use alibi_newsroom::transfer::Line;
use alibi_newsroom::transfer::upload::Upload;
use alibi_proof::Policy;
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::bureaus::add_endpoint;
use crate::common::{ANCHORS, Network, WITNESS, eventually, own_ip};
use crate::files::Bureau;
use crate::{REPORTER, Running, audit};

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

/// Checks that nothing but this command's own round trips counts against a file.
#[track_caller]
fn is_a_first_attempt((code, told): (Option<i32>, Value)) {
    assert!(told["earlier"]["sessions"] == 0 && told["bytes"]["record_lost"] == false, "{told}");
    assert_eq!(told["content"], "proved", "{told}");
    assert_eq!(code == Some(0), told["bytes"]["unproved"] == 0 && told["saved"] == true, "{told}");
}

#[track_caller]
fn has_a_gap((code, told): (Option<i32>, Value)) -> Value {
    assert!(code == Some(1) && told["bytes"]["record_lost"] == true && told["content"] == "not_known", "{told}");
    told["earlier"].clone()
}

fn write_files(network: &Network, names: &[&str]) {
    names.iter().for_each(|name| fs::write(network.path(name), name).unwrap());
}

fn await_service(network: &Network) {
    eventually("she can send", || {
        Some(network.run(&["doctor", "--home", REPORTER])).filter(|it| it.code == Some(0)).ok_or(())
    });
}

/// Destroys the log, and restores it from `backup`.
fn restore_log(network: &mut Network) {
    for name in kill_all(network, "log-") {
        fs::remove_dir_all(network.home_of(&name).join("data")).unwrap();
    }
    let told = network.run(&["admin", "restore", "backup", "--group", "log-0"]).ok();
    network.start_listed(&told);
    await_service(network);
}

fn blank_witness(network: &mut Network) {
    network.kill(WITNESS);
    let witness = Home::new(network.home_of(WITNESS));
    fs::remove_dir_all(witness.data()).and_then(|()| alibi_witness::create(&witness)).unwrap();
    network.start_node(WITNESS);
    await_service(network);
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
fn an_attempt_that_a_copy_of_her_home_made_at_another_bureau_counts() {
    let ((mut bureau, gate, _), address) = (Bureau::gated(), format!("{}:7801", own_ip()));
    bureau.network.spawn("other-inbox", &["inbox", "--folder", "other", "--listen", &address]);
    add_endpoint(&mut bureau.network, "desk", 2, &format!("services.inbox.address = \"{address}\""));

    let arguments = ["send-file", "film", "--story", "leak", "--home", REPORTER, "--bureau", "paris"];
    let sending = Running::start(&bureau.network, &arguments);
    gate.pass(20);
    fs::create_dir(bureau.network.path("old")).unwrap();
    copy_home(&bureau.network, &format!("{REPORTER}/."), "old");
    fs::remove_dir_all(bureau.network.path("old/data")).unwrap();
    bureau.spoil_a_piece(&gate);
    gate.cut();
    bureau.network.kill("endpoint-7400");
    sending.says("Waiting: ");
    bureau.network.start_node("endpoint-7400");
    gate.open();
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
fn a_shard_that_is_down_leaves_a_files_verdict_open_until_it_is_back() {
    let mut bureau = Bureau::start();
    let network = &mut bureau.network;
    write_files(network, &["note", "new"]);
    network.join("bo");
    is_a_first_attempt(send(network, REPORTER, "note", &[]));
    is_a_first_attempt(send(network, "bo", "note", &[]));

    add_shard(network);
    let first_shard = kill_all(network, "log-710");
    // Each waits for minutes.
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(has_a_gap(send(network, REPORTER, "note", &[])).is_null()));
        assert!(has_a_gap(send(network, REPORTER, "new", &[])).is_null(), "her home may have forgotten an attempt");
    });

    let late = Running::start(network, &["send-file", "new", "--json", "--home", "bo"]);
    std::thread::sleep(Duration::from_secs(35));
    first_shard.iter().for_each(|name| network.start_node(name));
    let told = late.wait().out;
    assert!(told.contains(r#""content":"proved""#), "{told}");
    network.await_status("saves to 2 of 2 shards");
    let (code, told) = send(network, REPORTER, "note", &[]);
    assert!(told["earlier"]["sessions"] == 2 && told["bytes"]["unknown"] == 0, "{told}");
    assert_eq!(code == Some(0), told["bytes"]["unproved"] == 0, "{told}");
    let told = send(network, REPORTER, "new", &[]).1;
    assert!(told["earlier"]["sessions"] == 1 && told["content"] == "proved", "{told}");
}

#[test]
fn a_lone_witness_that_starts_blank_hides_no_attempt_and_new_witnesses_put_it_in_doubt() {
    let mut bureau = Bureau::start();
    let network = &mut bureau.network;
    write_files(network, &["note", "new"]);
    send(network, REPORTER, "note", &[]);
    blank_witness(network);
    let told = send(network, REPORTER, "note", &[]).1;
    assert!(told["earlier"]["sessions"] == 1 && told["content"] == "proved", "{told}");

    network.kill(WITNESS);
    fs::remove_dir_all(network.home_of(WITNESS).join("data")).unwrap();
    let told = network.run(&["admin", "found-witnesses"]).ok();
    network.start_listed(&told);
    await_service(network);
    assert_eq!(has_a_gap(send(network, REPORTER, "note", &[]))["doubt"], "loss");
    is_a_first_attempt(send(network, REPORTER, "new", &[]));
}

#[test]
fn an_attempt_that_the_log_and_the_witness_have_lost_spoils_its_upload_even_for_a_home_that_has_forgotten_it() {
    let mut bureau = Bureau::start();
    let network = &mut bureau.network;
    write_files(network, &["note"]);
    copy_home(network, REPORTER, "old");
    network.run(&["admin", "backup", "backup"]).ok();
    let first = send(network, REPORTER, "note", &[]).1;

    restore_log(network);
    blank_witness(network);
    assert_eq!(has_a_gap(send(network, REPORTER, "note", &[]))["doubt"], "loss");
    let another = send(network, "old", "note", &[]);
    assert_eq!(another.1["stored_as"], first["stored_as"]);
    assert_eq!(has_a_gap(another)["doubt"], "loss");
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
fn an_attempt_in_a_shard_that_the_directory_has_forgotten_is_not_taken_for_none() {
    let mut bureau = Bureau::start();
    let network = &mut bureau.network;
    write_files(network, &["note"]);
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
    network.confirm_members();
    network.survey(&ANCHORS);
    await_service(network);
    has_a_gap(send(network, REPORTER, "note", &[]));
}

/// Stores a file in the inbox under a policy, by a line that stays open.
fn store(network: &Network, runtime: &Runtime, name: &str, policy: Option<Policy>, story: &str) -> (Upload, Line) {
    let reporter = Reporter::open(Home::new(network.path(REPORTER))).unwrap();
    let mut profile = reporter.profile(Settings { policy, ..Settings::default() }, Some(story.into())).unwrap();
    let upload = Upload::prepare(&[network.path(name)], &reporter, &mut profile, "inbox".into()).unwrap();
    let line = Line::new(alibi_client::Client::start(&reporter, profile).unwrap());
    runtime.block_on(upload.send(&line, |_| {})).unwrap();
    (upload, line)
}

#[test]
fn an_upload_that_is_cut_short_before_its_first_answer_keeps_its_tag() {
    let (bureau, runtime) = (Bureau::start(), Runtime::new().unwrap());
    let network = &bureau.network;
    fs::write(network.path("note"), "a note").unwrap();
    let reporter = Reporter::open(Home::new(network.path(REPORTER))).unwrap();
    let tags = [(); 2].map(|()| {
        let mut profile = reporter.profile(Settings::default(), Some("leak".into())).unwrap();
        let upload = Upload::prepare(&[network.path("note")], &reporter, &mut profile, "inbox".into()).unwrap();
        let line = Line::new(alibi_client::Client::start(&reporter, profile).unwrap());
        runtime.block_on(async {
            tokio::select! {
                biased;
                stored = upload.send(&line, |_| {}) => panic!("{stored:?}"),
                () = async {} => {}
            }
        });
        line.client().item().unwrap()
    });
    assert_eq!(tags[0], tags[1]);
}

#[test]
fn an_upload_is_the_same_however_its_policy_is_typed_and_another_under_another_name_or_story() {
    let (bureau, runtime) = (Bureau::start(), Runtime::new().unwrap());
    let network = &bureau.network;
    ["note", "renamed"].iter().for_each(|name| fs::write(network.path(name), "a note").unwrap());
    let areas = ["-41,175", "-42,174"].map(|place| alibi_proof::Disc::new(place.parse().unwrap(), 1_000));
    let sorted = Policy { areas: areas.into(), ..Default::default() }.canonical();
    let typed = Policy { areas: sorted.areas.iter().rev().copied().collect(), ..sorted.clone() };
    let attempts =
        [("note", &typed, "one"), ("note", &sorted, "one"), ("renamed", &sorted, "one"), ("note", &sorted, "two")];
    let earlier = attempts.map(|(name, policy, story)| {
        let (upload, line) = store(network, &runtime, name, Some(policy.clone()), story);
        let attempts = runtime.block_on(upload.earlier(&line)).unwrap().attempts;
        runtime.block_on(line.close(Duration::from_secs(60))).1.unwrap();
        assert!(attempts.content().is_proved(), "{attempts:?}");
        attempts.sessions
    });
    assert_eq!(earlier, [0, 1, 0, 0]);
}

#[test]
fn a_stored_file_gets_its_verdict_while_its_inbox_is_down_and_no_store_names_its_sessions() {
    let (mut bureau, runtime) = (Bureau::start(), Runtime::new().unwrap());
    write_files(&bureau.network, &["note"]);
    // As release 0.8.0 noted an attempt.
    let notes = bureau.network.path("inbox/attempts");
    fs::create_dir_all(notes.join("item")).and_then(|()| fs::write(notes.join("item/session"), "")).unwrap();
    send(&bureau.network, REPORTER, "note", &[]);
    let (upload, line) = store(&bureau.network, &runtime, "note", None, "leak");
    eventually("the notes are gone", || (!notes.exists()).then_some(()).ok_or(()));
    bureau.network.kill("inbox");
    let attempts = runtime.block_on(upload.earlier(&line)).unwrap().attempts;
    assert!(attempts.sessions == 1 && attempts.content().is_proved(), "{attempts:?}");
    assert!(!notes.exists());
}
