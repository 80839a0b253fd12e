"""Tells, in a failed test's report, how each node that `Cluster.up` started has ended.

They are no children of the test, so only a pidfd can give their status, from Linux 6.15 on.
"""

import contextlib
import fcntl
import os
import struct
from pathlib import Path

# From linux/pidfd.h: struct pidfd_info begins with a mask, and ends with the status.
INFO = struct.Struct("=Q52xi")
GET_INFO, WITH_EXIT = 0xC040FF0B, 1 << 3
MOST_NODES = 40  # each takes a descriptor


class NodeEnds:
    def __init__(self) -> None:
        self.nodes: dict[tuple[Path, int], int] = {}  # the pidfd, by log and process id

    def watch(self, cluster: Path, nodes: list[tuple[str, int]]) -> None:
        for name, pid in sorted(nodes):
            key = cluster / "logs" / f"{name}.log", pid
            if key not in self.nodes and len(self.nodes) < MOST_NODES:
                with contextlib.suppress(OSError):
                    self.nodes[key] = os.pidfd_open(pid)

    def forget(self) -> None:
        while self.nodes:
            os.close(self.nodes.popitem()[1])

    def report(self) -> str:
        lines = [f"{log.stem} ({pid}) {end_of(pid, pidfd)}"
                 for (log, pid), pidfd in self.nodes.items()]
        for log in sorted({log for log, _ in self.nodes}):
            with contextlib.suppress(OSError):
                lines += [f"{log} ends:", *log.read_text(errors="replace").splitlines()[-8:]]
        return "\n".join(lines)


def end_of(pid: int, pidfd: int) -> str:
    fields = ["gone"]
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    status = int(fields[-1]) if fields[0] == "Z" else None
    with contextlib.suppress(OSError):
        mask, code = INFO.unpack(fcntl.ioctl(pidfd, GET_INFO, INFO.pack(WITH_EXIT, 0)))
        status = code if mask & WITH_EXIT else status
    if status is None:
        return f"has the state {fields[0]}"
    code = os.waitstatus_to_exitcode(status)
    return f"died of signal {-code}" if code < 0 else f"ended with status {code}"


NODE_ENDS = NodeEnds()
