"""What `nodes`, `logs` and the metrics show is sound, and stays so."""

import os
import subprocess

import pytest

from api import Api
from cluster import Cluster, background, wait_until


def test_a_coordinator_without_inodes_is_named_until_it_has_some(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    cluster.up(workers=1, coordinators=3)
    node = cluster.nodes(role="coordinator", leader=False)[0]
    cluster.kill(node)
    disk = node["data_dir"]
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "nr_inodes=200", "tmpfs", disk]).returncode:
        pytest.skip("no file system can be mounted here")
    try:
        cluster.up()
        wait_until(lambda: cluster.nodes(name=node["name"], state="up"))

        def is_named_once_filled():
            subprocess.run(["touch", *map(str, range(200))], cwd=disk, capture_output=True)
            return "No space left" in cluster.nodes(name=node["name"])[0]["note"]

        wait_until(is_named_once_filled, 60)
        subprocess.run(["rm", "-f", *map(str, range(200))], cwd=disk, check=True)
        wait_until(lambda: not cluster.nodes(name=node["name"])[0]["note"])
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


def test_events_that_were_shown_outlast_the_leader(start_cluster, case):
    cluster = start_cluster(1)
    leader = cluster.nodes(leader=True)[0]
    job = cluster.submit(case())
    cluster.wait_for(job)
    shown = cluster.json("logs", job)["events"]
    cluster.kill(leader)
    cluster.up()
    assert shown and cluster.json("logs", job)["events"][:len(shown)] == shown


def test_events_that_nobody_has_seen_outlast_the_leader(start_cluster, case):
    cluster = start_cluster(1)
    leader = cluster.nodes(leader=True)[0]
    job = cluster.submit(case(time={"steps": 10**7}, checkpoint={"every_seconds": 1}))
    for _ in range(3):  # it may have been stored by chance
        before = cluster.status(job)["saved_step"]
        saved = cluster.wait_for(job, lambda status: status["saved_step"] > before)["saved_step"]
        cluster.kill(leader)
        cluster.up()
        leader = cluster.nodes(leader=True)[0]
        assert f"saved step {saved} " in cluster.command("logs", job).stdout


def test_the_metrics_are_utf8_whatever_a_workers_name(start_cluster, tmp_path):
    cluster = start_cluster(1)
    api = Api.leader(cluster)
    with background("worker", "--cluster", cluster.folder, "--data", tmp_path / "odd",
                    "--threads", 1, "--name", os.fsdecode(b"caf\xe9")):
        wait_until(lambda: b'"caf' in api.get("/metrics")[1])
        assert '"caf\ufffd"' in api.get("/metrics")[1].decode()
