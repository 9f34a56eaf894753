#!/usr/bin/env python3
"""Runs one host's part of `fenwater` on many machines. Give each the same command, but for --host."""

import argparse
import csv
import math
import re
import subprocess
import sys
import time
from pathlib import Path

REPLICA_HOSTS_A_SCALE = 3
PLANNERS_A_SCALE = 3
FRANKFURT, SITE_KM, KM_A_DEGREE = (50.11, 8.68), 30, 111.2
DATA_CENTRES = 3
# The columns of /proc/stat's first line.
IDLE, WAITING, STOLEN = 3, 4, 7


def write_world(alibi: str, world: Path, scale: float, seed: int, warmup_s: int, duration_s: int) -> None:
    """Gives `fenwater` planners and instances in step with its load."""
    drawn = [f"--scale={scale}", f"--seed={seed}", f"--duration-s={duration_s}"]
    subprocess.run([alibi, "lab", "world", "fenwater", "--out", world, *drawn], check=True, stdout=sys.stderr)
    settings = world / "world.toml"
    text = settings.read_text(encoding="utf-8")
    for key, value in [("warmup_s", warmup_s), ("planners", PLANNERS_A_SCALE * scale), ("endpoint_instances", scale)]:
        text = re.sub(rf"(?m)^{key} = .*$", f"{key} = {math.ceil(value)}", text)
    settings.write_text(text, encoding="utf-8")


def is_in_frankfurt(relay: dict[str, str]) -> bool:
    north, east = float(relay["lat"]) - FRANKFURT[0], float(relay["lon"]) - FRANKFURT[1]
    return math.hypot(north, east * math.cos(math.radians(FRANKFURT[0]))) * KM_A_DEGREE < SITE_KM


def add_trouble(world: Path, scale: float, duration_s: int) -> None:
    """Adds the events of `peak-burst` for the third ninth of the time, and those of `peak-site` for the last third."""
    with (world / "relays.csv").open(encoding="utf-8") as file:
        lost = [it["name"] for it in csv.DictReader(file) if it["starts"] == "up" and is_in_frankfurt(it)]
    lost += ["lm-frankfurt", "log:0", "directory:0"]
    lost += [f"planner:{number}" for number in range(0, math.ceil(PLANNERS_A_SCALE * scale), DATA_CENTRES)]
    with (world / "events.csv").open("a", encoding="utf-8") as file:
        file.write(f"{duration_s * 2 / 9},rate,*,factor=4\n{duration_s / 3},rate,*,factor=1\n")
        file.writelines(f"{duration_s * 2 / 3},kill,{name},\n" for name in lost)


def wait_until(run: subprocess.Popen[bytes], wall_s: float) -> bool:
    """Returns whether the run is still going by then."""
    try:
        run.wait(wall_s - time.time())
    except subprocess.TimeoutExpired:
        return True
    return False


def ticks() -> list[int]:
    return [int(count) for count in Path("/proc/stat").read_text(encoding="ascii").split()[1 : STOLEN + 2]]


def describe(before: list[int], after: list[int]) -> str:
    spent = [later - earlier for earlier, later in zip(before, after, strict=True)]
    total = sum(spent)
    return f"host: {(spent[IDLE] + spent[WAITING]) / total:.1%} idle, {spent[STOLEN] / total:.1%} taken by other tenants"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `alibi lab run`.")
    parser.add_argument("--scale", type=float, required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--begin-at", type=int, required=True, help="when the warm-up begins, in seconds since 1970")
    parser.add_argument("--out", type=Path, required=True, help="gets the folders world and run")
    parser.add_argument("--warmup-s", type=int, default=40)
    parser.add_argument("--duration-s", type=int, default=40)
    parser.add_argument("--trouble", action="store_true", help="add a burst, and then the loss of Frankfurt")
    parser.add_argument("--keep-clients", type=float, default=0)
    parser.add_argument("--alibi", default="target/release/alibi")
    args, options = parser.parse_known_args()
    world, scale = args.out / "world", args.scale
    write_world(args.alibi, world, scale, args.seed, args.warmup_s, args.duration_s)
    if args.trouble:
        add_trouble(world, scale, args.duration_s)
    split = [f"--begin-at={args.begin_at}", f"--replica-hosts={int(REPLICA_HOSTS_A_SCALE * scale)}"]
    split.append(f"--keep-clients={args.keep_clients}")
    with subprocess.Popen([args.alibi, "lab", "run", world, "--out", args.out / "run", *split, *options]) as run:
        scored_from_s = args.begin_at + args.warmup_s
        if wait_until(run, scored_from_s):
            before = ticks()
            if wait_until(run, scored_from_s + args.duration_s):
                print(describe(before, ticks()), flush=True)
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
