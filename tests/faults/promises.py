"""One check for each promise. Each reads only a record, and yields the ways it was broken.

Nothing here depends on how fast the machines are; the time limits are in time_limits.py.
"""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from operator import itemgetter

from history import History, Job, within
from recipes import PARENT
from record import Event, Row, row_bits, rows_digest
from standstills import sound_workers_at_hand, standstills

Findings = Iterator[str]

TOLERANCE = {"double": 1e-10, "mixed": 1e-4}
ROW_TOLERANCE = {"double": 1e-8, "mixed": 1e-4}
# Layouts agree for 100 steps at a CFL number of about 2, and so for more steps that are shorter.
HORIZON_STEPS, HORIZON_CFL = 100, 200.0
# How long a lost machine may be thought healthy, however slow the test's machines are.
NOTICE_SECONDS = 90.0


def highest_before(events: list[Event], name: str) -> Callable[[float], int]:
    """Gives a function of a moment: the highest value that any client had seen by then."""
    events = sorted(events, key=itemgetter("end"))
    ends = [event["end"] for event in events]
    highest = [0]
    for event in events:
        highest.append(max(highest[-1], int(event[name])))
    return lambda moment: highest[bisect.bisect_left(ends, moment)]


def resumes_from_the_latest_save(history: History) -> Findings:
    for job in history.jobs.values():
        starts = {attempt["attempt"]: attempt["from_step"] for attempt in job.attempts()}
        for status in job.statuses:
            saved = status["saved_step"]
            if saved > status["step"]:
                yield f"{job.name} shows save {saved} ahead of step {status['step']}"
            for number, start in starts.items():
                if number > status["attempt"] and start < saved:
                    yield f"{job.name}: attempt {number} began at {start}, after save {saved}"
                if number <= status["attempt"] and start > saved:
                    yield f"{job.name}: attempt {number} began at {start}, which was not saved"


def exports_hold_the_latest_save(history: History) -> Findings:
    for job in history.jobs.values():
        rows = job.rows()
        saved_before = highest_before(job.statuses, "saved_step")
        for export in job.exports:
            step, label = export["step"], f"{job.name}: the export {history.when(export['begin'])}"
            later = [s["saved_step"] for s in within(job.statuses, export["end"], math.inf)]
            if not saved_before(export["begin"]) <= step <= min(later, default=step):
                yield f"{label} is of step {step}, which was not the latest save"
            if export["rows"] != step:
                yield f"{label} has {export['rows']} rows for {step} steps"
            elif step <= len(rows) and export["rows_digest"] != rows_digest(rows[:step]):
                yield f"{label} has other rows than `watch` showed"
            probes = export["probe_steps"]
            if len({later - earlier for earlier, later in itertools.pairwise(probes)}) > 1:
                yield f"{label} repeats or skips a probe's record"
        if any(export["files"] != job.final_exports[0]["files"] for export in job.final_exports):
            yield f"{job.name}: its results changed after it had finished"


def fields_are_the_flow_of_their_rows(history: History) -> Findings:
    for job in history.jobs.values():
        energies = {row["step"]: row["turbulent_energy"] for row in job.rows()}
        for export in job.exports:
            found, shown = export["field_energy"], energies.get(export["step"])
            if found is not None and shown is not None:
                if not math.isclose(found, shown, rel_tol=ROW_TOLERANCE[job.precision]):
                    yield f"{job.name}: field {export['step']} has energy {found}, its row {shown}"


def undisturbed_runs(reference: History) -> dict[str, Job]:
    return {
        job.submission["case"]: job for job in reference.jobs.values()
        if job.final_exports and len(job.rows()) == job.last_step
        and len({attempt["layout_id"] for attempt in job.attempts()}) == 1
    }


def with_references(history: History, reference: History) -> Iterator[tuple[Job, Job]]:
    undisturbed = undisturbed_runs(reference)
    for job in history.jobs.values():
        if job.submission["case"] in undisturbed:
            yield job, undisturbed[job.submission["case"]]


def parting_step(job: Job, undisturbed: Job) -> int | None:
    """The save from which the job first went on in another layout than the undisturbed one's."""
    (layout,) = {attempt["layout_id"] for attempt in undisturbed.attempts()}
    return next((a["from_step"] for a in job.attempts() if a["layout_id"] != layout), None)


def steps_in_first_layout(job: Job, undisturbed: Job) -> int | None:
    """How many rows were shown before another layout showed any, if one did."""
    layout = undisturbed.attempts()[0]["layout_id"]
    lineages = (lineage for status in job.statuses for lineage in status.get("lineages", []))
    others = (int(entry["first_step"]) - 1 for entry in lineages if entry["layout_id"] != layout)
    return next(others, parting_step(job, undisturbed))


def the_reference_is_sound(history: History, reference: History) -> Findings:
    yield from (trouble["error"] for trouble in reference.events["trouble"])
    sound = undisturbed_runs(reference)
    for job in history.jobs.values():
        if job.submission["case"] not in sound:
            yield f"{job.name} has no undisturbed run that finished in one layout"


def fingerprints(export: Event, by_content: bool) -> dict[str, str]:
    return dict(export["files"] | (export["contents"] if by_content else {}))


def same_layout_gives_the_same_bits(history: History, reference: History) -> Findings:
    for job, undisturbed in with_references(history, reference):
        parting = parting_step(job, undisturbed)
        same = steps_in_first_layout(job, undisturbed)
        for row, expected in zip(job.rows()[:same], undisturbed.rows()):
            if row_bits(row) != row_bits(expected):
                wrong = ", ".join(name for name in row if row[name] != expected[name])
                yield f"{job.name} leaves the undisturbed run at step {row['step']}, in {wrong}"
                break
        if parting is None and job.last_step not in (None, undisturbed.last_step):
            yield f"{job.name} ended at step {job.last_step}, not {undisturbed.last_step}"
        # An HDF5 file holds the case, which may name a parent, and the build.
        builds = {status["build"] for status in job.statuses + undisturbed.statuses} - {None}
        by_content = PARENT in job.submission["case"] or len(builds) > 1
        wanted = fingerprints(undisturbed.final_exports[0], by_content)
        for export in job.final_exports if parting is None else []:
            found = fingerprints(export, by_content)
            names = sorted(n for n in found | wanted if found.get(n) != wanted.get(n))
            if names:
                yield f"{job.name} differs from the undisturbed run in {', '.join(names)}"


def archives_hold_every_snapshot(history: History, reference: History) -> Findings:
    for job, undisturbed in with_references(history, reference):
        for archive, calm in zip(job.events["archive"], undisturbed.events["archive"]):
            if archive["exit"] != 0:
                yield f"{job.name}: `archive` exited with {archive['exit']}: {archive['error']}"
            elif archive["files"] != calm["files"] or not calm["files"]:
                yield f"{job.name}: its archive differs, and holds {sorted(archive['files'])}"


def horizon(rows: list[Row], parting: int) -> int:
    travelled = list(itertools.accumulate(row["cfl"] for row in rows[parting:]))
    return parting + max(HORIZON_STEPS, bisect.bisect(travelled, HORIZON_CFL))


def layout_differences(job: Job, undisturbed: Job) -> Iterator[tuple[float, str]]:
    """Differences within the horizon, relative to the bulk velocity or to a larger value."""
    if (parting := parting_step(job, undisturbed)) is None:
        return
    expected_rows = undisturbed.rows()
    last = horizon(expected_rows, parting)
    pairs = [
        (row[name], expected[name], f"{name} at step {row['step']}")
        for row, expected in zip(job.rows()[parting:last], expected_rows[parting:])
        for name in row
    ]
    for export in job.final_exports if last >= len(expected_rows) else []:
        for name, profile in undisturbed.final_exports[0]["profiles"].items():
            pairs += zip(export["profiles"][name], profile, itertools.repeat(name))
    bulk = abs(expected_rows[-1]["bulk_velocity"])
    for found, wanted, what in pairs:
        if not math.isnan(wanted):
            yield abs(found - wanted) / max(bulk, abs(wanted)), what


def other_layouts_agree(history: History, reference: History) -> Findings:
    for job, undisturbed in with_references(history, reference):
        for difference, what in layout_differences(job, undisturbed):
            if not difference <= TOLERANCE[job.precision]:
                yield f"{job.name}: after a change of layout, {what} is out by {difference:.1e}"
                break


def another_layout_carries_on_the_flow_shown(history: History, reference: History) -> Findings:
    """However far back its save was, a new layout's first row follows from the last one shown."""
    for job, undisturbed in with_references(history, reference):
        if (same := steps_in_first_layout(job, undisturbed)) is None:
            continue
        for row, expected in zip(job.rows()[same:same + 1], undisturbed.rows()[same:]):
            found, wanted = row["turbulent_energy"], expected["turbulent_energy"]
            if not math.isclose(found, wanted, rel_tol=2 * ROW_TOLERANCE[job.precision]):
                yield f"{job.name} jumps to energy {found} at step {row['step']}, from {wanted}"


def steps_never_go_backwards(history: History) -> Findings:
    for job in history.jobs.values():
        answers = job.statuses + job.events["page"]
        watched = [
            {"end": event["end"], "step": event["rows"][-1]["step"]}
            for event in job.events["watch"] if event["rows"]
        ]
        for name, seen in (("step", answers + watched), ("saved_step", answers)):
            highest = highest_before(seen, name)
            for answer in answers:
                if answer[name] < (before := highest(answer["begin"])):
                    yield (
                        f"{job.name}: {answer['via']} gave {name} {answer[name]} after {before} "
                        f"had been seen, {history.when(answer['begin'])}"
                    )


def each_step_is_reported_once(history: History) -> Findings:
    for job in history.jobs.values():
        for stream, first in {e["stream"]: e["first"] for e in job.events["watch"]}.items():
            for wanted, row in enumerate(job.rows(stream), first):
                if row["step"] != wanted:
                    yield f"{job.name}: `watch` showed step {row['step']} where {wanted} was due"
                    break
        for end in job.events["watch_end"] if job.last_step else []:
            reached = end["first"] - 1 + len(job.rows(end["stream"]))
            if end["exit"] != 0 or reached != job.last_step:
                yield f"{job.name}: `watch` exited with {end['exit']} after step {reached}"
        for page in job.events["page"]:
            steps = [row["step"] for row in page["rows"]]
            due = range(page["first"], page["step"] + 1)
            if steps != list(due[: max(1, len(steps))]):
                yield f"{job.name}: asked from {page['first']} of {page['step']}, it gave {steps}"
        shown: dict[float, bytes] = {}
        for event in job.events["watch"] + job.events["page"]:
            for row in event["rows"]:
                if shown.setdefault(row["step"], row_bits(row)) != row_bits(row):
                    yield f"{job.name}: step {row['step']} was shown with two sets of values"
        for earlier, row in itertools.pairwise(job.rows()):
            if not math.isclose(earlier["time"] + row["dt"], row["time"], rel_tol=1e-12):
                yield f"{job.name}: the time jumps at step {row['step']}"


def pauses_when_too_few_remain(history: History, notice: float = NOTICE_SECONDS) -> Findings:
    for job in history.jobs.values():
        least = job.submission["min_workers"]
        if job.submission["pinned"] and len({a["layout_id"] for a in job.attempts()}) > 1:
            yield f"{job.name} left its pinned layout"
        for attempt in job.attempts():
            if attempt["workers"] < least:
                yield f"{job.name} ran on {attempt['workers']} workers, and needs {least}"
        for status in job.statuses:
            if status["state"] == "paused" and not status["reason"]:
                yield f"{job.name} is paused and does not say why"
        for start, end in history.spells_short_of(history.workers, least):
            late = within(job.statuses, start + notice, end)
            for status in late:
                waiting = "paused" if status["attempt"] else status["state"]
                if status["state"] not in (waiting, "finished"):
                    yield f"{job.name} is {status['state']} with too few workers"
            if len({status["step"] for status in late}) > 1:
                yield f"{job.name} went on stepping with too few workers {history.when(start)}"


def healthy(nodes: Event) -> int:
    return sum(state != "down" for state in nodes["workers"].values())


def refuses_what_cannot_be_placed(history: History, notice: float = NOTICE_SECONDS) -> Findings:
    first_tries = {event["request"]: event for event in reversed(history.events["submit"])}
    for submission in history.events["submit"]:
        least, begin, end = submission["min_workers"], submission["begin"], submission["end"]
        label = f"a job for {least} workers {history.when(begin)}"
        # A retry is answered with its job, which an earlier try may have made.
        if submission["exit"] == 0 and submission is first_tries[submission["request"]]:
            for start, stop in history.spells_short_of(history.workers, least):
                listings = within(history.events["nodes"], start, begin)
                known = any(healthy(listing) < least for listing in listings)
                if end <= stop and (known or begin > start + notice):
                    yield f"{label} was accepted, with fewer than that healthy"
        if submission["exit"] == 3:
            near = [fault for fault in history.faults if fault.overlaps(begin - notice, end + 1)]
            if len(history.workers.difference(*(fault.nodes for fault in near))) >= least:
                yield f"{label} was refused, though enough were healthy: {submission['error']}"
        if submission["exit"] not in (0, 1, 3):
            yield f"{label} got exit status {submission['exit']}: {submission['error']}"


def submissions_run_exactly_once(history: History) -> Findings:
    made: dict[str, set[str]] = defaultdict(set)
    owners: dict[str, set[str]] = defaultdict(set)
    pairs = [(e["job"], e["request"]) for e in history.events["submit"] if e["job"]]
    exits: dict[str, set[int]] = defaultdict(set)
    for submission in history.events["submit"]:
        exits[submission["request"]].add(submission["exit"])
    pairs += [(n, r) for e in history.events["queue"] for n, r in e["jobs"].items() if r in exits]
    for number, request in pairs:
        made[request].add(number)
        owners[number].add(request)
    yield from (f"one request made jobs {sorted(jobs)}" for jobs in made.values() if len(jobs) > 1)
    yield from (f"job {n} was given to two requests" for n, r in owners.items() if len(r) > 1)
    yield from (f"a refusal made job {made[r]}" for r, e in exits.items() if e == {3} and r in made)
    deletions = [e for e in history.events["command"] if e["words"][0] == "delete"]
    for number, job in history.jobs.items():
        deleted = min((e["begin"] for e in deletions if e["words"][1] == number), default=math.inf)
        life = (job.submission["end"], deleted)
        unlisted = [e for e in within(history.events["queue"], *life) if number not in e["jobs"]]
        unknown = [
            e for e in within(job.events["unanswered"], *life)
            if e.get("code") == 404 or e.get("exit") == 2
        ]
        if missing := unlisted + unknown:
            yield f"{job.name} was acknowledged, and is gone {history.when(missing[0]['begin'])}"


def nothing_is_shown_without_a_quorum(history: History) -> Findings:
    answers = [e for kind in ("status", "page", "nodes", "queue") for e in history.events[kind]]
    answers += [e for e in history.events["submit"] if e["exit"] == 0]
    majority = len(history.coordinators) // 2 + 1
    for start, end in history.spells_short_of(history.coordinators, majority):
        for answer in within(answers, start, end):
            yield f"a client got a {answer['kind']} without a quorum, {history.when(start)}"
        refusals = within(history.events["unanswered"], start + 20, end)
        told = [event["error"] for event in refusals if event.get("code") == 503]
        if told and "quorum" not in told[-1]:
            yield f"clients were not told that there was no quorum, but {told[-1]}"
    for name in history.coordinators:
        for start, end in history.spells_short_of(frozenset([name]), 1):
            if any(answer.get("via") == name for answer in within(answers, start, end)):
                yield f"{name} answered while it was cut off {history.when(start)}"


def a_job_goes_on_or_says_why_not(history: History, notice: float = NOTICE_SECONDS) -> Findings:
    for job in history.jobs.values():
        for status in standstills(history, job, notice):
            label = f"{job.name} stood at step {status['step']} for {notice:.0f} s"
            sound = sound_workers_at_hand(history, status, notice)
            if not status["reason"] and not status["warnings"]:
                yield f"{label}, and did not say why"
            elif status["state"] != "queued" and len(sound) >= status["wanted_workers"]:
                yield f"{label}, though it could have had {', '.join(sorted(sound))}"


def only_faulty_machines_get_strikes(history: History) -> Findings:
    for listing in history.events["nodes"]:
        flips = (f for f in history.faults if f.kind == "flip" and f.start <= listing["end"])
        for name in set(listing.get("blamed", [])).difference(*(flip.nodes for flip in flips)):
            yield f"{name} got a strike, though it had given no wrong bit"


def every_job_finishes(history: History) -> Findings:
    if not history.jobs or not history.events["finish"]:
        yield "the record has no job, or no end"
    for trouble in history.events["trouble"]:
        yield f"{history.when(trouble['begin'])}: {trouble['error']}"
    for job in history.jobs.values():
        if job.orders("cancel") and job.statuses[-1]["state"] == "cancelled":
            continue
        if job.last_step is None:
            last = job.statuses[-1] if job.statuses else {}
            yield f"{job.name} did not finish: {last.get('state')}, {last.get('reason')}"
        elif not job.final_exports or job.events["export"][-1]["exit"] != 0:
            errors = [export["error"] for export in job.events["export"]]
            yield f"{job.name} finished, but its results cannot be had: {errors[-1:]}"


COMPARISONS = (
    the_reference_is_sound,
    same_layout_gives_the_same_bits,
    archives_hold_every_snapshot,
    other_layouts_agree,
    another_layout_carries_on_the_flow_shown,
)
CHECKS: tuple[Callable[[History], Findings], ...] = (
    resumes_from_the_latest_save,
    exports_hold_the_latest_save,
    fields_are_the_flow_of_their_rows,
    steps_never_go_backwards,
    each_step_is_reported_once,
    pauses_when_too_few_remain,
    refuses_what_cannot_be_placed,
    submissions_run_exactly_once,
    nothing_is_shown_without_a_quorum,
    a_job_goes_on_or_says_why_not,
    only_faulty_machines_get_strikes,
    every_job_finishes,
)
