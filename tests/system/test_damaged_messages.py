"""A message between solvers, or an upload, that is damaged on its way."""
import contextlib
import os
import re
import struct
import subprocess
from pathlib import Path

import h5py
import pytest

from cluster import Cluster, millrace, read_rows
from test_starts import GRID, ONE_STEP, field_on, write_field

SETTINGS = dict(time={"steps": 600}, checkpoint={"every_steps": 50}, resources={"layout": [1, 2]})


@pytest.fixture
def flipping(tmp_path):
    """The variables under which one message is damaged."""
    library = tmp_path / "flip_a_bit.so"
    source = Path(__file__).with_name("flip_a_bit.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return {"LD_PRELOAD": str(library), "FLIP_MARK": str(tmp_path / "flipped")}


def test_a_flipped_bit_costs_a_rollback_and_changes_no_result(case, tmp_path, flipping):
    path = case(**SETTINGS)

    millrace("run", path, "--out", tmp_path / "calm")
    millrace("run", path, "--out", tmp_path / "damaged", env={**os.environ, **flipping})

    assert Path(flipping["FLIP_MARK"]).exists()
    assert read_rows(tmp_path / "damaged") == read_rows(tmp_path / "calm")
    cluster = Cluster(tmp_path / "damaged" / "cluster").up()
    try:
        assert [job["attempt"] for job in cluster.json("queue")] == [2]
        assert all("arrived damaged" in node["note"] for node in cluster.nodes(role="worker"))
    finally:
        cluster.down()


def test_logs_and_nodes_name_both_ends(start_cluster, case, flipping):
    with pytest.MonkeyPatch.context() as patch:
        for name, value in flipping.items():
            patch.setenv(name, value)
        cluster = start_cluster(workers=2)
    job = cluster.submit(case(**SETTINGS))
    cluster.wait_for(job)
    [ends] = re.findall(r"a message from (\S+) to (\S+) arrived damaged",
                        cluster.command("logs", job).stdout)
    for own, other in (ends, ends[::-1]):
        [node] = cluster.nodes(name=own, strikes=0)
        assert f"a message between it and {other} arrived damaged" in node["note"]


@pytest.mark.parametrize("chunks", [None, (4, 4, 4)])
def test_a_flip_as_a_start_is_read_reaches_no_job(start_cluster, case, library, tmp_path, chunks):
    cluster = start_cluster(workers=1)
    field = field_on(GRID["cells"], 1.2)
    field["w"][12, 6, 8] = 0.1234567
    write_field(tmp_path / "start.h5", field)
    if chunks:  # which are kept in memory, once they have been read
        with h5py.File(tmp_path / "start.h5", "a") as start:
            del start["w"]
            start.create_dataset("w", data=field["w"], chunks=chunks)
    path = case(grid=GRID, time=ONE_STEP, initial={"kind": "file", "path": "start.h5"})
    reads = tmp_path / "reads"
    env = {**os.environ, "LD_PRELOAD": library("flip_a_read"), "READS": str(reads)}

    def final_w(flip_at: int) -> bytes | None:
        done = cluster.command("submit", path, status=None, env={**env, "FLIP_AT": str(flip_at)})
        if done.returncode != 0:
            return None
        job = done.stdout.strip()
        cluster.wait_for(job)
        with h5py.File(cluster.export(job, tmp_path / job) / "final.h5") as final:
            return final["w"][:].tobytes()

    calm = final_w(0)
    assert calm is not None
    for read in range(reads.stat().st_size):
        is_harmless = final_w(reads.stat().st_size + read + 1) in (None, calm)
        assert is_harmless, read


def test_a_flip_as_a_map_is_read_is_found(case, library, tmp_path):
    write_field(tmp_path / "map.h5", {"linear_drag": [0.1234567] + [0.0] * 23})
    path = case(grid=GRID, forces=[{"path": "map.h5"}])
    env = {**os.environ, "LD_PRELOAD": library("flip_a_read"), "READS": str(tmp_path / "reads")}
    millrace("plan", path, env={**env, "FLIP_AT": "0"})
    first = str((tmp_path / "reads").stat().st_size + 1)
    assert "two readings" in millrace("plan", path, env={**env, "FLIP_AT": first}, status=1).stderr


def test_a_row_that_changes_in_the_leader_is_read_again(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(time={"steps": 20}))
    cluster.wait_for(job)
    calm = read_rows(cluster.export(job, tmp_path / "calm"))
    value, flips = struct.pack("d", calm[9]["dissipation"]), 0
    process = Path("/proc", str(cluster.nodes(role="coordinator")[0]["pid"]))
    with open(process / "mem", "r+b", buffering=0) as memory:
        for span in re.findall(r"(\w+)-(\w+) rw-p", (process / "maps").read_text()):
            begin, end = (int(address, 16) for address in span)
            with contextlib.suppress(OSError):  # it has been given back
                held = os.pread(memory.fileno(), end - begin, begin) if end - begin < 2**28 else b""
                for copy in re.finditer(re.escape(value), held):
                    flips += os.pwrite(memory.fileno(), bytes([value[0] ^ 1]), begin + copy.start())
    assert flips > 0
    assert read_rows(cluster.export(job, tmp_path / "after")) == calm
