"""A start field whose form leaves room for a wrong guess is read rightly, or refused."""

import re

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import millrace, write_case
from test_starts import ONE_STEP, write_field

GRID = {"size": [4.0, 2.0, 2.0], "cells": [16, 24, 16], "stretch": 1.6}
HEAT = {"name": "theta", "bottom_value": 0.0, "top_value": 1.0}
HEATED = {"grid": GRID, "scalars": [HEAT]}
AXES = {"u": "y z x_face", "v": "y_face z x", "w": "y z_face x", "theta": "y z x"}


def final_field(folder, **tables):
    millrace("run", write_case(folder.with_suffix(".toml"), **tables), "--out", folder)
    return read(folder)


def read(folder):
    with h5py.File(folder / "final.h5") as file:
        return {name: file[name][:] for name in file}


@pytest.fixture(scope="module")
def turbulent(tmp_path_factory):
    folder = tmp_path_factory.mktemp("turbulent") / "out"
    return final_field(folder, **HEATED, initial={"kind": "synthetic"}, time={"end_time": 10.0})


@pytest.fixture
def start(case, tmp_path):
    """Takes a tiny step from tmp_path/start. Gives the field, or the refusal."""

    def run(status=0, path="start", **tables):
        file = case(**(tables or HEATED), time=ONE_STEP, initial={"kind": "file", "path": path})
        done = millrace("run", file, "--out", tmp_path / "out", status=status)
        return read(tmp_path / "out") | {"said": done.stderr} if status == 0 else done.stderr

    return run


def arrays(field):
    return {name: field[name].copy() for name in AXES}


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only u is asked at the lid")
def test_a_flow_that_rotation_has_turned_along_z_is_not_slow_at_the_lid(start, tmp_path):
    tables = {"grid": {**GRID, "size": [4.0, 1.0, 2.0]}, "walls": {"top": "free-slip"},
              "flow": {"re_bulk": 1000, "rotation": [0, 0.01, 0]}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "laminar"},
                         time={"steps": 2})
    write_field(tmp_path / "start", {name: before[name] for name in "uvw"})
    assert before["u"][-1].mean() < 0.1
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-6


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
    child = cluster.submit(case(grid=GRID, flow={"re_bulk": 1000}, time=ONE_STEP,
                                initial={"kind": "job", "job": parent}))
    cluster.wait_for(child)
    after = read(cluster.export(child, tmp_path / "child"))
    assert after["u"].min() > 0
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
        time=ONE_STEP, initial={"kind": "job", "job": parent}))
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


def write_cans(folder, field, size=None, frame=0.0, z_axis=None):
    folder.mkdir()
    if z_axis:
        (folder / "z_axis.txt").write_text(z_axis)
    upper = np.roll(field["u"], -1, 2) - frame, np.roll(field["w"], -1, 1), field["v"][1:]
    for name, values in zip("uvw", upper):
        np.r_[values.ravel(), 1.0, 7].tofile(folder / f"fld_{name}.bin")
    ny, nz, nx = field["u"].shape
    np.r_[np.zeros(3 * ny), field["y_face"][1:] + 1].tofile(folder / "grid.bin")
    if size:
        (folder / "geometry.out").write_text(f"{nx} {nz} {ny}\n{size[0]} {size[2]} {size[1]}\n")


CANS_INPUT = """&dns
ng(1:3) = {cells}
cbcvel(0:1,1:3,1) = 'P','P',  'P','P',  'D','D'
! bcvel(0:1,1:3,1) = 0.,0.,  0.,0.,  -7.,-7.
bcvel(0:1,1:3,1) = 0.,0.,  0.,0.,  {wall}d0,{wall}
bcvel(0:1,1:3,2) = 0.,0.,  0.,0.,  0.,0.
/
"""


def state_frame(folder, field, wall=0.0):
    ny, nz, nx = field["u"].shape
    (folder / "input.nml").write_text(CANS_INPUT.format(cells=f"{nx}, {nz}, {ny}", wall=wall))


def require_no_guessed_frame(case, folder, field, tables):
    """A folder that does not state its frame is taken as it is, or asked for it."""
    done = millrace("run", case(**tables, time=ONE_STEP, initial={"kind": "file", "path": "start"}),
                    "--out", folder / "unstated", status=None)
    if done.returncode == 0:
        assert np.abs(read(folder / "unstated")["u"] - field["u"]).max() < 1e-6
    else:
        assert done.returncode == 2 and "Add its run's input.nml" in done.stderr


@pytest.fixture
def in_a_frame(tmp_path):
    def write(re_tau, stretch, frame):
        tables = {"grid": {**GRID, "cells": [16, 48, 16], "stretch": stretch},
                  "flow": {"re_tau": re_tau}}
        before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                             time={"steps": 2})
        write_cans(tmp_path / "start", before, GRID["size"], frame)
        return tables, before
    return write


@pytest.mark.parametrize("re_tau, stretch, frame, status", [
    (180, 0, 0, 0), (2000, 0, 0, 0), (180, 2.2, 0, 0), (180, 2.2, 15, 0), (180, 2.2, 1.5, 0),
    (395, 0, 15, 2), pytest.param(395, 0, 1.5, 0, marks=pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="without input.nml, nothing shows this frame"))])
def test_a_cans_frame_is_taken_out_only_if_the_profile_shows_it(
        start, in_a_frame, re_tau, stretch, frame, status):
    tables, before = in_a_frame(re_tau, stretch, frame)
    after = start(status, **tables)
    if status != 0:
        assert "too coarse to show that frame's speed" in after
        return
    assert np.abs(after["u"] - before["u"]).max() < (0.1 if frame else 1e-4)
    assert ("moving frame" in after["said"]) == (frame != 0)


@pytest.mark.parametrize("frame, place, cells", [
    (1.5, ".", "16, 16, 48"), (15, "start", "16, 16, 48"), (0, ".", "16, 16, 48"),
    (0, ".", "32, 16, 48")])
def test_the_input_of_a_cans_run_gives_the_frame_of_coarse_cells(
        start, in_a_frame, tmp_path, frame, place, cells):
    tables, before = in_a_frame(395, 0, frame)
    of_another_run = cells.startswith("32")
    (tmp_path / place / "input.nml").write_text(
        CANS_INPUT.format(cells=cells, wall=-3.0 if of_another_run else -frame))
    after = start(**tables)
    assert np.abs(after["u"] - before["u"]).max() < 1e-4
    assert ("add its run's input.nml" in after["said"]) == of_another_run


def sliding(speed, gradient=0):
    return {"grid": GRID, "flow": {"viscosity": 1e-2, "pressure_gradient": gradient},
            "walls": {"bottom_velocity": [-speed, 0], "top_velocity": [speed, 0]}}


@pytest.mark.parametrize("parent, child, frame", [
    (sliding(1), sliding(1.5), 0), (sliding(0, 0.03), sliding(1, 0.03), 0),
    (sliding(1), sliding(1), 1)])
def test_walls_that_slid_at_another_speed_are_no_frame(start, tmp_path, parent, child, frame):
    before = final_field(tmp_path / "parent", **parent, initial={"kind": "laminar"},
                         time={"steps": 2})
    write_cans(tmp_path / "start", before, frame=frame)
    assert np.abs(start(**child)["u"] - before["u"]).max() < 0.01


def test_a_wind_along_z_shows_no_frame_along_x(case, start, tmp_path):
    tables = {"grid": {"size": [4.0, 1.0, 2.0], "cells": [12, 16, 12], "stretch": 0},
              "walls": {"top": "free-slip"},
              "flow": {"viscosity": 3e-4, "geostrophic_wind": [0, 1], "rotation": [0, 3e-3, 0]}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 2})
    y = before["y"][:, None, None]
    before["u"] += 0.01 * np.log(y + 1) + 0.03 - before["u"].mean(axis=(1, 2), keepdims=True)
    write_cans(tmp_path / "start", before, z_axis="y")
    require_no_guessed_frame(case, tmp_path, before, tables)
    state_frame(tmp_path, before)
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-6


def test_a_flow_through_coarse_cells_between_sliding_walls_is_no_frame(start, tmp_path):
    tables = {"grid": {**GRID, "stretch": 1.2}, "walls": sliding(0.2)["walls"]}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 2})
    write_field(tmp_path / "start", {name: before[name] for name in "uvw"})
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-6


@pytest.mark.parametrize("factor, status", [(1, 0), (1 / 16, 2), (16, 2)])
def test_a_gradient_between_sliding_walls_refuses_other_units(start, tmp_path, factor, status):
    tables = sliding(0.1, 0.03)
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "laminar"},
                         time={"steps": 2})
    before["u"] -= 0.1 * before["y"][:, None, None]
    write_field(tmp_path / "start", {name: factor * before[name] for name in "uvw"})
    said = start(status, **tables)
    assert status == 0 or "other units" in said


EKMAN_WALLS = {
    "at rest": {"top": "free-slip"},
    "creeping": {"top": "free-slip", "bottom_velocity": [0, 1e-7]},
    "trembling": {"top": "free-slip", "oscillation": {"amplitude": 1e-7, "period": 10.0}},
    "sliding": {"top": "free-slip", "bottom_velocity": [0, -0.5]},
    "oscillating": {"top": "free-slip", "oscillation": {"amplitude": 0.8, "period": 1.7}},
    "past each other": {"bottom_velocity": [-0.6, 0.4], "top_velocity": [0.6, -0.4]}}


@pytest.mark.parametrize("mirrored", [False, True])
@pytest.mark.parametrize("walls", EKMAN_WALLS.values(), ids=EKMAN_WALLS)
def test_a_cans_ekman_layer_turns_with_the_cases_rotation(start, tmp_path, mirrored, walls):
    tables = {"grid": {**GRID, "size": [4.0, 1.0 if "top" in walls else 2.0, 2.0]}, "walls": walls,
              "flow": {"viscosity": 1e-3, "geostrophic_wind": [0.8, 0.6], "rotation": [0, 0.1, 0]}}
    before = final_field(tmp_path / "parent", **tables, time={"end_time": 30.0})
    image = {"u": before["u"][:, ::-1], "v": before["v"][:, ::-1],
             "w": -np.roll(before["w"][:, ::-1], 1, 1)}
    write_cans(tmp_path / "start", before | (image if mirrored else {}))
    state_frame(tmp_path, before)
    assert "Add a file z_axis.txt" in start(2, **tables)
    (tmp_path / "start" / "z_axis.txt").write_text("-y\r\n" if mirrored else "y")
    after = start(**tables)
    assert max(np.abs(after[name] - before[name]).max() for name in "uvw") < 1e-6


@pytest.mark.parametrize("kind, steps, cells, tables", [
    ("synthetic", 20, 32, {
        "flow": {"viscosity": 3e-4, "bulk_velocity": 1.0, "rotation": [0, 0.3, 0]},
        "walls": {"top": "free-slip", "oscillation": {"amplitude": 0.95, "period": 7.0}}}),
    ("laminar", 1000, 25, {
        "flow": {"viscosity": 3e-4, "geostrophic_wind": [0.7, -0.68], "rotation": [0, 0.03, 0]},
        "walls": {"top": "free-slip"}})])
def test_a_cans_field_of_the_cases_hand_is_left_as_it_is(
        case, start, tmp_path, kind, steps, cells, tables):
    tables = tables | {"grid": {"size": [4.0, 1.0, 2.0], "cells": [12, cells, 12],
                                "stretch": 1.2 * (kind == "synthetic")}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": kind},
                         time={"steps": steps})
    write_cans(tmp_path / "start", before, z_axis="y")
    require_no_guessed_frame(case, tmp_path, before, tables)
    state_frame(tmp_path, before)
    after = start(**tables)
    assert max(np.abs(after[name] - before[name]).max() for name in "uvw") < 1e-6


def test_a_young_cans_field_is_not_mirrored_on_a_guess(start, tmp_path):
    tables = {"grid": {**GRID, "cells": [8, 25, 8], "stretch": 0},
              "flow": {"viscosity": 3e-4, "rotation": [0, -0.3, 0], "geostrophic_wind": [0.367, 0]}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 20})
    write_cans(tmp_path / "start", before)
    state_frame(tmp_path, before)
    assert "Add a file z_axis.txt" in start(2, **tables)
    (tmp_path / "start" / "z_axis.txt").write_text("y or -y")
    assert "must hold just y or -y" in start(2, **tables)
    (tmp_path / "start" / "z_axis.txt").write_text("y")
    after = start(**tables)
    assert max(np.abs(after[name] - before[name]).max() for name in "uvw") < 1e-6


@pytest.mark.parametrize("kind, walls", [
    ("laminar", {"oscillation": {"amplitude": 0.644, "period": 1.3}}),
    ("turbulent", {"top_velocity": [0.347, 0.49]})])
def test_a_thin_layer_at_a_wall_is_no_frame(case, start, tmp_path, kind, walls):
    tables = {"grid": {**GRID, "cells": [16, 25, 12], "stretch": 1.2}, "walls": walls,
              "flow": {"viscosity": 1e-3, "pressure_gradient": 3e-3, "rotation": [0, -0.3, 0]}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": kind}, time={"steps": 20})
    write_cans(tmp_path / "start", before, z_axis="y")
    require_no_guessed_frame(case, tmp_path, before, tables)
    state_frame(tmp_path, before, walls.get("top_velocity", [0])[0] / 2)
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-6


def test_a_cans_frame_over_a_canopy_is_taken_out(start, tmp_path):
    tables = {"grid": {"size": [4.0, 1.0, 2.0], "cells": [16, 64, 16], "stretch": 2.2},
              "flow": {"re_tau": 180}, "walls": {"top": "free-slip"},
              "canopy": {"height": 0.25, "drag": 2.0}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"end_time": 6.0})
    write_cans(tmp_path / "start", before, frame=5.0)
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 0.1


@pytest.mark.parametrize("frame", [0, 0.048, 0.216, 0.9])
def test_a_cans_frame_under_a_coarse_ekman_layer_must_be_stated(start, tmp_path, frame):
    tables = {"grid": {"size": [4.0, 1.0, 2.0], "cells": [12, 64, 12], "stretch": 0},
              "flow": {"viscosity": 3e-4, "geostrophic_wind": [1, 0], "rotation": [0, -0.3, 0]},
              "walls": {"top": "free-slip"}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "synthetic"},
                         time={"steps": 600})
    write_cans(tmp_path / "start", before, frame=frame, z_axis="y")
    lines = re.findall('"(.*?)"', start(2, **tables))
    (tmp_path / "start" / "input.nml").write_text("\n".join(lines).replace("A, B", f"{-frame}, 0"))
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-6


@pytest.mark.parametrize("re_tau, frame", [(180, 0.8), (395, 5)])
def test_a_coarse_cans_profile_that_leads_past_its_wall_is_refused(
        start, in_a_frame, re_tau, frame):
    tables, _ = in_a_frame(re_tau, 0, frame)
    assert "Add its run's input.nml" in start(2, **tables)


def test_the_input_of_a_cans_run_gives_a_frame_too_slow_to_show(start, in_a_frame, tmp_path):
    tables, before = in_a_frame(180, 2.2, 0.2)
    (tmp_path / "input.nml").write_text(CANS_INPUT.format(cells="16, 16, 48", wall=-0.2))
    assert np.abs(start(**tables)["u"] - before["u"]).max() < 1e-4


def test_a_cans_mirror_image_under_a_deep_stokes_layer_is_noticed(start, tmp_path):
    tables = {"grid": {**GRID, "size": [4.0, 1.0, 2.0]},
              "walls": {"top": "free-slip", "oscillation": {"amplitude": 0.8, "period": 300.0}},
              "flow": {"viscosity": 1e-3, "geostrophic_wind": [1, 0], "rotation": [0, 0.3, 0]}}
    before = final_field(tmp_path / "parent", **tables, initial={"kind": "laminar"},
                         time={"steps": 2})
    write_cans(tmp_path / "start", before | {"w": -before["w"]})
    state_frame(tmp_path, before)
    assert "Add a file z_axis.txt" in start(2, **tables)


@pytest.mark.parametrize("rotation, cross_flow, status", [
    ([0, 0.1, 0], 0, 0), ([0.1, 0, 0], 0, 0), ([0.1, 0, 0], 0.05, 2), ([0, 0, 0.1], 0.05, 0)])
def test_a_cans_field_needs_a_hand_only_if_its_image_differs(
        turbulent, start, tmp_path, rotation, cross_flow, status):
    w = turbulent["w"] - turbulent["w"].mean(axis=(1, 2), keepdims=True)
    w += cross_flow * np.sin(np.pi * turbulent["y"])[:, None, None]
    write_cans(tmp_path / "start", turbulent | {"w": w})
    said = start(status, grid=GRID, flow={"re_bulk": 2800, "rotation": rotation})
    assert status == 0 or "Add a file z_axis.txt" in said


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a sharp region of exact zeros is taken for an unwritten part")
@pytest.mark.parametrize("radius, width", [(0.7, 1), (0.4, 1), (0.7, 0.5)])
def test_a_mixed_region_of_zeros_is_taken(turbulent, start, tmp_path, radius, width):
    y, x = turbulent["y"][:, None, None], np.linspace(-1, 1, 16)
    theta = np.where(np.hypot(x / width, y) < radius, 0, y) * np.ones((24, 16, 16))
    write_field(tmp_path / "start", arrays(turbulent) | {"theta": theta})
    after = start(grid=GRID, scalars=[HEAT | {"bottom_value": -1.0}])
    assert np.abs(after["theta"] - theta).max() < 1e-6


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


def test_a_cans_folder_of_other_cells_than_the_cases_is_refused(start, tmp_path):
    before = final_field(tmp_path / "parent", grid={**GRID, "cells": [24, 24, 16]},
                         initial={"kind": "synthetic"}, time={"steps": 5})
    write_cans(tmp_path / "start", before)
    assert "only on 24 x 16 cells" in start(2, grid={**GRID, "cells": [16, 24, 24]})


@pytest.mark.parametrize("walls", [{}, {"bottom_velocity": [-3, 0], "top_velocity": [3, 0]}])
def test_a_seed_moves_a_field_by_at_most_a_thousandth_of_the_bulk_velocity(tmp_path, walls):
    before = final_field(tmp_path / "parent", grid=GRID, walls=walls, time={"steps": 2})
    after = final_field(tmp_path / "child", grid=GRID, walls=walls, time=ONE_STEP,
                        initial={"kind": "file", "path": "parent/final.h5", "seed": 2})
    assert 1e-4 < max(np.abs(after[name] - before[name]).max() for name in "uvw") < 1e-3
