"""The studies of docs/research/flows.md run as written, but on small grids and for a short time."""

import os
import subprocess
import sys

import pytest

from cluster import BINARY, ROOT, millrace, read_summary
from test_manual import examples

PAGE = (ROOT / "docs/research/flows.md").read_text()
SMALLER = {
    "farm": {"[192, 48, 96]": "[128, 24, 48]", "400.0": "1.0", "100.0": "0.0"},
    "rough": {"[96, 50, 32]": "[36, 24, 12]", "30.0": "0.2", "= 8.0": "= 0.0"},
    "gust": {"[96, 48, 96]": "[16, 16, 16]", "40.0": "3.0", "120.0 + 40 * n": "0.7 + 1.1 * n",
             "range(8)": "range(3)"},
}


def script_with(words):
    return next(code for code in examples(PAGE, "python") if words in code)


def run_script(code, folder):
    subprocess.run([sys.executable, "-c", code], cwd=folder, check=True, env={
        **os.environ, "MILLRACE": str(BINARY), "PYTHONPATH": str(ROOT / "python"),
        "MPLBACKEND": "agg"})


def run_study(name, folder):
    stem = "farm180" if name == "farm" else name
    cases = [*examples(PAGE, "toml"), (ROOT / "cases/farm180.toml").read_text()]
    case = next(text for text in cases if f'name = "{stem}"' in text)
    code = script_with(f"{stem}.toml")
    for large, small in SMALLER[name].items():
        assert large in case + code
        case, code = case.replace(large, small), code.replace(large, small)
    (folder / f"{stem}.toml").write_text(case)
    run_script(code, folder)
    assert (folder / f"{name}.png").exists()


@pytest.mark.parametrize("name", ["farm", "rough"])
def test_a_study_of_one_run_draws_its_picture(tmp_path, name):
    run_study(name, tmp_path)


def test_an_ensemble_is_queued_ahead_by_its_parents_times(start_cluster, tmp_path, package):
    cluster = start_cluster(workers=1)
    run_study("gust", tmp_path)
    members = [tmp_path / f"gust-{job}" for job in (2, 3, 4)]
    times = package.Cluster(cluster.folder).job(1).export(tmp_path / "parent").diagnostics().time
    assert [read_summary(each)["parent"]["step"] for each in members] == [
        1 + times.values.searchsorted(time) for time in (0.7, 1.8, 2.9)]

    two = package.open_ensemble(members[:2]).isel(time=-1)
    first = package.Results(members[0]).diagnostics()
    own = first.wall_stress.values[first.time.values == two.time.values]
    assert 0 < two.wall_stress_error.values == pytest.approx(abs(own[0] - two.wall_stress.values))
    with pytest.warns(UserWarning, match="the same field"):
        package.open_ensemble(members[:1] * 2)
    for time in 1.2, 9:
        assert f"no snapshot at time {time}" in cluster.command(
            "submit", tmp_path / "gust.toml", "--set=initial.kind=job", "--set=initial.job=1",
            f"--set=initial.time={time}", status=2).stderr


def test_the_example_hedge_is_accepted(case, tmp_path):
    run_script(script_with("hedge.h5"), tmp_path)
    file = case(grid={"size": [6.0, 2.0, 3.0], "cells": [96, 48, 96]},
                forces=[{"path": "hedge.h5"}])
    assert "96 x 48 x 96" in millrace("plan", file).stdout


def test_an_ensemble_warns_of_one_seed_twice_and_of_different_flows(case, tmp_path, package):
    folders = [tmp_path / name for name in ("1", "2")]
    for seed, folder in enumerate(folders, 1):
        millrace("run", case(time={"steps": 2}, initial={"seed": seed}, surface={
            "shape": "sinusoid", "height": 0.1 * seed, "spacing": 0}), "--out", folder)
    with pytest.warns(UserWarning, match="the same field"):
        package.open_ensemble(folders[:1] * 2)
    with pytest.warns(UserWarning, match=r"differ in .*\[surface\]") as warned:
        package.open_ensemble(folders)
    assert not any("the same field" in str(each.message) for each in warned)
