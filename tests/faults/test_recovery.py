"""Which made-up recoveries `recovers_in_time` accepts. Each fault begins at 20 s."""

import math

import pytest

from record import Fault
from test_story import Story, event, findings, set_times

LOST = ["w1", "w2", "w4", "w5"]
FOR_THEM = "the save cannot be made whole until more of these machines return: w1, w2 and w4"


def is_late(story):
    return "recovers_in_time" in findings(story)


def loss(kind="crash", until=25, running=22, lost=("w1",), spares=1, racks="abab"):
    story = Story()
    idle = dict.fromkeys(["w3", "w6", "w7", "w8"][:spares], "idle")
    workers = dict.fromkeys(["w1", "w2", *lost], "busy") | idle
    story.more.append(event("nodes", 3, workers=workers, racks=dict(zip(LOST, racks))))
    story.faults = [Fault(20, until, kind, frozenset(lost))]
    set_times(story.statuses[2], running)
    return story


def great_loss(paused=35, running=105, reason=FOR_THEM, waits=True, spares=4, racks="abab"):
    """Four workers are silent until 100 s."""
    story = loss("silence", 100, running, LOST, spares, racks)
    story.show(paused, state="paused", waits=waits, reason=reason, workers=0)
    return story


@pytest.mark.parametrize(
    "kind, limit", [("crash", 10), ("solver", 10), ("silence", 12), ("pause", 12)]
)
@pytest.mark.parametrize("until", [21, 60, math.inf])
def test_each_kind_has_its_limit(kind, limit, until):
    assert not is_late(loss(kind, until, running=20 + limit - 0.1))
    assert is_late(loss(kind, until, running=20 + limit + 0.1))


def test_several_silent_workers_have_longer():
    both = {"lost": ("w1", "w2"), "spares": 2}
    assert not is_late(loss("silence", 60, running=44.9, **both))
    assert is_late(loss("silence", 60, running=45.1, **both))


def test_a_loss_beyond_the_protection_may_pause_the_job_in_time():
    assert not is_late(great_loss())
    assert is_late(great_loss(paused=46))


def test_the_loss_of_one_rack_may_not():
    assert is_late(great_loss(racks="aaaa"))


@pytest.mark.parametrize(
    "reason, waits", [("a disk is full", True), ("it waits for w11", True), (FOR_THEM, False)]
)
def test_an_unrelated_pause_is_no_excuse(reason, waits):
    assert is_late(great_loss(reason=reason, waits=waits))


@pytest.mark.parametrize("spares", [0, 4])
def test_returned_machines_need_no_spare(spares):
    assert not is_late(great_loss(running=124, spares=spares))
    assert is_late(great_loss(running=126, spares=spares))


def test_a_job_without_a_spare_has_only_the_limit_after_the_return():
    assert not is_late(loss(until=60, running=69, spares=0))
    assert is_late(loss(until=60, running=71, spares=0))


def test_returned_machines_may_be_serving_another_job():
    story = loss(until=60, running=200, spares=0)
    story.submit(2, request="other", job="2")
    story.more.append(story.statuses[0] | event("status", 61, job="2"))
    assert not is_late(story)


def test_a_second_fault_before_the_resumption_lifts_its_limit():
    story = great_loss(running=150)
    story.befall(90, 140, "silence", "w3", "w6")
    assert not is_late(story)


@pytest.mark.parametrize("node", ["c2", "w3"])
def test_one_that_was_over_before_the_return_does_not(node):
    story = great_loss(running=290)
    story.befall(40, 40.2, "pause", node)
    assert is_late(story)


def test_solvers_hold_no_save_so_their_loss_may_not_pause_a_job():
    story = loss("solver", 20.1, 290, LOST, spares=4)
    story.show(25, state="paused", waits=True, reason=FOR_THEM, workers=0)
    assert is_late(story)


def test_a_later_fault_does_not_lift_the_limit_of_the_pause():
    story = great_loss(paused=46, running=150)
    story.befall(90, 140, "silence", "w3", "w6")
    assert is_late(story)


@pytest.mark.parametrize("second, late", [(29, False), (31, True)])
def test_a_fault_after_the_limit_is_no_excuse(second, late):
    story = loss(running=50)
    story.befall(second, 49, "crash", "c1", "c2")
    assert is_late(story) == late


def test_a_pause_stops_the_clock_only_if_its_user_asked_for_it():
    story = loss(running=50)
    story.show(21, state="paused", reason="paused on request")
    assert is_late(story)
    story.order(19.9, "pause", "1")
    assert not is_late(story)


def test_an_earlier_pause_that_was_resumed_does_not():
    story = loss(running=50)
    story.order(6, "pause", "1")
    story.order(8, "resume", "1")
    story.show(21, state="paused", reason="paused on request")
    assert is_late(story)


def test_a_crash_that_goes_unnoticed_is_late():
    story = loss(running=70)
    story.show(60)
    assert is_late(story)


def test_a_job_that_never_runs_again_is_late():
    story = loss(until=math.inf)
    for status in story.statuses[2:]:
        status.update(state="recovering")
    assert is_late(story)


@pytest.mark.parametrize("step, late", [(16, False), (15, True)])
def test_an_attempt_outlives_a_long_freeze_only_if_it_steps(step, late):
    story = loss("pause", until=31, running=70)
    story.show(32)
    story.show(60, step=step)
    assert is_late(story) == late


def test_idle_workers_that_are_lost_need_no_spares():
    story = loss(until=60, running=40, lost=["w1", "w3", "w6"], spares=3)
    assert is_late(story)
