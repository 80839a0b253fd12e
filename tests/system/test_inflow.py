"""Aligned planes, walls that change in time, `inflow`, and the manual's worked page."""

import os
import re
import struct
import subprocess

import numpy as np
import pytest
import xarray as xr

from cluster import BINARY, ROOT, millrace, read_summary, write_case

LX, LZ, NX, NZ, DT = 6.0, 3.0, 15, 12, 0.03125
HEIGHT, ACROSS = -0.7, 1.55


def load(path, **options):
    return xr.load_dataset(path, engine="h5netcdf", **options)


def write_layer(path, steps, **tables):
    even = {"every_time": 2 * DT, "aligned": True}
    planes = [{"normal": "x", "position": 2.5 * LX / NX, **even},
              {"normal": "x", "position": 2.5 * LX / NX, "every_time": 2 * DT},
              {"normal": "y", "position": HEIGHT, **even},
              {"normal": "y", "position": -1.0, **even},
              {"normal": "z", "position": ACROSS, "every_steps": 4, "aligned": True}]
    return write_case(
        path, grid={"size": [LX, 1, LZ], "cells": [NX, 20, NZ], "stretch": 1.2},
        walls={"top": "free-slip"}, sponge={"depth": 0.3, "rate": 1.0},
        scalars=[{"name": "theta", "buoyancy": 0.1, "initial": [[-0.6, 0.0], [0.0, 1.5]],
                  "bottom_value": [[0.0, 0.0], [2.0, -1.0]]}],
        time={"steps": steps, "dt": DT}, statistics={"start_time": 0, "every_steps": 1},
        output={"planes": planes, "snapshot_times": [0.0]}, **tables)


@pytest.fixture(scope="module")
def results(tmp_path_factory):
    """Four workers' results, of a run that was extended; beside them are one worker's."""
    folder = tmp_path_factory.mktemp("inflow")
    for steps in 7, 16:
        millrace("run", write_layer(folder / "case.toml", steps), "--out", folder / "run",
                 "--workers", 4)
    millrace("export", folder / "run", "--out", folder / "aligned", "--aligned")
    millrace("run", folder / "case.toml", "--out", folder / "alone")
    return folder / "run"


def read_turbsim(path):
    """Gives the header, and the wind by time, row, column and component."""
    data = path.read_bytes()
    names = "kind rows columns tower records dz dy dt speed hub bottom".split()
    header = dict(zip(names, struct.unpack_from("<h4l6f", data)))
    *scaling, length = struct.unpack_from("<6fl", data, 42)
    counts = np.frombuffer(data, "<i2", offset=70 + length)
    counts = counts.reshape(header["records"], header["rows"], header["columns"], 3)
    return header, (counts - np.array(scaling[1::2])) / scaling[::2]


def centred(field, name):
    values = field[name] if name not in "uvw" else field.velocity[..., "uvw".index(name)]
    return values.transpose("y", "z", "x").values


def through(places, values, at, count):
    """The polynomial through the `count` places nearest to `at`, along the first axis."""
    first = np.searchsorted(places, at) - 2 if count == 4 else np.abs(places - at).argmin() - 1
    near = slice(first, first + count)
    fit = np.polyfit(places[near] - at, values[near].reshape(count, -1), count - 1)
    return fit[-1].reshape(values.shape[1:])


def test_aligned_planes_are_the_aligned_field_at_their_very_position(results):
    field = load(results.parent / "aligned" / "final.h5")
    y_plane, z_plane = (load(results / "planes" / name) for name in ("y_1.h5", "z_1.h5"))
    assert (y_plane.position, z_plane.position) == (HEIGHT, ACROSS)
    assert "x_shift" not in y_plane and y_plane.u.dims == y_plane.w.dims == ("time", "z", "x")
    for name in "u", "w", "p", "theta":
        expected = through(field.y.values, centred(field, name), HEIGHT, 4)
        assert np.abs(y_plane[name][-1] - expected).max() < 1e-11
    expected = through(field.y_face.values, field.v.values, HEIGHT, 4)
    assert np.abs(y_plane.v[-1] - expected).max() < 1e-11
    for name in "u", "v", "p", "theta":
        expected = through(field.z.values, centred(field, name).swapaxes(0, 1), ACROSS, 3)
        assert np.abs(z_plane[name][-1] - expected).max() < 1e-11


def test_aligned_planes_begin_with_the_start_field_on_any_layout(results):
    for name, interval in ("x_1.h5", 2), ("y_1.h5", 2), ("z_1.h5", 4):
        plane, alone = (load(run / "planes" / name) for run in (results, results.parent / "alone"))
        assert list(plane.time / DT) == list(range(0, 17, interval))
        xr.testing.assert_allclose(plane, alone, atol=1e-9)
    start = load(results / "planes" / "x_1.h5").theta[0]
    assert np.abs(start.T - np.interp(start.y, [-0.6, 0], [0, 1.5])).max() < 1e-14
    assert load(results / "planes" / "x_2.h5").time[0] == 2 * DT


def test_mixed_aligned_planes_are_those_in_double_and_keep_their_bits(results, tmp_path):
    for name, steps in ("resumed", 7), ("resumed", 16), ("whole", 16):
        path = write_layer(tmp_path / "case.toml", steps, solver={"precision": "mixed"})
        millrace("run", path, "--out", tmp_path / name, "--workers", 4)
    for name in "x_1.h5", "y_1.h5", "y_2.h5", "z_1.h5":
        resumed, whole, double = (load(run / "planes" / name)
                                  for run in (tmp_path / "resumed", tmp_path / "whole", results))
        xr.testing.assert_equal(resumed, whole)
        xr.testing.assert_allclose(whole, double, rtol=0, atol=1e-4)


def test_the_wall_has_its_value_of_each_time_and_the_statistics_their_mean(results):
    wall = load(results / "planes" / "y_2.h5")
    assert np.abs(wall.theta + wall.time / 2).max() < 1e-13 and np.abs(wall.u).max() < 1e-13
    rows = np.genfromtxt(results / "diagnostics.csv", delimiter=",", names=True)
    theta = load(results / "statistics.h5", group="scalars/theta")
    assert float(theta.wall_value[0]) == pytest.approx(-rows["time"].mean() / 2)
    assert float(theta.wall_flux[0]) == pytest.approx(rows["theta_bottom_flux"].mean())


@pytest.mark.parametrize("number, first", [(1, 0), (2, 1)])
def test_inflow_is_the_plane_in_metres_and_seconds(results, tmp_path, number, first):
    out = tmp_path / "wind.bts"
    said = millrace("inflow", results, "--out", out, "--height", 300, "--hub", 90, "--speed", 10,
                    *(["--plane", number] if number > 1 else [])).stdout
    header, wind = read_turbsim(out)
    heights = header["bottom"] + header["dz"] * np.arange(header["rows"])
    assert (header["hub"], header["speed"], header["dy"]) == (90, 10, 300 * LZ / NZ)
    assert wind[:, np.isclose(heights, 90), :, 0].mean() == pytest.approx(10, abs=1e-4)
    at_hub = wind[:, np.isclose(heights, 90)].mean(axis=(0, 1, 2))
    assert f"the mean wind is {np.hypot(*at_hub[:2]):.4g} m/s" in said
    plane = load(results / "planes" / "x_1.h5").isel(time=slice(first, None))

    def at(name, metres):
        return np.apply_along_axis(lambda line: np.interp(metres / 300 - 1, plane.y, line), 1,
                                   plane[name].values)

    speed = 10 / at("u", 90).mean()
    assert header["dt"] == pytest.approx(2 * DT * 300 / speed)
    # Its axes are downwind, to the left and up.
    expected = np.stack([at("u", heights), -at("w", heights), at("v", heights)], axis=-1)
    assert np.abs(wind - speed * expected[:, :, ::-1]).max() < 2e-4


def test_inflow_refuses_what_it_cannot_serve(results, tmp_path):
    for folder, hub, speed, cause in ((results, 400, 10, "--hub must lie"),
                                      (results, 90, -1, "--speed must be"),
                                      (tmp_path, 90, 10, "every_time")):
        assert cause in millrace("inflow", folder, "--out", tmp_path / "a.bts", "--height", 300,
                                 "--hub", hub, "--speed", speed, status=2).stderr
    assert not list(tmp_path.iterdir())


def test_plan_takes_set_and_says_which_way_is_up():
    text = millrace("plan", ROOT / "cases" / "cooled_ekman500.toml",
                    "--set", "scalars[0].buoyancy=-0.1").stdout
    assert "y is up" in text and "more theta sinks" in text and "northern" in text


@pytest.mark.parametrize("night, left_out", [
    (False, ""), (True, ""), (True, "--set statistics.start_time=0")])
def test_the_worked_page_runs_on_a_small_grid(tmp_path, night, left_out):
    page = (ROOT / "docs/research/stable-layer.md").read_text().replace(left_out, "")
    for large, small in (("[128, 64, 96]", "[24, 24, 16]"), ("end_time = 4000.0", "end_time = 3.0"),
                         ("end_time=20", "end_time=1.25")):
        assert large in page
        page = page.replace(large, small)
    (tmp_path / "stable.toml").write_text(re.search(r"```toml\n(.*?)```", page, re.DOTALL)[1])
    if night:
        # The page's last section, with statistics that begin after step 3 would end.
        text = (ROOT / "cases" / "cooled_ekman500.toml").read_text().split("[time]")[0]
        text = re.sub(r"cells = \[.*?\]", "cells = [16, 48, 16]", text)
        (tmp_path / "stable.toml").write_text(
            text + "[time]\nend_time = 3.0\n[statistics]\nstart_time = 2.0\n")
    (tmp_path / "millrace").symlink_to(BINARY)
    for script in re.findall(r"```sh\n(.*?)```", page, re.DOTALL):
        subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True,
                       env={**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}"})
    assert read_turbsim(tmp_path / "stable.bts")[0]["records"] >= 25
    assert read_summary(tmp_path / "wind")["statistics"]["samples"] > 0


@pytest.mark.parametrize("keys", [
    [], ["initial.kind=rest"],
    ["initial.kind=job", "initial.job=1", "statistics.start_time=30"],
    ["initial.kind=job", "initial.job=1", "statistics={start_time=30.0}"]])
def test_statistics_that_are_meant_for_the_job_must_still_begin_before_its_end(case, keys):
    path = case(time={"end_time": 40.0}, statistics={"start_time": 30.0})
    sets = [f"--set={key}" for key in ["time.end_time=20", *keys]]
    assert "would begin at time 30" in millrace("plan", path, *sets, status=2).stderr
