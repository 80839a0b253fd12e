#!/usr/bin/python3
"""Plants one bug at a time in the leader, and shows that the simulation catches each.

    plant_bugs.py [BUILD_FOLDER [FILE...]]

Build leader_tests with Ninja first. It changes no source. With files, it plants only their bugs.
"""

import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# The tests that each bug meets, until one fails. Those that catch most for their time come first.
ROUNDS = ["MakingRoom.*:Recovery.AReportOfAnEarlierAttempt*:*/Schedules.Claim*/0:*RoomSchedules*/0",
          "Faults/Schedules*/0", "Faults/*Schedules*/0", "*Schedules*"]

# Its name, its file, the code that it replaces, and the bug.
BUGS = [
    ("a save commits with a shard missing", "saves.cpp",
     "std::ssize(save.shards) == ranks", "std::ssize(save.shards) + 1 >= std::max(ranks, 2L)"),
    ("a shard counts although a fragment failed", "saves.cpp",
     "if (!result.error.empty()) {", "if (false) {"),
    ("a save's records need not be durable", "saves.cpp",
     "std::ssize(save.records) == save.notice->count_shards_of_records(ranks)", "true"),
    ("an abandoned save can still commit", "saves.cpp",
     "step <= std::max(job.progress().saved(), job.progress().abandoned)",
     "step <= job.progress().saved()"),
    ("rows are shown before they are durable", "requests/views.cpp",
     '{"step", job.log.durable()}', '{"step", job.log.end()}'),
    ("a save is shown before it is durable", "requests/views.cpp",
     "const Progress& progress = job.durable->progress;",
     "const Progress& progress = job.next.progress;"),
    ("rows are acknowledged before they are durable", "letters.cpp",
     "computed(record, job.log.durable())", "computed(record, job.log.end())"),
    ("shown steps are recomputed on any layout", "shown_steps.cpp",
     "if (!has_unsaved_steps(job) || author_of", "if (true || author_of"),
    ("a change of layout keeps the lineage", "attempts.cpp",
     "author != before || follows_break", "attempt.lineages.empty() || follows_break"),
    ("an old attempt's report counts", "leader.cpp",
     "report.id != worker.claim->id || report.joined", "report.joined"),
    ("a submission is answered before it is durable", "leader.cpp",
     "replies.front().touches <= state_->writer.durable_through()", "true"),
    ("a retried submission runs twice", "store.cpp",
     "if (!job.spec().request_id.empty())", "if (false)"),
    ("a deposed leader deletes a later attempt's save", "datasets.cpp",
     "return id.attempt < progress.attempt;", "return true;"),
    ("a deposed leader deletes a later job's save", "datasets.cpp",
     "number < cluster.durable_next_job", "true"),
    ("a save is deleted before its death is durable", "datasets.cpp",
     "const Progress& progress = job->durable->progress;",
     "const Progress& progress = job->next.progress;"),
    ("a job shrinks below its minimum", "restarts.cpp",
     "job, pool, spec.fewest", "job, pool, 1"),
    ("lost copies are never rebuilt", "datasets.cpp",
     "for (const Rank rank : shards_on(dataset, node)) is_news",
     "for (const Rank rank : std::set<Rank>()) is_news"),
    ("a slab counts although a worker restarted under it", "uploads.cpp",
     "before == nullptr || *before != boot", "before == nullptr"),
    ("a new leader trusts copies that were yet to be checked", "datasets.cpp",
     "worker->record.restarted >= checked", "false"),
    ("a pack's part that is run again makes another job", "unpacking.cpp",
     "spec.request_id = job.spec().request_id;", ""),
    ("a weaker save costs the safer one", "fallback.cpp",
     "return gives(dataset, wanted);", "return dataset != nullptr;"),
    ("a fallback goes before the output is safe", "fallback.cpp",
     "needed = output_;", "needed;"),
    ("room is made on a disk that a lost rack would leave", "cover.cpp",
     "fatal_racks_->contains(rack_of(worker))", "true"),
    ("room is made on a disk that lost workers would leave", "cover.cpp",
     "(!whole_on_ || whole_on_->contains(worker.name()))", "true"),
    ("room is made at the cost of a branch", "fallback.cpp",
     "if (dataset_of(cluster, job, point) == &dataset)", "if (point.save == dataset.id())"),
    ("a save that stands in for a fallback goes like any other", "fallback.cpp",
     "if (had) had = strongest(*had, Scales(cluster, job).wanted_of(fallback));", ""),
    ("lost data is not computed again", "rebuild.cpp",
     "!awaits_fetch && has_waited_enough(", "false && has_waited_enough("),
    ("a branch's lost start is not computed again", "save_points.cpp",
     "starts.insert(*start);", "continue;"),
    ("a recipe hides a change of output", "recipes.cpp",
     "recipes.back().settings.output != recipe.settings.output ||", ""),
    ("a recipe hides a change of layout", "recipes.cpp",
     "recipes.back().author != recipe.author ||", ""),
    ("a recipe goes while a fallback needs it", "recipes.cpp",
     "earliest_future_source(progress)", "progress.saved()"),
    ("a rebuild cuts records at other steps", "plan.cpp",
     "plan.settings.checkpoint = {.every_steps = until.value};",
     "plan.settings.checkpoint = {.every_steps = 3};"),
    ("a rebuild does not learn the checksums", "publication.cpp",
     "seat.lost_shards.push_back({id, shard->checksum});", "(void)shard;"),
    ("a build that gives other bits is tried for ever", "rebuild.cpp",
     "job.progress().failed_rebuilds.push_back(rebuild.spec().rebuild->author.arithmetic);", ""),
    ("a rebuild outlives its job", "rebuild.cpp",
     "!rebuilds.emplace(served->id, &job).second) { end_rebuild(cluster, job);",
     "!rebuilds.emplace(served->id, &job).second) { continue;"),
    ("protection leaves out planes and probes", "requests/views.cpp",
     "DatasetKind::records)) ids.push_back(id);", "DatasetKind::records)) continue;"),
    ("protection leaves out snapshots", "requests/views.cpp",
     "ids = kept_datasets(cluster, job.id, DatasetKind::save);", "ids;"),
    ("protection always claims a rack", "requests/views.cpp",
     '{"rack", protection.racks > 0}', '{"rack", count > 0}'),
    ("protection counts workers that are down", "repair.cpp",
     "if (worker.record.down || worker.record.drained) away_", "if (worker.record.drained) away_"),
    ("protection counts copies that are unchecked", "state/copies.cpp",
     "&& !is_unchecked(rank, node) &&", "&&"),
    ("a worker is drained while it holds data", "drains.cpp",
     "return names(cluster, entry.second, name);", "return false;"),
]


def try_bug(build, link, name, file, old, new):
    """Gives whether the bug was caught, and a line to print."""
    commands = json.loads((build / "compile_commands.json").read_text())
    entry = next(each for each in commands if "/src/cluster/leader/" in each["file"]
                 and each["file"].endswith(f"/{file}"))
    pattern = r"\s+".join(map(re.escape, old.split()))
    source, count = re.subn(pattern, lambda _: new, Path(entry["file"]).read_text(), count=1)
    assert count == 1, f"{file} no longer has: {old}"
    with tempfile.TemporaryDirectory() as scratch:
        (Path(scratch) / "bug.cpp").write_text(source)
        compiler = shlex.split(entry["command"])
        compiler = compiler[:compiler.index("-o")]
        subprocess.run([*compiler, "-w", "-c", f"{scratch}/bug.cpp", "-o", f"{scratch}/bug.o"],
                       cwd=build, check=True)
        # An object that is named first takes the place of the library's own.
        linker = link.replace("-o leader_tests", f"{scratch}/bug.o -o {scratch}/tests")
        subprocess.run(linker, shell=True, cwd=build, check=True)
        for tests in ROUNDS:
            done = subprocess.run([f"{scratch}/tests", f"--gtest_filter={tests}",
                                   "--gtest_fail_fast"], capture_output=True, text=True)
            if done.returncode != 0:
                break
    found = re.search(r"seed \d+: .{0,70}|FAILED  \] \S+", done.stdout)
    outcome = "MISSED" if done.returncode == 0 else found[0] if found else "the test crashed"
    return done.returncode != 0, f"{name}: {outcome}"


def main():
    build = Path(sys.argv[1] if len(sys.argv) > 1 else "build").resolve()
    commands = subprocess.check_output(["ninja", "-t", "commands", "leader_tests"], cwd=build)
    link = commands.decode().splitlines()[-1]
    bugs = [bug for bug in BUGS if bug[1] in sys.argv[2:] or not sys.argv[2:]]
    with ThreadPoolExecutor(min(os.cpu_count(), 4)) as pool:
        outcomes = list(pool.map(lambda bug: try_bug(build, link, *bug), bugs))
    print(*(line for _, line in outcomes), sep="\n")
    sys.exit(not all(caught for caught, _ in outcomes))


if __name__ == "__main__":
    main()
