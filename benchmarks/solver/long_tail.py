"""Says when the machines finish each part of a step, and what they do until 90% have.

    long_tail.py FOLDER BENCH.json

FOLDER holds the files of `millrace bench --trace`, and BENCH.json is what its `--json` printed. The
ranks must have one thread each, on separate machines. A step is counted from the moment when the
median rank leaves the pressure's join, since that is the one place where all wait for each other.
"""

import argparse
import json
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from critical_path import Trace, clock_offsets, read_traces

Values = NDArray[np.float64]
JOIN = "pressure: exchange"
PARTS = ("Has corrected the flow and sent its halo", "Has its neighbours' halos",
         "Has made the stages and sent its traces", "Leaves the next join")


def ends_of_parts(trace: Trace) -> Values:
    """When it ended each of PARTS, for each stretch from one join to the next."""
    def moments(step: int, name: str, phases: tuple[str, ...]) -> list[float]:
        events = trace.events[trace.steps[step]:trace.steps[step + 1]]
        return [event.time for event in events if event.name == name and event.phase in phases]

    ends = []
    for step in range(len(trace.steps) - 2):
        sent = max(moments(step, "sent", ("correction",)))
        joined = min(moments(step + 1, "sent", (JOIN,)))
        woken = moments(step, "woken", ("halo",)) + moments(step + 1, "woken", ("halo",))
        ends.append([sent, max([sent] + [time for time in woken if time < joined]), joined,
                     max(moments(step + 1, "sent", (JOIN,)) + moments(step + 1, "woken", (JOIN,)))])
    return np.array(ends)


def waited(trace: Trace, phase: str, spans: Values) -> float:
    """The seconds within those spans for which it waited in that phase."""
    begins, ends = (np.array([event.time for event in trace.events
                              if event.name == name and event.phase == phase])
                    for name in ("wait", "woken"))
    overlaps = np.minimum(ends, spans[:, 1:]) - np.maximum(begins, spans[:, :1])
    return float(overlaps.clip(min=0).sum())


def print_parts(traces: dict[int, Trace]) -> None:
    offsets = clock_offsets(traces)
    ends = np.array([ends_of_parts(trace) - offsets[rank] for rank, trace in traces.items()])
    origins = np.median(ends[:, :-1, -1], axis=0)
    since = ends[:, 1:] - origins[:, None]
    print(f"{'ms after the median rank left the join':<44}{'half':>7}{'90%':>7}{'last':>7}")
    for part, name in enumerate(PARTS):
        shares = np.quantile(since[:, :, part], [0.5, 0.9, 1], axis=0).mean(axis=1)
        print(f"{name:<44}" + "".join(f"{1e3 * share:7.0f}" for share in shares))

    spans = np.column_stack([origins, origins + np.quantile(since[:, :, 2], 0.9, axis=0)])
    seconds = len(traces) * np.diff(spans).sum()
    print("\nUntil 90% have sent their traces, ranks wait")
    for phase, name in ("halo", "for halos"), (JOIN, "in a join"):
        total = sum(waited(trace, phase, spans + offsets[rank]) for rank, trace in traces.items())
        print(f"  {name} for {total / seconds:.0%} of the time")


def print_machines(traces: dict[int, Trace], costs: list[dict[str, Any]]) -> None:
    work = np.array([traces[rank].work() for rank in sorted(traces)])
    usage = [cost["usage"] for cost in costs]
    columns = {
        "not waiting": work.mean(axis=1),
        "computing": np.array([own["user_seconds"] for own in usage]),
        "network": np.array([own["machine_busy_seconds"] - own["user_seconds"] for own in usage]),
        "stolen": np.array([own["machine_stolen_seconds"] for own in usage]),
    }
    order, last = work.mean(axis=1).argsort(), work.argmax(axis=0)
    groups = {"The middle fifth": order[len(order) * 2 // 5:len(order) * 3 // 5 + 1],
              "The slowest tenth": order[len(order) * 9 // 10:],
              "Whichever was last in a step": last}
    print(f"\n{'mean ms a step':<32}" + "".join(f"{name:>13}" for name in columns))
    for name, ranks in groups.items():
        means = (own[ranks].mean() for own in columns.values())
        print(f"{name:<32}" + "".join(f"{1e3 * mean:13.0f}" for mean in means))
    print(f"\n{len(set(last))} ranks were ever last. In that step they took "
          f"{1e3 * work.max(axis=0).mean():.0f} ms.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("bench", type=Path)
    options = parser.parse_args()
    traces = read_traces(options.folder)
    print_parts(traces)
    print_machines(traces, json.loads(options.bench.read_text())["ranks"])


if __name__ == "__main__":
    main()
