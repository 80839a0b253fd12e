"""Data that goes straight between a client and the workers, whole or by parts."""

import itertools
import json
import resource
import shutil
import subprocess
import threading
import xml.etree.ElementTree as ElementTree
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray as xr

from api import Api
from cluster import BINARY, background, millrace, read_rows, read_summary, wait_until
from relay import Hangup, relayed

GRID = {"size": [6.0, 2.0, 3.0], "cells": [20, 18, 14], "stretch": 1.3}
OUTPUT = {"planes": [{"normal": "y", "position": -0.8, "every_steps": 3},
                     {"normal": "x", "position": 1.0, "every_steps": 7}],
          "probes": [[1.0, -0.8, 0.3], [5.9, 0.5, 2.9]], "snapshot_times": [0.49]}


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(workers=6)


@pytest.fixture
def job(cluster, case):
    job = cluster.submit(case(grid=GRID, time={"steps": 30, "dt": 0.05}, output=OUTPUT,
                              checkpoint={"every_steps": 8}, resources={"layout": [2, 2]}))
    cluster.wait_for(job)
    return job


@pytest.fixture
def relay(cluster, tmp_path):
    """Its Cluster lists the paths of its requests in `asked`."""
    numbers = itertools.count()

    def relay(asked, direct):
        return relayed(cluster, tmp_path / f"relay-{next(numbers)}",
                       lambda path, forward: asked.append(path) or forward(), direct)

    return relay


def data_in(folder):
    return {str(path.relative_to(folder)): path.read_bytes()
            for kind in ("*.h5", "*.csv") for path in folder.rglob(kind)}


def load(path):
    return xr.load_dataset(path, engine="h5netcdf")


def read_xdmf(path):
    items = []
    for item in ElementTree.parse(path).iter("DataItem"):
        name, dataset = item.text.split(":")
        with h5py.File(path.parent / name) as file:
            assert isinstance(file.get(dataset, getlink=True), h5py.HardLink)
            items.append((item.attrib, file[dataset][:].tobytes()))
    return items


def checked(path):
    return {name: float(value) for name, value in
            map(str.split, millrace("check", path).stdout.splitlines())}


def test_fields_pass_no_coordinator_unless_the_workers_are_out_of_reach(
        cluster, job, relay, case, tmp_path):
    start = case("start.toml", grid=GRID, time={"steps": 2},
                 initial={"kind": "file", "path": "True/final.h5"})
    rows = []
    for direct in True, False:
        with relay(asked := [], direct) as user:
            user.export(job, tmp_path / str(direct))
            rows.append(cluster.watch(user.submit(start)))
        assert ("/v1/datasets/read" in asked) != direct
        assert any(path.endswith("/0") for path in asked) != direct
    assert data_in(tmp_path / "True") == data_in(tmp_path / "False")
    assert rows[0] == rows[1]


def test_a_client_rebuilds_the_shard_of_a_worker_that_is_down(cluster, job, relay, tmp_path):
    calm = data_in(cluster.export(job, tmp_path / "calm"))
    cluster.kill(next(node for node in cluster.nodes(role="worker")
                      if any(Path(node["data_dir"]).glob("storage/save-*-30/1.shard"))))
    with relay(asked := [], True) as user:
        assert data_in(user.export(job, tmp_path / "out")) == calm
    assert "/v1/datasets/read" not in asked


@pytest.mark.parametrize("count, options", [(1, []), (3, ["--aligned"]),
                                            (19, ["--box", "3:17,2:,1:"]),
                                            (7, ["--stride", "2,7,3"])])
def test_parts_from_separate_folders_open_as_the_whole_field(
        cluster, job, tmp_path, count, options):
    whole = cluster.export(job, tmp_path / "whole", *options)
    for part in range(count, 0, -1):
        shutil.copytree(cluster.export(job, tmp_path / str(part), "--part", f"{part}/{count}",
                                       *options), tmp_path / "all", dirs_exist_ok=True)
    for name in "final.h5", "snapshots/step_000000010.h5":
        assert load(tmp_path / "all" / name).equals(load(whole / name))
    assert read_xdmf(tmp_path / "all" / "final.xdmf") == read_xdmf(whole / "final.xdmf")
    for name in "statistics.h5", "diagnostics.csv", "planes/y_1.h5":
        assert (tmp_path / "all" / name).read_bytes() == (whole / name).read_bytes()


@pytest.mark.parametrize("fault", ["missing", "cut short", "of another step"])
def test_a_field_does_not_open_without_each_of_its_parts(cluster, job, tmp_path, fault):
    out = tmp_path / "out"
    exports = [subprocess.Popen([BINARY, "export", job, "--out", out, "--part", f"{k}/5",
                                 "--cluster", cluster.folder])
               for k in range(1, 6)]
    assert [export.wait() for export in exports] == [0] * 5
    parts = [checked(path) for path in sorted(out.glob("final.parts/*"))]
    assert sum(part["cells"] for part in parts) == checked(out / "final.h5")["cells"] == 5040
    assert np.average([part["bulk_velocity"] for part in parts],
                      weights=[part["volume"] for part in parts]) == pytest.approx(
        read_rows(out)[-1]["bulk_velocity"], rel=1e-12)

    part = out / "final.parts" / "4-of-5.h5"
    if fault == "missing":
        part.unlink()
    elif fault == "cut short":
        part.write_bytes(part.read_bytes()[:-5000])
    else:
        shutil.copy(out / "snapshots" / "step_000000010.parts" / part.name, part)
    for name in "uvwp":
        with h5py.File(out / "final.h5") as file, pytest.raises((KeyError, RuntimeError)):
            file[name]
    with pytest.raises((AttributeError, KeyError, RuntimeError)):
        load(out / "final.h5")
    assert "export part 4/5 again" in millrace("check", out / "final.h5", status=2).stderr
    cluster.export(job, out, "--part", "4/5")
    assert checked(out / "final.h5")["max_divergence"] < 1e-12


def test_a_part_under_the_name_of_another_gives_an_error(cluster, job, tmp_path):
    for part in range(1, 5):
        out = cluster.export(job, tmp_path / "out", "--part", f"{part}/4")
    (out / "final.parts/3-of-4.h5").write_bytes((out / "final.parts/2-of-4.h5").read_bytes())
    with pytest.raises((OSError, KeyError)), h5py.File(out / "final.h5") as file:
        file["u"][...]


def test_check_names_the_limit_on_open_files(cluster, job, tmp_path):
    for part in range(1, 17):
        path = cluster.export(job, tmp_path / "out", "--part", f"{part}/16") / "final.h5"
    assert "limit on open files" in millrace("check", path, status=2, preexec_fn=lambda: (
        resource.setrlimit(resource.RLIMIT_NOFILE, (16, 16)))).stderr


def test_a_part_that_cannot_be_opened_as_it_is_read_gives_an_error(
        package, cluster, job, tmp_path):
    whole = load(cluster.export(job, tmp_path / "whole") / "final.h5").u.values
    for part in range(1, 9):
        path = cluster.export(job, tmp_path / "out", "--part", f"{part}/8") / "final.h5"
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    refusals = 0
    for spare in range(12):
        with h5py.File(path) as file:
            u, last = file["u"], file.id.get_vfd_handle()
            resource.setrlimit(resource.RLIMIT_NOFILE, (last + spare, limits[1]))
            try:
                assert np.array_equal(u[...], whole)
            except OSError:
                refusals += 1
            finally:
                resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert refusals > 0
    with h5py.File(path) as file:
        assert np.array_equal(file["u"][...], whole)
    field = package.Results(path.parent).field()
    assert np.array_equal(field.u[2:5, [1, 4]], whole[2:5, [1, 4]])
    with h5py.File(path) as file:
        v = file["v"]
        (tmp_path / "out" / "final.parts" / "3-of-8.h5").unlink()
        with pytest.raises(OSError):
            v[...]
    with pytest.raises(OSError, match="cannot open all 8 parts"):
        field.w.load()


def test_an_index_of_parts_starts_a_job_as_the_whole_file_does(cluster, job, case, tmp_path):
    cluster.export(job, tmp_path / "whole")
    for part in "1/2", "2/2":
        cluster.export(job, tmp_path / "parts", "--part", part)
    whole, parts = (case(f"{name}.toml", grid=GRID, time={"steps": 2},
                         initial={"kind": "file", "path": f"{name}/final.h5"})
                    for name in ("whole", "parts"))
    assert cluster.watch(cluster.submit(parts)) == cluster.watch(cluster.submit(whole))
    (tmp_path / "parts" / "final.parts" / "2-of-2.h5").unlink()
    cluster.command("submit", parts, status=2)


def test_check_finds_a_changed_value_and_an_export_puts_it_right(cluster, job, tmp_path):
    path = cluster.export(job, tmp_path / "out") / "final.h5"
    with h5py.File(path, "r+") as file:
        file["w"][9, 7, 5] += 1e-4
    assert "divergence" in millrace("check", path, status=1).stderr
    assert checked(cluster.export(job, tmp_path / "out") / "final.h5")["max_divergence"] < 1e-12


def test_the_parts_of_a_running_job_are_of_one_save(cluster, case, tmp_path):
    job = cluster.submit(case(time={"steps": 10**8}, checkpoint={"every_steps": 20}))
    steps = [0]
    for _ in range(2):
        for part in "1/2", "2/2":
            saved = cluster.status(job)["saved_step"]
            cluster.wait_for(job, lambda status: status["saved_step"] > saved)
            cluster.export(job, tmp_path / "out", "--part", part)
        steps.append(load(tmp_path / "out" / "final.h5").step)
        assert steps[-2] < steps[-1] == read_summary(tmp_path / "out")["steps"]
        assert len(read_rows(tmp_path / "out")) == steps[-1]


@pytest.mark.parametrize("command", ["export", "pack"])
def test_a_transfer_whose_hold_has_lapsed_begins_again(cluster, job, tmp_path, command):
    holds, api = [], Api.leader(cluster)

    def has_gone():
        api.post(f"/v1/jobs/{job}/hold", {"hold": holds[0]["hold"], "release": True})
        return api.post("/v1/datasets/header", {"dataset": holds[0]["save"]})[0] == 404

    def hook(path, forward):
        answer = forward()
        if path.endswith("/hold") and not holds:
            holds.append(json.loads(answer[1]))
            cluster.command("extend", job, "--steps", 35)
            cluster.wait_for(job, lambda status: status["saved_step"] == 35)
            wait_until(has_gone)
        return answer

    with relayed(cluster, tmp_path / "relay", hook, direct=True) as user:
        done = user.command(command, job, "--out", tmp_path / "out")
    assert "Beginning again" in done.stderr and "step 35" in done.stdout


@pytest.mark.parametrize("command", ["export", "pack"])
def test_a_part_whose_hold_has_lapsed_takes_no_later_save(cluster, job, tmp_path, command):
    gone = [(404, b'{"error": "there is no dataset"}')]

    def hook(path, forward):
        return gone.pop() if gone and path == "/v1/datasets/header" else forward()

    with relayed(cluster, tmp_path / "relay", hook, direct=True) as user:
        done = user.command(command, job, "--out", tmp_path / "out", "--part", "1/2", status=1)
    assert "run all the parts again" in done.stderr


def test_a_part_fails_beside_one_of_a_later_save_if_its_end_went_unheard(cluster, job, tmp_path):
    holds, api, out, is_back = [], Api.leader(cluster), tmp_path / "out", threading.Event()

    def hook(path, forward):
        if path.endswith("/hold") and not holds:
            holds.append(forward())
            return holds[0]
        if path.endswith("/hold") and not is_back.is_set():
            raise Hangup
        return forward()

    with relayed(cluster, tmp_path / "relay", hook, direct=True) as user, \
            background("export", job, "--out", out, "--part", "2/2",
                       "--cluster", user.folder) as cut_off:
        wait_until((out / "final.parts" / "2-of-2.h5").exists)
        cluster.command("extend", job, "--steps", 35)
        held = {"dataset": json.loads(holds[0][1])["save"]}
        wait_until(lambda: api.post("/v1/datasets/header", held)[0] == 404)
        cluster.export(job, out, "--part", "1/2")
        is_back.set()
        assert cut_off.wait() == 1
    cluster.export(job, out, "--part", "2/2")
    assert load(out / "final.h5").step == 35


def test_a_change_of_leader_does_not_split_the_parts(cluster, case, tmp_path):
    job = cluster.submit(case(time={"steps": 10**8}, checkpoint={"every_steps": 20}))

    def fetch(part):
        saved = cluster.status(job)["saved_step"]
        cluster.wait_for(job, lambda status: status["saved_step"] > saved)
        cluster.export(job, tmp_path / "out", "--part", part)
        cluster.command("pack", job, "--out", tmp_path / "pack", "--part", part)

    fetch("1/2")
    cluster.kill(cluster.nodes(role="coordinator")[0])
    cluster.up()
    fetch("2/2")
    assert checked(tmp_path / "out" / "final.h5")["max_divergence"] < 1e-12
    cluster.command("unpack", tmp_path / "pack")


@pytest.mark.parametrize("command", ["export", "pack"])
def test_a_loop_whose_first_part_reached_no_leader_is_not_split_by_its_rerun(
        cluster, case, tmp_path, command):
    job = cluster.submit(case(time={"steps": 10**8}, checkpoint={"every_steps": 20}))
    out = tmp_path / "out"

    def fetch(part, status=0):
        saved = cluster.status(job)["saved_step"]
        cluster.wait_for(job, lambda now: now["saved_step"] > saved)
        cluster.command(command, job, "--out", out, "--part", part, status=status)

    cluster.command(command, 99, "--out", out, "--part", "1/2", status=2)
    assert not list(out.glob("*"))
    cluster.kill(cluster.nodes(role="coordinator")[0])
    cluster.command(command, job, "--out", out, "--part", "1/2", status=1)
    cluster.up()
    fetch("2/2")
    fetch("1/2")
    fetch("2/2", status=3)
    if command == "export":
        assert checked(out / "final.h5")["max_divergence"] < 1e-12
    else:
        cluster.command("unpack", out)


@pytest.mark.parametrize("part", ["0/4", "5/4", "1/1001", "3", "1/2/3", "a/b", "/", "-1/2"])
def test_a_part_that_cannot_be_is_refused(tmp_path, cluster, part):
    done = cluster.command("export", 1, "--out", tmp_path / "out", f"--part={part}", status=2)
    assert "write K/N" in done.stderr


def test_an_export_fetches_only_what_is_new(cluster, job, relay, tmp_path):
    def reads_of_export(folder):
        with relay(asked := [], False) as user:
            user.export(job, tmp_path / folder)
        return asked.count("/v1/datasets/read")

    first = reads_of_export("out")
    with relay(asked := [], False) as user:
        user.export(job, tmp_path / "overview", "--no-fields")
    overview = asked.count("/v1/datasets/read")
    assert reads_of_export("out") == overview < first
    cluster.command("extend", job, "--steps", 43)
    cluster.wait_for(job, lambda status: status["state"] == "finished" and status["step"] == 43)
    assert reads_of_export("out") <= reads_of_export("fresh") - (first - overview) / 2
    # The snapshot was kept, with the case as it was before it was extended.
    snapshot = "snapshots/step_000000010.h5"
    assert load(tmp_path / "out" / snapshot).equals(load(tmp_path / "fresh" / snapshot))
    assert data_in(tmp_path / "out") | {snapshot: 0} == data_in(tmp_path / "fresh") | {snapshot: 0}


def test_archive_moves_planes_and_probes_as_the_job_goes(cluster, job, tmp_path):
    def archive():
        cluster.command("archive", job, "--out", tmp_path / "archive")
        return next((tmp_path / "archive").iterdir())

    kept = cluster.export(job, tmp_path / "kept")
    archive()
    cluster.command("extend", job, "--steps", 400)
    with background("archive", job, "--out", tmp_path / "copy", "--keep",
                    "--cluster", cluster.folder) as following:
        assert following.wait() == 0
    cluster.export(job, kept)
    moved = data_in(archive())
    assert moved.keys() == {"planes/x_1.h5", "planes/y_1.h5", "probes.h5", "probes.csv",
                            "snapshots/step_000000010.h5"}
    assert moved.items() <= data_in(kept).items()
    assert list(load(kept / "planes" / "y_1.h5").step) == list(range(3, 401, 3))
    assert list(load(next(tmp_path.glob("copy/*/probes.h5"))).step) == list(range(31, 401))
    assert not moved.keys() & data_in(cluster.export(job, tmp_path / "left")).keys()

    (kept / "probes.h5").write_bytes(b"damaged")
    assert "only copy" in cluster.command("export", job, "--out", kept, status=2).stderr
