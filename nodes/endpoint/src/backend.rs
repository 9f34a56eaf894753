//! What an endpoint's threads share: its links to the rest of the cooperative.

use std::net::SocketAddr;
use std::sync::Arc;

use alibi_base::PublicKey;
use alibi_directory::{Follower, Update};
use alibi_log::Submitter;
use alibi_net::clock;
use alibi_planner::Planners;
use alibi_protocol::{Contacts, Down, Vouched, advice};
use alibi_records::Confirmation;
use alibi_records::registration::Registrar;
use alibi_records::volunteers::Volunteers;
use alibi_stream::Streams;
use parking_lot::Mutex;

use crate::{Question, READ_PATIENCE, Senders, lease};

pub struct Backend {
    pub key: PublicKey,
    pub directory: Follower,
    pub log: Submitter,
    pub planners: Planners,
    pub streams: Streams,
    pub senders: Senders,
    pub registries: Vec<SocketAddr>,
    pub registrar: Mutex<Registrar>,
    pub confirmation: Confirmation,
    pub contacts: Mutex<Contacts>,
    pub volunteers: Mutex<Option<Arc<Volunteers>>>,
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
            Question::Plan { nonce, request } => Down::Plan { nonce, answer: self.plan(&request).await },
            Question::Save { context, run } => {
                let id = run.id();
                self.log.submit(context, run).await.map_or_else(|why| Down::NotSaved(id, why), Down::Saved)
            }
        })
    }

    /// A planner's answer, with the proof that the client needs.
    async fn plan(&self, request: &advice::Request) -> Option<Box<Vouched>> {
        let answer = self.planners.plan(request).await?;
        let volunteers = self.volunteers.lock().clone()?;
        Some(Box::new(Vouched::new(answer, &volunteers)))
    }

    /// Samples contacts and hashes the volunteers after each snapshot, off the threads whose delays are timed.
    pub async fn follow_snapshots(self: Arc<Self>) -> ! {
        let mut updates = self.directory.subscribe();
        loop {
            let backend = self.clone();
            drop(tokio::task::spawn_blocking(move || backend.take_snapshot()).await);
            while matches!(updates.recv().await, Ok(Update::Roster)) {}
            updates = updates.resubscribe();
        }
    }

    fn take_snapshot(&self) {
        let view = self.directory.view();
        let (head, entries): (_, Vec<_>) = (view.head, view.entries.values().cloned().collect());
        drop(view);
        let contacts = Contacts::sample(entries.iter(), rand::random());
        *self.contacts.lock() = contacts;
        let volunteers = head.map(|head| Arc::new(Volunteers::new(head, entries.iter())));
        let _freed_outside_the_lock = std::mem::replace(&mut *self.volunteers.lock(), volunteers);
    }
}
