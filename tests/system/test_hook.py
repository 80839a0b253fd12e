"""The administrator's hook for a job's end, failure or pause."""

import os
import signal

import pytest

from cluster import holds_for, living_processes, wait_until
from test_coordinators import etcd_of

NAME = "$(touch pwned); `id` 'x'"


def install(cluster, script):
    hook = cluster.folder / "hook"
    hook.write_text(f"#!/bin/sh\n{script}\n")
    hook.chmod(0o755)


def test_each_end_failure_and_pause_is_announced_once(start_cluster, case, tmp_path):
    cluster, log = start_cluster(workers=1), tmp_path / "events"
    install(cluster, f'echo "$MILLRACE_JOB $MILLRACE_JOB_STATE $MILLRACE_JOB_NAME" >> {log}; false')
    cluster.wait_for(cluster.submit(case(name=NAME)))
    failing = cluster.submit(case(time={"steps": 1000, "dt": 5.0}))
    wait_until(lambda: cluster.status(failing)["state"] == "failed")
    job = cluster.submit(case(time={"steps": 10**8}))
    cluster.wait_for(job, "running")
    for action in "pause", "resume", "cancel":
        cluster.command(action, job)
    wait_until(lambda: log.exists() and "cancelled" in log.read_text())
    assert log.read_text().splitlines() == [
        f"1 finished {NAME}", "2 failed test", "3 paused test", "3 cancelled test"]


def test_an_event_outlives_the_coordinator_that_was_announcing_it(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    install(cluster, f"(touch {tmp_path}/begun; sleep 1000; true) & wait")
    cluster.submit(case())
    wait_until((tmp_path / "begun").exists)
    cluster.kill(cluster.nodes(role="coordinator")[0])
    wait_until(lambda: all(f"{cluster.folder}/hook" not in line for _, line in living_processes()))
    install(cluster, f"touch {tmp_path}/$MILLRACE_JOB_STATE")
    cluster.up()
    wait_until((tmp_path / "finished").exists)


def test_a_call_that_outlasts_its_leaders_term_is_not_repeated(start_cluster, case, tmp_path):
    cluster, log = start_cluster(workers=1, coordinators=3), tmp_path / "events"
    install(cluster, f"echo $MILLRACE_JOB >> {log}\n"
                     f"until [ -e {tmp_path}/free ]; do sleep 0.1; done")
    (leader,) = cluster.nodes(leader=True)
    etcd = etcd_of(leader)
    cluster.submit(case())
    wait_until(log.exists)
    os.kill(etcd, signal.SIGSTOP)
    try:
        wait_until(lambda: cluster.nodes(leader=True)[0]["name"] != leader["name"])
    finally:
        os.kill(etcd, signal.SIGCONT)
    assert holds_for(1, lambda: log.read_text() == "1\n")
    (tmp_path / "free").touch()
    cluster.submit(case())
    wait_until(lambda: "2" in log.read_text())
    assert log.read_text() == "1\n2\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nobody knows how far the call got")
def test_a_call_whose_coordinator_crashes_has_its_effect_once(start_cluster, case, tmp_path):
    cluster, log = start_cluster(workers=1), tmp_path / "events"
    install(cluster, f"echo $MILLRACE_JOB >> {log}; sleep 1000")
    cluster.submit(case())
    wait_until(log.read_text)
    cluster.kill(cluster.nodes(role="coordinator")[0])
    install(cluster, f"echo $MILLRACE_JOB >> {log}")
    cluster.up()
    cluster.submit(case())
    wait_until(lambda: "2" in log.read_text())
    assert log.read_text() == "1\n2\n"


def test_a_job_that_is_deleted_while_the_hook_is_busy_is_still_announced(
        start_cluster, case, tmp_path):
    cluster, log = start_cluster(workers=1), tmp_path / "events"
    install(cluster, f'echo "$MILLRACE_JOB $MILLRACE_JOB_STATE $MILLRACE_JOB_NAME" >> {log}\n'
                     f"until [ -e {tmp_path}/free ]; do sleep 0.1; done")
    cluster.submit(case())
    wait_until(log.exists)
    job = cluster.submit(case(name="brief", time={"steps": 10**8}))
    for action in "cancel", "delete":
        cluster.command(action, job)
    (tmp_path / "free").touch()
    wait_until(lambda: log.read_text() == "1 finished test\n2 cancelled brief\n")


def test_the_hook_is_given_only_its_five_variables(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    # From the background, where `mail` too finishes its work.
    install(cluster, f"cd {tmp_path}; cat /proc/$$/environ > seen; (sleep 0.5; mv seen given) &")
    cluster.submit(case())
    wait_until((tmp_path / "given").exists)
    names = [word.partition("=")[0] for word in (tmp_path / "given").read_text().split("\0")[:-1]]
    assert names == ["MILLRACE_JOB" + end for end in ("", "_STATE", "_REASON", "_USER", "_NAME")]
