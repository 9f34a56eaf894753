//! The schedules in which plain Raft, or a weaker recovery rule, loses a confirmed write.

use std::time::Duration;

use alibi_replica::{Group, Phase, Unavailable};

use crate::cluster::{Cluster, PATIENCE};
use crate::history::History;
use crate::table::Count;

/// Several election timeouts.
pub const A_WHILE: Duration = Duration::from_secs(4);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_emptied_replica_does_not_elect_a_lagging_one() {
    let (mut cluster, history) = (Cluster::new(3).await, History::default());
    let leader = cluster.settle(0..3).await;
    let (emptied, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.cut(lagging, false);
    history.fill(&cluster.group(), 5, 1).await;
    cluster.cut(leader, false);
    cluster.wipe(emptied);
    cluster.heal(lagging);

    assert!(history.write(&cluster.group(), 1, A_WHILE).await.is_err());
    let waiting = Phase::Recovering { waiting_for: vec![cluster.peers[leader]] };
    cluster.wait_for(emptied, "waiting for the leader", |status| status.phase == waiting).await;
    let local = cluster.node.call(cluster.peers[emptied], &Count { confirmed: false }, PATIENCE).await;
    assert_eq!(local, Ok(Err(Unavailable::CatchingUp)));

    cluster.heal(leader);
    history.fill(&cluster.group(), 1, 1).await;
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_has_asked_everyone_but_is_still_empty_does_not_elect_a_lagging_one() {
    let (mut cluster, history) = (Cluster::new(3).await, History::default());
    let leader = cluster.settle(0..3).await;
    let (emptied, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.cut(lagging, false);
    history.fill(&cluster.group(), 5, 1).await;
    // The only full copy answers the survey, but its failing disk keeps it from leading, and so from refilling anyone.
    cluster.kill(leader);
    cluster.disk_fault(leader, "fail-before");
    cluster.start(leader);
    cluster.wipe(emptied);
    cluster.heal(lagging);
    cluster.wait_for(emptied, "done asking", |status| status.phase == Phase::CatchingUp).await;

    assert!(history.write(&cluster.group(), 1, A_WHILE).await.is_err());
    cluster.disk_fault(leader, "");
    history.fill(&cluster.group(), 1, 1).await;
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_of_five_dead_the_others_restart_in_turn_on_any_disk_and_the_group_goes_on() {
    let (mut cluster, history) = (Cluster::new(5).await, History::default());
    (0..5).for_each(|host| cluster.back_up(host));
    let (load, dead) = (history.load(&cluster), cluster.settle(0..5).await);
    let live = || (0..5).filter(|&host| host != dead);
    cluster.kill(dead);
    let restart = |cluster: &mut Cluster, host| {
        cluster.kill(host);
        cluster.start(host);
    };
    for fault in [restart, Cluster::wipe, Cluster::roll_back] {
        let leader = cluster.settle(live()).await;
        for host in [live().find(|&host| host != leader).unwrap(), leader] {
            fault(&mut cluster, host);
            cluster.settle(live()).await;
            history.fill(&cluster.group(), 3, 1).await;
        }
    }
    cluster.start(dead);
    cluster.settle(0..5).await;
    drop(load);
    history.check(&cluster, 0..5).await;
}

/// Three of five answer, and one of them still takes itself for the leader. Only the fourth has the last writes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn emptied_replicas_do_not_rejoin_through_a_deposed_leader() {
    let (mut cluster, history) = (Cluster::new(5).await, History::default());
    let old = cluster.settle(0..5).await;
    let (lagging, majority) = ((old + 1) % 5, [2, 3, 4].map(|next| (old + next) % 5));
    history.fill(&cluster.group(), 1, 1).await;
    majority.iter().for_each(|&host| [old, lagging].into_iter().for_each(|other| cluster.cut_between(host, other)));
    cluster.settle(majority).await;
    history.fill(&cluster.group(), 5, 1).await;
    let [holder, emptied @ ..] = majority;
    cluster.cut(holder, false);
    emptied.iter().for_each(|&host| cluster.wipe(host));
    emptied.iter().for_each(|&host| cluster.heal(host));

    assert!(history.write(&cluster.group(), 1, A_WHILE).await.is_err());
    let waiting = Phase::Recovering { waiting_for: vec![cluster.peers[holder]] };
    for host in emptied {
        cluster.wait_for(host, "waiting for the holder", |status| status.phase == waiting).await;
        let local = cluster.node.call(cluster.peers[host], &Count { confirmed: false }, PATIENCE).await;
        assert_eq!(local, Ok(Err(Unavailable::CatchingUp)));
    }
    cluster.heal(holder);
    history.fill(&cluster.group(), 1, 1).await;
    history.check(&cluster, 0..5).await;
}

/// A heartbeat needs no disk, so the leader keeps its majority, but can commit nothing.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_rejoins_only_once_a_majority_of_the_others_has_written() {
    let (mut cluster, history) = (Cluster::new(5).await, History::default());
    let leader = cluster.settle(0..5).await;
    let [dead, stuck, emptied] = [1, 2, 3].map(|next| (leader + next) % 5);
    history.fill(&cluster.group(), 3, 1).await;
    cluster.kill(dead);
    cluster.disk_fault(stuck, "fail-before");
    while history.write(&cluster.group(), 1, PATIENCE).await.is_ok()
        && cluster.status(stuck).await.is_none_or(|it| it.takes_commands)
    {}
    cluster.wipe(emptied);
    tokio::time::sleep(A_WHILE).await;
    let phase = cluster.wait_for(emptied, "running", |_| true).await.phase;
    assert_eq!(phase, Phase::Recovering { waiting_for: vec![cluster.peers[dead]] });
    cluster.disk_fault(stuck, "");
    history.check(&cluster, (0..5).filter(|&host| host != dead)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cut_off_leader_confirms_no_write_and_no_read() {
    let (cluster, history) = (Cluster::new(3).await, History::default());
    let leader = cluster.settle(0..3).await;
    let (peer, others) = (cluster.peers[leader], [(leader + 1) % 3, (leader + 2) % 3]);
    let stale = Group::new(&cluster.node, &[peer]);
    history.fill(&stale, 1, 1).await;
    others.iter().for_each(|&host| cluster.cut(host, false));
    assert!(history.write(&stale, 1, A_WHILE).await.is_err());
    assert_eq!(cluster.node.call(peer, &Count { confirmed: true }, PATIENCE).await, Ok(Err(Unavailable::NoQuorum)));
    others.iter().for_each(|&host| cluster.heal(host));
    history.fill(&stale, 1, 1).await;
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_of_one_restarts_with_its_writes() {
    let (mut cluster, history) = (Cluster::new(1).await, History::default());
    for _ in 0..2 {
        history.fill(&cluster.group(), 30, 50).await;
        cluster.kill(0);
        cluster.start(0);
    }
    history.check(&cluster, [0]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_that_are_200_ms_apart_on_slow_disks_elect_a_leader() {
    let (mut cluster, history) = (Cluster::plain(3, Some(Duration::from_millis(100))).await, History::witnessed());
    let leader = cluster.settle(0..3).await;
    (0..3).for_each(|host| cluster.disk_fault(host, "slow 120"));
    history.fill(&cluster.group(), 1, 1).await;
    cluster.kill(leader);
    history.fill(&cluster.group(), 1, 1).await;
    history.check(&cluster, (0..3).filter(|&host| host != leader)).await;
}
