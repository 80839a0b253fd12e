"""A run on many real workers, through faults.

MILLRACE_WORKERS=1024 pytest -s tests/system/test_many_workers.py runs it at full size, which needs
about 40 GB of memory, and prints what it measured.
"""

import contextlib
import math
import os
import re
import shutil
import signal
import time
from pathlib import Path

import h5py
import numpy as np

from cluster import family_of, read_rows

WORKERS = int(os.environ.get("MILLRACE_WORKERS", 16))
SIDE = math.isqrt(WORKERS)
RACKS = max(WORKERS // 20, 8)
PATIENCE = 120 + WORKERS / 2


@contextlib.contextmanager
def timing(what):
    start = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - start:.1f} s", flush=True)


def footprint(worker):
    """The connections and the resident megabytes of a worker, and then of its solver."""
    for pid in family_of(worker["pid"]):
        sockets = 0
        for link in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                sockets += os.readlink(link).startswith("socket:")
        kilobytes = re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]
        yield sockets, int(kilobytes) // 1000


def test_many_workers_keep_the_bits_through_faults(start_cluster, case, tmp_path):
    spares = math.ceil(WORKERS / RACKS) + 4
    with timing(f"cluster up with {SIDE * SIDE} + {spares} workers"):
        cluster = start_cluster(workers=SIDE * SIDE + spares, coordinators=3, racks=RACKS)
    if WORKERS >= 100:
        cluster.keep_workers_off_one_core()

    def submit(steps):
        return cluster.submit(case(
            grid={"size": [6.283, 2, 3.142], "cells": [max(16, 4 * SIDE), 4 * SIDE, 4 * SIDE],
                  "stretch": 1.2},
            time={"steps": steps},
            checkpoint={"every_steps": 5},
            resources={"layout": [SIDE, SIDE]},
        ))

    def advance(after_attempt=0):
        """Waits for a new row, from a later attempt if one is given."""
        begun = cluster.wait_for(job, lambda now: now["attempt"] > after_attempt, PATIENCE)
        return cluster.wait_for(job, lambda now: now["step"] > begun["step"], PATIENCE)

    with timing("submission to the first row"):
        job = submit(10**9)
        advance()
    status = cluster.wait_for(job, lambda now: now["saved_step"] > 0, PATIENCE)
    print(f"a step: {status['seconds_per_step']:.2f} s; a save: {status['last_save']}")
    busy = cluster.nodes(job=job)
    most = np.max([list(footprint(worker)) for worker in busy], axis=0)
    print(f"most [sockets, MB] of a worker, and of a solver: {most.tolist()}")
    assert most[:, 0].max() <= 100

    with timing("a worker and its disk destroyed, to the next row"):
        cluster.kill(busy[3])
        shutil.rmtree(busy[3]["data_dir"])
        status = advance(status["attempt"])
    with timing("a worker frozen for good, to the next row"):
        cluster.kill(busy[-2], signal.SIGSTOP)
        status = advance(status["attempt"])
    cluster.kill(busy[-2], signal.SIGCONT)
    with timing("the leader killed, to the next row"):
        cluster.kill(cluster.nodes(leader=True)[0])
        assert advance()["attempt"] == status["attempt"]
    status = cluster.wait_for(job, lambda now: now["saved_step"] > status["step"], PATIENCE)
    rack = cluster.nodes(job=job, rack=busy[0]["rack"])
    with timing(f"a rack of {len(rack)} killed, to the next row"):
        for worker in rack:
            os.killpg(worker["pid"], signal.SIGKILL)
        advance(status["attempt"])

    cluster.command("pause", job)
    steps = cluster.wait_for(job, "paused", PATIENCE)["step"]
    with timing("export"):
        faulted = cluster.export(job, tmp_path / "faulted")
    calm = submit(steps)
    cluster.wait_for(calm, timeout=PATIENCE * 2)
    undisturbed = cluster.export(calm, tmp_path / "calm")
    print(f"steps compared: {steps}")
    assert len(read_rows(faulted)) == steps and read_rows(faulted) == read_rows(undisturbed)
    with h5py.File(faulted / "final.h5") as one, h5py.File(undisturbed / "final.h5") as other:
        assert all(np.array_equal(one[name], other[name]) for name in "uvwp")
    with timing("cluster down"):
        cluster.down()
