//! The coarse unit in which the planner keeps times.

/// A time in units of [`TICK_US`]. Sums saturate at [`NEVER`], eight to a vector instruction.
pub(crate) type Ticks = i16;
pub(crate) const TICK_US: i32 = 25;
pub(crate) const NEVER: Ticks = Ticks::MAX;

pub(crate) fn ticks(time_us: f32) -> Ticks {
    (time_us / TICK_US as f32 + 0.5) as Ticks
}
