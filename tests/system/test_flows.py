"""Open, heated, rotating, sheared and rough flows, from the case file to the results."""

import h5py
import numpy as np
import pytest

from cluster import millrace, read_rows
from test_starts import GRID, ONE_STEP, field_on, write_field

HEAT = {"name": "heat", "prandtl": 0.7, "bottom_value": 0.0, "top_flux": 1e-3, "buoyancy": 0.1}
DYE = {"name": "dye", "prandtl": 2.0, "source": 0.25, "noise": 0.1}
EVERYTHING = {
    "grid": {"size": [6.283, 1.0, 3.142], "cells": [16, 16, 16], "stretch": 1.2},
    "walls": {"top": "free-slip", "bottom_velocity": [0.1, -0.1],
              "oscillation": {"amplitude": 0.2, "period": 8.0, "wavenumber": 1.0}},
    "flow": {"viscosity": 1e-3, "geostrophic_wind": [1.0, 0.2], "rotation": [0.02, 0.05, 0.01]},
    "canopy": {"height": 0.1, "drag": 2.0},
    "scalars": [HEAT, DYE],
    "statistics": {"start_time": 0.0, "every_steps": 2},
}


def fields_in(folder, *names):
    with h5py.File(folder / "final.h5") as file:
        return [file[name][:] for name in names]


def test_every_flow_at_once_resumes_with_the_same_bits(case, tmp_path):
    whole, broken = tmp_path / "whole", tmp_path / "broken"
    for steps, folder in ((20, whole), (7, broken), (20, broken)):
        millrace("run", case(**EVERYTHING, time={"steps": steps}), "--out", folder, "--workers", 2)
    assert (whole / "diagnostics.csv").read_text() == (broken / "diagnostics.csv").read_text()
    names = ("u", "v", "w", "heat", "dye")
    assert all(map(np.array_equal, fields_in(whole, *names), fields_in(broken, *names)))

    first, *_, last = read_rows(whole)
    assert last["dye_mean"] - first["dye_mean"] == pytest.approx(
        0.25 * (last["time"] - first["time"]), abs=1e-14)
    dye, y_face = fields_in(whole, "dye", "y_face")
    assert dye.mean((1, 2)) @ np.diff(y_face) == pytest.approx(last["dye_mean"], abs=1e-14)
    assert 'Name="heat"' in (whole / "final.xdmf").read_text()
    millrace("check", whole / "final.h5")


def test_scalars_go_on_from_a_job_and_from_its_file(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=2)
    quiet = {**EVERYTHING, "scalars": [HEAT, {**DYE, "noise": 0.0}]}
    parent = cluster.submit(case(**EVERYTHING, time={"steps": 10}))
    cluster.wait_for(parent)
    folder = cluster.export(parent, tmp_path / "parent")
    last = read_rows(folder)[-1]
    finer = {**EVERYTHING["grid"], "cells": [24, 24, 16]}
    for initial, grid, tolerance in (
            ({"kind": "file", "path": "parent/final.h5"}, EVERYTHING["grid"], 1e-8),
            ({"kind": "job", "job": parent}, finer, 2e-2)):
        job = cluster.submit(case(**{**quiet, "grid": grid}, initial=initial, time=ONE_STEP))
        cluster.wait_for(job)
        row = read_rows(cluster.export(job, tmp_path / job))[0]
        for name in ("heat_mean", "dye_mean", "bulk_velocity"):
            assert row[name] == pytest.approx(last[name], rel=tolerance), (initial, name)

    aligned = cluster.export(parent, tmp_path / "aligned", "--aligned")
    heat, turned = fields_in(aligned, "heat", "z_y_x_heat")
    assert np.array_equal(heat.transpose(1, 0, 2), turned)
    assert heat.mean((1, 2)) == pytest.approx(fields_in(folder, "heat")[0].mean((1, 2)))


@pytest.mark.parametrize("heat, complaint", [
    (None, None), (np.zeros((24, 12, 15)), "heat has shape"),
    (np.full((24, 12, 16), np.nan), "must be finite")])
def test_a_couette_field_starts_between_sliding_walls(case, tmp_path, heat, complaint):
    field = field_on(GRID["cells"], 1.2)
    y = (field["y_face"][1:] + field["y_face"][:-1]) / 2
    field["u"] += (y - 1.5 * (1 - y**2))[:, None, None]
    write_field(tmp_path / "start.h5", {**field, "heat": heat})
    path = case(grid=GRID, time=ONE_STEP, initial={"kind": "file", "path": "start.h5"},
                walls={"bottom_velocity": [-1.0, 0.0], "top_velocity": [1.0, 0.0]},
                flow={"viscosity": 1e-2},
                scalars=[{"name": "heat", "bottom_value": -1.0, "top_value": 1.0}])
    done = millrace("run", path, "--out", tmp_path / "out", status=2 if complaint else 0)
    if complaint:
        assert complaint in done.stderr
        return
    u, heat = fields_in(tmp_path / "out", "u", "heat")
    assert np.abs(u - field["u"]).max() < 1e-8
    assert np.abs(heat - y[:, None, None]).max() < 1e-8


def test_a_closed_channel_is_not_squeezed_into_an_open_one(case, tmp_path):
    write_field(tmp_path / "start.h5", {**field_on(GRID["cells"], 1.2), "y_face": None})
    path = case(grid={**GRID, "size": [6.0, 1.0, 3.0]}, walls={"top": "free-slip"},
                initial={"kind": "file", "path": "start.h5"})
    assert "free-slip lid" in millrace("run", path, "--out", tmp_path / "out", status=2).stderr
