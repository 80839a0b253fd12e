"""Compares the time and the room that output takes with what `plan` says.

    output_cost.py FOLDER [KIND...] [--workers N] [--cells X Y Z] [--link MB_PER_S]

FOLDER is new, has 3 GB free, and is removed afterwards. Jobs with and without each KIND of output
run in turn, three times, on a local cluster with one thread for each worker.

The time is the processor's, for solvers and workers together, as on machines of one core with ample
disks and links. The plan is given the speed that makes it right for the job without output.

With --link, the time is the clock's, and loopback is slowed to that rate for each worker, in a
network namespace of its own. That needs root.
"""

import argparse
import contextlib
import json
import os
import shutil
import statistics
import subprocess
import sys
import time
import warnings
from pathlib import Path
from typing import Any

from command_times import ROOT, command, finish

CASE = """
[grid]
size = [6.283, 2, 3.142]
cells = {cells}
stretch = 1.5
[flow]
re_bulk = 2800
[resources]
workers = {workers}
[checkpoint]
every_seconds = 3600
[time]
steps = 100
dt = 0.005
[output]
"""
PROBES = [[0.03 * number, -0.5, 0.01 * number] for number in range(200)]
KINDS = {
    "snapshots": "snapshot_interval = 0.025",
    "planes": 'planes = [{normal = "x", position = 1.0, every_steps = 1}, '
              '{normal = "y", position = -0.9, every_steps = 1}, '
              '{normal = "z", position = 1.0, every_time = 0.005}]',
    "probes": f"probes = {PROBES}",
    "box": "boxes = [{y = [-1.0, -0.8], every_time = 0.01}]",
    "strided": "boxes = [{stride = [2, 2, 2], every_steps = 1}]",
    "vortices": 'boxes = [{variables = ["q_criterion"], every_time = 0.02}]',
    "vorticity": 'boxes = [{variables = ["vorticity"], every_steps = 5}]',
}


def processor_seconds(pid: int) -> float:
    """Of a process and of all its children, living or not."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    children = [child for thread in Path(f"/proc/{pid}/task").iterdir()
                for child in (thread / "children").read_text().split()]
    return (sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
            + sum(processor_seconds(int(child)) for child in children))


def run(output: str, options: argparse.Namespace) -> tuple[float, int]:
    """Gives the seconds, and the bytes of one copy of what stays."""
    Path("case.toml").write_text(CASE.format(**vars(options)) + output)
    pids = [node["pid"] for node in json.loads(command("nodes", "--json"))[:-1]]
    clock, used = time.monotonic(), sum(map(processor_seconds, pids))
    finish(job := command("submit", "case.toml"))
    clock, used = time.monotonic() - clock, sum(map(processor_seconds, pids)) - used
    time.sleep(2)  # while what has been replaced is deleted
    shards = Path("cluster/nodes").glob(f"*/storage/*-{job}-*/*.shard")
    kept = sum({path.parts[-2:]: path.stat().st_size for path in shards}.values())
    command("delete", job)
    return clock if options.link else used / len(pids), kept


def bytes_sent() -> int:
    return int(Path("/proc/self/net/dev").read_text().partition(" lo:")[2].split()[0])


def plan_with(**machine: float) -> Any:
    settings = json.loads(Path("cluster/cluster.json").read_text())
    settings["machine"] |= machine
    Path("cluster.json").write_text(json.dumps(settings))
    return json.loads(command("plan", "case.toml", "--cluster", ".", "--json"))


def compare(kind: str, options: argparse.Namespace) -> None:
    plain, added = [], []
    for _ in range(3):
        first = bytes_sent()
        without, saved = run("", options)
        between = bytes_sent()
        seconds, kept = run(KINDS[kind], options)
        sent = bytes_sent() - between - (between - first)
        plain.append(without)
        added.append(seconds - without)
    machine = {"disk_bytes_per_second": 1e12, "network_bytes_per_second": 1e12,
               "message_seconds": 1e-9, "exchange_seconds": 1e-9}
    plan = plan_with(**machine)
    step = statistics.median(plain) / plan["steps"]
    if options.link:
        machine["network_bytes_per_second"] = 1e6 * options.link
        step = max(step - plan["bytes_per_step"] / (1e6 * options.link), step / 10)
    plan = plan_with(**machine, arithmetic_speed=plan["seconds_per_step"] / step)
    print(f"| {kind} | {statistics.median(plain):.2f} | {statistics.median(added):.2f} "
          f"({min(added):.2f} to {max(added):.2f}) | {plan['seconds_for_output']:.2f} | "
          f"{(kept - saved) / 1e6:.1f} | "
          f"{(plan['snapshot_bytes'] + plan['record_bytes']) / 1e6:.1f} | {sent / 1e6:.0f} |",
          flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("kinds", nargs="*", default=KINDS)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--cells", type=int, nargs=3, default=[128, 96, 96])
    parser.add_argument("--link", type=float)
    options = parser.parse_args()
    os.environ["MILLRACE"] = os.path.abspath(os.environ.get("MILLRACE", ROOT / "build/millrace"))
    os.environ["MILLRACE_CLUSTER"] = "cluster"
    warnings.simplefilter("ignore")  # of the coarse grids
    if options.link:
        if os.getpid() != 1:
            os.execvp("unshare", ["unshare", "-npf", "--kill-child", "--mount-proc",
                                  sys.executable, *sys.argv])
        subprocess.run("ip link set lo up && tc qdisc add dev lo root tbf burst 256kb latency 1s "
                       f"rate {options.link * options.workers}mbps", shell=True, check=True)
    folder = options.folder.resolve()
    folder.mkdir()
    print("| Output | Seconds without | It adds | Planned | MB kept | Planned | MB sent |")
    print("| --- " * 7 + "|")
    with contextlib.chdir(folder):
        command("cluster", "up", "--dir", "cluster", "--workers", options.workers, "--threads", 1,
                "--coordinators", 1)
        try:
            for kind in options.kinds:
                compare(kind, options)
        finally:
            command("cluster", "down", "--dir", "cluster")
            shutil.rmtree(folder)


if __name__ == "__main__":
    main()
