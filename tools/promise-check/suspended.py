#!/usr/bin/env python3
"""Restores the directory from before a landmark's suspension, which must last, whatever its disk and whoever restarts."""

import argparse
import itertools
import json
import os
import shutil
import socketserver
import sys
import time

import trial
from findings import Findings, Json
from network import DIRECTORY, PLACE, Network, await_true, port_of
from switch import Switch

MAST, OTHERS, ROME = "relay-7301", ["relay-7300", "endpoint-7400"], "41.9,12.5"
# Longer than anchors take to testify and return.
WATCH_S = 4
# Long enough for the way from Rome and back.
FROM_ROME_S = 0.02
SWITCH = Switch()


def status(network: Network) -> Json:
    """It asks from a copy of the operator's folder, so that the real one learns nothing."""
    shutil.copytree(network.homes.parents[1], network.folder / "copy", ignore=lambda *_: ["hosts"], dirs_exist_ok=True)
    answer: Json = json.loads(network.run("status", "--json", "--home", "copy").stdout)
    return answer


def lists_the_mast(network: Network) -> bool:
    """With the tower, or alone."""
    now = status(network)
    unlisted = [it["subject"] for it in now["problems"] if it["cause"] in ("place_unconfirmed", "anchor_unlisted")]
    landmarks = now["listing"]["landmarks"] if now["listing"] else 0
    return landmarks == 2 or landmarks == 1 and not any("mast" in subject for subject in unlisted)


def list_the_mast(network: Network) -> None:
    SWITCH.delays_s[port_of(MAST)] = FROM_ROME_S
    network.run("admin", "resurvey", "mast", ROME, check=True)
    network.recover()
    await_true("every anchor is listed", lambda: status(network)["healthy"] and lists_the_mast(network))


def move_the_mast(network: Network) -> None:
    """It answers far too soon for Rome. Then delay hides that again, so that only its suspension keeps it out."""
    SWITCH.delays_s.clear()
    await_true("the mast is suspended", lambda: not lists_the_mast(network))
    SWITCH.delays_s[port_of(MAST)] = FROM_ROME_S


def check(network: Network, _: argparse.Namespace, findings: Findings) -> None:
    layout = f'[[landmark]]\nname = "mast"\naddress = "{network.ip}:7301"\nplace = "{ROME}"\n'
    (network.folder / "more.toml").write_text(layout)
    network.run("admin", "add", "more.toml", check=True)
    network.learn_homes()
    network.variables[MAST] = SWITCH.seam(port_of(MAST))
    for case in itertools.product(["running", "restarted", "on an old disk", "wiped"], ["running", "restarted"]):
        backup, old_disk = (network.folder / f"{what} {case}" for what in ("backup", "disk"))
        list_the_mast(network)
        network.run("admin", "backup", str(backup), check=True)
        network.data(MAST).mkdir(exist_ok=True)
        shutil.copytree(network.data(MAST), old_disk)
        move_the_mast(network)
        time.sleep(1)
        network.kill(*DIRECTORY, *OTHERS * (case[1] == "restarted"))
        match case[0]:
            case "restarted":
                network.kill(MAST)
            case "on an old disk":
                network.replace_disk(MAST, old_disk)
            case "wiped":
                network.replace_disk(MAST, None)
        network.run("admin", "restore", str(backup), "--group", "directory", check=True)
        network.recover()
        end, seen = time.monotonic() + WATCH_S, False
        while time.monotonic() < end:
            seen |= lists_the_mast(network)
        findings.require(not seen, "a suspension outlasts a restore", case)
        findings.counts["restores from before a suspension"] += 1
        network.kill(MAST)
        for anchor in ("tower", "paris"):
            network.run("admin", "resurvey", anchor, PLACE, check=True)
        time.sleep(2)


if __name__ == "__main__":
    os.environ.update(SWITCH.seam())
    sys.exit(trial.run(check, socketserver.BaseRequestHandler, __doc__, seconds=0))
