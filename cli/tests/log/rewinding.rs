//! Saved receipts need nothing from the directory, and close one that has forgotten their snapshots.

use alibi_logbench::REPLICAS;
use alibi_records::receipts::SNAPSHOT_LOST;
use alibi_records::roster::Member;

use super::*;

impl Newsroom {
    /// Restarts the endpoint, and waits for the snapshot that lists it with another circuit key than at `first`.
    async fn restart_endpoint(&mut self, first: &Entry) {
        self.rig.register(&self.endpoint.0, point(PARIS)).await.unwrap();
        let follower = self.rig.follower();
        let listed = async || {
            let view = follower.view();
            let entry = view.anchors.get(&self.endpoint.1.key).filter(|entry| *entry != first)?;
            Some((view.snapshot()?, entry.clone()))
        };
        (self.snapshot, self.endpoint.1) = eventually("a snapshot", listed).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_of_both_histories_recheck_after_the_directory_goes_back() {
    let mut room = Newsroom::start().await;
    let (client, first) = (room.rig.enrol("reporter", Role::Client).await.unwrap(), room.endpoint.1.clone());
    room.copy_disks();

    room.restart_endpoint(&first).await;
    let (mut early, forgotten) = (room.session(client.clone(), 0, "early", never(&["RU"])), room.snapshot);
    let saved = early.run(forgotten, [true, true]);
    room.save(&saved).await;

    room.rig.logs.clear();
    room.roll_back();
    (0..REPLICAS).for_each(|number| room.rig.start_log(0, number).unwrap());
    let admin = room.rig.admin();
    eventually("it closes", async || admin.is_closed().await.ok().filter(|it| *it)).await.unwrap();
    assert!(admin.confirm_members(admin.ledger().await.unwrap().0.turn).await.unwrap());
    let editor = Member { key: room.editor.public(), name: "editor".into(), role: Role::auditor(None) };
    admin.enrol(vec![editor]).await.unwrap();
    assert_says(&room.alibi("audit --home editor", 1), "2 Proved");

    // Every survey is void.
    let anchors = room.rig.add_anchors(&[(Some("paris"), point(PARIS)), (None, point(FRANKFURT))]).await.unwrap();
    let [endpoint, (_, landmark)] = anchors.try_into().unwrap();
    (room.endpoint, room.landmarks) = (endpoint, vec![landmark]);
    room.snapshot = room.rig.directory.view().snapshot().unwrap();
    assert!(room.snapshot.number > forgotten.number);
    room.save_session(room.session(client, 0, "late", never(&["RU"])), 3).await;

    // A retry is told what was saved. A claim that was still in an outbox can no longer be checked.
    room.save(&saved).await;
    let waiting = (early.claim(forgotten, true).0, SNAPSHOT_LOST);
    room.save(&early.sign([waiting])).await;
    room.save(&early.close()).await;
    room.alibi("audit --home editor --story late", 0);
    room.alibi("audit --home editor --export all.jsonl", 1);
    assert_says(&room.alibi("verify all.jsonl --network editor/network.toml", 0), "5 Proved, 1 Unproved");
}
