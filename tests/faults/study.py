"""The load, with a researcher who takes large fields out and in, and an administrator's chores."""

import itertools
import random
import shutil
import uuid
from pathlib import Path

from client import Commands
from load import POLL_SECONDS, Load
from recipes import PARENT, SMALL_CASE, Recipe, pin

# Its shards are over 8 MiB, so they are paced, and its field takes seconds to move.
LARGE_CASE = SMALL_CASE | {
    "grid": SMALL_CASE["grid"] | {"cells": [128, 64, 104]},
    "time": {"steps": 10},
    "checkpoint": {"every_steps": 6},
    "resources": {"workers": 2, "layout": [1, 2]},
}
EXTENDED_STEPS = 40
LARGE = Recipe("large", LARGE_CASE)
UPLOADED = Recipe("uploaded", LARGE_CASE | {"initial": {"kind": "file", "path": "start.h5"}})
BRIEF_CASE = SMALL_CASE | {
    "time": {"steps": 200}, "checkpoint": {"every_steps": 50}, "resources": pin(2)
}
BRANCH = Recipe("branch", BRIEF_CASE | {"initial": {"kind": "job", "job": PARENT}})
BRIEF = Recipe("brief", BRIEF_CASE)
ARCHIVED = Recipe("archived", BRIEF_CASE | {"output": {"snapshot_times": [2.0, 5.0, 9.0, 14.0]}})


class Study(Load):
    def start(self, users: int) -> None:
        super().start(users)
        self._users.append(self._thread(self._research))
        self._observers.append(self._thread(self._manage_users))

    def _research(self) -> None:
        chance, user = random.Random(f"{self._seed} study"), self._new_user()
        while all(work(user, chance) for work in (self._study, self._cancel, self._archive)):
            if not self._repeat:
                break

    def _study(self, user: Commands, chance: random.Random) -> bool:
        """Extends a job, starts another from its exported field, and a third from that one."""
        if not (large := self._submit(user, LARGE)):
            return False
        self._retry(lambda: self._has_ended(large))
        self._retry(lambda: user.command("extend", large, "--steps", EXTENDED_STEPS))
        self._follow(user, large, LARGE, chance)
        folder = self._scratch / "large"
        for _ in range(2 * self._meddle):
            user.kill_an_export(folder, large, chance.uniform(0.2, 2))
        self._retry(lambda: user.export_into(folder, large))
        if self._give_up.is_set():
            return False
        (folder / "final.h5").replace(self._scratch / "start.h5")
        shutil.rmtree(folder)
        self._delete(user, large)

        patience = chance.uniform(0.2, 3) if self._meddle else None
        if not (uploaded := self._submit(user, UPLOADED, patience)):
            return False
        self._complete(user, uploaded, UPLOADED, chance)
        user.parent = uploaded
        if not (branch := self._submit(user, BRANCH)):
            return False
        self._delete(user, uploaded)
        self._complete(user, branch, BRANCH, chance)
        self._delete(user, branch)
        return not self._give_up.is_set()

    def _cancel(self, user: Commands, chance: random.Random) -> bool:
        if not (brief := self._submit(user, BRIEF)):
            return False
        if self._meddle and not self._give_up.wait(chance.uniform(0, 3)):
            self._retry(lambda: user.command("cancel", brief) or self._has_ended(brief))
        self._complete(user, brief, BRIEF, chance)
        self._delete(user, brief)
        return not self._give_up.is_set()

    def _archive(self, user: Commands, chance: random.Random) -> bool:
        if not (job := self._submit(user, ARCHIVED)):
            return False
        patience = chance.uniform(0.2, 4) if self._meddle else None
        archive = self._thread(user.archive, job, patience)
        self._follow(user, job, ARCHIVED, chance, "--no-fields")
        archive.join()
        self._retry(lambda: user.export(job, "--no-fields"))
        self._delete(user, job)
        return not self._give_up.is_set()

    def _complete(self, user: Commands, job: str, recipe: Recipe, chance: random.Random) -> None:
        self._follow(user, job, recipe, chance)
        if (status := user.status(job)) is None or status["saved_step"]:
            self._retry(lambda: user.export(job))

    def _delete(self, user: Commands, job: str) -> None:
        self._retry(lambda: user.command("delete", job) or job not in self._listed(user))
        self.statuses.pop(job)

    def _listed(self, user: Commands) -> list[str]:
        listing = user.queue()
        return list(listing["jobs"] if listing else self.statuses)

    def _manage_users(self) -> None:
        """Gives, replaces and revokes tokens, and tries the latest few at every coordinator."""
        chance = random.Random(f"{self._seed} users")
        coordinators = self.coordinators()
        tokens: list[tuple[str, int, str]] = []
        while True:
            name = f"guest-{uuid.uuid4().hex[:8]}"
            for number, verb in enumerate(["add", "add", "remove"][: chance.randint(1, 3)]):
                folder: Path = self._scratch / f"{name}-{number}"
                options = ["--out", folder] if verb == "add" else []
                if not self.administrator.command("user", verb, name, *options):
                    break
                if verb == "add":
                    tokens.append((name, number, (folder / "token").read_text().strip()))
                chosen = tokens[-2:] + [chance.choice(tokens)]
                for coordinator, token in itertools.product(coordinators, chosen):
                    coordinator.try_token(*token)
            if self._give_up.wait(5 * POLL_SECONDS):
                return
