#!/usr/bin/python3
"""Adds runs of step_error to a small file of sums, and prints the lasting error of the step.

    pooled_error.py SUMS [FILE...]

The runs are of one channel with a bulk velocity of 1, and have at least three values of `magnify`.
A parabola in that factor is fitted to each mean. The error is its value at 1, which is the solver's
own step, against that at 0, which is the twin's. It is in per cent, for bands of heights.

A line of SUMS is one window of a run: its seed, factor and number, its step, and then 100 times the
logarithm of each mean. A run's first window is left out, since the error builds up in it.
"""

import argparse
import json
from pathlib import Path

import numpy as np

from step_error import COLUMNS, Array, folded

BANDS = (2, 10, 40, 120)  # the heights between them, in wall units
LABELS = 4


def lines_of(path: str) -> list[str]:
    with open(path, encoding="utf-8") as lines:
        run, *windows = (json.loads(line) for line in lines if line.endswith("\n"))
    re_tau = 0.09 * (2 / run["viscosity"]) ** 0.88  # Dean's, so that all runs have the same bands
    cuts = np.searchsorted((1 + np.array(run["y_faces"][1:])) * re_tau, BANDS)
    result = []
    for number, window in enumerate(windows[1:], 1):
        if window["span"] < 0.9 * windows[0]["span"]:
            continue
        window["open"] = run["y_faces"][-1] < 1
        logs = [np.log(folded(window, "mean u")[0]),
                *(np.log(band).mean() for name in COLUMNS
                  for band in np.split(folded(window, name), cuts) if band.size)]
        result.append(f"{run['seed']} {run['magnify']:g} {number} "
                      f"{window['span'] / window['steps']:.4g} "
                      + " ".join(f"{100 * log:.1f}" for log in logs))
    return result


def fitted(rows: Array) -> tuple[Array, Array]:
    """The error of each mean, and its standard error."""
    factors = rows[:, 1]
    means = np.exp((rows[:, LABELS:] - rows[:, LABELS:].mean(0)) / 100)
    terms = np.vander(factors, 3)
    inverse = np.linalg.pinv(terms)
    fit = inverse @ means
    shares = (inverse[0] + inverse[1])[:, None] * (means - terms @ fit)
    # Windows of one run are alike, so their products count too, less as they are further apart.
    same_run = (rows[:, None, :2] == rows[None, :, :2]).all(2)
    kinship = same_run * np.maximum(1 - abs(rows[:, None, 2] - rows[None, :, 2]) / 4, 0)
    # A fit to few windows hides a part of their scatter.
    shares /= np.sqrt(1 - kinship.sum(1) / (factors[:, None] == factors).sum(1))[:, None]
    variance = (shares * (kinship @ shares)).sum(0)
    return 100 * (fit[0] + fit[1]) / fit[2], 100 * np.sqrt(variance) / fit[2]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sums", type=Path)
    parser.add_argument("files", nargs="*")
    options = parser.parse_args()
    if options.files:
        kept = options.sums.read_text().splitlines() if options.sums.exists() else []
        kept += [line for path in options.files for line in lines_of(path)]
        unique = {tuple(line.split()[:LABELS - 1]): line for line in kept}
        options.sums.write_text("".join(line + "\n" for line in unique.values()))
    rows = np.loadtxt(options.sums, ndmin=2)
    for factor in np.unique(rows[:, 1]):
        own = rows[rows[:, 1] == factor]
        print(f"magnify={factor:g}: {len(own)} windows, dt {own[:, 3].mean():.4g}")
    if len(np.unique(rows[:, 1])) < 3:
        parser.error("a parabola needs runs with three values of magnify")
    errors = np.stack(fitted(rows), -1) / 2  # since the means are of squares
    print("friction velocity {:+.2f} +- {:.2f}".format(*errors[0]))
    print("below y+  " + "".join(f"{height:>14}" for height in BANDS))
    for name, bands in zip(COLUMNS, errors[1:].reshape(len(COLUMNS), -1, 2)):
        print(f"{name:10}" + "".join(f"  {error:+5.2f} +-{doubt:4.2f}"
                                     for error, doubt in bands * (2 if name == "mean u" else 1)))


if __name__ == "__main__":
    main()
