//! What an endpoint's threads share: its links to the rest of the cooperative.

use std::sync::Arc;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::Follower;
use alibi_log::{Inquiries, Submitter, Witnesses};
use alibi_net::clock;
use alibi_onion::watch::Pulse;
use alibi_planner::Planners;
use alibi_protocol::{Down, Vouched, advice};
use alibi_records::receipts::NotSaved;
use alibi_records::registration::Registrar;
use alibi_records::{Confirmation, DirectoryReplica};
use alibi_rpc::Node;
use alibi_stream::Streams;
use metrics::{Histogram, gauge};
use parking_lot::{Mutex, RwLock};

use crate::ailments::Ailments;
use crate::{Question, Senders, Summary, lease, read_patience};

pub struct Backend {
    pub key: PublicKey,
    pub circuit_key: [u8; 32],
    /// From before the circuit key was made.
    pub started: Stamp,
    pub node: Node,
    pub witnesses: Witnesses,
    pub ailments: Arc<Ailments>,
    pub directory: Follower,
    pub log: Submitter,
    pub saving_time: Histogram,
    pub planners: Planners,
    pub streams: Streams,
    pub stored: Arc<crate::stored::Stored>,
    pub inboxes: crate::inboxes::Trials,
    pub inquiries: Inquiries,
    pub senders: Senders,
    pub failed_setups: Mutex<crate::flood::FailedSetups>,
    pub pulse: Arc<Mutex<Pulse>>,
    /// As the newest `network.toml` names them.
    pub replicas: RwLock<Vec<DirectoryReplica>>,
    pub registrar: Mutex<Registrar>,
    pub confirmation: Confirmation,
    pub summary: Arc<tokio::sync::Mutex<Arc<Summary>>>,
}

impl Backend {
    pub fn is_replica(&self, key: &PublicKey) -> bool {
        self.replicas.read().iter().any(|replica| replica.key == *key)
    }

    /// Updates the metrics of the instance as a whole.
    pub fn publish_standing(&self) {
        let read = self.directory.last_read().map_or(self.started, |read| read.begun);
        let is_steady = self.directory.view().anchors.get(&self.key).is_some_and(|own| own.is_steady());
        let now = clock::now();
        gauge!("alibi_endpoint_directory_age_seconds").set(now.at_most_since(read));
        gauge!("alibi_endpoint_carries_payload").set(u8::from(is_steady && self.confirmation.is_confirmed(now)));
    }

    /// `None` if the client gets no answer, and must ask again. Rare and large futures are boxed, or every question would
    /// take their room.
    pub async fn answer(&self, question: Question) -> Option<Down> {
        Some(match question {
            Question::Contacts { client, vouched } => self.summary().await?.contacts(&client, &self.key, vouched)?,
            Question::Redeem { invitation, client } => {
                Down::Redeemed { accepted: Box::pin(self.directory.redeem(invitation, client)).await.ok()? }
            }
            Question::Lease(request) => {
                let patience = read_patience(&self.directory, clock::now());
                match tokio::time::timeout(patience, Box::pin(self.directory.refresh())).await {
                    Ok(Ok(())) => lease(&self.key, &self.circuit_key, &self.directory, &request, clock::now()),
                    _ => Down::NoLease { nonce: request.nonce },
                }
            }
            Question::Plan { client, nonce, request } => {
                Down::Plan { nonce, answer: self.plan(client, &request).await }
            }
            Question::TryLog(client) => {
                let tried = async { tokio::join!(self.log.would_save(client), self.lacks_witnesses()) };
                let (saved, lacks_witnesses) = self.ailments.watching(Box::pin(tried)).await;
                Down::LogTried(saved.and(if lacks_witnesses { Err(NotSaved::Unwitnessed) } else { Ok(()) }))
            }
            Question::Inquiry { client, item, running } => {
                Down::Findings(Box::pin(crate::newsroom::findings(self, client, item, running)).await?.into())
            }
            Question::TryInbox(service) => {
                if let Some(listed) = self.inboxes.instead_of(&service) {
                    return Some(Down::NoSuchService { listed });
                }
                let is_down = Box::pin(self.inboxes.is_down(&service)).await;
                is_down.then(|| self.ailments.doubt_inboxes());
                Down::InboxTried { is_down }
            }
            Question::Save { .. } => unreachable!("a worker hands runs in by itself"),
        })
    }

    async fn plan(&self, client: PublicKey, request: &advice::Request) -> Option<Box<Vouched>> {
        let answer = self.planners.plan(client, request).await?;
        self.summary().await?.vouch(answer)
    }

    /// A new one is made off the threads whose delays are timed, and the old one is freed there too.
    async fn summary(&self) -> Option<Arc<Summary>> {
        let mut summary = self.summary.clone().lock_owned().await;
        if !summary.is_outdated(&self.directory.view()) {
            return Some(summary.clone());
        }
        let directory = self.directory.clone();
        let make = move || {
            let view = directory.view();
            let (head, entries): (_, Vec<_>) = (view.head, view.entries.values().cloned().collect());
            drop(view);
            *summary = Arc::new(summary.next(head, entries, rand::random()));
            summary.clone()
        };
        tokio::task::spawn_blocking(make).await.ok()
    }
}
