//! A leader on a slow link gives way, and an idle one keeps its register moving.

use std::time::Duration;

use alibi_replica::Phase;

use crate::cluster::Cluster;
use crate::history::History;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_links_slow_down_hands_over_and_loses_nothing() {
    let (cluster, history) = (Cluster::new(3).await, History::witnessed());
    let load = history.load(&cluster);
    for delay_ms in [300, 450, 600] {
        let slow = cluster.settle(0..3).await;
        cluster.slow_down(slow, Duration::from_millis(delay_ms));
        let leads_another = |status: &alibi_replica::Status| status.leader.is_some_and(|it| it != cluster.peers[slow]);
        cluster.wait_for((slow + 1) % 3, "under another leader", leads_another).await;
        history.fill(&cluster.group(), 1, 1).await;
        cluster.slow_down(slow, Duration::ZERO);
        cluster.wait_for(slow, "following", |status| status.phase == Phase::Following).await;
    }
    drop(load);
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idle_groups_register_moves_although_its_leader_stays() {
    let cluster = Cluster::new(3).await;
    let mut last = None::<alibi_records::witness::EntryId>;
    loop {
        let now = cluster.await_at_witness(0, |held| held.committed() > last).await.committed();
        if last.zip(now).is_some_and(|(last, now)| last.term == now.term && last.index > 2) {
            return;
        }
        last = now;
    }
}
