"""What a set of exported receipts must show by itself."""

import base64
import hashlib
import operator
from collections.abc import Iterable

from findings import Findings, Json

LEASE_MS, LEAST_MARGIN_PPM, LEAST_SPEED_M_PER_S = 30_000, 20_000, 206_856_797
HASH_BYTES = 32


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def root_of(leaf: bytes, index: int, size: int, path: list[bytes]) -> bytes:
    """RFC 6962's audit path, by its recursive definition."""
    if size == 1 or not path:
        return leaf if size == 1 and not path else b""
    left = 1 << (size - 1).bit_length() - 1
    if index < left:
        return sha256(b"\1" + root_of(leaf, index, left, path[:-1]) + path[-1])
    return sha256(b"\1" + path[-1] + root_of(leaf, index - left, size - left, path[:-1]))


def shard_of(receipt: Json) -> str:
    return str(receipt["evidence"]["checkpoint"].partition("\n")[0].rpartition("/")[2])


def is_included(leaf: bytes, evidence: Json) -> bool:
    _, size, root = evidence["checkpoint"].split("\n")[:3]
    packed = base64.b64decode(evidence["path"])
    # One byte gives the count, and each hash follows a byte that gives its length.
    path = [packed[at : at + HASH_BYTES] for at in range(2, len(packed), HASH_BYTES + 1)]
    return root_of(leaf, evidence["index"], int(size), path) == base64.b64decode(root)


def check_receipts(receipts: Iterable[Json], findings: Findings) -> dict[str, str]:
    """Returns each id's verdict."""
    verdicts: dict[str, str] = {}
    hashes: dict[int, str] = {}
    leaves: dict[tuple[str, int], bytes] = {}
    for receipt in receipts:
        key, snapshot, evidence = receipt["id"], receipt["snapshot"], receipt["evidence"]
        findings.require(key not in verdicts, "P3: a receipt is exported once", key)
        verdicts[key] = receipt["verdict"]
        findings.counts[f"receipts: {receipt['verdict']}"] += 1
        leaf, position = sha256(b"\0\1" + base64.b64decode(evidence["record"])), (shard_of(receipt), evidence["index"])
        if leaves.get(position) != leaf:
            findings.require(position not in leaves and is_included(leaf, evidence), "P3: it is in the tree", key)
            leaves[position] = leaf
        if waived := receipt.get("waived"):
            findings.counts["receipts with a waiver"] += 1
            named = receipt["regions"]
            overlaps = set(waived["never"]) & set(named["never"]) or waived["never_twice"] and named["never_twice"]
            findings.require(not overlaps, "P2: it names nothing that is waived", key)
        if receipt["verdict"] != "proved":
            findings.require(receipt["reason"], "an Unproved receipt gives its reason", key)
            continue
        same = hashes.setdefault(snapshot["number"], snapshot["hash"]) == snapshot["hash"]
        findings.require(same, "P4: a snapshot's number names one snapshot", key)
        findings.require(0 <= snapshot["age_ms"] <= LEASE_MS, "P5: the lease was live", key)
        generous = receipt["margin_ppm"] >= LEAST_MARGIN_PPM and receipt["speed_m_per_s"] >= LEAST_SPEED_M_PER_S
        findings.require(generous, "P2: the margin and speed are at least the least", key)
        relays = [hop["relay"] for hop in receipt["circuit"]]
        findings.require(3 <= len(set(relays)) == len(relays) <= 6, "P2: it names three to six different relays", key)
        if receipt["regions"]["never"]:
            times = receipt.get("stage_rtt_us") or [receipt["rtt_us"]]
            limits = receipt.get("max_stage_rtt_us") or [receipt["max_rtt_us"]]
            within = len(times) == len(limits) and all(map(operator.le, times, limits))
            findings.require(within, "P2: each time is within its bound", key)
        if stages := receipt.get("stage_rtt_us"):
            findings.counts["Proved in stages"] += 1
            steady = [hop for hop in receipt["circuit"] if hop["landmark"] and hop["landmark"].get("steady")]
            findings.require(len(stages) == len(steady) + 1, "P2: only steady landmarks end stages", key)
            findings.require(sum(stages) >= receipt["rtt_us"], "P2: the stages leave no time out", key)
        findings.require(not receipt["circuit"][0]["landmark"], "the entry is a volunteer's", key)
    findings.counts["snapshots named"] += len(hashes)
    return verdicts
