"""`export --aligned`, and exports from the folder of a `run`."""

import shutil
import xml.etree.ElementTree as ElementTree

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import Cluster, living_processes, millrace, read_summary, write_case

LX, LZ = 6.0, 3.0


@pytest.fixture(scope="module", params=[16, 15])
def run(request, tmp_path_factory):
    folder = tmp_path_factory.mktemp("aligned")
    path = write_case(
        folder / "case.toml", time={"steps": 48, "dt": 0.0625}, output={"snapshot_interval": 1.0},
        grid={"size": [LX, 2, LZ], "cells": [request.param, 24, 12], "stretch": 1.2},
        statistics={"start_time": 0, "every_steps": 1})
    millrace("run", path, "--out", folder / "run", "--workers", 4)
    millrace("export", folder / "run", "--out", folder / "aligned", "--aligned")
    yield folder
    shutil.rmtree(folder)


def load(path):
    return xr.load_dataset(path, engine="h5netcdf")


def test_an_aligned_field_is_the_same_flow_on_the_walls_grid(run):
    moving, aligned = load(run / "run" / "final.h5"), load(run / "aligned" / "final.h5")
    nx = aligned.sizes["x"]
    assert np.allclose(aligned.x_face, np.arange(nx) * LX / nx)
    wavenumbers = 2 * np.pi / LX * np.fft.fftfreq(nx, 1 / nx)
    for name in "uvwp":
        axis = moving[name].dims[2]
        distances = aligned[axis].values - moving[axis].values[0]
        series = np.fft.fft(moving[name]) @ np.exp(1j * np.outer(wavenumbers, distances)) / nx
        assert np.abs(aligned[name] - series.real).max() < 1e-13
    u, v, w, p = (aligned[name].values for name in "uvwp")
    next_u, next_w = np.roll(u, -1, 2), np.roll(w, -1, 1)
    divergence = ((next_u - u) * nx / LX + (next_w - w) * 12 / LZ
                  + np.diff(v, axis=0) / np.diff(aligned.y_face)[:, None, None])
    assert np.abs(divergence).max() < 1e-11
    centred = np.stack([u + next_u, v[1:] + v[:-1], w + next_w], axis=-1) / 2
    assert np.allclose(aligned.velocity.transpose("y", "z", "x", ...), centred, rtol=0, atol=1e-14)
    assert np.array_equal(aligned.pressure.transpose("y", "z", "x"), p)


def test_aligned_snapshots_can_be_subtracted_and_form_one_series(run):
    folder = run / "aligned"
    first, second, _ = map(load, sorted(folder.glob("snapshots/*.h5")))
    assert (second.u - first.u).shape == first.u.shape
    collection = ElementTree.parse(folder / "series.xdmf").find("Domain/Grid")
    assert collection.get("CollectionType") == "Temporal"
    assert [float(time.get("Value")) for time in collection.iter("Time")] == [1, 2, 3]
    for grid in collection:
        assert [item.text[-1] for item in grid.find("Geometry")] == ["x", "y", "z"]
        for item in grid.iter("DataItem"):
            name, dataset = item.text.split(":")
            with h5py.File(folder / name) as file:
                assert file[dataset].shape == tuple(map(int, item.get("Dimensions").split()))
                assert file.attrs["time"] == float(grid.find("Time").get("Value"))


def test_boxes_strides_and_parts_of_an_aligned_field_agree_with_the_whole(run, tmp_path):
    whole, cluster = load(run / "aligned" / "final.h5"), Cluster(run / "run" / "cluster").up()
    try:
        cluster.export(1, tmp_path / "box", "--aligned", "--box", "3:,5:,7:", "--stride", "3,2,4")
        for part in "1/3", "2/3", "3/3":
            cluster.export(1, tmp_path / "parts", "--aligned", "--part", part)
        assert (tmp_path / "parts" / "series.xdmf").exists()
        with h5py.File(tmp_path / "parts" / "final.h5") as parts:
            for name in whole.data_vars:
                assert np.array_equal(parts[name], whole[name])
        box = load(tmp_path / "box" / "final.h5")
        assert box.velocity.shape[:2] == (2, 10)
        assert box.equals(whole.sel(box.coords, method="nearest").assign_coords(box.coords))
        cluster.export(1, tmp_path / "box")
        assert not (tmp_path / "box" / "series.xdmf").exists(), "its fields are no longer aligned"
    finally:
        cluster.down()


def test_a_finished_run_is_exported_again_from_a_later_time(run, tmp_path):
    folder = run / "run"
    for index, job in enumerate([[folder], [1, "--cluster", folder / "cluster"]]):
        out = tmp_path / str(index)
        millrace("export", *job, "--out", out, "--from-time", 2, "--no-fields")
        assert 1.8 < read_summary(out)["statistics"]["first_time"] <= 2
        assert not [line for _, line in living_processes() if str(folder / "cluster") in line]
    assert read_summary(folder)["statistics"]["first_time"] < 0.1
    assert "has no saves" in millrace("export", out, "--out", tmp_path / "x", status=2).stderr
