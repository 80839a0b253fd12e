#!/usr/bin/python3
"""Prints the mean velocity of a smooth run less that of a run over a sinusoid, in wall units."""

import argparse
from pathlib import Path

import h5py
import numpy as np

from step_error import Array

HEIGHTS = (30, 54, 90)  # in wall units, above the mean surface


def velocities(folder: Path, mean_surface: float) -> tuple[Array, Array]:
    """With their standard errors."""
    with h5py.File(folder / "statistics.h5") as file:
        friction = file.attrs["friction_velocity"]
        heights = (1 + file["y"][:] - mean_surface) * friction / file.attrs["viscosity"]
        means, errors = (np.interp(HEIGHTS, heights, file[f"wall_units/{name}"][:])
                         for name in ("u_mean", "errors/u_mean"))
        show(f"{folder.name}, {file.attrs['turnovers']:.0f} turnovers", means, errors)
    return means, errors


def show(title: str, means: Array, errors: Array) -> None:
    print(f"{title:32}" + "".join(f"  {mean:5.2f} +- {error:.2f} at {height}"
                                  for mean, error, height in zip(means, errors, HEIGHTS)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("smooth", type=Path)
    parser.add_argument("rough", type=Path)
    parser.add_argument("height", type=float, help="the case's surface.height")
    options = parser.parse_args()
    smooth, rough = velocities(options.smooth, 0), velocities(options.rough, options.height / 2)
    show("roughness function", smooth[0] - rough[0], np.hypot(smooth[1], rough[1]))


if __name__ == "__main__":
    main()
