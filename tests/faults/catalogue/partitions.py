"""Nodes that cannot reach each other."""

import contextlib

from catalogue.entries import fault
from injector import Injector


@fault(2, isolated=True)
def worker_is_cut_off(cluster: Injector) -> None:
    with cluster.cut_off(cluster.busy()):
        cluster.sleep(5, 20)


@fault(2, isolated=True)
def leader_is_cut_off(cluster: Injector) -> None:
    with cluster.cut_off(cluster.leader()):
        cluster.sleep(4, 14)


@fault(1, isolated=True)
def rack_is_cut_off(cluster: Injector) -> None:
    with cluster.cut_off(cluster.rack()):
        cluster.sleep(5, 20)


@fault(1, isolated=True)
def leader_and_a_job_are_cut_off(cluster: Injector) -> None:
    with cluster.cut_off(cluster.leader() + cluster.busy(4)):
        cluster.sleep(10, 25)


@fault(3, isolated=True)
def one_way_partition(cluster: Injector) -> None:
    few = cluster.chance.choice([cluster.busy(), cluster.leader(), cluster.rack()])
    sides = [few, cluster.others(few)]
    cluster.chance.shuffle(sides)
    with cluster.deaf(sides[0], to=sides[1]):
        cluster.sleep(4, 18)


@fault(2, isolated=True)
def workers_cannot_reach_each_other(cluster: Injector) -> None:
    first, second, *rest = cluster.busy(len(cluster.hosts.workers))
    with cluster.deaf([first], cluster.chance.choice([[second], [second, *rest]]), both_ways=True):
        cluster.sleep(8, 20)


@fault(1, isolated=True)
def workers_cannot_reach_the_leader(cluster: Injector) -> None:
    workers = cluster.chance.choice([cluster.busy(2), cluster.hosts.workers])
    with cluster.deaf(cluster.leader(), workers, both_ways=True):
        cluster.sleep(5, 18)


@fault(2, isolated=True)
def two_coordinators_cannot_reach_each_other(cluster: Injector) -> None:
    first, second = cluster.some(cluster.hosts.coordinators, 2)
    with cluster.deaf([first], [second], both_ways=cluster.chance.random() < 0.5):
        cluster.sleep(5, 15)


@fault(3, isolated=True)
def workers_fail_while_coordinators_are_in_trouble(cluster: Injector) -> None:
    victims = cluster.busy(cluster.chance.randint(1, 4))
    coordinators = cluster.chance.choice([cluster.leader(), cluster.hosts.coordinators[1:]])
    cut = len(coordinators) == 1 and cluster.chance.random() < 0.5
    with cluster.cut_off(coordinators) if cut else cluster.crashed_or_frozen(coordinators):
        cluster.sleep(0, 3)
        with cluster.crashed_or_frozen(victims):
            cluster.sleep(0, 8)
        cluster.sleep(0, 3)


@fault(1, isolated=True)
def coordinators_hang_and_are_reset(cluster: Injector) -> None:
    """They forget the calls that their kernels had taken, and the callers are not told."""
    coordinators = cluster.hosts.coordinators
    with contextlib.ExitStack() as reset:
        with cluster.frozen(coordinators):
            cluster.sleep(15, 20)  # for the workers to call again
            reset.enter_context(cluster.cut_off(coordinators))
            reset.enter_context(cluster.crashed(coordinators))
        cluster.sleep(1, 2)
