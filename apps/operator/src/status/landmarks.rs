//! Which listed landmarks do not answer. The directory drops a dead one only after most of a minute.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use alibi_base::Peer;
use alibi_net::clock;
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_onion::survey::{Answer, Challenge};

const TRIES: usize = 5;
const WAIT: Duration = Duration::from_millis(300);

/// Challenges them, as a surveyor would.
pub fn silent(own: IpAddr, landmarks: &[Peer]) -> io::Result<Vec<Peer>> {
    let (socket, mut inbox, mut outbox) = (Socket::bind(SocketAddr::new(own, 0))?, Inbox::default(), Outbox::default());
    let mut waiting: Vec<(Peer, u64)> = landmarks.iter().map(|&landmark| (landmark, rand::random())).collect();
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
            }
        }
    }
    Ok(waiting.into_iter().map(|(landmark, _)| landmark).collect())
}
