#!/usr/bin/env python3
"""Carries connections through `alibi proxy` while nodes fail. Each end must see all the bytes, or a reset."""

import argparse
import random
import re
import signal
import socket
import socketserver
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import trial
from black_box import HANG_S, export
from faults import Faults
from findings import Findings
from network import PLACE, Network, await_true
from receipts import check_receipts

PROXIES, CONNECTIONS = 3, 3
NAME_BYTES = 8


def content(name: bytes) -> bytes:
    draw = random.Random(name)
    return draw.randbytes(draw.choice([0, 900, 40_000, 1_000_000]))


def read_all(connection: socket.socket) -> tuple[bytes, bool]:
    """What came, and whether it ended without a reset."""
    received = bytearray()
    try:
        while piece := connection.recv(1 << 16):
            received += piece
    except ConnectionError:
        return bytes(received), False
    return bytes(received), True


class Service(socketserver.BaseRequestHandler):
    uploads: list[tuple[bytes, bool]] = []  # noqa: RUF012

    def handle(self) -> None:
        received, whole = read_all(self.request)
        self.uploads.append((received, whole))
        if whole:
            try:
                self.request.sendall(content(received[:NAME_BYTES] + b"reply"))
            except ConnectionError:
                return


def keep_connecting(address: tuple[str, int], draw: random.Random, stop: threading.Event, findings: Findings) -> None:
    while not stop.wait(0.05):
        name = draw.randbytes(NAME_BYTES)
        with socket.create_connection(address, timeout=2 * HANG_S) as connection:
            try:
                connection.sendall(b"\5\1\0\5\1\0\3\5inbox\0\1")
                with connection.makefile("rb") as answers:
                    if answers.read(12)[3:4] != b"\0":
                        findings.counts["connections: refused"] += 1
                        continue
                connection.sendall(name + content(name))
                connection.shutdown(socket.SHUT_WR)
                received, whole = read_all(connection)
            except OSError as error:
                findings.require(not isinstance(error, TimeoutError), "a connection ends", name.hex())
                received, whole = b"", False
        wanted = content(name + b"reply")
        findings.require(received == wanted if whole else wanted.startswith(received), "a download is true", name.hex())
        findings.counts[f"connections: {'whole' if whole else 'reset'}"] += 1


def start_proxy(network: Network, number: int) -> subprocess.Popen[bytes]:
    name, log = f"proxy-{number}", network.folder / f"proxy-{number}.log"
    invitation = network.run("admin", "invite", name, check=True).stdout.strip()
    network.run("join", invitation, "--home", name, "--at", PLACE, "--never", "WS", check=True)
    command = [
        str(network.program),
        "proxy",
        "--home",
        name,
        "--story",
        name,
        "--listen",
        f"{network.ip}:{1080 + number}",
    ]
    with log.open("wb") as file:
        proxy = subprocess.Popen(command, cwd=network.folder, stdout=file, stderr=file)
    await_true("the proxy listens", lambda: f":{1080 + number}" in log.read_text())
    return proxy


def check_tally(network: Network, name: str, code: int, findings: Findings) -> None:
    verdicts = list(
        check_receipts(export(network, f"{name}.jsonl", findings, "--story", name) or [], findings).values()
    )
    log = (network.folder / f"{name}.log").read_text()
    findings.counts.update(re.findall(r"refused inbox.*", log))
    told = re.findall(r"([\d,]+) Proved and saved", log)[-1]
    findings.require(int(told.replace(",", "")) == verdicts.count("proved"), "P3: the log has what it counted", name)
    findings.require(code == 1 or "unproved" not in verdicts, "exit 0 means that all was Proved", name)


def check(network: Network, options: argparse.Namespace, findings: Findings) -> None:
    network.run("admin", "add-editor", "editor", "--all-stories", "--out", "editor", check=True)
    faults, stop, proxies = Faults(network, options.seed), threading.Event(), []
    network.recover()
    with ThreadPoolExecutor(PROXIES * CONNECTIONS) as pool:
        try:
            proxies += [start_proxy(network, number) for number in range(PROXIES)]
            programs = [
                pool.submit(
                    keep_connecting,
                    (network.ip, 1080 + n % PROXIES),
                    random.Random(f"{options.seed} {n}"),
                    stop,
                    findings,
                )
                for n in range(PROXIES * CONNECTIONS)
            ]
            end = time.monotonic() + options.seconds
            while time.monotonic() < end:
                faults.round()
                if faults.random.random() < 0.3:
                    network.kill("endpoint-7400")
                    network.recover()
                    faults.done["faults: endpoint killed or paused"] += 1
            stop.set()
            for program in programs:
                program.result()
        finally:
            stop.set()
            for proxy in proxies:
                proxy.send_signal(signal.SIGTERM)
    for number, proxy in enumerate(proxies):
        check_tally(network, f"proxy-{number}", proxy.wait(), findings)
    names = [received[:NAME_BYTES] for received, _ in Service.uploads if received]
    findings.require(len(names) == len(set(names)), "no upload arrives twice", "")
    for received, whole in Service.uploads:
        name, rest = received[:NAME_BYTES], received[NAME_BYTES:]
        is_true = received and rest == content(name) if whole else content(name).startswith(rest)
        findings.require(is_true, "an upload is true", (name.hex(), len(received), whole))
    findings.counts.update(faults.done)


if __name__ == "__main__":
    sys.exit(trial.run(check, Service, __doc__, seconds=90))
