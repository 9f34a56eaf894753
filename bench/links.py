#!/usr/bin/env python3
"""Times an upload and a download on real processes, beside TCP with BBR over the same link, and checks every byte.

    cargo build --release -p alibi -p alibi-earth --bins --example link
    sudo bench/links.py [--echo] MBIT,RTT_MS,BUFFER_MS,LOSS_PERCENT[,JITTER_MS,STALLS_PER_S]...
    sudo bench/links.py --echo --slack-ms 25 --seconds 20 40,30,200,0.2,1,0.1 12,60,200,1,4,0.5   # Wi-Fi, and 4G

The reporter and the network each get a network namespace, and the link joins them. She forbids an area that is just far
enough away to leave the slack, before any jitter. Goodput is counted from ten RTTs after the first byte.
"""

import argparse
import ctypes
import fcntl
import json
import os
import re
import socket
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")
HER, FAR = (f"links-{os.getpid()}-{side}" for side in ("her", "far"))
HER_IP, FAR_IP = "10.61.0.1", "10.61.0.2"
PLACE = "0,10"
RELAYS = 12
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
CELL_BITS = 1228 * 8
# How far off a forbidden area on the equator must be for each millisecond of RTT, and the allowances on top.
DEGREES_PER_MS, ALLOWANCE_DEGREES = 211 / 2 / 111.3, 0.3


@dataclass
class Link:
    mbit: float
    rtt_ms: float
    buffer_ms: float
    loss_percent: float
    jitter_ms: float = 0
    stalls_per_s: float = 0


class Meter:
    """When each part of a transfer came."""

    def __init__(self) -> None:
        self.parts: list[tuple[float, bytes]] = []

    def read(self, source: socket.socket, sink: socket.socket | None = None) -> "Meter":
        with suppress(ConnectionError):
            while part := source.recv(1 << 20):
                self.parts.append((time.monotonic(), part))
                if sink:
                    sink.sendall(part)
            if sink:
                sink.shutdown(socket.SHUT_WR)
        return self

    def whole(self) -> bytes:
        return b"".join(part for _, part in self.parts)

    def mbit(self, link: Link, size: int) -> float:
        """The rate of the `size` useful bytes among them. Small talk before and after the bulk is left out."""
        times = [at for at, part in self.parts if len(part) > 500]
        start = times[0] + link.rtt_ms / 100
        share = sum(len(part) for at, part in self.parts if at > start) / len(self.whole())
        return share * size * 8e-6 / (times[-1] - start)


def within(space: str, make: Callable[[], T]) -> T:
    """Makes a socket or a device in a network namespace."""

    def enter() -> T:
        with Path("/run/netns", space).open() as handle:
            if ctypes.CDLL(None).setns(handle.fileno(), 0):
                raise SystemExit(f"cannot enter {space}")
        return make()

    with ThreadPoolExecutor(1) as pool:
        return pool.submit(enter).result()


def open_tun() -> int:
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"wan", TUN_WITHOUT_HEADER))
    return tun


def bbr(space: str) -> socket.socket:
    connection = within(space, socket.socket)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
    return connection


def serve(port: int, talk: Callable[[socket.socket], object]) -> None:
    listener = bbr(FAR)
    listener.bind(("", port))
    listener.listen()

    def attend(connection: socket.socket) -> None:
        with connection, suppress(OSError):
            talk(connection)

    def accept() -> None:
        while True:
            threading.Thread(target=attend, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


@contextmanager
def stopping(child: "subprocess.Popen[bytes]") -> Iterator[None]:
    try:
        yield
    finally:
        child.terminate()
        child.wait()


class Bench:
    def __init__(self, alibi: Path, link_program: Path, stack: ExitStack) -> None:
        self.alibi, self.link_program, self.stack = alibi, link_program, stack
        self.tuns = [self.make_space(HER, HER_IP), self.make_space(FAR, FAR_IP)]
        self.file, self.to_inbox = b"", Meter()

    def make_space(self, space: str, ip: str) -> int:
        subprocess.run(["ip", "netns", "add", space], check=True)
        self.stack.callback(subprocess.run, ["ip", "netns", "delete", space])
        tun = within(space, open_tun)
        steps = (
            f"link set lo up\nlink set wan up txqueuelen 10000\naddr add {ip}/24 dev wan\nroute add default dev wan\n"
        )
        subprocess.run(["ip", "-n", space, "-batch", "-"], input=steps, text=True, check=True)
        buffers = [f"net.ipv4.tcp_{way}mem=4096 131072 67108864" for way in "rw"]
        subprocess.run(["ip", "netns", "exec", space, "sysctl", "-q", *buffers], check=True)
        return tun

    def run(self, space: str, *arguments: str, check: bool = True) -> "subprocess.CompletedProcess[str]":
        command = ["ip", "netns", "exec", space, "timeout", "120", str(self.alibi), *arguments]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if check and done.returncode:
            raise SystemExit(done.stderr)
        return done

    def start(self, space: str, log: str, *arguments: str) -> "subprocess.Popen[bytes]":
        with Path(f"{log}.log").open("w") as said:
            return subprocess.Popen(["ip", "netns", "exec", space, self.alibi, *arguments], stdout=said, stderr=said)

    def join_by(self, link: Link) -> "subprocess.Popen[bytes]":
        numbers = map(
            str, [link.mbit, link.buffer_ms, link.rtt_ms, link.loss_percent / 100, link.jitter_ms, link.stalls_per_s]
        )
        command = ["chrt", "--fifo", "1", str(self.link_program), *numbers]
        return subprocess.Popen(command, stdin=self.tuns[0], stdout=self.tuns[1])

    def tap(self, endpoint: socket.socket) -> None:
        with bbr(FAR) as inbox, ThreadPoolExecutor(1) as pool:
            inbox.connect(("127.0.0.1", 7801))
            for connection in endpoint, inbox:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            pool.submit(Meter().read, inbox, endpoint)
            self.to_inbox.read(endpoint, inbox)

    def set_up(self, is_echoed: bool) -> None:
        groups = f'directory = ["{FAR_IP}:7000"]\nlog_shards = [["{FAR_IP}:7100"]]\nplanners = ["{FAR_IP}:7200"]\n'
        anchors = "".join(
            f'[[{kind}]]\nname = "{kind}"\naddress = "{FAR_IP}:{port}"\nplace = "{PLACE}"\nsteady = true\n'
            for kind, port in [("landmark", 7300), ("endpoint", 7400)]
        )
        services = 'services.inbox.address = "127.0.0.1:7800"\nservices.web.address = "127.0.0.1:8000"\n'
        Path("layout.toml").write_text(f'name = "links"\n{groups}{anchors}{services}')
        self.run(FAR, "init", "layout.toml")
        homes = [home for home in Path("alibi-network/hosts", FAR_IP).iterdir() if home.is_dir()]
        nodes = [[home.name.split("-")[0], "--home", str(home)] for home in homes]
        options = ["--network", "alibi-network/network.toml", "--place", PLACE, "--rate-mbit", "1000"]
        nodes += [
            ["relay", "--home", f"relay-{n}", "--listen", f"{FAR_IP}:{7500 + n}", *options] for n in range(RELAYS)
        ]
        for number, node in enumerate([*nodes, ["inbox", "--folder", "inbox", "--listen", "127.0.0.1:7801"]]):
            self.stack.enter_context(stopping(self.start(FAR, f"node-{number}", *node)))
        serve(7800, self.tap)
        serve(8000, lambda connection: connection.sendall(self.file))
        while f"{RELAYS} volunteer relays" not in self.run(FAR, "status", check=False).stdout:
            time.sleep(0.5)
        with stopping(self.join_by(Link(100, 1, 100, 0))):
            invitation = self.run(FAR, "admin", "invite", "ana").stdout.strip()
            self.run(
                HER, "join", invitation, "--home", "ana", "--at", PLACE, "--no-steady" if is_echoed else "--steady"
            )

    def by_tcp(self, link: Link) -> float:
        with bbr(HER) as connection:
            connection.connect((FAR_IP, 8000))
            return Meter().read(connection).mbit(link, len(self.file))

    def upload(self, link: Link) -> tuple[float, str]:
        self.to_inbox = Meter()
        done = self.run(HER, "send-file", "file", "--home", "ana", "--never-area", "area.json", "--json", check=False)
        Path("upload.log").write_text(done.stderr)
        is_stored = done.stdout and json.loads(done.stdout).get("stored_as")
        return self.to_inbox.mbit(link, len(self.file)) if is_stored else 0, done.stderr

    def download(self, link: Link) -> tuple[float, str]:
        meter, log = Meter(), Path("proxy.log")
        proxy = self.start(HER, "proxy", "proxy", "--home", "ana", "--never-area", "area.json")
        with stopping(proxy), bbr(HER) as connection, suppress(OSError):
            while "Listening" not in log.read_text() and proxy.poll() is None:
                time.sleep(0.05)
            connection.connect(("127.0.0.1", 1080))
            connection.sendall(b"\x05\x01\x00\x05\x01\x00\x03\x03web\x00\x50")
            connection.recv(12, socket.MSG_WAITALL)
            connection.settimeout(30)
            meter.read(connection)
        return meter.mbit(link, len(self.file)) if meter.whole() == self.file else 0, log.read_text()

    def measure(self, link: Link, slack_ms: float, seconds: float) -> None:
        limit_ms = link.rtt_ms + 2 * CELL_BITS / link.mbit / 1e3 + slack_ms
        west = (10 + ALLOWANCE_DEGREES + limit_ms * DEGREES_PER_MS + 180) % 360 - 180
        ring = [[west, -0.1], [west + 0.1, -0.1], [west + 0.1, 0.1], [west, 0.1], [west, -0.1]]
        Path("area.json").write_text(json.dumps({"type": "Polygon", "coordinates": [ring]}))
        self.file = os.urandom(int(link.mbit * 1e6 / 8 * seconds))
        Path("file").write_bytes(self.file)
        with stopping(self.join_by(link)):
            tcp = self.by_tcp(link)
            results = [self.upload(link), self.download(link)]
        cells = [f"{mbit / tcp:.0%} | {unproved_share(said):.2%}" for mbit, said in results]
        conditions = " | ".join(f"{number:g}" for number in vars(link).values())
        print(f"| {conditions} | {tcp:.2f} | {' | '.join(cells)} |", flush=True)


def unproved_share(said: str) -> float:
    """From the count that a command gives as it ends."""
    sizes = re.findall(r"(?:Proved and saved|Unproved) \(([\d.]+) ([kMG]?)B\)", said)[-2:]
    counts = [float(number) * 1000 ** " kMG".index(unit or " ") for number, unit in sizes]
    return counts[1] / sum(counts) if any(counts) else float("nan")


def main() -> None:
    release = Path(__file__).parent.parent / "target/release"
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--alibi", type=Path, default=release / "alibi")
    parser.add_argument("--link", type=Path, default=release / "examples/link")
    parser.add_argument("--echo", action="store_true", help="do not state her clock steady; it needs a virtual machine")
    parser.add_argument("--slack-ms", type=float, default=15, help="beyond the cells' own time on the link")
    parser.add_argument("--seconds", type=float, default=10, help="the file is what the link carries in this time")
    parser.add_argument("links", nargs="+", type=lambda text: Link(*map(float, text.split(","))))
    asked = parser.parse_args()
    with ExitStack() as stack:
        programs = asked.alibi.resolve(), asked.link.resolve()
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
        bench = Bench(*programs, stack)
        bench.set_up(asked.echo)
        print(
            "| Mbit/s | RTT, ms | Buffer, ms | Loss, % | Jitter, ms | Stalls a second "
            "| TCP, Mbit/s | Up, of TCP | Unproved | Down, of TCP | Unproved |"
        )
        print("|---" * 11 + "|")
        for link in asked.links:
            bench.measure(link, asked.slack_ms, asked.seconds)


if __name__ == "__main__":
    main()
