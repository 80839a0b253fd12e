#!/usr/bin/env python3
"""Measures what forty polling users cost the leader of a large job, and how long they wait.

    ninja -C build millrace simulated_workers
    sudo taskset -c 0-7 benchmarks/coordinator/forty_users.py 10000

The cluster is that of control_plane.py. Each user asks every 2 s, as the live page does. It prints
a line of JSON for each kind of polling.
"""

import argparse
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from control_plane import ROOT, Life, enter_own_namespaces
from simulated_cluster import SimulatedCluster

USERS = 40
GAP = 2
SECONDS = 10
POLLS: dict[str, list[str]] = {
    "nobody": [],
    "page": ["/v1/queue?limit=10", "/v1/machines?limit=20", "/v1/usage", "/v1/jobs/1?brief"],
    "status": ["/v1/jobs/1?brief"],
    "nodes": ["/v1/machines"],
    "metrics": ["/metrics"],
    "status_json": ["/v1/jobs/1"],
    "nodes_json": ["/v1/nodes"],
}


def poll(cluster: SimulatedCluster, paths: list[str], user: int) -> list[tuple[float, int]]:
    """The seconds and the bytes of each round."""
    link = cluster.connect(cluster.leader)
    rounds, end = [], time.monotonic() + SECONDS
    time.sleep(GAP * user / USERS)
    while (began := time.monotonic()) < end:
        size = 0
        for path in paths:
            link.request("GET", path, headers={"Authorization": f"Bearer {cluster.token}"})
            reply = link.getresponse()
            size += len(body := reply.read())
            if reply.status != 200:
                raise RuntimeError(body.decode())
        rounds.append((time.monotonic() - began, size))
        time.sleep(max(min(began + GAP, end) - time.monotonic(), 0))
    return rounds


def measure(life: Life, name: str) -> None:
    with life.measured(name) as figures, ThreadPoolExecutor(USERS) as pool:
        users = [pool.submit(poll, life.cluster, POLLS[name], user) for user in range(USERS)]
        seconds, sizes = zip(*(one for user in users for one in user.result()))
        figures |= {"rounds": len(seconds), "median_ms": 1e3 * statistics.median(seconds),
                    "most_ms": 1e3 * max(seconds), "kB": max(sizes) / 1e3}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("ranks", type=int, help="from 100 to 10000")
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--polls", nargs="+", choices=POLLS, default=POLLS)
    options = parser.parse_args()
    enter_own_namespaces()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        life = Life(options.build, Path(scratch), options.ranks)
        life.save()
        for name in options.polls:
            measure(life, name)
        life.cluster.kill(*life.cluster.processes)


if __name__ == "__main__":
    main()
