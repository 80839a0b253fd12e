"""Walls along which the fluid slips, and walls through which it is blown."""

import re

import h5py
import numpy as np
import pytest

from cluster import ROOT, millrace, read_rows, read_summary
from test_worked_studies import run_script, script_with

CHANNEL = {"grid": {"size": [2 * np.pi, 2.0, 2.0], "cells": [32, 32, 16], "stretch": 1.6},
           "flow": {"re_bulk": 1800}}
WALLS = {"slip": {"slip_length": [0.03, 0.01]}, "opposition": {"opposition": {"height": 0.1}},
         "wave": {"transpiration": {"amplitude": 0.05, "period": 3.0, "wavenumber": -1.0}},
         "pattern": {"transpiration": {"amplitude": 0.05, "wavenumber": 2.0}}}
EVERY_STEP = {"start_time": 0.0, "every_steps": 1}


def arrays_of(path, *names):
    with h5py.File(path) as file:
        return [file[name][...] for name in names]


@pytest.mark.parametrize("name", ["slip", "opposition", "wave"])
def test_a_job_keeps_its_bits_through_a_takeover_and_a_crash(start_cluster, case, name):
    file = case(**CHANNEL, walls=WALLS[name], statistics={"start_time": 0.0, "every_steps": 3},
                time={"steps": 10**6}, solver={"precision": "mixed"},
                resources={"layout": [2, 1]}, checkpoint={"every_steps": 50})
    cluster = start_cluster(workers=4)
    job = cluster.submit(file)
    leaving = cluster.wait_for(job, lambda now: now["saved_step"] > 0)["nodes"][0]
    cluster.command("drain", leaving)
    status = cluster.wait_for(job, lambda now: now["nodes"] and leaving not in now["nodes"])
    cluster.command("drain", leaving, "--undo")
    cluster.kill(*cluster.nodes(name=status["nodes"][1]))
    status = cluster.wait_for(job, lambda now: now["attempt"] > 1)
    cluster.finish_with_a_twin(job, file, status["step"])


@pytest.mark.parametrize("name", WALLS)
def test_a_branch_from_an_exported_field_goes_on_as_its_parent(case, tmp_path, name):
    def run(folder, steps, **start):
        millrace("run", case(**CHANNEL, walls=WALLS[name], time={"steps": steps, "dt": 0.02},
                             **start), "--out", tmp_path / folder)
        return read_rows(tmp_path / folder)[-1]

    run("parent", 40)
    millrace("check", tmp_path / "parent/final.h5")  # which takes the divergence up to both walls
    branch = run("branch", 10, initial={"kind": "file", "path": str(tmp_path / "parent/final.h5")})
    whole = run("whole", 50)
    for column in "wall_stress", "turbulent_energy", "wall_power":
        assert float(branch[column]) == pytest.approx(float(whole[column]), rel=1e-3), column
    changes = read_summary(tmp_path / "branch")["conversion"]["changes"]
    assert not [each for each in changes if "divergence" in each or "set to 0" in each]


def test_results_have_the_wave_on_both_walls(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=2)
    job = cluster.submit(case(**CHANNEL, walls=WALLS["wave"], time={"steps": 30},
                              initial={"kind": "laminar"}, statistics=EVERY_STEP,
                              resources={"layout": [2, 1]}))
    cluster.wait_for(job)
    for number, options in enumerate([[], ["--aligned"]]):
        folder = tmp_path / f"out-{number}"
        cluster.command("export", job, "--out", folder, *options)
        v, x = arrays_of(folder / "final.h5", "v", "x")
        inwards = 0.05 * np.sin(2 * np.pi * float(read_rows(folder)[-1]["time"]) / 3 + x)
        assert np.abs(v[0] - inwards).max() < 1e-12 and np.abs(v[-1] + inwards).max() < 1e-12
    vv, residual = arrays_of(folder / "statistics.h5", "vv", "budgets/k/residual")
    assert vv == pytest.approx(vv[::-1]) and vv[0] == pytest.approx(0.05**2 / 2, rel=0.05)
    assert np.flatnonzero(np.isnan(residual)).tolist() == [0, 1, 30, 31]


def test_the_budgets_of_a_steady_flow_close_up_to_a_wall_that_slips(case, tmp_path):
    turbine = {"position": [2.0, -0.3, 1.0], "diameter": 1.0, "thrust_coefficient": 2.0, "yaw": 20}
    file = case(grid={"size": [4.0, 2.0, 2.0], "cells": [24, 24, 16], "stretch": 0.5},
                walls={"slip_length": [0.2, 0.05]}, turbines=[turbine], initial={"kind": "laminar"},
                flow={"viscosity": 0.1, "pressure_gradient": 0.3, "frame_velocity": 0.0},
                time={"end_time": 62.0}, statistics={"start_time": 60.0})
    millrace("run", file, "--out", tmp_path / "out")
    for stress in "uu", "ww":
        residual, loss = arrays_of(tmp_path / "out/statistics.h5", f"budgets/{stress}/residual",
                                   f"budgets/{stress}/dissipation")
        assert np.abs(residual / loss).max() < 0.01, stress


def test_a_wave_is_not_taken_for_turbulence(case, tmp_path):
    file = case(grid={"size": [2 * np.pi, 2.0, 1.0], "cells": [16, 16, 4], "stretch": 1.0},
                walls={"transpiration": {"amplitude": 0.02, "period": 3.0, "wavenumber": 1.0}},
                flow={"re_bulk": 900}, time={"end_time": 900.0},
                statistics={"averages": [{"keep": ["x"]}]})
    millrace("run", file, "--out", tmp_path / "out")
    summary = (tmp_path / "out/summary.json").read_text()
    assert "the turbulence has died away, and the flow is laminar" in summary
    assert "Its stresses include the walls' transpiration" in summary


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/plan-misses-the-steps-of-a-wave.md")
def test_plan_foresees_the_steps_of_a_strong_wave(case, tmp_path):
    file = case(grid={"size": [2 * np.pi, 2.0, 1.0], "cells": [32, 48, 4], "stretch": 2.4},
                walls={"transpiration": {"amplitude": 0.3, "period": 3.0, "wavenumber": -1.0}},
                flow={"re_bulk": 300}, initial={"kind": "laminar"}, time={"end_time": 1.0})
    expected = float(re.search(r"steps of dt ([\d.e-]+)", millrace("plan", file).stdout)[1])
    millrace("run", file, "--out", tmp_path / "out")
    assert float(read_rows(tmp_path / "out")[-1]["dt"]) > expected / 4


def test_the_study_runs_on_a_small_grid(tmp_path):
    for shipped in (ROOT / "cases").glob("*180.toml"):
        text = shipped.read_text().replace("[128, 96, 96]", "[24, 32, 16]")
        (tmp_path / shipped.name).write_text(
            text.replace("= 700.0", "= 2.0").replace("= 100.0", "= 0.0"))
    run_script(script_with("slip180").replace("100.0", "0.0"), tmp_path)
    assert (tmp_path / "walls.png").exists()
