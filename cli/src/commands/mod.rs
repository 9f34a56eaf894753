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
