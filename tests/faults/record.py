"""The record of all that clients sent and saw, and the list of faults beside it.

A record has one JSON object a line, with its `kind`, and the times at which its request began and
its answer arrived (`begin` and `end`, in seconds since 1970).
"""

import hashlib
import json
import struct
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Event = dict[str, Any]
Row = dict[str, float]

FAULT_KINDS = {
    "crash": "the nodes' processes are killed, so their connections close",
    "silence": "the nodes lose power, are destroyed or are cut off from all others",
    "pause": "the nodes are frozen, and wake at the end",
    "solver": "the workers' solver processes are killed",
    "flip": "a bit of the workers' memory is changed",
    "slow": "the nodes or their links are slow, and lose nothing",
    "full": "the nodes' disks are full",
    "other": "anything else on these nodes: a partial partition, a damaged file",
}


class Recorder:
    """Appends events from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()

    def write(self, kind: str, begin: float, **fields: Any) -> Event:
        event = {"kind": kind, "begin": begin, "end": time.time(), **fields}
        with self._lock:
            self._file.write(json.dumps(event, separators=(",", ":")) + "\n")
        return event


def read_record(path: Path) -> list[Event]:
    with path.open() as file:
        return [json.loads(line) for line in file]


def row_bits(row: Row) -> bytes:
    return b"".join(struct.pack("<d", row[name]) for name in sorted(row))


def rows_digest(rows: Iterable[Row]) -> str:
    return hashlib.sha256(b"".join(map(row_bits, rows))).hexdigest()


@dataclass(frozen=True)
class Fault:
    """The nodes were surely in this state from `start` until `end`."""

    start: float
    end: float
    kind: str
    nodes: frozenset[str]
    note: str = ""

    def line(self) -> str:
        nodes = ",".join(sorted(self.nodes))
        return f"{self.start:.3f} {self.end:.3f} {self.kind} {nodes} {self.note}\n"

    def overlaps(self, start: float, end: float) -> bool:
        return self.start <= end and start <= self.end


def read_faults(path: Path) -> list[Fault]:
    """Reads lines of `START END KIND NODE,NODE [note]`. END may be `+SECONDS` or `inf`."""
    faults = []
    for line in path.read_text().splitlines():
        if not line.strip() or line.startswith("#"):
            continue
        start, end, kind, nodes, *note = line.split()
        if kind not in FAULT_KINDS:
            raise ValueError(f"{path}: {kind} is none of {', '.join(FAULT_KINDS)}")
        until = float(end) + (float(start) if end.startswith("+") else 0)
        faults.append(Fault(float(start), until, kind, frozenset(nodes.split(",")), " ".join(note)))
    return sorted(faults, key=lambda fault: fault.start)
