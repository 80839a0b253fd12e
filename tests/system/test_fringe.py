"""A flow that enters the box through a fringe, from a precursor or with a given profile."""

import json

import h5py
import numpy as np
import pytest

from cluster import figures_in, millrace, read_rows, read_summary
from test_means import write_map
from test_packs import extend, results, unpack

CHANNEL = {"grid": {"size": [9.0, 1.0, 2.4], "cells": [48, 20, 24], "stretch": 1.0},
           "walls": {"top": "free-slip"}, "flow": {"re_bulk": 2000}}
FARM = {**CHANNEL, "inflow": {"kind": "precursor", "x": [6.0, 9.0]},
        "turbines": [{"position": [2.0, -0.5, 1.2], "diameter": 0.8, "thrust_coefficient": 2.0}],
        "scalars": [{"name": "smoke", "bottom_flux": 0.001, "inflow": 0.0}]}
AVERAGED = {"start_time": 0.0, "every_steps": 3, "averages": [{"keep": ["x", "z"]}]}


def test_a_precursor_keeps_its_bits_through_a_takeover_a_crash_and_a_pack(
        start_cluster, case, tmp_path):
    file = case(**FARM, statistics=AVERAGED, time={"steps": 10**6}, solver={"precision": "mixed"},
                resources={"layout": [2, 1]}, checkpoint={"every_steps": 50})
    cluster = start_cluster(workers=4)
    job = cluster.submit(file)
    status = cluster.wait_for(job, lambda now: now["saved_step"] > 0)
    leaving = status["nodes"][0]
    cluster.command("drain", leaving)
    status = cluster.wait_for(job, lambda now: now["nodes"] and leaving not in now["nodes"])
    assert status["attempt"] == 1
    cluster.command("drain", leaving, "--undo")
    cluster.kill(*cluster.nodes(name=status["nodes"][1]))
    status = cluster.wait_for(job, lambda now: now["attempt"] > 1)
    twin = cluster.finish_with_a_twin(job, file, status["step"])

    cluster.command("pack", job, "--out", tmp_path / "pack")
    moved = unpack(cluster, tmp_path / "pack")
    steps = cluster.status(moved)["saved_step"] + 10
    for each in moved, twin:
        extend(cluster, each, steps)
    ours, theirs = (results(cluster, each, tmp_path / each) for each in (moved, twin))
    for name in "diagnostics.csv", "statistics.csv":
        assert ours[name] == theirs[name]


def test_a_branch_on_another_grid_takes_each_flow_from_its_own(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=2)
    parent = cluster.submit(case(**FARM, time={"end_time": 8.0}, resources={"layout": [2, 1]}))
    cluster.wait_for(parent)
    before = read_rows(cluster.export(parent, tmp_path / "parent"))[-1]
    assert float(before["turbulent_energy"]) > 1.13 * float(before["inflow_turbulent_energy"])

    finer = {**FARM, "grid": {**FARM["grid"], "cells": [72, 30, 36]}}  # which smooths both a little
    periodic = {**FARM, "inflow": {}, "scalars": []}
    for number, (tables, limit) in enumerate([(FARM, 0.005), (finer, 0.06), (periodic, 0.005)]):
        child = cluster.submit(case(**tables, time={"steps": 1}, resources={"layout": [1, 2]},
                                    initial={"kind": "job", "job": int(parent)}))
        cluster.wait_for(child)
        folder = cluster.export(child, tmp_path / f"child-{number}")
        changes = read_summary(folder)["conversion"]["changes"]
        assert ("Its precursor is left out" in changes) == (tables is periodic)
        after = read_rows(folder)[0]
        for name in "turbulent_energy", "inflow_turbulent_energy", "smoke_mean":
            if name in after:
                assert float(after[name]) == pytest.approx(float(before[name]), rel=limit), name


def source_at(folder, first):
    source = np.zeros((20, 24, 48))
    source[5:9, 10:14, first:first + 4] = 1
    return [{"path": write_map(folder, source=source)}]


def test_a_precursor_takes_no_plume_from_an_exported_field(case, tmp_path):
    plume = {**CHANNEL, "inflow": FARM["inflow"], "forces": source_at(tmp_path, 4),
             "scalars": [{"name": "smoke"}], "statistics": {"start_time": 0.0, "every_steps": 1}}
    millrace("run", case(**plume, time={"steps": 10}), "--out", tmp_path / "parent")
    start = {"kind": "file", "path": str(tmp_path / "parent/final.h5")}
    millrace("run", case(**plume, time={"steps": 2}, initial=start), "--out", tmp_path / "child")
    before, after = read_rows(tmp_path / "parent")[-1], read_rows(tmp_path / "child")[0]
    assert float(after["smoke_mean"]) > float(before["smoke_mean"]) > 0
    with h5py.File(tmp_path / "child/statistics.h5") as file:
        assert not file["scalars/smoke/mean"][:].any()
    (change,) = read_summary(tmp_path / "child")["conversion"]["changes"]
    assert "holds no precursor" in change and "without its smoke" in change


def test_a_source_that_the_fringe_would_undo_is_refused(case, tmp_path):
    def plan(forces, status):
        return millrace("plan", case(**FARM, forces=forces), status=status)

    assert "on most of the map source" in plan(source_at(tmp_path, 38), status=2).stderr
    plan(source_at(tmp_path, 28), status=0)
    plan([{"path": write_map(tmp_path, source=np.ones((20, 24, 48)))}], status=0)


def test_the_example_in_the_refusal_of_a_narrow_fringe_is_wide_enough(case):
    def plan(z, status):
        return millrace("plan", case(**CHANNEL, inflow={**FARM["inflow"], "z": z}), status=status)

    refusal = plan([0.0, 0.1], status=2).stderr
    plan(json.loads(refusal.split(" as ")[-1].split(" does")[0]), status=0)


def test_a_turbulent_profile_is_no_parabola_at_a_low_reynolds_number(case, tmp_path):
    file = case(**CHANNEL, inflow={"kind": "mean", "x": [6.0, 9.0], "profile": "turbulent"},
                time={"steps": 2}, statistics={"start_time": 0.0, "every_steps": 1})
    millrace("run", file, "--out", tmp_path / "out")
    dean = 0.09 * (2 * 2000)**0.88  # the parabola has 77
    assert read_summary(tmp_path / "out")["statistics"]["re_tau"] == pytest.approx(dean, rel=0.05)


def test_the_planes_statistics_are_the_inflows_and_averages_leave_the_fringe_out(
        case, tmp_path, package):
    common = {"time": {"steps": 60, "dt": 0.04}, "statistics": {**AVERAGED, "every_steps": 1}}
    millrace("run", case(**FARM, **common), "--out", tmp_path / "farm")
    millrace("run", case(**CHANNEL, **common), "--out", tmp_path / "empty")
    farm, empty = (package.Results(tmp_path / name) for name in ("farm", "empty"))
    for name in "u_mean", "uu", "uv":
        wanted = empty.statistics()[name]  # whose steps' weights differ a little
        assert abs(farm.statistics()[name] - wanted).max() < 1e-4 * abs(wanted).max()
    ours, theirs = (read_summary(tmp_path / name)["statistics"] for name in ("farm", "empty"))
    assert ours["re_tau"] == pytest.approx(theirs["re_tau"], rel=1e-4)
    assert "it takes in the start" in ours["verdict"] and "the inflow's" in ours["verdict"]

    assert read_summary(tmp_path / "farm")["scalars"]["smoke"]["wall_flux"] == [None, None]
    assert not any("smoke" in title for title in figures_in(tmp_path / "farm/report.html"))

    u = farm.averages().u_mean
    assert np.array_equal(u.isnull().all(["y", "z"]), u.x > 6)
    assert u.sel(x=slice(0, 6)).notnull().all()
    hub = u.sel(y=-0.5, z=1.2, method="nearest")
    assert hub.sel(x=2.5, method="nearest") < 0.8 * hub[0]
    assert any("Average 1" in title for title in figures_in(tmp_path / "farm/report.html"))


def test_a_steady_wake_in_a_given_profile_converges_without_its_start(case, tmp_path):
    file = case(**{**FARM, "flow": {"viscosity": 0.02, "bulk_velocity": 1.0},
                   "inflow": {"kind": "mean", "x": [6.0, 9.0], "profile": "turbulent"}},
                statistics={"averages": [{"keep": ["x"]}]}, solver={"precision": "mixed"},
                time={"end_time": 400.0, "until_converged": 0.005})
    millrace("run", file, "--out", tmp_path / "out")
    summary = read_summary(tmp_path / "out")
    assert summary["statistics"]["verdict"].startswith("Converged.")
    assert 27 <= summary["statistics"]["first_time"] < summary["time"] < 400
    smoke = [float(row["smoke_mean"]) for row in read_rows(tmp_path / "out")]
    assert smoke[-1] == pytest.approx(smoke[len(smoke) // 2], rel=0.01)


def test_plan_counts_the_precursor(case):
    grid = {"size": [9.0, 1.0, 2.4], "cells": [1024, 128, 512], "stretch": 1.0}
    plans = [json.loads(millrace("plan", case(**{**CHANNEL, "grid": grid, "inflow": inflow},
                                              resources={"workers": 4}), "--json").stdout)
             for inflow in ({}, FARM["inflow"], {**FARM["inflow"], "kind": "mean"})]
    for name in "memory_bytes", "disk_bytes", "seconds_per_step":
        plain, precursor, mean = (plan[name] for plan in plans)
        assert 1.8 < precursor / plain < 2.2 and 1 <= mean / plain < 1.2, name


def test_a_branch_goes_on_as_its_parent_while_the_fringe_works_hard(case, tmp_path):
    def u_after(name, steps, **start):
        file = case(grid={"size": [2.0, 1.0, 1.0], "cells": [16, 12, 16], "stretch": 0.0},
                    walls={"top": "free-slip"}, time={"steps": steps, "dt": 0.01},
                    flow={"viscosity": 0.01, "bulk_velocity": 1.0, "rotation": [0, 0.5, 0],
                          "frame_velocity": 0.0},
                    inflow={"kind": "mean", "x": [1.0, 2.0], "profile": "laminar"}, **start)
        millrace("run", file, "--out", tmp_path / name, status=None)
        with h5py.File(tmp_path / name / "final.h5") as field:
            return field["u"][:]

    u_after("parent", 10)
    start = {"kind": "file", "path": str(tmp_path / "parent/final.h5")}
    assert np.abs(u_after("branch", 10, initial=start) - u_after("whole", 20)).max() < 5e-4


def test_the_pressure_gradient_does_not_ring_under_a_wide_fringe(case, tmp_path):
    file = case(grid={"size": [4.0, 2.0, 2.0], "cells": [16, 12, 12], "stretch": 0.3},
                flow={"viscosity": 0.01, "pressure_gradient": 0.5, "frame_velocity": 0.8},
                inflow={"kind": "mean", "x": [2.0, 4.0], "z": [0.16, 1.54], "profile": "laminar"},
                initial={"kind": "rest"}, time={"steps": 40, "dt": 0.0125})
    millrace("run", file, "--out", tmp_path / "out")
    gradients = np.array([float(row["pressure_gradient"]) for row in read_rows(tmp_path / "out")])
    assert np.abs(gradients[20:]).max() < 0.005 * gradients[0]


def test_a_scalar_that_the_fringe_empties_costs_few_steps(case, tmp_path):
    def steps(name, scalar, **inflow):
        file = case(grid={"size": [9.0, 2.0, 1.0], "cells": [48, 24, 4], "stretch": 1.0},
                    flow={"re_bulk": 200}, initial={"kind": "laminar"}, time={"end_time": 30.0},
                    scalars=[{"name": "heat", "bottom_value": 1.0, "top_value": 1.0, **scalar}],
                    **inflow)
        millrace("run", file, "--out", tmp_path / name)
        return len(read_rows(tmp_path / name))

    entering = steps("entering", {"inflow": 0.0}, inflow={"kind": "mean", "x": [6.0, 9.0]})
    assert entering < 2 * steps("periodic", {"initial": 0.0})
