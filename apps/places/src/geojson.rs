//! Reads the polygons of a GeoJSON file (RFC 7946).

use std::path::Path;

use alibi_base::BadInput;
use alibi_base::files::{blame, read_text};
use serde::Deserialize;
use serde_json::Value;

use crate::enclosure::Effort;
use crate::outline::{self, Polygon};
use crate::plane::Position;

const LARGEST_FILE: u64 = 16 << 20;

type RawPolygon = Vec<Vec<Vec<f64>>>;

/// The codes of the systems whose coordinates are WGS84's to within metres.
const PLAIN_DEGREES: [&str; 6] = ["CRS84", "CRS84h", "4326", "4979", "4258", "4269"];

#[derive(Deserialize)]
struct Object {
    /// Files from before the RFC may name their coordinate system.
    #[serde(default)]
    crs: Value,
    #[serde(default)]
    properties: Value,
    #[serde(flatten)]
    shape: Shape,
}

#[derive(Deserialize)]
#[serde(tag = "type")]
enum Shape {
    FeatureCollection {
        features: Vec<Object>,
    },
    Feature {
        geometry: Option<Box<Object>>,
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
    MultiPoint {
        coordinates: Vec<Vec<f64>>,
    },
    Point {
        coordinates: Vec<f64>,
    },
    #[serde(alias = "MultiLineString")]
    LineString {
        coordinates: Vec<Vec<Value>>,
    },
}

#[derive(Default)]
struct Drawing {
    polygons: Vec<Polygon>,
    points: Vec<Position>,
    effort: Effort,
}

pub fn read(path: &Path) -> Result<Vec<Polygon>, BadInput> {
    if path.metadata().is_ok_and(|file| file.len() > LARGEST_FILE) {
        return Err(blame(path, format!("is over {} MiB; simplify the outline", LARGEST_FILE >> 20)));
    }
    let object =
        serde_json::from_str(&read_text(path)?).map_err(|why| blame(path, format!("is not GeoJSON: {why}")))?;
    let mut drawing = Drawing::default();
    drawing.gather(object).map_err(|why| blame(path, why))?;
    // A boundary often comes with its centre or capital. A point elsewhere is a place that she meant to forbid.
    match outline::first_outside(&drawing.points, &drawing.polygons, &drawing.effort).map_err(|why| blame(path, why))? {
        Some(point) => Err(blame(
            path,
            format!("has a point at {point:?}, outside every polygon, which encloses nothing; draw a polygon"),
        )),
        None if drawing.polygons.is_empty() => Err(blame(path, "has no polygon")),
        None => Ok(drawing.polygons),
    }
}

impl Drawing {
    fn gather(&mut self, Object { crs, properties, shape }: Object) -> Result<(), BadInput> {
        check_crs(&crs)?;
        match shape {
            Shape::FeatureCollection { features: objects } | Shape::GeometryCollection { geometries: objects } => {
                objects.into_iter().try_for_each(|object| self.gather(object))?;
            }
            Shape::Feature { geometry: None } => {}
            // That is how drawing tools save a circle.
            Shape::Feature { geometry: Some(geometry) }
                if matches!(geometry.shape, Shape::Point { .. }) && !properties["radius"].is_null() =>
            {
                return Err(BadInput::new("has a point with a radius, which GeoJSON lacks; draw a polygon"));
            }
            Shape::Feature { geometry: Some(geometry) } => self.gather(*geometry)?,
            Shape::MultiPolygon { coordinates } => coordinates.iter().try_for_each(|rings| self.polygon(rings))?,
            // The RFC lets empty coordinates stand for no geometry.
            Shape::LineString { coordinates } if coordinates.iter().all(Vec::is_empty) => {}
            Shape::Point { coordinates } if coordinates.is_empty() => {}
            Shape::Polygon { coordinates } => self.polygon(&coordinates)?,
            Shape::MultiPoint { coordinates } => self.points.extend(positions(&coordinates)?),
            Shape::Point { coordinates } => self.points.extend(positions(&[coordinates])?),
            Shape::LineString { .. } => {
                return Err(BadInput::new("has a line, which encloses nothing; draw a polygon"));
            }
        }
        Ok(())
    }

    fn polygon(&mut self, rings: &RawPolygon) -> Result<(), BadInput> {
        if !rings.iter().all(Vec::is_empty) {
            let rings = rings.iter().map(|ring| positions(ring)).collect::<Result<_, _>>()?;
            self.polygons.push(outline::polygon(rings, &self.effort)?);
        }
        Ok(())
    }
}

fn check_crs(crs: &Value) -> Result<(), BadInput> {
    let named = [&crs["properties"]["name"], &crs["properties"]["code"], crs].into_iter().find(|it| !it.is_null());
    let Some(name) = named.map(Value::to_string) else { return Ok(()) };
    if name.trim_matches('"').rsplit([':', '/']).next().is_some_and(|code| PLAIN_DEGREES.contains(&code)) {
        return Ok(());
    }
    Err(BadInput(format!("has the coordinate system {name}; export it again as WGS84 (EPSG:4326)")))
}

fn positions(raw: &[Vec<f64>]) -> Result<Vec<Position>, BadInput> {
    let position = |numbers: &Vec<f64>| match numbers[..] {
        [lon, lat, ..] => outline::position(lon, lat),
        _ => Err(BadInput::new("has a position without both longitude and latitude")),
    };
    raw.iter().map(position).collect()
}
