"""Copies that a cluster keeps outside itself, in a folder or in S3."""

import os
import re
import shutil
from pathlib import Path

import pytest

from api import Api
from cluster import living_processes, wait_until
from s3_server import KEYS, running_s3_server
from test_joined_records import OUTPUT
from test_lost_saves import destroy
from test_packs import TABLES, extend, restore, results

ENDLESS = {"time": {"steps": 10**7}, "checkpoint": {"every_steps": 200}}


class InFolder:
    environment = None

    def __init__(self, path):
        self.address = str(path)

    def names(self, place):
        return sorted(os.path.relpath(Path(folder, name), place)
                      for folder, _, names in os.walk(place) for name in names)

    def change(self, file, how):
        Path(file).write_bytes(how(Path(file).read_bytes()))


class InS3:
    def __init__(self, server, prefix):
        self.server, self.address = server, f"s3://bucket/{prefix}"
        self.environment = server.environment()

    def names(self, place):
        return sorted(self.server.names_in(place.removeprefix("s3://")))

    def change(self, file, how):
        path = file.removeprefix("s3://")
        assert self.server.send("PUT", path, how(self.server.send("GET", path))) is not None


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    with running_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def s3(s3_server, tmp_path):
    yield InS3(s3_server, tmp_path.name)
    s3_server.mend()


@pytest.fixture
def folder(tmp_path):
    """Its name lets it have the faults of sick_disk.c."""
    return InFolder(tmp_path / "share" / "storage")


@pytest.fixture(params=["folder", "s3"])
def target(request):
    return request.getfixturevalue(request.param)


def keep(cluster, target, *arguments):
    cluster.command("cluster", "keep", target.address, *arguments, env=target.environment)


def kept_step(status):
    return status["kept"]["step"] if status["kept"] else 0


def kept_at_rest(cluster, job, state="finished"):
    return cluster.wait_for(job, lambda status: (
        status["state"] == state and kept_step(status) == status["saved_step"]))["kept"]


def settled_names(target, kept):
    """Once all but the two generations has been removed."""
    def names():
        found = target.names(kept["place"])
        counts = [sum(one.endswith(end) for one in found) for end in (".index", ".rows", ".claim")]
        return counts == [2, 4, 0] and found

    return wait_until(names)


def file_like(target, kept, pattern):
    name = [name for name in target.names(kept["place"]) if re.match(pattern, name)][-1]
    return f"{kept['place']}/{name}"


def shard_of(target, kept, step):
    return file_like(target, kept, rf"save-.*-{step}/.*\.data$")


def flip_a_bit(target, file):
    target.change(file, lambda data: data[:-1] + bytes([data[-1] ^ 1]))


def job_with_two_generations(cluster, case):
    job = cluster.submit(case(time={"steps": 20}, **TABLES), "--workers", 2)
    for steps in 30, 41:
        kept_at_rest(cluster, job)
        extend(cluster, job, steps)
    kept = kept_at_rest(cluster, job)
    assert kept["generations"] == [30, 41]
    return job, kept


def replace_all_disks(cluster):
    destroy(cluster, cluster.nodes(role="worker"))
    cluster.up()


def test_a_job_outlives_its_cluster(start_cluster, case, tmp_path, target):
    old = start_cluster(workers=3, folder="old")
    keep(old, target)
    job, kept = job_with_two_generations(old, case)
    assert "step 41, " in old.command("status", job).stdout.partition("kept copy")[2]
    assert kept["place"] in old.command("cluster", "keep").stdout
    wait_until(lambda: not any(name.startswith(f"save-{job}-1-20/")
                               for name in settled_names(target, kept)))
    old.command("cluster", "keep", "--off")
    extend(old, job, 50)
    unbroken = results(old, job, tmp_path / "unbroken")
    assert old.status(job)["kept"]["step"] == 41
    old.down()

    new = start_cluster(workers=2, folder="new")

    def unpack(place=kept["place"], **options):
        return new.command("unpack", place, env=target.environment, **options)

    assert kept["place"] in unpack(target.address, status=2).stderr
    for step in 41, 30:
        done = unpack()
        moved = done.stdout.strip()
        assert done.stderr == "" if step == 41 else "fails its checksum" in done.stderr
        assert new.wait_for(moved)["saved_step"] == step
        extend(new, moved, 50)
        assert results(new, moved, tmp_path / f"from-{step}") == unbroken
        flip_a_bit(target, shard_of(target, kept, step))
    assert "no whole generation" in unpack(status=2).stderr
    assert len(new.json("queue")) == 2


@pytest.mark.parametrize("target", ["folder"], indirect=True)
def test_a_job_that_loses_every_disk_goes_on_by_itself(start_cluster, case, tmp_path, target):
    cluster = start_cluster(workers=3)
    keep(cluster, target)
    (whole, _), (damaged, kept) = (job_with_two_generations(cluster, case) for _ in range(2))
    before = results(cluster, whole, tmp_path / "before")
    flip_a_bit(target, shard_of(target, kept, 41))
    file = case(resources={"layout": [1, 2]}, output={**TABLES["output"], "planes": []},
                **ENDLESS)
    running = cluster.submit(file)
    status = cluster.wait_for(running, lambda status: 0 < kept_step(status) < status["saved_step"])
    replace_all_disks(cluster)

    twin = cluster.finish_with_a_twin(running, file, cluster.status(running)["step"])
    assert results(cluster, running, tmp_path / "a") == results(cluster, twin, tmp_path / "b")
    fetched = re.findall(r"step (\d+) has been fetched", cluster.command("logs", running).stdout)
    assert max(map(int, fetched)) >= kept_step(status)
    for job in whole, damaged:
        cluster.wait_for(job, lambda status: status["protection"]["workers"] == 2)
        assert results(cluster, job, tmp_path / job) == before
    assert "computed again" not in cluster.command("logs", whole).stdout
    told = cluster.command("logs", damaged).stdout
    assert "fails its checksum" in told and "step 30 has been fetched" in told

    cluster.wait_for(damaged, lambda status: not status["warnings"])
    assert cluster.command("unpack", kept["place"], env=target.environment).stderr == ""


def prefers_to_compute_lost_output_again(cluster, folder, kept):
    """Unless the generation before is damaged too. It leaves the place as it was."""
    files = file_like(folder, kept, "records-.*-41/"), shard_of(folder, kept, 30)
    for file, step in zip(files, (30, 41)):
        flip_a_bit(folder, file)
        done = cluster.command("unpack", kept["place"])
        assert cluster.wait_for(done.stdout.strip())["saved_step"] == step
        assert ("lacks planes and probes" in done.stderr) == (step == 41)
    for file in files:
        flip_a_bit(folder, file)


def test_damage_to_shared_files_costs_no_save_and_is_mended(start_cluster, case, tmp_path, folder):
    cluster = start_cluster(workers=2)
    keep(cluster, folder)
    job, kept = job_with_two_generations(cluster, case)
    settled_names(folder, kept)
    prefers_to_compute_lost_output_again(cluster, folder, kept)

    whole = results(cluster, job, tmp_path / "whole")
    first, *others = cluster.status(job)["snapshots"]
    files = [shard_of(folder, kept, first), *map(str, Path(kept["place"], "rows").iterdir())]
    sound = [Path(file).read_bytes() for file in files]
    for file in files:
        flip_a_bit(folder, file)

    done = cluster.command("unpack", kept["place"])
    assert f"lacks its snapshot of step {first}," in done.stderr
    status = cluster.wait_for(done.stdout.strip())
    assert (status["saved_step"], status["snapshots"]) == (41, others)
    rest = results(cluster, done.stdout.strip(), tmp_path / "rest")
    assert len(rest) == len(whole) - 1 and rest.items() <= whole.items()

    cluster.command("cluster", "keep", "--every", 1)
    wait_until(lambda: [Path(file).read_bytes() for file in files] == sound)
    assert "fails its checksum" in cluster.command("logs", job).stdout
    assert cluster.wait_for(job, lambda now: not now["warnings"])["kept"]["generations"] == [30, 41]
    done = cluster.command("unpack", file_like(folder, kept, r"kept-.*-step-30-.*\.index"))
    assert done.stderr == "" and cluster.wait_for(done.stdout.strip())["saved_step"] == 30


def test_a_file_that_cannot_be_read_is_written_again(start_cluster, case, sick_disks, folder):
    cluster = start_cluster(workers=2)
    keep(cluster, folder)
    job, kept = job_with_two_generations(cluster, case)
    settled_names(folder, kept)
    files = [Path(shard_of(folder, kept, 41)), Path(file_like(folder, kept, "rows/"))]
    for file in files:
        file.chmod(0o1644)
    assert "Trying step 30" in cluster.command("unpack", kept["place"]).stderr
    cluster.command("cluster", "keep", "--every", 1)
    wait_until(lambda: not any(file.stat().st_mode & 0o1000 for file in files))
    assert "Input/output error" in cluster.command("logs", job).stdout


def test_a_restored_cluster_leaves_later_copies_as_they_are(start_cluster, case, tmp_path, folder):
    cluster = start_cluster(workers=2)
    keep(cluster, folder)
    job = cluster.submit(case(time={"steps": 20}))
    kept_at_rest(cluster, job)
    cluster.down()
    shutil.copytree(cluster.folder, tmp_path / "backup")
    extend(cluster.up(), job, 40)
    later = kept_at_rest(cluster, job)
    wait_until(lambda: not list(Path(later["place"]).glob("*.claim")))  # nothing else is to go
    names = folder.names(later["place"])
    extend(restore(cluster, tmp_path / "backup"), job, 30)
    assert kept_at_rest(cluster, job)["place"] != later["place"]
    assert folder.names(later["place"]) == names


def test_a_cluster_leaves_the_generations_that_it_was_started_with(start_cluster, case, tmp_path,
                                                                   folder):
    """A plain restart stands for a copy on snapshots of the volumes, which it cannot tell from."""
    cluster = start_cluster(workers=2)
    keep(cluster, folder)
    job, kept = job_with_two_generations(cluster, case)
    shown, place = settled_names(folder, kept), Path(kept["place"])
    before = results(cluster, job, tmp_path / "before")
    cluster.down()
    shutil.copytree(cluster.folder, tmp_path / "original")
    cluster.up().command("archive", job, "--out", tmp_path / "archive")
    for steps in 50, 60, 70:
        extend(cluster, job, steps)
        assert kept_at_rest(cluster, job)["place"] == str(place)
    wait_until(lambda: not list(place.glob("*-step-50-*.index")))
    older, latest = (place / name for name in shown if name.endswith(".index"))
    for index in older, latest:
        assert cluster.command("unpack", index).stderr == ""

    # Neither is preferred to a recent one that only lacks some output.
    for file in shard_of(folder, kept, 70), file_like(folder, kept, "records-.*-60/"):
        flip_a_bit(folder, file)
    assert cluster.status(cluster.command("unpack", place).stdout.strip())["saved_step"] == 60

    older.unlink()
    extend(cluster, job, 71)
    wait_until(lambda: not list(place.glob("save-*-30")))
    replace_all_disks(restore(cluster, tmp_path / "original"))
    assert results(cluster, job, tmp_path / "after") == before


def goes_on_despite(cluster, job, words):
    status = cluster.wait_for(job, lambda status: re.search(words, status["kept_trouble"] or ""))
    assert status["kept_trouble"] in status["warnings"]
    cluster.wait_for(job, lambda later: later["saved_step"] > status["saved_step"])


def catches_up(cluster, job):
    saved = cluster.status(job)["saved_step"]
    status = cluster.wait_for(job, lambda now: kept_step(now) >= saved and not now["kept_trouble"])
    assert status["attempt"] == 1


def test_a_failing_server_is_reported_and_stops_nothing(start_cluster, case, tmp_path, s3):
    cluster, server = start_cluster(workers=2), s3.server
    refusal = cluster.command("cluster", "keep", s3.address, status=2,
                              env=server.environment("reader"))
    assert "AccessDenied" in refusal.stderr
    assert cluster.json("cluster", "keep")["target"] is None
    keep(cluster, s3, "--every", 1)
    job = cluster.submit(case(**ENDLESS), "--workers", 1)
    catches_up(cluster, job)
    key = KEYS["writer"][0].encode()
    for fault, value, words in [
            ("is_absent", True, "cannot be written"),
            ("changed", lambda data: data.replace(key, key.lower()), "access is denied"),
            ("holds_up", lambda data: b".data HTTP" in data, "slow to write")]:
        setattr(server, fault, value)
        goes_on_despite(cluster, job, words)
        assert b"\nmillrace_jobs_with_kept_trouble 1" in Api.leader(cluster).get("/metrics")[1]
        server.mend()
        catches_up(cluster, job)
    assert b"\nmillrace_job_kept_age_seconds{" in Api.leader(cluster).get("/metrics")[1]

    cluster.command("pause", job)
    place = kept_at_rest(cluster, job, "paused")["place"]
    texts = [str([cluster.status(job), cluster.json("logs", job), cluster.json("cluster", "keep"),
                  [line for _, line in living_processes() if str(tmp_path) in line]]).encode()]
    cluster.down()
    texts += [server.send("GET", f"{place[5:]}/{name}") or b"" for name in s3.names(place)]
    texts += [path.read_bytes() for path in cluster.folder.rglob("*") if path.is_file()]
    assert not any(secret.encode() in text for secret in KEYS["writer"] for text in texts)


def test_a_failing_share_is_reported_and_stops_nothing(start_cluster, case, sick_disks, folder):
    cluster, share = start_cluster(workers=2, coordinators=3), Path(folder.address).parent
    keep(cluster, folder, "--every", 1)
    job = cluster.submit(case(**ENDLESS), "--workers", 1)
    cluster.wait_for(job, kept_step)
    for fault, words in ("full", "No space left"), ("garbles", "data does not read back"):
        (share / fault).touch()
        goes_on_despite(cluster, job, words)
        (share / fault).unlink()
    away = Path(folder.address).rename(share / "unmounted")
    goes_on_despite(cluster, job, "No such file")
    assert not Path(folder.address).exists()

    (share / "hangs").touch()
    away.rename(folder.address)
    cluster.kill(cluster.nodes(leader=True)[0])
    goes_on_despite(cluster, job, "slow to write|does not answer")
    (share / "hangs").unlink()
    catches_up(cluster, job)
    assert len(set(os.listdir(folder.address)) - {".millrace-target"}) == 1


def test_failed_copies_do_not_fill_the_target(start_cluster, case, folder):
    cluster = start_cluster(workers=1)
    keep(cluster, folder)
    job = cluster.submit(case(**ENDLESS))
    place = Path(cluster.wait_for(job, kept_step)["kept"]["place"])
    committed, seen = set(place.glob("save-*")), set()
    shutil.rmtree(place / "rows")
    (place / "rows").touch()  # so each copy fails after it has written its save
    cluster.command("cluster", "keep", "--every", 1)
    wait_until(lambda: seen.update(place.glob("save-*")) or len(seen) > 4)
    wait_until(lambda: len(set(place.glob("save-*"))) <= 2, timeout=60)
    assert committed <= set(place.glob("save-*"))


def test_a_large_shard_goes_in_parts_with_the_nodes_own_keys(start_cluster, case, tmp_path, s3,
                                                             monkeypatch):
    without_keys = {name: value for name, value in s3.environment.items() if "ACCESS" not in name}
    for name in s3.environment.keys() - without_keys.keys():
        monkeypatch.setenv(name, s3.environment[name])
    cluster = start_cluster(workers=1)
    cluster.command("cluster", "keep", f"{s3.address}/a b+ø", env=without_keys)
    job = cluster.submit(case(grid={"size": [6.283, 2.0, 3.142], "cells": [96, 48, 96]},
                              time={"steps": 2}))
    place = kept_at_rest(cluster, job)["place"]
    assert cluster.status(job)["last_save"]["bytes"] > 8 << 20
    done = cluster.command("unpack", place, env=s3.server.environment("reader"))
    assert done.stderr == ""
    assert (results(cluster, done.stdout.strip(), tmp_path / "a")
            == results(cluster, job, tmp_path / "b"))


def test_only_the_administrator_sends_workers_to_a_place(start_cluster, case, tmp_path, folder):
    cluster = start_cluster(workers=2)
    cluster.command("user", "add", "ada", "--out", tmp_path / "ada")
    user = type(cluster)(tmp_path / "ada")
    for arguments in [folder.address], ["--off"], ["--every", 5]:
        assert "only the administrator" in user.command(
            "cluster", "keep", *arguments, status=None).stderr
    assert not Path(folder.address).exists()
    for arguments in ["off"], ["--every", 5], [folder.address, "--every", 0], ["ftp://a/b"]:
        cluster.command("cluster", "keep", *arguments, status=2)
    keep(cluster, folder)
    job, kept = job_with_two_generations(user, case)

    # Output is written once, and a file that has gone is written again.
    settled_names(folder, kept)
    gone = Path(shard_of(folder, kept, user.status(job)["snapshots"][0]))
    gone.unlink()
    others = [*gone.parent.iterdir(), Path(file_like(folder, kept, "records-.*-41/"))]
    written = [path.stat().st_mtime_ns for path in others]
    extend(user, job, 45)
    assert kept_at_rest(user, job)["generations"] == [41, 45]
    assert gone.exists() and [path.stat().st_mtime_ns for path in others] == written
    assert f"{gone.name} is missing" in user.command("logs", job).stdout

    assert user.command("unpack", kept["place"]).stderr == ""
    done = user.command("unpack", shutil.move(kept["place"], tmp_path / "own"))
    assert "so it is read from here" in done.stderr
    assert results(user, done.stdout.strip(), tmp_path / "a") == results(user, job, tmp_path / "b")


@pytest.mark.long
def test_records_that_were_joined_in_an_outage_are_computed_again(start_cluster, case, tmp_path,
                                                                  folder):
    cluster = start_cluster(workers=2)
    keep(cluster, folder, "--every", 2)
    job = cluster.submit(case(time={"steps": 2, "dt": 0.01}, checkpoint={"every_steps": 1},
                              output=OUTPUT), "--workers", 2)
    kept_at_rest(cluster, job)
    away = Path(folder.address).rename(tmp_path / "unmounted")
    extend(cluster, job, 6)
    cluster.command("resize", job, "--workers", 1)
    cluster.command("extend", job, "--steps", 10**6)

    def joined():
        return list(cluster.folder.glob("*/*/storage/records-1-??????????-*"))

    wait_until(lambda: joined() and not list(cluster.folder.glob("*/*/storage/records-1-2-*")))
    cluster.command("pause", job)
    cluster.wait_for(job, "paused")
    before = results(cluster, job, tmp_path / "before")
    cluster.down()
    for path in joined():
        shutil.rmtree(path)
    away.rename(folder.address)
    cluster.up()
    wait_until(lambda: "joined again" in cluster.command("logs", job).stdout)
    cluster.wait_for(job, lambda now: now["protection"]["workers"] == 1 and not now["kept_trouble"])
    assert results(cluster, job, tmp_path / "after") == before
