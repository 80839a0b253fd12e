"""A bit that flips while data is encoded, decoded, packed or unpacked reaches no result."""

import os

import pytest

from api import Api
from cluster import wait_until
from test_lost_saves import copies, destroy, holders, results
from test_uploaded_fields import GRID, N, planes


@pytest.fixture
def fault(library, tmp_path):
    """fault("encode") gives the variables under which a process has that fault of faulty_core.c."""
    mark = tmp_path / "mark"

    def variables(name):
        mark.touch()
        return {"LD_PRELOAD": library("faulty_core"), "FAULT": name, "FAULT_MARK": str(mark)}

    yield variables
    assert not mark.exists(), "no bit was flipped"


def finished_job(cluster, case):
    job = cluster.submit(case(), "--workers", 1)
    cluster.wait_for(job)
    return job


def test_a_slip_of_the_encoder_is_a_strike_and_costs_no_protection(
        start_cluster, case, fault, tmp_path):
    with pytest.MonkeyPatch.context() as patch:
        for name, value in fault("encode").items():
            patch.setenv(name, value)
        cluster = start_cluster(workers=6)
    job = finished_job(cluster, case)
    [struck] = cluster.nodes(strikes=1)
    assert copies(struck, job, "*.shard")
    wait_until(lambda: f"{struck['name']} gave wrong bits" in cluster.command("logs", job).stdout)
    before = results(cluster, job, tmp_path / "before")
    lost = "*.shard", "*.fragment-3-0", "*.fragment-3-1"
    destroy(cluster, [node for node in holders(cluster, job)
                      if any(copies(node, job, pattern) for pattern in lost)])
    assert results(cluster, job, tmp_path / "after") == before


def test_a_slip_in_a_repair_is_a_strike(start_cluster, case, fault, tmp_path):
    with pytest.MonkeyPatch.context() as patch:
        for name, value in fault("encode").items():
            patch.setenv(name, value)
        (tmp_path / "mark").unlink()
        cluster = start_cluster(workers=6)
    job = finished_job(cluster, case)
    nodes = holders(cluster, job)
    [owner] = [node for node in nodes if copies(node, job, "*.shard")]
    (tmp_path / "mark").touch()
    next(path for node in nodes for path in copies(node, job, "*.fragment-*")).unlink()
    assert [node["name"] for node in wait_until(lambda: cluster.nodes(strikes=1), 30)] == [
        owner["name"]]


def test_a_pack_is_fetched_again_after_a_flip(start_cluster, case, fault, tmp_path):
    cluster = start_cluster(workers=2)
    job = finished_job(cluster, case)
    cluster.command("pack", job, "--out", tmp_path / "pack", env=os.environ | fault("write"))
    cluster.command("unpack", tmp_path / "pack")


def test_a_flip_after_a_pack_was_checked_is_not_unpacked(start_cluster, case, fault, tmp_path):
    cluster, pack = start_cluster(workers=2), tmp_path / "pack"
    job = finished_job(cluster, case)
    cluster.command("pack", job, "--out", pack)
    refusal = cluster.command("unpack", pack, env=os.environ | fault("read"), status=2)
    assert "fails the checksum" in refusal.stderr
    moved = cluster.command("unpack", pack).stdout.strip()
    assert results(cluster, moved, tmp_path / "moved") == results(cluster, job, tmp_path / "first")


def test_a_slab_that_has_changed_on_its_way_is_refused_and_can_be_sent_again(start_cluster):
    api = Api.leader(start_cluster(workers=1))
    upload = api.post("/v1/uploads", {"grid": GRID, "slabs": [planes(0, N)]})[1]["upload"]
    path, zeros = f"/v1/uploads/{upload}/0", bytes(3 * N**3 * 8)
    of_zeros = {"Body-XXH3": "d90a8b4b09bd710f"}
    assert api.receive(api.send("PUT", path, b"\x01" + zeros[1:], of_zeros))[0] == 400
    assert api.receive(api.send("PUT", path, zeros, of_zeros))[0] == 200
