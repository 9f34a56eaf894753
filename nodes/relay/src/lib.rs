//! The relay process: one socket and one thread around [`alibi_onion::Relay`].
//!
//! It registers with the directory, admits only the circuits that it can carry, keeps within its owner's caps, and
//! says why it is or isn't used. It keeps nothing on disk but the month's count of bytes, and logs no address.

mod admission;
mod carrier;
mod config;
mod hook;
mod month;
mod node;
mod pages;
mod scope;
mod status;
mod uplink;

use alibi_base::Home;

pub use admission::Admission;
pub use carrier::{Carrier, Heard};
pub use config::{Caps, Config, Settings};
pub use hook::{Controls, Hook};
pub use status::Status;

/// Runs the relay of a home folder, until it fails.
pub fn run(home: &Home) -> anyhow::Result<()> {
    run_with(home, hook::Honest)
}

/// Runs a relay whose packets all pass a hook.
pub fn run_with(home: &Home, hook: impl Hook) -> anyhow::Result<()> {
    let node = node::Node::start(home, hook)?;
    if let Err(error) = pages::release() {
        tracing::debug!(%error, "what the relay needed to start stays resident");
    }
    node.run()
}
