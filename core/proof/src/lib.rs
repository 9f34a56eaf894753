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
pub mod released;
mod speed;
mod sphere;
mod stage;
mod terms;
mod timings;
mod twice;
mod verdict;
mod waiver;

pub use borders::Borders;
pub use country::Country;
pub use length::{AtLeast, AtMost, Margin};
pub use place::{Disc, Point};
pub use policy::{Alliance, Policy};
pub use regions::Regions;
pub use speed::Speed;
pub use stage::Stage;
pub use terms::Terms;
pub use timings::{StageTimes, Timing, Timings};
pub use twice::LegLimits;
pub use verdict::{Reason, Verdict};
pub use waiver::Waiver;

/// 0.69 c, rounded up. The fastest solid-core fibre runs at 0.685 c.
pub const SPEED_M_PER_S: u32 = 206_856_797;
/// The default margin, and the least that a policy may name.
pub const LEAST_MARGIN_PPM: u32 = 20_000;
/// The largest margin. Under half of it already allows for light in a vacuum.
pub const MOST_MARGIN_PPM: u32 = 1_000_000;
/// The greatest age of a directory read on which a round trip may still be Proved.
pub const LEASE_MS: u32 = 30_000;
/// The longest that a timed pair of cells may span. The first stage's bound allows for a client's travel in that time.
pub const LONGEST_PAIR_US: u32 = 30_000_000;
/// The fewest relays in a circuit.
pub const LEAST_RELAYS: usize = 3;
/// The most. Its entry is a volunteer, so with the endpoint it has this many anchors, and stages, at most.
pub const MOST_RELAYS: usize = 6;

/// A round trip that is late by no more than this is a narrow miss. Jitter on Wi-Fi and mobile links reaches it.
pub const NARROW_US: i64 = 5_000;
