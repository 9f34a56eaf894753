//! Asking the directory's replicas for their [clocks](crate::clocks).

use std::sync::Arc;
use std::time::Duration;

use alibi_base::Peer;
use alibi_directory::calls::ReadClock;
use alibi_net::clock;
use alibi_protocol::ClockId;
use alibi_rpc::Node;

use crate::backend::Backend;
use crate::clocks::Comparison;

const EVERY: Duration = Duration::from_millis(250);
const TIMEOUT: Duration = Duration::from_secs(2);

/// Runs until the process ends.
pub async fn keep_comparing(node: Node, backend: Arc<Backend>) {
    loop {
        for replica in backend.directory.replicas() {
            tokio::spawn(compare(node.clone(), replica, backend.clone()));
        }
        tokio::time::sleep(EVERY).await;
    }
}

async fn compare(node: Node, replica: Peer, backend: Arc<Backend>) {
    let sent = clock::now();
    if let Ok(Ok((boot, reading))) = node.call(replica, &ReadClock, TIMEOUT).await {
        let answer = Comparison { clock: ClockId::new(&replica.key, &boot), reading, sent, arrived: clock::now() };
        backend.clocks.hear(replica.key, answer);
    }
}
