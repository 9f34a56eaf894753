//! The models of the Earth: maps from WGS84 onto a sphere that never lengthen a path.
//!
//! So an angle on the sphere, times its radius, is a lower bound on any real way between two points. A border set's
//! format names its globe, so that a better model changes no old verdict.

use crate::sphere::{Angle, Direction, ROUNDING};
use crate::{AtLeast, Point};

/// Keeps longitudes, and scales the tangent of each latitude.
#[derive(Clone, Copy)]
pub struct Globe {
    pub radius_m: f64,
    pub tangent_scale: f64,
}

/// With a scale of (b/a)², each point is projected from the Earth's centre. The sphere lies below the deepest sea
/// floor, and projecting onto a sphere from outside never lengthens a path. Geodesics lose up to 0.52%.
pub const GEOCENTRIC: Globe = Globe { radius_m: 6_345_000.0, tangent_scale: 0.993_305_620_009_858_7 };

/// With a scale of (b/a)^1.5, meridians keep nearly their true length. Geodesics lose up to 0.35%.
///
/// Let `q = (b/a)²`, and at latitude φ let `w² = cos²φ + q sin²φ` and `D = cos²φ + q^1.5 sin²φ`. A power of 1.5 is
/// convex, so `D ≥ w³`. On a unit sphere a step north is `q^0.75 dφ / D`, and on WGS84 it is `a q dφ / w³`. A step east
/// is `cos φ dλ / √D` against `a cos φ dλ / w`, and `w ≥ √q`. So no step grows on a sphere of radius `a q^0.25`, which
/// is 6,367,435 m. At 11 km deep a step is shorter by at most 11 parts in 6,335, WGS84's least radius of curvature in
/// kilometres. That leaves 6,356,379 m.
pub const MERIDIONAL: Globe = Globe { radius_m: 6_356_000.0, tangent_scale: 0.994_975_001_863_733 };

impl Globe {
    pub fn direction(self, point: Point) -> Direction {
        Direction::new(Angle::from_degrees(point.lat()).scaled(self.tangent_scale), Angle::from_degrees(point.lon()))
    }

    /// Gives up any floating-point error, then rounds down. A negative angle becomes zero.
    pub fn length(self, radians: f64) -> AtLeast {
        AtLeast::rounded_down((radians - ROUNDING) * self.radius_m)
    }

    pub fn distance(self, from: Point, to: Point) -> AtLeast {
        self.length(self.direction(from).angle(self.direction(to)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_step_above_the_deepest_sea_floor_is_longer_on_a_globe() {
        const DEEPEST_M: f64 = 11_000.0;
        let (a, q) = (6_378_137.0, (1.0 - 1.0 / 298.257_223_563_f64).powi(2));
        for globe in [GEOCENTRIC, MERIDIONAL] {
            for step in 0..=90_000 {
                let (sin, cos) = (f64::from(step) / 1000.0).to_radians().sin_cos();
                let (w, d) = ((cos * cos + q * sin * sin).sqrt(), cos * cos + (globe.tangent_scale * sin).powi(2));
                assert!(globe.radius_m * globe.tangent_scale / d < a * q / w.powi(3) - DEEPEST_M, "north at {step}");
                assert!(globe.radius_m / d.sqrt() < a / w - DEEPEST_M, "east at {step}");
            }
        }
    }
}
