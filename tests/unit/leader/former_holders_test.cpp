// Copies that a repair has left out of the manifest, on workers that are off.
#include "leader/weak_saves.hpp"

#include "cluster/leader/data/datasets.hpp"

namespace millrace::model {
namespace {

using testing::HasSubstr;
using testing::Not;

// A paused job's save has been moved to three workers of eight, which have then lost their disks.
class FormerHolders : public testing::Test {
 protected:
  void SetUp() override {
    job_ = world_.submit(small_case(1, kEndless));
    world_.run_until([&] { return world_.seen[job_].saved_step >= 20; }, 30);
    world_.ask("pause", job_);
    world_.run_until(job_, "paused", 10);
    for (Index number = 3; number < 8; ++number) world_.crash(world_.machine(number));
    world_.run_for(60);
    const DatasetId save = *progress_of(world_.store, job_)->save;
    ASSERT_FALSE(leader::has_copy(*world_.store.manifest(save), "w0005"));
    for (Index number = 0; number < 3; ++number) {
      world_.machines.wipe(world_.machine(number));
      world_.machines.start(world_.machine(number));
    }
    world_.ask("resume", job_);
    world_.run_for(30);
  }
  std::string reason() { return world_.status(job_).at("reason"); }

  World world_{8, 1};
  JobId job_;
};

TEST_F(FormerHolders, StatusNamesThemAndNoneCanBeRemoved) {
  for (const bool has_new_leader : {false, true}) {
    if (has_new_leader) world_.replace_leader(1);
    world_.run_for(30);
    EXPECT_THAT(reason(), HasSubstr("until more of these machines return: w0003, w0004"));
    EXPECT_EQ(world_.ask("remove", "w0005").status, 400);
  }
}

TEST_F(FormerHolders, OnceTheyReturnStatusNoLongerSaysThatTheSaveCannotBeMadeWhole) {
  const Index shown = world_.seen[job_].step;
  for (Index number = 3; number < 8; ++number) world_.machines.start(world_.machine(number));
  world_.run_for(0.5);
  for (const double limit = world_.now + 10; world_.seen[job_].step == shown; world_.tick()) {
    if (world_.seen[job_].state == "paused") {
      ASSERT_THAT(reason(), Not(HasSubstr("cannot be made whole")));
    }
    ASSERT_LT(world_.now, limit) << reason();
  }
}

}  // namespace
}  // namespace millrace::model
