"""Batch systems and login nodes often limit what each process may map, used or not."""

import http.client
import json
import os
import resource
import ssl

import pytest

from cluster import Cluster, millrace, read_rows, wait_until
from nodes import Nodes

pytestmark = pytest.mark.measures_resources


def limited(gigabytes, kind=resource.RLIMIT_AS):
    return {"preexec_fn": lambda: resource.setrlimit(kind, [int(gigabytes * 1e9)] * 2)}


@pytest.mark.parametrize("kind", [resource.RLIMIT_AS, resource.RLIMIT_DATA], ids=["-v", "-d"])
def test_a_run_needs_only_two_gigabytes(case, tmp_path, kind):
    millrace("run", case(), "--out", tmp_path / "out", "--workers", 2, **limited(2, kind))
    assert len(read_rows(tmp_path / "out")) == 40


def test_a_limit_that_is_too_low_for_etcd_is_named(case, tmp_path):
    said = millrace("run", case(), "--out", tmp_path / "out", status=1, **limited(1)).stderr
    assert "1.0 GB on the address space (ulimit" in said and "needs 2 GB" in said


def test_each_solver_must_fit_in_the_limit_and_their_sum_need_not(case, tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    millrace("cluster", "up", "--dir", cluster.folder, "--workers", 4, "--coordinators", 1,
             "--threads", 1, **limited(2))
    path = case(grid={"size": [6, 2, 3], "cells": [512, 128, 512]}, time={"steps": 10**6})
    assert "ulimit -v" in cluster.command("submit", path, "--workers", 1, status=3).stderr
    job = cluster.submit(path, "--workers", 4)
    assert cluster.wait_for(job, lambda status: status["step"] > 0)["attempt"] == 1


def outgrow(cluster, name):
    os.truncate(cluster.folder / "nodes" / name / "etcd/member/snap/db", 100_000_000)


def test_a_database_that_outgrows_the_limit_says_so_and_loses_nothing(case, tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    up = "cluster", "up", "--dir", cluster.folder
    millrace(*up, "--workers", 1, "--coordinators", 1, **limited(2))
    job = cluster.submit(case())
    rows = cluster.watch(job)
    with Nodes(cluster) as nodes:
        outgrow(cluster, "coordinator-1")
        wait_until(lambda: "raise that limit" in str(nodes.answers()), 20)
    cluster.down()
    assert "can have only 91 MB under a limit" in millrace(*up, status=1, **limited(2)).stderr
    cluster.down()
    millrace(*up, **limited(4))
    assert cluster.watch(job) == rows


def raise_quota_alarm(cluster):
    """As a member does that reaches its quota before its coordinator can stop it."""
    first = json.loads((cluster.folder / "cluster.json").read_text())["coordinators"][0]
    context = ssl.create_default_context(cafile=cluster.folder / "ca.pem")
    context.load_cert_chain(cluster.folder / "coordinator.pem", cluster.folder / "coordinator.key")
    etcd = http.client.HTTPSConnection(first["etcd_client"], context=context)
    alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": str(2**63 + 1)}
    etcd.request("POST", "/v3/maintenance/alarm", json.dumps(alarm))
    assert json.load(etcd.getresponse())["alarms"]


def test_the_others_go_on_without_a_coordinator_that_has_outgrown_its_limit(case, tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    millrace("cluster", "up", "--dir", cluster.folder, "--workers", 1, "--coordinators", 3,
             **limited(2))
    raise_quota_alarm(cluster)
    outgrow(cluster, "coordinator-3")
    assert len(cluster.watch(cluster.submit(case()))) == 40
    wait_until(lambda: "ulimit" in cluster.nodes(name="coordinator-3")[0]["note"], 20)
