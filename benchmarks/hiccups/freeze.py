#!/usr/bin/python3
"""Freezes machines' millrace processes at random, from outside, and says how often it did.

On each real machine, with the worker's process group:  freeze.py --groups PGID --rate 0.2
On a local cluster:                                     freeze.py --cluster DIR --rate 10
To hold one machine at a third of its speed:            freeze.py --groups PGID --speed 0.33
"""
import argparse
import heapq
import json
import os
import random
import signal
import subprocess
import threading
import time
from typing import Optional, Sequence

FREEZE_SECONDS = 0.2
THROTTLE_PERIOD_SECONDS = 0.03


def send(target: int, number: int) -> None:
    try:
        os.kill(target, number)
    except ProcessLookupError:
        pass


def freeze_at_random(targets: Sequence[int], rate: float, seconds: float, stop: threading.Event,
                     seed: Optional[int] = None) -> int:
    """Targets are as for kill(2), so a negative one is a group. `rate` is over all of them."""
    draw = random.Random(seed)
    each = rate / len(targets)
    began = time.monotonic()
    events = [(began + draw.expovariate(each), target, False) for target in targets]
    heapq.heapify(events)
    freezes = 0
    try:
        while True:
            when, target, frozen = heapq.heappop(events)
            if stop.wait(min(when, began + seconds) - time.monotonic()) or when > began + seconds:
                return freezes
            send(target, signal.SIGCONT if frozen else signal.SIGSTOP)
            freezes += not frozen
            delay = draw.expovariate(each) if frozen else FREEZE_SECONDS
            heapq.heappush(events, (time.monotonic() + delay, target, not frozen))
    finally:
        for target in targets:
            send(target, signal.SIGCONT)


def throttle(targets: Sequence[int], speed: float, seconds: float, stop: threading.Event) -> int:
    """Lets the targets run for only that share of each short period."""
    deadline, freezes = time.monotonic() + seconds, 0
    while time.monotonic() < deadline and not stop.wait(THROTTLE_PERIOD_SECONDS * speed):
        try:
            for target in targets:
                send(target, signal.SIGSTOP)
            stop.wait(THROTTLE_PERIOD_SECONDS * (1 - speed))
        finally:
            for target in targets:
                send(target, signal.SIGCONT)
        freezes += 1
    return freezes


def worker_groups(millrace: str, cluster: str) -> list[int]:
    listing = subprocess.check_output([millrace, "nodes", "--json", "--cluster", cluster])
    return [node["pid"] for node in json.loads(listing) if node["role"] == "worker" and node["job"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    which = parser.add_mutually_exclusive_group(required=True)
    which.add_argument("--groups", type=int, nargs="+", help="process groups, one a machine")
    which.add_argument("--pids", type=int, nargs="+", help="single processes, one a machine")
    which.add_argument("--cluster", help="a local cluster, whose busy workers are frozen")
    how = parser.add_mutually_exclusive_group(required=True)
    how.add_argument("--rate", type=float, help="freezes a second, in all")
    how.add_argument("--speed", type=float, help="the share of the time for which they run")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--seed", type=int, help="give each machine its own, or none")
    parser.add_argument("--millrace", default=os.environ.get("MILLRACE", "build/millrace"))
    options = parser.parse_args()

    groups = worker_groups(options.millrace, options.cluster) if options.cluster else options.groups
    numbers = options.pids or groups
    if not numbers or min(numbers) <= 1:
        parser.error("it needs at least one target, all numbered above 1")
    if not ((options.rate or 0) > 0 or 0 < (options.speed or 0) < 1):
        parser.error("it needs a positive rate, or a speed between 0 and 1")
    targets = options.pids or [-group for group in groups]
    if os.getpid() in targets or -os.getpgrp() in targets:
        parser.error("it would freeze itself; start the target with setsid")

    stop = threading.Event()
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: stop.set())
    began = time.monotonic()
    if options.speed:
        freezes = throttle(targets, options.speed, options.seconds, stop)
    else:
        freezes = freeze_at_random(targets, options.rate, options.seconds, stop, options.seed)
    print(json.dumps({"freezes": freezes, "seconds": time.monotonic() - began}))


if __name__ == "__main__":
    main()
