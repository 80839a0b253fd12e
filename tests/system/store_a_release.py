"""Keeps what a release's binary stores, for test_stored_data.py to open in every later build.

    MILLRACE=path/to/released/millrace python3 tests/system/store_a_release.py NAME

It writes two archives. stored/NAME.tar.xz has a cluster with plain jobs in each state.
stored/studies/NAME.tar.xz has one job with every kind of array, row and record, in every form that
a user can keep: saved in fragments, exported, archived, packed and half unpacked.

An archive has no private key and no administrator's token. Its node key is a public phrase, and
its one user's token opens nothing but a copy of the archive.
"""

import contextlib
import shutil
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from cluster import BINARY, Cluster, is_first_release, millrace, wait_until, write_case

STORED = Path(__file__).parent / "stored"
STUDIES = STORED / "studies"
LEFT_OUT = {"coordinator.key", "coordinator.pem", "administrator.sha256", "logs", "etcd.log"}
KEPT_OF_REFERENCE = {"diagnostics.csv", "final.h5", "statistics.h5", "probes.h5", "planes"}
GRID = {"size": [6.283, 2.0, 3.142], "cells": [12, 16, 8], "stretch": 1.8}


def write_run_case(path, steps):
    return write_case(
        path, grid=GRID, time={"steps": steps, "dt": 0.02}, statistics={"every_steps": 2},
        resources={"layout": [2, 2]},
        output={"snapshot_times": [0.3], "probes": [[1.0, -0.5, 0.5], [5.0, 0.7, 2.5]],
                "planes": [{"normal": axis, "position": 0.5, "every_steps": 20}
                           for axis in "xyz"]})


def write_study_case(path, steps):
    scalar = {"name": "heat", "prandtl": 0.71, "bottom_value": 0.0, "top_value": 1.0,
              "buoyancy": 0.02}
    inflow = {"normal": "x", "position": 0.5, "every_time": 0.1, "precision": "single"}
    additions = {"walls": {"top_velocity": [0.2, 0.1]}}
    if "0.1.0+" not in millrace("--version").stdout:
        scalar |= {"initial": [[-1.0, 0.0], [1.0, 1.0]], "bottom_value": [[0.0, 0.0], [2.0, -0.1]]}
        inflow |= {"aligned": True}
        additions = {"walls": {"oscillation": {"amplitude": 0.1, "period": 2.0}},
                     "solver": {"precision": "mixed"}, "sponge": {"depth": 0.2, "rate": 1.0}}
    return write_case(
        path, grid=GRID, time={"steps": steps, "dt": 0.02}, resources={"layout": [2, 2]},
        statistics={"every_steps": 2, "start_time": 0.0},
        scalars=[scalar], canopy={"height": 0.2, "drag": 0.5},
        output={"snapshot_times": [0.3], "probes": [[1.0, -0.5, 0.5]],
                "planes": [inflow, {"normal": "y", "position": 0.5, "every_steps": 20,
                                    "variables": ["u", "heat"]}]}, **additions)


@contextlib.contextmanager
def finished_run(folder, write, workers):
    """Gives the cluster, whose job 1 is the run. The reference says where twice its steps lead."""
    cluster = Cluster(folder / "run" / "cluster").up(workers=workers, coordinators=1, threads=1)
    try:
        cluster.down()
        (cluster.folder / "node.key").write_text("not-a-secret\n")
        shutil.rmtree(cluster.folder / "nodes")
        (cluster.folder / "run.lock").touch()  # as if a run had made it

        millrace("run", write(folder / "long.toml", 80), "--out", folder / "reference")
        for path in (folder / "reference").iterdir():
            if path.name not in KEPT_OF_REFERENCE:
                subprocess.run(["rm", "-r", path], check=True)
        millrace("run", write(folder / "short.toml", 40), "--out", folder / "run",
                 "--spares", workers - 4)
        yield cluster.up()
    finally:
        cluster.down()
    (cluster.folder / "token").unlink()


def store_study(folder):
    # Five workers are the fewest that keep fragments in place of whole copies.
    with finished_run(folder, write_study_case, workers=5) as cluster:
        for part in "1/2", "2/2":
            cluster.command("pack", 1, "--out", folder / "pack", "--part", part)
            cluster.export(1, folder / "parts", "--part", part, "--aligned")
        cluster.command("archive", 1, "--out", folder / "archive", "--keep")
        cluster.command("unpack", folder / "pack", "--part", "2/2")


def store_queue(folder):
    with finished_run(folder, write_run_case, workers=4) as cluster:
        # Job 2 is paused, and its rows have moved out of etcd into a file.
        cluster.command("user", "add", "ada", "--out", folder / "ada")
        paused = cluster.submit(write_case(
            folder / "paused.toml", grid=GRID, time={"steps": 600}, resources={"workers": 3},
            solver={"scheme": "rk3", "pressure": "transpose2"}, checkpoint={"every_steps": 20}))
        cluster.wait_for(paused, lambda status: status["step"] > 0)
        cluster.command("pause", paused)
        cluster.wait_for(paused, "paused")
        files = cluster.folder / "nodes" / "coordinator-1" / "files"
        wait_until(lambda: len(list(files.iterdir())) >= 2)

        # Job 3 is cut off with rows past its save. Job 4, from an uploaded field, waits for it.
        ada = Cluster(folder / "ada")
        running = ada.submit(write_case(
            folder / "running.toml", grid=GRID, time={"steps": 1500},
            resources={"layout": [2, 2]}, checkpoint={"every_steps": 300}))
        ada.submit(write_case(
            folder / "queued.toml", grid=GRID, time={"steps": 10},
            resources={"layout": [1, 4] if is_first_release(BINARY) else [2, 2]},
            initial={"kind": "file", "path": "run/final.h5"}))
        cluster.wait_for(running, lambda status: status["step"] > status["saved_step"] > 0)
        (folder / "queue.json").write_text(cluster.command("queue", "--json").stdout)


def anonymous(entry):
    if Path(entry.name).name in LEFT_OUT:
        return None
    entry.uname = entry.gname = ""
    return entry


def write_archive(store, path):
    with tempfile.TemporaryDirectory() as scratch:
        store(Path(scratch))
        with tarfile.open(path, "w:xz") as archive:
            archive.add(scratch, ".", filter=anonymous)


if __name__ == "__main__":
    write_archive(store_queue, STORED / f"{sys.argv[1]}.tar.xz")
    if not is_first_release(BINARY):
        write_archive(store_study, STUDIES / f"{sys.argv[1]}.tar.xz")
