"""Times saves and a recovery, from outside, on one-core hosts with slow links.

Each host is a network namespace of this machine, so it needs root and iproute2.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[2] / "tests" / "faults"))
from network import Network, isolate_this_program, link_of, run  # noqa: E402

CASE = """
[grid]
size = [12.566, 2.0, 4.189]
cells = [{nx}, {ny}, {nz}]
stretch = 1.0
[flow]
re_bulk = 2800
[time]
steps = 1000000
dt = 0.0005
[checkpoint]
{checkpoint}
[resources]
workers = {workers}
layout = [{in_x}, {in_z}]
"""
PATIENCE_SECONDS = 300


def wait_until(condition: Callable[[], object]) -> float:
    deadline = time.time() + PATIENCE_SECONDS
    while not condition():
        if time.time() > deadline:
            raise TimeoutError("the cluster made no progress")
        time.sleep(0.05)
    return time.time()


class Hosts:
    """Host 0 has the bridge, the coordinator and the clients. The others are workers."""

    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.options = options
        self.stack = stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.workers: dict[str, subprocess.Popen[bytes]] = {}
        self.network = Network()
        self.enter: list[tuple[str, ...]] = [()]
        run(options.millrace, "cluster", "init", "--dir", self.folder / "keys",
            "--coordinators", Network.address(1))
        self.start(0, f"coordinator --name coordinator-1 --data {self.folder}/coordinator")

    def add_worker(self, host: int) -> None:
        link = link_of(self.options.mbit, "256k")
        self.enter.append(self.network.add(host + 1, link, link))
        self.workers[f"w{host}"] = self.start(
            host, f"worker --name w{host} --data {self.folder}/w{host} --threads 1")
        tunnel = [sys.executable, str(Path(__file__).with_name("tunnel_cost.py")), "eth0",
                  str(self.options.tunnel_ns)]
        self.stack.callback(kill, subprocess.Popen(self.on(host) + tunnel, process_group=0))

    def on(self, host: int) -> list[str]:
        """The hosts beyond the job's own share one core."""
        place = min(host - 1, self.options.in_x * self.options.in_z)
        pin = f"taskset -c {self.options.first_core + place}" if host > 0 else ""
        return [*self.enter[host], *pin.split()]

    def command(self, host: int, arguments: str) -> list[str]:
        return self.on(host) + (f"{self.options.millrace} {arguments}"
                                f" --cluster {self.folder}/keys").split()

    def start(self, host: int, arguments: str,
              output: int = sys.stderr.fileno()) -> subprocess.Popen[bytes]:
        # In one session, since the scheduler may share a core evenly between sessions.
        process = subprocess.Popen(self.command(host, arguments), stdout=output, process_group=0)
        self.stack.callback(kill, process)
        return process

    def ask(self, arguments: str) -> str:
        return subprocess.check_output(self.command(0, arguments), text=True).strip()

    def ask_json(self, arguments: str) -> Any:
        return json.loads(self.ask(f"{arguments} --json"))

    def worker_seconds(self) -> float:
        """The mean processor time of the workers, without their solvers."""
        ticks = [sum(map(int, Path(f"/proc/{worker.pid}/stat").read_text().split()[13:15]))
                 for worker in self.workers.values()]
        return statistics.mean(ticks) / os.sysconf("SC_CLK_TCK")

    def writing(self, step: int) -> tuple[float, float]:
        """From the first solver making its folder to the last one's last write.

        With fewer than five hosts, holders' files would look like shards.
        """
        shards = list(self.folder.glob(f"w*/storage/save-*-{step}/*.shard"))
        born = subprocess.check_output(["stat", "-c", "%.6W", *(path.parent for path in shards)])
        return min(map(float, born.split())), max(path.stat().st_mtime for path in shards)


def kill(process: subprocess.Popen[bytes]) -> None:
    if process.returncode is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def follow(hosts: Hosts, job: str) -> dict[int, float]:
    """When each step's row arrived. It goes on filling."""
    arrivals: dict[int, float] = {}
    lines = hosts.start(0, f"watch {job} --json", subprocess.PIPE).stdout

    def read() -> None:
        for line in lines or []:
            arrivals[json.loads(line)["step"]] = time.time()

    threading.Thread(target=read, daemon=True).start()
    return arrivals


def time_next_save(hosts: Hosts, job: str, arrivals: dict[int, float]) -> dict[str, float]:
    def saved() -> int:
        status = hosts.ask_json(f"status {job}")
        if status["state"] in ("failed", "paused"):
            raise RuntimeError(status["reason"])
        return int(status["saved_step"])

    before = saved()
    used = hosts.worker_seconds()
    committed = wait_until(lambda: saved() > before)
    step = saved()
    began, written = hosts.writing(step)
    # The steps that the save overlapped, against the quiet ones just before it.
    last = max(arrivals) + 2
    wait_until(lambda: last in arrivals)
    quiet = (arrivals[step - 2] - arrivals[step - 12]) / 10
    gaps = sorted(arrivals[row] - arrivals[row - 1] for row in range(step - 1, last + 1))
    return {
        "step": quiet,
        "stall": written - began,
        "longest": gaps[-1],
        "usual": statistics.median(gaps),
        "doubled": sum(gap > 2 * quiet for gap in gaps),
        "commit": committed - began,
        "lost": arrivals[last] - arrivals[step - 2] - (last - step + 2) * quiet,
        "cpu": hosts.worker_seconds() - used,
        "at": committed,
    }


def count_workers(hosts: Hosts) -> int:
    return sum(node["role"] == "worker" for node in hosts.ask_json("nodes"))


def member_of(hosts: Hosts, job: str) -> str:
    return str(next(node["name"] for node in hosts.ask_json("nodes") if node["job"] == job))


def time_swap(hosts: Hosts, job: str, arrivals: dict[int, float]) -> float:
    """The longest wait for a row when a worker is drained and the spare takes its place."""
    first, leaving = max(arrivals), member_of(hosts, job)
    hosts.start(0, f"drain {leaving}")
    wait_until(lambda: leaving not in (hosts.ask_json(f"status {job}")["nodes"] or [leaving]))
    last = max(arrivals) + 3
    wait_until(lambda: last in arrivals)
    return max(arrivals[row + 1] - arrivals[row] for row in range(first, last))


def time_recovery(hosts: Hosts, job: str) -> float:
    """From a crash until the next attempt is stepping."""
    def is_stepping_again() -> bool:
        status = hosts.ask_json(f"status {job}")
        return bool(status["attempt"] > attempt and status["state"] == "running")

    attempt = hosts.ask_json(f"status {job}")["attempt"]
    kill(hosts.workers[member_of(hosts, job)])
    crashed = time.time()
    return wait_until(is_stepping_again) - crashed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millrace", type=Path, default=Path("build/millrace"))
    parser.add_argument("--in-x", type=int, default=6)
    parser.add_argument("--in-z", type=int, default=1)
    parser.add_argument("--pencil", type=int, nargs=3, default=[96, 512, 90], metavar="CELLS")
    parser.add_argument("--mbit", type=int, default=800)
    parser.add_argument("--tunnel-ns", type=float, default=5.0,
                        help="processor time for a byte sent and received, beyond the kernel's")
    parser.add_argument("--spares", type=int, default=1, help="they hold fragments too")
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--saves", type=int, default=4)
    parser.add_argument("--every-steps", type=int, help="by default, millrace's own interval")
    parser.add_argument("--swap", action="store_true", help="end with a swap, not a crash")
    options = parser.parse_args()
    isolate_this_program()
    workers = options.in_x * options.in_z
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that it cleans up

    with contextlib.ExitStack() as stack:
        hosts = Hosts(options, stack)
        for host in range(1, workers + 1):
            hosts.add_worker(host)
        wait_until(lambda: count_workers(hosts) == workers)
        case = hosts.folder / "case.toml"
        case.write_text(CASE.format(
            nx=options.pencil[0] * options.in_x, ny=options.pencil[1],
            nz=options.pencil[2] * options.in_z, workers=workers, **vars(options),
            checkpoint=f"every_steps = {options.every_steps}" if options.every_steps else ""))
        job = hosts.ask(f"submit {case}")
        arrivals = follow(hosts, job)
        wait_until(lambda: arrivals)
        for host in range(workers + 1, workers + options.spares + 1):
            hosts.add_worker(host)
        saves = [time_next_save(hosts, job, arrivals) for _ in range(options.saves)]
        for name in ("step", "stall", "longest", "usual", "doubled", "commit", "lost", "cpu"):
            values = [save[name] for save in saves]
            print(f"{name:8} median {statistics.median(values):6.2f}  ",
                  " ".join(f"{value:.2f}" for value in values))
        if len(saves) > 1:
            share = sum(save["lost"] for save in saves[1:]) / (saves[-1]["at"] - saves[0]["at"])
            print(f"cost     {share:.1%} of the time")
        if options.swap:
            print(f"swap     {time_swap(hosts, job, arrivals):.2f} s")
        else:
            print(f"recovery {time_recovery(hosts, job):.2f} s")


if __name__ == "__main__":
    main()
