"""A network on loopback, made and run with only the commands of an operator and volunteers."""

import os
import random
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

PLACE = "48.8566,2.3522"
DIRECTORY = ["directory-7000", "directory-7002", "directory-7004"]
SHARDS = [["log-7100", "log-7101", "log-7102"], ["log-7110", "log-7111", "log-7112"]]
GROUPS = [DIRECTORY, *SHARDS]
FIRST_WITNESS_PORT = 7910
VOLUNTEERS = 8
PATIENCE_S = 90


def await_true(what: str, check: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not check():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {PATIENCE_S} s: {what}")
        time.sleep(0.1)


def port_of(name: str) -> int:
    return int(name.rsplit("-", 1)[1])


def is_set(ip: str, gauge: str, port: int) -> bool:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(f"http://{ip}:{port}/metrics", timeout=2) as reply:
            return f"alibi_replica_{gauge} 1" in reply.read().decode()
    except OSError:
        return False


class Network:
    def __init__(self, program: Path, folder: Path, ip: str | None = None) -> None:
        self.program, self.folder = program, folder
        self.ip = ip or f"127.{random.randrange(1, 255)}.{random.randrange(256)}.{random.randrange(1, 255)}"
        self.homes = folder / "alibi-network" / "hosts" / self.ip
        self.commands: dict[str, list[str]] = {}
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.variables: dict[str, dict[str, str]] = {}
        self.crashed: list[str] = []

    def run(self, *arguments: str, check: bool = False) -> subprocess.CompletedProcess[str]:
        ran = subprocess.run([self.program, *arguments], cwd=self.folder, capture_output=True, text=True, check=False)
        if check and ran.returncode:
            raise RuntimeError(f"{arguments}: {ran.stderr}")
        return ran

    def found(self, service_port: int, instances: int = 1, service: str = "inbox", witnesses: int = 4) -> None:
        services = f'services.{service} = {{ address = "127.0.0.1:{service_port}", protocol = "custom" }}'
        self.found_with(services, instances, witnesses)

    def found_with(self, services: str, instances: int = 1, witnesses: int = 4) -> None:
        witnessing = [f"{self.ip}:{FIRST_WITNESS_PORT + number}" for number in range(witnesses)]
        addresses = [[f"{self.ip}:{port_of(name)}" for name in group] for group in GROUPS]
        bureau = "".join(
            f'[[endpoint]]\nsteady = true\nname = "paris"\naddress = "{self.ip}:{port}"\nplace = "{PLACE}"\n'
            f"{services}\n"
            for port in range(7400, 7400 + instances)
        )
        (self.folder / "layout.toml").write_text(
            f'name = "check"\ndirectory = {addresses[0]}\nlog_shards = {addresses[1:]}\n'
            f'planners = ["{self.ip}:7200"]\nwitnesses = {witnessing}\n'
            f'[[landmark]]\nsteady = true\nname = "tower"\naddress = "{self.ip}:7300"\nplace = "{PLACE}"\n{bureau}'
        )
        self.run("init", "layout.toml", check=True)
        self.learn_homes()
        self.add_volunteers()
        self.recover()
        await_true("all is well", lambda: f"{VOLUNTEERS} volunteer relays" in self.run("status").stdout)

    def add_volunteers(self) -> None:
        for port in range(7500, 7500 + VOLUNTEERS):
            self.commands[f"volunteer-{port}"] = (
                f"relay --home volunteer-{port} --listen {self.ip}:{port} --place {PLACE} --rate-mbit 1000 "
                "--network alibi-network/network.toml"
            ).split()

    def learn_homes(self) -> None:
        for home in sorted(self.homes.iterdir()):
            program, port = home.name.split("-")
            self.commands[home.name] = [program, "--home", str(home), "--metrics", f"{self.ip}:{port}"]

    def witnesses(self) -> list[str]:
        return [name for name in self.commands if name.startswith("witness")]

    def enrol(self, reporters: list[str]) -> None:
        """Also makes an editor of all stories."""
        self.run("admin", "add-editor", "editor", "--all-stories", "--out", "editor", check=True)
        for name in reporters:
            invitation = self.run("admin", "invite", name, check=True).stdout.strip()
            self.run("join", invitation, "--home", name, "--at", PLACE, "--never", "WS", check=True)

    def kill(self, *names: str) -> None:
        """Freezes them all first, so that none outlives another."""
        self.pause(*names)
        for name in names:
            process = self.running.pop(name)
            process.kill()
            if process.wait() != -signal.SIGKILL:
                self.crashed.append(name)

    def pause(self, *names: str) -> None:
        for name in names:
            self.running[name].send_signal(signal.SIGSTOP)

    def resume(self, name: str) -> None:
        self.running[name].send_signal(signal.SIGCONT)

    def start(self, name: str) -> None:
        with (self.folder / f"{name}.log").open("ab") as log:
            command, env = [str(self.program), *self.commands[name]], os.environ | self.variables.get(name, {})
            self.running[name] = subprocess.Popen(command, cwd=self.folder, env=env, stdout=log, stderr=log)

    def data(self, name: str) -> Path:
        return self.homes / name / "data"

    def replace_disk(self, name: str, copy: Path | None) -> None:
        self.kill(name)
        shutil.rmtree(self.data(name))
        if copy:
            shutil.copytree(copy, self.data(name))
        else:
            self.data(name).mkdir()
        self.start(name)

    def is_set(self, gauge: str, name: str) -> bool:
        return is_set(self.ip, gauge, port_of(name))

    def recover(self) -> None:
        """Starts and resumes every node, and waits until no replica's disk counts as lost."""
        for name in self.commands:
            if name in self.running:
                self.resume(name)
            else:
                self.start(name)
        await_true("every replica catches up", self.has_caught_up)

    def has_caught_up(self) -> bool:
        return all(self.is_set("caught_up", name) for name in self.commands if name.startswith(("directory", "log")))
