"""Every output has p where it stands in the walls' frame, though the grid moves."""

import h5py
import numpy as np
import pytest

from cluster import millrace, write_case

LX, CELLS, J, K = 3.0, [48, 16, 16], 7, 8
Y, Z = -1 + (J + 0.5) / 16, (K + 0.5) / 16
X = (np.arange(48) + 0.5) * LX / 48
LATE = {"every_steps": 5, "start_time": 29.0}


def read(path, name="p"):
    with h5py.File(path) as file:
        return file[name][()]


def past_a_turbine(folder, **flow):
    """p along the line through the disc, from each kind of output, once the flow is steady."""
    out, aligned = folder / "out", folder / "aligned"
    case = write_case(
        folder / "case.toml", grid={"size": [LX, 1.0, 1.0], "cells": CELLS, "stretch": 0.0},
        walls={"top": "free-slip"}, flow={"re_bulk": 50, **flow}, initial={"kind": "laminar"},
        time={"end_time": 30.0, "dt": 0.025},
        turbines=[{"position": [1.0, Y, Z], "diameter": 0.5, "thrust_coefficient": 1.33}],
        statistics={"start_time": 29.0, "averages": [{"keep": ["x", "z"], "y": [Y, Y]}]},
        output={"probes": [[float(x), Y, Z] for x in X],
                "planes": [{"normal": "y", "position": Y, "aligned": True, **LATE},
                           {"normal": "z", "position": Z, "aligned": True, "every_time": 0.33},
                           {"normal": "y", "position": Y, **LATE},
                           {"normal": "x", "position": float(X[13]), **LATE}],
                "boxes": [{"y": [Y, Y], "z": [Z, Z], **LATE}]})
    millrace("run", case, "--out", out, "--workers", 2, "--threads", 1)
    millrace("export", out, "--out", aligned, "--aligned")

    def moved(line, shift):
        waves = np.fft.rfftfreq(48, LX / 48) * 2 * np.pi
        return np.fft.irfft(np.fft.rfft(line) * np.exp(-1j * waves * shift))

    average = read(out / "averages_1.h5", "p_mean").squeeze()[K]
    across = average.copy()
    across[13] = read(out / "planes/x_1.h5")[-1, J, K]
    return {
        "average": average, "across x": across,
        "aligned plane": read(out / "planes/y_1.h5")[-1, K],
        "even times": read(out / "planes/z_1.h5")[-1, J],
        "moving plane": moved(read(out / "planes/y_2.h5")[-1, K],
                              read(out / "planes/y_2.h5", "x_shift")[-1]),
        "box": read(out / "boxes/box_1.h5")[-1].squeeze(),
        "probes": read(out / "probes.h5")[-1],
        "field": moved(read(out / "final.h5")[J, K], read(out / "final.h5", "x_face")[0]),
        "aligned field": read(aligned / "final.h5")[J, K],
        "for ParaView": read(aligned / "final.h5", "pressure")[K, J]}


def test_a_steady_pressure_is_that_of_a_grid_at_rest(tmp_path_factory):
    still = past_a_turbine(tmp_path_factory.mktemp("still"), frame_velocity=0.0)["average"]
    found = past_a_turbine(tmp_path_factory.mktemp("moving"), frame_velocity=0.77)
    gaps = {name: np.abs(line - still).max() / np.abs(still).max() for name, line in found.items()}
    # The grid moves 0.3 cells in a step, and half of that would put p out by 12%.
    assert {name: gap for name, gap in gaps.items() if not gap < 0.035} == {}


@pytest.mark.xfail(strict=True, reason="the stress takes the lagging p, less the timely p's mean")
def test_the_stress_on_a_hill_does_not_depend_on_where_it_stands(tmp_path):
    """The solver's p has an arbitrary constant, which changes from step to step."""
    def stress(cells):
        with h5py.File(tmp_path / f"{cells}.h5", "w") as file:
            file["height"] = np.roll(np.tile(0.25 * np.sin(np.pi * X / LX) ** 2, (4, 1)), cells, 1)
        case = write_case(
            tmp_path / "case.toml",
            grid={"size": [LX, 1.0, 1.0], "cells": [48, 16, 4], "stretch": 0},
            walls={"top": "free-slip"}, flow={"re_bulk": 500, "frame_velocity": 0.0},
            initial={"kind": "laminar"}, time={"steps": 8, "dt": 0.01},
            surface={"path": f"{cells}.h5"},
            output={"planes": [{"normal": "y", "position": -1.0, "every_steps": 1,
                                "variables": ["wall_stress_x"]}]})
        millrace("run", case, "--out", tmp_path / f"at{cells}", "--workers", 1, "--threads", 1)
        return np.roll(read(tmp_path / f"at{cells}/planes/y_1.h5", "wall_stress_x"), -cells, -1)

    here, there = stress(0), stress(18)
    assert np.abs(here - there).max() < 1e-7 * np.abs(here).max()
