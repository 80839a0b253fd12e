"""The promises about what users and the administrator order, and what they are told of it."""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterator

from history import History, Job, within
from promises import Findings
from record import Event

TRANSFER_PATIENCE_SECONDS = 600.0
LONGEST_STOP_SECONDS = 30.0
REPAIR_SECONDS = 30.0


def holding(job: Job, name: str, undone_by: tuple[str, ...]) -> Iterator[tuple[Event, Event]]:
    """Pairs each acknowledged order with the statuses from then until another may have come."""
    for order in job.orders(name):
        later = [o["begin"] for o in job.orders(*undone_by) if o["begin"] > order["begin"]]
        for status in within(job.statuses, order["end"], min(later, default=math.inf)):
            if order["exit"] == 0:
                yield order, status


def acknowledged_orders_hold(history: History) -> Findings:
    for job in history.jobs.values():
        attempts: dict[float, int] = {}
        for order, status in holding(job, "pause", ("resume", "extend")):
            first = attempts.setdefault(order["end"], status["attempt"])
            if status["state"] == "queued" or status["waits"] or status["attempt"] > first:
                yield f"{job.name} goes on after the pause {history.when(order['end'])}"
        for order, status in holding(job, "resume", ("pause",)):
            # A pause that got no answer may yet arrive.
            in_doubt = any(pause["exit"] for pause in job.orders("pause"))
            if status["state"] == "paused" and not status["waits"] and not in_doubt:
                yield f"{job.name} stays paused after `resume` {history.when(order['end'])}"
        for order, status in holding(job, "resize", ("resize",)):
            wanted = int(order["words"][3])
            if status.get("wanted_workers", wanted) != wanted:
                yield f"{job.name} forgot the resize {history.when(order['end'])}"
        for order, status in holding(job, "cancel", ()):
            # A job that had finished first stays finished, and `cancel` then says so.
            too_late = "is finished" in order.get("said", "")
            if status["state"] != ("finished" if too_late else "cancelled"):
                yield f"{job.name} is {status['state']} after `cancel` {history.when(order['end'])}"
        for order in job.orders("extend"):
            if order["exit"] == 0 and job.last_step not in (None, int(order["words"][3])):
                yield f"{job.name} ended at step {job.last_step} after {order['words']}"
        for order in (order for order in job.orders("delete") if order["exit"] == 0):
            listed = [e for e in history.events["queue"] if job.submission["job"] in e["jobs"]]
            if within(listed + job.statuses + job.events["page"], order["end"], math.inf):
                yield f"{job.name} is there after `delete` {history.when(order['end'])}"


def finished_means_saved(history: History) -> Findings:
    for job in history.jobs.values():
        extensions = [order["begin"] for order in job.orders("extend")]
        finished = [status for status in job.statuses if status["state"] == "finished"]
        if any(status["saved_step"] != status["step"] for status in finished):
            yield f"{job.name} is finished, but its last step is not saved"
        for first in finished[:1]:
            for status in within(job.statuses, first["end"], min(extensions, default=math.inf)):
                if status["state"] != "finished":
                    yield f"{job.name} is {status['state']} after it had finished"


def statuses_agree_with_the_rows(history: History) -> Findings:
    for job in history.jobs.values():
        times = {row["step"]: row["time"] for row in job.rows()}
        for status in (status for status in job.statuses if "time" in status):
            if times.get(status["step"], status["time"]) != status["time"]:
                yield f"{job.name} gives step {status['step']} the time {status['time']}"
            if times.get(status["saved_step"], status["saved_time"]) != status["saved_time"]:
                yield f"{job.name} gives save {status['saved_step']} time {status['saved_time']}"


def machines_given_up(history: History, job: Job, status: Event, names: set[str]) -> set[str]:
    """Those that the attempt has left, if they were drained or struck by a fault during it."""
    moment = status["end"]
    earlier = [s for s in job.statuses if s["end"] < moment]
    left = {n for s in earlier if s["attempt"] == status["attempt"] for n in s.get("nodes", [])}
    began = max((s["begin"] for s in earlier if s["attempt"] < status["attempt"]), default=0.0)
    drained = {
        order["words"][1]
        for order in history.events["command"]
        if order["words"][0] == "drain" and "--undo" not in order["words"]
        if began <= order["end"] and order["begin"] < moment
    }
    struck = {n for fault in history.faults if fault.overlaps(began, moment) for n in fault.nodes}
    return (left - names) & (drained | struck)


def may_share_machines(history: History, job: Job, status: Event, names: set[str]) -> bool:
    """By what the client asked for and saw, and by the faults, and not by the leader's count."""
    began = next((a for a in job.attempts() if a["attempt"] == status["attempt"]), None)
    first = next(s for s in job.statuses if s["attempt"] == status["attempt"])
    has_steps_to_repeat = (
        began is not None and began["attempt"] > 1 and first["step"] > began["from_step"]
    )
    was_struck = any(f.start < status["end"] and f.nodes & history.workers for f in history.faults)
    # Once it is past them, it must save and stop.
    ahead = next((s for s in job.statuses if s["step"] > first["step"]), status)
    span = (ahead["end"], status["begin"])
    lingers = span[1] - span[0] > LONGEST_STOP_SECONDS and not history.disturbances(*span, names)
    is_enough = len(names) >= job.submission["min_workers"]
    is_catching_up = has_steps_to_repeat and was_struck and not lingers
    lacking = math.prod(status["layout"]) - len(names)
    return is_enough and (
        is_catching_up or lacking <= len(machines_given_up(history, job, status, names))
    )


def a_worker_serves_one_job(history: History) -> Findings:
    spans: dict[str, list[tuple[float, float, str]]] = defaultdict(list)
    for job in history.jobs.values():
        seen: dict[tuple[str, int], list[Event]] = defaultdict(list)
        machines: dict[str, list[str]] = {}
        for status in job.statuses:
            # Each client's record leaves out the names while they stay the same.
            names = machines[status["via"]] = status.get("nodes", machines.get(status["via"], []))
            count = len(set(names))
            if count < len(names) and not (
                count == status["workers"] and may_share_machines(history, job, status, set(names))
            ):
                yield f"{job.name} has a worker twice: {names}"
            for name in names if status["state"] == "running" else []:
                seen[name, status["attempt"]].append(status)
        for (name, _), statuses in seen.items():
            spans[name].append((statuses[0]["end"], statuses[-1]["begin"], job.name))
    for name, held in spans.items():
        held = sorted(span for span in held if span[0] < span[1])
        for (_, end, first), (start, _, second) in zip(held, held[1:]):
            if start < end:
                yield f"{name} served both {first} and {second} {history.when(start)}"


def has_lost_protection(history: History, start: float, end: float) -> bool:
    """A fault took workers' copies away in this span, or made `status` count fewer of them."""
    faults = history.disturbances(start, end)
    claims = [status.get("protection") for status in within(history.events["status"], start, end)]
    is_lower = any(claim["workers"] < 3 or not claim["rack"] for claim in claims if claim)
    return any(is_lower or fault.nodes & history.workers for fault in faults)


def may_be_bad_input(history: History, command: Event) -> bool:
    """The load's commands are valid, unless they come too early, too late, or a second time."""
    name, number = command["words"][:2]
    if name == "node" and "rebuilt" in command["error"]:
        return True
    if name == "delete" and "that is not fully protected" in command["error"]:
        return has_lost_protection(history, command["begin"] - REPAIR_SECONDS, command["end"])
    if name in ("delete", "user", "node"):
        same = (e for e in history.events["command"] if e["words"] == command["words"])
        return any(e["exit"] == 1 and e["end"] <= command["begin"] for e in same)
    statuses = history.jobs[number].statuses if number in history.jobs else []
    following = within(statuses, command["end"], math.inf)[:1]
    return any(status["state"] in ("finished", "cancelled") for status in following)


def exit_statuses_are_true(history: History) -> Findings:
    for event in history.events["command"] + history.events["export"]:
        words = event.get("words", ["export", event.get("job")])
        allowed = [0, 1] + [3] * (words[0] == "resize")
        excused = event["exit"] == 2 and "words" in event and may_be_bad_input(history, event)
        if event["exit"] not in allowed and not excused:
            yield (
                f"`{' '.join(words)}` exited with {event['exit']} "
                f"{history.when(event['begin'])}: {event['error']}"
            )


def interrupted_exports_wait_and_leave_whole_files(history: History) -> Findings:
    """That the next one ends with the right bytes is held by same_layout_gives_the_same_bits."""
    for job in history.jobs.values():
        finished = [s["end"] for s in job.statuses if s["step"] == s["saved_step"] == job.last_step]
        for export in job.events["export"] + job.events["killed_export"]:
            left, label = export.get("left", {}), f"the export {history.when(export['begin'])}"
            begun = any(re.fullmatch(r"\.unfinished/.*\.json", name) for name in left)
            waited = export["end"] - export["begin"] >= TRANSFER_PATIENCE_SECONDS
            if export.get("exit") == 1 and begun and not waited:
                yield f"{job.name}: {label} gave up within a field: {export['error']}"
            if job.final_exports and export["begin"] > min(finished, default=math.inf):
                for name, digest in job.final_exports[0]["files"].items():
                    if left.get(name, digest) != digest:
                        yield f"{job.name}: {label} left a partial {name}"


def tokens_work_until_replaced_or_removed(history: History) -> Findings:
    """A user's token number n is the one that their nth `user` command gave, counting from 0."""
    changes: dict[str, list[Event]] = defaultdict(list)
    for event in history.events["command"]:
        if event["words"][0] == "user":
            changes[event["words"][2]].append(event)
    for trial in history.events["token"]:
        later = changes[trial["user"]][trial["number"] + 1:]
        label = f"{trial['via']} gave {trial['code']} {history.when(trial['begin'])}"
        in_doubt = any(change["exit"] for change in changes[trial["user"]])
        untouched = not in_doubt and all(trial["end"] < change["begin"] for change in later)
        if trial["code"] == 401 and untouched:
            yield f"{label} for a valid token"
        revoked = any(change["exit"] == 0 and change["end"] < trial["begin"] for change in later)
        if trial["code"] == 200 and revoked:
            yield f"{label} for a token that had been replaced or removed"


ORDER_CHECKS: tuple[Callable[[History], Findings], ...] = (
    acknowledged_orders_hold,
    finished_means_saved,
    statuses_agree_with_the_rows,
    a_worker_serves_one_job,
    exit_statuses_are_true,
    interrupted_exports_wait_and_leave_whole_files,
    tokens_work_until_replaced_or_removed,
)
