"""The client commands, against a running cluster."""

import json
import os
import subprocess

import h5py
import numpy as np
import pytest

from cluster import Cluster, background, millrace, read_rows, read_summary, wait_until, write_case

ENDLESS = {"steps": 10**9}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    shared = Cluster(tmp_path_factory.mktemp("commands")).up(workers=3, coordinators=1, threads=1)
    yield shared
    shared.down()


@pytest.fixture(scope="module")
def finished(cluster):
    job = cluster.submit(write_case(cluster.folder / "case.toml"), "--workers", 2)
    cluster.wait_for(job)
    return job


@pytest.fixture
def running(cluster, case):
    job = cluster.submit(case(time=ENDLESS), "--workers", 2)
    cluster.wait_for(job, lambda status: status["step"] > 0)
    yield job
    cluster.command("cancel", job, status=None)


def test_plan_needs_no_cluster_and_marks_what_it_extrapolates(case):
    grid = {"size": [25.1, 2, 9.4], "cells": [10240, 1536, 7680], "stretch": "natural"}
    path = case(grid=grid, flow={"re_tau": 5200}, time={"end_time": 10})
    plan = json.loads(millrace("plan", path, "--workers", 4000, "--json").stdout)
    assert np.prod(plan["layout"]) == 4000 and plan["points"] == 10240 * 1536 * 7680
    assert plan["extrapolated"] and plan["days_to_finish"] > 1
    assert plan["resolution"]["dx"] == pytest.approx(25.1 * 5200 / 10240)
    assert "(extrapolated)" in millrace("plan", path, "--workers", 4000).stdout
    small = millrace("plan", case())
    assert "extrapolated" not in small.stdout and "wall units" in small.stderr


@pytest.mark.parametrize("kind, re_bulk, cells, tolerance", [
    ("laminar", 100, [64, 32, 64], 0.01),  # viscosity limits the step
    ("synthetic", 2800, [32, 48, 24], 0.25),  # accuracy does
    ("synthetic", 2800, [96, 48, 64], 0.25),  # advection does
])
def test_plan_expects_the_steps_that_a_run_takes(case, tmp_path, kind, re_bulk, cells, tolerance):
    path = case(grid={"size": [2.0, 2.0, 1.0], "cells": cells, "stretch": 1.5},
                flow={"re_bulk": re_bulk}, initial={"kind": kind}, time={"end_time": 2},
                output={"final_field": False})
    plan = json.loads(millrace("plan", path, "--json").stdout)
    millrace("run", path, "--out", tmp_path / "out")
    assert plan["steps"] == pytest.approx(len(read_rows(tmp_path / "out")), rel=tolerance)


def test_tables_and_json_describe_the_same_job(cluster, finished):
    status = cluster.status(finished)
    assert (status["state"], status["step"], status["saved_step"]) == ("finished", 40, 40)
    environment = {**os.environ, "MILLRACE_CLUSTER": str(cluster.folder)}
    assert status["layout_id"] in millrace("status", finished, env=environment).stdout
    assert finished in [job["job"] for job in cluster.json("queue")]
    assert "finished" in cluster.command("queue").stdout
    assert "worker-3" in cluster.command("nodes").stdout
    assert status["user"] in cluster.command("usage").stdout


def test_watch_and_export_give_the_same_rows(cluster, finished, tmp_path):
    rows = read_rows(cluster.export(finished, tmp_path / "out"))
    assert cluster.watch(finished) == rows and len(rows) == 40
    assert cluster.watch(finished, "--from", 31) == rows[30:]
    assert cluster.watch(finished, "--from", 99) == []
    assert len(cluster.command("watch", finished).stdout.splitlines()) == 41


def test_export_takes_a_box_and_a_stride(cluster, finished, tmp_path):
    whole = cluster.export(finished, tmp_path / "whole")
    part = cluster.export(finished, tmp_path / "part", "--box", "4:12,:6,1:", "--stride", "2,1,3")
    with h5py.File(whole / "final.h5") as all_cells, h5py.File(part / "final.h5") as some:
        assert np.array_equal(some["u"], all_cells["u"][:6, 1::3, 4:12:2])
    for bad in (["--box", "0:17,:,:"], ["--box", "0:4"], ["--stride", 0]):
        cluster.command("export", finished, "--out", tmp_path / "bad", *bad, status=2)


def test_a_running_job_exports_as_of_one_save(cluster, case, tmp_path):
    job = cluster.submit(case(time=ENDLESS, checkpoint={"every_steps": 5}))
    cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    out = cluster.export(job, tmp_path / "out")
    cluster.command("cancel", job)
    last = read_rows(out)[-1]
    assert (read_summary(out)["steps"], read_summary(out)["time"]) == (last["step"], last["time"])


def test_a_job_that_cannot_be_placed_is_refused(cluster, case):
    done = cluster.command("submit", case(resources={"workers": 8}), status=3)
    assert done.stdout == "" and "3" in done.stderr


def test_a_repeated_request_makes_one_job(cluster, case):
    assert len({cluster.submit(case(), "--request-id", "once") for _ in range(2)}) == 1


@pytest.mark.parametrize("job", ["999", "../nodes", "1?x", ""])
def test_an_unknown_job_is_bad_input(cluster, job):
    for command in ("status", "watch", "pause"):
        assert cluster.command(command, job, status=2).stdout == ""


def test_a_slash_in_a_name_does_not_choose_another_call(cluster, finished):
    assert f"no job {finished}/logs" in cluster.command(
        "status", f"{finished}/logs", status=2).stderr
    assert "no worker rack/7" in cluster.command("drain", "rack/7", status=2).stderr


def test_a_job_pauses_resizes_resumes_and_is_cancelled(cluster, running):
    with background("watch", running, "--json", "--cluster", cluster.folder,
                    stdout=subprocess.PIPE) as watch:
        cluster.command("pause", running)
        paused = cluster.status(running)
        assert (paused["state"], paused["saved_step"]) == ("paused", paused["step"])
        cluster.command("resize", running, "--workers", 3)
        cluster.command("resume", running)
        resumed = cluster.wait_for(running, lambda status: status["step"] > paused["step"])
        assert np.prod(resumed["layout"]) == 3
        cluster.command("cancel", running)
        steps = [json.loads(line)["step"] for line in watch.stdout]
        assert watch.wait() == 1
    assert steps == list(range(1, cluster.status(running)["step"] + 1))
    cluster.command("delete", running)
    cluster.command("status", running, status=2)


def test_an_extended_job_has_the_bits_of_a_long_one(cluster, finished, case):
    job = cluster.submit(case(time={"steps": 15}), "--workers", 2)
    cluster.wait_for(job)
    cluster.command("extend", job, status=2)
    cluster.command("extend", job, "--steps", 40)
    assert cluster.watch(job) == cluster.watch(finished)


def test_a_job_branches_from_another_onto_a_finer_grid(cluster, case):
    # Early, while the coarse grid still resolves the flow and interpolation loses little.
    parent = cluster.submit(case(time={"steps": 3, "dt": 0.02}))
    energy = cluster.watch(parent)[-1]["turbulent_energy"]
    grid = {"size": [6.283, 2.0, 3.142], "cells": [24, 32, 24], "stretch": 1.4}
    initial = {"kind": "job", "job": parent}
    job = cluster.submit(case(grid=grid, time={"steps": 1, "dt": 0.02}, initial=initial))
    assert cluster.wait_for(job)["parent"] == {"job": parent, "step": 3}
    assert cluster.watch(job)[0]["turbulent_energy"] == pytest.approx(energy, rel=0.1)


def test_a_drained_worker_gives_up_its_job(start_cluster, case):
    cluster = start_cluster(workers=5)  # the other four can protect its data as well
    finished = cluster.submit(case(), "--workers", 2)
    cluster.wait_for(finished)
    running = cluster.submit(case(time=ENDLESS), "--workers", 2)
    name = cluster.wait_for(running, lambda status: status["step"] > 0)["nodes"][0]
    cluster.command("drain", name)
    wait_until(lambda: cluster.nodes(name=name, state="drained", job=None))
    assert cluster.status(finished)["protection"]["workers"] == 3
    cluster.wait_for(running, "running")
    cluster.command("drain", name, "--undo")
    wait_until(lambda: cluster.nodes(name=name, state="idle"))


def test_a_user_changes_only_their_own_jobs(cluster, finished, case, tmp_path):
    user = Cluster(tmp_path / "user")
    cluster.command("user", "add", "second", "--out", user.folder)
    assert sorted(os.listdir(user.folder)) == ["ca.pem", "cluster.json", "token"]
    assert user.wait_for(user.submit(case()))["user"] == "second"
    user.command("delete", finished, status=2)
    user.command("user", "add", "third", status=2)
    assert cluster.status(finished)["state"] == "finished"


def test_watch_outlives_the_leader_and_tells_of_a_lost_quorum(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case(time=ENDLESS))
    with open(tmp_path / "rows", "w") as rows, background(
        "watch", job, "--json", "--cluster", cluster.folder, stdout=rows, stderr=subprocess.PIPE
    ) as watch:
        for _ in range(2):
            step = cluster.status(job)["step"]
            cluster.wait_for(job, lambda status: status["step"] > step)
            cluster.kill(cluster.nodes(leader=True)[0])
        assert any("quorum" in line for line in watch.stderr)
        cluster.up().command("cancel", job)
        watch.communicate()
    steps = [json.loads(line)["step"] for line in (tmp_path / "rows").read_text().splitlines()]
    assert steps == list(range(1, cluster.status(job)["step"] + 1))


def test_archive_moves_each_snapshot_off_the_cluster(cluster, case, tmp_path):
    path = case(time={"steps": 30, "dt": 0.03125}, output={"snapshot_times": [0.25, 0.5]})
    job = cluster.submit(path)
    cluster.command("archive", job, "--out", tmp_path / "archive")
    times = []
    for name in (tmp_path / "archive").rglob("*.h5"):
        with h5py.File(name) as file:
            times.append(file.attrs["time"])
    assert sorted(times) == [0.25, 0.5]
    assert cluster.status(job)["snapshots"] == []
