"""A job that leaves its cluster in a pack, and goes on in another."""

import shutil

import pytest

from cluster import read_summary
from relay import relayed

TABLES = {
    "checkpoint": {"every_steps": 8},
    "statistics": {"every_steps": 2, "start_time": 0},
    "output": {"planes": [{"normal": "z", "position": 1.0, "every_steps": 3}],
               "probes": [[1.0, -0.8, 0.3]], "snapshot_times": [0.3, 4.0]},
}


@pytest.fixture
def old(start_cluster):
    return start_cluster(workers=4, folder="old")


@pytest.fixture
def new(start_cluster, case):
    """Its first job number is taken, so the job's datasets get other names."""
    cluster = start_cluster(workers=5, folder="new")
    cluster.wait_for(cluster.submit(case("other.toml", time={"steps": 1}), "--workers", 1))
    return cluster


def run_to(cluster, case, steps, **tables):
    job = cluster.submit(case(time={"steps": steps}, **TABLES, **tables), "--workers", 4)
    cluster.wait_for(job)
    return job


def extend(cluster, job, steps):
    cluster.command("extend", job, "--steps", steps)
    cluster.wait_for(job, lambda status: (status["state"], status["step"]) == ("finished", steps))


def results(cluster, job, folder):
    cluster.export(job, folder)
    return {str(path.relative_to(folder)): path.read_bytes()
            for kind in ("*.h5", "*.csv") for path in folder.rglob(kind)}


def restore(cluster, backup):
    cluster.down()
    shutil.rmtree(cluster.folder)
    backup.rename(cluster.folder)
    return cluster.up()


def unpack(cluster, *arguments):
    return cluster.command("unpack", *arguments).stdout.strip()


@pytest.mark.parametrize("way", ["whole", "by parts", "each part alone", "through a coordinator"])
def test_an_unpacked_job_goes_on_with_the_bits_of_an_unbroken_run(old, new, case, tmp_path, way):
    job, pack = run_to(old, case, 27), tmp_path / "pack"
    if way == "through a coordinator":
        with relayed(old, tmp_path / "a", lambda _, forward: forward()) as user:
            user.command("pack", job, "--out", pack)
        with relayed(new, tmp_path / "b", lambda _, forward: forward()) as user:
            moved = unpack(user, pack)
    elif way == "each part alone":
        for part in 2, 1, 3:
            old.command("pack", job, "--out", pack / str(part), "--part", f"{part}/3")
            moved = unpack(new, pack / str(part), "--part", f"{part}/3")
            if part == 1:
                assert "being unpacked" in new.command("resume", moved, status=2).stderr
                shown = new.status(moved)
                assert (shown["saved_step"], shown["snapshots"]) == (0, [])
                assert shown["warnings"] == ["its unpacking has not finished"]
    else:
        for part in ["1/1"] if way == "whole" else [f"{k}/5" for k in range(1, 6)]:
            old.command("pack", job, "--out", pack, "--part", part)
        moved = unpack(new, pack)

    assert (moved, new.status(moved)["state"]) == ("2", "finished")
    assert results(new, moved, tmp_path / "moved") == results(old, job, tmp_path / "stayed")
    new.down()
    new.up()
    extend(old, job, 90)
    extend(new, moved, 90)
    ended = results(new, moved, tmp_path / "ended")
    assert ended == results(old, job, tmp_path / "unbroken")
    assert sum(name.startswith("snapshots/") for name in ended) == 2
    assert len(read_summary(tmp_path / "ended")["lineages"]) == 1


def test_only_a_whole_pack_that_has_given_its_job_makes_another(old, case, tmp_path):
    job, pack = run_to(old, case, 5), tmp_path / "pack"
    parts = [("--part", f"{k}/2") for k in (2, 1)]
    for part in parts:
        old.command("pack", job, "--out", pack, *part)
    assert [unpack(old, pack, *part) for part in parts + parts] == ["2"] * 4
    assert "already made job 2" in old.command("unpack", pack).stderr
    assert unpack(old, pack) == "3"
    assert [status["state"] for status in old.json("queue")] == ["finished"] * 3


def test_a_running_job_is_packed_at_its_save_and_queued(old, new, case, tmp_path):
    job = old.submit(case(time={"steps": 10**8}, checkpoint={"every_steps": 50}), "--workers", 4)
    for step in 0, 100:  # the second pack replaces the first
        old.wait_for(job, lambda status: status["saved_step"] > step)
        saved = int(old.command("pack", job, "--out", tmp_path / "pack").stdout.split()[-1])
    assert len(list((tmp_path / "pack").iterdir())) == 3
    moved = unpack(new, tmp_path / "pack")
    rows = []
    for cluster, own in (old, job), (new, moved):
        cluster.wait_for(own, lambda status: status["saved_step"] >= saved + 50)
        cluster.command("cancel", own)
        table = cluster.export(own, tmp_path / f"out-{own}", "--no-fields") / "diagnostics.csv"
        rows.append(table.read_text().splitlines()[:saved + 51])
    assert rows[0] == rows[1]


@pytest.mark.parametrize("start", ["built in", "file", "job"])
def test_a_job_that_has_not_begun_is_packed_with_its_start(old, new, case, tmp_path, start):
    first = run_to(old, case, 5)
    old.export(first, tmp_path / "first")
    initial = {"built in": {}, "file": {"kind": "file", "path": "first/final.h5"},
               "job": {"kind": "job", "job": first}}[start]
    blocker = old.submit(case(time={"steps": 10**8}, resources={"layout": [2, 2]}))
    old.wait_for(blocker, "running")
    job = old.submit(case(time={"steps": 9}, initial=initial, resources={"layout": [2, 2]}))
    assert old.command("pack", job, "--out", tmp_path / "pack").stdout.endswith("step 0\n")
    old.command("cancel", blocker)
    assert new.watch(unpack(new, tmp_path / "pack")) == old.watch(job)


def test_a_shard_too_large_for_a_coordinator_goes_straight_to_its_worker(old, case, tmp_path):
    job = old.submit(case(grid={"size": [6.0, 2.0, 3.0], "cells": [192, 96, 160]},
                          time={"steps": 1}, initial={"kind": "synthetic"}), "--workers", 1)
    assert old.wait_for(job)["last_save"]["bytes"] > 64 << 20
    old.command("pack", job, "--out", tmp_path / "pack")
    with relayed(old, tmp_path / "relay", lambda _, forward: forward()) as user:
        assert "over 64 MiB" in user.command("unpack", tmp_path / "pack", status=1).stderr
    assert unpack(old, tmp_path / "pack") == "2"
    assert old.status("2")["state"] == "finished"


def flip(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


def test_a_damaged_or_partial_pack_is_refused_with_the_cause(old, case, tmp_path):
    job, pack, later = run_to(old, case, 20), tmp_path / "pack", tmp_path / "later"
    for part in "1/2", "2/2":
        old.command("pack", job, "--out", pack, "--part", part)
    extend(old, job, 21)
    old.command("pack", job, "--out", later, "--part", "2/2")
    assert "another pack" in old.command("pack", job, "--out", pack, status=2).stderr

    faults = [
        ("part-2*.index", lambda path: path.unlink(), "these are missing: 2"),
        ("part-2*.data", lambda path: path.unlink(), "is missing"),
        ("part-1*.rows", lambda path: path.unlink(), "is missing"),
        ("part-1*.data", lambda path: path.write_bytes(path.read_bytes()[:-1]), "should have"),
        ("part-2*.data", lambda path: flip(path, -1), "checksum of shard 1 of records"),
        ("part-1*.data", lambda path: flip(path, 9), "checksum of shard 0 of save"),
        ("part-1*.rows", lambda path: flip(path, 100), "fails its checksum"),
        ("part-1*.index", lambda path: flip(path, 500), "fails its checksum"),
        ("part-1*.index", lambda path: path.write_bytes(b""), "fails its checksum"),
        ("part-2*.index", lambda path: shutil.copy(later / path.name, path), "two packs"),
        ("part-1*.index", lambda path: shutil.rmtree(path.parent), "holds no pack"),
    ]
    for number, (name, spoil, cause) in enumerate(faults):
        spoil(next(shutil.copytree(pack, tmp_path / str(number)).glob(name)))
        assert cause in old.command("unpack", tmp_path / str(number), status=2).stderr
    assert len(old.json("queue")) == 1


def test_a_smaller_cluster_needs_another_count_and_says_what_that_changes(
        old, start_cluster, case, tmp_path):
    job = old.submit(case(time={"steps": 10**8}, resources={"workers": 4, "min_workers": 4}))
    old.wait_for(job, lambda status: status["step"] > 0)
    old.command("pause", job)
    old.command("pack", job, "--out", tmp_path / "pack")
    small = start_cluster(workers=2, folder="small")
    assert "--workers" in small.command("unpack", tmp_path / "pack", status=3).stderr
    done = small.command("unpack", tmp_path / "pack", "--workers", 2)
    assert "round-off" in done.stderr
    saved = old.status(job)["saved_step"]
    status = small.wait_for(done.stdout.strip(), lambda status: status["step"] > saved)
    assert status["lineage"] == 2


def test_an_unpacking_goes_on_under_a_new_leader(old, new, case, tmp_path):
    job, asked = run_to(old, case, 27), []
    old.command("pack", job, "--out", tmp_path / "pack")

    def hook(path, forward):
        asked.append(path)
        if path.endswith("/2/sent") and asked.count(path) == 1 and "/save-2-1-27/" in path:
            new.kill(new.nodes(role="coordinator")[0])
            new.up()
        return forward()

    with relayed(new, tmp_path / "relay", hook, direct=True) as user:
        moved = unpack(user, tmp_path / "pack")
    assert asked.count("/v1/uploads/save-2-1-27/2/place") > 1
    assert results(new, moved, tmp_path / "moved") == results(old, job, tmp_path / "stayed")


def test_a_pack_replaces_only_one_that_led_to_it(start_cluster, case, tmp_path):
    cluster, pack = start_cluster(workers=2), tmp_path / "pack"
    job = cluster.submit(case(time={"steps": 10}), "--workers", 2)
    cluster.wait_for(job)
    cluster.command("pack", job, "--out", pack)
    cluster.down()
    shutil.copytree(cluster.folder, tmp_path / "backup")
    extend(cluster.up(), job, 20)
    cluster.command("pack", job, "--out", pack)
    later = {path: path.read_bytes() for path in pack.glob("part-*")}

    def is_refused():
        return "at step 20" in cluster.command("pack", job, "--out", pack, status=2).stderr

    restore(cluster, tmp_path / "backup")
    assert is_refused()
    cluster.command("resize", job, "--workers", 1)  # which changes the round-off
    extend(cluster, job, 30)
    assert is_refused()
    assert {path: path.read_bytes() for path in pack.glob("part-*")} == later


@pytest.mark.parametrize("output", ["snapshot_times=[0.15]", "probes=[[1.0, 0.0, 1.0]]"])
def test_a_pack_gives_up_output_only_if_its_user_has(start_cluster, case, tmp_path, output):
    cluster, pack = start_cluster(workers=1), tmp_path / "pack"
    job = cluster.submit(case(time={"steps": 10, "dt": 0.01}))
    cluster.wait_for(job)
    cluster.down()
    shutil.copytree(cluster.folder, tmp_path / "backup")
    cluster.up().command("amend", job, "--set", "time.steps=20", "--set", f"output.{output}")
    extend(cluster, job, 20)
    cluster.command("pack", job, "--out", pack)
    spare = shutil.copytree(pack, tmp_path / "spare")
    extend(cluster, job, 25)
    cluster.command("archive", job, "--out", tmp_path / "archive")
    cluster.command("pack", job, "--out", spare)

    extend(restore(cluster, tmp_path / "backup"), job, 30)
    assert "the only copy" in cluster.command("pack", job, "--out", pack, status=2).stderr
    assert cluster.status(unpack(cluster, pack))["saved_step"] == 20


def test_a_pack_is_replaced_after_a_hundred_attempts(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(time={"steps": 5}, output={"probes": [[1.0, 0.0, 1.0]]}))
    cluster.wait_for(job)
    cluster.command("pack", job, "--out", tmp_path / "pack")
    cluster.command("archive", job, "--out", tmp_path / "archive")
    for steps in range(6, 107):
        extend(cluster, job, steps)
    cluster.command("pack", job, "--out", tmp_path / "pack")
    assert cluster.status(unpack(cluster, tmp_path / "pack"))["saved_step"] == 106


def test_a_pack_removes_what_a_killed_one_had_replaced(start_cluster, case, tmp_path):
    cluster, pack = start_cluster(workers=1), tmp_path / "pack"
    job = cluster.submit(case(time={"steps": 5}))
    cluster.wait_for(job)
    cluster.command("pack", job, "--out", tmp_path / "first")
    extend(cluster, job, 6)
    cluster.command("pack", job, "--out", pack)
    (pack / "part-1-of-1.mine.data").touch()
    names = set(pack.glob("part-*"))
    for path in tmp_path.glob("first/part-*.*.*"):
        shutil.move(path, pack)
    assert len(set(pack.glob("part-*"))) == len(names) + 2
    cluster.command("pack", job, "--out", pack)
    assert set(pack.glob("part-*")) == names
