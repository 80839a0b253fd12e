"""Disks that hang, or fail to sync, while a job saves or a field is uploaded."""

import contextlib
from pathlib import Path

import pytest

from cluster import SMALL_CASE, wait_until
from test_starts import GRID, field_on, write_field

ENDLESS = {"time": {"steps": 10**7}, "checkpoint": {"every_seconds": 1}}

pytestmark = pytest.mark.usefixtures("sick_disks")


@contextlib.contextmanager
def fault(node, name):
    mark = Path(node["data_dir"], name)
    mark.touch()
    try:
        yield
    finally:
        mark.unlink()


def note_on(cluster, node):
    return cluster.nodes(name=node["name"])[0]["note"]


@pytest.mark.parametrize("name", ["sync-hangs", "write-hangs"])
def test_a_job_leaves_a_worker_whose_disk_hangs(start_cluster, case, name):
    cluster = start_cluster(workers=6)
    job = cluster.submit(case(**ENDLESS, resources={"workers": 1}))
    cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    (sick,) = cluster.nodes(job=job)
    with fault(sick, name):
        cluster.wait_for(job, lambda status: status["attempt"] > 1)
        saved = cluster.status(job)["saved_step"]
        status = cluster.wait_for(job, lambda status: status["saved_step"] > saved)
        assert sick["name"] not in status["nodes"]
        assert note_on(cluster, sick) == "its disk does not answer"
    wait_until(lambda: note_on(cluster, sick) != "its disk does not answer")


@pytest.mark.parametrize("sick", [0, 2], ids=["owner", "holder"])
def test_an_upload_goes_round_a_disk_that_hangs(start_cluster, case, tmp_path, sick):
    cluster = start_cluster(workers=6)
    cells = SMALL_CASE["grid"]["cells"]
    write_field(tmp_path / "start.h5", field_on(cells, 1.2))
    path = case(grid={**GRID, "cells": cells}, initial={"kind": "file", "path": "start.h5"})
    with fault(cluster.nodes(role="worker")[sick], "sync-hangs"):
        cluster.command("submit", path, "--workers", 1, timeout=150)


def test_a_job_goes_back_if_its_last_shard_is_gone(start_cluster, case):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(time={"steps": 10**7}, checkpoint={"every_steps": 10**7}))
    cluster.wait_for(job, lambda status: status["step"] > 0)
    (sick,) = cluster.nodes(role="worker")
    with fault(sick, "sync-hangs"):
        cluster.command("extend", job, "--steps", 10**8)  # it stops at a save
        cluster.wait_for(job, lambda status: status["warnings"])
        (shard,) = Path(sick["data_dir"]).glob("storage/save-*/*.unsynced")
        # So that it cannot be written again from the open file either.
        shard.write_bytes(b"")
        shard.unlink()
    status = cluster.wait_for(job, lambda status: status["attempt"] > 1)
    assert status["history"][1]["from_step"] == 0


def test_a_last_save_whose_sync_fails_is_shown_and_written_again(start_cluster, case):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(time={"steps": 10**7}, checkpoint={"every_steps": 10**7}))
    cluster.wait_for(job, lambda status: status["step"] > 0)
    (sick,) = cluster.nodes(role="worker")
    with fault(sick, "sync-fails"):
        cluster.command("extend", job, "--steps", 10**8)  # it stops at a save
        wait_until(lambda: "cannot be written" in note_on(cluster, sick), 60)
    status = cluster.wait_for(job, lambda status: status["attempt"] > 1, 60)
    assert status["history"][1]["from_step"] > 0
