"""Too few workers, or too little room on their disks."""

import contextlib

from catalogue.entries import fault
from injector import Injector, Stuck


@fault(1)
def too_few_workers(cluster: Injector) -> None:
    left = cluster.chance.randint(1, 2)
    workers = cluster.hosts.workers
    with cluster.crashed_or_frozen(cluster.some(workers, len(workers) - left)):
        cluster.await_shortage(left)


@fault(1)
def workers_dwindle(cluster: Injector) -> None:
    """Slowly enough for the saves to move, so that jobs lack only machines to compute on."""
    workers = cluster.some(cluster.hosts.workers, len(cluster.hosts.workers))
    with contextlib.ExitStack() as stack:
        while len(workers) > 2:
            left = max(2, len(workers) - 3)
            stack.enter_context(cluster.crashed(workers[left:]))
            del workers[left:]
            cluster.until(lambda: cluster.has_rebuilt(left), "redundancy was not rebuilt")
        cluster.await_shortage(left=2)


@fault(1)
def no_spare_is_left(cluster: Injector) -> None:
    with cluster.crashed(cluster.some(cluster.hosts.workers, len(cluster.hosts.workers) - 3)):
        cluster.sleep(12, 18)


@fault(2, isolated=True)
def disks_fill_up(cluster: Injector) -> None:
    with cluster.full(cluster.chance.choice([cluster.busy(), cluster.busy(3), cluster.leader()])):
        cluster.sleep(3, 10)


@fault(1, isolated=True)
def every_disk_fills_up(cluster: Injector) -> None:
    """Full disks admit no new job. So if the last ends while they fill, they are filled again."""
    for _ in range(10):
        with cluster.full(cluster.hosts.workers):
            if cluster.has_active_jobs():
                cluster.until(cluster.tells_of_a_full_disk, "no job's status told of a full disk")
                cluster.sleep(1, 5)
                return
        cluster.until(cluster.is_stepping, "jobs did not run again")
    raise Stuck(f"after {cluster.note}, every job had ended each time that the disks were full")


@fault(1, isolated=True)
def half_the_disks_fill_up(cluster: Injector) -> None:
    """Those of one job's workers are spared."""
    workers = cluster.busy(len(cluster.hosts.workers))
    with cluster.full(full := workers[len(workers) // 2:]):
        cluster.await_saves_despite(full)


@fault(1, isolated=True)
def spare_is_full_when_it_is_needed(cluster: Injector) -> None:
    """All are but one, unless there is only one."""
    idle = cluster.idle()
    with cluster.full(full := idle[:-1] or idle):
        cluster.sleep(0, 2)
        (leaver,) = cluster.longest_serving()
        cluster.order("drain", leaver.name)
        # On fewer disks, its data could leave only at a cost in protection.
        if len(cluster.hosts.workers) - len({leaver.name, *(node.name for node in full)}) >= 4:
            cluster.await_state([leaver], "drained")
        cluster.until(
            lambda: all(
                leaver.name not in status.get("nodes", [])
                for status in list(cluster.load.statuses.values())
            ),
            f"{leaver.name} kept its rank",
        )
        cluster.await_saves_despite(full)
    cluster.await_state([leaver], "drained")
    cluster.order("drain", leaver.name, "--undo")


@fault(1, isolated=True)
def coordinators_run_out_of_room(cluster: Injector) -> None:
    """Jobs must save and wait before those disks are full, and under the next leader too."""
    def all_wait() -> bool:
        jobs = cluster.ask("queue")
        return any("too full" in (job["reason"] or "") for job in jobs) and all(
            job["state"] not in ("running", "recovering") and job["saved_step"] == job["step"]
            for job in jobs
        )

    victims = cluster.some(cluster.hosts.coordinators, cluster.chance.randint(2, 3))
    with cluster.full(victims, leaving=cluster.chance.randint(70, 78) * 10**6):
        cluster.until(all_wait, "jobs did not save and wait")
        with cluster.crashed(cluster.chance.choice([cluster.leader(), cluster.hosts.nodes])):
            cluster.sleep(0, 3)
        cluster.until(all_wait, "jobs did not wait under the next leader")
    cluster.until(cluster.is_stepping, "jobs did not go on by themselves")
