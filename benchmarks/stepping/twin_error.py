#!/usr/bin/python3
"""Prints the error of the step, in per cent, from the twins in files of step_error.

    twin_error.py FILE... [--ages FIRST END] [--unlike-walls]

The first line has the means of all twins, with one standard error, for the worst quantity at the
worst height. The second has the worst of any single window, which takes in any passing burst.
"""

import argparse

import numpy as np

from step_error import COLUMNS, Array, batches_of, folded, means_of, of_twins

TOP_OF_WALL_LAYER = 40  # in wall units


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+")
    parser.add_argument("--ages", type=int, nargs=2, default=(0, 1000), help="in windows")
    parser.add_argument("--unlike-walls", action="store_true", help="do not average the halves")
    options = parser.parse_args()
    grid, lives = batches_of(options.files, np.inf)
    lives = [part for life in lives if (part := life[slice(*options.ages)])]
    windows = [window for life in lives for window in life]
    for window in windows if options.unlike_walls else ():
        window["open"] = window["twin"]["open"] = True
    stress = float(np.mean([window["wall_stress"] for window in windows]))
    step = sum(window["span"] for window in windows) / sum(window["steps"] for window in windows)
    print(f"{len(lives)} twins at Re_tau {np.sqrt(stress) / grid['viscosity']:.0f}, in steps of "
          f"{step:.5f}, or {step * stress / grid['viscosity']:.2f} viscous units")

    planes = len(folded(windows[0], "rms v"))
    heights = (1 - np.abs(grid["y_faces"][1:planes + 1])) * np.sqrt(stress) / grid["viscosity"]
    names = np.repeat(["stress", *COLUMNS], planes)
    low = np.tile(heights < TOP_OF_WALL_LAYER, 1 + len(COLUMNS))
    is_gradient = np.char.find(names, "/") > 0
    groups = {"friction": names == "stress", "velocity": (names != "stress") & ~is_gradient,
              "gradient near the wall": is_gradient & low, "above": is_gradient & ~low}

    def values(window: dict[str, Array]) -> Array:
        return np.hstack([np.full(planes, window["wall_stress"]),
                          *(folded(window, name)[:planes] for name in COLUMNS)])

    per_cent = np.where(names == "mean u", 100, 50)
    runs, twins = means_of(lives, values), means_of(lives, lambda window: values(window["twin"]))
    bias, spread = of_twins(runs, twins) * per_cent if len(lives) > 1 else (
        (runs[0] / twins[0] - 1) * per_cent, np.full(len(names), np.nan))
    singles = np.array([values(window) / values(window["twin"]) - 1 for window in windows])
    for title, errors in (("means", bias[None]), ("windows", singles * per_cent)):
        parts = []
        for group, members in groups.items():
            row, n = np.unravel_index(np.argmax(abs(errors) * members), errors.shape)
            parts.append(f"{group} {errors[row, n]:+.2f}"
                         + (f" +- {spread[n]:.2f}" if title == "means" else "")
                         + (f" ({names[n]}, y+ {heights[n % planes]:.0f})"
                            if group != "friction" else ""))
        print(f"{title}:", ", ".join(parts))


if __name__ == "__main__":
    main()
