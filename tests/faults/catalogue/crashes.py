"""Nodes that crash or freeze, and keep their disks."""

import contextlib

from catalogue.entries import fault
from injector import Injector


@fault(4)
def worker_crashes(cluster: Injector) -> None:
    with cluster.crashed(cluster.busy()):
        cluster.sleep(0, 5)


@fault(3)
def solver_crashes(cluster: Injector) -> None:
    with cluster.logged("solver", victims := cluster.busy()):
        victims[0].kill_children()


@fault(2)
def coordinator_crashes(cluster: Injector) -> None:
    with cluster.crashed(cluster.some(cluster.hosts.coordinators)):
        cluster.sleep(0, 5)


@fault(3)
def leader_crashes(cluster: Injector) -> None:
    with cluster.crashed(cluster.leader()):
        cluster.sleep(0, 7)


@fault(2)
def etcd_crashes(cluster: Injector) -> None:
    victims = cluster.some(cluster.hosts.coordinators, cluster.chance.randint(1, 3))
    with cluster.logged("other", victims):
        for victim in victims:
            victim.kill_children()


@fault(2)
def everything_crashes(cluster: Injector) -> None:
    with cluster.crashed(cluster.hosts.nodes):
        cluster.sleep(0, 2)


@fault(3)
def short_pause(cluster: Injector) -> None:
    choices = [cluster.busy(), cluster.busy(3), cluster.leader(), cluster.rack()]
    with cluster.frozen(cluster.chance.choice([*choices, cluster.hosts.nodes])):
        cluster.sleep(3, 4.9)


@fault(2)
def old_worker_wakes(cluster: Injector) -> None:
    with cluster.frozen(cluster.busy()):
        cluster.sleep(7, 20)


@fault(2)
def old_leader_wakes(cluster: Injector) -> None:
    with cluster.frozen(cluster.leader()):
        cluster.sleep(5, 14)


@fault(1)
def old_job_wakes(cluster: Injector) -> None:
    """All of a job's workers, which can then go on stepping and saving among themselves."""
    with cluster.frozen(cluster.busy(4)):
        cluster.sleep(13, 20)


@fault(2)
def quorum_is_lost(cluster: Injector) -> None:
    with cluster.crashed_or_frozen(cluster.some(cluster.hosts.coordinators, 2)):
        cluster.sleep(4, 24)


@fault(1)
def machine_flaps(cluster: Injector) -> None:
    victims = cluster.chance.choice([cluster.busy(), cluster.leader()])
    for _ in range(4):
        with cluster.crashed(victims):
            cluster.sleep(0, 1)
        cluster.sleep(0.2, 2)


@fault(1)
def workers_join_at_once(cluster: Injector) -> None:
    """Their calls wait in the queues of coordinators that are too busy to take them."""
    with contextlib.ExitStack() as stack:
        with cluster.crashed(cluster.hosts.workers):
            stack.enter_context(cluster.frozen(cluster.hosts.coordinators))
        cluster.sleep(2, 20)
