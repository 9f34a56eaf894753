//! All that names an operating system: its clocks, its sockets and its files.

pub mod address;
pub mod connections;
pub mod family;
pub mod nat64;
pub mod radio;
pub mod standing_counts;
pub mod steadiness;
pub mod store;
