"""What the tests of start fields from other programs and other cases share."""

import math

import h5py
import numpy as np

from cluster import millrace, write_case

GRID = {"size": [4.0, 2.0, 2.0], "cells": [16, 24, 16], "stretch": 1.6}
HEAT = {"name": "theta", "bottom_value": 0.0, "top_value": 1.0}
HEATED = {"grid": GRID, "scalars": [HEAT]}
AXES = {"u": "y z x_face", "v": "y_face z x", "w": "y z_face x", "theta": "y z x"}


def final_field(folder, **tables):
    millrace("run", write_case(folder.with_suffix(".toml"), **tables), "--out", folder)
    return read(folder)


def read(folder):
    with h5py.File(folder / "final.h5") as file:
        return {name: file[name][:] for name in file}


def cells_moved(x):
    """The nearest whole number, for a grid whose centres have come to `x`."""
    moved = math.remainder(x[0] / (x[1] - x[0]) - 0.5, len(x))
    return int(moved + math.copysign(0.45, moved))


def in_place(field):
    """Its velocity on the cells of a grid that has not moved, as a branch's has not."""
    return {name: np.roll(field[name], cells_moved(field["x"]), 2) for name in "uvw"}


def arrays(field):
    return {name: field[name].copy() for name in AXES}


def sliding(speed, gradient=0):
    return {"grid": GRID, "flow": {"viscosity": 1e-2, "pressure_gradient": gradient},
            "walls": {"bottom_velocity": [-speed, 0], "top_velocity": [speed, 0]}}
