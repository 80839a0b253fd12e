"""Spares take over ranks, and survivors of a crash go on, in the processes that they had."""

import os
import re
import signal
from pathlib import Path

import h5py
import pytest

from cluster import children_of, read_rows, wait_until

TABLES = {
    "grid": {"size": [6.283, 2.0, 3.142], "cells": [32, 32, 32], "stretch": 1.2},
    "statistics": {"start_time": 0.0, "every_steps": 3},
    "output": {"probes": [[1.0, -0.5, 0.3], [5.0, 0.7, 2.9]]},
    "resources": {"workers": 4, "layout": [2, 2]},
}


def solvers_of(cluster):
    """The process id of each worker's solver, by the worker's name."""
    workers = cluster.nodes(role="worker")
    return {node["name"]: pid for node in workers for pid in children_of(node["pid"])}


def contents(path):
    arrays = {}
    with h5py.File(path) as file:
        file.visititems(
            lambda name, item: arrays.update({name: item[...].tobytes()})
            if isinstance(item, h5py.Dataset) and item.dtype.kind == "f"
            else None
        )
    return arrays


def expect_the_bits_of_an_undisturbed_job(cluster, job, case, tmp_path, timeout=120):
    cluster.command("pause", job)
    steps = cluster.wait_for(job, "paused")["saved_step"]
    calm = cluster.submit(case(time={"steps": steps}, **TABLES))
    cluster.wait_for(calm, timeout=timeout)
    ours, theirs = (cluster.export(each, tmp_path / f"out-{each}") for each in (job, calm))
    assert read_rows(ours) == read_rows(theirs)
    files = sorted(path.relative_to(theirs) for path in theirs.rglob("*.h5"))
    assert len(files) >= 3
    for file in files:
        assert contents(ours / file) == contents(theirs / file), file


def start_job(cluster, case):
    job = cluster.submit(case(time={"steps": 10**6}, **TABLES))
    return job, cluster.wait_for(job, lambda status: status["step"] > 20)


@pytest.mark.parametrize("turns", [[[3], [0], [0]], [[0, 1]]], ids=["in turn", "together"])
def test_spares_take_over_from_drained_workers_while_the_others_keep_their_processes(
    start_cluster, case, tmp_path, turns
):
    cluster = start_cluster(workers=6)
    job, status = start_job(cluster, case)
    for ranks in turns:
        before = solvers_of(cluster)
        leaving = {status["nodes"][rank] for rank in ranks}
        for name in leaving:
            cluster.command("drain", name)
        status = cluster.wait_for(job, lambda now: now["nodes"] and not leaving & {*now["nodes"]})
        wait_until(lambda: not leaving & {*solvers_of(cluster)})
        after = solvers_of(cluster)
        assert all(after[name] == pid for name, pid in before.items() if name not in leaving)
        for name in leaving:
            cluster.command("drain", name, "--undo")
    assert status["attempt"] == 1
    log = cluster.command("logs", job).stdout
    assert " took over from " in log and "called off" not in log
    expect_the_bits_of_an_undisturbed_job(cluster, job, case, tmp_path)


def test_a_rank_can_move_back_to_the_worker_that_it_left(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=5)
    job, status = start_job(cluster, case)
    for _ in range(4):
        leaving = status["nodes"][1]
        cluster.command("drain", leaving)
        status = cluster.wait_for(job, lambda now: now["nodes"] and leaving not in now["nodes"])
        cluster.command("drain", leaving, "--undo")
        wait_until(lambda: leaving not in solvers_of(cluster))
    assert status["attempt"] == 1 and len(status["takeovers"]) == 4
    expect_the_bits_of_an_undisturbed_job(cluster, job, case, tmp_path)


def test_a_spare_is_ready_before_it_is_needed(start_cluster, case):
    cluster = start_cluster(workers=3, threads=1)
    grid = {"size": [6.283, 2.0, 3.142], "cells": [128, 96, 128], "stretch": 1.2}
    job = cluster.submit(case(grid=grid, time={"steps": 10**6}, resources={"workers": 2}))
    status = cluster.wait_for(job, lambda now: now["step"] > 0)
    wait_until(lambda: len(solvers_of(cluster)) == 3)
    before = solvers_of(cluster)
    lost = status["nodes"][1]
    cluster.kill(cluster.nodes(name=lost)[0], signal.SIGKILL)
    cluster.wait_for(job, lambda now: now["attempt"] == 2 and now["state"] == "running")
    assert solvers_of(cluster) == {name: pid for name, pid in before.items() if name != lost}
    cluster.command("cancel", job)
    wait_until(lambda: not solvers_of(cluster))


def memory_of(pid, measure):
    return int(re.search(rf"{measure}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def test_neither_a_start_nor_a_takeover_needs_more_memory_than_stepping(start_cluster, case):
    cluster = start_cluster(workers=3, threads=1)
    grid = {"size": [6.283, 2.0, 3.142], "cells": [384, 128, 125], "stretch": 1.2}
    resources = {"workers": 2, "layout": [1, 2]}  # so the blocks differ
    mixed = {"precision": "mixed"}
    job = cluster.submit(case(grid=grid, time={"steps": 10**6}, resources=resources, solver=mixed))
    status = cluster.wait_for(job, lambda now: now["step"] > 0)
    wait_until(lambda: len(solvers_of(cluster)) == 3)
    leaving = status["nodes"][1]
    cluster.command("drain", leaving)
    status = cluster.wait_for(job, lambda now: now["nodes"] and leaving not in now["nodes"])
    cluster.wait_for(job, lambda now: now["step"] > status["step"])
    for pid in (solvers_of(cluster)[name] for name in status["nodes"]):
        assert memory_of(pid, "VmHWM") < 1.1 * memory_of(pid, "VmRSS")


def test_survivors_of_a_crash_keep_their_processes(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=6)
    job, status = start_job(cluster, case)
    for rank in 2, 0:
        before, lost = solvers_of(cluster), status["nodes"][rank]
        cluster.kill(cluster.nodes(name=lost)[0], signal.SIGKILL)
        last = cluster.wait_for(job, lambda now: now["attempt"] > status["attempt"])["step"]
        status = cluster.wait_for(job, lambda now: now["step"] > last)
        after = solvers_of(cluster)
        assert all(after[name] == pid for name, pid in before.items() if name != lost)
    expect_the_bits_of_an_undisturbed_job(cluster, job, case, tmp_path)
    wait_until(lambda: not solvers_of(cluster))


def test_a_survivors_solver_that_is_stuck_is_replaced(start_cluster, case):
    cluster = start_cluster(workers=5)
    job, status = start_job(cluster, case)
    stuck, lost = status["nodes"][:2]
    solver = solvers_of(cluster)[stuck]
    os.kill(solver, signal.SIGSTOP)
    cluster.kill(cluster.nodes(name=lost)[0])
    last = cluster.wait_for(job, lambda now: now["attempt"] > 1)["step"]
    assert stuck in cluster.wait_for(job, lambda now: now["step"] > last)["nodes"]
    assert solvers_of(cluster)[stuck] != solver


def test_logs_break_a_running_jobs_step_down_by_phase(start_cluster, case):
    cluster = start_cluster(workers=4)
    job, _ = start_job(cluster, case)
    breakdown = cluster.wait_for(job, lambda status: status["step_breakdown"])["step_breakdown"]
    phases = breakdown["phases"]
    assert {"stages", "statistics"} <= {phase["phase"] for phase in phases}
    total = sum(phase["working"] + phase["waiting"] for phase in phases)
    assert total == pytest.approx(breakdown["seconds"])
    assert 0 < sum(phase["waiting"] for phase in phases) < total
    text = cluster.command("logs", job).stdout
    assert "attempt 1 starts from step 0 on 4 workers" in text and "\nWhy: " in text
    cluster.command("cancel", job)
    logs = cluster.json("logs", job)
    assert logs["step_breakdown"] is None and logs["events"][-1]["text"].startswith("cancelled")
    cluster.command("logs", "99", status=2)
