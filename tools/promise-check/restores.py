"""Rounds in which the operator gives orders, and then restores a group from a copy that is older than they are."""

import shutil
import time

from faults import Faults
from findings import Findings, read_lines
from network import DIRECTORY, PLACE, SHARDS, Network, await_true

HELD = [word for reporter in range(6) for word in ("--story", f"m{reporter}-0")]


def add_shard(network: Network, first_port: int) -> None:
    addresses = [f"{network.ip}:{first_port + number}" for number in range(3)]
    (network.folder / "more.toml").write_text(f"log_shards = [{addresses}]\n")
    network.run("admin", "add", "more.toml", check=True)
    network.learn_homes()
    network.recover()


class Restores(Faults):
    def __init__(self, network: Network, seed: int, findings: Findings) -> None:
        super().__init__(network, seed)
        self.findings, self.rounds = findings, 0

    def admin(self, *arguments: str) -> str:
        return self.network.run("admin", *arguments, check=True).stdout

    def reads(self, editor: str, story: str) -> bool:
        path = self.network.folder / "read.jsonl"
        path.unlink(missing_ok=True)
        self.network.run("audit", "--home", editor, "--story", story, "--export", path.name)
        return path.exists()

    def give_orders(self, revoked: str, narrowed: str) -> None:
        network = self.network
        self.admin("revoke", revoked)
        self.admin("stories", narrowed, "--story", "other")
        self.admin("resurvey", "tower", PLACE, "--steady", str(self.rounds % 2 == 0).lower())
        network.run("retention", "hold", f"case-{self.rounds}", *HELD, "--unseen", check=True)
        if self.rounds == 1:
            add_shard(network, 7120)

    def round(self) -> None:
        network, require = self.network, self.findings.require
        self.rounds += 1
        time.sleep(1)
        revoked, narrowed = f"revoked-{self.rounds}", f"narrowed-{self.rounds}"
        for name in (revoked, narrowed):
            self.admin("add-editor", name, "--all-stories", "--out", name)
        self.admin("backup", f"backup-{self.rounds}")
        self.back_up(DIRECTORY[0])
        network.recover()
        self.give_orders(revoked, narrowed)
        members = self.admin("members")
        super().round()
        network.kill(*DIRECTORY)
        began = time.monotonic()
        sources = {
            "the first backup": "backup-1",
            "the last backup": f"backup-{self.rounds}",
            "a replica's old folder": str(self.backup_of(DIRECTORY[0])),
        }
        source = self.random.choice(list(sources))
        self.admin("restore", sources[source], "--group", "directory")
        self.outages.append((began, time.monotonic()))
        self.done[f"restores of the directory from {source}"] += 1
        network.recover()
        require(self.admin("members") == members, "a restore leaves the roster as it was ordered", self.rounds)
        require(not self.reads(narrowed, "m1-0"), "a narrowed editor stays narrowed", narrowed)
        require(not self.reads(revoked, "m1-0"), "a revoked editor stays out", revoked)
        require(self.reads("editor", "m1-0"), "an editor reads on after a restore", self.rounds)
        await_true("all is well after a restore", self.is_well)

    def is_well(self) -> bool:
        """Every anchor waits for its survey after a restore."""
        status = self.network.run("status")
        if "a restore" in status.stdout:
            for anchor in ("tower", "paris"):
                self.admin("resurvey", anchor)
            self.done["surveys after a restore"] += 1
        return status.returncode == 0

    def restore_the_log(self) -> None:
        """This loses receipts, so it comes last."""
        network, require = self.network, self.findings.require
        network.kill(*SHARDS[0], *SHARDS[1], *DIRECTORY)
        self.admin("restore", "backup-1", "--group", "directory", "--group", "log-0", "--group", "log-1")
        network.recover()
        shown = network.run("retention", "show", check=True).stdout
        holds = [f"case-{number}" for number in range(1, self.rounds + 1)]
        require(all(hold in shown for hold in holds), "holds outlast a restore of the log", shown)
        audit = network.run("audit", "--home", "editor")
        require(audit.returncode == 1 and "rewrit" in audit.stdout + audit.stderr, "an editor sees it", audit.stdout)
        shutil.rmtree(network.folder / "editor" / "data")
        audit = network.run("audit", "--home", "editor", "--export", "restored.jsonl")
        require(audit.returncode == 1 and "restored" in audit.stdout, "so does one with no memory", audit.stdout)
        verify = network.run("verify", "--network", "alibi-network/network.toml", "restored.jsonl")
        require(verify.returncode == 0, "what a restored log holds still verifies", verify.stderr)
        pruned = network.run("retention", "prune", "--keep-days", "0", check=True).stdout
        audit = network.run("audit", "--home", "editor", "--export", "kept.jsonl")
        require(audit.returncode == 1 and "restored" in audit.stdout, "a salvage hides no loss", audit.stdout)
        had, kept = (list(read_lines(network.folder / name)) for name in ("receipts.jsonl", "kept.jsonl"))
        held = {it["id"] for it in had if it["story"] in HELD}
        still_held = {it["id"] for it in kept if it["story"] in HELD}
        require(held and held == still_held, "a prune keeps all that is held, on the replaced disks too", pruned)
        self.findings.counts["restores of the log"] += 1
