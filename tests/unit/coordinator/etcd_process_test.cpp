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

}  // namespace
}  // namespace millrace::coordinator
