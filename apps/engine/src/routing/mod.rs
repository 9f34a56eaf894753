//! Getting, keeping and leaving circuits. Nothing here can make a proof false.

pub mod chooser;
pub mod circuit;
pub mod circuits;
pub mod dial;
pub mod health;
pub mod knock;
pub mod listed;
pub mod lookout;
pub mod memories;
pub mod pause;
pub mod progress;
pub mod prospects;
pub mod released;
pub mod renewal;
mod roll_call;
pub mod rush;
pub mod schedule;
pub mod standby;
pub mod streams;
pub mod way;
