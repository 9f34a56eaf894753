"""What a check counted, and what it objects to."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def read_lines(path: Path) -> Iterator[Json]:
    with path.open(encoding="utf-8") as file:
        for line in file:
            yield json.loads(line)


class Findings:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.broken: defaultdict[str, list[object]] = defaultdict(list)

    def require(self, holds: object, promise: str, subject: object) -> None:
        if not holds:
            self.broken[promise].append(subject)

    def conclude(self) -> int:
        """Prints everything, and returns the exit code."""
        for name, count in sorted(self.counts.items()):
            print(f"{count:>10,} {name}")
        for promise, subjects in sorted(self.broken.items()):
            print(f"BROKEN {len(subjects):,} times: {promise}. First: {subjects[0]}")
        print("Some promise broke." if self.broken else "Every promise held.")
        return 1 if self.broken else 0
