//! Which anchors answer. The directory drops a dead one only after most of a minute.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use alibi_base::{Peer, PublicKey};
use alibi_directory::View;
use alibi_net::clock;
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_onion::survey::{Answer, Challenge};
use alibi_records::Scope;
use alibi_records::snapshot::{CircuitKey, Entry};

use crate::Session;

const TRIES: usize = 5;
const WAIT: Duration = Duration::from_millis(300);

impl Session {
    /// The listed anchors at which no circuit would arrive, each with the reason.
    pub(super) async fn out_of_reach(
        &self,
        view: &View,
        is_wanted: fn(&Entry) -> bool,
    ) -> io::Result<HashMap<PublicKey, String>> {
        let own = self.node.peer().address.ip();
        let listed = Vec::from_iter(view.anchors.entries().filter(|entry| is_wanted(entry)).map(Entry::peer));
        let (answers, listed) = tokio::task::spawn_blocking(move || (circuit_keys(own, &listed), listed)).await?;
        let scope = Scope::narrowest((Ipv4Addr::LOCALHOST, 0).into(), &self.folder.network);
        let faults = listed.into_iter().zip(answers?);
        Ok(faults
            .filter_map(|(peer, answer)| Some((peer.key, fault(scope, peer.address, answer.is_some())?)))
            .collect())
    }
}

fn fault(scope: Scope, address: SocketAddr, has_answered: bool) -> Option<String> {
    match (scope.allows(address), has_answered) {
        (false, _) => {
            Some(format!("no relay sends to its address {address}, which is more private than the directory's"))
        }
        (true, false) => Some(format!("it is down, or cut off from this machine: UDP {address} does not answer")),
        (true, true) => None,
    }
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_anchor_that_answers_at_a_private_address_is_out_of_reach_only_in_a_public_network() {
        let is_faulted = |scope| fault(scope, ([10, 9, 9, 9], 7400).into(), true).is_some();
        assert_eq!([Scope::Private, Scope::Public].map(is_faulted), [false, true]);
    }
}
