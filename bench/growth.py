#!/usr/bin/env python3
"""Simulates `fenwater` at several scales, and prints what each role's busiest node handles and holds.

Each network has its full size, but only a sample of its clients, so what clients cause is multiplied up. The last
columns carry the growth between the two largest scales on to `--at`, and set it against any limit.
"""

import argparse
import json
import math
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from split import write_world

Figures = dict[tuple[str, str], float]

# Counts that clients cause. The sample's are spread evenly over a role that is divided by clients' keys.
ANSWERS = ["plans", "lists of scouts", "refusals"]
DIVIDED = {
    "endpoint": ["cells a second"],
    "planner": [f"{what} a second" for what in ["requests", *ANSWERS, *(f"µs on {kind}" for kind in ANSWERS)]],
    "log": ["receipts a second"],
}
UNDIVIDED = {"cells a second"}
# Clients cause only a part of these, or only up to a limit, so neither the count nor its multiple would be right.
MIXED = {"small packets a second", "reports of circuits a second", "µs on reports of circuits a second"}
LIMITS = {
    ("endpoint", "bytes of roster"): (128 << 20, "a reply of the directory"),
    ("log", "bytes of roster"): (128 << 20, "a reply of the directory"),
    ("landmark", "cells a second"): (150_000, "its capacity"),
}


def simulate(options: argparse.Namespace, scale: float) -> Figures:
    with tempfile.TemporaryDirectory() as scratch:
        world, run = Path(scratch, "world"), Path(scratch, "run")
        write_world(options.alibi, world, scale, options.seed, options.warmup_s, options.duration_s)
        head, *clients = (world / "clients.csv").read_text(encoding="utf-8").splitlines(keepends=True)
        (world / "clients.csv").write_text(head + "".join(clients[: options.clients]), encoding="utf-8")
        command = [options.alibi, "lab", "sim", world, "--out", run, "--keep-clients=0"]
        command.append(f"--transit-us={options.transit_us}")
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        census = json.loads((run / "report.json").read_text(encoding="utf-8"))["census"]
    times = max(1.0, len(clients) / options.clients)
    figures = {}
    for role, tallies in census.items():
        for what, tally in tallies.items():
            if what in MIXED and role != "directory":
                continue
            figures[role, what] = tally["most"]
            if what in DIVIDED.get(role, []):
                figures[role, what] = tally["sum"] * times / tally["nodes"]
            elif what in UNDIVIDED:
                figures[role, what] *= times
    # One client's or volunteer's traffic is its own, and a sample cannot show the busiest.
    return {name: figure for name, figure in figures.items() if name[0] not in ("client", "relay")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scales", type=float, nargs="+", default=[1, 3, 10, 20])
    parser.add_argument("--at", type=int, default=100)
    parser.add_argument("--clients", type=int, default=6_000, help="how many of each world's clients run")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--warmup-s", type=int, default=30)
    parser.add_argument("--duration-s", type=int, default=20)
    parser.add_argument("--transit-us", type=int, default=0, help="as for `lab sim`")
    parser.add_argument("--alibi", default="target/release/alibi")
    options = parser.parse_args()
    scales = sorted(options.scales)
    with ThreadPoolExecutor() as pool:
        runs = list(pool.map(lambda scale: simulate(options, scale), scales))
    print("| Role | For one node |", *(f"{scale:g} |" for scale in scales), f"Power | {options.at} | Limit |")
    print("|---" * (len(scales) + 5) + "|")
    for name in sorted(set.intersection(*map(set, runs))):
        figures = [run[name] for run in runs]
        power = math.log(max(figures[-1], 1) / max(figures[-2], 1)) / math.log(scales[-1] / scales[-2])
        far, limit = figures[-1] * (options.at / scales[-1]) ** power, ""
        if name in LIMITS and power > 0:
            most, why = LIMITS[name]
            limit = f"{most:,} ({why}), at scale {scales[-1] * (most / figures[-1]) ** (1 / power):.0f}"
        print(f"| {name[0]} | {name[1]} |", *(f"{it:,.0f} |" for it in figures), f"{power:.2f} | {far:,.0f} | {limit} |")


if __name__ == "__main__":
    main()
