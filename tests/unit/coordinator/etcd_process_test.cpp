#include "cluster/coordinator/store/etcd_process.hpp"

#include <gmock/gmock.h>

namespace millrace::coordinator {
namespace {

TEST(Etcd, AVersionThatCanLoseWritesIsRefused) {
  const TemporaryFolder folder;
  const auto check = [program = folder.path() / "etcd"](const std::string& version) {
    write_file_durably(program, bytes_of("#!/bin/sh\necho etcd Version: " + version + "\n"), 0700);
    require_safe_etcd(program);
  };
  for (const char* version : {"3.3.25", "3.4.16", "3.4.21", "3.5.0", "3.5.5"})
    EXPECT_THAT([&] { check(version); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("can lose data")));
  for (const char* version : {"3.4.22", "3.5.6", "3.5.21", "3.6.0"})
    EXPECT_NO_THROW(check(version));
  EXPECT_NO_THROW(require_safe_etcd(find_etcd()));
}

TEST(Etcd, AVersionThatBelievesTheStoredMembersRunsOnlyBesideOnesThatStoreThem) {
  for (const EtcdVersion& other : {EtcdVersion{3, 4, 23}, {3, 5, 16}, {3, 5, 25}}) {
    EXPECT_TRUE(reason_not_to_mix({3, 6, 0}, other));
    EXPECT_FALSE(reason_not_to_mix({3, 5, 30}, other));
  }
  for (const EtcdVersion& other : {EtcdVersion{3, 5, 26}, {3, 6, 0}, {3, 7, 1}})
    EXPECT_FALSE(reason_not_to_mix({3, 6, 9}, other));
}

TEST(Etcd, AVersionDoesNotStartAmongMembersThatHaveAllGoneOnToALaterOne) {
  EXPECT_THAT(reason_not_to_go_back({3, 4, 23}, {3, 5, 0}),
              testing::Optional(testing::HasSubstr("etcd 3.4.23, and the coordinators have gone "
                                                   "on to 3.5")));
  EXPECT_FALSE(reason_not_to_go_back({3, 4, 23}, {3, 4, 0}));
  EXPECT_FALSE(reason_not_to_go_back({3, 5, 16}, {3, 4, 0}));
}

}  // namespace
}  // namespace millrace::coordinator
