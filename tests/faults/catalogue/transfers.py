"""Faults while a field leaves the cluster, or enters it."""

import time
from collections.abc import Callable

from arrivals import Arrivals
from catalogue.entries import fault
from injector import Injector


def interrupt_a_transfer(cluster: Injector, is_under_way: Callable[[], bool]) -> None:
    leader, hosts = cluster.leader(), cluster.hosts
    deadline = time.monotonic() + 90
    while not is_under_way() and time.monotonic() < deadline:
        time.sleep(0.02)
    victims = cluster.chance.choice([leader, hosts.coordinators, hosts.workers, hosts.nodes])
    with cluster.crashed_or_frozen(victims):
        cluster.sleep(6, 20)


@fault(0)
def export_is_interrupted(cluster: Injector) -> None:
    interrupt_a_transfer(cluster, cluster.load.is_exporting_a_field)


@fault(0)
def upload_is_interrupted(cluster: Injector) -> None:
    def uploads() -> set[str]:
        return {path.name for node in cluster.hosts.workers for path in node.find("*/upload-*")}

    known = uploads()
    interrupt_a_transfer(cluster, lambda: bool(uploads() - known))


@fault(0, loses_data=True)
def disks_are_lost_while_data_arrives(cluster: Injector) -> None:
    arrivals = Arrivals(cluster)
    arrivals.test_the_claim_and_pack(arrivals.upload())
    arrivals.test_the_claim_and_pack(arrivals.unpack())


@fault(0, loses_data=True)
def disks_are_lost_between_the_parts_of_an_upload(cluster: Injector) -> None:
    arrivals = Arrivals(cluster)
    arrivals.test_the_claim_and_pack(arrivals.upload_by_parts())
