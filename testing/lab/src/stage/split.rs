//! One run on several hosts. They share a world and a starting time, and send each other nothing but packets.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use alibi_base::{BadInput, Hash};
use anyhow::Context;

use super::Stage;
use super::addresses::{Block, MOST_HOSTS};
use super::cast::{Part, Spread};

const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Debug, Clone)]
pub struct Split {
    /// Where each host's Earth listens, in the same order on all.
    pub hosts: Vec<SocketAddr>,
    /// This one's index.
    pub host: usize,
    /// This many of the first hosts hold all the replicas, and nothing else.
    pub replica_hosts: usize,
    /// When the warm-up begins, in seconds since 1970.
    pub begin_at_s: u64,
    /// How long this host keeps its nodes up for hosts that have not finished, or are gone.
    pub linger: Duration,
}

impl Split {
    pub(super) const ALONE: Spread = Spread { hosts: 1, replica_hosts: 0 };

    pub fn check(&self) -> Result<(), BadInput> {
        let (count, host, replica_hosts) = (self.hosts.len(), self.host, self.replica_hosts);
        match () {
            () if count > MOST_HOSTS => Err(BadInput(format!("{count} hosts are more than the lab's {MOST_HOSTS}"))),
            () if host >= count => Err(BadInput(format!("there is no host {host} among {count}, counting from 0"))),
            () if replica_hosts >= count => Err(BadInput::new("the replica hosts leave none for relays and clients")),
            () => Ok(()),
        }
    }

    pub(super) fn spread(&self) -> Spread {
        Spread { hosts: self.hosts.len(), replica_hosts: self.replica_hosts }
    }

    pub(super) fn claim(&self) -> anyhow::Result<Block> {
        Block::claim(self.begin_at_s, self.host).context("another run on this machine has the same addresses")
    }

    /// It is no secret from anyone who knows the command line, which suits a lab.
    pub(super) fn secret(&self, seed: u64) -> Hash {
        Hash::of_parts(&[&seed.to_le_bytes(), &self.begin_at_s.to_le_bytes()])
    }
}

impl Stage {
    /// Keeps this host's nodes up while the others may still be reading the log. A host that has finished takes
    /// its editor off the roster, which is all that the others need to know.
    pub fn linger(&self, longest: Duration) {
        let (start, own) = (Instant::now(), self.cast.member(self.cast.runner(self.host)).key);
        if let Err(error) = self.runtime.block_on(self.admin.remove(vec![own])) {
            tracing::warn!(%error, "the other hosts will wait for this one until they give up");
        }
        let editors: Vec<_> = self.cast.members.iter().filter(|member| member.part == Part::Runner).collect();
        let reading = || editors.iter().any(|editor| self.directory().view().roster.get(&editor.key).is_some());
        while start.elapsed() < longest && reading() {
            std::thread::sleep(LOOK_EVERY);
        }
        // The others may need this host's directory replica to hear of the last removal.
        std::thread::sleep(4 * LOOK_EVERY);
    }
}
