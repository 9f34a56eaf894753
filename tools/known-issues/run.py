#!/usr/bin/env python3
"""Shows each known issue on real processes: run.py PROGRAM [CASE...]. Needs root. README.md here has the rules."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
GONE, THERE = 0, 1
LONGEST_S = 420
# A trial that never reached its fault says nothing either way.
SET_UPS = 3


def trial(name: str, program: Path) -> tuple[int, str]:
    folder, _, flag = name.partition("+")
    command = [sys.executable, "-B", str(HERE / "cases" / folder / "show.py"), *([f"--{flag}"] if flag else [])]
    environment = os.environ | {"ALIBI": str(program), "PYTHONDONTWRITEBYTECODE": "1"}
    limited = ["timeout", "--signal", signal.SIGTERM.name, "--kill-after", "30", str(LONGEST_S), *command]
    ran = subprocess.run(
        limited,
        env=environment,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        check=False,
    )
    return ran.returncode, ran.stdout.decode(errors="replace").strip()


def is_as_expected(name: str, shows: str, program: Path) -> bool:
    began = time.monotonic()
    for _ in range(SET_UPS):
        code, said = trial(name, program)
        if code in (GONE, THERE):
            break
    expected = code == THERE or (code == GONE and shows == "by-timing")
    word = {THERE: "fails, as expected", GONE: "did not show"}.get(code, "could not be set up")
    shown = said.rpartition("\n")[2][:200] if expected else f"UNEXPECTED\n{said[-4000:]}"
    print(f"{name} {word} ({time.monotonic() - began:.0f} s): {shown}", flush=True)
    return expected


def main(program: Path, chosen: list[str]) -> bool:
    rows = dict(line.split() for line in (HERE / "cases.txt").read_text().splitlines())
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 2)) as pool:
        return all(list(pool.map(lambda name: is_as_expected(name, rows[name], program), chosen or rows)))


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    sys.exit(0 if main(Path(sys.argv[1]).resolve(), sys.argv[2:]) else 1)
