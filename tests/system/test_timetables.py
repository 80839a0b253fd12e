"""Cases whose pairs of time and value begin at rest or late, and cases that are large to read."""

import json
import resource

import pytest

from cluster import millrace, read_rows
from test_maps import write


@pytest.mark.parametrize("drive, last", [("bulk_velocity", 1.0), ("pressure_gradient", 0.004)])
def test_a_turbulent_start_from_rest_has_the_eddies_of_its_later_flow(case, tmp_path, drive, last):
    def energy(name, value):
        file = case(flow={"viscosity": 1 / 2800, drive: value}, time={"steps": 1, "dt": 1e-4})
        millrace("run", file, "--out", tmp_path / name)
        return read_rows(tmp_path / name)[0]["turbulent_energy"]

    assert energy("ramp", [[0, 0], [10, last]]) == pytest.approx(energy("steady", last), rel=0.01)


def test_a_table_that_the_job_does_not_reach_is_told_of_or_refused(case):
    def said(first, status):
        flow = {"viscosity": 0.01, "bulk_velocity": [[0, 1], [first, 1], [first + 1, 2]]}
        done = millrace("plan", case(flow=flow, time={"end_time": 5.0}), status=status)
        return done.stdout + done.stderr

    assert "would begin to change" not in said(4, 0)
    assert "flow.bulk_velocity would begin to change at time 100," in said(100, 0)
    assert "count its times from the job's start" in said(1.7e9, 2)


def plan_within_bounds(file, *options, status=0):
    """Far more than any case needs, and far less than one whose cost grows as its size squared."""
    def limit():
        resource.setrlimit(resource.RLIMIT_CPU, (30, 30))

    return millrace("plan", file, *options, status=status, preexec_fn=limit)


def test_the_longest_tables_are_planned_for(case, tmp_path):
    def table(offset, size=1):
        return [[32 * n + offset, size * (1 + n * n % 7)] for n in range(1000)]

    force = {"path": write(tmp_path / "a.h5", force_x=[1e-4])}
    plan_within_bounds(case(
        flow={"viscosity": 0.01, "bulk_velocity": table(0, 10),
              "pulsation": {"amplitude": 1, "period": 25}},
        walls={"bottom_velocity": [table(1), table(2)], "top_velocity": [table(3), table(4)]},
        forces=[{**force, "factor": table(5 + n)} for n in range(16)], time={"end_time": 500.0},
        output={"planes": [{"normal": "y", "position": 0, "every_time": 5.0}] * 32}))


def test_thousands_of_forces_are_refused_before_their_files_are_read(case):
    assert "at most 16" in plan_within_bounds(
        case(forces=[{"path": "absent.h5"}] * 5000), status=2).stderr


FARM = {"position": [1, -0.2, 0.75], "diameter": 1.0, "thrust_coefficient": 1.33}


def test_a_huge_farm_among_hills_is_planned_for(case):
    plan_within_bounds(case(
        grid={"size": [50.0, 2.0, 1.5], "cells": [131072, 256, 65536]},
        turbines=[{**FARM, "rows": 400}],
        surface={"shape": "sinusoid", "height": 0.7, "spacing": [0, 1.5]}))


@pytest.mark.parametrize("spacing", [[7, 1.5], [2, 4.5]])
def test_a_farm_is_not_folded_into_its_box(case, spacing):
    file = case(grid={"size": [6.0, 2.0, 3.0], "cells": [32, 16, 24]},
                turbines=[{**FARM, "rows": 3, "columns": 2, "spacing": spacing}])
    assert "a farm larger than the box" in millrace("plan", file, status=2).stderr


def test_the_memory_of_huge_averages_does_not_wrap_round(case):
    averages = [{"keep": ["x", "z"], "phases": 256, "period": 1 + n} for n in range(8)]
    file = case(grid={"size": [6.0, 2.0, 3.0], "cells": [131072, 16384, 131072]},
                statistics={"averages": averages}, resources={"workers": 2})
    assert json.loads(plan_within_bounds(file, "--json").stdout)["memory_bytes"] >= 10**18
