#!/usr/bin/env python3
"""Records what people are told while separate machines lose power, and checks that against P3, P4, P7 and the ledger."""

import argparse
import hashlib
import json
import random
import re
import signal
import subprocess
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from findings import Findings, Json, read_lines
from network import PLACE, VOLUNTEERS, Network, await_true
from power_orders import Ledger, append, day_of, give_orders, keys_of, latest, read, witnesses_after

# Each bureau's folders and buckets.
BUREAUS = {"buckets": (1, 2), "folders": (3, 0), "single": (1, 0)}
COMMANDS = ["send"] * 10 + ["send-file"] * 4 + ["post"] * 5 + ["post --later"]
FILE_BYTES = [0, 100, 2_000, 10_000, 100_000, 2_000_000]
S3_PORT, S3_USER, S3_SECRET = 8333, "check", "only-for-tests"
REPORTERS, PATIENCE_S = 20, 60
MOST_IN_A_PIECE = 32 << 10
Hosts = dict[str, list[str]]


def buckets(ips: list[str], name: str) -> str:
    keys = f'access_key_id = "{S3_USER}"\nsecret_access_key = "{S3_SECRET}"\n'
    return "".join(f'[[bucket]]\nendpoint = "http://{ip}:{S3_PORT}"\nname = "{name}"\n{keys}' for ip in ips)


def found(network: Network, hosts: Hosts) -> None:
    def at(role: str, port: int) -> list[str]:
        return [f"{ip}:{port}" for ip in hosts[role]]

    layout = f'name = "check"\ndirectory = {at("directory", 7000)}\nlog_shards = {[at("log", 7100)]}\n'
    layout += f"planners = {at('directory', 7200)}\nwitnesses = {witnesses_after([], hosts['witnesses'])}\n"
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
    if network.ip in hosts["editor"]:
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
    """`editor` fetches only at the end, so she remembers nothing. `early` fetches during the faults."""
    await_true("all is well", lambda: f"{VOLUNTEERS} volunteer relays" in network.run("status").stdout)
    await_true("all is well", lambda: network.run("status").returncode == 0)
    network.run("admin", "add-editor", "early", "--all-stories", "--out", "early", check=True)
    names = [f"reporter-{number}" for number in range(REPORTERS)]
    network.enrol(names)
    keys = {name: re.findall("[0-9a-f]{64}", network.run("settings", "--home", name).stdout)[0] for name in names}
    (network.folder / "reporters.json").write_text(json.dumps(keys))


def digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def content_of(sending: Json) -> str:
    return f"{sending['story']}{random.Random(sending['story']).randbytes(sending['bytes'] // 2).hex()}"


def new_sending(home: str, draw: random.Random) -> Json:
    command, bureau, story = draw.choice(COMMANDS), draw.choice(list(BUREAUS)), f"{home}-{time.time_ns()}"
    size = 100 if command == "send" else draw.choice(FILE_BYTES)
    sending = {"reporter": home, "command": command, "bureau": bureau, "story": story, "bytes": size}
    return sending | {"hash": digest(content_of(sending).encode()), "began": time.time(), "cuts": 0}


def attempt(network: Network, sending: Json, screen: Path) -> Json:
    """What the command prints goes to `screen`, so that an id which she saw outlasts the power."""
    command, home, file = sending["command"], sending["reporter"], network.folder / f"{sending['story']}.txt"
    file.write_text(content_of(sending))
    words = [*command.split(), content_of(sending) if command == "send" else file.name, "--story", sending["story"]]
    words += ["--bureau", sending["bureau"], "--home", home, "--json" if command.startswith("send") else "--no-input"]
    with screen.open("w") as out:
        run = subprocess.Popen([network.program, *words], cwd=network.folder, stdout=out, stderr=subprocess.PIPE)
    try:
        err = run.communicate(timeout=PATIENCE_S)[1].decode()
    except subprocess.TimeoutExpired:
        run.kill()
        err = run.communicate()[1].decode()
    file.unlink()
    printed = screen.read_text().strip()
    told = json.loads(printed or "{}") if command.startswith("send") else {"item": printed}
    return sending | {"ended": time.time(), "code": run.returncode, "told": told, "err": err[-900:]}


def after_a_cut(network: Network, sending: Json, screen: Path) -> Json:
    """She resumes a file by the same command, and leaves an item to her outbox."""
    if sending["command"] == "send-file":
        return attempt(network, sending, screen)
    told = {"item": screen.read_text().strip()} if sending["command"].startswith("post") else {}
    network.run("outbox", "--home", sending["reporter"])
    return sending | {"ended": time.time(), "code": -signal.SIGKILL, "told": told, "err": ""}


def until_told() -> threading.Event:
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    return stop


def send(network: Network, record: Path) -> None:
    """Every reporter whose home is on this host sends until SIGTERM."""
    stop = until_told()

    def report(home: str) -> None:
        file, screen = record / f"{home}.jsonl", record / f"{home}.screen"
        earlier = latest(file, "story")
        draw = random.Random(f"{home} {len(earlier)}")
        if earlier and "ended" not in (cut := earlier[-1]):
            cut["cuts"] += 1
            append(file, cut)
            append(file, after_a_cut(network, cut, screen))
        while not stop.wait(draw.uniform(0, 0.2)):
            screen.write_text("")
            append(file, sending := new_sending(home, draw))
            append(file, it := attempt(network, sending, screen))
            if it["command"] == "post" and (it["code"] == 0 or "delivered, but" in it["err"]):
                # Her outbox would send a lost item again, and so hide the loss.
                network.run("outbox", "--home", home, "--remove", it["told"]["item"])
        network.run("outbox", "--home", home)

    homes = [home.name for home in network.folder.glob("reporter-*") if home.is_dir()]
    with ThreadPoolExecutor(len(homes)) as pool:
        reporters = pool.map(report, homes)
        while not stop.wait(3):
            if (network.folder / "early").exists():
                network.run("desk", "fetch", "--home", "early")
        list(reporters)


def take_stock(network: Network, record: Path) -> None:
    """Hashes what this host's folders hold."""
    began = time.time()
    for store in network.folder.glob("store-*"):
        files = [*store.glob("messages/*"), *store.glob("files/*/file-*")]
        hashes = {str(file.relative_to(store)): digest(file.read_bytes()) for file in files}
        (record / f"{store.name}.json").write_text(json.dumps({"began": began, "hashes": hashes}))


def check_reading(reading: Json, attempts: list[Json], ledger: Ledger, keys: dict[str, str], findings: Findings) -> None:
    stories, newest = defaultdict(list, reading["stories"]), defaultdict[str, int](int)
    hidden_before = ledger.first_days(ledger.done_by(reading["began"]), list(keys.values()))
    kept_from = ledger.first_days(ledger.begun_by(reading["ended"]), list(keys.values()))
    for promise, subjects in reading["broken"].items():
        findings.broken[promise] += subjects
    for receipt, _, _, key, date in (it for own in stories.values() for it in own):
        findings.require(date >= hidden_before[key], "nothing pruned can be read", (reading["began"], receipt, date))
    findings.counts["readings of the log"] += 1
    for it in attempts:
        if it["ended"] > reading["began"] or str(day_of(it["began"])) < kept_from[keys[it["reporter"]]]:
            continue
        told, own, subject = it["told"], stories[it["story"]], (reading["began"], it)
        verdicts = {receipt: verdict for receipt, verdict, *_ in own}
        proved = sum(verdict == "proved" for verdict in verdicts.values())
        it["was_read"] = True
        if it["command"] == "send" and told.get("saved"):
            findings.require(verdicts.get(told["receipt"]) == told["verdict"], "P3: it is in the log", subject)
        if it["code"] == 0 and it["command"] != "post --later":
            findings.require(0 < proved == len(own), "exit 0 means Proved and saved", subject)
        if it["command"] == "send-file" and (counted := re.search(r"Round trips: ([\d,]+) Proved", it["err"])):
            findings.require(proved >= int(counted[1].replace(",", "")), "P3: all that she counted is there", subject)
        if told.get("stored_as"):
            findings.require(proved * MOST_IN_A_PIECE >= it["bytes"], "no key left without a receipt", subject)
            findings.require(told["content"] != "not_known", "no power loss leaves the content NOT KNOWN", subject)
        # An item that waits in the outbox leaves during a later command.
        if own and it["command"].startswith("send"):
            numbers = [number for _, _, number, *_ in own]
            findings.require(min(numbers) >= newest[it["reporter"]], "P4: snapshots never go back", subject)
            newest[it["reporter"]] = max(numbers)


def check_log(network: Network, record: Path, attempts: list[Json], findings: Findings) -> None:
    ledger, reading = Ledger(record), Json()
    for reading in read_lines(record / "readings.jsonl"):
        if reading["holds"] is not None:
            ledger.check_holds(reading, findings)
        if "stories" in reading:
            check_reading(reading, attempts, ledger, keys_of(network), findings)
    findings.require("stories" in reading and reading["holds"] is not None, "P3: the log can be read", reading["said"])
    for it in attempts:
        findings.require("was_read" in it, "`read` ran between each command and the prune of its day", it)


def check_items(network: Network, record: Path, attempts: list[Json], findings: Findings) -> None:
    stocks = {
        bureau: [json.loads((record / f"store-{bureau}-{number}.json").read_text()) for number in range(folders)]
        for bureau, (folders, _) in BUREAUS.items()
    }
    listed = min(stock["began"] for each in stocks.values() for stock in each)
    findings.require(all(it["ended"] < listed for it in attempts), "`stock` ran after the last command", listed)
    fetch = network.run("desk", "fetch", "--home", "editor", "--out", "items")
    findings.require(fetch.returncode == 0, "the desk misses nothing", fetch.stdout[-500:] + fetch.stderr[-500:])
    keys = keys_of(network)
    kept_from = Ledger.first_days(Ledger(record).orders, list(keys.values()))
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
            if str(day_of(it["began"])) >= kept_from[keys[it["reporter"]]]:
                words = [f"items/{item}/certificate.json", "--network", "editor/network.toml", "--file", str(file)]
                verify = network.run("verify", *words)
                findings.require(verify.returncode == 0, "no power loss spoils a certificate", (it, verify.stderr))
                findings.counts[f"certificates of items {'that were cut off' if it['cuts'] else 'besides'}"] += 1
        findings.require(it["code"] != 0 or path or item, "exit 0 names what was stored", it)


def check(network: Network, hosts: Hosts, record: Path) -> int:
    findings, ledger = Findings(), Ledger(record)
    attempts = [it for file in sorted(record.glob("reporter-*.jsonl")) for it in latest(file, "story")]
    findings.require(attempts and ledger.orders, "something was sent, and something ordered", record)
    for it in attempts:
        findings.counts[f"{it['command']}: {'cut off, and then ' * bool(it['cuts'])}exit {it['code']}"] += 1
        findings.require(it["code"] in (0, 1, -signal.SIGKILL), "a power loss leaves her home usable", it)
    status = network.run("status")
    findings.require(status.returncode == 0, "all is well in the end", status.stdout)
    serving = set(re.findall(r"[\d.]+:79\d\d", status.stdout))
    findings.require(serving == set(witnesses_after(ledger.orders, hosts["witnesses"])), "the last set serves", serving)
    ledger.check_orders(hosts["witnesses"], findings)
    read(network, record)
    check_log(network, record, attempts, findings)
    check_items(network, record, attempts, findings)
    return findings.conclude()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("act", choices=["found", "serve", "enrol", "send", "order", "read", "stock", "check"])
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
        case "order":
            give_orders(network, hosts["witnesses"], options.record, until_told())
        case "read":
            read(network, options.record)
        case "stock":
            take_stock(network, options.record)
        case "check":
            return check(network, hosts, options.record)
    return 0


if __name__ == "__main__":
    sys.exit(main())
