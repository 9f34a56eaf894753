//! Telling the operator what this endpoint and its inbox run.

use std::collections::BTreeMap;
use std::sync::Arc;

use alibi_directory::running::AskNodes;
use alibi_protocol::mail::{self, Answer, Ask, Failure, Search, Shelf};
use alibi_protocol::upload::UploadId;
use alibi_records::Network;
use alibi_rpc::Node;
use alibi_witness::{GetRunning, Running};
use tokio::time::timeout;

use crate::backend::Backend;
use crate::config::Service;
use crate::newsroom::ask_inbox;

const TOO_OLD: &str = "its inbox runs a release that cannot hand items over, so editors' fetches fail: upgrade it";

pub fn serve(node: &Node, network: &Network, backend: Arc<Backend>, services: &BTreeMap<String, Service>) {
    let (running, inbox, gate) = (Running::of(network), services.get(mail::SERVICE).cloned(), backend.clone());
    let tell = move |_, GetRunning| {
        let (mut running, inbox, stored) = (running.clone(), inbox.clone(), backend.stored.clone());
        async move {
            // An inbox hangs up on an ask that it does not know.
            let ask = async |ask| match ask_inbox(inbox.as_ref(), &stored, &ask).await {
                Answer::Failed(Failure::InboxDown | Failure::NoInbox) => None,
                answer => Some(answer),
            };
            let (nothing, lock) = (
                || Ask::List(Search::Items(Vec::new())),
                Ask::ReadLock { story: Shelf::of_story(""), file: UploadId([0; 16]) },
            );
            let look = async {
                if let Some(Answer::Bytes(release)) = ask(Ask::Release).await {
                    running.inbox = Some(Some(String::from_utf8_lossy(&release).into()));
                } else if ask(nothing()).await.is_some() && ask(Ask::Release).await.is_none() {
                    running.inbox = Some(None);
                    let is_too_old = ask(lock).await.is_none() && ask(nothing()).await.is_some();
                    running.refusals.extend(is_too_old.then(|| TOO_OLD.into()));
                }
            };
            timeout(AskNodes::TIME * 2 / 3, look).await.ok();
            running
        }
    };
    node.serve(move |key| gate.is_replica(key), tell);
}
