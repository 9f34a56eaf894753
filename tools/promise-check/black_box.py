#!/usr/bin/env python3
"""Runs reporters on a failing network, and checks what they were told against the service and the editor's export."""

import argparse
import contextlib
import hashlib
import itertools
import json
import random
import re
import shutil
import socketserver
import subprocess
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from faults import Faults
from findings import Findings, Json, read_lines
from network import Network, await_true
from old_disks import OldDisks
from receipts import check_receipts
from restores import Restores

# From Paris: easy to avoid, so near that a busy machine often fails to prove it, and impossible.
POLICIES = ["WS"] * 7 + ["DE"] * 2 + ["FR"]
HANG_S = 120
SAVED = r"(Proved|Unproved) and saved: receipt (\S+)"
NOT_WHOLE = r"no closing count|no receipt\b"
# The service is slow to answer some messages, so that faults meet them in flight and they are sent again.
SLOW_SHARE, SLOW_S = 0.2, 1.5


@dataclass
class Send:
    story: str
    """Unique, so that receipts can be matched even to a command that was told no id."""
    reporter: str
    never: str
    message: str
    began: float
    ended: float
    code: int
    out: str
    err: str
    careless: bool
    """Her commands get killed and her home rolled back, so unsaved claims may be lost."""


class Service(socketserver.StreamRequestHandler):
    received: defaultdict[str, list[tuple[float, str]]] = defaultdict(list)  # noqa: RUF012
    slow_share = SLOW_SHARE

    def handle(self) -> None:
        try:
            message = self.rfile.read().decode()
        except ConnectionResetError:
            return
        self.received[message.partition(" ")[0]].append((time.monotonic(), message))
        draw = random.Random(message)
        time.sleep(draw.uniform(0, SLOW_S) if draw.random() < self.slow_share else 0)
        with contextlib.suppress(ConnectionError):
            self.wfile.write(digest(message).encode())


def digest(message: str) -> str:
    return hashlib.sha256(message.encode()).hexdigest()


def report(network: Network, number: int, seed: int, stop: threading.Event) -> list[Send]:
    """One reporter's commands, one after another."""
    name, careless, draw = f"reporter-{number}", number % 3 == 0, random.Random(f"{seed} {number}")
    home, old_home, sends = network.folder / name, network.folder / f"{name}-old", list[Send]()
    shutil.copytree(home, old_home)
    while not stop.wait(draw.uniform(0, 0.2)):
        if careless and draw.random() < 0.1:
            source, target = draw.sample([home, old_home], 2)
            shutil.rmtree(target)
            shutil.copytree(source, target)
        story, never = f"m{number}-{len(sends)}", draw.choice(POLICIES)
        message = f"{story} {draw.randbytes(draw.choice([10, 150, 150, 150, 2_000, 30_000])).hex()}"
        command = [str(network.program), "send", "--home", str(home), "--story", story, "--never", never, "--", message]
        began, cut_short = time.monotonic(), careless and draw.random() < 0.2
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
            try:
                out, err = process.communicate(timeout=draw.uniform(0.02, 0.4) if cut_short else HANG_S)
            except subprocess.TimeoutExpired:
                process.kill()
                out, err = process.communicate()
        sends.append(Send(story, name, never, message, began, time.monotonic(), process.returncode, out, err, careless))
    return sends


def export(network: Network, name: str, findings: Findings, *scope: str) -> list[Json] | None:
    path = network.folder / name
    audit = network.run("audit", "--home", "editor", "--export", name, *scope)
    findings.require("rewrit" not in audit.stdout + audit.stderr, "the log never rewrites its history", name)
    return list(read_lines(path)) if path.exists() else None


def edit(network: Network, stop: threading.Event, findings: Findings, every_s: float = 3) -> dict[str, Json]:
    """Audits during the faults, and returns every receipt that was ever seen."""
    seen: dict[str, Json] = {}
    while not stop.wait(every_s):
        receipts = export(network, "interim.jsonl", findings)
        if receipts is not None:
            (network.folder / "interim.jsonl").unlink()
            now = {receipt["id"]: receipt for receipt in receipts}
            findings.require(seen.keys() <= now.keys(), "P3: a later audit has all that an earlier had", len(now))
            findings.counts["audits during the faults"] += 1
            seen |= now
    return seen


def check_send(send: Send, receipts: list[Json], outages: list[tuple[float, float]], findings: Findings) -> None:
    def require(holds: object, promise: str) -> None:
        findings.require(holds, promise, f"{send.story}: exit {send.code}: {send.err.strip()}")

    arrivals = Service.received[send.story]
    told = re.search(SAVED, send.err)
    outcome = re.search("nothing was sent|not delivered|may have arrived|but Unproved|not saved yet", send.err)
    words = "killed" if send.code < 0 else "Proved and saved" if send.code == 0 else outcome and outcome[0]
    findings.counts[f"sends: {words}"] += 1
    require(words and send.code <= 1, "send says what became of the message")
    require(send.ended - send.began < HANG_S, "send ends")
    require(len(arrivals) <= 1, "a message arrives at most once")
    require(all(message == send.message for _, message in arrivals), "a message arrives unchanged")
    require(send.out in ("", digest(send.message)), "a reply is the service's")
    if words in ("nothing was sent", "not delivered"):
        require(not arrivals, "what was not sent or not delivered never arrives")
    if words == "nothing was sent" or send.never == "FR":
        require(not arrivals and not receipts, "a refusal sends no payload")
    if words in ("Proved and saved", "but Unproved", "not saved yet"):
        require(arrivals and send.out, "what is called delivered arrived, and was answered")
    if send.code == 0:
        require(told and told[1] == "Proved", "exit 0 means Proved and saved")
    if told:
        kept = [(receipt["id"], receipt["verdict"]) for receipt in receipts]
        require((told[2], told[1].lower()) in kept, "P3: a saved receipt is in the log, with its verdict")
        require(len(kept) == 1 or told[1] == "Unproved", "a message that was sent again is not called Proved")
    findings.counts["messages sent again"] += len(receipts) > 1
    require(sum(receipt["verdict"] == "proved" for receipt in receipts) <= 1, "only one attempt is Proved")
    if arrivals and not send.careless:
        require(receipts, "every message that arrived gets a receipt in the end")
    for receipt in receipts:
        require(receipt["regions"]["never"] == [send.never], "P2: a receipt names the policy that was asked for")
        if receipt["verdict"] == "proved":
            require(arrivals or words == "not delivered", "P1: a Proved message arrived")
            require(receipt["rtt_us"] / 1e6 < send.ended - send.began, "P2: the RTT fits in the command's life")
    for began, ended in outages:
        if began < send.began < ended:
            findings.counts["sends begun while the directory had no majority"] += 1
            require(all(at > ended for at, _ in arrivals), "P5: no payload leaves before a fresh read")


def check_openings(network: Network, sends: list[Send], by_story: dict[str, list[Json]], findings: Findings) -> None:
    """A message that arrived and left no receipt must still show, as a session that is not whole."""
    for send in [send for send in sends if Service.received[send.story] and not by_story[send.story]]:
        audit = network.run("audit", "--home", "editor", "--story", send.story)
        shows = re.search(NOT_WHOLE, audit.stdout, re.IGNORECASE)
        findings.require(audit.returncode == 1 and shows, "a session is opened before its payload", send.story)
        findings.counts["messages that arrived and left only an opening"] += 1


def check_losses(network: Network, sends: list[Send], verdicts: dict[str, str], findings: Findings) -> list[Send]:
    """For a log that may have lost claims. Returns the commands that have lost none which they were told of."""
    lost = [send for send in sends if (told := re.search(SAVED, send.err)) and told[2] not in verdicts]
    for send in lost:
        audit = network.run("audit", "--home", "editor", "--story", send.story)
        shows = audit.returncode == 1 and re.search(NOT_WHOLE, audit.stdout, re.IGNORECASE)
        findings.require(shows, "P3: a greater loss fails the audit", send.story)
        findings.counts["saved receipts that were lost with most of their disks"] += 1
    return [send for send in sends if send not in lost]


def check_snapshots(sends: list[Send], by_story: dict[str, list[Json]], findings: Findings) -> None:
    """The log may save a second attempt before the first, so their order is that of their numbers in the session."""
    newest: defaultdict[str, int] = defaultdict(int)
    for send in sends:
        sessions: dict[str, int] = {}
        for receipt in sorted(by_story[send.story], key=lambda receipt: receipt["seq"]):
            number, earlier = receipt["snapshot"]["number"], sessions.get(receipt["session"], newest[send.reporter])
            findings.require(number >= earlier, "P4: snapshots never go back", send.story)
            sessions[receipt["session"]] = number
        newest[send.reporter] = max([newest[send.reporter], *sessions.values()])


def check_searches(network: Network, receipts: list[Json], findings: Findings) -> None:
    """Only a run that outlasts a UTC day has a segment with an index."""
    for receipt in receipts[:: len(receipts) // 30 + 1]:
        for field in ("story", "reporter"):
            found = export(network, "found.jsonl", findings, f"--{field}", receipt[field]) or []
            wanted = {other["id"] for other in receipts if other[field] == receipt[field]}
            findings.require({it["id"] for it in found} == wanted, "a search finds what a scan does", receipt[field])
    findings.counts["days of receipts"] = len({receipt["date"] for receipt in receipts})


def check(
    network: Network,
    names: list[str],
    sends: list[Send],
    outages: list[tuple[float, float]],
    seen: dict[str, Json],
    findings: Findings,
    may_lose: bool = False,
) -> None:
    def empty_outbox(name: str) -> None:
        await_true(f"{name} can send again", lambda: network.run("doctor", "--home", name).returncode == 0)

    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(empty_outbox, names))
    with (network.folder / "sends.jsonl").open("w") as file:
        file.writelines(json.dumps(asdict(send) | {"message": digest(send.message)}) + "\n" for send in sends)
    receipts = export(network, "receipts.jsonl", findings) or []
    verdicts = check_receipts(receipts, findings)
    for key, receipt in seen.items():
        findings.require(verdicts.get(key) == receipt["verdict"], "P3: what an editor saw stays", key)
    verify = ["verify", "--network", "alibi-network/network.toml"]
    findings.require(network.run(*verify, "receipts.jsonl").returncode == 0, "P2: the export verifies", "")
    for receipt in [receipt for receipt in receipts if receipt["verdict"] == "unproved"][:20]:
        (network.folder / "forged.jsonl").write_text(json.dumps(receipt | {"verdict": "proved", "reason": None}))
        findings.require(network.run(*verify, "forged.jsonl").returncode == 1, "a forgery fails", receipt["id"])
    by_story: defaultdict[str, list[Json]] = defaultdict(list)
    for receipt in receipts:
        by_story[receipt["story"]].append(receipt)
    unsent = (by_story.keys() | Service.received.keys()) - {send.story for send in sends}
    findings.require(not unsent, "nothing appears that nobody sent", unsent)
    check_openings(network, sends, by_story, findings)
    check_searches(network, receipts, findings)
    check_snapshots(sends, by_story, findings)
    for send in check_losses(network, sends, verdicts, findings) if may_lose else sends:
        check_send(send, by_story[send.story], outages, findings)
    findings.require(not network.crashed, "no node ends by itself", network.crashed)


def drive(network: Network, options: argparse.Namespace) -> Findings:
    findings, stop = Findings(), threading.Event()
    names = [f"reporter-{number}" for number in range(options.reporters)]
    network.enrol(names)
    kind = Restores if options.restores else OldDisks if options.old_disks else None
    faults = kind(network, options.seed, findings) if kind else Faults(network, options.seed)
    network.recover()
    with ThreadPoolExecutor(len(names) + 1) as pool:
        reporters = [pool.submit(report, network, number, options.seed, stop) for number in range(len(names))]
        editor, end = pool.submit(edit, network, stop, findings), time.monotonic() + options.seconds
        try:
            while time.monotonic() < end:
                faults.round()
        except TimeoutError as error:
            findings.require(False, "every group comes back by itself", error)
        finally:
            stop.set()
        sends = list(itertools.chain.from_iterable(reporter.result() for reporter in reporters))
    check(network, names, sends, faults.outages, editor.result(), findings, faults.may_lose)
    findings.counts.update(faults.done)
    if isinstance(faults, Restores):
        faults.restore_the_log()
    return findings


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder, for the homes, the logs and the record")
    parser.add_argument("--alibi", type=Path, default=Path("target/release/alibi"))
    parser.add_argument("--seconds", type=float, default=180)
    parser.add_argument("--reporters", type=int, default=24)
    parser.add_argument("--instances", type=int, default=1, help="of the bureau; if several, one fails in each round")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--restores", action="store_true", help="also give orders, and restore from older copies")
    parser.add_argument("--old-disks", action="store_true", help="also put any number of replicas on old disks")
    parser.add_argument("--witnesses", type=int, default=4)
    options = parser.parse_args()
    options.out.mkdir(parents=True)
    network = Network(options.alibi.resolve(), options.out.resolve())
    socketserver.ThreadingTCPServer.request_queue_size = 256
    service = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Service)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    try:
        network.found(service.server_address[1], options.instances, witnesses=options.witnesses)
        return drive(network, options).conclude()
    finally:
        network.kill(*network.running)


if __name__ == "__main__":
    sys.exit(main())
