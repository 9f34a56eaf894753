//! A Raft group behind a small trait, whose replicas may come back with old, empty or damaged disks.
//!
//! A service implements [`Machine`] and runs a [`Replica`] on each of its hosts. Callers reach it through a [`Group`],
//! and the operator through [`Admin`]. openraft elects and replicates; this crate adds storage, transport, and the
//! recovery rule that Raft lacks, and keeps the group's register at the [`Witnesses`]. Who may call the service, and making
//! its commands idempotent, is left to the service.

mod admin;
mod backing;
mod backup;
mod barring;
mod changing;
mod disks;
mod epoch;
mod fitness;
mod group;
mod handing_over;
mod leaderless;
mod leadership;
mod machine;
mod member;
mod network;
mod options;
mod peers;
mod phase;
mod process;
mod pulse;
mod raft;
mod recovery;
mod rejoining;
mod replica;
mod report;
mod roll;
mod room;
mod round_queue;
mod rounds;
mod settling;
mod skipping;
mod slowness;
mod source;
mod state;
mod status;
mod store;
mod transfer;
mod upkeep;
mod watching;
mod way;

use alibi_base::Peer;
use serde::{Deserialize, Serialize};

pub use admin::{Admin, AdminError, GetDamage, answer_while_waiting, status};
pub use alibi_records::witness::{Epoch, GroupName};
pub use alibi_witness::{Witnesses, Writer};
pub use backup::{Examined, as_restored, create, examine, is_blank, is_foreign, replay, restore};
pub use changing::{Change, Changed, Edit};
pub use disks::{disks_in, is_vouched_for, set_aside_in};
pub use group::{Group, GroupError};
pub use machine::Machine;
pub use options::{Options, Tuning};
pub use phase::Phase;
pub use process::runtime;
pub use replica::Replica;
pub use round_queue::gathering;
pub use source::{Doubt, Source};
pub use status::Status;
pub use store::cipher::Holders;
pub use store::files::Files;
pub use watching::TENURE;

/// The most bytes that an encoded command may take.
pub const MAX_COMMAND: usize = 16 << 20;

/// Why a replica did not answer. Another replica, or a later try, may.
///
/// A command whose proposal ended in `NotLeader` or `NoQuorum` may still be committed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unavailable {
    #[error("this replica is not the leader")]
    NotLeader(Option<Peer>),
    #[error("this replica is still catching up")]
    CatchingUp,
    #[error("no majority answered")]
    NoQuorum,
    #[error("the replica's disk is full or failing")]
    DiskFull,
    #[error("the command is too large")]
    TooLarge,
    #[error("no majority of the replicas agrees on the date: set their clocks")]
    NoDate,
    #[error(
        "too few of the witnesses answer, or they hold what this group has lost: the operator's `alibi status` says which"
    )]
    NoWitnesses,
    #[error("the directory may have lost orders, and admits nobody until the operator has confirmed its members")]
    Closed,
    /// With words for what was asked for. A caller gives up once each replica has said so.
    #[error("{0} are in the archive, which cannot give them just now: the operator's `alibi status` says why")]
    Archived(String),
}

/// Runs disk or machine work off the async workers, which must stay free for heartbeats.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> std::io::Result<T> + Send + 'static) -> std::io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
