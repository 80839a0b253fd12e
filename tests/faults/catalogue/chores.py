"""What an administrator does, with faults on top."""

from catalogue.entries import fault
from injector import Injector
from network import run


@fault(0, loses_data=True)
def drained_workers_are_turned_off(cluster: Injector) -> None:
    """`drained` must mean that nothing needs them, so three more disks may go with theirs."""
    drained = cluster.busy(cluster.chance.randint(1, 3))
    for worker in drained:
        cluster.order("drain", worker.name)
    cluster.await_state(drained, "drained")
    rest = [worker for worker in cluster.hosts.workers if worker not in drained]
    with cluster.crashed(drained + cluster.some(rest, 3), wipe=True):
        cluster.sleep(0, 3)
    for worker in drained:
        cluster.order("drain", worker.name, "--undo")


@fault(0, loses_data=True)
def workers_are_removed_and_come_back(cluster: Injector) -> None:
    victims = cluster.busy(cluster.chance.randint(1, 3))
    names = {victim.name for victim in victims}
    with cluster.crashed(victims, wipe=cluster.chance.random() < 0.5):
        cluster.await_state(victims, "down")
        for name in names:
            cluster.order("node", "remove", name)
        with cluster.crashed(cluster.leader()):
            cluster.sleep(0, 3)
        cluster.until(
            lambda: (listed := cluster.states()) and not names & set(listed),
            "the removed workers did not stay off the list",
        )


@fault(0)
def certificates_are_renewed(cluster: Injector) -> None:
    with cluster.crashed(cluster.hosts.coordinators):
        run(cluster.hosts.binary, "cluster", "renew", "--dir", cluster.hosts.cluster)
        cluster.load.hand_out_the_certificate()
