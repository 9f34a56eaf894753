//! Finding which shard a replica is of, and at what address.

use std::time::Duration;

use alibi_base::{Peer, PublicKey};
use alibi_directory::Follower;
use alibi_records::roster::Role;
use alibi_replica::{GroupName, Witnesses};
use tokio::time::sleep;

const ROSTER_POLL: Duration = Duration::from_millis(20);
const REGISTERS_POLL: Duration = Duration::from_secs(1);

pub(crate) struct Seat {
    pub shard: u16,
    pub own: Peer,
    pub members: Vec<Peer>,
}

impl Seat {
    /// Waits until the roster lists this key.
    pub async fn in_roster(directory: &Follower, key: PublicKey) -> Self {
        loop {
            let role = directory.view().roster.role(&key).cloned();
            if let Some(Role::Log { shard, address, .. }) = role {
                return Self {
                    shard,
                    own: Peer { key, address },
                    members: directory.view().roster.log_replicas(shard),
                };
            }
            sleep(ROSTER_POLL).await;
        }
    }

    /// Waits until a register names this key as a voter. After a power cut a shard can then recover while the directory
    /// does, so that each does not wait its own minute for a dead site.
    pub async fn in_register(witnesses: &Witnesses, key: PublicKey) -> Self {
        loop {
            let groups = witnesses.read_all(2 * REGISTERS_POLL).await.map(|reading| reading.groups());
            for (group, held) in groups.unwrap_or_default() {
                let members = held.voters();
                if let (GroupName::Shard(shard), Some(&own)) = (group, members.iter().find(|peer| peer.key == key)) {
                    return Self { shard, own, members };
                }
            }
            sleep(REGISTERS_POLL).await;
        }
    }
}
