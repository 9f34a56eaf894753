#!/usr/bin/env python3
"""Says what became of a run's offers, by the second in which each was made.

It reads `history.jsonl`, so give the run a `--keep-clients` above 0. The counts are of the clients that were kept.
"""

import argparse
import csv
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path

COLUMNS = 7


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("--story", type=Path, metavar="WORLD", help="count only the clients of this world's story")
    parser.add_argument("--step-s", type=int, default=1)
    args = parser.parse_args()
    story = None
    if args.story:
        with (args.story / "clients.csv").open(newline="", encoding="utf-8") as file:
            story = {client["name"] for client in csv.DictReader(file) if client["story"] == "true"}

    ends: dict[int, Counter[str]] = defaultdict(Counter)
    held_ms: dict[int, list[float]] = defaultdict(list)
    with (args.run / "history.jsonl").open(encoding="utf-8") as file:
        for trip in map(json.loads, file):
            if trip["offered_us"] < 0 or trip.get("retry_of") or story is not None and trip["client"] not in story:
                continue
            second = trip["offered_us"] // (args.step_s * 1_000_000) * args.step_s
            ends[second][trip["reason"] or trip["outcome"]] += 1
            if trip["sent_us"] is not None:
                held_ms[second].append((trip["sent_us"] - trip["offered_us"]) / 1000)

    total = sum(ends.values(), Counter[str]())
    names = [name for name, _ in total.most_common(COLUMNS)]
    print(f"{'second':>6}", *(f"{name[:11]:>11}" for name in [*names, "held, ms"]))
    for second, counts in sorted(ends.items()):
        held = statistics.fmean(held_ms[second] or [0])
        print(f"{second:>6}", *(f"{counts[name]:>11}" for name in names), f"{held:>11.0f}")
    print(f"{'all':>6}", *(f"{total[name]:>11}" for name in names))


if __name__ == "__main__":
    main()
