//! How a relay's queue grows with its load, which relays and planners must reckon alike.

/// A relay admits circuits until a packet waits this long on average. Six such waits leave most proofs standing.
pub const ADMIT_WAIT_US: f32 = 550.0;
/// The least and most shares of its capacity at which a relay stops admitting, and starts shedding.
pub const ADMIT_SHARES: (f32, f32) = (0.2, 0.85);
pub const SHED_SHARES: (f32, f32) = (0.35, 0.93);

/// The mean wait of packets that come at random to a link that sends `capacity` a second (the M/D/1 queue).
pub fn wait_us(load: f32, capacity: f32) -> f32 {
    let load = load.min(SHED_SHARES.1 * capacity);
    1e6 * load / (2.0 * capacity * (capacity - load))
}

/// The packets a second at which a relay stops admitting all but tolerant circuits.
pub fn full_load(capacity: f32) -> f32 {
    load_for(ADMIT_WAIT_US, capacity, ADMIT_SHARES)
}

/// The inverse of [`wait_us`], within limits.
pub fn load_for(wait_us: f32, capacity: f32, (least, most): (f32, f32)) -> f32 {
    let busy_over_idle = 2.0 * capacity * wait_us / 1e6;
    capacity * (busy_over_idle / (1.0 + busy_over_idle)).clamp(least, most)
}
