//! All that names an operating system: its clocks, its addresses and its files.

pub mod address;
pub mod family;
pub mod steadiness;
pub mod store;
