# mypy: disable-error-code="import-untyped, import-not-found"
"""Writes the land that the regions are checked against: OpenStreetMap's borders and coasts, and Natural Earth's outlines."""

import json
import sys
from pathlib import Path

import pycountry
import shapely

from outlines import Land, features

# One point stands for each square of this many degrees, which is less than a cell of the regions.
SQUARE = 0.02


def write_coasts(coastlines: Path, out: Path) -> None:
    rows = {}
    for feature in features(coastlines):
        country = pycountry.countries.get(alpha_3=feature["properties"]["A3"])
        code = country.alpha_2 if country else {"XKX": "XK"}[feature["properties"]["A3"]]
        for lon, lat in shapely.get_coordinates(shapely.geometry.shape(feature["geometry"])).tolist():
            rows[code, lat // SQUARE, lon // SQUARE] = f"{code},{lat:f},{lon:f}\n"
    out.write_text("iso_a2,lat,lon\n" + "".join(rows.values()))


def write_outlines(out: Path) -> None:
    land, countries = Land(), []
    land.add_natural_earth()
    for code, shapes in land.parts.items():
        polygons = [part for part in shapely.get_parts(shapely.get_parts(shapes)) if part.geom_type == "Polygon"]
        properties = {"iso_a2": code, "sovereign_a2": land.sovereigns.get(code, code)}
        countries.append({"properties": properties, "geometry": shapely.MultiPolygon(polygons).__geo_interface__})
    out.write_text(json.dumps({"features": countries}))


if __name__ == "__main__":
    source, folder = map(Path, sys.argv[1:])
    write_coasts(source, folder / "land.csv")
    write_outlines(folder / "outlines.json")
