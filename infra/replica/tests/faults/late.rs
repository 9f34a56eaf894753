//! A call that is repeated by another way may arrive after a later one.

use alibi_base::Peer;
use alibi_replica::{Change, Changed, Edit};

use crate::cluster::{Cluster, PATIENCE};

/// Makes the change, and returns the very call that did.
async fn make(cluster: &Cluster, edit: Edit) -> Change {
    let mut change = Change { edit, expected: None };
    loop {
        match cluster.group().call(&change, PATIENCE).await.unwrap() {
            Changed::Done(_) => return change,
            Changed::StillFilling => {}
            Changed::Refused(why) => panic!("{why}"),
            Changed::Unexpected(members) => change.expected = members,
        }
    }
}

/// Whether the replica has a vote once this call has come.
async fn votes_after(cluster: &Cluster, late: &Change, replica: Peer) -> bool {
    cluster.group().call(late, PATIENCE).await.unwrap();
    let leader = cluster.settle(0..3).await;
    cluster.wait_for(leader, "up", |_| true).await.voters.contains(&replica)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_late_copy_of_an_addition_or_a_removal_undoes_no_later_change() {
    let mut cluster = Cluster::new(3).await;
    let (admin, fourth) = (cluster.admin(), cluster.peers[3]);
    cluster.start(3);
    let addition = make(&cluster, Edit::Add(fourth)).await;
    let removal = make(&cluster, Edit::Remove(fourth.key)).await;
    let is_back = votes_after(&cluster, &addition, fourth).await;
    admin.add(fourth, PATIENCE).await.unwrap();
    let is_gone = !votes_after(&cluster, &removal, fourth).await;
    assert_eq!((is_back, is_gone), (false, false));
}
