"""A job in mixed precision keeps the promises, and its results serve as any other's."""

import json
import re
import shutil

import h5py
import numpy as np
import pytest

from cluster import millrace, read_rows, read_summary, wait_until
from relay import relayed

MIXED = {"precision": "mixed"}
# A block has an odd count of floats, and the scalar's mean dwarfs its fluctuation.
FLOW = {
    "grid": {"size": [6.283, 2.0, 3.142], "cells": [18, 25, 14], "stretch": 1.2},
    "scalars": [{"name": "heat", "bottom_value": 300.0, "top_value": 300.01}],
}
TABLES = FLOW | {
    "statistics": {"every_steps": 2, "start_time": 0},
    "output": {"planes": [{"normal": "z", "position": 1.0, "every_steps": 7}],
               "probes": [[1.0, -0.8, 0.3]], "snapshot_times": [0.3]},
    "checkpoint": {"every_steps": 100},
    "resources": {"layout": [2, 2]},
    "solver": MIXED,
}
VARIABLES = "u", "v", "w", "heat"


def finished(cluster, path):
    job = cluster.submit(path)
    cluster.wait_for(job)
    return job


def arrays_in(path):
    arrays = {}
    with h5py.File(path) as file:
        file.visititems(lambda name, item: arrays.update({name: item[()]})
                        if isinstance(item, h5py.Dataset) and item.dtype.kind == "f" else None)
    return arrays


def bits_of(cluster, job, folder):
    cluster.export(job, folder)
    return {"rows": (folder / "diagnostics.csv").read_text()} | {
        f"{path.relative_to(folder)}/{name}": values.tobytes()
        for path in folder.rglob("*.h5") for name, values in arrays_in(path).items()}


def difference(folder, other):
    """The largest in any variable, over the range of u or of the scalar."""
    with h5py.File(folder / "final.h5") as ours, h5py.File(other / "final.h5") as theirs:
        return max(np.abs(ours[name][()] - theirs[name]).max()
                   / np.ptp(theirs["heat" if name == "heat" else "u"]) for name in VARIABLES)


def test_a_lost_disk_a_pause_a_takeover_and_two_packs_change_no_bit(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=6)
    job = cluster.submit(case(time={"steps": 200_000}, **TABLES))

    def go_on():
        now = cluster.status(job)["step"]
        return cluster.wait_for(job, lambda status: status["saved_step"] > now and status["nodes"])

    go_on()
    (lost,) = cluster.nodes(job=job, rank=1)
    cluster.kill(lost)
    wait_until(lambda: cluster.nodes(state="down"))
    shutil.rmtree(lost["data_dir"])
    cluster.command("drain", go_on()["nodes"][0])
    cluster.wait_for(job, lambda status: status["takeovers"])
    cluster.command("pause", job)
    steps = cluster.wait_for(job, "paused")["saved_step"] + 40
    cluster.command("extend", job, "--steps", steps - 20)
    cluster.command("resume", job)
    cluster.wait_for(job)

    cluster.command("pack", job, "--out", tmp_path / "pack")
    with relayed(cluster, tmp_path / "user", lambda _, forward: forward()) as user:
        user.command("pack", job, "--out", tmp_path / "relayed")
    (direct,), (carried,) = ((tmp_path / name).glob("*.data") for name in ("pack", "relayed"))
    assert direct.read_bytes() == carried.read_bytes()
    moved = cluster.command("unpack", tmp_path / "pack").stdout.strip()
    calm = finished(cluster, case(time={"steps": steps}, **TABLES))
    expected = bits_of(cluster, calm, tmp_path / "calm")
    assert {"snapshots", "planes", "probes.h5"} <= {name.split("/")[0] for name in expected}
    for each in job, moved:
        cluster.command("extend", each, "--steps", steps)
        cluster.wait_for(each, lambda now: (now["state"], now["step"]) == ("finished", steps))
        found = bits_of(cluster, each, tmp_path / f"out-{each}")
        assert [name for name in expected if found[name] != expected[name]] == []


def test_another_layout_goes_on_within_the_stated_tolerance(case, tmp_path):
    def run(out, steps, layout):
        tables = TABLES | {"resources": {"layout": layout}}
        millrace("run", case(time={"steps": steps}, **tables), "--out", tmp_path / out)

    run("same", 120, [1, 2])
    run("other", 20, [1, 2])
    run("other", 120, [2, 1])
    assert 0 < difference(tmp_path / "other", tmp_path / "same") < 1e-4


@pytest.mark.parametrize("cells", [[18, 25, 14], [24, 32, 12]], ids=["same grid", "another"])
def test_a_job_starts_from_a_job_or_a_file_in_either_precision(
    start_cluster, case, tmp_path, cells
):
    cluster = start_cluster(workers=2)

    def run(name, precision, **tables):
        job = finished(cluster, case(time={"steps": 10, "dt": 0.02}, resources={"layout": [2, 1]},
                                     solver={"precision": precision}, **FLOW | tables))
        return job, cluster.export(job, tmp_path / name)

    parents = {precision: run(precision, precision)[0] for precision in ("double", "mixed")}
    grid = FLOW["grid"] | {"cells": cells}
    _, expected = run("expected", "double", grid=grid,
                      initial={"kind": "job", "job": parents["double"]})
    for number, (precision, initial) in enumerate([
        ("mixed", {"kind": "job", "job": parents["double"]}),
        ("double", {"kind": "job", "job": parents["mixed"]}),
        ("mixed", {"kind": "file", "path": "mixed/final.h5"}),
    ]):
        job, folder = run(f"child-{number}", precision, grid=grid, initial=initial)
        assert 0 < difference(folder, expected) < 1e-5, initial
        assert cluster.status(job)["precision"] == read_summary(folder)["precision"] == precision


def test_results_name_their_precision_and_pass_the_check(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=4)
    job = finished(cluster, case(**TABLES))
    assert re.search("precision +mixed", cluster.command("status", job).stdout)
    whole = cluster.export(job, tmp_path / "whole")
    for path in whole.rglob("*.h5"):
        with h5py.File(path) as file:
            assert file.attrs["precision"] in ("mixed", b"mixed"), path
    aligned = cluster.export(job, tmp_path / "aligned", "--aligned")
    for part in "1/2", "2/2":
        parts = cluster.export(job, tmp_path / "parts", "--part", part)
    assert difference(parts, whole) == 0
    for path in whole / "final.h5", aligned / "final.h5", *parts.glob("final.parts/*.h5"):
        millrace("check", path)
    found = dict(map(str.split, millrace("check", whole / "final.h5").stdout.splitlines()))
    assert float(found["bulk_velocity"]) == pytest.approx(read_rows(whole)[-1]["bulk_velocity"])

    with h5py.File(whole / "final.h5", "r+") as file:
        file["w"][9, 7, 5] += 1e-3
    assert "divergence" in millrace("check", whole / "final.h5", status=1).stderr


def test_saves_take_half_the_bytes_and_less_than_the_plan_says(start_cluster, case):
    cluster = start_cluster(workers=1)
    plans = {}
    for precision, per_point, share in ("double", 40, 0.83), ("mixed", 20, 0.75):
        path = case(grid={"size": [6.283, 2.0, 3.142], "cells": [64, 32, 64]}, time={"steps": 1},
                    solver={"precision": precision})
        saved = cluster.status(finished(cluster, path))["last_save"]["bytes"]
        assert saved / (per_point * 64 * 32 * 64) == pytest.approx(share, abs=0.05)
        plan = plans[precision] = json.loads(millrace("plan", path, "--json").stdout)
        assert plan["seconds_by_precision"][precision] == pytest.approx(plan["seconds_to_finish"])
    assert plans["double"]["state_bytes"] - plans["mixed"]["state_bytes"] == 20 * 64 * 32 * 64
    assert plans["double"]["seconds_by_precision"] == plans["mixed"]["seconds_by_precision"]
    assert plans["mixed"]["seconds_to_finish"] < 0.7 * plans["double"]["seconds_to_finish"]


def scaled_channel(speed, spread):
    return {"flow": {"bulk_velocity": speed, "viscosity": speed / 2800},
            "grid": FLOW["grid"] | {"stretch": 3.0},
            "scalars": [{"name": "heat", "bottom_value": 0.0, "top_value": spread}],
            "time": {"steps": 20, "dt": 0.02 / speed}, "resources": {"layout": [2, 1]}}


@pytest.mark.parametrize("speed, spread", [(0.9e9, 0.9e9), (1.1e-9, 1.1e-9)])
def test_the_extreme_scales_that_are_served_give_the_flow_of_double(case, tmp_path, speed, spread):
    for precision in "double", "mixed":
        millrace("run", case(solver={"precision": precision}, **scaled_channel(speed, spread)),
                 "--out", tmp_path / precision)
    assert difference(tmp_path / "mixed", tmp_path / "double") < 1e-5
    ours, theirs = (read_rows(tmp_path / name)[-1] for name in ("mixed", "double"))
    for name in set(theirs) - {"max_divergence", "energy_residual"}:
        assert ours[name] == pytest.approx(theirs[name], rel=1e-3, abs=0), name


@pytest.mark.parametrize("size, cells, stretch, dt", [
    ([6.283, 2, 3.142], [16, 64, 16], 4.9, 0.04), ([0.05, 2, 0.05], [16, 32, 16], 1.5, 5e-4),
    ([160, 2, 160], [16, 32, 16], 1.5, 0.04), ([1000, 2, 3], [1024, 16, 4], 1.5, 0.04),
], ids=["thin cells", "small box", "wide cells", "long box"])
def test_the_extreme_grids_that_are_served_give_the_flow_of_double(
    start_cluster, case, tmp_path, size, cells, stretch, dt
):
    cluster = start_cluster(workers=1)
    ours, theirs = (
        cluster.export(finished(cluster, case(
            grid={"size": size, "cells": cells, "stretch": stretch}, time={"steps": 10, "dt": dt},
            scalars=FLOW["scalars"], solver={"precision": precision})), tmp_path / precision)
        for precision in ("mixed", "double"))
    millrace("check", ours / "final.h5")
    assert difference(ours, theirs) < 1e-5
    for name in "wall_stress", "pressure_gradient", "heat_bottom_flux":
        assert [row[name] for row in read_rows(ours)] == pytest.approx(
            [row[name] for row in read_rows(theirs)], rel=1e-3), name


def test_what_mixed_precision_cannot_serve_is_refused(case):
    assert "1e+10" in millrace(
        "plan", case(solver=MIXED, **scaled_channel(1e10, 1)), status=2).stderr
    path = case(solver={"scheme": "rk3"})
    assert "solver.scheme" in millrace("bench", path, "--precision", "mixed", status=2).stderr
    assert json.loads(millrace("plan", path, "--json").stdout)["seconds_by_precision"][
        "mixed"] is None
