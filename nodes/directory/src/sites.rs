//! Anchors that stand close together may be cut off together.

use alibi_proof::Point;

const SITE_M: f64 = 50_000.0;

pub fn same_site(one: Point, other: Point) -> bool {
    one.approx_distance_m(other) < SITE_M
}
