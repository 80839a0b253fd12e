"""Restores, rival leaders and new keys, while most workers go on running far below the leader."""

import json
import shutil
import signal

from cluster import wait_until
from nodes import Nodes
from test_relays import relays_of

ENDLESS = {"time": {"steps": 10**8}, "checkpoint": {"every_steps": 20}, "resources": {"workers": 2}}
WORKERS = 15


def start_four_levels(start_cluster, coordinators):
    cluster = start_cluster(workers=WORKERS, coordinators=coordinators)
    cluster.down()
    settings = cluster.folder / "cluster.json"
    settings.write_text(json.dumps(json.loads(settings.read_text()) | {"branches": 2}))
    cluster.up()
    wait_until(lambda: len(relays_of(cluster)) >= 6)
    return cluster


def save_anew(cluster, job):
    step = cluster.wait_for(job, "running")["step"]
    status = cluster.wait_for(job, lambda now: now["saved_step"] > step)
    wait_until(lambda: all(node["state"] in ("idle", "busy")
                           for node in cluster.nodes(role="worker")))
    return status


def test_an_accepted_loss_reaches_the_deepest_workers(start_cluster, case, tmp_path):
    cluster = start_four_levels(start_cluster, 1)
    with Nodes(cluster) as nodes:
        (name,) = nodes.coordinators
        nodes.kill(name)
        shutil.copytree(nodes.data(name), tmp_path / "backup")
        nodes.start(name)
        job = cluster.submit(case(**ENDLESS))
        save_anew(cluster, job)
        nodes.kill(name)
        nodes.put_back(name, tmp_path / "backup")
        nodes.start(name)
        nodes.wait_for_refusal("older than those seen")
        assert list(cluster.folder.glob(f"nodes/*/storage/save-{job}-*"))
        cluster.command("cluster", "accept-loss", "--delete-saves")
        wait_until(lambda: not list(cluster.folder.glob(f"nodes/*/storage/save-{job}-*")))
        save_anew(cluster, cluster.submit(case(**ENDLESS)))


def test_a_deposed_leader_that_wakes_and_a_new_key_cost_no_attempt(start_cluster, case):
    cluster = start_four_levels(start_cluster, 3)
    job = cluster.submit(case(**ENDLESS))
    save_anew(cluster, job)
    with Nodes(cluster) as nodes:
        for _ in range(2):
            old = cluster.nodes(leader=True)[0]["name"]
            others = [name for name in nodes.coordinators if name != old]
            nodes.freeze(old)
            wait_until(lambda: 200 in [status for status, _ in nodes.answers(among=others)])
            nodes.signal(signal.SIGCONT, old)
            nodes.wait_for_all()
            assert save_anew(cluster, job)["attempt"] == 1
    cluster.command("cluster", "rekey")
    assert save_anew(cluster, job)["attempt"] == 1
