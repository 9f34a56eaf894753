//! The directory's metrics: what its newest snapshot lists.

use std::time::Duration;

use alibi_records::roster::Role;
use alibi_replica::Replica;
use metrics::gauge;

use crate::View;
use crate::state::State;

const LOOK_EVERY: Duration = Duration::from_secs(2);

pub async fn keep_publishing(replica: Replica<State>) {
    loop {
        replica.local(|state| publish(&state.view)).ok();
        alibi_rpc::next_beat(LOOK_EVERY).await;
    }
}

fn publish(view: &View) {
    let anchors = view.anchors.count() as usize;
    let endpoints = view.anchors.entries().filter(|entry| entry.endpoint_name().is_some()).count();
    let volunteers = view.entries.len().saturating_sub(anchors);
    for (kind, count) in [("volunteer", volunteers), ("landmark", anchors - endpoints), ("endpoint", endpoints)] {
        gauge!("alibi_directory_listed", "kind" => kind).set(count as f64);
    }
    let enrolled = view.roster.nodes().filter(|it| matches!(it.role, Role::Landmark { .. } | Role::Endpoint { .. }));
    let unlisted = enrolled.filter(|anchor| view.anchors.get(&anchor.key).is_none());
    gauge!("alibi_directory_unlisted_anchors").set(unlisted.count() as f64);
    gauge!("alibi_directory_snapshot").set(view.number() as f64);
}
