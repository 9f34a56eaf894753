#!/usr/bin/env python3
"""Records what reporters are told while separate machines lose power, and checks that against P3, P4 and P7."""

import argparse
import hashlib
import json
import random
import signal
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from findings import Findings, Json, read_lines
from network import PLACE, VOLUNTEERS, Network, await_true
from receipts import check_receipts

# Each bureau's folders and buckets.
BUREAUS = {"buckets": (1, 2), "folders": (3, 0), "single": (1, 0)}
COMMANDS = ["send"] * 13 + ["send-file"] * 4 + ["post"] * 2 + ["post --later"]
FILE_BYTES = [0, 100, 2_000, 5_000, 10_000, 100_000]
S3_PORT, S3_USER, S3_SECRET = 8333, "check", "only-for-tests"
REPORTERS, PATIENCE_S = 28, 60
Hosts = dict[str, list[str]]


def buckets(ips: list[str], name: str) -> str:
    keys = f'access_key_id = "{S3_USER}"\nsecret_access_key = "{S3_SECRET}"\n'
    return "".join(f'[[bucket]]\nendpoint = "http://{ip}:{S3_PORT}"\nname = "{name}"\n{keys}' for ip in ips)


def found(network: Network, hosts: Hosts) -> None:
    def at(role: str, port: int) -> list[str]:
        return [f"{ip}:{port}" for ip in hosts[role]]

    layout = f'name = "check"\ndirectory = {at("replicas", 7000)}\nlog_shards = {[at("replicas", 7100)]}\n'
    layout += f"planners = {at('replicas', 7200)[:3]}\nwitnesses = {at('witnesses', 7910)}\n"
    for number, address in enumerate(at("witnesses", 7300)):
        layout += f'[[landmark]]\nsteady = true\nname = "tower-{number}"\naddress = "{address}"\nplace = "{PLACE}"\n'
    for name, address in zip(BUREAUS, at("bureaus", 7400), strict=True):
        layout += f'[[endpoint]]\nsteady = true\nname = "{name}"\naddress = "{address}"\nplace = "{PLACE}"\n'
        layout += f'services.inbox.address = "{inbox_address(name)}"\n'
    (network.folder / "layout.toml").write_text(layout)
    network.run("init", "layout.toml", check=True)
    # So little disk that each segment is dropped within a second, and then has only the archive's copies.
    settings = "disk_gb = 1e-8\nsettle_s = 0\n" + buckets(hosts["stores"], "receipts")
    (network.folder / "archive.toml").write_text(settings)
    network.run("admin", "archive", "archive.toml", check=True)


def inbox_address(bureau: str) -> str:
    return f"127.0.0.1:{7800 + list(BUREAUS).index(bureau)}"


def serve(network: Network, hosts: Hosts) -> None:
    if network.ip in hosts["operator"]:
        network.add_volunteers()
    else:
        network.learn_homes()
    if bureau := dict(zip(hosts["bureaus"], BUREAUS, strict=True)).get(network.ip):
        folders, servers = BUREAUS[bureau]
        own, *others = (str(network.folder / f"store-{bureau}-{number}") for number in range(folders))
        stores = network.folder / f"{bureau}.toml"
        stores.write_text(f"folders = {others}\n" + buckets(hosts["stores"][:servers], "inbox"))
        listen = inbox_address(bureau)
        network.commands["inbox"] = ["inbox", "--folder", own, "--stores", str(stores), "--listen", listen]
    for name in network.commands:
        network.start(name)


def enrol(network: Network) -> None:
    """`editor` reads only at the end, so she remembers nothing. `early` reads during the faults."""
    await_true("all is well", lambda: f"{VOLUNTEERS} volunteer relays" in network.run("status").stdout)
    await_true("all is well", lambda: network.run("status").returncode == 0)
    network.run("admin", "add-editor", "early", "--all-stories", "--out", "early", check=True)
    network.enrol([f"reporter-{number}" for number in range(REPORTERS)])


def digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def attempt(network: Network, home: str, draw: random.Random) -> Json:
    command, bureau, story = draw.choice(COMMANDS), draw.choice(list(BUREAUS)), f"{home}-{time.time_ns()}"
    content = story + draw.randbytes(50 if command == "send" else draw.choice(FILE_BYTES) // 2).hex()
    file = network.folder / f"{story}.txt"
    file.write_text(content)
    words = [*command.split(), content if command == "send" else file.name, "--story", story, "--bureau", bureau]
    words += ["--home", home] + ["--json"] * command.startswith("send")
    began, pipe = time.time(), subprocess.PIPE
    command_line = [str(network.program), *words, *["--no-input"] * command.startswith("post")]
    with subprocess.Popen(command_line, cwd=network.folder, stdout=pipe, stderr=pipe, text=True) as run:
        try:
            out, err = run.communicate(timeout=PATIENCE_S)
        except subprocess.TimeoutExpired:
            run.kill()
            out, err = run.communicate()
    file.unlink()
    if command == "post" and (run.returncode == 0 or "delivered, but" in err):
        # Her outbox would send a lost item again, and so hide the loss.
        network.run("outbox", "--home", home, "--remove", out.strip())
    told = json.loads(out or "{}") if command.startswith("send") else {"item": out.strip()}
    sent = {"reporter": home, "command": command, "bureau": bureau, "story": story, "hash": digest(content.encode())}
    return sent | {"began": began, "ended": time.time(), "code": run.returncode, "told": told, "err": err[-400:]}


def send(network: Network, record: Path) -> None:
    """Every reporter whose home is on this host sends until SIGTERM."""
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())

    def report(home: str) -> None:
        with (record / f"{home}.jsonl").open("a", buffering=1) as lines:
            draw = random.Random(f"{home} {lines.tell()}")
            while not stop.wait(draw.uniform(0, 0.2)):
                lines.write(json.dumps(attempt(network, home, draw)) + "\n")
        network.run("outbox", "--home", home)

    homes = [home.name for home in network.folder.glob("reporter-*") if home.is_dir()]
    with ThreadPoolExecutor(len(homes)) as pool:
        reporters = pool.map(report, homes)
        while not stop.wait(3):
            if (network.folder / "early").exists():
                network.run("desk", "fetch", "--home", "early", "--out", "early-items")
        list(reporters)


def take_stock(network: Network, record: Path) -> None:
    """Hashes what this host's folders hold."""
    began = time.time()
    for store in network.folder.glob("store-*"):
        files = [*store.glob("messages/*"), *store.glob("files/*/file-*")]
        hashes = {str(file.relative_to(store)): digest(file.read_bytes()) for file in files}
        (record / f"{store.name}.json").write_text(json.dumps({"began": began, "hashes": hashes}))


def check_log(network: Network, attempts: list[Json], findings: Findings) -> None:
    export = network.folder / "receipts.jsonl"
    export.unlink(missing_ok=True)
    audit = network.run("audit", "--home", "editor", "--export", export.name, "--json")
    findings.require(export.exists(), "P3: the log can be read", audit.stdout + audit.stderr)
    if not export.exists():
        return
    for kind, fault in json.loads(audit.stdout)["report"]["faults"].items():
        findings.counts[f"the audit's faults: {kind}"] = fault["count"]
    by_story: defaultdict[str, set[tuple[str, int]]] = defaultdict(set)

    def noted() -> Iterator[Json]:
        for receipt in read_lines(export):
            by_story[receipt["story"]].add((receipt["verdict"], receipt["snapshot"]["number"]))
            yield receipt

    verdicts, newest = check_receipts(noted(), findings), defaultdict[str, int](int)
    for it in attempts:
        told, own = it["told"], by_story[it["story"]]
        if it["command"] == "send" and told.get("saved"):
            findings.require(verdicts.get(told["receipt"]) == told["verdict"], "P3: it is in the log", it)
            findings.counts["messages whose receipt was called saved"] += 1
        if it["code"] == 0 and it["command"] != "post --later":
            findings.require({verdict for verdict, _ in own} == {"proved"}, "exit 0 means Proved and saved", it)
        # An item that waits in the outbox leaves during a later command.
        if own and it["command"].startswith("send"):
            numbers = [number for _, number in own]
            findings.require(min(numbers) >= newest[it["reporter"]], "P4: snapshots never go back", it)
            newest[it["reporter"]] = max(numbers)


def check_items(network: Network, record: Path, attempts: list[Json], findings: Findings) -> None:
    stocks = {
        bureau: [json.loads((record / f"store-{bureau}-{number}.json").read_text()) for number in range(folders)]
        for bureau, (folders, _) in BUREAUS.items()
    }
    listed = min(stock["began"] for each in stocks.values() for stock in each)
    findings.require(all(it["ended"] < listed for it in attempts), "`stock` ran after the last command", listed)
    fetch = network.run("desk", "fetch", "--home", "editor", "--out", "items")
    findings.require(fetch.returncode == 0, "the desk misses nothing", fetch.stdout[-500:] + fetch.stderr[-500:])
    for it in attempts:
        told = it["told"]
        if path := told.get("stored_as") or str(told.get("reply") or "").partition("Stored as ")[2].strip():
            copies = {stock["hashes"].get(path) for stock in stocks[it["bureau"]]}
            findings.require(copies == {it["hash"]}, f"P7: each folder of `{it['bureau']}` has it", it)
            findings.counts["messages and files that were called stored"] += 1
        if item := told.get("item"):
            file = network.folder / "items" / item / "files" / f"{it['story']}.txt"
            findings.require(file.exists() and digest(file.read_bytes()) == it["hash"], "P7: the editor gets it", it)
            findings.counts["items whose id was printed"] += 1
        findings.require(it["code"] != 0 or path or item, "exit 0 names what was stored", it)


def check(network: Network, record: Path) -> int:
    findings = Findings()
    attempts = [it for file in sorted(record.glob("reporter-*.jsonl")) for it in read_lines(file)]
    findings.require(attempts, "something was sent", record)
    for it in attempts:
        findings.counts[f"{it['command']}: exit {it['code']}"] += 1
        findings.require(it["code"] in (0, 1, -signal.SIGKILL), "a power loss leaves her home usable", it)
    status = network.run("status")
    findings.require(status.returncode == 0, "all is well in the end", status.stdout)
    with ThreadPoolExecutor(1) as pool:
        items = pool.submit(check_items, network, record, attempts, findings)
        check_log(network, attempts, findings)
        items.result()
    return findings.conclude()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("act", choices=["found", "serve", "enrol", "send", "stock", "check"])
    parser.add_argument("folder", type=Path, help="holds hosts.json; `found` fills it, and each host takes a copy")
    parser.add_argument("--alibi", type=Path, default=Path("target/release/alibi"))
    parser.add_argument("--ip", help="this host's")
    parser.add_argument("--record", type=Path, default=Path(), help="a folder that keeps its writes in a power loss")
    options = parser.parse_args()
    network = Network(options.alibi.resolve(), options.folder.resolve(), options.ip)
    hosts = json.loads((network.folder / "hosts.json").read_text())
    match options.act:
        case "found":
            found(network, hosts)
        case "serve":
            serve(network, hosts)
        case "enrol":
            enrol(network)
        case "send":
            send(network, options.record)
        case "stock":
            take_stock(network, options.record)
        case "check":
            return check(network, options.record)
    return 0


if __name__ == "__main__":
    sys.exit(main())
