//! The streams that are open or opening, which bind a client to one instance.

use alibi_base::{Peer, PublicKey, Stamp};
use alibi_protocol::service::{Reply, Request, Step, UPLOAD_PORT};
use alibi_stream::EXPIRY;

#[derive(Default)]
pub struct OpenStreams {
    /// The time of each one's latest step.
    steps: foldhash::HashMap<u64, Stamp>,
    endpoint: Option<PublicKey>,
    /// Those that carry programs' connections, by their instance. No other can take one over.
    programs: Vec<(Peer, foldhash::HashSet<u64>)>,
    /// Whether she has left the first of those instances only to give another its turn.
    pub is_visiting: bool,
}

impl OpenStreams {
    pub fn leaving(&mut self, request: &Request, endpoint: PublicKey, now: Stamp) {
        if let Request::Stream { id, step: Step::Open { .. } | Step::Exchange(_) } = request {
            self.steps.insert(*id, now);
            self.endpoint = Some(endpoint);
        }
    }

    /// A stream that is closing binds her to nothing, even if the word never leaves.
    pub fn offered(&mut self, request: &Request, now: Stamp) {
        if let Request::Stream { id, step: Step::Close { .. } } = request {
            self.steps.retain(|open, at| open != id && now < *at + EXPIRY);
            self.programs.iter_mut().for_each(|(_, ids)| ids.retain(|open| self.steps.contains_key(open)));
            self.programs.retain(|(_, ids)| !ids.is_empty());
        }
    }

    pub fn replied(&mut self, request: &Request, reply: &Reply, instance: Peer) {
        let Request::Stream { id, step: Step::Open { port, .. } } = request else { return };
        match reply {
            Reply::Failed(_) => _ = self.steps.remove(id),
            _ if *port == UPLOAD_PORT || !self.is_open(*id) => {}
            _ => match self.programs.iter_mut().find(|(known, _)| known.key == instance.key) {
                Some((_, ids)) => _ = ids.insert(*id),
                None => self.programs.push((instance, [*id].into_iter().collect())),
            },
        }
    }

    /// Those that have programs' connections.
    pub fn instances(&self) -> impl Iterator<Item = Peer> {
        self.programs.iter().map(|(instance, _)| *instance)
    }

    /// Whether it has bytes of a connection at another instance than this, whose answer would end that. During a visit, a new
    /// connection waits for her return, or neither instance would ever run out of them.
    pub fn is_elsewhere(&self, request: &Request, instance: PublicKey) -> bool {
        match request {
            Request::Stream { id, step: Step::Exchange(_) } => {
                self.programs.iter().any(|(its, ids)| its.key != instance && ids.contains(id))
            }
            Request::Stream { step: Step::Open { .. }, .. } => {
                self.is_visiting && self.instances().next().is_some_and(|first| first.key != instance)
            }
            _ => false,
        }
    }

    pub fn has_had_any(&self) -> bool {
        self.endpoint.is_some()
    }

    pub fn is_open(&self, id: u64) -> bool {
        self.steps.contains_key(&id)
    }

    /// Where they are, if there are any.
    pub fn at(&self, now: Stamp) -> Option<PublicKey> {
        self.endpoint.filter(|_| self.steps.values().any(|at| now < *at + EXPIRY))
    }
}
