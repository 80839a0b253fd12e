"""A tiny job that saves at every step, for as long as MILLRACE_SOAK_SAVES says.

The full soak is 100,000 saves, and `pytest -s` shows its table.
"""

import contextlib
import json
import os
import time
from pathlib import Path

import pytest

from api import Api
from cluster import family_of

SAVES = int(os.environ.get("MILLRACE_SOAK_SAVES", 400))
SAMPLES = 20
ROW_BYTES = 96
ROWS_IN_A_FILE = 8192

# The most for any one node. etcd keeps 5,000 to 7,000 entries in memory, and a few 64 MB log files.
LIMITS = {
    "coordinator MB": 100,
    "etcd MB": 400,
    "worker MB": 100,
    "descriptors": 200,
    "threads": 100,
    "coordinator disk MB": 600,
    "etcd database MB": 200,
    "worker disk MB": 100,
    "files": 200,
}


def measure(node, rows):
    """Gives (name, value) for each figure of each of the node's processes and of its disk."""
    for pid in family_of(node["pid"]):
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
        status = dict(line.split(":", 1) for line in lines)
        kind = "etcd" if status["Name"].strip() == "etcd" else node["role"]
        yield f"{kind} MB", int(status["VmRSS"].split()[0]) / 1000
        yield "threads", int(status["Threads"])
        yield "descriptors", len(os.listdir(f"/proc/{pid}/fd"))
    sizes = {}
    for folder, _, names in os.walk(node["data_dir"]):
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                sizes[folder, name] = os.stat(Path(folder, name)).st_size / 1e6
    # The diagnostics log is the one thing that is meant to grow.
    rows = rows if node["role"] == "coordinator" else 0
    yield f"{node['role']} disk MB", sum(sizes.values()) - rows * ROW_BYTES / 1e6
    yield "files", len(sizes) - rows // ROWS_IN_A_FILE
    yield from (("etcd database MB", size) for (_, name), size in sizes.items() if name == "db")


def saves_of(api, job):
    """Yields once for each new saved step that is seen, so never more often than the job saves."""
    connection = api.connect()
    last = {"step": 0, "saved_step": 0}
    while True:
        path = f"/v1/jobs/{job}/rows?from={last['step'] + 1}&limit=0&wait=5"
        position = json.load(api.send("GET", path, connection=connection).getresponse())
        assert position.get("state") in ("queued", "running"), position
        if position["saved_step"] > last["saved_step"]:
            yield
        last = position


@pytest.mark.measures_resources
@pytest.mark.timeout(900 + SAVES)
def test_memory_descriptors_and_disk_stay_bounded_over_many_saves(start_cluster, case):
    cluster = start_cluster(workers=3, coordinators=3)
    tiny = {"size": [6.283, 2.0, 3.142], "cells": [32, 24, 16]}
    job = cluster.submit(
        case(
            grid=tiny,
            flow={"re_bulk": 100},
            time={"steps": 10**9},
            checkpoint={"every_steps": 1},
            resources={"workers": 1},
        )
    )
    began = time.monotonic()
    print("\nsaves, seconds,", ", ".join(LIMITS))
    for saves, _ in zip(range(1, SAVES + 1), saves_of(Api.leader(cluster), job)):
        if saves % (SAVES // SAMPLES) != 0:
            continue
        worst = dict.fromkeys(LIMITS, 0)
        rows = cluster.status(job)["step"]
        for node in cluster.nodes():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for name, value in measure(node, rows):
                    worst[name] = max(worst[name], value)
        figures = saves, time.monotonic() - began, *worst.values()
        print(", ".join(f"{figure:.0f}" for figure in figures), flush=True)
        assert all(0 < worst[name] <= limit for name, limit in LIMITS.items()), worst
    assert cluster.status(job)["attempt"] == 1
