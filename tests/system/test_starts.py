"""Starting from a file, from CaNS's restart files, or from another job."""

import h5py
import numpy as np
import pytest

from cluster import millrace, read_rows, read_summary

SIZE = [6.0, 2.0, 3.0]
GRID = {"size": SIZE, "cells": [16, 24, 12], "stretch": 1.2}
ONE_STEP = {"steps": 1, "dt": 1e-9}


def faces(ny, stretch):
    return np.tanh(stretch * np.linspace(-1, 1, ny + 1)) / np.tanh(stretch)


def field_on(cells, stretch):
    """A field file's datasets: a parabola plus the curl of a stream function, on the grid."""
    nx, ny, nz = cells
    y_face, x_face, z_face = faces(ny, stretch), np.arange(nx) * 6 / nx, np.arange(nz) * 3 / nz
    x, y, z = x_face + 3 / nx, (y_face[1:] + y_face[:-1]) / 2, z_face + 1.5 / nz

    def psi(x, z):
        angle = 2 * np.pi * (x / 6 + z[:, None] / 3)
        return 0.05 * ((1 - y_face**2) ** 2)[:, None, None] * np.sin(angle)

    dy = np.diff(y_face)[:, None, None]
    along, across = psi(x_face, z), psi(x, z_face)
    u = np.diff(along, axis=0) / dy + (1.5 * (1 - y**2))[:, None, None]
    v = -(np.roll(along, -1, 2) - along) * nx / 6 - (np.roll(across, -1, 1) - across) * nz / 3
    return {"u": u, "v": v, "w": np.diff(across, axis=0) / dy, "x": x, "z": z, "y_face": y_face}


def write_field(path, datasets, **options):
    with h5py.File(path, "w") as file:
        for name, values in datasets.items():
            if values is not None:
                file.create_dataset(name, data=values, **options)


@pytest.fixture
def start(case, tmp_path):
    """Takes one tiny step from tmp_path/start, and gives the distance from the exact field."""

    def run(status=0):
        path = case(grid=GRID, time=ONE_STEP, initial={"kind": "file", "path": "start"},
                    flow={"viscosity": 1e-3, "pressure_gradient": 3e-3})
        done = millrace("run", path, "--out", tmp_path / "out", "--workers", 2, status=status)
        if status != 0:
            return done.stderr
        exact = field_on(GRID["cells"], 1.2)
        with h5py.File(tmp_path / "out" / "final.h5") as final:
            return max(np.abs(final[name][:] - exact[name]).max() for name in "uvw")

    return run


@pytest.mark.parametrize("options, tolerance", [
    ({}, 1e-8), ({"dtype": ">f4", "compression": "gzip"}, 1e-6)])
def test_a_file_on_the_cases_grid_is_taken_as_it_is(start, tmp_path, options, tolerance):
    write_field(tmp_path / "start", field_on(GRID["cells"], 1.2), **options)
    assert start() < tolerance


def test_a_file_on_its_own_grid_is_interpolated(start, tmp_path):
    write_field(tmp_path / "start", field_on([25, 37, 19], 2.0))
    assert start() < 2e-3


@pytest.mark.parametrize("with_geometry, joined, frame", [
    (False, False, 0), (True, False, 0), (False, True, 0), (False, False, 1), (True, True, 0.6)])
def test_cans_restart_files_are_imported(start, tmp_path, with_geometry, joined, frame):
    cells = [25, 37, 19] if with_geometry else GRID["cells"]
    field, folder = field_on(cells, 1.2), tmp_path / "start"
    folder.mkdir()
    upper_faces = {"u": np.roll(field["u"], -1, 2) - frame, "v": np.roll(field["w"], -1, 1),
                   "w": field["v"][1:]}
    files = {f"fld_{name}.bin": values for name, values in upper_faces.items()}
    if joined:
        files = {"fld.bin": np.array([*upper_faces.values(), np.zeros_like(field["u"])])}
    for name, values in files.items():
        np.r_[values.ravel(), 100.0, 5000.0].tofile(folder / name)
    z_face = (field["y_face"] + 1) / 2  # a channel of height 1
    np.r_[np.zeros(3 * cells[1]), z_face[1:]].tofile(folder / "grid.bin")
    if with_geometry:
        (folder / "geometry.out").write_text("  25  19  37\n  3.0000000  1.5000000  1.0000000\n")
    assert start() < (2e-3 if with_geometry else 1e-8)


def with_nan(values):
    values[3, 2, 1] = np.nan
    return values


@pytest.mark.parametrize("change, cause", [
    (lambda field: {"w": None}, 'no dataset "w"'),
    (lambda field: {"v": field["v"][1:]}, "with both walls"),
    (lambda field: {name: field[name].T for name in "uvw"} | dict.fromkeys(["x", "z", "y_face"]),
     "(ny, nz, nx) = (24, 12, 16)"),
    (lambda field: {"u": field["u"] + 0j}, "must hold real numbers"),
    (lambda field: {"u": with_nan(field["u"])}, "u[3, 2, 1] is nan"),
    (lambda field: {"y_face": field["y_face"] + 1}, "walls are at -1 and 1"),
    (lambda field: {"y_face": None, "y": np.linspace(-0.9, 0.9, 24)}, "needs y_face too"),
])
def test_a_wrong_file_is_refused_with_its_cause(start, tmp_path, change, cause):
    field = field_on(GRID["cells"], 1.2)
    write_field(tmp_path / "start", field | change(field))
    assert cause in start(status=2)


def test_a_file_that_is_missing_or_cut_short_is_refused(start, tmp_path):
    assert "no such file" in start(status=2)
    write_field(tmp_path / "start", field_on(GRID["cells"], 1.2))
    (tmp_path / "start").write_bytes((tmp_path / "start").read_bytes()[:50_000])
    assert "truncated" in start(status=2)


def test_a_job_or_its_file_starts_another_grid_and_forcing(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=4)
    parent = cluster.submit(case(grid=GRID, time={"steps": 2}, resources={"workers": 3}))
    cluster.wait_for(parent)
    energy = read_rows(cluster.export(parent, tmp_path / "parent"))[-1]["turbulent_energy"]
    firsts = []
    for initial in {"kind": "file", "path": "parent/final.h5"}, {"kind": "job", "job": parent}:
        child = cluster.submit(case(
            grid={"size": SIZE, "cells": [30, 40, 28], "stretch": "natural"}, flow={"re_tau": 180},
            time=ONE_STEP, initial=initial, resources={"layout": [2, 2]}))
        cluster.wait_for(child)
        firsts += read_rows(cluster.export(child, tmp_path / child))
    assert read_summary(tmp_path / child)["parent"] == {"job": parent, "step": 2}
    for first in firsts:
        assert first["bulk_velocity"] == pytest.approx(15.6, rel=0.01)
        assert first["turbulent_energy"] / 15.6**2 == pytest.approx(energy, rel=0.1)
        assert first["max_divergence"] < 1e-9
    assert firsts[0]["turbulent_energy"] == pytest.approx(firsts[1]["turbulent_energy"], rel=1e-12)


def test_a_job_without_room_is_refused_before_its_file_is_read(start_cluster, case, tmp_path):
    """The file is sparse, and would take hours to send."""
    cells = nx, ny, nz = [65536, 64, 65536]
    with h5py.File(tmp_path / "huge.h5", "w") as file:
        for name, heights in ("u", ny), ("v", ny + 1), ("w", ny):
            file.create_dataset(name, (heights, nz, nx), "f8", chunks=(1, 1, nx))
    huge = case(grid={"size": SIZE, "cells": cells}, initial={"kind": "file", "path": "huge.h5"})
    cluster = start_cluster(workers=1)
    assert "cannot be placed" in cluster.command("submit", huge, status=3).stderr
    assert cluster.json("queue") == []


@pytest.mark.parametrize("gradient", [1.0, -1.0])
def test_the_synthetic_start_is_turbulent_at_once_on_any_layout(case, tmp_path, gradient):
    path = case(grid={"size": [4.0, 2.0, 2.0], "cells": [64, 64, 56], "stretch": 1.8},
                flow={"viscosity": 1 / 180, "pressure_gradient": gradient},
                initial={"kind": "synthetic"}, time={"steps": 20}, statistics={"every_steps": 1})
    lasts = []
    for workers in 1, 4:
        out = tmp_path / f"on{workers}"
        millrace("run", path, "--out", out, "--workers", workers)
        lasts.append(read_rows(out)[-1])
    assert lasts[0]["re_tau"] == pytest.approx(180, rel=0.05)
    assert lasts[0]["turbulent_energy"] == pytest.approx(lasts[1]["turbulent_energy"], rel=1e-11)
    with h5py.File(out / "statistics.h5") as statistics:
        near_the_lower_wall = statistics["uv"][np.searchsorted(statistics["y"], -0.83)]
    assert -gradient * near_the_lower_wall == pytest.approx(0.77, abs=0.25)


def test_the_synthetic_start_is_refused_without_viscosity(case):
    path = case(flow={"viscosity": 0.0, "bulk_velocity": 1.0}, initial={"kind": "synthetic"})
    assert "needs a viscosity" in millrace("plan", path, status=2).stderr
