"""Runs a check on a new network that is taken down afterwards."""

import argparse
import socketserver
import tempfile
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from findings import Findings
from network import Network


@contextmanager
def founded(alibi: Path, handler: type[socketserver.BaseRequestHandler], instances: int = 1) -> Iterator[Network]:
    """`handler` is the bureau's service."""
    service = socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    with tempfile.TemporaryDirectory() as folder:
        network = Network(alibi.resolve(), Path(folder))
        try:
            network.found(service.server_address[1], instances)
            yield network
        finally:
            network.kill(*network.running)


def run(
    check: Callable[[Network, argparse.Namespace, Findings], None],
    handler: type[socketserver.BaseRequestHandler],
    description: str | None,
    seconds: float,
) -> int:
    """`seconds` is the default length. Returns the exit status."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--alibi", type=Path, default=Path("target/release/alibi"))
    parser.add_argument("--seconds", type=float, default=seconds)
    parser.add_argument("--seed", type=int, default=1)
    options, findings = parser.parse_args(), Findings()
    with founded(options.alibi, handler) as network:
        check(network, options, findings)
    return findings.conclude()
