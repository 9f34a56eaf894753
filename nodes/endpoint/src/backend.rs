//! What an endpoint's threads share: its links to the rest of the cooperative.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_directory::Follower;
use alibi_log::Submitter;
use alibi_net::clock;
use alibi_planner::Planners;
use alibi_protocol::{Contacts, Down};
use alibi_records::Footing;
use alibi_records::registration::Registrar;
use alibi_stream::Streams;
use parking_lot::Mutex;

use crate::{Question, READ_PATIENCE, Senders, lease};

const CONTACTS_INTERVAL: Duration = Duration::from_millis(500);

pub struct Backend {
    pub key: PublicKey,
    pub directory: Follower,
    pub log: Submitter,
    pub planners: Planners,
    pub streams: Streams,
    pub senders: Senders,
    pub registries: Vec<SocketAddr>,
    pub registrar: Mutex<Registrar>,
    pub footing: Footing,
    pub contacts: Mutex<Contacts>,
}

impl Backend {
    /// `None` if the client gets no answer, and must ask again.
    pub async fn answer(&self, question: Question) -> Option<Down> {
        Some(match question {
            Question::Contacts => Down::Contacts(self.contacts.lock().clone()),
            Question::Redeem { invitation, client } => {
                Down::Redeemed { accepted: self.directory.redeem(invitation, client).await.ok()? }
            }
            Question::Lease(request) => match tokio::time::timeout(READ_PATIENCE, self.directory.refresh()).await {
                Ok(Ok(())) => lease(&self.key, &self.directory, &request, clock::now()),
                _ => Down::NoLease { nonce: request.nonce },
            },
            Question::Plan { nonce, request } => Down::Plan { nonce, answer: self.planners.plan(&request).await },
            Question::Save { context, run } => {
                let id = run.id();
                self.log.submit(context, run, true).await.map_or_else(|why| Down::NotSaved(id, why), Down::Saved)
            }
        })
    }

    /// Samples contacts afresh after each change, off the threads whose delays are timed. Volunteers' changes may wait
    /// to be taken together. Anchors' may not, since a client takes a bureau that is missing here not to exist.
    pub async fn keep_contacts(self: Arc<Self>) -> ! {
        let (mut updates, anchors) = (self.directory.subscribe(), || self.directory.view().anchors.root());
        loop {
            let sampled = anchors();
            let contacts = Contacts::sample(self.directory.view().entries.values(), rand::random());
            *self.contacts.lock() = contacts;
            drop(updates.recv().await);
            let due = tokio::time::Instant::now() + CONTACTS_INTERVAL;
            while anchors() == sampled && tokio::time::timeout_at(due, updates.recv()).await.is_ok() {}
            updates = updates.resubscribe();
        }
    }
}
