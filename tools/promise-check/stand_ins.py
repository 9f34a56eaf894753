#!/usr/bin/env python3
"""Stops shards in mid-session, so that others save their runs. No audit, hold, pruning or restore may then be wrong."""

import argparse
import datetime
import json
import os
import signal
import socketserver
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import trial
from black_box import export
from findings import Findings, Json
from network import SHARDS, Network
from receipts import check_receipts, shard_of
from restores import add_shard

REPORTERS = [f"reporter-{number}" for number in range(6)]
# Longer than an endpoint waits for a shard, and than an audit of a sound log takes.
OUTAGE_S = 4
PRUNE = ["retention", "prune", "--keep-days", "0"]


class Service(socketserver.StreamRequestHandler):
    """Keeps each reply until the check lets it go, so that a fault falls between an opening and its receipt."""

    arrived = threading.Semaphore(0)
    may_reply = threading.Event()

    def handle(self) -> None:
        # `status` connects too, and resets.
        with suppress(ConnectionError):
            self.rfile.read()
            self.arrived.release()
            self.may_reply.wait()
            self.wfile.write(b"\n")


def begin_sending(network: Network, reporter: str, story: str, never: str = "WS") -> subprocess.Popen[str]:
    command = [str(network.program), "send", "--home", reporter, "--story", story, "--never", never, "--", story]
    return subprocess.Popen(command, cwd=network.folder, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)


def await_arrivals(count: int) -> None:
    if not all(Service.arrived.acquire(timeout=60) for _ in range(count)):
        raise TimeoutError("a message did not arrive")


@contextmanager
def two_days_later() -> Iterator[None]:
    """Today's receipts cannot be pruned. Only a machine that is said to be spare has its date changed."""
    leap_s = 2 * 86_400 if os.environ.get("SPARE_MACHINE") else 0
    try:
        if leap_s:
            time.clock_settime(time.CLOCK_REALTIME, time.time() + leap_s)
        yield
    finally:
        if leap_s:
            time.clock_settime(time.CLOCK_REALTIME, time.time() - leap_s)


class Check:
    def __init__(self, network: Network, findings: Findings) -> None:
        self.network, self.findings = network, findings
        self.told: defaultdict[str, set[str]] = defaultdict(set)
        """Each story's receipts that were called Proved and saved."""

    def audit(self, story: str, *more: str) -> tuple[bool, Json]:
        ran = self.network.run("audit", "--home", "editor", "--story", story, "--never", "WS", "--json", *more)
        return ran.returncode == 0, json.loads(ran.stdout or "{}").get("report", {})

    def send_across(self, story: str, replicas: list[str], kill: bool, delay_s: float = 0) -> None:
        """All send, and the replicas stop `delay_s` after the replies are let go. They stay stopped."""
        Service.may_reply.clear()
        sends = [begin_sending(self.network, reporter, story) for reporter in REPORTERS]
        await_arrivals(len(sends))
        if delay_s:
            Service.may_reply.set()
            time.sleep(delay_s)
        began = time.monotonic()
        (self.network.kill if kill else self.network.pause)(*replicas)
        Service.may_reply.set()
        for send in sends:
            said = send.communicate()[1]
            self.findings.require(send.returncode == 0, "a shard that is down stops nobody", said)
            if send.returncode == 0:
                self.told[story].add(said.partition("saved: receipt ")[2].split()[0])
        took_s = time.monotonic() - began
        self.findings.require(took_s < 3, "a shard that is down costs at most 3 s", f"{story}: {took_s:.1f} s")

    def has_all(self, story: str, promise: str) -> list[Json]:
        receipts = export(self.network, f"{story}-{time.monotonic()}", self.findings, "--story", story) or []
        self.findings.require(sorted(it["id"] for it in receipts) == sorted(self.told[story]), promise, story)
        return receipts

    def split_sessions(self, story: str, replicas: list[str], kill: bool, delay_s: float) -> None:
        require, today = self.findings.require, str(datetime.datetime.now(datetime.UTC).date())
        self.send_across(story, replicas, kill, delay_s)
        with ThreadPoolExecutor() as pool:
            during = pool.submit(self.audit, story)
            time.sleep(OUTAGE_S)
            require(not during.done() or not during.result()[0], "no audit passes without a shard", story)
            self.network.recover()
            audits = [
                self.audit(story, "--bundle", f"{story}.bundle"),
                self.audit(story, "--from", today, "--to", today),
            ]
            audits += [during.result()] * during.result()[0]
        for passed, report in audits:
            counted = passed and report["proved"] == report["sessions"] == len(REPORTERS)
            require(counted, "an audit counts each receipt and session once", (story, report))
        verify = self.network.run("verify", f"{story}.bundle", "--network", "alibi-network/network.toml")
        require(verify.returncode == 0, "a bundle from several shards verifies", verify.stdout)
        self.has_all(story, "P3: an export has each saved receipt once")
        self.findings.counts["shards stopped in mid-session"] += 1

    def seized(self, shard: int) -> None:
        """One reporter after another sends under a weaker policy and is killed, so only her opening shows it."""
        stories = [f"seized-{shard}-{reporter}" for reporter in REPORTERS]
        for story in stories:
            begin_sending(self.network, REPORTERS[0], story).communicate()
            await_arrivals(1)
            self.findings.require(self.audit(story)[0], "an honest story passes", story)
        self.network.kill(*SHARDS[shard])
        Service.may_reply.clear()
        for reporter, story in zip(REPORTERS, stories, strict=True):
            send = begin_sending(self.network, reporter, story, never="TO")
            await_arrivals(1)
            send.send_signal(signal.SIGKILL)
            send.communicate()
        Service.may_reply.set()
        self.network.recover()
        for story in stories:
            self.findings.require(not self.audit(story)[0], "an opening in another shard fails the audit", story)
            self.findings.counts["sessions that left only an opening"] += 1

    def hold_and_prune(self) -> None:
        """The held story ends in a shard that is newer than the hold, and the last shard has nothing of it."""
        network, require = self.network, self.findings.require
        network.run("retention", "hold", "case", "--story", "held", "--unseen", check=True)
        add_shard(network, 7120)
        self.send_across("warming", [], kill=False)
        self.send_across("held", SHARDS[0] + SHARDS[1], kill=False)
        network.recover()
        shards = {shard_of(it) for it in self.has_all("held", "P3: an export has each saved receipt once")}
        require("2" in shards, "an added shard stands in", shards)
        add_shard(network, 7130)
        for number in range(3):
            self.send_across(f"unheld-{number}", [], kill=False)
        with two_days_later():
            self.findings.counts["segments pruned"] = network.run(*PRUNE, check=True).stdout.count("were pruned")
        self.has_all("held", "pruning keeps what is held, wherever it was saved")
        for story, told in self.told.items():
            passed, report = self.audit(story)
            require(not passed or report["proved"] == len(told), "no audit passes on a part", story)
            self.findings.counts[f"audits after pruning: {'passed' if passed else 'failed'}"] += 1

    def restore(self) -> None:
        network = self.network
        network.run("admin", "backup", "backup", check=True)
        self.send_across("lost", SHARDS[0], kill=True)
        network.recover()
        # Any of the three others may have stood in, and a restore that loses nothing fails no audit.
        shard = min({shard_of(it) for it in self.has_all("lost", "P3: an export has each saved receipt once")} - {"0"})
        network.kill(*(name for name in network.commands if name.startswith(f"log-71{shard}")))
        network.run("admin", "restore", "backup", "--group", f"log-{shard}", check=True)
        network.recover()
        network.run("admin", "add-editor", "new", "--all-stories", "--out", "new", check=True)
        audit = network.run("audit", "--home", "new", "--story", "lost")
        self.findings.require(audit.returncode == 1 and "restored" in audit.stdout, "a restored stand-in shows", audit)


def check(network: Network, options: argparse.Namespace, findings: Findings) -> None:
    network.enrol(REPORTERS)
    it, end, rounds = Check(network, findings), time.monotonic() + options.seconds, options.seed
    while time.monotonic() < end:
        rounds += 1
        # A leader that is left alone commits its runs once the others are back, and by then a stand-in has them too.
        stopped = [name for name in SHARDS[rounds % 2] if rounds % 3 == 0 or not network.is_set("leader", name)]
        it.split_sessions(f"split-{rounds}", stopped, kill=rounds % 4 < 2, delay_s=rounds % 5 * 0.003)
    for shard in range(len(SHARDS)):
        it.seized(shard)
    distinct = len(check_receipts(export(network, "all.jsonl", findings) or [], findings))
    shards = json.loads(network.run("status", "--json").stdout)["groups"][1:]
    stored = sum(shard["receipts"]["proved"] for shard in shards)
    findings.counts["receipts that two shards hold"] = stored - distinct
    findings.require(stored > distinct, "the check got a receipt into two shards", stored)
    it.hold_and_prune()
    it.restore()


if __name__ == "__main__":
    sys.exit(trial.run(check, Service, __doc__, seconds=90))
