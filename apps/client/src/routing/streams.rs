//! The streams that are open or opening, which bind a client to one instance.

use alibi_base::{PublicKey, Stamp};
use alibi_protocol::service::{Reply, Request, Step, UPLOAD_PORT};
use alibi_stream::EXPIRY;

#[derive(Default)]
pub struct OpenStreams {
    /// The time of each one's latest step.
    steps: foldhash::HashMap<u64, Stamp>,
    endpoint: Option<PublicKey>,
    /// Those that carry a program's connection, which no other instance can take over.
    programs: foldhash::HashSet<u64>,
    /// She has gone back to their instance, and nothing has left for it since.
    pub has_returned: bool,
}

impl OpenStreams {
    pub fn leaving(&mut self, request: &Request, endpoint: PublicKey, now: Stamp) {
        if let Request::Stream { id, step: Step::Open { .. } | Step::Exchange(_) } = request {
            self.steps.insert(*id, now);
            (self.endpoint, self.has_returned) = (Some(endpoint), false);
        }
    }

    /// A stream that is closing binds her to nothing, even if the word never leaves.
    pub fn offered(&mut self, request: &Request, now: Stamp) {
        if let Request::Stream { id, step: Step::Close { .. } } = request {
            self.steps.retain(|open, at| open != id && now < *at + EXPIRY);
            self.programs.retain(|open| self.steps.contains_key(open));
        }
    }

    pub fn replied(&mut self, request: &Request, reply: &Reply) {
        let Request::Stream { id, step: Step::Open { port, .. } } = request else { return };
        match reply {
            Reply::Failed(_) => _ = self.steps.remove(id),
            _ => self.programs.extend(Some(*id).filter(|_| *port != UPLOAD_PORT)),
        }
    }

    /// The instance that has programs' connections, if there are any.
    pub fn of_programs(&self) -> Option<PublicKey> {
        self.endpoint.filter(|_| !self.programs.is_empty())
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
