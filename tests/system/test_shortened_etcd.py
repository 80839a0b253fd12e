"""A lone coordinator whose etcd opens, but has lost changes."""

import contextlib
import shutil
import signal
import socket

import pytest

from cluster import holds_for, wait_until
from nodes import Nodes


@pytest.fixture
def old_etcd(start_cluster, case, tmp_path):
    """Gives the nodes, with the coordinator down and only its etcd an old copy, and its name."""
    cluster = start_cluster(workers=1)
    cluster.watch(cluster.submit(case()))
    with Nodes(cluster) as nodes:
        (lone,) = nodes.coordinators
        etcd = nodes.data(lone) / "etcd"
        nodes.kill(lone)
        shutil.copytree(etcd, tmp_path / "old")
        nodes.start(lone)
        cluster.watch(cluster.submit(case()))
        nodes.kill(lone)
        shutil.rmtree(etcd)
        (tmp_path / "old").rename(etcd)
        yield nodes, lone


@pytest.mark.parametrize("coordinators", [1, 3])
def test_refuted_records_delete_no_file(start_cluster, case, tmp_path, coordinators):
    cluster = start_cluster(workers=1, coordinators=coordinators)
    cluster.watch(cluster.submit(case()))
    with Nodes(cluster) as nodes:
        names = nodes.coordinators
        nodes.freeze(*names)
        for name in names:
            shutil.copytree(nodes.data(name) / "etcd", tmp_path / name)
        nodes.signal(signal.SIGCONT, *names)
        cluster.watch(cluster.submit(case()))
        nodes.kill(*names)
        newer = [nodes.data(name) / "files" / "1-999999-1-0123456789abcdef" for name in names]
        for name, file in zip(names, newer):
            shutil.rmtree(nodes.data(name) / "etcd")
            (tmp_path / name).rename(nodes.data(name) / "etcd")
            (nodes.data(name) / "spare-log").unlink(missing_ok=True)
            file.touch()
        nodes.start(*names)
        nodes.wait_for_refusal("older than those seen")
        assert holds_for(4, lambda: all(file.exists() for file in newer))


def test_the_spare_log_outlasts_an_etcd_that_has_lost_changes(old_etcd):
    nodes, lone = old_etcd
    nodes.start(lone)
    wait_until(lambda: any(status == 200 or body.get("behind") for status, body in nodes.answers()))
    assert b"record/job/2" in (nodes.data(lone) / "spare-log").read_bytes()
    assert nodes.cluster.status(2)["state"] == "finished"


@pytest.mark.parametrize("has_changed_since", [False, True])
def test_a_last_change_that_etcd_lacks_is_taken_from_the_spare_log(
    start_cluster, tmp_path, has_changed_since
):
    """As after any crash between the two. A spare log that is the older must not win."""
    cluster = start_cluster(workers=1)
    with Nodes(cluster) as nodes:
        (lone,) = nodes.coordinators
        log = nodes.data(lone) / "spare-log"
        nodes.kill(*nodes.workers)
        wait_until(lambda: cluster.nodes(role="worker", state="down"))
        cluster.command("user", "add", "bo", "--out", tmp_path / "bo")
        nodes.freeze(lone)
        shutil.copytree(nodes.data(lone) / "etcd", tmp_path / "old")
        before = log.stat().st_size
        nodes.signal(signal.SIGCONT, lone)
        cluster.command("user", "add", "ada", "--out", tmp_path / "ada")
        nodes.kill(lone)
        frames = log.read_bytes()
        if has_changed_since:
            log.write_bytes(frames[:before])
        else:
            size = int.from_bytes(frames[before:before + 8], "little")
            log.write_bytes(frames[:before + 16 + size])
            shutil.rmtree(nodes.data(lone) / "etcd")
            (tmp_path / "old").rename(nodes.data(lone) / "etcd")
        nodes.start(lone, *nodes.workers)
        assert "ada" in cluster.command("user", "list").stdout
        assert not (nodes.data(lone) / "set-aside").exists()


def test_a_hole_in_etcds_log_does_not_keep_it_from_leading(start_cluster, case):
    cluster = start_cluster(workers=1)
    jobs = [cluster.submit(case()) for _ in range(8)]
    rows = [cluster.watch(job) for job in jobs]
    with Nodes(cluster) as nodes:
        (lone,) = nodes.coordinators
        nodes.kill(lone)
        (wal,) = nodes.data(lone).glob("etcd/member/wal/*.wal")
        with open(wal, "r+b") as file:
            file.seek(8192)
            file.truncate()
        nodes.start(lone)
        wait_until(lambda: any(status == 200 for status, _ in nodes.answers()), timeout=30)
        assert [cluster.watch(job) for job in jobs] == rows


def test_a_port_that_is_taken_is_not_taken_for_damage(start_cluster):
    cluster = start_cluster(workers=1)
    with Nodes(cluster) as nodes:
        (lone,) = nodes.coordinators
        port = int(cluster.nodes(name=lone)[0]["address"].rpartition(":")[2]) + 2
        nodes.kill(lone)

        def take():  # a process that has been killed keeps it for a moment
            with contextlib.suppress(OSError):
                return socket.create_server(("127.0.0.1", port))

        with wait_until(take):
            nodes.start(lone)
            log = nodes.data(lone) / "etcd.log"
            wait_until(lambda: log.read_text().count("address already in use") >= 4)
        nodes.wait_for_all()
        assert not (nodes.data(lone) / "set-aside").exists()
