"""Another build computes steps again: those of lost saves, and those that were only shown."""

import cluster as driver
from test_lost_saves import destroy
from test_weak_saves import await_rebuild


def test_another_build_with_the_same_bits_rebuilds_lost_saves_and_snapshots(
    start_cluster, case, other_build, monkeypatch, tmp_path
):
    cluster = start_cluster(workers=5)
    output = {"snapshot_times": [0.1, 0.3, 0.4, 0.5], "probes": [[1.0, 0.0, 1.0]]}
    job = cluster.submit(case(time={"steps": 20, "dt": 0.01}, resources={"workers": 1},
                              output=output))
    cluster.wait_for(job, lambda status: status["state"] == "finished"
                     and (status["protection"] or {}).get("workers") == 3)
    last, *others = cluster.nodes(role="worker")
    for node in others:
        cluster.kill(node)
    driver.wait_until(lambda: len(cluster.nodes(state="down")) == len(others))
    cluster.command("extend", job, "--steps", 60)
    weak = cluster.wait_for(job, lambda status: status["saved_step"] == 60)
    first = cluster.export(job, tmp_path / "first")

    destroy(cluster, [last])
    monkeypatch.setattr(driver, "BINARY", other_build)
    cluster.up()
    assert await_rebuild(cluster, job)["snapshots"] == weak["snapshots"] != []
    again = cluster.export(job, tmp_path / "again")
    for path in first / "diagnostics.csv", first / "probes.csv", *first.rglob("*.h5"):
        assert (again / path.relative_to(first)).read_bytes() == path.read_bytes(), path


def test_a_trial_goes_past_the_step_where_a_later_until_converged_is_met(
    start_cluster, case, other_build, monkeypatch
):
    cluster = start_cluster(workers=4)
    job = cluster.submit(case(
        grid={"size": [6.0, 2.0, 3.0], "cells": [8, 16, 8]}, flow={"re_bulk": 100},
        initial={"kind": "laminar"}, time={"steps": 10**7}, resources={"workers": 1},
        checkpoint={"every_seconds": 1800}))
    cluster.wait_for(job, lambda status: status["step"] > 2000)
    for node in cluster.nodes(role="worker"):
        cluster.kill(node)
    driver.wait_until(lambda: len(cluster.nodes(state="down")) == 4)
    shown = cluster.status(job)
    assert shown["saved_step"] == 0
    cluster.command("amend", job, "--set", "time.until_converged=0.01")
    monkeypatch.setattr(driver, "BINARY", other_build)
    cluster.up()

    def is_over(status):
        assert status["departed_step"] is None, status["reason"]
        return status["state"] == "finished"

    last = cluster.wait_for(job, is_over)
    assert shown["step"] <= last["saved_step"] < shown["step"] + 2000
    assert last["breaks"] == []
