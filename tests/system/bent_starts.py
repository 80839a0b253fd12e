"""A scene for store_a_release.py: branches whose starts a release up to 0.5.0 brought to phase 0.

In its archive, parents/NAME has the results of each parent, and references/NAME-KIND those of its
branch from the job or from the file. jobs.json names the jobs that repeat those branches, and are
still queued behind a running one. It also names one that waits to start from that.
"""

import json

import h5py
import numpy as np

from archives import new_cluster
from cluster import write_case

TIDE = {"viscosity": 0.02, "pressure_gradient": 0.1, "pulsation": {"amplitude": 2.0, "period": 0.5}}
PULSE = {"viscosity": 0.02, "bulk_velocity": 1.0, "pulsation": {"amplitude": 0.4, "period": 0.5}}
DRIVES = {
    "tide": {"flow": TIDE},
    "swing": {"flow": PULSE, "walls": {"oscillation": {"amplitude": 0.5, "period": 0.9}}},
    "wave": {"flow": TIDE,
             "walls": {"oscillation": {"amplitude": 0.5, "period": 0.9, "wavenumber": np.pi}}},
    "dyke": {"flow": TIDE, "surface": {"path": "ground.h5"}}}
DT, PARENT_STEPS, STEPS, RUNNING_STEPS = 0.01, 67, 10, 3030


def write_drive(folder, name, steps, **tables):
    return write_case(
        folder / f"{name}.toml",
        grid={"size": [2.0, 2.0, 1.0], "cells": [8, 16, 4], "stretch": 0.0},
        time={"steps": steps, "dt": DT}, solver={"scheme": "rk3"}, resources={"workers": 1},
        **DRIVES[name], **tables)


def store_bent_starts(folder):
    with h5py.File(folder / "ground.h5", "w") as file:
        file["height"] = np.tile([0.125, 0.125, 0.375, 0.375, 0.125, 0.125, 0.125, 0.125], (4, 1))
    cluster = new_cluster(folder, workers=1).up()
    jobs, starts = {}, {}

    def finish(path, out):
        cluster.wait_for(job := cluster.submit(path), "finished")
        cluster.export(job, out)
        for file in out.iterdir():
            if file.is_file() and file.name != "final.h5":
                file.unlink()
        return job

    for name in DRIVES:
        jobs[name] = finish(write_drive(folder, name, PARENT_STEPS), folder / "parents" / name)
        starts[name, "job"] = {"kind": "job", "job": jobs[name]}
        starts[name, "file"] = {"kind": "file", "path": f"parents/{name}/final.h5"}
    for (name, kind), start in starts.items():
        finish(write_drive(folder, name, STEPS, initial=start),
               folder / "references" / f"{name}-{kind}")

    long = write_drive(folder, "wave", RUNNING_STEPS, initial=starts["wave", "job"],
                       checkpoint={"every_steps": 300})
    finish(long, folder / "references" / "running")
    jobs["running"] = cluster.submit(long)
    cluster.wait_for(jobs["running"], lambda status: status["step"] > 0)
    cluster.command("pause", jobs["running"])
    assert cluster.wait_for(jobs["running"], "paused")["step"] < RUNNING_STEPS
    for (name, kind), start in starts.items():
        jobs[f"{name}-{kind}"] = cluster.submit(write_drive(folder, name, STEPS, initial=start),
                                                "--after", jobs["running"])
    jobs["follower"] = cluster.submit(
        write_drive(folder, "wave", STEPS, initial={"kind": "job", "job": jobs["running"]}),
        "--after", jobs["running"])
    (folder / "jobs.json").write_text(json.dumps(jobs))
