//! The subcommands, grouped by who uses them.

#[cfg(feature = "nodes")]
mod advise;
#[cfg(feature = "nodes")]
mod anchors;
pub mod desk;
pub mod explain;
#[cfg(feature = "nodes")]
pub mod inbox;
mod input;
#[cfg(feature = "nodes")]
pub mod lab;
mod letters;
#[cfg(feature = "nodes")]
mod listening;
#[cfg(feature = "nodes")]
pub mod nodes;
#[cfg(feature = "nodes")]
pub mod operator;
#[cfg(feature = "nodes")]
pub mod planner;
pub mod receipts;
#[cfg(feature = "nodes")]
pub mod relay;
pub mod reporter;
#[cfg(feature = "nodes")]
pub mod service;
#[cfg(feature = "nodes")]
pub mod serving;
mod strays;
mod tray;

/// Lets this process open as many files as the system allows it to ask for. macOS starts it with 256.
#[cfg(unix)]
fn raise_file_limit() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    /// macOS names no maximum, and may refuse more than this.
    const OPEN_MAX: u64 = 10_240;
    let limit = getrlimit(Resource::Nofile);
    let current = limit.maximum.or(limit.current.map(|current| current.max(OPEN_MAX)));
    setrlimit(Resource::Nofile, Rlimit { current, ..limit }).ok();
}
