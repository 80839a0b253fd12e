"""Runs several users against a cluster, and records all that they send and see.

Each user submits a job, follows it, exports it, and exports it again after their next one.
Meanwhile one observer for each coordinator polls it, whether it leads or not.
"""

import argparse
import contextlib
import glob
import itertools
import json
import os
import random
import shutil
import signal
import tempfile
import threading
import time
import tomllib
import traceback
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from client import Commands, Coordinator, status_fields
from recipes import SMALL_CASE, Recipe, make_recipes
from record import Recorder

DEFAULT_BINARY = Path(os.environ.get("MILLRACE", Path(__file__).parents[2] / "build" / "millrace"))
ENDED = ("finished", "failed", "cancelled")
POLL_SECONDS = 0.2


class Load:
    """With `repeat`, users go through the recipes until told to stop; otherwise each runs once.

    With `meddle`, they also pause, resume and resize their jobs.
    """

    def __init__(
        self, binary: Path, cluster: Path, record: Path, recipes: list[Recipe], seed: int = 0,
        repeat: bool = False, meddle: bool = False, export_options: tuple[str, ...] = (),
    ) -> None:
        self.recorder = Recorder(record)
        self.statuses: dict[str, dict[str, Any]] = {}
        self.min_workers: dict[str, int] = {}
        self._addresses = {
            coordinator["name"]: coordinator["api"]
            for coordinator in json.loads((cluster / "cluster.json").read_text())["coordinators"]
        }
        self._binary, self._cluster = binary.resolve(), cluster
        self._repeat = repeat
        self._seed, self._meddle, self._export_options = seed, meddle, export_options
        self._temporary = tempfile.TemporaryDirectory(dir=record.parent)
        self._scratch = Path(self._temporary.name)
        self._recipes: Iterator[Recipe] = itertools.cycle(recipes) if repeat else iter(recipes)
        self._give_up = threading.Event()
        self._users: list[threading.Thread] = []
        self._observers: list[threading.Thread] = []
        self.administrator = Commands(self._binary, cluster, self._scratch, self.recorder)

    def start(self, users: int) -> None:
        self.recorder.write("start", time.time(), coordinators=list(self._addresses))
        self._observers = [self._thread(self._observe, name) for name in self._addresses]
        self._observers.append(self._thread(self._measure_lag))
        self._users = [self._thread(self._use, number) for number in range(users)]

    def hand_out_the_certificate(self) -> None:
        for path in self._scratch.glob("*/ca.pem"):
            shutil.copy(self._cluster / "ca.pem", fresh := path.with_suffix(".new"))
            fresh.replace(path)

    def coordinators(self) -> list[Coordinator]:
        return list(map(self._connect, self._addresses))

    def is_exporting_a_field(self) -> bool:
        """Only an export that takes some time notes how far it has come."""
        return bool(glob.glob("*/.unfinished/final.h5.json", root_dir=self._scratch))

    def stop_submitting(self) -> None:
        self._recipes, self._repeat = iter(()), False

    def finish(self) -> None:
        """Gives up whatever has not ended, and closes the record."""
        self.stop_submitting()
        self.administrator.queue()
        self._give_up.set()
        for thread in self._users + self._observers:
            thread.join()
        self.recorder.write("finish", time.time())
        self._temporary.cleanup()

    def wait(self, seconds: float) -> bool:
        """Tells whether the users were done in that time."""
        deadline = time.monotonic() + seconds
        for thread in self._users:
            thread.join(max(0, deadline - time.monotonic()))
        return not any(thread.is_alive() for thread in self._users)

    def _thread(self, work: Callable[..., None], *arguments: object) -> threading.Thread:
        def guarded() -> None:
            try:
                work(*arguments)
            except Exception:
                self.recorder.write("trouble", time.time(), error=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def _retry(self, attempt: Callable[[], object]) -> None:
        while not attempt() and not self._give_up.wait(1):
            pass

    def _new_user(self) -> Commands:
        name = f"load-{uuid.uuid4().hex[:8]}"
        folder = self._scratch / name
        self._retry(lambda: self.administrator.command("user", "add", name, "--out", folder))
        return Commands(self._binary, folder, self._scratch, self.recorder)

    def _use(self, number: int) -> None:
        chance = random.Random(f"{self._seed} {number}")
        user = self._new_user()
        kept: list[str] = []
        while recipe := next(self._recipes, None):
            if job := self._submit(user, recipe):
                self._follow(user, job, recipe, chance)
                kept.append(job)
            for finished in kept:
                self._retry(lambda: user.export(finished, *self._export_options))
            user.queue()
            if len(kept) > 1 and user.command("delete", kept[0]):
                self.statuses.pop(kept.pop(0))
            del kept[:-1]

    def _submit(self, user: Commands, recipe: Recipe, patience: float | None = None) -> str:
        request = uuid.uuid4().hex
        while not (job := user.submit(recipe, request, patience)["job"]):
            patience = None
            if self._give_up.wait(1):
                return ""
        self.statuses[job], self.min_workers[job] = {}, recipe.min_workers
        user.submit(recipe, request)  # as if the answer had been lost
        return str(job)

    def _follow(
        self, user: Commands, job: str, recipe: Recipe, chance: random.Random, *export_options: str
    ) -> None:
        watches = [self._thread(user.watch, job, 1, "whole", self._give_up)]
        waiter = self._thread(self._await_changes, job)
        while not self._give_up.wait(1):
            if not (status := user.status(job)):
                continue
            if status["state"] in ENDED:
                break
            draw = chance.random()
            if len(watches) == 1 and status["step"] > 1:
                first = chance.randint(2, status["step"])
                watches.append(self._thread(user.watch, job, first, "late", self._give_up))
            elif draw < 0.08 and status["saved_step"]:
                user.export(job, *self._export_options, *export_options)
            elif self._meddle and draw > 0.98:
                user.command("pause", job)
                self._give_up.wait(chance.uniform(0, 3))
                self._retry(lambda: user.command("resume", job) or self._has_ended(job))
            elif self._meddle and draw > 0.9 and "min_workers" in recipe.case["resources"]:
                least = recipe.min_workers
                workers = chance.randint(least, recipe.workers)
                user.command("resize", job, "--workers", workers, "--min-workers", least)
        for thread in (*watches, waiter):
            thread.join()

    def _has_ended(self, job: str) -> bool:
        return self.statuses[job].get("state") in ENDED

    def _connect(self, name: str) -> Coordinator:
        return Coordinator(self._cluster, name, self._addresses[name], self.recorder)

    def _await_changes(self, job: str) -> None:
        """Sees the states that pass too quickly for polling, by waiting for a row far ahead."""
        for coordinator in itertools.cycle(self.coordinators()):
            while page := coordinator.page(job, 10**12, wait=2):
                if page["state"] in ENDED or self._give_up.is_set():
                    return
            if self._give_up.wait(POLL_SECONDS):
                return

    def _observe(self, name: str) -> None:
        coordinator = self._connect(name)
        chance = random.Random(f"{self._seed} {name}")
        previous: dict[str, dict[str, Any]] = {}
        for turn in itertools.count():
            if self._give_up.wait(POLL_SECONDS):
                return
            for job, latest in list(self.statuses.items()):
                if latest.get("state") in ENDED and turn % 5:
                    continue
                begin = time.time()
                if not (status := coordinator.get(f"/v1/jobs/{job}", job)):
                    continue
                latest.update(status)
                fields = status_fields(status, previous.setdefault(job, {}))
                self.recorder.write("status", begin, via=name, job=job, **fields)
                first = chance.choice([status["step"], chance.randint(0, status["step"])])
                coordinator.page(job, max(1, first))
            begin = time.time()
            if turn % 5 == 0 and (nodes := coordinator.get("/v1/nodes")):
                workers = {n["name"]: n["state"] for n in nodes if n["role"] == "worker"}
                racks = {node["name"]: node["rack"] for node in nodes if node["rack"]}
                blamed = [node["name"] for node in nodes if node.get("strikes")]
                self.recorder.write(
                    "nodes", begin, via=name, workers=workers, racks=racks, blamed=blamed
                )

    def _measure_lag(self) -> None:
        """Leaves evidence of when this machine itself was too busy to keep time."""
        while True:
            begin = time.time()
            if self._give_up.wait(0.1):
                return
            if time.time() - begin > 0.4:
                self.recorder.write("lag", begin)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="the administrator's folder")
    parser.add_argument("--record", type=Path, required=True, help="the file to write")
    parser.add_argument("--millrace", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--case", type=Path, help="by default a tiny channel")
    parser.add_argument("--workers", type=int, default=4, help="for each job")
    parser.add_argument("--users", type=int, default=1, help="each has one job at a time")
    names = ",".join(make_recipes(SMALL_CASE, 4))
    parser.add_argument("--recipes", default="default", help=f"`all`, or some of {names}")
    parser.add_argument("--save-steps", type=int, default=10, help="between frequent saves")
    parser.add_argument("--seconds", type=float, default=0, help="repeat the recipes for so long")
    parser.add_argument("--patience", type=float, default=3600, help="seconds for jobs to end")
    parser.add_argument("--meddle", action="store_true", help="pause, resume and resize too")
    parser.add_argument("--no-fields", action="store_true", help="for fields too large to export")
    options = parser.parse_args()

    base = tomllib.loads(options.case.read_text()) if options.case else SMALL_CASE
    recipes = make_recipes(base, options.workers, options.save_steps)
    chosen = recipes if options.recipes == "all" else options.recipes.split(",")
    load = Load(
        options.millrace, options.cluster, options.record, [recipes[name] for name in chosen],
        repeat=options.seconds > 0, meddle=options.meddle,
        export_options=("--no-fields",) if options.no_fields else (),
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    load.start(options.users)
    with contextlib.suppress(KeyboardInterrupt):
        if options.seconds:
            load.wait(options.seconds)
            load.stop_submitting()
        load.wait(options.patience)
    load.finish()


if __name__ == "__main__":
    main()
