"""Restores and losses after which the coordinators must find a quorum, at any pace of starting."""

import json
import random
import shutil

import pytest

from api import Api
from cluster import holds_for, wait_until
from nodes import Nodes


def record(nodes, name):
    return json.loads((nodes.data(name) / "disk.json").read_text())


def wait_until_all_pass(nodes, key, margin, beyond=None):
    beyond = beyond or max(record(nodes, name)[key] for name in nodes.coordinators)
    wait_until(lambda: all(record(nodes, name)[key] > beyond + margin
                           for name in nodes.coordinators))


@pytest.mark.parametrize("count, newer, backups_ran, seed", [
    (3, 1, False, 0), (3, 1, True, 1), (3, 2, True, 4), (5, 1, True, 3)])
def test_newer_folders_prevail_over_backups_that_no_worker_has_seen(
    start_cluster, case, tmp_path, count, newer, backups_ran, seed
):
    cluster = start_cluster(workers=1, coordinators=count)
    with Nodes(cluster) as nodes:
        names = nodes.coordinators
        wait_until_all_pass(nodes, "vouched_age", 0)
        nodes.kill(*names)
        for name in names:
            shutil.copytree(nodes.data(name), tmp_path / "backup" / name)
        nodes.start(*names)
        job = cluster.submit(case())
        rows = cluster.watch(job)
        wait_until_all_pass(nodes, "vouched_age", 2)
        nodes.kill(*names, *nodes.workers)
        newest = max(record(nodes, name)["age"] for name in names)
        for name in names:
            nodes.data(name).rename(tmp_path / name)
            nodes.put_back(name, tmp_path / "backup" / name)
        shutil.rmtree(tmp_path / "backup")
        if backups_ran:
            nodes.start(*names)
            wait_until_all_pass(nodes, "age", 2, beyond=newest)
            nodes.kill(*names)
        for name in names[:newer]:
            nodes.put_back(name, tmp_path / name)
        for started, name in enumerate(random.Random(seed).sample(names, count), 1):
            nodes.start(name)
            wait_until(lambda: len(nodes.answers()) == started)
        nodes.start(*nodes.workers)
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


def test_a_sole_survivor_may_be_named_just_as_the_others_fall_silent(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    with Nodes(cluster) as nodes:
        *lost, survivor = nodes.coordinators
        wait_until_all_pass(nodes, "age", 0)
        nodes.freeze(*lost)
        file = nodes.data(survivor) / "sole-survivor"
        file.touch()
        wait_until(lambda: "no quorum" in str(Api(cluster, survivor).get("/v1/jobs")))
        assert file.exists()
        nodes.kill(*lost)
        for name in lost:
            shutil.rmtree(nodes.data(name))
        nodes.start(*lost)
        nodes.wait_for_all()
        assert cluster.watch(job) == rows


def test_the_voters_for_a_sole_survivor_of_five_start_in_turn(start_cluster, case):
    """Two etcds that happen to start together wait for each other for ever."""
    cluster = start_cluster(workers=1, coordinators=5)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    with Nodes(cluster) as nodes:
        first, second, *rest, survivor = nodes.coordinators
        wait_until_all_pass(nodes, "age", 0)
        nodes.kill(*nodes.coordinators)
        for name in first, second, *rest:
            shutil.rmtree(nodes.data(name))
        (nodes.data(survivor) / "sole-survivor").touch()
        nodes.start(second, *rest, survivor)
        log = cluster.folder / "logs" / f"{second}.log"
        wait_until(lambda: "from the sole survivor" in log.read_text())
        assert holds_for(2, lambda: not (nodes.data(second) / "etcd").exists())
        nodes.start(first)
        nodes.wait_for_all()
        assert cluster.watch(job) == rows
