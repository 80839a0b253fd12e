"""Whatever is done to a stored start is said by each command, and recorded in the results."""

import json

import numpy as np
import pytest

from cluster import millrace
from foreign_fields import GRID, final_field, in_place, read, sliding
from test_starts import ONE_STEP


def driven(gradient):
    return {"grid": GRID, "flow": {"viscosity": 1 / 180, "pressure_gradient": gradient}}


def recorded(folder):
    return json.loads((folder / "summary.json").read_text())["conversion"]


def test_every_command_tells_how_a_jobs_field_is_scaled(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    parent = cluster.submit(case(**driven(1.0), time={"steps": 2}))
    cluster.wait_for(parent)
    before = in_place(read(cluster.export(parent, tmp_path / "parent")))
    path = case(**driven(10.0), time=ONE_STEP, initial={"kind": "job", "job": parent})
    at = "--cluster", tmp_path / "cluster"
    planned, submitted = millrace("plan", path, *at), millrace("submit", path, *at)
    child = submitted.stdout.strip()
    cluster.wait_for(child)
    after = read(cluster.export(child, tmp_path / "child"))
    scale = recorded(tmp_path / "child")["scale"]
    assert scale > 3 and np.abs(after["u"] - scale * before["u"]).max() < 1e-4
    assert "Warning: The start is converted" in submitted.stderr
    for said in (planned.stdout, submitted.stderr, millrace("status", child, *at).stdout,
                 millrace("logs", child, *at).stdout):
        assert f"multiplied by {scale:.4g}" in said
    assert recorded(tmp_path / "parent") is None
    assert "cannot be told yet" in millrace("plan", path).stderr


def test_a_job_that_waits_for_its_parent_is_told_and_refused_at_once(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    parent = cluster.submit(case(**driven(1.0), time={"steps": 10**9}))

    def submit(gradient, status):
        path = case(**driven(gradient), time=ONE_STEP, initial={"kind": "job", "job": parent})
        return millrace("submit", path, "--after", parent, "--cluster", tmp_path / "cluster",
                        status=status).stderr
    assert "multiplied by 1.2" in submit(1.5, 0)
    assert "initial.turn_round = true" in submit(-1.0, 2)


@pytest.mark.parametrize("initial, sign", [({"scale": 1.0}, 1), ({"turn_round": True}, -1)])
def test_a_flow_is_reversed_only_on_request(start, tmp_path, initial, sign):
    before = final_field(tmp_path / "parent", **driven(1.0), time={"steps": 2})
    said = start(2, path="parent/final.h5", **driven(-1.0))
    assert "initial.scale = 1" in said and "initial.turn_round = true" in said
    after = start(path="parent/final.h5", **driven(-1.0), initial=initial)
    assert after["u"].mean() == pytest.approx(sign * before["u"].mean())
    assert ("turned half round" in after["said"]) == (sign < 0)


def wind(u, w, rotation=0.1):
    return {"grid": GRID,
            "flow": {"viscosity": 1e-2, "geostrophic_wind": [u, w], "rotation": [0, rotation, 0]}}


def swinging(wavenumber):
    return {"grid": GRID,
            "walls": {"oscillation": {"amplitude": 0.5, "period": 3.0, "wavenumber": wavenumber}}}


def test_a_job_that_waits_is_told_that_it_inherits_the_walls_phase(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    for walls in swinging(0), swinging(np.pi):
        parent = cluster.submit(case(**walls, time={"steps": 10**9}))
        path = case(**walls, time=ONE_STEP, initial={"kind": "job", "job": parent})
        said = millrace("submit", path, "--after", parent, "--cluster", tmp_path / "cluster").stderr
        assert "goes on from the field's" in said and "converted" not in said


@pytest.mark.parametrize("parent, child, words", [
    (driven(1.0), driven(1.0), []), (wind(0.6, 0.8), wind(0.6, 0.8), []),
    (sliding(1), sliding(2), ["multiplied by 2,"]),
    (wind(1, 0), wind(0.8, 0.6), ["turned by 36.9 degrees"]),
    (wind(1, 0), wind(1, 0, -0.1), ["mirrored"]),
    (sliding(1), sliding(1) | {"walls": {"top_velocity": [2, 0]}}, ["adding (u, w) = (1, 0)"]),
    (sliding(1), sliding(1, 0.003), ["parabola"]),
    (swinging(0), swinging(0), ["goes on from the field's phase"]),
    (swinging(np.pi), swinging(np.pi), ["goes on from the field's phase"]),
    ({"grid": GRID}, {"grid": {**GRID, "size": [8.8, 2.0, 2.0], "cells": [24, 24, 16]}},
     ["from 16 x 24 x 16 cells", "repeated 2 times along x", "multiplied by 1.1"])])
def test_a_run_tells_and_records_each_change_to_a_files_field(
        start, tmp_path, parent, child, words):
    final_field(tmp_path / "parent", **parent, time={"steps": 2})
    said = start(path="parent/final.h5", **child)["said"]
    planned = json.loads(millrace("plan", tmp_path / "case.toml", "--json").stdout)
    report = recorded(tmp_path / "out")
    assert planned["conversion"] == report and len(report["changes"]) == len(words)
    for word, change in zip(words, report["changes"]):
        assert word in change and word in said
