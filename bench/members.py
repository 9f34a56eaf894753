#!/usr/bin/env python3
"""Measures what the number of enrolled reporters costs each node, and the operator.

    bench/members.py [--alibi PROGRAM] [--repeats N] [COUNT...]

For each count it starts a network on loopback, with five replicas a group, and invites so many. One of them joins.
"""

import argparse
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from commands import PATIENCE_S, PLACE, POLICY, Bench, await_success, row, write_layout

ENDPOINT = "endpoint-7400"
WEIGHED = (ENDPOINT, "log-10000", "directory-7000")


class Network:
    """The nodes of the operator's folder, and four volunteers."""

    def __init__(self, bench: Bench) -> None:
        ip = f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"
        write_layout("layout.toml", ip, shards=1, landmarks=1)
        bench.run("init", "layout.toml")
        homes = filter(Path.is_dir, Path("alibi-network/hosts", ip).iterdir())
        self.program = bench.program
        self.commands = {home.name: [home.name.split("-")[0], "--home", str(home)] for home in homes}
        self.commands["inbox"] = ["inbox", "--folder", "inbox", "--listen", f"{ip}:7800"]
        for n in range(4):
            options = ["--network", "alibi-network/network.toml", "--place", PLACE, "--rate-mbit", "5000"]
            self.commands[f"volunteer-{n}"] = [
                "relay",
                "--home",
                f"relay-{n}",
                "--listen",
                f"{ip}:{7500 + n}",
                *options,
            ]
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, prefix: str) -> None:
        for name in (name for name in self.commands if name.startswith(prefix)):
            with Path(f"{name}.log").open("w") as said:
                self.running[name] = subprocess.Popen([self.program, *self.commands[name]], stdout=said, stderr=said)

    def stop(self, prefix: str) -> None:
        for name in [name for name in self.running if name.startswith(prefix)]:
            self.running[name].kill()
            self.running.pop(name).wait()

    def megabytes(self, name: str, field: str) -> float:
        status = Path(f"/proc/{self.running[name].pid}/status").read_text()
        return int(status.split(f"{field}:")[1].split()[0]) / 1e3

    def time_starts(self, label: str, name: str, repeats: int, wait: Callable[[], object]) -> None:
        seconds, peaks = [], []
        for _ in range(repeats):
            self.stop(name)
            began = time.monotonic()
            self.start(name)
            wait()
            seconds.append(time.monotonic() - began)
            peaks.append(max(self.megabytes(it, "VmHWM") for it in self.running if it.startswith(name)))
        row(label, seconds, f"{statistics.median(peaks):.1f} MB at its peak")


def await_confirmation() -> None:
    """An endpoint says this once it has read the directory and been listed, and only then carries payload."""
    deadline = time.monotonic() + PATIENCE_S
    while "place is confirmed" not in Path(f"{ENDPOINT}.log").read_text():
        if time.monotonic() > deadline:
            raise SystemExit("the endpoint was never listed")
        time.sleep(0.002)


def measure(bench: Bench, network: Network, count: int, repeats: int) -> None:
    def once(label: str, *arguments: str) -> None:
        bench.time(f"{count:,}: {label}", "", *arguments, repeats=1)

    is_well = partial(await_success, "4 volunteer relays", bench.program, "status")
    has_sent = partial(await_success, "", bench.program, "send", "--home", "ana", "hello")
    is_well()
    Path("names").write_text("".join(f"reporter-{n}\n" for n in range(count)))
    began, invite = time.monotonic(), [str(bench.program), "admin", "invite", "--names", "names"]
    with subprocess.Popen(invite, stdout=subprocess.PIPE) as inviting:
        last = subprocess.run(["tail", "-n", "1"], stdin=inviting.stdout, capture_output=True, text=True, check=True)
    name, invitation = last.stdout.split()
    if name != f"reporter-{count - 1}":
        raise SystemExit(f"the invitations ended at {name}")
    row(f"{count:,}: admin invite --names", [time.monotonic() - began], "")
    once("join", "join", invitation, "--home", "ana", "--at", PLACE, *POLICY)
    has_sent()
    for node in WEIGHED:
        print(f"| {count:,}: {node} | | | {network.megabytes(node, 'VmRSS'):.1f} MB |", flush=True)
    bench.time(f"{count:,}: status", "", "status", repeats=repeats)
    bench.time(f"{count:,}: admin revoke", "Revoked", "admin", "revoke", "reporter-{n}", repeats=repeats)
    network.time_starts(f"{count:,}: an endpoint's start", ENDPOINT, 3 * repeats, await_confirmation)
    has_sent()
    is_read = partial(await_success, "", bench.program, "admin", "relays")
    network.time_starts(f"{count:,}: the whole directory's start", "directory", repeats, is_read)
    once("backup", "admin", "backup", "backup")
    once("backup again", "admin", "backup", "backup")
    network.stop("directory")
    once("restore to five replicas", "admin", "restore", "backup", "--group", "directory")
    network.time_starts(f"{count:,}: the restored directory's start", "directory", 1, is_read)
    for anchor in ["mast-0", "paris"]:
        await_success("", bench.program, "admin", "resurvey", anchor)
    has_sent()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--alibi", type=Path, default=Path(__file__).parent.parent / "target/release/alibi")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("counts", nargs="*", type=int, default=[30_000, 3_000_000])
    asked = parser.parse_args()
    bench = Bench(asked.alibi.resolve(), 0, is_tiny=False)
    print("| Enrolled, and what | Median, s | Worst, s | Note |\n|---|---|---|---|")
    for count in asked.counts:
        with tempfile.TemporaryDirectory() as folder:
            os.chdir(folder)
            network = Network(bench)
            try:
                network.start("")
                measure(bench, network, count, asked.repeats)
            finally:
                network.stop("")


if __name__ == "__main__":
    main()
