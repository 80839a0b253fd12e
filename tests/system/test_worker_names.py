"""A worker's name belongs to one process at a time, and its address leads to it."""

import json
import os
import shutil
import socket

import pytest

from cluster import background, wait_until


def test_a_second_worker_with_a_name_in_use_is_refused_and_harms_no_job(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=2)
    job = cluster.submit(case(time={"steps": 10**8}, resources={"workers": 2}))
    cluster.wait_for(job, lambda status: status["step"] > 0)
    (holder,) = cluster.nodes(name="worker-1")

    refused = cluster.command("worker", "--name", "worker-1", "--data", tmp_path / "new", status=2)
    assert f"worker-1 is already running at {holder['address']}" in refused.stderr
    step = cluster.status(job)["step"]
    assert cluster.wait_for(job, lambda status: status["step"] > step)["attempt"] == 1
    assert cluster.nodes(name="worker-1")[0]["pid"] == holder["pid"]


def test_a_new_machine_takes_the_name_of_one_that_has_died(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.kill(cluster.nodes(name="worker-1")[0])
    words = "--cluster", cluster.folder, "--name", "worker-1", "--data", tmp_path / "new"
    with background("worker", *words) as successor:
        wait_until(lambda: cluster.nodes(name="worker-1", state="idle", pid=successor.pid))


@pytest.mark.parametrize("words", [(), ("--host", "head.test")])
def test_a_worker_whose_machine_knows_its_name_as_loopback_can_be_reached_by_that_name(
    start_cluster, library, tmp_path, words
):
    cluster = start_cluster(workers=1)
    settings = json.loads((cluster.folder / "cluster.json").read_text())
    (head,) = settings["coordinators"]
    head["nodes"] = head["nodes"].replace("127.0.0.1", "head.test")
    folder = tmp_path / "named"
    folder.mkdir()
    (folder / "cluster.json").write_text(json.dumps(settings))
    shutil.copy(cluster.folder / "node.key", folder)
    env = {**os.environ, "LD_PRELOAD": library("sick_machine"), "TROUBLES": str(folder)}
    with background("worker", "--cluster", folder, "--data", folder / "data", "--name", "head",
                    *words, env=env):
        (worker,) = wait_until(lambda: cluster.nodes(name="head"))
        host, _, port = worker["address"].partition(":")
        assert host == "head.test"
        # The others know the name as another of this machine's addresses.
        socket.create_connection(("127.0.0.2", int(port))).close()
