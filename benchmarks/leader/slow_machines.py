"""Slows workers of a cluster on this machine, and reports how soon and how far a job recovers.

processor  stops one worker's processes for two thirds of every 10 ms
network    caps what one worker sends; each has a network namespace, which needs root
disk       delays each of one worker's syncs, with strace

Give each worker a core.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "faults"))
import hosts  # noqa: E402
from network import isolate_this_program, run  # noqa: E402

PERIOD_SECONDS = 0.01
CASE = """
[grid]
size = [12.566, 2.0, 6.283]
cells = [{nx}, 192, 180]
stretch = 1.2
[flow]
re_bulk = 2800
[time]
steps = 10000000
dt = 0.002
"""


@contextlib.contextmanager
def slow_processor(node: hosts.Node, speed: float) -> Iterator[None]:
    done = threading.Event()

    def throttle() -> None:
        while speed < 1 and not done.is_set():
            node.signal(signal.SIGSTOP)
            time.sleep(PERIOD_SECONDS * (1 - speed))
            node.signal(signal.SIGCONT)
            time.sleep(PERIOD_SECONDS * speed)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


@contextlib.contextmanager
def slow_disk(node: hosts.Node) -> Iterator[None]:
    assert node.process
    line = f"strace -f -p {node.process.pid} -o /dev/null -qq -e trace=fsync,fdatasync"
    with subprocess.Popen([*line.split(), "-e", "inject=fsync,fdatasync:delay_exit=3s"]) as tracer:
        try:
            yield
        finally:
            tracer.terminate()


def rate(seen: list[tuple[float, int]]) -> float:
    return (seen[-1][1] - seen[0][1]) / (seen[-1][0] - seen[0][0])


class Trial:
    def __init__(self, cluster: hosts.Hosts) -> None:
        self.cluster = cluster

    def command(self, *words: object) -> str:
        return str(run(self.cluster.binary, *words, "--cluster", self.cluster.cluster))

    def status(self) -> Any:
        return json.loads(self.command("status", "1", "--json"))

    def submit(self, nx: int, workers: int) -> None:
        while len(json.loads(self.command("nodes", "--json"))) < len(self.cluster.nodes):
            time.sleep(1)
        case = self.cluster.folder / "case.toml"
        case.write_text(CASE.format(nx=nx))
        self.command("submit", case, "--workers", workers)
        while self.status()["step"] < 20:
            time.sleep(1)

    def watch(self, seconds: float, aloud: bool) -> float:
        """Gives the steps a second in the last 30 s, saves included."""
        began, shown = time.monotonic(), ""
        seen: list[tuple[float, int]] = []
        first_attempt: list[tuple[float, int]] = []
        while (now := time.monotonic() - began) < seconds:
            status = self.status()
            seen.append((now, status["step"]))
            if status["attempt"] == 1 and not status["reason"]:
                first_attempt.append(seen[-1])
            slow = " ".join(f"{each['node']} ({each['resource']})" for each in status["stragglers"])
            line = (f"attempt {status['attempt']}, {status['layout_id']}, "
                    f"slow: {slow or 'none'}; {status['reason']}")
            if aloud and line != shown:
                print(f"{now:4.0f} s  {line}", flush=True)
            shown = line
            time.sleep(0.25)
        if aloud and len(first_attempt) > 1:
            print(f"{rate(first_attempt):.1f} steps a second before any move")
        rows = [now for (now, step), (_, before) in zip(seen[1:], seen) if step > before]
        if aloud:
            print(f"longest gap between rows: {max(b - a for a, b in zip(rows, rows[1:])):.1f} s")
        return rate([each for each in seen if each[0] > seconds - 30])

    def slow_down(self, fault: str, stack: contextlib.ExitStack) -> None:
        members = [node for node in self.cluster.workers if node.name in self.status()["nodes"]]
        print("slowing", members[1].name)
        if fault == "processor":
            stack.enter_context(slow_processor(members[1], 1 / 3))
        elif fault == "disk":
            stack.enter_context(slow_disk(members[1]))
        else:
            limit = "tbf rate 120mbit burst 128k latency 100ms"
            run(*members[1].enter, "tc", *f"qdisc add dev eth0 root {limit}".split())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fault", choices=["processor", "network", "disk"])
    parser.add_argument("--millrace", type=Path, default=Path("build/millrace"))
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--spares", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=180)
    options = parser.parse_args()
    isolated = options.fault == "network"
    if isolated:
        isolate_this_program()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that it cleans up

    count = options.workers + options.spares
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True)))
        cluster = hosts.Hosts(options.millrace.resolve(), folder, count, count, isolated,
                              slow_links=False)
        stack.callback(cluster.kill, cluster.nodes)
        cluster.start(cluster.nodes)
        trial = Trial(cluster)
        trial.submit(128 if isolated else 512, options.workers)
        clean = trial.watch(30, aloud=False)
        print(f"{clean:.1f} steps a second while sound")
        trial.slow_down(options.fault, stack)
        print(f"{trial.watch(options.seconds, aloud=True) / clean:.2f} of that in the last 30 s")


if __name__ == "__main__":
    main()
