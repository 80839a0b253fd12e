#!/usr/bin/python3
"""Draws the vortices in the lower half of a field file, above the streaks at the wall.

A vortex is where rotation outweighs strain: Q = -(du_i/dx_j)(du_j/dx_i) / 2 is large. Each is
coloured by its height. The half field is held in memory, so give it a sub-box of a large one.
"""

import argparse
from pathlib import Path

import h5py
import matplotlib.pyplot as plt
import numpy as np
from numpy.typing import NDArray
from scipy.interpolate import CubicSpline
from scipy.ndimage import map_coordinates, zoom

Array = NDArray[np.float64]

ELEVATION, AZIMUTH = np.radians(33), np.radians(14)
LIGHT = np.array([0.75, -0.5, -0.43])  # vectors are (y, z, x)
FILLED_SHARE = 0.045  # of the volume


class Volume:
    """Q and the wall's streaks, on cubic cells."""

    def __init__(self, path: Path) -> None:
        with h5py.File(path, "r") as file:
            x, y, z = (file[name][:] for name in "xyz")
            y = y[y < 0]
            u, v, w = file["u"][: len(y)], file["v"][: len(y) + 1], file["w"][: len(y)]
        centred = ((v[1:] + v[:-1])[:, :-1, :-1] / 2, (w[:, 1:] + w[:, :-1])[..., :-1] / 2,
                   (u[..., 1:] + u[..., :-1])[:, :-1] / 2)
        dz, dx = z[1] - z[0], x[1] - x[0]
        slopes = [np.gradient(component, y, dz, dx) for component in centred]
        q = -sum(slopes[i][j] * slopes[j][i] for i in range(3) for j in range(3)) / 2
        cell = dz / 2
        q = CubicSpline(y, q)(np.arange(y[0], y[-1], cell))
        self.q = np.array([zoom(plane, (dz / cell, dx / cell)) for plane in q])
        self.q = self.q / np.quantile(self.q, 1 - FILLED_SHARE) - 1
        self.q[-1] = self.q[:, [0, -1]] = self.q[..., [0, -1]] = -1  # closes those that are cut
        self.streaks = zoom(centred[2][0] / centred[2][0].mean(), (dz / cell, dx / cell))
        self.size = np.array(self.q.shape) - 1.0

    def at(self, points: Array) -> Array:
        """Positive inside a vortex."""
        return np.asarray(map_coordinates(self.q, points.T, order=1, cval=-1))


def rays(volume: Volume, width: int) -> tuple[Array, Array]:
    """Where each pixel's ray meets the wall, and their common direction."""
    right = np.array([0, np.sin(AZIMUTH), np.cos(AZIMUTH)])
    ahead = np.array([0, np.cos(AZIMUTH), -np.sin(AZIMUTH)])
    direction = np.cos(ELEVATION) * ahead - [np.sin(ELEVATION), 0, 0]
    up = np.sin(ELEVATION) * ahead + [np.cos(ELEVATION), 0, 0]
    corners = np.indices((2, 2, 2)).reshape(3, -1).T * volume.size * [0.75, 1, 1]
    across, pixel = np.linspace(min(corners @ right), max(corners @ right), width, retstep=True)
    down = np.arange(max(corners @ up), min(corners @ up), -pixel)
    screen = across[:, None] * right + down[:, None, None] * up
    return screen - screen[..., :1] / direction[0] * direction, direction


def first_hits(volume: Volume, ends: Array, direction: Array) -> tuple[NDArray[np.intp], Array]:
    """The rays that meet a vortex, and where."""
    depths = np.full(len(ends), np.nan)
    before = np.full(len(ends), -1.0)
    for depth in np.arange(volume.size[0] / direction[0], 0):
        (open_rays,) = np.nonzero(np.isnan(depths))
        now = volume.at(ends[open_rays] + depth * direction)
        hit = open_rays[now > 0]
        depths[hit] = depth - now[now > 0] / (now[now > 0] - before[hit])
        before[open_rays] = now
    (hit,) = np.nonzero(np.isfinite(depths))
    return hit, ends[hit] + depths[hit, None] * direction


def draw(volume: Volume, width: int) -> Array:
    screen, direction = rays(volume, width)
    ends = screen.reshape(-1, 3)
    streaks = map_coordinates(volume.streaks, ends[:, 1:].T, order=1, cval=np.nan)
    pixels = np.asarray(plt.get_cmap("bone")(streaks / 3.2))  # NaN is transparent

    hit, points = first_hits(volume, ends, direction)
    normals = np.stack([volume.at(points - axis) - volume.at(points + axis) for axis in np.eye(3)])
    normals /= np.linalg.norm(normals, axis=0) + 1e-30
    halfway = (LIGHT - direction) / np.linalg.norm(LIGHT - direction)
    diffuse = 0.3 + 0.75 * np.maximum(LIGHT @ normals, 0)
    shine = 0.35 * np.maximum(halfway @ normals, 0) ** 25
    pixels[hit] = plt.get_cmap("turbo")(0.15 + 1.1 * points[:, 0] / volume.size[0])
    pixels[hit, :3] = pixels[hit, :3] * diffuse[:, None] + shine[:, None]
    return np.asarray(pixels.clip(0, 1).reshape(*screen.shape[:2], 4))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("field", type=Path, help="a field file, such as final.h5")
    parser.add_argument("picture", type=Path)
    parser.add_argument("--width", type=int, default=1600, help="in pixels")
    arguments = parser.parse_args()
    plt.imsave(arguments.picture, draw(Volume(arguments.field), arguments.width))


if __name__ == "__main__":
    main()
