#include <gtest/gtest.h>

#include "cluster/leader/state/pace.hpp"
#include "leader/world.hpp"

namespace millrace::model {
namespace {

using leader::Detail, leader::Pace, leader::Paging, leader::Selected, leader::WorkerEntry;

std::vector<NodeName> names_in(const Selected<WorkerEntry>& selected) {
  std::vector<NodeName> names;
  for (const WorkerEntry& entry : selected.entries) names.push_back(entry.name);
  return names;
}

TEST(Views, PagesGiveEveryWorkerOnceWithThoseInTroubleFirst) {
  World world(37, 1);
  world.run_for(3);
  const NodeName lost = world.leader().list_workers({}).entries[30].name;
  world.crash(world.machine(30));
  world.run_for(3);
  std::vector<NodeName> paged;
  for (Index offset = 0; offset < 50; offset += 10) {
    const auto page = world.leader().list_workers({.page = Paging{offset, 10}});
    EXPECT_EQ(page.matching, 37);
    EXPECT_EQ(page.counts.at("down"), 1);
    std::ranges::copy(names_in(page), std::back_inserter(paged));
  }
  EXPECT_EQ(paged, names_in(world.leader().list_workers({.page = Paging{0, 100}})));
  EXPECT_EQ(paged.front(), lost);
  std::ranges::sort(paged);
  EXPECT_EQ(paged, names_in(world.leader().list_workers({})));
  EXPECT_EQ(names_in(world.leader().list_workers({.words = {"PROCESS", "down"}})),
            std::vector{lost});
}

TEST(Views, ABriefStatusDiffersOnlyInTheNames) {
  World world(40, 1);
  const JobId job = world.submit(small_case(32, 1'000'000));
  world.run_until([&] { return world.seen[job].saved_step > 0; }, 60);
  Json whole = world.status(job);
  ASSERT_EQ(whole["nodes"].size(), 32);
  whole["nodes"].get_ref<Json::array_t&>().resize(20);
  EXPECT_EQ(whole, world.leader().status(job, Detail::brief).value());
  EXPECT_EQ(world.leader().list_workers({.job = job}).matching, 32);
}

TEST(Views, TheQueuesPageBeginsWithTheUsersOwnUnfinishedJobs) {
  World world(1, 1);
  for (const char* user : {"bo", "ada", "ada", "bo", "bo"})
    world.submit(small_case(1, 1'000'000), user);
  world.ask("cancel", "3");
  world.run_until("1", "running", 30);
  std::vector<JobId> ids;
  for (const Json& job : world.leader().list_jobs({.page = Paging{0, 4, "ada"}}).entries)
    ids.push_back(job.at("job"));
  EXPECT_EQ(ids, (std::vector<JobId>{"2", "3", "1", "5"}));
}

TEST(Views, TheTimeLeftIsThatWhichTheJobThenTakes) {
  World world(4, 1);
  const JobId job = world.submit(small_case(4, 1000));
  world.run_until([&] { return world.seen[job].step > 200; }, 100);
  const double left = world.status(job)["seconds_left"];
  EXPECT_NEAR(world.run_until(job, "finished", 1000), left, 0.05 * left);
}

// A step takes 1 s and 4.5 s in turn, for half a minute each, and then 1 s for good.
TEST(Views, TheTimeLeftIsSteadyBesideAMachineThatIsSlowNowAndThen) {
  const TimeSettings end{.steps = Step(20'000)};
  Pace pace;
  Row row{.dt = 0.01};
  std::vector<double> forecasts;
  for (double now = 0; now < 7200;) {
    const double seconds = now < 1200 && std::fmod(now, 60) < 30 ? 4.5 : 1;
    now += seconds;
    ++row.step;
    pace.add(seconds, 1, end, row);
    if (now > 600 && now < 1200) forecasts.push_back(pace.seconds_left(end, row).value());
  }
  EXPECT_LT(std::ranges::max(forecasts), 1.15 * std::ranges::min(forecasts));
  EXPECT_NEAR(pace.seconds_left(end, row).value(), *end.steps - row.step, 300);
}

}  // namespace
}  // namespace millrace::model
