//! What the witnesses add: old disks in any number are noticed, old hosts are fenced, and four of five go on alone.

use std::time::Duration;

use alibi_base::PublicKey;
use alibi_replica::{AdminError, Group, GroupError, Phase, Source, Status, Unavailable, examine, restore};
use futures_util::future::select_all;
use rustix::process::Signal;

use crate::cluster::{Cluster, PATIENCE};
use crate::history::History;
use crate::restarts::A_WHILE;
use crate::table::{HasLosses, LOSSES, WitnessedCount};

impl Cluster {
    pub async fn await_phase(&self, hosts: impl IntoIterator<Item = usize>, phase: Phase) {
        for host in hosts {
            self.wait_for(host, &format!("{phase:?}"), |status| status.phase == phase).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_on_old_disks_stays_down_although_a_witness_went_back_with_it() {
    let (mut cluster, history) = (Cluster::new(3).await, History::witnessed());
    history.fill(&cluster.group(), 1, 1).await;
    (0..3).for_each(|host| cluster.back_up(host));
    let image = cluster.witness_image(0);
    cluster.stop_witness(3);
    history.fill(&cluster.group(), 1, 1).await;
    (0..3).for_each(|host| cluster.back_up_as(host, "whole"));
    (0..3).for_each(|host| cluster.kill(host));
    // Only one of the three that answer has the last write.
    cluster.stop_witness(1);
    cluster.roll_back_witness(0, &image).await;
    cluster.start_witness(3).await;
    (0..3).for_each(|host| cluster.start_on(host, "copy"));
    cluster.await_phase(0..3, Phase::Behind).await;
    assert!(History::default().write(&cluster.group(), 1, A_WHILE).await.is_err());

    for host in 0..2 {
        cluster.kill(host);
        cluster.start_on(host, "whole");
    }
    history.fill(&cluster.group(), 1, 1).await;
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_nobody_waited_for_is_witnessed_too() {
    let cluster = Cluster::new(3).await;
    History::default().fill(&cluster.group(), 3, 1).await;
    let applied = cluster.wait_for(cluster.settle(0..3).await, "up", |_| true).await.applied;
    let registered = async { while cluster.register().await.committed().is_none_or(|it| it.index + 1 < applied) {} };
    tokio::time::timeout(PATIENCE, registered).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_the_witnesses_only_what_needs_them_waits() {
    let (mut cluster, careful, plain) = (Cluster::new(3).await, History::witnessed(), History::default());
    cluster.stop_witness(0);
    careful.fill(&cluster.group(), 1, 1).await;
    cluster.stop_witness(1);
    let leader = cluster.settle(0..3).await;
    for host in 0..3 {
        let read = cluster.node.call(cluster.peers[host], &WitnessedCount, PATIENCE).await.unwrap();
        assert!(read.is_err());
    }
    // A new leader is elected, and the old one rejoins through it.
    cluster.kill(leader);
    plain.fill(&cluster.group(), 3, 1).await;
    cluster.start(leader);
    plain.check(&cluster, 0..3).await;
    let refused = careful.write(&cluster.group(), 1, 2 * A_WHILE).await;
    assert_eq!(refused, Err(GroupError::Unavailable(Unavailable::NoWitnesses)));

    (0..3).for_each(|host| cluster.kill(host));
    (0..3).for_each(|host| cluster.start(host));
    cluster.await_phase(0..3, Phase::AwaitingWitnesses).await;
    cluster.start_witness(0).await;
    careful.fill(&cluster.group(), 1, 1).await;
    careful.check(&cluster, 0..3).await;
    plain.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_is_cut_off_from_the_witnesses_hands_over() {
    let (cluster, history) = (Cluster::new(3).await, History::witnessed());
    cluster.cut_from_witnesses(cluster.settle(0..3).await);
    history.fill(&cluster.group(), 3, 1).await;
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_onto_new_hosts_fences_the_old_ones() {
    let (mut cluster, history) = (Cluster::new(3).await, History::witnessed());
    let (old, backup) = (cluster.group(), cluster.path("backup"));
    history.fill(&old, 2, 1).await;
    cluster.admin().backup(&backup).await.unwrap();
    cluster.hints = cluster.peers[3..].into();
    let epoch = cluster.move_on(&cluster.hints).await;
    for host in 0..3 {
        assert!(cluster.node.call(cluster.peers[host], &WitnessedCount, PATIENCE).await.unwrap().is_err());
    }
    for host in 3..6 {
        restore(&Source::read(&backup).unwrap(), &cluster.data(host), &cluster.hints, epoch, 0, &[(); 0])
            .await
            .unwrap();
        cluster.start(host);
    }
    history.fill(&cluster.group(), 2, 1).await;
    history.check(&cluster, 3..6).await;
    for host in 0..3 {
        cluster.wait_for(host, "stopped", |status| matches!(status.phase, Phase::Recovering { .. })).await;
    }
    let old = Group::new(&cluster.node, &cluster.peers[..3]);
    assert!(History::default().write(&old, 1, A_WHILE).await.is_err());
}

/// All lose power, and all but one start again. That one led, and was only paused.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn four_of_five_go_on_without_a_silent_one_which_returns_only_as_a_new_member() {
    let (mut cluster, history) = (Cluster::new(5).await, History::default());
    let load = history.load(&cluster);
    history.fill(&cluster.group(), 3, 1).await;
    let silent = cluster.settle(0..5).await;
    let others = || (0..5).filter(|&host| host != silent);
    (0..5).for_each(|host| cluster.signal(host, Signal::STOP));
    cluster.bar_after = A_WHILE;
    others().for_each(|host| cluster.kill(host));
    others().for_each(|host| cluster.start(host));
    history.fill(&cluster.group(), 3, 1).await;
    cluster.wait_for(others().next().unwrap(), "rid of it", |status| status.voters.len() == 4).await;

    cluster.signal(silent, Signal::CONT);
    cluster.wait_for(silent, "emptied", |status| status.phase == Phase::Removed && status.applied == 0).await;
    assert!(examine(&cluster.data(silent).join("aside-1")).unwrap().entries > 3);
    let refused = cluster.admin().add(cluster.peers[silent], PATIENCE).await;
    assert!(matches!(refused, Err(AdminError::Refused(_))), "{refused:?}");
    cluster.start(5);
    cluster.admin().add(cluster.peers[5], PATIENCE).await.unwrap();
    drop(load);
    history.check(&cluster, others().chain([5])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn none_is_barred_that_alone_holds_what_was_witnessed_or_that_another_hears() {
    let (mut cluster, history) = (Cluster::new(5).await, History::witnessed());
    (0..4).for_each(|host| cluster.back_up(host));
    history.fill(&cluster.group(), 1, 1).await;
    history.check(&cluster, [4]).await;
    cluster.admin().backup(&cluster.path("backup")).await.unwrap();
    cluster.bar_after = Duration::ZERO;
    (0..5).for_each(|host| cluster.kill(host));
    (0..4).for_each(|host| cluster.start_on(host, "copy"));
    assert!(history.write(&cluster.group(), 1, A_WHILE).await.is_err());
    cluster.start(4);
    history.check(&cluster, 0..5).await;

    cluster.bar_after = A_WHILE / 2;
    (0..5).for_each(|host| cluster.kill(host));
    (0..3).for_each(|host| cluster.cut_between(host, 4));
    cluster.start(4);
    cluster.wait_for(4, "running", |_| true).await;
    (0..4).for_each(|host| cluster.start(host));
    assert!(history.write(&cluster.group(), 1, 2 * A_WHILE).await.is_err());
    assert_eq!(cluster.register().await.barred.len(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_waits_for_its_own_disk_bars_nobody_from_a_group_that_works() {
    let mut cluster = Cluster::new(5).await;
    let leader = cluster.settle(0..5).await;
    let [full, off] = [1, 2].map(|step| (leader + step) % 5);
    cluster.kill(full);
    cluster.disk_fault(full, "full");
    cluster.bar_after = A_WHILE;
    cluster.start(full);
    cluster.wait_for(full, "running", |_| true).await;
    cluster.kill(off);
    tokio::time::sleep(4 * A_WHILE).await;
    assert_eq!(cluster.register().await.barred.len(), 0);
}

/// The group loses what the witnesses never had, and goes another way. One disk from before that then comes back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_of_an_abandoned_fork_is_set_aside() {
    for abandoned in [2, 40] {
        let (mut cluster, history) = (Cluster::new(3).await, History::witnessed());
        history.fill(&cluster.group(), 1, 1).await;
        history.check(&cluster, 0..3).await;
        (0..4).for_each(|witness| cluster.stop_witness(witness));
        (0..3).for_each(|host| cluster.back_up(host));
        let lost = History::default();
        lost.fill(&cluster.group(), abandoned, 1).await;
        lost.check(&cluster, [0]).await;
        let applied = cluster.wait_for(0, "up", |_| true).await.applied;
        cluster.wait_for(0, "saved", |status| status.saved >= applied).await;
        cluster.back_up_as(0, "fork");
        (0..3).for_each(|host| cluster.kill(host));
        for witness in 0..4 {
            cluster.start_witness(witness).await;
        }
        (0..3).for_each(|host| cluster.start_on(host, "copy"));
        history.fill(&cluster.group(), 10, 1).await;
        cluster.kill(0);
        cluster.start_on(0, "fork");
        let aside = cluster.data(0).join("aside-1");
        cluster.wait_for(0, "set aside", |_| aside.exists()).await;
        history.fill(&cluster.group(), 1, 1).await;
        history.check(&cluster, 0..3).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_group_writes_its_register_to_a_new_set_of_witnesses() {
    let (mut cluster, history) = (Cluster::new(3).await, History::witnessed());
    history.fill(&cluster.group(), 1, 1).await;
    cluster.found_witnesses(true).await;
    history.fill(&cluster.group(), 1, 1).await;
    assert_eq!(cluster.register().await.voters().len(), 3);
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_bar_leaves_less_than_a_majority() {
    let mut cluster = Cluster::new(3).await;
    (0..3).for_each(|host| cluster.kill(host));
    cluster.start(0);
    cluster.wait_for(0, "waiting", |status| status.phase != Phase::Recovering { waiting_for: Vec::new() }).await;
    let refused = cluster.admin().force_without(&[cluster.peers[1].key, cluster.peers[2].key]).await;
    assert!(matches!(&refused, Err(AdminError::Refused(why)) if why.contains("majority")), "{refused:?}");
    (1..3).for_each(|host| cluster.start(host));
    cluster.settle(0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_value_of_an_abandoned_fork_that_reached_one_witness_is_replaced() {
    let (mut cluster, history) = (Cluster::new(3).await, History::witnessed());
    history.fill(&cluster.group(), 1, 1).await;
    history.check(&cluster, 0..3).await;
    (0..3).for_each(|witness| cluster.stop_witness(witness));
    (0..3).for_each(|host| cluster.back_up(host));
    History::default().fill(&cluster.group(), 3, 1).await;
    let applied = cluster.wait_for(cluster.settle(0..3).await, "up", |_| true).await.applied;
    cluster.await_at_witness(3, |held| held.committed().is_some_and(|entry| entry.index + 1 >= applied)).await;
    (0..3).for_each(|host| cluster.kill(host));
    let stale = cluster.await_at_witness(3, |_| true).await.committed();
    cluster.stop_witness(3);
    for witness in 0..3 {
        cluster.start_witness(witness).await;
    }
    (0..3).for_each(|host| cluster.start_on(host, "copy"));
    history.fill(&cluster.group(), 1, 1).await;
    // A value of a later term would stop the group, which then says that it has gone back.
    while cluster.register().await.committed() <= stale {
        let leader = cluster.settle(0..3).await;
        cluster.kill(leader);
        cluster.start(leader);
        history.fill(&cluster.group(), 1, 1).await;
    }
    cluster.start_witness(3).await;
    cluster.await_at_witness(3, |held| held.now.iter().all(|value| value.committed > stale)).await;
    cluster.wait_for(0, "aware of its loss", |_| cluster.data(0).join("files").join(LOSSES).exists()).await;
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_that_can_have_no_round_says_so_although_a_witness_against_it_is_in_no_quorum() {
    let (mut cluster, history) = (Cluster::new(3).await, History::witnessed());
    history.fill(&cluster.group(), 1, 1).await;
    let images = cluster.witness_images();
    (0..3).for_each(|host| cluster.back_up(host));
    cluster.stop_witness(0);
    History::witnessed().fill(&cluster.group(), 3, 1).await;
    (0..3).for_each(|host| cluster.kill(host));
    let (fork, its_end) = (cluster.witness_images(), cluster.register().await.committed().unwrap());
    cluster.roll_back_witnesses(&images).await;
    (0..3).for_each(|host| cluster.start_on(host, "copy"));
    loop {
        history.fill(&cluster.group(), 10, 1).await;
        history.check(&cluster, 0..3).await;
        (0..3).for_each(|host| cluster.kill(host));
        if cluster.register().await.committed().is_some_and(|end| end > its_end && end.index > its_end.index) {
            break;
        }
        (0..3).for_each(|host| cluster.start(host));
    }

    for witness in [2, 3] {
        cluster.roll_back_witness(witness, &fork[witness]).await;
    }
    cluster.put_witness_far_away(3);
    (0..3).for_each(|host| cluster.start(host));
    let needs_a_restore = |status: &Status| matches!(status.phase, Phase::Divided | Phase::Behind);
    select_all((0..3).map(|host| Box::pin(cluster.wait_for(host, "in need of a restore", needs_a_restore)))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposed_leader_does_not_take_its_successors_value_for_a_loss() {
    let (cluster, history) = (Cluster::new(3).await, History::witnessed());
    history.fill(&cluster.group(), 1, 1).await;
    let deposed = cluster.settle(0..3).await;
    cluster.signal(deposed, Signal::STOP);
    [1, 2].into_iter().for_each(|step| cluster.cut_between(deposed, (deposed + step) % 3));
    history.fill(&cluster.group(), 1, 1).await;
    cluster.signal(deposed, Signal::CONT);
    tokio::time::sleep(2 * A_WHILE).await;
    (0..3).for_each(|host| cluster.heal(host));
    history.check(&cluster, 0..3).await;
    assert!(!std::fs::read_to_string(cluster.path(&format!("log-{deposed}"))).unwrap().contains("gone back"));
}

/// Three of five run, and one of them has an old disk. Only the other two hold the last write. Returns those two.
async fn waiting_for_two(after_a_round: bool) -> (Cluster, History, [PublicKey; 2]) {
    let (mut cluster, history) =
        (Cluster::new(5).await, if after_a_round { History::witnessed() } else { History::default() });
    history.fill(&cluster.group(), 1, 1).await;
    history.check(&cluster, 0..5).await;
    cluster.back_up(2);
    (0..4).filter(|_| !after_a_round).for_each(|witness| cluster.stop_witness(witness));
    (0..2).for_each(|host| cluster.kill(host));
    history.fill(&cluster.group(), 1, 1).await;
    (2..5).for_each(|host| cluster.kill(host));
    for witness in 0..4 {
        cluster.start_witness(witness).await;
    }
    (0..2).for_each(|host| cluster.start(host));
    cluster.start_on(2, "copy");
    let dead = [3, 4].map(|host| cluster.peers[host].key);
    let awaits_them = |status: &Status| match &status.phase {
        Phase::Recovering { waiting_for } => {
            waiting_for.len() == 2 && waiting_for.iter().all(|it| dead.contains(&it.key))
        }
        _ => false,
    };
    cluster.wait_for(0, "waiting for those two", awaits_them).await;
    (cluster, history, dead)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_of_five_are_not_forced_out_while_they_alone_hold_what_was_saved() {
    let (mut cluster, history, dead) = waiting_for_two(true).await;
    let refused = cluster.admin().stop_waiting_for(&dead).await;
    assert!(
        matches!(&refused, Err(AdminError::Refused(why)) if why.contains("has all that")),
        "not refused: {refused:?}"
    );
    (3..5).for_each(|host| cluster.start(host));
    history.check(&cluster, 0..5).await;
}

impl Cluster {
    /// Whether a loss is on record by the time that a replica first confirms a read.
    async fn has_owned_up(&self, host: usize) -> bool {
        let ask = async || self.node.call(self.peers[host], &HasLosses, PATIENCE).await.ok()?.ok();
        let answer = async {
            loop {
                match ask().await {
                    Some(answer) => return answer,
                    None => tokio::time::sleep(Duration::from_millis(5)).await,
                }
            }
        };
        tokio::time::timeout(PATIENCE, answer).await.unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forcing_out_two_of_five_that_alone_hold_what_no_witness_has_is_on_record_before_any_read() {
    let (cluster, _, dead) = waiting_for_two(false).await;
    cluster.admin().stop_waiting_for(&dead).await.unwrap();
    assert_eq!(futures_util::future::join_all((0..3).map(|host| cluster.has_owned_up(host))).await, [true; 3]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forcing_a_replica_out_of_a_group_that_works_records_no_loss() {
    let mut cluster = Cluster::new(3).await;
    let leader = cluster.settle(0..3).await;
    let [dead, other] = [1, 2].map(|step| (leader + step) % 3);
    cluster.kill(dead);
    let term = cluster.wait_for(leader, "up", |_| true).await.term;
    cluster.admin().force_without(&[cluster.peers[dead].key]).await.unwrap();
    // A later leader cannot know that the group worked.
    assert!(!cluster.has_owned_up(other).await || cluster.wait_for(other, "up", |_| true).await.term > term);
}
