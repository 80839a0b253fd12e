#!/usr/bin/python3
"""The time that random freezes cost a step that waits no more than it must.

Each of the three stages needs its neighbours' halos, and the pressure couples every machine to
every other once. The floor is the loss of a step of four equal parts with just those waits.
"""
import argparse

import numpy as np
from numpy.typing import NDArray

from freeze import FREEZE_SECONDS

Clocks = NDArray[np.float64]
STAGES = 3


class Machines:
    def __init__(self, layout: tuple[int, int], rate: float) -> None:
        self.draw = np.random.default_rng(1)
        self.mean_gap = layout[0] * layout[1] / rate
        self.freeze_at = self.draw.exponential(self.mean_gap, layout)

    def work(self, began: Clocks, seconds: float) -> Clocks:
        """When each has finished. The part of a freeze that fell in a wait costs nothing."""
        done = began + seconds
        while (hit := self.freeze_at < done).any():
            thaw = self.freeze_at[hit] + FREEZE_SECONDS
            done[hit] += np.maximum(thaw - np.maximum(self.freeze_at[hit], began[hit]), 0)
            self.freeze_at[hit] = thaw + self.draw.exponential(self.mean_gap, thaw.size)
        return done


def after_halos(clocks: Clocks) -> Clocks:
    ring = np.pad(clocks, 1, mode="wrap")
    around = [clocks, ring[:-2, 1:-1], ring[2:, 1:-1], ring[1:-1, :-2], ring[1:-1, 2:]]
    return np.asarray(np.max(around, axis=0))


def floor_seconds(layout: tuple[int, int], step_seconds: float, rate: float) -> float:
    """The mean loss a step, with `rate` freezes a second over the job."""
    steps, part = 5000, step_seconds / (STAGES + 1)
    machines = Machines(layout, rate)
    now = 0.0
    for _ in range(steps):
        clocks = np.full(layout, now)
        for _ in range(STAGES):
            clocks = after_halos(machines.work(clocks, part))
        now = machines.work(clocks, part).max()
    return now / steps - step_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layout", type=int, nargs=2, required=True, help="pencils in x and z")
    parser.add_argument("--step", type=float, required=True, help="undisturbed seconds a step")
    parser.add_argument("--rate", type=float, required=True, help="freezes a second over the job")
    options = parser.parse_args()
    loss = floor_seconds((options.layout[0], options.layout[1]), options.step, options.rate)
    efficiency = options.step / (options.step + loss)
    print(f"loses {1e3 * loss:.0f} ms a step; efficiency {efficiency:.0%}")


if __name__ == "__main__":
    main()
