#!/usr/bin/env python3
"""Takes a job on thousands of simulated workers through its life, and measures the leader.

    ninja -C build millrace simulated_workers
    sudo taskset -c 0-7 benchmarks/coordinator/control_plane.py 10000

There are 4% spares, and racks of 20. Each coordinator has one core, with its etcd. It pays for its
packets as toll.py describes, and the workers have what is left of all cores. The script runs in
namespaces of its own, and prints a line of JSON for each phase. `core` is the seconds of the
leader's core: its own, its etcd's and its packets'. `follower` is that of the busier follower.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from simulated_cluster import (
    COORDINATORS, MOST_IN_A_PROCESS, SimulatedCluster, Usage, is_of_leaves, wait_for)
from toll import Traffic

ROOT = Path(__file__).resolve().parents[2]
PHASES = ["save", "stepping", "crash", "rack", "silence", "churn", "slow_leader", "new_leader",
          "lost_leader", "cold_start"]
SAVES_IN_A_MINUTE = 3  # under churn


def groups_of(ranks: int) -> dict[str, range]:
    """Those that are to be lost have processes of their own. They join first, so are relays.

    The other relays have one too, so that thousands of other workers do not hold them up.
    """
    groups = {"rack": range(20), "crash": range(20, 21), "slow_leader": range(21, 22),
              "silence": range(22, 23), "churn": range(23, 24)}
    total = ranks + max(ranks // 25, 25)
    groups["relays"] = range(24, 25 + total // 16)
    size = min(MOST_IN_A_PROCESS, total // 4 + 1)
    return groups | {f"from-{first}": range(first, min(first + size, total))
                     for first in range(groups["relays"].stop, total, size)}


def case_for(ranks: int) -> str:
    """The shipped case, in a box that is narrowed to keep each rank's share."""
    text = (ROOT / "cases/retau10000.toml").read_text()
    narrowing = 1 << (max(10000 // ranks, 1).bit_length() - 1)
    text = re.sub(r"(?m)^(size = .*, )([\d.]+)]",
                  lambda m: f"{m[1]}{float(m[2]) / narrowing}]", text)
    text = re.sub(r"(?m)^(cells = .*, )(\d+)]", lambda m: f"{m[1]}{int(m[2]) // narrowing}]", text)
    return text.replace("workers = 10000", f"workers = {ranks}\nmin_workers = {ranks}")


def costs_between(before: Usage, after: Usage) -> dict[str, float]:
    traffic = Traffic(*(new - old for old, new in zip(before.traffic, after.traffic)))
    own, etcd = after.own_seconds - before.own_seconds, after.etcd_seconds - before.etcd_seconds
    return {"core": own + etcd + traffic.seconds(), "own": own, "etcd": etcd,
            "packets": traffic.packets, "MB": traffic.bytes / 1e6,
            "handshakes": after.handshakes - before.handshakes}


class Life:
    def __init__(self, build: Path, root: Path, ranks: int, is_free: bool = False) -> None:
        self.groups = groups_of(ranks)
        self.cluster = cluster = SimulatedCluster(build, root, self.groups, is_free)
        cluster.start(*COORDINATORS)
        wait_for(lambda: cluster.ask("/v1/nodes"), 0.1)
        with self.measured("join"):
            for kind in (False, True):
                cluster.start(*(name for name in self.groups if is_of_leaves(name) == kind))
                self.wait_for_all()
        time.sleep(10)  # after which those that found their relays too busy have tried again
        with self.measured("start") as figures:
            self.job = cluster.ask("/v1/jobs", {"case": case_for(ranks)})["job"]
            self.wait_for_attempt(1, figures)

    @contextlib.contextmanager
    def measured(self, phase: str) -> Iterator[dict[str, Any]]:
        cluster = self.cluster
        terms, workers = cluster.terms(), cluster.workers_seconds()
        before = {name: cluster.usage(name) for name in COORDINATORS}
        figures: dict[str, Any] = {"phase": phase}
        self.began = time.monotonic()
        yield figures
        figures["seconds"] = time.monotonic() - self.began
        costs = {name: costs_between(before[name], cluster.usage(name))
                 for name in COORDINATORS if name in cluster.processes}
        figures |= costs.pop(cluster.leader)
        figures |= {"still_owed": max(cluster.tolls[cluster.leader].owed.value, 0.0),
                    "follower": max(each["core"] for each in costs.values()),
                    "workers": cluster.workers_seconds() - workers}
        figures |= {"memory_MB": cluster.leaders_megabytes("VmRSS"),
                    "peak_MB": cluster.leaders_megabytes("VmHWM"),
                    "new_terms": cluster.terms() - terms}
        print(json.dumps({name: round(value, 2) if isinstance(value, float) else value
                          for name, value in figures.items()}), flush=True)

    def status(self) -> Any:
        return wait_for(lambda: self.cluster.ask(f"/v1/jobs/{self.job}?brief"), 0.1)

    def wait_for_all(self) -> None:
        total = sum(len(self.groups.get(name, ())) for name in self.cluster.processes)
        wait_for(lambda: total == self.count_workers(), 1)

    def count_workers(self) -> int:
        counts = (self.cluster.ask("/v1/machines?limit=1") or {}).get("counts", {})
        return int(counts.get("idle", 0) + counts.get("busy", 0))

    def wait_for_attempt(self, attempt: int, figures: dict[str, Any]) -> None:
        """It watches the workers' gauges, since questions would cost the leader time."""
        gauges = self.cluster.gauges
        wait_for(lambda: gauges().attempt >= attempt)
        figures["all_ordered_after"] = gauges().ordered_at - self.began
        wait_for(lambda: gauges().logged_at > gauges().ordered_at)
        figures["attempts"] = gauges().attempt - attempt + 1

    def wait_for_protection(self) -> None:
        wait_for(lambda: (self.status()["protection"] or {"workers": 3})["workers"] >= 3, 1)

    def settle(self) -> None:
        self.wait_for_protection()
        time.sleep(3)

    def lose(self, group: str, how: signal.Signals = signal.SIGKILL) -> None:
        attempt = self.cluster.gauges().attempt
        with self.measured(group) as figures:
            self.cluster.processes[group].send_signal(how)
            self.wait_for_attempt(attempt + 1, figures)
        self.cluster.kill(group)

    def save(self) -> None:
        for _ in range(2):
            with self.measured("save") as figures:
                self.cluster.ask_for_a_save()
                wait_for(lambda: self.cluster.gauges().committed_at > self.began)
                gauges = self.cluster.gauges()
                figures["last_shard_to_commit"] = gauges.committed_at - gauges.last_shard_at
                time.sleep(3)  # while the one before is deleted

    def stepping(self) -> None:
        with self.measured("stepping"):
            time.sleep(20)

    def crash(self) -> None:
        self.lose("crash")

    def rack(self) -> None:
        self.lose("rack")

    def silence(self) -> None:
        self.lose("silence", signal.SIGSTOP)

    def churn(self) -> None:
        """A minute with one silent loss, its repairs, and saves."""
        with self.measured("churn"):
            self.cluster.processes["churn"].send_signal(signal.SIGSTOP)
            for _ in range(SAVES_IN_A_MINUTE):
                time.sleep(60 / SAVES_IN_A_MINUTE / 2)
                self.cluster.ask_for_a_save()
                time.sleep(60 / SAVES_IN_A_MINUTE / 2)
        self.cluster.kill("churn")

    def slow_leader(self) -> None:
        """A crash, while the leader runs for a tenth of the time."""
        leader, over = self.cluster.processes[self.cluster.leader], threading.Event()

        def hold_back() -> None:
            while not over.wait(0.01):
                leader.send_signal(signal.SIGSTOP)
                time.sleep(0.09)
                leader.send_signal(signal.SIGCONT)

        threading.Thread(target=hold_back, daemon=True).start()
        time.sleep(3)
        self.lose("slow_leader")
        time.sleep(25)  # in which it might yet blame somebody
        over.set()

    def replace_leader(self, phase: str, is_silent: bool) -> None:
        cluster, old = self.cluster, self.cluster.leader
        with self.measured(phase) as figures:
            cluster.tolls[old].set_cut_off(is_silent)
            cluster.kill(old)
            self.status()
            answered = time.monotonic()
            figures["answers_after"] = answered - self.began
            wait_for(lambda: cluster.gauges().logged_at > answered)
        with self.measured("the_20_seconds_after"):
            time.sleep(20)
        cluster.tolls[old].set_cut_off(False)
        cluster.start(old)
        self.wait_for_all()
        time.sleep(10)

    def new_leader(self) -> None:
        """The leader's process ends."""
        self.replace_leader("new_leader", False)

    def lost_leader(self) -> None:
        """Its machine vanishes."""
        self.replace_leader("lost_leader", True)

    def cold_start(self) -> None:
        attempt = self.cluster.gauges().attempt
        self.cluster.kill(*self.cluster.processes)
        with self.measured("cold_start") as figures:
            self.cluster.start(*COORDINATORS, *self.groups)
            self.status()
            figures["answers_after"] = time.monotonic() - self.began
            self.wait_for_attempt(attempt + 1, figures)
        with self.measured("check_of_all_copies"):
            self.wait_for_protection()


def enter_own_namespaces() -> None:
    """It starts this script again in them."""
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc",
                              sys.executable, *sys.argv])
    subprocess.run("ip link set lo up && ip route add local 10.99.0.0/16 dev lo && "
                   "mount -t tmpfs none /run && sysctl -q net.ipv4.ip_forward=1",
                   shell=True, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("ranks", type=int, help="from 100 to 10000")
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES)
    parser.add_argument("--keep", type=Path, help="a new folder, for the data and the logs")
    parser.add_argument("--free-packets", action="store_true", help="count them, but charge none")
    options = parser.parse_args()
    enter_own_namespaces()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        root = options.keep or Path(scratch)
        root.mkdir(exist_ok=not options.keep)
        life = Life(options.build, root, options.ranks, options.free_packets)
        for phase in options.phases:
            life.settle()
            getattr(life, phase)()
        print(json.dumps({"attempts": [each["cause"] for each in life.status()["history"]]}))
        life.cluster.kill(*life.cluster.processes)


if __name__ == "__main__":
    main()
