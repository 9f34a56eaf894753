//! The streams that are open or opening, which bind a client to one instance.

use std::time::Duration;

use alibi_base::{Peer, PublicKey, Stamp};
use alibi_protocol::service::{Reply, Request, Step, UPLOAD_PORT};
use alibi_protocol::streams::EXPIRY;
use foldhash::HashMap;

/// If she is not back from a visit by then, the instance that she left has failed too.
const LONGEST_VISIT: Duration = Duration::from_secs(7);
/// A close that has not been offered again by then has been given up, and is worth no visit.
const REOFFERED_WITHIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct OpenStreams {
    /// The time of each one's latest step.
    steps: HashMap<u64, Stamp>,
    endpoint: Option<PublicKey>,
    /// When each that carries a program's connection opened, by their instance. No other can take one over. New ones go to
    /// the first instance that works.
    programs: Vec<(Peer, HashMap<u64, Stamp>)>,
    /// Programs' connections whose close has no reply yet.
    closing: Vec<Closing>,
    /// The instances that she has left only to give another its turn, and until when she should be back.
    left: HashMap<PublicKey, Stamp>,
}

struct Closing {
    id: u64,
    instance: Peer,
    offered: Stamp,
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
        let &Request::Stream { id, step: Step::Close { .. } } = request else { return };
        let open = self.programs.iter().find(|(_, ids)| ids.contains_key(&id)).map(|(instance, _)| *instance);
        let instance = open.or(self.closes_at(id));
        self.closing.retain(|it| it.id != id && now < it.offered + EXPIRY);
        self.closing.extend(instance.map(|instance| Closing { id, instance, offered: now }));
        self.steps.retain(|open, at| *open != id && now < *at + EXPIRY);
        self.programs.iter_mut().for_each(|(_, ids)| ids.retain(|open, _| self.steps.contains_key(open)));
        self.programs.retain(|(_, ids)| !ids.is_empty());
        self.favour_lasting(now);
    }

    /// An instance whose connections outlast another's goes before it, so that the other runs out of them. It takes twice
    /// the age, or connections that all last alike would have the two change places for ever.
    fn favour_lasting(&mut self, now: Stamp) {
        for later in 1..self.programs.len() {
            let age = |at: usize| self.programs[at].1.values().map(|opened| now.at_least_since(*opened)).max();
            if age(later) > age(later - 1).map(|age| 2 * age) {
                self.programs.swap(later - 1, later);
            }
        }
    }

    pub fn replied(&mut self, request: &Request, reply: &Reply, instance: Peer, now: Stamp) {
        let Request::Stream { id, step } = request else { return };
        match (step, reply) {
            (Step::Close { .. }, _) => self.closing.retain(|it| it.id != *id),
            (Step::Open { .. }, Reply::Failed(_)) => _ = self.steps.remove(id),
            (Step::Open { port, .. }, _) if *port != UPLOAD_PORT && self.is_open(*id) => {
                match self.programs.iter_mut().find(|(known, _)| known.key == instance.key) {
                    Some((_, ids)) => _ = ids.insert(*id, now),
                    None => self.programs.push((instance, [(*id, now)].into_iter().collect())),
                }
            }
            _ => {}
        }
    }

    fn closes_at(&self, id: u64) -> Option<Peer> {
        self.closing.iter().find(|it| it.id == id).map(|it| it.instance)
    }

    /// Those that have programs' connections, or for which a close waits.
    pub fn instances(&self, now: Stamp) -> Vec<Peer> {
        let closing = self.closing.iter().filter(|it| now < it.offered + REOFFERED_WITHIN).map(|it| it.instance);
        let mut all = Vec::from_iter(self.programs.iter().map(|(instance, _)| *instance).chain(closing));
        all.sort_by_key(|it| it.key);
        all.dedup_by_key(|it| it.key);
        all
    }

    /// Whether every connection that she had there is closed.
    pub fn is_done_at(&self, instance: PublicKey) -> bool {
        self.programs.iter().all(|(its, _)| its.key != instance)
            && self.closing.iter().all(|it| it.instance.key != instance)
    }

    /// Takes word that she leaves an instance that works, to visit another.
    pub fn visits_from(&mut self, instance: PublicKey, now: Stamp) {
        self.left.insert(instance, now + LONGEST_VISIT);
    }

    /// Whether it is a step of a connection at another instance than this, which knows of no such stream. During a visit, a new
    /// connection waits for her return, or neither instance would ever run out of them.
    pub fn is_elsewhere(&self, request: &Request, instance: PublicKey, now: Stamp) -> bool {
        let Request::Stream { id, step } = request else { return false };
        let works = |key: &PublicKey| *key == instance || self.left.get(key).is_some_and(|until| now < *until);
        let its = match step {
            Step::Open { .. } => self.programs.iter().map(|(its, _)| its.key).find(works),
            Step::Exchange(_) => self.programs.iter().find(|(_, ids)| ids.contains_key(id)).map(|(its, _)| its.key),
            Step::Close { .. } => self.closes_at(*id).map(|its| its.key),
        };
        its.is_some_and(|its| its != instance)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_connections_go_to_one_instance_although_older_ones_wait_for_a_dead_one() {
        let (mut streams, now) = (OpenStreams::default(), Stamp::default());
        let open = |id| Request::Stream { id, step: Step::Open { host: "wiki".into(), port: 80 } };
        let [_dead, second, third] = [1, 2, 3].map(|number| {
            let instance = Peer { key: PublicKey([number; 32]), address: ([192, 0, 2, number], 7400).into() };
            streams.leaving(&open(number.into()), instance.key, now);
            streams.replied(&open(number.into()), &Reply::Opened(Default::default()), instance, now);
            instance.key
        });
        [second, third].into_iter().for_each(|instance| streams.visits_from(instance, now));
        assert_eq!([second, third].map(|instance| streams.is_elsewhere(&open(4), instance, now)), [false, true]);
        assert!(!streams.is_elsewhere(&open(4), third, now + LONGEST_VISIT));
    }
}
