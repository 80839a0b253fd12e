"""Every kind of figure gets the same mean, error and verdict. Most of these flows are laminar, so
that their true means are known."""

import h5py
import numpy as np
import pytest

from api import Api
from cluster import millrace, read_summary, write_case

CHANNEL = {"size": [2 * np.pi, 2.0, 2.0], "cells": [4, 16, 4], "stretch": 1.0}
OPEN = {"top": "free-slip"}
LAMINAR = {"kind": "laminar"}
PULSED = {"viscosity": 0.02, "bulk_velocity": 1.0, "pulsation": {"amplitude": 0.5, "period": 40.0}}
FARM = {"grid": {"size": [3.0, 1.0, 1.2], "cells": [24, 16, 18]}, "walls": OPEN,
        "turbines": [{"position": [1.0, -0.5, 0.6], "diameter": 0.5, "thrust_coefficient": 1.33}]}
SMALL = {"grid": {"size": [4.0, 1.0, 2.0], "cells": [16, 16, 16], "stretch": 1.4}, "walls": OPEN,
         "initial": {"kind": "synthetic"}}
ROLLS = {"grid": {"size": [4.0, 2.0, 1.0], "cells": [24, 16, 4]}, "flow": {"viscosity": 0.04},
         "initial": {"kind": "rest"}}
HEAT = {"name": "heat", "bottom_value": 1.0, "top_value": 0.0, "buoyancy": 1.0, "noise": 0.01}
ALONG_X = [{"keep": ["x"]}]


class Run:
    def __init__(self, folder, name="out", **tables):
        self.out = folder / name
        millrace("run", write_case(folder / f"{name}.toml", **tables), "--out", self.out,
                 "--workers", 1, "--threads", 1)
        self.summary = read_summary(self.out)
        self.said = self.summary["statistics"]
        self.planes = self.read("statistics.h5")

    def read(self, name):
        with h5py.File(self.out / name) as file:
            found = dict(file.attrs)
            file.visititems(lambda path, item: found.update({path: item[()]})
                            if hasattr(item, "shape") else None)
        return found


def write_map(folder, **datasets):
    with h5py.File(folder / "map.h5", "w") as file:
        file.update(datasets)
    return "map.h5"


@pytest.mark.parametrize("tables, cause", [
    ({"flow": PULSED | {"pulsation": {"amplitude": 0.1, "period": 1000.0}}}, "pulsation"),
    ({"flow": {"re_bulk": 50}, "walls": {"oscillation": {"amplitude": 0.001, "period": 1000.0}}},
     "part of a period")])
def test_a_part_of_a_period_has_not_converged(tmp_path, tables, cause):
    run = Run(tmp_path, grid=CHANNEL, initial=LAMINAR, **tables,
              time={"end_time": 500.0, "until_converged": 0.005})
    assert run.summary["time"] >= 500 and cause in run.said["verdict"]


@pytest.mark.parametrize("walls", [{}, {"oscillation": {"amplitude": 0.2, "period": 7.0}}])
def test_a_pulsation_is_taken_out_of_planes_and_averages_over_any_four_periods(tmp_path, walls):
    run = Run(tmp_path, grid=CHANNEL, initial=LAMINAR, flow=PULSED, walls=walls,
              time={"end_time": 820.0},
              statistics={"start_time": 80.0, "every_steps": 1, "averages": ALONG_X})
    local = run.read("averages_1.h5")
    assert run.said["bulk_velocity"] == pytest.approx(1, abs=1e-4) and run.said["converged"]
    assert local["u_mean"][:, 0] == pytest.approx(run.planes["u_mean"], abs=1e-4)
    assert local["u_mean_error"].max() < 1e-4
    millrace("export", run.out, "--out", tmp_path / "late", "--from-time", 640.5, "--no-fields")
    late = read_summary(tmp_path / "late")["statistics"]
    assert 4 < (late["last_time"] - late["first_time"]) / 40 < 4.5
    with h5py.File(tmp_path / "late" / "statistics.h5") as file:
        assert np.count_nonzero(file["windows/first_time"][:] >= late["first_time"]) < 16
    assert late["bulk_velocity"] == pytest.approx(1, abs=1e-4)


def test_a_span_holds_no_sample_from_outside_it(tmp_path):
    run = Run(tmp_path, grid=CHANNEL, initial=LAMINAR, flow={"re_bulk": 50},
              time={"end_time": 40.0, "dt": 0.1},
              statistics={"start_time": 0.0, "window": 5.0, "every_steps": 1})

    def export(first, last, status=0):
        return millrace("export", run.out, "--out", tmp_path / "late", "--no-fields",
                        "--from-time", first, "--to-time", last, status=status).stderr

    said = export(12, 33)
    late = read_summary(tmp_path / "late")["statistics"]
    assert 14.9 < late["first_time"] < 15.2 and 29.8 < late["last_time"] < 30.1
    assert f"from time {late['first_time']:g} to {late['last_time']:g}" in said
    assert "windows of 5 time units" in export(11, 14, status=2)


def test_a_gust_is_not_taken_for_a_slight_pulsation(tmp_path):
    """The windows' phases make one slow cycle, which resembles the gust."""
    gust = [[10.0, 1.0], [15.0, 1.5], [30.0, 1.5], [35.0, 1.0]]
    run = Run(tmp_path, grid=CHANNEL, initial=LAMINAR, time={"end_time": 52.6, "dt": 0.1},
              flow=PULSED | {"bulk_velocity": gust,
                             "pulsation": {"amplitude": 0.001, "period": 5.0}},
              statistics={"start_time": 0.0, "every_steps": 1, "window": 5.33})
    assert run.said["bulk_velocity"] == pytest.approx(1 + 10 / 52.6, rel=2e-3)
    assert "the pulsation stays" in run.said["verdict"]


GUST = [[10.0, 0.0], [15.0, 1.0], [30.0, 1.0], [35.0, 0.0]]


@pytest.mark.parametrize("by_source", [False, True])
@pytest.mark.parametrize("buoyancy", [0.0, 0.01])
def test_a_scalars_table_leaves_the_pulsation_in_the_flow_only_by_buoyancy(
        tmp_path, by_source, buoyancy):
    scalar = {"name": "c", "initial": 0.0, "buoyancy": buoyancy}
    puff = {"path": write_map(tmp_path, source=np.ones(16)), "factor": GUST}
    tables = ({"scalars": [scalar], "forces": [puff]} if by_source
              else {"scalars": [scalar | {"top_value": GUST}]})
    run = Run(tmp_path, grid=CHANNEL, initial=LAMINAR, time={"end_time": 45.0}, **tables,
              flow=PULSED | {"pulsation": {"amplitude": 0.7, "period": 10.0}},
              statistics={"start_time": 0.0, "every_steps": 1, "averages": ALONG_X})
    true = 1 + (0.7 * 10 / (45 * np.pi) if buoyancy else 0)
    assert run.said["bulk_velocity"] == pytest.approx(true, abs=2e-3)
    local = run.read("averages_1.h5")["u_mean"][:, 0]
    assert local == pytest.approx(run.planes["u_mean"], abs=2e-3)
    assert ("in the means of each scalar whose" in run.said["verdict"]) == (not buoyancy)


def test_a_scalars_own_change_is_not_taken_for_the_pulsation(tmp_path):
    """The windows' phases make one slow cycle. The scalar does not feel this flow at all."""
    steady, pulsed = (
        Run(tmp_path, name, grid=CHANNEL, initial=LAMINAR, time={"end_time": 52.6, "dt": 0.1},
            flow=PULSED | {"pulsation": {"amplitude": amplitude, "period": 5.0}},
            scalars=[{"name": "c", "initial": 0.0, "bottom_value": GUST}],
            statistics={"start_time": 0.0, "every_steps": 1, "window": 5.33, "averages": ALONG_X})
        for name, amplitude in (("steady", 0.0), ("pulsed", 0.1)))
    for name in "scalars/c/mean", "scalars/c/wall_flux":
        assert pulsed.planes[name] == pytest.approx(steady.planes[name])
    assert pulsed.read("averages_1.h5")["scalars_c_mean"][:, 0] == pytest.approx(
        steady.planes["scalars/c/mean"])


@pytest.mark.parametrize("windows", [33, 40])
def test_a_pulsating_map_has_errors_from_32_windows_on(tmp_path, windows):
    run = Run(tmp_path, grid=CHANNEL, initial=LAMINAR, flow=PULSED,
              time={"end_time": 79.0 + 13 * windows},
              statistics={"start_time": 80.0, "every_steps": 1, "window": 13.0,
                          "averages": [{"keep": ["x", "z"]}]})
    assert run.read("averages_1.h5")["u_mean_error"].max() < 1e-3


def test_a_pulsation_is_taken_out_of_the_turbines_means(tmp_path):
    run = Run(tmp_path, **FARM, initial=LAMINAR, time={"end_time": 110.0},
              flow=PULSED | {"pulsation": {"amplitude": 0.3, "period": 20.0}},
              statistics={"start_time": 20.0})
    found = run.read("turbines.h5")
    true = np.interp(np.arange(20, 100, 0.01), found["time"], found["velocity"][:, 0]).mean()
    assert found["mean_velocity"][0] == pytest.approx(true, rel=1e-3)
    assert found["mean_velocity_error"][0] < 2e-3 * true


@pytest.mark.parametrize("period", [10.0, 17.3])
def test_an_average_by_a_waves_phases_leaves_a_pulsation_out(tmp_path, period):
    run = Run(tmp_path, grid=CHANNEL | {"cells": [32, 16, 4]}, initial=LAMINAR,
              flow=PULSED | {"pulsation": {"amplitude": 0.5, "period": period}},
              walls={"oscillation": {"amplitude": 0.2, "period": 10.0, "wavenumber": 1.0}},
              scalars=[{"name": "even", "initial": 0.0, "source": 0.01}], time={"end_time": 203.0},
              statistics={"start_time": 80.0, "every_steps": 2,
                          "averages": [{"phases": 8, "period": 10.0, "keep": keep}
                                       for keep in ([], ["z"])]})
    local, by_z = run.read("averages_1.h5"), run.read("averages_2.h5")
    assert local["verdict"] == "Converged."
    assert np.ptp(local["w_mean"][:, 0]) > 0.3
    for name in "uu", "ww", "uw", "scalars_even_variance", "scalars_even_flux_x":
        assert np.abs(local[name]).max() < 1e-5 and np.isnan(by_z[name]).all(), name
    assert np.abs(local["u_mean"] - run.planes["u_mean"]).max() < 1e-4
    assert "stresses are withheld" in by_z["verdict"]


def test_a_steady_wake_is_laminar_and_has_no_variance_on_the_moving_grid(tmp_path):
    run = Run(tmp_path, **FARM | {"grid": FARM["grid"] | {"cells": [40, 16, 18]}}, initial=LAMINAR,
              flow={"viscosity": 0.02, "bulk_velocity": 1.0}, time={"end_time": 100.0},
              statistics={"start_time": 30.0,
                          "averages": [{"keep": ["x", "z"], "y": [-0.47, -0.47]}]})
    local = run.read("averages_1.h5")
    assert np.sqrt(local["pp"].max()) < 0.005 * np.ptp(local["p_mean"])
    assert run.said["verdict"] == "Converged to a laminar flow."


HILL = {"grid": {"size": [1.0, 1.0, 1.0], "cells": [8, 16, 8], "stretch": 1.4}, "walls": OPEN,
        "surface": {"shape": "sinusoid", "height": 0.2, "spacing": 1.0}}


@pytest.mark.parametrize("pulse", [{}, {"pulsation": {"amplitude": 0.3, "period": 13.0}}])
def test_turbulence_that_has_died_over_ground_has_not_converged(tmp_path, pulse):
    run = Run(tmp_path, **HILL, flow={"re_bulk": 350} | pulse,
              time={"end_time": 600.0, "until_converged": 0.005})
    assert "the turbulence has died away" in run.said["verdict"]


@pytest.mark.parametrize("re_bulk, amplitude, period", [(400, 2.0, 60.0), (350, 1.5, 40.0)])
def test_dead_turbulence_with_many_harmonics_has_not_converged(
        tmp_path, re_bulk, amplitude, period):
    run = Run(tmp_path, **HILL, time={"end_time": 720.0, "until_converged": 0.005},
              flow={"re_bulk": re_bulk, "pulsation": {"amplitude": amplitude, "period": period}})
    assert run.summary["time"] >= 720 and not run.said["converged"]


def test_a_pulsed_wake_does_not_end_as_its_instability_appears(tmp_path):
    """That is near the time 260."""
    run = Run(tmp_path, **FARM, initial=LAMINAR, time={"end_time": 320.0, "until_converged": 0.005},
              flow={"re_bulk": 300, "pulsation": {"amplitude": 1.0, "period": 25.0}})
    assert run.summary["time"] >= 320 and not run.said["converged"]


def test_a_steady_wake_whose_instability_has_just_appeared_has_not_converged(tmp_path):
    run = Run(tmp_path, **FARM, initial=LAMINAR, flow={"re_bulk": 400}, time={"end_time": 470.0})
    assert "telling turbulence from a steady flow needs" in run.said["verdict"]


@pytest.mark.parametrize("pulse", [
    {}, {"pulsation": {"amplitude": 0.1, "period": 7.3}},
    {"pulsation": {"amplitude": 0.7, "period": 13.0}},
    {"pulsation": {"amplitude": 2.0, "period": 17.3}},
    {"pulsation": {"amplitude": 0.1, "period": 7.3}, "re_bulk": 280}])  # only a fit can tell
def test_a_wake_that_only_follows_its_forcing_is_laminar(tmp_path, pulse):
    start, end = (150.0, 330.0) if "re_bulk" in pulse else (30.0, 110.0)
    wave = {"amplitude": 0.3, "period": 5.0, "wavenumber": 0.0 if pulse else 2 * np.pi / 3}
    run = Run(tmp_path, **FARM | {"walls": OPEN | {"oscillation": wave}}, initial=LAMINAR,
              flow={"re_bulk": 50} | pulse, time={"end_time": end},
              statistics={"start_time": start, "every_steps": 3})
    assert run.said["verdict"].startswith("Converged to a laminar flow.")


SWING = {"oscillation": {"amplitude": 0.3, "period": 5.0}}
STRONG_WAVE = {"oscillation": {"amplitude": 2.0, "period": 11.0, "wavenumber": 2 * np.pi / 3}}


@pytest.mark.parametrize("walls, flow, start", [
    (STRONG_WAVE, {"re_bulk": 160}, 100.0),
    (SWING, {"re_bulk": 180, "pulsation": {"amplitude": 0.7, "period": 13.0}}, 100.0),
    (SWING, {"re_bulk": 101, "pulsation": {"amplitude": 2.0, "period": 17.3}}, 60.0)])
def test_a_wake_that_only_follows_its_forcing_is_laminar_above_re_300(tmp_path, walls, flow, start):
    """The Reynolds number peaks just over 300, so only the fit can tell."""
    run = Run(tmp_path, **FARM | {"walls": OPEN | walls}, initial=LAMINAR, flow=flow,
              time={"end_time": 400.0},
              statistics={"start_time": start, "every_steps": 3, "window": (400 - start) / 60})
    assert run.said["verdict"].startswith("Converged to a laminar flow.")


@pytest.mark.parametrize("walls, window, re_bulk", [
    ({}, 4.7, 50), (SWING, 4.1, 50), (STRONG_WAVE, 2.0, 50),
    ({}, 2.0, 101), (SWING, 4.1, 101), (SWING, 2.0, 101), (STRONG_WAVE, 2.0, 101)])
def test_a_wake_that_the_windows_cannot_fit_is_not_called_turbulent(
        tmp_path, walls, window, re_bulk):
    run = Run(tmp_path, **FARM | {"walls": OPEN | walls}, initial=LAMINAR,
              flow={"re_bulk": re_bulk, "pulsation": {"amplitude": 2, "period": 13.0}},
              time={"end_time": 110.0},
              statistics={"start_time": 30.0, "every_steps": 3, "window": window})
    assert any(words in run.said["verdict"]
               for words in ("telling turbulence from the forcing needs", "to a laminar flow"))


def test_a_turbulent_wake_under_two_strong_forcings_converges(tmp_path):
    run = Run(tmp_path, **FARM | {"walls": OPEN | SWING},
              flow={"re_bulk": 2400, "pulsation": {"amplitude": 2.0, "period": 17.3}},
              time={"end_time": 400.0, "until_converged": 0.01}, statistics={"every_steps": 3})
    assert run.said["verdict"] == "Converged." and run.summary["time"] < 400


def test_a_steady_plume_between_sealed_walls_has_no_variance(tmp_path):
    source = np.zeros((16, 1, 16))
    source[6:10, :, 2:4] = 1
    run = Run(tmp_path, grid=CHANNEL | {"cells": [16, 16, 4]}, initial=LAMINAR,
              flow={"re_bulk": 10, "frame_velocity": 0.0}, scalars=[{"name": "c", "initial": 3.0}],
              forces=[{"path": write_map(tmp_path, source=source)}], time={"end_time": 200.0},
              statistics={"start_time": 100.0, "averages": ALONG_X})
    local = run.read("averages_1.h5")
    assert local["scalars_c_variance"].max() < 1e-8
    assert local["scalars_c_mean"].mean(1) == pytest.approx(run.planes["scalars/c/mean"])


@pytest.mark.parametrize("phases", [{}, {"phases": 4, "period": 7.0}])
def test_air_that_a_scalar_has_not_reached_has_none_of_it(tmp_path, phases):
    """The second scalar rises evenly. The flow speeds up, and so goes with both of their means."""
    run = Run(tmp_path, grid={"size": [3.0, 1.0, 1.5], "cells": [8, 32, 4]}, walls=OPEN,
              flow={"viscosity": 2e-4, "bulk_velocity": [[0.0, 1.0], [30.0, 2.0]]}, initial=LAMINAR,
              scalars=[{"name": "c", "initial": 0.0, "bottom_flux": -0.01},
                       {"name": "even", "initial": 0.0, "source": 0.01}], time={"end_time": 30.0},
              statistics={"start_time": 0.0, "every_steps": 1,
                          "averages": [{"keep": ["x"]} | phases]})
    with h5py.File(run.out / "averages_1.h5") as file:
        for name in "mean", "variance", "flux_x":
            assert np.abs(file[f"scalars_c_{name}"][..., -1, :]).max() < 1e-9
        for name in "variance", "flux_x":
            assert np.abs(file[f"scalars_even_{name}"]).max() < 1e-9


def test_until_converged_does_not_wait_for_errors_that_are_withheld(tmp_path):
    heat = HEAT | {"prandtl": 0.71, "buoyancy": 0.5}
    run = Run(tmp_path, grid=SMALL["grid"], walls=OPEN, flow={"viscosity": 0.004}, scalars=[heat],
              time={"end_time": 2000.0, "until_converged": 0.01}, statistics={"averages": ALONG_X})
    assert run.said["converged"] and run.summary["time"] < 2000


def test_the_errors_of_an_average_of_rolls_are_withheld(tmp_path):
    run = Run(tmp_path, **ROLLS, scalars=[HEAT], time={"end_time": 400.0},
              statistics={"start_time": 150.0, "averages": ALONG_X})
    with h5py.File(run.out / "averages_1.h5") as file:
        assert file.attrs["batches"] > 0 and np.isnan(file.attrs["largest_error"])
        for name in "u_mean_error", "scalars_heat_mean_error":
            assert np.isnan(file[name]).all()
            assert "rolls" in file[name].attrs["withheld"] in file.attrs["verdict"]


@pytest.mark.parametrize("shape, share", [("cubes", lambda height: np.where(height < 1, 0.75, 1)),
                                          ("riblets", lambda height: np.minimum(height, 1))])
def test_the_fluids_share_is_that_of_the_true_shape(tmp_path, shape, share):
    planes = Run(tmp_path, grid={"size": [0.5, 1.0, 0.5], "cells": [16, 28, 16]}, walls=OPEN,
                 flow={"re_bulk": 300}, initial=LAMINAR, time={"steps": 20},
                 surface={"shape": shape, "height": 0.25, "spacing": 0.5}).planes
    true = share((planes["y"] + 1) / 0.25)
    assert planes["fluid/share"] == pytest.approx(true, abs=1e-3)
    assert planes["fluid/u_mean"] == pytest.approx(planes["u_mean"] / true, rel=0.01)


def test_the_fluids_stress_leaves_a_pulsation_out(tmp_path):
    run = Run(tmp_path, grid={"size": [1.0, 1.0, 1.0], "cells": [4, 24, 24]}, walls=OPEN,
              initial=LAMINAR, flow=PULSED | {"pulsation": {"amplitude": 0.5, "period": 2.0}},
              surface={"shape": "riblets", "height": 0.4, "spacing": 1.0},
              time={"steps": 400, "dt": 0.01}, statistics={"start_time": 2.005, "every_steps": 1},
              output={"planes": [{"normal": "x", "position": 0.0, "every_steps": 1,
                                  "start_time": 2.005}]})
    u, share = run.read("planes/x_1.h5")["u"][:, 5], run.planes["fluid/share"][5]
    true = ((u**2).mean(1) / share - (u.mean(1) / share)**2).mean()
    assert run.planes["fluid/uu"][5] == pytest.approx(true, rel=1e-3)


def test_planes_inside_the_ground_have_no_ratios(tmp_path):
    height = np.full((8, 8), 0.2)
    height[2:5, 2:6] = 0.3
    planes = Run(tmp_path, **SMALL,
                 surface={"path": write_map(tmp_path, height=height), "tile": True},
                 flow={"viscosity": 7e-4, "geostrophic_wind": [1.0, 0.0],
                       "rotation": [0.0, 0.05, 0.0]}, time={"steps": 100}).planes
    is_solid = planes["fluid/share"] == 0
    assert is_solid.any()
    for name in ("surface_layer/turbulence_intensity", "moments/veer", "skewness/u", "flatness/v",
                 "correlations/x/uu"):
        assert np.isnan(planes[name][is_solid]).all() and np.isfinite(planes[name][-2]).all(), name


@pytest.mark.parametrize("has_ground", [True, False])
def test_all_that_follows_a_free_bulk_velocity_has_its_error(tmp_path, has_ground):
    ground = {"surface": {"shape": "sinusoid", "height": 0.1, "spacing": [2.0, 1.0]}}
    tracer = {"scalars": [{"name": "c", "bottom_value": 0.0}],
              "forces": [{"path": write_map(tmp_path, source=np.ones(16))}]}
    run = Run(tmp_path, **SMALL, flow={"viscosity": 1 / 150, "pressure_gradient": 1.0},
              time={"end_time": 32.0}, statistics={"start_time": 12.0},
              **ground if has_ground else tracer)
    least = 0.999 * run.said["bulk_error"]
    assert run.said["bulk_velocity_error"] > least * run.said["bulk_velocity"] > 0
    for name in ["u_mean"] + has_ground * ["fluid/u_mean"]:
        assert run.planes[f"errors/{name}"][12] > least * run.planes[name][12]


@pytest.mark.parametrize("tables, names", [
    ({"flow": {"re_bulk": 2200}, "scalars": [{"name": "c", "bottom_value": 0.0, "source": 0.01}]},
     ["scalars/c/mean"]),
    ({"flow": {"re_bulk": 2400, "rotation": [0.0, 3e-4, 0.0]}},
     ["moments/w_mean", "stress/coriolis"])])
def test_means_that_wander_slowly_scatter_as_their_errors_say(
        start_cluster, case, tmp_path, tables, names):
    first, span, count = 1200.0, 400.0, 8
    cluster = start_cluster(workers=2)
    tables = SMALL | tables | {
        "time": {"end_time": first + count * span - 1}, "resources": {"workers": 1},
        "solver": {"precision": "mixed"}, "statistics": {"start_time": first, "window": span / 8}}
    jobs = [cluster.submit(case(**tables | {"initial": {"kind": "synthetic", "seed": seed}}))
            for seed in (1, 2)]
    found = {name: [] for name in names}
    for job in jobs:
        cluster.wait_for(job, timeout=600)
        for begin in first + span * np.arange(count):
            out = cluster.export(job, tmp_path / f"{job}-{begin}", "--no-fields", "--from-time",
                                 begin, "--to-time", begin + span)
            with h5py.File(out / "statistics.h5") as file:
                for name, pairs in found.items():
                    pairs.append((file[name][10], file["errors"][name][10]))
    for name, pairs in found.items():
        values, errors = np.transpose(pairs)
        assert 0.2 < values.std(ddof=1) / np.sqrt(np.mean(errors**2)) < 1.6, name


def test_an_averages_errors_allow_for_its_memory_as_those_of_the_planes_do(tmp_path):
    """The scalar is the same all along x, and drifts through the span."""
    run = Run(tmp_path, grid=CHANNEL, initial=LAMINAR, flow={"re_bulk": 50},
              scalars=[{"name": "c", "initial": 0.0, "bottom_value": 1.0, "prandtl": 100.0}],
              time={"end_time": 255.0},
              statistics={"start_time": 0.0, "window": 4.0, "every_steps": 1, "averages": ALONG_X})
    assert run.read("averages_1.h5")["scalars_c_mean_error"][3, 0] == pytest.approx(
        run.planes["errors/scalars/c/mean"][3], rel=0.01)


def test_a_scalars_variance_is_as_unsure_as_the_square_of_its_mean(start_cluster, case, tmp_path):
    """Where that floor is reached, the error is the same share of the variance in many places."""
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(
        **SMALL, flow={"re_bulk": 2200}, solver={"precision": "mixed"}, time={"end_time": 2799.0},
        scalars=[{"name": "c", "bottom_value": 0.0, "source": 0.01}],
        statistics={"start_time": 1200.0, "window": 25.0, "averages": ALONG_X}))
    cluster.wait_for(job, timeout=600)

    def has_floor(begin, length):
        out = cluster.export(job, tmp_path / f"{begin}-{length}", "--no-fields",
                             "--from-time", begin, "--to-time", begin + length)
        with h5py.File(out / "statistics.h5") as planes, h5py.File(out / "averages_1.h5") as local:
            least = np.min(planes["errors/scalars/c/variance"][:] / planes["scalars/c/variance"])
            shares = local["scalars_c_variance_error"][:] / local["scalars_c_variance"]
        return least > 0.01 and shares.min() == pytest.approx(least, rel=1e-9)

    assert any(has_floor(begin, length) for length in (1600, 1200, 800, 400)
               for begin in range(1200, 2801 - length, 100))


def test_a_source_without_a_mean_leaves_the_variance_a_small_error(case, tmp_path):
    with h5py.File(tmp_path / "source.h5", "w") as file:
        file["source"] = 0.01 * np.cos((np.arange(16) + 0.5) * np.pi / 8)[:, None]
    millrace("run", case(
        **SMALL, flow={"re_bulk": 2200}, solver={"precision": "mixed"}, time={"end_time": 600.0},
        scalars=[{"name": "c", "bottom_value": 0.0, "top_value": 0.0}],
        forces=[{"path": "source.h5"}], statistics={"start_time": 200.0}),
        "--out", tmp_path / "out")
    with h5py.File(tmp_path / "out/statistics.h5") as file:
        assert np.min(file["errors/scalars/c/variance"][:] / file["scalars/c/variance"]) < 0.1


def test_the_verdict_holds_for_the_averages_too_wherever_it_is_shown(start_cluster, case, tmp_path):
    """The planes converge by time 200, and the average cannot before it has met every phase."""
    cluster = start_cluster(workers=2)
    tables = {"grid": CHANNEL | {"cells": [8, 16, 8]}, "initial": LAMINAR, "flow": {"re_bulk": 50},
              "resources": {"workers": 2},
              "statistics": {"averages": [{"keep": ["z"]},
                                          {"phases": 4, "period": 400.0, "y": [0.9, 0.9]}]}}
    for end, converged in (200.0, False), (5000.0, True):
        job = cluster.submit(case(**tables, time={"end_time": end, "until_converged": 0.005}))
        shown = cluster.wait_for(job)["statistics"]
        out = cluster.export(job, tmp_path / job)
        summary = read_summary(out)
        assert [own["converged"] for own in summary["averages"]] == [True, converged]
        assert shown["converged"] == summary["statistics"]["converged"] == converged
        assert (summary["time"] < end) == ("average 2" not in shown["verdict"]) == converged
        with h5py.File(out / "statistics.h5") as file:
            assert file.attrs["verdict"] == summary["statistics"]["verdict"] == shown["verdict"]
        _, plots = Api.leader(cluster).get(f"/v1/jobs/{job}/plots")
        assert plots["note"].startswith(shown["verdict"])


@pytest.mark.parametrize("first, last, nusselt", [(0.0, 1.0, 5), (1.0, 0.0, 6)])
def test_the_nusselt_number_goes_by_the_flow_within_the_span(tmp_path, first, last, nusselt):
    """The mixed mean of a parabola is 4/5 of its peak, and its plain mean 2/3."""
    run = Run(tmp_path, grid=CHANNEL, initial={"kind": "rest"}, time={"end_time": 120.0},
              flow={"viscosity": 0.1, "bulk_velocity": [[0.0, first], [1.0, last]]},
              scalars=[{"name": "heat", "bottom_value": 0.0, "top_value": 0.0, "source": 1.0}],
              statistics={"start_time": 60.0, "every_steps": 1})
    assert run.planes["scalars/heat/nusselt"][0] == pytest.approx(nusselt, rel=0.02)


def test_a_source_that_is_over_leaves_the_nusselt_number_that_of_the_walls(tmp_path):
    run = Run(tmp_path, grid=CHANNEL, initial=LAMINAR, flow={"re_bulk": 10},
              scalars=[{"name": "heat", "bottom_value": 1.0, "top_value": 0.0}],
              forces=[{"path": write_map(tmp_path, source=np.ones(16)),
                       "factor": [[1.0, 1.0], [2.0, 0.0]]}],
              time={"end_time": 120.0}, statistics={"start_time": 60.0})
    assert run.planes["scalars/heat/nusselt"][0] == pytest.approx(1, rel=1e-3)


def test_until_converged_waits_for_a_scalars_wall_to_change(tmp_path):
    run = Run(tmp_path, grid=CHANNEL, initial=LAMINAR, flow={"re_bulk": 10},
              scalars=[{"name": "heat", "bottom_value": [[100.0, 1.0], [101.0, 3.0]],
                        "top_value": 0.0}], time={"end_time": 2000.0, "until_converged": 0.005})
    assert run.said["converged"] and run.summary["time"] < 2000
    assert run.planes["scalars/heat/wall_value"][0] == pytest.approx(3)


def test_a_layer_that_a_ramped_force_drives_has_shear(tmp_path):
    run = Run(tmp_path, grid=CHANNEL, initial=LAMINAR, flow={"viscosity": 0.1},
              scalars=[{"name": "heat", "bottom_value": 0.0, "top_value": 1.0, "buoyancy": 0.01}],
              forces=[{"path": write_map(tmp_path, force_x=np.full(16, 0.3)),
                       "factor": [[0.0, 0.0], [1.0, 1.0]]}],
              time={"end_time": 150.0}, statistics={"start_time": 60.0})
    assert run.said["converged"] and "wall_units/u_mean" in run.planes


def test_convection_whose_drive_has_stopped_has_no_shear(tmp_path):
    flow = {"viscosity": 0.04, "bulk_velocity": [[1.0, 1.0], [2.0, 0.0]]}
    run = Run(tmp_path, **ROLLS | {"flow": flow}, scalars=[HEAT], time={"end_time": 500.0},
              statistics={"start_time": 250.0})
    assert run.said["converged"] and "wall_units/u_mean" not in run.planes
    assert np.isnan(run.planes["errors/vv"]).all()
