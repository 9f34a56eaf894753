//! What every output of an audit says of a receipt whose anchor is disowned.

use alibi_base::files;
use alibi_proof::Reason;
use alibi_records::Disowned;
use alibi_records::receipts::{Claim, Day};
use alibi_records::roster::{Member, Roster};

use super::browser::Browser;
use super::*;

async fn disown(room: &Newsroom, from: Day) {
    let member = Member { key: room.endpoint.0.public(), name: "paris".into(), role: Role::Disowned { from } };
    room.rig.admin().enrol(vec![member]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_output_calls_a_disowned_receipt_a_proof_and_only_a_later_list_restores_it() {
    let room = Newsroom::start().await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 12).await;
    let list = room.rig.path().join("editor/disowned.toml");
    room.alibi("audit --home editor", 0);
    std::fs::rename(&list, room.rig.path().join("earlier.toml")).unwrap();

    disown(&room, Day(1)).await;
    let verify = "verify bundle --network editor/network.toml";
    let audited = room.alibi("audit --home editor --bundle bundle --page audit.html", 1);
    for told in [audited, room.alibi(verify, 1), room.alibi(&format!("{verify} --disowned earlier.toml"), 1)] {
        assert!(told.contains("12 of the Proved prove nothing") && !told.contains("RU, by every"), "{told}");
    }
    let mut page = Browser::open(&format!("file://{}", room.rig.path().join("audit.html").display()));
    page.shows("#totals", "0 Proved, 0 Unproved, 12 disowned");
    page.shows("#rows td.bad", "Disowned anchor");

    disown(&room, Day(u16::MAX)).await;
    // A list is dated to the second.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    room.alibi("audit --home editor", 0);
    assert_says(&room.alibi(verify, 0), "RU, by every");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disowned_anchors_times_make_no_miss_narrow() {
    let room = Newsroom::start().await;
    let mut reporter = room.reporter("story", never(&["RU"])).await;
    let late = Claim { measured: Ok(reporter.late(800)), ..reporter.claim(room.snapshot, true).0 };
    room.save(&reporter.sign([(late, Verdict::Unproved(Reason::TooSlow))])).await;
    room.save(&reporter.close()).await;
    let audit = "audit --home editor --tolerate narrow=1,long=1,lost=1";
    room.alibi(&format!("{audit} --bundle bundle"), 0);

    std::fs::copy(room.rig.path().join("editor/disowned.toml"), room.rig.path().join("earlier.toml")).unwrap();

    disown(&room, Day(1)).await;
    let verify = |options: &str, code| room.alibi(&format!("verify {options} --network editor/network.toml"), code);
    let audited = room.alibi(&format!("{audit} --bundle meanwhile"), 1);
    for told in [audited, verify("bundle", 1), verify("meanwhile", 1), verify("meanwhile --disowned earlier.toml", 1)] {
        assert!(told.contains("has disowned") && !told.contains("Narrow misses (1)"), "{told}");
    }

    disown(&room, Day(u16::MAX)).await;
    room.alibi(audit, 0);
    verify("meanwhile", 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_leaves_a_later_list_that_a_quicker_command_has_written() {
    let room = Newsroom::start().await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
    let key = Home::new(room.rig.path().join("directory-0")).signing_key().unwrap();
    let mut roster = Roster::default();
    let role = Role::Disowned { from: Day(1) };
    roster.insert(Member { key: room.endpoint.0.public(), name: "paris".into(), role });
    for (signer, code) in [(&Identity::generate(), 0), (&key, 1)] {
        let later = Disowned::sign(signer, std::time::SystemTime::now(), 1 << 60, &roster);
        files::write_toml(&room.rig.path().join("editor/disowned.toml"), &later).unwrap();
        room.alibi(&format!("audit --home editor --bundle {code}.bundle"), 0);
        room.alibi(&format!("verify {code}.bundle --network editor/network.toml"), code);
    }
}
