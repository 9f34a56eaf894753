//! Anchors that stand close together have one voice, since they may be moved, cut off or surveyed wrongly together.

use alibi_proof::Point;

const SITE_M: f64 = 50_000.0;

pub fn same_site(one: Point, other: Point) -> bool {
    one.approx_distance_m(other) < SITE_M
}

/// The site of each of these places. Sites are numbered from 0.
pub fn sites_of(places: impl IntoIterator<Item = Point>) -> Vec<usize> {
    let mut sites: Vec<Point> = Vec::new();
    let site_of = |place| {
        sites.iter().position(|&site| same_site(site, place)).unwrap_or_else(|| {
            sites.push(place);
            sites.len() - 1
        })
    };
    places.into_iter().map(site_of).collect()
}
