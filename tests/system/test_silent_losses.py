"""A worker that stops without a word is replaced, but not for a freeze of five seconds."""

import signal
import time
from pathlib import Path

from cluster import children_of

# Its shards are large enough to be fetched ahead.
TABLES = {
    "grid": {"size": [6.283, 2.0, 3.142], "cells": [128, 64, 64]},
    "time": {"steps": 10**8},
    "checkpoint": {"every_steps": 40},
    "resources": {"layout": [1, 2]},
}


def test_a_spare_begins_from_the_shard_that_it_fetched_during_the_silence(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=6)
    job = cluster.submit(case(**TABLES))
    before = cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    [member] = cluster.nodes(name=before["nodes"][1])

    began = time.monotonic()
    cluster.kill(member, signal.SIGSTOP)
    time.sleep(4.9)
    cluster.kill(member, signal.SIGCONT)
    was_brief = time.monotonic() - began <= 5
    thawed = cluster.status(job)
    before = cluster.wait_for(job, lambda status: status["saved_step"] > thawed["step"] + 40)
    assert before["attempt"] == 1 or not was_brief

    [member] = cluster.nodes(name=before["nodes"][1])
    cluster.kill(member, signal.SIGSTOP)
    after = cluster.wait_for(job, lambda status: status["attempt"] > before["attempt"])
    cluster.kill(member)
    assert after["history"][-1]["cause"] == f"its workers lost touch with {member['name']}"

    calm = cluster.finish_with_a_twin(job, case(**TABLES), after["step"])
    ours, theirs = (cluster.export(each, tmp_path / each) / "final.h5" for each in (job, calm))
    assert ours.read_bytes() == theirs.read_bytes()
    [log] = cluster.folder.rglob(f"{after['nodes'][1]}.log")
    assert "begins from the shard that was fetched ahead" in log.read_text()
    assert cluster.status(job)["last_hour"]["losses"] > 0
    assert "% losses" in cluster.command("status", job).stdout


def test_a_solver_that_goes_back_to_a_save_takes_no_more_memory(start_cluster, case):
    def resident(worker):
        [solver] = children_of(worker["pid"])
        return int(Path(f"/proc/{solver}/statm").read_text().split()[1])

    cluster = start_cluster(workers=3)
    grid = {"size": [1.0, 2.0, 0.5], "cells": [96, 384, 48]}
    job = cluster.submit(case(**TABLES | {"grid": grid, "checkpoint": {"every_steps": 10}}))
    before = cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    [survivor], [lost] = (cluster.nodes(name=name) for name in before["nodes"])
    pages = resident(survivor)
    cluster.kill(lost)
    cluster.wait_for(job, lambda status: status["attempt"] > 1 and status["state"] == "running")
    assert resident(survivor) < 1.2 * pages
