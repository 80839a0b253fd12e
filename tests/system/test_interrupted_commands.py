"""Commands whose requests meet a fault: they go on, and end with the right exit status."""

import itertools
import json
import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import numpy as np
import pytest

from builds import with_sick_disks
from cluster import BINARY, background, read_rows, wait_until
from relay import Hangup, relayed

READ = "/v1/datasets/read"
SLABS = 12  # of 2^18 points, in the field that is uploaded


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(workers=4)


@pytest.fixture
def job(cluster, case):
    job = cluster.submit(case(resources={"layout": [2, 2]}, output={"snapshot_times": [0.5]}))
    cluster.wait_for(job)
    return job


@pytest.fixture
def relay(cluster, tmp_path):
    numbers = itertools.count()
    return lambda hook: relayed(cluster, tmp_path / f"relay-{next(numbers)}", hook)


def files_in(folder):
    return {str(path.relative_to(folder)): path.is_dir() or path.read_bytes()
            for path in folder.rglob("*")}


def at_read(number, action):
    """A hook that does `action` before that read, and counts the reads in its `reads`.

    A part of p is made from two arrays, which count as one read.
    """
    numbers = itertools.count()

    def hook(path, forward):
        if path == READ and json.loads(forward.args[2])["array"] != "p_before":
            hook.reads += 1
            if next(numbers) == number:
                action()
        return forward()

    hook.reads = 0
    return hook


def test_an_export_soon_asks_again_when_a_coordinator_falls_silent(cluster, job, relay, tmp_path):
    ended = threading.Event()

    def say_nothing():
        ended.wait()
        raise Hangup

    with relay(at_read(8, say_nothing)) as user:
        user.command("export", job, "--out", tmp_path / "out", timeout=45)
        ended.set()
    assert files_in(tmp_path / "out") == files_in(cluster.export(job, tmp_path / "calm"))


def test_an_export_waits_for_what_is_lost_meanwhile_and_made_again(cluster, job, relay, tmp_path):
    calm = files_in(cluster.export(job, tmp_path / "calm"))
    cluster.command("cluster", "keep", tmp_path / "kept")
    step = cluster.wait_for(job, lambda status: status["kept"])["saved_step"]

    def lose_every_copy():
        for file in cluster.folder.glob(f"nodes/*/storage/save-*-{step}/*"):
            file.unlink()

    with relay(at_read(0, lose_every_copy)) as user:
        assert files_in(user.export(job, tmp_path / "out"))["final.h5"] == calm["final.h5"]


@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_an_export_waits_for_machines_that_are_down(cluster, job, relay, tmp_path, role):
    calm = files_in(cluster.export(job, tmp_path / "calm"))
    nodes = cluster.nodes(role=role)
    with relay(at_read(12, lambda: [cluster.kill(node) for node in nodes])) as user, background(
            "export", job, "--out", tmp_path / "out", "--cluster", user.folder,
            stderr=subprocess.PIPE) as export:
        assert "out of reach" in export.stderr.readline()
        assert export.stderr.readline().startswith("Waiting: ")
        cluster.up()
        assert export.wait() == 0, export.stderr.read()
    assert files_in(tmp_path / "out") == calm


def test_an_export_waits_for_them_though_another_has_lost_its_copies(cluster, job, relay, tmp_path):
    calm = files_in(cluster.export(job, tmp_path / "calm"))
    emptied, *others = cluster.nodes(role="worker")

    def leave_no_copy_in_reach():
        for node in others:
            cluster.kill(node)
        for shard in list(Path(emptied["data_dir"]).rglob("*.shard")):
            shard.unlink()

    with relay(at_read(12, leave_no_copy_in_reach)) as user, background(
            "export", job, "--out", tmp_path / "out", "--cluster", user.folder,
            stderr=subprocess.PIPE) as export:
        assert any(line.startswith("Waiting: ") and "is missing" in line for line in export.stderr)
        cluster.up()
        assert export.wait() == 0, export.stderr.read()
    assert files_in(tmp_path / "out") == calm


def kill_export_at(note, job, relay, out, *options):
    """Kills an export once that note shows some of a file to be written, and not all."""
    def slowly(path, forward):
        if path == READ and note.with_suffix(".part").exists():
            with one_at_a_time:
                time.sleep(0.2)
                if note.exists():
                    raise Hangup
        return forward()

    one_at_a_time = threading.Lock()
    with relay(slowly) as user, background(
            "export", job, "--out", out, "--cluster", user.folder, *options):
        wait_until(note.exists)
    return json.loads(note.read_text())["parts"]


def test_an_export_that_was_killed_goes_on_where_it_was(cluster, job, relay, tmp_path):
    with relay(whole := at_read(None, None)) as user:
        calm = files_in(user.export(job, tmp_path / "calm"))
    snapshot = next((tmp_path / "calm" / "snapshots").glob("*.h5")).name
    out = tmp_path / "out"
    parts = kill_export_at(out / "snapshots" / ".unfinished" / f"{snapshot}.json", job, relay, out)
    assert not (out / "snapshots" / snapshot).exists()
    final_parts = 4 * 2  # each variable of each line of pencils
    for name in "statistics.h5.0123abcd.partial", "mine.partial":
        (out / name).write_bytes(b"half")

    with relay(rest := at_read(None, None)) as user:
        assert files_in(user.export(job, out)) == {**calm, "mine.partial": b"half"}
    assert rest.reads == whole.reads - final_parts - parts


@pytest.mark.parametrize("change", ["extended", "strided"])
def test_an_export_never_goes_on_with_other_data(cluster, job, relay, tmp_path, change):
    out = tmp_path / "out"
    kill_export_at(out / ".unfinished" / "final.h5.json", job, relay, out)
    options = ["--stride", 2] if change == "strided" else []
    if change == "extended":
        cluster.command("extend", job, "--steps", 41)
        cluster.wait_for(job, lambda status: status["state"] == "finished" and status["step"] == 41)
    assert files_in(cluster.export(job, out, *options)) == files_in(
        cluster.export(job, tmp_path / "calm", *options))


def write_large_start(path, phase):
    ny, nz, nx = 16 * SLABS, 128, 128
    y_face = np.linspace(-1, 1, ny + 1)
    y, x = (y_face[1:] + y_face[:-1]) / 2, (np.arange(nx) + 0.5) * 6.283 / nx
    with h5py.File(path, "w") as file:
        file.update(x=x, y_face=y_face, z=(np.arange(nz) + 0.5) * 3.142 / nz)
        for name in "uvw":
            file.create_dataset(name, (ny + (name == "v"), nz, nx), "f4")
        file["v"][:] = 0
        file["u"][:] = np.broadcast_to(1.5 * (1 - y**2)[:, None, None], (ny, nz, nx))
        file["v"][:] = 0
        file["w"][:] = np.broadcast_to(np.sin(9 * y[:, None, None] + x + phase), (ny, nz, nx))


def test_a_field_that_is_sent_by_parts_makes_one_job_once_it_is_whole(cluster, case, tmp_path):
    write_large_start(tmp_path / "start.h5", 0)
    path = case(initial={"kind": "file", "path": "start.h5"}, time={"steps": 2})

    def send(part):
        return cluster.command("submit", path, "--request-id", "large", "--part", f"{part}/5")

    with ThreadPoolExecutor() as pool:
        assert [done.stdout for done in pool.map(send, [5, 1, 3])] == [""] * 3
    cluster.kill(cluster.nodes(role="coordinator")[0])
    cluster.up()
    assert "waits for its other parts: 2\n" in send(4).stderr
    job = send(2).stdout.strip()
    assert send(3).stdout.strip() == job
    whole = cluster.submit(path)
    for each in job, whole:
        cluster.wait_for(each)
        cluster.export(each, tmp_path / each)
    assert read_rows(tmp_path / job) == read_rows(tmp_path / whole)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first checks the whole file")
def test_each_part_reads_only_its_share_of_the_file(cluster, case, tmp_path):
    write_large_start(tmp_path / "start.h5", 0)
    path = case(initial={"kind": "file", "path": "start.h5"})

    def bytes_read_by(part: int) -> int:
        # A shell's counts include those of its finished children.
        counts = subprocess.check_output(
            ["sh", "-ec", '"$@"; read -r _ bytes < /proc/$$/io; echo $bytes', "sh", BINARY,
             "submit", path, "--request-id", "shares", "--part", f"{part}/{SLABS}",
             "--cluster", cluster.folder])
        return int(counts)

    assert bytes_read_by(1) < 2 * bytes_read_by(2)


def test_a_repeated_part_keeps_the_upload_open_while_it_reads_what_it_sent(case, relay, tmp_path):
    (tmp_path / "storage").mkdir()
    write_large_start(tmp_path / "storage/start.h5", 0)
    path = case(initial={"kind": "file", "path": "storage/start.h5"})
    part = "submit", path, "--request-id", "large", "--part", "2/4"

    # The file cannot be read from the upload's opening until the leader hears of it again.
    def hook(request, forward):
        if request == "/v1/uploads" and stalls:
            stalls.pop(0)(tmp_path / "hangs")
        return forward()

    stalls = []
    with relay(hook) as user:
        user.command(*part)
        stalls += [Path.touch, Path.unlink]
        again = user.command(*part, env=os.environ | with_sick_disks(tmp_path), timeout=180)
    assert not stalls and "waits for its other parts: 1, 3, 4\n" in again.stderr


@pytest.mark.parametrize("lost", [1, 4])
def test_an_upload_makes_up_for_disks_that_are_lost_meanwhile(cluster, case, relay, tmp_path, lost):
    write_large_start(tmp_path / "start.h5", 0)
    blocker = cluster.submit(case("blocker.toml", time={"steps": 10**8},
                                  checkpoint={"every_seconds": 10**6}), "--workers", 4)
    path = case(initial={"kind": "file", "path": "start.h5"}, time={"steps": 2})
    stored, once = set(), threading.Lock()

    def replace_disks(nodes):
        for node in nodes:
            cluster.kill(node)
            shutil.rmtree(node["data_dir"])
        cluster.up()

    # The first slab comes last.
    def hook(request, forward):
        if not request.startswith("/v1/uploads/") or request.endswith("/place"):
            return forward()
        if request.endswith("/0") and once.acquire(blocking=False):
            wait_until(lambda: len(stored) == SLABS - 1)
            replace_disks(cluster.nodes(role="worker")[:lost])
        status, answer = forward()
        stored.update([request] * (status == 200))
        return status, answer

    with relay(hook) as user:
        job = user.submit(path)
    cluster.command("pause", job)
    cluster.command("cancel", blocker)
    cluster.wait_for(job, lambda status: status["protection"]["workers"] == 3)
    replace_disks(cluster.nodes(role="worker")[1:])
    cluster.command("pack", job, "--out", tmp_path / "pack")


@pytest.mark.parametrize("fault", ["new leader", "new client", "new client and file"])
def test_an_interrupted_upload_goes_on_where_it_was(cluster, case, relay, tmp_path, fault):
    write_large_start(tmp_path / "start.h5", 0)
    path = case(initial={"kind": "file", "path": "start.h5"}, time={"steps": 2})
    stored, interrupted = [], threading.Event()

    # Until the fault, half of the slabs pass, and the last of them late enough to be recorded.
    def hook(request, forward):
        if not request.startswith("/v1/uploads/") or request.endswith("/place"):
            return forward()
        slab = int(request.rpartition("/")[2])
        if not interrupted.is_set() and slab >= SLABS // 2:
            interrupted.wait()
            raise Hangup
        if not interrupted.is_set() and slab == 0:
            wait_until(lambda: len(set(stored)) == SLABS // 2 - 1)
            time.sleep(2.2)
        status, answer = forward()
        stored.extend([slab] * (status == 200))
        return status, answer

    with relay(hook) as user:
        with background("submit", path, "--cluster", user.folder, stdout=subprocess.PIPE) as submit:
            wait_until(lambda: 0 in stored)
            stored.clear()
            if fault == "new leader":
                cluster.kill(cluster.nodes(role="coordinator")[0])
                cluster.up()
                interrupted.set()
                job = submit.stdout.read().strip()
        interrupted.set()
        if fault == "new client and file":
            write_large_start(tmp_path / "start.h5", 1)
        if fault != "new leader":
            job = user.submit(path)
    assert set(stored) == set(range(0 if "file" in fault else SLABS // 2, SLABS))
    assert not list(user.folder.glob(".upload-*")) or "file" in fault
    assert cluster.watch(job) == cluster.watch(cluster.submit(path))


def test_watch_needs_no_quorum_once_it_has_seen_its_job_finish(job, relay):
    def hook(path, forward):
        if finished.is_set():
            raise Hangup
        status, answer = forward()
        if "/rows" in path:
            finished.set()
        return status, answer

    finished = threading.Event()
    with relay(hook) as user:
        assert len(user.watch(job)) == 40


def test_delete_succeeds_when_its_answer_is_lost(cluster, job, relay):
    def hook(path, forward):
        answer = forward()
        if path.endswith("/delete") and next(tries) == 0:
            cluster.kill(cluster.nodes(role="coordinator")[0])
            cluster.up()
            raise Hangup
        return answer

    tries = itertools.count()
    with relay(hook) as user:
        assert "is deleted" in user.command("delete", job).stdout
        assert next(tries) >= 2
        assert "no job" in user.command("delete", job, status=2).stderr
