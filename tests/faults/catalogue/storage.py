"""Lasting troubles of disks and links, beside which lost copies must be rebuilt."""

import contextlib

from catalogue.entries import fault
from hosts import Node
from injector import Injector


def await_rebuilding_despite(cluster: Injector, troubled: list[Node]) -> None:
    """Another worker is lost, and its copies must be rebuilt while the trouble lasts."""
    workers = cluster.hosts.workers
    victims = [worker for worker in cluster.busy(len(workers)) if worker not in troubled][:1]
    with cluster.crashed(victims, wipe=True):
        cluster.until(lambda: cluster.has_rebuilt(len(workers) - 1), "redundancy was not rebuilt")


@fault(3, loses_data=True, storage=True)
def disks_die_under_living_workers(cluster: Injector) -> None:
    """Once `status` claims that they are not needed, three more disks may go with them."""
    dead, workers = cluster.busy(cluster.chance.randint(1, 3)), cluster.hosts.workers
    with cluster.sick(dead, "dead"):
        cluster.sleep(20, 25)  # twice the time in which a worker looks at its disk
        cluster.until(lambda: cluster.has_rebuilt(len(workers)), "redundancy was not rebuilt")
        rest = [worker for worker in workers if worker not in dead]
        with cluster.crashed(dead + cluster.some(rest, 3), wipe=True):
            cluster.sleep(0, 3)


@fault(2, loses_data=True, storage=True)
def disk_hangs(cluster: Injector) -> None:
    with cluster.sick(hung := cluster.busy(), "hangs"):
        await_rebuilding_despite(cluster, hung)
        cluster.await_saves_despite(hung)


@fault(2, loses_data=True, storage=True)
def disks_turn_read_only(cluster: Injector) -> None:
    with cluster.sick(sick := cluster.busy(cluster.chance.randint(1, 3)), "read-only"):
        await_rebuilding_despite(cluster, sick)


@fault(2, loses_data=True, isolated=True, storage=True)
def copies_are_damaged_on_a_full_disk(cluster: Injector) -> None:
    with cluster.full(sick := cluster.busy()):
        with cluster.crashed(sick):  # so that they are checked at once
            cluster.spoil(sick[0].find("storage/*-*-*/*"), truncate=False)
        await_rebuilding_despite(cluster, sick)


@fault(3, loses_data=True, isolated=True, storage=True)
def pairs_of_workers_are_cut(cluster: Injector) -> None:
    workers = cluster.some(cluster.hosts.workers, 2 * cluster.chance.randint(1, 3))
    with contextlib.ExitStack() as stack:
        for first, second in zip(workers[::2], workers[1::2]):
            stack.enter_context(cluster.deaf([first], [second], both_ways=True))
        await_rebuilding_despite(cluster, workers)
