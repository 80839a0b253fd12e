"""Shards over 8 MiB are paced, reuse their files and hold repairs back, unlike tiny ones."""

import glob
import shutil

import pytest

from cluster import wait_until

LARGE = {
    "grid": {"size": [6.283, 2.0, 3.142], "cells": [128, 64, 104]},
    "time": {"steps": 10**8},
    "checkpoint": {"every_steps": 40},
    "resources": {"layout": [1, 2]},
}


def files(node, pattern):
    return glob.glob(f"storage/{pattern}", root_dir=node["data_dir"])


def final_field(cluster, job, folder):
    return (cluster.export(job, folder) / "final.h5").read_bytes()


@pytest.mark.parametrize("victim", ["owner", "holder"])
def test_a_loss_during_a_paced_save_changes_no_bit(start_cluster, case, tmp_path, victim):
    cluster = start_cluster(workers=7)
    job = cluster.submit(case(**LARGE))
    cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    workers = cluster.nodes(role="worker")
    owners = [node for node in workers if node["job"] == job]
    lost = owners[0] if victim == "owner" else next(n for n in workers if n not in owners)
    wait_until(lambda: files(owners[0], f"save-{job}-*/*.shard.unsynced"))
    cluster.kill(lost)
    wait_until(lambda: cluster.nodes(state="down"))
    shutil.rmtree(lost["data_dir"])

    calm = cluster.finish_with_a_twin(job, case(**LARGE), max(cluster.status(job)["step"], 300))
    expected = final_field(cluster, calm, tmp_path / "calm")
    assert final_field(cluster, job, tmp_path / "disturbed") == expected
    for each in (calm, job):
        cluster.wait_for(each, lambda status: status["protection"]["workers"] == 3)
        cluster.command("delete", each)
    wait_until(lambda: not any(files(node, "s*") for node in workers))
