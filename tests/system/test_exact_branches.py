"""A branch at any time goes on as its parent would have, since it inherits its drives' phases."""

import json

import h5py
import numpy as np
import pytest
import xarray as xr

from archives import STORED, opened
from bent_starts import DRIVES, DT, RUNNING_STEPS
from cluster import Cluster, millrace, read_rows, read_summary, write_case
from foreign_fields import read
from test_maps import write
from test_starts import ONE_STEP
from test_stored_data import datasets

GRID = {"size": [2 * np.pi, 2.0, 2.0], "cells": [24, 16, 12], "stretch": 0.0}
COMMON = {"grid": GRID, "solver": {"scheme": "rk3"}, "resources": {"workers": 1}}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    running = Cluster(tmp_path_factory.mktemp("exact") / "cluster")
    yield running.up(workers=2, coordinators=1, threads=1)
    running.down()


@pytest.fixture
def run(cluster, tmp_path):
    """Gives the starts from the job and from its file, by kind, and the folder of its results."""

    def results(name, steps, **tables):
        time = steps if isinstance(steps, dict) else {"steps": steps, "dt": 0.02}
        job = cluster.submit(write_case(tmp_path / f"{name}.toml", **COMMON | tables, time=time))
        cluster.wait_for(job)
        return {"job": {"kind": "job", "job": job},
                "file": {"kind": "file", "path": f"{name}/final.h5"},
                "out": cluster.export(job, tmp_path / name)}

    return results


def assert_same_flow(folder, other, tolerance):
    """The cells of both must lie in the same places."""
    a, b = read(folder), read(other)
    cells = (a["x"][0] - b["x"][0]) / (a["x"][1] - a["x"][0])
    assert cells == pytest.approx(round(cells), abs=1e-9)
    for name in "uvw":
        assert np.abs(np.roll(a[name], round(cells), 2) - b[name]).max() < tolerance, name


def pulsed(amplitude, period=0.7, phase=None, **drive):
    pulsation = {"amplitude": amplitude, "period": period} | ({"phase": phase} if phase else {})
    return {"flow": {"viscosity": 0.02, **drive, "pulsation": pulsation}}


def swinging(wavenumber, amplitude=0.5, phase=None, **walls):
    wave = {"amplitude": amplitude, "period": 0.9, "wavenumber": wavenumber}
    return {"walls": {"oscillation": wave | ({"phase": phase} if phase else {}), **walls}}


TIDE = pulsed(3.0, pressure_gradient=0.05)
FLOWS = {
    "a flow rate that reverses": pulsed(1.5, bulk_velocity=1.0),
    "a flow rate without a mean": pulsed(1.0, bulk_velocity=0.0),
    "a tide over a canopy": TIDE | {"canopy": {"height": 0.5, "drag": 3.0}},
    "an inertial tide": pulsed(3.0, pressure_gradient=0.05, rotation=[0.0, np.pi / 0.7, 0.0]),
    "a tide over hills": TIDE | {"surface": {"shape": "sinusoid", "height": 0.5,
                                             "spacing": [2 * np.pi, 2.0]}},
    "walls that swing and slide": TIDE | swinging(0.0, top_velocity=[0.7, 0.2]),
    "a wave and a pulsation": pulsed(0.5, bulk_velocity=1.0) | swinging(2.0),
    "a turbine in a moving frame": swinging(-1.0) | {
        "flow": {"viscosity": 0.02, "bulk_velocity": 1.0},
        "turbines": [{"position": [1.0, 0.0, 1.0], "diameter": 1.2, "thrust_coefficient": 1.33}]}}


@pytest.mark.parametrize("flow", FLOWS)
def test_branches_of_branches_go_on_as_their_parent_would_have(run, flow):
    tables = FLOWS[flow]
    whole, parent = run("whole", 50, **tables), run("parent", 27, **tables)
    for first, second in ("job", "file"), ("file", "job"):
        child = run(f"child-{first}", 12, **tables, initial=parent[first])
        last = run(f"last-{first}", 11, **tables, initial=child[second])
        # A step remembers the pressure in the ground and the trend at a disc, and a start does not.
        remembers = "surface" in tables or "turbines" in tables
        assert_same_flow(last["out"], whole["out"], 1e-4 if remembers else 1e-9)
        assert not read_summary(last["out"])["conversion"]["is_converted"]


def test_a_branch_records_the_places_and_phases_that_its_parent_would_have(run):
    tables = FLOWS["a wave and a pulsation"] | {"output": {
        "probes": [[1.0, -0.8, 0.5]],
        "planes": [{"normal": "x", "position": 2.0, "every_steps": 10},
                   {"normal": "z", "position": 1.0, "every_steps": 10},
                   {"normal": "y", "position": -0.8, "every_steps": 10, "aligned": True}],
        "boxes": [{"x": [1.0, 3.0], "every_steps": 10, "variables": ["w"]}]}}

    def averaged_from(time):
        return {"statistics": {"start_time": time, "every_steps": 1, "averages": [
            {"phases": 4, "period": 0.9}, {"phases": 4, "period": 0.7}, {"keep": ["x"]}]}}

    whole = run("whole", 130, **tables, **averaged_from(0.61))["out"]
    parent = run("parent", 30, **tables)
    child = run("child", 100, **tables, **averaged_from(0.01), initial=parent["job"])["out"]
    records = [path.relative_to(child) for pattern in ("probes.h5", "planes/*.h5", "boxes/*.h5")
               for path in child.glob(pattern)]
    assert len(records) == 5
    for name in records:
        with h5py.File(child / name) as found, h5py.File(whole / name) as wanted:
            last = found["w"][-1]
            if "x_shift" in found:
                cells = (found["x_shift"][-1] - wanted["x_shift"][-1]) * 24 / (2 * np.pi)
                assert cells == pytest.approx(round(cells), abs=1e-9)
                last = np.roll(last, round(cells), -1)
            assert np.abs(last - wanted["w"][-1]).max() < 1e-9, name
    for name in "averages_1.h5", "averages_2.h5", "averages_3.h5":
        with h5py.File(child / name) as found, h5py.File(whole / name) as wanted:
            for mean in "u_mean", "w_mean":
                assert np.abs(found[mean][:] - wanted[mean][:]).max() < 1e-6, (name, mean)


def test_a_branch_takes_the_same_swing_out_of_its_statistics(run):
    def statistics(name, steps, time, **more):
        out = run(name, steps, **tables, statistics={"start_time": time, "every_steps": 1}, **more)
        return datasets(out["out"] / "statistics.h5")

    tables = FLOWS["walls that swing and slide"]
    whole = statistics("whole", 233, 0.67)
    child = statistics("child", 200, 0.01, initial=run("parent", 33, **tables)["job"])
    names = [name for name in whole if name.startswith(("walls/", "wall_units/moments/"))]
    assert len(names) > 10
    for name in names:
        np.testing.assert_allclose(child[name], whole[name], 1e-4, 1e-6, err_msg=name)


def test_a_phase_that_is_given_holds_and_is_passed_on(run):
    def tables(phase):
        return pulsed(0.5, phase=phase, bulk_velocity=1.0) | swinging(0.0, phase=phase)

    def assert_begins_at(job, phase):
        first = read_rows(job["out"])[0]
        assert first["bulk_velocity"] == pytest.approx(1 + 0.5 * np.sin(phase), abs=1e-6)
        with h5py.File(job["out"] / "final.h5") as file:
            assert file.attrs["pulsation_phase"] == pytest.approx(phase)

    laminar = run("laminar", ONE_STEP, **tables(1.0), initial={"kind": "laminar"})
    assert_begins_at(laminar, 1.0)
    field = read(laminar["out"])
    shape = field["u"][:, 0, 0] / (1 - field["y"] ** 2)
    assert shape == pytest.approx(shape.mean(), rel=1e-4)

    parent = run("parent", 5, **tables(1.0))
    for kind in "job", "file":
        heir = run(f"heir-{kind}", ONE_STEP, **tables(None), initial=parent[kind])
        phases = read_summary(heir["out"])["conversion"]["inherited"]["phases"]
        assert phases == pytest.approx(
            {"pulsation": 1 + 0.2 * np.pi / 0.7, "oscillation": 1 + 0.2 * np.pi / 0.9})
        assert_begins_at(heir, phases["pulsation"])
        own = run(f"own-{kind}", ONE_STEP, **tables(2.0), initial=parent[kind])
        assert_begins_at(own, 2.0)
        assert "the case's phase, 2" in str(read_summary(own["out"])["conversion"])


def test_a_branch_keeps_its_phases_when_it_waits_is_amended_or_is_packed(run, cluster, tmp_path):
    tables = COMMON | FLOWS["a wave and a pulsation"]
    parent = run("parent", 27, **tables)["job"]
    path = write_case(tmp_path / "child.toml", **tables, time={"steps": 5, "dt": 0.02},
                      initial=parent)
    cluster.wait_for(child := cluster.submit(path, "--after", parent["job"]))
    cluster.command("amend", child, "--set", "time.steps=10")
    cluster.wait_for(child, lambda status: (status["state"], status["step"]) == ("finished", 10))
    cluster.command("pack", child, "--out", tmp_path / "pack")
    twin = cluster.command("unpack", tmp_path / "pack").stdout.strip()
    cluster.command("extend", twin, "--steps", 23)
    cluster.watch(twin)
    whole = run("whole", 50, **tables)["out"]
    assert_same_flow(cluster.export(twin, tmp_path / "twin"), whole, 1e-9)


@pytest.mark.parametrize("wavenumber", [0.0, 1.0])
def test_a_flow_that_is_turned_round_goes_on_as_its_own_image(run, wavenumber):
    def tables(sign):
        return pulsed(0.5, bulk_velocity=sign) | swinging(sign * wavenumber)

    whole, parent = read(run("whole", 40, **tables(1.0))["out"]), run("parent", 27, **tables(1.0))
    for kind in "job", "file":
        start = parent[kind] | {"turn_round": True}
        child = read(run(kind, 13, **tables(-1.0), initial=start)["out"])
        cells = round((child["x"][0] + whole["x"][-1]) * 24 / (2 * np.pi))
        assert np.abs(np.roll(child["v"], cells, 2) - whole["v"][:, ::-1, ::-1]).max() < 1e-9
        assert np.abs(child["w"].mean((1, 2)) + whole["w"].mean((1, 2))).max() < 1e-9


@pytest.mark.parametrize("walls", [swinging(2.0), swinging(0.0), swinging(1.0, amplitude=1.0)])
def test_another_oscillation_leaves_the_field_as_it_is(run, walls):
    flow = {"flow": {"viscosity": 0.02, "bulk_velocity": 1.0}}
    parent = run("parent", 27, **flow, **swinging(1.0))
    for kind in "job", "file":
        child = run(kind, {"steps": 1, "dt": 1e-11}, **flow, **walls, initial=parent[kind])
        assert_same_flow(child["out"], parent["out"], 1e-8)


def test_a_parent_that_is_laminar_by_descent_is_converted_as_a_laminar_one(run):
    pushed = {"flow": {"viscosity": 2e-4, "pressure_gradient": 6e-4}}
    first = run("first", 1, **pushed, initial={"kind": "laminar"})
    second = run("second", 1, **pushed, initial=first["job"])
    for kind in "file", "job":
        child = run(kind, ONE_STEP, flow={"viscosity": 2e-4, "bulk_velocity": 2.0},
                    initial=second[kind])
        assert read_summary(child["out"])["conversion"]["scale"] == pytest.approx(2, rel=1e-9)


def test_an_obstacle_does_not_change_a_start_under_the_same_drive(run, tmp_path):
    hedge = np.zeros((16, 1, 24))
    hedge[:5, :, 4:6] = 5.0
    plain = {"flow": {"re_tau": 150}}
    time = {"steps": 1, "dt": 1e-4}
    bare = run("bare", time, **plain)
    hedged = run("hedged", time, **plain, initial=bare["file"],
                 forces=[{"path": write(tmp_path / "hedge.h5", quadratic_drag=hedge)}])
    for job in hedged, run("cleared", time, **plain, initial=hedged["job"]):
        assert read_summary(job["out"])["conversion"]["changes"] == []
        assert read_rows(job["out"])[0]["turbulent_energy"] > 0.9 * read_rows(
            bare["out"])[0]["turbulent_energy"]


def test_a_flow_through_a_hedge_keeps_its_speed_between_a_gradient_and_a_flow_rate(run, tmp_path):
    """The drag is so dense that the case expects a small part of the speed that the flow has."""
    hedge = np.zeros((16, 12, 24))
    hedge[:5, :3, 4:6] = 400.0
    forces = [{"path": write(tmp_path / "hedge.h5", quadratic_drag=hedge)}]
    time, pushed = {"steps": 5, "dt": 1e-4}, {"re_tau": 150}
    bare = run("bare", time, flow=pushed)
    hedged = run("hedged", time, flow=pushed, forces=forces, initial=bare["job"])
    rate = {"viscosity": 1 / 150, "bulk_velocity": read_rows(hedged["out"])[-1]["bulk_velocity"]}
    for kind in "job", "file":
        held = run(f"held-{kind}", time, flow=rate, forces=forces, initial=hedged[kind])
        back = run(f"back-{kind}", time, flow=pushed, forces=forces, initial=held[kind])
        for job in held, back:
            assert read_summary(job["out"])["conversion"]["scale"] == pytest.approx(1, abs=1e-6)


@pytest.mark.parametrize("parent_amplitude, steps, phase", [
    (None, 9, 4.7), (None, 9, 1.6), (0.9, 9, 4.7), (0.9, 26, 1e-9)])
def test_a_phase_far_from_the_fields_adds_only_a_uniform_velocity(
        run, parent_amplitude, steps, phase):
    """The pulsating parents end at their crest and in their trough."""
    steady = {"flow": {"viscosity": 0.02, "bulk_velocity": 1.0}}
    parent = run("parent", steps,
                 **pulsed(parent_amplitude, bulk_velocity=1.0) if parent_amplitude else steady)
    before = read_rows(parent["out"])[-1]
    jump = 1 + 0.9 * np.sin(phase) - before["bulk_velocity"]
    for kind in "job", "file":
        child = run(kind, ONE_STEP, **pulsed(0.9, phase=phase, bulk_velocity=1.0),
                    initial=parent[kind])["out"]
        assert read_rows(child)[0]["turbulent_energy"] == pytest.approx(
            before["turbulent_energy"], rel=1e-4)
        assert (read(child)["u"] - read(parent["out"])["u"]).mean((1, 2)) == pytest.approx(
            jump, abs=1e-4)
    assert f"{jump:.3g} is added to u" in str(read_summary(child)["conversion"])


@pytest.mark.parametrize("drive, before, after, steps", [
    ("bulk_velocity", 0.1, 0.9, 26), ("bulk_velocity", 0.1, 0.9, 9),
    ("bulk_velocity", 0.9, 0.1, 26), ("bulk_velocity", 0.9, 0.1, 9),
    ("bulk_velocity", 0.9, None, 26), ("pressure_gradient", 1.0, 30.0, 17)])
def test_another_pulsation_leaves_the_eddies_as_they_are(run, drive, before, after, steps):
    """The parents end in their trough and at their crest."""
    flow = {"viscosity": 0.02, drive: 1.0 if drive == "bulk_velocity" else 0.2}
    parent = run("parent", steps, **pulsed(before, **flow))
    for kind in "job", "file":
        child = run(kind, ONE_STEP, **pulsed(after, **flow) if after else {"flow": flow},
                    initial=parent[kind])["out"]
        assert read_summary(child)["conversion"]["scale"] in (1, None)
        assert read_rows(child)[0]["turbulent_energy"] == pytest.approx(
            read_rows(parent["out"])[-1]["turbulent_energy"], rel=1e-4)
        assert np.ptp((read(child)["u"] - read(parent["out"])["u"]).mean((1, 2))) < 1e-4


@pytest.mark.parametrize("before, after, scale", [
    ((1.0, 0.3), (2.0, 0.6), 2), ((0.01, 1.0), (1.0, 0.1), 1.1 / 1.01)])
def test_a_new_mean_scales_the_eddies_unless_the_pulsation_outweighed_it(run, before, after, scale):
    parent = run("parent", 9, **pulsed(before[1], bulk_velocity=before[0]))
    child = run("child", ONE_STEP, **pulsed(after[1], bulk_velocity=after[0]),
                initial=parent["file"])
    assert read_summary(child["out"])["conversion"]["scale"] == pytest.approx(scale, rel=0.01)


def test_what_a_branch_lacks_of_its_parents_steps_falls_with_their_size(run):
    def difference(parts):
        def steps(name, count, **more):
            return run(f"{name}-{parts}", {"steps": count * parts, "dt": 0.02 / parts}, solver={},
                       **FLOWS["a tide over hills"], **more)

        child = steps("child", 10, initial=steps("parent", 27)["job"])
        return np.abs(read(child["out"])["u"] - read(steps("whole", 37)["out"])["u"]).max()

    assert difference(2) < difference(1) / 4


def field_of(job):
    return xr.load_dataset(job["out"] / "final.h5", engine="h5netcdf")


def test_a_field_from_a_series_of_two_jobs_goes_on_in_its_own_phase(run, tmp_path):
    def tables(phase):
        return pulsed(3.0, phase=phase, pressure_gradient=0.05) | swinging(0.0, phase=phase)

    given = run("given", 5, **tables(1.0))
    jobs = [given, run("heir", 5, **tables(None), initial=given["job"])]
    for n, order in enumerate([jobs, jobs[::-1]]):
        series = xr.concat(map(field_of, order), "job", data_vars="all", join="override")
        series.isel(job=1).to_netcdf(tmp_path / f"{n}.nc", engine="h5netcdf")
        cut = run(f"cut-{n}", ONE_STEP, **tables(None),
                  initial={"kind": "file", "path": f"{n}.nc", "field_time": 0.1})
        own = run(f"own-{n}", ONE_STEP, **tables(None), initial=order[1]["job"])
        assert read_summary(cut["out"])["conversion"]["inherited"]["phases"] == pytest.approx(
            read_summary(own["out"])["conversion"]["inherited"]["phases"])


def test_a_field_whose_phase_is_in_doubt_needs_the_key(run, tmp_path):
    field = field_of(run("parent", 5, **pulsed(3.0, phase=1.0, pressure_gradient=0.05)))
    slower = field_of(run("slower", 5, **pulsed(3.0, 1.4, pressure_gradient=0.05)))
    steady = field_of(run("steady", 5, flow={"viscosity": 0.02, "pressure_gradient": 0.05}))
    doubtful = [field[["u", "v", "w"]], (1.1 * field).assign_attrs(field.attrs)] + [
        xr.concat([first, field], "job", data_vars="all", join="override").isel(job=1)
        for first in (slower, steady)]
    for n, cut in enumerate(doubtful):
        cut.to_netcdf(tmp_path / f"{n}.nc", engine="h5netcdf")
        start = {"kind": "file", "path": f"{n}.nc", "field_time": 0.1}
        path = write_case(tmp_path / "child.toml", **COMMON | TIDE, time=ONE_STEP, initial=start)
        refusal = millrace("run", path, "--out", tmp_path / "refused", status=2)
        assert "give flow.pulsation a phase" in refusal.stderr
        run(f"child-{n}", ONE_STEP, **pulsed(3.0, phase=2.0, pressure_gradient=0.05), initial=start)


@pytest.fixture
def bent(tmp_path):
    return opened(STORED / "bent" / "0.5.0.tar.xz", tmp_path)


def test_starts_that_were_bent_to_phase_0_mean_what_they_did(bent):
    jobs = json.loads((bent / "jobs.json").read_text())
    cluster = Cluster(bent / "run" / "cluster").up()
    cluster.command("resume", jobs["running"])
    for reference in (bent / "references").iterdir():
        cluster.wait_for(job := jobs[reference.name])
        assert_same_flow(cluster.export(job, bent / "new" / job), reference, 1e-9)

    # This one had no conversion yet, so it inherits.
    cluster.wait_for(jobs["follower"])
    assert cluster.status(jobs["follower"])["conversion"]["inherited"]["phases"][
        "pulsation"] == pytest.approx(2 * np.pi * (RUNNING_STEPS * DT % 0.5) / 0.5)

    # A save of that release goes on as its job does, and so does a field with a way to phase 0.
    with h5py.File(bent / "parents/tide/final.h5") as file:
        assert "to_phase_0" in file.attrs
    for name in DRIVES:
        def branch(**initial):
            text = (bent / f"{name}.toml").read_text().split("[initial]")[0]
            (bent / "branch.toml").write_text(text)
            return cluster.submit(bent / "branch.toml", *(
                f'--set=initial.{key}="{value}"' for key, value in initial.items()))

        branches = (branch(kind="job", job=jobs[name]),
                    branch(kind="file", path=bent / "parents" / name / "final.h5"))
        cluster.command("extend", jobs[name], "--steps", 77)
        cluster.watch(jobs[name])
        whole = cluster.export(jobs[name], bent / "new" / name)
        for job in branches:
            cluster.wait_for(job)
            assert_same_flow(cluster.export(job, bent / "new" / job), whole,
                             5e-3 if name == "dyke" else 1e-9)
