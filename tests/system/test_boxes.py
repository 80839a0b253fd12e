"""Boxes, and planes with ranges or derived variables, against NumPy on the exported field."""

import json
from xml.etree import ElementTree

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import millrace

ALL = ["u", "v", "w", "p", "vorticity", "q_criterion", "wall_stress"]
GRID = {"size": [5.0, 2.0, 3.0], "cells": [26, 20, 14], "stretch": 1.5}


def load(path):
    return xr.load_dataset(path, engine="h5netcdf")


def on_the_grid(field, walls, is_across_z):
    """Each variable by (y, z, x), at the centres but for u and its stress, which are on faces."""
    u, v, w, p = (field[name].values for name in "uvwp")
    dx, dz, dy = field.lx / field.x.size, field.lz / field.z.size, np.diff(field.y_face)
    gaps = np.diff([-1, *field.y.values, 1])[:, None, None]
    centred = (u + np.roll(u, -1, 2)) / 2, (v[1:] + v[:-1]) / 2, (w + np.roll(w, -1, 1)) / 2

    def rise(values, below, above):
        return np.diff(values, axis=0, prepend=below, append=above) / gaps

    slopes = np.array([
        [(np.roll(own, -1, axis) - np.roll(own, 1, axis)) / (2 * step)
         for axis, step in ((2, dx), (0, np.inf), (1, dz))] for own in centred])
    slopes[0, 0], slopes[2, 2] = (np.roll(u, -1, 2) - u) / dx, (np.roll(w, -1, 1) - w) / dz
    slopes[1, 1] = np.diff(v, axis=0) / dy[:, None, None]
    found = {"u": u, "v": centred[1], "w": centred[2], "p": p}
    if is_across_z:  # such a plane lies on a parabola through three faces
        found["w"] = (6 * w + 3 * np.roll(w, -1, 1) - np.roll(w, 1, 1)) / 8
    for axis, own, speeds in zip((0, 2), (u, found["w"]), zip(*walls.values())):
        faces, at_walls = rise(centred[axis], *speeds), field.viscosity * rise(own, *speeds)
        slopes[axis, 1] = (faces[1:] + faces[:-1]) / 2
        found["wall_stress_" + "xyz"[axis]] = np.where(
            field.y.values[:, None, None] < 0, at_walls[0], -at_walls[-1])
    for axis, (a, b) in zip("xyz", ((2, 1), (0, 2), (1, 0))):
        found["vorticity_" + axis] = slopes[a, b] - slopes[b, a]
    found["q_criterion"] = -np.einsum("ab...,ba...", slopes, slopes) / 2
    return found


def at_points(field, name, values, x):
    first = (field.x_face if name in ("u", "wall_stress_x") else field.x).values[0]
    place = (x - first) * field.x.size / field.lx
    nodes = np.floor(place).astype(int) + np.arange(-1, 3)[:, None]
    weights = [np.prod([(place - nodes[m]) / (n - m) for m in range(4) if m != n], axis=0)
               for n in range(4)]
    sums = sum(own * values[..., node % field.x.size] for own, node in zip(weights, nodes))
    return xr.DataArray(sums, {"y": field.y, "z": field.z, "x": x})


@pytest.mark.parametrize("layout, precision", [([1, 1], "double"), ([3, 2], "mixed")])
def test_boxes_and_planes_hold_what_the_field_gives(case, tmp_path, layout, precision):
    walls = {"bottom_velocity": [0.1, -0.2], "top_velocity": [0.3, 0.1]}
    each = {"every_steps": 9, "variables": ALL}
    output = {
        "boxes": [each, {"x": [1.1, 4.9], "y": [-0.8, 1.0], "z": [0.5, 2.9], "stride": [7, 2, 3],
                         "precision": "single", **each}],
        "planes": [{"normal": "x", "position": 5 * 25.5 / 26, "z": [0.0, 2.0], **each},
                   {"normal": "z", "position": 3 * 7.5 / 14, "stride": 2, **each},
                   {"normal": "y", "position": 1.0, **each},
                   *({"normal": "z", "position": 1.5 + off, **each} for off in (-1e-9, 1e-9))]}
    path = case(grid=GRID, walls=walls, output=output, time={"steps": 27, "dt": 0.02},
                solver={"precision": precision}, resources={"layout": layout})
    out = tmp_path / "out"
    millrace("run", path, "--out", out, "--workers", layout[0] * layout[1])
    field = load(out / "final.h5")
    for file in "boxes/box_1.h5", "boxes/box_2.h5", "planes/x_1.h5", "planes/z_1.h5":
        series = load(out / file)
        assert list(series.step) == [0, 9, 18, 27]
        last = series.isel(time=-1)
        if "normal" in last.attrs:
            last = last.expand_dims({last.normal: [last.position]})
        tolerance = 1e-9 if precision == "double" and not last.single_precision else 1e-5
        for name, values in on_the_grid(field, walls, "z_" in file).items():
            wanted = at_points(field, name, values, last.x.values)
            wanted = wanted.sel(y=last.y, z=last.z, method="nearest").values
            error = abs(last[name].transpose(*"yzx").values - wanted).max()
            assert error < tolerance * abs(values).max(), (file, name)
    assert dict(load(out / "boxes/box_2.h5").u.sizes) == {"time": 4, "z": 4, "y": 8, "x": 3}

    wall = load(out / "planes/y_1.h5")
    assert np.allclose(wall.u, 0.3, atol=1e-6) and abs(wall.q_criterion).max() < 1e-5
    assert np.allclose(wall.wall_stress_z / wall.viscosity, -wall.vorticity_x, atol=1e-5)
    # On either side of a cut between pencils.
    before, after = (load(out / f"planes/z_{number}.h5") for number in (2, 3))
    for name in "vorticity_x", "vorticity_y", "vorticity_z", "q_criterion":
        assert np.allclose(before[name], after[name], atol=1e-4)


def test_a_plane_on_a_wall_follows_its_travelling_wave(case, tmp_path):
    wavenumber, dx = 2 * np.pi / 5, 5 / 26
    planes = [{"normal": "y", "position": y, "every_steps": 3, "variables": ALL} for y in (-1, 1)]
    path = case(grid=GRID, output={"planes": planes}, time={"steps": 6, "dt": 0.02},
                walls={"oscillation": {"amplitude": 0.5, "period": 2.0, "wavenumber": wavenumber}},
                resources={"layout": [2, 2]})
    millrace("run", path, "--out", tmp_path / "out", "--workers", 4)
    for number in 1, 2:
        wall = load(tmp_path / f"out/planes/y_{number}.h5")
        phase = np.pi * wall.time - wavenumber * wall.x
        assert abs(wall.w - 0.5 * np.sin(phase)).max() < 1e-4
        slope = 0.5 * np.cos(phase) * np.sin(wavenumber * dx) / dx
        assert abs(wall.vorticity_y - slope).max() < 1e-4


def test_a_box_at_even_times_grows_to_the_same_bits_and_ends(case, tmp_path, package):
    box = {"x": [0.5, 4.0], "y": [-1.0, 0.0], "every_time": 0.03, "start_time": 0.05,
           "end_time": 0.35, "variables": ["u", "q_criterion"]}
    path = case(grid=GRID, output={"boxes": [box]}, time={"steps": 22, "dt": 0.02},
                resources={"layout": [2, 1]})
    whole = package.run(path, tmp_path / "whole", workers=2).boxes()
    package.run(path, tmp_path / "out", workers=2, set={"time.steps": 9})
    grown = package.run(path, tmp_path / "out", workers=2).boxes()
    assert grown.equals(whole) and np.allclose(grown.time, np.linspace(0.05, 0.35, 11))
    plan = json.loads(millrace("plan", path, "--json").stdout)
    assert plan["record_bytes"] == 2 * grown.u.nbytes

    folder = tmp_path / "out/boxes"
    frames = ElementTree.parse(folder / "box_1.xdmf").findall("Domain/Grid/Grid")
    assert [float(frame.find("Time").get("Value")) for frame in frames] == list(grown.time)
    slab, source = frames[7].find("Attribute[@Name='q_criterion']/DataItem")
    start, _, count = np.array(slab.text.split(), int).reshape(3, -1)
    name, dataset = source.text.split(":")
    with h5py.File(folder / name) as file:
        shown = file[dataset][tuple(map(slice, start, start + count))]
    assert np.array_equal(shown[0], grown.q_criterion[7])


@pytest.mark.parametrize("kind, keys, complaint", [
    ("boxes", {"x": [2.0, 1.0]}, "must run upwards"),
    ("boxes", {"z": [0.0, 0.01]}, "at least one cell"),
    ("boxes", {"start_time": 0.02, "end_time": 0.01}, "is before start_time"),
    ("planes", {"normal": "x", "position": 0.0, "x": [0.0, 1.0]}, "other two axes"),
    ("planes", {"normal": "x", "position": 0.0, "stride": 2, "aligned": False}, "cannot be false"),
])
def test_an_impossible_box_is_refused(case, kind, keys, complaint):
    assert complaint in millrace("plan", case(output={kind: [keys]}), status=2).stderr
