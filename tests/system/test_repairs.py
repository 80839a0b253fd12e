"""Only sound copies count, and lost ones are rebuilt while other disks are in trouble."""

import signal
import subprocess

import pytest

from cluster import background, free_ports, wait_until
from test_lost_saves import copies, destroy, holders, results
from test_sick_disks import fault
from test_takeovers import expect_the_bits_of_an_undisturbed_job, start_job

pytestmark = pytest.mark.usefixtures("sick_disks")


def await_protection(cluster, job, workers, timeout=120):
    cluster.wait_for(job, lambda status: status["protection"]["workers"] == workers, timeout)


def finished_job(cluster, path):
    job = cluster.submit(path, "--workers", 1)
    cluster.wait_for(job)
    return job


def test_copies_on_dead_disks_are_replaced(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=7)
    job = finished_job(cluster, case())
    before = results(cluster, job, tmp_path / "before")
    owner, *rest = holders(cluster, job)
    with fault(rest[0], "dead"), fault(rest[1], "dead"), fault(rest[2], "dead"):
        wait_until(lambda: all(copies(node, job, "*.shard") for node in rest[3:]))
        await_protection(cluster, job, 3)
        destroy(cluster, [owner, *rest[4:]])
        assert results(cluster, job, tmp_path / "after") == before


def test_the_copies_that_a_drain_has_replaced_are_deleted(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=6)
    job = finished_job(cluster, case())
    owner, *rest = holders(cluster, job)
    cluster.command("drain", owner["name"])
    wait_until(lambda: not copies(owner, job) and all(len(copies(n, job)) == 1 for n in rest), 120)
    await_protection(cluster, job, 3)
    assert not any(node["damaged"] for node in cluster.nodes(role="worker"))
    before = results(cluster, job, tmp_path / "before")
    destroy(cluster, holders(cluster, job)[:3])
    assert results(cluster, job, tmp_path / "after") == before


def test_a_read_only_disk_keeps_its_copy_and_holds_up_no_other(start_cluster, case):
    cluster = start_cluster(workers=12)
    job = finished_job(cluster, case())
    _, sick, lost, *_ = holders(cluster, job)
    (spare,) = [node for node in cluster.nodes(role="worker") if not copies(node, job)]
    with fault(sick, "read-only"):
        destroy(cluster, [lost])
        wait_until(lambda: copies(spare, job), 60)
        await_protection(cluster, job, 3, 60)
        assert {path.name.split("-")[1] for path in copies(spare, job, "*fragment*")} == {"8"}


def test_a_shard_moves_from_an_owner_whose_disk_hangs(start_cluster, case):
    cluster = start_cluster(workers=7)
    job = finished_job(cluster, case())
    owner, lost, *rest = holders(cluster, job)
    with fault(owner, "hangs"):
        destroy(cluster, [lost])
        wait_until(lambda: any(copies(node, job, "*.shard") for node in rest), 150)
        await_protection(cluster, job, 3)


def test_a_copy_is_rebuilt_though_another_takes_over_a_minute_to_read(start_cluster, case):
    cluster = start_cluster(workers=3)
    grid = {"size": [6.283, 2.0, 3.142], "cells": [80, 64, 64], "stretch": 1.2}
    job = finished_job(cluster, case(grid=grid, time={"steps": 1}))
    _, slow, lost = sorted(holders(cluster, job), key=lambda node: node["name"])
    with fault(slow, "read-slow"):
        destroy(cluster, [lost])
        cluster.up()
        wait_until(lambda: copies(lost, job), 130)


def test_a_worker_that_listens_on_every_address_names_its_own(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    port = free_ports()
    words = ["--cluster", cluster.folder, "--data", tmp_path / "any", "--name", "any"]
    with background("worker", *words, "--host", "0.0.0.0", "--port", port, "--threads", 1,
                    stderr=subprocess.DEVNULL):
        (node,) = wait_until(lambda: cluster.nodes(name="any"))
    assert node["address"] == f"127.0.0.1:{port}"


@pytest.mark.timeout(2400)
@pytest.mark.long
def test_a_job_outlives_a_shutdown_a_dead_disk_a_hung_disk_and_a_drain(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=12, coordinators=3, racks=3)
    job, _ = start_job(cluster, case)

    def member():
        return wait_until(lambda: cluster.nodes(job=job))[0]

    def await_a_safe_save_without(names):
        step = cluster.status(job)["step"]
        cluster.wait_for(job, lambda status: (
            status["saved_step"] > step and not names & set(status["nodes"])
            and (status["protection"]["workers"], status["protection"]["rack"]) == (3, True)
        ), 300)

    workers = cluster.nodes(role="worker")
    for node in workers:
        cluster.kill(node, signal.SIGTERM)
    wait_until(lambda: len(cluster.nodes(role="worker", state="down")) == len(workers))
    status = cluster.status(job)
    assert status["saved_step"] == status["step"]
    cluster.down()
    cluster.up()
    await_a_safe_save_without(set())
    with fault(dead := member(), "dead"):
        await_a_safe_save_without({dead["name"]})
        with fault(hung := member(), "hangs"):
            await_a_safe_save_without({dead["name"], hung["name"]})
            drained = member()["name"]
            cluster.command("drain", drained)
            (node,) = wait_until(lambda: cluster.nodes(name=drained, state="drained"), 300)
            destroy(cluster, [node])
            # The twin has to compute all that the job did in those minutes.
            expect_the_bits_of_an_undisturbed_job(cluster, job, case, tmp_path, timeout=900)
