"""The outages that `hosts.py` goes through, one after another, and what each may cost."""

from dataclasses import dataclass, field

FAULT_S, STEP_S = 11, 18


@dataclass
class Outage:
    """Hosts go by `log`, `directory`, `bureau` and `reporters`, by a number after one of those, or by these names.

    `leader` leads the first shard, and `follower 1` to `follower 4` are its other hosts. `directory leader` is as it says.
    """

    what: str
    cause: str | None
    """What `alibi status` must name."""
    limit_s: float = 3
    cuts: list[tuple[str, str]] = field(default_factory=list)
    """Packets from the first to the second are lost."""
    kills: list[tuple[str, str]] = field(default_factory=list)
    """Hosts, and how the names of their dead nodes begin."""
    restarts: list[tuple[str, str]] = field(default_factory=list)
    """The same, for nodes that are restarted in turn."""
    date_leaps: str | None = None
    second_shard: bool = True
    """Without it, nothing stands in for the first."""


def apart(one: str, *others: str) -> list[tuple[str, str]]:
    return [cut for other in others for cut in ((one, other), (other, one))]


NEW_SNAPSHOT = [("reporters", "volunteer-7500")]
ALONE = [
    Outage("the second shard is down", "group_down"),
    Outage("the leader is cut off from the bureau", "cut_off_from_bureau", cuts=apart("leader", "bureau")),
    Outage("the bureau does not hear the leader", "cut_off_from_bureau", cuts=[("leader", "bureau")]),
    Outage("the leader does not hear the bureau", "cut_off_from_bureau", cuts=[("bureau", "leader")]),
    Outage(
        "the leader is cut off from the directory",
        "cut_off_from_directory",
        5,
        cuts=apart("leader", "directory"),
        restarts=NEW_SNAPSHOT,
    ),
    Outage("the leader does not hear its group", "cut_off_from_group", 5, cuts=[("log", "leader")]),
    Outage("its group does not hear the leader", "cut_off_from_group", 5, cuts=[("leader", "log")]),
    Outage(
        "the leader is cut off from two followers",
        "cut_off_from_group",
        5,
        cuts=apart("leader", "follower 1", "follower 2"),
    ),
    Outage("a follower is cut off from its group", "cut_off_from_group", cuts=apart("follower 1", "log")),
    Outage(
        "one replica is dead, and two restart in turn",
        "replica_down",
        5,
        kills=[("follower 1", "log")],
        restarts=[("follower 2", "log"), ("leader", "log")],
    ),
]
for outage in ALONE:
    outage.second_shard = False
OUTAGES = [
    *ALONE,
    Outage("the second shard is back", None),
    Outage("the first shard is down", "group_down", kills=[("log", "log")]),
    Outage(
        "the directory's leader is cut off from the bureau",
        "cut_off_from_bureau",
        cuts=apart("directory leader", "bureau"),
    ),
    Outage("an instance is dead", "bureau_down", kills=[("bureau 1", "endpoint")]),
    Outage("an instance is cut off from the directory", "bureau_down", cuts=apart("bureau 1", "directory")),
    Outage("the instances are cut off from each other", None, cuts=apart("bureau 1", "bureau 2")),
    Outage("an instance is cut off from the first shard", "cannot_save", cuts=apart("bureau 1", "log")),
    Outage(
        "a landmark is dead, and an instance restarts",
        "landmark_down",
        kills=[("directory 1", "relay")],
        restarts=[("bureau 1", "endpoint")],
    ),
    Outage("an instance's date leaps ahead and back", None, date_leaps="bureau 1"),
    Outage("the reporters' date leaps ahead and back", None, date_leaps="reporters"),
]
