#!/usr/bin/env python3
"""Runs built-in worlds over and over, each time with a new seed, and adds up what the judge found.

    tools/soak.py run OUT_DIR --minutes 60 --scale 0.015 --load 20 hostile graze awkward seeded
    tools/soak.py total OUT_DIR...

A run that kept its promises leaves only its report. Any other leaves its world, its output and its nodes' logs.
Both commands exit 1 if any run broke a promise or ended without a report.
"""

import argparse
import collections
import itertools
import json
import shutil
import subprocess
import sys
import time
from pathlib import Path

FIELDS = ("sent_in_whole_run", "detoured", "proved_saved", "false_proofs", "lost_receipts")


def run_once(options: argparse.Namespace, name: str, seed: int) -> None:
    folder = options.out / f"{name}-{seed}"
    world, run = folder / "world", folder / "run"
    sizes = [f"--scale={options.scale}", f"--load={options.load}", f"--duration-s={options.duration_s}"]
    subprocess.run([options.alibi, "lab", "world", name, "--out", world, f"--seed={seed}", *sizes], check=True)
    with open(folder / "output.txt", "w") as output:
        command = [options.alibi, "lab", "run", world, "--out", run, "--keep-clients=0"]
        status = subprocess.run(command, stdout=output, stderr=output, check=False).returncode
    if (run / "report.json").exists():
        shutil.copy(run / "report.json", folder)
    if status == 0:
        shutil.rmtree(world)
        shutil.rmtree(run)
    else:
        (folder / "failed").touch()


def total(folders: list[Path]) -> int:
    sums: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    troubles = []
    for run in sorted(output.parent for folder in folders for output in folder.glob("**/output.txt")):
        if not (run / "report.json").exists():
            troubles.append(f"{run}: no report")
            continue
        report = json.loads((run / "report.json").read_text())
        troubles += [f"{run}: {broken}" for broken in report["broken_promises"]]
        if (run / "failed").exists():
            troubles.append(f"{run}: the run failed; see its output.txt")
        for row in (run.name.rpartition("-")[0], "total"):
            sums[row].update({field: report[field] for field in FIELDS}, runs=1)
    print(f"{'world':<12}", *(f"{field:>18}" for field in ("runs", *FIELDS)))
    for row, counts in sorted(sums.items()):
        print(f"{row:<12}", *(f"{counts[field]:>18,}" for field in ("runs", *FIELDS)))
    print(*troubles, sep="\n")
    return 1 if troubles or not sums else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("total").add_argument("folders", nargs="+", type=Path)
    run = commands.add_parser("run")
    run.add_argument("out", type=Path)
    run.add_argument("worlds", nargs="+")
    run.add_argument("--alibi", default="target/release/alibi")
    run.add_argument("--minutes", type=float, default=60, help="start no run after this long")
    run.add_argument("--scale", type=float, default=0.1)
    run.add_argument("--load", type=float, default=1)
    run.add_argument("--duration-s", type=float, default=120)
    run.add_argument("--first-seed", type=int, default=1)
    options = parser.parse_args()
    if options.command == "total":
        return total(options.folders)
    end = time.monotonic() + 60 * options.minutes
    for seed, name in enumerate(itertools.cycle(options.worlds), options.first_seed):
        if time.monotonic() > end:
            break
        run_once(options, name, seed)
    return total([options.out])


if __name__ == "__main__":
    sys.exit(main())
