#!/usr/bin/env python3
"""Holds, prunes, restores and salvages over many days, under load and faults. Compares the log with a plain model."""

import argparse
import datetime
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from faults import Faults
from findings import Findings, Json, read_lines
from network import DIRECTORY, SHARDS, Network, await_true
from receipts import check_receipts
from stored import ENDPOINT, run_with_inbox

STORIES = [f"story-{number}" for number in range(4)]
# With these, only a fault of the log's can fail an audit.
TOLERATE = ["--tolerate", "cut=100%,long=100%,lost=100%,narrow=100%,doubtful=100%"]
LEAST_DAYS = 6


class Calendar:
    """The date of every program that is started from now on."""

    def __init__(self, folder: Path) -> None:
        self.file, library = folder / "days", folder / "calendar.so"
        self.file.write_bytes(b"\0")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("calendar.c")], check=True)
        os.environ |= {"LD_PRELOAD": str(library), "DAYS_FILE": str(self.file)}

    def today(self) -> datetime.date:
        return datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(self.file.read_bytes()[0])

    def turn(self) -> None:
        with self.file.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([file.read()[0] + 1]), 0)


@dataclass
class Saved:
    """A receipt that a reporter was told of. It was saved on the first day or the last, or between."""

    id: str
    story: str
    first: datetime.date
    last: datetime.date


@dataclass
class Prune:
    before: datetime.date
    held: set[str]

    def takes(self, story: str, day: datetime.date) -> bool:
        return day < self.before and story not in self.held


class Keeping:
    def __init__(self, network: Network, seed: int, findings: Findings) -> None:
        self.network, self.findings, self.random = network, findings, random.Random(seed)
        self.calendar = Calendar(network.folder)
        self.saved: list[Saved] = []
        self.prunes: list[Prune] = []
        self.holds: dict[str, str] = {}
        self.backups: list[str] = []
        self.set_aside: list[Path] = []
        """The disks of shards that were restored from older copies. Only these can have what the log lacks."""

    def must(self, *arguments: str) -> str:
        self.findings.counts[f"commands: {' '.join(arguments[:2])}"] += 1
        return self.network.run(*arguments, check=True).stdout

    def report(self, name: str, seed: int, stop: threading.Event) -> None:
        draw = random.Random(f"{seed} {name}")
        while not stop.wait(draw.uniform(0, 0.4)):
            story, first = draw.choice(STORIES), self.calendar.today()
            told = json.loads(self.network.run("send", "--json", "--home", name, "--story", story, "--", name).stdout)
            if told.get("saved"):
                self.saved.append(Saved(told["receipt"], story, first, self.calendar.today()))

    def audit(self, *scope: str) -> tuple[Json, list[Json]]:
        """By an editor who remembers nothing."""
        export = self.network.folder / "read.jsonl"
        export.unlink(missing_ok=True)
        shutil.rmtree(self.network.folder / "editor" / "data", ignore_errors=True)
        ran = self.network.run("audit", "--home", "editor", "--json", "--export", export.name, *TOLERATE, *scope)
        self.findings.require(export.exists(), "the log can be read", (scope, ran.stdout, ran.stderr))
        return json.loads(ran.stdout), list(read_lines(export)) if export.exists() else []

    def is_pruned(self, story: str, day: datetime.date) -> bool:
        return any(prune.takes(story, day) for prune in self.prunes)

    def compare(self, after: str) -> None:
        require, saved = self.findings.require, list(self.saved)
        _, receipts = self.audit()
        read = {receipt["id"] for receipt in receipts}
        for receipt in receipts:
            day = datetime.date.fromisoformat(receipt["date"])
            require(not self.is_pruned(receipt["story"], day), "nothing pruned can be read", (after, receipt["id"]))
        absent = [it for it in saved if it.id not in read]
        lost = [it for it in absent if not self.is_pruned(it.story, it.first)]
        require(self.set_aside or not lost, "P3: all that is saved and not pruned can be read", (after, lost[:3]))
        for story, first, last in sorted({(it.story, it.first, it.last) for it in absent}):
            told, _ = self.audit("--story", story, "--from", str(first), "--to", str(last))
            require(not told.get("passed"), "no audit passes on a part", (after, story, first))
            self.findings.counts["audits of days that lack a receipt"] += 1
        self.findings.counts["saved receipts that a restore had lost, summed over the comparisons"] += len(lost)
        self.findings.counts["saved receipts that were pruned"] = len(absent) - len(lost)
        self.findings.counts["comparisons with the model"] += 1

    def is_well(self) -> bool:
        status = self.network.run("status")
        if "a restore" in status.stdout:
            self.network.run("admin", "resurvey", "--all")
        return status.returncode == 0

    def recover(self) -> None:
        self.network.recover()
        await_true("all is well", self.is_well)

    def change_holds(self) -> None:
        if self.holds and self.random.random() < 0.4:
            name = self.random.choice(sorted(self.holds))
            self.must("retention", "release", name)
            del self.holds[name]
        elif len(self.holds) < 2:
            name, story = f"case-{self.calendar.today()}", self.random.choice(STORIES)
            self.must("retention", "hold", name, "--story", story, "--unseen")
            self.holds[name] = story

    def prune(self) -> None:
        before = self.calendar.today() - datetime.timedelta(self.random.choice([0, 1, 2]))
        self.must("retention", "prune", "--before", str(before))
        self.prunes.append(Prune(before, set(self.holds.values())))

    def restore_whole(self) -> None:
        """From the leader's disk, which has all. An editor who remembers the log must find nothing amiss."""
        network, number = self.network, self.random.randrange(len(SHARDS))
        self.audit()
        await_true("a leader", lambda: any(network.is_set("leader", name) for name in SHARDS[number]))
        leader = next(name for name in SHARDS[number] if network.is_set("leader", name))
        network.kill(*SHARDS[number])
        shutil.move(network.data(leader), network.folder / "survivor")
        for name in SHARDS[number]:
            shutil.rmtree(network.data(name), ignore_errors=True)
        self.must("admin", "restore", "survivor", "--group", f"log-{number}")
        self.recover()
        audit = network.run("audit", "--home", "editor", *TOLERATE)
        self.findings.require(audit.returncode == 0, "a restore that loses nothing fails no audit", audit.stdout)

    def restore_older(self) -> None:
        network, number = self.network, self.random.randrange(len(SHARDS))
        with_directory = self.random.random() < 0.4
        network.kill(*SHARDS[number], *DIRECTORY * with_directory)
        for name in SHARDS[number]:
            self.set_aside.append(network.folder / f"{name}-{self.calendar.today()}")
            shutil.move(network.data(name), self.set_aside[-1])
        more = ["--group", "directory"] * with_directory + ["--without-archive"] * (self.random.random() < 0.3)
        self.must("admin", "restore", self.random.choice(self.backups), "--group", f"log-{number}", *more)
        self.recover()

    def salvage(self) -> None:
        """An old backup is given too, since it has what has been pruned."""
        for source in [*self.set_aside, self.backups[0]]:
            self.must("admin", "salvage", str(source))
        self.set_aside.clear()

    def live(self, faults: Faults, seconds: float) -> None:
        end = time.monotonic() + seconds
        while len(self.backups) < LEAST_DAYS or time.monotonic() < end:
            self.backups.append(f"backup-{len(self.backups)}")
            self.must("admin", "backup", self.backups[-1])
            faults.round()
            self.recover()
            self.change_holds()
            deeds = [self.restore_whole]
            if len(self.backups) > 1:
                deeds = self.random.sample([self.prune, self.restore_older, self.salvage], self.random.choice([2, 3]))
            for deed in deeds:
                deed()
                self.compare(f"{deed.__name__} on {self.calendar.today()}")
            self.calendar.turn()
            self.recover()


def drive(network: Network, options: argparse.Namespace) -> Findings:
    findings, names = Findings(), [f"reporter-{number}" for number in range(options.reporters)]
    it, stop = Keeping(network, options.seed, findings), threading.Event()
    # The kernel stamps packets with the true date, so an anchor that starts under another can time nothing.
    network.variables = {name: {"LD_PRELOAD": ""} for name in ("relay-7300", ENDPOINT)}
    stores = [network.folder / f"archive-{number}" for number in range(3)]
    for store in stores:
        store.mkdir()
    (network.folder / "archive.toml").write_text(f"disk_gb = 1e-4\nfolders = {list(map(str, stores))}\n")
    network.run("admin", "archive", "archive.toml", check=True)
    network.kill(*network.running)
    it.recover()
    network.enrol(names)
    faults = Faults(network, options.seed)
    it.recover()
    with ThreadPoolExecutor(len(names)) as pool:
        reporters = pool.map(lambda name: it.report(name, options.seed, stop), names)
        try:
            it.live(faults, options.seconds)
            today = it.calendar.today()
            await_true("receipts are still saved", lambda: any(saved.first == today for saved in it.saved))
            it.salvage()
            it.compare("the last salvage")
        except (TimeoutError, RuntimeError) as error:
            findings.require(False, "each command works, and all is then well", (error, network.run("status").stdout))
        finally:
            stop.set()
        list(reporters)
    check_receipts(it.audit()[1], findings)
    findings.require(not network.crashed, "no node ends by itself", network.crashed)
    findings.counts.update(faults.done)
    findings.counts["receipts called saved"] = len(it.saved)
    return findings


if __name__ == "__main__":
    sys.exit(run_with_inbox(drive, __doc__))
