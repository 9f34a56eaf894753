//! The subcommands, grouped by who uses them.

mod advise;
mod anchors;
pub mod desk;
pub mod explain;
pub mod inbox;
pub mod lab;
mod letters;
mod listening;
pub mod nodes;
pub mod operator;
pub mod planner;
pub mod receipts;
pub mod relay;
pub mod reporter;
pub mod service;
mod strays;
