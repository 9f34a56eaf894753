#!/usr/bin/env python3
"""Kills the endpoint as it connects or writes to a service, which must not take a part of the message for the whole."""

import argparse
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from findings import Findings
from network import Network, await_true

MESSAGE = "x" * 65_000
ENDPOINT = "endpoint-7400"
# `status` connects to a service called inbox, and that connection would be taken for the message's.
SERVICE = "desk"
SEND = ["send", "--home", "reporter", "--service", SERVICE, "--", MESSAGE]


def slow_listener() -> socket.socket:
    """Small segments and a small window keep the sender's buffer from taking the whole message."""
    listener = socket.socket()
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2_048)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
    listener.bind(("127.0.0.1", 0))
    listener.listen()
    listener.settimeout(30)
    return listener


def is_connecting(port: int) -> bool:
    return f":{port:04X} 02 " in Path("/proc/net/tcp").read_text()


def kill_while_it_writes(network: Network, listener: socket.socket) -> socket.socket:
    with subprocess.Popen([network.program, *SEND], cwd=network.folder) as send:
        connection, _ = listener.accept()
        time.sleep(0.5)
        network.kill(ENDPOINT)
        send.kill()
    return connection


def kill_as_it_connects(network: Network, listener: socket.socket) -> socket.socket:
    """A full queue delays the handshake, which the kernel then finishes while the endpoint is paused."""
    listener.listen(0)
    with (
        socket.create_connection(listener.getsockname()),
        subprocess.Popen([network.program, *SEND], cwd=network.folder) as send,
    ):
        await_true("the endpoint connects", lambda: is_connecting(listener.getsockname()[1]))
        network.pause(ENDPOINT)
        listener.accept()
        connection, _ = listener.accept()
        network.kill(ENDPOINT)
        send.kill()
    return connection


def check(network: Network, findings: Findings) -> None:
    listener = slow_listener()
    network.found(listener.getsockname()[1], service=SERVICE)
    network.enrol(["reporter"])
    for kill in (kill_while_it_writes, kill_as_it_connects):
        network.recover()
        await_true("all is well", lambda: network.run("status").returncode == 0)
        try:
            length = len(kill(network, listener).makefile("rb").read())
            findings.require(length == len(MESSAGE), "a message that ends cleanly is whole", (kill.__name__, length))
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
