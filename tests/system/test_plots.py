"""The data behind the live page's plots."""

import shutil

import numpy as np
import pytest
import xarray as xr

from api import Api
from cluster import figures_in, millrace, read_summary

ROUGH = {"grid": {"size": [1.2, 2.0, 1.2], "cells": [16, 24, 16], "stretch": 1.5},
         "surface": {"shape": "cubes", "height": 0.15, "spacing": [0.6, 0.6]},
         "time": {"end_time": 300},
         "statistics": {"start_time": 0, "spectra_y": [-0.97, 0],
                        "averages": [{"keep": ["x", "z"], "y": [-0.99, -0.94]}]}}


def figures_of(cluster, job):
    status, plots = Api.leader(cluster).get(f"/v1/jobs/{job}/plots")
    assert status == 200, plots
    return {figure["title"]: figure for figure in plots["figures"]}


@pytest.mark.parametrize("heights", [24, 300])
def test_a_save_is_read_once_and_gives_the_reports_figures(start_cluster, case, tmp_path, heights):
    cluster = start_cluster(workers=4)
    grid = {"size": [6.283, 2.0, 3.142], "cells": [16, heights, 16], "stretch": 1.2}
    job = cluster.submit(case(grid=grid, statistics={"start_time": 0}), "--workers", 4)
    for steps in 40, 60:
        cluster.wait_for(job, lambda status: status["saved_step"] == steps and status["ended"])
        shown = figures_of(cluster, job)
        report = figures_in(cluster.export(job, tmp_path / "out") / "report.html")
        assert len(shown) > 8 and shown == {title: report[title] for title in shown}
        if steps == 40:
            cluster.command("extend", job, "--steps", 60)
    for shard in cluster.folder.glob("nodes/*/storage/save-*"):
        shutil.rmtree(shard, ignore_errors=True)
    assert figures_of(cluster, job) == shown


def test_the_curves_in_time_grow_to_what_a_fresh_reading_gives(start_cluster, case):
    cluster = start_cluster(workers=1)
    grid = {"size": [6.283, 2.0, 3.142], "cells": [8, 8, 8]}
    job = cluster.submit(case(grid=grid, time={"steps": 1501, "dt": 0.01}))
    for steps in 2003, 4507:
        cluster.wait_for(job)
        figures_of(cluster, job)
        cluster.command("extend", job, "--steps", steps)
    cluster.wait_for(job)
    grown = figures_of(cluster, job)["Turbulent energy"]
    assert grown["series"][0]["x"][-1] == pytest.approx(45.07, abs=0.1)
    cluster.kill(cluster.nodes(leader=True)[0])
    assert figures_of(cluster.up(), job)["Turbulent energy"] == grown


def values_in(picture):
    levels = np.frombuffer(picture["pixels"].encode(), "u1").reshape(picture["rows"], -1) - 48.0
    step = (picture["high"] - picture["low"]) / (picture["levels"] - 1)
    return np.where(levels < 0, np.nan, picture["low"] + step * levels), step


def titled(figures, words):
    return next(figure for title, figure in figures.items() if words in title)


@pytest.mark.parametrize("cells, frame", [(16, 0.9), (16, -0.7), (700, 0.9)])
def test_each_pixel_has_the_exported_fields_value_at_its_place(case, tmp_path, cells, frame):
    length = 0.4 * cells
    millrace("run", case(grid={"size": [length, 2.0, 3.0], "cells": [cells, 16, 8]},
                         flow={"re_bulk": 2800, "frame_velocity": frame},
                         statistics={"spectra_y": [-0.7]}, time={"steps": 40, "dt": 0.05}),
             "--out", tmp_path / "out")
    figures = figures_in(tmp_path / "out" / "report.html")
    u = xr.load_dataset(tmp_path / "out" / "final.h5").u
    u = u.assign_coords(x_face=u.x_face % length).sortby("x_face")
    above, side = titled(figures, "from above"), titled(figures, "from the side")
    shown, step = values_in(above["slice"])
    wanted = u.sel(y=-0.7, method="nearest").sel(x_face=slice(*above["x"]["range"]))
    np.testing.assert_allclose(shown, wanted, atol=0.501 * step)
    shown, step = values_in(side["slice"])
    heights = 1 - (np.arange(len(shown)) + 0.5) * 2 / len(shown)
    wanted = [np.interp(heights, u.y, line) for line in u.values[:, 0].T[::cells // shown.shape[1]]]
    inner = abs(heights) < float(u.y[-1])
    np.testing.assert_allclose(shown[inner], np.transpose(wanted)[inner], atol=0.501 * step)


def test_a_report_shows_solid_ground_as_such(case, tmp_path):
    millrace("run", case(**ROUGH), "--out", tmp_path / "out")
    report = tmp_path / "out" / "report.html"
    figures = figures_in(report)
    u = xr.load_dataset(tmp_path / "out" / "final.h5").u.sel(y=-0.97, method="nearest").values
    for words in "from above", "Average 1":
        is_ground = np.isnan(values_in(titled(figures, words)["slice"])[0])
        assert is_ground.any() and abs(u[is_ground]).mean() < 0.1 * abs(u[~is_ground]).mean()
    assert ["pp" in [series["name"] for series in figure["series"]]
            for title, figure in figures.items() if "Spectra in x" in title] == [False, True]
    walls = read_summary(tmp_path / "out")["walls"]
    assert "length is {:.4g} ± {:.2g} h".format(
        walls["roughness_length"][0], walls["roughness_length_error"][0]) in report.read_text()
