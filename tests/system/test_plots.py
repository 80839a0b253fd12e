"""The data behind the live page's plots."""

import shutil

import pytest

from api import Api
from cluster import figures_in


def figures_of(cluster, job):
    status, plots = Api.leader(cluster).get(f"/v1/jobs/{job}/plots")
    assert status == 200, plots
    return {figure["title"]: figure for figure in plots["figures"]}


@pytest.mark.parametrize("heights", [24, 300])
def test_a_save_is_read_once_and_gives_the_reports_figures(start_cluster, case, tmp_path, heights):
    cluster = start_cluster(workers=4)
    grid = {"size": [6.283, 2.0, 3.142], "cells": [16, heights, 16], "stretch": 1.2}
    job = cluster.submit(case(grid=grid, statistics={"start_time": 0}), "--workers", 4)
    for steps in 40, 60:
        cluster.wait_for(job, lambda status: status["saved_step"] == steps and status["ended"])
        shown = figures_of(cluster, job)
        report = figures_in(cluster.export(job, tmp_path / "out") / "report.html")
        assert len(shown) > 8 and shown == {title: report[title] for title in shown}
        if steps == 40:
            cluster.command("extend", job, "--steps", 60)
    for shard in cluster.folder.glob("nodes/*/storage/save-*"):
        shutil.rmtree(shard, ignore_errors=True)
    assert figures_of(cluster, job) == shown


def test_the_curves_in_time_grow_to_what_a_fresh_reading_gives(start_cluster, case):
    cluster = start_cluster(workers=1)
    grid = {"size": [6.283, 2.0, 3.142], "cells": [8, 8, 8]}
    job = cluster.submit(case(grid=grid, time={"steps": 1501, "dt": 0.01}))
    for steps in 2003, 4507:
        cluster.wait_for(job)
        figures_of(cluster, job)
        cluster.command("extend", job, "--steps", steps)
    cluster.wait_for(job)
    grown = figures_of(cluster, job)["Turbulent energy"]
    assert grown["series"][0]["x"][-1] == pytest.approx(45.07, abs=0.1)
    cluster.kill(cluster.nodes(leader=True)[0])
    assert figures_of(cluster.up(), job)["Turbulent energy"] == grown
