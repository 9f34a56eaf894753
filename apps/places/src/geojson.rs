//! Reads the polygons of a GeoJSON file (RFC 7946).

use std::path::Path;

use alibi_base::BadInput;
use alibi_base::files::{blame, read_text};
use alibi_proof::Point;
use serde::Deserialize;

const LARGEST_FILE: u64 = 16 << 20;

/// Longitude, then latitude, in degrees.
pub type Position = [f64; 2];
/// An outer ring, then its holes. Each is closed, and its edges are straight in longitude and latitude.
pub type Polygon = Vec<Vec<Position>>;

type RawPolygon = Vec<Vec<Vec<f64>>>;

#[derive(Deserialize)]
#[serde(tag = "type")]
enum Object {
    FeatureCollection {
        features: Vec<Object>,
    },
    Feature {
        geometry: Box<Object>,
    },
    GeometryCollection {
        geometries: Vec<Object>,
    },
    MultiPolygon {
        coordinates: Vec<RawPolygon>,
    },
    Polygon {
        coordinates: RawPolygon,
    },
    #[serde(alias = "MultiPoint", alias = "LineString", alias = "MultiLineString")]
    Point {},
}

pub fn read(path: &Path) -> Result<Vec<Polygon>, BadInput> {
    if path.metadata().is_ok_and(|file| file.len() > LARGEST_FILE) {
        return Err(blame(path, format!("is over {} MiB; simplify the outline", LARGEST_FILE >> 20)));
    }
    let object =
        serde_json::from_str(&read_text(path)?).map_err(|why| blame(path, format!("is not GeoJSON: {why}")))?;
    let mut polygons = Vec::new();
    gather(object, &mut polygons).map_err(|why| blame(path, why))?;
    if polygons.is_empty() { Err(blame(path, "has no polygon")) } else { Ok(polygons) }
}

fn gather(object: Object, into: &mut Vec<Polygon>) -> Result<(), BadInput> {
    match object {
        Object::FeatureCollection { features: objects } | Object::GeometryCollection { geometries: objects } => {
            objects.into_iter().try_for_each(|object| gather(object, into))
        }
        Object::Feature { geometry } => gather(*geometry, into),
        Object::MultiPolygon { coordinates } => {
            coordinates.into_iter().try_for_each(|coordinates| gather(Object::Polygon { coordinates }, into))
        }
        Object::Polygon { coordinates } if coordinates.is_empty() => Err(BadInput::new("has an empty polygon")),
        Object::Polygon { coordinates } => {
            into.push(coordinates.iter().map(|raw| ring(raw)).collect::<Result<_, _>>()?);
            Ok(())
        }
        Object::Point {} => Err(BadInput::new("has a point or a line, which encloses nothing; draw a polygon")),
    }
}

fn ring(raw: &[Vec<f64>]) -> Result<Vec<Position>, BadInput> {
    let position = |numbers: &Vec<f64>| match numbers[..] {
        [lon, lat, ..] => Point::from_degrees(lat, lon)
            .map(|_| [lon, lat])
            .map_err(|why| BadInput(format!("{why}; GeoJSON is [longitude, latitude] in WGS84 degrees"))),
        _ => Err(BadInput::new("has a position without both longitude and latitude")),
    };
    let ring = raw.iter().map(position).collect::<Result<Vec<_>, _>>()?;
    if ring.len() < 4 || ring.first() != ring.last() {
        return Err(BadInput::new("has a ring that does not have three corners and end where it starts"));
    }
    // Tools disagree on which way round the Earth such an edge goes, unless it goes all the way.
    let spans = ring.windows(2).map(|edge| (edge[0][0] - edge[1][0]).abs());
    if spans.into_iter().any(|span| span > 180.0 && span < 360.0) {
        return Err(BadInput::new("has an edge over 180° of longitude long; cut the polygon at the antimeridian"));
    }
    Ok(ring)
}
