"""Coordinators so slow that a vote or a commit takes longer than is usually allowed."""

import os
import shutil
import signal

import pytest

from cluster import holds_for, wait_until
from nodes import Nodes
from test_coordinators import etcd_of


@pytest.mark.skipif(not shutil.which("strace"), reason="nothing else slows etcd's own writes")
@pytest.mark.long
def test_coordinators_that_all_start_on_slow_disks_find_a_leader(start_cluster, library, tmp_path):
    cluster = start_cluster(workers=1, coordinators=3)
    (tmp_path / "slow").write_text("999999")
    (tmp_path / "etcd").write_text(f"""#!/bin/sh
[ $1 = --version ] && exec {shutil.which("etcd")} "$@"
exec strace -D -f -qq --seccomp-bpf -o /dev/null -e signal=none -e trace=fdatasync \\
  -e inject=fdatasync:delay_exit=2000000 {shutil.which("etcd")} "$@"
""")
    (tmp_path / "etcd").chmod(0o755)
    slow = {"LD_PRELOAD": library("sick_machine"), "TROUBLES": str(tmp_path),
            "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    with Nodes(cluster) as nodes:
        nodes.wait_for_all()
        nodes.kill(*nodes.coordinators)
        logs = [cluster.folder / "logs" / f"{name}.log" for name in nodes.coordinators]

        def terms():
            return sum(log.read_text().count("leading in term") for log in logs)

        before = terms()
        nodes.start(*nodes.coordinators, env={**os.environ, **slow})
        wait_until(lambda: terms() > before, timeout=180)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like one whose etcd hangs")
def test_a_leader_that_starves_its_etcd_keeps_the_lead(start_cluster):
    """On a tenth of a core, a busy leader leaves etcd no time. Here a signal does that."""
    cluster = start_cluster(workers=1, coordinators=3)
    etcd = etcd_of(cluster.nodes(leader=True)[0])

    def terms():
        return sum(log.read_text().count("leading in term")
                   for log in (cluster.folder / "logs").glob("coordinator-*.log"))

    before = terms()
    os.kill(etcd, signal.SIGSTOP)
    try:
        assert holds_for(60, lambda: terms() == before)
    finally:
        os.kill(etcd, signal.SIGCONT)
