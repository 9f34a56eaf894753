#!/usr/bin/env python3
"""Follows the private memory of a lab run's roles. The run's report has only a reading a minute, once it has ended."""

import argparse
import json
import random
import resource
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from statistics import fmean

ROLES = {
    "relay": "Relays",
    "crew": "Clients",
    "endpoint": "Endpoints",
    "log": "Log",
    "planner": "Planners",
    "directory": "Directory",
}
# Uneven, so that the readings keep step with nothing that a node does.
PAUSE_S = (3.0, 7.0)
MIB = 1 << 20


def descendants(pid: str) -> Iterator[str]:
    for children in Path("/proc", pid, "task").glob("*/children"):
        with suppress(OSError):
            for child in children.read_text(encoding="ascii").split():
                yield child
                yield from descendants(child)


def reading(pid: str) -> dict[str, list[float]]:
    """Each process's MiB, by role, but one sum for the relays."""
    roles = defaultdict(list)
    for child in sorted(descendants(pid), key=int):
        with suppress(OSError):
            words = Path("/proc", child, "cmdline").read_text(encoding="utf-8").split("\0")[1:3]
            _, resident, shared, *_ = map(int, Path("/proc", child, "statm").read_text(encoding="ascii").split())
            for role in ROLES.keys() & {word.replace("hostile", "relay") for word in words}:
                roles[role].append((resident - shared) * resource.getpagesize() / MIB)
    return {role: [round(mib, 2) for mib in ([sum(it)] if role == "relay" else it)] for role, it in roles.items()}


def record(args: argparse.Namespace) -> None:
    while Path("/proc", args.pid).exists():
        with suppress(OSError):
            print(json.dumps({"at": round(time.time(), 1), "roles": reading(args.pid)}), flush=True)
        time.sleep(random.uniform(*PAUSE_S))


def table(args: argparse.Namespace) -> None:
    sums: dict[str, dict[int, float]] = defaultdict(lambda: defaultdict(float))
    for path in args.records:
        readings = defaultdict(list)
        for line in map(json.loads, path.read_text(encoding="utf-8").splitlines()):
            if 0 <= (at_s := line["at"] - args.scored_from) < args.duration_s:
                for role, mibs in line["roles"].items():
                    readings[role, int(at_s // args.step_s)].append(sum(mibs))
        for (role, step), mibs in readings.items():
            sums[role][step] += fmean(mibs)
    for role in filter(sums.__contains__, ROLES):
        means = [mib for _, mib in sorted(sums[role].items())]
        against = [f"{means[-1] / second - 1:+.1%}" for second in means[1:2]]
        print("|", " | ".join([ROLES[role], *(f"{mib:,.1f}" for mib in means), *against]), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("record", help="prints readings of one host's run until it ends")
    command.add_argument("pid", help="of `lab run`, or of what started it")
    command.set_defaults(run=record)
    command = commands.add_parser("table", help="prints each step's mean in MiB, and the last against the second")
    command.add_argument("records", type=Path, nargs="+", help="one for each host")
    command.add_argument("--scored-from", type=int, required=True, help="in seconds since 1970")
    command.add_argument("--duration-s", type=int, default=3600)
    command.add_argument("--step-s", type=int, default=600)
    command.set_defaults(run=table)
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
