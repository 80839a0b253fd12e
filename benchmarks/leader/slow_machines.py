"""Throttles workers of a local cluster, and reports how soon and how far a job's speed returns.

A worker is slowed by stopping its processes for a share of every 20 ms. Give each worker a core.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

PERIOD_SECONDS = 0.02
CASE = """
[grid]
size = [12.566, 2.0, 6.283]
cells = [192, 192, 180]
stretch = 1.2
[flow]
re_bulk = 2800
[time]
steps = 10000000
dt = 0.01
"""


def throttle(group: int, speed: float, done: threading.Event) -> None:
    while not done.is_set():
        os.killpg(group, signal.SIGSTOP)
        time.sleep(PERIOD_SECONDS * (1 - speed))
        os.killpg(group, signal.SIGCONT)
        time.sleep(PERIOD_SECONDS * speed)


class Trial:
    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary = binary
        self.folder = folder

    def command(self, *words: object) -> str:
        environment = {**os.environ, "MILLRACE_CLUSTER": str(self.folder)}
        return subprocess.check_output([self.binary, *map(str, words)], env=environment, text=True)

    def status(self) -> Any:
        return json.loads(self.command("status", "1", "--json"))

    def steps_a_second(self, seconds: float) -> float:
        first, began = self.status()["step"], time.monotonic()
        time.sleep(seconds)
        return float((self.status()["step"] - first) / (time.monotonic() - began))

    def follow(self, clean: float, seconds: float) -> None:
        began = time.monotonic()
        while time.monotonic() - began < seconds:
            speed = self.steps_a_second(10) / clean
            status = self.status()
            slow = [f"{each['node']} ({each['resource']}, {each['slowdown']:.1f}x)"
                    for each in status["stragglers"]]
            print(f"{time.monotonic() - began:4.0f} s  speed {speed:.2f}  attempt "
                  f"{status['attempt']}  {status['layout_id']}  {' '.join(slow)}", flush=True)

    def run(self, workers: int, speeds: list[float], seconds: float) -> None:
        (self.folder / "case.toml").write_text(CASE)
        self.command("submit", self.folder / "case.toml", "--workers", workers)
        while self.status()["step"] < 20:
            time.sleep(1)
        clean = self.steps_a_second(20)
        nodes = [node for node in json.loads(self.command("nodes", "--json")) if node["job"]]
        print(f"{clean:.2f} steps a second on {self.status()['layout_id']}; slowing",
              {node["name"]: round(speed, 2) for node, speed in zip(nodes, speeds)}, flush=True)
        done = threading.Event()
        threads = [threading.Thread(target=throttle, args=(node["pid"], speed, done))
                   for node, speed in zip(nodes, speeds) if speed < 1]
        for thread in threads:
            thread.start()
        try:
            self.follow(clean, seconds)
        finally:
            done.set()
            for thread in threads:
                thread.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millrace", type=Path, default=Path("build/millrace"))
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--spares", type=int, default=0)
    parser.add_argument("--spread", action="store_true",
                        help="spread speeds from 0.5 to 1, rather than slow one")
    parser.add_argument("--speed", type=float, default=1 / 3, help="of the one slow worker")
    parser.add_argument("--seconds", type=float, default=180)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that it cleans up
    count = options.workers
    spread = [0.5 + 0.5 * i / (count - 1) for i in range(count)]
    speeds = spread if options.spread else [options.speed]
    with tempfile.TemporaryDirectory() as scratch:
        trial = Trial(options.millrace.resolve(), Path(scratch) / "cluster")
        trial.command("cluster", "up", "--dir", trial.folder, "--threads", 1,
                      "--workers", count + options.spares, "--coordinators", 1)
        try:
            trial.run(count, speeds, options.seconds)
        finally:
            trial.command("cluster", "down", "--dir", trial.folder)


if __name__ == "__main__":
    main()
