"""A farm in a pulsating gust, with averages that keep x, z and the phase."""

import h5py
import numpy as np
import pytest

from cluster import figures_in, millrace, read_rows
from test_packs import extend, results, unpack

AREA = np.pi / 4 * 0.9**2
TABLES = {
    "grid": {"size": [6.0, 2.0, 3.0], "cells": [32, 20, 24], "stretch": 0.5},
    "flow": {"viscosity": 2e-3, "bulk_velocity": [[0.5, 1.0], [1.0, 1.2]],
             "pulsation": {"amplitude": 0.1, "period": 0.7}},
    "turbines": [{"position": [0.2, -0.4, 0.1], "diameter": 0.9, "thrust_coefficient": 1.5,
                  "rows": 2, "columns": 2, "yaw": 10}],
    "statistics": {"start_time": 0.0, "every_steps": 1,
                   "averages": [{"keep": ["x", "z"], "y": [-0.6, -0.2]}, {"keep": ["x"]},
                                {"keep": ["z"], "phases": 4}, {"phases": 8}]},
}
FILES = ("turbines.h5", "averages_1.h5", "averages_2.h5", "averages_3.h5", "averages_4.h5")


def numbers_in(folder):
    numbers = {}
    for name in FILES:
        with h5py.File(folder / name) as file:
            numbers |= {(name, key): item[...] for key, item in file.items()
                        if isinstance(item, h5py.Dataset)}
    return numbers


def expect_alike(folder, other, tolerance):
    ours, theirs = numbers_in(folder), numbers_in(other)
    assert ours.keys() == theirs.keys()
    for key, values in ours.items():
        np.testing.assert_allclose(values, theirs[key], rtol=0, atol=tolerance, err_msg=str(key))


def test_their_results_agree_with_the_rows_and_survive_a_change_of_layout(case, tmp_path, package):
    whole, broken = tmp_path / "whole", tmp_path / "broken"
    for steps, layout, folder in ((80, [1, 1], whole), (30, [3, 2], broken), (80, [2, 3], broken)):
        millrace("run", case(**TABLES, time={"steps": steps}, resources={"layout": layout}),
                 "--out", folder)
    expect_alike(whole, broken, 1e-9)

    found, rows = package.Results(whole), read_rows(whole)
    turbines = found.turbines()
    assert turbines.thrust.dims == ("time", "turbine")
    assert turbines.time.values.tolist() == [row["time"] for row in rows]
    assert turbines.x.values.tolist() == [0.2, 0.2, 3.2, 3.2]
    assert turbines.thrust.values == pytest.approx(1.5 * AREA * turbines.velocity.values**2 / 2)
    assert turbines.power.sum("turbine").values == pytest.approx(
        [row["turbine_power"] for row in rows])

    hubs = found.averages(1).u_mean.sel(y=-0.4, z=0.1, method="nearest")
    assert 0.2 < hubs.idxmin("x") % 3 < 1.5
    assert found.averages(3).uv.dims == ("phase", "y", "z")
    assert found.averages(4, all_phases=True).uu.values == pytest.approx(
        found.averages(4).uu.mean("phase").values)
    assert found.summary()["averages"][3]["verdict"] == found.averages(4).attrs["verdict"]
    assert {"Mean power of each turbine", "Average 2: mean streamwise velocity",
            "Average 4: mean u by phase"} <= figures_in(whole / "report.html").keys()


def test_they_keep_their_bits_through_a_takeover_a_crash_and_a_pack(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=6)
    file = case(**TABLES, time={"steps": 10**6}, resources={"layout": [2, 2]},
                checkpoint={"every_steps": 50})
    job = cluster.submit(file)
    first = cluster.wait_for(job, lambda now: now["saved_step"] > 0)["nodes"][0]
    cluster.command("drain", first)
    status = cluster.wait_for(job, lambda now: now["nodes"] and first not in now["nodes"])
    cluster.kill(*cluster.nodes(name=status["nodes"][3]))
    status = cluster.wait_for(job, lambda now: now["attempt"] > status["attempt"])
    twin = cluster.finish_with_a_twin(job, file, status["step"])

    cluster.command("pack", job, "--out", tmp_path / "pack")
    moved = unpack(cluster, tmp_path / "pack")
    steps = cluster.status(moved)["saved_step"] + 10
    for each in moved, twin:
        extend(cluster, each, steps)
    ours, theirs = (results(cluster, each, tmp_path / each) for each in (moved, twin))
    assert ours["diagnostics.csv"] == theirs["diagnostics.csv"]
    expect_alike(tmp_path / moved, tmp_path / twin, 0)
