//! Gathering the answers of a quorum, of whichever set is in force.
//!
//! A quorum that serves one set shows that set to be in force: the next serves only once a quorum of this one is sealed.
//! That holds with one witness on an old disk, since two quorums share two. A set of one has no such second, so a caller
//! must know that its successors have served. It learns that from them, or from its `network.toml`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use alibi_base::Peer;
use alibi_records::witness::{Standing, WitnessSet};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Error, Witnesses};

const ASK_AGAIN: Duration = Duration::from_millis(200);

/// A witness's standing, if it answered, and what it gave or why that does not count.
pub(crate) type Reply<T> = (Option<Standing>, Result<T, String>);

/// What a caller knows of the sets.
pub(crate) struct Sets {
    newest: WitnessSet,
    /// The highest generation that is known to have served.
    served: u64,
}

impl Sets {
    pub fn new(newest: WitnessSet) -> Self {
        Self { served: newest.served(), newest }
    }

    /// The newest set, with what another caller should know of it.
    pub fn to_hand_on(&self) -> WitnessSet {
        self.newest.clone().knowing(self.served)
    }

    /// Takes a set that is newer.
    pub fn learn(&mut self, set: WitnessSet) {
        if set.is_news_beside(&self.to_hand_on()) {
            *self = Self::new(set);
        }
    }

    /// The same for the set of its `network.toml`, whose copy has the signature of the operator's present key.
    pub fn read(&mut self, set: WitnessSet) {
        if set == self.newest {
            self.newest = set.clone();
        }
        self.learn(set);
    }

    /// Takes the set of a `network.toml` that has just been handed out, which may take back a founding.
    pub fn take(&mut self, set: WitnessSet) {
        if set.founded == self.newest.founded { self.read(set) } else { *self = Self::new(set) }
    }

    /// A witness is known by its key, and does not lie.
    fn hear(&mut self, standing: &Standing) {
        let Standing { set, .. } = standing;
        if set.founded == self.newest.founded {
            self.served = self.served.max(if standing.serves() { set.generation } else { 0 });
            // Its copy of the same set may be signed by a key that has since been retired.
            if set.age() > self.newest.age()
                || standing.serves() && set.age() == self.newest.age() && *set != self.newest
            {
                self.newest = set.clone();
            }
        }
    }

    fn peers(&self) -> Vec<Peer> {
        let previous = self.newest.previous.iter().filter(|_| self.served < self.newest.generation);
        self.newest.members.iter().chain(previous).copied().collect()
    }

    fn counts(&self, peer: &Peer, standing: &Standing) -> bool {
        let Standing { set, .. } = standing;
        standing.serves() && set.has(&peer.key) && set.founded == self.newest.founded && set.generation >= self.served
    }
}

impl Witnesses {
    /// Asks every witness, again and again, until a quorum has given something. A call that is under way then goes on,
    /// so that a far witness keeps up.
    pub(crate) async fn gather<T: Send + 'static, F: Future<Output = Reply<T>> + Send + 'static>(
        &self,
        timeout: Duration,
        ask: impl Fn(Peer) -> F + Clone + Send + 'static,
    ) -> Result<(WitnessSet, Vec<T>), Error> {
        let (deadline, (replies, mut replied)) = (Instant::now() + timeout, mpsc::unbounded_channel());
        let (mut asking, mut given, mut failures) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
        loop {
            let peers = self.sets().peers();
            for peer in peers.into_iter().filter(|peer| asking.insert(*peer)) {
                let (ask, replies) = (ask.clone(), replies.clone());
                failures.insert(peer, "no reply in time".to_owned());
                tokio::spawn(async move {
                    while !replies.is_closed() && replies.send((peer, ask(peer).await)).is_ok() {
                        sleep(ASK_AGAIN).await;
                    }
                });
            }
            let Ok(Some((peer, (standing, result)))) = timeout_at(deadline, replied.recv()).await else { break };
            let mut sets = self.sets();
            standing.iter().for_each(|standing| sets.hear(standing));
            match (standing, result) {
                (Some(standing), _) if standing.set.founded > sets.newest.founded => {
                    failures
                        .insert(peer, "new witnesses were founded in its place, so network.toml is outdated".into());
                }
                (Some(standing), _) if !sets.counts(&peer, &standing) => {
                    failures.insert(peer, "it is not one of the set in force, or has yet to copy the registers".into());
                }
                (Some(Standing { set, .. }), Ok(value)) => {
                    given.insert(peer.key, (set.clone(), value));
                    if given.values().filter(|(of, _)| *of == set).count() >= set.quorum() {
                        let values = given.into_values().filter(|(of, _)| *of == set).map(|(_, value)| value).collect();
                        return Ok((set, values));
                    }
                }
                (_, result) => failures.extend(result.err().map(|why| (peer, why))),
            }
        }
        failures.retain(|peer, _| !given.contains_key(&peer.key));
        let failures = failures.iter().map(|(peer, why)| format!("{}: {why}", peer.address)).collect();
        Err(Error { answered: given.len(), needed: self.set().quorum(), failures })
    }
}
