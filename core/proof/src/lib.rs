//! Decides every verdict, for client, log and auditor alike, with no I/O and the same bits on every platform.
//!
//! [`Terms::new`] does a circuit's geometry once, and [`Terms::judge`] then compares each round trip's times with it.
//! Measuring those times, and knowing that a position or a snapshot is genuine, are left to the caller.

mod borders;
mod country;
mod globe;
mod grid;
mod length;
mod memo;
mod place;
mod policy;
mod regions;
mod sphere;
mod stage;
mod terms;
mod twice;
mod verdict;

pub use borders::Borders;
pub use country::Country;
pub use length::{AtLeast, AtMost, Margin};
pub use place::{Disc, Point};
pub use policy::{Alliance, Policy};
pub use regions::Regions;
pub use stage::Stage;
pub use terms::{Landmark, Terms};
pub use twice::LegLimits;
pub use verdict::{Reason, StageTimes, Timings, Verdict};

/// 0.69 c, rounded up. The fastest solid-core fibre runs at 0.685 c.
pub const SPEED_M_PER_S: u32 = 206_856_797;
/// The default margin, and the least that a policy may name.
pub const LEAST_MARGIN_PPM: u32 = 20_000;
/// The largest margin. Under half of it already allows for light in a vacuum.
pub const MOST_MARGIN_PPM: u32 = 1_000_000;
/// The greatest age of a directory read on which a round trip may still be Proved.
pub const LEASE_MS: u32 = 30_000;
