//! A caller is cut off from some replicas, which still hear each other.
//!
//! The cuts last until the call is answered. What they may cost is tested on virtual time, in src/way/tests.rs.

use crate::cluster::{Cluster, PATIENCE};
use crate::history::History;
use crate::table::Count;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn calls_reach_a_leader_that_is_cut_off_from_the_caller_through_whichever_replica_is_left() {
    let (cluster, history) = (Cluster::new(3).await, History::default());
    let leader = cluster.settle(0..3).await;
    for ways in [&[true][..], &[false], &[true, false]] {
        let group = cluster.group();
        history.fill(&group, 3, 1).await;
        for host in [leader, (leader + 1) % 3] {
            ways.iter().for_each(|&outward| cluster.cut_caller(host, outward));
            history.write(&group, 40, PATIENCE).await.unwrap();
        }
        (0..3).for_each(|host| cluster.heal(host));
    }
    history.check(&cluster, 0..3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_leaves_a_replica_that_has_fallen_silent() {
    let cluster = Cluster::new(3).await;
    let (group, read) = (cluster.group(), Count { confirmed: true });
    for left in 0..3 {
        (0..3).filter(|&host| host != left).for_each(|host| cluster.cut_caller(host, left == 0));
        group.call_any(&read, PATIENCE).await.unwrap();
        (0..3).for_each(|host| cluster.heal(host));
        cluster.settle(0..3).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_can_call_and_cannot_be_called_hands_over() {
    let (cluster, history) = (Cluster::new(3).await, History::default());
    let leader = cluster.settle(0..3).await;
    cluster.unlist(leader);
    history.fill(&cluster.group(), 3, 1).await;
    cluster.heal(leader);
    history.check(&cluster, 0..3).await;
}
