"""A flow goes on from a job or from its file, however it is driven, and under another drive."""

import shlex

import h5py
import numpy as np
import pytest

from cluster import Cluster, millrace, read_rows, write_case
from foreign_fields import final_field, in_place
from test_maps import write
from test_starts import ONE_STEP

GRID = {"size": [2 * np.pi, 2.0, 3.0], "cells": [32, 24, 12], "stretch": 1.5}
SOME_STEPS = {"steps": 30, "dt": 0.02}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    running = Cluster(tmp_path_factory.mktemp("continued") / "cluster")
    yield running.up(workers=4, coordinators=1, threads=1)
    running.down()


@pytest.fixture
def follow(cluster, tmp_path):
    """Gives the parent's results, and those of a tiny step from its file and from the job."""

    def results(name, **tables):
        job = cluster.submit(write_case(tmp_path / f"{name}.toml", **{"grid": GRID, **tables}))
        cluster.wait_for(job)
        folder = cluster.export(job, tmp_path / name)
        with h5py.File(folder / "final.h5") as file:
            return job, {key: file[key][:] for key in file} | read_rows(folder)[-1]

    def run(parent, child, **initial):
        job, before = results("parent", **{"time": SOME_STEPS, **parent})
        common = {**parent, "time": ONE_STEP, "resources": {"layout": [2, 2]}, **child}
        starts = {"kind": "file", "path": "parent/final.h5"}, {"kind": "job", "job": job}
        return before, [results(s["kind"], **{**common, "initial": s | initial})[1] for s in starts]

    return run


def oscillating(**wave):
    return {"walls": {"oscillation": {"amplitude": 0.5, **wave}}}


@pytest.mark.parametrize("period, child", [
    (1e20, {}), (7.0, {}),
    (7.0, {"grid": {**GRID, "size": [4 * np.pi, 2.0, 3.0], "cells": [80, 24, 12]}}),
    (1e20, {"flow": {"viscosity": 0.01, "bulk_velocity": -1.0}})])
def test_a_flow_keeps_its_place_on_the_walls_wave(follow, period, child):
    before, children = follow(
        {**oscillating(period=period, wavenumber=1.0), "flow": {"re_bulk": 100},
         "initial": {"kind": "laminar"}, "time": {"steps": 150, "dt": 0.02}}, child,
        turn_round="flow" in child)
    for after in children:
        assert after["wall_power"] == pytest.approx(before["wall_power"], rel=2e-3)


@pytest.mark.parametrize("steps", [400, 450])
def test_a_waves_layer_meets_the_phase_of_a_pulsation(tmp_path, steps):
    tables = {**oscillating(period=2.0, wavenumber=1.0), "grid": GRID | {"cells": [32, 24, 4]},
              "flow": {"viscosity": 0.1, "bulk_velocity": 1.0,
                       "pulsation": {"amplitude": 0.5, "period": 4.0}}}
    whole, _ = (final_field(tmp_path / name, **tables, initial={"kind": "laminar"},
                            time={"steps": count, "dt": 0.04})
                for name, count in (("whole", 500), ("parent", steps)))
    child = final_field(tmp_path / "child", **tables | FROM_PARENT | {
        "time": {"steps": 500 - steps, "dt": 0.04}})
    waves = [field["w"][:, 0] @ np.exp(1j * field["x"]) / 16 for field in (whole, child)]
    assert np.abs(waves[1] - waves[0]).max() < 1e-6


def parts(field):
    """The planes' means as u + i w, and the fluctuations."""
    means = {name: field[name].mean((1, 2), keepdims=True) for name in "uvw"}
    return (means["u"] + 1j * means["w"]).ravel(), {n: field[n] - means[n] for n in "uvw"}


def wind(u, w, rotation=0.05):
    return {"flow": {"viscosity": 1e-3, "geostrophic_wind": [u, w], "rotation": [0, rotation, 0]}}


def sliding(bottom, top, **flow):
    return {"walls": {"bottom_velocity": bottom, "top_velocity": top},
            "flow": {"viscosity": 1e-3, **flow}}


def convection(buoyancy, name="heat"):
    scalar = {"name": name, "bottom_value": 1.0, "top_value": 0.0, "buoyancy": buoyancy}
    return {"flow": {"viscosity": 1e-3}, "scalars": [scalar]}


COUETTE = sliding([-1, 0], [1, 0])
# The parent, the child, the fluctuations' factor, and the child's mean from the parent's at y.
DRIVES = {
    "wind turned": (wind(1, 0), wind(0.5**0.5, 0.5**0.5), 1, lambda m, y: m * 1j**0.5),
    "wind along z": (wind(0, 1), wind(0, 2), 2, lambda m, y: 2 * m),
    "hemisphere": (wind(1, 0), wind(1, 0, -0.05), 1, lambda m, y: m.conj()),
    "faster walls": (COUETTE, sliding([-2, 0], [2, 0]), 2, lambda m, y: 2 * m),
    "walls in another frame": (COUETTE, sliding([0, 0], [2, 0]), 1, lambda m, y: m + 1),
    "flow rate in another frame": (sliding([0, 0], [0, 0], bulk_velocity=1),
                                   sliding([-1, 0], [-1, 0], bulk_velocity=0), 1,
                                   lambda m, y: m - 1),
    "gradient in another frame": (sliding([0, 0], [0, 0], pressure_gradient=3e-3),
                                  sliding([1, 2], [1, 2], pressure_gradient=3e-3), 1,
                                  lambda m, y: m + 1 + 2j),
    "walls begin to slide": (sliding([0, 0], [0, 0], bulk_velocity=1),
                             sliding([-0.5, 0], [0.5, 0], bulk_velocity=1), 1,
                             lambda m, y: m + y / 2),
    "buoyancy alone": (convection(1.0), convection(4.0), 2, lambda m, y: 2 * m),
}


@pytest.mark.parametrize("change", DRIVES)
def test_a_field_is_brought_to_the_new_drive(follow, change):
    parent, child, factor, mean_of = DRIVES[change]
    before, children = follow(parent, child)
    mean, fluctuations = parts(in_place(before))
    for after in children:
        new_mean, new_fluctuations = parts(after)
        assert np.abs(new_mean - mean_of(mean, before["y"])).max() < 1e-6
        for name in "uvw":
            assert np.abs(new_fluctuations[name] - factor * fluctuations[name]).max() < 1e-6


def test_a_reversed_flow_is_turned_round_so_that_its_eddies_still_draw_on_it(follow):
    before, children = follow({}, {"flow": {"viscosity": 1 / 2800, "bulk_velocity": -1.0}},
                              turn_round=True)
    turned = {name: in_place(before)[name][:, ::-1, ::-1] for name in "uvw"}
    exact = {"u": -np.roll(turned["u"], 1, 2), "v": turned["v"], "w": -np.roll(turned["w"], 1, 1)}
    for after in children:
        assert max(np.abs(after[name] - exact[name]).max() for name in "uvw") < 1e-6


@pytest.mark.parametrize("stored, name", [("heat", "Heat"), ("p_2", "P_2")])
def test_a_scalar_is_found_whatever_its_capitals(follow, stored, name):
    before, children = follow(convection(1.0, stored), convection(1.0, name))
    for after in children:
        assert np.abs(after[name] - before[stored]).max() < 1e-6


IDLE = {"scalars": [{"name": "heat", "bottom_value": 0.0, "buoyancy": 1.0}]}


@pytest.mark.parametrize("tables, cause", [
    ({"statistics": {"start_time": 100.0}}, "begin at time 100, but the job ends at time 2"),
    ({"output": {"planes": [{"normal": "x", "position": 0.0, "start_time": 3.0}]}},
     "a plane would begin at time 3"),
    ({"output": {"snapshot_times": [5.0, 6.0]}}, "listed snapshots would begin at time 5"),
    ({"output": {"snapshot_interval": 2.5}, "time": {"steps": 4, "dt": 0.5}},
     "regular snapshots would begin at time 2.5"),
    (IDLE, 'the buoyancy of "heat" would have no effect')])
def test_a_new_job_may_not_have_keys_that_never_act(cluster, case, tmp_path, tables, cause):
    path = case(**{"time": {"end_time": 2.0}, **tables})
    assert cause in cluster.command("submit", path, status=2).stderr
    assert cause in millrace("plan", path, status=2).stderr
    assert cause in millrace("run", path, "--out", tmp_path / "out", status=2).stderr
    if tables is not IDLE:
        advice = millrace("plan", path, status=2).stderr.split("run or submit ")[1]
        cluster.command("submit", path, *shlex.split(advice))


def test_a_scalar_that_the_start_lacks_is_named_and_must_vary_if_buoyant(cluster, case, tmp_path):
    job = cluster.submit(case(time=ONE_STEP))
    cluster.wait_for(job)
    cluster.export(job, tmp_path / "parent")
    for initial in {"kind": "file", "path": "parent/final.h5"}, {"kind": "job", "job": job}:
        refusal = cluster.command("submit", case(**IDLE, initial=initial), status=2)
        assert "would have no effect" in refusal.stderr
        path = case(scalars=[{"name": "P", "source": 1.0}], initial=initial, time=ONE_STEP)
        assert 'no scalar "P"' in cluster.command("submit", path).stderr
    refusal = cluster.command("submit", case(**IDLE, initial=initial), "--after", job, status=2)
    assert "would have no effect" in refusal.stderr


def test_a_job_may_be_cut_short_of_its_statistics(case, tmp_path):
    tables = {"statistics": {"start_time": 1e3}}
    for time in {"steps": 2}, {"end_time": 1.0}:
        millrace("run", case(**tables, time=time), "--out", tmp_path / "out")


LAMINAR = {"flow": {"viscosity": 0.05, "bulk_velocity": 1.0}, "initial": {"kind": "laminar"}}


HILLS = {**LAMINAR, "surface": {"shape": "sinusoid", "height": 0.3, "spacing": [2 * np.pi, 3.0]}}


def test_a_flow_over_ground_is_repeated_in_its_place(follow):
    before, starts = follow(
        HILLS, {"grid": {**GRID, "size": [4 * np.pi, 2.0, 9.0], "cells": [64, 24, 36]}})
    for after in starts:
        assert np.abs(after["u"] - np.tile(before["u"], (1, 3, 2))).max() < 0.02


def test_a_foreign_field_over_ground_lies_where_its_coordinates_say(case, tmp_path):
    def run(name, **tables):
        millrace("run", case(**{**HILLS, "grid": GRID, **tables}), "--out", tmp_path / name)
        with h5py.File(tmp_path / name / "final.h5") as file:
            return {key: file[key][:] for key in "uvwxz"}

    before = run("parent", time=SOME_STEPS)
    moved = {key: np.roll(before[key], (3, 16), axis=(1, 2)) for key in "uvw"}
    start = {"kind": "file", "path": write(
        tmp_path / "moved.h5", **moved, x=before["x"] - np.pi, z=before["z"] - 0.75)}
    assert np.abs(run("child", time=ONE_STEP, initial=start)["u"] - before["u"]).max() < 0.02

    with h5py.File(start["path"], "a") as file:
        file["u"].dims[1].label = "northing"
    assert "lies along northing" in millrace(
        "run", tmp_path / "case.toml", "--out", tmp_path / "named", status=2).stderr


def test_a_plume_stays_in_its_place_once_its_source_is_gone(case, tmp_path):
    def peak(name, **tables):
        millrace("run", case(**{**LAMINAR, **tables}, grid=GRID, scalars=[{"name": "c"}]),
                 "--out", tmp_path / name)
        with h5py.File(tmp_path / name / "final.h5") as file:
            return file["x"][file["c"][12, 0].argmax()] % (2 * np.pi)

    def after(name):
        return {"kind": "file", "path": f"{name}/final.h5"}

    source = {"path": write(tmp_path / "a.h5", source=np.eye(32)[8:9])}
    fed = peak("fed", forces=[source], time=SOME_STEPS)
    assert peak("first", initial=after("fed"), time=ONE_STEP) == pytest.approx(fed, abs=0.2)
    left = peak("left", initial=after("fed"), time=SOME_STEPS)
    assert peak("second", initial=after("left"), time=ONE_STEP) == pytest.approx(left, abs=0.11)


def place_of(values, positions, length):
    return np.angle(values @ np.exp(2j * np.pi * positions / length)) * length / (2 * np.pi)


def one_step_from(case, tmp_path, path, **tables):
    start = {"kind": "file", "path": str(path)}
    millrace("run", case(**LAMINAR | tables | {"initial": start}, grid=GRID, time=ONE_STEP,
                         scalars=[{"name": "c"}]), "--out", tmp_path / "child")
    with h5py.File(tmp_path / "child/final.h5") as file:
        return {key: file[key][:] for key in "cxz"}


@pytest.mark.parametrize("tables, first_x, first_z", [
    ({}, 0.0, -0.125), ({}, 0.3, 0.7), ({}, 0.0, 1e-16),
    (oscillating(period=4.0, wavenumber=2.0), -np.pi, 0.0)])
def test_a_foreign_puff_lies_where_its_coordinates_say(case, tmp_path, tables, first_x, first_z):
    x_face, z_face = first_x + np.arange(32) * np.pi / 16, first_z + np.arange(12) / 4
    faces = np.tanh(1.5 * np.linspace(-1, 1, 25)) / np.tanh(1.5)
    u = np.tile(1.5 * (1 - faces[1:] * faces[:-1])[:, None, None], (1, 12, 32))
    c = np.cos(x_face + np.pi / 32 - 1) + np.cos((z_face[:, None] + 1 / 8 - 1) * 2 * np.pi / 3)
    path = write(tmp_path / "puff.h5", u=u, v=np.zeros((25, 12, 32)), w=0 * u, c=c + 3 + 0 * u,
                 x_face=x_face, z_face=z_face)
    tied = {"forces": [{"path": write(tmp_path / "a.h5", source=np.eye(12, 32))}]}
    begun = one_step_from(case, tmp_path, path, **tables or tied)
    assert place_of(begun["c"].mean((0, 1)), begun["x"], 2 * np.pi) == pytest.approx(1, abs=1e-3)
    assert place_of(begun["c"].mean((0, 2)), begun["z"], 3) == pytest.approx(1, abs=1e-3)


def test_a_puff_that_is_added_to_an_own_field_lies_where_its_x_says(case, tmp_path):
    millrace("run", case(**LAMINAR, grid=GRID, time=SOME_STEPS), "--out", tmp_path / "parent")
    with h5py.File(tmp_path / "parent/final.h5", "a") as file:
        assert file["x_face"][0] > 0.3
        file["c"] = 2 + np.cos(file["x"][:] - 1) + 0 * file["u"][:]
    begun = one_step_from(case, tmp_path, tmp_path / "parent/final.h5")
    assert place_of(begun["c"].mean((0, 1)), begun["x"], 2 * np.pi) == pytest.approx(1, abs=0.11)


def test_the_walls_follow_a_stokes_layer_that_is_mirrored(follow):
    def tables(rotation):
        return {**oscillating(period=2.0), "grid": GRID | {"cells": [8, 24, 8]},
                "flow": wind(1, 0, rotation)["flow"] | {"viscosity": 0.1}}

    before, starts = follow(tables(1e-9) | {"initial": {"kind": "laminar"},
                                            "time": {"steps": 815, "dt": 0.02}}, tables(-1e-9))
    for after in starts:
        assert np.abs(after["w"] + before["w"]).max() < 1e-6
        assert after["wall_power"] == pytest.approx(before["wall_power"], rel=1e-4)


def test_a_branch_is_judged_by_the_way_that_its_parent_flows_in_the_end(cluster, case):
    def tables(rate, **more):
        return case(**{"grid": GRID | {"cells": [8, 24, 8]}, "time": SOME_STEPS,
                       "flow": {"viscosity": 0.05, "bulk_velocity": rate}} | more)

    ahead = cluster.submit(tables(1.0, time={"steps": 10**9}))
    parent = cluster.submit(tables([[0.1, 1.0], [0.3, -1.0]]), "--after", ahead)
    start = {"kind": "job", "job": parent}
    along, against, paused = (cluster.submit(tables(rate, initial=start), "--after", parent)
                              for rate in (-1.0, 1.0, 1.0))
    cluster.command("pause", paused)
    cluster.command("amend", ahead, "--set", "time.until_converged=0.1")
    cluster.wait_for(along)
    assert "turn_round" in str(cluster.wait_for(against, "failed"))
    cluster.command("resume", paused)
    assert "turn_round" in str(cluster.wait_for(paused, "failed"))
    cluster.wait_for(cluster.submit(tables(-1.0, initial=start)))
    assert "turn_round" in cluster.command("submit", tables(1.0, initial=start), status=2).stderr


def test_a_branch_of_an_early_step_is_not_judged_by_its_parents_end(cluster, case):
    grid, flow = GRID | {"cells": [8, 24, 8]}, LAMINAR["flow"]
    parent = cluster.submit(case(grid=grid, time=SOME_STEPS, output={"snapshot_times": [0.1]},
                                 flow=flow | {"bulk_velocity": [[0.2, 1.0], [0.4, -1.0]]}))
    cluster.wait_for(parent)
    start = {"kind": "job", "job": parent, "step": 5}
    child = case(grid=grid, flow=flow, time=ONE_STEP, initial=start)
    cluster.wait_for(cluster.submit(child, "--after", parent))


def over_a_wave(wavenumber, **more):
    """The box holds one wave."""
    grid = GRID | {"size": [2 * np.pi / abs(wavenumber), 2.0, 1.0], "cells": [32, 24, 4]}
    return LAMINAR | oscillating(period=2.0, wavenumber=wavenumber) | {"grid": grid} | more


FROM_PARENT = {"initial": {"kind": "file", "path": "parent/final.h5"}, "time": ONE_STEP}


@pytest.mark.parametrize("wavenumber, waves, rate", [
    (-1.0, 1, 1.0), (1.0, 1, -1.0), (0.8, 1, 1.0), (0.9, 2, 1.0)])
def test_a_reversed_or_longer_wave_begins_where_the_fields_layer_lies(
        follow, tmp_path, wavenumber, waves, rate):
    tables = over_a_wave(wavenumber, flow=LAMINAR["flow"] | {"bulk_velocity": rate})
    tables["grid"]["size"][0] *= waves
    tables["grid"]["cells"] = [32 * waves, 24, 8]
    parent = over_a_wave(1.0, time={"end_time": 12.6})
    before, children = follow(parent, tables, turn_round=True)
    for after in children:
        assert after["wall_power"] == pytest.approx(before["wall_power"], rel=0.01)


def test_a_puff_that_is_added_over_a_wall_wave_lies_where_its_x_says(tmp_path):
    final_field(tmp_path / "parent", **over_a_wave(1.0, time={"end_time": 4.9}))
    with h5py.File(tmp_path / "parent/final.h5", "a") as file:
        file["c"] = 2 + np.cos(file["x"][:] - 1) + 0 * file["u"][:]
    child = final_field(tmp_path / "child",
                        **over_a_wave(1.0, scalars=[{"name": "c"}], **FROM_PARENT))
    assert place_of(child["c"][12, 0], child["x"], 2 * np.pi) == pytest.approx(1, abs=0.11)


@pytest.mark.parametrize("steps", [100, 122])
def test_a_jet_over_a_wall_wave_lies_where_its_x_says(tmp_path, steps):
    final_field(tmp_path / "parent", **over_a_wave(1.0, time={"steps": steps, "dt": 0.04}))
    with h5py.File(tmp_path / "parent/final.h5", "a") as file:
        file["w"][12] += 0.5 * np.cos(file["x"][:] - 1)
    child = final_field(tmp_path / "child", **over_a_wave(1.0, **FROM_PARENT))
    assert place_of(child["w"][12, 0], child["x"], 2 * np.pi) == pytest.approx(1, abs=0.11)


def test_a_plan_offers_no_mixed_precision_for_a_jump_that_it_cannot_serve(case):
    def plan(duration):
        return millrace("plan", case(
            grid={"size": [3.0, 1.0, 1.5], "cells": [48, 16, 24]}, walls={"top": "free-slip"},
            surface={"shape": "cubes", "height": 0.25, "spacing": 1.5}, time={"end_time": 8.0},
            flow={"viscosity": 2e-3, "bulk_velocity": [[5.0, 1.0], [5 + duration, 2.0]]})).stdout

    assert "not possible" not in plan(1.0)
    assert "not possible" in plan(0.001)


def test_a_jet_that_is_added_to_an_own_field_lies_where_its_x_says(case, tmp_path):
    millrace("run", case(**LAMINAR, grid=GRID, time=SOME_STEPS), "--out", tmp_path / "parent")
    with h5py.File(tmp_path / "parent/final.h5", "a") as file:
        file["w"][:] += 0.1 * np.cos(file["x"][:] - 1)
    start = {"initial": {"kind": "file", "path": "parent/final.h5"}}
    millrace("run", case(**LAMINAR | start, grid=GRID, time=ONE_STEP), "--out", tmp_path / "child")
    with h5py.File(tmp_path / "child/final.h5") as file:
        assert place_of(file["w"][12, 0], file["x"][:], 2 * np.pi) == pytest.approx(1, abs=0.11)
