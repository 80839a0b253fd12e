"""Injects random faults into local clusters under load, and checks what their clients saw.

Each round has a cluster of its own and a seed. Its folder keeps the record, the list of faults and
the nodes' logs.
"""

import argparse
import random
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from builds import with_sick_disks
from catalogue import CATALOGUE
from check import broken_promises, describe_coverage, describe_findings
from flow_recipes import FLOW_RECIPES
from history import History
from hosts import Hosts, why_not_isolated
from network import ISOLATION
from injector import PATIENCE_SECONDS, Injector, Stuck
from load import DEFAULT_BINARY, Load
from recipes import SMALL_CASE, Recipe, make_recipes, pin
from record import read_faults, read_record
from study import Study

WORKERS, RACKS, USERS, JOB_WORKERS = 13, 3, 3, 4
# One worker needs no network, so it is quick enough to give the coordinators a long log to store.
LONG_CASE = SMALL_CASE | {"time": {"steps": 20000}, "checkpoint": {"every_seconds": 1}}
RECIPES = make_recipes(SMALL_CASE, JOB_WORKERS) | {
    "long": Recipe("long", LONG_CASE | {"resources": pin(1)})
}
# Beside a study. The first has default settings, and lasts long enough to be moved for speed.
LASTING_CASE = SMALL_CASE | {"time": {"steps": 4000}, "resources": {"workers": JOB_WORKERS}}
STUDY_RECIPES = {"lasting": Recipe("lasting", LASTING_CASE)} | {
    name: RECIPES[name] for name in ("elastic", "records")
}
# Only on request, as it needs ten cores: a job so large that it steps on 10 of its 11 workers.
FEWER_CASE = SMALL_CASE | {
    "grid": SMALL_CASE["grid"] | {"cells": [256, 128, 176]},
    "time": {"steps": 60},
    "resources": {"workers": 11},
}
# Only on request. It shows thousands of steps between saves, in which round-off becomes another
# flow. Its rounds have fast links, and faults of their own.
UNSAVED_CASE = SMALL_CASE | {
    "time": {"steps": 6000},
    "checkpoint": {"every_seconds": 10**6},
    "resources": {"workers": JOB_WORKERS},
}
UNSAVED = ["unsaved"]
ALL_RECIPES = RECIPES | STUDY_RECIPES | FLOW_RECIPES | {
    "fewer": Recipe("fewer", FEWER_CASE), "unsaved": Recipe("unsaved", UNSAVED_CASE)
}


def draw_faults(
    seed: int, count: int, isolated: bool, study: bool, unsaved: bool, storage: bool
) -> list[str]:
    names = [
        name for name, entry in CATALOGUE.items()
        if (isolated or not entry.needs_isolation) and entry.needs_unsaved_steps == unsaved
        and (storage or not entry.is_of_storage)
    ]
    chance = random.Random(seed)
    faults = chance.choices(names, [CATALOGUE[name].weight for name in names], k=count)
    if study:
        faults = ([name for name in names if not CATALOGUE[name].weight] + faults)[:count]
        chance.shuffle(faults)
    return faults


@dataclass(frozen=True)
class Round:
    """With no faults it is a reference, which runs each recipe once."""

    binary: Path
    folder: Path
    seed: int
    faults: list[str]
    recipes: list[str]
    study: bool = False

    def run(self) -> History:
        """Plays it in a process of its own, in namespaces of its own if it may."""
        self.folder.mkdir(parents=True)
        line: list[object] = [*([] if why_not_isolated() else ISOLATION), sys.executable, __file__]
        line += ["--play", "--millrace", self.binary, "--out", self.folder, "--seed", self.seed]
        line += ["--only", ",".join(self.faults), "--recipes", ",".join(self.recipes)]
        line += ["--study"] if self.study else []
        subprocess.run(list(map(str, line)), check=True)
        shutil.rmtree(self.folder / "nodes")
        return self.history()

    def history(self) -> History:
        events = read_record(self.folder / "record.jsonl")
        return History(events, read_faults(self.folder / "faults.txt"))

    def play(self) -> None:
        disturbed = bool(self.faults)
        is_slow = disturbed and self.recipes != UNSAVED
        hosts = Hosts(self.binary, self.folder, WORKERS, RACKS, not why_not_isolated(), is_slow)
        if any(CATALOGUE[name].is_of_storage for name in self.faults):
            hosts.environment |= with_sick_disks(self.folder)
        names = random.Random(self.seed).sample(self.recipes, len(self.recipes))
        recipes = [ALL_RECIPES[name] for name in names]
        load = (Study if self.study else Load)(
            self.binary, hosts.cluster, self.folder / "record.jsonl",
            recipes, self.seed, repeat=disturbed, meddle=disturbed,
        )
        (self.folder / "faults.txt").touch()
        injector = Injector(hosts, load, self.folder / "faults.txt")
        try:
            hosts.start(hosts.nodes)
            injector.until(injector.is_whole, "the cluster did not start")
            load.start(1 if self.recipes == UNSAVED else USERS - self.study)
            try:
                if disturbed:
                    self._inject(injector)
                    load.stop_submitting()
                if load.wait(3 * PATIENCE_SECONDS):
                    injector.until(injector.is_tidy, "abandoned saves were not removed")
            except Stuck as error:
                seen = {command: injector.ask(command) for command in ("nodes", "queue")}
                load.recorder.write("trouble", time.time(), error=str(error), **seen)
            load.finish()
        finally:
            hosts.kill(hosts.nodes)
            for node in hosts.coordinators:
                for log in node.data.glob("etcd.log"):
                    shutil.copy(log, self.folder / "logs" / f"{node.name}-etcd.log")

    def _inject(self, injector: Injector) -> None:
        injector.ask_for(WORKERS + 1)
        must_settle = True
        for number, name in enumerate(self.faults):
            entry = CATALOGUE[name]
            injector.chance.seed(f"{self.seed} {number}")
            # Some faults follow the last at once, while the cluster is still recovering.
            if injector.chance.random() < 0.75 or entry.loses_data or must_settle:
                injector.until(injector.is_whole, "nodes or redundancy did not come back")
                injector.until(injector.is_stepping, "jobs did not run again")
                injector.sleep(1, 4)
            injector.note = f"{name} #{number}"
            entry.make(injector)
            injector.restart_stopped_nodes()
            must_settle = entry.loses_data
        injector.until(injector.is_whole, "nodes or redundancy did not come back")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--millrace", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--seed", type=int, default=1, help="of the first round")
    parser.add_argument("--rounds", type=int, default=26)
    parser.add_argument("--faults", type=int, default=20, help="in each round")
    parser.add_argument("--side-by-side", type=int, default=4, help="each needs about 2 cores")
    parser.add_argument("--only", default="", help="these in turn: " + ", ".join(CATALOGUE))
    parser.add_argument("--recipes", help="some of " + ",".join(ALL_RECIPES))
    parser.add_argument("--study", action="store_true", help="add the work of study.py")
    parser.add_argument("--storage", action="store_true", help="add sick disks and cut pairs")
    parser.add_argument("--play", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    binary, out = options.millrace.resolve(), options.out.resolve()
    only, study = options.only.replace(",", " ").split(), options.study
    usual = list(STUDY_RECIPES if study else RECIPES)
    recipes = options.recipes.split(",") if options.recipes else usual

    if options.play:
        Round(binary, out, options.seed, only, recipes, study).play()
        return 0
    if reason := why_not_isolated():
        print(f"Leaving some faults out: {reason}")
    reference = Round(binary, out / "reference", 0, [], recipes, study).run()

    def judge(seed: int) -> tuple[History, bool]:
        faults = only or draw_faults(
            seed, options.faults, not reason, study, recipes == UNSAVED, options.storage
        )
        history = Round(binary, out / f"seed-{seed}", seed, faults, recipes, study).run()
        findings = describe_findings(broken_promises(history, reference, timed=True))
        print(f"Seed {seed}: {findings or 'every promise was kept'}", flush=True)
        return history, not findings

    with ThreadPoolExecutor(options.side_by_side) as pool:
        results = list(pool.map(judge, range(options.seed, options.seed + options.rounds)))
    histories = [history for history, _ in results]
    made = Counter(note.split()[0] for h in histories for note in {f.note for f in h.faults})
    print(f"{made.total()} faults:", ", ".join(f"{n} {name}" for name, n in made.most_common()))
    print(describe_coverage(histories, reference), end="")
    return 0 if all(kept for _, kept in results) else 1


if __name__ == "__main__":
    sys.exit(main())
