//! What a client has measured of its path, and how fast it lets cells out.

pub mod allowance;
pub mod backlog;
pub mod lateness;
pub mod own_link;
pub mod slack;
pub mod slowness;
pub mod traffic;
