"""The manual's batch script, with stand-ins for Slurm's commands. tests/slurm has the real ones."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

import process_groups
from cluster import Cluster, family_of, read_rows, read_summary, wait_until
from slurm_stand_ins import batch_script, groups_with, status_of

ENDLESS = {"time": {"steps": 10**8}, "checkpoint": {"every_steps": 10**7}}
LAST_OF_AN_ARRAY = {"SLURM_ARRAY_JOB_ID": "7", "SLURM_ARRAY_TASK_ID": "3"}


def packs_in(folder):
    return sorted(path.name for path in folder.glob("pack*"))


def stepping_cluster(out):
    [settings] = wait_until(lambda: list(out.glob("cluster-*/cluster.json")))
    cluster = Cluster(settings.parent)
    wait_until(lambda: cluster.command("status", 1, status=None).returncode == 0)
    cluster.wait_for("1", lambda status: status["step"] > 0)
    wait_until(lambda: len(list(out.parent.glob("scratch/*/*/notice.pid"))) == 3)
    return cluster


def signal_steps(script):
    """As Slurm does when a grace time begins: the processes on the nodes, but no srun."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (os.getsid(int(process.name)) == script.pid
                    and b"SLURM_PROCID=" in (process / "environ").read_bytes()):
                os.kill(int(process.name), signal.SIGTERM)


def parts_moved(tmp_path, command):
    lines = (tmp_path / "parts").read_text().splitlines()
    return sorted(line.split(maxsplit=1)[1] for line in lines if line.startswith(command))


@pytest.mark.parametrize("whom", ["the script", "the steps", "all, and no step can start"])
def test_sigterm_gives_a_pack_of_every_step_by_parts(allocation, case, tmp_path, whom):
    out = tmp_path / "out"
    script = allocation(case(**ENDLESS), out)
    shown = stepping_cluster(out).status("1")["step"]
    if whom == "the script":
        script.terminate()
    elif whom == "the steps":
        signal_steps(script)
    else:
        (tmp_path / "ending").touch()
        os.killpg(script.pid, signal.SIGTERM)
    assert status_of(script) > 3
    assert [line.split()[0] for line in parts_moved(tmp_path, "pack")] == ["1/3", "2/3", "3/3"]
    assert len(read_rows(out / "results")) >= shown
    assert (tmp_path / "requests").exists() != (tmp_path / "ending").exists()
    wait_until(lambda: not list(tmp_path.glob("scratch/*/millrace-*")), 30)
    if whom != "the script":
        return
    end, packed_by = len(read_rows(out / "results")) + 3000, time.time()
    absent = json.loads(next(out.glob("cluster-*/cluster.json")).read_text())["coordinators"][1]
    script = allocation(case(), out, "2h", "--steps", str(end), ABSENT=absent["api"])
    assert status_of(script) == 0
    # It may step before it is extended, which then takes another attempt.
    history = read_summary(out / "results")["history"]
    since = [attempt["from_step"] for attempt in history if attempt["date"] > packed_by]
    assert since[0] == min(since) == end - 3000
    moved = dict(line.split() for line in parts_moved(tmp_path, "unpack"))
    assert len(moved) == 3 and "1" not in moved.values()


def test_a_pause_that_gives_up_during_the_notices_election_is_repeated(allocation, case, tmp_path):
    script = allocation(case(**ENDLESS), tmp_path / "out")
    shown = stepping_cluster(tmp_path / "out").status("1")["step"]
    (tmp_path / "no-pause").touch()
    script.terminate()
    assert status_of(script) > 3
    assert len(read_rows(tmp_path / "out" / "results")) >= shown


def test_a_notice_at_any_moment_ends_nothing(allocation, case, tmp_path):
    script = allocation(case(**ENDLESS), tmp_path / "out")
    stepping_cluster(tmp_path / "out")
    while script.poll() is None:
        script.terminate()
        time.sleep(0.0002)
    assert script.returncode == 124 and packs_in(tmp_path / "out") == ["pack"]


def test_a_notice_to_the_steps_while_it_unpacks_is_heeded(allocation, case, tmp_path):
    out = tmp_path / "out"
    assert status_of(allocation(case(), out)) == 0
    (tmp_path / "slow").touch()
    script = allocation(case(), out, "2h", "--steps", str(10**8))
    wait_until(lambda: len(parts_moved(tmp_path, "unpack")) == 3)
    signal_steps(script)
    (tmp_path / "slow").unlink()
    assert status_of(script) > 3
    assert (tmp_path / "requests").read_text() == "requeue 7\n"
    assert len(read_rows(out / "results")) >= 40


def test_a_pack_that_fails_replaces_none_and_the_saves_stay(allocation, case, tmp_path):
    out = tmp_path / "out"
    script = allocation(case(time={"steps": 10**8}, checkpoint={"every_steps": 20}), out, "3s")
    wait_until(lambda: (out / "pack").exists() or script.poll() is not None)
    (tmp_path / "full").touch()
    script.terminate()
    assert status_of(script) > 3
    assert sorted(path.name for path in out.glob("pack/*.index")) == [
        "part-1-of-2.index", "part-2-of-2.index"]
    assert list(tmp_path.glob("scratch/**/*.shard"))
    assert "no pack has the last save" in (tmp_path / "log").read_text()


# In a namespace of its own, it gives the id of one of the script's timers to another process.
AMID_OTHERS = """
bash "$STATE/batch.sh" "$@" &
script=$!
while sleep 0.05; do
  timer=$(tail -n 2 "$STATE/timers" | head -n 1)
  [[ ! -e /proc/$timer ]] || continue
  echo $((timer - 1)) > /proc/sys/kernel/ns_last_pid
  sleep inf &
  (($! != timer)) || break
  kill -KILL $!
done
until [[ -e $2/pack ]]; do sleep 0.1; done
kill -TERM $script
wait $script
kill -TERM $timer
wait $timer
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can choose a process's id")
def test_it_kills_no_stranger_that_has_the_id_of_a_child_that_has_ended(allocation, case, tmp_path):
    (tmp_path / "timers").touch()
    sleep = tmp_path / "bin" / "sleep"
    sleep.write_text('#!/bin/bash\n[[ $1 != 1s ]] || echo $$ >> "$STATE/timers"\n'
                     f'exec {shutil.which("sleep")} "$@"\n')
    sleep.chmod(0o755)
    (tmp_path / "amid.sh").write_text(AMID_OTHERS)
    (tmp_path / "script.sh").rename(tmp_path / "batch.sh")
    (tmp_path / "script.sh").write_text('exec unshare -pf --mount-proc bash "$STATE/amid.sh" "$@"')
    path = case(time={"steps": 10**8}, checkpoint={"every_steps": 20})
    assert status_of(allocation(path, tmp_path / "out", "1s")) == 128 + signal.SIGTERM
    assert (tmp_path / "requests").read_text() == "requeue 7\n"


def test_a_part_that_waits_is_ended_once_another_has_failed(allocation, case, tmp_path):
    for name in "full", "stuck":
        (tmp_path / name).touch()
    assert status_of(allocation(case(), tmp_path / "out")) == 1
    assert (tmp_path / "out" / "saves-on-nodes").exists()


def kill_all(script):
    for pid in family_of(script.pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def leave_a_save(allocation, case, tmp_path, ending="its pack fails"):
    """Gives the step of a save that is only on the nodes."""
    script = allocation(case(**ENDLESS), tmp_path / "out")
    cluster = stepping_cluster(tmp_path / "out")
    cluster.command("pause", 1)
    step = cluster.status("1")["saved_step"]
    if ending == "it is killed":
        cluster.command("resume", 1)
        kill_all(script)
    else:
        (tmp_path / "full").touch()
        script.terminate()
    assert status_of(script) != 0 and step > 0 and not (tmp_path / "out" / "pack").exists()
    return step


def end_with_a_notice(script, out, name):
    """Gives the step from which that allocation began."""
    wait_until(lambda: (out / name).exists() or script.poll() is not None)
    stepping_cluster(out)
    script.terminate()
    assert status_of(script) > 3
    return read_summary(out / "results")["history"][-1]["from_step"]


def test_a_save_that_no_pack_has_is_kept_until_it_can_be_packed(allocation, case, tmp_path):
    step, out = leave_a_save(allocation, case, tmp_path), tmp_path / "out"
    assert status_of(allocation(case(), out)) == 1
    (tmp_path / "full").unlink()
    assert end_with_a_notice(allocation(case(), out, SLURM_JOB_ID="8"), out, "cluster-8.2") == step
    assert not list(tmp_path.glob("scratch/*/millrace-*"))


def test_a_killed_allocations_save_is_used_although_a_node_is_wiped(allocation, case, tmp_path):
    step, out = leave_a_save(allocation, case, tmp_path, "it is killed"), tmp_path / "out"
    shutil.rmtree(min((tmp_path / "scratch").iterdir()))
    assert end_with_a_notice(allocation(case(), out), out, "cluster-7.1") >= step


def test_saves_outlast_an_allocation_that_slurm_ends_at_any_of_its_steps(
        allocation, case, tmp_path):
    step, out = leave_a_save(allocation, case, tmp_path, "it is killed"), tmp_path / "out"
    last_step = 0
    while not (out / "pack").exists():
        assert (out / "saves-on-nodes").exists()
        last_step += 1
        script = allocation(case(), out, LAST_STEP=str(last_step))
        assert status_of(script) != 0
        process_groups.kill(groups_with(f"STATE={tmp_path}"))
        (tmp_path / "ending").unlink()
    assert last_step > 4
    assert end_with_a_notice(allocation(case(), out), out, f"cluster-7.{last_step + 1}") >= step


def test_a_pack_outlasts_an_allocation_that_slurm_ends_at_any_of_its_steps(
        allocation, case, tmp_path):
    out, last_step = tmp_path / "out", 0
    assert status_of(allocation(case(), out)) == 0
    while last_step == 0 or (tmp_path / "ending").exists():
        (tmp_path / "ending").unlink(missing_ok=True)
        last_step += 6 if last_step == 1 else 1  # the next six start together, in any order
        end, packed = 40 + last_step, read_summary(out / "results")["steps"]
        script = allocation("no case", out, "2h", "--steps", str(end), LAST_STEP=str(last_step))
        status = status_of(script)
        process_groups.kill(groups_with(f"STATE={tmp_path}"))
        assert packed <= read_summary(out / "results")["steps"]
    assert last_step > 9 and status == 0 and read_summary(out / "results")["steps"] == end


def test_saves_are_not_judged_before_their_workers_have_started(allocation, case, tmp_path):
    step, out = leave_a_save(allocation, case, tmp_path, "it is killed"), tmp_path / "out"
    for folder in list(min((tmp_path / "scratch").iterdir()).glob("*/worker/storage/save-*")):
        shutil.rmtree(folder)
    (tmp_path / "late").touch()
    (tmp_path / "commands").write_text("")
    script = allocation(case(**ENDLESS), out)
    wait_until(lambda: "nodes" in (tmp_path / "commands").read_text().partition("pack")[2])
    (tmp_path / "late").unlink()
    assert end_with_a_notice(script, out, "cluster-7.1") >= step


def test_a_job_waits_for_one_that_is_still_packing_after_scancel(allocation, case, tmp_path):
    out = tmp_path / "out"
    (out / "pack.partial").mkdir(parents=True)
    (out / ".used-by-5").write_text(f"{out}\n")
    (tmp_path / "others").write_text("5 COMPLETING\n")
    script = allocation(case(), out)
    wait_until(lambda: script.poll() is not None or len((tmp_path / "looks").read_text()) > 1)
    assert (out / "pack.partial").exists() and not list(out.glob("cluster-*"))
    (tmp_path / "others").write_text("5 CANCELLED\n")
    assert status_of(script) == 0


def test_a_copy_is_not_in_use_by_the_originals_job(allocation, case, tmp_path):
    assert status_of(allocation(case(), tmp_path / "out")) == 0
    shutil.copytree(tmp_path / "out", tmp_path / "copy")
    assert status_of(allocation(case(), tmp_path / "out", SLURM_JOB_ID="8", LIVING="7")) == 2
    assert status_of(allocation(case(), tmp_path / "copy", SLURM_JOB_ID="8", LIVING="7")) == 0


def test_a_folder_under_a_second_mount_is_in_use_all_the_same(allocation, case, tmp_path):
    """The link stands for such a mount, which has the same files and another device number."""
    out, mount = tmp_path / "out", tmp_path / "mount"
    for folder in out, mount:
        folder.mkdir()
    (mount / ".used-by-7").symlink_to(out / ".used-by-7")
    (out / ".used-by-5").write_text(f"{mount}\n")
    assert status_of(allocation(case(), out, LIVING="5")) == 2
    assert (out / ".used-by-5").exists()


def test_a_hung_node_does_not_cost_the_requeue_of_a_cut_export(allocation, case, tmp_path):
    for name in "slow", "commands", "no-status":  # or the job might seem to begin at its end
        (tmp_path / name).touch()
    script = allocation(case(), tmp_path / "out", HUNG="2", HUNG_IN="end_processes")
    wait_until(lambda: "export" in (tmp_path / "commands").read_text())
    script.send_signal(signal.SIGUSR1)
    assert status_of(script) > 3
    assert (tmp_path / "requests").read_text() == "requeue 7\n"


def test_nothing_in_the_results_is_deleted(allocation, case, tmp_path):
    out = tmp_path / "out"
    assert status_of(allocation(case(), out)) == 0
    (archived := out / "results" / "job-1-1799483786").mkdir()
    for folder in archived, out / "results":
        (folder / "mine.txt").write_text("mine")
    assert status_of(allocation(case(), out, "2h", "--steps", "50")) == 0
    assert read_summary(out / "results")["steps"] == 50
    assert read_summary(out / "earlier-results" / "1")["steps"] == 40
    for folder in archived, out / "earlier-results" / "1":
        assert (folder / "mine.txt").read_text() == "mine"


@pytest.mark.parametrize("other", [None, "results/.mine", "earlier-results"])
def test_an_archive_alone_is_no_trace_of_a_pack(allocation, start_cluster, case, tmp_path, other):
    cluster, out = start_cluster(workers=1), tmp_path / "out"
    cluster.wait_for(cluster.submit(case(output={"probes": [[1.0, 0.0, 1.0]]})))
    cluster.command("archive", 1, "--out", out / "results")
    [path] = out.glob("results/*/probes.h5")
    archived = path.read_bytes()
    if other:
        (out / other).mkdir()
    assert status_of(allocation(case(), out)) == (2 if other else 0)
    assert path.read_bytes() == archived


@pytest.mark.parametrize("unreadable", ["copy/pack.partial", "out"])
def test_a_folder_that_gives_errors_is_not_taken_for_absent(allocation, case, tmp_path, unreadable):
    leave_a_save(allocation, case, tmp_path, "it is killed")
    (tmp_path / "out").rename(tmp_path / "copy")
    (tmp_path / unreadable).symlink_to(tmp_path / unreadable)
    assert status_of(allocation(case(), tmp_path / "copy")) == 1
    assert "cannot tell whether" in (tmp_path / "log").read_text()
    assert (tmp_path / "copy" / "saves-on-nodes").exists() and (tmp_path / unreadable).is_symlink()
    assert list(tmp_path.glob("scratch/**/*.shard"))


def test_a_log_on_a_full_disk_does_not_cost_the_requeue(allocation, case, tmp_path):
    (tmp_path / "script.sh").write_text(batch_script().rstrip() + " &> /dev/full\n")
    script = allocation(case(**ENDLESS), tmp_path / "out")
    stepping_cluster(tmp_path / "out")
    script.send_signal(signal.SIGUSR1)
    assert status_of(script) > 3 and packs_in(tmp_path / "out") == ["pack"]
    assert (tmp_path / "requests").read_text() == "requeue 7\n"
    end = len(read_rows(tmp_path / "out" / "results")) + 3000
    assert status_of(allocation(case(), tmp_path / "out", "2h", "--steps", str(end))) == 0


def test_an_export_that_the_time_limit_cuts_is_left_to_the_next_allocation(
        allocation, case, tmp_path):
    arguments = case(), tmp_path / "out", "2h", "--steps", "2000"
    (tmp_path / "slow").touch()
    script = allocation(*arguments)
    wait_until(lambda: "export" in (tmp_path / "commands").read_text())
    script.send_signal(signal.SIGUSR1)
    assert status_of(script) > 3
    assert (tmp_path / "requests").read_text() == "requeue 7\n"
    (tmp_path / "slow").unlink()
    assert status_of(allocation(*arguments)) == 0
    assert read_summary(tmp_path / "out" / "results")["steps"] == 2000
    assert (tmp_path / "out" / "results" / "final.h5").exists()
    # Another `extend` would make a job go on that has converged.
    assert (tmp_path / "commands").read_text().count("extend") == 1


def test_a_job_that_has_had_a_break_finishes(
        allocation, start_cluster, library, monkeypatch, case, tmp_path):
    cluster, out = start_cluster(workers=2), tmp_path / "out"
    job = cluster.submit(case(**ENDLESS), "--workers", 2)
    cluster.wait_for(job, lambda status: status["step"] > 3000)
    for node in cluster.nodes(role="worker"):
        cluster.kill(node)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", library("other_round_off"))
        cluster.up().wait_for(
            job, lambda now: now["breaks"] and now["step"] > now["breaks"][0]["step"])
    cluster.command("pause", job)
    cluster.command("extend", job, "--steps", cluster.status(job)["step"] + 10)
    cluster.command("pack", job, "--out", out / "pack")
    cluster.down()
    assert status_of(allocation(case(), out)) == 0
    assert read_summary(out / "results")["breaks"] and (out / "results" / "final.h5").exists()


def test_a_whole_pack_is_used_although_a_hung_node_kept_the_script_waiting(
        allocation, case, tmp_path):
    out = tmp_path / "out"
    script = allocation(case(**ENDLESS), out, HUNG="2")
    shown = stepping_cluster(out).status("1")["step"]
    script.terminate()
    wait_until(lambda: len(list(out.glob("pack*/**/*.index"))) == 3)
    kill_all(script)
    script.wait()
    shutil.rmtree(tmp_path / "scratch")
    assert end_with_a_notice(allocation(case(**ENDLESS), out), out, "cluster-7.1") >= shown


@pytest.mark.parametrize("lost", ["*/millrace-*", "*/millrace-*/worker/**/save-*", "files"])
def test_a_job_goes_on_without_a_save_that_is_gone(allocation, case, tmp_path, lost):
    leave_a_save(allocation, case, tmp_path, "it is killed")
    for folder in list((tmp_path / "scratch").glob(lost)):
        shutil.rmtree(folder)
    if lost == "files":
        subprocess.run(["find", tmp_path / "scratch", "-type", "f", "-delete"], check=True)
    assert status_of(allocation(case(), tmp_path / "out")) == 0
    assert "cannot be read from these nodes" in (tmp_path / "log").read_text()


@pytest.mark.parametrize("change", ["removed", "replaced"])
def test_saves_give_way_only_to_a_pack_that_unpacks(allocation, case, tmp_path, change):
    step, out = leave_a_save(allocation, case, tmp_path, "it is killed"), tmp_path / "out"
    if change == "replaced":
        assert status_of(allocation(case(), tmp_path / "other", SLURM_JOB_ID="8")) == 0
        (tmp_path / "other" / "pack").rename(out / "pack")
        assert status_of(allocation(case(), out)) == 0
    else:
        (out / "pack").mkdir()
        for name in "part-1-of-1.index", "part-1-of-1.0.data":
            (out / "pack" / name).touch()
        assert status_of(allocation(case(), out)) == 2
        shutil.rmtree(out / "pack")
        folder, _, *rest = (out / "saves-on-nodes").read_text().splitlines(keepends=True)
        (out / "saves-on-nodes").write_text("".join([folder, "a pack that has gone\n", *rest]))
        script = allocation(case(), out)
        assert end_with_a_notice(script, out, "cluster-7.2") >= step
    assert not list(tmp_path.glob("scratch/*/millrace-*"))


def test_a_copy_of_the_folder_leaves_the_originals_saves_alone(allocation, case, tmp_path):
    leave_a_save(allocation, case, tmp_path, "it is killed")
    shutil.copytree(tmp_path / "out", tmp_path / "copy")
    assert status_of(allocation(case(), tmp_path / "copy", SLURM_JOB_ID="8")) == 0
    assert list(tmp_path.glob("scratch/*/millrace-7/**/*.shard"))


def test_a_job_goes_on_from_a_copy_of_its_folder_and_requeues_only_itself(
        allocation, case, tmp_path):
    path = case(time={"steps": 10**8}, checkpoint={"every_steps": 20})
    first, copy, link = tmp_path / "first out", tmp_path / "copy", tmp_path / "link"
    script = allocation(path, first, "2s", **LAST_OF_AN_ARRAY)
    wait_until(lambda: (first / "pack").exists() or script.poll() is not None)
    script.send_signal(signal.SIGUSR1)
    assert status_of(script) > 3
    assert (tmp_path / "requests").read_text() == "requeue 7_3\n"
    rows = read_rows(first / "results")

    # As `rsync -r` does, the copy leaves out links. It is then reached through one.
    shutil.copytree(first, copy, ignore=lambda folder, names: [
        name for name in names if os.path.islink(os.path.join(folder, name))])
    link.symlink_to(copy)
    # As if the script had been killed once while it changed packs, and once while it wrote one.
    (copy / "pack").rename(copy / "pack.whole")
    for name in "pack", "pack.partial":
        (copy / name).mkdir()
        (copy / name / "rubbish").touch()
    path.unlink()
    end = len(rows) + 3000
    assert status_of(allocation(path, link, "2h", "--steps", str(end), SLURM_JOB_ID="8")) == 0
    assert read_rows(copy / "results")[:len(rows)] == rows
    summary = read_summary(copy / "results")
    assert summary["steps"] == end and summary["history"][-1]["from_step"] >= len(rows)
    assert packs_in(copy) == ["pack"] and not (copy / "pack" / "rubbish").exists()
    assert (tmp_path / "requests").read_text() == "requeue 7_3\n"
    assert not list(tmp_path.glob("scratch/*/millrace-*"))


@pytest.mark.parametrize("link", [False, True])
def test_a_folder_of_the_earlier_script_goes_on(allocation, start_cluster, case, tmp_path, link):
    cluster, out = start_cluster(workers=2), tmp_path / "out"
    job = cluster.submit(case(), "--workers", 2)
    cluster.wait_for(job)
    cluster.command("pack", job, "--out", out / "pack-5.1")
    cluster.down()
    if link:
        (out / "pack-5.0").mkdir()
        (out / "pack").symlink_to("pack-5.1")
    assert status_of(allocation(case(time={"steps": 3}), out)) == 0
    assert read_summary(out / "results")["steps"] == 40
    assert packs_in(out) == ["pack", *["pack-5.0"] * link, "pack-5.1"]


def test_a_users_copies_of_the_pack_are_kept(allocation, case, tmp_path):
    out = tmp_path / "out"
    assert status_of(allocation(case(), out)) == 0
    for name in "pack-2027.01.07", "pack-500.0":
        shutil.copytree(out / "pack", out / name)
    assert status_of(allocation(case(), out, "2h", "--steps", "50")) == 0
    assert packs_in(out) == ["pack", "pack-2027.01.07", "pack-500.0"]


def test_it_requeues_although_its_last_pack_fails(allocation, case, tmp_path):
    out = tmp_path / "out"
    script = allocation(case(time={"steps": 10**8}, checkpoint={"every_steps": 20}), out, "2s")
    wait_until(lambda: (out / "pack").exists() or script.poll() is not None)
    [cluster] = out.glob("cluster-*")
    for node in Cluster(cluster).nodes(role="coordinator")[1:]:
        os.kill(node["pid"], signal.SIGKILL)
    script.send_signal(signal.SIGUSR1)
    assert status_of(script) > 3
    assert (tmp_path / "requests").read_text() == "requeue 7\n" and "pack" in packs_in(out)


def test_it_requeues_if_nodes_are_lost_before_its_first_save(allocation, case, tmp_path):
    out = tmp_path / "out"
    script = allocation(case(**ENDLESS), out)
    cluster = stepping_cluster(out)
    for node in cluster.nodes(role="worker"):
        os.kill(node["pid"], signal.SIGKILL)
    cluster.wait_for("1", lambda status: status["state"] == "paused")
    script.send_signal(signal.SIGUSR1)
    assert status_of(script) > 3
    assert (tmp_path / "requests").read_text() == "requeue 7\n"


def test_it_requeues_once_slurm_has_dropped_two_coordinators_nodes(allocation, case, tmp_path):
    assert status_of(allocation(case(**ENDLESS), tmp_path / "out", REMAINING="another")) > 3
    assert (tmp_path / "requests").read_text() == "requeue 7\n"


def test_a_job_that_has_lost_its_first_node_does_not_keep_the_folder(allocation, case, tmp_path):
    (tmp_path / "out").mkdir()
    (tmp_path / "out" / ".used-by-5").touch()
    assert status_of(allocation(case(), tmp_path / "out", LIVING="5 7", ITS_FIRST="failed")) == 0
    assert "job 5 has lost its first node" in (tmp_path / "log").read_text()


@pytest.mark.parametrize("names, complaint", [
    (["results"], "its pack is missing"),
    (["pack-5.0", "pack-5.1"], "several packs"),
    ([".used-by-7_2", "cluster-7_2.0", "pack"], "job 7_2 is using")])
def test_a_folder_is_left_alone_if_going_on_could_lose_work(
        allocation, case, tmp_path, names, complaint):
    for name in names:
        (tmp_path / "out" / name).mkdir(parents=True)
    script = allocation(case(), tmp_path / "out", LIVING="7_2 7_3", **LAST_OF_AN_ARRAY)
    assert status_of(script) == 2
    assert complaint in (tmp_path / "log").read_text()
    assert all((tmp_path / "out" / name).exists() for name in names)


def test_nodes_are_reached_at_the_addresses_that_slurm_has_for_them(allocation, case, tmp_path):
    assert status_of(allocation(case(), tmp_path / "out", NODES="n2 n3 n4")) == 0
    settings = json.loads(next(tmp_path.glob("out/cluster-*/cluster.json")).read_text())
    assert [each["api"] for each in settings["coordinators"]] == [
        f"127.0.0.{node}:7400" for node in (2, 3, 4)]
