#!/usr/bin/python3
"""Refines the grid under one breaking billow in a stably stratified layer.

    refine_billow.py MILLRACE CELLS...

Such billows carry the heat across the centre of a stratified channel. Prints the mean Nusselt
number of the whole event, from millrace and from a spectral solver that shares nothing with it.
"""

import argparse
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
THICKNESS, VISCOSITY, PRANDTL, BUOYANCY, TIME = 0.07, 5e-4, 0.71, 3.4, 4.0


def layer(y: Array) -> Array:
    """The first u, and twice the first temperature."""
    return np.array(np.tanh(y / THICKNESS))


def seed(x: Array, y: Array) -> Array:
    """A stream function."""
    return np.array(0.01 * np.cos(2 * np.pi * x) * np.exp(-(y / (2 * THICKNESS)) ** 2))


def nusselt(y: Array, warming: Array) -> float:
    return float(-2 * np.mean(y * warming) / (VISCOSITY / PRANDTL * TIME))


def by_spectra(cells: int) -> float:
    """Advances the vorticity and the temperature, less those of the first layer."""
    x, y = np.arange(cells) / cells, np.arange(-cells, cells)[:, None] / cells
    dx = 2j * np.pi * np.fft.rfftfreq(cells, 1 / cells)
    dy = 2j * np.pi * np.fft.fftfreq(2 * cells, 1 / cells)[:, None]
    laplacian = dx**2 + dy**2
    forward, back = np.fft.rfft2, np.fft.irfft2
    shear = forward((1 - layer(y) ** 2) / THICKNESS + 0 * x)
    slopes = np.array([-dy * shear, shear / 2])
    diffusivity = np.array([VISCOSITY, VISCOSITY / PRANDTL])[:, None, None]

    def rate(state: Array) -> Array:
        stream = -state[0] / np.where(laplacian == 0, 1, laplacian)
        u, v = layer(y) + back(dy * stream), back(-dx * stream)
        change = (diffusivity * (laplacian * state + dy * slopes)
                  - forward(u * back(dx * state) + v * back(dy * state + slopes)))
        change[0] += BUOYANCY * dx * state[1]
        return np.array(change)

    state = np.array([laplacian * forward(seed(x, y)), 0 * shear])
    dt = TIME / (12 * cells)
    for _ in range(12 * cells):
        first = rate(state)
        second = rate(state + dt / 2 * first)
        third = rate(state + dt / 2 * second)
        state += dt / 6 * (first + 2 * second + 2 * third + rate(state + dt * third))
    return nusselt(y, back(state[1]))


def by_millrace(program: str, cells: int, folder: Path) -> float:
    faces = np.arange(-cells, cells + 1)[:, None, None] / cells
    y = (faces[1:] + faces[:-1]) / 2
    stream = seed(np.arange(cells) / cells + np.zeros((4, 1)), faces)
    with h5py.File(folder / "start.h5", "w") as file:
        file["u"] = layer(y) + cells * np.diff(stream, axis=0)
        file["v"] = cells * (stream - np.roll(stream, -1, axis=2))
        file["w"] = 0 * stream[1:]
        file["heat"] = layer(y) / 2 + 0 * stream[1:]
    (folder / "billow.toml").write_text(f"""
        grid = {{ size = [1, 2, 0.25], cells = [{cells}, {2 * cells}, 4], stretch = 0 }}
        walls = {{ bottom_velocity = [-1, 0], top_velocity = [1, 0] }}
        flow.viscosity = {VISCOSITY}
        initial = {{ kind = "file", path = "start.h5" }}
        time = {{ steps = {12 * cells}, dt = {TIME / (12 * cells)} }}
        [[scalars]]
        name = "heat"
        prandtl = {PRANDTL}
        bottom_value = -0.5
        top_value = 0.5
        buoyancy = {BUOYANCY}""")
    subprocess.run([program, "run", folder / "billow.toml", "--out", folder / "out", "--workers",
                    "1", "--threads", "1"], check=True, capture_output=True)
    with h5py.File(folder / "out/final.h5") as file:
        return nusselt(y, file["heat"][...] - layer(y) / 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("millrace")
    parser.add_argument("cells", type=int, nargs="+", help="in the half-height")
    options = parser.parse_args()
    for cells in (96, 128):
        print(f"spectral, {cells} points: {by_spectra(cells):.4f}", flush=True)
    for cells in options.cells:
        with tempfile.TemporaryDirectory() as folder:
            found = by_millrace(options.millrace, cells, Path(folder))
        print(f"{cells} cells: {found:.4f}", flush=True)


if __name__ == "__main__":
    main()
