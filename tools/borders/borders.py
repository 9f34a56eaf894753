# mypy: disable-error-code="import-untyped, import-not-found"
"""Writes a border set: borders.py COUNTRY_CODER_JSON OUT. docs/borders.md describes the format."""

import struct
import sys
from pathlib import Path

import shapely

from outlines import Shape, outlines

FORMAT_VERSION = 2
DEPTH = 13
EMPTY, FULL, MIXED = 0, 1, 2
QUARTERS = ((0, 0), (0, 1), (1, 0), (1, 1))

Tree = int | list["Tree"]


def cover(shape: Shape, level: int, row: int, column: int) -> Tree:
    """The quadtree of one cell. A smallest cell is full if it holds any of the shape, so the tree covers the shape."""
    side = 360 / 2**level
    south, west = row * side - 90, column * side - 180
    cell = shapely.box(west, south, west + side, south + side)
    if south >= 90 or not shape.intersects(cell):
        return EMPTY
    if level == DEPTH or shape.contains(cell):
        return FULL
    quarters = [cover(shape, level + 1, 2 * row + north, 2 * column + east) for north, east in QUARTERS]
    return FULL if quarters == [FULL] * 4 else quarters


def encode(shapes: dict[str, Shape]) -> bytes:
    """The header, the codes, then one byte for each mixed cell of all the trees, breadth first."""
    mixed: list[list[Tree]] = []
    for code, shape in shapes.items():
        shapely.prepare(shape)
        root = cover(shape, 0, 0, 0)
        if isinstance(root, int):
            raise TypeError(f"{code} has no outline")
        mixed.append(root)
    cells = bytearray()
    for quarters in mixed:
        cells.append(sum((each if isinstance(each, int) else MIXED) << 2 * i for i, each in enumerate(quarters)))
        mixed.extend(each for each in quarters if not isinstance(each, int))
    return struct.pack("<BH", FORMAT_VERSION, len(shapes)) + "".join(shapes).encode() + cells


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    Path(sys.argv[2]).write_bytes(encode(outlines(Path(sys.argv[1]))))
