"""The walls' figures come from what the flow did, whichever feature made the drag or the drive."""

import re

import h5py
import numpy as np
import pytest

from archives import STORED, new_cluster, opened
from cluster import figures_in, millrace, read_rows, read_summary, write_case
from test_inflow import read_turbsim
from test_packs import extend
from test_stored_data import start

NX, NY, NZ = 16, 20, 12
OPEN = {"grid": {"size": [4.0, 1.0, 3.0], "cells": [NX, NY, NZ], "stretch": 0},
        "walls": {"top": "free-slip"}}
CLOSED = {"grid": {"size": [4.0, 2.0, 3.0], "cells": [NX, NY, NZ], "stretch": 0}}
RUN = {"flow": {"viscosity": 2e-3, "bulk_velocity": 1.0, "frame_velocity": 0.0},
       "time": {"steps": 12, "dt": 0.01}, "statistics": {"start_time": 0.0, "every_steps": 1}}
HEAT = {"name": "heat", "bottom_value": 0.0, "top_value": 1.0, "buoyancy": 0.05}
RIDGE = {"shape": "sinusoid", "height": 0.2, "spacing": [4.0, 1.5]}


def mapped(path, **datasets):
    with h5py.File(path, "w") as file:
        file.update(datasets)
    return {"path": str(path)}


def layer(first, end, value=3.0):
    return value * np.isin(np.arange(NY), range(first, end))


def run(folder, *options, **tables):
    millrace("run", write_case(folder.with_suffix(".toml"), **{**RUN, **tables}), "--out", folder,
             *options)
    return folder


def read(folder, name, file="statistics.h5"):
    with h5py.File(folder / file) as found:
        return found[name][...] if name in found else found.attrs[name]


def column(folder, name):
    return np.array([row[name] for row in read_rows(folder)])


def stress_planes(*heights):
    return {"planes": [{"normal": "y", "position": y, "variables": ["wall_stress"],
                        "every_steps": 12} for y in heights]}


def test_a_mapped_forest_has_the_figures_of_that_canopy(tmp_path):
    common = {**OPEN, "scalars": [HEAT], "output": stress_planes(-1.0)}
    canopy = run(tmp_path / "canopy", canopy={"height": 0.2, "drag": 3.0}, **common)
    parts = [mapped(tmp_path / f"{first}.h5", quadratic_drag=layer(first, end))
             for first, end in ((0, 2), (2, 4))]
    forest = run(tmp_path / "forest", "--workers", 4, forces=parts, **common)
    for name in ("re_tau", "turnovers", "walls/re_tau", "walls/obukhov_length", "stress/canopy",
                 "surface_layer/phi_m", "wall_units/u_mean", "spectra/x/spectra_y"):
        assert read(forest, name) == pytest.approx(read(canopy, name), rel=1e-6), name
    for name in "wall_stress", "re_tau", "canopy_stress":
        assert column(forest, name) == pytest.approx(column(canopy, name), rel=1e-6), name
    planes = [read(each, "wall_stress_x", "planes/y_1.h5") for each in (forest, canopy)]
    assert planes[0] == pytest.approx(planes[1], rel=1e-6)
    assert planes[0][-1].mean() == pytest.approx(column(forest, "wall_stress")[-1])
    plans = [re.findall(r"Re_tau.*", millrace("plan", each.with_suffix(".toml")).stdout)
             for each in (forest, canopy)]
    assert plans[0] == plans[1] != []


@pytest.mark.parametrize("box, cells, is_taken", [
    (CLOSED, 18, True), (CLOSED, 19, False), (CLOSED, 20, False), (OPEN, 20, True)])
def test_a_tall_canopy_has_the_figures_of_its_map_or_is_refused(tmp_path, box, cells, is_taken):
    forest = run(tmp_path / "forest", **box,
                 forces=[mapped(tmp_path / "drag.h5", quadratic_drag=layer(0, cells))])
    tables = {**box, "canopy": {"height": box["grid"]["size"][1] * cells / NY, "drag": 3.0}}
    assert ("canopy_stress" in read_rows(forest)[0]) == is_taken
    if is_taken:
        canopy = run(tmp_path / "canopy", **tables)
        assert read(canopy, "re_tau") == pytest.approx(read(forest, "re_tau"), rel=1e-6)
    else:
        path = write_case(tmp_path / "canopy.toml", **RUN, **tables)
        assert "fills the channel" in millrace("plan", path, status=2).stderr


@pytest.mark.parametrize("tables", [
    {"initial": {"kind": "laminar"}},
    {"flow": {"viscosity": 2e-3, "geostrophic_wind": [1.0, 0.0], "rotation": [0, 0.05, 0]}}])
def test_a_mapped_forest_has_the_laminar_start_of_that_canopy(tmp_path, tables):
    canopy = run(tmp_path / "canopy", **OPEN, **tables, canopy={"height": 0.2, "drag": 3.0})
    forest = run(tmp_path / "forest", **OPEN, **tables,
                 forces=[mapped(tmp_path / "map.h5", quadratic_drag=layer(0, 4))])
    for name in "re_tau", "u_mean":
        assert read(forest, name) == pytest.approx(read(canopy, name), rel=1e-6), name


def test_a_laminar_start_is_steady_between_two_mapped_forests(tmp_path):
    drags = mapped(tmp_path / "map.h5", linear_drag=layer(0, 3) + layer(18, 20, 1.0))
    out = run(tmp_path / "run", **CLOSED, initial={"kind": "laminar"},
              flow={**RUN["flow"], "frame_velocity": 0.4}, forces=[{**drags, "factor": 0.5}])
    stress = column(out, "wall_stress")
    assert np.ptp(stress) < 1e-6 * stress.mean()


@pytest.mark.parametrize("workers", [1, 4])
def test_the_stress_over_a_cube_has_its_symmetry(tmp_path, workers):
    out = run(tmp_path / "run", "--workers", workers, walls=OPEN["walls"],
              grid={"size": [2.0, 1.0, 2.0], "cells": [16, 16, 16], "stretch": 0},
              surface={"shape": "cubes", "height": 0.5, "spacing": [2.0, 2.0]},
              initial={"kind": "laminar"}, time={"steps": 12}, output=stress_planes(-1.0))
    along, across = (read(out, f"wall_stress_{axis}", "planes/y_1.h5")[-1] for axis in "xz")
    mirror = 3 - np.arange(16)  # the cube has the first four rows
    assert along.mean() == pytest.approx(column(out, "wall_stress")[-1])
    assert along == pytest.approx(along[mirror], abs=1e-6)
    assert across == pytest.approx(-across[mirror], abs=1e-6) and across.max() > 0.1


@pytest.mark.parametrize("kind", ["linear_drag", "quadratic_drag"])
def test_each_wall_takes_its_own_forest_and_neither_takes_a_screen(tmp_path, kind):
    drag = (layer(0, 3) + layer(16, 20, 1.0))[:, None, None] * np.ones((NZ, NX))
    drag[8:12, :, 5] = 4.0
    out = run(tmp_path / "run", **CLOSED, forces=[mapped(tmp_path / "map.h5", **{kind: drag})],
              initial={"kind": "laminar"}, output=stress_planes(-1.0, 1.0))
    u = read(out, "u_mean")
    force = 0.1 * u ** (1 if kind == "linear_drag" else 2)
    viscous = 2e-3 * u[[0, -1]] / 0.05
    walls = read(out, "walls/stress_x")
    assert walls == pytest.approx(viscous + [3 * force[:3].sum(), force[16:].sum()], rel=2e-3)
    assert column(out, "wall_stress").mean() == pytest.approx(walls.mean())
    assert read(out, "friction_velocity") ** 2 == pytest.approx(walls.mean())
    planes = [read(out, "wall_stress_x", f"planes/y_{number}.h5")[-1].mean() for number in (1, 2)]
    assert np.mean(planes) == pytest.approx(column(out, "wall_stress")[-1])
    assert planes[0] > planes[1]


@pytest.mark.parametrize("precision", ["double", "mixed"])
def test_a_plane_has_the_drag_of_the_ground_and_of_its_trees(tmp_path, precision):
    tables = {**OPEN, "surface": RIDGE, "solver": {"precision": precision},
              "forces": [mapped(tmp_path / "trees.h5", quadratic_drag=layer(0, 7))],
              "output": stress_planes(-1.0)}
    alone, four = (run(tmp_path / f"on{n}", "--workers", n, **tables) for n in (1, 4))
    plane = read(four, "wall_stress_x", "planes/y_1.h5")[-1]
    assert plane.mean() == pytest.approx(column(four, "wall_stress")[-1], rel=1e-4)
    assert read(four, "walls/stress_x")[0] == pytest.approx(column(four, "wall_stress").mean(),
                                                            rel=1e-4)
    for name in "wall_stress_x", "wall_stress_z":
        ours, theirs = (read(each, name, "planes/y_1.h5") for each in (four, alone))
        assert ours == pytest.approx(theirs, abs=1e-4 * np.abs(theirs).max())


def test_the_stress_on_a_slope_is_the_pressure_on_it_and_that_on_a_floor_its_shear(tmp_path):
    box = {"boxes": [{"variables": ["u", "p"], "every_steps": 12}]}
    floor = run(tmp_path / "floor", **OPEN, output={**stress_planes(-1.0), **box},
                surface=mapped(tmp_path / "floor.h5", height=np.full((NZ, NX), 0.2)))
    shear = 2e-3 * read(floor, "u", "boxes/box_1.h5")[-1, :, 4] / 0.025
    stress = read(floor, "wall_stress_x", "planes/y_1.h5")[-1]
    assert np.abs(stress - shear).max() < 0.25 * np.ptp(shear)

    x = 2 * np.pi * (np.arange(64) + 0.5) / 64
    grid = {"size": [4.0, 1.0, 3.0], "cells": [64, 40, 4], "stretch": 0}
    hill = run(tmp_path / "hill", **{**OPEN, "grid": grid}, initial={"kind": "laminar"},
               flow={**RUN["flow"], "viscosity": 1e-5}, output={**stress_planes(-1.0), **box},
               surface={**RIDGE, "height": 0.4, "spacing": [4.0, 0]})
    above = np.ceil(40 * 0.2 * (1 + np.cos(x))).astype(int)
    pressure = read(hill, "p", "boxes/box_1.h5")[-1, 0, above, np.arange(64)]
    form = pressure * -0.1 * np.pi * np.sin(x)
    stress = read(hill, "wall_stress_x", "planes/y_1.h5")[-1, 0]
    valley = slice(16, 48)  # on the crest, the wind also strikes the grid's steps
    assert np.abs(stress - form)[valley].max() < 0.2 * np.abs(form[valley]).max()


def test_over_ground_heights_count_from_it_and_its_pressure_is_withheld(tmp_path):
    across = {"normal": "x", "position": 0.0, "aligned": True, "every_time": 0.05}
    out = run(tmp_path / "run", **OPEN, surface=RIDGE, output={"planes": [across]},
              statistics={**RUN["statistics"], "spectra_y": [-0.925, -0.5]})
    y, re_tau = read(out, "y"), read(out, "re_tau")
    assert read(out, "wall_units/y_plus") == pytest.approx((y + 0.9) * re_tau, abs=1e-4)
    shear = np.gradient(read(out, "u_mean"), y), np.gradient(read(out, "moments/w_mean"), y)
    phi = 0.4 * (y + 0.9) * np.hypot(*shear) / read(out, "friction_velocity")
    assert read(out, "surface_layer/phi_m")[2:-1] == pytest.approx(phi[2:-1], rel=1e-4)
    for name in "spectra/x/pp", "spectra/z/pp", "spectra_2d/pp":
        assert np.isnan(read(out, name)[0]).all() and np.isfinite(read(out, name)[1]).all()
    for name in "spectrograms/x/pp", "correlations/z/pp", "pdfs/wall_shear/x":
        assert np.isnan(read(out, name)[:4]).all()
    assert np.isfinite(read(out, "spectrograms/x/pp")[4:]).all()

    curve = figures_in(out / "report.html")["Mean velocity"]["series"][0]
    assert curve["y"] == pytest.approx(read(out, "wall_units/fluid/u_mean")[2:], rel=1e-5)
    assert "include the solid ground" in (out / "report.html").read_text()
    millrace("compare", out, "--out", tmp_path / "both.html")
    assert figures_in(tmp_path / "both.html")["Mean velocity"]["series"][0]["y"] == pytest.approx(
        curve["y"], rel=1e-4)

    arguments = "inflow", out, "--out", tmp_path / "a.bts", "--height", 300, "--speed", 10
    assert "30 m above the lower wall" in millrace(*arguments, "--hub", 90).stdout
    header, wind = read_turbsim(tmp_path / "a.bts")
    heights = header["bottom"] + header["dz"] * np.arange(header["rows"])
    assert heights[0] > 30 and header["hub"] == 90
    u = read(out, "u", "planes/x_1.h5").mean(axis=(0, 2))
    expected = 10 * np.interp(heights / 300 - 0.9, y, u) / np.interp(-0.6, y, u)
    assert wind[..., 0].mean(axis=(0, 2)) == pytest.approx(expected, abs=1e-3)
    assert "above the ground" in millrace(*arguments, "--hub", 20, status=2).stderr


def test_the_default_spectra_lie_above_the_ground(tmp_path):
    floor = mapped(tmp_path / "floor.h5", height=np.full((NZ, NX), 0.4))
    out = run(tmp_path / "run", **OPEN, surface=floor)
    assert read(out, "spectra/x/spectra_y").min() > -0.6


@pytest.mark.parametrize("pushes, nusselt", [
    ({"force_x": 0.3}, 5), ({"force_z": 0.3}, 5), ({"force_x": -0.2, "force_z": 0.2}, 5),
    ({"force_z": np.linspace(-0.3, 0.3, NY)}, 6)])
def test_a_flow_has_its_nusselt_number_and_re_tau_in_any_direction(tmp_path, pushes, nusselt):
    maps = {name: np.ones(NY) * push for name, push in pushes.items()}
    out = run(tmp_path / "run", grid={**CLOSED["grid"], "cells": [4, NY, 4]},
              flow={"viscosity": 0.5}, initial={"kind": "rest"},
              scalars=[{"name": "heat", "bottom_value": 0.0, "top_value": 0.0, "source": 1.0}],
              forces=[mapped(tmp_path / "push.h5", **maps)], time={"end_time": 16.0},
              statistics={"start_time": 12.0})
    assert read(out, "scalars/heat/nusselt") == pytest.approx([nusselt] * 2, rel=0.01)
    assert column(out, "re_tau")[-1] == pytest.approx(read(out, "re_tau"), rel=1e-3)


def test_convection_that_a_map_shears_has_wall_units_though_the_push_has_no_mean(tmp_path):
    push = mapped(tmp_path / "push.h5", force_x=np.linspace(-1, 1, NY))
    out = run(tmp_path / "run", **CLOSED, flow={"viscosity": 0.05}, initial={"kind": "rest"},
              scalars=[HEAT], forces=[push])
    assert np.isfinite(read(out, "walls/obukhov_length")).all()
    assert column(out, "wall_stress").mean() == pytest.approx(read(out, "friction_velocity") ** 2)


def store_forests(folder):
    """With release 0.5.0's program and archives.write_archive, this made that test's archive."""
    cluster = new_cluster(folder, workers=1).up()
    grid = {**OPEN["grid"], "cells": [4, NY, 4]}
    for name, more in ("forest", {}), ("pushed", {"force_x": np.full(NY, 0.01)}):
        forces = [mapped(folder / f"{name}.h5", quadratic_drag=layer(0, 4), **more)]
        case = write_case(folder / f"{name}.toml", **{**RUN, **OPEN, "grid": grid}, forces=forces,
                          initial={"kind": "laminar"})
        cluster.wait_for(cluster.submit(case), lambda status: status["state"] == "finished")


def test_an_earlier_releases_forest_gets_its_drag_back_or_has_no_wall_units(tmp_path):
    cluster = start(opened(STORED / "forests" / "0.5.0.tar.xz", tmp_path), is_copy=False)
    try:
        for job, name in ("1", "forest"), ("2", "pushed"):
            extend(cluster, job, 16)
            cluster.command("export", job, "--out", tmp_path / name)
        assert cluster.status("2")["statistics"]["re_tau"] is None
        assert "withheld" in cluster.command("status", "2").stdout
    finally:
        cluster.down()
    out = tmp_path / "forest"
    u = read(out, "u_mean")
    viscous, drag = 2e-3 * u[0] / 0.025, 3 * 0.05 * (u[:4] ** 2).sum()
    assert read(out, "walls/stress_x")[0] == pytest.approx(viscous + drag, rel=0.01)
    assert read(out, "friction_velocity") ** 2 == pytest.approx(read(out, "walls/stress_x")[0])
    assert column(out, "wall_stress").mean() == pytest.approx(viscous)  # they keep one meaning

    out = tmp_path / "pushed"
    assert np.isnan(read(out, "re_tau")) and np.isnan(read(out, "walls/stress_x")).all()
    assert read_summary(out)["statistics"]["re_tau"] is None
