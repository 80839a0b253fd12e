"""A power cut of everything, from which some machines never return."""

import shutil
import socket

import pytest

from cluster import millrace, wait_until
from nodes import Nodes


@pytest.mark.parametrize("workers, coordinators", [(4, 3), (6, 3), (5, 1)])
def test_a_job_outlives_three_workers_and_a_coordinator_that_a_power_cut_takes(
    start_cluster, case, workers, coordinators
):
    """A lone coordinator cannot tell that from a snapshot of its volume, and has to ask."""
    cluster = start_cluster(workers=workers, coordinators=coordinators)
    endless = case(time={"steps": 10**8}, checkpoint={"every_steps": 200})
    job = cluster.submit(endless, "--workers", 1)
    (busy,) = cluster.wait_for(job, lambda status: status["saved_step"] > 0)["nodes"]
    with Nodes(cluster) as nodes:
        step = cluster.status(job)["step"]
        nodes.kill(*nodes.coordinators, *nodes.workers)
        nodes.start(*nodes.coordinators[:2], *sorted(set(nodes.workers) - {busy})[2:])
        if coordinators == 1:
            nodes.wait_for_refusal("accept-loss --keep-saves` goes on without them")
            cluster.command("cluster", "accept-loss")
        wait_until(lambda: any(status == 200 for status, _ in nodes.answers()))
        logs = [log.read_text() for log in cluster.folder.glob("logs/coordinator-*.log")]
        assert "cannot hear the leader" not in "".join(logs), "each new leader would wait anew"
        step = max(step, cluster.status(job)["step"])
        cluster.wait_for(job, lambda status: status["saved_step"] > step)


def test_a_local_cluster_comes_up_though_it_is_asked_for_fewer_workers(start_cluster, case):
    cluster = start_cluster(workers=4)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    with Nodes(cluster) as nodes:
        nodes.kill(*nodes.coordinators, *nodes.workers)
    cluster.up(workers=1)
    assert cluster.watch(job) == rows


def test_a_power_cut_as_a_new_clusters_first_job_ends_is_outlived(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        cluster.wait_for(cluster.submit(case()))
        nodes.kill(*nodes.workers, *nodes.coordinators)
        nodes.start(*nodes.coordinators[:2], "worker-1")
        wait_until(lambda: any(status == 200 for status, _ in nodes.answers()), timeout=25)


def test_a_worker_returns_with_an_empty_disk_though_its_old_port_answers(start_cluster, case):
    cluster = start_cluster(workers=2)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    host, port = cluster.nodes(name="worker-1")[0]["address"].split(":")
    cluster.down()
    shutil.rmtree(cluster.folder / "nodes" / "worker-1")
    with socket.create_server((host, int(port))):
        millrace("cluster", "up", "--dir", cluster.folder, timeout=30)
        assert cluster.watch(job) == rows
