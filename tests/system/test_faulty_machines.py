"""What follows when a machine gives wrong bits."""

import os
import signal
import subprocess
from pathlib import Path

import numpy as np

from api import Api
from cluster import Cluster, background, children_of, millrace, read_rows, wait_until

ENDLESS = {"time": {"steps": 10**7}}


def spoil_fields(pid: int) -> None:
    """Puts a NaN in each long run of numbers that could be a line of the velocity."""
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "T")
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, rights, *_, inode = line.split()[:5]
            begin, end = (int(address, 16) for address in span.split("-"))
            if rights != "rw-p" or inode != "0" or end - begin > 64 << 20:
                continue
            values = np.frombuffer(os.pread(memory.fileno(), end - begin, begin))
            sizes = np.abs(values).reshape(-1, 16)
            for row in np.flatnonzero(((sizes > 1e-5) & (sizes < 2)).all(axis=1)):
                os.pwrite(memory.fileno(), np.float64("nan").tobytes(), begin + 128 * int(row))
    os.kill(pid, signal.SIGCONT)


def solver_of(cluster: Cluster, name: str) -> int:
    return children_of(cluster.nodes(name=name)[0]["pid"])[0]


def strike(cluster: Cluster, job: str) -> str:
    """Spoils the job's first solver once it shows new steps. Gives its worker."""
    shown = cluster.status(job)["step"]
    status = cluster.wait_for(job, lambda now: now["step"] > shown + 10 and now["nodes"])
    spoil_fields(solver_of(cluster, status["nodes"][0]))
    return status["nodes"][0]


def test_a_machine_is_named_for_one_error_and_drained_for_two_and_no_bit_changes(
    start_cluster, case
):
    cluster = start_cluster(workers=2)
    file = case(**ENDLESS, resources={"workers": 1}, checkpoint={"every_steps": 200})
    job = cluster.submit(file)
    faulty = strike(cluster, job)
    wait_until(lambda: cluster.nodes(name=faulty, strikes=1))
    sound = cluster.wait_for(job, lambda now: now["attempt"] == 2 and now["nodes"])["nodes"][0]
    assert sound != faulty
    assert f"{faulty} gave wrong bits" in cluster.command("logs", job).stdout
    assert "wrong bits once" in cluster.command("nodes").stdout
    assert f'worker_strikes{{node="{faulty}"}} 1'.encode() in Api.leader(cluster).get("/metrics")[1]

    cluster.command("drain", sound)
    moved = cluster.wait_for(job, lambda now: now["nodes"] == [faulty])["step"]
    cluster.wait_for(job, lambda now: now["saved_step"] > moved)
    strike(cluster, job)
    cluster.command("drain", sound, "--undo")
    assert wait_until(lambda: cluster.nodes(name=faulty, strikes=2))[0]["state"] == "draining"
    twin = cluster.finish_with_a_twin(job, file, cluster.status(job)["step"])
    assert cluster.watch(job, "--from", 1) == cluster.watch(twin, "--from", 1)

    cluster.command("drain", faulty, "--undo")
    assert cluster.nodes(name=faulty, strikes=0, state="idle", note="")


def test_run_survives_an_error_stops_at_the_second_and_goes_on_when_asked(case, tmp_path):
    out, arguments = tmp_path / "out", ("--threads", 1)
    cluster = Cluster(out / "cluster")
    file = case(**ENDLESS)
    with background("run", file, "--out", out, *arguments, stderr=subprocess.PIPE) as run:
        wait_until(lambda: (out / "diagnostics.csv").exists())
        [worker] = cluster.wait_for("1", lambda now: now["step"] > 0)["nodes"]
        spoilt = solver_of(cluster, worker)
        strike(cluster, "1")
        wait_until(lambda: cluster.nodes(name=worker, strikes=1))
        assert solver_of(cluster, worker) != spoilt
        strike(cluster, "1")
        assert "wrong bits twice" in run.communicate(timeout=120)[1]
        assert run.returncode == 1
    shown = len(read_rows(out))
    file = case(time={"steps": shown + 1000})
    for folder in out, tmp_path / "calm":
        millrace("run", file, "--out", folder, *arguments)
    assert read_rows(out) == read_rows(tmp_path / "calm")


def test_run_tells_of_an_error_that_it_survived(case, tmp_path):
    out = tmp_path / "out"
    cluster = Cluster(out / "cluster")
    arguments = ("run", case(**ENDLESS), "--out", out, "--threads", 1)
    with background(*arguments, stderr=subprocess.PIPE) as run:
        wait_until(lambda: (out / "diagnostics.csv").exists())
        worker = strike(cluster, "1")
        wait_until(lambda: cluster.nodes(name=worker, strikes=1))
        run.send_signal(signal.SIGINT)
        assert "this machine has given wrong bits" in run.communicate(timeout=120)[1]


def test_replays_that_agree_go_on_past_rows_that_a_faulty_core_showed(
    start_cluster, case, library, monkeypatch, tmp_path
):
    (tmp_path / "fault").touch()
    monkeypatch.setenv("ONE_FAULTY_SOLVER", str(tmp_path / "fault"))
    monkeypatch.setenv("LD_PRELOAD", library("other_round_off"))
    cluster = start_cluster(workers=2)
    job = cluster.submit(case(**ENDLESS, resources={"workers": 1}))
    [faulty] = cluster.wait_for(job, lambda now: now["step"] > 20)["nodes"]
    os.kill(solver_of(cluster, faulty), signal.SIGKILL)
    [gap] = cluster.wait_for(job, lambda now: now["breaks"])["breaks"]
    assert cluster.wait_for(job, lambda now: now["step"] > gap["step"])["attempt"] == 4
    assert [node["name"] for node in cluster.nodes(strikes=1)] == [faulty]
    assert f"{faulty} gave wrong bits" in cluster.command("logs", job).stdout
