// A record that breaks an invariant is never stored. Its job halts, and no other does.
#include <gmock/gmock.h>

#include "cluster/leader/data/datasets.hpp"
#include "cluster/leader/jobs/attempts.hpp"
#include "cluster/leader/store.hpp"
#include "leader/protection_audit.hpp"
#include "leader/running_job.hpp"

namespace millrace::model {
namespace {

using leader::Job;
using testing::HasSubstr;

struct Bug {
  std::string_view invariant;
  std::function<void(leader::Cluster&, Job&)> plant;
};

void save_at(leader::Cluster& cluster, Job& job, Step step, bool has_manifest) {
  leader::DatasetRecord record = cluster.datasets.at(*job.progress().save).next;
  record.manifest.id.step = job.progress().saved_row.step = step;
  job.progress().save = record.manifest.id;
  if (!has_manifest) return;
  job.new_datasets.push_back(record.manifest.id);
  leader::add_dataset(cluster, std::move(record));
}

const std::vector<Bug> kBugs{
    {"the saved step never falls",
     [](auto& cluster, Job& job) { save_at(cluster, job, job.progress().saved() - 1, true); }},
    {"the rows up to a save are in the log",
     [](auto& cluster, Job& job) { save_at(cluster, job, job.log.end() + 1, true); }},
    {"a save's manifest is committed no later",
     [](auto& cluster, Job& job) { save_at(cluster, job, job.log.end(), false); }},
    {"the count of attempts never falls",
     [](auto&, Job& job) { job.progress().attempt = Attempt(); }},
    {"an attempt is watched while it is live", [](auto&, Job& job) { job.run.reset(); }},
    {"an attempt is watched while it is live",
     [](auto& cluster, Job& job) {
       become(cluster, job, job.life().halted(leader::Phase::finished, "", 0));
     }},
    {"the last save is no fallback",
     [](auto&, Job& job) { job.progress().fallbacks.push_back(job.progress().last_save()); }},
    {"a live attempt has a machine for each rank",
     [](auto&, Job& job) {
       leader::AttemptRecord attempt = *job.next.attempt;
       attempt.members.pop_back();
       job.next.attempt = std::make_shared<const leader::AttemptRecord>(attempt);
       job.log.append({.step = job.log.end() + 1});
     }},
};

// Does what a leader with that bug would, and stores the outcome.
std::vector<std::string> write_with(const Bug& bug, Store& store, const JobId& id) {
  leader::Cluster cluster;
  leader::Timeline timeline(cluster);
  leader::BatchWriter writer(cluster, timeline);
  leader::load(cluster, store.state);
  timeline.load(store.state, Records::current);
  bug.plant(cluster, cluster.jobs.at(id));
  cluster.touch(id);
  for (std::optional<Batch> batch; (batch = writer.next_batch()); writer.on_committed())
    store.apply(*batch);
  return cluster.broken_invariants;
}

TEST(Invariants, ABrokenOneHaltsOnlyItsJobWhichKeepsItsSaveAndCanBeResumed) {
  for (const Bug& bug : kBugs) {
    SCOPED_TRACE(bug.invariant);
    Running run(1);
    World& world = run.world;
    const JobId other = world.submit(small_case(1, kEndless));
    world.run_until([&] { return world.seen[run.job].step % 10 == 5; }, 10);
    world.replace_leader(1);
    const std::optional<DatasetId> save = progress_of(world.store, run.job)->save;
    const std::size_t rows = world.store.logs[run.job].size();

    EXPECT_THAT(write_with(bug, world.store, run.job),
                testing::ElementsAre(HasSubstr(std::string(bug.invariant))));
    world.run_for(20);
    EXPECT_EQ(run.status()["state"], "failed");
    EXPECT_THAT(run.reason(), HasSubstr(std::string(bug.invariant)));
    EXPECT_EQ(progress_of(world.store, run.job)->save, save);
    EXPECT_EQ(world.store.logs[run.job].size(), rows);
    EXPECT_EQ(world.status(other)["state"], "running");
    EXPECT_EQ(world.status(other)["attempt"], 1);

    ASSERT_EQ(world.ask("resume", run.job).status, 200);
    world.run_until([&] { return world.seen[run.job].saved_step > save->step.value + 20; }, 60);
  }
}

}  // namespace
}  // namespace millrace::model
