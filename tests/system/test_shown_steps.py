"""Thousands of steps have been shown but not saved when the job's machines or build change."""

import json
import signal

import h5py
import numpy as np
import pytest

import cluster as driver
from cluster import Cluster, background, millrace, read_rows, read_summary, wait_until
from fields import energy_of
from nodes import Nodes

# Round-off becomes another flow well within these steps.
UNSAVED = 2500
CASE = {
    "grid": {"size": [3.2, 2.0, 1.6], "cells": [16, 32, 16], "stretch": 1.5},
    "time": {"steps": 10**6},
    "statistics": {"start_time": 0},
    "checkpoint": {"every_seconds": 10**6},
    "resources": {"workers": 4},
    "output": {"probes": [[1.0, 0.0, 0.5]], "probe_every_steps": 50},
}


def cut_power(cluster):
    nodes = Nodes(cluster)
    nodes.kill(*nodes.coordinators, *nodes.workers)


@pytest.fixture
def unsaved(start_cluster, case):
    """Gives a cluster of four workers, and a job on all of them that is far past its only save."""
    cluster = start_cluster(workers=4)
    job = cluster.submit(case(**CASE))
    cluster.wait_for(job, lambda status: status["step"] > 100)
    cluster.command("pause", job)
    saved = cluster.wait_for(job, "paused")["saved_step"]
    cluster.command("resume", job)
    cluster.wait_for(job, lambda status: status["step"] > saved + UNSAVED)
    return cluster, job


@pytest.fixture
def upgrade(other_build, monkeypatch):
    """upgrade() makes later commands use another build."""
    return lambda: monkeypatch.setattr(driver, "BINARY", other_build)


@pytest.fixture
def change_round_off(library, monkeypatch):
    """change_round_off() makes later commands compute other last digits, in any layout."""
    return lambda: monkeypatch.setenv("LD_PRELOAD", library("other_round_off"))


def finish(cluster, job, folder):
    """Stops the job a little after its last row, and checks that its field is that row's flow."""
    shown = cluster.status(job)["step"]
    cluster.wait_for(job, lambda status: status["step"] > shown + 20)
    cluster.command("pause", job)
    cluster.wait_for(job, "paused")
    rows = read_rows(cluster.export(job, folder))
    assert [row["step"] for row in rows] == list(range(1, len(rows) + 1))
    times, steps = (np.array([row[name] for row in rows]) for name in ("time", "dt"))
    np.testing.assert_allclose(times[:-1] + steps[1:], times[1:], rtol=1e-8)
    assert energy_of(folder / "final.h5") == pytest.approx(rows[-1]["turbulent_energy"], rel=1e-8)
    return rows


def assert_smooth_after(step, rows):
    kinks = np.abs(np.diff(np.log([row["turbulent_energy"] for row in rows]), 2))
    assert kinks[step - 2:].max() < 2 * kinks[500:step - 2].max()


def test_a_job_that_must_shrink_first_catches_up_in_its_old_layout(unsaved, tmp_path):
    cluster, job = unsaved
    before = cluster.status(job)
    cluster.kill(cluster.nodes(job=job, rank=1)[0])
    status = cluster.wait_for(job, lambda status: status["lineage"] == 2)
    assert status["saved_step"] >= before["step"]
    caught_up = status["history"][-2]
    assert (caught_up["workers"], caught_up["layout_id"]) == (3, before["layout_id"])
    assert_smooth_after(before["step"], finish(cluster, job, tmp_path / "out"))


def test_workers_that_are_stopped_for_an_upgrade_leave_no_unsaved_step(unsaved, upgrade, tmp_path):
    cluster, job = unsaved
    for node in cluster.nodes(role="worker"):
        cluster.kill(node, signal.SIGTERM)
    wait_until(lambda: len(cluster.nodes(role="worker", state="down")) == 4)
    before = cluster.status(job)
    assert before["saved_step"] == before["step"]
    upgrade()
    cluster.up()
    finish(cluster, job, tmp_path / "out")
    assert cluster.status(job)["build"] != before["build"]


def test_workers_that_are_stopped_with_the_leader_save_under_the_next(start_cluster, case):
    cluster = start_cluster(workers=2, coordinators=3)
    job = cluster.submit(case(**CASE | {"resources": {"workers": 2}}))
    cluster.wait_for(job, lambda status: status["step"] > 100)
    for node in cluster.nodes(leader=True) + cluster.nodes(role="worker"):
        cluster.kill(node, signal.SIGTERM)
    wait_until(lambda: len(cluster.nodes(role="worker", state="down")) == 2)
    status = cluster.status(job)
    assert status["saved_step"] == status["step"]


def test_a_pause_during_a_catch_up_saves_every_step_shown(unsaved):
    cluster, job = unsaved
    attempt = cluster.status(job)["attempt"]
    cluster.kill(cluster.nodes(job=job, rank=1)[0])
    cluster.up().wait_for(job, lambda status: status["attempt"] > attempt)
    cluster.command("pause", job)
    status = cluster.status(job)
    assert (status["state"], status["saved_step"]) == ("paused", status["step"])


def test_a_pause_that_cannot_save_fails_and_can_be_repeated(start_cluster, case):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(**CASE | {"resources": {"workers": 1}}))
    cluster.wait_for(job, lambda status: status["step"] > 100)
    cluster.kill(cluster.nodes(role="worker")[0])
    assert "shown but not saved" in cluster.command("pause", job, status=1).stderr
    cluster.up().command("pause", job)
    status = cluster.status(job)
    assert (status["state"], status["saved_step"]) == ("paused", status["step"])


@pytest.mark.parametrize("shrinks", [False, True])
def test_another_build_goes_on_if_it_gives_the_rows_that_were_shown(
    unsaved, upgrade, tmp_path, shrinks
):
    cluster, job = unsaved
    shown = cluster.status(job)["step"]
    if shrinks:
        for node in cluster.nodes(role="worker"):
            cluster.kill(node)
        cluster.command("drain", node["name"])
    else:
        cut_power(cluster)
    upgrade()
    cluster.up()
    cluster.wait_for(job, lambda status: status["lineage"] == 2 + shrinks)
    assert_smooth_after(shown, finish(cluster, job, tmp_path / "out"))
    assert (cluster.status(job)["lineage"], cluster.status(job)["breaks"]) == (2 + shrinks, [])


def test_steps_that_cannot_be_recomputed_pause_the_job_until_its_user_allows_a_break(
    unsaved, upgrade, change_round_off, tmp_path
):
    cluster, job = unsaved
    old = cluster.status(job)
    for node in cluster.nodes(role="worker"):
        cluster.kill(node)
    cluster.command("drain", node["name"])
    upgrade()
    change_round_off()
    cluster.up()
    paused = cluster.wait_for(job, lambda status: "--new-realisation" in status["reason"])
    assert paused["state"] == "paused" and old["build"] in paused["reason"]
    assert paused["saved_step"] == old["saved_step"]
    shown = read_rows(cluster.export(job, tmp_path / "before"))

    cluster.command("resume", job, "--new-realisation")
    out = tmp_path / "out"
    rows = finish(cluster, job, out)
    assert rows[: len(shown)] == [row | {"realisation": 1} for row in shown]
    assert [row["realisation"] for row in rows[paused["step"] - 1:][:2]] == [1, 2]
    (gap,) = read_summary(out)["breaks"]
    assert (gap["saved_step"], gap["step"]) == (old["saved_step"], paused["step"])
    statistics = read_summary(out)["statistics"]
    sampled = statistics["last_time"] - statistics["first_time"] - (gap["time"] - gap["saved_time"])
    assert statistics["turnovers"] == pytest.approx(sampled * statistics["re_tau"] / 2800, abs=0.3)
    assert "new realisation" in (out / "report.html").read_text()
    assert len(files := list(out.rglob("*.h5"))) >= 2
    for path in files:
        with h5py.File(path) as file:
            assert json.loads(file.attrs["breaks"]) == [gap]
    assert (out / "breaks.csv").read_text().splitlines()[1].startswith(f"2,{gap['saved_step']},")
    end = cluster.status(job)["step"] + 2
    cluster.command("amend", job, "--set", f"time.steps={end}", "--set", "output.probes=[[1,0,1]]")
    cluster.command("resume", job)
    cluster.command("archive", job, "--out", tmp_path / "archive")
    [archived] = tmp_path.glob("archive/*/breaks.csv")
    assert archived.read_text() == (out / "breaks.csv").read_text()


def test_run_says_what_would_cure_it_and_takes_a_new_realisation(
    case, upgrade, change_round_off, tmp_path
):
    out = tmp_path / "out"
    with background("run", case(**CASE), "--out", out, "--workers", 2):
        table = out / "diagnostics.csv"
        wait_until(lambda: table.exists() and table.read_text().count("\n") > UNSAVED)
    cut_power(Cluster(out / "cluster"))
    upgrade()
    change_round_off()
    words = ("run", case(**CASE), "--out", out, "--workers", 1)
    assert "old build" in millrace(*words, status=1).stderr
    shown = len(read_rows(out))
    case(**CASE | {"time": {"steps": shown + 50}})
    millrace(*words, "--new-realisation")
    rows = read_rows(out)
    assert [row["realisation"] for row in rows] == [1] * shown + [2] * 50
    assert energy_of(out / "final.h5") == pytest.approx(rows[-1]["turbulent_energy"], rel=1e-8)
