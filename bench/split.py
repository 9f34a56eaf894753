#!/usr/bin/env python3
"""Runs one host's part of `fenwater` on many machines. Give each the same command, but for --host."""

import argparse
import math
import re
import subprocess
import sys
import time
from pathlib import Path

REPLICA_HOSTS_A_SCALE = 3
PLANNERS_A_SCALE = 3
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
    parser.add_argument("--alibi", default="target/release/alibi")
    args, options = parser.parse_known_args()
    world, scale = args.out / "world", args.scale
    write_world(args.alibi, world, scale, args.seed, args.warmup_s, args.duration_s)
    split = [f"--begin-at={args.begin_at}", f"--replica-hosts={int(REPLICA_HOSTS_A_SCALE * scale)}", "--keep-clients=0"]
    with subprocess.Popen([args.alibi, "lab", "run", world, "--out", args.out / "run", *split, *options]) as run:
        scored_from_s = args.begin_at + args.warmup_s
        if wait_until(run, scored_from_s):
            before = ticks()
            if wait_until(run, scored_from_s + args.duration_s):
                print(describe(before, ticks()), flush=True)
    return run.returncode


if __name__ == "__main__":
    sys.exit(main())
