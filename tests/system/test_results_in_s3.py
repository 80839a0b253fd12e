"""`export` and `archive`, into a real S3 server."""

import contextlib
import json
import shutil
import subprocess
import threading

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import BINARY, background, millrace, wait_until
from s3_server import running_s3_server

TABLES = {
    "time": {"steps": 20, "dt": 0.05},
    "statistics": {"start_time": 0},
    "output": {"snapshot_interval": 0.5, "probes": [[1, 0, 1]],
               "planes": [{"normal": "y", "position": -0.5, "every_steps": 2}]},
}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with running_s3_server(tmp_path_factory.mktemp("s3")) as running:
        yield running


@pytest.fixture
def cluster(server, start_cluster, case, tmp_path, monkeypatch):
    """Its job 1 has finished."""
    server.mend()
    monkeypatch.chdir(tmp_path)
    started = start_cluster(workers=2)
    started.wait_for(started.submit(case(**TABLES), "--workers", 2))
    yield started
    assert not list(tmp_path.glob("millrace-staging-*"))


def fetch(server, prefix, folder):
    for name in server.names_in(prefix):
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(server.send("GET", f"{prefix}/{name}"))
    return folder


def visible_files(folder):
    return {name for path in folder.rglob("*") if path.is_file()
            and "/." not in f"/{(name := path.relative_to(folder))}"}


def test_an_export_has_the_files_of_a_folder_and_a_prefix_of_its_own(server, cluster, tmp_path):
    def export(prefix, *options, job=1, who="writer", status=0):
        return cluster.command("export", job, "--out", prefix, *options, status=status,
                               env=server.environment(who)).stderr

    local = cluster.export(1, tmp_path / "local")
    export("s3://bucket/whole/")
    copy = fetch(server, "bucket/whole", tmp_path / "whole")
    assert visible_files(copy) == visible_files(local)
    assert (copy / "diagnostics.csv").read_bytes() == (local / "diagnostics.csv").read_bytes()
    for part in "2/2", "1/2", "1/2":
        export("s3://bucket/parts", "--part", part)
    parts = fetch(server, "bucket/parts", tmp_path / "parts")
    millrace("check", parts / "final.h5")
    for other in copy, parts:
        assert xr.load_dataset(other / "final.h5").equals(xr.load_dataset(local / "final.h5"))

    assert "a prefix of its own" in export("s3://bucket/whole", status=2)
    assert "a prefix of its own" in export("s3://bucket/parts", "--part", "1/3", status=2)
    cluster.wait_for(cluster.submit(tmp_path / "case.toml"))
    assert "a prefix of its own" in export("s3://bucket/parts", "--part", "1/2", job=2, status=2)
    assert "AccessDenied" in export("s3://bucket/denied", who="reader", status=1)
    for command in "export", "archive":
        assert "is a URL" in cluster.command(command, 1, "--out", "gs://bucket", status=2).stderr


def test_an_archive_lets_go_only_of_what_the_bucket_has(server, cluster, tmp_path):
    def archive(status=0):
        cluster.command("archive", 1, "--out", "s3://bucket/archive", env=server.environment(),
                        status=status)

    local = cluster.export(1, tmp_path / "local")
    server.changed = lambda data: data.replace(b"\x89HDF", b"\x89hdf")
    archive(status=1)
    assert cluster.status(1)["snapshots"] == [10, 20]
    assert visible_files(cluster.export(1, tmp_path / "again")) == visible_files(local)
    server.mend()
    archive()
    cluster.command("extend", 1, "--steps", 30)
    cluster.wait_for(1, lambda status: status["saved_step"] == 30)
    cluster.export(1, local)
    archive()
    assert cluster.status(1)["snapshots"] == []

    (copy,) = fetch(server, "bucket/archive", tmp_path / "copy").iterdir()
    for step in 10, 20, 30:
        name = f"snapshots/step_{step:09}.h5"
        assert xr.load_dataset(copy / name).equals(xr.load_dataset(local / name))
    for name in "planes/y_1.h5", "probes.h5":
        first, second = (xr.load_dataset(path) for path in sorted(copy.glob(f"records/*/{name}")))
        joined = xr.concat([first, second], "time").drop_duplicates("time")
        assert np.array_equal(joined.u, xr.load_dataset(local / name).u)


def extend(cluster, steps):
    cluster.command("extend", 1, "--steps", steps)
    cluster.wait_for(1, lambda now: now["saved_step"] == steps and now["state"] == "finished")


def hold_up(server, request, method=b"PUT"):
    """Gives two events: that such a request has come, and that it may pass."""
    has_come, may_pass = threading.Event(), threading.Event()

    def holds_up(data):
        if not data.startswith(method) or request not in data.partition(b"\r\n")[0]:
            return False
        has_come.set()
        return not may_pass.is_set()

    server.holds_up = holds_up
    return has_come, may_pass


def spoil(server, name):
    """Requests for such a file no longer match their signatures."""
    server.changed = lambda data: (
        data.replace(name, name.upper(), 1) if data.startswith(b"PUT ") else data)


def results_in(server, prefix):
    return {name: server.send("GET", f"{prefix}/{name}") for name in server.names_in(prefix)
            if "/." not in f"/{name}"}


def test_an_archive_refuses_the_prefix_of_another_clusters_job(server, cluster):
    submitted = cluster.status(1)["submitted"]
    mark = {"format": 1, "job": "1", "submitted": submitted + 1e-3}
    server.send("PUT", f"bucket/two/job-1-{submitted:.0f}/.millrace-job", json.dumps(mark).encode())
    assert "a job of another cluster" in cluster.command(
        "archive", 1, "--out", "s3://bucket/two", env=server.environment(), status=2).stderr
    assert cluster.status(1)["snapshots"] == [10, 20] and not results_in(server, "bucket/two")


@pytest.mark.parametrize("prefix", ["noted", "unnoted"])
def test_an_archive_overwrites_nothing_of_a_flow_that_was_given_up(
        server, cluster, tmp_path, prefix):
    words = "archive", 1, "--out", f"s3://bucket/{prefix}"
    cluster.down()
    shutil.copytree(cluster.folder, tmp_path / "backup")
    extend(cluster.up(), 40)
    cluster.command(*words, env=server.environment())
    given_up = results_in(server, f"bucket/{prefix}")
    for name in server.names_in(f"bucket/{prefix}"):
        if prefix == "unnoted" and ("history" in name or ".turns" in name):  # as 0.4.0 left it
            server.send("DELETE", f"bucket/{prefix}/{name}")
    cluster.down()
    shutil.rmtree(cluster.folder)
    shutil.move(tmp_path / "backup", cluster.folder)
    cluster.up().command("resize", 1, "--workers", 1, "--min-workers", 1)
    extend(cluster, 40)
    done = cluster.command(*words, env=server.environment(), status=None)
    assert set(given_up.values()) <= set(results_in(server, f"bucket/{prefix}").values())
    assert "has been put back" in done.stderr if prefix == "noted" else done.returncode == 0


def test_a_batch_takes_the_place_of_those_that_it_repeats(server, cluster, tmp_path):
    words = "archive", 1, "--out", "s3://bucket/again"
    cluster.command(*words, "--keep", env=server.environment())
    extend(cluster, 30)
    cluster.command(*words, env=server.environment())
    (plane,) = fetch(server, "bucket/again", tmp_path / "copy").rglob("y_1.h5")
    assert list(xr.load_dataset(plane).step) == list(range(2, 31, 2))


def test_records_that_are_joined_while_a_batch_is_sent_are_not_sent_again(
        server, cluster, tmp_path):
    has_come, may_pass = hold_up(server, b"/records/")
    cluster.command("amend", 1, "--set", "checkpoint.every_steps=20", "--set", "time.steps=1000000",
                    "--set", "output.snapshot_interval=10000")
    cluster.command("pause", 1)
    with background("archive", 1, "--out", "s3://bucket/joined", "--cluster", cluster.folder,
                    env=server.environment()) as archive:
        wait_until(has_come.is_set)
        cluster.command("resume", 1)
        # A second join begins only once the first has taken its parts' place.
        wait_until(lambda: len({path.name for path in cluster.folder.glob(
            "nodes/*/storage/records-1-??????????*-*")}) > 1)
        cluster.command("pause", 1)
        cluster.command("cancel", 1)
        may_pass.set()
        assert archive.wait(120) == 0
    planes = sorted(fetch(server, "bucket/joined", tmp_path / "copy").rglob("y_1.h5"))
    steps = [step for plane in planes for step in xr.load_dataset(plane).step.values]
    assert steps == list(range(2, cluster.status(1)["saved_step"] + 1, 2))


@pytest.mark.parametrize("command", ["export", "archive"])
@pytest.mark.parametrize("staging", [".", "elsewhere"])
def test_a_second_writer_is_refused_and_the_first_goes_on(
        server, cluster, without_locks, command, staging):
    words = command, 1, "--out", f"s3://bucket/{command}-{len(staging)}"
    environment = without_locks() | server.environment()
    has_come, may_pass = hold_up(server, b"/snapshots/")
    with background(*words, "--cluster", cluster.folder, env=environment) as first:
        wait_until(has_come.is_set)
        assert "another command is writing" in cluster.command(
            *words, "--staging", staging, env=environment, status=2, timeout=25).stderr
        may_pass.set()
        assert first.wait(120) == 0


def test_the_late_request_of_a_killed_writer_does_not_refuse_the_next(server, cluster):
    words, turn = ("export", 1, "--out", "s3://bucket/late"), "bucket/late/.turns/1-of-1."
    spoil(server, b"/summary.json")
    cluster.command(*words, env=server.environment(), status=1)
    server.mend()
    has_come, may_pass = hold_up(server, b"1-of-1.2")
    with background(*words, "--cluster", cluster.folder, env=server.environment()) as export:
        wait_until(has_come.is_set)
        holds_up = server.holds_up
        server.holds_up = lambda data: b"UNSIGNED-PAYLOAD" not in data and holds_up(data)
        server.send("PUT", f"{turn}2", server.send("GET", f"{turn}1"))
        may_pass.set()
        assert export.wait(120) == 0


def test_of_two_jobs_exports_that_find_a_prefix_empty_one_gets_it(server, cluster, tmp_path):
    cluster.wait_for(cluster.submit(tmp_path / "case.toml"))
    words = "--out", "s3://bucket/race", "--cluster", cluster.folder, "--staging"
    claims = set()

    def waits_for_the_other(data):
        if data.startswith(b"PUT /bucket/race/.millrace-job"):
            claims.add(threading.get_ident())
            return len(claims) < 2

    server.holds_up = waits_for_the_other
    with background("export", 1, *words, "one", env=server.environment()) as one, \
            background("export", 2, *words, "other", env=server.environment()) as other:
        assert {one.wait(120), other.wait(120)} == {0, 2}


def test_an_export_sets_aside_what_an_interrupted_one_left(server, cluster, tmp_path):
    words = "export", 1, "--out", "s3://bucket/stale"
    spoil(server, b"/summary.json")
    cluster.command(*words, env=server.environment(), status=1)
    server.mend()
    extend(cluster, 30)
    cluster.command(*words, "--no-fields", env=server.environment())
    names = set(results_in(server, "bucket/stale"))
    assert {name for name in names if not name.startswith("earlier/")} == {
        str(name) for name in visible_files(cluster.export(1, tmp_path / "out", "--no-fields"))}
    assert "earlier/final.h5" in names


def test_an_export_that_is_run_again_moves_only_its_own_files(server, cluster):
    words = "export", 1, "--out", "s3://bucket/study"
    spoil(server, b"/summary.json")
    cluster.command(*words, env=server.environment(), status=1)
    server.mend()
    own = set(server.names_in("bucket/study"))
    cluster.command("archive", *words[1:], "--keep", env=server.environment())
    cluster.command("export", 1, "--out", "s3://bucket/study/second", env=server.environment())
    server.send("PUT", "bucket/study/notes.csv", b"mine")
    others = set(server.names_in("bucket/study")) - own
    cluster.command(*words, "--no-fields", env=server.environment())
    assert others <= set(server.names_in("bucket/study"))


def test_an_export_that_has_lost_its_turn_completes_no_upload(server, cluster, case):
    grid = {"size": [6.283, 2.0, 3.142], "cells": [72, 64, 64]}  # for two parts
    cluster.wait_for(cluster.submit(case(grid=grid, time={"steps": 1})))
    has_come, may_pass = hold_up(server, b"/final.h5?partNumber=2")
    with background("export", 2, "--out", "s3://bucket/lost", "--cluster", cluster.folder,
                    env=server.environment()) as export:
        wait_until(has_come.is_set)
        server.send("PUT", "bucket/lost/.turns/1-of-1.2", b"its successor")
        may_pass.set()
        assert export.wait(120) == 1
    assert "final.h5" not in server.names_in("bucket/lost")


@contextlib.contextmanager
def frozen_export(server, cluster, job, prefix, method, *options, passes=lambda data: False):
    """Its request for final.h5 arrives at the end, and its turn can be taken before."""
    has_come, may_pass = hold_up(server, b"/final.h5" + (
        b"?uploadId" if method == b"POST" else b" "), method)
    holds_up, own = server.holds_up, b"/eu-west-1/"
    server.holds_up = lambda data: own in data and not passes(data) and (
        holds_up(data) or (has_come.is_set() and not may_pass.is_set()))
    with background("export", job, "--out", f"s3://{prefix}", *options, "--staging", "frozen",
                    "--cluster", cluster.folder,
                    env=server.environment() | {"AWS_REGION": "eu-west-1"}) as export:
        wait_until(has_come.is_set)
        turns = sum(name[-2] == "." for name in server.names_in(f"{prefix}/.turns"))
        server.send("PUT", f"{prefix}/.turns/1-of-1.{turns + 1}", b"ended\n")  # saves the wait
        yield
        may_pass.set()
        assert export.wait(120) == 1


@pytest.mark.parametrize("method, cells", [(b"PUT", 8), (b"POST", 72), (b"DELETE", 8)])
def test_a_frozen_writers_last_request_leaves_its_successors_file(
        server, cluster, case, method, cells):
    prefix, grid = f"bucket/{method.decode()}", {"size": [6, 2, 3], "cells": [cells, 64, 64]}
    words = "export", 2, "--out", f"s3://{prefix}"
    cluster.wait_for(cluster.submit(case(grid=grid, time={"steps": 1})))
    if removes := method == b"DELETE":
        spoil(server, b"/summary.json")
        cluster.command(*words, "--staging", "frozen", env=server.environment(), status=1)
        server.mend()
    with frozen_export(server, cluster, 2, prefix, method, *["--no-fields"] * removes):
        cluster.command("extend", 2, "--steps", 2)
        cluster.wait_for(2, lambda now: now["saved_step"] == 2)
        if removes:
            assert "may yet" in cluster.command(*words, env=server.environment(), status=2).stderr
            server.send("PUT", f"{prefix}/final.h5", b"another")
        else:
            cluster.command(*words, env=server.environment())
        sent = results_in(server, prefix)
    assert results_in(server, prefix) == sent


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="only a server can stop a request that has been sent")
def test_a_frozen_writer_is_kept_out_by_a_server_without_conditions(server, cluster):
    def is_conditional(data):
        return data.startswith(b"PUT /bucket/plain/final.h5 ") and b"\r\nIf-" in data

    # Such a request fails its signature, and the answer is changed to "not implemented".
    server.changed = lambda data: (data.replace(b"\r\nIf-", b"\r\nNo-", 1) if is_conditional(data)
                                   else data.replace(b"HTTP/1.1 403", b"HTTP/1.1 501", 1))
    with frozen_export(server, cluster, 1, "bucket/plain", b"PUT", passes=is_conditional):
        extend(cluster, 21)
        cluster.command("export", 1, "--out", "s3://bucket/plain", env=server.environment())
        sent = results_in(server, "bucket/plain")
    if results_in(server, "bucket/plain")["final.h5"] != sent["final.h5"]:
        pytest.fail("the field of step 20 has replaced that of step 21")


def test_an_export_is_refused_if_a_frozen_one_could_add_a_field_to_it(server, cluster):
    with frozen_export(server, cluster, 1, "bucket/fewer", b"PUT"):
        extend(cluster, 21)
        done = cluster.command("export", 1, "--out", "s3://bucket/fewer", "--no-fields",
                               env=server.environment(), status=2)
        assert "may yet" in done.stderr


def test_an_export_is_repeated_with_fewer_files_after_a_reboot(server, cluster, tmp_path):
    words = "export", "1", "--out", "s3://bucket/reboot"
    spoil(server, b"/final.h5")
    cluster.command(*words, env=server.environment(), status=1)
    server.mend()
    server.send("PUT", "bucket/reboot/.turns/1-of-1.2", b"ended\n")  # saves the wait
    (tmp_path / "boot").write_text("another\n")
    reboot = 'mount --bind boot /proc/sys/kernel/random/boot_id && exec "$0" "$@"'
    subprocess.run(["unshare", "-rm", "sh", "-c", reboot, BINARY, *words, "--no-fields",
                    "--cluster", cluster.folder], env=server.environment(), check=True)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="no condition stops a late request for a file that is still absent")
def test_a_killed_exports_late_field_is_not_put_beside_a_repeat_without_it(server, cluster):
    words = "export", 1, "--out", "s3://bucket/buffered"
    spoil(server, b"/final.h5")
    cluster.command(*words, env=server.environment(), status=1)
    server.mend()
    extend(cluster, 21)
    done = cluster.command(*words, "--no-fields", env=server.environment(), status=None)
    server.send("PUT", "bucket/buffered/final.h5", b"of step 20")  # as a proxy that had held it
    assert done.returncode != 0 or "final.h5" not in server.names_in("bucket/buffered")


def test_a_writer_replaces_a_file_that_arrives_just_before_its_own(server, cluster):
    has_come, may_pass = hold_up(server, b"/final.h5")
    holds_up = server.holds_up
    server.holds_up = lambda data: b"UNSIGNED-PAYLOAD" not in data and holds_up(data)
    with background("export", 1, "--out", "s3://bucket/close", "--cluster", cluster.folder,
                    env=server.environment()) as export:
        wait_until(has_come.is_set)
        server.send("PUT", "bucket/close/final.h5", b"a frozen writer's")
        may_pass.set()
        assert export.wait(120) == 0
    assert server.send("GET", "bucket/close/final.h5").startswith(b"\x89HDF")


def test_a_part_fits_those_that_0_4_0_sent(server, cluster, tmp_path):
    mark = {"format": 1, "job": "1", "submitted": cluster.status(1)["submitted"]}
    server.send("PUT", "bucket/old/.millrace-job-in-2-parts", json.dumps(mark).encode())
    for part in "1/2", "2/2":
        cluster.command("export", 1, "--out", "s3://bucket/old", "--part", part,
                        env=server.environment())
    field = fetch(server, "bucket/old", tmp_path / "copy") / "final.h5"
    millrace("check", field)
    with h5py.File(field) as index:
        assert index.get("u", getlink=True).path.split("/")[2:] == ["past_1", "index", "u"]


def test_an_archive_stages_no_more_snapshots_once_one_cannot_be_sent(server, cluster, tmp_path):
    staged = set()
    spoil(server, b"/snapshots/")
    server.holds_up = lambda data: b"/snapshots/" in data and staged.update(
        tmp_path.glob("millrace-staging-*/files/snapshots/step_*.h5"))
    cluster.command("archive", 1, "--out", "s3://bucket/away", env=server.environment(), status=1)
    assert len(staged) == 1
