"""Keeps what a release's binary stores, for every later build to open.

    PYTHONPATH=tests/faults MILLRACE=path/to/released/millrace \\
        python3 tests/system/store_a_release.py NAME [ARCHIVE...]

It writes these archives, or else all of them:

- `queue`, as stored/NAME.tar.xz, has a cluster with plain jobs in each state.
- `study`, as stored/studies/NAME.tar.xz, has one job with every kind of array, row and record, in
  every form that a user can keep: saved in fragments, exported, archived, packed and half unpacked.
- `site`, as stored/sites/NAME.tar.xz, has a farm under a gusty wind and a flow over mapped ground,
  with local averages, boxes, joined records, a receipt, and kept copies.
- `bent`, as stored/bent/NAME.tar.xz, has branches under periodic drives; see bent_starts.py.
- Those of interruptions.py, in stored/interrupted/NAME/, have clusters that were stopped in the
  middle of something.

test_stored_data.py opens the first three, and test_stored_interruptions.py the rest.
"""

import subprocess
import sys

import h5py
import numpy as np

from archives import GRID, INTERRUPTED, SITES, STORED, STUDIES, new_cluster, write_archive
from bent_starts import store_bent_starts
from cluster import BINARY, Cluster, is_first_release, millrace, wait_until, write_case
from interruptions import SCENES

KEPT_OF_REFERENCE = {"diagnostics.csv", "final.h5", "statistics.h5", "probes.h5", "planes"}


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


def finished_run(folder, write, workers):
    """Gives the cluster, whose job 1 is the run. The reference says where twice its steps lead."""
    cluster = new_cluster(folder, workers)
    (cluster.folder / "run.lock").touch()  # as if a run had made it

    millrace("run", write(folder / "long.toml", 80), "--out", folder / "reference")
    for path in (folder / "reference").iterdir():
        if path.name not in KEPT_OF_REFERENCE:
            subprocess.run(["rm", "-r", path], check=True)
    millrace("run", write(folder / "short.toml", 40), "--out", folder / "run",
             "--spares", workers - 4)
    return cluster.up()


def store_study(folder):
    # Five workers are the fewest that keep fragments in place of whole copies.
    cluster = finished_run(folder, write_study_case, workers=5)
    for part in "1/2", "2/2":
        cluster.command("pack", 1, "--out", folder / "pack", "--part", part)
        cluster.export(1, folder / "parts", "--part", part, "--aligned")
    cluster.command("archive", 1, "--out", folder / "archive", "--keep")
    cluster.command("unpack", folder / "pack", "--part", "2/2")


def write_site_cases(folder):
    random = np.random.default_rng(1)
    with h5py.File(folder / "forces.h5", "w") as file:
        # They fill the grid, since only some releases take the key tile.
        file.update(quadratic_drag=np.tile(random.random((4, 4)), (4, 4)),
                    source=np.tile(random.random((4, 4)), (4, 4)))
    with h5py.File(folder / "ground.h5", "w") as file:
        file.update(height=np.tile(np.kron([[0.1, 0.3], [0.2, 0.0]], np.ones((4, 4))), (2, 2)))
    common = {
        "grid": {"size": [2.0, 2.0, 2.0], "cells": [16, 16, 16], "stretch": 0.0},
        "time": {"steps": 80, "dt": 0.01}, "resources": {"layout": [2, 1]},
        "checkpoint": {"every_steps": 2},
        "statistics": {"every_steps": 2, "start_time": 0.0,
                       "averages": [{"keep": ["x"]}, {"phases": 4, "period": 0.2}]},
        "output": {"snapshot_times": [0.3, 0.6], "probes": [[1.0, -0.5, 0.5]],
                   "boxes": [{"x": [0.0, 1.0], "stride": 2, "every_time": 0.1,
                              "variables": ["u", "q_criterion"]}]}}
    yield write_case(
        folder / "farm.toml", **common, scalars=[{"name": "dust", "prandtl": 1.0}],
        flow={"viscosity": 0.002, "bulk_velocity": [[0.0, 1.0], [0.5, 1.2]],
              "pulsation": {"amplitude": 0.01, "period": 0.2}},
        turbines=[{"position": [0.5, 0.0, 1.0], "diameter": 0.8, "thrust_coefficient": 1.33}],
        forces=[{"path": "forces.h5", "factor": [[0.0, 0.0], [0.5, 1.0]]}])
    yield write_case(folder / "ground.toml", **common, flow={"re_bulk": 500},
                     surface={"path": "ground.h5"})


def store_site(folder):
    """exported/JOB has each job's results. Job 2's output has since been archived."""
    cluster = new_cluster(folder, workers=2).up()
    cluster.command("cluster", "keep", folder / "kept")
    for path in write_site_cases(folder):
        job = cluster.submit(path)
        cluster.wait_for(job, lambda status: (status["kept"] or {}).get("step") == 80)
        cluster.export(job, folder / "exported" / job)
    cluster.command("archive", 2, "--out", folder / "archive")


def store_queue(folder):
    cluster = finished_run(folder, write_run_case, workers=4)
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


if __name__ == "__main__":
    name, *wanted = sys.argv[1:]
    archives = {"queue": (store_queue, STORED / f"{name}.tar.xz"),
                "study": (store_study, STUDIES / f"{name}.tar.xz"),
                "site": (store_site, SITES / f"{name}.tar.xz"),
                "bent": (store_bent_starts, STORED / "bent" / f"{name}.tar.xz")}
    for scene, store in SCENES.items():
        archives[scene] = store, INTERRUPTED / name / f"{scene}.tar.xz"
    for each in wanted or archives:
        write_archive(*archives[each])
