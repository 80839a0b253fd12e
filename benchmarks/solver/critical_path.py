"""Says what sets the pace of a step, from the files of `millrace bench --trace FOLDER`.

    critical_path.py FOLDER [--chain]

It goes back from rank 0's last step. Wherever a rank waited, it follows the message that ended the
wait to its sender. The files may lie in subfolders, and may have been compressed by xz.
"""

import argparse
import csv
import lzma
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, NamedTuple


class Event(NamedTuple):
    time: float
    name: str
    peer: int
    tag: int
    bytes: int
    processor_time: float | None  # None on the thread that reads messages
    phase: str
    number: int  # of its message, among those with the same ends and tag


@dataclass
class Link:
    """A stretch of the path: one rank's work, or one message's journey to that rank."""

    what: str
    rank: int
    seconds: float
    processor_seconds: float = 0
    sender: int | None = None


class Trace:
    def __init__(self, path: Path) -> None:
        self.events: list[Event] = []
        self.sent: dict[tuple[int, int], list[int]] = defaultdict(list)  # places in `events`
        self.arrived: dict[tuple[int, int], list[float]] = defaultdict(list)
        used: Counter[tuple[int, int]] = Counter()
        with lzma.open(path, "rt") if path.suffix == ".xz" else open(path) as file:
            for time, name, peer, tag, size, processor, phase in list(csv.reader(file))[1:]:
                stream = int(peer), int(tag)
                if name == "sent":
                    self.sent[stream].append(len(self.events))
                elif name == "arrived":
                    self.arrived[stream].append(float(time))
                if name not in ("arrived", "taken"):
                    self.events.append(Event(float(time), name, *stream, int(size),
                                             float(processor) if processor else None, phase,
                                             used[stream]))
                used[stream] += name in ("taken", "handling")
        self.steps = [n for n, event in enumerate(self.events) if event.name == "step"]

    def work(self) -> list[float]:
        """The seconds of each step that it did not spend waiting."""
        signs = {"wait": 1, "woken": -1}
        return [self.events[end].time - self.events[begin].time
                + sum(signs.get(event.name, 0) * event.time for event in self.events[begin:end])
                for begin, end in zip(self.steps, self.steps[1:])]


def read_traces(folder: Path) -> dict[int, Trace]:
    return {int(path.name.removeprefix("rank-").partition(".")[0]): Trace(path)
            for path in folder.rglob("rank-*.csv*")}


def journeys(traces: dict[int, Trace]) -> Iterator[tuple[int, Event, float]]:
    """Each message's sender, its sending, and its arrival by the receiver's clock."""
    for rank, trace in traces.items():
        for (peer, tag), places in trace.sent.items():
            for place, arrival in zip(places, traces[peer].arrived[rank, tag]):
                yield rank, trace.events[place], arrival


def clock_offsets(traces: dict[int, Trace]) -> dict[int, float]:
    """How far each clock is ahead, if the quickest messages take equally long both ways."""
    least: dict[int, dict[int, float]] = defaultdict(dict)
    for rank, sent, arrival in journeys(traces):
        least[rank][sent.peer] = min(least[rank].get(sent.peer, 1e9), arrival - sent.time)
    leads = {rank: {peer: (there - least[peer][rank]) / 2 for peer, there in least[rank].items()
                    if rank in least[peer]} for rank in traces}
    offsets, reached = {0: 0.0}, [0]
    for rank in reached:
        for peer in leads[rank].keys() - offsets.keys():
            offsets[peer] = offsets[rank] + leads[rank][peer]
            reached.append(peer)
    for _ in range(20):  # spreads each pair's error over all the pairs
        for rank, own in leads.items():
            offsets[rank] = sum(offsets[peer] - lead for peer, lead in own.items()) / len(own)
    return offsets


def critical_path(traces: dict[int, Trace]) -> Iterator[Link]:
    """From the last link to the first."""
    offsets = clock_offsets(traces)
    rank, place = 0, traces[0].steps[-1]
    began = traces[0].events[traces[0].steps[0]].time - offsets[0]
    while True:
        events = traces[rank].events
        end = events[place]
        relays = end.processor_time is None
        causes = ("handling",) if relays else ("woken",)
        while place > 0 and not (events[place].name in causes
                                 and (events[place].processor_time is None) == relays):
            place -= 1
        cause = events[place]
        early = max(began + offsets[rank] - cause.time, 0)
        seconds = end.time - cause.time
        if seconds > early:
            used = (end.processor_time or 0) - (cause.processor_time or 0)
            yield Link("relaying" if relays else f"work from {cause.phase} to {end.phase}", rank,
                       seconds - early, used * (1 - early / seconds))
        if early > 0 or place == 0:
            return
        place = traces[cause.peer].sent[rank, cause.tag][cause.number]
        sent = traces[cause.peer].events[place]
        what = f"message of {sent.phase or 'a relay'}, tag {sent.tag}"
        yield Link("waking" if cause.peer == rank else what, rank,
                   cause.time - offsets[rank] - max(sent.time - offsets[cause.peer], began),
                   sender=cause.peer)
        rank = cause.peer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--chain", action="store_true", help="also list every link, in order")
    options = parser.parse_args()
    traces = read_traces(options.folder)
    path = list(critical_path(traces))[::-1]
    steps = len(traces[0].steps) - 1
    scale = 1e3 / steps
    work = [trace.work() for trace in traces.values()]
    means = sorted(scale * sum(own) for own in work)
    print(f"{scale * sum(link.seconds for link in path):.2f} ms a step, over {steps} steps")
    print(f"not waiting: the median rank {means[len(means) // 2]:.2f}, the slowest "
          f"{means[-1]:.2f}, each step's slowest {scale * sum(map(max, zip(*work))):.2f}")
    print(f"\n{'on the critical path':<56}{'times a step':>13}{'ms a step':>11}{'computing':>11}")
    for what in sorted({link.what for link in path}):
        links = [link for link in path if link.what == what]
        print(f"{what:<56}{len(links) / steps:13.2f}"
              f"{scale * sum(link.seconds for link in links):11.2f}"
              f"{scale * sum(link.processor_seconds for link in links):11.2f}")
    by_rank: dict[int, float] = defaultdict(float)
    for link in path:
        by_rank[link.rank] += scale * link.seconds * (link.sender is None)
    worst = sorted(by_rank, key=lambda rank: -by_rank[rank])[:8]
    print("\nms of it on each rank:", ", ".join(f"{rank}: {by_rank[rank]:.1f}" for rank in worst))
    for link in path if options.chain else []:
        source = "" if link.sender is None else f" from {link.sender}"
        print(f"{1e3 * link.seconds:9.2f}  rank {link.rank}: {link.what}{source}")


if __name__ == "__main__":
    main()
