#!/usr/bin/env python3
"""Checks P3 to P6 on the files of a lab run, or of all the hosts of a split one, and times the log's pauses."""

import argparse
import bisect
import csv
import itertools
import math
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from fractions import Fraction
from pathlib import Path
from typing import NamedTuple

from findings import Findings, Json, read_lines
from receipts import LEASE_MS, check_receipts, shard_of

DEFAULT_MAX_UNPROVED, FADING_US, CREDIT = 3, 600_000_000, Fraction(1, 10)
# A circuit rests once so many of so many pieces in a row are Unproved.
REST_AFTER = [(4, 4), (21, 100)]
# It may go on only if, since so many rests before, its Proved and Unproved pieces pass this.
ENOUGH_PROVED: list[tuple[int, Callable[[int, int], bool]]] = [
    (2, lambda proved, unproved: proved >= unproved + 16),
    (10, lambda proved, unproved: proved >= 4 * unproved),
]
# Hosts' clocks may differ by this much.
SKEW_US = 100_000
SILENCE_US = 800_000


class Trip(NamedTuple):
    sent_us: int
    snapshot: int
    id: str
    client: str
    circuit: tuple[str, ...]
    last_payload_us: int
    replied_us: int | None
    judged_us: int | None
    saved_us: int | None
    cells: int
    never_twice: bool
    piece: bool
    rests: Json
    waived: frozenset[str]
    is_all_waived: bool

    def is_spoiled_piece(self, limit: int | None) -> bool:
        """Whether its key was destroyed on her own verdict, under a policy and a count that let it only rest its circuit."""
        is_her_verdict = self.judged_us is not None and (self.saved_us is None or self.judged_us < self.saved_us)
        return self.piece and is_her_verdict and limit is None and not self.never_twice


class Logged(NamedTuple):
    shard: str
    snapshot: int
    waived: frozenset[str]


def waived_in(line: Json) -> frozenset[str]:
    return frozenset(line["waived"]["never"] if "waived" in line else [])


def read_table(path: Path) -> list[dict[str, str]]:
    with path.open(encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def is_unread(run: Path) -> bool:
    """Whether the lab could not read its log back. That changes only the name of a failure."""
    report = run / "report.json"
    return report.exists() and "P3 is unchecked" in report.read_text()


def read_history(runs: list[Path], verdicts: dict[str, str], findings: Findings) -> list[Trip]:
    trips, unread = [], any(map(is_unread, runs))
    for line in itertools.chain.from_iterable(read_lines(run / "history.jsonl") for run in runs):
        key, outcome = line["id"], line["outcome"]
        findings.counts[f"round trips: {outcome}"] += 1
        if outcome == "refused":
            findings.require(line["sent_us"] is None and not any(line["legs"] or []), "a refusal sends nothing", line)
            continue
        if line["saved_us"] is not None:
            findings.counts["told saved"] += 1
            rule = "was read back" if unread and key not in verdicts else "is in the log, with its verdict"
            findings.require(verdicts.get(key) == outcome, f"P3: a saved receipt {rule}", key)
        findings.require(outcome != "proved" or line["saved_us"] is not None, "P3: Proved means saved", key)
        findings.require(outcome != "unproved" or line["judged_us"] is not None, "P6: Unproved is counted", key)
        findings.require(verdicts.get(key) != "proved" or line["replied_us"] is not None, "P1: it had a reply", key)
        line["circuit"] = (line["session"], *line["relays"])
        line.setdefault("piece", False)
        line.setdefault("rests", {"began_us": [], "probes": []})
        line["waived"] = waived_in(line)
        line["is_all_waived"] = not line["never"] and not line["never_twice"]
        findings.require(not line["is_all_waived"] or outcome != "proved", "P2: with nothing left, no proof", key)
        trips.append(Trip(*(line[field] for field in Trip._fields)))
    ids = {trip.id for trip in trips}
    findings.require(len(ids) == len(trips), "no two round trips share an id", len(trips) - len(ids))
    for key, verdict in verdicts.items():
        findings.require(key in ids or verdict != "proved", "P1: a Proved round trip was sent", key)
    return sorted(trips, key=lambda trip: trip[:2])


def check_snapshots(trips: list[Trip], proved: dict[str, Logged], findings: Findings) -> None:
    newest: defaultdict[str, int] = defaultdict(int)
    first_use_us: list[int] = []
    records: list[int] = []
    for trip in trips:
        findings.require(trip.snapshot >= newest[trip.client], "P4: snapshots never go back", trip.id)
        newest[trip.client] = max(trip.snapshot, newest[trip.client])
        if not records or trip.snapshot > records[-1]:
            records.append(trip.snapshot)
            first_use_us.append(trip.sent_us)
        if trip.id in proved:
            findings.require(proved[trip.id].snapshot == trip.snapshot, "P2: it names the snapshot used", trip.id)
            newer = bisect.bisect_right(records, trip.snapshot)
            fresh = newer == len(records) or trip.sent_us - first_use_us[newer] <= LEASE_MS * 1_000 + SKEW_US
            findings.require(fresh, "P5: nobody used a newer snapshot over a lease earlier", trip.id)


def stops_of(session: list[Trip], limit: int | None) -> dict[tuple[str, ...], int]:
    """When each circuit passed its count. At one moment, a reply comes before an Unproved verdict."""
    may_fade = limit is None and not any(trip.never_twice for trip in session)
    ends = [(trip.judged_us, True, trip) for trip in session if trip.judged_us is not None]
    ends = [end for end in ends if not end[2].is_spoiled_piece(limit) and (limit is not None or not end[2].is_all_waived)]
    ends += [(trip.replied_us, False, trip) for trip in session if trip.judged_us is None and trip.replied_us]
    counts, largest = defaultdict[tuple[str, ...], Fraction](Fraction), defaultdict[tuple[str, ...], int](int)
    stops: dict[tuple[str, ...], int] = {}
    for at_us, unproved, trip in sorted(ends, key=lambda end: end[:2]):
        circuit = trip.circuit
        if unproved:
            counts[circuit] += 1
            # The record gives no cells for a round trip that never ended.
            largest[circuit] = max(largest[circuit], trip.cells, 1)
            if counts[circuit] > (DEFAULT_MAX_UNPROVED if limit is None else limit):
                stops.setdefault(circuit, at_us)
        elif may_fade and counts[circuit] and sum(at_us - stop_us <= FADING_US for stop_us in stops.values()) >= 2:
            counts[circuit] -= min(counts[circuit], CREDIT, CREDIT * trip.cells / largest[circuit])
    return stops


def passed_us(probes: list[Json], from_us: int, count: int) -> float:
    """When so many probes in a row were first in time, of those that left from then on."""
    in_a_row = 0
    for probe in probes:
        if probe["left_us"] >= from_us:
            in_a_row = in_a_row + 1 if probe["in_time"] else 0
            if in_a_row == count:
                return float(probe["came_us"])
    return math.inf


def check_rests(circuit: list[Trip], findings: Findings) -> None:
    """Takes all that a session with the default count sent through one set of relays."""
    pieces = sorted((trip for trip in circuit if trip.piece), key=lambda trip: (trip.sent_us, len(trip.id), trip.id))
    spoiled = [(place, trip) for place, trip in enumerate(pieces) if trip.is_spoiled_piece(None)]
    payload_us = sorted(at_us for trip in circuit for at_us in (trip.sent_us, trip.last_payload_us))
    probes = sorted((probe for trip in circuit for probe in trip.rests["probes"]), key=lambda probe: probe["came_us"])
    rests_us = sorted(at_us for trip in circuit for at_us in trip.rests["began_us"])
    # By rest: the cells of the largest piece that was Unproved when it began. One cell of each is its answer's.
    largest = defaultdict[int, int](int)
    for _, trip in spoiled:
        rest = bisect.bisect_left(rests_us, trip.sent_us)
        if rest == len(rests_us) or (trip.judged_us or 0) <= rests_us[rest]:
            largest[rest] = max(largest[rest], trip.cells - 1)
    for count, among in REST_AFTER:
        for group in (spoiled[first : first + count] for first in range(len(spoiled) - count + 1)):
            if group[-1][0] - group[0][0] < among:
                later = bisect.bisect_right(payload_us, max(trip.judged_us or 0 for _, trip in group))
                rest = bisect.bisect_left(rests_us, group[0][1].sent_us)
                wanted = max(1, min(trip.cells - 1 for _, trip in group), largest[rest])
                has_rested = later == len(payload_us) or payload_us[later] >= passed_us(
                    probes, group[0][1].sent_us, wanted
                )
                findings.require(has_rested, "P6: a circuit rests until fresh probes are in time", group[0][1].id)
    findings.counts["rests"] += len(rests_us)
    for back, is_enough in ENOUGH_PROVED:
        for from_us, to_us in zip(rests_us, rests_us[back:], strict=False):
            between = [trip for trip in pieces if from_us <= trip.sent_us < to_us]
            unproved = sum(trip.is_spoiled_piece(None) and (trip.judged_us or 0) < to_us for trip in between)
            may_go_on = is_enough(len(between) - unproved, unproved)
            findings.require(may_go_on or payload_us[-1] <= to_us, "P6: a rest after little Proved is final", to_us)


def check_stops(trips: list[Trip], limits: dict[str, int], findings: Findings) -> None:
    sessions: defaultdict[str, list[Trip]] = defaultdict(list)
    for trip in trips:
        sessions[trip.circuit[0]].append(trip)
    for session in sessions.values():
        stops = stops_of(session, limits.get(session[0].client))
        findings.counts["circuits that passed their count"] += len(stops)
        for trip in session:
            stopped_in_time = trip.last_payload_us <= stops.get(trip.circuit, trip.last_payload_us)
            findings.require(stopped_in_time, "P6: payload stops once the count is passed", trip.id)
        if session[0].client not in limits and not any(trip.never_twice for trip in session):
            for relays in {frozenset(trip.circuit) for trip in session if trip.piece and not trip.is_all_waived}:
                check_rests([trip for trip in session if frozenset(trip.circuit) == relays], findings)


def check_waivers(trips: list[Trip], proved: dict[str, Logged], consenting: set[str], findings: Findings) -> None:
    of_session: dict[str, frozenset[str]] = {}
    for trip in trips:
        findings.require(not trip.waived or trip.client in consenting, "nothing is waived without her consent", trip.id)
        is_same = of_session.setdefault(trip.circuit[0], trip.waived) == trip.waived
        findings.require(is_same, "a session has one waiver", trip.id)
        if trip.id in proved:
            findings.require(proved[trip.id].waived == trip.waived, "P2: it names what she waived", trip.id)


def print_pauses(trips: list[Trip], proved: dict[str, Logged], events: list[dict[str, str]]) -> None:
    """A late notice of an earlier commit would hide a pause, so only round trips sent after the death count."""
    for event in events:
        if (event["action"], event["target"]) == ("kill", "log:leader"):
            at_us = float(event["at_s"]) * 1e6
            later = [trip for trip in trips if at_us + SKEW_US < trip.sent_us < at_us + 10e6 and trip.id in proved]
            saved = [trip.saved_us for trip in later if trip.saved_us and proved[trip.id].shard == "0"]
            replies = sorted(trip.replied_us for trip in later if trip.replied_us)
            if saved:
                stall_ms = max((b - a for a, b in itertools.pairwise(replies)), default=0) / 1e3
                print(
                    f"leader killed at {event['at_s']} s: saving again after {(min(saved) - at_us) / 1e6:.2f} s, "
                    f"longest time without a reply {stall_ms:.0f} ms"
                )


def print_silences(trips: list[Trip], proved: dict[str, Logged]) -> None:
    """For faults that the world does not list, such as real partitions."""
    times: defaultdict[str, list[int]] = defaultdict(list)
    for trip in trips:
        if trip.id in proved and trip.saved_us and trip.replied_us:
            times[f"shard {proved[trip.id].shard} saved nothing"].append(trip.saved_us)
            times["no reply was Proved"].append(trip.replied_us)
    for what, moments in sorted(times.items()):
        for earlier, later in itertools.pairwise(sorted(moments)):
            if later - earlier > SILENCE_US:
                print(f"{what} for {(later - earlier) / 1e6:.2f} s from {earlier / 1e6:.1f} s")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("world", type=Path)
    parser.add_argument("runs", type=Path, nargs="+")
    options, findings, proved = parser.parse_args(), Findings(), dict[str, Logged]()

    def receipts() -> Iterator[Json]:
        for receipt in itertools.chain.from_iterable(read_lines(run / "receipts.jsonl") for run in options.runs):
            if receipt["verdict"] == "proved":
                proved[receipt["id"]] = Logged(shard_of(receipt), receipt["snapshot"]["number"], waived_in(receipt))
            yield receipt

    trips = read_history(options.runs, check_receipts(receipts(), findings), findings)
    findings.require(proved, "something was Proved", "")
    check_snapshots(trips, proved, findings)
    clients = read_table(options.world / "clients.csv")
    check_stops(trips, {row["name"]: int(row["max_unproved"]) for row in clients if row.get("max_unproved")}, findings)
    check_waivers(trips, proved, {row["name"] for row in clients if row.get("anyway") == "true"}, findings)
    print_pauses(trips, proved, read_table(options.world / "events.csv"))
    print_silences(trips, proved)
    return findings.conclude()


if __name__ == "__main__":
    sys.exit(main())
