//! What a client has measured of its path, and how fast it lets cells out.

pub mod backlog;
pub mod budget;
pub mod door;
mod gauge;
mod jam;
pub mod own_link;
pub mod pace;
pub mod pacer;
pub mod path;
mod policer;
pub mod queues;
mod rate;
mod resends;
mod search;
mod size;
pub mod slack;
pub mod slowness;
pub mod traffic;
