//! Replicas and stores fail while runs keep coming, and while the oldest are dropped.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use alibi_log::archiving::{Condition, GetCondition};
use alibi_log::calls::{Open, Submit};
use alibi_logbench::{Process, REPLICAS};
use alibi_records::receipts::Day;

use super::*;
use crate::faults::Writers;

impl Newsroom {
    fn folders(&self, names: &[&str]) -> String {
        format!("folders = {:?}\n", Vec::from_iter(names.iter().map(|name| self.rig.path().join(name))))
    }

    async fn await_archive(&self, what: &str, is_so: impl Fn(&Condition) -> bool) -> Condition {
        let look = async || {
            let leader = self.rig.log_peer(0, self.rig.leader(0).await.ok()?).ok()?;
            self.rig.node.call(leader, &GetCondition, Duration::from_secs(3)).await.ok()?.ok()?.filter(&is_so)
        };
        eventually(what, look).await.unwrap()
    }

    async fn await_a_drop(&self) {
        let before = self.await_archive("a leader", |_| true).await.dropped_bytes;
        self.await_archive("a drop", |now| now.dropped_bytes > before).await;
    }

    /// Kills leaders, and wipes the disk of one. Returns all that was saved meanwhile.
    async fn archive_under_faults(&mut self, stores: &str) -> BTreeMap<ClaimId, Verdict> {
        let writers = Writers::start(self).await;
        self.rig.set_archive(0, &format!("disk_gb = 2e-4\n{stores}")).await.unwrap();
        for wipe in [false, true] {
            self.await_a_drop().await;
            let leader = self.rig.leader(0).await.unwrap();
            self.rig.logs.remove(&(0, leader));
            if wipe {
                fs::remove_dir_all(self.rig.log_home(0, leader).data()).unwrap();
            }
            writers.progress().await;
            self.rig.start_log(0, leader).unwrap();
            assert!(!self.alibi("audit --home editor", 1).contains("rewritten"));
        }
        self.await_a_drop().await;
        writers.finish().await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_saved_receipt_is_lost_when_leaders_die_while_they_archive_and_then_a_store_does() {
    let mut room = Newsroom::start().await;
    let told = room.archive_under_faults(&room.folders(&["a", "b"])).await;
    room.rig.set_archive(0, &room.folders(&["new", "b"])).await.unwrap();
    assert!(room.read(&room.editor, &Filter::default()).await.unwrap() == told);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS"]
async fn a_bucket_alone_has_all_that_was_dropped() {
    let mut room = Newsroom::start().await;
    let weed = std::env::var_os("ALIBI_TEST_WEED").expect("ALIBI_TEST_WEED is set");
    let (_server, bucket): (Process, _) = room.rig.start_s3(weed.as_ref()).unwrap();
    let told = room.archive_under_faults(&(room.folders(&["a"]) + "settle_s = 1\n" + &bucket("log"))).await;
    room.rig.set_archive(0, &(room.folders(&["new"]) + &bucket("log"))).await.unwrap();
    assert!(room.read(&room.editor, &Filter::default()).await.unwrap() == told);
}

/// Such a copy reads back as any other does, and no wait shows that it is on a disk.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS"]
async fn servers_that_may_not_have_synced_hold_no_segment_alone_without_the_operators_word() {
    let mut room = Newsroom::start().await;
    let weed = std::env::var_os("ALIBI_TEST_WEED").expect("ALIBI_TEST_WEED is set");
    let servers = [(); 2].map(|()| room.rig.start_s3(weed.as_ref()).unwrap());
    let buckets = servers[0].1("one") + &servers[1].1("two");
    room.save_session(room.reporter("story", never(&["RU"])).await, 2).await;
    room.rig.set_archive(0, &format!("disk_gb = 1e-8\n{buckets}")).await.unwrap();
    let is_named =
        |it: &Condition| it.stores.iter().all(|it| it.trouble.iter().any(|why| why.contains("before it syncs")));
    assert_eq!(room.await_archive("the stores to be named", is_named).await.dropped_bytes, 0);
    room.rig.set_archive(0, &format!("disk_gb = 1e-8\nsettle_s = 1\n{buckets}")).await.unwrap();
    room.await_archive("a drop", |it| it.dropped_bytes > 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prune_deletes_nothing_from_a_store_that_the_shard_under_other_witnesses_owns() {
    let mut room = Newsroom::start().await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 2).await;
    room.rig.set_archive(0, &(room.folders(&["a", "b"]) + "disk_gb = 1e-8")).await.unwrap();
    room.await_archive("a drop", |it| it.dropped_bytes > 0 && is_whole(it)).await;
    let [theirs, ours] = ["a", "b"].map(|name| a_chunk_in(&room.rig.path().join(name)));
    let owner = theirs.ancestors().nth(3).unwrap().join("owner");
    eventually("an owner", async || owner.exists().then_some(())).await.unwrap();
    fs::write(&owner, alibi_base::checksummed::encode(1, &(Some(7_u64), Some(7_u64)))).unwrap();
    room.build_date_changer();
    room.only_shards(&[0], 3).await;
    room.rig.home("operator", &room.rig.operator).unwrap();
    let operator = alibi_operator::Folder::open(&room.rig.path().join("operator")).unwrap();
    let (operator, today) = (alibi_operator::Session::open(operator).unwrap(), Day::of(SystemTime::now()));
    operator.retention().await.unwrap().prune(Day(today.0 + 2), None, |_| ()).await.unwrap();
    let is_named = |it: &Condition| it.stores[0].trouble.iter().any(|why| why.contains("under other witnesses"));
    room.await_archive("the store to be named", |it| is_named(it) && !ours.exists()).await;
    assert!(theirs.exists());
    fs::write(&owner, "rot").unwrap();
    // The stores are listed again every ten seconds.
    tokio::time::sleep(Duration::from_secs(12)).await;
    assert!(theirs.exists() && fs::read(&owner).unwrap() == b"rot");
    fs::remove_file(owner).unwrap();
    eventually("the sweep", async || (!theirs.exists()).then_some(())).await.unwrap();
}

/// The test writes as the real shard's leader would, beside a rehearsal.
#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_added_to_a_store_in_which_another_history_is_at_work() {
    let mut room = Newsroom::start().await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 2).await;
    room.rig.set_archive(0, &(room.folders(&["a", "b", "c"]) + "disk_gb = 1e-8")).await.unwrap();
    room.await_archive("a drop", |it| it.dropped_bytes > 0 && is_whole(it)).await;
    let theirs = a_chunk_in(&room.rig.path().join("a")).ancestors().nth(3).unwrap().to_owned();
    eventually("an owner", async || theirs.join("owner").exists().then_some(())).await.unwrap();
    fs::write(theirs.join("owner"), alibi_base::checksummed::encode(1, &(Some(7_u64), Some(7_u64)))).unwrap();
    let is_named = |it: &Condition| {
        fs::write(theirs.join("echo"), rand::random::<[u8; 16]>()).unwrap();
        it.stores[0].trouble.iter().any(|why| why.contains("in use by another history"))
    };
    room.await_archive("the store to be named", is_named).await;
    let objects = || {
        let days = theirs.read_dir().unwrap().map(|it| it.unwrap().path()).filter(|it| it.is_dir());
        days.map(|day| day.read_dir().unwrap().count()).sum::<usize>()
    };
    let (before, dropped) = (objects(), room.await_archive("its state", |_| true).await.dropped_bytes);
    room.save_session(room.reporter("rehearsal", never(&["RU"])).await, 2).await;
    room.await_archive("another drop", |it| it.dropped_bytes > dropped && it.stores[0].lacking > 0).await;
    assert_eq!(objects(), before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_stays_until_its_copies_have_had_time_to_reach_a_disk() {
    let mut room = Newsroom::start().await;
    room.rig.set_archive(0, &(room.folders(&["a", "b"]) + "disk_gb = 1e-8\nsettle_s = 5")).await.unwrap();
    // By then the wait of a new leader is mostly over, and only the copy's own age holds it.
    tokio::time::sleep(Duration::from_secs(5)).await;
    let began = Instant::now();
    room.save_session(room.reporter("story", never(&["RU"])).await, 2).await;
    room.await_archive("a drop", |it| it.dropped_bytes > 0).await;
    assert!(began.elapsed() >= Duration::from_secs(5));
}

/// The test writes as a deposed leader would, or a write that was reported to have failed.
#[tokio::test(flavor = "multi_thread")]
async fn a_segment_stays_while_a_copy_is_written_again_behind_the_leaders_back() {
    const WAIT: Duration = Duration::from_secs(2);
    let mut room = Newsroom::start().await;
    let settings = format!("disk_gb = 1e-8\nsettle_s = {}\n", WAIT.as_secs()) + &room.folders(&["a", "b"]);
    room.rig.set_archive(0, &settings).await.unwrap();
    let (mut all_written_since, mut greatest_age) = (Instant::now(), Duration::ZERO);
    room.save_session(room.reporter("story", never(&["RU"])).await, 2).await;
    let last_write = Instant::now() + 3 * WAIT;
    let write_and_look = async || {
        let began = Instant::now();
        if began < last_write {
            write_chunks_again(room.rig.path().join("b"), &room.rig.path().join("draft"));
            greatest_age = greatest_age.max(all_written_since.elapsed());
            all_written_since = began;
        }
        (room.await_archive("a leader", |_| true).await.dropped_bytes > 0).then_some(())
    };
    eventually("a drop", write_and_look).await.unwrap();
    assert!(greatest_age.max(all_written_since.elapsed()) >= WAIT);
}

fn write_chunks_again(path: PathBuf, draft: &Path) {
    if let Ok(entries) = fs::read_dir(&path) {
        entries.flatten().for_each(|entry| write_chunks_again(entry.path(), draft));
    } else if path.ends_with("0") {
        fs::write(draft, fs::read(&path).unwrap()).and_then(|()| fs::rename(draft, path)).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn folders_that_each_replica_has_to_itself_are_no_archive() {
    let mut room = Newsroom::start().await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 2).await;
    room.rig.logs.clear();
    for number in 0..REPLICAS {
        let settings = room.folders(&[&format!("a{number}"), &format!("b{number}")]) + "disk_gb = 1e-8";
        fs::write(room.rig.log_home(0, number).path().join("archive.toml"), settings).unwrap();
        room.rig.start_log(0, number).unwrap();
    }
    let is_named =
        |it: &Condition| it.stores.iter().all(|it| it.trouble.iter().any(|why| why.contains("out of reach")));
    assert_eq!(room.await_archive("the stores to be named", is_named).await.archived_bytes, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_folders_on_one_disk_apart_from_the_replicas_count_once_and_a_backup_has_what_they_hold() {
    let (mut room, disk) = (Newsroom::start().await, tempfile::tempdir_in("/dev/shm").unwrap());
    room.save_session(room.reporter("story", never(&["RU"])).await, 2).await;
    let stores = ["a", "b"].map(|name| disk.path().join(name));
    room.rig.set_archive(0, &format!("folders = {stores:?}\ndisk_gb = 1e-8")).await.unwrap();
    let is_named = |it: &Condition| it.stores[1].trouble.iter().any(|why| why.contains("shares its disk"));
    room.await_archive("a copy", |it| is_named(it) && it.archived_bytes > 0).await;

    let replicas = Vec::from_iter((0..REPLICAS).map(|number| room.rig.log_peer(0, number).unwrap()));
    let [copy, archive] = ["copy", "backed-up"].map(|name| room.rig.path().join(name));
    alibi_log::archiving::back_up(&room.rig.node, (0, &replicas), &copy, &archive, &Default::default()).await.unwrap();
    assert!(archive.read_dir().is_ok_and(|mut shards| shards.next().is_some()));
    assert_eq!(room.await_archive("a leader", is_named).await.dropped_bytes, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_that_is_down_stops_only_the_audits_that_need_it() {
    let mut room = Newsroom::start().await;
    room.build_date_changer();
    let (today, mut long) = (Day::of(SystemTime::now()), room.reporter("long", never(&["RU"])).await);
    room.save_session(room.session(long.identity.clone(), 0, "story", never(&["RU"])), 2).await;
    room.save(&long.open()).await;
    room.save(&long.run(room.snapshot, [true])).await;
    // Its only receipt comes later, but the archive could have another for that round trip.
    let mut late = room.session(long.identity.clone(), 0, "late", never(&["RU"]));
    room.save(&late.open()).await;
    // She remembers a checkpoint that ends within a tile of this day.
    room.alibi("audit --home editor --story story", 0);
    room.rig.set_archive(0, &(room.folders(&["a", "b"]) + "disk_gb = 1e-8")).await.unwrap();
    room.await_archive("a drop", |it| it.dropped_bytes > 0).await;

    fs::write(room.rig.path().join("file"), "").unwrap();
    room.rig.set_archive(0, &room.folders(&["file/a", "file/b"])).await.unwrap();
    room.only_shards(&[0], 1).await;
    let mut later = room.session(long.identity.clone(), 0, "later", never(&["RU"]));
    room.save(&later.open()).await;
    room.save(&later.run(room.snapshot, [true])).await;
    room.only_shards(&[0], 4).await;
    for session in [&mut late, &mut later] {
        room.save(&session.run(room.snapshot, [true])).await;
        room.save(&session.close()).await;
    }
    room.save_session(room.session(long.identity.clone(), 0, "story", never(&["RU"])), 3).await;
    room.save(&long.run(room.snapshot, [true])).await;
    room.save(&long.close()).await;
    let lately = |story: &str| format!("audit --home editor --story {story} --from {}", Day(today.0 + 3));
    assert_says(&room.alibi(&lately("story"), 0), "3 Proved");
    room.alibi(&lately("later"), 0);
    assert_says(&room.alibi(&lately("late"), 1), "are in the archive");
    assert_says(&room.alibi(&lately("long"), 1), "are in the archive");
    assert_says(&room.alibi("audit --home editor --story story", 1), "are in the archive");
    let owes_a_check = |room: &Newsroom| {
        fs::read_to_string(room.rig.path().join("editor/data/checkpoints.toml")).unwrap().contains("unchecked")
    };
    assert!(owes_a_check(&room));

    room.rig.set_archive(0, &room.folders(&["file/a", "b"])).await.unwrap();
    assert_says(&room.alibi("audit --home editor", 0), "10 Proved");
    assert!(!owes_a_check(&room));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bookmark_that_forks_within_a_dropped_tile_is_heard() {
    let mut room = Newsroom::start().await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 2).await;
    let show = async |room: &Newsroom, bookmarks: Vec<_>| {
        let (call, bureau) = (
            Open { bookmarks, runs: Submit::default() },
            alibi_rpc::Node::caller(&room.endpoint.0, room.rig.log_peer(0, 0).unwrap().address).unwrap(),
        );
        let show = async || {
            let leader = room.rig.log_peer(0, room.rig.leader(0).await.ok()?).ok()?;
            bureau.call(leader, &call, Duration::from_secs(10)).await.ok()?.ok().filter(|it| it.bookmarks.len() == 1)
        };
        eventually("an answer for them all", show).await.unwrap().bookmarks
    };
    let sound = show(&room, Vec::new()).await;
    room.save_session(room.reporter("later", never(&["RU"])).await, 2).await;
    let settings = room.folders(&["a", "b"]) + "disk_gb = 1e-8";
    room.rig.set_archive(0, &settings).await.unwrap();
    room.await_archive("a drop", |it| it.dropped_bytes > 0).await;
    // A restart after a save makes the replicas forget their latest trees.
    let status = async |number| {
        let replica = room.rig.log_peer(0, number).unwrap();
        alibi_replica::status(&room.rig.node, replica, Duration::from_secs(30)).await.unwrap()
    };
    let applied = status(room.rig.leader(0).await.unwrap()).await.applied;
    for number in 0..REPLICAS {
        eventually("a save", async || (status(number).await.saved >= applied).then_some(())).await.unwrap();
    }
    room.rig.set_archive(0, &settings).await.unwrap();
    show(&room, sound.clone()).await;
    room.alibi("audit --home editor --story story", 0);

    let mut forked = alibi_base::codec::encode(&sound);
    // That byte is within the root, which follows the signature.
    forked[alibi_base::codec::encode(&Some(alibi_base::Signature([0; 64]))).len() + 10] ^= 1;
    show(&room, alibi_base::codec::decode(&forked).unwrap()).await;
    assert_says(&room.alibi("audit --home editor --story story", 1), "may have lost receipts");
}

fn is_whole(condition: &Condition) -> bool {
    condition.stores.iter().all(|store| store.trouble.is_none() && store.lacking == 0)
}

fn a_chunk_in(store: &Path) -> PathBuf {
    walkdir::WalkDir::new(store)
        .into_iter()
        .flatten()
        .map(|it| it.into_path())
        .filter(|it| it.ends_with("0"))
        .min()
        .unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_store_never_passes_for_whole_and_a_slow_listing_puts_off_no_other() {
    let mut room = Newsroom::start().await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 2).await;
    room.rig.set_archive(0, &(room.folders(&["a", "b"]) + "disk_gb = 1e-8")).await.unwrap();
    room.await_archive("a drop", |it| it.dropped_bytes > 0 && is_whole(it)).await;
    let [store, stall, preload] = ["a", "stall", "stall.so"].map(|name| room.rig.path().join(name));
    let chunk = a_chunk_in(&store);
    fs::rename(&store, room.rig.path().join("old disk")).unwrap();
    room.await_archive("the refill", is_whole).await;
    assert!(chunk.exists());

    let (mut cc, source) =
        (std::process::Command::new("cc"), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/log/stall.c"));
    assert!(cc.args(["-shared", "-fPIC", source, "-o"]).arg(&preload).status().unwrap().success());
    fs::write(&stall, "").unwrap();
    room.rig.logs.clear();
    for number in 0..REPLICAS {
        let (mut command, home) = (room.rig.command(), room.rig.log_home(0, number));
        command.args(["log", "--home"]).arg(home.path()).env("LD_PRELOAD", &preload).env("STALL", &stall);
        room.rig.logs.insert((0, number), Process::start(&mut command, &home.path().join("output")).unwrap());
    }
    room.await_archive("the slow listing", |it| !stall.exists() && is_whole(it)).await;
    fs::remove_file(&chunk).unwrap();
    eventually("the repair", async || chunk.exists().then_some(())).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_held_segment_that_one_shard_cannot_read_keeps_only_its_story_in_another() {
    let mut room = Newsroom::start().await;
    room.build_date_changer();
    room.rig.home("operator", &room.rig.operator).unwrap();
    room.rig.add_shard(1).await.unwrap();
    room.submitter = room.rig.submitter(&room.endpoint.0).await.unwrap();
    let (today, reporter) = (Day::of(SystemTime::now()), room.reporter("sued", never(&["RU"])).await);
    room.rig.logs.retain(|(shard, _), _| *shard == 0);
    let identity = room.save_session(reporter, 2).await.identity;
    room.rig.set_archive(0, &(room.folders(&["a", "b"]) + "disk_gb = 1e-8")).await.unwrap();
    room.await_archive("a drop", |it| it.dropped_bytes > 0).await;
    room.rig.set_archive(0, &room.folders(&["c", "d"])).await.unwrap();
    for (day, story) in [(3, "sued"), (5, "other")] {
        room.only_shards(&[1], day).await;
        room.save_session(room.session(identity.clone(), 1, story, never(&["RU"])), day.into()).await;
    }
    room.only_shards(&[0, 1], 9).await;
    room.alibi(&format!("retention hold case --home operator --story sued --to {} --unseen", Day(today.0 + 1)), 0);
    let operator = alibi_operator::Folder::open(&room.rig.path().join("operator")).unwrap();
    let (operator, mut pruned) = (alibi_operator::Session::open(operator).unwrap(), 0);
    operator.retention().await.unwrap().prune(Day(today.0 + 9), None, |gone| pruned += gone.receipts).await.unwrap();
    assert_eq!(pruned, 5);
}
