//! Counting a file's earlier attempts that the witnesses name.

use std::fs;
use std::process::Command;
use std::time::Duration;

use alibi_base::{Hash, Home, files};
use alibi_client::{Reporter, Settings};
use alibi_newsroom::transfer::Line;
use alibi_newsroom::transfer::upload::Upload;
use alibi_protocol::upload::{Manifest, measure};
use serde_json::Value;

use crate::bureaus::add_endpoint;
use crate::common::gate::await_noted;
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
    assert_eq!(code == Some(0), told["bytes"]["unproved"] == 0 && told["saved"] == true, "{told}");
}

#[track_caller]
fn has_a_gap((code, told): (Option<i32>, Value)) -> Value {
    assert!(code == Some(1) && told["bytes"]["record_lost"] == true, "{told}");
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

/// Takes the inbox's notes of attempts at so many files, which would stand in for any other memory that failed.
#[track_caller]
fn lose_notes(network: &Network, files: usize) {
    await_noted(&network.path("inbox"), files);
    fs::remove_dir_all(network.path("inbox/attempts")).unwrap();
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

/// Waits until the only shard has given its attempts to a set of several witnesses.
fn await_handover(network: &Network) {
    let has_said = |name: &String| network.log_of(name).contains("the witnesses have all of this shard's attempts");
    eventually("the shard has handed over", || network.names().into_iter().find(has_said).ok_or(()));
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
    let ((mut bureau, gate, _), address) = (Bureau::gated(), format!("{}:7801", own_ip()));
    bureau.network.spawn("other-inbox", &["inbox", "--folder", "other", "--listen", &address]);
    add_endpoint(&mut bureau.network, "desk", 2, &format!("services.inbox.address = \"{address}\""));
    copy_home(&bureau.network, REPORTER, "old");

    let arguments = ["send-file", "film", "--story", "leak", "--home", REPORTER, "--bureau", "paris"];
    let sending = Running::start(&bureau.network, &arguments);
    gate.pass(20);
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
fn a_shard_that_is_down_leaves_the_count_open_only_for_a_file_with_an_attempt_in_it() {
    let mut bureau = Bureau::start();
    let network = &mut bureau.network;
    network.grow_witnesses();
    await_handover(network);
    write_files(network, &["note", "new"]);
    network.join("bo");
    is_a_first_attempt(send(network, REPORTER, "note", &[]));
    is_a_first_attempt(send(network, "bo", "note", &[]));

    add_shard(network);
    let first_shard = kill_all(network, "log-710");
    assert_eq!(has_a_gap(send(network, REPORTER, "note", &[]))["is_unanswered"], true);
    is_a_first_attempt(send(network, REPORTER, "new", &[]));

    first_shard.iter().for_each(|name| network.start_node(name));
    network.await_status("saves to 2 of 2 shards");
    let (code, told) = send(network, REPORTER, "note", &[]);
    assert!(told["earlier"]["sessions"] == 2 && told["bytes"]["unknown"] == 0, "{told}");
    assert_eq!(code == Some(0), told["bytes"]["unproved"] == 0, "{told}");
}

#[test]
fn a_lone_witness_that_starts_blank_hides_no_attempt() {
    let mut bureau = Bureau::start();
    let network = &mut bureau.network;
    write_files(network, &["note"]);
    copy_home(network, REPORTER, "old");
    send(network, REPORTER, "note", &[]);
    lose_notes(network, 1);

    blank_witness(network);
    assert_eq!(send(network, "old", "note", &[]).1["earlier"]["sessions"], 1);
}

#[test]
fn witnesses_that_join_a_blank_one_hide_no_attempt_even_once_the_log_has_lost_it() {
    let mut bureau = Bureau::start();
    let network = &mut bureau.network;
    write_files(network, &["note", "other"]);
    ["old", "older"].iter().for_each(|home| copy_home(network, REPORTER, home));
    network.run(&["admin", "backup", "backup"]).ok();
    ["note", "other"].iter().for_each(|file| drop(send(network, REPORTER, file, &[])));
    lose_notes(network, 2);

    blank_witness(network);
    network.grow_witnesses();
    assert_eq!(send(network, "old", "note", &[]).1["earlier"]["sessions"], 1);

    await_handover(network);
    restore_log(network);
    assert_eq!(has_a_gap(send(network, "older", "other", &[]))["lost"], 1);
}

#[test]
fn an_attempt_that_the_log_has_lost_counts_while_anyone_remembers_it_and_against_no_other_file() {
    let mut bureau = Bureau::start();
    let network = &mut bureau.network;
    write_files(network, &["witnessed", "at-home", "logged", "in-the-inbox", "new", "newer"]);
    ["old", "older"].iter().for_each(|home| copy_home(network, REPORTER, home));
    let send_and_take = |network: &Network, file| {
        let stored = network.path("inbox").join(send(network, REPORTER, file, &[]).1["stored_as"].as_str().unwrap());
        fs::remove_dir_all(stored.parent().unwrap()).unwrap();
    };
    send_and_take(network, "logged");
    network.run(&["admin", "backup", "backup"]).ok();
    ["witnessed", "at-home"].iter().for_each(|file| send_and_take(network, file));
    send(network, REPORTER, "in-the-inbox", &[]);
    lose_notes(network, 4);

    restore_log(network);
    assert_eq!(has_a_gap(send(network, "old", "witnessed", &[]))["lost"], 1);
    is_a_first_attempt(send(network, REPORTER, "new", &[]));

    network.kill(WITNESS);
    fs::remove_dir_all(network.home_of(WITNESS).join("data")).unwrap();
    let told = network.run(&["admin", "found-witnesses"]).ok();
    network.start_listed(&told);
    await_service(network);
    assert_eq!(send(network, "older", "logged", &[]).1["earlier"]["sessions"], 1);
    assert_eq!(has_a_gap(send(network, REPORTER, "at-home", &[]))["lost"], 1);
    assert_eq!(has_a_gap(send(network, "older", "in-the-inbox", &[]))["sessions"], 0);
    let newer = send(network, REPORTER, "newer", &[]);
    assert!(!newer.1["earlier"]["founded"].is_null(), "{newer:?}");
    is_a_first_attempt(newer);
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
fn an_earlier_releases_attempt_counts_under_another_name_or_bureau_and_from_a_home_from_before_it() {
    let bureau = Bureau::start();
    let network = &bureau.network;
    ["note", "renamed"].iter().for_each(|name| fs::write(network.path(name), "a note").unwrap());
    write_files(network, &["new"]);
    ["old", "older"].iter().for_each(|home| copy_home(network, REPORTER, home));
    let reporter = Reporter::open(Home::new(network.path(REPORTER))).unwrap();
    let ((size, sha256), profile) =
        (measure(&b"a note"[..]).unwrap(), reporter.profile(Settings::default(), None).unwrap());
    let (manifest, terms) =
        (Manifest { name: "note".into(), size, sha256 }, ("paris", "inbox", profile.policy, Some("leak")));
    let id = manifest.id(&Hash::of("alibi upload secret", &(reporter.identity.seed(), terms, &manifest)));
    let write = |path: String, text: &str| {
        fs::create_dir_all(files::folder_of(&network.path(&path))).unwrap();
        fs::write(network.path(&path), text).unwrap();
    };
    let counts = "format = 1\nattempts = [7]\nbytes = { proved = 0, unproved = 9_000_000, unknown = 0 }";
    write(format!("{REPORTER}/uploads/{id}.toml"), counts);
    let is_counted =
        |file, options| send(network, REPORTER, file, options).1["bytes"]["unproved"].as_u64() >= Some(9_000_000);
    assert!(is_counted("note", &["--bureau", "any"]));

    let begun = format!("name = 'note'\nsize = {size}\nsha256 = '{sha256}'\ntag = 7");
    write(format!("inbox/partial/{id}/manifest.toml"), &begun);
    assert!(is_counted("renamed", &[]));
    ["old", "older"].iter().for_each(|home| drop(has_a_gap(send(network, home, "note", &[]))));
    assert!(is_counted("note", &[]));
    is_a_first_attempt(send(network, REPORTER, "new", &[]));
}

#[test]
fn an_attempt_in_a_shard_that_the_directory_has_forgotten_is_not_taken_for_none() {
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
    lose_notes(network, 1);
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
    assert_ne!(send(network, REPORTER, "renamed", &[]).1["earlier"]["sessions"], 0);
}

/// The earlier attempts that are found by one under 0.7.0's tag, by one under another spelling, by one under the first,
/// and by one under the other spelling and another name. The second has this name.
fn attempts_under_two_spellings(second: &str) -> [u64; 4] {
    let bureau = Bureau::start();
    let network = &bureau.network;
    write_files(network, &["note"]);
    let reporter = Reporter::open(Home::new(network.path(REPORTER))).unwrap();
    let areas = ["-41,175", "-42,174"].map(|place| alibi_proof::Disc::new(place.parse().unwrap(), 1_000));
    let sorted = alibi_proof::Policy { areas: areas.into(), ..Default::default() }.canonical();
    let typed = alibi_proof::Policy { areas: sorted.areas.iter().rev().copied().collect(), ..sorted.clone() };
    let terms = (reporter.identity.seed(), &typed, None::<String>, measure(&b"note"[..]).unwrap().1);
    let released = alibi_records::receipts::ItemTag(*Hash::of("alibi item 1", &terms).0.first_chunk().unwrap());
    let earlier = async |(name, policy, item): (&str, &alibi_proof::Policy, _)| {
        let settings = Settings { policy: Some(policy.clone()), ..Settings::default() };
        let mut profile = alibi_client::Profile { item, ..reporter.profile(settings, None).unwrap() };
        let upload = Upload::prepare(&[network.path(name)], &reporter, &mut profile, "inbox".into()).unwrap();
        let line = Line::new(alibi_client::Client::start(&reporter, profile).unwrap());
        upload.send(&line, |_| {}).await.unwrap();
        let earlier = upload.other_attempts(&line).await.unwrap();
        line.close(Duration::from_secs(60)).await.1.unwrap();
        assert_eq!(earlier.lost, 0, "only the inbox's note or her home named it: {earlier:?}");
        earlier.sessions
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    fs::copy(network.path("note"), network.path("renamed")).unwrap();
    let attempts =
        [("note", &typed, Some(released)), (second, &sorted, None), ("note", &typed, None), ("renamed", &sorted, None)];
    attempts.map(|it| runtime.block_on(earlier(it)))
}

#[test]
fn an_attempt_counts_however_its_policy_was_typed_and_under_the_tag_that_a_release_gave_it() {
    assert_eq!(attempts_under_two_spellings("note"), [0, 1, 2, 3]);
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_attempt_of_release_0_7_counts_under_another_spelling_and_another_name() {
    assert_eq!(attempts_under_two_spellings("renamed")[1], 1, "a known issue");
}

#[test]
fn an_attempt_counts_although_her_home_the_log_and_the_witness_have_all_lost_it() {
    let mut bureau = Bureau::start();
    let network = &mut bureau.network;
    write_files(network, &["note"]);
    copy_home(network, REPORTER, "old");
    network.run(&["admin", "backup", "backup"]).ok();
    send(network, REPORTER, "note", &[]);
    await_noted(&network.path("inbox"), 1);

    restore_log(network);
    blank_witness(network);
    let earlier = has_a_gap(send(network, "old", "note", &[]));
    assert!(earlier["sessions"] == 1 && earlier["lost"] == 1, "{earlier}");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_attempt_counts_although_every_memory_of_it_and_its_bytes_are_lost() {
    let mut bureau = Bureau::start();
    let network = &mut bureau.network;
    write_files(network, &["note"]);
    copy_home(network, REPORTER, "old");
    network.run(&["admin", "backup", "backup"]).ok();
    send_and_remove(network);
    lose_notes(network, 1);

    restore_log(network);
    blank_witness(network);
    assert_eq!(send(network, "old", "note", &[]).1["earlier"]["sessions"], 1, "a known issue");
}

/// Has her send `note`, and removes it from the inbox on purpose.
fn send_and_remove(network: &Network) {
    let told = send(network, REPORTER, "note", &[]).1;
    await_noted(&network.path("inbox"), 1);
    network.run(&["inbox", "remove", "--folder", "inbox", told["stored_as"].as_str().unwrap()]).ok();
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_no_store_names_a_session_of_the_logs_once_its_file_is_removed() {
    let bureau = Bureau::start();
    let network = &bureau.network;
    write_files(network, &["note"]);
    send_and_remove(network);
    audit(network, "leak");
    let receipts = fs::read_to_string(network.path("receipts.jsonl")).unwrap();
    let items = network.path("inbox/attempts").read_dir().into_iter().flatten().flatten();
    let mut notes = items.flat_map(|item| item.path().read_dir().unwrap().flatten());
    assert!(!notes.any(|note| receipts.contains(note.file_name().to_str().unwrap())), "a known issue");
}

/// Stores her `note` in the inbox, by a line that stays open.
fn store_note(network: &Network, runtime: &tokio::runtime::Runtime) -> (Upload, Line) {
    let reporter = Reporter::open(Home::new(network.path(REPORTER))).unwrap();
    let mut profile = reporter.profile(Settings::default(), None).unwrap();
    let upload = Upload::prepare(&[network.path("note")], &reporter, &mut profile, "inbox".into()).unwrap();
    let line = Line::new(alibi_client::Client::start(&reporter, profile).unwrap());
    runtime.block_on(upload.send(&line, |_| {})).unwrap();
    (upload, line)
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_stored_file_gets_its_verdict_while_its_inbox_is_down() {
    let (mut bureau, runtime) = (Bureau::start(), tokio::runtime::Runtime::new().unwrap());
    write_files(&bureau.network, &["note"]);
    let (upload, line) = store_note(&bureau.network, &runtime);
    bureau.network.kill("inbox");
    assert!(runtime.block_on(upload.other_attempts(&line)).is_some_and(|it| !it.is_unanswered), "a known issue");
}

#[test]
fn a_files_count_waits_for_the_notes_of_its_own_inbox_and_of_no_other() {
    let [own, other] = [7800, 7801].map(|port| format!("{}:{port}", own_ip()));
    let services =
        format!("services.inbox.address = {own:?}\nservices.other = {{ address = {other:?}, protocol = 'inbox' }}");
    let mut network = Network::with_services(&services);
    let start =
        |network: &mut Network, name, address| network.spawn(name, &["inbox", "--folder", name, "--listen", address]);
    start(&mut network, "inbox", &own);
    start(&mut network, "other", &other);
    network.join(REPORTER);
    write_files(&network, &["note", "new"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (upload, line) = store_note(&network, &runtime);

    network.kill("inbox");
    let count =
        |patience| runtime.block_on(async { tokio::time::timeout(patience, upload.other_attempts(&line)).await });
    assert!(!matches!(count(Duration::from_secs(5)), Ok(Some(_))));
    is_a_first_attempt(send(&network, REPORTER, "new", &["--service", "other"]));
    start(&mut network, "inbox", &own);
    eventually("the count comes", || count(Duration::from_secs(60)).ok().flatten().ok_or(()));
}
