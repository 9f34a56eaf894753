//! What an endpoint last knew of the directory, for those who cannot ask the present one: a directory that may have
//! been replaced, and an operator whose directory is down.
//!
//! An endpoint has no port for calls, so this goes in datagrams on that of its circuits. A question must name the
//! endpoint's key, and its answer is shorter. Silence says nothing.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::{Identity, Peer, PublicKey, Signature, codec};
use alibi_net::udp::{Inbox, Outbox, Socket, every_address};
use alibi_records::roster::Role;
use alibi_replica::{Replica, Unavailable};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use crate::has_leapt;
use crate::state::State;

/// No cell, challenge or registration begins like these.
const QUESTION_MARK: &[u8] = b"\xffalibi news?";
const ANSWER_MARK: &[u8] = b"\xffalibi news!";
const QUESTION_BYTES: usize = 160;
const PURPOSE: &str = "alibi tidings 1";
const ASK_EVERY: Duration = Duration::from_millis(200);
/// An endpoint that answers none of so many is taken to be down.
const ASKINGS: usize = 15;

type Nonce = [u8; 8];

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tidings {
    /// That of its view.
    pub position: u64,
    /// The [change of keys](crate::key_changes) that made its `network.toml`, and the directory's newest.
    pub key_changes: BTreeSet<u64>,
}

/// Tidings with their endpoint's signature.
pub struct Told(Vec<u8>);

impl Tidings {
    pub fn sign(&self, endpoint: &Identity) -> Told {
        Told(codec::encode(&(self, endpoint.sign(PURPOSE, &codec::encode(self)))))
    }

    /// Asks these endpoints, and returns the furthest position and every change of keys that any tells of. It blocks.
    pub fn gather(mut endpoints: Vec<Peer>) -> io::Result<Self> {
        let (mut all, nonce) = (Self::default(), rand::random::<Nonce>());
        let Some(first) = endpoints.first() else { return Ok(all) };
        let socket = Socket::bind(SocketAddr::new(every_address(first.address), 0))?;
        let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
        for _ in 0..ASKINGS {
            endpoints.iter().for_each(|it| outbox.push(it.address, None, 0, &question(&it.key, nonce)));
            socket.send(&mut outbox);
            let due = Instant::now() + ASK_EVERY;
            while !endpoints.is_empty() && Instant::now() < due {
                socket.receive(&mut inbox, Some(due.saturating_duration_since(Instant::now())))?;
                for (told, signature) in inbox.datagrams().filter_map(|datagram| read(datagram.bytes, nonce)) {
                    let signed = codec::encode(&told);
                    if endpoints.extract_if(.., |it| it.key.verifies(PURPOSE, &signed, &signature)).count() > 0 {
                        all.position = all.position.max(told.position);
                        all.key_changes.extend(told.key_changes);
                    }
                }
            }
        }
        Ok(all)
    }
}

impl Told {
    /// The nonce of a datagram that asks this endpoint.
    pub fn asked(datagram: &[u8], endpoint: &PublicKey) -> Option<Nonce> {
        let asked = datagram.strip_prefix(QUESTION_MARK).filter(|_| datagram.len() == QUESTION_BYTES)?;
        asked.strip_prefix(&endpoint.0)?.first_chunk().copied()
    }

    pub fn answer(&self, nonce: Nonce) -> Vec<u8> {
        [ANSWER_MARK, &nonce, &self.0].concat()
    }
}

fn question(endpoint: &PublicKey, nonce: Nonce) -> Vec<u8> {
    let mut question = [QUESTION_MARK, &endpoint.0, &nonce].concat();
    question.resize(QUESTION_BYTES, 0);
    question
}

fn read(datagram: &[u8], nonce: Nonce) -> Option<(Tidings, Signature)> {
    codec::decode(datagram.strip_prefix(ANSWER_MARK)?.strip_prefix(&nonce)?).ok()
}

/// Lets a replica's readers share rounds of questions, each of which takes a thread.
#[derive(Clone, Default)]
pub(crate) struct Rounds(Arc<Mutex<Option<(Instant, u64)>>>);

impl Rounds {
    /// Fails if an endpoint has followed a directory that was restored since this one.
    ///
    /// Only an endpoint saves receipts, so unless one has, this directory's shards have them all. One that is no longer
    /// listed is asked too, since that is what becomes of one that has left.
    pub async fn need_none_ahead(&self, replica: &Replica<State>) -> Result<(), Unavailable> {
        let endpoints = replica.local(|state| {
            let endpoints = state.view.roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. }));
            endpoints.filter_map(|it| Some(Peer { key: it.key, address: state.listing.last_run(&it.key)?.0 })).collect()
        })?;
        let furthest = self.furthest(endpoints).await.or(Err(Unavailable::CatchingUp))?;
        if replica.local(|state| has_leapt(state.view.position, furthest))? {
            Err(Unavailable::Replaced)
        } else {
            Ok(())
        }
    }

    /// The furthest position that an endpoint tells of, in a round that begins after this call does.
    async fn furthest(&self, endpoints: Vec<Peer>) -> io::Result<u64> {
        let arrived = Instant::now();
        let mut last = self.0.clone().lock_owned().await;
        if let Some((_, position)) = last.filter(|(begun, _)| *begun > arrived) {
            return Ok(position);
        }
        spawn_blocking(move || Ok(last.insert((Instant::now(), Tidings::gather(endpoints)?.position)).1)).await?
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn only_the_endpoint_that_was_asked_is_believed_and_its_answer_is_shorter_than_the_question() {
        let [endpoint, stranger] = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let peer = Peer { key: endpoint.public(), address: socket.local_addr().unwrap() };
        let gathering = std::thread::spawn(move || Tidings::gather(vec![peer]).unwrap());
        let mut question = [0; 2 * QUESTION_BYTES];
        let (length, asker) = socket.recv_from(&mut question).unwrap();
        assert_eq!(Told::asked(&question[..length], &stranger.public()), None);
        assert_eq!(Told::asked(&question[..length - 1], &peer.key), None);

        let nonce = Told::asked(&question[..length], &peer.key).unwrap();
        let true_ones = Tidings { position: u64::MAX - 1, key_changes: [u64::MAX - 1, u64::MAX].into() };
        let false_ones = Tidings { position: u64::MAX, ..Tidings::default() };
        for answer in [
            false_ones.sign(&stranger).answer(nonce),
            false_ones.sign(&endpoint).answer(nonce.map(|byte| !byte)),
            true_ones.sign(&endpoint).answer(nonce),
        ] {
            assert!(answer.len() < length);
            socket.send_to(&answer, asker).unwrap();
        }
        assert_eq!(gathering.join().unwrap(), true_ones);
    }
}
