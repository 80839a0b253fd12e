"""Where a start or a table can be taken in two ways, nothing is changed on a guess."""

import json

import h5py
import numpy as np
import pytest

from cluster import millrace, read_summary, write_case
from foreign_fields import final_field
from test_cans_starts import require_no_guessed_frame, state_frame, write_cans
from test_starts import ONE_STEP

OPEN = {"grid": {"size": [3.0, 1.0, 2.0], "cells": [8, 16, 8], "stretch": 1.5},
        "walls": {"top": "free-slip"}}
SYNTHETIC = {"kind": "synthetic"}


def pulsed(gradient, amplitude, period, **flow):
    return {"flow": {"pressure_gradient": gradient, **flow,
                     "pulsation": {"amplitude": amplitude, "period": period}}}


def after(name):
    return {"kind": "file", "path": f"{name}/final.h5"}


def bulk(field, name):
    return field[name].mean((1, 2)) @ np.diff(field["y_face"])


def test_a_tide_in_its_first_inertial_period_keeps_its_phase_and_says_so(tmp_path):
    tables = OPEN | pulsed(0.0, 0.1, 6.283, viscosity=2e-4, rotation=[0, 0.5, 0])
    parent = final_field(tmp_path / "parent", **tables, time={"end_time": 3.1})
    child = final_field(tmp_path / "child", **tables, initial=after("parent"), time=ONE_STEP)
    for name in "uw":
        assert bulk(child, name) == pytest.approx(bulk(parent, name), abs=0.01)
    assert "goes on from the field" in str(read_summary(tmp_path / "child")["conversion"])


def test_a_second_laminar_branch_meets_the_phase(tmp_path):
    tables = OPEN | pulsed(0.006, 0.004, 2000.0, viscosity=1e-3)
    tables["grid"] = {"size": [30.0, 1.0, 20.0], "cells": [4, 16, 4], "stretch": 1.5}
    final_field(tmp_path / "first", **tables, initial={"kind": "laminar"},
                time={"end_time": 4300.0})
    whole = final_field(tmp_path / "whole", **tables, initial={"kind": "laminar"},
                        time={"end_time": 5600.0})
    final_field(tmp_path / "second", **tables, initial=after("first"), time={"end_time": 1000.0})
    third = final_field(tmp_path / "third", **tables, initial=after("second"),
                        time={"end_time": 300.0})
    assert bulk(third, "u") == pytest.approx(bulk(whole, "u"), abs=0.05)


def test_a_braked_flow_is_no_moving_frame(start, tmp_path):
    grid = {"size": [4.0, 2.0, 2.0], "cells": [16, 48, 16], "stretch": 1.0}
    flow = {"viscosity": 1 / 2800, "bulk_velocity": [[0.0, 1.0], [7.0, 1.0], [8.0, 0.5]]}
    before = final_field(tmp_path / "parent", grid=grid, flow=flow, initial=SYNTHETIC,
                         time={"end_time": 8.0})
    write_cans(tmp_path / "start", before)
    state_frame(tmp_path, before)
    begun = start(grid=grid, flow=flow | {"bulk_velocity": 0.5})
    assert np.abs(begun["u"] - before["u"]).max() < 1e-3


def test_a_power_law_loses_no_frame(case, tmp_path):
    faces = np.tanh(1.8 * np.linspace(-1, 1, 129)) / np.tanh(1.8)
    mean = 18 * (1 - np.abs(faces[1:] + faces[:-1]) / 2)**(1 / 7)
    u = np.tile(mean[:, None, None], (1, 4, 4))
    field = {"u": u, "v": np.zeros((129, 4, 4)), "w": 0 * u, "y_face": faces}
    write_cans(tmp_path / "start", field)
    grid = {"size": [4.0, 2.0, 2.0], "cells": [4, 128, 4], "stretch": 1.8}
    require_no_guessed_frame(case, tmp_path, field, {"grid": grid, "flow": {"re_tau": 180}})


@pytest.mark.parametrize("child", [{}, {"flow": {"re_tau": 180}}], ids=["pulsed", "steady"])
def test_a_stokes_layer_loses_no_frame(case, tmp_path, child):
    tables = {"grid": {"size": [2.0, 2.0, 1.0], "cells": [8, 48, 8], "stretch": 1.0},
              "flow": {"re_tau": 180, "pulsation": {"amplitude": 100.0, "period": 1.0}}}
    field = final_field(tmp_path / "parent", **tables, initial=SYNTHETIC, time={"end_time": 1.75})
    write_cans(tmp_path / "start", field)
    require_no_guessed_frame(case, tmp_path, field, tables | child)


@pytest.mark.parametrize("row, status", [
    ('"5","4.81","3.31",', 2), ('"5",4.81,3.31,', 2), ('"5","4.81","3.31","1"', 2),
    ('"1",5,4.81,3.31', 0)])
def test_a_quoted_value_is_not_taken_for_the_name_of_its_row(tmp_path, row, status):
    final_field(tmp_path / "flow", grid={"size": [4.0, 2.0, 2.0], "cells": [8, 16, 8]},
                flow={"re_bulk": 1000}, time={"end_time": 3.0},
                statistics={"start_time": 0.0, "every_steps": 1})
    (tmp_path / "table.csv").write_text(f'"y_plus","u_mean","uu"\n{row}\n')
    done = millrace("compare", tmp_path / "flow", tmp_path / "table.csv",
                    "--out", tmp_path / "page.html", status=status)
    assert ("its 4 columns" in done.stderr) == (status == 2)


@pytest.mark.parametrize("gradient, amplitude, end", [
    ([[22.0, 0.0012], [23.0, 0.3], [24.0, 0.3], [25.0, 0.0012]], 5e-4, 26.0),
    ([[0.0, 0.0012], [1.0, 0.02]], 2e-3, 39.0)], ids=["gust", "spin-up"])
def test_a_faint_pulsation_takes_back_no_other_change(tmp_path, gradient, amplitude, end):
    parent = final_field(tmp_path / "parent", initial={"kind": "laminar"}, time={"end_time": end},
                         **OPEN | pulsed(gradient, amplitude, 20.0, viscosity=2e-3))
    child = final_field(tmp_path / "child", initial=after("parent") | {"scale": 1}, time=ONE_STEP,
                        **OPEN | pulsed(gradient[-1][1], amplitude, 20.0, viscosity=2e-3))
    assert bulk(child, "u") == pytest.approx(bulk(parent, "u"), abs=0.02)


@pytest.mark.parametrize("height, cells", [(0.375, 32), (0.625, 32), (0.375, 64)])
def test_a_tide_over_a_dyke_meets_the_phase(tmp_path, height, cells):
    tables = OPEN | pulsed(0.0, 1.0, 4.0, viscosity=0.005) | {
        "grid": {"size": [2.0, 1.0, 1.0], "cells": [32, 16, 4]},
        "surface": {"shape": "cubes", "height": height, "spacing": [2.0, 0]}}
    parent = final_field(tmp_path / "parent", **tables, initial={"kind": "rest"},
                         time={"end_time": 6})
    tables["grid"]["cells"][0] = cells
    child = final_field(tmp_path / "child", **tables, initial=after("parent"), time=ONE_STEP)
    assert bulk(child, "u") == pytest.approx(bulk(parent, "u"), abs=0.005)


@pytest.mark.parametrize("parent", [
    {"initial": {"kind": "laminar"}}, {"initial": SYNTHETIC},
    {"initial": SYNTHETIC, "surface": {"shape": "cubes", "height": 0.25, "spacing": [2.0, 0]}}])
def test_new_ground_stops_a_start_alike_under_a_faint_pulsation(tmp_path, parent):
    tables = OPEN | {"grid": {"size": [2.0, 1.0, 1.0], "cells": [32, 16, 8]}, "time": ONE_STEP}
    flow = {"viscosity": 0.02, "pressure_gradient": 0.06}
    faint = flow | {"pulsation": {"amplitude": 1e-6, "period": 4.0}}
    final_field(tmp_path / "parent", **tables, **parent, flow=faint)
    steady, pulsating = (
        final_field(tmp_path / name, **tables, flow=own, initial=after("parent") | {"scale": 1},
                    surface={"shape": "cubes", "height": 0.625, "spacing": [2.0, 0]})
        for name, own in (("steady", flow), ("pulsating", faint)))
    assert np.abs(pulsating["u"] - steady["u"]).max() < 1e-4


@pytest.mark.parametrize("moved_to, amplitude", [(70, 1e-6), (70, 0.1), (10, 1e-6)])
def test_a_pulsation_gives_back_no_flow_that_a_dyke_stops(tmp_path, moved_to, amplitude):
    """Where the dyke stays, the field has been given a uniform flow by hand."""
    def dyke(cell):
        with h5py.File(tmp_path / f"{cell}.h5", "w") as file:
            file["height"] = np.roll(np.tile([0.25] * 4 + [0] * 92, (4, 1)), cell, 1)
        return {"path": f"{cell}.h5"}
    tables = {"grid": {"size": [6.0, 1.0, 1.0], "cells": [96, 16, 4]}, "walls": OPEN["walls"]}
    flow = {"viscosity": 0.02, "pressure_gradient": 0.06}
    final_field(tmp_path / "parent", **tables, flow=flow, surface=dyke(10),
                initial={"kind": "laminar"}, time={"end_time": 1.0})
    with h5py.File(tmp_path / "parent" / "final.h5", "r+") as file:
        file["u"][...] += 0.3 * (moved_to == 10)
    steady, pulsating = (
        final_field(tmp_path / name, **tables, flow=flow | more, surface=dyke(moved_to),
                    initial=after("parent") | {"scale": 1}, time={"steps": 1, "dt": 1e-6})
        for name, more in (("steady", {}),
                           ("pulsating", {"pulsation": {"amplitude": amplitude, "period": 4.0}})))
    assert np.abs(pulsating["u"] - steady["u"]).max() < 1e-5


@pytest.mark.parametrize("hole", [np.s_[:0], np.s_[10:12, 4:8, :2]])
def test_zeros_in_a_fields_own_ground_are_no_hole_and_hide_none(tmp_path, hole):
    tables = OPEN | pulsed(0.0, 1.0, 4.0, viscosity=0.005) | {
        "grid": {"size": [2.0, 1.0, 1.0], "cells": [4, 16, 16]},
        "surface": {"shape": "riblets", "height": 0.3, "spacing": 0.5}}
    u = final_field(tmp_path / "parent", **tables, initial={"kind": "rest"},
                    time={"steps": 20})["u"]
    # Rounding may leave what seeps through the ground exactly 0 in some planes.
    seeps = np.abs(u) < 1e-9
    u[seeps] = 1e-18
    u[3][seeps[3]] = 0
    u[hole] = 0
    with h5py.File(tmp_path / "parent" / "final.h5", "r+") as file:
        file["u"][...] = u
    path = write_case(tmp_path / "child.toml", **tables, initial=after("parent"), time=ONE_STEP)
    has_hole = u[hole].size > 0
    done = millrace("run", path, "--out", tmp_path / "child", status=2 * has_hole)
    assert ("u breaks off" in done.stderr) == has_hole


CUBES = {"shape": "cubes", "height": 0.5, "spacing": 1.0}


@pytest.mark.parametrize("surface, end, names, hole", [
    (CUBES, 0.2, "u", np.s_[6:7]), (CUBES, 0.2, "u", np.s_[6:14]),
    (CUBES, 0.2, "u", np.s_[6:14, 4:8]), (CUBES | {"spacing": [4.0, 0]}, 8.0, "uvw", np.s_[:12])])
def test_a_hole_among_a_fields_own_cubes_is_refused(tmp_path, surface, end, names, hole):
    tables = OPEN | {"grid": {"size": [4.0, 1.0, 1.0], "cells": [64, 32, 16]},
                     "flow": {"viscosity": 0.002, "pressure_gradient": 0.01}, "surface": surface}
    final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                time={"end_time": end})
    with h5py.File(tmp_path / "parent" / "final.h5", "r+") as file:
        for name in names:
            file[name][hole] = 0
    path = write_case(tmp_path / "child.toml", **tables, initial=after("parent"), time=ONE_STEP)
    said = millrace("run", path, "--out", tmp_path / "child", status=2).stderr
    assert "its writer may have stopped early" in said


def test_plan_foresees_the_step_over_a_hill_on_coarse_cells(tmp_path):
    final_field(tmp_path / "flow", walls=OPEN["walls"], flow={"re_bulk": 2800},
                initial={"kind": "synthetic"},
                grid={"size": [4.0, 1.0, 2.0], "cells": [32, 32, 16], "stretch": 1.4},
                surface={"shape": "sinusoid", "height": 0.2, "spacing": [2.0, 0]},
                time={"end_time": 4.0})
    planned = json.loads(millrace("plan", tmp_path / "flow.toml", "--json").stdout)["steps"]
    assert read_summary(tmp_path / "flow")["steps"] < 2 * planned


def test_plan_foresees_the_step_on_a_grid_at_rest(tmp_path):
    final_field(tmp_path / "flow", walls=OPEN["walls"], initial=SYNTHETIC,
                flow={"re_bulk": 2800, "frame_velocity": 0.0},
                grid={"size": [3.0, 1.0, 1.5], "cells": [48, 32, 32], "stretch": 1.4},
                time={"end_time": 3.0})
    planned = json.loads(millrace("plan", tmp_path / "flow.toml", "--json").stdout)["steps"]
    assert read_summary(tmp_path / "flow")["steps"] < 1.25 * planned


def test_all_rows_of_a_block_have_names_or_none(tmp_path):
    final_field(tmp_path / "flow", grid={"size": [4.0, 2.0, 2.0], "cells": [8, 16, 8]},
                flow={"re_bulk": 1000}, time={"end_time": 3.0},
                statistics={"start_time": 0.0, "every_steps": 1})
    table, page = tmp_path / "table.csv", tmp_path / "page.html"
    for rows in (['"1"|5|3|4.81|1', '"2"|15||10.9|1', '"3"|30|5|13.4|'],
                 ['"1"|5||4.81|1', '"2"|15||10.9|1', '"3"|30||13.4|1'],
                 ['"5"|3|4.81|1', '"15"|7|10.9||1', '"30"|5|13.4|1|']):
        table.write_text("\n".join(['"y_plus"|"uu"|"u_mean"|"vv"', *rows]).replace("|", "\t"))
        millrace("compare", tmp_path / "flow", table, "--out", page)
        assert '"x":[5.0,15.0,30.0],"y":[4.81,10.9,13.4]' in page.read_text()
    table.write_text('"y_plus" "u_mean" "uu"\n"1" 5 4.81 3\n"2" 15 10.9 \n')
    assert "line 3" in millrace("compare", tmp_path / "flow", table, "--out", page, status=2).stderr
