"""A start field whose form leaves room for a wrong guess is read rightly, or refused."""

import json

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import millrace
from foreign_fields import AXES, GRID, HEAT, HEATED, arrays, final_field, sliding
from test_starts import write_field


def smoothed(field):
    """As if it had been taken to the centres and back, so that it is not free of divergence."""
    return arrays(field) | {
        name: field[name] / 2 + (np.roll(field[name], 1, axis) + np.roll(field[name], -1, axis)) / 4
        for name, axis in (("u", 2), ("w", 1))}


@pytest.mark.parametrize("spell", [
    lambda axis: "i" + axis, lambda axis: axis.replace("_", "") + "cell" * (len(axis) == 1),
    lambda axis: axis + "_axis", lambda axis: "grid_" + axis, lambda axis: "Index" + axis.title(),
    lambda axis: {"x": "streamwise", "y": "level", "z": "spanwise"}[axis[0]] + axis[1:]])
def test_axes_are_known_by_a_word_of_their_names(turbulent, start, tmp_path, spell):
    xr.Dataset({name: ([spell(AXES[name].split()[n]) for n in (0, 2, 1)], values.swapaxes(1, 2))
                for name, values in smoothed(turbulent).items()}
               ).to_netcdf(tmp_path / "start", engine="h5netcdf")
    assert np.abs(start()["theta"] - turbulent["theta"]).max() < 1e-6


@pytest.mark.parametrize("names", [("axis_0", "axis_1", "axis_2"),
                                   ("wall_normal", "cross_stream", "streamwise")])
def test_words_that_fit_several_axes_leave_the_usual_order(turbulent, start, tmp_path, names):
    xr.Dataset({name: ([names[0] + "_face" * (name == "v"), *names[1:]], values)
                for name, values in arrays(turbulent).items()}
               ).to_netcdf(tmp_path / "start", engine="h5netcdf")
    assert np.abs(start()["theta"] - turbulent["theta"]).max() < 1e-6


def with_theta(place, value, offset=0):
    def change(field):
        field["theta"] += offset
        field["theta"][place] = value
        return field
    return change


def wrapped(axis, before, after):
    def change(field):
        widths = [(before, after) if n == axis else (0, 0) for n in range(3)]
        lengths = 0, GRID["size"][2], GRID["size"][0]
        return {name: np.pad(values, widths, "wrap") for name, values in field.items()} | {
            "yzx"[axis]: np.arange(-before, 16 + after) * lengths[axis] / 16}
    return change


FAULTS = {
    "interpolated and transposed": (
        lambda f: {n: a.swapaxes(1, 2) for n, a in smoothed(f).items()}, "x and z exchanged"),
    "upper faces": (lambda f: f | {"u": np.roll(f["u"], -1, 2), "w": np.roll(f["w"], -1, 1)},
                    "u and w on the cells' upper faces"),
    "w on upper faces": (lambda f: f | {"w": np.roll(f["w"], -1, 1)}, "with w on the cells' upper"),
    "end point": (wrapped(2, 0, 1), "along x it ends with its first cell again"),
    "guard cells": (wrapped(1, 2, 2), "along z it ends with its first 4 cells again"),
    "scalar ends early": (with_theta(np.s_[12:], 0), "theta breaks off"),
    "scalar ends along x": (with_theta(np.s_[..., 11:], 0), "theta breaks off"),
    "scalar with a hole": (with_theta(np.s_[:, 4:8], 0), "theta breaks off"),
    "no top plane": (with_theta(np.s_[-1], 0), "theta breaks off"),
    "no bottom plane": (with_theta(np.s_[0], 0, offset=1), "theta breaks off"),
    "no inner plane": (with_theta(np.s_[7], 0), "theta breaks off"),
    "no last x": (with_theta(np.s_[..., -1], 0), "theta breaks off"),
    "no last z": (with_theta(np.s_[:, -1], 0), "theta breaks off"),
    "two blocks": (lambda f: with_theta(np.s_[16:, 4:8, 4:8], 0)(
        with_theta(np.s_[12:, 8:12, 8:12], 0)(f)), "theta breaks off"),
    "run of bytes": (with_theta(np.unravel_index(range(4150, 4250), (24, 16, 16)), 0),
                     "theta breaks off"),
    "last bytes": (with_theta(np.unravel_index(range(6055, 6144), (24, 16, 16)), 0),
                   "theta breaks off"),
    "tail of a pencil": (lambda f: with_theta(np.s_[14, 11:, 8:], 0)(
        with_theta(np.s_[15:, 8:, 8:], 0)(f)), "theta breaks off"),
    "gap in a pencil": (lambda f: with_theta(np.s_[20, 8:12, 8:], 0)(with_theta(
        np.s_[14, 11:, 8:], 0)(with_theta(np.s_[15:20, 8:, 8:], 0)(f))), "theta breaks off"),
    "pencil of zeros": (with_theta(np.s_[:, 8:10, 8:10], 0, offset=300), "theta is 0 in 96 of"),
    "lone mark": (with_theta(np.s_[5, 5, 5], -9999), "theta is -9999 in 1 of"),
    "block of marks": (with_theta(np.s_[5, :4], 1e20), "theta is 1e+20 in 64 of"),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_field_with_a_fault_in_its_values_is_refused(turbulent, start, tmp_path, fault):
    change, cause = FAULTS[fault]
    write_field(tmp_path / "start", change(arrays(turbulent)))
    assert cause in start(status=2)


@pytest.mark.parametrize("names, place", [
    ("u", np.s_[7]), ("u", np.s_[:, 8:10, 8:10]), ("theta", np.s_[:, 8:9, 8:9]),
    ("theta", np.s_[..., 0]), ("u v w", np.s_[8:12, :4, :4]), ("w", np.s_[8:]), ("w", np.s_[7]),
    ("v", np.s_[:, 8:12, 8:12])])
def test_a_small_unwritten_part_is_refused(turbulent, start, tmp_path, names, place):
    field = arrays(turbulent)
    for name in names.split():
        field[name][place] = 0
    write_field(tmp_path / "start", field)
    assert "exactly 0 in" in start(status=2)


def test_a_fault_at_the_far_side_of_a_large_field_is_refused(start, tmp_path):
    y_face, plane = np.linspace(-1, 1, 1025), np.ones((512, 136), "f4")
    profile = 1.5 * (1 - (y_face[1:] + y_face[:-1])**2 / 4)
    with h5py.File(tmp_path / "start", "w") as file:
        file["y_face"], file["z"], file["x"] = y_face, np.arange(512) / 256, np.arange(136) / 34
        for name, means in {"u": profile, "v": 0 * y_face, "w": 0 * profile}.items():
            stored = file.create_dataset(name, (len(means), *plane.shape), "f4",
                                         chunks=(1, *plane.shape), compression="lzf")
            for j, mean in enumerate(means):
                stored[j] = mean * plane
        file["w"][500, 510, 4] = -999
    assert "w[500, 510, 4] is -999" in start(status=2, grid=GRID)


def rounded(field):
    return field | {name: field[name].round(2) for name in "vw"}


def with_noise_in_the_core(field):
    field["w"][:6] = field["w"][18:] = 0
    field["w"][6:18] = np.random.default_rng(1).normal(0, 0.02, (12, 16, 16))
    return field


def with_walls_zeros(field):
    for name in "uw":
        field[name][[0, -1]] = 0
    return field


def with_a_disturbance_cut_off(field):
    for name in "uvw":
        mean = field[name].mean(axis=(1, 2), keepdims=True) * (name == "u")
        field[name][..., 12:] = mean
    return field


@pytest.mark.parametrize("change", [
    rounded, with_noise_in_the_core, with_walls_zeros, with_a_disturbance_cut_off])
def test_velocities_that_are_rightly_zero_in_parts_are_taken(turbulent, start, tmp_path, change):
    write_field(tmp_path / "start", change(arrays(turbulent)))
    assert np.abs(start()["u"] - turbulent["u"]).mean() < 0.05


@pytest.mark.parametrize("names", [
    ("front", "layer", "point", "patch"), ("shear", "wave", "clipped"), ("ball", "sawtooth")])
def test_scalars_that_are_rightly_zero_in_parts_are_taken(turbulent, start, tmp_path, names):
    y, z, x = np.meshgrid(*(turbulent[axis] for axis in "yzx"), indexing="ij")
    dyes = {"front": 1.0 * (y < 0.3 * np.sin(np.pi * z)),
            "layer": np.maximum(-y, 0) * (1.5 + np.cos(np.pi * x)),
            "point": 1.0 * ((y == y[5, 0, 0]) & (z == z[0, 3, 0]) & (x == x[0, 0, 7])),
            "ball": (y**2 + (z - 1)**2 + (x - x.mean())**2 < 0.36) * (1 + 0.01 * y),
            "sawtooth": np.arange(16) % 8 / 8 + 0 * y,
            "clipped": np.maximum(turbulent["theta"] - 0.25, 0),
            "shear": np.tanh(20 * (y - y[9, 0, 0])),
            "wave": np.sin(4 * np.pi * np.arange(16) / 16) + 0 * y,
            "patch": (np.hypot(y, z - 1) < 0.4) + 1e-3 * turbulent["theta"]}
    dyes = {name: dyes[name] for name in names}
    write_field(tmp_path / "start", arrays(turbulent) | dyes)
    after = start(grid=GRID, scalars=[{"name": name} for name in dyes])
    assert max(np.abs(after[name] - dyes[name]).max() for name in dyes) < 1e-6


def test_an_open_channels_own_field_is_taken_though_it_is_slow_at_the_lid(start, tmp_path):
    tables = {"grid": {"size": [1.48, 1.0, 4.35], "cells": [16, 12, 8], "stretch": 0},
              "flow": {"viscosity": 5e-4, "bulk_velocity": 1.0, "rotation": [0.401, 0.208, 0.0]},
              "walls": {"top": "free-slip"}, "canopy": {"height": 0.448, "drag": 8.1}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "laminar"},
                         time={"steps": 5})
    y = before["y"][:, None, None]
    with h5py.File(tmp_path / "parent" / "final.h5", "r+") as file:
        file["u"][...] += -6 * y * (1 + y) - before["u"].mean(axis=(1, 2), keepdims=True)
    assert start(path="parent/final.h5", **tables)["u"][-1].mean() < 0.3


@pytest.mark.parametrize("ny, stretch, rotation", [
    (24, 1.6, 0.01), (12, 2.2, 0.003), (24, 1.6, 0.02)])
@pytest.mark.parametrize("is_closed", [False, True])
def test_a_flow_that_rotation_has_turned_along_z_is_told_from_a_wall(
        start, tmp_path, ny, stretch, rotation, is_closed):
    grid = {"size": [4.0, 1.0, 2.0], "cells": [16, ny, 16], "stretch": stretch}
    tables = {"grid": grid, "walls": {"top": "free-slip"},
              "flow": {"re_bulk": 2500, "rotation": [0, rotation, 0]}}
    closed = {"grid": grid | {"size": GRID["size"]}, "flow": tables["flow"]}
    before = final_field(tmp_path / "parent", **(closed if is_closed else tables),
                         initial={"kind": "laminar"}, time={"steps": 2})
    write_field(tmp_path / "start", {name: before[name] for name in "uvw"})
    if is_closed:
        assert "has a wall there" in start(2, **tables)
    else:
        assert before["u"][-1].mean() < 0.5
        assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-6


@pytest.mark.parametrize("drive", [{"pressure_gradient": 3e-3}, {"geostrophic_wind": [1, 0]}])
def test_a_closed_channel_is_no_open_one_without_a_flow_rate_either(
        turbulent, start, tmp_path, drive):
    write_field(tmp_path / "start", {name: turbulent[name] for name in "uvw"})
    assert "has a wall there" in start(
        2, grid={**GRID, "size": [4.0, 1.0, 2.0]}, walls={"top": "free-slip"},
        flow={"viscosity": 4e-4, "rotation": [0, 1e-4, 0], **drive})


def test_a_faint_mean_flow_among_strong_eddies_shows_no_wall(start, tmp_path):
    tables = {"grid": {**GRID, "size": [4.0, 1.0, 2.0]}, "walls": {"top": "free-slip"},
              "flow": {"viscosity": 1e-2, "geostrophic_wind": [0.01, 0], "rotation": [0, 0.1, 0]},
              "scalars": [{"name": "b", "buoyancy": 1.0, "bottom_value": 1.0, "top_value": 0.0}]}
    field = final_field(tmp_path / "parent", **tables, initial={"kind": "rest"}, time={"steps": 1})
    y, z = field["y"][:, None, None], field["z"][:, None]
    u = (y + 1) * (0.3 * np.cos(np.pi * z) - 0.04 * y) + 0 * field["u"]
    write_field(tmp_path / "start", {"u": u, "v": 0 * field["v"], "w": 0 * u, "b": field["b"]})
    assert np.abs(start(**tables)["u"] - u).max() < 1e-6


@pytest.mark.parametrize("rotation, swing", [(0, 0.8), (0.01, 0.8), (0.01, 1e-3)])
def test_a_wall_that_moves_along_z_is_no_lid(turbulent, start, tmp_path, rotation, swing):
    field = {name: turbulent[name].copy() for name in "uvw"}
    field["w"][[0, -1]] += 0.8
    write_field(tmp_path / "start", field)
    walls = {"top": "free-slip", "oscillation": {"amplitude": swing, "period": 15.0}}
    assert "has a wall there" in start(2, grid={**GRID, "size": [4.0, 1.0, 2.0]}, walls=walls,
                                       flow={"re_bulk": 2500, "rotation": [0, rotation, 0]})


def test_streaks_that_end_as_they_begin_are_taken(turbulent, start, tmp_path):
    y, z = turbulent["y"][:, None, None], turbulent["z"][:, None]
    u = (1 - y**2) * (1.5 + 0.2 * np.cos(np.pi * z)) + 0 * turbulent["u"]
    write_field(tmp_path / "start", {"u": u, "v": 0 * turbulent["v"], "w": 0 * u})
    assert np.ptp(start()["u"] - u) < 1e-6


def test_a_scalar_on_an_axis_of_its_own_that_falls_is_refused(turbulent, start, tmp_path):
    field = xr.Dataset({name: (AXES[name].split(), turbulent[name]) for name in "uvw"})
    field["theta"] = xr.DataArray(turbulent["theta"][::-1], {"y_t": turbulent["y"][::-1]},
                                  ["y_t", "z", "x"])
    field.to_netcdf(tmp_path / "start", engine="h5netcdf")
    assert "theta lies along /y_t, which does not rise" in start(status=2)


@pytest.mark.parametrize("stored, word, least", [("i2", "true", 0), ("u2", "false", -32768)])
def test_integers_have_the_sign_that_netcdf_gives_them(
        turbulent, start, tmp_path, stored, word, least):
    low, step = turbulent["theta"].min(), np.ptp(turbulent["theta"]) / 65000
    counts = np.round((turbulent["theta"] - low) / step).astype(int) + least
    write_field(tmp_path / "start", arrays(turbulent) | {"theta": counts.astype(stored)})
    with h5py.File(tmp_path / "start", "r+") as file:
        file["theta"].attrs.update(
            scale_factor=step, add_offset=low - least * step, _Unsigned=np.bytes_(word),
            valid_range=np.array([least, least + 65000]).astype(stored))
    assert np.abs(start()["theta"] - turbulent["theta"]).max() < 1e-4


def test_a_flow_through_coarse_cells_between_sliding_walls_is_no_frame(start, tmp_path):
    tables = {"grid": {**GRID, "stretch": 1.2}, "walls": sliding(0.2)["walls"]}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 2})
    write_field(tmp_path / "start", {name: before[name] for name in "uvw"})
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-6


@pytest.mark.parametrize("radius, width, fill", [
    (0.7, 1, None), (0.4, 1, np.nan), (0.7, 0.5, -999)])
def test_a_mixed_region_of_zeros_is_taken_if_a_fill_value_or_the_case_vouches_for_it(
        turbulent, start, tmp_path, radius, width, fill):
    y, x = turbulent["y"][:, None, None], np.linspace(-1, 1, 16)
    theta = np.where(np.hypot(x / width, y) < radius, 0, y) * np.ones((24, 16, 16))
    write_field(tmp_path / "start", arrays(turbulent) | {"theta": theta}, fillvalue=fill)
    tables = {"grid": GRID, "scalars": [HEAT | {"bottom_value": -1.0}]}
    if fill is None:
        assert "set initial.exact_zeros = true" in start(2, **tables)
    after = start(**tables, initial={"exact_zeros": True} if fill is None else {})
    assert np.abs(after["theta"] - theta).max() < 1e-6


def test_zeros_that_xarray_wrote_are_taken(turbulent, start, tmp_path):
    field = arrays(turbulent)
    field["theta"][8:16, 4:9, 4:9] = 0
    xr.Dataset({name: (AXES[name].split(), field[name]) for name in field}).to_netcdf(
        tmp_path / "start", engine="h5netcdf")
    assert np.abs(start()["theta"] - field["theta"]).max() < 1e-6


def along_z(field):
    return {"u": field["w"].swapaxes(1, 2), "v": field["v"].swapaxes(1, 2),
            "w": field["u"].swapaxes(1, 2)}


@pytest.mark.parametrize("tables, initial", [
    ({"flow": {"re_tau": 100}}, {}), ({"flow": {"re_tau": 100}}, {"scale": 1.1}),
    ({"flow": {"re_bulk": 2000}}, {}), (sliding(1), {}),
    ({"flow": {"re_tau": 100}, "walls": {"oscillation": {"amplitude": 6.0, "period": 1.0}}}, {})])
def test_a_flow_along_the_span_is_refused(start, tmp_path, tables, initial):
    tables = tables | {"grid": {**GRID, "size": [4.0, 2.0, 4.0]}}
    before = final_field(tmp_path / "parent", **tables, time={"steps": 2})
    write_field(tmp_path / "start", along_z(before))
    assert "mean flow is along z" in start(2, **tables, initial=initial)
    if "re_bulk" not in tables["flow"]:
        after = start(**tables, initial={"scale": 1})
        assert np.abs(after["w"] - along_z(before)["w"]).max() < 1e-4


def test_a_flow_in_the_frame_of_its_bulk_velocity_is_no_fluid_at_rest(start, tmp_path):
    tables = {"grid": GRID, "flow": {"re_tau": 100}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 2})
    before["u"] -= np.diff(before["y_face"]) @ before["u"].mean((1, 2)) / 2
    write_field(tmp_path / "start", {name: before[name] for name in "uvw"})
    assert "may be in a moving frame" in start(2, **tables)


@pytest.mark.parametrize("change, cause", [
    (lambda f: f | {"u": f["u"] - f["u"].mean((1, 2), keepdims=True)}, "hardly a mean flow"),
    (lambda f: {name: f[name] / 100 for name in f}, "not at rest"),
    (lambda f: {name: values / 100 for name, values in along_z(f).items()}, "not at rest"),
    (lambda f: {name: -f[name] for name in f}, "runs against the drive")])
def test_a_flow_with_little_bulk_velocity_is_no_fluid_at_rest(start, tmp_path, change, cause):
    tables = {"grid": {**GRID, "size": [4.0, 2.0, 4.0]}, "flow": {"re_tau": 100}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 2})
    field = change({name: before[name] for name in "uvw"})
    write_field(tmp_path / "start", field)
    assert cause in start(2, **tables)
    assert np.abs(start(**tables, initial={"scale": 1})["u"] - field["u"]).max() < 1e-4


def windy(u, w):
    return {"grid": GRID,
            "flow": {"viscosity": 1e-3, "geostrophic_wind": [u, w], "rotation": [0, 0.05, 0]}}


@pytest.mark.parametrize("parent, child, cause", [
    (sliding(1), sliding(-1), "the other way"), (windy(1, 0), windy(-1, 0), "case's wind"),
    (windy(0, 1), windy(1, 0), "case's wind"), (windy(0, -1), windy(1, 0), "case's wind")])
def test_a_flow_that_opposes_the_walls_or_the_wind_is_refused(
        start, tmp_path, parent, child, cause):
    before = final_field(tmp_path / "parent", **parent, time={"steps": 2})
    write_field(tmp_path / "start", {name: before[name] for name in "uvw"})
    assert cause in start(2, **child)
    assert np.abs(start(**child, initial={"scale": 1})["u"] - before["u"]).max() < 1e-4


@pytest.mark.parametrize("name, speed", [("u", -0.005), ("w", 0.1)])
def test_the_mean_flow_of_convection_may_outrun_a_weak_drive(start, tmp_path, name, speed):
    tables = {"grid": GRID, "flow": {"viscosity": 1e-3, "pressure_gradient": 1e-5},
              "scalars": [HEAT | {"buoyancy": -1.0, "noise": 0.01}]}
    field = {"u": np.zeros((24, 16, 16)), "v": np.zeros((25, 16, 16)), "w": np.zeros((24, 16, 16))}
    field["u"] += 1e-5
    field[name] += speed * np.sin(np.linspace(0.1, np.pi - 0.1, 24))[:, None, None]
    write_field(tmp_path / "start", field)
    assert np.abs(start(**tables)[name] - field[name]).max() < 1e-6


def test_a_hole_beside_a_round_region_of_zeros_is_refused(turbulent, start, tmp_path):
    y, x = turbulent["y"][:, None, None], np.linspace(-1, 1, 16)
    theta = np.where(np.hypot(x, y) < 0.4, 0, y) * np.ones((24, 16, 16))
    theta[18:, :4, :4] = 0
    write_field(tmp_path / "start", arrays(turbulent) | {"theta": theta})
    assert "theta breaks off" in start(2, grid=GRID, scalars=[HEAT | {"bottom_value": -1.0}])


def test_a_short_branch_is_extended_past_its_files_start_time(turbulent, case, tmp_path):
    write_field(tmp_path / "start", arrays(turbulent))
    path = case(**HEATED, time={"end_time": 1.0}, statistics={"start_time": 0.5})
    for end in 0.2, 0.8:
        millrace("run", path, "--out", tmp_path / "out", "--set=initial.kind=file",
                 f"--set=initial.path={tmp_path / 'start'}", f"--set=time.end_time={end}")


@pytest.mark.parametrize("name, frame", [("u", 0.5), ("u", 0.2), ("w", 0.2)])
@pytest.mark.parametrize("flow", [{"bulk_velocity": 1.0}, {"pressure_gradient": 0.005}])
def test_a_field_in_a_moving_frame_is_refused(start, tmp_path, name, frame, flow):
    tables = {"grid": {**GRID, "stretch": 2.0}, "flow": {"viscosity": 1e-3, **flow}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 2})
    before[name] -= frame
    write_field(tmp_path / "start", {each: before[each] for each in "uvw"})
    assert f"the mean of {name} misses the walls' velocity" in start(2, **tables)


@pytest.mark.parametrize("name, frame, cells", [
    ("u", 0.0, 96), ("u", 0.008, 96), ("w", 0.008, 96), ("u", 0.008, 24), ("u", -0.1, 12)])
def test_a_field_in_a_slow_frame_is_refused(start, tmp_path, name, frame, cells):
    tables = {"grid": {**GRID, "cells": [16, cells, 16], "stretch": 2.0},
              "flow": {"viscosity": 4e-4, "pressure_gradient": 4e-3}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 20})
    before[name] -= frame
    write_field(tmp_path / "start", {each: before[each] for each in "uvw"})
    said = start(2 if frame else 0, **tables)
    assert not frame or f"the mean of {name} misses the walls' velocity" in said


@pytest.mark.parametrize("frame, told", [([0.3, 0], -0.3), ([0.3, -0.1], [-0.3, 0.1])])
@pytest.mark.parametrize("scale", [None, 0.5])
def test_a_field_on_coarse_cells_is_taken_once_the_case_gives_its_frame(
        start, tmp_path, frame, told, scale):
    tables = {"grid": GRID, "flow": {"viscosity": 4e-4, "pressure_gradient": 4e-3}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 20})
    units = {"scale": scale} if scale else {}
    write_field(tmp_path / "start", {
        name: before[name] / (scale or 1) - speed
        for name, speed in (("u", frame[0]), ("v", 0), ("w", frame[1]))})
    assert "Set initial.wall_velocity" in start(2, **tables, initial=units)
    after = start(**tables, initial={"wall_velocity": told, **units})
    assert max(np.abs(after[name] - before[name]).max() for name in "uw") < 1e-4
    assert "moved to the new walls' frame" in after["said"]


@pytest.mark.parametrize("noise, frame", [(0, 0), (0.03, 0), (0, 0.01), (0.03, -0.03)])
def test_a_seventh_power_law_meets_its_walls(start, tmp_path, noise, frame):
    faces = np.tanh(1.6 * np.linspace(-1, 1, 25)) / np.tanh(1.6)
    mean = (1 - np.abs(faces[1:] + faces[:-1]) / 2)**(1 / 7)
    u, w = np.random.default_rng(0).normal(0, noise, (2, 24, 16, 16))
    write_field(tmp_path / "start",
                {"u": u + mean[:, None, None] + frame, "v": np.zeros((25, 16, 16)), "w": w})
    said = start(2 if frame else 0, grid=GRID, flow={"viscosity": 4e-4, "pressure_gradient": 4e-3})
    assert not frame or "Set initial.wall_velocity" in said


def test_a_flow_rate_settles_a_frame_only_on_the_fields_own_heights(start, tmp_path):
    tables = {"grid": {**GRID, "cells": [16, 12, 16]}, "flow": {"re_bulk": 2500}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 2})
    field = {name: before[name] for name in ("u", "v", "w", "x", "y_face", "z")}
    write_field(tmp_path / "start", field | {"u": field["u"] - 0.2})
    assert "Set initial.wall_velocity" in start(2, grid=GRID, flow=tables["flow"])
    assert "0.2 is added to u, to meet the flow rate" in start(**tables)["said"]


def test_a_field_with_its_own_case_takes_no_wall_velocity(start, tmp_path):
    final_field(tmp_path / "parent", grid=GRID, time={"steps": 1})
    assert "wall_velocity has no effect" in start(
        2, path="parent/final.h5", grid=GRID, initial={"wall_velocity": 0})


@pytest.mark.parametrize("planes, blowing", [(np.s_[:], 0.2), (np.s_[:], -0.002), (-1, 0.01)])
def test_a_mean_flow_through_a_wall_is_refused(turbulent, start, tmp_path, planes, blowing):
    field = arrays(turbulent)
    field["v"][planes] += blowing
    write_field(tmp_path / "start", field)
    assert f"v has a mean of {blowing} on a wall" in start(2)


def with_more_v(planes, values):
    def change(field):
        field["v"][planes] += values
        return field
    return change


@pytest.mark.parametrize("change, told", [
    (lambda field: field | {"p": field["u"]}, None),
    (with_more_v(-1, 0.1 * np.sin(np.arange(16) * np.pi / 8)), "v on the walls, of 0.071"),
    (with_more_v(np.s_[:], 0.01 * np.random.default_rng(0).random((25, 16, 16))), "v on the walls"),
    (with_more_v(np.s_[1:-1], 0.02), "any mean of v are removed, which changes it by about 0.02"),
    (smoothed, "ts divergence and any mean of v are removed"),
    (lambda field: field | {"salt": field["theta"]}, "has no scalar for its salt")])
def test_what_a_job_cannot_keep_of_its_start_is_told_and_recorded(
        turbulent, start, tmp_path, change, told):
    write_field(tmp_path / "start", change(arrays(turbulent)))
    said = start()["said"]
    changes = json.loads((tmp_path / "out/summary.json").read_text())["conversion"]["changes"]
    assert told in said and told in str(changes) if told else changes == []


def test_a_branch_is_told_of_a_lost_scalar_and_of_new_ground(start_cluster, case, start, tmp_path):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(**HEATED, time={"steps": 2}))
    cluster.wait_for(job, "finished")
    cluster.export(job, tmp_path / "parent")
    tables = {"grid": GRID, "surface": {"shape": "sinusoid", "height": 0.1, "spacing": 2.0}}
    branch = case(**tables, time={"steps": 1}, initial={"kind": "job", "job": job})
    submitted = cluster.command("submit", branch)
    recorded = cluster.status(submitted.stdout.strip())["conversion"]["changes"]
    for said in (submitted.stderr, str(recorded), start(path="parent/final.h5", **tables)["said"]):
        assert "has no scalar for its theta" in said and "solid ground is stopped" in said


@pytest.mark.parametrize("seed, frame", [(12, 0.0), (24, 0.0), (12, 0.3), (12, 0.02)])
def test_white_noise_is_no_moving_frame_and_hides_none(start, tmp_path, seed, frame):
    faces = np.tanh(2.0 * np.linspace(-1, 1, 65)) / np.tanh(2.0)
    mean = 1.5 * (1 - ((faces[1:] + faces[:-1]) / 2)**2)
    u, w = 0.05 * np.random.default_rng(seed).normal(size=(2, 64, 16, 16))
    write_field(tmp_path / "start",
                {"u": mean[:, None, None] + u, "v": np.zeros((65, 16, 16)), "w": w - frame})
    said = start(2 if frame else 0, flow={"re_bulk": 2800},
                 grid={"size": [3.0, 2.0, 1.5], "cells": [16, 64, 16], "stretch": 2.0})
    assert not frame or "the mean of w misses the walls' velocity" in said


@pytest.mark.parametrize("cells, frame, tiles", [
    (1, 0.0, 1), (2, 0.0, 1), (4, 0.0, 1), (2, 0.2, 1), (2, 0.0, 4), (8, 0.0, 1), (2, 0.05, 1)])
def test_smooth_noise_is_no_moving_frame_and_hides_none(start, tmp_path, cells, frame, tiles):
    faces = np.tanh(2.0 * np.linspace(-1, 1, 65)) / np.tanh(2.0)
    mean = 1.5 * (1 - ((faces[1:] + faces[:-1]) / 2)**2)
    noise = np.random.default_rng(0).normal(size=(2, 64, 32 // tiles, 32 // tiles))
    waves = np.ix_(*(2 * np.pi * cells * np.fft.fftfreq(count) for count in noise.shape[1:]))
    kept = np.exp(-sum(k**2 for k in waves) / 2)
    noise = np.fft.ifftn(np.fft.fftn(noise, axes=(1, 2, 3)) * kept, axes=(1, 2, 3)).real
    u, w = np.tile(0.05 * noise / noise.std(), (tiles, tiles))
    write_field(tmp_path / "start",
                {"u": mean[:, None, None] + u, "v": np.zeros((65, 32, 32)), "w": w - frame})
    said = start(2 if frame else 0, flow={"re_bulk": 2800},
                 grid={"size": [3.0, 2.0, 1.5], "cells": [32, 64, 32], "stretch": 2.0})
    assert not frame or "the mean of w misses the walls' velocity" in said


@pytest.mark.parametrize("frame", [0.05, -0.05, 0.005, 0.0])
def test_a_frame_that_is_slower_than_the_cross_flow_is_refused(start, tmp_path, frame):
    faces = np.tanh(1.5 * np.linspace(-1, 1, 33)) / np.tanh(1.5)
    mean = 1.5 * (1 - ((faces[1:] + faces[:-1]) / 2)**2)
    u = np.tile(mean[:, None, None], (1, 8, 8))
    write_field(tmp_path / "start", {"u": u, "v": np.zeros((33, 8, 8)), "w": 0.1 * u - frame})
    said = start(2 if frame else 0, flow={"re_bulk": 200},
                 grid={"size": [2.0, 2.0, 1.0], "cells": [8, 32, 8], "stretch": 1.5})
    assert not frame or "the mean of w misses the walls' velocity" in said


@pytest.mark.parametrize("shape, frame, status", [
    (lambda height: height**(1 / 7), 0, 0), (lambda height: height**0.1, 0, 0),
    (lambda height: np.log(height / 1e-5), 0, 0),
    (lambda height: height**(1 / 7), 0.7, 2), (lambda height: np.tanh(20 * height), -0.2, 2)])
def test_a_profile_that_steepens_to_its_walls_is_no_moving_frame(start, tmp_path, shape, frame,
                                                                 status):
    faces = np.tanh(1.8 * np.linspace(-1, 1, 129)) / np.tanh(1.8)
    mean = shape(1 - np.abs(faces[1:] + faces[:-1]) / 2)
    mean *= 1.2 / np.average(mean, weights=np.diff(faces))
    u = np.tile(mean[:, None, None] - frame, (1, 4, 4))
    write_field(tmp_path / "start", {"u": u, "v": np.zeros((129, 4, 4)), "w": 0 * u})
    said = start(status, grid={"size": [4.0, 2.0, 2.0], "cells": [4, 128, 4], "stretch": 1.8},
                 flow={"re_bulk": 2800})
    assert status == 0 or "the mean of u misses the walls' velocity" in said


@pytest.mark.parametrize("frame, status", [(0.0, 0), (0.5, 2)])
def test_a_thin_stokes_layer_is_no_moving_frame(start, tmp_path, frame, status):
    tables = {"grid": {"size": [4.0, 2.0, 2.0], "cells": [8, 48, 8], "stretch": 1.0},
              "flow": {"re_bulk": 2000, "pulsation": {"amplitude": 0.3, "period": 1.13}}}
    before = final_field(tmp_path / "parent", **tables, time={"end_time": 1.8})
    before["u"] -= frame
    write_field(tmp_path / "start", {each: before[each] for each in "uvw"})
    said = start(status, **tables)
    assert status == 0 or "the mean of u misses the walls' velocity" in said


@pytest.mark.parametrize("is_stated", [True, False])
def test_a_velocity_at_the_cells_centres_is_refused(start, tmp_path, is_stated):
    rolls = final_field(tmp_path / "parent", grid=GRID, time={"steps": 2})
    field = xr.Dataset({"v": (AXES["v"].split(), rolls["v"])} | {
        name: (["y", "z", "x"], (rolls[name] + np.roll(rolls[name], -1, axis)) / 2)
        for name, axis in (("u", 2), ("w", 1))},
        coords={axis: rolls[axis] for axis in "xz" if is_stated})
    field.to_netcdf(tmp_path / "start", engine="h5netcdf")
    assert "u and w at the cells' centres" in start(2)


def test_a_field_in_a_plain_channel_keeps_its_origin(turbulent, start, tmp_path):
    cells = np.arange(16) + 0.5
    write_field(tmp_path / "start", arrays(turbulent) | {"x": cells / 4 - 2, "z": cells / 8 + 0.25})
    assert np.abs(start()["theta"] - np.roll(turbulent["theta"], (2, -8), (1, 2))).max() < 1e-6


@pytest.mark.parametrize("walls", [
    {"top_velocity": [0.5, 0.0]}, {"top_velocity": [0.0, 0.5]},
    {"bottom_velocity": [0.2, 0.0], "top_velocity": [0.5, 0.0]}])
@pytest.mark.parametrize("scale, status", [(1 / 15, 0), (1, 2)])
def test_walls_that_begin_to_slide_take_a_field_only_in_the_right_units(
        start, tmp_path, walls, scale, status):
    faces = np.tanh(1.5 * np.linspace(-1, 1, 33)) / np.tanh(1.5)
    u = np.tile(22.5 * (1 - ((faces[1:] + faces[:-1]) / 2)**2)[:, None, None], (1, 8, 8))
    write_field(tmp_path / "start", {"u": u, "v": np.zeros((33, 8, 8)), "w": 0 * u})
    said = start(status, flow={"re_bulk": 200}, walls=walls, initial={"scale": scale},
                 grid={"size": [2.0, 2.0, 1.0], "cells": [8, 32, 8], "stretch": 1.5})
    assert status == 0 or "its bulk velocity is 15" in said
