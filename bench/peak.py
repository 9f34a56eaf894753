#!/usr/bin/env python3
"""Runs one of the `peak` worlds, and prints its figures last, as a line of JSON.

Options that it does not know go to `alibi lab world`: give it --seed, and --relays and --pings for real sites and delays.
For a baseline, give 0.9.0 or later as --alibi and this one as --written-by. Both then run the same world.
"""

import argparse
import contextlib
import csv
import json
import multiprocessing
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from world import rounded, verdict

ROWS = ["calm", "cold", "echo", "burst", "double", "site", "deaths", "exodus", "return", "steal"]
WINDOW_S = 5
# A cold start's steady rate is that of its last seconds.
STEADY_S = 20
BACK = 0.9
# This part of the clients, the busiest, count as heavy senders.
HEAVY = 0.1
STOLEN_SHARE, MEAN_THEFT_S = 0.2, 0.002
FIGURES = [
    "share_of_offered", "share_of_sent", "reply_overhead_p99_ms", "saved_p99_ms", "held_p99_ms", "cpu_us_per_round_trip",
]


def steal(core: int) -> None:
    """Takes a share of one core at random moments, ahead of every ordinary process, as a host's other tenants do."""
    os.sched_setaffinity(0, {core})
    draw = random.Random(core).expovariate
    while True:
        time.sleep(draw(STOLEN_SHARE / (1 - STOLEN_SHARE) / MEAN_THEFT_S))
        until = time.monotonic() + draw(1 / MEAN_THEFT_S)
        while time.monotonic() < until:
            pass


@contextlib.contextmanager
def thieves() -> Iterator[None]:
    """It needs root."""
    with contextlib.ExitStack() as stack:
        for core in os.sched_getaffinity(0):
            thief = multiprocessing.Process(target=steal, args=(core,), daemon=True)
            thief.start()
            stack.callback(thief.kill)
            assert thief.pid is not None
            os.sched_setscheduler(thief.pid, os.SCHED_FIFO, os.sched_param(1))
        yield


def offers_in(history: Path) -> Iterator[tuple[str, int, int | None]]:
    """Each offer's client and time, and when the last of its attempts was saved, if all were Proved and saved."""
    offers: dict[object, list[tuple[str, int, Any]]] = defaultdict(list)
    with history.open(encoding="utf-8") as file:
        for trip in map(json.loads, file):
            saved_us = trip["saved_us"] if trip["outcome"] == "proved" and "waived" not in trip else None
            offers[trip.get("retry_of") or trip["id"] or object()].append((trip["client"], trip["offered_us"], saved_us))
    for attempts in offers.values():
        clients, offered_us, saved_us = zip(*attempts, strict=True)
        yield clients[0], min(offered_us), None if None in saved_us else max(saved_us)


def shares_by_sender(clients: Path, history: Path) -> dict[str, float]:
    """The share of offers that was Proved and saved, by kind of sender, among the clients that were kept."""
    with clients.open(encoding="utf-8", newline="") as file:
        rows = sorted(csv.DictReader(file), key=lambda row: -float(row["per_minute"]))
    kinds = {
        row["name"]: ("echo" if row["virtual"] == "true" else "own", "heavy" if rank < HEAVY * len(rows) else "light")
        for rank, row in enumerate(rows)
    }
    offered, saved = Counter[str](), Counter[str]()
    for client, offered_us, saved_us in offers_in(history):
        if offered_us >= 0:
            offered.update(kinds[client])
            saved.update(kinds[client] if saved_us is not None else ())
    return {kind: round(saved[kind] / count, 3) for kind, count in sorted(offered.items())}


def mean(counts: list[float]) -> int:
    return round(statistics.fmean(counts or [0]))


def windows(counts: list[float]) -> list[int]:
    """The mean of every few seconds in a row."""
    return [mean(counts[start : start + WINDOW_S]) for start in range(max(1, len(counts) - WINDOW_S + 1))]


def row_figures(row: str, in_time: list[float], report: dict[str, Any]) -> dict[str, object]:
    if row == "cold":
        steady = mean(in_time[-STEADY_S:])
        short = [start for start, rate in enumerate(windows(in_time)) if rate < BACK * steady]
        # This is the end of the first window from which none is short.
        at_90_percent_s = max(short, default=-1) + 1 + WINDOW_S
        return {"steady_per_s": steady, "at_90_percent_s": at_90_percent_s, "first_seconds": in_time[: 2 * WINDOW_S + 1]}
    if row in ("calm", "echo", "steal"):
        return {"worst_5s_per_s": min(windows(in_time))}
    at_s = round(len(in_time) / 4)
    after = windows(in_time[at_s:])
    figures: dict[str, object] = {"before_per_s": mean(in_time[:at_s]), "worst_5s_per_s": min(after), "best_5s_per_s": max(after)}
    if row == "return":
        theirs = report["story"]["proved_saved_by_second"][at_s:]
        figures["their_proved_by_5s"] = windows(theirs)[::WINDOW_S]
    return figures


def figures(row: str, run: Path, began_s: float | None) -> dict[str, object]:
    """If the clients started only in the scored time, `began_s` is how far into that the lab itself did."""
    report = json.loads((run / "report.json").read_text(encoding="utf-8"))
    first_s = 0 if began_s is None else int(began_s + report["lab"]["ready_s"])
    in_time = report["in_time_by_second"][first_s:]
    found = {"row": row, "offered_per_s": mean(report["offered_by_second"][first_s:]), "in_time_per_s": mean(in_time)}
    found |= row_figures(row, in_time, report) | {"by_5s": windows(in_time)[::WINDOW_S]}
    found |= {name: rounded(report[name]) for name in FIGURES} | verdict(report)
    refusals = Counter(report["refusal_reasons"]).most_common(5)
    found["refused"] = {cause: round(count / report["offered"], 3) for cause, count in refusals}
    found["cpu_s"] = {role: round(cost["cpu_s"]) for role, cost in report.get("lab", {}).get("roles", {}).items()}
    return found


def write_world(options: argparse.Namespace, world_options: list[str], world: Path) -> None:
    name = "peak" if options.row in ("calm", "steal") else f"peak-{options.row}"
    scale = options.scale * (0.1 if options.row == "deaths" else 1)
    command = [options.written_by or options.alibi, "lab", "world", name, f"--scale={scale}", *world_options]
    subprocess.run([*command, "--out", world], check=True, stdout=sys.stderr)
    if options.warmup_s is not None:
        settings = world / "world.toml"
        text = re.sub(r"(?m)^warmup_s = .*", f"warmup_s = {options.warmup_s}", settings.read_text(encoding="utf-8"))
        settings.write_text(text, encoding="utf-8")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("row", choices=ROWS)
    parser.add_argument("--alibi", default="target/release/alibi", help="the program to run")
    parser.add_argument("--written-by", metavar="PROGRAM", help="a later release, which is to write the world")
    parser.add_argument("--scale", type=float, default=1, help="`deaths` runs at a tenth of it")
    parser.add_argument("--warmup-s", type=int, help="in place of the world's own")
    parser.add_argument("--at-once", action="store_true", help="start all clients and their load in one instant")
    parser.add_argument("--sim", action="store_true", help="run the simulator, in which no processor is ever busy")
    parser.add_argument("--keep-clients", type=float, default=0.03, help="the sample whose history is kept")
    parser.add_argument("--listen", default="127.0.0.1:7900", help="a free address, for --at-once")
    parser.add_argument("--out", type=Path, help="keep the world and the run in this folder")
    options, world_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.out or Path(scratch)
        world, run, began_s = folder / "world", folder / "run", None
        write_world(options, world_options, world)
        command = [options.alibi, "lab", "sim" if options.sim else "run", world, "--out", run]
        if options.at_once and options.sim:
            command.append("--at-once")
        elif options.at_once:
            # A host that is late for its run starts all of its clients at once, and their load too.
            begin_at, began_s = divmod(time.time(), 1)
            command += [f"--hosts={options.listen}", "--host=0", f"--begin-at={begin_at:.0f}", "--linger-s=0"]
        with thieves() if options.row == "steal" else contextlib.nullcontext():
            status = subprocess.run([*command, f"--keep-clients={options.keep_clients}"], check=False, stdout=sys.stderr)
        senders = {"share_by_sender": shares_by_sender(world / "clients.csv", run / "history.jsonl")}
        print(json.dumps(figures(options.row, run, began_s) | senders, separators=(",", ":")))
    return status.returncode


if __name__ == "__main__":
    sys.exit(main())
