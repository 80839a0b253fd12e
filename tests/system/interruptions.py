"""Clusters that are stopped in the middle of something, for store_a_release.py to keep.

In each, exported/JOB has the results that the job had before anything was lost.
"""

import json
import shutil
import threading
import time

import h5py
import numpy as np

import cluster as driver
from api import Api
from archives import GRID, new_cluster
from builds import write_other_build
from cluster import background, wait_until, write_case
from nodes import Nodes
from relay import Hangup, relayed
from test_interrupted_commands import kill_export_at
from test_restores import age
from test_uploaded_fields import FROM_FILE, GRID as UPLOADED_GRID, N

SAFE_STEP, WEAK_STEP = 20, 80
OUTPUT = {"snapshot_times": [0.19, 0.59, 0.79, 0.99, 1.19, 1.39], "probes": [[1.0, -0.5, 0.5]],
          "planes": [{"normal": "y", "position": 0.5, "every_steps": 5}]}
SURVIVORS = "worker-1", "worker-2"
# Three coordinators cannot move to free ports, so they get some that no other test uses.
FIRST_PORT = 4100


def submit(cluster, path, steps=SAFE_STEP, **tables):
    return cluster.submit(write_case(
        path, grid=GRID, time={"steps": steps, "dt": 0.02}, resources={"layout": [2, 1]},
        statistics={"every_steps": 10, "start_time": 0.0}, **tables))


def finish(cluster, job, steps):
    return cluster.wait_for(
        job, lambda status: (status["state"], status["saved_step"]) == ("finished", steps))


def keep_results(cluster, job, folder):
    exported = cluster.export(job, folder / "exported" / job)
    for name in "statistics.h5", "report.html":  # they are large, and statistics.csv will do
        (exported / name).unlink()


def has_record_of_format(nodes, number):
    return b"fformat%c" % number in (nodes.data("coordinator-1") / "spare-log").read_bytes()


def save_weakly(nodes, folder):
    """Job 1 has its fallback on all five workers, and its last save and most output on two."""
    cluster = nodes.cluster
    job = submit(cluster, folder / "case.toml", output=OUTPUT)
    assert finish(cluster, job, SAFE_STEP)["protection"]["workers"] == 3
    nodes.kill(*set(nodes.workers) - set(SURVIVORS))
    wait_until(lambda: len(cluster.nodes(role="worker", state="down")) == 3)
    cluster.command("extend", job, "--steps", WEAK_STEP)
    assert finish(cluster, job, WEAK_STEP)["protection"]["workers"] < 2
    keep_results(cluster, job, folder)


def store_fallback(folder):
    """Job 2 has started from that weak save, and is in pack/ too. Job 3 is from the fallback."""
    cluster = new_cluster(folder, workers=5).up()
    with Nodes(cluster) as nodes:
        save_weakly(nodes, folder)
        for step in WEAK_STEP, SAFE_STEP:
            job = submit(cluster, folder / f"from-{step}.toml",
                         initial={"kind": "job", "job": "1", "step": step})
            finish(cluster, job, SAFE_STEP)
            keep_results(cluster, job, folder)
        cluster.command("pack", 2, "--out", folder / "pack")


def stop_at_third_snapshot_made_again(nodes):
    """A job has one save in progress at a time, so it has committed the two before."""
    attempt = nodes.cluster.status("1")["attempt"]
    wait_until(lambda: any(int(path.name.split("-")[2]) > attempt for path in
                           nodes.cluster.folder.glob("nodes/*/storage/save-1-*-50")))
    nodes.kill(*nodes.coordinators, *nodes.workers)
    assert not list(nodes.cluster.folder.glob("nodes/worker-[345]/storage/save-1-*-80"))
    assert has_record_of_format(nodes, 3)


def store_replay(folder):
    """Those two are off, and two others are making it all again, so some output exists twice."""
    with Nodes(new_cluster(folder, workers=5).up()) as nodes:
        save_weakly(nodes, folder)
        nodes.kill(*SURVIVORS)
        nodes.start("worker-3", "worker-4")
        stop_at_third_snapshot_made_again(nodes)
        for attempt in nodes.data("worker-1"), nodes.data("worker-3"):
            assert list(attempt.glob("storage/save-1-*-30"))


def store_trial(folder):
    """Those two have lost their disks, and another build is making it all again on trial."""
    with Nodes(new_cluster(folder, workers=5).up()) as nodes:
        save_weakly(nodes, folder)
        nodes.kill(*SURVIVORS)
        for name in SURVIVORS:
            shutil.rmtree(nodes.data(name))
        released, driver.BINARY = driver.BINARY, write_other_build(driver.BINARY, folder / "other")
        try:
            nodes.start(*nodes.workers)
            stop_at_third_snapshot_made_again(nodes)
        finally:
            driver.BINARY.unlink()
            driver.BINARY = released


def three_coordinators(folder):
    cluster = new_cluster(folder, workers=2, coordinators=3)
    settings = json.loads((cluster.folder / "cluster.json").read_text())
    ports = iter(range(FIRST_PORT, FIRST_PORT + 12))
    for coordinator in settings["coordinators"]:
        old = {key: int(value.rpartition(":")[2]) for key, value in coordinator.items()
               if value.startswith("127.0.0.1:")}
        coordinator.update({key: f"127.0.0.1:{next(ports)}" for key in sorted(old, key=old.get)})
    (cluster.folder / "cluster.json").write_text(json.dumps(settings, indent=2))
    return Nodes(cluster.up())


def is_doubted(nodes, name):
    """As releases up to 0.5.0 store it."""
    return json.loads((nodes.data(name) / "disk.json").read_text()).get("doubted", False)


def let_age(nodes, *names):
    ages = {name: age(nodes, name) for name in names}
    wait_until(lambda: all(age(nodes, name) > ages[name] + 2 for name in names))


def go_back_to_a_sole_survivor(nodes, folder):
    """The records lack job 2, and that job 1's snapshot has been archived. newer/ has them."""
    cluster, (*lost, survivor) = nodes.cluster, nodes.coordinators
    finish(cluster, submit(cluster, folder / "case.toml", output={"snapshot_times": [0.19]}), 20)
    keep_results(cluster, "1", folder)
    let_age(nodes, *nodes.coordinators)
    nodes.kill(survivor)
    cluster.command("archive", 1, "--out", folder / "archive")
    wait_until(lambda: not list(cluster.folder.glob("nodes/*/storage/save-1-*-10")))
    finish(cluster, submit(cluster, folder / "case.toml"), 20)
    keep_results(cluster, "2", folder)
    nodes.kill(*lost)
    (folder / "newer").mkdir()
    for name in lost:
        nodes.data(name).rename(folder / "newer" / name)
    nodes.start_from_sole_survivor(survivor)
    nodes.wait_for_refusal("older than those seen")
    wait_until(lambda: all("does not lead" in body["error"] or "older than" in body["error"]
                           for _, body in nodes.answers()))
    let_age(nodes, *nodes.coordinators)


def store_doubted(folder):
    """The workers have refuted all three coordinators' disks."""
    with three_coordinators(folder) as nodes:
        go_back_to_a_sole_survivor(nodes, folder)
        nodes.kill(*nodes.coordinators, *nodes.workers)
        assert all(is_doubted(nodes, name) for name in nodes.coordinators)


def store_verdict(folder):
    """The loss was then accepted while coordinator-3, whose disk is still doubted, was down.

    So was worker-2, and only worker-1 has said that it deleted the snapshot. Before all that,
    coordinator-3 had set an old disk aside.
    """
    with three_coordinators(folder) as nodes:
        *others, absent = nodes.coordinators
        let_age(nodes, absent)
        nodes.kill(absent)
        shutil.copytree(nodes.data(absent), folder / "old")
        nodes.start(absent)
        let_age(nodes, absent)
        nodes.kill(absent)
        nodes.put_back(absent, folder / "old")
        nodes.start(absent)
        nodes.wait_for_all()
        go_back_to_a_sole_survivor(nodes, folder)
        nodes.kill(absent, "worker-2")
        nodes.wait_for_refusal("older than those seen")
        time.sleep(4)  # after which a silent worker's word no longer holds
        nodes.cluster.command("cluster", "accept-loss")
        wait_until(lambda: not any(is_doubted(nodes, name) for name in others))
        let_age(nodes, *others)
        nodes.kill(*nodes.coordinators, *nodes.workers)
        assert is_doubted(nodes, absent) and list(nodes.data(absent).glob("set-aside/*"))
        for name in "old", "newer", "exported/2":
            shutil.rmtree(folder / name)


def write_start_of_two_slabs(path):
    ny, nz, nx = 32, 128, 128
    y_face = np.linspace(-1, 1, ny + 1)
    y = np.broadcast_to((y_face[1:] + y_face[:-1])[:, None, None] / 2, (ny, nz, nx))
    with h5py.File(path, "w") as file:
        file.update(x=(np.arange(nx) + 0.5) * 6.283 / nx, z=(np.arange(nz) + 0.5) * 3.142 / nz,
                    y_face=y_face, u=1.5 * (1 - y**2), v=np.zeros((ny + 1, nz, nx)),
                    w=0.1 * np.sin(np.pi * y))


def upload_the_second_slab(cluster, folder):
    def hook(request, forward):
        if request.startswith("/v1/uploads/") and request.endswith("/0"):
            ended.wait()
            raise Hangup
        answer = forward()
        if request.startswith("/v1/uploads/") and request.endswith("/1"):
            sent.set()
        return answer

    sent, ended = threading.Event(), threading.Event()
    write_start_of_two_slabs(folder / "start.h5")
    path = write_case(folder / "uploaded.toml", grid=GRID, time={"steps": 2},
                      resources={"layout": [2, 1]}, initial={"kind": "file", "path": "start.h5"})
    with relayed(cluster, folder / "relay", hook) as user:
        with background("submit", path, "--cluster", user.folder):
            assert sent.wait(60)
            time.sleep(3)  # until the leader has recorded it
        ended.set()
    (note,) = user.folder.glob(".upload-*")
    note.rename(cluster.folder / note.name)
    shutil.rmtree(user.folder)


def upload_in_many_slabs(cluster, folder):
    """So many that the manifest is a file of its own. The job waits for job 2, and so keeps it."""
    api = Api.leader(cluster)
    slabs = [{"y": [y, y + 1], "z": [z, z + 1], "x": [0, N]} for y in range(N) for z in range(N)]
    upload = api.post("/v1/uploads", {"grid": UPLOADED_GRID, "slabs": slabs})[1]["upload"]
    for number, slab in enumerate(slabs):
        values = np.zeros((3, N))
        values[0] = 1 + 0.01 * slab["z"][0]
        assert api.receive(
            api.send("PUT", f"/v1/uploads/{upload}/{number}", values.tobytes()))[0] == 200
    case = write_case(folder / "slabs.toml", **FROM_FILE).read_text()
    assert api.post("/v1/jobs", {"case": case, "upload": upload, "after": "2"})[0] == 200
    files = cluster.folder.glob("nodes/coordinator-1/files/*")
    assert any(path.stat().st_size > 32 << 10 for path in files)


def store_transfers(folder):
    """Job 1 is half exported into cut/ and parts/, and half packed into half/. Job 2 is half
    unpacked from pack/, and job 3 waits for it. The start of uploaded.toml is half uploaded."""
    cluster = new_cluster(folder, workers=2).up()
    finish(cluster, submit(cluster, folder / "case.toml", output=OUTPUT), SAFE_STEP)
    keep_results(cluster, "1", folder)
    kill_export_at(folder / "cut" / ".unfinished" / "final.h5.json", "1",
                   lambda hook: relayed(cluster, folder / "relay", hook), folder / "cut")
    shutil.rmtree(folder / "relay")
    for part in "1/2", "2/2":
        cluster.command("pack", 1, "--out", folder / "pack", "--part", part)
    cluster.command("unpack", folder / "pack", "--part", "2/2")
    cluster.export(1, folder / "parts", "--part", "2/3")
    cluster.command("pack", 1, "--out", folder / "half", "--part", "1/2")
    upload_in_many_slabs(cluster, folder)
    upload_the_second_slab(cluster, folder)
    assert has_record_of_format(Nodes(cluster), 2)


SCENES = {"fallback": store_fallback, "replay": store_replay, "trial": store_trial,
          "doubted": store_doubted, "verdict": store_verdict, "transfers": store_transfers}
