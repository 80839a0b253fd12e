"""Faults for jobs that have shown thousands of steps since their last save."""

import time
from collections.abc import Callable

from catalogue.entries import fault
from injector import Injector, Status
from load import ENDED


def strike_with_no_spare(cluster: Injector, strike: Callable[[Status], None]) -> None:
    """Drained, the other workers still serve their copies, but no job can move to them."""
    job = cluster.await_running()
    names = [worker.name for worker in cluster.hosts.workers]
    spares = sorted(names, key=lambda name: name not in job["nodes"])[job["wanted_workers"]:]
    for name in spares:
        cluster.order("drain", name)
    time.sleep(2)  # for the record to show that they are no longer spares
    cluster.strike_far_from_a_save(strike)
    for name in spares:
        cluster.order("drain", name, "--undo")


@fault(2, unsaved=True)
def job_must_shrink_far_from_its_save(cluster: Injector) -> None:
    def strike(before: Status) -> None:
        def has_caught_up() -> bool:
            status = cluster.load.statuses.get(before["job"])
            return not status or status["saved_step"] >= before["step"]

        lost = cluster.chance.choice(before["nodes"])
        with cluster.crashed([node for node in cluster.hosts.workers if node.name == lost]):
            cluster.until(has_caught_up, f"job {before['job']} did not save its shown steps")

    strike_with_no_spare(cluster, strike)


@fault(1, unsaved=True)
def workers_are_stopped_and_upgraded(cluster: Injector) -> None:
    def strike(_: Status) -> None:
        cluster.stop_in_order(workers := cluster.hosts.workers)
        with cluster.crashed(workers):
            cluster.hosts.upgrade()

    cluster.strike_far_from_a_save(strike, saves=True)


@fault(1, unsaved=True)
def everything_crashes_and_is_upgraded(cluster: Injector) -> None:
    def strike(_: Status) -> None:
        with cluster.crashed(cluster.hosts.nodes):
            cluster.hosts.upgrade()

    cluster.strike_far_from_a_save(strike)


@fault(2, unsaved=True)
def doubled_ranks_meet_another_fault(cluster: Injector) -> None:
    """It comes while one worker computes two pencils. Afterwards the job must spread out again."""
    def strike(before: Status) -> None:
        def machines() -> list[str]:
            return list(cluster.load.statuses.get(before["job"], {}).get("nodes", []))

        def runs_on(count: int) -> bool:
            state = cluster.load.statuses.get(before["job"], {}).get("state", "finished")
            return state in ENDED or state == "running" and len(set(machines())) == count

        team = [node for node in cluster.hosts.workers if node.name in before["nodes"]]
        lost, *rest = cluster.some(team, len(team))
        with cluster.crashed([lost]):
            cluster.until(lambda: runs_on(len(rest)), "the job did not go on without a spare")
            cluster.sleep(0, 2)
            doubled = [max(rest, key=lambda node: len(node.children()))]
            others = [doubled, doubled + cluster.leader(), cluster.leader()]
            with cluster.crashed_or_frozen(cluster.chance.choice(others)):
                cluster.sleep(0, 6)
        cluster.until(lambda: runs_on(len(team)), "the job did not spread out again")

    strike_with_no_spare(cluster, strike)
