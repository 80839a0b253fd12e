#!/usr/bin/python3
"""Refines the grid over one wavelength of the validation's sinusoid, in steady laminar flow.

    refine_sinusoid.py STEP_ERROR {stokes,inertial} CELLS...

Prints how far above the sinusoid's mean a flat wall would carry the same flow, in the validation's
wall units. In a viscous layer that is the roughness function. A Stokes flow is also solved by a
series that shares nothing with millrace.
"""

import argparse
import json
import subprocess
import tempfile

import numpy as np

WAVELENGTH = 1.5
WALL_UNIT = WAVELENGTH / 113
AMPLITUDE = 10 * WALL_UNIT
DEPTH = 1 - AMPLITUDE
# The viscosity, the bulk velocity, and the time to settle. A much faster flow is not steady.
FLOWS = {"stokes": (1.0, 0.01, 0.5), "inertial": (WALL_UNIT, 5.0, 16.0)}


def offset(flow_rate_at_unit_force: float) -> float:
    return float((DEPTH - np.cbrt(3 * flow_rate_at_unit_force)) / WALL_UNIT)


def by_millrace(program: str, flow: str, cells: int) -> float:
    viscosity, bulk, time = FLOWS[flow]
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as case:
        case.write(f"""
            grid.size = [{WAVELENGTH}, 1, {WAVELENGTH}]
            grid.cells = [{cells}, {2 * cells}, {cells}]
            grid.stretch = 1.4
            walls.top = "free-slip"
            flow = {{ viscosity = {viscosity}, bulk_velocity = {bulk} }}
            surface = {{ shape = "sinusoid", height = {2 * AMPLITUDE}, spacing = {WAVELENGTH} }}
            initial.kind = "laminar"
            time.end_time = {1.01 * time}
            statistics = {{ start_time = {time}, window = {0.01 * time} }}""")
        case.flush()
        last = json.loads(subprocess.check_output([program, case.name, "1"]).splitlines()[-1])
    return offset(viscosity * bulk * DEPTH / last["wall_stress"])


def by_series(harmonics: int) -> float:
    """Fits exact solutions, which slip along the lid at y = 0, to rest on the surface."""
    k = 2 * np.pi / WAVELENGTH
    angles = (np.arange(3 * harmonics) + 0.5) * np.pi / (3 * harmonics)
    x, z = (each.ravel() / k for each in np.meshgrid(angles, angles))
    y = AMPLITUDE * np.cos(k * x) * np.cos(k * z) - DEPTH
    # Each has u, v and w on the surface, and the integral of u from there to the lid.
    modes = [np.array([1 + 0 * y, 0 * y, 0 * y, -y])]
    for m, n in np.ndindex(harmonics, harmonics):
        if (m + n) % 2 == 1 or m + n == 0:
            continue
        a, b, q = m * k, n * k, np.hypot(m, n) * k
        c, s = np.cosh(q * y), np.sinh(q * y)
        of_u = np.cos(a * x) * np.cos(b * z)
        waves = np.array([of_u, np.sin(a * x) * np.cos(b * z), np.sin(a * x) * np.sin(b * z), of_u])
        if n > 0:
            modes.append(waves * [b * c, 0 * c, a * c, -b * s / q])
        if m > 0:
            bent = c + q * y * s
            modes.append(waves * [a * c, q * s, -b * c, -a * s / q])
            modes.append(waves * [a * bent, q * q * y * c, -b * bent, -a * y * c])
    basis = np.array([mode / abs(mode).max() for mode in modes])
    parabola = np.concatenate([-y**2 / 2, 0 * y, 0 * y])
    weights = np.linalg.lstsq(basis[:, :3].reshape(len(modes), -1).T, -parabola, rcond=None)[0]
    return offset(float(np.mean(y**3 / 6 + weights @ basis[:, 3])))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step_error")
    parser.add_argument("flow", choices=FLOWS)
    parser.add_argument("cells", type=int, nargs="+", help="in a wavelength")
    options = parser.parse_args()
    if options.flow == "stokes":
        for harmonics in (12, 20):
            print(f"{harmonics} harmonics: {by_series(harmonics):.4f}")
    for cells in options.cells:
        found = by_millrace(options.step_error, options.flow, cells)
        print(f"{cells} cells: {found:.4f}", flush=True)


if __name__ == "__main__":
    main()
