//! New replicas' and witnesses' keys, and how the network lists them.

use std::net::SocketAddr;

use alibi_base::{Identity, Peer};
use alibi_records::DirectoryReplica;
use alibi_records::roster::{Member, Role};

use crate::layout::registry_of;

pub(crate) fn directory_replica(Peer { key, address }: Peer) -> DirectoryReplica {
    DirectoryReplica { key, address, registry: registry_of(address) }
}

pub(crate) fn log_member(shard: u16, Peer { key, address }: Peer, full: bool, started: bool) -> Member {
    Member { key, name: address.to_string(), role: Role::Log { shard, address, full, started } }
}

pub(crate) fn new_keys(addresses: &[SocketAddr]) -> Vec<(Identity, Peer)> {
    let new = |&address| {
        let identity = Identity::generate();
        let key = identity.public();
        (identity, Peer { key, address })
    };
    addresses.iter().map(new).collect()
}
