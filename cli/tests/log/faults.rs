//! Replicas fail while runs keep coming. Whatever was called saved must be read back, with the same verdict.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::Peer;
use alibi_directory::calls::GetSnapshot;
use alibi_log::calls::GetStatus;
use alibi_logbench::REPLICAS;
use alibi_rpc::{Error, Node};
use tokio::task::JoinSet;

use super::*;

const PATIENCE: Duration = Duration::from_secs(30);

/// Clients that each keep one run under way.
pub struct Writers {
    saved: Arc<AtomicUsize>,
    stop: Arc<AtomicBool>,
    tasks: JoinSet<Vec<(ClaimId, Verdict)>>,
}

impl Writers {
    pub async fn start(room: &Newsroom) -> Self {
        let mut writers = Self { saved: Arc::default(), stop: Arc::default(), tasks: JoinSet::new() };
        for number in 1..=16 {
            let mut reporter = room.reporter("story", never(&["RU"])).await;
            let (saved, stop) = (writers.saved.clone(), writers.stop.clone());
            let (submitter, snapshot) = (room.submitter.clone(), room.snapshot);
            writers.tasks.spawn(async move {
                let mut told = Vec::new();
                while !stop.load(Relaxed) {
                    let signed = reporter.run(snapshot, (0..number).map(|claim| claim % 5 < 4));
                    save(&submitter, &signed).await;
                    told.extend(receipts_of(&signed));
                    saved.fetch_add(1, Relaxed);
                }
                told
            });
        }
        writers
    }

    pub async fn progress(&self) {
        let target = self.saved.load(Relaxed) + 200;
        eventually("more runs to be saved", async || (self.saved.load(Relaxed) >= target).then_some(())).await.unwrap();
    }

    pub async fn finish(self) -> BTreeMap<ClaimId, Verdict> {
        self.stop.store(true, Relaxed);
        self.tasks.join_all().await.into_iter().flatten().collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_saved_receipt_is_lost_when_leaders_die_disks_are_wiped_or_all_stop_at_once() {
    let mut room = Newsroom::start().await;
    let writers = Writers::start(&room).await;
    for wipe in [false, true, true] {
        writers.progress().await;
        let leader = room.rig.leader(0).await.unwrap();
        room.rig.logs.remove(&(0, leader));
        if wipe {
            std::fs::remove_dir_all(room.rig.log_home(0, leader).data()).unwrap();
        }
        writers.progress().await;
        room.rig.start_log(0, leader).unwrap();
        // It fails if the log does not extend what the last one saw.
        assert!(!room.alibi("audit --home editor", 1).contains("rewritten"));
    }
    room.rig.leader(0).await.unwrap();
    room.rig.logs.clear();
    (0..REPLICAS).for_each(|number| room.rig.start_log(0, number).unwrap());
    writers.progress().await;
    let told = writers.finish().await;
    assert_eq!(room.read(&room.editor, &Filter::default()).await.unwrap(), told);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_that_the_log_lacks_is_fetched_from_a_directory_with_no_majority() {
    let mut room = Newsroom::with_directories(REPLICAS).await;
    let mut reporter = room.reporter("story", never(&["RU"])).await;
    room.rig.register(&Identity::generate(), point(BERLIN)).await.unwrap();
    let newer = async || (room.rig.directory.view().number() > room.snapshot.number).then_some(());
    eventually("a snapshot", newer).await.unwrap();
    // Replicas that restart hold only the newest snapshot.
    room.rig.logs.clear();
    (0..REPLICAS).for_each(|number| room.rig.start_log(0, number).unwrap());
    room.rig.leader(0).await.unwrap();
    let (node, survivor) = endpoints_line(&room);
    let holds_it = async || node.call(survivor, &GetSnapshot(room.snapshot.number), PATIENCE).await.ok()?.ok()?;
    eventually("the survivor to catch up", holds_it).await.unwrap();

    room.rig.directories.retain(|number, _| *number == 0);
    room.save(&reporter.run(room.snapshot, [true, false])).await;
    let unpublished = node.call(survivor, &GetSnapshot(room.snapshot.number + 100), PATIENCE).await.unwrap();
    assert!(unpublished.is_err(), "only a majority can say that there is no such snapshot");
    let editor = Node::caller(&room.editor, survivor.address).unwrap();
    let shown = editor.call(survivor, &GetSnapshot(room.snapshot.number), PATIENCE).await.unwrap();
    assert!(shown.is_err(), "only a majority can say that she is still an editor");
    assert!(holds_it().await.is_none(), "nor that a node which saves no receipts is still enrolled");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_directory_replica_that_has_not_caught_up_says_so_and_denies_nobody() {
    let mut room = Newsroom::with_directories(REPLICAS).await;
    let (node, replica) = endpoints_line(&room);
    let stranger = Node::caller(&Identity::generate(), replica.address).unwrap();
    let ask = async |node: &Node| node.call(replica, &GetSnapshot(1), PATIENCE).await.map(drop);
    let answer = async |node| Some(ask(node).await).filter(|answer| !matches!(answer, Err(Error::Unreachable(_))));

    // It cannot catch up while the others are down.
    room.rig.directories.clear();
    room.rig.start_directory(0).unwrap();
    assert_eq!(eventually("an answer", async || answer(&node).await).await.unwrap(), Err(Error::NotReady));
    assert_eq!(ask(&stranger).await, Err(Error::NotReady));

    (1..REPLICAS).for_each(|number| room.rig.start_directory(number).unwrap());
    let ready = async || answer(&node).await.filter(|answer| *answer != Err(Error::NotReady));
    assert_eq!(eventually("the replica to catch up", ready).await.unwrap(), Ok(()));
    assert_eq!(ask(&stranger).await, Err(Error::Denied));
}

/// A port with the endpoint's key, and the directory's first replica.
fn endpoints_line(room: &Newsroom) -> (Node, Peer) {
    let replica = room.rig.network.directory_peers()[0];
    (Node::caller(&room.endpoint.0, replica.address).unwrap(), replica)
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_on_every_replica_is_repaired_and_never_served() {
    let room = Newsroom::start().await;
    let writers = Writers::start(&room).await;
    writers.progress().await;
    writers.progress().await;
    let told = writers.finish().await;
    for number in 0..REPLICAS {
        let all_on_disk = async || room.rig.status(0, number).await.filter(|status| status.saved == status.applied);
        eventually("a replica to write its files", all_on_disk).await.unwrap();
    }
    let flip = |number, file: &str, at: usize| {
        let path = room.rig.log_home(0, number).data().join("files").join(file);
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[at] ^= 1;
        std::fs::write(path, bytes).unwrap();
    };
    let leader = room.rig.leader(0).await.unwrap();
    for (number, file) in ["0.runs", "0.parts", "tree"].into_iter().enumerate() {
        flip((leader + number) % REPLICAS, file, 70);
    }
    for _ in 0..2 * REPLICAS {
        assert_eq!(room.read(&room.editor, &Filter::default()).await.unwrap(), told);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_refuses_receipts_and_loses_none() {
    let room = Newsroom::start().await;
    let mut reporter = room.reporter("story", never(&["RU"])).await;
    let set_disks = |fault: &str| {
        for number in 0..REPLICAS {
            std::fs::write(room.rig.log_home(0, number).path().join("disk-fault"), fault).unwrap();
        }
    };
    let (before, during) = (reporter.run(room.snapshot, [true]), reporter.run(room.snapshot, [true]));
    room.save(&before).await;
    set_disks("full");
    for number in 0..REPLICAS {
        let full = async || room.rig.status(0, number).await.filter(|status| !status.takes_commands);
        eventually("a full disk", full).await.unwrap();
    }
    assert_eq!(room.submit(&during).await, Err(NotSaved::DiskFull));
    assert_eq!(room.read(&room.editor, &Filter::default()).await.unwrap(), receipts_of(&before).collect());
    set_disks("");
    room.save(&during).await;
    room.save(&reporter.close()).await;
    room.alibi("audit --home editor", 0);
}

/// The submitter's own test says how soon.
#[tokio::test(flavor = "multi_thread")]
async fn another_shard_saves_the_runs_of_one_that_is_down_and_readers_count_each_once() {
    let mut room = Newsroom::start().await;
    room.rig.add_shard(1).await.unwrap();
    let mut reporter = room.reporter("story", never(&["RU"])).await;
    let before = reporter.run(room.snapshot, [true, true]);
    room.save(&reporter.open()).await;
    room.save(&before).await;

    room.rig.logs.retain(|(shard, _), _| *shard != 0);
    let during = reporter.run(room.snapshot, [true]);
    // The first is a run whose notice was lost, so both shards hold it.
    for signed in [&before, &during] {
        assert_eq!(room.submit(signed).await.unwrap().verdicts(), signed.verdicts.as_slice());
    }

    (0..REPLICAS).for_each(|number| room.rig.start_log(0, number).unwrap());
    let leader = room.rig.log_peer(0, room.rig.leader(0).await.unwrap()).unwrap();
    let operator = Node::caller(&room.rig.operator, leader.address).unwrap();
    let proved = async || operator.call(leader, &GetStatus, PATIENCE).await.unwrap().unwrap().totals.proved;
    let mut told: BTreeMap<_, _> = receipts_of(&before).chain(receipts_of(&during)).collect();
    let given_up = std::time::Instant::now() + PATIENCE;
    while proved().await == 2 {
        assert!(std::time::Instant::now() < given_up, "the shard never got its runs back");
        let after = reporter.run(room.snapshot, [true]);
        room.save(&after).await;
        told.extend(receipts_of(&after));
    }
    room.alibi("audit --home editor", 1);
    room.save(&reporter.close()).await;
    assert_eq!(room.read(&room.editor, &Filter::default()).await.unwrap(), told);
    room.alibi("audit --home editor --bundle story.bundle --export all.jsonl", 0);
    assert_eq!(std::fs::read_to_string(room.rig.path().join("all.jsonl")).unwrap().lines().count(), told.len());
    room.alibi("verify all.jsonl --network editor/network.toml", 0);
    room.alibi("verify story.bundle --network editor/network.toml", 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_that_fills_under_load_stops_growing_and_each_of_its_replicas_can_be_filled_again() {
    let mut room = Newsroom::start().await;
    room.rig.logs.clear();
    for number in 0..REPLICAS {
        std::fs::write(room.rig.log_home(0, number).config_path(), "full_gb = 5e-5").unwrap();
        room.rig.start_log(0, number).unwrap();
    }
    room.rig.add_shard(1).await.unwrap();
    let writers = Writers::start(&room).await;
    let is_closed = async || (room.rig.directory.view().roster.open_shards() == [1]).then_some(());
    eventually("the shard to close", is_closed).await.unwrap();
    writers.progress().await;

    let size = async |rig: &Rig, number| {
        eventually("its status", async || rig.status(0, number).await).await.unwrap().stored_bytes
    };
    let leaders_size = async |rig: &Rig| size(rig, rig.leader(0).await.unwrap()).await;
    assert!(leaders_size(&room.rig).await >= 50_000);
    // A full shard rightly stands in while the other stalls. Such a round shows nothing, and is made again.
    let (mut number, mut stalls) = (0, 0);
    while number < REPLICAS {
        let before = leaders_size(&room.rig).await;
        room.rig.logs.remove(&(0, number));
        std::fs::remove_dir_all(room.rig.log_home(0, number).data()).unwrap();
        room.rig.start_log(0, number).unwrap();
        writers.progress().await;
        room.rig.leader(0).await.unwrap();
        let refilled = size(&room.rig, number).await;
        if leaders_size(&room.rig).await == before {
            assert_eq!(refilled, before);
            number += 1;
        } else {
            stalls += 1;
            assert!(stalls <= 3, "the full shard goes on growing");
        }
    }
    let told = writers.finish().await;
    assert_eq!(room.read(&room.editor, &Filter::default()).await.unwrap(), told);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_goes_on_in_another_shard_once_its_own_is_full() {
    let mut room = Newsroom::start().await;
    room.rig.add_shard(1).await.unwrap();
    let mut reporter = room.reporter("story", never(&["RU"])).await;
    room.save(&reporter.open()).await;
    room.save(&reporter.run(room.snapshot, [true])).await;
    room.rig.logs.retain(|(shard, _), _| *shard != 0);
    for number in 0..REPLICAS {
        std::fs::write(room.rig.log_home(0, number).path().join("node.toml"), "full_gb = 1e-7").unwrap();
        room.rig.start_log(0, number).unwrap();
    }
    let is_full = async || (room.rig.directory.view().roster.open_shards() == [1]).then_some(());
    eventually("the shard to be full", is_full).await.unwrap();

    let leader = room.rig.log_peer(1, room.rig.leader(1).await.unwrap()).unwrap();
    let operator = Node::caller(&room.rig.operator, leader.address).unwrap();
    let proved = async || operator.call(leader, &GetStatus, PATIENCE).await.unwrap().unwrap().totals.proved;
    // The first runs may leave before the endpoint has found the other shard prompt.
    let given_up = std::time::Instant::now() + PATIENCE;
    while proved().await == 0 {
        assert!(std::time::Instant::now() < given_up, "the other shard never got a run");
        room.save(&reporter.run(room.snapshot, [true])).await;
    }
    let before = proved().await;
    room.save(&reporter.run(room.snapshot, [true; 3])).await;
    assert_eq!(proved().await, before + 3);
    room.save(&reporter.close()).await;
    room.alibi("audit --home editor", 0);
}
