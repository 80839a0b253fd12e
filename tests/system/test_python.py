"""The Python package."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import BINARY, ROOT, millrace, read_rows

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_the_installed_package_runs_the_manuals_study(start_cluster, case, tmp_path):
    start_cluster(workers=2)
    case(time={"steps": 24, "dt": 0.1875}, statistics={"start_time": 0})
    source = shutil.copytree(ROOT / "python", tmp_path / "source")
    before = {path: path.stat().st_mtime_ns for path in (source, *source.rglob("*"))}
    subprocess.run([sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation",
                    "--no-deps", "--target", tmp_path / "site", source], check=True)
    assert (tmp_path / "site" / "millrace" / "py.typed").exists()
    # So it installs for a user who cannot write there.
    assert before == {path: path.stat().st_mtime_ns for path in (source, *source.rglob("*"))}
    page = (ROOT / "docs/research/python.md").read_text()
    (study,) = re.findall(r"```python\n(.*?)```", page, re.S)
    checks = """
assert u_mean.dims == ("re_bulk", "y") and list(u_mean.re_bulk) == [3000, 4000]
assert u.shape == (2, 24, 16) and list(u.time) == [2.0625, 4.125] and u.notnull().all()
assert jobs[1].status()["parent"] == {"job": "1", "step": 24}
"""
    env = {**os.environ, "PYTHONPATH": str(tmp_path / "site"), "MILLRACE": str(BINARY)}
    subprocess.run([sys.executable, "-c", study + checks], cwd=tmp_path, env=env, check=True)


def test_probes_that_were_changed_open_too(package, case, tmp_path):
    for steps, x in (4, 1), (8, 4):
        results = package.run(case(), tmp_path / "out",
                              set={"time.steps": steps, "output.probes": [(x, 0, 1)]})
    first, second = results.probes(), results.probes(2)
    assert first.step[-1] == 4 and second.step[-1] == 8 and first.x[0] < 2 < second.x[0]


def test_results_open_with_their_coordinates(package, case, tmp_path):
    results = package.run(case(), tmp_path / "-my results", set={
        "name": 'a "b", \\ é', "time.steps": np.int64(20), "statistics.start_time": 0,
        "output.snapshot_times": np.array([0.0, 0.5]), "output.probes": [(1, 0, 1)],
        "output.planes": [{"normal": "y", "position": 0, "every_steps": 5}]})
    assert results.summary()["name"] == 'a "b", \\ é'
    rows, diagnostics = read_rows(results.folder), results.diagnostics()
    assert list(diagnostics.re_tau.values) == [row["re_tau"] for row in rows]
    assert diagnostics.sel(time=rows[4]["time"]).step == 5
    field = results.field()
    assert field.u.dims == ("y", "z", "x_face") and field.u.time == rows[-1]["time"]
    assert np.array_equal(results.statistics("budgets/k").y, field.y)
    assert list(results.planes("y_1").u.step) == [5, 10, 15, 20]
    assert {"time", "x", "y", "z"} <= set(results.probes().u.coords)
    with pytest.raises(FileNotFoundError):
        results.field(2)

    with pytest.raises(ValueError, match="aligned=True"):
        results.snapshots()
    aligned = results.export(tmp_path / "aligned", aligned=True)
    series = aligned.snapshots()
    assert list(series.step) == aligned.snapshot_steps() and series.sizes["time"] == 2
    for place, step in enumerate(aligned.snapshot_steps()):
        assert series.isel(time=place).equals(aligned.field(step))
    some = {"time": slice(None, None, -1), "y": [5, 2], "x": 3}
    assert series.velocity.isel(some).equals(series.velocity.compute().isel(some))


def test_failures_and_warnings_become_pythons(package, start_cluster, case):
    cluster = package.Cluster(start_cluster(workers=2).folder)
    with pytest.raises(package.BadInput, match="^with flow.re_blk=1: .* re_bulk"):
        cluster.submit(case(), set={"flow.re_blk": 1})
    with pytest.raises(package.Refused, match="cannot be placed"):
        cluster.submit(case(), set={"grid.cells": [65536, 4096, 65536]})
    with pytest.raises(package.BadInput, match="no job 9"):
        cluster.job(9).wait()
    with pytest.warns(UserWarning, match="wall units"):
        endless = cluster.submit(case(time={"steps": 10**9}), workers=1)
    with pytest.raises(TimeoutError):
        endless.wait(timeout=0.1)
    unstable = cluster.submit(case(time={"steps": 1000, "dt": 5.0}), workers=1)
    with pytest.raises(package.JobFailed, match=f"job {unstable.id} is failed"):
        cluster.wait([endless, unstable])
    endless.pause()
    end = endless.status()["step"] + 5
    endless.extend(steps=end)
    endless.amend({"checkpoint.every_steps": 2})
    endless.resume()
    assert endless.wait().status()["saved_step"] == end
    endless.delete()
    assert [status["job"] for status in cluster.queue()] == [unstable.id]


@pytest.fixture
def wide(package, case, tmp_path):
    """It has enough modes for bands of them, and halves that fold."""
    return package.run(case(), tmp_path / "wide", threads=1, set={
        "grid.cells": [96, 12, 8], "statistics.start_time": 0, "output.snapshot_times": [0.1],
        "scalars": [{"name": "heat", "bottom_value": 0, "top_value": 1, "buoyancy": 0.01}],
        "output.probes": [(1, 0, 1)],
        "output.planes": [{"normal": "y", "position": 0, "every_steps": 5}]})


def groups_of(results):
    with h5py.File(results.folder / "statistics.h5") as file:
        names = [""]
        file.visit(lambda name: names.append(name) if isinstance(file[name], h5py.Group) else None)
    return {name: results.statistics(name or None) for name in names}


def test_every_variable_has_units_and_a_long_name(wide, tmp_path):
    aligned, groups = wide.export(tmp_path / "aligned", aligned=True), groups_of(wide)
    for dataset in (*groups.values(), aligned.field(), aligned.snapshots(), wide.planes("y_1"),
                    wide.probes(), wide.diagnostics()):
        for name, variable in dataset.variables.items():
            assert variable.attrs["units"] and "/" not in variable.attrs["long_name"], name
    assert groups["budgets/k"].production.units == "Ub^3 h^-1"
    assert groups["wall_units/folded"].y_plus.units == "(ν/uτ)"
    assert groups["errors/scalars/heat"].flux_y.attrs == {
        "long_name": "standard error: turbulent flux of heat along y", "units": "[heat] Ub"}
    assert aligned.snapshots().time.units == wide.probes().time.units == "h/Ub"


def test_the_groups_of_the_statistics_agree_as_those_of_a_tree_must(wide):
    """It is xarray's rule for a DataTree."""
    groups = {name: xr.load_dataset(wide.folder / "statistics.h5", group=name or None,
                                    engine="h5netcdf") for name in groups_of(wide)}
    assert groups["spectra_2d"].kx.size < groups[""].coords["kx"].size
    for name, group in groups.items():
        for above in (groups[str(parent).strip(".")] for parent in Path(name).parents):
            xr.align(group, above, join="exact")
    folded = groups["wall_units/folded"].u_mean
    assert (folded.y_plus.values == folded.y_plus_folded.values).all()
    assert wide.statistics("wall_units/folded").u_mean.sel(y_plus=0, method="nearest") == folded[0]
    if hasattr(xr, "open_datatree"):
        xr.open_datatree(wide.folder / "statistics.h5", engine="h5netcdf").close()
        assert wide.tree()["folded"].sel(y_folded=-1, method="nearest").u_mean.ndim == 0


def test_a_sweep_opens_along_its_keys_and_is_compared_by_them(package, case, tmp_path):
    path = case(time={"steps": 20}, statistics={"start_time": 0},
                scalars=[{"name": "heat", "bottom_value": 0, "top_value": 1}])
    members = {
        (re_tau, buoyancy): package.run(path, tmp_path / f"{re_tau}-{buoyancy}", threads=1, set={
            "name": f"at {re_tau}", "flow.re_tau": re_tau, "scalars[0].buoyancy": buoyancy})
        for re_tau in (200, 100) for buoyancy in (0.5, 2)}
    pair = [package.run(path, tmp_path / "continued", threads=1, set={
        "flow.re_tau": 200, "scalars[0].buoyancy": 2, "initial.kind": "file",
        "initial.path": str(members[200, 0.5].folder / "final.h5")}), members[200, 0.5]]
    sweep = package.open_sweep([each.folder for each in pair], "surface_layer")
    assert sweep.phi_m.dims == ("buoyancy", "y") and list(sweep.buoyancy) == [0.5, 2]
    assert sweep.buoyancy.long_name == "scalars[0].buoyancy" and sweep.phi_m.units == "1"
    assert sweep.re_tau.sel(buoyancy=2) == pair[0].summary()["statistics"]["re_tau"]

    sweep = package.open_sweep(members.values())
    for (re_tau, buoyancy), member in members.items():
        assert np.array_equal(sweep.uv.sel(flow_re_tau=re_tau, buoyancy=buoyancy),
                              member.statistics().uv)
    sweep = package.open_sweep(list(members.values())[:3])
    assert sweep.uv.dims == ("member", "y") and list(sweep.flow_re_tau) == [200, 200, 100]
    assert package.open_sweep(pair[:1]).uv.dims == ("member", "y")

    millrace("compare", *(each.folder for each in pair), "--out", tmp_path / "both.html")
    names = re.findall(r'"name":"([^"]*), Reτ', (tmp_path / "both.html").read_text())
    assert set(names) == {"scalars[0].buoyancy = 0.5", "scalars[0].buoyancy = 2"}


def test_a_key_that_the_baseline_lacks_stays_a_number(package, case, tmp_path):
    path = case(time={"steps": 4}, statistics={"start_time": 0, "every_steps": 1},
                scalars=[{"name": "heat", "bottom_value": 0, "top_value": 1}])
    plain, strong, weak, fixed = (
        package.run(path, tmp_path / str(place), threads=1, set=keys) for place, keys in enumerate(
            [{}, {"scalars[0].buoyancy": 10}, {"scalars[0].buoyancy": 2}, {"time.dt": 0.01}]))
    assert list(package.open_sweep([strong, plain, weak]).buoyancy) == [0, 2, 10]
    sweep = package.open_sweep([plain, fixed])
    assert np.array_equal(sweep["dt"], [0.01, np.nan], equal_nan=True)
    assert np.array_equal(sweep.uu[1], plain.statistics().uu)


def test_a_users_files_among_the_snapshots_are_passed_over(package, tmp_path):
    (tmp_path / "snapshots").mkdir()
    for name in "000000003", "000000003_vorticity", "000000003 (copy)", "3", "7", "1000000000", "":
        (tmp_path / "snapshots" / f"step_{name}.h5").touch()
    assert package.Results(tmp_path).snapshot_steps() == [3, 10 ** 9]


def test_a_url_is_refused_as_a_place_to_write(package, case, tmp_path, monkeypatch):
    path = case()
    monkeypatch.chdir(tmp_path)
    for place in "s3://bucket/run", Path("gs://bucket/run"):
        with pytest.raises(package.BadInput, match="is a URL"):
            package.run(path, place)
    for command in ["pack", 1], ["compare", path], ["inflow", "."], ["user", "add", "ann"]:
        assert "is a URL" in millrace(*command, "--out", "s3://bucket/a.html", status=2).stderr
    assert "is a URL" in millrace("cluster", "up", "--dir", "file:///cluster", status=2).stderr
    assert list(tmp_path.iterdir()) == [path]
