"""Freezes and kills process groups, and waits until that has happened, as a signal does not."""

import contextlib
import glob
import os
import signal
import time
from collections.abc import Collection, Iterator
from pathlib import Path


def thread_states(pid: int) -> set[str]:
    """The kernel's letters for the states of the process's threads that have not ended."""
    states = set()
    for stat in glob.glob(f"/proc/{pid}/task/*/stat"):
        with contextlib.suppress(OSError):
            states.add(Path(stat).read_text().rpartition(")")[2].split()[0])
    return states - {"Z", "X"}


def members(group: int) -> Iterator[int]:
    """Its living processes. One holds its files and ports until its last thread has ended."""
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(pid) == group and thread_states(pid):
                yield pid


def is_frozen(group: int) -> bool:
    return all(thread_states(member) <= {"T", "t"} for member in members(group))


def send(groups: Collection[int], number: int) -> None:
    for group in groups:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(group, number)


def freeze(groups: Collection[int]) -> None:
    while groups:
        send(groups, signal.SIGSTOP)  # each time, for a child that was being started
        groups = [group for group in groups if not is_frozen(group)]


def kill(groups: Collection[int]) -> None:
    send(groups, signal.SIGKILL)
    while groups := [group for group in groups if any(members(group))]:
        send(groups, signal.SIGKILL)
        time.sleep(0.02)
