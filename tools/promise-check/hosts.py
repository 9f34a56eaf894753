#!/usr/bin/env python3
"""The black box on separate machines, with real cuts between them. Times each outage, and asks `status` its cause."""

import argparse
import itertools
import json
import multiprocessing
import signal
import socketserver
import subprocess
import sys
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from black_box import Send, Service, check, edit
from findings import Findings, Json
from network import PLACE, VOLUNTEERS, Network, await_true, is_set
from outages import FAULT_S, OUTAGES, STEP_S, Outage

SERVICE_PORT, REPORTERS = 7800, 24
RESTART_GAP_S, LEAPS, LEAP_S = 3, 20, 3
SILENCE_S = 1.5
Hosts = dict[str, list[str]]


def found(network: Network, hosts: Hosts) -> None:
    def at(role: str, port: int) -> list[str]:
        return [f"{ip}:{port}" for ip in hosts[role]]

    layout = f'name = "check"\ndirectory = {at("directory", 7000)}\nplanners = {at("bureau", 7200)}\n'
    layout += f"log_shards = {[at('log', 7100), at('directory', 7110)]}\n"
    for number, address in enumerate(at("directory", 7300)):
        layout += f'[[landmark]]\nsteady = true\nname = "tower-{number}"\naddress = "{address}"\nplace = "{PLACE}"\n'
    for address in at("bureau", 7400):
        layout += f'[[endpoint]]\nsteady = true\nname = "paris"\naddress = "{address}"\nplace = "{PLACE}"\n'
        layout += f'services.inbox = {{ address = "{hosts["reporters"][0]}:{SERVICE_PORT}", protocol = "custom" }}\n'
    (network.folder / "layout.toml").write_text(layout)
    network.run("init", "layout.toml", check=True)


def with_names(hosts: Hosts) -> Hosts:
    """Adds the names that `Outage` describes."""
    leader = [ip for ip in hosts["log"] if is_set(ip, "leader", 7100)]
    roles = hosts | {"follower": [ip for ip in hosts["log"] if ip not in leader]}
    numbered = {f"{role} {n}": [ip] for role, ips in roles.items() for n, ip in enumerate(ips, 1)}
    leads_directory = [ip for ip in hosts["directory"] if is_set(ip, "leader", 7000)]
    return roles | numbered | {"leader": leader, "directory leader": leads_directory}


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


def route(*changes: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input="".join(f"rule {it}\n" for it in changes), text=True, check=True)


def strike(network: Network, hosts: Hosts, outage: Outage, began: float) -> None:
    """This host's part of one outage."""

    def nodes(host: str, prefix: str) -> list[str]:
        return [name for name in network.running if name.startswith(prefix) and network.ip in hosts[host]]

    def leap(seconds: int) -> None:
        time.clock_settime(time.CLOCK_REALTIME, time.time() + seconds)

    unheard = {ip for source, target in outage.cuts if network.ip in hosts[target] for ip in hosts[source]}
    # A packet that comes in is dropped without a word only by a rule ahead of the one for local addresses.
    rules = [f"pref 1 from {ip} ipproto udp blackhole" for ip in unheard - {network.ip}]
    sleep_until(began)
    if rules:
        route("add pref 2 lookup local", "del pref 0", *(f"add {rule}" for rule in rules))
    if network.ip in hosts.get(outage.date_leaps or "", []):
        for _ in range(LEAPS):
            leap(LEAP_S)
            time.sleep(FAULT_S / 2 / LEAPS)
        leap(-LEAPS * LEAP_S)
    network.kill(*(name for kill in outage.kills for name in nodes(*kill)))
    for turn, restart in enumerate(outage.restarts, 1):
        sleep_until(began + turn * RESTART_GAP_S)
        for name in nodes(*restart):
            network.kill(name)
            network.start(name)
    sleep_until(began + FAULT_S)
    if rules:
        route("add pref 0 lookup local", "del pref 2", *(f"del {rule}" for rule in rules))


def serve(network: Network, hosts: Hosts, begins: float) -> None:
    """Starts this host's nodes, and does its part of the outages unless they have begun."""

    def start(second_shard: bool = True) -> None:
        for name in network.commands.keys() - network.running.keys():
            if second_shard or name != "log-7110":
                network.start(name)

    if network.ip in hosts["reporters"]:
        network.add_volunteers()
    else:
        network.learn_homes()
    start()
    for number, outage in enumerate(OUTAGES if begins > time.monotonic() else []):
        began = begins + number * STEP_S
        sleep_until(began - 1)
        named = with_names(hosts)
        if "log-7110" in network.running and not outage.second_shard:
            sleep_until(began)
            network.kill("log-7110")
        start(outage.second_shard)
        strike(network, named, outage, began)
        start(outage.second_shard)


def report(network: Network, name: str, stop: threading.Event) -> list[Send]:
    sends = list[Send]()
    while not stop.wait(0.1):
        story, began = f"{name}-{len(sends)}", time.monotonic()
        ran = network.run("send", "--home", name, "--story", story, "--", f"{story} news")
        outcome = (ran.returncode, ran.stdout, ran.stderr)
        sends.append(Send(story, name, "WS", f"{story} news", began, time.monotonic(), *outcome, careless=False))
    return sends


def ask_status(network: Network, stop: threading.Event) -> list[tuple[float, set[str]]]:
    """The causes that each call named, and when it was made. Calls overlap, since one may take seconds."""

    def ask() -> tuple[float, set[str]]:
        began = time.monotonic()
        return began, {it["cause"] for it in json.loads(network.run("status", "--json").stdout)["problems"]}

    with ThreadPoolExecutor(16) as pool:
        calls = [pool.submit(ask) for _ in iter(lambda: stop.wait(1.5), True)]
    return [call.result() for call in calls]


def edit_apart(network: Network, stop: threading.Event) -> tuple[dict[str, Json], Findings]:
    """For a process of its own. Parsing an export beside the service and the reporters' timers holds them up for seconds."""
    findings = Findings()
    return edit(network, stop, findings, 60), findings


def time_outages(
    sends: list[list[Send]], statuses: list[tuple[float, set[str]]], begins: float, findings: Findings
) -> None:
    """An outage costs a reporter the time between two of her messages that were Proved and saved."""
    proved = [[send.ended for send in hers if send.code == 0] + [hers[-1].ended] for hers in sends]
    waits = sorted(wait for hers in proved for wait in itertools.pairwise(hers))
    for number, outage in enumerate(OUTAGES):
        began = begins + number * STEP_S
        cost_s = max((end - start for start, end in waits if began < end and start < began + STEP_S - 2), default=0)
        causes = set[str]().union(*(named for at, named in statuses if began < at < began + FAULT_S))
        failed = sum(began < send.ended < began + STEP_S and send.code != 0 for hers in sends for send in hers)
        print(f"{cost_s:5.1f} s, {failed} not Proved: {outage.what}: {' '.join(sorted(causes))}")
        findings.require(cost_s <= outage.limit_s, f"it costs at most {outage.limit_s} s when {outage.what}", cost_s)
        findings.require(not outage.cause or outage.cause in causes, f"status says so when {outage.what}", causes)
    later: list[list[float]] = []
    for start, end in waits:
        if end - start > SILENCE_S and start > begins + len(OUTAGES) * STEP_S:
            if not later or start > later[-1][1]:
                later.append([start, end, 0])
            later[-1][1:] = max(later[-1][1], end), max(later[-1][2], end - start)
    for start, end, cost_s in later:
        causes = set[str]().union(*(named for at, named in statuses if start < at < end))
        moment = time.strftime("%X", time.gmtime(time.time() - time.monotonic() + start))
        print(f"{cost_s:5.1f} s from {moment} UTC: {' '.join(sorted(causes))}")


def watch(network: Network, begins: float) -> int:
    """Sends until SIGTERM."""
    stop, spawn = threading.Event(), multiprocessing.get_context("spawn")
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    Service.slow_share, socketserver.ThreadingTCPServer.request_queue_size = 0, 256
    socketserver.ThreadingTCPServer.allow_reuse_address = True
    service = socketserver.ThreadingTCPServer((network.ip, SERVICE_PORT), Service)
    threading.Thread(target=service.serve_forever, daemon=True).start()
    await_true("all is well", lambda: f"{VOLUNTEERS} volunteer relays" in network.run("status").stdout)
    names = [f"reporter-{number}" for number in range(REPORTERS)]
    network.enrol(names)
    with spawn.Manager() as manager, ProcessPoolExecutor(1, spawn) as apart, ThreadPoolExecutor(len(names) + 1) as pool:
        sent = manager.Event()
        reporters = [pool.submit(report, network, name, stop) for name in names]
        editor, statuses = apart.submit(edit_apart, network, sent), pool.submit(ask_status, network, stop)
        try:
            sends = [reporter.result() for reporter in reporters]
        finally:
            sent.set()
        seen, findings = editor.result()
    time_outages(sends, statuses.result(), begins, findings)
    every = list(itertools.chain.from_iterable(sends))
    check(network, names, every, [], seen, findings)
    return findings.conclude()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("act", choices=["found", "serve", "watch"])
    parser.add_argument("folder", type=Path, help="holds hosts.json; `found` fills it, and each host takes a copy")
    parser.add_argument("--alibi", type=Path, default=Path("target/release/alibi"))
    parser.add_argument("--ip", help="this host's")
    parser.add_argument("--begin-at", type=float, default=0, help="the first outage, in seconds since 1970")
    options = parser.parse_args()
    network = Network(options.alibi.resolve(), options.folder.resolve(), options.ip)
    hosts = json.loads((network.folder / "hosts.json").read_text())
    begins = options.begin_at - time.time() + time.monotonic()
    match options.act:
        case "found":
            found(network, hosts)
        case "serve":
            serve(network, hosts, begins)
        case "watch":
            return watch(network, begins)
    return 0


if __name__ == "__main__":
    sys.exit(main())
