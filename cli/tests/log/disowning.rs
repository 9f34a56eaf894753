//! What every output of an audit says of a receipt whose anchor is disowned.

use alibi_records::receipts::Day;
use alibi_records::roster::Member;

use super::browser::Browser;
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn no_output_calls_a_disowned_receipt_a_proof_and_only_a_later_list_restores_it() {
    let room = Newsroom::start().await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 12).await;
    let disown = async |from| {
        let member = Member { key: room.endpoint.0.public(), name: "paris".into(), role: Role::Disowned { from } };
        room.rig.admin().enrol(vec![member]).await.unwrap();
    };
    let list = room.rig.path().join("editor/disowned.toml");
    room.alibi("audit --home editor", 0);
    std::fs::rename(&list, room.rig.path().join("earlier.toml")).unwrap();

    disown(Day(1)).await;
    let verify = "verify bundle --network editor/network.toml";
    let audited = room.alibi("audit --home editor --bundle bundle --page audit.html", 1);
    for told in [audited, room.alibi(verify, 1), room.alibi(&format!("{verify} --disowned earlier.toml"), 1)] {
        assert!(told.contains("12 of the Proved prove nothing") && !told.contains("RU, by every"), "{told}");
    }
    let mut page = Browser::open(&format!("file://{}", room.rig.path().join("audit.html").display()));
    page.shows("#totals", "0 Proved, 0 Unproved, 12 disowned");
    page.shows("#rows td.bad", "Disowned anchor");

    disown(Day(u16::MAX)).await;
    // A list is dated to the second.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    room.alibi("audit --home editor", 0);
    assert_says(&room.alibi(verify, 0), "RU, by every");
}
