"""A cluster of real processes on this machine, set up as the manual sets up a real one.

Run under ISOLATION, each node has a network namespace and a small disk of its own, so it can be
cut off and filled up, and nothing outlives the run. Otherwise the nodes have loopback addresses.
"""

import contextlib
import glob
import json
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import process_groups
from builds import write_other_build
from network import ISOLATION, Network, link_of, run

# Resembles a cluster, where the network and not the processor sets the pace, and saves take time.
WORKER_LINK = link_of(40)
SLOW_LINK = "tbf rate 8mbit burst 32k latency 100ms"


def why_not_isolated() -> str | None:
    """Gives the reason if this user on this machine cannot cut links and fill disks."""
    if os.geteuid() != 0:
        return "partitions and full disks need root"
    trial = "nft add table ip trial && ip link add type veth && mount -t tmpfs trial /mnt"
    try:
        run(*ISOLATION, "sh", "-c", f"{trial} && tc qdisc add dev veth0 root {WORKER_LINK}")
    except (OSError, RuntimeError) as error:
        return f"partitions and full disks need namespaces, nftables and iproute2: {error}"
    return None


@dataclass
class Node:
    name: str
    rack: str
    address: str
    data: Path
    enter: tuple[str, ...] = ()
    process: subprocess.Popen[bytes] | None = None

    @property
    def role(self) -> str:
        return self.name.split("-")[0]

    def members(self) -> Iterable[int]:
        """The living processes of its group."""
        return process_groups.members(self.process.pid) if self.process else ()

    def signal(self, number: int) -> None:
        process_groups.send(groups_of([self]), number)

    def children(self) -> list[int]:
        """A worker's solver, or a coordinator's etcd."""
        return [member for member in self.members() if self.process and member != self.process.pid]

    def kill_children(self) -> None:
        for child in self.children():
            with contextlib.suppress(ProcessLookupError):
                os.kill(child, signal.SIGKILL)

    def find(self, pattern: str) -> list[Path]:
        """Unlike Path.glob, this allows the node to remove folders meanwhile."""
        names = glob.glob(pattern, root_dir=self.data, recursive=True)
        return [self.data / name for name in sorted(names)]

    def wipe(self) -> None:
        for path in self.data.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()


def groups_of(nodes: list[Node]) -> list[int]:
    return [node.process.pid for node in nodes if node.process]


class Hosts:
    def __init__(
        self, binary: Path, folder: Path, workers: int, racks: int, isolated: bool,
        slow_links: bool = True,
    ) -> None:
        self.binary, self.folder, self.cluster = binary, folder, folder / "cluster"
        loopback = f"127.{random.randint(1, 250)}.{random.randint(0, 250)}"
        network = Network.PREFIX if isolated else loopback
        names = [("coordinator", n) for n in range(3)] + [("worker", n) for n in range(workers)]
        self.nodes = [
            Node(f"{role}-{n + 1}", f"rack-{n % racks + 1}", f"{network}.{place}",
                 folder / "nodes" / f"{role}-{n + 1}")
            for place, (role, n) in enumerate(names, 2)
        ]
        self.environment = dict(os.environ)  # of the nodes
        self.coordinators, self.workers = self.nodes[:3], self.nodes[3:]
        for node in self.nodes:
            node.data.mkdir(parents=True)
        (folder / "logs").mkdir()
        if isolated:
            self._build_machines(slow_links)
        run(
            binary, "cluster", "init", "--dir", self.cluster,
            "--coordinators", ",".join(node.address for node in self.coordinators),
            "--racks", ",".join(node.rack for node in self.coordinators),
        )
        # So few workers then relay for each other, as thousands do.
        settings = self.cluster / "cluster.json"
        settings.write_text(json.dumps(json.loads(settings.read_text()) | {"branches": 2}))

    def _build_machines(self, slow_links: bool) -> None:
        network = Network()
        for host, node in enumerate(self.nodes, 2):
            node.enter = network.add(host, WORKER_LINK * (node.role == "worker" and slow_links))
            size = "256m" if node.role == "worker" else "640m"
            run("mount", "-t", "tmpfs", "-o", f"size={size}", node.name, node.data)

    def start(self, nodes: Iterable[Node], *options: str) -> None:
        for node in nodes:
            if node.process:
                continue
            line = [*node.enter, self.binary, node.role, "--cluster", self.cluster]
            line += ["--data", node.data, "--name", node.name, *options]
            if node.role == "worker":
                line += ["--rack", node.rack, "--host", node.address, "--threads", "1"]
            with (self.folder / "logs" / f"{node.name}.log").open("a") as log:
                node.process = subprocess.Popen(
                    list(map(str, line)), stdout=log, stderr=log, start_new_session=True,
                    env=self.environment,
                )

    def upgrade(self) -> None:
        """The nodes that start from now on have another build."""
        other = self.folder / "nodes" / f"millrace-{time.time_ns()}"
        self.binary = write_other_build(self.binary, other)

    @staticmethod
    def freeze(nodes: list[Node]) -> None:
        process_groups.freeze(groups_of(nodes))

    def kill(self, nodes: list[Node]) -> None:
        process_groups.kill(groups_of(nodes))
        for node in nodes:
            if node.process:
                node.process.wait()
            node.process = None

    def deafen(self, nodes: Iterable[Node], to: list[Node]) -> None:
        """Drops what `to` sends to `nodes`. The clients still reach everyone."""
        for node in nodes:
            addresses = ", ".join(other.address for other in to if other is not node)
            run(*node.enter, "nft", "-f", "-", feed=(
                "table ip faults { chain input { type filter hook input priority 0; "
                f"ip saddr {{ {addresses} }} drop; }}; }}\n"
            ))

    def garble(self, nodes: Iterable[Node]) -> None:
        """Changes a byte in some packets from other workers. A veth checks no TCP checksum."""
        senders = ", ".join(worker.address for worker in self.workers)
        for node in nodes:
            run(*node.enter, "nft", "-f", "-", feed=(
                "table ip faults { chain input { type filter hook input priority 0; "
                f"ip saddr {{ {senders} }} meta length > 1000 numgen random mod 300 0 "
                "@th,4000,8 set 0x55; }; }\n"
            ))

    def set_links(self, nodes: Iterable[Node], link: str) -> None:
        for node in nodes:
            run(*node.enter, "tc", *f"qdisc replace dev eth0 root {link}".split())

    def reconnect(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            run(*node.enter, "nft", "flush", "ruleset")
