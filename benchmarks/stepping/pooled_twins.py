#!/usr/bin/python3
"""Adds long-lived twins from step_error to a small file of sums, and prints the error of the step.

    pooled_twins.py SUMS [FILE...]

Each twin must live for ten windows. Its means are pooled over bands of heights and of ages, which
leaves far less scatter than at single heights. A twin that is already in SUMS is not added again.
"""

import argparse
from pathlib import Path
from typing import Any

import numpy as np

from step_error import COLUMNS, Array, batches_of, folded, means_of, of_twins

WINDOWS = 10
AGES = (slice(0, 2), slice(2, 5), slice(5, WINDOWS))
BANDS = (0.01, 0.06, 0.3)  # the heights between them, in half-heights


def pooled(grid: dict[str, Any], window: dict[str, Any]) -> Array:
    cuts = np.searchsorted(1 + np.array(grid["y_faces"][1:]), BANDS)
    return np.array([window["steps"] / window["span"], window["wall_stress"],
                     *(band.mean() for name in COLUMNS
                       for band in np.split(folded(window, name), cuts))])


def lines_of(paths: list[str]) -> list[str]:
    """One for each twin: by age, the run's means and then the twin's."""
    grid, lives = batches_of(paths, np.inf)
    lines = []
    for life in lives:
        if len(life) == WINDOWS:
            both = life, [window["twin"] for window in life]
            means = means_of([one[ages] for ages in AGES for one in both],
                             lambda window: pooled(grid, window))
            lines.append(" ".join(f"{mean:.5g}" for mean in means.ravel()))
    return lines


def report(title: str, pairs: Array) -> None:
    bias, spread = (50 * each for each in of_twins(pairs[:, 0], pairs[:, 1]))
    print(f"{title}: {len(pairs)} twins, dt {1 / pairs[:, 0, 0].mean():.4f}, "
          f"friction velocity {bias[1]:+.2f} +- {spread[1]:.2f}")
    errors = np.stack([bias[2:], spread[2:]], -1).reshape(len(COLUMNS), -1, 2)
    for name, bands in zip(COLUMNS, errors):
        print(f"{name:10}" + "".join(f"  {error:+5.2f} +-{doubt:4.2f}"
                                     for error, doubt in bands * (2 if name == "mean u" else 1)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sums", type=Path)
    parser.add_argument("files", nargs="*")
    options = parser.parse_args()
    if options.files:
        kept = options.sums.read_text().splitlines() if options.sums.exists() else []
        options.sums.write_text("\n".join(dict.fromkeys(kept + lines_of(options.files))) + "\n")
    rows = np.loadtxt(options.sums, ndmin=2)
    sums = rows.reshape(len(rows), len(AGES), 2, -1)
    for number, ages in enumerate(AGES):
        report(f"windows {ages.start} to {ages.stop}", sums[:, number])
    report("whole lives", np.average(sums, 1, [ages.stop - ages.start for ages in AGES]))


if __name__ == "__main__":
    main()
