"""A start from another case's flow is brought to the speeds of its own case, or refused."""

import json

import h5py
import numpy as np
import pytest
import xarray as xr

from foreign_fields import GRID, cells_moved, final_field, in_place, read, sliding
from test_starts import ONE_STEP, write_field


def test_a_case_in_text_of_fixed_length_still_converts_the_field(start, tmp_path):
    def couette(speed):
        return {"grid": GRID, "flow": {"viscosity": 1e-3},
                "walls": {"bottom_velocity": [-speed, 0], "top_velocity": [speed, 0]}}
    before = final_field(tmp_path / "parent", **couette(1), time={"steps": 5})
    with h5py.File(tmp_path / "parent" / "final.h5", "r+") as file:
        file.attrs["case"] = np.bytes_(file.attrs["case"])
    assert np.abs(start(path="parent/final.h5", **couette(2))["u"] - 2 * before["u"]).max() < 1e-6


RAMP = {"bottom_value": [[0.0, 4.0], [0.1, 1.0]], "top_value": 0.0}
FLUXES = {"bottom_flux": 1e-3, "top_flux": 1e-3}
HEAVY_ABOVE = {"initial": [[-1.0, 1.0], [1.0, 0.0]]}
STEADY = {"bottom_value": 1.0, "top_value": 0.0}


def convection(keys):
    return {"grid": GRID, "flow": {"viscosity": 1e-2},
            "scalars": [{"name": "b", "buoyancy": 1.0, **keys}]}


@pytest.mark.parametrize("parent, child, factor", [
    (RAMP, STEADY, 1), (RAMP, RAMP, 1), (RAMP, STEADY | {"bottom_value": 9.0}, 3),
    (FLUXES | {"initial": [[-1.0, 0.0], [1.0, 9.0]]}, FLUXES, 1),
    (HEAVY_ABOVE, {"buoyancy": 4.0}, 2)])
def test_convection_is_scaled_by_what_drives_it_now(start, tmp_path, parent, child, factor):
    before = final_field(tmp_path / "parent", **convection(parent), time={"end_time": 20.0})
    after = start(path="parent/final.h5", **convection(child))
    assert after["v"].std() / before["v"].std() == pytest.approx(factor, rel=1e-4)


@pytest.mark.parametrize("wall, child, factor", [
    ([[0, 1], [1, 1], [2, 1e-13]], 1, 1), ([[0, 1], [1, 1], [2, 0.02]], 1, 1),
    ([[0, 1], [1, 1], [2, 0.02]], 4, 2), ([[0, -1], [2, 1e-6], [4, 1]], 1, 1),
    ([[0, 1], [500, 1], [600, 4]], 4, 2)])
def test_convection_is_not_scaled_up_by_walls_that_it_lags(start, tmp_path, wall, child, factor):
    before = final_field(tmp_path / "parent", **convection(STEADY | {"bottom_value": wall}),
                         time={"dt": 2**-6, "end_time": 2.0})
    after = start(path="parent/final.h5", **convection(STEADY | {"bottom_value": child}))
    assert after["v"].std() / before["v"].std() == pytest.approx(factor, rel=1e-4)


@pytest.mark.parametrize("keys, attribute, variable, status", [
    (RAMP, None, 20.0, 0), (RAMP, 20.0, 20.0, 0), (RAMP, 0.01, 20.0, 2), (RAMP, None, None, 2),
    (RAMP, 0.01, None, 2), (STEADY, 0.01, 20.0, 0), (STEADY, None, None, 0)])
def test_a_field_saved_again_is_converted_as_of_its_own_time(
        start, tmp_path, keys, attribute, variable, status):
    before = final_field(tmp_path / "parent", **convection(keys), time={"end_time": 20.0})
    with xr.open_dataset(tmp_path / "parent" / "final.h5", engine="h5netcdf") as field:
        del field.attrs["time"]
        field.assign_attrs({"time": attribute} if attribute else {}).assign_coords(
            {"time": variable} if variable else {}).to_netcdf(tmp_path / "start", engine="h5netcdf")
    if status != 0:
        assert "Set initial.field_time" in start(status, **convection(STEADY))
    after = start(**convection(STEADY), initial={"field_time": 20.0} if status != 0 else {})
    assert after["v"].std() / before["v"].std() == pytest.approx(1, rel=1e-4)


@pytest.mark.parametrize("wavenumber", [0, np.pi / 2])
def test_a_field_cut_from_a_series_meets_the_walls_phase_of_its_own_time(
        start, tmp_path, wavenumber):
    tables = {"grid": GRID, "walls": {
        "oscillation": {"amplitude": 0.5, "period": 3.0, "wavenumber": wavenumber}}}
    for name, end in ("first", 0.4), ("second", 1.3):
        final_field(tmp_path / name, **tables, time={"dt": 0.05, "end_time": end})
    whole = final_field(tmp_path / "whole", **tables, time=ONE_STEP,
                        initial={"kind": "file", "path": "second/final.h5"})
    first, second = (xr.load_dataset(tmp_path / name / "final.h5", engine="h5netcdf")
                     for name in ("first", "second"))
    series = xr.concat([first, second], "time", join="override")
    series.isel(time=1).to_netcdf(tmp_path / "start", engine="h5netcdf")
    assert "may be that of another field" in start(2, **tables, initial={"scale": 1.0})
    own_time = {"field_time": second.attrs["time"]}
    if wavenumber != 0:
        assert "x may be that of another field" in start(2, **tables, initial=own_time)
        series.isel(time=1).assign_coords(x=second.x, x_face=second.x_face).to_netcdf(
            tmp_path / "start", engine="h5netcdf")
    else:
        cells = cells_moved(first.x.values) - cells_moved(second.x.values)
        whole = {name: np.roll(whole[name], cells, 2) for name in "uvw"}
    after = start(**tables, initial=own_time)
    assert max(np.abs(after[name] - whole[name]).max() for name in "uvw") < 1e-6


def test_each_member_of_a_sweep_is_scaled_for_its_own_viscosity(start_cluster, case, tmp_path):
    tables = convection({"bottom_flux": 0.01, "initial": [[-1.0, 0.0], [0.0, 0.0], [1.0, 3.0]],
                         "noise": 0.01})
    tables["flow"] = {"viscosity": 0.005}
    before = final_field(tmp_path / "parent", **tables, time={"steps": 20})
    cluster = start_cluster(workers=1)
    path = case(**tables, time=ONE_STEP, initial={"kind": "file", "path": "parent/final.h5"})
    _, own = cluster.submit(path, "--sweep", "flow.viscosity=0.03,0.005").splitlines()
    cluster.wait_for(own)
    after = read(cluster.export(own, tmp_path / "member"))
    assert after["v"].std() / before["v"].std() == pytest.approx(1, rel=1e-4)


def test_a_laminar_flow_under_a_gradient_is_scaled_to_a_flow_rate(start, tmp_path):
    final_field(tmp_path / "parent", grid=GRID, flow={"re_tau": 100}, initial={"kind": "laminar"},
                time={"steps": 2})
    after = start(path="parent/final.h5", grid=GRID, flow={"re_bulk": 1000})
    assert np.abs(after["u"][:, 0, 0] - 1.5 * (1 - after["y"]**2)).max() < 0.02


def test_a_branch_of_a_flow_that_became_laminar_does_not_run_backwards(
        start_cluster, case, tmp_path):
    laminar = {"grid": GRID, "flow": {"re_tau": 100}, "time": {"steps": 2}}
    final_field(tmp_path / "laminar", **laminar, initial={"kind": "laminar"})
    cluster = start_cluster(workers=2)
    parent = cluster.submit(case(**laminar, initial={"kind": "file", "path": "laminar/final.h5"}))
    cluster.wait_for(parent)
    before = read(cluster.export(parent, tmp_path / "parent"))
    child = cluster.submit(case(grid=GRID, flow={"re_bulk": 1000}, time=ONE_STEP,
                                initial={"kind": "job", "job": parent}))
    cluster.wait_for(child)
    after = read(cluster.export(child, tmp_path / "child"))
    assert after["u"].min() > 0
    told = json.loads((tmp_path / "child" / "summary.json").read_text())["conversion"]
    assert told["scale"] == pytest.approx(np.ptp(after["u"]) / np.ptp(before["u"]), rel=1e-6)
    assert np.abs(after["u"][:, 0, 0] - 1.5 * (1 - after["y"]**2)).max() < 0.02


@pytest.mark.parametrize("before, after, bulk", [(8, 0, 1), (8, 0.5, 1), (20, 0, -2)])
def test_a_branch_of_a_laminar_flow_between_sliding_walls_meets_its_own(
        start_cluster, case, tmp_path, before, after, bulk):
    laminar = {"grid": GRID, "flow": {"re_tau": 70}, "walls": sliding(before)["walls"],
               "time": {"steps": 2}}
    final_field(tmp_path / "laminar", **laminar, initial={"kind": "laminar"})
    cluster = start_cluster(workers=1)
    parent = cluster.submit(case(**laminar, initial={
        "kind": "file", "path": "laminar/final.h5", "scale": 1.0}))
    cluster.wait_for(parent)
    child = cluster.submit(case(
        grid=GRID, flow={"viscosity": 1e-3, "bulk_velocity": bulk}, walls=sliding(after)["walls"],
        time=ONE_STEP, initial={"kind": "job", "job": parent, "turn_round": True}))
    cluster.wait_for(child)
    field = read(cluster.export(child, tmp_path / "child"))
    y = field["y"]
    assert np.abs(field["u"][:, 0, 0] - 1.5 * bulk * (1 - y**2) - after * y).max() < 0.03


def test_the_advised_scale_is_that_of_the_stored_field(start, tmp_path):
    final_field(tmp_path / "parent", grid=GRID, flow={"re_tau": 100}, initial={"kind": "rest"},
                time={"dt": 0.01, "steps": 50})
    with h5py.File(tmp_path / "parent" / "final.h5") as file:
        bulk = np.diff(file["y_face"]) @ file["u"][:, 0, 0] / 2
    said = start(2, path="parent/final.h5", grid=GRID, flow={"re_bulk": 1000})
    assert float(said.split("initial.scale = ")[1]) == pytest.approx(1 / bulk, rel=1e-3)


@pytest.mark.parametrize("factor, status", [(1, 0), (1 / 16, 2), (16, 2)])
def test_a_gradient_between_sliding_walls_refuses_other_units(start, tmp_path, factor, status):
    tables = sliding(0.1, 0.03)
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "laminar"},
                         time={"steps": 2})
    before["u"] -= 0.1 * before["y"][:, None, None]
    write_field(tmp_path / "start", {name: factor * before[name] for name in "uvw"})
    said = start(status, **tables)
    assert status == 0 or "other units" in said


@pytest.mark.parametrize("walls", [{}, {"bottom_velocity": [-3, 0], "top_velocity": [3, 0]}])
def test_a_seed_moves_a_field_by_at_most_a_thousandth_of_the_bulk_velocity(tmp_path, walls):
    before = in_place(final_field(tmp_path / "parent", grid=GRID, walls=walls, time={"steps": 2}))
    after = final_field(tmp_path / "child", grid=GRID, walls=walls, time=ONE_STEP,
                        initial={"kind": "file", "path": "parent/final.h5", "seed": 2})
    assert 1e-4 < max(np.abs(after[name] - before[name]).max() for name in "uvw") < 1e-3


def test_a_pulsating_field_that_was_saved_again_needs_its_time(start, tmp_path):
    tables = {"grid": GRID,
              "flow": {"re_bulk": 500, "pulsation": {"amplitude": 0.1, "period": 2.0}}}
    final_field(tmp_path / "parent", **tables, time={"steps": 10, "dt": 0.05})
    xr.load_dataset(tmp_path / "parent/final.h5", engine="h5netcdf").to_netcdf(
        tmp_path / "start", engine="h5netcdf")
    assert "initial.field_time" in start(2, **tables)
    assert "the field's phase, 1.571" in start(**tables, initial={"field_time": 0.5})["said"]
