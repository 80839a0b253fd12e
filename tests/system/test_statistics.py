"""Each statistic of a single sample, against NumPy on the field of that step."""

import h5py
import numpy as np
import pytest
import xarray as xr

from cluster import millrace, write_case
from textbook import X, Z, Snapshot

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
                         snapshot.spectra(axis)[variable][heights], name + variable, 1e-9)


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
