"""Three real coordinators and any number of simulated workers, for control_plane.py."""

import http.client
import json
import mmap
import os
import signal
import ssl
import struct
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from toll import Toll, Traffic

COORDINATORS = ["coordinator-1", "coordinator-2", "coordinator-3"]
API_PORT = 7400
MOST_IN_A_PROCESS = 2700  # so that it needs under 20,000 descriptors
PATIENCE = 180


class Gauges(NamedTuple):
    """As in shared_world.hpp."""

    saves_asked: int
    saves_begun: int
    attempt: int
    ordered_at: float
    last_shard_at: float
    committed_at: float
    logged_at: float


class Usage(NamedTuple):
    """Of one coordinator, so far."""

    own_seconds: float
    etcd_seconds: float
    traffic: Traffic
    handshakes: int


def is_of_leaves(group: str) -> bool:
    return group.startswith("from-")


def processor_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def wait_for(look: Callable[[], Any], gap: float = 0.01) -> Any:
    deadline = time.monotonic() + PATIENCE
    while not (value := look()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"still waiting after {PATIENCE} s")
        time.sleep(gap)
    return value


class SimulatedCluster:
    def __init__(self, build: Path, root: Path, groups: dict[str, range], is_free: bool) -> None:
        """Each group of workers has a process, by whose name it can be killed."""
        self.root = root
        self.leader = COORDINATORS[0]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.links: dict[str, http.client.HTTPSConnection] = {}
        folder, shared = root / "cluster", root / "shared"
        self.tolls = {name: Toll(number, is_free) for number, name in enumerate(COORDINATORS)}
        addresses = ",".join(f"{toll.host}:{API_PORT}" for toll in self.tolls.values())
        subprocess.run([build / "millrace", "cluster", "init", "--dir", folder,
                        "--coordinators", addresses], check=True, stdout=subprocess.DEVNULL)
        self.tls = ssl.create_default_context(cafile=folder / "ca.pem")
        self.token = (folder / "token").read_text().strip()
        self.commands: dict[str, list[Any]] = {
            name: ["taskset", "-c", core, "nsenter", f"--net=/run/netns/{toll.namespace}",
                   build / "millrace", "coordinator", "--cluster", folder, "--data", root / name,
                   "--name", name]
            for (name, toll), core in zip(self.tolls.items(), sorted(os.sched_getaffinity(0)))}
        for place, (name, group) in enumerate(groups.items()):
            self.commands[name] = ["nice", "-n", 10 if is_of_leaves(name) else 3,
                                   build / "simulated_workers", folder, shared,
                                   group.start, len(group), 10000 + 2 * place]
        shared.write_bytes(bytes(mmap.PAGESIZE))
        with open(shared, "r+b") as file:
            self.memory = mmap.mmap(file.fileno(), mmap.PAGESIZE)

    def start(self, *names: str) -> None:
        for name in names:
            with open(self.root / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    list(map(str, self.commands[name])), stdout=log, stderr=log, process_group=0)
            if name in self.tolls:
                self.tolls[name].group.value = self.processes[name].pid

    def kill(self, *names: str) -> None:
        for name in names:
            os.killpg(self.processes[name].pid, signal.SIGKILL)
            if name in self.tolls:
                self.tolls[name].group.value = 0
        for name in names:
            self.processes.pop(name).wait()

    def connect(self, name: str) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(
            self.tolls[name].host, API_PORT, context=self.tls, timeout=PATIENCE)

    def ask(self, path: str, body: Any = None) -> Any:
        """The leader's answer, or None if there is no leader."""
        for name in sorted(self.processes.keys() & self.tolls, key=self.leader.__ne__):
            link = self.links.setdefault(name, self.connect(name))
            try:
                link.request("POST" if body else "GET", path, body and json.dumps(body),
                             {"Authorization": f"Bearer {self.token}"})
                reply = link.getresponse()
                answer = reply.read()
            except (OSError, http.client.HTTPException):
                link.close()
                continue
            if reply.status == 200:
                self.leader = name
                return json.loads(answer)
            if reply.status in (400, 409):
                raise RuntimeError(answer.decode())
        return None

    def gauges(self) -> Gauges:
        return Gauges(*struct.unpack_from("3q4d", self.memory))

    def ask_for_a_save(self) -> None:
        struct.pack_into("q", self.memory, 0, self.gauges().saves_asked + 1)

    def usage(self, name: str) -> Usage:
        toll = self.tolls[name]
        table = subprocess.check_output(
            ["nsenter", f"--net=/run/netns/{toll.namespace}", "cat", "/proc/net/snmp"], text=True)
        names, counts = (line.split() for line in table.splitlines() if line.startswith("Tcp:"))
        own = etcd = 0.0
        if process := self.processes.get(name):
            own = processor_seconds(process.pid)
            children = subprocess.run(["pgrep", "-P", str(process.pid)], capture_output=True)
            etcd = sum(processor_seconds(int(pid)) for pid in children.stdout.split())
        return Usage(own, etcd, toll.traffic(), int(counts[names.index("PassiveOpens")]))

    def workers_seconds(self) -> float:
        return sum(processor_seconds(process.pid) for name, process in self.processes.items()
                   if name not in self.tolls)

    def leaders_megabytes(self, key: str) -> int:
        status = Path(f"/proc/{self.processes[self.leader].pid}/status").read_text()
        return int(status.partition(f"{key}:")[2].split()[0]) * 1024 // 10**6

    def terms(self) -> int:
        return sum((self.root / f"{name}.log").read_text().count("leading in term")
                   for name in COORDINATORS)
