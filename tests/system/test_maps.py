"""Solid ground and forces from a user's files."""

import os

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import millrace, read_rows
from test_packs import extend, results, unpack

GRID = {"size": [6.0, 2.0, 3.0], "cells": [32, 20, 24], "stretch": 0.5}
FACES = np.tanh(0.5 * np.linspace(-1, 1, 21)) / np.tanh(0.5)
X, Y, Z = (np.arange(32) + 0.5) * 6 / 32, (FACES[1:] + FACES[:-1]) / 2, (np.arange(24) + 0.5) / 8
ROUGH_TILE = {"tile": True, "heights": "smooth"}


def write(path, **datasets):
    with h5py.File(path, "w") as file:
        file.update(datasets)
    return str(path)


def test_maps_outlive_their_files_through_a_crash_a_new_leader_and_a_pack(
        start_cluster, case, tmp_path):
    random = np.random.default_rng(1)
    path = write(tmp_path / "maps.h5", height=0.3 * random.random((12, 8)),
                 force_z=0.1 * random.random((20, 24, 32)), linear_drag=np.linspace(0.2, 0, 20))
    file = case(grid=GRID, surface={"path": path, "tile": True, "heights": "blocks"},
                forces=[{"path": path}], time={"steps": 10**6},
                solver={"precision": "mixed"}, resources={"layout": [2, 2]},
                checkpoint={"every_steps": 50})
    cluster = start_cluster(workers=5, coordinators=3)
    job = cluster.submit(file)
    status = cluster.wait_for(job, lambda now: now["saved_step"] > 0)
    for node in cluster.nodes(leader=True) + cluster.nodes(name=status["nodes"][3]):
        cluster.kill(node)
    status = cluster.wait_for(job, lambda now: now["attempt"] > status["attempt"])
    twin = cluster.finish_with_a_twin(job, file, status["step"])

    (tmp_path / "maps.h5").unlink()
    cluster.command("pack", job, "--out", tmp_path / "pack")
    moved = unpack(cluster, tmp_path / "pack")
    steps = cluster.status(moved)["saved_step"] + 10
    for each in moved, twin:
        cluster.command("amend", each, "--set", "checkpoint.every_steps=7")
        extend(cluster, each, steps)
    ours, theirs = (results(cluster, each, tmp_path / each) for each in (moved, twin))
    assert ours["diagnostics.csv"] == theirs["diagnostics.csv"]


def test_maps_give_the_same_bits_with_narrower_vectors(case, tmp_path):
    values = 0.3 * np.random.default_rng(1).random((12, 8))
    path = write(tmp_path / "maps.h5", height=values, quadratic_drag=values)
    file = case(grid=GRID, surface={"path": path, **ROUGH_TILE},
                forces=[{"path": path, "tile": True}], time={"steps": 10},
                solver={"precision": "mixed"})
    for bits in "512", "128":
        millrace("run", file, "--out", tmp_path / bits,
                 env={**os.environ, "MILLRACE_VECTOR_BITS": bits})
    assert read_rows(tmp_path / "512") == read_rows(tmp_path / "128")


def test_a_run_does_not_go_on_over_other_ground(case, tmp_path, package):
    file = case(grid=GRID, time={"steps": 20},
                surface={"path": write(tmp_path / "a.h5", height=[[0.1, 0.2]]), **ROUGH_TILE})
    millrace("run", file, "--out", tmp_path / "out")
    assert package.Results(tmp_path / "out").statistics("fluid").share.values[[0, 3]].tolist() == [
        0, 1]
    write(tmp_path / "a.h5", height=[[0.1, 0.3]])
    assert "surface.path (or shape) differs" in millrace(
        "run", file, "--out", tmp_path / "out", status=2).stderr


@pytest.mark.parametrize("datasets, cause", [
    ({"height": np.full((32, 24), 0.1)}, "has the shape 32 by 24"),
    ({"height": np.full((24, 32), np.nan)}, "nan"),
    ({"elevation": np.zeros((24, 32))}, "no dataset height"),
])
def test_a_map_that_does_not_fit_is_refused(case, tmp_path, datasets, cause):
    file = case(grid=GRID, surface={"path": write(tmp_path / "a.h5", **datasets)})
    assert cause in millrace("plan", file, status=2).stderr


HEIGHTS = 0.3 * np.random.default_rng(2).random((8, 8))


def write_labelled(path, name, values, **coordinates):
    """With a dimension scale on each axis, as netCDF-4 has."""
    with h5py.File(write(path, **{name: values}, **coordinates), "a") as file:
        for axis, own in zip(file[name].dims, coordinates):
            file[own].make_scale(own)
            axis.attach_scale(file[own])
    return str(path)


@pytest.mark.parametrize("name, plain, stored, axes", [
    ("height", HEIGHTS, HEIGHTS.T[None, None], ["time", "band", "X", "Z"]),
    ("height", HEIGHTS[:1], HEIGHTS[0], ["x"]),
    ("force_x", np.resize(HEIGHTS, (20, 1, 8)), np.resize(HEIGHTS, (20, 8)), ["y", "x"]),
])
def test_a_maps_axes_go_by_their_names(case, tmp_path, name, plain, stored, axes):
    coordinates = dict(zip(axes, map(np.arange, stored.shape)))
    for out, path in (("a", write(tmp_path / "a.h5", **{name: plain})),
                      ("b", write_labelled(tmp_path / "b.h5", name, stored, **coordinates))):
        tables = ({"surface": {"path": path, **ROUGH_TILE}} if name == "height"
                  else {"forces": [{"path": path, "tile": True}]})
        file = case(grid={**GRID, "cells": [16, 20, 40]}, time={"steps": 2}, **tables)
        millrace("run", file, "--out", tmp_path / out)
    assert read_rows(tmp_path / "a") == read_rows(tmp_path / "b")


@pytest.mark.parametrize("coordinates, cause", [
    ({"z": -np.arange(8), "x": np.arange(8)}, "z, which does not rise"),
    ({"z": np.arange(8), "x": 0.75 * np.arange(8)}, "the x of its height has 0 where"),
    ({"z": np.linspace(0, 3, 8), "x": np.arange(8)}, "the z of its height has 0 where"),
    ({"z": Z[:8], "x": X[8:16]}, "has 1.59375 where the grid's cell 0 has its centre at x = 0.09"),
    ({"z": Z[:8] - 1.5, "x": X[:8]}, "taking z modulo 3"),
    ({"z": Z[:8], "x": 2 * X[:8]}, "which are 0.1875 apart"),
    ({"z": Z[:8], "x": X[[0, 1, 2, 3, 4, 5, 6, 9]]}, "the grid's cell 7"),
    ({"lat": 52 + Z[:8], "lon": 4 + X[:8]}, "put the northernmost row first"),
])
@pytest.mark.parametrize("attached", [True, False])
def test_a_map_is_not_laid_against_its_coordinates(case, tmp_path, coordinates, cause, attached):
    path = write_labelled(tmp_path / "a.h5", "height", HEIGHTS, **coordinates)
    if not attached:
        write(path, height=HEIGHTS, **coordinates)
    assert cause in millrace("plan", case(grid=GRID, surface={"path": path}), status=2).stderr


@pytest.mark.parametrize("axis, attached, cause", [
    ("y", True, "varies along y, which is upwards"),
    ("y", False, "may lie along its y, but by its shape that axis is z"),
    ("time", True, "lies along time, which is no axis of the box"),
    ("time", False, "may lie along its time, but by its shape that axis is z"),
])
def test_a_height_lies_only_along_z_and_x(case, tmp_path, axis, attached, cause):
    test_a_map_is_not_laid_against_its_coordinates(
        case, tmp_path, {axis: np.arange(8), "x": X[:8]}, cause, attached)


def test_a_height_may_keep_the_y_of_the_plane_that_it_was_drawn_on(case, tmp_path):
    path = write(tmp_path / "a.h5", height=HEIGHTS, z=Z[:8], x=X[:8], y=Y[0])
    millrace("plan", case(grid=GRID, surface={"path": path, **ROUGH_TILE}))


@pytest.mark.parametrize("coordinates, cause", [
    ({"y": np.linspace(-0.95, 0.95, 20)}, "the y of its force_x has -0.95 where"),
    ({"y": Y + 1}, "from the lower wall at y = -1"),
    ({"y": Y[3:4], "x": X}, "the y of its force_x is the one place"),
    ({"height": Y, "x": X}, "lies along height, which is no axis of the box"),
])
def test_a_force_is_not_laid_at_other_heights(case, tmp_path, coordinates, cause):
    values = np.ones([len(axis) for axis in coordinates.values()])
    path = write_labelled(tmp_path / "a.h5", "force_x", values, **coordinates)
    assert cause in millrace("plan", case(grid=GRID, forces=[{"path": path}]), status=2).stderr


def test_a_map_on_the_cells_centres_needs_no_key(case, tmp_path):
    path = write(tmp_path / "a.h5", force_x=np.ones((20, 24, 32)), x=np.float32(X),
                 x_face=X - X[0], y=Y.round(3), z=Z, version=2, author="Ada")
    assert "does not use" not in millrace("plan", case(grid=GRID, forces=[{"path": path}])).stderr


@pytest.mark.parametrize("coordinates", [{"z": Z[:8], "x": X[:8]}, {}], ids=["corner", "coarse"])
@pytest.mark.parametrize("name, table", [("height", "surface"), ("force_x", "forces[0]")])
def test_a_corner_or_a_coarser_grids_map_is_not_taken_for_a_tile(
        case, tmp_path, coordinates, name, table):
    path = write(tmp_path / "a.h5", **{name: HEIGHTS}, **coordinates)
    file = case(grid=GRID, **({"surface": {"path": path, "heights": "smooth"}}
                              if name == "height" else {"forces": [{"path": path}]}))
    assert f"set {table}.tile = true" in millrace("plan", file, status=2).stderr
    millrace("plan", file, "--set", f"{table}.tile=true")


def test_a_cluster_names_every_key_that_a_map_needs_at_once(start_cluster, case, tmp_path):
    path = write(tmp_path / "a.h5", height=np.linspace(0, 0.3, 16) + 0.5 * (np.arange(16) == 8)
                 + np.zeros((24, 1)))
    file = case(grid=GRID, surface={"path": path}, time={"steps": 2})
    cluster = start_cluster(workers=1)
    said = cluster.command("submit", file, status=2).stderr
    keys = {"tile": "true", "taper": "0.5", "heights": "blocks"}
    assert all(f"surface.{key}" in said for key in keys)
    cluster.command("submit", file, *(f"--set=surface.{key}={keys[key]}" for key in keys))


@pytest.mark.parametrize("table, unused", [
    ("surface", "force_x, trees"), ("forces", "drag, height")])
def test_a_map_that_no_table_reads_is_told_of(case, tmp_path, table, unused):
    maps = {"height": np.full((24, 32), 0.1), "force_x": Y}
    path = write(tmp_path / "a.h5", **maps)
    both = {"surface": {"path": path}, "forces": [{"path": "a.h5"}]}
    assert "does not use" not in millrace("plan", case(grid=GRID, **both)).stderr
    write(path, **maps, **({"trees": maps["height"]} if table == "surface" else {"drag": 0.1}))
    assert f"does not use {unused} of a.h5" in millrace(
        "plan", case(grid=GRID, **{table: both[table]})).stderr


@pytest.mark.parametrize("name", ["forceZ", "drag", "fz", "maps/force_z"])
def test_a_misnamed_force_is_not_left_out(case, tmp_path, name):
    path = write(tmp_path / "a.h5", force_x=HEIGHTS, **{name: Y})
    assert f"it has {name}, which would go unused" in millrace(
        "plan", case(grid=GRID, forces=[{"path": path}]), status=2).stderr


@pytest.mark.parametrize("is_gone", [True, False])
def test_a_run_goes_on_though_its_maps_file_is_gone_or_refused(case, tmp_path, is_gone):
    path = write(tmp_path / "a.h5", height=HEIGHTS)
    file = case(grid=GRID, surface={"path": path, **ROUGH_TILE}, time={"steps": 2})
    millrace("run", file, "--out", tmp_path / "out")
    write(path, height=HEIGHTS, x=X[8:16])
    if is_gone:
        os.remove(path)
    millrace("run", file, "--out", tmp_path / "out", "--set", "time.steps=4")
    assert len(read_rows(tmp_path / "out")) == 4


def test_a_maps_data_is_not_carried_to_other_cells(case, tmp_path):
    path = write(tmp_path / "a.h5", force_x=Y, y=Y)
    millrace("run", case(grid=GRID, forces=[{"path": path}], time={"steps": 1}),
             "--out", tmp_path / "out")
    with h5py.File(tmp_path / "out/final.h5") as file:
        (tmp_path / "again.toml").write_text(file.attrs["case"])
    assert "the y of its force_x" in millrace(
        "plan", tmp_path / "again.toml", "--set", "grid.stretch=2", status=2).stderr
    os.remove(path)
    millrace("plan", tmp_path / "again.toml", "--set", "grid.cells=[64, 20, 48]")


def test_a_pipe_is_refused_as_a_map_and_as_a_start(case, tmp_path):
    pipe = {"path": str(tmp_path / "a.h5")}
    os.mkfifo(pipe["path"])
    for tables in {"surface": pipe}, {"initial": {"kind": "file", **pipe}}:
        assert "it is a pipe" in millrace(
            "run", case(**tables), "--out", tmp_path / "out", status=2, timeout=30).stderr


def test_a_map_in_netcdf_3_is_named_as_such(case, tmp_path):
    (tmp_path / "a.nc").write_bytes(b"CDF\x02" + bytes(28))
    assert "netCDF-3" in millrace(
        "plan", case(grid=GRID, surface={"path": str(tmp_path / "a.nc")}), status=2).stderr


@pytest.mark.parametrize("where, height", [
    (np.s_[13:16], 0.7),  # beside its tower
    (np.s_[:, 7:9], 0.7),  # two cells behind it
    (np.s_[:], 0.09),  # just under its rim
])
def test_a_discs_force_may_not_reach_the_ground(case, tmp_path, where, height):
    ridge = np.zeros((24, 32))
    ridge[where] = height
    file = case(grid=GRID, surface={"path": write(tmp_path / "a.h5", height=ridge)}, turbines=[
        {"position": [1.0, -0.4, 1.5], "diameter": 1.0, "thrust_coefficient": 1.0}])
    assert "disc cuts the ground" in millrace("plan", file, status=2).stderr


def test_cubes_take_the_drive_of_all_the_fluid(tmp_path, package):
    (tmp_path / "a.toml").write_text("""
        grid = { size = [1, 1, 1], cells = [8, 8, 8] }
        walls.top = "free-slip"
        flow = { viscosity = 0.5, pressure_gradient = 1 }
        surface = { shape = "cubes", height = 0.5, spacing = 1 }
        initial.kind = "laminar"
        time.end_time = 4""")
    millrace("run", tmp_path / "a.toml", "--out", tmp_path / "out")
    stress = package.Results(tmp_path / "out").diagnostics().wall_stress.values[-1]
    assert stress == pytest.approx(1 - 0.5**3, rel=0.005)


def test_a_steady_ekman_layer_over_coarse_cubes_is_in_balance(tmp_path, package):
    (tmp_path / "a.toml").write_text("""
        grid = { size = [1, 1, 1], cells = [8, 24, 8] }
        walls.top = "free-slip"
        flow = { viscosity = 0.04, geostrophic_wind = [1, 0], rotation = [0, 1, 0] }
        surface = { shape = "cubes", height = 0.25, spacing = 0.5 }
        initial.kind = "laminar"
        statistics.start_time = 38.717
        time.end_time = 45""")
    millrace("run", tmp_path / "a.toml", "--out", tmp_path / "out")
    summary = package.Results(tmp_path / "out").summary()
    assert summary["statistics"]["stress_balance_error"] < 0.02


@pytest.mark.parametrize("cut, status", [(0, 0), ([0], 2)])
def test_a_dimension_may_be_left_out_but_not_cropped_to_one_cell(case, tmp_path, cut, status):
    whole = xr.Dataset({"force_x": (("y", "z", "x"), np.ones((20, 24, 32)))}, {"x": X, "z": Z})
    whole.isel(z=cut).to_netcdf(tmp_path / "a.nc", engine="h5netcdf")
    millrace("plan", case(grid=GRID, forces=[{"path": "a.nc"}]), status=status)
