//! What a client has measured of its path, and how fast it lets cells out.

pub mod allowance;
pub mod backlog;
pub mod lateness;
mod level;
mod look;
pub mod own_link;
pub mod pace;
pub mod pacer;
pub mod path;
mod policer;
mod resends;
pub mod reserve;
mod size;
pub mod slack;
pub mod slowness;
pub mod traffic;
