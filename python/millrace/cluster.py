"""Clusters and their jobs."""

from __future__ import annotations

import itertools
import json
import math
import os
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Union

from .program import BadInput, Error, JobFailed, StrPath, assignments, call, options, toml
from .results import Results, export_options, results_in, with_commas

# Long enough for coordinators to start again after a power cut.
LONGEST_OUTAGE_SECONDS = 600
LONGEST_POLL_SECONDS = 2

# A mapping is a status, as from Cluster.queue.
JobOrId = Union["Job", str, int, Mapping[str, Any]]


def run(
    case: StrPath,
    out: StrPath,
    *,
    set: Mapping[str, object] | None = None,
    workers: int | None = None,
    threads: int | None = None,
) -> Results:
    """Runs a case on this machine, or resumes it, as `millrace run` does."""
    call("run", assignments(set) + options(out=out, workers=workers, threads=threads), case)
    return Results(out)


def plan(
    case: StrPath, *, set: Mapping[str, object] | None = None, workers: int | None = None
) -> dict[str, Any]:
    """What a case will need, as `millrace plan --json` gives."""
    flags = assignments(set) + options(workers=workers, json=True)
    return dict(json.loads(call("plan", flags, case)))


class Cluster:
    """The cluster of a folder, by default that of $MILLRACE_CLUSTER."""

    def __init__(self, folder: StrPath | None = None) -> None:
        self.folder = None if folder is None else os.path.abspath(folder)

    def __repr__(self) -> str:
        return f"Cluster({self.folder!r})"

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Cluster) and self._place() == other._place()

    def __hash__(self) -> int:
        return hash(self._place())

    def _place(self) -> str:
        return os.path.realpath(self.folder or os.environ.get("MILLRACE_CLUSTER") or "")

    def submit(
        self,
        case: StrPath,
        *,
        set: Mapping[str, object] | None = None,
        workers: int | None = None,
        after: Job | str | None = None,
        request_id: str | None = None,
    ) -> Job:
        """Queues a case file. `set` overrides keys, as in {"flow.re_bulk": 5600}."""
        return self.sweep(case, {}, set=set, workers=workers, after=after, request_id=request_id)[0]

    def sweep(
        self,
        case: StrPath,
        values: Mapping[str, Iterable[object]],
        *,
        set: Mapping[str, object] | None = None,
        workers: int | None = None,
        after: Job | str | None = None,
        request_id: str | None = None,
    ) -> list[Job]:
        """Queues a job for each combination of the keys' values. The last key varies fastest."""
        if any(isinstance(some, str) for some in values.values()):
            raise TypeError("give a list of values for each key")
        lists = {key: list(some) for key, some in values.items()}
        flags = [f"--sweep={key}=" + ",".join(map(toml, some)) for key, some in lists.items()]
        after_id = None if after is None else self._id_of(after)
        flags += assignments(set) + options(workers=workers, after=after_id, request_id=request_id)
        ids = self._call("submit", flags, case).split()
        combinations = itertools.product(*lists.values())
        return [Job(self, id, dict(zip(lists, own))) for id, own in zip(ids, combinations)]

    def job(self, id: str | int) -> Job:
        return Job(self, str(id))

    def queue(
        self,
        *,
        state: str | Iterable[str] | None = None,
        user: str | None = None,
        mine: bool = False,
        search: str | None = None,
    ) -> list[dict[str, Any]]:
        """A short status for each job that passes the filters, as `millrace queue --json` gives."""
        return self._list("queue", state=with_commas(state), user=user, mine=mine, search=search)

    def nodes(
        self,
        *,
        state: str | Iterable[str] | None = None,
        job: JobOrId | None = None,
        rack: str | None = None,
        search: str | None = None,
    ) -> list[dict[str, Any]]:
        """The workers and coordinators that pass the filters."""
        id = None if job is None else self._id_of(job)
        return self._list("nodes", state=with_commas(state), job=id, rack=rack, search=search)

    def usage(self) -> list[dict[str, Any]]:
        """Each user's machine-hours."""
        return self._list("usage")

    def cancel(self, jobs: JobOrId | Iterable[JobOrId]) -> None:
        """If one is unknown or another's, it cancels the rest and then raises BadInput."""
        self._order_all("cancel", jobs)

    def delete(self, jobs: JobOrId | Iterable[JobOrId]) -> None:
        """If one is unknown or another's, it deletes the rest and then raises BadInput."""
        self._order_all("delete", jobs)

    def unpack(self, place: StrPath, *, workers: int | None = None) -> Job:
        """Makes a job of a pack or a kept copy."""
        return Job(self, self._call("unpack", options(workers=workers), place).strip())

    def wait(self, jobs: Sequence[Job], timeout: float = math.inf) -> None:
        """Returns once all have finished, waiting through pauses and the loss of coordinators.

        Raises JobFailed as soon as one has failed or been cancelled, and TimeoutError after
        `timeout` seconds. The other jobs go on.
        """
        began = heard = time.monotonic()
        left = list(jobs)
        owner = None  # of all that are left, once that is known
        while True:
            try:
                listed = self.queue(user=owner) if left[1:] else []
                known = {self.job(status["job"]): status for status in listed}
                users = {known[job]["user"] for job in left if job in known}
                owner = users.pop() if len(users) == 1 else None
                left = [job for job in left if not has_finished(known.get(job) or job.status())]
                heard = time.monotonic()
            except (BadInput, JobFailed):
                raise
            except Error:
                if heard == began or time.monotonic() - heard > LONGEST_OUTAGE_SECONDS:
                    raise
            waited = time.monotonic() - began
            if not left:
                return
            if waited >= timeout:
                raise TimeoutError(f"job {left[0].id} has not finished after {timeout} s")
            time.sleep(min(0.02 + waited / 20, LONGEST_POLL_SECONDS, timeout - waited))

    def _id_of(self, job: JobOrId) -> str:
        """Ids repeat between clusters, but dates of submission do not."""
        if isinstance(job, Job):
            return job.id if job.cluster == self else self._id_of(job.status())
        if not isinstance(job, Mapping):
            return str(job)
        if "submitted" in job:
            try:
                submitted = self.job(job["job"]).status()["submitted"]
            except BadInput:  # the command will say so, once it has dealt with the rest
                submitted = job["submitted"]
            if submitted != job["submitted"]:
                raise BadInput(f"that job {job['job']} is of another cluster than {self}")
        return str(job["job"])

    def _list(self, command: str, **filters: object) -> list[dict[str, Any]]:
        return list(json.loads(self._call(command, options(json=True, **filters))))

    def _order_all(self, command: str, jobs: JobOrId | Iterable[JobOrId]) -> None:
        # The id "12" is not jobs 1 and 2.
        several = [jobs] if isinstance(jobs, (Job, str, int, Mapping)) else jobs
        if ids := [self._id_of(job) for job in several]:
            self._call(command, [], *ids)

    def _call(self, command: str, flags: list[str], *operands: StrPath) -> str:
        return call(command, flags + options(cluster=self.folder), *operands)


def has_finished(status: Mapping[str, Any]) -> bool:
    if status["state"] in ("failed", "cancelled"):
        raise JobFailed(f"job {status['job']} is {status['state']}: {status['reason']}")
    return bool(status["state"] == "finished")


@dataclass(frozen=True)
class Job:
    """A job of a cluster. Each method does what the command of its name does."""

    cluster: Cluster = field(repr=False, hash=False)
    id: str
    values: Mapping[str, object] = field(default_factory=dict, compare=False)
    """Those of the keys that a sweep varied."""

    def status(self) -> dict[str, Any]:
        return dict(json.loads(self._call("status", ["--json"])))

    def logs(self) -> dict[str, Any]:
        return dict(json.loads(self._call("logs", ["--json"])))

    def wait(self, timeout: float = math.inf) -> Job:
        """See Cluster.wait."""
        self.cluster.wait([self], timeout)
        return self

    def export(self, out: StrPath, **choices: Any) -> Results:
        """With the choices that `results.export_options` takes."""
        return results_in(out, self._call("export", export_options(out, **choices)))

    def archive(
        self,
        out: StrPath,
        *,
        keep: bool = False,
        aligned: bool = False,
        staging: StrPath | None = None,
    ) -> Results:
        """Moves its snapshots and records into a folder within `out`, until the job ends."""
        flags = options(out=out, keep=keep, aligned=aligned, staging=staging)
        printed = self._call("archive", flags)
        name = f"job-{self.id}-{self.status()['submitted']:.0f}"
        return results_in(os.path.join(out, name), printed)

    def pack(self, out: StrPath, *, part: str | None = None) -> None:
        self._call("pack", options(out=out, part=part))

    def pause(self) -> None:
        self._call("pause", [])

    def resume(self, *, new_realisation: bool = False) -> None:
        self._call("resume", options(new_realisation=new_realisation))

    def resize(self, workers: int, *, min_workers: int | None = None) -> None:
        self._call("resize", options(workers=workers, min_workers=min_workers))

    def extend(self, *, end_time: float | None = None, steps: int | None = None) -> None:
        self._call("extend", options(end_time=end_time, steps=steps))

    def amend(self, set: Mapping[str, object]) -> None:
        self._call("amend", assignments(set))

    def cancel(self) -> None:
        self._call("cancel", [])

    def delete(self) -> None:
        self._call("delete", [])

    def _call(self, command: str, flags: list[str]) -> str:
        return self.cluster._call(command, flags, self.id)
