//! A replica's folder: `manifest` (the last save), `files/` (the machine's) and `wal/` (what came after the save).

pub mod blocks;
pub mod cipher;
pub mod disk;
pub mod files;
mod host;
pub mod manifest;
pub mod record;
pub mod segments;
pub mod suffix;
#[cfg(test)]
mod suite;
pub mod wal;
pub mod watchdog;
