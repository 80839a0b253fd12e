"""`export` and `archive`, into a real S3 server."""

import contextlib
import json
import re
import shutil
import subprocess
import threading
import uuid

import numpy as np
import pytest
import xarray as xr

from cluster import background, millrace, wait_until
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
    server.changes.clear()
    monkeypatch.chdir(tmp_path)
    started = start_cluster(workers=2)
    started.wait_for(started.submit(case(**TABLES), "--workers", 2))
    yield started
    assert not list(tmp_path.glob("millrace-staging-*"))
    assert not any("\r\nif-" in head.lower() for head in server.changes)
    # An archive's files have the case's text, which `extend` changes.
    contents = {}
    for head in server.changes:
        sent = re.match(r"(?s)PUT ([^? ]+) .*x-amz-content-sha256: ([0-9a-f]{64})", head)
        if sent and not re.search(r"/job-.*\.(h5|xdmf)$", sent[1]):
            assert contents.setdefault(sent[1], sent[2]) == sent[2], sent[1]


def fetch(server, prefix, folder):
    for name in server.names_in(prefix):
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(server.send("GET", f"{prefix}/{name}"))
    return folder


def visible_files(folder):
    return {name for path in folder.rglob("*") if path.is_file()
            and "/." not in f"/{(name := path.relative_to(folder))}"}


def test_an_export_has_the_files_of_a_folder_and_a_prefix_has_one_job(server, cluster, tmp_path):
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

    assert export("s3://bucket/whole") == ""
    assert "goes to s3://bucket/parts/step_" in export("s3://bucket/parts", "--part", "1/3")
    cluster.export(1, copy)
    cluster.wait_for(cluster.submit(tmp_path / "case.toml"))
    for prefix in "s3://bucket/parts", "s3://bucket/whole":
        assert "results of job 1" in export(prefix, "--part", "1/2", job=2, status=2)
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


def fresh_prefix():
    return f"bucket/{uuid.uuid4().hex}"


def earlier_mark(status):
    """As 0.4.0 and 0.5.0 wrote it."""
    return json.dumps({"format": 1, "job": "1", "submitted": status["submitted"]}).encode()


def export_to(server, cluster, prefix, *options, job=1):
    """Gives the prefix that has the results."""
    done = cluster.command("export", job, "--out", f"s3://{prefix}", *options,
                           env=server.environment())
    used = done.stdout.split()[-1].removeprefix("s3://")
    assert (used == prefix) == (f"goes to s3://{used}" not in done.stderr)
    return used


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
    given_up, cluster_status = results_in(server, f"bucket/{prefix}"), cluster.status(1)
    for name in server.names_in(f"bucket/{prefix}"):
        if prefix == "unnoted" and "/.millrace-" in name:  # as 0.4.0 left it
            server.send("DELETE", f"bucket/{prefix}/{name}")
            if name.endswith("job"):
                server.send("PUT", f"bucket/{prefix}/{name}", earlier_mark(cluster_status))
    cluster.down()
    shutil.rmtree(cluster.folder)
    shutil.move(tmp_path / "backup", cluster.folder)
    cluster.up().command("resize", 1, "--workers", 1, "--min-workers", 1)
    extend(cluster, 40)
    done = cluster.command(*words, env=server.environment(), status=None)
    assert given_up.items() <= results_in(server, f"bucket/{prefix}").items()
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
def test_a_second_writer_is_refused_or_writes_the_same(
        server, cluster, without_locks, tmp_path, command, staging):
    prefix = f"bucket/{command}-{len(staging)}"
    words, environment = (command, 1, "--out", f"s3://{prefix}"), without_locks()
    local = cluster.export(1, tmp_path / "local")
    with frozen(server, cluster, *words, at=b"/snapshots/", env=environment):
        done = cluster.command(*words, "--staging", staging, env=environment | server.environment(),
                               status=2 if staging == "." else 0, timeout=25)
        assert ("another command is writing" in done.stderr) == (staging == ".")
    copy = fetch(server, prefix, tmp_path / "copy")
    for name in "step_000000010.h5", "step_000000020.h5", "y_1.h5":
        (sent,), (expected,) = copy.rglob(name), local.rglob(name)
        assert xr.load_dataset(sent).equals(xr.load_dataset(expected))


@contextlib.contextmanager
def frozen(server, cluster, *words, at, method=b"PUT", env=None):
    """A command whose first request for such a name arrives only at the end, when it goes on."""
    has_come, may_pass = hold_up(server, at, method)
    holds_up = server.holds_up
    server.holds_up = lambda data: b"/eu-west-1/" in data and holds_up(data)
    with background(*words, "--cluster", cluster.folder,
                    env=(env or {}) | server.environment() | {"AWS_REGION": "eu-west-1"}) as first:
        wait_until(has_come.is_set)
        yield
        may_pass.set()
        assert first.wait(120) == 0


@contextlib.contextmanager
def together(server, cluster, *commands):
    """They all find the prefix empty, and then all vote at once."""
    voters = set()

    def waits_for_the_others(data):
        if re.match(rb"PUT \S+/\.millrace-votes/", data):
            voters.add(threading.get_ident())
            return len(voters) < len(commands)

    server.holds_up = waits_for_the_others
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(background(
            *words, "--cluster", cluster.folder, "--staging", f"writer-{number}",
            env=server.environment(), stdout=subprocess.PIPE))
            for number, words in enumerate(commands)]


def test_of_two_jobs_exports_that_find_a_prefix_empty_one_gets_it(server, cluster, tmp_path):
    cluster.wait_for(cluster.submit(tmp_path / "case.toml"))
    with together(server, cluster, *(("export", job, "--out", "s3://bucket/race")
                                     for job in (1, 2))) as exports:
        assert {export.wait(120) for export in exports} == {0, 2}


def test_exports_by_parts_that_begin_together_each_keep_to_one_folder(server, cluster, tmp_path):
    commands = [("export", 1, "--out", "s3://bucket/crowd", "--part", f"{part}/{count}", *options)
                for count, options in ((2, ()), (3, ("--compress",)))
                for part in range(1, count + 1)]
    with together(server, cluster, *commands) as exports:
        used = [export.communicate(timeout=120)[0].split()[-1] for export in exports]
        assert {export.returncode for export in exports} == {0}
    assert len(set(used[:2])) == len(set(used[2:])) == 1
    assert len(set(used) - {"s3://bucket/crowd"}) == 1 and used[0] != used[2]
    for number in 0, 2:
        copy = fetch(server, used[number].removeprefix("s3://"), tmp_path / str(number))
        millrace("check", copy / "final.h5")


def test_parts_stay_together_though_the_case_changes_between_them(server, cluster, tmp_path):
    for part, every in ("1/2", 7), ("2/2", 8), ("1/2", 9):
        assert export_to(server, cluster, "bucket/amended", "--part", part) == "bucket/amended"
        cluster.command("amend", 1, "--set", f"checkpoint.every_steps={every}")
    millrace("check", fetch(server, "bucket/amended", tmp_path / "copy") / "final.h5")


def test_parts_that_are_run_again_follow_an_amended_final_field(server, cluster):
    for is_wanted in False, True:
        cluster.command("amend", 1, "--set", f"output.final_field={json.dumps(is_wanted)}")
        (used,) = {export_to(server, cluster, "bucket/wanted", "--part", part)
                   for part in ("1/2", "2/2")}
        assert ("final.h5" in server.names_in(used)) == is_wanted


def test_a_repeat_with_another_save_or_other_options_goes_to_a_subfolder(server, cluster, tmp_path):
    words = "export", 1, "--out", "s3://bucket/study"
    cluster.command("archive", *words[1:], "--keep", env=server.environment())
    server.send("PUT", "bucket/study/notes.csv", b"mine")
    server.changes.clear()
    for mistake in ("--variables", "q"), ("--from-time", 99), ("--part", "1/2", "--variables", "q"):
        cluster.command(*words, *mistake, env=server.environment(), status=2)
    spoil(server, b"/summary.json")
    cluster.command(*words, "--compress", env=server.environment(), status=1)
    server.mend()
    used = [export_to(server, cluster, "bucket/study", "--compress")]
    first = results_in(server, "bucket/study")
    used += [export_to(server, cluster, "bucket/study", *options)
             for options in ((), ("--precision", "single"), ("--no-fields",))]
    extend(cluster, 30)
    used += [export_to(server, cluster, "bucket/study", "--no-fields") for _ in range(2)]
    assert used[0] == "bucket/study" and len(set(used)) == 5 and used[-1] == used[-2]
    assert first.items() <= results_in(server, "bucket/study").items()
    assert set(results_in(server, used[-1])) == {
        str(name) for name in visible_files(cluster.export(1, tmp_path / "out", "--no-fields"))}
    assert not any(head.startswith("DELETE") for head in server.changes)


def test_python_names_the_subfolder_that_has_the_results(server, cluster, package, monkeypatch):
    for name, value in server.environment().items():
        monkeypatch.setenv(name, value)
    job, out = package.Cluster(cluster.folder).job(1), "s3://bucket/python"
    assert repr(job.export(out)) == f"Results('{out}')"
    assert re.fullmatch(rf"Results\('{out}/job-1-\d+'\)", repr(job.archive(out, keep=True)))
    extend(cluster, 30)
    with pytest.warns(UserWarning, match="goes to"):
        assert f"'{out}/step_000000030-" in repr(job.export(out))
    with pytest.warns(UserWarning, match="goes to"):
        assert "/aligned-" in repr(job.archive(out, aligned=True))


@pytest.mark.parametrize("at, method, cells, options", [
    (b"/final.h5 ", b"PUT", 8, ()), (b"/final.h5?uploadId", b"POST", 72, ()),
    (b"/final.h5 ", b"PUT", 8, ("--no-fields",)), (b"/1-proposed", b"PUT", 8, ()),
    (b"/.millrace-job", b"PUT", 8, ())])
def test_a_frozen_writer_is_kept_out_by_a_server_without_conditions(
        server, cluster, case, at, method, cells, options):
    prefix, grid = fresh_prefix(), {"size": [6, 2, 3], "cells": [cells, 64, 64]}
    cluster.wait_for(cluster.submit(case(grid=grid, time={"steps": 1})))

    def own_results():
        return {name: data for name, data in results_in(server, used).items()
                if not name.startswith("step_")}

    with frozen(server, cluster, "export", 2, "--out", f"s3://{prefix}", "--staging", "frozen",
                at=at, method=method):
        cluster.command("extend", 2, "--steps", 2)
        cluster.wait_for(2, lambda now: now["saved_step"] == 2)
        used = export_to(server, cluster, prefix, *options, job=2)
        sent = own_results()
    assert own_results() == sent and json.loads(sent["summary.json"])["steps"] == 2


def test_a_killed_exports_late_field_is_not_put_beside_a_repeat_without_it(server, cluster):
    has_come, may_pass = hold_up(server, b"/final.h5 ")
    with background("export", 1, "--out", "s3://bucket/buffered", "--cluster", cluster.folder,
                    env=server.environment()) as export:
        wait_until(has_come.is_set)
        export.kill()
        export.wait()
    extend(cluster, 21)
    used = export_to(server, cluster, "bucket/buffered", "--no-fields")
    may_pass.set()
    server.send("PUT", "bucket/buffered/final.h5", b"of step 20")  # in case the forwarder's fails
    assert "final.h5" not in server.names_in(used) and "summary.json" in server.names_in(used)


@pytest.mark.parametrize("at, method", [(b"/records/", b"DELETE"), (b"/records/", b"PUT"),
                                        (b"/.millrace-histories/", b"PUT"),
                                        (b"/.millrace-histories/", b"DELETE")])
def test_an_archives_late_request_changes_nothing_that_a_later_one_sent(
        server, cluster, tmp_path, at, method):
    prefix = fresh_prefix()
    words = "archive", 1, "--out", f"s3://{prefix}", "--keep"
    cluster.command(*words, env=server.environment())
    extend(cluster, 30)
    with frozen(server, cluster, *words, "--staging", "frozen", at=at, method=method):
        extend(cluster, 40)
        cluster.command(*words, env=server.environment())
        sent = {name: data for name, data in results_in(server, prefix).items()
                if "_000000040" in name}
    assert sent.items() <= results_in(server, prefix).items()
    copy = fetch(server, prefix, tmp_path / "copy")
    assert list(xr.load_dataset(max(copy.rglob("y_1.h5"))).step) == list(range(2, 41, 2))
    assert max(copy.glob("*/.millrace-histories/*")).name.startswith("000000040")


def test_two_flows_that_are_archived_at_once_do_not_mix(server, cluster):
    prefix = f"bucket/flows/job-1-{cluster.status(1)['submitted']:.0f}"
    has_come, may_pass = hold_up(server, b"/.millrace-histories/0")
    with background("archive", 1, "--out", "s3://bucket/flows", "--cluster", cluster.folder,
                    env=server.environment()) as archive:
        wait_until(has_come.is_set)
        note = {"format": 1, "attempt_date": cluster.status(1)["history"][0]["date"] + 1,
                "saved_step": 10}
        server.send("PUT", f"{prefix}/.millrace-histories/of-a-copy", json.dumps(note).encode())
        may_pass.set()
        assert archive.wait(120) == 2
    assert not results_in(server, prefix) and cluster.status(1)["snapshots"] == [10, 20]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="a note does not tell whether its writer went on to send anything")
def test_a_late_note_of_a_flow_that_was_given_up_does_not_stop_the_archive(server, cluster):
    words, status = ("archive", 1, "--out", "s3://bucket/noted-late"), cluster.status(1)
    cluster.command(*words, env=server.environment())
    note = {"format": 1, "attempt_date": status["history"][0]["date"] + 1, "saved_step": 10}
    prefix = f"bucket/noted-late/job-1-{status['submitted']:.0f}"
    server.send("PUT", f"{prefix}/.millrace-histories/late", json.dumps(note).encode())
    if "put back" in cluster.command(*words, env=server.environment(), status=None).stderr:
        pytest.fail("the flow that the archive has is refused")


@pytest.mark.parametrize("left", [".millrace-job", ".millrace-job-in-2-parts", "final.h5"])
def test_a_prefix_of_an_earlier_release_gets_no_new_results(server, cluster, tmp_path, left):
    prefix = fresh_prefix()
    server.send("PUT", f"{prefix}/{left}", old := earlier_mark(cluster.status(1)))
    (used,) = {export_to(server, cluster, prefix, "--part", part) for part in ("1/2", "2/2")}
    millrace("check", fetch(server, used, tmp_path / "copy") / "final.h5")
    assert prefix not in (used, export_to(server, cluster, prefix))
    assert server.send("GET", f"{prefix}/{left}") == old
    assert all(name.startswith("step_") for name in results_in(server, prefix) if name != left)


@pytest.mark.parametrize("command", ["export", "archive"])
def test_an_outage_is_waited_out_with_one_snapshot_staged(server, cluster, tmp_path, command):
    def goes_away(data):
        if b"/snapshots/" in data:
            server.is_absent = True
            raise ConnectionResetError

    server.holds_up, prefix = goes_away, fresh_prefix()
    with background(command, 1, "--out", f"s3://{prefix}", "--cluster", cluster.folder,
                    env=server.environment(), stderr=subprocess.PIPE) as writer:
        assert "fails for now" in writer.stderr.readline()
        staged = list(tmp_path.glob("millrace-staging-*/files/snapshots/step_*.h5"))
        assert len(staged) == (1 if command == "archive" else 2)
        server.mend()
        assert writer.wait(120) == 0
    assert sum(name.endswith("0.h5") for name in results_in(server, prefix)) == 2


def test_an_archive_stages_no_more_snapshots_once_one_cannot_be_sent(server, cluster, tmp_path):
    staged = set()
    spoil(server, b"/snapshots/")
    server.holds_up = lambda data: b"/snapshots/" in data and staged.update(
        tmp_path.glob("millrace-staging-*/files/snapshots/step_*.h5"))
    cluster.command("archive", 1, "--out", "s3://bucket/away", env=server.environment(), status=1)
    assert len(staged) == 1
