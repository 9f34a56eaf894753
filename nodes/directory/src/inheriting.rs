//! What a directory's first leader adds to a state that names no last order, or is from a release that kept no revoked keys.

use std::time::Duration;

use alibi_replica::Replica;

use crate::Order;
use crate::state::{Command, State};

const RETRY: Duration = Duration::from_millis(250);

/// Returns once this replica has led, and nothing is left to add.
pub async fn catch_up(replica: Replica<State>) {
    while replica.leading().is_err() || mark_ledger(&replica).await.and(bar_old_anchors(&replica).await).is_none() {
        tokio::time::sleep(RETRY).await;
    }
}

/// Gives an empty order, which stands in the register for all that came before. Only a copy of the directory or of the
/// operator's folder that is from after it has it.
async fn mark_ledger(replica: &Replica<State>) -> Option<()> {
    if replica.read(|state| state.last_order.is_none()).await.ok()? {
        let order = Order { id: rand::random(), turn: None, enrolled: Vec::new(), removed: Vec::new() };
        replica.propose(&Command::Order(order, Vec::new())).await.ok()?;
    }
    Some(())
}

/// The snapshots show who was an anchor.
async fn bar_old_anchors(replica: &Replica<State>) -> Option<()> {
    let history = replica.local(|state| state.history.clone()).ok()?;
    let mut keys = Vec::from_iter(tokio::task::spawn_blocking(move || history.anchors_ever()).await.ok()?.ok()?);
    replica.local(|state| keys.retain(|key| !state.view.roster.is_node(key) && !state.listing.is_revoked(key))).ok()?;
    if !keys.is_empty() {
        replica.propose(&Command::WereAnchors(keys)).await.ok()?;
    }
    Some(())
}
