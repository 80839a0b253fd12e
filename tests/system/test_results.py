"""What a job leaves behind, read as users read it."""

import csv
import re
import shutil
import subprocess
import sys
import xml.etree.ElementTree as ElementTree

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import ROOT, Cluster, millrace, read_rows, read_summary, write_case

NAME = "</script><img src=x onerror=alert(1)> /*PLOT_SCRIPT*/ é"
GRID = {"size": [6.0, 2.0, 3.0], "cells": [20, 18, 14], "stretch": 1.3}
PLANES = [{"normal": "y", "position": -0.8, "every_steps": 10},
          {"normal": "z", "position": 2.95, "every_steps": 20},
          {"normal": "x", "position": 1.0, "every_steps": 60}]
PROBES = [[1.0, -0.8, 0.3], [1.0, 0.5, 2.95], [5.9, 1.0, 0.0]]


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    """Gives a function that exports one finished job, with the options given."""
    folder = tmp_path_factory.mktemp("results")
    case = write_case(
        folder / "case.toml", name=NAME, grid=GRID, time={"steps": 60, "dt": 0.05},
        statistics={"every_steps": 2}, checkpoint={"every_steps": 25},
        resources={"layout": [2, 2]},
        output={"planes": PLANES, "probes": PROBES, "snapshot_times": [0.99]})
    cluster = Cluster(folder / "cluster").up(workers=4, coordinators=1, threads=1)
    try:
        submitted = cluster.submit(case)
        cluster.wait_for(submitted)

        def export(*options, status=0):
            out = tmp_path_factory.mktemp("export")
            done = cluster.command("export", submitted, "--out", out, *options, status=status)
            return out if status == 0 else done.stderr

        yield export
    finally:
        cluster.down()


@pytest.fixture(scope="module")
def results(job):
    return job()


def load(path, group=None):
    return xr.load_dataset(path, group=group, engine="h5netcdf")


def test_the_final_field_is_the_flow_that_the_diagnostics_describe(results):
    field, row = load(results / "final.h5"), read_rows(results)[-1]
    assert field.u.dims == ("y", "z", "x_face") and field.v.shape == (19, 14, 20)
    u, v, w, p = (field[name].values for name in "uvwp")
    dy = np.diff(field.y_face)[:, None, None]
    divergence = ((np.roll(u, -1, 2) - u) / 0.3 + np.diff(v, axis=0) / dy
                  + (np.roll(w, -1, 1) - w) / (3 / 14))
    assert np.abs(divergence).max() < 1e-12
    assert not v[[0, -1]].any()
    assert (u * dy).mean() / dy.mean() == pytest.approx(row["bulk_velocity"], rel=1e-13)
    assert abs((p * dy).mean()) < 1e-15 and p.std() > 1e-3
    assert field.x_face[0] == pytest.approx(0.77 * row["time"])


def test_every_file_carries_its_case_and_build(results):
    summary, paths = read_summary(results), list(results.rglob("*.h5"))
    assert len(paths) == 7 and NAME in summary["case"] and summary["build"]
    for path in paths:
        attributes = load(path).attrs
        assert (attributes["case"], attributes["build"]) == (summary["case"], summary["build"])


def test_the_same_bits_give_the_same_bytes(job, results):
    again = job()
    for path in [*results.rglob("*.h5"), *results.glob("*.csv")]:
        assert path.read_bytes() == (again / path.relative_to(results)).read_bytes(), path


def test_xdmf_describes_the_datasets_beside_it(results):
    items = list(ElementTree.parse(results / "final.xdmf").iter("DataItem"))
    assert len(items) == 16
    for item in items:
        file_name, dataset = item.text.split(":")
        with h5py.File(results / file_name) as file:
            assert " ".join(map(str, file[dataset].shape)) == item.get("Dimensions")


@pytest.mark.parametrize("box, stride, y_faces", [
    ("3:17,2:9,5:", "1", [*range(2, 10)]), (":,:,:", "3,4,2", [0, 4, 8, 12, 16, 17]),
    ("19:,17:,:1", "2", [17, 18])])
def test_a_box_or_stride_picks_cells_of_the_whole(job, results, box, stride, y_faces):
    part = load(job("--box", box, "--stride", stride) / "final.h5")
    whole = load(results / "final.h5")
    picks = {"y_face": y_faces}
    for axis, text, step in zip("xyz", box.split(","), 3 * stride.split(",")):
        picks[axis] = slice(*(int(end) if end else None for end in text.split(":")), int(step))
    xr.testing.assert_equal(part, whole.isel(**picks, x_face=picks["x"], z_face=picks["z"]))


def test_planes_are_cuts_of_the_fields_at_their_steps(results):
    across_y, across_z = (load(results / "planes" / f"{axis}_1.h5") for axis in "yz")
    assert list(across_y.step) == [10, 20, 30, 40, 50, 60] and list(across_z.step) == [20, 40, 60]
    for field in load(results / "snapshots" / "step_000000020.h5"), load(results / "final.h5"):
        plane = across_y.sel(time=field.attrs["time"])
        j = np.searchsorted(field.y, across_y.attrs["position"])
        np.testing.assert_allclose(plane.x + plane.x_shift, field.x)
        for name in "uwp":
            np.testing.assert_allclose(plane[name], field[name][j], atol=1e-14)
        np.testing.assert_allclose(plane.v, field.v[j:j + 2].mean("y_face"), atol=1e-14)
        plane = across_z.sel(time=field.attrs["time"])
        np.testing.assert_allclose(plane.v, field.v[:-1, -1], atol=1e-14)
        np.testing.assert_allclose(plane.w, field.w[:, [-1, 0]].mean("z_face"), atol=1e-14)


def test_probes_and_planes_across_x_stay_still_in_the_walls_frame(results):
    field, probes = load(results / "final.h5"), load(results / "probes.h5")
    plane = load(results / "planes" / "x_1.h5")
    assert list(probes.step) == list(range(1, 61))
    for name, x in ("u", field.x_face.values), ("p", field.x.values):
        offsets = (x - 1.0 + 3) % 6 - 3
        nearest = np.argsort(np.abs(offsets))[:4]
        weights = np.linalg.inv(np.vander(offsets[nearest]))[-1]
        np.testing.assert_allclose(plane[name][0], field[name].values[..., nearest] @ weights,
                                   atol=1e-12)
        at_probes = plane[name][0].sel(y=probes.y[:2], z=probes.z[:2], method="nearest")
        np.testing.assert_allclose(probes[name][-1, :2], at_probes, atol=1e-14)
    table = np.genfromtxt(results / "probes.csv", delimiter=",", names=True)
    np.testing.assert_array_equal(table["w"], probes.w.values.ravel())


def test_a_plane_can_begin_late_at_even_times_with_some_variables_in_single_precision(
        case, tmp_path):
    planes = [{"normal": normal, "position": 0.5, **choice} for normal in "xy" for choice in (
        {"every_steps": 1},
        {"every_steps": 4, "start_time": 1.0, "variables": ["p", "u", "w"], "precision": "single"},
        {"every_time": 0.075, "start_time": 0.3})]
    millrace("run", case(time={"steps": 40, "dt": 0.05}, checkpoint={"every_steps": 7},
                         resources={"layout": [2, 2]}, output={"planes": planes}),
             "--out", tmp_path / "out", "--threads", 1)
    for normal in "xy":
        every, some, even = (load(tmp_path / "out" / "planes" / f"{normal}_{n}.h5") for n in "123")
        assert list(some.step) == [20, 24, 28, 32, 36, 40] and "v" not in some
        for name in "uwp":
            assert some[name].dtype == np.float32
            np.testing.assert_allclose(some[name], every[name].sel(time=some.time), atol=2e-7)
        np.testing.assert_array_equal(even.time, 0.3 + 0.075 * np.arange(23))
        # In the moving frame it is linear in time. At a fixed x, every other time is a step's.
        times = even.time if normal == "y" else even.time[::2]
        for name in "uvwp":
            np.testing.assert_allclose(even[name].sel(time=times), every[name].interp(time=times),
                                       atol=1e-12)


def test_statistics_agree_with_the_diagnostics_and_across_units_and_formats(results):
    path = results / "statistics.h5"
    statistics, wall = load(path), load(path, "wall_units")
    stress = np.mean([row["wall_stress"] for row in read_rows(results)[1::2]])
    assert statistics.attrs["samples"] == 30
    assert statistics.attrs["re_tau"] == pytest.approx(2800 * stress**0.5, rel=1e-12)
    np.testing.assert_allclose(wall.uv * stress, statistics.uv)
    np.testing.assert_allclose(load(path, "wall_units/budgets/k").production * stress**2 * 2800,
                               load(path, "budgets/k").production)
    with open(results / "statistics.csv") as file:
        rows = list(csv.DictReader(file))
    np.testing.assert_array_equal([float(row["uu_error"]) for row in rows], load(path, "errors").uu)
    assert [float(row["flatness_w"]) for row in rows] == list(load(path, "flatness").w.values)


def test_windows_can_be_dropped_on_export_or_recombined_afterwards(job, results):
    windows = load(results / "statistics.h5", "windows")
    late = windows.isel(window=windows.first_time >= 1.55)
    mean = late.u_mean.weighted(late.weight).mean("window")
    variance = (late.uu + (late.u_mean - mean) ** 2).weighted(late.weight).mean("window")
    exported = load(job("--from-time", 1.55, "--no-fields") / "statistics.h5")
    assert 0 < exported.attrs["samples"] == late.samples.sum() < 30
    np.testing.assert_allclose(exported.uu, variance)
    assert "they run from 0.1 to 3" in job("--from-time", 7, status=2)


@pytest.mark.skipif(not shutil.which("chromium"), reason="needs Chromium")
def test_the_report_draws_itself_and_keeps_the_users_text_as_text(results, tmp_path):
    page = subprocess.run(
        ["chromium", "--headless", "--no-sandbox", f"--user-data-dir={tmp_path}", "--dump-dom",
         (results / "report.html").as_uri()], capture_output=True, text=True, check=True).stdout
    drawn = page.partition("<script>")[0]
    assert drawn.count("<figure") == 26 and drawn.count(">x / h<") == 2
    assert drawn.count("<image") == 10 and "Not converged" in drawn and "NaN" not in drawn
    assert "&lt;/script&gt;&lt;img" in drawn and "<img" not in drawn
    assert not re.search(r"""(src|href)=["']?http""", page)


def test_the_python_example_runs(results, tmp_path):
    example, picture = ROOT / "tools" / "plot_results.py", tmp_path / "picture.png"
    subprocess.run([sys.executable, example, results, picture], check=True)
    assert picture.stat().st_size > 10_000


@pytest.mark.parametrize("channel", ["chan180", "chan590"])
def test_the_comparison_finds_a_planted_difference(results, tmp_path, channel):
    """Its reference here is the run's own profiles, with 21% more vv."""
    wall = load(results / "statistics.h5", "wall_units")

    def folded(name, sign=1):
        return (wall[name].values + sign * wall[name].values[::-1])[:9] / 2

    heights = [wall.y_plus[:9], wall.y_plus[:9]]
    stresses = [folded("uu"), 1.21 * folded("vv"), folded("ww"), folded("uv", -1)]
    np.savetxt(tmp_path / f"{channel}.means", np.transpose([*heights, folded("u_mean")]))
    np.savetxt(tmp_path / f"{channel}.reystress", np.transpose([*heights, *stresses]))
    tool = ROOT / "tools" / "compare_with_mkm.py"
    done = subprocess.run([sys.executable, tool, results, tmp_path], capture_output=True, text=True)
    rows = {row[1].strip(): row[4:6] for row in csv.reader(done.stdout.splitlines(), delimiter="|")}
    assert done.returncode == 1 and rows["Peak rms v"] == [" -9.1% ", " 3% (missed) "]
    for name in "Mean velocity, worst height", "Peak rms u", "Peak -uv":
        assert abs(float(rows[name][0].strip(" %"))) < 1e-9


def test_a_run_that_ends_before_its_statistics_says_so(case, tmp_path):
    millrace("run", case(statistics={"start_time": 1e3}), "--out", tmp_path / "out")
    statistics = load(tmp_path / "out" / "statistics.h5")
    assert statistics.attrs["samples"] == 0 and statistics.u_mean.isnull().all()
    assert "they start at t = 1000" in (tmp_path / "out" / "report.html").read_text()


def test_records_are_written_once_despite_a_crash(start_cluster, case, tmp_path):
    path = case(time={"steps": 10**5}, checkpoint={"every_steps": 700},
                resources={"layout": [1, 2]}, output={"planes": PLANES[:1], "probes": PROBES})
    cluster = start_cluster(workers=3)
    job = cluster.submit(path)
    cluster.wait_for(job, lambda status: 0 < status["saved_step"] < status["step"])
    cluster.kill(cluster.nodes(job=job)[0])
    shown = cluster.wait_for(job, lambda status: status["attempt"] > 1)["step"]
    calm = cluster.finish_with_a_twin(job, path, max(shown, 3000))
    assert [cluster.status(each)["attempt"] for each in (calm, job)] == [1, 3]  # one for the pause
    folders = [cluster.export(each, tmp_path / each) for each in (calm, job)]
    steps = cluster.status(job)["step"]
    assert list(load(folders[1] / "probes.h5").step) == list(range(1, steps + 1))
    for name in "probes.h5", "planes/y_1.h5", "statistics.h5":
        assert (folders[0] / name).read_bytes() == (folders[1] / name).read_bytes()


@pytest.mark.parametrize("path", sorted(ROOT.glob("cases/*.toml")), ids=lambda path: path.stem)
def test_each_shipped_case_is_planned_without_a_warning(path):
    assert millrace("plan", path).stderr == ""
