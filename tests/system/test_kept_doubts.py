"""Nothing of a kept copy is deleted, left out or vouched for on a guess."""

import itertools
import re
import shutil
from pathlib import Path

import pytest

import test_kept_copies
from cluster import wait_until
from relay import relayed
from s3_server import KEYS
from test_damaged_records import flip
from test_kept_copies import (file_like, flip_a_bit, job_with_two_generations, keep, kept_at_rest,
                              kept_step, settled_names, shard_of)
from test_packs import extend

folder, s3, s3_server = test_kept_copies.folder, test_kept_copies.s3, test_kept_copies.s3_server
UNREADABLE, READABLE = 0o1644, 0o644  # to sick_disk.c
KEY = KEYS["writer"][0].encode()


@pytest.fixture
def twice_kept(start_cluster, case, sick_disks, folder):
    cluster = start_cluster(workers=2)
    keep(cluster, folder)
    job, kept = job_with_two_generations(cluster, case)
    settled_names(folder, kept)
    return cluster, job, kept


def await_trouble(cluster, job, words):
    return cluster.wait_for(job, lambda status: words in (status["kept_trouble"] or ""), 60)


def test_an_unreadable_index_costs_no_file_and_stops_no_copy(twice_kept, folder):
    cluster, job, kept = twice_kept
    index = Path(file_like(folder, kept, "kept-.*-step-41-"))
    index.chmod(UNREADABLE)
    garbles = Path(folder.address).with_name("garbles")
    garbles.touch()
    extend(cluster, job, 45)
    assert kept_step(await_trouble(cluster, job, "does not read back")) == 41
    assert len(list(index.parent.glob("save-*-41/*.data"))) == 2
    garbles.unlink()
    assert kept_at_rest(cluster, job)["generations"] == [41, 45]
    await_trouble(cluster, job, "could not be read back")
    index.chmod(READABLE)
    keep(cluster, folder)
    cluster.wait_for(job, lambda status: not status["warnings"])
    assert cluster.command("unpack", index).stderr == ""


def test_the_older_save_is_read_back_until_there_is_a_verdict(twice_kept, folder):
    cluster, job, kept = twice_kept
    shard = Path(shard_of(folder, kept, 30))
    flip_a_bit(folder, shard)
    shard.chmod(UNREADABLE)
    cluster.command("cluster", "keep", "--every", 1)
    assert await_trouble(cluster, job, "Input/output")["kept"]["generations"] == [30, 41]
    shard.chmod(READABLE)
    cluster.wait_for(job, lambda now: now["kept"]["generations"] == [41] and not now["warnings"])
    assert "fails its checksum" in cluster.command("logs", job).stdout


def test_unpack_gives_nothing_up_on_a_guess(twice_kept, folder, tmp_path):
    cluster, job, kept = twice_kept
    cluster.command("cluster", "keep", "--off")
    snapshots = cluster.status(job)["snapshots"]
    shard = Path(shard_of(folder, kept, snapshots[0]))
    shard.chmod(UNREADABLE)
    assert "may be sound" in cluster.command("unpack", kept["place"], status=2).stderr
    assert len(cluster.json("queue")) == 1
    shard.chmod(READABLE)
    made = []

    def stall(path, forward):
        if path.endswith("/fetch"):
            return 200, b'{"is_done": true, "error": "it is not mounted there"}'
        answer = forward()
        if path.endswith("/place") and not made:
            made.append(cluster.command("unpack", kept["place"]).stdout.strip())
            shutil.rmtree(kept["place"])
        return answer

    with relayed(cluster, tmp_path / "user", stall) as user:
        user.command("unpack", kept["place"], status=None)
    assert cluster.status(made[0])["snapshots"] == snapshots


def test_a_snapshot_whose_manifest_is_lost_stays_in_each_generation(twice_kept):
    cluster, job, kept = twice_kept
    snapshots = cluster.status(job)["snapshots"]
    offsets = iter(range(200, 210))

    def loses_it():  # etcd writes its database lazily, and may have a later version in its log
        cluster.down()
        key, offset = f"inline/dataset/{job}/1.{snapshots[0]}.0".encode(), next(offsets)
        for path in [*cluster.folder.rglob("snap/db"), *cluster.folder.rglob("spare-log")]:
            if key in path.read_bytes():
                flip(path, key, offset)
        return "lost the manifest" in str(cluster.up().status(job)["warnings"])

    wait_until(loses_it)
    for steps in 42, 43:
        extend(cluster, job, steps)
        kept_at_rest(cluster, job)
    done = cluster.command("unpack", kept["place"])
    status = cluster.wait_for(done.stdout.strip())
    assert (status["saved_step"], status["snapshots"], done.stderr) == (43, snapshots, "")


def test_an_empty_mount_point_takes_no_copy(start_cluster, case, folder):
    cluster, point = start_cluster(workers=1), Path(folder.address)
    keep(cluster, folder)
    share = point.rename(point.with_name("unmounted"))
    point.mkdir()
    job = cluster.submit(case(time={"steps": 2}))
    assert await_trouble(cluster, job, "may not be mounted")["kept"] is None
    share.rename(point)  # which takes an empty folder
    kept_at_rest(cluster, job)
    (point / ".millrace-target").unlink()  # as a purge of old files does
    extend(cluster, job, 4)
    kept_at_rest(cluster, job)


def test_python_warns_of_a_deleted_job_that_has_no_copy(start_cluster, case, folder, package):
    cluster = start_cluster(workers=1)
    keep(cluster, folder)
    shutil.rmtree(folder.address)
    job = cluster.submit(case(time={"steps": 2}))
    cluster.wait_for(job)
    with pytest.warns(UserWarning, match="job 1 is deleted, but it has no kept copy"):
        package.Cluster(cluster.folder).delete(job)


def test_a_later_index_by_a_known_leader_is_anothers(twice_kept, folder):
    """So it is for records from a snapshot that was taken while that leader was copying."""
    cluster, job, kept = twice_kept
    garbles, place = Path(folder.address).with_name("garbles"), Path(kept["place"])
    garbles.touch()
    extend(cluster, job, 45)
    await_trouble(cluster, job, "does not read back")
    cluster.command("cluster", "keep", "--off")
    cluster.down()
    garbles.unlink()
    _, number, _, _, leader = max(place.glob("*.claim")).stem.split("-")
    later = place / f"kept-{int(number) + 1:06}-step-500-{leader}.index"
    later.touch()
    keep(cluster.up(), folder)
    assert kept_at_rest(cluster, job)["place"] != str(place)
    assert later.exists()


def fail_each_call(cluster, case, target, fail, calls, is_for_good, numbers):
    """fail(first, last) makes those calls fail from now on, and calls() counts them."""
    keep(cluster, target, "--every", 1)
    job = cluster.submit(case(time={"steps": 1}))
    kept_at_rest(cluster, job)

    def has_what_is_shown():
        kept = cluster.status(job)["kept"]
        names = "\n".join(target.names(kept["place"]))
        if cluster.status(job)["kept"]["date"] != kept["date"]:
            return False
        for step in kept["generations"]:
            assert re.search(rf"(?m)-step-{step}-.*index$(?s:.*)^save-.*-{step}/.*data$", names)
        assert len(re.findall(r"(?m)\.rows$", names)) >= 2 * len(kept["generations"])
        return kept["generations"]

    for step, number in enumerate(numbers, 2):
        fail(number, 10**9 if is_for_good else number)
        extend(cluster, job, step)
        cluster.wait_for(job, lambda now: kept_step(now) == step or now["kept_trouble"])
        assert step - 1 in wait_until(has_what_is_shown)
        made, has_ended = calls(), kept_step(cluster.status(job)) == step
        fail(0, 0)
        cluster.wait_for(job, lambda now: kept_step(now) == step and not now["kept_trouble"])
        assert wait_until(has_what_is_shown) == [step - 1, step]
        if has_ended and made < number:
            break
    assert number > 15
    done = cluster.command("unpack", cluster.status(job)["kept"]["place"], env=target.environment)
    assert cluster.wait_for(done.stdout.strip())["saved_step"] == step


@pytest.mark.parametrize("third", [1, 2, 3])
@pytest.mark.parametrize("is_for_good", [False, True])
def test_no_failed_call_to_a_folder_costs_a_generation(start_cluster, case, folder, library,
                                                       monkeypatch, is_for_good, third):
    monkeypatch.setenv("TARGET", folder.address)
    monkeypatch.setenv("LD_PRELOAD", library("failing_calls"))
    file = Path(f"{folder.address}.calls")

    def fail(first, last):
        file.with_suffix(".new").write_text(f"{first} {last}".ljust(32))
        file.with_suffix(".new").rename(file)

    fail_each_call(start_cluster(workers=1), case, folder, fail,
                   lambda: file.stat().st_size - 32, is_for_good, itertools.count(third, 3))


@pytest.mark.parametrize("is_for_good", [False, True])
def test_no_failed_request_to_s3_costs_a_generation(start_cluster, case, s3, is_for_good):
    seen = []

    def fail(first, last):
        def changed(data):
            if not re.search(KEY + rb"/\d+/eu-north-1", data):  # the test's own have another region
                return data
            seen.append(data)
            return data.replace(KEY, KEY.lower()) if first <= len(seen) <= last else data

        seen.clear()
        s3.server.changed = changed

    fail_each_call(start_cluster(workers=1), case, s3, fail, lambda: len(seen), is_for_good,
                   itertools.count(1))


def test_a_shard_that_is_under_way_goes_on_with_renewed_keys(start_cluster, case, s3):
    """The region stands for the keys, since it is in each signature."""
    cluster, heads = start_cluster(workers=1), []

    def note(data):
        heads.extend(re.findall(rb"(?s)(\w+) \S+\.data HTTP.*?/(eu-\w+-1)/", data))
        return b"PUT" in data and b".data HTTP" in data

    keep(cluster, s3)
    s3.server.holds_up = note
    job = cluster.submit(case(time={"steps": 2}))
    wait_until(lambda: (b"PUT", b"eu-north-1") in heads)
    s3.environment["AWS_REGION"] = "eu-west-1"
    keep(cluster, s3, "--every", 1)

    def seconds_taken():
        return int(await_trouble(cluster, job, "slow to write")["kept_trouble"].split()[-4])

    renewed = seconds_taken()
    wait_until(lambda: seconds_taken() > renewed + 8)  # the worker is told within two
    s3.server.holds_up = lambda data: note(data) and False
    kept_at_rest(cluster, job)
    assert (b"GET", b"eu-west-1") in heads and (b"PUT", b"eu-west-1") not in heads


def test_a_shard_that_reads_back_wrongly_is_written_again_with_no_removal(start_cluster, case, s3):
    """A removal could arrive after the sound shard."""
    cluster, spoilt = start_cluster(workers=1), []

    def spoils_the_first(data):
        if not spoilt and data.startswith(b"GET ") and any(
                ".data " in head for head in s3.server.changes):
            spoilt.append(name := data.split()[1].decode())
            s3.change(f"s3:/{name}", lambda shard: bytes(len(shard)))

    keep(cluster, s3)
    s3.server.changes.clear()
    s3.server.holds_up = spoils_the_first
    job = cluster.submit(case(time={"steps": 2}))
    kept_at_rest(cluster, job)
    assert any(s3.server.send("GET", spoilt[0][1:]))
    assert not any(head.startswith(f"DELETE {spoilt[0]} ") for head in s3.server.changes)
