"""Drives the millrace binary as a user does."""

import contextlib
import csv
import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

import process_groups
from node_ends import NODE_ENDS

ROOT = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("MILLRACE", ROOT / "build" / "millrace")).resolve()
# A sanitizer makes the arithmetic many times slower.
PATIENCE = 5 if os.environ.get("MILLRACE_SANITIZE") else 1

SMALL_CASE = {
    "grid": {"size": [6.283, 2.0, 3.142], "cells": [16, 24, 16], "stretch": 1.2},
    "flow": {"re_bulk": 2800},
    "time": {"steps": 40},
}


def toml_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {toml_value(v)}" for key, v in value.items()) + "}"
    if isinstance(value, (list, tuple)):
        return "[" + ", ".join(map(toml_value, value)) + "]"
    return json.dumps(value, ensure_ascii=False)


def write_case(path, name="test", **tables):
    """Writes a small turbulent case. Each table given replaces the whole of the usual one."""
    lines = [f"name = {toml_value(name)}"]
    for table, keys in {**SMALL_CASE, **tables}.items():
        header = f"[[{table}]]" if isinstance(keys, list) else f"[{table}]"
        for each in keys if isinstance(keys, list) else [keys]:
            lines += [header, *(f"{key} = {toml_value(value)}" for key, value in each.items())]
    Path(path).write_text("\n".join(lines) + "\n")
    return Path(path)


PORT_CLAIMS = contextlib.ExitStack()


def claim_ports(first):
    """Keeps other tests' clusters off a stopped coordinator's ports, as `cluster up` does."""
    with contextlib.suppress(OSError):
        PORT_CLAIMS.enter_context(socket.socket(socket.AF_UNIX)).bind(
            f"\0millrace-ports-{first}".ljust(108, "\0"))


def give_back_ports(arguments):
    """To a command that starts a local cluster, and claims them itself."""
    if arguments[:1] == ("run",) or arguments[:2] == ("cluster", "up"):
        PORT_CLAIMS.close()


def millrace(*arguments, status=0, timeout=300, **options):
    """Runs a command to its end, and checks its exit status unless that is None."""
    give_back_ports(arguments)
    done = subprocess.run(
        [BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=timeout, **options
    )
    assert status in (None, done.returncode), f"{done.returncode}: {done.stdout}{done.stderr}"
    return done


def is_first_release(program):
    """Builds between it and 0.2.0 call themselves 0.1.0 too, but they can pack a job."""
    return "unpack" not in subprocess.check_output([program, "--help"], text=True)


def figures_in(page):
    data = page.read_text().partition("plots} = ")[2]
    plots = json.JSONDecoder().raw_decode(data)[0]["plots"]
    return {figure["title"]: figure for figure in plots["figures"]}


def heed_ctrl_c():
    """A script's background commands begin with SIGINT ignored, and those of nohup with SIGHUP."""
    for number in signal.SIGINT, signal.SIGHUP:
        signal.signal(number, signal.SIG_DFL)


@contextlib.contextmanager
def background(*arguments, **options):
    """Gives a running command's Popen, and kills it afterwards if it has not ended."""
    give_back_ports(arguments)
    command = [BINARY, *map(str, arguments)]
    with subprocess.Popen(command, text=True, preexec_fn=heed_ctrl_c, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_until(probe, timeout=120):
    """Gives the first true value of probe().

    Nodes rename and remove files while it looks, so a probe that misses a file counts as false.
    """
    deadline = time.monotonic() + timeout * PATIENCE
    while True:
        try:
            if value := probe():
                return value
            outcome = "still false"
        except FileNotFoundError as error:
            outcome = error
        assert time.monotonic() < deadline, f"{outcome} after {timeout * PATIENCE} s"
        time.sleep(0.05)


def holds_for(seconds, probe):
    """Whether probe() stays true for that long, which is longer than some limit of the product."""
    deadline = time.monotonic() + seconds
    return bool(wait_until(lambda: not probe() or time.monotonic() > deadline)) and probe()


def read_rows(folder):
    with open(Path(folder) / "diagnostics.csv") as file:
        return [{name: float(text) for name, text in row.items()} for row in csv.DictReader(file)]


def read_summary(folder):
    return json.loads((Path(folder) / "summary.json").read_text())


def free_ports(count=4):
    """The first of `count`, below the range of outgoing connections and of local clusters.

    They are not bound until later, so each of pytest's processes has a hundred of its own.
    """
    process = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:])
    own = 5000 + (os.getppid() + process) % 50 * 100
    for first in range(own, own + 100 - count, 4):
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for port in range(first, first + count):
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return first


def living_processes():
    """Gives (process group, command line and working folder) for each that is not a zombie."""
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if command_line := (folder / "cmdline").read_bytes():
                line = os.fsdecode(command_line) + os.readlink(folder / "cwd")
                yield os.getpgid(int(folder.name)), line


def children_of(pid):
    """Threads come and go while they are listed, and so may the process."""
    children = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                children += map(int, (thread / "children").read_text().split())
    return children


def family_of(pid):
    return [pid, *(member for child in children_of(pid) for member in family_of(child))]


class Cluster:
    """A local cluster's folder, whether `cluster up` or `run` made it."""

    def __init__(self, folder):
        self.folder = Path(folder)

    def up(self, **options):
        """up(workers=4, coordinators=1) makes it; up() starts whichever nodes are down."""
        words = [word for name, value in options.items() for word in (f"--{name}", value)]
        millrace("cluster", "up", "--dir", self.folder, *words)
        NODE_ENDS.watch(self.folder, [
            (line.split("\0")[5], group) for group, line in living_processes()
            if line.endswith(f"\0{self.folder}") and "\0--data\0nodes/" in line])
        return self

    def down(self):
        millrace("cluster", "down", "--dir", self.folder)

    def command(self, *arguments, **options):
        return millrace(*arguments, "--cluster", self.folder, **options)

    def json(self, *arguments):
        return json.loads(self.command(*arguments, "--json").stdout)

    def submit(self, case, *arguments):
        return self.command("submit", case, *arguments).stdout.strip()

    def status(self, job):
        return self.json("status", job)

    def nodes(self, **wanted):
        """nodes(role="worker", job=None) gives the idle workers."""
        return [node for node in self.json("nodes") if wanted.items() <= node.items()]

    def keep_workers_off_one_core(self):
        """Hundreds would starve the coordinators, which elsewhere have machines of their own."""
        cores = sorted(os.sched_getaffinity(0))[1:]
        for worker in self.nodes(role="worker"):
            for thread in os.listdir(f"/proc/{worker['pid']}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores)

    def wait_for(self, job, wanted="finished", timeout=120):
        """Waits for a state, or for wanted(status) to be true, and gives the status."""
        status = {}

        def probe():
            status.update(self.status(job))
            if wanted(status) if callable(wanted) else status["state"] == wanted:
                return status
            assert status["state"] != "failed", status["reason"]

        try:
            return wait_until(probe, timeout)
        except AssertionError as error:
            raise AssertionError(f"{error}; the last status was {status}") from None

    def finish_with_a_twin(self, job, case, step):
        """Ends a job beyond that step, and gives another of that case, run undisturbed as far.

        A job that a test must strike has a distant end until then, or it might end unharmed.
        """
        self.wait_for(job, lambda status: status["step"] > step)
        self.command("pause", job)
        steps = self.status(job)["saved_step"] + 10
        twin = self.submit(case, "--after", job)
        for each in twin, job:
            self.command("extend", each, "--steps", steps)
        self.command("resume", job)
        assert [self.wait_for(each)["saved_step"] for each in (job, twin)] == [steps, steps]
        return twin

    def watch(self, job, *arguments):
        lines = self.command("watch", job, "--json", *arguments).stdout.splitlines()
        return [json.loads(line) for line in lines]

    def export(self, job, folder, *arguments):
        self.command("export", job, "--out", folder, *arguments)
        return Path(folder)

    @staticmethod
    def kill(node, number=signal.SIGKILL):
        """Signals the whole of a node, given as `nodes` lists it."""
        if node.get("role") == "coordinator":
            claim_ports(node["address"].rpartition(":")[2])
        os.killpg(node["pid"], number)
        if number == signal.SIGKILL:
            process_groups.kill([node["pid"]])
