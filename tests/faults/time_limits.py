"""The promises about time, which only machines that are not overloaded can be held to."""

import itertools
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from history import History, Job, within
from promises import Findings, pauses_when_too_few_remain, refuses_what_cannot_be_placed
from record import Fault

RECOVERY_SECONDS = {"crash": 10.0, "solver": 10.0, "silence": 25.0, "pause": 25.0}
HARMLESS_PAUSE_SECONDS = 5.0
# A fault that ended this long before an attempt's last step may still be what ended the attempt.
AFTERMATH_SECONDS = 10.0
# The time to notice a silent loss, and as long again to give up waiting for the machines.
PAUSE_SECONDS = 50.0


@dataclass(frozen=True)
class Recovery:
    job: Job
    fault: Fault
    running: float  # seconds until a later attempt ran, or a pause that was due took hold
    new_step: float  # and until a step was shown that had not been computed before
    promised: bool  # it had its spares, and no other fault came in between


def idle_workers(history: History, moment: float) -> set[str]:
    latest = within(history.events["nodes"], -math.inf, moment)[-1:]
    return {name for e in latest for name, state in e["workers"].items() if state == "idle"}


def exceeds_protection(history: History, fault: Fault) -> bool:
    """Then the save may be out of reach, and what is promised in that time is a pause."""
    lost = fault.nodes & history.workers
    return len(lost) > 3 and len({history.racks.get(name, name) for name in lost}) > 1


def recoveries(history: History) -> Iterator[Recovery]:
    for fault, job in itertools.product(history.faults, history.jobs.values()):
        before = within(job.statuses, -math.inf, fault.start - history.slack)
        if fault.kind not in RECOVERY_SECONDS or not before or before[-1]["state"] != "running":
            continue
        machines = next(status["nodes"] for status in reversed(before) if "nodes" in status)
        after = [s for s in job.statuses if s["attempt"] > before[-1]["attempt"]]
        running = next((s for s in after if s["state"] in ("running", "finished")), None)
        if not running or not fault.nodes.intersection(machines):
            continue
        if fault.kind != "solver" and after[0]["end"] > fault.end + AFTERMATH_SECONDS:
            continue  # the attempt outlived this fault
        stepped = next((s for s in after if s["step"] > after[0]["step"]), running)
        meanwhile = within(job.statuses, fault.start, running["end"])
        pauses = [status for status in meanwhile if status["state"] == "paused"]
        if not exceeds_protection(history, fault):
            pauses = [status for status in pauses if not status["waits"]]
        # A job that paused for its machines must also run again in time once they are back.
        awaited = bool(pauses) and all(status["waits"] for status in pauses)
        after_return = running["end"] - fault.end if awaited else 0.0
        running = pauses[0] if pauses else running
        span = (fault.start - 3, running["end"])
        alone = not any(other.overlaps(*span) for other in history.faults if other is not fault)
        unaware = [s for s in job.statuses if s["attempt"] == before[-1]["attempt"]]
        noticed = max(status["begin"] for status in unaware if status["state"] == "running")
        spares = idle_workers(history, fault.start) & idle_workers(history, noticed)
        enough = len(spares - fault.nodes) >= len(fault.nodes & history.workers)
        quorum = len(fault.nodes & history.coordinators) <= 1
        yield Recovery(
            job, fault, max(running["end"] - fault.start, after_return),
            stepped["end"] - fault.start,
            alone and quorum and (enough or fault.kind == "solver"),
        )


def evidence(history: History, start: float, end: float) -> str:
    return f"the recorder's machine stalled for at most {max(0.4, history.lag(start, end)):.1f} s"


def recovers_in_time(history: History) -> Findings:
    for recovery in recoveries(history):
        fault = recovery.fault
        if recovery.promised and recovery.running > RECOVERY_SECONDS[fault.kind] + history.slack:
            yield (
                f"{recovery.job.name} took {recovery.running:.1f} s to run again after a "
                f"{fault.kind} {history.when(fault.start)}; "
                + evidence(history, fault.start, fault.start + recovery.running)
            )


def is_harmless(history: History, fault: Fault) -> bool:
    brief = fault.kind == "pause" and fault.end - fault.start <= HARMLESS_PAUSE_SECONDS
    return brief or fault.nodes <= history.coordinators


def only_lost_workers_cost_a_rollback(history: History) -> Findings:
    """Neither a short pause nor anything that befalls coordinators may lose computed steps."""
    harmful = [fault for fault in history.faults if not is_harmless(history, fault)]
    for job in history.jobs.values():
        for ended, attempt in itertools.pairwise(job.attempts()):
            own = [status for status in job.statuses if status["attempt"] == ended["attempt"]]
            if not own or own[-1]["step"] <= max(attempt["from_step"], own[0]["step"]):
                continue
            last_stepped = next(s["end"] for s in own if s["step"] == own[-1]["step"])
            span = (last_stepped - AFTERMATH_SECONDS, attempt["date"] + 1 + history.slack)
            if not any(fault.overlaps(*span) for fault in harmful):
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
    only_lost_workers_cost_a_rollback,
    notices_a_shortage_in_time,
)
