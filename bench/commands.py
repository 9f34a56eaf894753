#!/usr/bin/env python3
"""Times every command on small and large inputs, and checks that each did its job.

    bench/commands.py [--alibi PROGRAM] [--tiny] [offline] [network] [inbox] [month] [distances]

`network` starts one on loopback, with five replicas a group. `inbox` and `month` do too, and fill its inbox or its
archive; `month` needs `cc`. `distances` serves the world `demo`.
"""

import argparse
import asyncio
import hashlib
import itertools
import json
import math
import os
import random
import re
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")
PLACE = "48.8566,2.3522"
POLICY = ("--never", "WS")
STREAMS = 100
# From Madrid, from Sydney, and from Madrid under `echo`.
SENDERS = ("never-once", "going-around", "virtual")
PATIENCE_S = 120
# An archive that has not changed for so many seconds has all that it is going to.
SETTLED_LOOKS = 10


class Bench:
    """Runs the program in the current folder."""

    def __init__(self, program: Path, receipts: int, is_tiny: bool) -> None:
        self.program, self.receipts, self.is_tiny = program, STREAMS if is_tiny else receipts, is_tiny

    def sizes(self, *sizes: T) -> tuple[T, ...]:
        """A tiny run takes only the first."""
        return sizes[:1] if self.is_tiny else sizes

    def run(self, *arguments: str) -> str:
        return subprocess.run([self.program, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout

    def time(self, label: str, says: str, *arguments: str, repeats: int = 3, status: int = 0) -> float:
        """Prints a row of the table, and returns its median. `{n}` in an argument is the number of the run.

        A stall can have a sound command refused, so a run that exits 1 is counted apart, and another is made.
        """
        seconds, cpu, deadline = [], [], time.monotonic() + PATIENCE_S
        for number in itertools.count():
            command = [str(self.program), *(argument.replace("{n}", str(number)) for argument in arguments)]
            with Path("said").open("w") as said:
                start = time.monotonic()
                child = subprocess.Popen(command, stdout=said, stderr=said)
                _, ending, usage = os.wait4(child.pid, 0)
            took, code = time.monotonic() - start, os.waitstatus_to_exitcode(ending)
            if code == status and says in Path("said").read_text():
                seconds.append(took)
                cpu.append(usage.ru_utime + usage.ru_stime)
            elif code != 1 or time.monotonic() > deadline:
                raise SystemExit(f"{label} failed: {Path('said').read_text()[-2000:]}")
            if len(seconds) == self.sizes(1, repeats)[-1]:
                break
        failures = f"; {number + 1 - len(seconds)} more failed" * (number >= len(seconds))
        row(label, seconds, f"{statistics.median(cpu):.2f} s of CPU{failures}")
        return statistics.median(seconds)

    @contextmanager
    def running(self, log: str, *arguments: str, **environment: str) -> Iterator[None]:
        with Path(log).open("w") as said:
            child = subprocess.Popen([self.program, *arguments], stdout=said, stderr=said, env=os.environ | environment)
        try:
            yield
        finally:
            child.terminate()
            child.wait()


def row(label: str, seconds: list[float], note: str) -> None:
    print(f"| {label} | {statistics.median(seconds):.3f} | {max(seconds):.3f} | {note} |", flush=True)


def await_words(log: str, words: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while words not in Path(log).read_text():
        if time.monotonic() > deadline:
            raise SystemExit(f"{log} never said {words!r}: {Path(log).read_text()[-2000:]}")
        time.sleep(0.05)


def await_success(words: str, *command: str | Path) -> str:
    """Repeats a command until it succeeds with these words, and returns all that it said."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode == 0 and words in done.stdout:
            return done.stdout
        if time.monotonic() > deadline:
            raise SystemExit(f"{command[1]} never said {words!r}: {done.stdout}{done.stderr}")
        time.sleep(0.2)


def write_layout(name: str, ip: str, shards: int, landmarks: int) -> None:
    logs = [[f"{ip}:{10000 + 5 * shard + n}" for n in range(5)] for shard in range(shards)]
    directory = [f"{ip}:{7000 + 2 * n}" for n in range(5)]
    text = f'name = "bench"\ndirectory = {directory}\nlog_shards = {logs}\nplanners = ["{ip}:7200"]\n'
    for n in range(landmarks):
        text += f'[[landmark]]\nname = "mast-{n}"\naddress = "{ip}:{20000 + n}"\nplace = "{PLACE}"\nsteady = true\n'
    text += f'[[endpoint]]\nname = "paris"\naddress = "{ip}:7400"\nplace = "{PLACE}"\nsteady = true\n'
    Path(name).write_text(text + f'services.inbox.address = "{ip}:7800"\nservices.echo.address = "{ip}:7801"\n')


def write_area(name: str, polygons: int, corners: int) -> None:
    """Ragged islands, scattered over central Asia."""

    def ring() -> list[list[float]]:
        lon, lat, size = random.uniform(55, 110), random.uniform(35, 60), 8 / math.sqrt(polygons)
        turns = ((2 * math.pi * n / corners, size * random.uniform(0.9, 1)) for n in range(corners))
        points = [[round(lon + r * math.cos(a), 6), round(lat + r * math.sin(a), 6)] for a, r in turns]
        return [*points, points[0]]

    Path(name).write_text(json.dumps({"type": "MultiPolygon", "coordinates": [[ring()] for _ in range(polygons)]}))


def offline(bench: Bench) -> None:
    explain = ("explain", "--from", "Lyon, FR", "--to", "Nantes, FR")
    bench.time("explain, 1 country", "at most", *explain, "--never", "KZ")
    bench.time("explain, every country but one", "at most", *explain, "--only", "FR")
    by_two = ("explain", "--from", "Lyon, FR", "--via", "Lyon, FR", "--via", "Osaka", "--to", "Osaka")
    bench.time("explain, never-twice", "first stage", *by_two, "--alliance", "NATO")
    for polygons, corners in bench.sizes((1, 8), (1, 500_000), (20_000, 25)):
        write_area("area.json", polygons, corners)
        label = f"explain, GeoJSON of {polygons:,} x {corners:,} corners"
        bench.time(label, "at most", *explain, "--never-area", "area.json")
    for shards, landmarks in bench.sizes((1, 1), (20, 400)):
        write_layout("layout.toml", "127.0.0.1", shards, landmarks)
        label = f"init, {7 + 5 * shards + landmarks} nodes"
        bench.time(label, "endpoint", "init", "layout.toml", "--home", f"{shards}-{{n}}")
    for scale in bench.sizes("0.01", "1", "10"):
        bench.time(f"lab world, scale {scale}", "", "lab", "world", "fenwater", "--scale", scale, "--out", "world-{n}")
        for world in Path().glob("world-*"):
            shutil.rmtree(world)


async def chatter(ip: str, round_trips: int) -> None:
    """Makes about this many round trips through the proxy, to an echo service."""

    async def echo(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while data := await reader.read(100):
            writer.write(data)
        writer.close()

    async def talk() -> None:
        reader, writer = await asyncio.open_connection(ip, 1080)
        writer.write(b"\x05\x01\x00\x05\x01\x00\x03\x04echo\x00\x07")
        await reader.readexactly(12)
        for _ in range(round_trips // STREAMS):
            writer.write(word := random.randbytes(8))
            if await reader.readexactly(8) != word:
                raise SystemExit("the proxy changed a message")
        writer.write_eof()
        await reader.read()
        writer.close()

    async with await asyncio.start_server(echo, ip, 7801, backlog=STREAMS):
        await asyncio.gather(*(talk() for _ in range(STREAMS)))


def audits(bench: Bench, story: str) -> None:
    audit = ("audit", "--home", "editor", "--story", story, *POLICY)
    report, deadline = None, time.monotonic() + PATIENCE_S
    while not report:
        done = subprocess.run([bench.program, *audit, "--json"], capture_output=True, text=True, check=False)
        report = json.loads(done.stdout).get("report")
        if time.monotonic() > deadline and not report:
            raise SystemExit(f"the audit gave no report: {done.stderr}")
    # One Unproved round trip fails the story, and its audit is as much work.
    status, says = done.returncode, "" if done.returncode else "passed"
    count = f"{report['proved']:,} receipts{', failing' * status}"
    bench.time(f"audit, {count}", says, *audit, status=status)
    bench.time(f"audit --page, {count}", says, *audit, "--page", "out", status=status)
    for kind in ["export", "bundle"]:
        bench.time(f"audit --{kind}, {count}", says, *audit, f"--{kind}", "out", status=status)
        label = f"verify that {kind}, {Path('out').stat().st_size / 1e6:,.2f} MB"
        if status == 0:
            bench.time(label, "Proved", "verify", "out", "--network", "editor/network.toml")
    Path("out").unlink()


class Network:
    """One on loopback, whose nodes each stack runs until it closes."""

    def __init__(self, bench: Bench) -> None:
        self.bench, self.ip = bench, f"127.{random.randrange(1, 255)}.{random.randrange(256)}.1"
        write_layout("layout.toml", self.ip, shards=1, landmarks=1)
        bench.run("init", "layout.toml")

    def homes(self, role: str) -> list[Path]:
        return [home for home in Path("alibi-network/hosts", self.ip).glob(f"{role}-*") if home.is_dir()]

    def start(self, stack: ExitStack, *roles: str, **environment: str) -> None:
        for role in roles:
            for home in self.homes(role):
                stack.enter_context(self.bench.running(f"{home.name}.log", role, "--home", str(home), **environment))

    def start_rest(self, stack: ExitStack) -> None:
        """All but the witnesses and the log, which must be running."""
        self.start(stack, "directory", "planner", "relay", "endpoint")
        for n in range(4):
            options = ("--network", "alibi-network/network.toml", "--place", PLACE, "--rate-mbit", "5000")
            relay = ("relay", "--home", f"relay-{n}", "--listen", f"{self.ip}:{7500 + n}", *options)
            stack.enter_context(self.bench.running(f"relay-{n}.log", *relay))
        stack.enter_context(self.bench.running("inbox.log", "inbox", "--folder", "inbox", "--listen", f"{self.ip}:7800"))
        await_success("4 volunteer relays", self.bench.program, "status")

    def add_people(self) -> None:
        self.bench.run("admin", "add-editor", "editor", "--all-stories", "--out", "editor")
        self.bench.run("join", self.bench.run("admin", "invite", "ana").strip(), "--home", "ana", "--at", PLACE, *POLICY)

    def chatter(self, story: str, round_trips: int) -> None:
        with self.bench.running("proxy.log", "proxy", "--home", "ana", "--story", story, "--listen", f"{self.ip}:1080"):
            await_words("proxy.log", "Listening")
            asyncio.run(chatter(self.ip, round_trips))


def network(bench: Bench) -> None:
    net = Network(bench)
    with ExitStack() as witnesses, ExitStack() as nodes:
        net.start(witnesses, "witness")
        net.start(nodes, "log")
        net.start_rest(nodes)

        bench.time("status", "All is well", "status")
        bench.time("admin invite", "alibi1-", "admin", "invite", "guest-{n}")
        invitation = bench.run("admin", "invite", "ana").strip()
        bench.time("join", "Joined", "join", invitation, "--home", "ana", "--at", PLACE, *POLICY, repeats=1)
        bench.time("doctor", "ready", "doctor", "--home", "ana")
        bench.time("send, the first ever", "Proved and saved", "send", "--home", "ana", "--story", "small", "x", repeats=1)
        for size in [1, 65_000]:
            send = ("send", "--home", "ana", "--story", "small", "--", "x" * size)
            bench.time(f"send, {size:,} B", "Proved and saved", *send, repeats=5)
        net.chatter("large", bench.receipts)
        bench.run("admin", "add-editor", "editor", "--all-stories", "--out", "editor")
        post = ("post", "--home", "ana", "--story", "items", "--no-input", "--message", "news")
        bench.time(f"post after {bench.receipts:,} receipts", "Proved", *post, repeats=100)
        bench.time("desk fetch of those items", " new", "desk", "fetch", "--home", "editor", "--out", "items", repeats=1)
        audits(bench, "small")
        audits(bench, "large")
        bench.time("backup of all that", "Backed up", "admin", "backup", "backup-{n}")
        bench.time("backup again", "Backed up", "admin", "backup", "backup-0")
        nodes.close()
        lost = ("--group", "directory", "--group", "log-0")
        bench.time("restore to ten replicas", "log-", "admin", "restore", "backup-0", *lost)


def store_items(count: int) -> None:
    """Leaves empty items of other stories in the inbox's folder, as it would have stored them."""
    Path("inbox/kept/files").mkdir(parents=True, exist_ok=True)
    for _ in range(count):
        file, item, shelf = (random.randbytes(16).hex() for _ in range(3))
        name = f"item-{item}-{shelf}.sealed"
        Path("inbox/files", file).mkdir(parents=True)
        Path("inbox/files", file, f"file-{name}").touch()
        record = f'name = "{name}"\nsize = 0\nsha256 = "{hashlib.sha256().hexdigest()}"\n# format 2\n'
        Path("inbox/kept/files", file).write_text(record)


def inbox(bench: Bench) -> None:
    net, count = Network(bench), 0
    with ExitStack() as nodes:
        net.start(nodes, "witness", "log")
        net.start_rest(nodes)
        net.add_people()
        bench.run("admin", "add-editor", "hers", "--story", "hers", "--out", "hers")
        fetch = ("desk", "fetch", "--home", "hers", "--out", "fetched")
        post = ("post", "--home", "ana", "--story", "hers", "--no-input", "--message", "news")
        for more in bench.sizes(10, 150_000 - 10):
            store_items(more)
            count += more
            bench.time(f"desk fetch among {count:,} items, the first", "", *fetch, repeats=1)
            for _ in bench.sizes(1, 2, 3):
                bench.time(f"post among {count:,} items", "Proved", *post, repeats=1)
                bench.time("desk fetch of that", " 1 new", *fetch, repeats=1)
            time.sleep(0 if bench.is_tiny else 5)
            bench.time("desk fetch with nothing new", " 0 new", *fetch, repeats=5)


def month(bench: Bench) -> None:
    """The log's clocks go a day ahead at each start, and it keeps nothing that its archive has."""
    net, days = Network(bench), bench.sizes(2, 30)[-1]
    source = Path(__file__).parent.parent / "cli/tests/log/date.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "date.so", source], check=True)
    with ExitStack() as nodes, ExitStack() as logs:
        net.start(nodes, "witness")
        net.start(logs, "log")
        net.start_rest(nodes)
        net.add_people()
        for day in range(days + 1):
            logs.close()
            for home in net.homes("log") * (day == days):
                stores = [str(Path(name).resolve()) for name in ("store-a", "store-b")]
                Path(home, "archive.toml").write_text(f"folders = {stores}\ndisk_gb = 1e-8\nsettle_s = 0\n")
            net.start(logs, "log", LD_PRELOAD=str(Path("date.so").resolve()), DAYS_AHEAD=str(day))
            await_success("Stored as", bench.program, "send", "--home", "ana", "--story", "daily", "news")
            if day < days:
                net.chatter("streams", max(STREAMS, bench.receipts // days))
        seen: list[str] = []
        while len(seen) < SETTLED_LOOKS or len(set(seen[-SETTLED_LOOKS:])) > 1:
            time.sleep(1)
            seen += re.findall("archive: .*", await_success("archive: ", bench.program, "status"))
        print(f"| {days} days, with this {seen[-1]} | | | |")
        audits(bench, "daily")
        audits(bench, "streams")


def distances(bench: Bench) -> None:
    """Times a new `send` from its start to its exit, and sets that against the RTT in its receipts."""
    bench.run("lab", "world", "demo", "--out", "world")
    with bench.running("serve.log", "lab", "serve", "world"):
        await_words("serve.log", "stays up")
        scripts, export = next(Path.cwd().glob("alibi-demo-*")), Path("receipts.jsonl").resolve()
        for name in bench.sizes(*(name for name in SENDERS if (scripts / name).exists())):
            reporter = Bench(scripts / name, 0, bench.is_tiny)
            send = ("send", "hello", "--service", "echo", "--story", name, "--never", "CN")
            reporter.time(f"send, {name}: the first ever", "Proved and saved", *send, repeats=1)
            took = reporter.time(f"send, {name}", "Proved and saved", *send, repeats=21)
            export.write_text("")
            audit = ("audit", "--story", name, "--export", export)
            subprocess.run([scripts / "editor", *audit], capture_output=True, check=False)
            rtts_us = (json.loads(line).get("rtt_us") for line in export.read_text().splitlines())
            if seconds := [us / 1e6 for us in rtts_us if us]:
                row("its round trip", seconds, f"the command takes {took / statistics.median(seconds):.2f} of these")


def main() -> None:
    parts = {part.__name__: part for part in (offline, network, inbox, month, distances)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--alibi", type=Path, default=Path(__file__).parent.parent / "target/release/alibi")
    parser.add_argument("--receipts", type=int, default=300_000, help="of the large story; each exports as 4 kB")
    parser.add_argument("--tiny", action="store_true", help="run each command once, on its smallest input")
    parser.add_argument("parts", nargs="*", default=list(parts))
    asked = parser.parse_args()
    bench = Bench(asked.alibi.resolve(), asked.receipts, asked.tiny)
    print("| Command | Median, s | Worst, s | Note |\n|---|---|---|---|")
    for name in asked.parts:
        with tempfile.TemporaryDirectory() as folder:
            os.chdir(folder)
            os.environ["TMPDIR"] = folder
            parts[name](bench)


if __name__ == "__main__":
    main()
