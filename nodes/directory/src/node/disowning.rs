//! Signing the list of disowned anchors, with a time that no one replica's clock can move ahead.

use super::{Callers, Server};
use crate::calls::GetDisowned;
use crate::date::{self, Time};
use alibi_records::Disowned;

impl Server {
    pub(super) fn serve_disowned(&self) {
        self.serve(Callers::Replicas, |_, _, Time| async { Ok(alibi_net::clock::wall()) });
        self.serve(Callers::Judges, |server, _, GetDisowned| async move {
            let (as_of, key) = (date::earliest(&server.node, &server.replica).await?, server.signing_key());
            server
                .replica
                .read_witnessed(|state| Disowned::sign(&key, as_of, state.view.position, &state.view.roster))
                .await
        });
    }
}
