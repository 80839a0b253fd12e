#include "base/path_lock.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include "base/lanes.hpp"

namespace millrace {
namespace {

using testing::ElementsAre;

constexpr double kBrief = 0.2;
constexpr double kEndless = 1e9;

class PathLocks : public testing::Test {
 protected:
  void leave_from_another_machine() const {
    write_file_durably(path_, bytes_of("far\nanother machine\n1 1\nmark\n7"));
  }

  TemporaryFolder folder_;
  Path path_ = folder_.path() / "lock";
};

TEST_F(PathLocks, OneHoldsItUntilItLetsGo) {
  auto first = PathLock::try_take(path_, "first");
  ASSERT_TRUE(first);
  EXPECT_FALSE(PathLock::try_take(path_, "second"));
  EXPECT_THAT(PathLock::holders_of({path_, folder_.path() / "none"}), ElementsAre("first"));
  first.reset();
  EXPECT_TRUE(std::filesystem::is_empty(folder_.path()));
}

TEST_F(PathLocks, AHolderThatWasKilledHereIsReplacedWithoutAWait) {
  const pid_t child = ::fork();
  if (child == 0) ::_exit(PathLock::try_take(path_, "killed") ? 0 : 1);
  ::waitpid(child, nullptr, 0);
  ASSERT_EQ(PathLock::purpose_of(path_), "killed");
  EXPECT_TRUE(PathLock::try_take(path_, "next", kEndless));
}

TEST_F(PathLocks, AHolderOnAnotherMachineKeepsItWhileItBeats) {
  leave_from_another_machine();
  const std::jthread beater([&](const std::stop_token& stop) {
    for (Index beat = 0; !stop.stop_requested(); ++beat)
      write_file_durably(path_,
                         bytes_of("far\nanother machine\n1 1\nmark\n" + std::to_string(beat)));
  });
  EXPECT_FALSE(PathLock::try_take(path_, "near", kEndless));
}

TEST_F(PathLocks, OfManyThatFindASilentHolderOneTakesOver) {
  constexpr Index kMany = 8;
  leave_from_another_machine();
  std::vector<std::unique_ptr<PathLock>> locks(kMany);
  for_each_in_lanes(0, kMany, kMany,
                    [&](Index each) { locks[each] = PathLock::try_take(path_, "near", kBrief); });
  EXPECT_EQ(std::ranges::count_if(locks, [](auto& lock) { return lock && lock->is_held(); }), 1);
}

TEST_F(PathLocks, AHolderThatWasReplacedKnowsItAndLeavesItsSuccessorAlone) {
  auto replaced = PathLock::try_take(path_, "near");
  leave_from_another_machine();
  EXPECT_THROW(replaced->require_held(), std::runtime_error);
  replaced.reset();
  EXPECT_EQ(PathLock::purpose_of(path_), "far");
}

}  // namespace
}  // namespace millrace
