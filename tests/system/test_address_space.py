"""Batch systems and login nodes often limit what each process may map, used or not."""

import resource

import pytest

from cluster import Cluster, millrace, read_rows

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
