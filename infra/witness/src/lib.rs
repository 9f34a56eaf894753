//! Witnesses: the one memory outside a replicated group, by which it knows that its disks have gone back.
//!
//! A [`Server`] keeps a register for each group, and [`Witnesses`] reads and writes a quorum of them. A witness
//! understands nothing of a group's head. Whether one value is another's ancestor is left to the group.
//! Witnesses also keep notes by [`Topic`], which no restore takes back.

mod calls;
mod client;
mod election;
mod joining;
mod notebook;
mod notes;
mod quorum;
mod registers;
mod released;
mod running;
mod server;
mod store;
mod superseded;
mod writer;

pub use client::Witnesses;
pub use notes::{Note, Reader, Topic};
pub use running::{GetRunning, Running};
pub use server::{Config, Server, create, run, spend, trial};
pub use superseded::Superseded;
pub use writer::{Proposal, Writer};

/// How often a `network.toml` is looked at.
const REREAD_EVERY: std::time::Duration = std::time::Duration::from_secs(1);

/// The most bytes that a group's head may take.
pub const MAX_HEAD: usize = 64 << 10;

/// The same for a note. A bookmark is a head, and a little more.
pub const MAX_NOTE: usize = 2 * MAX_HEAD;

/// Too few witnesses answered in time. A write may still have reached some.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{answered} of the witnesses answered, and {needed} are needed{}", .failures.iter().map(|it| format!("; {it}")).collect::<String>())]
pub struct Error {
    pub answered: usize,
    pub needed: usize,
    /// What went wrong with each of the others.
    pub failures: Vec<String>,
}
