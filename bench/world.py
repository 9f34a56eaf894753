#!/usr/bin/env python3
"""Runs one built-in world on real processes, and prints its headline figures as a line of JSON.

Options that it does not know go to `alibi lab world`. It reads the reports of earlier releases too.
"""

import argparse
import csv
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

FIGURES = [
    "offered", "proved_saved_per_s", "provable", "provable_staged", "share_of_offered", "share_of_sent",
    "reply_overhead_p99_ms", "lossless_overhead_p99_ms", "saved_p99_ms", "held_p99_ms", "busy_share",
    "unanswered_share", "longest_saving_gap_ms", "cpu_us_per_round_trip", "detoured",
]


def rounded(figure: object) -> object:
    return float(f"{figure:.5g}") if isinstance(figure, float) else figure


def verdict(report: dict[str, Any]) -> dict[str, object]:
    """Nobody knows how many receipts were lost in a run that did not read them all back."""
    is_unread = any("P3 is unchecked" in promise for promise in report["broken_promises"])
    lost = "unknown" if is_unread else report["lost_receipts"]
    return {"false_proofs": report["false_proofs"], "lost_receipts": lost, "broken_promises": report["broken_promises"]}


def headline(report: dict[str, Any]) -> dict[str, object]:
    figures = {name: report[name] for name in FIGURES if name in report} | verdict(report)
    for kind, counts in report.get("by_policy", {}).items():
        figures[kind] = counts["proved_saved"] / max(1, counts["offered"])
        if "provable_staged" in counts:
            figures[f"{kind}_ceiling"] = counts["provable_staged"] / max(1, counts["offered"])
    figures["refused"] = {cause: count for cause, count in report["refusal_reasons"].items() if count > 999}
    figures["cpu_s"] = {role: round(cost["cpu_s"]) for role, cost in report["lab"]["roles"].items()}
    return {name: rounded(figure) for name, figure in figures.items()}


def keep_known_columns(alibi: str, world: Path, sample: Path) -> None:
    """Drops the clients' columns that this program would not write, and so would refuse."""
    subprocess.run([alibi, "lab", "world", "demo", "--out", sample], check=True, stdout=subprocess.DEVNULL)
    known = (sample / "clients.csv").read_text(encoding="utf-8").splitlines()[0].split(",")
    rows = list(csv.DictReader((world / "clients.csv").read_text(encoding="utf-8").splitlines()))
    with (world / "clients.csv").open("w", newline="", encoding="utf-8") as file:
        writer = csv.DictWriter(file, [column for column in rows[0] if column in known], extrasaction="ignore")
        writer.writeheader()
        writer.writerows(rows)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--alibi", default="target/release/alibi", help="the program to run")
    parser.add_argument("--written-by", metavar="PROGRAM", help="a later release, which is to write the world")
    parser.add_argument("--warmup-s", type=int, default=50, help="how long the load runs before it is scored")
    parser.add_argument("--out", type=Path, help="keep the world and the run in this folder")
    options, world_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.out or Path(scratch)
        world, run = folder / "world", folder / "run"
        writer = options.written_by or options.alibi
        subprocess.run([writer, "lab", "world", *world_options, "--out", world], check=True, stdout=sys.stderr)
        if options.written_by:
            keep_known_columns(options.alibi, world, Path(scratch, "sample"))
        settings = world / "world.toml"
        settings.write_text(re.sub(r"(?m)^warmup_s = .*", f"warmup_s = {options.warmup_s}", settings.read_text()))
        command = [options.alibi, "lab", "run", world, "--out", run, "--keep-clients", "0"]
        status = subprocess.run(command, check=False, stdout=sys.stderr).returncode
        print(json.dumps(headline(json.loads((run / "report.json").read_text())), separators=(",", ":")))
    return status


if __name__ == "__main__":
    sys.exit(main())
