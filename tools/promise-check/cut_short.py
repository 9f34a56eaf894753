#!/usr/bin/env python3
"""Kills the endpoint while it writes to a slow service, which must not take a part of the message for the whole."""

import argparse
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from findings import Findings
from network import PLACE, Network

MESSAGE = "x" * 65_000


def slow_listener() -> socket.socket:
    """Small segments and a small window keep the sender's buffer from taking the whole message."""
    listener = socket.socket()
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2_048)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
    listener.bind(("127.0.0.1", 0))
    listener.listen()
    listener.settimeout(30)
    return listener


def check(network: Network, findings: Findings) -> None:
    listener = slow_listener()
    network.found(listener.getsockname()[1])
    invitation = network.run("admin", "invite", "reporter", check=True).stdout.strip()
    network.run("join", invitation, "--home", "reporter", "--at", PLACE, "--fixed", "--never", "WS", check=True)
    with subprocess.Popen([network.program, "send", "--home", "reporter", MESSAGE], cwd=network.folder) as send:
        connection, _ = listener.accept()
        time.sleep(0.5)
        network.kill("endpoint-7400")
        send.kill()
    try:
        length = len(connection.makefile("rb").read())
        findings.require(length == len(MESSAGE), "a message that ends cleanly is whole", f"{length} bytes")
    except ConnectionResetError:
        findings.counts["messages ended by a reset"] += 1


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alibi", type=Path, default=Path("target/release/alibi"))
    findings = Findings()
    with tempfile.TemporaryDirectory() as folder:
        network = Network(parser.parse_args().alibi.resolve(), Path(folder))
        try:
            check(network, findings)
        finally:
            network.kill(*network.running)
    return findings.conclude()


if __name__ == "__main__":
    sys.exit(main())
