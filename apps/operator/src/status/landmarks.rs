//! Which anchors answer. The directory drops a dead one only after most of a minute.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use alibi_base::Peer;
use alibi_net::clock;
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_onion::survey::{Answer, Challenge};
use alibi_records::snapshot::CircuitKey;

const TRIES: usize = 5;
const WAIT: Duration = Duration::from_millis(300);

/// Challenges them, as a surveyor would, and returns the circuit key with which each answered.
pub fn circuit_keys(own: IpAddr, anchors: &[Peer]) -> io::Result<Vec<Option<CircuitKey>>> {
    let (socket, mut inbox, mut outbox) = (Socket::bind(SocketAddr::new(own, 0))?, Inbox::default(), Outbox::default());
    let nonces: Vec<u64> = anchors.iter().map(|_| rand::random()).collect();
    let (mut waiting, mut answers) = (Vec::from_iter(anchors.iter().copied().zip(nonces.clone())), HashMap::new());
    for _ in 0..TRIES {
        for &(Peer { key, address }, nonce) in &waiting {
            outbox.push(address, None, 0, &Challenge { node: key, nonce }.encode());
        }
        socket.send(&mut outbox);
        let until = clock::now() + WAIT;
        while !waiting.is_empty() && clock::now() < until {
            socket.receive(&mut inbox, Some(clock::until(until)))?;
            for answer in inbox.datagrams().filter_map(|datagram| Answer::decode(datagram.bytes)) {
                waiting.retain(|&(_, nonce)| nonce != answer.nonce);
                answers.insert(answer.nonce, CircuitKey(answer.circuit_key));
            }
        }
    }
    Ok(nonces.iter().map(|nonce| answers.remove(nonce)).collect())
}
