"""Brings a field into the cluster while disks are lost, and then tests what `status` claims for it.

Its slabs and parts come out of order, so that they are waiting when a disk goes. Its jobs are
cancelled before they save, and so have nothing but what was brought.
"""

import array
import contextlib
import json
import shutil
from typing import Any

from injector import Injector, Stuck
from network import run
from recipes import SMALL_CASE, Recipe

NX, SLABS, NZ = 16, 26, 16  # each slab is one plane
CASE = SMALL_CASE | {
    "time": {"steps": 10**8},
    "checkpoint": {"every_seconds": 10**6},
    "initial": {"kind": "file", "path": "uploaded.h5"},
    "resources": {"workers": 2},
}
LARGE = {"grid": SMALL_CASE["grid"] | {"cells": [128, 64, 72]}, "resources": {"workers": 2}}
FIELD = {
    "grid": {
        "lx": 6.283, "lz": 3.142, "nx": NX, "nz": NZ,
        "y_faces": [2 * j / SLABS - 1 for j in range(SLABS + 1)],
    },
    "slabs": [{"y": [j, j + 1], "z": [0, NZ], "x": [0, NX]} for j in range(SLABS)],
}
SLAB = array.array("d", [1.0] * NX * NZ + [0.0] * 2 * NX * NZ).tobytes()


class Arrivals:
    def __init__(self, cluster: Injector) -> None:
        self.cluster = cluster
        self.pack = cluster.hosts.folder / "pack"
        self._last_rack = ""

    def upload(self) -> str:
        """Gives the job that starts from it."""
        upload = ""

        def send_missing(first: int) -> bool:
            nonlocal upload
            if not (opened := self._request("POST", "/v1/uploads", FIELD | {"resume": upload})):
                return False
            upload = opened["upload"]
            return all(
                self._request("PUT", f"/v1/uploads/{upload}/{slab}", SLAB) is not None
                for slab in range(max(first, opened["stored"]), SLABS)
            )

        self.cluster.until(lambda: send_missing(1), "a field could not be uploaded")
        self._lose_disks(1)
        self._request("PUT", f"/v1/uploads/{upload}/0", SLAB)  # as if nothing had happened
        made: dict[str, str] = {}

        def submit() -> bool:
            if send_missing(0):
                body = {"case": Recipe("", CASE).text(), "upload": upload, "request_id": upload}
                made.update(self._request("POST", "/v1/jobs", body) or {})
            return bool(made)

        self.cluster.until(submit, "an uploaded field started no job")
        return made["job"]

    def upload_by_parts(self) -> str:
        """Gives the job that starts from a field of several slabs."""
        folder = self.cluster.hosts.folder
        case, exported = folder / "case.toml", folder / "exported"
        case.write_text(Recipe("", SMALL_CASE | LARGE | {"time": {"steps": 1}}).text())
        self._command("watch", source := self._command("submit", case))
        self._command("export", source, "--out", exported)
        self._command("delete", source)

        initial = {"kind": "file", "path": str(exported / "final.h5")}
        case.write_text(Recipe("", CASE | LARGE | {"initial": initial}).text())
        words = "submit", case, "--request-id", f"parts-{source}", "--part"
        self._command(*words, "2/2")
        self._lose_disks(3)
        jobs = {self._command(*words, part) for part in ("1/2", "2/2")} - {""}
        shutil.rmtree(exported)
        if len(jobs) != 1:
            raise Stuck(f"after {self.cluster.note}, one field's parts made the jobs {jobs}")
        return jobs.pop()

    def unpack(self) -> str:
        """Gives the job that the last pack makes."""
        job = self._command("unpack", self.pack, "--part", "2/2")
        self._lose_disks(1)
        for part in "1/2", "2/2":
            if (other := self._command("unpack", self.pack, "--part", part)) != job:
                raise Stuck(f"after {self.cluster.note}, one pack made jobs {job} and {other}")
        return job

    def put_to_rest(self, job: str) -> str:
        """Gives it back once it is cancelled, and `status` claims its full protection."""
        self._command("cancel", job)
        self.cluster.until(
            lambda: self.cluster.is_whole() and self._losses_survived(job) == 3,
            f"job {job} did not get its full protection",
        )
        return job

    def test_the_claim_and_pack(self, job: str) -> None:
        """`pack` reads every shard, and checks it against its checksum."""
        self.put_to_rest(job)
        self._lose_disks(3)
        shutil.rmtree(self.pack, ignore_errors=True)
        for part in "1/2", "2/2":
            self._command("pack", job, "--out", self.pack, "--part", part)
        self._command("delete", job)

    def _losses_survived(self, job: str) -> int:
        status = self.cluster.ask("status", job)
        return int(status["protection"]["workers"]) if status and status["protection"] else 0

    def _lose_disks(self, count: int) -> None:
        """Outside the last loss's rack, where the fragments of the shards that it took are."""
        cluster = self.cluster
        others = [node for node in cluster.hosts.workers if node.rack != self._last_rack]
        victims = cluster.some(others, count)
        self._last_rack = victims[0].rack
        cluster.until(cluster.is_whole, "nodes or redundancy did not come back")
        with cluster.crashed(victims, wipe=True):
            cluster.sleep(0, 1)
        cluster.until(cluster.is_whole, "nodes or redundancy did not come back")

    def _command(self, *words: object) -> str:
        hosts = self.cluster.hosts
        try:
            return run(hosts.binary, *words, "--cluster", hosts.cluster).strip()
        except RuntimeError as error:
            raise Stuck(f"after {self.cluster.note}, {error}") from None

    def _request(self, method: str, path: str, body: dict[str, Any] | bytes) -> Any:
        """Gives the leader's answer, or None."""
        sent = body if isinstance(body, bytes) else json.dumps(body).encode()
        for coordinator in self.cluster.load.coordinators():
            with contextlib.closing(coordinator):
                if (answer := coordinator.send(method, path, sent)) is not None:
                    return answer
        return None
