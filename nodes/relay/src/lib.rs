//! The relay process: one thread around [`alibi_onion::Relay`], and a few more while it is very busy.
//!
//! It registers with the directory, admits only the circuits that it can carry, keeps within its owner's caps, and
//! says why it is or isn't used. It keeps nothing on disk but the month's count of bytes, and logs no address.

mod admission;
mod calendar;
mod callers;
mod carrier;
mod config;
mod crew;
mod door;
mod guide;
mod held;
mod hook;
mod ipv6;
mod month;
mod next_hops;
mod node;
mod pages;
mod router;
mod status;
mod uplink;

use alibi_base::Home;
use alibi_protocol::signpost::Signpost;
use alibi_records::registration::Hold;

pub use admission::Admission;
pub use carrier::{Carrier, Heard};
pub use config::{Caps, Config, Settings};
pub use hook::{Controls, Hook};
pub use next_hops::NextHops;
pub use status::Status;
pub use uplink::caller_at;

/// What a landmark runs beside its relay, on a thread of its own. The caller brings it, since a volunteer needs none of it.
pub type Survey = fn(&Home, Hold, alibi_onion::NodeKeys, Signpost) -> anyhow::Result<()>;

/// Runs the relay of a home folder, until it fails.
pub fn run(home: &Home, survey: Survey) -> anyhow::Result<()> {
    start(home, hook::Honest, Some(survey))
}

/// Runs a volunteer's relay whose packets all pass a hook.
pub fn run_with(home: &Home, hook: impl Hook) -> anyhow::Result<()> {
    start(home, hook, None)
}

fn start(home: &Home, hook: impl Hook, survey: Option<Survey>) -> anyhow::Result<()> {
    let node = node::Node::start(home, hook, survey)?;
    if let Err(error) = pages::release() {
        tracing::debug!(%error, "what the relay needed to start stays resident");
    }
    node.run()
}
