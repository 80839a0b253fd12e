"""Makes a coordinator pay for its packets, as it does on a small rented machine.

There the kernel and a tunnel share its one core. Here it has a network namespace of its own, whose
packets are counted, and it is stopped for as long as they would have taken. Its core meanwhile
serves the simulated workers.
"""

import contextlib
import multiprocessing
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

SECONDS_FOR_A_PACKET = 150e-6
SECONDS_FOR_A_BYTE = 10e-9
TURN = 0.005
LONGEST_STOP = 0.02  # after which it has a turn, since a tunnel cannot take all of a core


class Traffic(NamedTuple):
    packets: int
    bytes: int

    def seconds(self) -> float:
        return SECONDS_FOR_A_PACKET * self.packets + SECONDS_FOR_A_BYTE * self.bytes


class Toll:
    def __init__(self, number: int, is_free: bool) -> None:
        self.device = self.namespace = f"toll{number}"
        self.host = f"10.98.{number}.2"
        inside, gateway = f"ip -n {self.namespace}", f"10.98.{number}.1"
        subprocess.run(f"""set -e
            ip netns add {self.namespace}
            ip link add {self.device} mtu 60000 type veth peer eth0 mtu 60000 netns {self.namespace}
            ip address add {gateway}/24 dev {self.device}
            ip link set {self.device} up
            {inside} address add {self.host}/24 dev eth0
            {inside} link set eth0 up
            {inside} link set lo up
            {inside} route add default via {gateway}""", shell=True, check=True)
        self.group = multiprocessing.RawValue("q", 0)  # of the processes that pay
        self.owed = multiprocessing.RawValue("d", 0)
        if not is_free:
            multiprocessing.Process(target=self.collect, daemon=True).start()

    def traffic(self) -> Traffic:
        """Both ways, so far."""
        counts = Path("/proc/net/dev").read_text().partition(f"{self.device}:")[2].split()
        return Traffic(int(counts[1]) + int(counts[9]), int(counts[0]) + int(counts[8]))

    def set_cut_off(self, is_cut_off: bool) -> None:
        chains = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; policy drop; }}\n"
                         for hook in ("input", "output") if is_cut_off)
        subprocess.run(["nsenter", f"--net=/run/netns/{self.namespace}", "nft", "-f", "-"], text=True,
                       input=f"flush ruleset\ntable ip cut {{\n{chains}}}\n", check=True)

    def collect(self) -> None:
        os.nice(-10)
        paid = 0.0
        while True:
            time.sleep(TURN)
            group, due = self.group.value, self.traffic().seconds()
            self.owed.value = due - paid
            if group == 0:
                paid = due
            elif due - paid > TURN:
                began = time.monotonic()
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(group, signal.SIGSTOP)
                    time.sleep(min(due - paid, LONGEST_STOP))
                    os.killpg(group, signal.SIGCONT)
                paid += time.monotonic() - began
