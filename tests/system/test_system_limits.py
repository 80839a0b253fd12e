"""Batch systems and login nodes limit threads, stacks and files. Each limit is met or named."""

import os
import resource
import shutil
import subprocess
import tempfile

import pytest

from cluster import BINARY, Cluster, millrace, read_rows

pytestmark = pytest.mark.measures_resources


def limited(limit, *kinds):
    def apply():
        for kind in kinds:
            resource.setrlimit(kind, (limit, limit))
    return {"preexec_fn": apply}


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a user who has no other threads")
def test_a_solver_leaves_threads_for_the_users_other_processes(case):
    user = 3_000_000 + os.getpid()
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        program, path = shutil.copy(BINARY, folder), shutil.copy(case(), folder)
        os.chown(folder, user, user)
        subprocess.run([program, "run", path, "--out", "out", "--threads", "200"], cwd=folder,
                       user=user, check=True, timeout=300, **limited(150, resource.RLIMIT_NPROC))


def test_a_run_goes_under_a_stack_as_large_as_its_address_space(case, tmp_path):
    millrace("run", case(), "--out", tmp_path / "out",
             **limited(8 << 30, resource.RLIMIT_AS, resource.RLIMIT_DATA, resource.RLIMIT_STACK))
    assert len(read_rows(tmp_path / "out")) == 40


def test_a_save_past_the_limit_on_files_is_named(case, tmp_path):
    cluster = Cluster(tmp_path / "cluster").up(workers=1, coordinators=1, threads=1)
    [worker] = [node for node in cluster.nodes() if node["name"] == "worker-1"]
    resource.prlimit(worker["pid"], resource.RLIMIT_FSIZE, (10**6, 10**6))
    job = cluster.submit(case(grid={"size": [6, 2, 3], "cells": [64, 64, 64]}, time={"steps": 3}))
    cluster.wait_for(job, lambda status: "too large" in f"{status['reason']} {status['warnings']}")


def test_a_host_without_an_ipv4_address_is_told_so(tmp_path):
    millrace("cluster", "init", "--dir", tmp_path / "cluster", "--coordinators", "127.0.0.1")
    assert "IPv4" in millrace("worker", "--cluster", tmp_path / "cluster", "--data",
                              tmp_path / "data", "--host", "::1", status=None).stderr
