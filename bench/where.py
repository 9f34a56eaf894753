#!/usr/bin/env python3
"""Says where the time of a lab run went, in tables of Markdown. Give it the run's folder."""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

PHASES = ["Held before it leaves", "On its way, until the reply", "Reply to saved"]
QUANTILES = {"Half": 0.5, "90%": 0.9, "99%": 0.99, "The last": 1.0}


@dataclass(frozen=True)
class Offer:
    """One that was Proved and saved. Its times are in seconds from the start of the scored time."""

    client: str
    offered: float
    sent: float
    replied: float
    saved: float
    attempts: int

    def phases(self) -> list[float]:
        return [self.sent - self.offered, self.replied - self.sent, self.saved - self.replied]


def table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in [head, ["---"] * len(head), *rows]:
        print("|", " | ".join(map(str, row)), "|")
    print()


def spread(values: Iterable[float], unit: float, digits: int) -> list[str]:
    ordered = sorted(values) or [float("nan")]
    return [f"{ordered[round(share * (len(ordered) - 1))] * unit:,.{digits}f}" for share in QUANTILES.values()]


def read(history: Path) -> tuple[list[Offer], dict[str, float]]:
    """The offers that were Proved and saved, and when each client made its first offer of any kind."""
    attempts: dict[str, list[dict[str, Any]]] = defaultdict(list)
    first_offers: dict[str, float] = defaultdict(lambda: float("inf"))
    with history.open(encoding="utf-8") as file:
        for trip in map(json.loads, file):
            first_offers[trip["client"]] = min(first_offers[trip["client"]], trip["offered_us"] / 1e6)
            if trip["id"]:
                attempts[trip.get("retry_of") or trip["id"]].append(trip)
    offers = []
    for trips in attempts.values():
        replies = [trip["replied_us"] for trip in trips if trip["replied_us"] is not None]
        if replies and all(trip["outcome"] == "proved" and trip["saved_us"] is not None for trip in trips):
            offered, sent = (min(trip[name] for trip in trips) / 1e6 for name in ("offered_us", "sent_us"))
            saved = max(trip["saved_us"] for trip in trips) / 1e6
            offers.append(Offer(trips[0]["client"], offered, sent, min(replies) / 1e6, saved, len(trips)))
    return offers, first_offers


def requests(offers: list[Offer]) -> None:
    rows = [[name, *spread((offer.phases()[phase] for offer in offers), 1e3, 1)] for phase, name in enumerate(PHASES)]
    rows.append(["Offer to saved", *spread((offer.saved - offer.offered for offer in offers), 1e3, 1)])
    table([f"{len(offers):,} Proved requests, in ms", *QUANTILES], rows)
    slowest = sorted(offers, key=lambda offer: offer.offered - offer.saved)[: len(offers) // 100 + 1]
    causes = Counter("Sent again" if it.attempts > 1 else max(zip(it.phases(), PHASES))[1] for it in slowest)
    rows = [[cause, f"{count / len(slowest):.0%}"] for cause, count in causes.most_common()]
    table(["What took longest in the slowest 1%", "Share"], rows)


def clients(offers: list[Offer], first_offers: dict[str, float]) -> None:
    firsts = {offer.client: offer for offer in sorted(offers, key=lambda offer: -offer.saved)}.values()
    steps = {"Her first Proved request left": "sent", "Its reply came": "replied", "Its receipt was saved": "saved"}
    rows = [
        [name, *spread((getattr(it, step) - first_offers[it.client] for it in firsts), 1, 2)] for name, step in steps.items()
    ]
    table([f"{len(firsts):,} of {len(first_offers):,} clients ever proved; s from her first offer", *QUANTILES], rows)


def first_second(report: dict[str, Any]) -> int:
    """A host that is late for its run begins some way into the scored time."""
    return next((second for second, offered in enumerate(report["offered_by_second"]) if offered), 0)


def course(report: dict[str, Any], step_s: int) -> None:
    """The mean of every few seconds: offers and packets in thousands, and times in cores."""
    meters = report["lab"]["by_second"] | {"offered": report["offered_by_second"], "in time": report["in_time_by_second"]}
    packets = sorted(name for name in meters if name.startswith("packets."))
    times = sorted(name for name in meters if name.endswith("_s") or name.startswith("cpu_s."))
    times.remove("earth_late_s")
    starts = range(first_second(report), len(meters["idle_s"]), step_s)
    means = {name: [fmean(counts[start : start + step_s]) for start in starts] for name, counts in meters.items()}
    rows = [[name, *(f"{mean / 1e3:.1f}" for mean in means[name])] for name in ["offered", "in time", *packets]]
    rows += [[name, *(f"{mean:.1f}" for mean in means[name])] for name in times]
    delivered = map(sum, zip(*(means[name] for name in packets if name != "packets.dropped")))
    late_ms = (1e3 * late_s / max(1, count) for late_s, count in zip(means["earth_late_s"], delivered))
    rows.append(["The Earth's mean lateness, in ms", *(f"{late:.1f}" for late in late_ms)])
    table(["From second", *(str(start - starts[0]) for start in starts)], rows)


def machines(report: dict[str, Any]) -> None:
    seconds, proved = len(report["offered_by_second"]) - first_second(report), max(1, report["proved_saved"])
    roles = {name: role | role["spent"] for name, role in report["lab"]["roles"].items()}
    spare_s = report["lab"]["earth"]["spare_s"]
    roles["lab"]["cpu_s"] += roles.pop("earth")["cpu_s"]

    def row(name: str, role: dict[str, float]) -> list[object]:
        cores = [role["cpu_s"] - role["kernel_s"], role["kernel_s"], role["queued_s"]]
        each = [f"{role['cpu_s'] * 1e6 / proved:,.0f}", f"{role['turns'] / proved:.2f}"]
        return [name, *(f"{time / seconds:.2f}" for time in cores), *each]

    product = {name: role for name, role in roles.items() if name != "lab"}
    total = {field: sum(role[field] for role in product.values()) for field in ("cpu_s", "kernel_s", "queued_s", "turns")}
    rows = [row(name, role) for name, role in [*product.items(), ("**The product**", total), ("The lab and its Earth", roles["lab"])]]
    head = ["Role", "Cores computing", "In the kernel", "Threads waiting for a core", "µs a Proved one", "Turns for it"]
    table(head, rows)
    packets = report["lab"]["earth"]["delivered"] / proved
    print(f"The Earth carried {packets:.1f} packets for each, and polled with nothing to do on {spare_s / seconds:.1f} cores.")
    idle, on_disk, stolen = (report["lab"]["machine"][name] / seconds for name in ("idle_s", "on_disk_s", "stolen_s"))
    print(f"{idle:.1f} cores were idle, {on_disk:.1f} waited for a disk, and the host took {stolen:.1f}.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run", type=Path)
    parser.add_argument("--step-s", type=int, default=5, help="the seconds in each column of the last table")
    options = parser.parse_args()
    offers, first_offers = read(options.run / "history.jsonl")
    requests([offer for offer in offers if offer.offered >= 0])
    clients(offers, first_offers)
    report = json.loads((options.run / "report.json").read_text(encoding="utf-8"))
    machines(report)
    if "by_second" in report["lab"]:
        print()
        course(report, options.step_s)


if __name__ == "__main__":
    main()
