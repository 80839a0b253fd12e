#include "base/machine.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

namespace millrace {
namespace {

Quota quota_with(const std::map<std::string, std::string>& files) {
  const TemporaryFolder root;
  for (const auto& [name, text] : files) {
    std::filesystem::create_directories((root.path() / name).parent_path());
    std::ofstream(root.path() / name) << text << '\n';
  }
  return read_quota(root.path() / "membership", root.path());
}

TEST(Quota, IsTheLeastOfAGroupAndThoseAboveIt) {
  const Quota quota = quota_with({{"membership", "0::/batch/job"},
                                  {"batch/memory.max", "4000"},
                                  {"batch/cpu.max", "max 100000"},
                                  {"batch/job/memory.max", "max"},
                                  {"batch/job/cpu.max", "250000 100000"},
                                  {"batch/other/memory.max", "10"}});
  EXPECT_EQ(quota.memory_bytes, 4000);
  EXPECT_EQ(quota.cores, 2.5);
}

TEST(Quota, OfAContainerStandsAtTheRootOfItsGroups) {
  EXPECT_EQ(quota_with({{"membership", "0::/"}, {"memory.max", "4000"}}).memory_bytes, 4000);
  const Quota version_1 = quota_with({{"membership", "5:memory:/box/a\n4:cpu,cpuacct:/box/a"},
                                      {"memory/memory.limit_in_bytes", "3000"},
                                      {"cpu,cpuacct/cpu.cfs_quota_us", "50000"},
                                      {"cpu,cpuacct/cpu.cfs_period_us", "100000"}});
  EXPECT_EQ(version_1.memory_bytes, 3000);
  EXPECT_EQ(version_1.cores, 0.5);
}

TEST(Quota, WithoutGroupsLimitsNothing) {
  EXPECT_EQ(quota_with({}).memory_bytes, Quota().memory_bytes);
  EXPECT_EQ(quota_with({}).cores, Quota().cores);
}

}  // namespace
}  // namespace millrace
