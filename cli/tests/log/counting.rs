//! An audit's verdict and counts depend only on what was saved.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use alibi_log::calls::{AskScope, Refusal};
use alibi_proof::{LEASE_MS, Reason};
use alibi_records::receipts::{Claim, FIRST_LENT_OPENING, Run};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::*;

impl Newsroom {
    /// What a page's script is given.
    fn page_data(&self, name: &str) -> Value {
        let page = self.file(name);
        let data = page.split_once("id=\"data\"").unwrap().1.split_once('>').unwrap().1;
        serde_json::from_str(data.split_once("</script>").unwrap().0).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_trip_counts_once_by_its_worst_receipt_in_either_order() {
    let room = Newsroom::start().await;
    for (story, verdicts) in [("withdrawn", [true, false]), ("reversed", [false, true])] {
        let mut reporter = room.reporter(story, never(&["RU"])).await;
        let mut stricter = room.reporter(&format!("{story}-stricter"), never(&["RU"])).await;
        for proves in verdicts {
            room.save(&reporter.clone().run(room.snapshot, [proves])).await;
            let (claim, verdict) = stricter.clone().claim(room.snapshot, true);
            let withdrawal =
                (Claim { measured: Err(Reason::Suspended), ..claim }, Verdict::Unproved(Reason::Suspended));
            room.save(&stricter.sign([if proves { (claim, verdict) } else { withdrawal }])).await;
        }
        reporter.claim(room.snapshot, true);
        stricter.claim(room.snapshot, true);
        let printed = room.alibi(&format!("audit --home editor --story {story}-stricter --never RU --margin 3"), 1);
        assert_says(&printed, "0 Proved, 1 Unproved");
        room.save(&reporter.close()).await;
        let files = "--export e --bundle b --page p";
        let printed = room.alibi(&format!("audit --home editor --story {story} --tolerate narrow=50% {files}"), 1);
        assert_says(&printed, "0 Proved, 1 Unproved");
        assert!(!printed.contains("Avoided"), "{printed}");
        assert_says(&room.verify(&room.file("b"), 1), "0 Proved, 1 Unproved.\nThe bundle is whole");
        assert_eq!(room.file("e").lines().count(), 1);
        assert_says(&room.verify(&room.file("e").repeat(1000), 0), "0 Proved, 1 Unproved");
        assert_eq!(room.page_data("p")["groups"].as_array().unwrap().len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_round_trip_on_a_stale_lease_is_doubtful() {
    let room = Newsroom::start().await;
    let mut reporter = room.reporter("story", never(&["RU"])).await;
    let (claim, _) = reporter.claim(room.snapshot, true);
    let measured = Ok(reporter.late(9_000));
    let stale = Claim { measured, lease_age_ms: LEASE_MS + 1, ..claim };
    room.save(&reporter.sign([(stale, Verdict::Unproved(Reason::StaleLease))])).await;
    room.save(&reporter.close()).await;
    assert_says(&room.alibi("audit --home editor --tolerate long=1", 1), "Doubtful places or times (1)");
}

#[tokio::test(flavor = "multi_thread")]
async fn audits_at_once_from_one_folder_accuse_nobody() {
    let room = Newsroom::start().await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
    let mut busy = room.reporter("busy", never(&["RU"])).await;
    // The first stops as it opens the editor's file, for as long as that is a pipe with no writer.
    let (memory, aside) = (room.rig.path().join("editor/data/checkpoints.toml"), room.rig.path().join("pipe"));
    std::fs::create_dir_all(memory.parent().unwrap()).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &memory, rustix::fs::Mode::RWXU).unwrap();
    let audit =
        || room.rig.command().args(["audit", "--home", "editor", "--story", "story"]).stdout(Stdio::piped()).spawn();
    let first = audit().unwrap();
    let pipe = std::fs::File::options().write(true).open(&memory).unwrap();
    std::fs::rename(&memory, aside).unwrap();

    room.save(&busy.run(room.snapshot, [true])).await;
    let second = audit().unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    // It reads what the file holds by then.
    let held = std::fs::read_to_string(&memory).unwrap_or("format = 1\nseen = []".into());
    std::io::Write::write_all(&mut { pipe }, held.as_bytes()).unwrap();
    for audit in [first, second] {
        assert_says(&String::from_utf8(audit.wait_with_output().unwrap().stdout).unwrap(), "Audit passed");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_lists_the_worst_of_too_many_and_each_area_once() {
    let room = Newsroom::start().await;
    let areas = (0..256).map(|step| Disc::new(point(&format!("-40,{}", f64::from(step) / 10.0)), 20_000)).collect();
    let policy = Policy { areas, ..never(&["RU"]) };
    let mut reporter = room.reporter("story", policy.clone()).await;
    let runs = Vec::from_iter((0..1050).map(|_| reporter.run(room.snapshot, [false; 48])));
    let mut saving = tokio::task::JoinSet::new();
    for signed in runs {
        let submitter = room.submitter.clone();
        saving.spawn(async move { save(&submitter, &signed).await });
    }
    saving.join_all().await;
    let (claim, verdict) = reporter.claim(room.snapshot, false);
    let measured = Ok(reporter.late(3_001));
    room.save(&reporter.sign([(Claim { measured, ..claim }, verdict)])).await;
    for _ in 0..3 {
        room.save_session(room.session(reporter.identity.clone(), 0, "story", policy.clone()), 1).await;
    }

    room.alibi("audit --home editor --page p", 1);
    let data = room.page_data("p");
    let narrow = data["groups"][0]["rows"].as_array().unwrap();
    assert_eq!((narrow.len(), &narrow[0][1]), (50_000, &json!(claim.seq)));
    assert_eq!(data.to_string().matches("\"lon\":25.5,").count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_an_audit_cannot_do_is_refused_at_once_with_the_cause() {
    let room = Newsroom::start().await;
    let reporter = room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
    assert_says(&room.alibi("audit --home editor --bundle x --page editor/../x", 2), "the same file");

    let stories = Some((0..20_000).map(|number| format!("é{number}")).collect());
    let shards = alibi_log::Shards::find(&room.rig.network, &reporter.identity).await.unwrap();
    let asked = AskScope { filter: Filter { stories, ..Filter::default() }, checkpoints: Vec::new() };
    let refusal = shards.read(0, &asked).await.map(drop).unwrap_err();
    assert!(matches!(refusal.downcast_ref(), Some(Refusal::OutOfRange)), "{refusal:#}");

    let desk = room.rig.enrol("desk", Role::auditor(Some(vec!["other".into()]))).await.unwrap();
    room.rig.home("desk", &desk).unwrap();
    assert_says(&room.alibi("audit --home desk --story story --json", 1), "\"passed\":false");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_edited_header_or_seal_fails_quickly_and_prints_no_escape() {
    let room = Newsroom::start().await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
    room.alibi("audit --home editor --never RU --bundle b", 0);
    let bundle = room.file("b");
    let (header, rest) = bundle.split_once('\n').unwrap();
    let edited = |edit: fn(&mut Value)| {
        let mut header = serde_json::from_str(header).unwrap();
        edit(&mut header);
        room.verify(&format!("{header}\n{rest}"), 1)
    };
    let printed = edited(|header| header["\u{1b}[2J\nAudit passed.\u{9b}8m"] = json!(1));
    assert!(!printed.contains(['\u{1b}', '\u{9b}']) && !printed.contains("\nAudit passed"), "{printed:?}");
    let wide =
        edited(|header| header["policy"]["areas"] = vec![json!({"lat": 1, "lon": 1, "radius_m": 1}); 257].into());
    assert_says(&wide, "line 1 fails: its policy");
    room.verify(&bundle[..header.len() + 50], 1);
    let (before, signature) = bundle.rsplit_once("\"signature\"").unwrap();
    room.verify(&format!("{before}\"signature\"{}", signature.to_uppercase()), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_signature_is_over_the_bytes_that_the_manual_gives() {
    let manual = include_str!("../../../docs/reference/receipts.md");
    assert_says(
        manual,
        "`alibi run 1`, a zero byte, the byte 0x20, which is the length of the context hash, that hash and the run's body",
    );
    let room = Newsroom::start().await;
    let Signed { context, run, .. } = room.reporter("story", never(&["RU"])).await.run(room.snapshot, [true]);
    let bytes = [&[0x20], &context.hash().0[..], &alibi_base::codec::encode(&run.body)].concat();
    assert!(context.session.client.verifies("alibi run 1", &bytes, &run.signature));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_label_in_another_case_hides_nothing() {
    let room = Newsroom::start().await;
    let ana = room.save_session(room.reporter("harbour", never(&["RU"])).await, 1).await.identity;
    let narrow = room.rig.enrol("narrow", Role::auditor(Some(vec!["harbour".into()]))).await.unwrap();
    room.rig.home("narrow", &narrow).unwrap();
    room.save_session(room.reporter("Harbour", never(&["RU"])).await, 2).await;
    for editor in ["editor", "narrow"] {
        let printed = room.alibi(&format!("audit --home {editor} --story harbour --bundle bundle"), 1);
        ["1 Proved", "only in case", "\"Harbour\""].iter().for_each(|words| assert_says(&printed, words));
        room.alibi("verify bundle --network editor/network.toml", 1);
    }
    assert_says(&room.alibi("audit --home editor --story harbour --story Harbour", 0), "3 Proved");
    // Only one who may read the other story can find out whose it is not.
    room.alibi(&format!("audit --home editor --story harbour --reporter {}", ana.public()), 0);
    room.alibi(&format!("audit --home narrow --story harbour --reporter {}", ana.public()), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_label_in_another_case_under_which_nothing_was_sent_fails_no_audit() {
    let room = Newsroom::start().await;
    room.save_session(room.reporter("harbour", never(&["RU"])).await, 1).await;
    let refused = [room.reporter("Harbour", never(&["RU"])).await, room.reporter("quay", never(&["RU"])).await];
    room.save(&refused[0].open()).await;
    assert_says(&room.alibi("audit --home editor --story harbour", 1), "only in case");
    for reporter in &refused {
        room.save(&reporter.close()).await;
    }
    for (other, code) in [("harbour", 0), ("Harbour", 0), ("HARBOUR", 1), ("quay", 1)] {
        room.alibi(&format!("audit --home editor --story harbour --story {other}"), code);
    }
}

/// An app of release 0.7.0 keeps such sessions open between her commands.
#[tokio::test(flavor = "multi_thread")]
async fn an_audit_waits_for_the_count_of_a_lent_session_although_others_keep_beginning() {
    let room = Newsroom::start().await;
    let lend = async || {
        let mut reporter = room.reporter("story", never(&["RU"])).await;
        let mut opening = reporter.open();
        opening.run = Run::open(&reporter.identity, reporter.context().hash(), FIRST_LENT_OPENING);
        room.save(&opening).await;
        room.save(&reporter.run(room.snapshot, [true])).await;
        reporter
    };
    let (first, mut command) = (lend().await, room.rig.command());
    let mut audit =
        command.args(["audit", "--home", "editor", "--story", "story"]).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(audit.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().starts_with("Waiting for sessions")));
    // So its patience does not depend on how long this takes. The later session stays open.
    kill_process(Pid::from_child(&audit), Signal::STOP).unwrap();
    lend().await;
    room.save(&first.close()).await;
    kill_process(Pid::from_child(&audit), Signal::CONT).unwrap();
    assert!(audit.wait().unwrap().success());
}
