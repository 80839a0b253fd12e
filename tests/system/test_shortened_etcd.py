"""A lone coordinator whose etcd opens, but has lost changes."""

import shutil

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


def test_refuted_records_delete_no_file(old_etcd):
    nodes, lone = old_etcd
    newer = nodes.data(lone) / "files" / "1-999999-1-0123456789abcdef"
    newer.touch()
    nodes.start(lone)
    nodes.wait_for_refusal("older than those seen")
    assert holds_for(3, newer.exists)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the spare log is begun again from whatever etcd has")
def test_the_spare_log_outlasts_an_etcd_that_has_lost_changes(old_etcd):
    nodes, lone = old_etcd
    nodes.start(lone)
    wait_until(lambda: any(status == 200 or body.get("behind") for status, body in nodes.answers()))
    assert b"record/job/2" in (nodes.data(lone) / "spare-log").read_bytes()
