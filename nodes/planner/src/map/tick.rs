//! The coarse unit in which the planner keeps times.

/// A time in units of [`TICK_US`]. Sums saturate at [`NEVER`], eight to a vector instruction.
pub(crate) type Ticks = i16;
pub(crate) const TICK_US: i32 = 25;
pub(crate) const NEVER: Ticks = Ticks::MAX;

/// To the nearest. A cast does not vectorise, so this adds a number that leaves a float no bits for a fraction.
#[inline]
pub(crate) fn ticks(time_us: f32) -> Ticks {
    const WHOLE: f32 = (3 << (f32::MANTISSA_DIGITS - 2)) as f32;
    ((time_us * (1.0 / TICK_US as f32)).clamp(Ticks::MIN.into(), NEVER.into()) + WHOLE).to_bits() as Ticks
}
