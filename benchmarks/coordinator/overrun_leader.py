"""Runs a job on simulated workers, while the coordinators get only a share of one core each.

It fails if the job, which has nearly every worker, has to start again, or if the leader changes
more than once unasked. Build `simulated_workers` first.
"""

import argparse
import contextlib
import math
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "tests" / "system"), str(ROOT / "benchmarks" / "hiccups")]
from api import Api  # noqa: E402
from cluster import Cluster, wait_until  # noqa: E402
from freeze import throttle  # noqa: E402

CASE = """
[grid]
size = [25.13, 2.0, 9.42]
cells = [8192, 1536, {}]
stretch = 2.0
[flow]
re_bulk = 125000
[time]
steps = 1000000
"""


def give_a_core_each(groups: list[int]) -> None:
    cores = sorted(os.sched_getaffinity(0))
    for task in Path("/proc").glob("[0-9]*/task/[0-9]*"):
        with contextlib.suppress(ProcessLookupError, ValueError):
            place = groups.index(os.getpgid(int(task.name)))
            os.sched_setaffinity(int(task.name), {cores[place % len(cores)]})


def status_of(apis: list[Any], job: str) -> dict[str, Any]:
    for api in apis:
        with contextlib.suppress(OSError):
            code, body = api.get(f"/v1/jobs/{job}")
            if code == 200:
                return dict(body)
    return {}


def watch(apis: list[Any], job: str, seconds: float) -> None:
    began = moved = time.monotonic()
    longest, last = 0.0, {"step": 0}
    while time.monotonic() < began + seconds:
        status, now = status_of(apis, job), time.monotonic()
        longest = max(longest, now - moved)
        if status.get("step", 0) > last["step"]:
            moved = now
        last = status or last
        time.sleep(1)
    shown = {key: last.get(key) for key in ("state", "attempt", "step", "saved_step", "reason")}
    print(f"after {seconds:.0f} s: {shown}; the longest wait for a row was {longest:.0f} s")


def count_in_logs(cluster: Any, pattern: str) -> int:
    logs = (cluster.folder / "logs").glob("coordinator*.log")
    return sum(len(re.findall(pattern, log.read_text())) for log in logs)


def processor_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def time_recovery(
    apis: list[Any], job: str, workers: subprocess.Popen[bytes], leader: int
) -> None:
    """Simulated solvers start at once, but their one thread must read all the assignments."""
    attempt, began = status_of(apis, job)["attempt"], time.monotonic()
    used = processor_seconds(leader)
    workers.send_signal(signal.SIGUSR1)
    wait_until(lambda: (now := status_of(apis, job)).get("attempt", 0) > attempt
               and now["state"] == "running")
    print(f"unhindered, it stepped again {time.monotonic() - began:.1f} s after a crash, "
          f"for which the leader used {processor_seconds(leader) - used:.1f} s of a core")


def run_trial(cluster: Any, workers: subprocess.Popen[bytes], options: argparse.Namespace) -> bool:
    coordinators = cluster.nodes(role="coordinator")
    apis = [Api(cluster, node["name"]) for node in coordinators]
    groups = [node["pid"] for node in coordinators]
    give_a_core_each(groups)
    wait_until(lambda: len(cluster.nodes(role="worker")) > options.workers)
    ranks = options.workers * 24 // 25
    body = {"case": CASE.format(2 * ranks), "workers": ranks}
    job = Api.leader(cluster).post("/v1/jobs", body)[1]["job"]
    wait_until(lambda: status_of(apis, job).get("saved_step"))
    terms = count_in_logs(cluster, "leading in term")
    leader = cluster.nodes(leader=True)[0]

    is_over = threading.Event()
    targets = [-group for group in groups]
    holder = threading.Thread(target=throttle, args=(targets, options.share, math.inf, is_over))
    holder.start()
    try:
        watch(apis, job, options.seconds)
        if options.kill_leader:
            cluster.kill(leader)
            terms += 1
            watch(apis, job, options.seconds)
    finally:
        is_over.set()
        holder.join()
    watch(apis, job, 20)
    changes = count_in_logs(cluster, "leading in term") - terms
    causes = [attempt["cause"] for attempt in status_of(apis, job)["history"][1:]]
    print(f"{changes} changes of leader unasked; the job started again for these causes: {causes}")
    # The attempt's end would make all their datasets dead, which is too much for their one thread.
    if options.datasets == 0:
        time_recovery(apis, job, workers, cluster.nodes(leader=True)[0]["pid"])
    return changes <= 1 and not causes


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=4000)
    parser.add_argument("--datasets", type=int, default=0, help="on each worker")
    parser.add_argument("--share", type=float, default=0.2, help="of a core")
    parser.add_argument("--seconds", type=float, default=90)
    parser.add_argument("--kill-leader", action="store_true", help="then goes on as long again")
    parser.add_argument("--folder", type=Path, help="in which to keep the cluster and its logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        cluster = Cluster(options.folder or Path(scratch) / "cluster")
        cluster.up(workers=1, coordinators=3)
        stack.callback(cluster.down)
        words = [ROOT / "build" / "simulated_workers", cluster.folder, str(options.workers),
                 str(options.datasets)]
        workers = stack.enter_context(subprocess.Popen(words))
        stack.callback(workers.kill)
        has_held = run_trial(cluster, workers, options)
    return 0 if has_held else 1


if __name__ == "__main__":
    sys.exit(main())
