"""The Python package."""

import os
import re
import shutil
import subprocess
import sys

import numpy as np
import pytest

from cluster import BINARY, ROOT, read_rows

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.fixture
def package(monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "python")
    monkeypatch.setenv("MILLRACE", str(BINARY))
    import millrace

    return millrace


def test_the_installed_package_runs_the_manuals_study(start_cluster, case, tmp_path):
    start_cluster(workers=2)
    case(time={"steps": 24, "dt": 0.1875}, statistics={"start_time": 0})
    source = shutil.copytree(ROOT / "python", tmp_path / "source")
    subprocess.run([sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation",
                    "--no-deps", "--target", tmp_path / "site", source], check=True)
    assert (tmp_path / "site" / "millrace" / "py.typed").exists()
    (study,) = re.findall(r"```python\n(.*?)```", (ROOT / "docs" / "python.md").read_text(), re.S)
    checks = """
assert u_mean.dims == ("re_bulk", "y") and list(u_mean.re_bulk) == [3000, 4000]
assert u.shape == (2, 24, 16) and list(u.time) == [2.0625, 4.125] and u.notnull().all()
assert jobs[1].status()["parent"] == {"job": "1", "step": 24}
"""
    env = {**os.environ, "PYTHONPATH": str(tmp_path / "site"), "MILLRACE": str(BINARY)}
    subprocess.run([sys.executable, "-c", study + checks], cwd=tmp_path, env=env, check=True)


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
