//! `alibi audit`, as an editor runs it.

use alibi_records::receipts::Day;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_passes_a_whole_story_and_names_every_kind_of_fault() {
    let room = Newsroom::start().await;
    let strict = || never(&["RU", "BY"]);
    let whole = room.save_session(room.reporter("whole", strict()).await, 3).await;
    room.save_session(room.reporter("weak", never(&["RU"])).await, 1).await;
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
        ("--story weak", "weaker policy (1)"),
        ("--story whole --never-twice", "weaker policy (3)"),
        ("--story whole --margin 45", "weaker policy (3)"),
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
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_editor_remembers_the_log_and_notices_a_rewrite() {
    let mut room = Newsroom::start().await;
    for _ in 0..2 {
        room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
        room.alibi("audit --home editor", 0);
    }
    room.rig.logs.clear();
    for number in 0..alibi_logbench::REPLICAS {
        std::fs::remove_dir_all(room.rig.log_home(0, number).data()).unwrap();
    }
    room.rig.create_shard(0).await.unwrap();
    // The new log is first shorter than the one that she saw, then as long, then longer.
    for _ in 0..3 {
        room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
        assert_says(&room.alibi("audit --home editor", 1), "rewritten history");
    }
    room.rig.home("newcomer", &room.editor).unwrap();
    room.alibi("audit --home newcomer", 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_that_passes_midnight_is_audited_whole_from_either_day() {
    let mut room = Newsroom::start().await;
    let mut late = room.reporter("story", never(&["RU"])).await;
    room.save(&late.run(room.snapshot, [true, false])).await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 5).await;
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

    let between = Day(Day::of(std::time::SystemTime::now()).0 + 1);
    for (dates, found) in [("--from", "2 Proved, 1 Unproved"), ("--to", "7 Proved, 1 Unproved")] {
        let printed =
            room.alibi(&format!("audit --home editor --story story {dates} {between} --bundle days.bundle"), 1);
        assert_says(&printed, found);
        assert!(!printed.contains("no receipt") && !printed.contains("no closing count"), "{printed}");
        assert_says(&room.alibi("verify days.bundle --network editor/network.toml", 1), "The bundle is whole");
    }
    // It may have sent on the day after it opened.
    assert_says(&room.alibi(&format!("audit --home editor --from {between}"), 1), "no closing count");
}
