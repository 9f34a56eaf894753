#!/usr/bin/env python3
"""Traces a reporter's system calls from `join` on. Whatever is down, she must send only to volunteers."""

import argparse
import re
import subprocess
import sys
from pathlib import Path

import trial
from black_box import Service
from findings import Findings
from network import DIRECTORY, PLACE, SHARDS, Network

# Connecting a UDP socket sends nothing: it only asks the kernel for a route.
STRACE = ["strace", "-f", "-e", "trace=sendto,sendmsg,sendmmsg", "-o", "trace"]
COMMANDS = ["send hello", "send --never DE --bureau any hello", "send-file layout.toml", "doctor --never-twice"]


def trace(network: Network, command: str, findings: Findings) -> None:
    arguments = ["timeout", "8", str(network.program), *command.split(), "--home", "reporter"]
    subprocess.run(STRACE + arguments, cwd=network.folder, stdin=subprocess.DEVNULL, capture_output=True, check=False)
    for port in re.findall(r"sin6?_port=htons\((\d+)\)", (network.folder / "trace").read_text()):
        findings.counts["packets"] += 1
        findings.require(f"volunteer-{port}" in network.commands, "she sends only to volunteers", (command, port))
    findings.counts["commands"] += 1


def check(network: Network, findings: Findings) -> None:
    invitation = network.run("admin", "invite", "reporter", check=True).stdout.strip()
    trace(network, f"join {invitation} --at {PLACE} --never WS", findings)
    findings.require(findings.counts["packets"], "the trace shows her packets", "")
    volunteers = [name for name in network.commands if name.startswith("volunteer")]
    bureau = ["endpoint-7400", "endpoint-7401"]
    cooperative = [bureau[:1], bureau[1:], bureau, ["planner-7200"], DIRECTORY, SHARDS[0] + SHARDS[1]]
    for down in [[], volunteers[2:], volunteers, *cooperative]:
        network.kill(*down)
        for command in COMMANDS:
            trace(network, command, findings)
        network.recover()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--alibi", type=Path, default=Path("target/release/alibi"))
    options, findings = parser.parse_args(), Findings()
    with trial.founded(options.alibi, Service, instances=2) as network:
        check(network, findings)
    return findings.conclude()


if __name__ == "__main__":
    sys.exit(main())
