#!/usr/bin/env python3
"""Posts items while nodes and stores fail, and then loses an editor's machine. Checks P8 and the certificates."""

import argparse
import itertools
import json
import random
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from findings import Findings
from network import Network, await_true
from stored import HANG_S, StoreFaults, content, run_with_inbox

SECOND_KEYS = ["none", "a spare", "another editor", "a spare that is moved late"]
Items = dict[str, str]
"""For each id, the item's message, which is also its file's name."""


def post(network: Network, reporter: str, story: str, seed: int, stop: threading.Event) -> Items:
    """Some commands are killed. Returns the items whose ids were printed."""
    draw, items = random.Random(f"{seed} {reporter} {story}"), Items()
    for number in itertools.count():
        if stop.wait(draw.uniform(0, 1)):
            break
        name = f"{story}-{reporter}-{number}"
        (network.folder / name).write_bytes(content(name, is_file=True))
        command = [str(network.program), "post", "--no-input", "--home", reporter, "--story", story, "-m", name, name]
        pipe = subprocess.PIPE
        with subprocess.Popen(command, cwd=network.folder, stdout=pipe, stderr=pipe, text=True) as process:
            try:
                out, _ = process.communicate(timeout=draw.uniform(0.1, 1.5) if draw.random() < 0.3 else HANG_S)
            except subprocess.TimeoutExpired:
                process.kill()
                out, _ = process.communicate()
        items |= dict.fromkeys(out.split()[-1:], name)
    return items


class Story:
    def __init__(self, network: Network, findings: Findings, reporters: list[str], label: str) -> None:
        self.network, self.findings, self.reporters, self.label = network, findings, reporters, label
        self.items = Items()

    def add_editor(self, role: str) -> str:
        name = f"{self.label}-{role}"
        self.network.run("admin", "add-editor", name, "--story", self.label, "--out", name, check=True)
        return name

    def move_spare(self, editor: str) -> str:
        self.network.run("desk", "spare", "--home", editor, "--out", f"{editor}-spare", check=True)
        return f"{editor}-spare"

    def fetch(self, editor: str) -> subprocess.CompletedProcess[str]:
        return self.network.run("desk", "fetch", "--home", editor, "--out", f"{editor}/items")

    def post_under(self, faults: StoreFaults, editor: str, seed: int) -> None:
        stop = threading.Event()

        def keep_fetching() -> None:
            while not stop.wait(1):
                self.fetch(editor)

        with ThreadPoolExecutor(len(self.reporters) + 1) as pool:
            posting = [pool.submit(post, self.network, name, self.label, seed, stop) for name in self.reporters]
            pool.submit(keep_fetching)
            try:
                time.sleep(2)
                faults.round()
            finally:
                stop.set()
        for each in posting:
            self.items |= each.result()

    def run_outboxes(self) -> set[str]:
        """Returns the story's items of which a sender still has her copy."""

        def run(reporter: str) -> list[str]:
            await_true("an outbox is sent", lambda: self.network.run("outbox", "--home", reporter).returncode == 0)
            listed = json.loads(self.network.run("outbox", "--home", reporter, "--list", "--json", check=True).stdout)
            return [item["id"] for item in listed["items"] + listed["kept"]]

        with ThreadPoolExecutor(len(self.reporters)) as pool:
            return self.items.keys() & itertools.chain.from_iterable(pool.map(run, self.reporters))

    def is_whole(self, folder: Path) -> bool:
        name = self.items[folder.name]
        file = folder / "files" / name
        is_same = file.exists() and file.read_bytes() == content(name, is_file=True)
        return is_same and (folder / "message.txt").read_text() == name

    def check_fetch(self, editor: str, promise: str) -> None:
        fetch, require = self.fetch(editor), self.findings.require
        require(fetch.returncode == 0, "the desk misses nothing", fetch.stdout[-500:] + fetch.stderr[-500:])
        for item, name in self.items.items():
            folder = self.network.folder / editor / "items" / item
            require(self.is_whole(folder), promise, name)
            certificate = [str(folder / "certificate.json"), "--network", "alibi-network/network.toml"]
            verify = self.network.run("verify", *certificate, "--file", name)
            require(verify.returncode == 0, "no kill spoils a certificate", (name, verify.stdout, verify.stderr))

    def lose_an_editor(self, second_key: str, faults: StoreFaults, seed: int) -> None:
        network, require = self.network, self.findings.require
        first, holder = self.add_editor("first"), None
        if second_key == "a spare":
            holder = self.move_spare(first)
        if second_key == "another editor":
            holder = self.add_editor("second")
        self.post_under(faults, first, seed)
        self.run_outboxes()
        self.check_fetch(first, "P7: an editor gets each item whose id was printed")
        if not holder:
            require(self.run_outboxes() == self.items.keys(), "P8: with one key, she keeps her copy", self.label)
        if second_key == "a spare that is moved late":
            holder = self.move_spare(first)
        if holder:
            require(not self.run_outboxes(), "P8: with two keys, she deletes what an editor has", self.label)
        shutil.rmtree(network.folder / first)
        network.run("admin", "revoke", first, check=True)
        successor = self.add_editor("successor")
        self.move_spare(successor)
        if self.items:
            require(self.fetch(successor).returncode == 1, "a fetch fails for what she cannot open", self.label)
        if holder:
            handing = network.run("desk", "hand-over", "--home", holder, "--story", self.label)
            require(handing.returncode == 0, "P8: the second key hands over", handing.stderr)
        self.run_outboxes()
        self.check_fetch(successor, "P8: an item outlasts its editor's machine")
        self.findings.counts[f"items whose editor was lost, with this second key: {second_key}"] += len(self.items)


def drive(network: Network, options: argparse.Namespace) -> Findings:
    findings, names = Findings(), [f"reporter-{number}" for number in range(options.reporters)]
    network.enrol(names)
    # It would be a second key of every story.
    network.run("admin", "revoke", "editor", check=True)
    faults, end = StoreFaults(network, options.seed), time.monotonic() + options.seconds
    network.recover()
    kinds = faults.random.sample(SECOND_KEYS, len(SECOND_KEYS))
    for number, kind in enumerate(itertools.cycle(kinds)):
        if number >= len(kinds) and time.monotonic() > end:
            break
        Story(network, findings, names, f"story-{number}").lose_an_editor(kind, faults, options.seed)
    findings.require(not network.crashed, "no node ends by itself", network.crashed)
    findings.counts.update(faults.done)
    return findings


if __name__ == "__main__":
    sys.exit(run_with_inbox(drive, __doc__))
