"""A user's two ways to a cluster, the commands and the HTTP API, with every exchange recorded."""

import contextlib
import csv
import hashlib
import http.client
import json
import os
import select
import ssl
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

from fields import content_digest, energy_of
from recipes import PARENT, Recipe
from record import Event, Recorder, rows_digest

STATUS_FIELDS = (
    "state reason waits step saved_step attempt workers min_workers layout layout_id protection "
    "wanted_workers time saved_time build"
).split()
BULKY_FIELDS = ("history", "lineages", "nodes", "warnings", "last_save", "stragglers")
PROFILES = ("u_mean", "uu", "vv", "ww", "uv")
# These two tell of the job's history and pace, so they differ from run to run.
UNREPEATABLE_FILES = (".millrace-job", ".millrace-history", "summary.json", "report.html")
COMMAND_SECONDS = 900


def status_fields(status: dict[str, Any], previous: dict[str, Any]) -> dict[str, Any]:
    """Keeps the record small by leaving out long fields that have not changed."""
    changed = [name for name in BULKY_FIELDS if status[name] != previous.get(name)]
    previous.update(status)
    return {name: status.get(name) for name in STATUS_FIELDS + changed}


def read_table(path: Path) -> list[dict[str, float]]:
    with path.open() as file:
        return [{name: float(text) for name, text in row.items()} for row in csv.DictReader(file)]


def digests(folder: Path) -> dict[str, str]:
    files = {}
    for path in sorted(folder.rglob("*")):
        if path.is_file() and path.name not in UNREPEATABLE_FILES:
            with path.open("rb") as file:
                digest = hashlib.file_digest(file, "sha256").hexdigest()
            files[str(path.relative_to(folder))] = digest
    return files


def describe_export(folder: Path) -> dict[str, Any]:
    files = digests(folder)
    summary = json.loads((folder / "summary.json").read_text())
    rows, statistics, probes = (
        read_table(folder / name) if name in files else []
        for name in ("diagnostics.csv", "statistics.csv", "probes.csv")
    )
    return {
        "step": summary["steps"],
        "files": files,
        "contents": {name: content_digest(folder / name) for name in files if name.endswith(".h5")},
        "field_energy": energy_of(folder / "final.h5") if "final.h5" in files else None,
        "rows": len(rows),
        "rows_digest": rows_digest(rows),
        "profiles": {name: [row[name] for row in statistics] for name in PROFILES},
        "probe_steps": [int(row["step"]) for row in probes],
    }


class Commands:
    """One user at the command line."""

    def __init__(self, binary: Path, cluster: Path, scratch: Path, recorder: Recorder) -> None:
        self.binary, self.cluster, self.scratch, self.recorder = binary, cluster, scratch, recorder
        self.parent = ""  # the job that a recipe's PARENT stands for
        self._statuses: dict[str, dict[str, Any]] = {}

    def _line(self, *words: object) -> list[str]:
        return [str(word) for word in (self.binary, *words, "--cluster", self.cluster)]

    def _run(self, *words: object) -> subprocess.CompletedProcess[str]:
        line = self._line(*words)
        try:
            return subprocess.run(line, capture_output=True, text=True, timeout=COMMAND_SECONDS)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(line, -9, "", "the command hung")

    def _write(
        self, kind: str, begin: float, done: subprocess.CompletedProcess[str], **fields: Any
    ) -> Event:
        error = done.stderr[-600:] if done.returncode else ""
        return self.recorder.write(kind, begin, exit=done.returncode, error=error, **fields)

    def command(self, *words: object) -> bool:
        begin, done = time.time(), self._run(*words)
        said = done.stdout if words[0] != "user" else ""  # which may print a token
        self._write("command", begin, done, words=list(map(str, words)), said=said)
        return done.returncode == 0

    def _interrupt(self, seconds: float, *words: object) -> None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(self._line(*words), capture_output=True, timeout=seconds)

    def submit(self, recipe: Recipe, request: str, patience: float | None = None) -> Event:
        """The file is named after the request, so that the queue shows which request made a job.

        With `patience`, a first try is killed after so many seconds.
        """
        case = self.scratch / f"{request}.toml"
        case.write_text(recipe.text().replace(PARENT, self.parent))
        words = ("submit", case, "--request-id", request)
        if patience is not None:
            self._interrupt(patience, *words)
        begin, done = time.time(), self._run(*words)
        return self._write(
            "submit", begin, done, request=request, job=done.stdout.strip() or None,
            recipe=recipe.name, case=recipe.text(), min_workers=recipe.min_workers,
            pinned=recipe.pinned,
        )

    def status(self, job: str) -> Event | None:
        begin, done = time.time(), self._run("status", job, "--json")
        if done.returncode:
            self._write("unanswered", begin, done, via="command", job=job)
            return None
        fields = status_fields(json.loads(done.stdout), self._statuses.setdefault(job, {}))
        return self.recorder.write("status", begin, via="command", job=job, **fields)

    def queue(self) -> Event | None:
        begin, done = time.time(), self._run("queue", "--json")
        if done.returncode:
            return None
        jobs = {job["job"]: Path(job["file_name"]).stem for job in json.loads(done.stdout)}
        return self.recorder.write("queue", begin, via="command", jobs=jobs)

    def export(self, job: str, *options: str) -> bool:
        with tempfile.TemporaryDirectory(dir=self.scratch) as folder:
            return self.export_into(Path(folder), job, *options)

    def export_into(self, folder: Path, job: str, *options: str) -> bool:
        begin, done = time.time(), self._run("export", job, "--out", folder, *options)
        found = {"left": digests(folder)} if done.returncode else describe_export(folder)
        self._write("export", begin, done, job=job, **found)
        return done.returncode == 0

    def kill_an_export(self, folder: Path, job: str, seconds: float) -> None:
        begin = time.time()
        self._interrupt(seconds, "export", job, "--out", folder)
        self.recorder.write("killed_export", begin, job=job, left=digests(folder))

    def archive(self, job: str, patience: float | None) -> None:
        """With `patience`, a first try is killed after so many seconds."""
        with tempfile.TemporaryDirectory(dir=self.scratch) as folder:
            if patience is not None:
                self._interrupt(patience, "archive", job, "--out", folder)
            begin, done = time.time(), self._run("archive", job, "--out", folder)
            files = {name.partition("/")[2]: d for name, d in digests(Path(folder)).items()}
            self._write("archive", begin, done, job=job, files=files)

    def watch(self, job: str, first: int, stream: str, give_up: threading.Event) -> None:
        """Runs one `watch` to the job's end. It must find its own way through every fault."""
        begin, pending = time.time(), b""
        line = self._line("watch", job, "--json", "--from", first)
        with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            assert process.stdout
            while not give_up.is_set():
                if not select.select([process.stdout], [], [], 1)[0]:
                    continue
                if not (data := os.read(process.stdout.fileno(), 1 << 20)):
                    break
                *lines, pending = (pending + data).split(b"\n")
                rows = [json.loads(text) for text in lines]
                self.recorder.write("watch", begin, job=job, stream=stream, first=first, rows=rows)
            else:
                process.kill()
        self.recorder.write(
            "watch_end", begin, job=job, stream=stream, first=first, exit=process.returncode
        )


class Coordinator:
    """Asks one coordinator only, leader or not, as a client that has just moved to it would."""

    def __init__(self, cluster: Path, name: str, address: str, recorder: Recorder) -> None:
        self.name, self._recorder = name, recorder
        self._headers = {"Authorization": "Bearer " + (cluster / "token").read_text().strip()}
        self._authority, self._address = cluster / "ca.pem", address
        self._connection = self._connect()

    def _connect(self) -> http.client.HTTPSConnection:
        context = ssl.create_default_context(cafile=self._authority)
        return http.client.HTTPSConnection(self._address, context=context, timeout=5)

    def _hang_up(self, error: Exception) -> None:
        self._connection.close()
        if isinstance(error, ssl.SSLCertVerificationError):  # it may have been renewed
            self._connection = self._connect()

    def close(self) -> None:
        self._connection.close()

    def get(self, path: str, job: str | None = None) -> Any:
        return self.send("GET", path, None, job)

    def send(self, method: str, path: str, sent: bytes | None, job: str | None = None) -> Any:
        """Gives the answer, or records why there was none and gives None."""
        begin, code = time.time(), None
        try:
            self._connection.request(method, path, sent, self._headers)
            response = self._connection.getresponse()
            code, body = response.status, response.read().decode()
            if code == 200:
                return json.loads(body)
        except (OSError, http.client.HTTPException) as error:
            self._hang_up(error)
            body = repr(error)
        self._recorder.write("unanswered", begin, via=self.name, job=job, code=code, error=body)
        return None

    def try_token(self, user: str, number: int, token: str) -> None:
        """Records whether it takes the token that this user was given at that turn."""
        begin = time.time()
        try:
            headers = {"Authorization": f"Bearer {token}"}
            self._connection.request("GET", "/v1/usage", headers=headers)
            (response := self._connection.getresponse()).read()
        except (OSError, http.client.HTTPException) as error:
            self._hang_up(error)
            return
        code = response.status
        self._recorder.write("token", begin, via=self.name, user=user, number=number, code=code)

    def page(self, job: str, first: int, wait: int = 0) -> Event | None:
        begin = time.time()
        if page := self.get(f"/v1/jobs/{job}/rows?from={first}&limit=2&wait={wait}", job):
            return self._recorder.write("page", begin, via=self.name, job=job, first=first, **page)
        return None
