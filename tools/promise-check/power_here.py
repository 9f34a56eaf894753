#!/usr/bin/env python3
"""Runs `power.py` on one machine. Each host is a group of processes on a loop device, which a cut robs of its unsynced writes."""

import argparse
import contextlib
import fcntl
import itertools
import json
import os
import random
import shutil
import signal
import socket
import socketserver
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from findings import read_lines
from keeping import Calendar
from network import await_true
from power import S3_PORT
from power_orders import latest

COUNTS = {"directory": 3, "log": 3, "witnesses": 5, "bureaus": 3, "stores": 2, "editor": 1}
HOSTS = {role: [f"127.0.{n}.{m + 1}" for m in range(count)] for n, (role, count) in enumerate(COUNTS.items(), 1)}
EDITOR, OPERATOR, REPORTERS = HOSTS["editor"][0], "operator", ["reporters-0", "reporters-1"]
NODES = [ip for role in ("directory", "log", "witnesses", "bureaus") for ip in HOSTS[role]]
DEEDS = ["hold", "release", "prune", "backup"]
FOLDER = "alibi-network"
# EXT4_IOC_SHUTDOWN, and its flag for leaving the journal unflushed.
SHUT_DOWN, NO_FLUSH = 0x8004587D, 2


def shell(*words: object) -> None:
    subprocess.run([str(word) for word in words], check=True)


class Unsigning(socketserver.BaseRequestHandler):
    """Passes requests to an S3 server without their signatures, since its date does not turn with the hosts'."""

    def handle(self) -> None:
        def pour(source: socket.socket, sink: socket.socket) -> None:
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    sink.sendall(data.replace(b"\r\nauthorization: ", b"\r\nx-unsigned-by: "))
            with contextlib.suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)

        with contextlib.suppress(OSError), socket.create_connection((self.request.getsockname()[0], S3_PORT + 1)) as far:
            threading.Thread(target=pour, args=(far, self.request), daemon=True).start()
            pour(self.request, far)


class Site:
    def __init__(self, program: Path, out: Path) -> None:
        self.program, self.out, self.record = program, out, out / "record"
        self.record.mkdir()
        self.calendar = Calendar(out)
        self.running: dict[str, list[subprocess.Popen[bytes]]] = {}
        self.turn = threading.Lock()
        self.dropped = 0
        for host in [*NODES, OPERATOR, *REPORTERS, EDITOR]:
            (out / host).mkdir()
            if host != EDITOR:
                shell("truncate", "-s", "3G", out / f"{host}.img")
                shell("mkfs.ext4", "-q", "-m0", "-J", "size=8", "-E", "nodiscard", out / f"{host}.img")
                self.mount(host)
            (out / host / "hosts.json").write_text(json.dumps(HOSTS))

    def mount(self, host: str) -> None:
        shell("mount", "-o", "loop,commit=300", self.out / f"{host}.img", self.out / host)

    def spawn(self, host: str, *command: object) -> subprocess.Popen[bytes]:
        words = [str(word) for word in command]
        with (self.out / "hosts.log").open("ab") as log:
            process = subprocess.Popen(words, cwd=self.out / host, stdout=log, stderr=log, process_group=0)
        self.running.setdefault(host, []).append(process)
        return process

    def act(self, host: str, act: str) -> subprocess.Popen[bytes]:
        script = Path(__file__).resolve().with_name("power.py")
        return self.spawn(
            host, sys.executable, script, act, ".", "--alibi", self.program, "--ip", host, "--record", self.record
        )

    def do(self, host: str, act: str) -> None:
        if self.act(host, act).wait():
            raise RuntimeError(f"`{act}` failed on {host}: see {self.out / 'hosts.log'}")

    def copy(self, path: str, host: str) -> None:
        """From the operator's host, whole or not at all."""
        draft, place = self.out / host / "draft", self.out / host / path
        place.parent.mkdir(parents=True, exist_ok=True)
        shell("cp", "-aT", self.out / OPERATOR / path, draft)
        shell("sync", "-f", draft)
        draft.rename(place)
        shell("sync", place.parent)

    def boot(self, host: str) -> None:
        self.act(host, "order" if host == OPERATOR else "send" if host in REPORTERS else "serve")

    def cut(self, hosts: list[str]) -> None:
        def tell(word: signal.Signals) -> None:
            for process in itertools.chain.from_iterable(self.running[host] for host in hosts):
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, word)

        tell(signal.SIGSTOP)
        unsynced = os.urandom(64)
        for host in hosts:
            (self.out / host / f"control-{unsynced.hex()[:8]}").write_bytes(unsynced)
            folder = os.open(self.out / host, os.O_RDONLY)
            fcntl.ioctl(folder, SHUT_DOWN, struct.pack("I", NO_FLUSH))
            os.close(folder)
        tell(signal.SIGKILL)
        for host in hosts:
            for process in self.running.pop(host):
                process.wait()
            self.remount(host)
            self.dropped += all(it.read_bytes() != unsynced for it in (self.out / host).glob("control-*"))

    def remount(self, host: str) -> None:
        command = ["umount", str(self.out / host)]
        await_true(f"{host} is idle", lambda: not subprocess.run(command, capture_output=True, check=False).returncode)
        self.mount(host)

    def carry_witnesses(self) -> None:
        """The operator's part in a change of witnesses."""
        while True:
            time.sleep(1)
            with self.turn:
                for home in (self.out / OPERATOR / FOLDER).glob("hosts/*/witness-*"):
                    path, host = str(home.relative_to(self.out / OPERATOR)), home.parent.name
                    if not (self.out / host / path).exists():
                        self.copy(path, host)
                        self.spawn(host, self.program, "witness", "--home", path)
                self.copy(f"{FOLDER}/network.toml", EDITOR)

    def found(self, weed: Path) -> None:
        users = {"identities": [{"name": "anonymous", "actions": ["Admin", "Read", "Write", "List"]}]}
        (self.out / "users.json").write_text(json.dumps(users))
        for ip in HOSTS["stores"]:
            (self.out / ip).mkdir()
            options = (
                f"-dir=. -ip={ip} -ip.bind={ip} -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=200"
            )
            options += f" -volume.minFreeSpace=0 -filer.localSocket=f.sock -s3 -s3.ip.bind={ip} -s3.localSocket=s.sock"
            options += f" -s3.port={S3_PORT + 1} -s3.config=../users.json"
            front = socketserver.ThreadingTCPServer((ip, S3_PORT), Unsigning, bind_and_activate=False)
            front.daemon_threads, front.request_queue_size = True, 256
            front.server_bind()
            front.server_activate()
            threading.Thread(target=front.serve_forever, daemon=True).start()
            # It names a socket in /tmp after each of these.
            for part in "master", "volume", "filer", "s3":
                options += f" -{part}.port.grpc={random.randrange(20_000, 30_000)}"
            self.spawn(ip, weed, "server", *options.split())
        for ip, name in itertools.product(HOSTS["stores"], ["inbox", "receipts"]):
            retrying = ["--retry", 90, "--retry-delay", 1, "--retry-all-errors", "--noproxy", "*"]
            shell("curl", "-sf", *retrying, "-X", "PUT", f"http://{ip}:{S3_PORT}/{name}")
        self.do(OPERATOR, "found")
        self.copy(FOLDER, EDITOR)
        for host in NODES:
            self.copy(f"{FOLDER}/hosts/{host}", host)
        for host in [*NODES, EDITOR]:
            self.boot(host)
        self.do(OPERATOR, "enrol")
        shutil.rmtree(self.out / EDITOR / FOLDER / "hosts")
        shell("cp", "-a", self.out / OPERATOR / FOLDER, self.out / EDITOR)
        for path, host in ("editor", EDITOR), ("reporters.json", EDITOR), ("early", REPORTERS[0]):
            self.copy(path, host)
        for home, host in zip(sorted((self.out / OPERATOR).glob("reporter-*")), itertools.cycle(REPORTERS)):
            self.copy(home.name, host)
        shell("sync", "-f", self.out / OPERATOR)

    def await_order(self, deed: str) -> None:
        """Returns once the operator has begun one, or at last during any."""
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            try:
                if any(
                    it["deed"] == deed and "ended" not in it for it in latest(self.record / "orders.jsonl", "number")
                ):
                    return
            except json.JSONDecodeError:
                pass
            time.sleep(0.01)

    def read(self) -> bool:
        self.do(EDITOR, "read")
        *_, reading = read_lines(self.record / "readings.jsonl")
        return "stories" in reading and reading["holds"] is not None

    def is_well(self) -> bool:
        return not self.spawn(OPERATOR, self.program, "status").wait()


def victims(draw: random.Random) -> list[str]:
    everyone = [*NODES, OPERATOR, *REPORTERS]
    group = HOSTS[draw.choice(["directory", "log", "witnesses", "bureaus"])]
    return draw.choice([everyone, everyone, [OPERATOR, *group], draw.sample(everyone, len(everyone) // 2)])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--alibi", type=Path, default=Path("target/release/alibi"))
    parser.add_argument("--weed", type=Path, required=True, help="SeaweedFS, whose two servers keep their power")
    parser.add_argument(
        "--days", type=int, default=7, help="each has a cut during a hold, a release, a prune and a backup"
    )
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    if os.getpid() != 1:
        apart = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*apart, sys.executable, *sys.argv])
    shell("ip", "link", "set", "lo", "up")
    options.out.mkdir(parents=True)
    site, draw = Site(options.alibi.resolve(), options.out.resolve()), random.Random(options.seed)
    site.found(options.weed.resolve())
    threading.Thread(target=site.carry_witnesses, daemon=True).start()
    for host in [OPERATOR, *REPORTERS]:
        site.boot(host)
    for day in range(options.days):
        for deed in DEEDS:
            time.sleep(draw.uniform(3, 8))
            site.await_order(deed)
            time.sleep(draw.uniform(0, 0.2))
            with site.turn:
                site.cut(hosts := victims(draw))
                print(f"day {day}: cut {len(hosts)} hosts, aiming at a {deed}", flush=True)
                for host in hosts:
                    site.boot(host)
        await_true("the log can be read", site.read)
        site.calendar.turn()
    # The last order may be a change of witnesses, which must end.
    await_true("the last order ends", lambda: "ended" in latest(site.record / "orders.jsonl", "number")[-1])
    for process in (people := [site.running[host][-1] for host in [OPERATOR, *REPORTERS]]):
        process.terminate()
    for process in people:
        process.wait()
    await_true("all is well", site.is_well)
    for host in HOSTS["bureaus"]:
        site.do(host, "stock")
    told = (site.out / "hosts.log").stat().st_size
    code = site.act(EDITOR, "check").wait()
    print((site.out / "hosts.log").read_bytes()[told:].decode(errors="replace"))
    print(f"The control: {site.dropped} cuts of a host dropped an unsynced write.")
    return code or int(not site.dropped)


if __name__ == "__main__":
    sys.exit(main())
