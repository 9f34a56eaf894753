//! `alibi audit`, as an editor runs it.

use alibi_proof::Reason;
use alibi_records::receipts::{Claim, Day};

use alibi_base::{Peer, files};
use alibi_records::witness::WitnessSet;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_passes_a_whole_story_and_names_every_kind_of_fault() {
    let room = Newsroom::start().await;
    let strict = || never(&["RU", "BY"]);
    let whole = room.save_session(room.reporter("whole", strict()).await, 3).await;
    room.save_session(room.reporter("weak", never(&["CN"])).await, 1).await;
    room.save(&room.reporter("open", strict()).await.run(room.snapshot, [true])).await;
    let mut slow = room.reporter("slow", strict()).await;
    room.save(&slow.run(room.snapshot, [false])).await;
    room.save_session(slow, 1).await;
    let mut gap = room.reporter("gap", strict()).await;
    gap.run(room.snapshot, [false, false]);
    room.save_session(gap, 1).await;
    let mut tail = room.reporter("tail", strict()).await;
    room.save(&tail.run(room.snapshot, [true])).await;
    tail.claim(room.snapshot, false);
    room.save(&tail.close()).await;
    let mut more = room.save_session(room.reporter("more", strict()).await, 1).await;
    room.save(&more.run(room.snapshot, [true])).await;
    let two_faced = room.reporter("twice", strict()).await;
    room.save_session(two_faced.clone(), 1).await;
    room.save(&two_faced.clone().run(room.snapshot, [false])).await;

    let audit = |scope: &str, code| room.alibi(&format!("audit --home editor --never ru,by {scope}"), code);
    let today = Day::of(std::time::SystemTime::now());
    let passed = audit(&format!("--story whole --from {} --to {}", Day(today.0 - 1), Day(today.0 + 1)), 0);
    for words in ["Audit passed", "3 Proved, 0 Unproved", "BY, RU, by every", "do not show"] {
        assert_says(&passed, words);
    }
    audit(&format!("--reporter {}", whole.identity.public()), 0);
    for (scope, words) in [
        ("--story weak", "prove this one (1)"),
        ("--story whole --never-twice", "prove this one (3)"),
        ("--story whole --margin 45", "prove this one (3)"),
        ("--story open", "no closing count"),
        ("--story slow", "Unproved round trips (1)"),
        ("--story gap", "number 0 to 1"),
        ("--story tail", "no receipt (1)"),
        ("--story more", "closing count is less"),
        ("--story twice", "Unproved round trips (1)"),
        ("--story misspelt", "no receipts at all"),
        ("--story whole --to 2001-01-01", "no receipts at all"),
    ] {
        assert_says(&audit(scope, 1), words);
    }
    for bad in ["--from 2027-02-30", "--from 2027-02-02 --to 2027-02-01", "--never XQ", "--export nowhere/file"] {
        audit(bad, 2);
        assert_says(&audit(&format!("{bad} --json"), 2), r#""passed":false"#);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_editor_remembers_the_log_and_notices_a_rewrite() {
    let mut room = Newsroom::start().await;
    for _ in 0..2 {
        room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
        room.alibi("audit --home editor", 0);
    }
    // The log begins again, with a witness of its own that remembers nothing.
    room.rig.logs.clear();
    let (witness, honest) = (Identity::generate(), room.rig.network.clone());
    let address = (honest.directory[0].address.ip(), 2050).into();
    let set = WitnessSet::first(&room.rig.operator, vec![Peer { key: witness.public(), address }]);
    room.rig.network.witnesses = Some(set);
    let home = room.rig.home("witness-9", &witness).unwrap();
    alibi_witness::create(&home).unwrap();
    room.rig.start_witness(9).unwrap();
    for home in (0..alibi_logbench::REPLICAS).map(|number| room.rig.log_home(0, number)) {
        std::fs::remove_dir_all(home.data()).unwrap();
        files::write_toml(&home.network_path(), &room.rig.network).unwrap();
    }
    room.rig.create_shard(0).await.unwrap();
    room.rig.home("editor", &room.editor).unwrap();
    room.rig.network = honest;
    room.rig.home("newcomer", &room.editor).unwrap();
    // The new log is first shorter than the one that she saw, then as long, then longer.
    for _ in 0..3 {
        room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
        assert_says(&room.alibi("audit --home editor", 1), "rewritten history");
        // This one has seen nothing, but asks the true witnesses.
        assert_says(&room.alibi("audit --home newcomer", 1), "has lost or rewritten records");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_that_passes_midnight_is_audited_whole_from_either_day() {
    let mut room = Newsroom::start().await;
    let mut late = room.reporter("story", never(&["RU"])).await;
    room.save(&late.run(room.snapshot, [true, false])).await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 5).await;
    let withdrawn = room.reporter("withdrawn", never(&["RU"])).await;
    room.save_session(withdrawn.clone(), 1).await;
    let seized = room.reporter("seized", never(&["RU"])).await;
    room.save(&seized.open()).await;

    // The replicas move into this process, whose clock can be stepped.
    room.rig.logs.clear();
    alibi_net::clock::adjust(2 * 86_400_000, 0);
    let mut replicas = Vec::new();
    for number in 0..alibi_logbench::REPLICAS {
        replicas.push(alibi_log::Server::start(&room.rig.log_home(0, number)).await.unwrap());
    }
    room.save_session(late, 1).await;
    room.save(&withdrawn.clone().run(room.snapshot, [false])).await;

    let between = Day(Day::of(std::time::SystemTime::now()).0 + 1);
    for (dates, found) in [("--from", "2 Proved, 1 Unproved"), ("--to", "7 Proved, 1 Unproved")] {
        let printed =
            room.alibi(&format!("audit --home editor --story story {dates} {between} --bundle days.bundle"), 1);
        assert_says(&printed, found);
        assert!(!printed.contains("no receipt") && !printed.contains("no closing count"), "{printed}");
        assert_says(&room.alibi("verify days.bundle --network editor/network.toml", 1), "The bundle is whole");
    }
    // It looks whole on its first day.
    assert_says(
        &room.alibi(&format!("audit --home editor --story withdrawn --to {between}"), 1),
        "0 Proved, 1 Unproved",
    );
    // It may have sent on the day after it opened.
    assert_says(&room.alibi(&format!("audit --home editor --from {between}"), 1), "no closing count");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_story_is_found_however_its_accents_were_typed_and_a_narrowed_audit_says_so() {
    let room = Newsroom::start().await;
    let (composed, decomposed) = ("Auditor\u{ed}a", "Auditori\u{301}a");
    let desk = room.rig.enrol("desk", Role::auditor(Some(vec![decomposed.into()]))).await.unwrap();
    room.rig.home("desk", &desk).unwrap();
    let ada = room.save_session(room.reporter(composed, never(&["RU", "BY"])).await, 2).await;
    room.save_session(room.session(ada.identity.clone(), 0, decomposed, never(&["RU"])), 1).await;
    room.save(&room.session(ada.identity.clone(), 0, "other", never(&["RU"])).run(room.snapshot, [false])).await;
    for (home, story) in [("editor", composed), ("editor", decomposed), ("desk", composed)] {
        let printed = room.alibi(&format!("audit --home {home} --story {story} --never RU,BY,PL"), 1);
        assert_says(&printed, "3 Proved, 0 Unproved");
    }

    let key = ada.identity.public();
    let covers = format!("Covers     all receipts of story {decomposed:?} by reporter");
    let printed = room.alibi(&format!("audit --home desk --reporter {key} --bundle desk.bundle"), 0);
    assert_says(&printed, &covers);
    assert_says(&printed, "may not read all receipts by reporter");
    assert_says(&room.alibi("verify desk.bundle --network editor/network.toml", 0), &covers);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_rechecks_the_times_sorts_the_misses_and_shows_its_tolerance() {
    let room = Newsroom::start().await;
    // Its times are at the limit for Russia, so they prove Australia too, and not Poland.
    room.save_session(room.reporter("near", never(&["RU"])).await, 2).await;
    let passed = room.alibi("audit --home editor --story near --never AU", 0);
    assert_says(&passed, "2 Proved under another policy");
    assert_says(&passed, "AU, RU, by every");
    assert_says(&room.alibi("audit --home editor --story near --never AU,PL", 1), "could have reached PL\n");

    let mut lossy = room.reporter("lossy", never(&["CN", "RU"])).await;
    let mut claims = Vec::from_iter((0..96).map(|_| lossy.claim(room.snapshot, true)));
    for (claim, late_us) in claims.iter_mut().zip([Some(800), None, Some(9_000), Some(200_000), None]) {
        let slow = |late_us| Ok(lossy.late(late_us));
        let measured = late_us.map_or(Err(Reason::LostCell), slow);
        *claim = (Claim { measured, ..claim.0 }, Verdict::Unproved(measured.err().unwrap_or(Reason::TooSlow)));
    }
    for some in claims.chunks(48) {
        room.save(&lossy.sign(some.iter().copied())).await;
    }
    room.save(&lossy.close()).await;
    let audit = |options: &str, code| room.alibi(&format!("audit --home editor --story lossy {options}"), code);
    let failed = audit("--never CN,RU", 1);
    let in_order = [
        "Long delays (2)",
        "-3: ",
        "reached CN, RU\n",
        "-2: ",
        "reached RU\n",
        "Lost cells (2)",
        "anywhere",
        "Narrow misses (1)",
        "-0: ",
    ];
    in_order
        .iter()
        .fold(failed.as_str(), |rest, words| rest.split_once(words).unwrap_or_else(|| panic!("{words}: {failed}")).1);
    assert_says(&audit("--never AU", 1), "Unproved round trips (5)");
    assert_says(&audit("--tolerate lost=2%,narrow=1,long=2", 1), "Unproved round trips (2)");
    assert_says(&audit("--tolerate lost=100%,narrow=100%", 1), "Long delays: 2");
    audit("--tolerate 5%", 2);
    let tolerant = audit("--tolerate lost=2.1%,narrow=1,long=2 --bundle lossy.bundle", 0);
    for printed in [tolerant, room.alibi("verify lossy.bundle --network editor/network.toml", 0)] {
        assert_says(&printed, "passed only within a tolerance, with 5 Unproved");
        assert_says(&printed, "Tolerance  long=2, lost=2.1%, narrow=1");
    }
    // A circuit that could never prove the policy is no accident, and no tolerance covers it.
    assert_says(&audit("--never DE --tolerate lost=100%,narrow=100%,long=100%", 1), "which do not prove this one (96)");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_that_waits_for_the_log_holds_up_no_other_and_both_are_remembered() {
    let room = Newsroom::start().await;
    let home = Home::new(room.rig.path().join("editor"));
    let remembered =
        || std::fs::read_to_string(home.data().join("checkpoints.toml")).unwrap().matches("checkpoint =").count();
    room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
    let memory = alibi_audit::Memory::of(&home).unwrap();
    let editor = Editor::connect(room.rig.network.clone(), room.editor.clone()).await.unwrap();
    let reading = editor.begin(&Filter::default()).await.unwrap();

    room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
    room.alibi("audit --home editor", 0);
    assert!(editor.audit(reading, Default::default(), memory, |_| Ok(())).await.unwrap().passed());
    assert_eq!(remembered(), 2);
    room.alibi("audit --home editor", 0);
    assert_eq!(remembered(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_outlasts_half_a_minute_without_the_directory_and_its_witnesses() {
    let mut room = Newsroom::start().await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
    room.rig.directories.clear();
    room.rig.witnesses.clear();
    let mut audit = room.rig.command().args(["audit", "--home", "editor"]).spawn().unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(32)).await;
    room.with_disks(|_, _| {});
    assert!(audit.wait().unwrap().success());
}
