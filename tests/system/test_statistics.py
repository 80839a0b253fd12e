"""Each statistic of a single sample, against NumPy on the field of that step."""

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import millrace, read_summary, write_case
from textbook import X, Z, Snapshot, between, mean, prime

GRID = {"size": [2.0, 2.0, 1.0], "cells": [21, 60, 18], "stretch": "natural"}
PAIRS = [("production", "turbulent_diffusion"), ("dissipation", "viscous_diffusion"),
         ("pressure_strain", "pressure_diffusion")]


@pytest.fixture(scope="module")
def results(tmp_path_factory):
    """The last steps are so short that the exported p is the pressure at the velocity's time."""
    folder = tmp_path_factory.mktemp("statistics")
    common = {"grid": GRID, "flow": {"re_tau": 100}, "solver": {"scheme": "rk3"}}
    millrace("run", write_case(folder / "first.toml", time={"steps": 60},
                               initial={"kind": "synthetic"}, **common), "--out", folder / "first")
    case = write_case(
        folder / "case.toml", time={"steps": 8, "dt": 1e-8}, resources={"layout": [2, 2]},
        initial={"kind": "file", "path": str(folder / "first" / "final.h5")},
        statistics={"every_steps": 8, "spectra_y": [-0.9, 0.1, 1.0]}, **common)
    millrace("run", case, "--out", folder / "out", "--workers", 4, "--threads", 1)
    return folder / "out"


@pytest.fixture(scope="module")
def snapshot(results):
    return Snapshot(xr.load_dataset(results / "final.h5", engine="h5netcdf"))


@pytest.fixture(scope="module")
def statistics(results):
    with h5py.File(results / "statistics.h5") as file:
        yield file


def assert_close(found, expected, name, tolerance=1e-5):
    np.testing.assert_allclose(found, expected, rtol=0, err_msg=name,
                               atol=tolerance * np.abs(expected).max() + 1e-13)


def tolerance_of(name):
    """The spectra take p as the step leaves it, and a field has it at the velocity's time."""
    return 1e-6 if "p" in name else 1e-9


def test_every_moment_is_that_of_the_field(statistics, snapshot):
    expected = snapshot.moments()
    for group in "stress", "moments", "skewness", "flatness", "vorticity":
        assert {f"{group}/{name}" for name in statistics[group] if name != "y"} <= set(expected)
    for name, values in expected.items():
        assert_close(statistics[name][:], values, name)


def test_every_budget_term_is_that_of_the_field(statistics, snapshot):
    budgets = statistics["budgets"]
    for name, values in snapshot.budget_terms().items():
        assert_close(budgets[name][:], values, name)
    for stress, rates in snapshot.stress_rates().items():
        for (first, second), rate in zip(PAIRS, rates):
            assert_close(budgets[stress][first][:] + budgets[stress][second][:], rate,
                         f"{stress}/{first}")
        assert_close(budgets[stress]["residual"][:], sum(rates), stress)
    for term in np.ravel(PAIRS):
        twice = sum(budgets[stress][term][:] for stress in ("uu", "vv", "ww"))
        assert_close(2 * budgets["k"][term][:], twice, term)


def test_the_dissipation_in_a_thin_wall_cell_is_that_of_the_wall_shear(statistics, snapshot):
    shear = [np.var(a[0] / (snapshot.dy[0] / 2)) for a in (snapshot.u, snapshot.w)]
    assert -statistics["budgets/k/dissipation"][0] == pytest.approx(
        snapshot.nu * sum(shear), rel=0.02)


def test_spectra_are_those_of_the_field(statistics, snapshot):
    heights = np.searchsorted(statistics["y"], statistics["spectra_y"])
    for name, axis in ("x", X), ("z", Z):
        for variable in "uu", "vv", "ww", "pp":
            assert_close(statistics[f"spectra/{name}/{variable}"][:],
                         snapshot.spectra(axis)[variable][heights], name + variable,
                         tolerance_of(variable))


def test_xarray_finds_coordinates_in_every_group(results, statistics):
    groups = []
    statistics.visititems(lambda name, item: groups.append(name)
                          if isinstance(item, h5py.Group) else None)
    assert {"budgets/k", "spectra/x", "wall_units/spectra/z", "windows"} <= set(groups)
    for group in groups:
        with xr.open_dataset(results / "statistics.h5", group=group, engine="h5netcdf") as opened:
            for variable in opened.values():
                assert set(variable.dims) <= set(variable.coords), group
            if "y" in opened.coords:
                assert set(opened.y.values) <= set(statistics["y"])


def test_spectra_at_every_height_and_correlations_are_those_of_the_field(statistics, snapshot):
    for name, axis in ("x", X), ("z", Z):
        for pair, energies in snapshot.spectra(axis).items():
            assert_close(statistics[f"spectrograms/{name}/{pair}"][:], energies, name + pair,
                         tolerance_of(pair))
        for variable in "uwp":
            a = prime(getattr(snapshot, variable))
            shifts = range(a.shape[axis] // 2 + 1)
            expected = [mean(a * np.roll(a, shift, axis)) / mean(a * a) for shift in shifts]
            assert_close(statistics[f"correlations/{name}/{2 * variable}"][:].T, expected, variable)


def test_two_dimensional_spectra_are_those_of_the_field(statistics, snapshot):
    heights = np.searchsorted(statistics["y"], statistics["spectra_y"])
    kz, kx = (np.minimum(np.arange(size), size - np.arange(size)) for size in snapshot.u.shape[1:])
    for name in "uvwp":
        a = prime(getattr(snapshot, name))
        power = np.abs(np.fft.fft2(a) / a[0].size) ** 2
        power = between(power) if name == "v" else power
        expected = np.zeros((3, kx.max() + 1, kz.max() + 1))
        for place, j in enumerate(heights):
            np.add.at(expected[place], (kx, kz[:, None]), power[j])
        assert_close(statistics[f"spectra_2d/{2 * name}"][:], expected, name, tolerance_of(name))


def test_quadrants_are_those_of_the_field(statistics, snapshot):
    u, v = snapshot.u_at_v(prime(snapshot.u)), snapshot.v
    for number, (u_sign, v_sign) in enumerate([(1, 1), (-1, 1), (-1, -1), (1, -1)], 1):
        inside = (u_sign * u > 0) & (v_sign * v > 0)
        assert_close(statistics[f"quadrants/uv_{number}"][:], between(mean(u * v * inside)), "uv")
        assert_close(statistics[f"quadrants/share_{number}"][1:-1], between(mean(inside))[1:-1], "")


def test_probability_densities_are_those_of_the_field(statistics, snapshot):
    def density(values, centres):
        width = centres[1] - centres[0]
        edges = np.append(centres - width / 2, centres[-1] + width / 2)
        return np.histogram(values, edges)[0] / (values.size * width)

    velocity, shear = statistics["pdfs/velocity"], statistics["pdfs/wall_shear"]
    for place, j in enumerate(np.searchsorted(statistics["y"], statistics["spectra_y"])):
        for name in "uvw":
            a = prime(getattr(snapshot, name))[j]
            expected = density(a / a.std(), velocity["deviation"][:])
            assert_close(velocity[name][place], expected, name)
    for wall in 0, -1:
        for name, a in ("x", snapshot.u), ("z", snapshot.w):
            stress = snapshot.nu * a[wall] / (snapshot.dy[wall] / 2)
            assert_close(shear[name][wall], density(stress, shear["stress"][:]), name)


def test_folded_profiles_are_the_mean_of_the_field_and_its_mirror_image(results, statistics):
    field = xr.load_dataset(results / "final.h5", engine="h5netcdf")
    mirror = field.isel(y=slice(None, None, -1), y_face=slice(None, None, -1))
    mirror["v"] = -mirror.v

    def profiles(of):
        snapshot = Snapshot(of.assign_coords(y_face=field.y_face))
        u, v = snapshot.u_at_v(prime(snapshot.u)), snapshot.v
        return {**snapshot.moments(), "spectrograms/z/uv": snapshot.spectra(Z)["uv"],
                "quadrants/uv_2": between(mean(u * v * (u < 0) * (v > 0))),
                **{f"budgets/{name}": term for name, term in snapshot.budget_terms().items()}}

    images = profiles(mirror)
    for name, values in profiles(field).items():
        assert_close(statistics[f"folded/{name}"][:], (values + images[name])[:30] / 2, name, 1e-4)


@pytest.mark.parametrize("tables", [
    {"grid": {"size": [1.0, 2.0, 1.0], "cells": [2, 2, 3]}},
    {"grid": {"size": [1.0, 2.0, 1.0], "cells": [8, 5, 8], "y_faces": [-1, -0.9, 0, 0.2, 0.7, 1]}},
    {"flow": {"viscosity": 0, "bulk_velocity": 1}},
    {"flow": {"viscosity": 0.01, "bulk_velocity": 0}, "initial": {"kind": "rest"}},
    {"initial": {"kind": "laminar"}}], ids=["tiny", "lopsided", "inviscid", "still", "laminar"])
def test_an_unusual_flow_has_statistics_and_a_verdict(case, tmp_path, tables):
    millrace("run", case(time={"steps": 100}, **tables), "--out", tmp_path / "out")
    assert read_summary(tmp_path / "out")["statistics"]["verdict"]
    with h5py.File(tmp_path / "out" / "statistics.h5") as file:
        assert np.isfinite(file["uu"]).all() and np.isfinite(file["spectrograms/x/uu"]).all()
        assert np.isfinite(file.attrs["friction_velocity"])
        assert ("folded" in file) == ("y_faces" not in tables.get("grid", {}))
