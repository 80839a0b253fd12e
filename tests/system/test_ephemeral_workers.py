"""Workers that lose their disks when they stop, and for which SIGTERM is therefore a drain."""

import os
import shutil
import signal

from cluster import Cluster, holds_for, wait_until
from nodes import Nodes

EPHEMERAL = ("--ephemeral",)


def make_ephemeral(nodes: Nodes, names: list[str]) -> None:
    nodes.kill(*names)
    nodes.start(*names, arguments=EPHEMERAL)
    wait_until(lambda: len(nodes.cluster.nodes(ephemeral=True, state="idle")) == len(names))


def give_notice(cluster: Cluster, names: list[str]) -> None:
    for node in cluster.nodes(role="worker"):
        if node["name"] in names:
            os.kill(node["pid"], signal.SIGTERM)


def take_disks_once_they_have_ended(nodes: Nodes, names: list[str]) -> None:
    wait_until(lambda: not nodes.groups(*names))
    for name in names:
        shutil.rmtree(nodes.data(name))


def test_most_workers_go_with_their_disks_while_the_leader_changes_and_then_return_empty(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=7, coordinators=3)
    with Nodes(cluster) as nodes:
        going = nodes.workers[:5]
        make_ephemeral(nodes, going)
        finished = cluster.submit(case(resources={"workers": 4}))
        cluster.wait_for(finished)
        before = (cluster.export(finished, tmp_path / "before") / "final.h5").read_bytes()
        pinned = {"workers": 4, "layout": [2, 2]}
        job = cluster.submit(case(time={"steps": 10**7}, resources=pinned))
        cluster.wait_for(job, lambda status: status["step"] > 20)

        [leader] = cluster.nodes(leader=True)
        give_notice(cluster, going)
        cluster.kill(leader)
        take_disks_once_they_have_ended(nodes, going)
        status = cluster.wait_for(job, "paused")
        assert status["saved_step"] == status["step"]
        assert f"{going[0]}, " in status["reason"] and "are down" in status["reason"]
        assert (cluster.export(finished, tmp_path / "after") / "final.h5").read_bytes() == before

        nodes.start(*going, arguments=EPHEMERAL)
        cluster.wait_for(job, lambda now: now["step"] > status["step"])
        wait_until(lambda: len(cluster.nodes(state="idle")) == 3)


def test_a_worker_with_the_only_copy_stays_until_another_can_take_it(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=2)
    with Nodes(cluster) as nodes:
        going, other = nodes.workers
        nodes.kill(other)
        make_ephemeral(nodes, [going])
        job = cluster.submit(case())
        cluster.wait_for(job)
        give_notice(cluster, [going])
        wait_until(lambda: "add one at once" in cluster.nodes(name=going)[0]["note"])
        give_notice(cluster, [going])
        assert holds_for(4, lambda: nodes.groups(going))
        nodes.start(other)
        take_disks_once_they_have_ended(nodes, [going])
        assert (cluster.export(job, tmp_path / "out") / "final.h5").exists()
