#!/usr/bin/python3
"""Finds the error of the time step from runs of step_error.

    step_error.py --longer FILE... --shorter FILE... [--step STEP] [--alike]
    step_error.py --twins FILE... [--ages FIRST END]

Prints, for each quantity, how far the longer step is from the shorter, in per cent and with its
standard error, at a few heights and at the worst. A closed channel's two halves are averaged.

With --step, the difference of two ensembles is scaled to the error of a step of so many viscous
units, as the cube of the step. That holds only if all three have the same weights. With --alike,
they are compared at equal friction and rms velocities, which removes much of the scatter, and any
error that acts through those. With --twins, each window is compared with its own twin.
"""

import argparse
import json
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]
Batches = list[list[dict[str, Any]]]
HEIGHTS = (0, 5, 15, 40, 100, 300, 1000)  # in wall units; 0 is the first cell
COLUMNS = {"mean u": 0, **{f"rms {name}": 1 + 5 * c for c, name in enumerate("uvw")},
           **{f"rms d{name}/d{axis}": 3 + 5 * c + n
              for c, name in enumerate("uvw") for n, axis in enumerate("xyz")}}
# Those that lie on the cells' lower faces. The rest lie at their centres.
ON_FACES = ("rms v", "rms du/dy", "rms dw/dy", "rms dv/dx", "rms dv/dz")


def batches_of(paths: list[str], span: float) -> tuple[dict[str, Any], Batches]:
    """Each is a twin's life, or else lasts about `span`."""
    batches: Batches = []
    for path in paths:
        with open(path, encoding="utf-8") as lines:
            grid, *windows = (json.loads(line) for line in lines)
        for window in windows:
            window["open"] = window.get("twin", {})["open"] = grid["y_faces"][-1] < 1
        count = max(int(sum(window["span"] for window in windows) / span), 1)
        cuts = ([n for n, window in enumerate(windows) if window.get("age") == 0]
                or [n * len(windows) // count for n in range(count) if windows])
        batches += [windows[first:end] for first, end in zip(cuts, [*cuts[1:], len(windows)])]
    return grid, batches


def means_of(batches: Batches, value: Any) -> Array:
    """The mean of value(window) over the time of each batch, as a row."""
    return np.array([np.average([np.atleast_1d(value(window)) for window in batch], axis=0,
                                weights=[window["span"] for window in batch]) for batch in batches])


def of_twins(longer: Array, shorter: Array) -> tuple[Array, Array]:
    """The relative difference of paired rows, and its standard error."""
    ratio = longer.sum(0) / shorter.sum(0)
    scatter = (longer - ratio * shorter).std(0, ddof=1) / shorter.mean(0)
    return ratio - 1, scatter / np.sqrt(len(longer))


def of_ensembles(longer: Array, shorter: Array, alike: Array) -> tuple[Array, Array]:
    """Likewise for independent rows, by least squares, at equal values of `alike`'s columns."""
    values = np.vstack([longer, shorter]) / shorter.mean(0)
    terms = np.column_stack([np.arange(len(values)) < len(longer), np.ones(len(values)), alike])
    inverse = np.linalg.pinv(terms)
    fit = inverse @ values
    variance = ((values - terms @ fit) ** 2).sum(0) / (len(values) - terms.shape[1])
    return fit[0], np.sqrt(variance * (inverse[0] @ inverse[0]))


def folded(window: dict[str, Any], name: str) -> Array:
    profile = np.reshape(window["moments"], (-1, 16))[:, COLUMNS[name]]
    profile = profile[1:] if name in ON_FACES else profile
    if window["open"]:
        return np.array(profile)
    return np.array((profile + profile[::-1])[:(len(profile) + 1) // 2] / 2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--longer", nargs="+")
    parser.add_argument("--shorter", nargs="+")
    parser.add_argument("--step", type=float)
    parser.add_argument("--alike", action="store_true")
    parser.add_argument("--batch", type=float, default=200, help="must outlast the largest eddies")
    parser.add_argument("--twins", nargs="+")
    parser.add_argument("--ages", type=int, nargs=2, default=(0, 1000), help="in windows")
    options = parser.parse_args()
    if not (options.twins or (options.longer and options.shorter)):
        parser.error("give --twins, or both --longer and --shorter")
    grid, longer = batches_of(options.twins or options.longer, options.batch)
    if options.twins:
        longer = [part for batch in longer if (part := batch[slice(*options.ages)])]
        shorter = [[window["twin"] for window in batch] for batch in longer]
    else:
        _, shorter = batches_of(options.shorter, options.batch)

    stress = float(means_of(shorter, lambda window: window["wall_stress"]).mean())
    sizes = []
    for name, batches in (("longer", longer), ("shorter", shorter)):
        time, steps = (sum(w[key] for batch in batches for w in batch) for key in ("span", "steps"))
        sizes.append(time / steps * stress / grid["viscosity"])
        print(f"{name}: {time:.0f} time units in {len(batches)} batches, "
              f"in steps of {sizes[-1]:.2f} viscous units")
    share = options.step**3 / (sizes[0]**3 - sizes[1]**3) if options.step else 1.0
    heights = (1 + np.array(grid["y_faces"][1:])) * np.sqrt(stress) / grid["viscosity"]

    def large_scales(window: dict[str, Any]) -> Array:
        places = [*np.searchsorted(heights, (15, 50)), -1]
        return np.hstack([window["wall_stress"],
                          *(folded(window, f"rms {name}")[places] for name in "uvw")])

    alike = means_of(longer + shorter, large_scales if options.alike else lambda _: np.empty(0))

    def error(value: Any, root: float) -> tuple[Array, Array]:
        rows = means_of(longer, value), means_of(shorter, value)
        bias, spread = of_twins(*rows) if options.twins else of_ensembles(*rows, alike)
        return 100 * root * share * bias, 100 * root * share * spread

    bias, spread = error(lambda window: window["wall_stress"], 0.5)
    print(f"friction velocity {bias[0]:+.2f} +- {spread[0]:.2f}")
    print(" " * 10 + "".join(f"{height:>13}" for height in HEIGHTS) + "   worst")
    for name in COLUMNS:
        bias, spread = error(lambda window: folded(window, name), 1 if name == "mean u" else 0.5)
        places = [min(int(np.searchsorted(heights, y)), len(bias) - 1) for y in HEIGHTS]
        worst = int(np.argmax(abs(bias)))
        print(f"{name:10}" + "".join(f" {bias[j]:+5.2f} +-{spread[j]:4.2f}" for j in places)
              + f"   {bias[worst]:+.2f} +-{spread[worst]:.2f} at {heights[worst]:.1f}")


if __name__ == "__main__":
    main()
