"""Flips a bit in the memory of a solver that this suite has started."""

import os
import random
import re
from collections.abc import Iterator
from pathlib import Path

# So many numbers in a row, whose top bytes put them between 5e-10 and 2, are a line of a field.
RUN = 8
LINE = re.compile(rb"[\x3e\x3f\xbe\xbf]{%d}" % RUN)
LARGEST_MAPPING = 64 << 20  # larger ones are only reserved


def lines_of_fields(pid: int, memory: int) -> Iterator[int]:
    """Gives their addresses. Two numbers in single precision pass for one in double."""
    for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
        span, rights, _, _, inode, *name = line.split()
        begin, end = (int(address, 16) for address in span.split("-"))
        if (rights, inode) != ("rw-p", "0") or name == ["[stack]"] or end - begin > LARGEST_MAPPING:
            continue
        top_bytes = os.pread(memory, end - begin, begin)[7::8]
        yield from (begin + 8 * found.start() for found in LINE.finditer(top_bytes))


def flip_a_number(pid: int, chance: random.Random) -> None:
    """For a process that is stopped. The change is too slight to blow a flow up."""
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as file:
        memory = file.fileno()
        if lines := list(lines_of_fields(pid, memory)):
            address = chance.choice(lines) + 8 * chance.randrange(RUN) + chance.randrange(2)
            (byte,) = os.pread(memory, 1, address)
            os.pwrite(memory, bytes([byte ^ 1 << chance.randrange(8)]), address)
