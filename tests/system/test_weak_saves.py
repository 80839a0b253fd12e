"""A save that is made while workers are away never costs the safe one before it."""

import os
import signal
from pathlib import Path

import pytest

from cluster import wait_until
from test_lost_saves import destroy

CASE = {
    "time": {"steps": 10**7},
    "checkpoint": {"every_steps": 500},
    "resources": {"workers": 1},
}


def is_safe(status):
    return status["saved_step"] > 0 and (status["protection"] or {}).get("workers") == 3


def await_rebuild(cluster, job):
    wait_until(lambda: "has been made again" in cluster.command("logs", job).stdout, timeout=120)
    return cluster.wait_for(job, is_safe)


def test_an_orderly_shutdown_leaves_a_fully_protected_save(start_cluster, case):
    cluster = start_cluster(workers=6)
    job = cluster.submit(case(**CASE))
    cluster.wait_for(job, is_safe)
    workers = cluster.nodes(role="worker")

    def has_heard(node):
        log = (cluster.folder / "logs" / f"{node['name']}.log").read_text()
        return "ending once" in log or cluster.nodes(name=node["name"], state="down")

    # The solver stands still until every worker has had the chance to end before its save.
    (member,) = cluster.nodes(job=job)
    cluster.kill(member, signal.SIGSTOP)
    os.kill(member["pid"], signal.SIGCONT)
    for node in workers:
        cluster.kill(node, signal.SIGTERM)
    wait_until(lambda: all(map(has_heard, workers)))
    cluster.kill(member, signal.SIGCONT)

    wait_until(lambda: len(cluster.nodes(role="worker", state="down")) == 6)
    status = cluster.status(job)
    assert status["saved_step"] == status["step"]
    pattern = f"storage/save-{job}-*-{status['step']}/*"
    assert all(any(Path(node["data_dir"]).glob(pattern)) for node in workers)


def test_a_weak_save_that_is_lost_comes_back_with_the_same_bits(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=5)
    output = {"probes": [[1.0, 0.0, 1.0]], "probe_every_steps": 10}
    path = case(**CASE, output=output)
    job = cluster.submit(path)
    cluster.wait_for(job, is_safe)
    for node in cluster.nodes(role="worker", job=None):
        cluster.kill(node)
    alone = cluster.status(job)["step"]
    weak = cluster.wait_for(job, lambda status: status["saved_step"] > alone + 1000)
    destroy(cluster, cluster.nodes(job=job))
    cluster.up()

    def has_caught_up(status):
        assert status["saved_step"] >= weak["saved_step"]
        return is_safe(status) and status["attempt"] > 1

    cluster.wait_for(job, has_caught_up, 60)
    twin = cluster.finish_with_a_twin(job, path, weak["step"])
    folders = [cluster.export(each, tmp_path / each) for each in (job, twin)]
    for name in "diagnostics.csv", "probes.csv", "final.h5", "statistics.h5":
        assert len({(folder / name).read_bytes() for folder in folders}) == 1, name


@pytest.mark.parametrize("order", [["cancel"], ["amend", "--set", "output.probes=[[1, 0, 1]]"]],
                         ids=["cancelled", "amended"])
def test_a_lost_weak_save_comes_back_after_any_order(start_cluster, case, order):
    cluster = start_cluster(workers=5)
    job = cluster.submit(case(**CASE))
    cluster.wait_for(job, is_safe)
    members = cluster.nodes(job=job)
    for node in cluster.nodes(role="worker", job=None):
        cluster.kill(node)
    alone = cluster.status(job)["step"]
    cluster.wait_for(job, lambda status: status["saved_step"] > alone + 500)
    cluster.command(order[0], job, *order[1:])
    ordered = cluster.status(job)["step"]
    cluster.wait_for(
        job, lambda status: status["state"] == "cancelled" or status["saved_step"] > ordered + 1000)
    destroy(cluster, members)
    cluster.up()
    end = cluster.wait_for(job, is_safe, 90)
    assert (end["state"] == "cancelled") == (order[0] == "cancel") and not end["breaks"]


def test_a_job_comes_back_though_its_parent_went_on_from_its_lost_start(start_cluster, case):
    cluster = start_cluster(workers=5)
    settings = {**CASE, "time": {"steps": 100}, "checkpoint": {"every_steps": 10**6}}

    def reach(job, steps):
        cluster.wait_for(job, lambda now: (now["state"], now["saved_step"]) == ("finished", steps))

    parent = cluster.submit(case(**settings))
    reach(parent, 100)
    survivor, *others = cluster.nodes(role="worker")
    for node in others:
        cluster.kill(node)
    wait_until(lambda: len(cluster.nodes(role="worker", state="down")) == 4)
    cluster.command("extend", parent, "--steps", 200)
    reach(parent, 200)
    child = cluster.submit(case(**settings, initial={"kind": "job", "job": parent}))
    cluster.wait_for(child)
    cluster.command("extend", parent, "--steps", 300)
    reach(parent, 300)
    destroy(cluster, [survivor])
    cluster.up()
    assert await_rebuild(cluster, parent)["attempt"] == 3
    cluster.wait_for(child, is_safe, 60)


def test_a_cancelled_job_has_the_same_results_after_changes_of_layout_and_output(
    start_cluster, case, tmp_path
):
    cluster = start_cluster(workers=5)
    plane = {"normal": "y", "position": 0.0, "every_time": 0.5}
    job = cluster.submit(case(
        time={"steps": 100}, resources={"workers": 2, "min_workers": 1},
        output={"probes": [[1.0, 0.0, 1.0]], "planes": [plane], "snapshot_times": [4, 8, 12]},
    ))

    def go_to(steps):
        cluster.command("extend", job, "--steps", steps)
        cluster.wait_for(job, lambda now: (now["state"], now["saved_step"]) == ("finished", steps))

    cluster.wait_for(job)
    first, second, *others = cluster.nodes(role="worker")
    for node in others:
        cluster.kill(node)
    wait_until(lambda: len(cluster.nodes(role="worker", state="down")) == 3)
    go_to(200)
    cluster.command("resize", job, "--workers", 1)
    go_to(300)
    cluster.command("amend", job, "--set", "output.probe_every_steps=7")
    go_to(400)
    cluster.command("extend", job, "--steps", 10**6)
    cluster.wait_for(job, lambda status: status["step"] > 400)
    cluster.command("cancel", job)
    before = cluster.export(job, tmp_path / "before")
    attempt = cluster.status(job)["attempt"]
    destroy(cluster, [first, second])
    cluster.up()
    assert await_rebuild(cluster, job)["attempt"] == attempt
    after = cluster.export(job, tmp_path / "after")
    names = [path.relative_to(before) for path in (*before.rglob("*.h5"), *before.rglob("*.csv"))]
    assert len(names) > 5
    for name in names:
        assert (after / name).read_bytes() == (before / name).read_bytes(), name


def test_a_rebuild_that_gives_other_bits_stores_none_and_the_job_offers_a_branch(
    start_cluster, case, library, monkeypatch, tmp_path
):
    cluster = start_cluster(workers=5)
    settings = {
        "time": {"steps": 20, "until_converged": 1e-4}, "solver": {"precision": "mixed"},
        "resources": {"workers": 1}, "checkpoint": {"every_seconds": 0.05},
        "statistics": {"every_steps": 3, "start_time": 0.0},
        "scalars": [{"name": "dye", "initial": [[-1, 0], [1, 1]]}],
    }
    job = cluster.submit(case(**settings))
    cluster.wait_for(job, lambda now: now["state"] == "finished" and is_safe(now))
    first, second, *others = cluster.nodes(role="worker")
    for node in others:
        cluster.kill(node)
    wait_until(lambda: len(cluster.nodes(role="worker", state="down")) == 3)
    cluster.command("extend", job, "--steps", 10**6)
    [member] = cluster.wait_for(job, lambda now: now["step"] > 20)["nodes"]
    cluster.command("drain", member)
    cluster.wait_for(job, lambda now: now["step"] > 1000 and now["nodes"] not in ([], [member]))
    cluster.command("pause", job)
    end = cluster.status(job)["saved_step"] + 10
    cluster.command("extend", job, "--steps", end)
    cluster.command("resume", job)
    assert cluster.wait_for(job)["saved_step"] == end
    cluster.command("drain", member, "--undo")
    before = cluster.export(job, tmp_path / "before")
    destroy(cluster, [first, second])

    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", library("other_round_off"))
        cluster.up()
    status = cluster.wait_for(job, "paused")
    assert f"job = {job} and step = 20" in status["reason"] and status["saved_step"] == end
    assert not list(cluster.folder.glob(f"nodes/*/storage/save-{job}-*-{end}/*"))

    cluster.down()
    cluster.up().command("resume", job)
    cluster.wait_for(job, lambda now: now["state"] == "finished" and is_safe(now))
    after = cluster.export(job, tmp_path / "after")
    for name in "final.h5", "statistics.h5", "diagnostics.csv":
        assert (after / name).read_bytes() == (before / name).read_bytes(), name
