"""Each check must pass a sound record, and catch that record once it has been doctored."""

import math

import pytest

import promises
from check import broken_promises
from history import History
from record import Fault, read_faults, rows_digest
from time_limits import TIMED_CHECKS

STEPS = 30


def event(kind, at, **fields):
    return {"kind": kind, "begin": at, "end": at + 0.01, **fields}


class Story:
    """A job on w1 and w2. If disturbed, w1 crashes at step 15, and it goes on from step 10."""

    def __init__(self, disturbed=True, second_layout="a"):
        self.rows = [
            {"step": n, "time": n / 4, "dt": 0.25, "cfl": 2.0, "bulk_velocity": 1, "re_tau": 180}
            for n in range(1, STEPS + 1)
        ]
        first = {"attempt": 1, "from_step": 0, "layout_id": "a", "workers": 2, "date": 1}
        self.second = first | {
            "attempt": 2, "from_step": 10, "layout_id": second_layout, "date": 21, "cause": "w1"
        }
        history = [first, self.second] if disturbed else [first]
        self.faults = [Fault(20, 25, "crash", frozenset(["w1"]))] if disturbed else []
        self.submission = event(
            "submit", 1, request="r", job="1", exit=0, error="", recipe="plain", case="text",
            min_workers=2, pinned=False,
        )
        self.statuses = [
            self.status(5, "running", 5, 0, [first]),
            self.status(19, "running", 15, 10, [first]),
            self.status(22, "running", 15, 10, history),
            self.status(300, "running", 25, 20, history),
            self.status(400, "finished", STEPS, STEPS, history),
        ]
        self.page = event(
            "page", 23, job="1", via="c1", first=3, step=15, saved_step=10,
            rows=[dict(row) for row in self.rows[2:4]],
        )
        self.watch_end = event("watch_end", 401, job="1", stream="whole", first=1, exit=0)
        self.exports = [self.export(24, 10), self.export(402, STEPS), self.export(403, STEPS)]
        self.queue = event("queue", 404, jobs={"1": "r"})
        self.more = []

    @staticmethod
    def status(at, state, step, saved, history):
        return event(
            "status", at, job="1", via="c1", state=state, reason="", step=step, saved_step=saved,
            waits=False, attempt=len(history), history=history, nodes=["w1", "w2"],
        )

    @staticmethod
    def export(at, step):
        return event(
            "export", at, job="1", exit=0, error="", step=step, rows=step, probe_steps=[1, 2, 3],
            files={"final.h5": "f", "statistics.h5": "s"}, profiles={"uu": [0.01]},
        )

    def submit(self, at, **fields):
        self.more.append(self.submission | event("submit", at) | fields)

    def befall(self, start, end, kind, *nodes):
        self.faults.append(Fault(start, end, kind, frozenset(nodes)))

    def history(self):
        for export in self.exports:
            export.setdefault("rows_digest", rows_digest(self.rows[: export["step"]]))
        events = [
            event("start", 0, coordinators=["c1", "c2", "c3"]),
            event("nodes", 2, via="c1", workers={"w1": "busy", "w2": "busy", "w3": "idle"}),
            event("watch", 400, job="1", stream="whole", first=1, rows=self.rows),
            event("finish", 500),
            self.submission, self.page, self.watch_end, self.queue,
        ]
        return History(events + self.statuses + self.exports + self.more, self.faults)


def findings(story):
    return broken_promises(story.history(), Story(False).history(), timed=True)


def shortage_seen(story):
    story.befall(30, 60, "crash", "w1", "w2")
    workers = {"w1": "down", "w2": "down", "w3": "idle"}
    story.more.append(event("nodes", 31, via="c1", workers=workers))


def set_times(status, at):
    status.update(begin=at, end=at + 0.01)


DOCTORINGS = {
    "resumes_from_the_latest_save": [
        lambda s: s.second.update(from_step=0),
        lambda s: s.second.update(from_step=12),
        lambda s: s.statuses[3].update(saved_step=26),
    ],
    "exports_hold_the_latest_save": [
        lambda s: s.exports[0].update(step=5, rows=5),
        lambda s: s.exports[0].update(step=25, rows=25),
        lambda s: s.exports[0].update(rows=15),
        lambda s: s.exports[0].update(rows_digest="other"),
        lambda s: s.exports[0].update(probe_steps=[1, 2, 2, 3]),
        lambda s: s.exports[2].update(files={}),
    ],
    "the_reference_is_sound": [lambda s: s.submission.update(case="another")],
    "same_layout_gives_the_same_bits": [
        lambda s: (
            s.second.update(layout_id="b"),
            s.statuses[2].update(lineages=[{"layout_id": "b", "first_step": 16}]),
            s.rows[14].update(re_tau=math.nextafter(180, 181)),
        ),
        lambda s: s.rows[20].update(re_tau=math.nextafter(180, 181)),
        lambda s: [export["files"].update({"statistics.h5": "t"}) for export in s.exports],
        lambda s: [export["files"].pop("final.h5") for export in s.exports],
    ],
    "other_layouts_agree": [
        lambda s: (s.second.update(layout_id="b"), s.rows[20].update(bulk_velocity=1 + 2e-10)),
        lambda s: (s.second.update(layout_id="b"), s.rows[20].update(re_tau=math.nan)),
        lambda s: (s.second.update(layout_id="b"), s.exports[1].update(profiles={"uu": [0.0101]})),
    ],
    "steps_never_go_backwards": [
        lambda s: s.statuses[2].update(step=14),
        lambda s: s.page.update(saved_step=0),
    ],
    "each_step_is_reported_once": [
        lambda s: s.rows.pop(12),
        lambda s: s.rows.insert(12, s.rows[11]),
        lambda s: s.rows.pop(),
        lambda s: s.watch_end.update(exit=1),
        lambda s: s.page["rows"].pop(0),
        lambda s: s.page["rows"].clear(),
        lambda s: s.page["rows"][0].update(re_tau=181.0),
        lambda s: s.rows[20].update(time=5.3),
    ],
    "pauses_when_too_few_remain": [
        lambda s: s.befall(100, 350, "silence", "w1", "w2"),
        lambda s: s.second.update(workers=1),
        lambda s: s.statuses[3].update(state="paused"),
        lambda s: (s.submission.update(pinned=True), s.second.update(layout_id="b")),
    ],
    "refuses_what_cannot_be_placed": [
        lambda s: s.submit(200, request="big", job="2", min_workers=4),
        lambda s: (shortage_seen(s), s.submit(40, request="late", job="2")),
        lambda s: s.submit(200, request="small", job=None, exit=3),
    ],
    "submissions_run_exactly_once": [
        lambda s: s.submit(2, job="2"),
        lambda s: s.submit(200, request="other"),
        lambda s: s.queue["jobs"].update({"2": "r"}),
        lambda s: s.queue["jobs"].clear(),
        lambda s: s.more.append(event("unanswered", 50, job="1", code=404)),
    ],
    "nothing_is_shown_without_a_quorum": [
        lambda s: s.befall(290, 310, "crash", "c2", "c3"),
        lambda s: s.befall(290, 310, "silence", "c1"),
        lambda s: (
            s.befall(100, 200, "crash", "c2", "c3"),
            s.more.append(event("unanswered", 150, code=503, error="try c2")),
        ),
    ],
    "every_job_finishes": [
        lambda s: s.statuses[-1].update(state="failed"),
        lambda s: s.exports[-1].update(exit=1),
        lambda s: s.more.append(event("trouble", 50, error="a worker crashed")),
    ],
    "recovers_in_time": [
        lambda s: set_times(s.statuses[2], 31),
        lambda s: (
            set_times(s.statuses[2], 33),
            s.statuses.append(s.statuses[1] | event("status", 31, state="paused", reason="asked")),
        ),
    ],
    "only_lost_workers_cost_a_rollback": [
        lambda s: s.faults.clear(),
        lambda s: (s.faults.clear(), s.befall(17, 21.9, "pause", "w1")),
        lambda s: (s.faults.clear(), s.befall(20, 21, "crash", "c2")),
    ],
    "notices_a_shortage_in_time": [lambda s: s.befall(240, 310, "crash", "w1", "w2")],
}


def test_sound_records_pass():
    assert findings(Story()) == {}
    changed = Story(second_layout="b")
    changed.rows[20]["re_tau"] += 1e-11
    shortage_seen(changed)
    changed.submit(40, request="late", job=None, exit=3)
    assert findings(changed) == {}


@pytest.mark.parametrize(
    "check, doctor", [(check, doctor) for check, many in DOCTORINGS.items() for doctor in many]
)
def test_a_doctored_record_is_caught(check, doctor):
    story = Story()
    doctor(story)
    assert check in findings(story)


@pytest.mark.parametrize(
    "racks, paused_at, excused", [("abab", 35, True), ("abab", 46, False), ("aaaa", 35, False)]
)
def test_only_a_loss_beyond_the_protection_may_pause_a_job(racks, paused_at, excused):
    story, lost = Story(), ["w1", "w2", "w4", "w5"]
    workers = dict.fromkeys(lost, "busy") | dict.fromkeys(["w3", "w6", "w7", "w8"], "idle")
    story.more.append(event("nodes", 3, workers=workers, racks=dict(zip(lost, racks))))
    story.faults = [Fault(20, 49, "silence", frozenset(lost))]
    set_times(story.statuses[2], 50)
    paused = event("status", paused_at, state="paused", waits=True, reason="its save is away")
    story.statuses.append(story.statuses[1] | paused)
    assert ("recovers_in_time" not in findings(story)) == excused


def test_every_check_has_a_doctored_record():
    checks = promises.CHECKS + promises.COMPARISONS + TIMED_CHECKS
    assert {check.__name__ for check in checks} == set(DOCTORINGS)


def test_faults_can_be_listed_by_hand(tmp_path):
    path = tmp_path / "faults.txt"
    path.write_text("# by hand\n\n200 inf silence a,b lost power\n100 +5 pause c\n")
    assert read_faults(path) == [
        Fault(100, 105, "pause", frozenset("c")),
        Fault(200, math.inf, "silence", frozenset("ab"), "lost power"),
    ]
