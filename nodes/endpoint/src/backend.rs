//! What an endpoint's threads share: its links to the rest of the cooperative.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_directory::Follower;
use alibi_log::Submitter;
use alibi_net::clock;
use alibi_planner::Planners;
use alibi_proof::LEASE_MS;
use alibi_protocol::{Contacts, Down, Lease, LeaseRequest};
use alibi_records::Footing;
use alibi_records::registration::Registrar;
use alibi_stream::Streams;
use parking_lot::Mutex;

/// How long a client waits to hear that the directory cannot be read.
const READ_PATIENCE: Duration = Duration::from_secs(3);
const CONTACTS_INTERVAL: Duration = Duration::from_millis(500);

pub struct Backend {
    pub key: PublicKey,
    pub directory: Follower,
    pub log: Submitter,
    pub planners: Planners,
    pub streams: Streams,
    pub registries: Vec<SocketAddr>,
    pub registrar: Mutex<Registrar>,
    pub footing: Footing,
    pub contacts: Mutex<Contacts>,
}

impl Backend {
    /// Whether a client that was revoked a lease ago is sure to be known as such. Her own program need not heed leases.
    pub fn knows_roster(&self) -> bool {
        self.directory.is_fresher_than(Duration::from_millis(LEASE_MS.into()))
    }

    /// Whether the request needs a new read of the directory before it can be answered.
    pub fn must_read_for(&self, request: &LeaseRequest) -> bool {
        request.fresh || self.directory.view().number() < request.at_least
    }

    pub async fn lease_after_read(&self, request: &LeaseRequest) -> Down {
        match tokio::time::timeout(READ_PATIENCE, self.directory.refresh()).await {
            Ok(Ok(())) => self.lease(request),
            _ => Down::NoLease { nonce: request.nonce },
        }
    }

    /// A lease on the newest read, unless that read is too old to prove anything.
    pub fn lease(&self, request: &LeaseRequest) -> Down {
        let lease = || {
            // The read is taken before the view, and the clock after, so the stated age is never too short.
            let read = self.directory.last_read()?;
            let view = self.directory.view();
            let age_ms = clock::now().at_most_since(read.begun).as_nanos().div_ceil(1_000_000);
            let read_age_ms = u32::try_from(age_ms).ok().filter(|age| *age < LEASE_MS)?;
            let head = view.head.filter(|signed| signed.head.number >= request.at_least)?;
            let wanted = [&self.key].into_iter().chain(&request.landmarks);
            let anchors = (request.proven_under != Some(view.anchors.root()))
                .then(|| wanted.filter_map(|key| view.anchors.prove(key).cloned()).collect());
            let unlisted = request.relays.iter().filter(|key| !view.entries.contains_key(key)).copied().collect();
            Some(Lease {
                nonce: request.nonce,
                head,
                read_age_ms,
                log_shards: view.roster.log_shards(),
                anchors,
                unlisted,
            })
        };
        lease().map_or(Down::NoLease { nonce: request.nonce }, |lease| Down::Lease(Box::new(lease)))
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
