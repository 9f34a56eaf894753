//! Reads that take long keep no other reader from a replica.

use std::fs;
use std::time::Duration;

use alibi_audit::Filter;
use alibi_log::calls::{Consistency, Cursor, Latest, Read};
use alibi_records::roster::Role;
use alibi_replica::{Admin, Unavailable};
use alibi_rpc::Node;
use rustix::fs::{CWD, FileType, Mode, mknodat};
use tokio::task::JoinSet;

use crate::{Newsroom, eventually, never};

const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_whose_reads_hang_leaves_turns_for_others_and_is_sent_on() {
    let room = Newsroom::start().await;
    let other = room.rig.enrol("other", Role::auditor(None)).await.unwrap();
    room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;

    // A backup has one replica move its records from memory to their file.
    let (shard, backup) = (room.rig.directory.view().roster.log_replicas(0), room.rig.path().join("backup"));
    Admin::new(&room.rig.node, &shard).backup(&backup).await.unwrap();
    let file = |number| room.rig.log_home(0, number).data().join("files/0.runs");
    let number = (0..shard.len()).max_by_key(|number| file(*number).metadata().map_or(0, |it| it.len())).unwrap();
    let (replica, pipe) = (room.rig.log_peer(0, number).unwrap(), room.rig.path().join("pipe"));
    let [greedy, other] = [&room.editor, &other].map(|key| Node::caller(key, replica.address).unwrap());
    for reader in [&greedy, &other] {
        let latest = async || reader.call(replica, &Latest, PATIENCE).await.ok()?.ok()?.ok();
        eventually("she is let in", latest).await.unwrap();
    }

    // Opening a pipe that nobody writes to never ends.
    mknodat(CWD, &pipe, FileType::Fifo, Mode::RWXU, 0).unwrap();
    fs::rename(pipe, file(number)).unwrap();
    let mut reads = JoinSet::new();
    for _ in 0..8 {
        let (greedy, read) =
            (greedy.clone(), Read { filter: Filter::default().into(), size: 1, cursor: Cursor::default() });
        reads.spawn(async move { greedy.call(replica, &read, PATIENCE).await.map(Result::err) });
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let answer = other.call(replica, &Consistency { old: 0, new: 0 }, PATIENCE).await.unwrap();
    assert_eq!(answer.err(), None, "the other reader got no turn");
    assert_eq!(reads.join_next().await.unwrap().unwrap().ok(), Some(Some(Unavailable::DiskFull)));
}
