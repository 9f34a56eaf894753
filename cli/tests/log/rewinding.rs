//! Saved receipts need nothing from the directory, and close one that has forgotten their snapshots.

use std::time::Duration;

use alibi_log::calls::Submit;
use alibi_logbench::REPLICAS;
use alibi_records::receipts::SNAPSHOT_LOST;
use alibi_records::roster::Member;

use super::*;

const PATIENCE: Duration = Duration::from_secs(10);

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

    /// The shards restart, and close the directory. The operator then opens it.
    async fn go_back_and_confirm(&mut self, shards: u16) {
        self.rig.logs.clear();
        self.roll_back();
        for shard in 0..shards {
            (0..REPLICAS).for_each(|number| self.rig.start_log(shard, number).unwrap());
        }
        let admin = self.rig.admin();
        eventually("it closes", async || admin.is_closed().await.ok().filter(|it| *it)).await.unwrap();
        assert!(admin.confirm_members(admin.ledger().await.unwrap().0.turn).await.unwrap());
        let editor = Member { key: self.editor.public(), name: "editor".into(), role: Role::auditor(None) };
        admin.enrol(vec![editor]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_claim_that_is_sent_again_to_another_shard_after_the_directory_went_back_counts_once_as_unproved() {
    let mut room = Newsroom::start().await;
    room.rig.add_shard(1).await.unwrap();
    eventually("a trial", async || room.submitter.try_saving(1, PATIENCE).await.ok()).await.unwrap();
    let (client, first) = (room.rig.enrol("reporter", Role::Client).await.unwrap(), room.endpoint.1.clone());
    room.copy_disks();
    room.restart_endpoint(&first).await;
    let run = room.session(client, 0, "story", never(&["RU"])).run(room.snapshot, [true]);
    // The answer is lost on its way to her.
    assert!(save_in(&room, 0, &run).await.is_proved());
    room.go_back_and_confirm(2).await;
    room.submitter = room.rig.submitter(&room.endpoint.0).await.unwrap();
    assert_eq!(save_in(&room, 1, &run).await, SNAPSHOT_LOST);

    assert_says(&room.alibi("audit --home editor --export e --bundle b", 1), "0 Proved, 1 Unproved");
    assert_eq!(Vec::from_iter(room.file("e").lines().map(|line| line.contains("snapshot_lost"))), [true]);
    assert_says(&room.verify(&room.file("b"), 1), "0 Proved, 1 Unproved.\nThe bundle is whole");
}

/// As an endpoint does whose line to any other shard is down.
async fn save_in(room: &Newsroom, shard: u16, Signed { context, run, .. }: &Signed) -> Verdict {
    let node = alibi_rpc::Node::caller(&room.endpoint.0, room.rig.network.directory[0].address).unwrap();
    let client = context.session.client;
    let save = async || {
        let credentials = vec![(client, room.submitter.credential(client).await.ok()?)];
        let call = Submit { contexts: vec![context.clone()], credentials, runs: vec![run.clone()] };
        let leader = room.rig.log_peer(shard, room.rig.leader(shard).await.ok()?).ok()?;
        Some(node.call(leader, &call, PATIENCE).await.ok()?.ok()?.pop()?.ok()?.verdicts()[0])
    };
    eventually("a run to be saved", save).await.unwrap()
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

    room.go_back_and_confirm(1).await;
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
