"""The operator's orders while machines lose power, what an editor reads meanwhile, and what each reading must have."""

import datetime
import json
import math
import random
import re
import shutil
import threading
import time
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from findings import Findings, Json, read_lines
from network import Network
from receipts import check_receipts

DEEDS = {"hold": 30, "release": 40, "prune": 20, "replace-witness": 6, "backup": 4}
KEPT_DAYS = 2
# A hold on these reporters is placed on that day and never released. Before it, prunes can delete whole segments.
STANDING_REPORTERS, STANDING_FROM_DAY = 4, 4


def day_of(at: float) -> datetime.date:
    return datetime.datetime.fromtimestamp(at, datetime.UTC).date()


def append(file: Path, line: Json) -> None:
    with file.open("a") as lines:
        lines.write(json.dumps(line) + "\n")


def latest(file: Path, key: str) -> list[Json]:
    """A command has a line before it begins and another once it has ended, so that a power loss leaves the first."""
    return list({line[key]: line for line in read_lines(file)}.values()) if file.exists() else []


def keys_of(network: Network) -> dict[str, str]:
    keys: dict[str, str] = json.loads((network.folder / "reporters.json").read_text())
    return keys


def witnesses_in(folder: Path) -> set[str]:
    return {it["address"] for it in tomllib.loads((folder / "network.toml").read_text())["witnesses"]["members"]}


def standing(orders: list[Json]) -> dict[str, list[str]]:
    """Each hold's reporters."""
    released = {it["name"] for it in orders if it["deed"] == "release"}
    return {it["name"]: it["keys"] for it in orders if it["deed"] == "hold" and it["name"] not in released}


def witnesses_after(orders: list[Json], hosts: list[str]) -> list[str]:
    """Each change takes out the oldest, and puts the new one on the host that has none."""
    every = [f"{ip}:7910" for ip in hosts[:-1]] + [it["new"] for it in orders if it["deed"] == "replace-witness"]
    return every[1 - len(hosts) :]


def next_order(orders: list[Json], keys: list[str], hosts: list[str]) -> Json:
    number, today, holds = len(orders), day_of(time.time()), standing(orders)
    draw = random.Random(number)
    deed, loose = draw.choices(list(DEEDS), list(DEEDS.values()))[0], sorted(holds.keys() - {"standing"})
    name, held = f"case-{number}", draw.sample(keys, 2)
    if orders and "standing" not in holds and (today - day_of(orders[0]["began"])).days >= STANDING_FROM_DAY:
        deed, name, held = "hold", "standing", keys[:STANDING_REPORTERS]
    if deed == "prune":
        before = str(today - datetime.timedelta(KEPT_DAYS))
        words, keeps = ["retention", deed, "--before", before], [key for some in holds.values() for key in some]
        return {"deed": deed, "words": words, "before": before, "keys": keeps}
    if deed == "replace-witness":
        changes = sum(it["deed"] == deed for it in orders)
        old, new = witnesses_after(orders, hosts)[0], f"{hosts[(changes - 1) % len(hosts)]}:{7911 + changes}"
        return {"deed": deed, "words": ["admin", deed, old, "--new", new, "--wait-s", "30"], "new": new}
    if deed == "backup":
        # A folder is refused once its last day has grown and been pruned.
        return {"deed": deed, "words": ["admin", deed, f"backup-{today}"]}
    if deed == "release" and loose:
        name = draw.choice(loose)
        return {"deed": deed, "words": ["retention", deed, name], "name": name}
    words = ["retention", "hold", name, "--unseen", *(word for key in held for word in ("--reporter", key))]
    return {"deed": "hold", "words": words, "name": name, "keys": held}


def give_orders(network: Network, hosts: list[str], record: Path, stop: threading.Event) -> None:
    """As the runbook says, a command that fails or is cut short is run again."""
    file, keys = record / "orders.jsonl", list(keys_of(network).values())
    orders = latest(file, "number")
    while not stop.wait(0.3):
        if not orders or "ended" in orders[-1]:
            order: Json = {"number": len(orders), "began": time.time(), "tries": 0}
            orders.append(order | next_order(orders, keys, hosts))
        order = orders[-1]
        order["tries"] += 1
        order.setdefault("her_witnesses", sorted(witnesses_in(network.folder / "alibi-network")))
        append(file, order)
        ran = network.run(*order["words"])
        order["said"] = (ran.stdout + ran.stderr)[-400:]
        # A repeated release succeeds, so the hold was lost.
        order["found_no_hold"] = "there is no hold called" in ran.stderr
        if ran.returncode == 0 or order["found_no_hold"]:
            order["ended"] = time.time()
        append(file, order)


def holds_in_the_network(network: Network) -> list[str] | None:
    """By a copy of the operator's folder from before her first order, which has nothing to add to the ledger."""
    copy = network.folder / "first-folder"
    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(network.folder / "alibi-network", copy)
    shown = network.run("retention", "show", "--home", copy.name)
    return None if shown.returncode else re.findall(r'(?m)^hold "(.*?)"', shown.stdout)


def read(network: Network, record: Path) -> None:
    """Notes the holds, and all that an editor with no memory is given."""
    began, export, findings = time.time(), network.folder / "receipts.jsonl", Findings()
    holds = holds_in_the_network(network)
    export.unlink(missing_ok=True)
    shutil.rmtree(network.folder / "editor" / "data", ignore_errors=True)
    audit = network.run("audit", "--home", "editor", "--export", export.name, "--json")
    reading: Json = {"began": began, "ended": time.time(), "holds": holds, "said": audit.stdout + audit.stderr[-400:]}
    stories: defaultdict[str, list[object]] = defaultdict(list)

    def noted() -> Iterator[Json]:
        for it in read_lines(export):
            stories[it["story"]].append([it["id"], it["verdict"], it["snapshot"]["number"], it["reporter"], it["date"]])
            yield it

    if export.exists():
        check_receipts(noted(), findings)
        reading |= {"stories": stories, "broken": findings.broken}
    append(record / "readings.jsonl", reading)


class Ledger:
    """What the orders say. One has taken effect by its end, and may have from its beginning."""

    def __init__(self, record: Path) -> None:
        self.orders = latest(record / "orders.jsonl", "number")

    def done_by(self, at: float) -> list[Json]:
        return [it for it in self.orders if it.get("ended", math.inf) < at]

    def begun_by(self, at: float) -> list[Json]:
        return [it for it in self.orders if it["began"] < at]

    @staticmethod
    def first_days(orders: list[Json], keys: list[str]) -> dict[str, str]:
        """For each reporter, the first day that those orders leave."""
        prunes = [it for it in orders if it["deed"] == "prune"]
        return {key: max((it["before"] for it in prunes if key not in it["keys"]), default="") for key in keys}

    def check_holds(self, reading: Json, findings: Findings) -> None:
        done, begun = self.done_by(reading["began"]), self.begun_by(reading["ended"])
        must = standing([it for it in begun if it["deed"] != "hold" or it["number"] < len(done)])
        may = standing([it for it in begun if it["deed"] != "release" or it["number"] < len(done)])
        is_right = must.keys() <= set(reading["holds"]) <= may.keys()
        findings.require(is_right, "the network has just the holds that stand", (reading["began"], reading["holds"]))
        findings.counts["readings of the holds"] += 1

    def check_orders(self, hosts: list[str], findings: Findings) -> None:
        for count, order in enumerate(self.orders):
            is_right = order["her_witnesses"] == sorted(witnesses_after(self.orders[:count], hosts))
            findings.require(is_right, "her folder has each change of witnesses that she was told of", order)
            is_lost = order.get("found_no_hold", False)
            findings.require(not is_lost, "a hold that she was told of is there to be released", order)
            findings.counts[f"orders: {order['deed']}"] += "ended" in order
            findings.counts[f"orders that she had to give again: {order['deed']}"] += order["tries"] > 1
