"""Each check must pass a sound record, and catch that record once it has been doctored."""

import math

import pytest

import promises
from check import broken_promises
from orders import ORDER_CHECKS
from recipes import PARENT
from record import Fault, read_faults
from test_story import Story, event, findings, set_times
from time_limits import TIMED_CHECKS


def shortage_seen(story):
    story.befall(430, 460, "crash", "w1", "w2")
    workers = {"w1": "down", "w2": "down", "w3": "idle"}
    story.more.append(event("nodes", 431, via="c1", workers=workers))


def strike_seen(story):
    story.more.append(event("nodes", 30, workers={"w1": "idle"}, blamed=["w1"]))


def token_tried(story, code, *later):
    for at, verb in enumerate(["add", *later], 30):
        story.order(at, "user", verb, "ada")
    story.more.append(event("token", 40, via="c2", user="ada", number=0, code=code))


def second_job_on(story, names):
    story.submit(2, request="other", job="2")
    for at in 6, 18:
        story.more.append(story.statuses[0] | event("status", at, job="2", nodes=names))


def stands_still(story, full, warnings):
    story.befall(90, 290, "full", *full)
    story.more.append(event("nodes", 200, workers={"w1": "busy", "w2": "busy", "w3": "idle"}))
    story.more.append(story.statuses[2] | event("status", 250, warnings=warnings))


def last_step_shown_late(story):
    story.faults.clear()
    story.befall(21, 48, "pause", "c1", "c2", "c3")
    story.show(18, step=14, time=3.5)
    set_times(story.statuses[1], 51)
    story.second["date"] = 52
    set_times(story.statuses[2], 53)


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
    "fields_are_the_flow_of_their_rows": [
        lambda s: s.exports[0].update(field_energy=0.01 * (1 + 2e-8)),
        lambda s: s.exports[0].update(field_energy=math.nan),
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
    "archives_hold_every_snapshot": [
        lambda s: s.archive.update(exit=1),
        lambda s: s.archive["files"].clear(),
        lambda s: s.archive["files"].update({"step_5.h5": "b"}),
    ],
    "other_layouts_agree": [
        lambda s: (s.second.update(layout_id="b"), s.rows[20].update(bulk_velocity=1 + 2e-10)),
        lambda s: (s.second.update(layout_id="b"), s.rows[20].update(re_tau=math.nan)),
        lambda s: (s.second.update(layout_id="b"), s.exports[1].update(profiles={"uu": [0.0101]})),
    ],
    "another_layout_carries_on_the_flow_shown": [
        lambda s: (
            s.second.update(layout_id="b"),
            s.statuses[2].update(lineages=[{"layout_id": "b", "first_step": 16}]),
            s.rows[15].update(turbulent_energy=0.016001),
        )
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
        lambda s: (shortage_seen(s), s.submit(440, request="late", job="2")),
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
    "a_job_goes_on_or_says_why_not": [
        lambda s: stands_still(s, ["w2", "w3"], []),
        lambda s: stands_still(s, ["w2"], ["the disk is full"]),
    ],
    "only_faulty_machines_get_strikes": [
        lambda s: strike_seen(s),
        lambda s: (strike_seen(s), s.befall(20, 21, "flip", "w2")),
        lambda s: (strike_seen(s), s.befall(40, 41, "flip", "w1")),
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
        lambda s: (s.faults.clear(), s.befall(10, 60, "slow", "w1")),
        lambda s: last_step_shown_late(s),
        lambda s: (last_step_shown_late(s), s.befall(2, 3, "crash", "w1")),
    ],
    "acknowledged_orders_hold": [
        lambda s: s.order(6, "pause", "1"),
        lambda s: (s.order(6, "resume", "1"), s.show(7, state="paused", reason="asked")),
        lambda s: s.order(6, "resize", "1", "--workers", "3"),
        lambda s: s.order(6, "cancel", "1"),
        lambda s: s.order(301, "cancel", "1", said="Job 1 is cancelled"),
        lambda s: s.order(299, "cancel", "1", said="Job 1 is finished"),
        lambda s: (s.order(299, "cancel", "1"), s.statuses[3].update(state="cancelled")),
        lambda s: s.order(6, "extend", "1", "--steps", "40"),
        lambda s: s.order(403.5, "delete", "1"),
    ],
    "finished_means_saved": [
        lambda s: s.statuses[-1].update(saved_step=20),
        lambda s: s.more.append(s.statuses[-1] | event("status", 410, state="recovering")),
    ],
    "statuses_agree_with_the_rows": [
        lambda s: s.statuses[2].update(time=2.5),
        lambda s: s.statuses[2].update(saved_time=3.75),
    ],
    "a_worker_serves_one_job": [
        lambda s: second_job_on(s, ["w2", "w3"]),
        lambda s: s.statuses[3].update(nodes=["w2", "w2"]),
        lambda s: s.statuses[3].update(nodes=["w2", "w2"], workers=1),
        lambda s: (
            s.submission.update(min_workers=1), s.statuses[0].update(nodes=["w2", "w2"], workers=1)
        ),
        lambda s: (
            s.submission.update(min_workers=1),
            s.statuses.insert(3, s.statuses[2] | event("status", 100, step=16, time=4.0)),
            [status.update(nodes=["w2", "w2"], workers=1) for status in s.statuses[2:]],
        ),
    ],
    "exit_statuses_are_true": [
        lambda s: s.order(410, "delete", "1", exit=2),
        lambda s: s.more.append(event("command", 410, words=["delete", "1"], exit=2,
                                      error="a save of job 1 that is not fully protected")),
        lambda s: s.order(6, "pause", "1", exit=2),
        lambda s: s.order(6, "user", "remove", "ada", exit=2),
        lambda s: s.exports[0].update(exit=-11),
    ],
    "interrupted_exports_wait_and_leave_whole_files": [
        lambda s: s.exports[0].update(exit=1, left={".unfinished/final.h5.json": "n"}),
        lambda s: s.more.append(event("killed_export", 401, job="1", left={"final.h5": "half"})),
    ],
    "tokens_work_until_replaced_or_removed": [
        lambda s: token_tried(s, 401),
        lambda s: token_tried(s, 200, "add"),
        lambda s: token_tried(s, 200, "remove"),
    ],
    "a_spare_keeps_the_layout": [lambda s: s.statuses[2].update(workers=1)],
    "a_slow_link_gets_a_spare": [
        lambda s: (
            s.faults.clear(),
            s.befall(10, 60, "slow", "w1"),
            s.second.update(layout_id="b"),
            s.more.append(event("nodes", 15, workers={"w1": "busy", "w2": "busy", "w3": "idle"})),
        )
    ],
    "commands_fail_only_during_faults": [lambda s: s.order(200, "pause", "1", exit=1)],
    "notices_a_shortage_in_time": [lambda s: s.befall(240, 310, "crash", "w1", "w2")],
}


@pytest.mark.parametrize("waits", [False, True])
def test_pause_may_leave_steps_unsaved_only_if_its_job_waits_for_lost_machines(waits):
    story = Story()
    story.befall(100, 290, "crash", "w1", "w2")
    story.show(199, state="paused" if waits else "running", waits=waits)
    story.order(200, "pause", "1", exit=1)
    story.more[-1]["error"] = "with steps 11 to 15 shown but not saved"
    assert ("commands_fail_only_during_faults" in findings(story)) is not waits


def test_a_sound_change_of_layout_and_a_due_refusal_pass():
    changed = Story(second_layout="b")
    changed.rows[20]["re_tau"] += 1e-11
    shortage_seen(changed)
    changed.submit(440, request="late", job=None, exit=3)
    assert findings(changed) == {}


def test_a_job_may_wait_for_room_that_no_machine_has_if_it_says_so():
    story = Story()
    stands_still(story, ["w2", "w3"], ["the disk is full"])
    assert findings(story) == {}


def test_a_machine_that_erred_may_get_a_strike():
    story = Story()
    story.befall(20, 21, "flip", "w1")
    strike_seen(story)
    assert findings(story) == {}


def test_a_crash_costs_a_rollback_though_its_last_step_is_shown_much_later():
    story = Story()
    last_step_shown_late(story)
    story.befall(20, 20.5, "crash", "w1", "w2")
    assert "only_lost_workers_cost_a_rollback" not in findings(story)


def test_sound_orders_pass():
    story = Story()
    story.order(6, "pause", "1")
    story.show(7, state="paused", reason="asked", step=5, saved_step=0, time=1.25, saved_time=0)
    story.order(8, "resume", "1")
    story.order(21, "resize", "1", "--workers", "3", exit=1)
    story.order(399, "pause", "1", exit=2)
    story.order(399.5, "cancel", "1", said="Job 1 is finished")
    story.order(410, "delete", "1")
    token_tried(story, 401, "remove")
    story.more.append(event("killed_export", 401, job="1", left={".unfinished/final.h5.part": "p"}))
    assert findings(story) == {}


@pytest.mark.parametrize(
    "check, doctor", [(check, doctor) for check, many in DOCTORINGS.items() for doctor in many]
)
def test_a_doctored_record_is_caught(check, doctor):
    story = Story()
    doctor(story)
    assert check in findings(story)


@pytest.mark.parametrize("change", ["branch", "upgrade"])
@pytest.mark.parametrize("what, is_caught", [("files", False), ("contents", True)])
def test_hdf5_files_that_name_another_job_or_build_are_compared_by_content(change, what, is_caught):
    story, calm = Story(), Story(False)
    if change == "branch":
        story.submission["case"] = calm.submission["case"] = PARENT
    else:
        story.statuses[-1]["build"] = "b"
    for export in story.exports:
        export[what]["final.h5"] = "other"
    broken = broken_promises(story.history(), calm.history(), timed=True)
    assert ("same_layout_gives_the_same_bits" in broken) == is_caught


@pytest.mark.parametrize("node", ["w9", "c3"])
@pytest.mark.parametrize(
    "check", ["recovers_in_time", "only_lost_workers_cost_a_rollback", "a_slow_link_gets_a_spare",
              "commands_fail_only_during_faults", "a_job_goes_on_or_says_why_not"]
)
def test_a_fault_that_never_ends_lifts_no_later_limit(check, node):
    story = Story()
    DOCTORINGS[check][0](story)
    story.befall(-100, math.inf, "silence", node)
    assert check in findings(story)


@pytest.mark.parametrize("apart, is_excused", [(10, True), (100, False)])
def test_four_lasting_losses_excuse_a_failure_only_if_they_came_together(apart, is_excused):
    story = Story()
    story.order(450, "pause", "1", exit=1)
    lost = ["w4", "w5", "w6", "w7"]
    story.more.append(event("nodes", 1, workers=dict.fromkeys(lost, "down")))
    for number, name in enumerate(lost):
        story.befall(-100 - number * apart, math.inf, "silence", name)
    assert ("commands_fail_only_during_faults" not in findings(story)) == is_excused


def test_it_does_while_it_leaves_no_quorum():
    story = Story()
    story.order(450, "pause", "1", exit=1)
    story.befall(-100, math.inf, "silence", "c3")
    story.befall(380, math.inf, "other", "c2")
    assert findings(story) == {}


@pytest.mark.parametrize(
    "node, protection, is_excused", [("w9", 3, True), ("c3", 3, False), ("c3", 2, True)]
)
def test_delete_may_be_refused_only_while_protection_is_lower(node, protection, is_excused):
    story = Story()
    DOCTORINGS["exit_statuses_are_true"][1](story)
    story.befall(400, 405, "crash", node)
    story.more.append(event("nodes", 1, workers={"w9": "idle"}))
    claim = {"workers": protection, "rack": True}
    story.more.append(story.statuses[-1] | event("status", 406, protection=claim))
    assert ("exit_statuses_are_true" not in findings(story)) == is_excused


def test_every_check_has_a_doctored_record():
    checks = promises.CHECKS + promises.COMPARISONS + ORDER_CHECKS + TIMED_CHECKS
    assert {check.__name__ for check in checks} == set(DOCTORINGS)


def test_faults_can_be_listed_by_hand(tmp_path):
    path = tmp_path / "faults.txt"
    path.write_text("# by hand\n\n200 inf silence a,b lost power\n100 +5 pause c\n")
    assert read_faults(path) == [
        Fault(100, 105, "pause", frozenset("c")),
        Fault(200, math.inf, "silence", frozenset("ab"), "lost power"),
    ]
