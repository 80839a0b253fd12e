"""Disks that are lost, damaged or out of date."""

import contextlib
import shutil
import time

from arrivals import Arrivals
from catalogue.entries import fault
from hosts import Node
from injector import Injector


@fault(2, loses_data=True)
def worker_loses_its_disk(cluster: Injector) -> None:
    with cluster.crashed(cluster.busy(), wipe=True):
        cluster.sleep(0, 5)


@fault(2, loses_data=True)
def coordinator_loses_its_disk(cluster: Injector) -> None:
    victims = cluster.chance.choice([cluster.leader(), cluster.some(cluster.hosts.coordinators)])
    with cluster.crashed(victims, wipe=True):
        cluster.sleep(0, 4)


def return_with_an_old_disk(cluster: Injector, victim: Node) -> None:
    backup = cluster.hosts.folder / "backup"
    with cluster.frozen([victim]):
        time.sleep(0.2)
        shutil.copytree(victim.data, backup)
    cluster.sleep(4, 7)
    with cluster.crashed([victim], wipe=True):
        shutil.copytree(backup, victim.data, dirs_exist_ok=True)
    shutil.rmtree(backup)


@fault(2, loses_data=True)
def coordinator_has_an_old_disk(cluster: Injector) -> None:
    return_with_an_old_disk(cluster, cluster.some(cluster.hosts.coordinators)[0])


@fault(3, loses_data=True)
def crash_while_a_coordinator_catches_up(cluster: Injector) -> None:
    (first,) = cluster.some(coordinators := cluster.hosts.coordinators)
    if cluster.chance.random() < 0.3:
        return_with_an_old_disk(cluster, first)
    else:
        with cluster.crashed([first], wipe=True):
            cluster.sleep(0, 2)
    cluster.sleep(0, 3)
    with cluster.crashed_or_frozen(cluster.some(coordinators, cluster.chance.randint(1, 3))):
        cluster.sleep(0, 6)


@fault(1, loses_data=True)
def worker_has_an_old_disk(cluster: Injector) -> None:
    return_with_an_old_disk(cluster, cluster.busy()[0])


@fault(3, loses_data=True)
def three_workers_and_the_leader_lose_their_disks(cluster: Injector) -> None:
    with cluster.crashed(cluster.leader() + cluster.busy(3), wipe=True):
        cluster.sleep(2, 16)


@fault(2, loses_data=True)
def rack_loses_its_disks(cluster: Injector) -> None:
    with cluster.crashed(cluster.rack(), wipe=True):
        cluster.sleep(2, 20)


@fault(4, loses_data=True)
def crash_during_a_save(cluster: Injector) -> None:
    leader, workers = cluster.leader(), cluster.hosts.workers
    saver = [cluster.catch_a_save()]
    victims = cluster.chance.choice([saver, saver + leader, leader, cluster.some(workers, 3)])
    cluster.sleep(0, 0.15)
    with cluster.crashed(victims, wipe=cluster.chance.random() < 0.6):
        cluster.sleep(0, 3)


@fault(3, loses_data=True)
def crash_during_recovery(cluster: Injector) -> None:
    victims = cluster.busy(3) + cluster.leader()
    with contextlib.ExitStack() as stack:
        for victim in victims[:1] + cluster.some(victims[1:], cluster.chance.randint(1, 3)):
            stack.enter_context(cluster.crashed([victim], wipe=cluster.chance.random() < 0.5))
            cluster.sleep(0.02, 0.6)
        cluster.sleep(0, 4)


@fault(3, loses_data=True)
def saves_are_damaged(cluster: Injector) -> None:
    """The disks are replaced afterwards, as damage that nothing has read yet counts as a loss."""
    victims = cluster.busy(cluster.chance.randint(1, 3))
    with cluster.logged("other", victims):
        with cluster.frozen(victims):
            files = [path for victim in victims for path in victim.find("storage/*-*-*/*")]
            cluster.spoil(files, truncate=cluster.chance.random() < 0.4)
            victims[0].kill_children()
        cluster.sleep(3, 5)
    with cluster.crashed(victims, wipe=True):
        pass


@fault(1, loses_data=True)
def files_are_purged(cluster: Injector) -> None:
    """Nothing reads a cancelled job's start, so its workers must miss those files by themselves."""
    arrivals = Arrivals(cluster)
    job = arrivals.put_to_rest(arrivals.upload())
    with cluster.logged("other", victims := cluster.busy(3)):
        for path in (path for victim in victims for path in victim.find("storage/*-*-*/*")):
            path.unlink(missing_ok=True)
        time.sleep(15)  # far less than the background check takes
    arrivals.test_the_claim_and_pack(job)


@fault(1, loses_data=True)
def ephemeral_workers_get_notice(cluster: Injector) -> None:
    """More go at once than a save survives."""
    arrivals = Arrivals(cluster)
    job = arrivals.upload()
    with cluster.crashed(going := cluster.busy(cluster.chance.randint(5, 8))):
        cluster.hosts.start(going, "--ephemeral")
    arrivals.put_to_rest(job)
    cluster.until(cluster.is_stepping, "jobs did not run again")
    cluster.stop_in_order(going)
    with cluster.crashed(going, wipe=True):
        cluster.sleep(0, 5)
    arrivals.test_the_claim_and_pack(job)


@fault(2, loses_data=True)
def coordinator_is_damaged(cluster: Injector) -> None:
    (victim,) = cluster.some(cluster.hosts.coordinators)
    pattern = cluster.chance.choice(["files/*", "etcd/member/wal/*.wal", "disk.json", "**/*"])
    with cluster.crashed([victim]):
        cluster.spoil(victim.find(pattern), truncate=cluster.chance.random() < 0.5)


@fault(2, loses_data=True)
def weak_saves_are_lost(cluster: Injector) -> None:
    """A job on three workers or fewer saves while all others are off. Then it loses those disks."""
    job = cluster.await_running(most_workers=3)
    team = [worker for worker in cluster.hosts.workers if worker.name in job["nodes"]]

    def has_saved_or_stopped() -> bool:
        status = cluster.ask("status", job["job"])
        if not status or status["state"] != "running":
            return True
        return bool(status["protection"] and 0 <= status["protection"]["workers"] < 3)

    with cluster.crashed([worker for worker in cluster.hosts.workers if worker not in team]):
        cluster.sleep(12, 16)  # for the first 10 s, a routine save that is weaker is dropped
        cluster.until(has_saved_or_stopped, f"job {job['job']} made no weak save")
        with cluster.crashed(team, wipe=True):
            cluster.sleep(0, 3)
