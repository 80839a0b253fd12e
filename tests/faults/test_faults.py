"""A short, fixed campaign. Time limits are left to campaign.py, as CI may be overloaded."""

import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest

from campaign import RECIPES, UNSAVED, Round
from catalogue import CATALOGUE
from check import broken_promises, describe_findings
from hosts import why_not_isolated
from load import DEFAULT_BINARY

CRASHES = [
    "worker_crashes leader_crashes crash_during_a_save solver_crashes too_few_workers",
    "three_workers_and_the_leader_lose_their_disks everything_crashes coordinator_has_an_old_disk"
    " crash_during_recovery",
    "saves_are_damaged old_leader_wakes rack_loses_its_disks short_pause etcd_crashes",
    "workers_dwindle machines_are_slow workers_are_removed_and_come_back",
    "old_worker_wakes quorum_is_lost machine_flaps no_spare_is_left",
    "weak_saves_are_lost",
]
PARTITIONS = [
    "leader_is_cut_off workers_cannot_reach_each_other every_disk_fills_up",
    "one_way_partition leader_and_a_job_are_cut_off disks_fill_up"
    " spare_is_full_when_it_is_needed half_the_disks_fill_up",
]
STORAGE = [
    "disks_die_under_living_workers copies_are_damaged_on_a_full_disk",
    "disks_turn_read_only pairs_of_workers_are_cut",
    "disk_hangs",
    "bit_flips_in_a_solver",
    "files_are_purged ephemeral_workers_get_notice",
]
STUDIES = [
    "worker_crashes certificates_are_renewed drained_workers_are_turned_off leader_crashes"
    " disks_are_lost_while_data_arrives"
]
FAR_FROM_A_SAVE = [
    "job_must_shrink_far_from_its_save",
    "workers_are_stopped_and_upgraded everything_crashes_and_is_upgraded",
]


def has_struck(history):
    return any(len(job.attempts()) > 1 for job in history.jobs.values())


def play(first):
    """Gives the records by folder. A job may end just before its fault, and a round in which every
    fault missed has tested little. It is still checked, but the same faults are made once more.
    """
    histories = {first.folder: first.run()}
    if first.faults and not has_struck(histories[first.folder]):
        second = replace(first, folder=first.folder.with_suffix(".again"))
        histories[second.folder] = second.run()
    return histories


@pytest.mark.timeout(3600)
@pytest.mark.parametrize(
    "plans, recipes",
    [
        pytest.param(CRASHES, list(RECIPES), id="crashes"),
        pytest.param(PARTITIONS, list(RECIPES), id="partitions"),
        pytest.param(STORAGE, ["frequent", "records", "elastic"], id="storage"),
        pytest.param(STUDIES, ["elastic", "records"], id="study"),
        pytest.param(FAR_FROM_A_SAVE, UNSAVED, id="unsaved"),
    ],
)
@pytest.mark.long
def test_the_promises_hold(tmp_path, plans, recipes):
    study = plans is STUDIES
    plans = [plan.split() for plan in plans]
    if any(CATALOGUE[name].needs_isolation for plan in plans for name in plan):
        if reason := why_not_isolated():
            pytest.skip(reason)
    rounds = [
        Round(DEFAULT_BINARY.resolve(), tmp_path / f"seed-{seed}", seed, faults, recipes, study)
        for seed, faults in enumerate([[], *plans])
    ]
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 3)) as pool:
        calm, *disturbed = pool.map(play, rounds)
    (reference,) = calm.values()
    report = ""
    for histories in disturbed:
        assert any(map(has_struck, histories.values())), "no job was struck"
        for folder, history in histories.items():
            if broken := broken_promises(history, reference, timed=False):
                report += f"{folder}:\n{describe_findings(broken)}"
    assert not report, report
