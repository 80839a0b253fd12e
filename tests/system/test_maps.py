"""Solid ground and forces from a user's files."""

import os

import h5py
import numpy as np
import pytest

from cluster import millrace, read_rows
from test_packs import extend, results, unpack

GRID = {"size": [6.0, 2.0, 3.0], "cells": [32, 20, 24], "stretch": 0.5}


def write(path, **datasets):
    with h5py.File(path, "w") as file:
        file.update(datasets)
    return str(path)


def test_maps_outlive_their_files_through_a_crash_a_new_leader_and_a_pack(
        start_cluster, case, tmp_path):
    random = np.random.default_rng(1)
    path = write(tmp_path / "maps.h5", height=0.3 * random.random((12, 8)),
                 force_z=0.1 * random.random((20, 24, 32)), linear_drag=np.linspace(0.2, 0, 20))
    file = case(grid=GRID, surface={"path": path}, forces=[{"path": path}], time={"steps": 10**6},
                solver={"precision": "mixed"}, resources={"layout": [2, 2]},
                checkpoint={"every_steps": 50})
    cluster = start_cluster(workers=5, coordinators=3)
    job = cluster.submit(file)
    status = cluster.wait_for(job, lambda now: now["saved_step"] > 0)
    for node in cluster.nodes(leader=True) + cluster.nodes(name=status["nodes"][3]):
        cluster.kill(node)
    status = cluster.wait_for(job, lambda now: now["attempt"] > status["attempt"])
    twin = cluster.finish_with_a_twin(job, file, status["step"])

    (tmp_path / "maps.h5").unlink()
    cluster.command("pack", job, "--out", tmp_path / "pack")
    moved = unpack(cluster, tmp_path / "pack")
    steps = cluster.status(moved)["saved_step"] + 10
    for each in moved, twin:
        cluster.command("amend", each, "--set", "checkpoint.every_steps=7")
        extend(cluster, each, steps)
    ours, theirs = (results(cluster, each, tmp_path / each) for each in (moved, twin))
    assert ours["diagnostics.csv"] == theirs["diagnostics.csv"]


def test_maps_give_the_same_bits_with_narrower_vectors(case, tmp_path):
    values = 0.3 * np.random.default_rng(1).random((12, 8))
    path = write(tmp_path / "maps.h5", height=values, quadratic_drag=values)
    file = case(grid=GRID, surface={"path": path}, forces=[{"path": path}], time={"steps": 10},
                solver={"precision": "mixed"})
    for bits in "512", "128":
        millrace("run", file, "--out", tmp_path / bits,
                 env={**os.environ, "MILLRACE_VECTOR_BITS": bits})
    assert read_rows(tmp_path / "512") == read_rows(tmp_path / "128")


def test_a_run_does_not_go_on_over_other_ground(case, tmp_path, package):
    file = case(grid=GRID, surface={"path": write(tmp_path / "a.h5", height=[[0.1, 0.2]])},
                time={"steps": 20})
    millrace("run", file, "--out", tmp_path / "out")
    assert package.Results(tmp_path / "out").statistics("fluid").share.values[[0, 3]].tolist() == [
        0, 1]
    write(tmp_path / "a.h5", height=[[0.1, 0.3]])
    assert "surface.path (or shape) differs" in millrace(
        "run", file, "--out", tmp_path / "out", status=2).stderr


@pytest.mark.parametrize("datasets, cause", [
    ({"height": np.full((32, 24), 0.1)}, "has the shape 32 by 24"),
    ({"height": np.full((24, 32), np.nan)}, "nan"),
    ({"elevation": np.zeros((24, 32))}, "no dataset height"),
])
def test_a_map_that_does_not_fit_is_refused(case, tmp_path, datasets, cause):
    file = case(grid=GRID, surface={"path": write(tmp_path / "a.h5", **datasets)})
    assert cause in millrace("plan", file, status=2).stderr
