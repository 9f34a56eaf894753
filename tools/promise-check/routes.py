#!/usr/bin/env python3
"""Checks P1 and P2 on a lab run: true routes against country outlines, and each inequality on WGS84.

Distances to a country go by its outline's vertices, and so err long: a sound receipt never fails.
"""

import argparse
import functools
import gzip
import itertools
import json
import sys
from pathlib import Path
from typing import Any

import pyproj  # type: ignore[import-untyped,import-not-found,unused-ignore]
import shapely  # type: ignore[import-untyped,import-not-found,unused-ignore]

from findings import Findings, Json, read_lines

Place = tuple[float, float]
"""Longitude, then latitude."""
EARTH = pyproj.Geod(ellps="WGS84")
STEP_M, MOST_VERTICES = 10_000, 1_500
HER_TRAVEL_M = 10_000
OUTLINES: dict[str, Any] = {}


def load_outlines(path: Path) -> None:
    for feature in json.loads(gzip.decompress(path.read_bytes()))["features"]:
        code, outline = feature["properties"]["iso_a2"], shapely.from_geojson(json.dumps(feature["geometry"]))
        if code:
            OUTLINES[code] = shapely.union(OUTLINES[code], outline) if code in OUTLINES else outline
            shapely.prepare(OUTLINES[code])


def metres(a: Place, b: Place) -> float:
    return float(EARTH.inv(*a, *b)[2])


@functools.cache
def crossed(a: Place, b: Place) -> frozenset[str]:
    points = [a, *EARTH.npts(*a, *b, int(metres(a, b) / STEP_M) + 1), b]
    breaks = [at for at in range(1, len(points)) if abs(points[at][0] - points[at - 1][0]) > 90]
    pieces = [points[start:end] for start, end in itertools.pairwise([0, *breaks, len(points)])]
    line = shapely.MultiLineString([[*piece, piece[-1]] for piece in pieces])
    return frozenset(itertools.compress(OUTLINES, shapely.intersects(list(OUTLINES.values()), line)))


@functools.cache
def vertices(code: str) -> Any:
    every = shapely.get_coordinates(OUTLINES[code])
    return every[:: len(every) // MOST_VERTICES + 1].T


@functools.lru_cache(maxsize=20_000)
def to_vertices(place: Place, code: str) -> Any:
    lons, lats = vertices(code)
    return EARTH.inv(lons * 0 + place[0], lats * 0 + place[1], lons, lats)[2]


@functools.cache
def excess(a: Place, b: Place, code: str) -> float:
    """How much longer the way from a to b gets by touching the country."""
    return 0 if code in crossed(a, b) else float((to_vertices(a, code) + to_vertices(b, code)).min()) - metres(a, b)


def centre(disc: Json) -> Place:
    return disc["lon"], disc["lat"]


def least_detour_m(near: Json | None, far: Json, code: str) -> float:
    """The shortest pair that touches the country, in a stage from an anchor or else from the reporter."""
    if near is None:
        return float(excess(centre(far), centre(far), code) - 2 * far["radius_m"] - HER_TRAVEL_M)
    span = centre(near), centre(far)
    return float(2 * metres(*span) + excess(*span, code) - 2 * (near["radius_m"] + far["radius_m"]))


def inequality_holds(receipt: Json) -> bool:
    metres_per_us = receipt["speed_m_per_s"] * (1 + receipt["margin_ppm"] / 1e6) / 1e6
    anchors = [*(hop["landmark"] for hop in receipt["circuit"] if hop["landmark"]), receipt["endpoint"]]
    stages, times = list(zip([None, *anchors], anchors, strict=False)), receipt["stage_rtt_us"]
    if len(stages) != len(times):
        return False

    def excludes(stage: int, code: str) -> bool:
        return bool(times[stage] * metres_per_us < least_detour_m(*stages[stage], code))

    never, never_twice = OUTLINES.keys() & receipt["regions"]["never"], receipt["regions"]["never_twice"]
    once = all(excludes(stage, code) for stage in range(len(stages)) for code in never)
    return once and (not never_twice or all(excludes(0, code) or excludes(-1, code) for code in OUTLINES))


def countries_of(leg: list[list[list[float]]]) -> set[str]:
    spans = (span for route in leg for span in itertools.pairwise((lon, lat) for lat, lon in route))
    return {code for span in spans for code in crossed(*span)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("outlines", type=Path, help="gzipped GeoJSON, with country codes in the property iso_a2")
    parser.add_argument("run", type=Path)
    options, findings, proved = parser.parse_args(), Findings(), set()
    load_outlines(options.outlines)
    for receipt in read_lines(options.run / "receipts.jsonl"):
        if receipt["verdict"] == "proved":
            proved.add(receipt["id"])
            findings.require(inequality_holds(receipt), "P2: the inequality holds", receipt["id"])
    for trip in read_lines(options.run / "history.jsonl"):
        if trip["outcome"] != "refused":
            legs = [countries_of(leg) for leg in trip["legs"]]
            twice = trip["never_twice"] and legs[0] & legs[-1]
            detoured = bool(twice or any(leg.intersection(trip["never"]) for leg in legs))
            findings.counts["round trips that broke their policy"] += detoured
            if trip["id"] in proved:
                findings.counts["Proved round trips"] += 1
                findings.require(all(trip["legs"]), "a Proved round trip has only known legs", trip["id"])
                findings.require(not detoured, "P1: a Proved round trip kept to its policy", trip["id"])
    findings.require(proved, "something was Proved", "")
    return findings.conclude()


if __name__ == "__main__":
    sys.exit(main())
