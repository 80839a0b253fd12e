"""Three real coordinators and any number of simulated workers, for control_plane.py."""

import http.client
import json
import mmap
import os
import re
import signal
import ssl
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

COORDINATORS = ["coordinator-1", "coordinator-2", "coordinator-3"]
API_PORTS = dict(zip(COORDINATORS, (7400, 7410, 7420)))
MOST_IN_A_PROCESS = 2700  # so that it needs under 20,000 descriptors
PATIENCE = 120


class Gauges(NamedTuple):
    """As in shared_world.hpp."""

    saves_asked: int
    saves_begun: int
    attempt: int
    ordered_at: float
    last_shard_at: float
    committed_at: float
    logged_at: float


def wait_for(look: Callable[[], Any], gap: float = 0.01) -> Any:
    deadline = time.monotonic() + PATIENCE
    while not (value := look()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"still waiting after {PATIENCE} s")
        time.sleep(gap)
    return value


class SimulatedCluster:
    def __init__(self, build: Path, root: Path, groups: dict[str, range]) -> None:
        """Each group of workers has a process, by whose name it can be killed."""
        self.root = root
        self.cores = sorted(os.sched_getaffinity(0))
        self.leader = COORDINATORS[0]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.links: dict[str, http.client.HTTPSConnection] = {}
        folder, shared = root / "cluster", root / "shared"
        addresses = ",".join(f"127.0.0.1:{port}" for port in API_PORTS.values())
        subprocess.run([build / "millrace", "cluster", "init", "--dir", folder,
                        "--coordinators", addresses], check=True, stdout=subprocess.DEVNULL)
        self.tls = ssl.create_default_context(cafile=folder / "ca.pem")
        self.token = (folder / "token").read_text().strip()
        self.commands: dict[str, list[Any]] = {
            name: [build / "millrace", "coordinator", "--cluster", folder, "--data", root / name,
                   "--name", name] for name in COORDINATORS}
        for place, (name, group) in enumerate(groups.items()):
            self.commands[name] = [build / "simulated_workers", folder, shared,
                                   group.start, len(group), 10000 + 2 * place]
        shared.write_bytes(bytes(mmap.PAGESIZE))
        with open(shared, "r+b") as file:
            self.memory = mmap.mmap(file.fileno(), mmap.PAGESIZE)

    def start(self, *names: str) -> None:
        for name in names:
            cores = [self.cores[COORDINATORS.index(name)]] if name in API_PORTS else self.others()
            with open(self.root / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    ["taskset", "-c", ",".join(map(str, cores)), *map(str, self.commands[name])],
                    stdout=log, stderr=log, process_group=0)

    def kill(self, *names: str) -> None:
        for name in names:
            os.killpg(self.processes[name].pid, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()

    def others(self) -> list[int]:
        """The cores of the workers, which are all but the leader's."""
        return [core for core in self.cores if core != self.cores[COORDINATORS.index(self.leader)]]

    def follow(self, leader: str) -> None:
        if leader == self.leader:
            return
        self.leader = leader
        for name, process in self.processes.items():
            for thread in [] if name in API_PORTS else os.listdir(f"/proc/{process.pid}/task"):
                os.sched_setaffinity(int(thread), self.others())

    def ask(self, path: str, body: Any = None) -> Any:
        """The leader's answer, or None if there is no leader."""
        for name in sorted(self.processes.keys() & API_PORTS, key=self.leader.__ne__):
            link = self.links.setdefault(name, http.client.HTTPSConnection(
                "127.0.0.1", API_PORTS[name], context=self.tls, timeout=PATIENCE))
            try:
                link.request("POST" if body else "GET", path, body and json.dumps(body),
                             {"Authorization": f"Bearer {self.token}"})
                reply = link.getresponse()
                answer = reply.read()
            except (OSError, http.client.HTTPException):
                link.close()
                continue
            if reply.status == 200:
                self.follow(name)
                return json.loads(answer)
            if reply.status in (400, 409):
                raise RuntimeError(answer.decode())
        return None

    def gauges(self) -> Gauges:
        return Gauges(*struct.unpack_from("3q4d", self.memory))

    def ask_for_a_save(self) -> None:
        struct.pack_into("q", self.memory, 0, self.gauges().saves_asked + 1)

    def processor_seconds(self) -> dict[int, float]:
        """Of each coordinator, by its process id."""
        seconds = {}
        for name in self.processes.keys() & API_PORTS:
            pid = self.processes[name].pid
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            seconds[pid] = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
        return seconds

    def leaders_megabytes(self, key: str) -> int:
        status = Path(f"/proc/{self.processes[self.leader].pid}/status").read_text()
        return int(status.partition(f"{key}:")[2].split()[0]) * 1024 // 10**6

    def bytes_sent(self) -> dict[str, int]:
        """By the leader, on each worker's link."""
        sockets = subprocess.check_output(
            ["ss", "-tinH", f"( sport = :{API_PORTS[self.leader] + 1} )"], text=True)
        return {" ".join(ends.split()): int(sent)
                for ends, sent in re.findall(r"(\S+ +\S+) *\n[^\n]*?bytes_sent:(\d+)", sockets)}

    def terms(self) -> int:
        return sum((self.root / f"{name}.log").read_text().count("leading in term")
                   for name in COORDINATORS)
