"""The promises about time, which only machines that are not overloaded can be held to."""

import itertools
import math
from collections.abc import Callable

from history import History, within
from promises import Findings, pauses_when_too_few_remain, refuses_what_cannot_be_placed
from record import Event, Fault
from recovery import AFTERMATH_SECONDS, recoveries

HARMLESS_PAUSE_SECONDS = 5.0
# The time to notice a silent loss, and as long again to give up waiting for the machines.
PAUSE_SECONDS = 50.0


def evidence(history: History, start: float, end: float) -> str:
    return f"the recorder's machine stalled for at most {max(0.4, history.lag(start, end)):.1f} s"


def recovers_in_time(history: History) -> Findings:
    for recovery in recoveries(history):
        if recovery.promised and recovery.seconds > recovery.limit:
            yield (
                f"{recovery.job.name} took {recovery.seconds:.1f} s to run again after "
                f"{recovery.cause} {history.when(recovery.since)}; "
                + evidence(history, recovery.since, recovery.since + recovery.seconds)
            )


def a_spare_keeps_the_layout(history: History) -> Findings:
    for recovery in recoveries(history):
        job, first, last = recovery.job, recovery.before, recovery.outcome
        resized = any(order["begin"] < last["end"] for order in job.orders("resize"))
        # A job that had shrunk may take the chance to grow back.
        shrank = last["state"] == "running" and last["workers"] < first["workers"]
        if recovery.promised and not recovery.after_return and shrank and not resized:
            yield f"{job.name} shrank, though it had spares {history.when(recovery.since)}"


def sound_spares(history: History, moment: float) -> set[str]:
    """Idle for the last 10 s, and never yet struck by a fault of their own or named as slow."""
    listings = within(history.events["nodes"], moment - 10, moment - 1)
    idle = [{name for name, state in e["workers"].items() if state == "idle"} for e in listings]
    faults = (f for f in history.faults if f.start < moment and f.nodes & history.workers)
    statuses = within(history.events["status"], -math.inf, moment)
    named = {entry["node"] for status in statuses for entry in status.get("stragglers", [])}
    return set.intersection(*idle or [set()]).difference(named, *(f.nodes for f in faults))


def slow_links(history: History, statuses: list[Event], moment: float) -> set[str]:
    """Those of an attempt's machines that were slowed, or that `status` named for their network."""
    slowed = (f.nodes for f in history.faults if f.kind == "slow" and f.overlaps(moment, moment))
    stragglers = (entry for status in statuses for entry in status.get("stragglers", []))
    named = {entry["node"] for entry in stragglers if entry["resource"] == "network"}
    return named.union(*slowed) & {name for status in statuses for name in status.get("nodes", [])}


def a_slow_link_gets_a_spare(history: History) -> Findings:
    for job in (job for job in history.jobs.values() if not job.orders("resize")):
        for ended, attempt in itertools.pairwise(job.attempts()):
            if attempt["layout_id"] == ended["layout_id"] or attempt["workers"] > ended["workers"]:
                continue
            date = attempt["date"]
            own = [status for status in job.statuses if status["attempt"] == ended["attempt"]]
            slow = slow_links(history, own, date)
            lost = was_harmed(history, own, date - PAUSE_SECONDS, date)
            if slow and not lost and (spares := sound_spares(history, date)):
                yield f"{job.name} changed layout {history.when(date)}, with {sorted(spares)} idle"


def had_no_machines_to_pause(history: History, failure: Event) -> bool:
    """`pause` fails if the job was already waiting for the machines to save its shown steps."""
    if "shown but not saved" not in failure["error"]:
        return False
    before = within(history.jobs[failure["words"][1]].statuses, -math.inf, failure["begin"])
    return any(status["waits"] or status["state"] == "queued" for status in before[-1:])


def commands_fail_only_during_faults(history: History) -> Findings:
    for kind in ("command", "submit", "export", "unanswered"):
        for failure in (event for event in history.events[kind] if event.get("exit") == 1):
            span = (failure["begin"] - AFTERMATH_SECONDS - history.slack, failure["end"])
            # Data is out of reach for as long as more workers are lost than a save survives.
            lacked = had_no_machines_to_pause(history, failure)
            needed = history.workers if lacked else history.lost_together(*span)
            if not history.disturbances(*span, needed):
                yield (
                    f"{failure.get('words', kind)} failed with no fault near, "
                    f"{history.when(failure['begin'])}: {failure['error']}; "
                    + evidence(history, *span)
                )


def is_harmless(history: History, fault: Fault) -> bool:
    brief = fault.kind == "pause" and fault.end - fault.start <= HARMLESS_PAUSE_SECONDS
    return brief or fault.kind == "slow" or fault.nodes <= history.coordinators


def was_harmed(history: History, statuses: list[Event], start: float, end: float) -> bool:
    machines = {name for status in statuses for name in status.get("nodes", [])}
    return not all(is_harmless(history, f) for f in history.disturbances(start, end, machines))


def only_lost_workers_cost_a_rollback(history: History) -> Findings:
    """No short pause, slow machine or fault of coordinators may lose computed steps."""
    for job in history.jobs.values():
        for ended, attempt in itertools.pairwise(job.attempts()):
            own = [status for status in job.statuses if status["attempt"] == ended["attempt"]]
            if not own or own[-1]["step"] <= max(attempt["from_step"], own[0]["step"]):
                continue
            first_shown = next(s["end"] for s in own if s["step"] == own[-1]["step"])
            earlier = max(s["end"] for s in own if s["step"] < own[-1]["step"])
            # While coordinators are away, a step is shown long after it was taken.
            hidden = (
                max(fault.start, earlier) for fault in history.faults
                if fault.nodes & history.coordinators and fault.overlaps(earlier, first_shown)
            )
            last_stepped = min([first_shown, *hidden])
            span = (last_stepped - AFTERMATH_SECONDS, attempt["date"] + 1 + history.slack)
            if not was_harmed(history, own, *span):
                yield (
                    f"{job.name} went back from {own[-1]['step']} to {attempt['from_step']} "
                    f"{history.when(attempt['date'])} because {attempt['cause']}; "
                    + evidence(history, *span)
                )


def notices_a_shortage_in_time(history: History) -> Findings:
    yield from pauses_when_too_few_remain(history, PAUSE_SECONDS)
    yield from refuses_what_cannot_be_placed(history, PAUSE_SECONDS)


TIMED_CHECKS: tuple[Callable[[History], Findings], ...] = (
    recovers_in_time,
    a_spare_keeps_the_layout,
    a_slow_link_gets_a_spare,
    commands_fail_only_during_faults,
    only_lost_workers_cost_a_rollback,
    notices_a_shortage_in_time,
)
