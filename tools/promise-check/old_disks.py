"""Rounds in which most or all of a group's disks go back, and a witness's too. The later disks are then put back."""

import shutil
import time

from faults import Faults
from findings import Findings, read_lines
from network import DIRECTORY, GROUPS, Network

# Time enough for a group to come up on its old disks, if it is going to.
WATCH_S = 6


class OldDisks(Faults):
    def __init__(self, network: Network, seed: int, findings: Findings) -> None:
        super().__init__(network, seed)
        self.findings, self.rounds = findings, 0
        (network.folder / "later").mkdir()

    def read_as(self, editor: str) -> set[str] | None:
        """She has forgotten her earlier audits, so only the witnesses can show her a loss."""
        folder = self.network.folder
        shutil.rmtree(folder / editor / "data", ignore_errors=True)
        (folder / "read.jsonl").unlink(missing_ok=True)
        self.network.run("audit", "--home", editor, "--export", "read.jsonl")
        return {it["id"] for it in read_lines(folder / "read.jsonl")} if (folder / "read.jsonl").exists() else None

    def go_back(self, group: list[str], old: list[str]) -> None:
        network, witnesses = self.network, self.network.witnesses()
        network.kill(*group)
        for name in old:
            shutil.rmtree(network.folder / "later" / name, ignore_errors=True)
            shutil.move(network.data(name), network.folder / "later" / name)
            shutil.copytree(self.backup_of(name), network.data(name))
        if len(witnesses) >= 4:
            witness = self.random.choice(witnesses)
            network.replace_disk(witness, self.backup_of(witness))
        for name in group:
            network.start(name)

    def round(self) -> None:
        network, require = self.network, self.findings.require
        self.rounds += 1
        revoked, forgetful = f"revoked-{self.rounds}", f"forgetful-{self.rounds}"
        for name in (revoked, forgetful):
            network.run("admin", "add-editor", name, "--all-stories", "--out", name, check=True)
        group = GROUPS[self.rounds % len(GROUPS)]
        for name in group:
            self.back_up(name)
            network.recover()
        super().round()
        network.run("admin", "revoke", revoked, check=True)
        before = self.read_as(forgetful) or set()
        old = self.random.sample(group, self.random.choice([2, 3, 3]))
        self.may_lose |= group is not DIRECTORY and len(old) < len(group)
        self.go_back(group, old)
        time.sleep(WATCH_S)
        after = self.read_as(forgetful)
        require(after is None or before <= after, "P3: no audit reads a log that lacks what an earlier one read", old)
        require(self.read_as(revoked) is None, "a revoked editor stays out", revoked)
        is_up = all(network.is_set("caught_up", name) for name in group)
        if not is_up:
            status = network.run("status", "--json").stdout
            require("group_gone_back" in status, "a group that stays down on old disks says so", status)
            for name in old:
                network.replace_disk(name, network.folder / "later" / name)
        self.done[f"{len(old)} old disks of {len(group)}: the group {'went on' if is_up else 'stayed down'}"] += 1
        network.recover()
