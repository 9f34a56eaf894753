#!/usr/bin/env python3
"""Thins the outlines that build.py wrote into the pages' maps. No proof uses them.

The audit's page gets a list of rings, each [lon, lat, lon, lat, ...] in twentieths of a degree. Every pair after the
first is a difference. The reporter's page gets an SVG path for each country, on a sheet of 3600 by 1800.
"""

import io
import json
import math
from collections.abc import Callable, Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]

# Longitude and latitude, in thousandths of a degree.
Ring = list[tuple[int, int]]


def number(source: io.BytesIO) -> int:
    (byte,) = source.read(1)
    return byte & 0x7F | number(source) << 7 if byte & 0x80 else byte


def signed(source: io.BytesIO) -> int:
    value = number(source)
    return value >> 1 ^ -(value & 1)


def countries(source: io.BytesIO) -> Iterator[tuple[str, list[Ring]]]:
    number(source)
    while code := source.read(2):
        length, lat, lon = number(source), 0, 0
        end = source.tell() + length
        rings: list[Ring] = []
        while source.tell() < end:
            rings.append([])
            for _ in range(number(source)):
                lat, lon = lat + signed(source), lon + signed(source)
                rings[-1].append((lon, lat))
        yield code.decode(), rings


def thinned(
    rings: list[Ring], project: Callable[[int, int], tuple[int, int]], least_step: int
) -> Iterator[tuple[int, ...]]:
    for ring in rings:
        steps: list[int] = []
        last = (0, 0)
        for lon, lat in ring:
            point = project(lon, lat)
            step = (point[0] - last[0], point[1] - last[1])
            if not steps or max(map(abs, step)) >= least_step:
                steps += step
                last = point
        if len(steps) >= 6:
            yield tuple(steps)


def twentieths(lon: int, lat: int) -> tuple[int, int]:
    return round(lon / 50), round(lat / 50)


def sheet(lon: int, lat: int) -> tuple[int, int]:
    """A stereographic cylinder, which ends short of Antarctica."""
    return round(1800 + lon / 100), round(1115 - 1200 * math.tan(math.radians(lat / 2000)))


def path(rings: list[Ring]) -> str:
    drawn = (f"M{x} {y}l{' '.join(map(str, steps))}z" for x, y, *steps in thinned(rings, sheet, 3))
    return "".join(drawn).replace(" -", "-")


def write(name: str, value: object) -> None:
    (ROOT / name).write_text(json.dumps(value, separators=(",", ":")) + "\n")


if __name__ == "__main__":
    world = dict(countries(io.BytesIO((ROOT / "testing/atlas/data/outlines.bin").read_bytes())))
    # A territory's rings are also its sovereign's.
    distinct = {ring for rings in world.values() for ring in thinned(rings, twentieths, 2)}
    write("apps/audit/page/outlines.json", sorted(distinct))
    sovereigns_first = sorted(world, key=lambda code: -sum(map(len, world[code])))
    write("apps/app/page/map.json", {code: path(world[code]) for code in sovereigns_first if code != "AQ"})
