"""Losses at, and beyond, the limit of what a save survives. tests/faults has the random ones."""

import glob
import shutil
from pathlib import Path

import pytest

from cluster import wait_until

ENDLESS = {"time": {"steps": 10**7}, "checkpoint": {"every_steps": 20}}
RESULTS = ("diagnostics.csv", "final.h5", "statistics.h5")


def results(cluster, job, folder):
    cluster.export(job, folder)
    return {name: (folder / name).read_bytes() for name in RESULTS}


def destroy(cluster, nodes):
    for node in nodes:
        cluster.kill(node)
    for node in nodes:
        shutil.rmtree(node["data_dir"])
    gone = {node["name"] for node in nodes}
    wait_until(lambda: gone <= {node["name"] for node in cluster.nodes(state="down")})


def copies(node, job, pattern="*"):
    names = glob.glob(f"storage/save-{job}-*/{pattern}", root_dir=node["data_dir"])
    return [Path(node["data_dir"], name) for name in names]


def holders(cluster, job):
    """The healthy workers that hold some of the job's save, the owners of shards first."""
    nodes = [n for n in cluster.nodes(role="worker") if n["state"] != "down" and copies(n, job)]
    return sorted(nodes, key=lambda node: not copies(node, job, "*.shard"))


def paused_job(cluster, case):
    job = cluster.submit(case(resources={"layout": [1, 2]}, **ENDLESS))
    cluster.wait_for(job, lambda status: status["saved_step"] >= 40)
    cluster.command("pause", job)
    saved = cluster.wait_for(job, "paused")["saved_step"]
    workers = cluster.nodes(role="worker")
    wait_until(lambda: len({path.parent.name for n in workers for path in copies(n, job)}) == 1)
    return job, saved


@pytest.mark.parametrize("state", ["finished", "paused"])
def test_redundancy_is_rebuilt_after_each_loss(start_cluster, case, tmp_path, state):
    cluster = start_cluster(workers=10)
    if state == "paused":
        job, _ = paused_job(cluster, case)
    else:
        job = cluster.submit(case(), "--workers", 2)
    cluster.wait_for(job, state)
    before = results(cluster, job, tmp_path / "before")
    for left in (7, 4, 1):
        destroy(cluster, holders(cluster, job)[:3])
        assert results(cluster, job, tmp_path / f"with-{left}") == before
        cluster.wait_for(job, lambda status: status["protection"]["workers"] == min(3, left - 1))


@pytest.mark.parametrize("workers", [1, 2, 3, 4])
def test_a_small_cluster_survives_what_status_says(start_cluster, case, tmp_path, workers):
    cluster = start_cluster(workers=workers)
    job = cluster.submit(case(), "--workers", workers)
    assert cluster.wait_for(job)["protection"]["workers"] == workers - 1
    before = results(cluster, job, tmp_path / "before")
    destroy(cluster, holders(cluster, job)[: workers - 1])
    assert results(cluster, job, tmp_path / "after") == before


def test_a_damaged_shard_is_repaired_and_its_machine_named(start_cluster, case):
    cluster = start_cluster(workers=5)
    job, saved = paused_job(cluster, case)
    owner = holders(cluster, job)[0]
    (shard,) = copies(owner, job, "*.shard")
    sound = shard.read_bytes()
    shard.write_bytes(sound[:5000] + bytes([sound[5000] ^ 1]) + sound[5001:])
    cluster.command("resume", job)
    status = cluster.wait_for(job, lambda status: status["saved_step"] > saved)
    assert status["history"][-1]["from_step"] == saved
    named = wait_until(lambda: [n for n in cluster.nodes(role="worker") if n["damaged"]])
    assert [node["name"] for node in named] == [owner["name"]]


@pytest.mark.parametrize("loss", ["destroyed", "damaged", "absent"])
def test_a_save_that_cannot_be_made_whole_pauses_the_job(start_cluster, case, tmp_path, loss):
    cluster = start_cluster(workers=7)
    job, saved = paused_job(cluster, case)
    victims = holders(cluster, job)[:5]
    if loss == "destroyed":
        destroy(cluster, victims)
    for victim in victims:
        if loss == "absent":
            cluster.kill(victim)
        for path in copies(victim, job):
            if loss == "damaged":
                path.write_bytes(path.read_bytes()[:4096].ljust(path.stat().st_size, b"x"))
    cluster.command("resume", job)
    status = cluster.wait_for(job, lambda s: s["state"] == "paused" and "save" in s["reason"])
    assert any(victim["name"] in status["reason"] for victim in victims), status["reason"]
    assert status["saved_step"] == saved
    assert all(attempt["from_step"] == saved for attempt in status["history"][1:])
    cluster.command("export", job, "--out", tmp_path / "partial", status=1)
    assert not (tmp_path / "partial" / "final.h5").exists()
    if loss == "absent":
        cluster.up()
        cluster.wait_for(job, lambda status: status["saved_step"] > saved)


def test_a_job_that_has_not_saved_starts_again_from_its_file(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=5)
    parent = cluster.submit(case())
    cluster.wait_for(parent)
    field = cluster.export(parent, tmp_path / "parent") / "final.h5"
    child = case(
        initial={"kind": "file", "path": str(field)}, time={"steps": 10**7},
        checkpoint={"every_seconds": 3000}, resources={"layout": [1, 2]},
    )
    job = cluster.submit(child)
    field.unlink()
    team = cluster.wait_for(job, lambda status: status["step"] > 0)["nodes"]
    destroy(cluster, [node for node in cluster.nodes() if node["name"] in team])
    shown = cluster.wait_for(job, lambda status: status["attempt"] > 1)["step"]
    # Recomputed rows must match the log, so a new row shows that the start was the same.
    status = cluster.wait_for(job, lambda status: status["step"] > shown)
    assert status["history"][-1]["from_step"] == 0


def test_a_job_shrinks_and_then_grows_back(start_cluster, case):
    cluster = start_cluster(workers=4)
    job = cluster.submit(case(resources={"workers": 4}, **ENDLESS))
    cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    cluster.kill(cluster.nodes(role="worker")[0])
    cluster.wait_for(job, lambda status: status["state"] == "running" and status["workers"] == 3)
    cluster.up()
    cluster.wait_for(job, lambda status: status["state"] == "running" and status["workers"] == 4)


def test_cluster_down_saves_the_shown_steps(start_cluster, case):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(time={"steps": 10**7}, checkpoint={"every_steps": 10**6}))
    shown = cluster.wait_for(job, lambda status: status["step"] > 0)["step"]
    [worker] = cluster.nodes(role="worker")
    cluster.down()
    assert copies(worker, job)
    saved = cluster.up().status(job)["saved_step"]
    assert saved >= shown
    cluster.wait_for(job, lambda status: status["step"] > saved)
