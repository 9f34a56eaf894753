//! Signing the list of disowned anchors, with a time that no one replica's clock can move ahead.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use alibi_records::Disowned;
use alibi_replica::Unavailable;
use alibi_rpc::Call;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::{Callers, Server};
use crate::calls::GetDisowned;

const ASK_TIME: Duration = Duration::from_secs(3);

/// Asks a replica for its wall clock.
#[derive(Serialize, Deserialize)]
struct Time;

impl Call for Time {
    const NAME: &'static str = "directory.time";
    type Reply = Result<Duration, Unavailable>;
}

impl Server {
    pub(super) fn serve_disowned(&self) {
        self.serve(Callers::Replicas, |_, _, Time| async { Ok(alibi_net::clock::wall()) });
        self.serve(Callers::Judges, |server, _, GetDisowned| async move {
            let (as_of, key) = (server.time_of_a_majority().await?, server.signing_key());
            server
                .replica
                .read_witnessed(|state| Disowned::sign(&key, as_of, state.view.position, &state.view.roster))
                .await
        });
    }

    /// The earliest of a majority's clocks. A list that is dated too early is still true.
    async fn time_of_a_majority(&self) -> Result<SystemTime, Unavailable> {
        let (voters, own) = (self.replica.status().voters, self.node.peer().key);
        let (mut calls, mut earliest) = (JoinSet::new(), alibi_net::clock::wall());
        for &voter in voters.iter().filter(|voter| voter.key != own) {
            let node = self.node.clone();
            calls.spawn(async move { node.call(voter, &Time, ASK_TIME).await });
        }
        let mut heard = voters.len() - calls.len();
        while 2 * heard <= voters.len() {
            if let Ok(Ok(Ok(clock))) = calls.join_next().await.ok_or(Unavailable::NoQuorum)? {
                (earliest, heard) = (earliest.min(clock), heard + 1);
            }
        }
        Ok(UNIX_EPOCH + earliest)
    }
}
