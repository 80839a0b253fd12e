"""Finds in a record each time that a fault struck a running job, and how long the job then took.

Two clocks run. One starts at the fault, and has a limit if there were spares. The other starts when
the machines return, if the job is not running by then, and needs no spare.
"""

import itertools
import math
import re
from collections.abc import Iterator
from dataclasses import dataclass

from history import History, Job, within
from record import Event, Fault

RECOVERY_SECONDS = {"crash": 10.0, "solver": 10.0, "silence": 25.0, "pause": 25.0}
# For one silent worker, while another of the job's misses its pulses.
WATCHED_SECONDS = 12.0
# A fault that ended this long before an attempt's last step may still be what ended the attempt.
AFTERMATH_SECONDS = 10.0
# One that ended this long before another began may still have delayed the recovery from that.
APART_SECONDS = 3.0
# Solvers give up on a peer after so long.
SILENCE_SECONDS = 9.0


@dataclass(frozen=True)
class Recovery:
    job: Job
    fault: Fault
    after_return: bool  # which of the two clocks this is
    before: Event  # the last status before the fault
    outcome: Event  # the status that stopped the clock, or the job's last if none did
    limit: float
    promised: bool  # it had the machines, and no other fault came before the limit was up

    @property
    def since(self) -> float:
        return self.fault.end if self.after_return else self.fault.start

    @property
    def cause(self) -> str:
        return f"{'the end of ' if self.after_return else ''}a {self.fault.kind}"

    @property
    def seconds(self) -> float:
        return float(self.outcome["end"] - self.since)

    @property
    def new_step(self) -> float:
        """The seconds until a step was shown that had not been computed before."""
        later = (status for status in self.job.statuses if status["step"] > self.outcome["step"])
        return float(next(later, self.outcome)["end"] - self.since)


def idle_workers(history: History, moment: float) -> set[str]:
    latest = within(history.events["nodes"], -math.inf, moment)[-1:]
    return {name for e in latest for name, state in e["workers"].items() if state == "idle"}


def had_spares(history: History, job: Job, fault: Fault, before: Event) -> bool:
    """For every job that it struck. A failed attempt's survivors are listed as idle too."""
    unaware = [status for status in job.statuses if status["attempt"] == before["attempt"]]
    noticed = max(status["begin"] for status in unaware if status["state"] == "running")
    idle = idle_workers(history, fault.start)
    spares = (idle & idle_workers(history, noticed)) - fault.nodes
    return len(spares) >= max(1, len((fault.nodes & history.workers) - idle))


def had_room(history: History, job: Job, workers: int, moment: float) -> bool:
    """Other jobs had left it so many workers by then."""
    others = (other for other in history.jobs.values() if other is not job)
    latest = (s for other in others for s in within(other.statuses, -math.inf, moment)[-1:])
    gone = {n for fault in history.faults if fault.overlaps(moment, moment) for n in fault.nodes}
    taken = sum(int(status["workers"]) for status in latest)
    return len(history.workers - gone) - taken >= workers


def exceeds_protection(history: History, fault: Fault) -> bool:
    """Then the save may be out of reach, and what is promised in that time is a pause."""
    return fault.kind != "solver" and history.exceeds_protection(fault.nodes)


def awaits(status: Event, fault: Fault) -> bool:
    """It is paused, and names a machine of this fault as what it waits for."""
    named = fault.nodes.intersection(re.findall(r"[\w.-]*\w", status["reason"] or ""))
    return bool(status["state"] == "paused" and status["waits"] and named)


def was_stopped_by_its_user(job: Job, status: Event) -> bool:
    if status["state"] == "cancelled":
        return bool(job.orders("cancel"))
    orders = [order for order in job.orders("pause", "resume") if order["begin"] < status["end"]]
    resumed = [o["end"] for o in orders if o["words"][0] == "resume" and o["exit"] == 0]
    since = max((moment for moment in resumed if moment < status["begin"]), default=-math.inf)
    asked = any(order["words"][0] == "pause" and order["begin"] > since for order in orders)
    return asked and status["state"] == "paused" and not status["waits"]


def was_outlived(fault: Fault, before: Event, after: list[Event]) -> bool:
    """The attempt went on after a freeze or a cut. If the fault was long, a step must show it."""
    own = [status for status in after if status["attempt"] == before["attempt"]]
    later = within(own, fault.end, math.inf)
    if fault.kind in ("crash", "solver") or not later:
        return False
    ended = next((s["end"] for s in after if s["attempt"] > before["attempt"]), math.inf)
    went_on = fault.end - fault.start < SILENCE_SECONDS or later[-1]["step"] > later[0]["step"]
    return bool(ended > fault.end + AFTERMATH_SECONDS and went_on)


def clocks(history: History, job: Job, fault: Fault) -> Iterator[Recovery]:
    earlier = within(job.statuses, -math.inf, fault.start - history.slack)
    if not earlier or (before := earlier[-1])["state"] != "running":
        return
    machines = next(status["nodes"] for status in reversed(earlier) if "nodes" in status)
    after = job.statuses[len(earlier):]
    if not after or not fault.nodes.intersection(machines) or was_outlived(fault, before, after):
        return

    def is_over(status: Event) -> bool:
        restarted = status["attempt"] > before["attempt"] and status["state"] == "running"
        return restarted or status["state"] == "finished" or was_stopped_by_its_user(job, status)

    limit = RECOVERY_SECONDS[fault.kind] + history.slack
    is_watched = len(fault.nodes) == 1 and len(set(machines)) > 1 and before["step"] > 0
    first_limit = min(limit, WATCHED_SECONDS + history.slack) if is_watched else limit

    def is_alone(outcome: Event, since: float, limit: float) -> bool:
        span = (since - APART_SECONDS, min(outcome["end"], since + limit))
        others = [other for other in history.disturbances(*span, machines) if other is not fault]
        quorum = len(fault.nodes & history.coordinators) <= 1
        return quorum and not others

    over = next(filter(is_over, after), after[-1])
    due = [s for s in within(after, fault.start, over["end"]) if awaits(s, fault)]
    first = due[0] if due and exceeds_protection(history, fault) else over
    spares = fault.kind == "solver" or had_spares(history, job, fault, before)
    promised = spares and is_alone(first, fault.start, first_limit)
    yield Recovery(job, fault, False, before, first, first_limit, promised)
    if fault.kind != "solver" and over["end"] > fault.end:
        room = spares or had_room(history, job, len(machines), min(over["end"], fault.end + limit))
        promised = room and is_alone(over, fault.end, limit)
        yield Recovery(job, fault, True, before, over, limit, promised)


def recoveries(history: History) -> Iterator[Recovery]:
    for fault, job in itertools.product(history.faults, history.jobs.values()):
        if fault.kind in RECOVERY_SECONDS:
            yield from clocks(history, job, fault)
