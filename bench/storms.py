#!/usr/bin/env python3
"""Says how soon a run of `storms` was back to its rate after each storm, as a line of JSON.

Give it the folder that `bench/world.py storms --out FOLDER` wrote. A round trip counts in the second of its offer.
"""

import argparse
import csv
import itertools
import json
import math
import operator
import statistics
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BACK = 0.95
# One second's share is off by a point or so by chance, and the host's other tenants can spoil one.
WINDOW_S = 3


@dataclass
class Storm:
    name: str
    from_s: float
    until_s: float


def storms(events: Path) -> list[Storm]:
    found: list[Storm] = []
    with events.open(newline="", encoding="utf-8") as file:
        for event in csv.DictReader(file):
            at_s, action = float(event["at_s"]), event["action"]
            value = event["args"].partition("=")[2]
            if action == "freeze":
                found.append(Storm("freeze", at_s, at_s + float(value)))
            elif action == "rate" and float(value) > 1:
                found.append(Storm("burst", at_s, math.inf))
            elif action == "kill" and event["target"].startswith("directory"):
                found.append(Storm("directory", at_s, math.inf))
            elif action == "rate" or action == "start" and event["target"].startswith("directory"):
                found[-1].until_s = at_s
    return found


def figures(report: dict[str, Any], found: list[Storm]) -> dict[str, object]:
    offered, proved = report["offered_by_second"], report["proved_saved_by_second"]

    def share(start: int, end: int) -> float:
        return float(sum(proved[start:end]) / max(1, sum(offered[start:end])))

    calm_s = int(found[0].from_s) - 1
    usual = share(0, calm_s)
    result: dict[str, object] = {"usual_per_s": round(statistics.fmean(proved[:calm_s])), "usual_share": round(usual, 3)}
    for storm, next_s in zip(found, [int(later.from_s) - 1 for later in found[1:]] + [len(proved)], strict=True):
        # It is back once no later window, up to the next storm, is short.
        end = math.ceil(storm.until_s)
        starts = range(end, next_s - WINDOW_S + 1)
        short = [start for start in starts if share(start, start + WINDOW_S) < BACK * usual]
        back = max(short, default=end - 1) + 1
        result[f"{storm.name}_back_s"] = back - end if back in starts else None
        result[f"{storm.name}_share_after_5_s"] = round(share(end + 5, end + 5 + WINDOW_S) / (usual or math.inf), 3)
        if storm.name == "burst":
            during = proved[math.ceil(storm.from_s) : int(storm.until_s)]
            result["burst_per_s"] = round(statistics.fmean(during))
            result["burst_lowest_of_peak"] = round(min(during) / max(1, *during), 3)
            peaks = (max(1, peak) for peak in itertools.accumulate(during, max))
            result["burst_lowest_of_peak_so_far"] = round(min(map(operator.truediv, during, peaks)), 3)
    return result


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    folder = parser.parse_args().folder
    report = json.loads((folder / "run" / "report.json").read_text(encoding="utf-8"))
    print(json.dumps(figures(report, storms(folder / "world" / "events.csv")), separators=(",", ":")))
    return 0


if __name__ == "__main__":
    sys.exit(main())
