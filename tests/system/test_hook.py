"""The administrator's hook for a job's end, failure or pause."""

from cluster import wait_until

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
    install(cluster, f"touch {tmp_path}/begun; sleep 20")
    cluster.submit(case())
    wait_until((tmp_path / "begun").exists)
    cluster.kill(cluster.nodes(role="coordinator")[0])
    install(cluster, f"touch {tmp_path}/$MILLRACE_JOB_STATE")
    cluster.up()
    wait_until((tmp_path / "finished").exists)
