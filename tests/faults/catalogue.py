"""Every fault that the injector can make. None loses more than a save is promised to survive.

Each heals itself. The seed fixes which come and how long they last; whom they strike also depends
on who leads and who computes at that moment.
"""

import contextlib
import shutil
import time
from collections.abc import Callable
from dataclasses import dataclass

from arrivals import Arrivals
from hosts import Node
from injector import Injector, Status
from network import run

Make = Callable[[Injector], None]


@dataclass(frozen=True)
class Entry:
    make: Make
    weight: int
    loses_data: bool  # so redundancy must be whole before it, and is awaited after it
    needs_isolation: bool
    needs_unsaved_steps: bool
    is_of_storage: bool  # it comes only on request, and its workers load sick_disk.c


CATALOGUE: dict[str, Entry] = {}


def fault(
    weight: int, loses_data: bool = False, isolated: bool = False, unsaved: bool = False,
    storage: bool = False,
) -> Callable[[Make], Make]:
    def register(make: Make) -> Make:
        CATALOGUE[make.__name__] = Entry(make, weight, loses_data, isolated, unsaved, storage)
        return make

    return register


@fault(4)
def worker_crashes(cluster: Injector) -> None:
    with cluster.crashed(cluster.busy()):
        cluster.sleep(0, 5)


@fault(2, loses_data=True)
def worker_loses_its_disk(cluster: Injector) -> None:
    with cluster.crashed(cluster.busy(), wipe=True):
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


@fault(2, loses_data=True)
def coordinator_is_damaged(cluster: Injector) -> None:
    (victim,) = cluster.some(cluster.hosts.coordinators)
    pattern = cluster.chance.choice(["files/*", "etcd/member/wal/*.wal", "disk.json", "**/*"])
    with cluster.crashed([victim]):
        cluster.spoil(victim.find(pattern), truncate=cluster.chance.random() < 0.5)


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


@fault(2, isolated=True)
def disks_fill_up(cluster: Injector) -> None:
    with cluster.full(cluster.chance.choice([cluster.busy(), cluster.busy(3), cluster.leader()])):
        cluster.sleep(3, 10)


@fault(1, isolated=True)
def every_disk_fills_up(cluster: Injector) -> None:
    with cluster.full(cluster.hosts.workers):
        cluster.until(cluster.tells_of_a_full_disk, "no job's status told of a full disk")
        cluster.sleep(1, 5)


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


@fault(1)
def machines_are_slow(cluster: Injector) -> None:
    cluster.throttle(cluster.busy(cluster.chance.randint(1, 3)), cluster.chance.uniform(10, 30))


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


# Those that have no weight come in the rounds of a study: once each, among random ones.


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


@fault(2, unsaved=True)
def job_must_shrink_far_from_its_save(cluster: Injector) -> None:
    def strike(before: Status) -> None:
        def has_caught_up() -> bool:
            status = cluster.load.statuses.get(before["job"])
            return not status or status["saved_step"] >= before["step"]

        lost = cluster.chance.choice(before["nodes"])
        with cluster.crashed([node for node in cluster.hosts.workers if node.name == lost]):
            cluster.until(has_caught_up, f"job {before['job']} did not save its shown steps")

    # Drained, the other workers still serve their copies, but no job can move to them.
    job = cluster.await_running()
    names = [worker.name for worker in cluster.hosts.workers]
    spares = sorted(names, key=lambda name: name not in job["nodes"])[job["wanted_workers"]:]
    for name in spares:
        cluster.order("drain", name)
    time.sleep(2)  # for the record to show that they are no longer spares
    cluster.strike_far_from_a_save(strike)
    for name in spares:
        cluster.order("drain", name, "--undo")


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
