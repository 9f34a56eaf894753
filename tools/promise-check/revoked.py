#!/usr/bin/env python3
"""Revoked reporters and editors keep trying while replicas fail and go back to disks that still list them."""

import argparse
import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import trial
from black_box import Service, export
from faults import Faults
from findings import Findings
from network import DIRECTORY, PLACE, Network, await_true

# A revocation may reach the log this long after the operator is told of it.
GRACE_S = 5
STORIES = itertools.count()


def sends(network: Network, name: str) -> bool:
    story = f"{name}-{next(STORIES)}"
    sent = network.run("send", "--home", name, "--story", story, "--", story)
    return sent.returncode == 0 or story in Service.received


def reads(network: Network, name: str) -> bool:
    path = network.folder / f"{name}.jsonl"
    path.unlink(missing_ok=True)
    return network.run("audit", "--home", name, "--export", path.name).returncode == 0 or path.exists()


# A refusal takes seconds, so there are many. The two who stay show that a refusal is not just an outage.
REVOKED = {f"revoked-{attempt.__name__}-{number}": attempt for attempt in (sends, reads) for number in range(8)}
PEOPLE = REVOKED | {"reporter": sends, "editor": reads}


def enrol(network: Network, name: str) -> None:
    if PEOPLE[name] is reads:
        network.run("admin", "add-editor", name, "--all-stories", "--out", name, check=True)
    else:
        invitation = network.run("admin", "invite", name, check=True).stdout.strip()
        network.run("join", invitation, "--home", name, "--at", PLACE, "--never", "WS", check=True)
    await_true(f"{name} is let in", lambda: PEOPLE[name](network, name))


def revoked_receipts(network: Network, findings: Findings) -> set[str]:
    await_true("the log can be read", lambda: export(network, "all.jsonl", findings) is not None)
    receipts = export(network, "all.jsonl", findings) or []
    return {receipt["id"] for receipt in receipts if receipt["story"].startswith("revoked")}


def keep_trying(network: Network, name: str, stop: threading.Event) -> list[bool]:
    outcomes = []
    while not stop.wait(0.05):
        outcomes.append(PEOPLE[name](network, name))
    return outcomes


def check(network: Network, options: argparse.Namespace, findings: Findings) -> None:
    for name in PEOPLE:
        enrol(network, name)
    faults, stop = Faults(network, options.seed), threading.Event()
    network.recover()
    before = revoked_receipts(network, findings)
    network.kill(next((name for name in DIRECTORY if network.is_set("leader", name)), DIRECTORY[0]))
    for name in REVOKED:
        network.run("admin", "revoke", name, check=True)
    time.sleep(GRACE_S)
    with ThreadPoolExecutor(len(PEOPLE)) as pool:
        tries = {name: pool.submit(keep_trying, network, name, stop) for name in PEOPLE}
        try:
            network.recover()
            end = time.monotonic() + options.seconds
            while time.monotonic() < end:
                faults.round()
        finally:
            stop.set()
    for name, tried in tries.items():
        outcomes = tried.result()
        who = f"{PEOPLE[name].__name__} by the {'revoked' if name in REVOKED else 'enrolled'}"
        findings.counts.update(f"{who}: {'let in' if outcome else 'refused'}" for outcome in outcomes)
        findings.require(outcomes and any(outcomes) != (name in REVOKED), "only the enrolled are let in", name)
    after = revoked_receipts(network, findings)
    findings.require(before and after == before, "their receipts stay, and no more are taken", after ^ before)
    findings.counts.update(faults.done)


if __name__ == "__main__":
    sys.exit(trial.run(check, Service, __doc__, seconds=60))
