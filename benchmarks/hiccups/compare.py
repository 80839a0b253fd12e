#!/usr/bin/python3
"""Runs `millrace bench` on this machine with and without freezes, and sets the loss by the floor.

    compare.py --rates 2 10 -- CASE --layout 3x4 --scheme rk3 --pressure transpose4

It needs an idle core for each rank.
"""
import argparse
import json
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from floor import floor_seconds
from freeze import freeze_at_random


def ranks_of(launcher: "subprocess.Popen[bytes]", count: int) -> list[int]:
    children = Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children")
    while len(pids := children.read_text().split()) < count:
        if launcher.poll() is not None:
            raise SystemExit("the benchmark ended before its ranks had started")
        time.sleep(0.05)
    return [int(pid) for pid in pids]


def disturbed(command: list[str], ranks: int, rate: float, seed: int) -> Any:
    stop = threading.Event()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as bench, ThreadPoolExecutor() as pool:
        pool.submit(freeze_at_random, ranks_of(bench, ranks), rate, 1e6, stop, seed)
        try:
            assert bench.stdout
            return json.loads(bench.stdout.readline())
        finally:
            stop.set()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rates", type=float, nargs="+", default=[2, 10])
    parser.add_argument("--seconds", type=float, default=60, help="of each run")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--millrace", default=os.environ.get("MILLRACE", "build/millrace"))
    parser.add_argument("bench", nargs="+", help="the arguments of `millrace bench`")
    options = parser.parse_args()

    command = [options.millrace, "bench", *options.bench, "--json", f"--seconds={options.seconds}"]
    clean = json.loads(subprocess.check_output(command))
    step = clean["mean_seconds_per_step"]
    rows, columns = clean["layout"]
    print(f"{clean['layout_id']}: {1e3 * step:.0f} ms a step undisturbed", flush=True)
    for rate in options.rates:
        report = disturbed(command, rows * columns, rate, options.seed)
        loss = report["mean_seconds_per_step"] - step
        floor = floor_seconds((rows, columns), step, rate)
        print(f"  {rate:g} freezes a second, {report['steps']} steps: loses {1e3 * loss:.0f} ms, "
              f"{loss / floor:.2f} times the floor of {1e3 * floor:.0f} ms; "
              f"efficiency {step / (step + loss):.0%}", flush=True)


if __name__ == "__main__":
    main()
