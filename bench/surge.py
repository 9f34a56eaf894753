#!/usr/bin/env python3
"""Runs a surge world with its whole story, and only as much of the rest as one machine has room for."""

import argparse
import csv
import json
import math
import statistics
import subprocess
from collections.abc import Callable
from pathlib import Path

Row = dict[str, str]


def read(table: Path) -> list[Row]:
    with table.open(newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file))


def write(table: Path, rows: list[Row]) -> None:
    with table.open("w", newline="", encoding="utf-8") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)


def thin(table: Path, is_story: Callable[[Row], bool], others: int) -> set[str]:
    """Keeps the story's rows and about this many others, and returns the names of the rest."""
    rows = read(table)
    rest = [row["name"] for row in rows if not is_story(row)]
    gone = set(rest) - set(rest[:: max(1, len(rest) // others)])
    write(table, [row for row in rows if row["name"] not in gone])
    return gone


def is_in_southern_africa(relay: Row) -> bool:
    return float(relay["lat"]) < -20 and 10 < float(relay["lon"]) < 40


def summary(report: Path) -> str:
    story = json.loads(report.read_text(encoding="utf-8"))["story"]
    worst, best = story["worst_10s_per_s"], story["best_10s_per_s"]
    during = story["proved_saved_by_second"][math.ceil(story["at_s"]) :]
    return (
        f"story: {story['share']:.1%} proved, {statistics.fmean(during):.0f} a second; "
        f"worst 10 s {story['worst_10s_of_carry']:.1%} of what could be carried; "
        f"{worst:.0f} to {best:.0f} a second ({worst / max(1, best):.1%} of the peak); "
        f"others: {story['others_share_before']:.1%} before, {story['others_share_during']:.1%} during"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `alibi lab world`.")
    parser.add_argument("world", choices=["surge", "surge-3x"])
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--alibi", default="target/release/alibi")
    parser.add_argument("--other-clients", type=int, default=600)
    parser.add_argument("--other-relays", type=int, default=300)
    parser.add_argument("--factor", type=float, help="the story's rise in rate, in place of 4")
    args, options = parser.parse_known_args()
    world, run = args.out / "world", args.out / "run"
    subprocess.run([args.alibi, "lab", "world", args.world, "--out", world, *options], check=True)
    gone = thin(world / "clients.csv", lambda client: client["story"] == "true", args.other_clients)
    gone |= thin(world / "relays.csv", is_in_southern_africa, args.other_relays)
    events = [event for event in read(world / "events.csv") if event["target"] not in gone]
    if args.factor is not None:
        events = [event | {"args": f"factor={args.factor}"} if event["action"] == "rate" else event for event in events]
    write(world / "events.csv", events)
    subprocess.run([args.alibi, "lab", "run", world, "--out", run, "--keep-clients", "0"], check=True)
    print(summary(run / "report.json"))


if __name__ == "__main__":
    main()
