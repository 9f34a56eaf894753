//! The receipt log with no onion network in front of it, for its benchmark and its tests.
//!
//! A [`Rig`] is a directory and log replicas, as real processes on loopback. A [`Reporter`] signs claims that no
//! round trip stands behind, and knows which verdict each should get. None of this is part of the `alibi` program.

mod archive;
mod process;
mod reporter;
mod rig;

pub use archive::weed_options;
pub use process::{Process, cpu_seconds_of_ended_children};
pub use reporter::{Reporter, Signed};
pub use rig::{REPLICAS, Rig, WITNESSES, eventually};
