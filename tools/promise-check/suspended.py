#!/usr/bin/env python3
"""Restores the directory from before a landmark's suspension. Its survey must stay void, whoever restarts.

Each case is first run with no suspension, to show that nothing else would keep the landmark from its surveyed disc.
"""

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
# Longer than anchors take to return after their surveys.
WATCH_S = 4
# The watch also lasts this many times as long as the landmark took to return with no suspension.
WATCH_FACTOR = 3
# Long enough for a landmark to have timed its neighbours, and to have that on its disk.
SETTLE_S = 8
# Long enough for the way from Rome and back.
FROM_ROME_S = 0.02
SWITCH = Switch()


def status(network: Network) -> Json:
    """It asks from a copy of the operator's folder, so that the real one learns nothing."""
    shutil.copytree(network.homes.parents[1], network.folder / "copy", ignore=lambda *_: ["hosts"], dirs_exist_ok=True)
    answer: Json = json.loads(network.run("status", "--json", "--home", "copy").stdout)
    return answer


def lists_the_mast(network: Network) -> bool:
    """With its surveyed disc. One that another anchor has proved holds it wherever it is."""
    listing = status(network)["listing"]
    anchors = listing["anchors"] if listing else []
    return any(it["name"] == "mast" and it["radius_m"] is not None and not it["proved_from"] for it in anchors)


def survey(network: Network, anchor: str) -> None:
    await_true(f"{anchor} is surveyed", lambda: network.run("admin", "resurvey", anchor).returncode == 0)


def list_the_mast(network: Network) -> None:
    SWITCH.delays_s[port_of(MAST)] = FROM_ROME_S
    network.recover()
    survey(network, "mast")
    await_true("every anchor is listed", lambda: status(network)["healthy"] and lists_the_mast(network))


def move_the_mast(network: Network) -> None:
    """It answers far too soon for Rome. Then delay hides that again, so that only its suspension keeps it out."""
    SWITCH.delays_s.clear()
    await_true("the mast is suspended", lambda: not lists_the_mast(network))
    SWITCH.delays_s[port_of(MAST)] = FROM_ROME_S


def restore(network: Network, case: tuple[str, str], moved: bool) -> None:
    """Lists the mast, backs up, and restores. The case says what becomes of the mast, and of the other anchors."""
    backup, old_disk = (network.folder / f"{what} {case} {moved}" for what in ("backup", "disk"))
    list_the_mast(network)
    time.sleep(SETTLE_S)
    network.run("admin", "backup", str(backup), check=True)
    shutil.copytree(network.data(MAST), old_disk)
    if moved:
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
    for anchor in ("tower", "paris"):
        survey(network, anchor)


def start_afresh(network: Network) -> None:
    network.kill(MAST)
    for anchor in ("tower", "paris"):
        network.run("admin", "resurvey", anchor, PLACE, check=True)
    time.sleep(2)


def unmoved_return_s(network: Network, case: tuple[str, str]) -> float:
    restore(network, case, moved=False)
    begun = time.monotonic()
    survey(network, "mast")
    await_true(f"the mast returns with no suspension, {case}", lambda: lists_the_mast(network))
    took_s = time.monotonic() - begun
    start_afresh(network)
    return took_s


def check(network: Network, _: argparse.Namespace, findings: Findings) -> None:
    layout = f'[[landmark]]\nsteady = true\nname = "mast"\naddress = "{network.ip}:7301"\nplace = "{ROME}"\n'
    (network.folder / "more.toml").write_text(layout)
    network.run("admin", "add", "more.toml", check=True)
    network.learn_homes()
    network.variables[MAST] = SWITCH.seam(port_of(MAST))
    for case in itertools.product(["running", "restarted", "on an old disk", "wiped"], ["running", "restarted"]):
        watch_s = max(WATCH_S, WATCH_FACTOR * unmoved_return_s(network, case))
        findings.counts["returns with no suspension"] += 1
        restore(network, case, moved=True)
        end, seen = time.monotonic() + watch_s, False
        while time.monotonic() < end:
            seen |= lists_the_mast(network)
        findings.require(not seen, "no survey outlasts a restore", case)
        findings.counts["restores from before a suspension"] += 1
        start_afresh(network)


if __name__ == "__main__":
    os.environ.update(SWITCH.seam())
    sys.exit(trial.run(check, socketserver.BaseRequestHandler, __doc__, seconds=0))
