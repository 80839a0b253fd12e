"""The means of making faults, and of writing down what was done and when."""

import contextlib
import json
import math
import os
import random
import re
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from hosts import SLOW_LINK, WORKER_LINK, Hosts, Node
from memory import flip_a_number
from network import run
from load import ENDED, Load
from promises import NOTICE_SECONDS
from recipes import SMALL_CASE, make_recipes
from record import Fault

PATIENCE_SECONDS = 180
UNSAVED_STEPS = 2000
WELL = ("up", "idle", "busy")

Status = dict[str, Any]


class Stuck(Exception):
    """The cluster did not do what it must, however long it was given."""


class Injector:
    def __init__(self, hosts: Hosts, load: Load, log: Path) -> None:
        self.hosts, self.load, self._log = hosts, load, log
        self.chance = random.Random()
        self.note = "the start"

    def ask(self, *words: str) -> Any:
        with contextlib.suppress(RuntimeError):
            answer = run(self.hosts.binary, *words, "--json", "--cluster", self.hosts.cluster)
            return json.loads(answer)
        return []

    def until(self, probe: Callable[[], object], failure: str, seconds: float = 0) -> None:
        seconds = seconds or PATIENCE_SECONDS
        deadline = time.monotonic() + seconds
        while not probe():
            if time.monotonic() > deadline:
                raise Stuck(f"after {self.note}, {failure} within {seconds:.0f} s")
            time.sleep(0.3)

    def sleep(self, least: float, most: float) -> None:
        time.sleep(self.chance.uniform(least, most))

    def some(self, nodes: list[Node], count: int = 1) -> list[Node]:
        return self.chance.sample(nodes, count)

    def others(self, nodes: list[Node]) -> list[Node]:
        return [node for node in self.hosts.nodes if node not in nodes]

    def leader(self) -> list[Node]:
        names = [node["name"] for node in self.ask("nodes") if node.get("leader")]
        return sorted(self.hosts.coordinators, key=lambda node: node.name not in names)[:1]

    def busy(self, count: int = 1) -> list[Node]:
        """Workers of one job as far as they go, and then any."""
        teams = [s["nodes"] for s in list(self.load.statuses.values()) if s.get("nodes")] or [[]]
        team = teams[int(self.chance.random() * len(teams))]
        workers = self.some(self.hosts.workers, len(self.hosts.workers))
        return sorted(workers, key=lambda worker: worker.name not in team)[:count]

    def longest_serving(self) -> list[Node]:
        """A worker of the running job that has the most time left."""
        running = [s for s in list(self.load.statuses.values()) if s.get("nodes")]
        running.sort(key=lambda status: status["seconds_left"] or 0)
        team = running[-1]["nodes"] if running else []
        return self.some([w for w in self.hosts.workers if w.name in team] or self.busy())

    def await_running(self, unsaved_steps: int = 0, most_workers: float = math.inf) -> Status:
        """Gives the status of a running job that has shown more steps than that since its save."""
        found: Status = {}

        def probe() -> bool:
            for status in [seen.copy() for seen in list(self.load.statuses.values())]:
                if status.get("state") == "running" and 0 < len(status["nodes"]) <= most_workers:
                    if status["step"] - status["saved_step"] > unsaved_steps:
                        found.update(status)
            return bool(found)

        self.until(probe, f"no job ran with over {unsaved_steps} unsaved steps")
        return found

    def strike_far_from_a_save(self, strike: Callable[[Status], None], saves: bool = False) -> None:
        """Strikes a job that has shown thousands of steps since its last save.

        The job may end or save between the look and the blow. Then the blow is dealt again, until
        one has sent a job back over those steps or, with `saves`, has made it save and start anew.
        """
        def hits() -> bool:
            before = self.await_running(UNSAVED_STEPS)
            strike(before)
            starts = self._await_later_attempts(before)
            return bool(starts) if saves else before["saved_step"] in starts

        self.until(hits, "no job was struck far from its save")

    def _await_later_attempts(self, before: Status) -> list[int]:
        """Gives the steps from which they started, or none if the job ended without another."""
        starts: list[int] = []

        def is_decided() -> bool:
            if not (status := dict(self.load.statuses.get(before["job"], {}))):
                return True
            later = (a for a in status["history"] if a["attempt"] > before["attempt"])
            starts.extend(attempt["from_step"] for attempt in later)
            return bool(starts) or status["state"] in ENDED

        self.until(is_decided, f"job {before['job']} neither started again nor ended")
        return starts

    def rack(self) -> list[Node]:
        rack = self.busy()[0].rack
        return [node for node in self.hosts.nodes if node.rack == rack]

    @contextlib.contextmanager
    def logged(self, kind: str, nodes: list[Node]) -> Iterator[None]:
        start = time.time()
        try:
            yield
        finally:
            names = frozenset(node.name for node in nodes)
            with self._log.open("a") as log:
                log.write(Fault(start, time.time(), kind, names, self.note).line())

    @contextlib.contextmanager
    def crashed(self, nodes: list[Node], wipe: bool = False) -> Iterator[None]:
        for node in nodes:  # so that none outlives another
            node.signal(signal.SIGSTOP)
        with self.logged("crash", nodes):
            self.hosts.kill(nodes)
            for node in nodes if wipe else []:
                node.wipe()
            yield
        self.hosts.start(nodes)

    @contextlib.contextmanager
    def frozen(self, nodes: list[Node]) -> Iterator[None]:
        self.hosts.freeze(nodes)
        with self.logged("pause", nodes):
            yield
        for node in nodes:
            node.signal(signal.SIGCONT)

    def crashed_or_frozen(self, nodes: list[Node]) -> contextlib.AbstractContextManager[None]:
        return self.crashed(nodes) if self.chance.random() < 0.6 else self.frozen(nodes)

    @contextlib.contextmanager
    def cut_off(self, nodes: list[Node]) -> Iterator[None]:
        """They neither hear the rest, nor are heard by them."""
        rest = self.others(nodes)
        self.hosts.deafen(nodes, to=rest)
        with self.logged("silence", nodes):
            self.hosts.deafen(rest, to=nodes)
            yield
        self.hosts.reconnect(nodes + rest)

    @contextlib.contextmanager
    def deaf(self, nodes: list[Node], to: list[Node], both_ways: bool = False) -> Iterator[None]:
        with self.logged("other", nodes + to):
            self.hosts.deafen(nodes, to)
            self.hosts.deafen(to if both_ways else [], nodes)
            yield
            self.hosts.reconnect(nodes + to)

    @contextlib.contextmanager
    def full(self, nodes: list[Node], leaving: int = 0) -> Iterator[None]:
        with self.logged("full", nodes):
            for node in nodes:
                with (node.data / "ballast").open("wb") as file:
                    while (free := shutil.disk_usage(node.data).free - leaving) > 0:
                        with contextlib.suppress(OSError):
                            os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), free)
            yield
            for node in nodes:
                (node.data / "ballast").unlink()

    @contextlib.contextmanager
    def sick(self, nodes: list[Node], how: str) -> Iterator[None]:
        """Their disks have that fault of sick_disk.c, until the end or until they are wiped."""
        with self.logged("other", nodes):
            for node in nodes:
                (node.data / how).touch()
            yield
            for node in nodes:
                (node.data / how).unlink(missing_ok=True)

    @contextlib.contextmanager
    def slowed(self, nodes: list[Node]) -> Iterator[None]:
        with self.logged("slow", nodes):
            self.hosts.set_links(nodes, SLOW_LINK)
            yield
            self.hosts.set_links(nodes, WORKER_LINK)

    def throttle(self, nodes: list[Node], seconds: float) -> None:
        """They run for only a fifth of each 50 ms."""
        deadline = time.monotonic() + seconds
        with self.logged("slow", nodes):
            while time.monotonic() < deadline:
                for number, lasting in (signal.SIGSTOP, 0.04), (signal.SIGCONT, 0.01):
                    for node in nodes:
                        node.signal(number)
                    time.sleep(lasting)

    @contextlib.contextmanager
    def garbled(self, nodes: list[Node]) -> Iterator[None]:
        with self.logged("other", nodes):
            self.hosts.garble(nodes)
            yield
            self.hosts.reconnect(nodes)

    def order(self, *words: object) -> None:
        self.until(lambda: self.load.administrator.command(*words), f"{words} did not succeed")

    def states(self) -> dict[str, str]:
        return {node["name"]: node["state"] for node in self.ask("nodes")}

    def await_state(self, nodes: list[Node], state: str) -> None:
        def reached() -> bool:
            states = self.states()
            return all(states.get(node.name) == state for node in nodes)

        self.until(reached, f"{', '.join(node.name for node in nodes)} did not become {state}")

    def spoil(self, paths: list[Path], truncate: bool) -> None:
        """Truncates each file, or flips a bit in each 8 KiB of its start."""
        for path in filter(Path.is_file, paths):
            with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
                size = min(file.seek(0, os.SEEK_END), 1 << 20)
                place = int(self.chance.random() * size)
                if truncate:
                    file.truncate(place)
                    continue
                for offset in range(place % 8192, size, 8192):
                    (byte,) = os.pread(file.fileno(), 1, offset)
                    os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)

    def flip_a_resting_bit(self) -> Node:
        """Gives the victim. Its peers are frozen first, so that it is waiting for them."""
        victim, *peers = self.busy(4)
        with self.frozen(peers):
            time.sleep(0.3)
            with self.logged("flip", [victim]), self.frozen([victim]):
                for solver in victim.children():
                    with contextlib.suppress(OSError):  # it was ending
                        flip_a_number(solver, self.chance)
        return victim

    def stop_in_order(self, workers: list[Node]) -> None:
        with self.logged("other", workers):
            for worker in workers:
                worker.signal(signal.SIGTERM)
            self.until(lambda: not any(any(w.members()) for w in workers), "workers did not end")

    def catch_a_save(self) -> Node:
        """Gives a worker that has just begun a save, or any busy one if none comes soon."""
        def saves() -> dict[str, Node]:
            workers = self.hosts.workers
            return {path.name: node for node in workers for path in node.find("*/save-*")}

        known, deadline = saves(), time.monotonic() + 12
        while time.monotonic() < deadline:
            if fresh := [node for name, node in saves().items() if name not in known]:
                return fresh[0]
            time.sleep(0.005)
        return self.busy()[0]

    def restart_stopped_nodes(self) -> None:
        """A node may stop with an error, and its service manager starts it. None may crash."""
        for node in self.hosts.nodes:
            if node.process and (status := node.process.poll()) is not None:
                if status < 0:
                    error = f"{node.name} died of signal {-status} after {self.note}"
                    self.load.recorder.write("trouble", time.time(), error=error)
                with self.crashed([node]):
                    self.load.recorder.write("exit", time.time(), node=node.name, status=status)

    def is_whole(self) -> bool:
        """All nodes are back, and `status` claims that every save has its full protection."""
        self.restart_stopped_nodes()
        well = {node["pid"] for node in self.ask("nodes") if node["state"] in WELL}
        if any(not node.process or node.process.pid not in well for node in self.hosts.nodes):
            return False
        return self._claims(workers=3, rack=True)

    def has_rebuilt(self, left: int) -> bool:
        return self._workers_left() == left and self._claims(min(3, left - 1), rack=False)

    def _claims(self, workers: int, rack: bool) -> bool:
        for job in list(self.load.statuses):
            if not (status := self.ask("status", job)):
                return False
            claim = status["protection"] or {"workers": 0, "rack": False}
            holds_data = status["saved_step"] or status["protection"]  # a start field, too
            if holds_data and (claim["workers"] < workers or claim["rack"] < rack):
                return False
        return True

    def _workers_left(self) -> int:
        return sum(n["role"] == "worker" and n["state"] != "down" for n in self.ask("nodes"))

    def is_stepping(self) -> bool:
        states = [status.get("state") for status in list(self.load.statuses.values())]
        return "running" in states and "recovering" not in states

    def has_active_jobs(self) -> bool:
        return any(status.get("state") not in ENDED for status in list(self.load.statuses.values()))

    def is_tidy(self) -> bool:
        """No disk holds a save but each job's latest, and its snapshots."""
        statuses = [self.ask("status", job["job"]) for job in self.ask("queue")]
        kept = {
            (status["job"], str(step)) for status in statuses if status
            for step in (status["saved_step"], *status["snapshots"])
        }
        saves = {path.name for node in self.hosts.workers for path in node.find("*/save-*")}
        return sorted(tuple(name.split("-")[1::2]) for name in saves) == sorted(kept)

    def tells_of_a_full_disk(self) -> bool:
        said = [f"{s.get('reason')} {s.get('warnings')}" for s in list(self.load.statuses.values())]
        return any(re.search("disk|space|room", text) for text in said)

    def idle(self) -> list[Node]:
        states = self.states()
        return [worker for worker in self.hosts.workers if states.get(worker.name) == "idle"]

    def await_saves_despite(self, full: list[Node]) -> None:
        """Waits until each job has saved again, or waits with a reason, or has no disk to go to."""
        names = {node.name for node in full}
        steps = {job: status.get("step", 0) for job, status in list(self.load.statuses.items())}

        def is_settled(job: str) -> bool:
            status = self.load.statuses.get(job)
            if not status or status["state"] == "finished" or status["saved_step"] > steps[job]:
                return True
            if status["state"] in ("queued", "paused", "cancelled"):
                return bool(status["reason"])
            spares = [worker for worker in self.idle() if worker not in full]
            lacks = len(spares) < len(names.intersection(status["nodes"]))
            return lacks and "disk is full" in str(status["warnings"])

        def all_have_settled() -> bool:
            for job in list(filter(is_settled, steps)):
                del steps[job]
            return not steps

        self.until(all_have_settled, "a job neither saved nor said why not")

    def await_shortage(self, left: int) -> None:
        """Waits until the cluster admits that so few workers are left, and asks for more."""
        def admitted() -> bool:
            return self._workers_left() == left and all(
                job["state"] == "finished" or job["waits"] or not job["attempt"]
                for job in self.ask("queue") if self.load.min_workers.get(job["job"], 0) > left
            )

        self.until(admitted, "jobs did not pause", NOTICE_SECONDS + 5)
        time.sleep(2)
        self.ask_for(left + 1)

    def ask_for(self, workers: int) -> None:
        grid = SMALL_CASE["grid"] | {"cells": [64, 16, 64]}
        recipe = make_recipes(SMALL_CASE | {"grid": grid}, workers)["pinned"]
        self.load.administrator.submit(recipe, f"too-many-{time.time_ns()}")
