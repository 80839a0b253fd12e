"""Coordinators that have records from before `cluster replace` gave them another address."""

import json
import shutil

import pytest

from api import Api
from cluster import background, holds_for, millrace, wait_until
from nodes import Nodes


def settings_of(cluster, name):
    listed = json.loads((cluster.folder / "cluster.json").read_text())["coordinators"]
    return next(each for each in listed if each["name"] == name)


def move(cluster, name):
    address = settings_of(cluster, name)["api"].replace("127.0.0.1", "127.0.0.2")
    millrace("cluster", "replace", name, "--dir", cluster.folder, "--host", address)


def wait_until_all_have_aged(nodes):
    wait_until(lambda: all(json.loads((nodes.data(name) / "disk.json").read_text())["age"] > 1
                           for name in nodes.coordinators))


def stop_once_all_have_aged(nodes):
    wait_until_all_have_aged(nodes)
    nodes.cluster.down()


def test_the_advice_for_a_move_is_to_keep_the_data_folder(tmp_path):
    millrace("cluster", "init", "--dir", tmp_path / "cluster", "--coordinators",
             "127.0.0.1,127.0.0.2,127.0.0.3")
    said = millrace("cluster", "replace", "coordinator-2", "--dir", tmp_path / "cluster",
                    "--host", "127.0.0.4").stdout
    assert "Start coordinator-2 on 127.0.0.4 with its old data folder" in said


def test_two_that_have_moved_with_their_records_outlive_the_thirds_disk(start_cluster, case):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    with Nodes(cluster) as nodes:
        *moved, third = nodes.coordinators
        stop_once_all_have_aged(nodes)
        for name in moved:
            move(cluster, name)
        nodes.start(*nodes.coordinators, *nodes.workers)
        nodes.wait_for_all()
        nodes.kill(third)
        shutil.rmtree(nodes.data(third))
        assert cluster.watch(job) == rows
        nodes.start(third)
        nodes.wait_for_all()
        nodes.kill(moved[0])
        assert cluster.watch(job) == rows


@pytest.mark.parametrize("how", ["it alone", "to a lost one's address", "the lost are swapped"])
def test_a_sole_survivor_goes_on_whoever_has_moved(start_cluster, case, how):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    with Nodes(cluster) as nodes:
        survivor, *lost = nodes.coordinators
        stop_once_all_have_aged(nodes)
        for name in lost:
            shutil.rmtree(nodes.data(name))
        first, second = (settings_of(cluster, name)["api"] for name in lost)
        move(cluster, survivor if how == "it alone" else lost[0])
        for name, address in {"to a lost one's address": [(survivor, first)],
                              "the lost are swapped": [(lost[1], first), (lost[0], second)],
                              }.get(how, []):
            millrace("cluster", "replace", name, "--dir", cluster.folder, "--host", address)
        nodes.start_from_sole_survivor(survivor, *nodes.workers)
        nodes.wait_for_all()
        nodes.kill(survivor)
        assert cluster.watch(job) == rows


def test_a_replaced_one_that_returns_leaves_its_successor_alone(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    job = cluster.submit(case())
    rows = cluster.watch(job)
    with Nodes(cluster) as nodes:
        first, replaced, _ = nodes.coordinators
        nodes.kill(replaced)
        old = nodes.data(replaced).rename(tmp_path / "old")
        nodes.start(replaced)
        nodes.wait_for_all()

        # To the old machine, its name means an address at which the others do not look for it.
        folder = shutil.copytree(cluster.folder, tmp_path / "its-folder",
                                 ignore=shutil.ignore_patterns("nodes", "logs"))
        settings = json.loads((folder / "cluster.json").read_text())
        settings["coordinators"][1] = json.loads(
            json.dumps(settings_of(cluster, replaced)).replace("127.0.0.1", "127.0.1.1"))
        (folder / "cluster.json").write_text(json.dumps(settings))
        log = tmp_path / "old.log"
        nodes.enter_context(background(
            "coordinator", "--cluster", folder, "--data", old, "--name", replaced,
            stderr=nodes.enter_context(log.open("w"))))

        def has_joined():
            return "it is catching up" in log.read_text()

        wait_until(lambda: has_joined() or f"reach another {replaced}" in log.read_text())
        nodes.kill(replaced)
        assert holds_for(2, lambda: not has_joined())
        nodes.kill(first)
        nodes.start(replaced)
        assert cluster.watch(job) == rows


@pytest.mark.parametrize("count, moved, late", [(3, 3, 0), (3, 2, 1), (5, 5, 1), (5, 4, 0)])
def test_those_that_have_moved_at_once_make_a_quorum_with_every_commit(
    start_cluster, case, count, moved, late
):
    cluster = start_cluster(workers=1, coordinators=count)
    with Nodes(cluster) as nodes:
        names = nodes.coordinators
        wait_until_all_have_aged(nodes)
        nodes.kill(*(names[:1] if count == 3 else [names[0], names[-1]]))  # these lack the job
        job = cluster.submit(case())
        rows = cluster.watch(job)
        nodes.kill(*names, *nodes.workers)
        for name in names[:moved]:
            move(cluster, name)
        nodes.start(*names[:count - late], *nodes.workers)
        wait_until(lambda: any(status == 200 for status, _ in nodes.answers()))
        nodes.start(*names[count - late:])
        nodes.wait_for_all()
        nodes.kill(*names[1:1 + count // 2])
        assert cluster.watch(job) == rows


def move_all(nodes):
    stop_once_all_have_aged(nodes)
    for name in nodes.coordinators:
        move(nodes.cluster, name)


def test_one_that_has_gone_on_alone_stores_nothing_until_another_has_joined(start_cluster):
    with Nodes(start_cluster(workers=1, coordinators=3)) as nodes:
        survivor, second, _ = nodes.coordinators
        move_all(nodes)
        shutil.rmtree(nodes.data(second))
        nodes.start(second)
        wait_until(nodes.answers)
        obstacle = nodes.data(second) / "etcd.log"  # so that its etcd cannot start
        (obstacle / "in the way").mkdir(parents=True)
        (nodes.data(survivor) / "sole-survivor").touch()
        nodes.start(survivor, *nodes.workers)
        nodes.wait_for_refusal("choosing a leader")
        assert holds_for(15, lambda: all(status == 503 for status, _ in nodes.answers()))
        shutil.rmtree(obstacle)
        wait_until(lambda: any(status == 200 for status, _ in nodes.answers()))


def test_three_of_five_that_have_moved_confirm_nothing_on_two_disks(start_cluster):
    cluster = start_cluster(workers=1, coordinators=5)
    with Nodes(cluster) as nodes:
        move_all(nodes)
        nodes.start(*nodes.coordinators[:3], *nodes.workers)
        wait_until(lambda: any(status == 200 for status, _ in nodes.answers()))
        cluster.command("user", "add", "ada")
        leader = cluster.nodes(leader=True)[0]["name"]
        nodes.kill(next(name for name in nodes.coordinators[:3] if name != leader))
        api = Api(cluster, leader)
        assert holds_for(5, lambda: api.post("/v1/nodes/worker-1/drain", {})[0] == 503)


@pytest.mark.parametrize("moved, fails_next", [(3, 1), (2, 1), (3, 2)])
def test_one_that_was_off_during_a_move_makes_a_quorum_with_one_other(
    start_cluster, case, moved, fails_next
):
    """If the absent one fails next, the first returns to an etcd that has dropped it."""
    cluster = start_cluster(workers=1, coordinators=3)
    with Nodes(cluster) as nodes:
        first, second, absent = nodes.coordinators
        stop_once_all_have_aged(nodes)
        for name in nodes.coordinators[:moved]:
            move(cluster, name)
        nodes.start(first, second, *nodes.workers)
        wait_until(lambda: any(status == 200 for status, _ in nodes.answers()))
        rows = {}
        for failing, returning in (first, absent), (nodes.coordinators[fails_next], first):
            job = cluster.submit(case())
            rows[job] = cluster.watch(job)
            nodes.kill(failing)
            nodes.start(returning)
            wait_until(lambda: any(status == 200 for status, _ in nodes.answers()),
                       timeout=15 if returning == absent else 120)
            assert {job: cluster.watch(job) for job in rows} == rows
        nodes.start(failing)
        nodes.wait_for_all()
