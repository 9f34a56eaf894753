//! Geometry on the unit sphere.
//!
//! Only `+ − × ÷ √` are used. IEEE 754 rounds those correctly and Rust never fuses them, so every platform gets the
//! same bits, which the system's `sin` and `atan` would not give.

use std::f64::consts::{FRAC_PI_2, PI};

/// Radians (6 mm) that exceed all the floating-point error behind any angle computed here, a hundred times over.
pub const ROUNDING: f64 = 1e-9;

/// A unit vector from the Earth's centre.
#[derive(Debug, Clone, Copy)]
pub struct Direction(pub [f64; 3]);

impl Direction {
    pub fn new(latitude: Angle, longitude: Angle) -> Self {
        Self([latitude.cos * longitude.cos, latitude.cos * longitude.sin, latitude.sin])
    }

    /// Radians between two directions, right to 1e-12 (6 µm) for neighbours and antipodes alike.
    pub fn angle(self, other: Self) -> f64 {
        self.arc(other).0.radians()
    }

    /// The angle to another direction, and the normal of their plane, whose length is that angle's sine.
    fn arc(self, other: Self) -> (Angle, [f64; 3]) {
        let ([a, b, c], [x, y, z]) = (self.0, other.0);
        let normal = [b * z - c * y, c * x - a * z, a * y - b * x];
        (Angle { sin: dot(normal, normal).sqrt(), cos: dot(self.0, other.0) }, normal)
    }
}

fn dot(a: [f64; 3], b: [f64; 3]) -> f64 {
    a[0] * b[0] + a[1] * b[1] + a[2] * b[2]
}

/// All directions within some radians of one.
#[derive(Debug, Clone, Copy)]
pub struct Cap {
    pub centre: Direction,
    pub radius: f64,
}

/// A cap that is to be compared with many others.
#[derive(Debug, Clone, Copy)]
pub struct Rim {
    pub cap: Cap,
    radius: Angle,
}

impl From<Cap> for Rim {
    fn from(cap: Cap) -> Self {
        Self { cap, radius: Angle::from_degrees(cap.radius.min(PI) * (180.0 / PI)) }
    }
}

impl Rim {
    /// Exactly [`Cap::may_meet`]. No cosine changes faster than its angle, so cosines decide all but the close calls.
    pub fn may_meet(&self, other: &Self) -> bool {
        let touching = self.radius.cos * other.radius.cos - self.radius.sin * other.radius.sin;
        let overlap = dot(self.cap.centre.0, other.cap.centre.0) - touching;
        let is_clear = overlap.abs() > 2.0 * ROUNDING && self.cap.radius + other.cap.radius < PI;
        if is_clear { overlap > 0.0 } else { self.cap.may_meet(other.cap) }
    }
}

impl Cap {
    pub fn may_meet(self, other: Self) -> bool {
        self.centre.angle(other.centre) <= self.radius + other.radius + ROUNDING
    }

    /// A lower bound, in radians, on the way from one direction to another through any point of the cap.
    ///
    /// Moving that point out from the centre shortens the way at a rate of 2 at most. The rate at the centre is the
    /// length of the sum of the unit tangents toward the two ends, far less than 2 where a route only grazes the cap.
    /// It can grow further out only as the sphere bends a distance `d` of over 90°: by `−cot d < 1/(π − d)` a radian.
    pub fn least_way_through(self, from: Direction, to: Direction) -> f64 {
        /// Nearer than this to an end or its antipode, a tangent is too inexact to use.
        const LEAST_SINE: f64 = 1e-4;
        let [(first, first_normal), (second, second_normal)] = [self.centre.arc(from), self.centre.arc(to)];
        let lengths = [first.radians(), second.radians()];
        let farthest = lengths[0].max(lengths[1]) + self.radius;
        let mut rate = 2.0_f64;
        if first.sin.min(second.sin) > LEAST_SINE && farthest < PI - LEAST_SINE {
            // Each normal is its tangent turned a right angle about the centre, so their sums are equally long.
            let sum = [0, 1, 2].map(|axis| first_normal[axis] * second.sin + second_normal[axis] * first.sin);
            let mean_growth = if farthest > FRAC_PI_2 { self.radius / (PI - farthest) } else { 0.0 };
            rate = rate.min(dot(sum, sum).sqrt() / (first.sin * second.sin) + mean_growth);
        }
        lengths[0] + lengths[1] - rate * self.radius
    }
}

/// An angle, as its sine and cosine.
#[derive(Debug, Clone, Copy)]
pub struct Angle {
    pub sin: f64,
    pub cos: f64,
}

impl Angle {
    /// For −180° to 180°, by Taylor series of the half angle, whose first dropped term is under 1e-16.
    pub fn from_degrees(degrees: f64) -> Self {
        let half = degrees * (PI / 360.0);
        let series = |first: u32| {
            (0..10)
                .rev()
                .map(|k| f64::from(first + 2 * k))
                .fold(1.0, |sum, n| 1.0 - sum * (half * half / (n * (n + 1.0))))
        };
        let (sin, cos) = (half * series(2), series(1));
        Self { sin: 2.0 * sin * cos, cos: cos * cos - sin * sin }
    }

    /// The angle whose tangent is this many times as large.
    pub fn scaled(self, tangent_scale: f64) -> Self {
        let sin = self.sin * tangent_scale;
        let length = (sin * sin + self.cos * self.cos).sqrt();
        Self { sin: sin / length, cos: self.cos / length }
    }

    /// For 0 to π. The angle is turned back by the multiple of 22.5° that is nearest to it, which leaves a tangent
    /// under 0.2, where the arctangent's series has dropped below 1e-13 after eight terms.
    pub fn radians(self) -> f64 {
        const TAN_STEP: [f64; 3] = [0.0, std::f64::consts::SQRT_2 - 1.0, 1.0];
        const ODD_RECIPROCALS: [f64; 8] =
            [1.0, 1.0 / 3.0, 1.0 / 5.0, 1.0 / 7.0, 1.0 / 9.0, 1.0 / 11.0, 1.0 / 13.0, 1.0 / 15.0];
        let steep = self.sin > self.cos.abs();
        let (rise, run) = if steep { (self.cos.abs(), self.sin) } else { (self.sin, self.cos.abs()) };
        let step = usize::from(rise > 0.198_912 * run) + usize::from(rise > 0.668_179 * run);
        let tan = (rise - TAN_STEP[step] * run) / (run + TAN_STEP[step] * rise);
        let rest = tan * ODD_RECIPROCALS.iter().rev().fold(0.0, |sum, term| term - sum * (tan * tan));
        let octant = step as f64 * (PI / 8.0) + rest;
        let quadrant = if steep { FRAC_PI_2 - octant } else { octant };
        if self.cos < 0.0 { PI - quadrant } else { quadrant }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn no_point_of_a_cap_gives_a_shorter_way_than_its_bound() {
        let mut random = StdRng::seed_from_u64(1);
        let at = |from_pole: f64, lon: f64| {
            Direction([from_pole.sin() * lon.cos(), from_pole.sin() * lon.sin(), from_pole.cos()])
        };
        for _ in 0..20_000 {
            let cap = Cap { centre: at(0.0, 0.0), radius: 3.0 * random.random::<f64>().powi(5) };
            // The cosine crowds the ends toward the cap's centre and its antipode.
            let [from, to] = [(); 2]
                .map(|()| at(FRAC_PI_2 * (1.0 + random.random_range(0.0..PI).cos()), random.random_range(-PI..PI)));
            let bound = cap.least_way_through(from, to) - ROUNDING;
            for step in 0..200 {
                let via = at(cap.radius * f64::from(1 + step % 2) / 2.0, f64::from(step) * PI / 100.0);
                assert!(bound <= from.angle(via) + via.angle(to), "{cap:?} {from:?} {to:?}");
            }
        }
    }

    #[test]
    fn series_agree_with_the_system_library() {
        for step in -180_000..=180_000 {
            let degrees = f64::from(step) / 1000.0;
            let (ours, radians) = (Angle::from_degrees(degrees), degrees.to_radians());
            assert!((ours.sin - radians.sin()).abs() < 1e-14 && (ours.cos - radians.cos()).abs() < 1e-14, "{degrees}");
            assert!((Angle { sin: ours.sin.abs(), ..ours }.radians() - radians.abs()).abs() < 1e-12, "{degrees}");
        }
    }
}
