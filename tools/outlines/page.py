#!/usr/bin/env python3
"""Thins the outlines that build.py wrote into the background of the audit page's map. No proof uses it.

The result is a list of rings, each [lon, lat, lon, lat, ...] in twentieths of a degree. Every pair after the first
is a difference.
"""

import io
import json
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCE_UNITS_PER_UNIT = 50
LEAST_STEP = 2


def number(source: io.BytesIO) -> int:
    (byte,) = source.read(1)
    return byte & 0x7F | number(source) << 7 if byte & 0x80 else byte


def signed(source: io.BytesIO) -> int:
    value = number(source)
    return value >> 1 ^ -(value & 1)


def rings(source: io.BytesIO) -> Iterator[tuple[int, ...]]:
    number(source)
    while source.read(2):
        length, lat, lon = number(source), 0, 0
        end = source.tell() + length
        while source.tell() < end:
            steps: list[int] = []
            last = (0, 0)
            for _ in range(number(source)):
                lat, lon = lat + signed(source), lon + signed(source)
                point = (round(lon / SOURCE_UNITS_PER_UNIT), round(lat / SOURCE_UNITS_PER_UNIT))
                step = (point[0] - last[0], point[1] - last[1])
                if not steps or max(map(abs, step)) >= LEAST_STEP:
                    steps += step
                    last = point
            if len(steps) >= 6:
                yield tuple(steps)


if __name__ == "__main__":
    # A territory's rings are also its sovereign's.
    distinct = sorted(set(rings(io.BytesIO((ROOT / "testing/atlas/data/outlines.bin").read_bytes()))))
    (ROOT / "apps/audit/page/outlines.json").write_text(json.dumps(distinct, separators=(",", ":")) + "\n")
