"""Machines and links that go on working, but slowly or wrongly."""

import time

from catalogue.entries import fault
from injector import Injector


@fault(3)
def bit_flips_in_a_solver(cluster: Injector) -> None:
    """A flip in a number that is never read again does nothing, so they come until one is found."""
    flipped: set[str] = set()

    def blamed() -> set[str]:
        return flipped & {node["name"] for node in cluster.ask("nodes") if node.get("strikes")}

    def is_found() -> bool:
        cluster.await_running()
        flipped.add(cluster.flip_a_resting_bit().name)
        cluster.sleep(3, 4)
        return bool(blamed())

    # One flip in eight is found, and this is time for a hundred.
    cluster.until(is_found, "no machine got a strike for its flipped bits", 600)
    for name in flipped:
        cluster.order("drain", name, "--undo")


@fault(1)
def machines_are_slow(cluster: Injector) -> None:
    cluster.throttle(cluster.busy(cluster.chance.randint(1, 3)), cluster.chance.uniform(10, 30))


@fault(0)
def hiccups(cluster: Injector) -> None:
    for _ in range(40):
        with cluster.frozen(cluster.some(cluster.hosts.nodes)):
            time.sleep(0.2)
        cluster.sleep(0, 0.2)


@fault(0, isolated=True)
def link_is_slow(cluster: Injector) -> None:
    """For long enough that the job is moved off it. Then a crash may meet the move."""
    with cluster.slowed(cluster.longest_serving()):
        cluster.sleep(45, 60)
        if cluster.chance.random() < 0.5:
            with cluster.crashed(cluster.chance.choice([cluster.busy(), cluster.leader()])):
                cluster.sleep(0, 3)


@fault(0, isolated=True)
def packets_are_garbled(cluster: Injector) -> None:
    with cluster.garbled(cluster.busy(cluster.chance.randint(1, 3))):
        cluster.sleep(8, 15)


@fault(0, isolated=True)
def one_machine_garbles_until_it_is_named(cluster: Injector) -> None:
    def notes() -> dict[str, str]:
        listed = {node["name"]: node["note"] or "" for node in cluster.ask("nodes")}
        return {name: note for name, note in listed.items() if "arrived damaged" in note}

    for name in notes():
        cluster.order("drain", name, "--undo")
    with cluster.garbled(victims := cluster.longest_serving()):
        cluster.until(notes, "no machine was named for its damaged messages")
        cluster.sleep(0, 10)
    with cluster.crashed(cluster.leader()):
        cluster.sleep(0, 3)
    cluster.until(lambda: victims[0].name in notes(), "the next leader did not name that machine")
    cluster.until(cluster.is_stepping, "jobs did not run again")
    cluster.order("drain", victims[0].name, "--undo")
    cluster.until(lambda: not notes(), "notes between sound machines did not go")
