"""Rounds of faults. In each, every group meets one and so do the witnesses, and none has more than one bad disk."""

import random
import shutil
import time
from collections import Counter
from pathlib import Path

from network import DIRECTORY, GROUPS, Network, await_true, port_of

OUTAGES = ["kill all", "kill all for long", "pause two", "wipe the only other copy", "wipe a stranded leader"]
KINDS = ["kill", "pause", "wipe", "roll back", "corrupt", *OUTAGES]
WITNESS_KINDS = ["kill", "pause", "kill all", "pause all", "replace"]
# Only a set that can spare one witness survives these.
WITNESS_LOSSES = ["roll back", "wipe", "replace beside an old disk"]


class Faults:
    def __init__(self, network: Network, seed: int) -> None:
        self.network, self.random = network, random.Random(seed)
        self.done: Counter[str] = Counter()
        self.outages: list[tuple[float, float]] = []
        """The spans in which no majority of the directory ran."""
        self.may_lose = False
        """Whether most of a shard's disks have gone back, which may lose a claim that was saved."""
        for group in [*GROUPS, network.witnesses()]:
            for name in group:
                self.back_up(name)

    def backup_of(self, name: str) -> Path:
        return self.network.folder / "backups" / name

    def back_up(self, name: str) -> None:
        self.network.kill(name)
        shutil.rmtree(self.backup_of(name), ignore_errors=True)
        shutil.copytree(self.network.data(name), self.backup_of(name))
        self.network.start(name)

    def corrupt(self, name: str) -> None:
        self.network.kill(name)
        for path in sorted(self.network.data(name).rglob("*")):
            if path.is_file() and path.stat().st_size and self.random.random() < 0.5:
                content = bytearray(path.read_bytes())
                content[self.random.randrange(len(content.rstrip(b"\0")) or 1)] ^= 0x10
                path.write_bytes(content)
        self.network.start(name)

    def strike(self, kind: str, group: list[str]) -> None:
        network = self.network
        first, second, third = self.random.sample(group, 3)
        match kind:
            case "kill":
                self.back_up(first)
                network.kill(first)
            case "pause":
                network.pause(first)
            case "wipe":
                network.replace_disk(first, None)
            case "roll back":
                network.replace_disk(first, self.backup_of(first))
            case "corrupt":
                self.corrupt(first)
            case "kill all":
                network.kill(*group)
            case "kill all for long":
                # Long enough for sessions to move to another shard.
                network.kill(*group)
                time.sleep(5)
            case "pause two":
                network.pause(first, second)
            case "wipe the only other copy":
                # The first misses what the others commit, and then could form a majority with an empty disk.
                network.kill(first)
                time.sleep(2)
                network.pause(second)
                network.replace_disk(third, None)
                network.start(first)
            case "wipe a stranded leader":
                # Whatever it calls saved while alone is lost with its disk.
                leader = next((name for name in group if network.is_set("leader", name)), first)
                network.kill(*(name for name in group if name != leader))
                time.sleep(1)
                network.replace_disk(leader, None)
        self.done[f"replica faults: {kind}"] += 1

    def replace_witness(self, old: str) -> None:
        """The old one is left running."""
        network = self.network
        new = f"witness-{max(map(port_of, network.witnesses())) + 1}"
        addresses = [f"{network.ip}:{port_of(name)}" for name in (old, new)]
        order = ["admin", "replace-witness", addresses[0], "--new", addresses[1], "--wait-s"]
        await_true("a new witness is named", lambda: new in network.run(*order, "0").stdout)
        network.learn_homes()
        del network.commands[old]
        network.start(new)
        await_true("a new witness joins", lambda: network.run(*order, "30").returncode == 0)
        self.back_up(new)

    def strike_witnesses(self) -> None:
        network, everyone = self.network, self.network.witnesses()
        first, *others = self.random.sample(everyone, len(everyone))
        kind = self.random.choice(WITNESS_KINDS + (WITNESS_LOSSES if len(everyone) >= 4 else []))
        match kind:
            case "kill":
                self.back_up(first)
                network.kill(first)
            case "pause":
                network.pause(first)
            case "kill all":
                network.kill(*everyone)
            case "pause all":
                network.pause(*everyone)
            case "replace":
                self.replace_witness(first)
            case "roll back":
                network.replace_disk(first, self.backup_of(first))
            case "wipe":
                network.kill(first)
                shutil.rmtree(network.data(first))
                self.replace_witness(first)
            case "replace beside an old disk":
                network.replace_disk(others[0], self.backup_of(others[0]))
                self.replace_witness(first)
        self.done[f"witness faults: {kind}"] += 1

    def trouble_an_instance(self) -> None:
        """Its clients are warned. After a stall it still runs what they sent, which must then have gone to no other."""
        network = self.network
        instances = [name for name in network.commands if name.startswith("endpoint")]
        if len(instances) < 2:
            return
        name, kind = self.random.choice(instances), self.random.choice(["stalled", "restarted"])
        if kind == "stalled":
            network.pause(name)
            time.sleep(self.random.choice([0.1, 0.5, 1, 3]))
            network.resume(name)
        else:
            network.kill(name)
            time.sleep(self.random.uniform(0, 2))
            network.start(name)
        self.done[f"faults: one of several instances {kind}"] += 1
        time.sleep(1)

    def round(self) -> None:
        network, began = self.network, None
        self.trouble_an_instance()
        if self.random.random() < 0.1:
            network.kill(*network.running)
            began = time.monotonic()
            self.done["faults: every node killed at once"] += 1
        else:
            self.strike_witnesses()
            for group in GROUPS:
                kind = self.random.choice(KINDS)
                self.strike(kind, group)
                if group is DIRECTORY and kind in OUTAGES:
                    began = time.monotonic()
            struck = [name for group in [*GROUPS, network.witnesses()] for name in group]
            other = self.random.choice([name for name in network.commands if name not in struck])
            stop = self.random.choice([network.kill, network.pause])
            if other in network.running:
                stop(other)
            self.done[f"faults: {other.rsplit('-', 1)[0]} killed or paused"] += 1
            volunteers = [name for name in network.running if name.startswith("volunteer")]
            network.kill(self.random.choice(volunteers))
            self.done["faults: volunteer killed or paused"] += 1
        time.sleep(self.random.uniform(0.3, 3))
        if began:
            self.outages.append((began, time.monotonic()))
        network.recover()
        time.sleep(self.random.uniform(1, 3))
