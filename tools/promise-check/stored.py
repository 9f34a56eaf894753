#!/usr/bin/env python3
"""Sends messages and files to a real inbox while nodes and stores fail, and checks P7 and each exit code of send-file."""

import argparse
import itertools
import json
import random
import re
import shutil
import subprocess
import sys
import threading
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from black_box import export
from faults import Faults
from findings import Findings, Json
from network import DIRECTORY, Network, await_true
from receipts import check_receipts

STORES = ["store-1", "store-2", "store-3"]
ENDPOINT = "endpoint-7400"
HANG_S = 300


@dataclass
class Attempt:
    story: str
    """One for each item."""
    is_file: bool
    began: float
    ended: float
    code: int
    told: Json
    err: str
    upload: str | None = None
    """The tag that her home then had for the file. A try that finds none begins another upload."""

    def path(self) -> str | None:
        """Where she was told that it is stored."""
        if self.is_file:
            return self.told.get("stored_as")
        return str(self.told.get("reply") or "").partition("Stored as ")[2].strip() or None

    def sent_in(self) -> list[str]:
        """The client names a session before its first payload leaves, so even one that is killed has done so."""
        return re.findall(r"the first payload of session (\w+) is leaving", self.err)


def content(story: str, is_file: bool) -> bytes:
    draw = random.Random(story)
    return story.encode() + draw.randbytes(draw.choice([0, 2_000, 200_000]) if is_file else 50).hex().encode()


def attempt(network: Network, home: str, story: str, is_file: bool, patience_s: float) -> Attempt:
    send_file = ["send-file", f"{story}.txt", "--log-level", "debug"]
    words = send_file if is_file else ["send", content(story, is_file).decode()]
    command = [str(network.program), *words, "--json", "--home", home, "--story", story]
    began, pipe = time.monotonic(), subprocess.PIPE
    with subprocess.Popen(command, cwd=network.folder, stdout=pipe, stderr=pipe, text=True) as process:
        try:
            out, err = process.communicate(timeout=patience_s)
        except subprocess.TimeoutExpired:
            process.kill()
            out, err = process.communicate()
    told = json.loads(out) if process.returncode >= 0 else {}
    return Attempt(story, is_file, began, time.monotonic(), process.returncode, told, err)


def tags_in(home: Path) -> set[str]:
    return {tomllib.loads(record.read_text())["tag"] for record in home.glob("uploads/upload-*.toml")}


def report(network: Network, name: str, seed: int, stop: threading.Event) -> list[Attempt]:
    """She tries a file again until it exits 0, three times at most. Some tries are killed, and her home is put back."""
    draw, attempts = random.Random(f"{seed} {name}"), list[Attempt]()
    home, old_home = network.folder / name, network.folder / f"{name}-old"
    while not stop.wait(draw.uniform(0, 0.2)):
        story, is_file = f"{name}-{len(attempts)}", draw.random() < 0.5
        if is_file:
            (network.folder / f"{story}.txt").write_bytes(content(story, is_file))
        shutil.copytree(home, old_home)
        for _ in range(3 if is_file else 1):
            patience_s = draw.uniform(0.1, 1.5) if draw.random() < 0.2 else HANG_S
            attempts.append(attempt(network, name, story, is_file, patience_s))
            new_tags = tags_in(home) - tags_in(old_home)
            attempts[-1].upload = new_tags.pop() if new_tags else None
            if attempts[-1].code == 0:
                break
            if draw.random() < 0.5:
                shutil.rmtree(home)
                shutil.copytree(old_home, home)
        shutil.rmtree(old_home)
    return attempts


class StoreFaults(Faults):
    """Each round also fails one store or the inbox, and every other one restores the directory from its first backup."""

    def __init__(self, network: Network, seed: int) -> None:
        network.run("admin", "backup", "backup", check=True)
        super().__init__(network, seed)
        self.rounds = 0
        for store in STORES:
            shutil.copytree(network.folder / store, self.backup_of(store))

    def restore_directory(self) -> None:
        self.network.kill(*DIRECTORY)
        self.network.run("admin", "restore", "backup", "--group", "directory", check=True)
        self.network.recover()
        self.done["restores of the directory"] += 1

    def is_well(self) -> bool:
        status = self.network.run("status")
        if "a restore" in status.stdout:
            self.network.run("admin", "resurvey", "--all")
        return status.returncode == 0

    def round(self) -> None:
        network, store = self.network, self.random.choice(STORES)
        kind = self.random.choice(["wiped", "wiped", "rolled back", "rolled back", "inbox killed", "inbox paused"])
        (network.pause if kind == "inbox paused" else network.kill)("inbox")
        if kind in ("wiped", "rolled back"):
            shutil.rmtree(network.folder / store)
        if kind == "rolled back":
            shutil.copytree(self.backup_of(store), network.folder / store)
        self.done[f"store faults: {kind}"] += 1
        super().round()
        self.rounds += 1
        if self.rounds % 2 == 0:
            self.restore_directory()
        await_true("all is well after the loss of one store", self.is_well)


def check_tries(network: Network, every: list[Attempt], logged: set[str], findings: Findings) -> None:
    """The last of a file's tries has exited 0, which speaks of its own upload. The `logged` sessions have receipts.

    The opening of a try that sent nothing can reach the log at any later time. An audit may fail for that alone.
    """
    last = every[-1]
    tries = [it for it in every if it.upload == last.upload]
    sent, others = ({session for it in some for session in it.sent_in()} for some in (tries, every))
    subject = f"{last.story}: {sent} {last.told}"
    findings.require(sent <= logged <= others, "exit 0 means that just the sessions which sent have receipts", subject)
    findings.require(last.told["earlier"]["sessions"] >= len(sent) - 1, "exit 0 counts every try that sent", subject)
    if len(tries) == len(every) > 1:
        audit = network.run("audit", "--home", "editor", "--story", last.story, "--json")
        faults = json.loads(audit.stdout).get("report", {}).get("faults", {})
        idle = {it.split()[1] for it in faults.get("unclosed", {}).get("examples", [])} - sent
        idle_tries = sum(not it.sent_in() for it in tries)
        is_excused = faults.keys() == {"unclosed"} and faults["unclosed"]["count"] == len(idle) <= idle_tries
        findings.require(audit.returncode == 0 or is_excused, "exit 0 means that all that was sent passes", subject)
        findings.counts["files that exited 0 on a later try"] += 1
        findings.counts["unclosed sessions beside them, which had sent nothing"] += len(idle)


def check_attempts(network: Network, attempts: list[Attempt], findings: Findings) -> None:
    receipts = export(network, "receipts.jsonl", findings) or []
    verdicts = check_receipts(receipts, findings)
    for it in attempts:
        subject = f"{it.story}: {it.told} {it.err}"
        findings.counts[f"{'send-file' if it.is_file else 'send'}: {'killed' if it.code < 0 else it.code}"] += 1
        findings.require(it.ended - it.began < HANG_S and it.code <= 1, "a command ends, with 0 or 1", subject)
        if path := it.path():
            copies = [network.folder / store / path for store in STORES]
            sound = sum(copy.exists() and copy.read_bytes() == content(it.story, it.is_file) for copy in copies)
            findings.require(sound == len(STORES), "P7: once status passes, each store has each stored item", subject)
            findings.counts["times that an item was called stored"] += 1
        if it.told.get("saved") and not it.is_file:
            findings.require(verdicts.get(it.told["receipt"]) == it.told["verdict"], "P3: it is in the log", subject)
        own = [receipt for receipt in receipts if receipt["story"] == it.story]
        tries = [other for other in attempts if other.story == it.story]
        if it.code == 0:
            elsewhere = {session for other in tries if other.upload != it.upload for session in other.sent_in()}
            is_proved = {receipt["verdict"] for receipt in own if receipt["session"] not in elsewhere} == {"proved"}
            findings.require(path and is_proved, "exit 0 means stored, and every attempt Proved", subject)
        if it.code == 0 and it.is_file:
            check_tries(network, tries, {receipt["session"] for receipt in own}, findings)
        if it.told.get("earlier"):
            findings.require(it.told["content"] != "not_known", "no kill leaves the content NOT KNOWN", subject)
        if path and it.is_file:
            sharing = {other.upload for other in tries if other.path() == path}
            findings.require(sharing == {it.upload}, "a new upload takes over no stored bytes", subject)


def check_a_fire(network: Network, faults: StoreFaults, findings: Findings) -> None:
    """Every store and the roll are lost, and the directory is restored from before the first item."""
    network.kill("inbox", ENDPOINT)
    for folder in [network.data(ENDPOINT), *(network.folder / store for store in STORES)]:
        shutil.rmtree(folder)
    faults.restore_directory()
    lost = network.run("inbox", "lost", "--home", str(network.homes / ENDPOINT))
    findings.require(lost.returncode == 1 and "marked/" in lost.stdout, "P7: a greater loss is reported", lost.stderr)


def drive(network: Network, options: argparse.Namespace) -> Findings:
    findings, stop = Findings(), threading.Event()
    names = [f"reporter-{number}" for number in range(options.reporters)]
    network.enrol(names)
    faults = StoreFaults(network, options.seed)
    network.recover()
    with ThreadPoolExecutor(len(names)) as pool:
        reporters = [pool.submit(report, network, name, options.seed, stop) for name in names]
        end = time.monotonic() + options.seconds
        try:
            while time.monotonic() < end:
                faults.round()
        finally:
            stop.set()
        attempts = list(itertools.chain.from_iterable(reporter.result() for reporter in reporters))
    (network.folder / "attempts.jsonl").write_text("".join(json.dumps(asdict(it)) + "\n" for it in attempts))
    await_true("all is well", faults.is_well)
    check_attempts(network, attempts, findings)
    check_a_fire(network, faults, findings)
    findings.require(not network.crashed, "no node ends by itself", network.crashed)
    findings.counts.update(faults.done)
    return findings


def run_with_inbox(check: Callable[[Network, argparse.Namespace], Findings], description: str | None) -> int:
    """Runs the check on a new network, whose inbox has three stores."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("out", type=Path, help="a new folder, for the homes, the logs and the record")
    parser.add_argument("--alibi", type=Path, default=Path("target/release/alibi"))
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--reporters", type=int, default=8)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    network = Network(options.alibi.resolve(), options.out.resolve())
    address = f"{network.ip}:7800"
    (network.folder / "stores.toml").write_text(f"folders = {[str(network.folder / it) for it in STORES[1:]]}\n")
    network.commands["inbox"] = ["inbox", "--folder", STORES[0], "--stores", "stores.toml", "--listen", address]
    try:
        network.found_with(f'services.inbox.address = "{address}"')
        return check(network, options).conclude()
    finally:
        network.kill(*network.running)


if __name__ == "__main__":
    sys.exit(run_with_inbox(drive, __doc__))
