"""The batch script enters a folder only on a positive answer that the last job there has ended."""

import os

import pytest

from slurm_stand_ins import status_of

OWN, OTHER = os.getuid(), os.getuid() + 1


def marked_folder(tmp_path, job, *lines):
    out = tmp_path / "out"
    (out / f"cluster-{job}.0").mkdir(parents=True)
    (out / f"cluster-{job}.0" / "cluster.json").touch()
    (out / f".used-by-{job}").write_text("".join(f"{line}\n" for line in (out, *lines)))
    return out


@pytest.mark.parametrize("job, mark, variables, complaint", [
    (5, [], {"LIVING": "5", "SQUEUE_PARTITION": "other"}, "job 5 is using"),
    (5, [], {"LIVING": "5", "SLURM_CLUSTERS": "other"}, "job 5 is using"),
    (5, [], {"UNLISTED": "5"}, "cannot tell"),
    (5, [], {"FAILURE": "Unable to contact slurm controller"}, "cannot tell"),
    (5, [OTHER, "unnamed"], {"PRIVATE": "accounts,jobs"}, "cannot tell"),
    (5, [OWN, "elsewhere"], {}, "cannot tell"),
    (7, [OWN, "elsewhere"], {}, "cannot tell")])
def test_a_job_that_slurm_does_not_show_keeps_its_folder(
        allocation, case, tmp_path, job, mark, variables, complaint):
    out = marked_folder(tmp_path, job, *mark)
    before = {path: path.is_file() and path.read_text() for path in out.rglob("*")}
    assert status_of(allocation(case(), out, **variables)) == 2
    assert complaint in (tmp_path / "log").read_text()
    assert {path: path.is_file() and path.read_text() for path in out.rglob("*")} == before


@pytest.mark.parametrize("mark, private", [
    ([OWN, "unnamed"], "jobs"), ([OTHER, "unnamed"], "usage")])
def test_a_job_that_slurm_has_forgotten_gives_way(allocation, case, tmp_path, mark, private):
    out = marked_folder(tmp_path, 5, *mark)
    assert status_of(allocation(case(), out, PRIVATE=private)) == 0
    assert not (out / ".used-by-5").exists()


def test_a_forgotten_task_gives_way_while_its_array_goes_on(allocation, case, tmp_path):
    out = marked_folder(tmp_path, "5_0", OWN, "unnamed")
    assert status_of(allocation(case(), out, LIVING="5_1")) == 0


def test_a_finished_job_can_be_extended_on_another_slurm_cluster(allocation, case, tmp_path):
    out = tmp_path / "out"
    assert status_of(allocation(case(), out, SLURM_CLUSTER_NAME="first")) == 0
    assert status_of(allocation(case(), out, "2h", "--steps", "50", SLURM_JOB_ID="8")) == 0


def test_nodes_that_share_their_temporary_folder_are_refused(allocation, case, tmp_path):
    assert status_of(allocation(case(), tmp_path / "out", SHARED=str(tmp_path / "scratch"))) == 2
    assert "set TMPDIR" in (tmp_path / "log").read_text()
