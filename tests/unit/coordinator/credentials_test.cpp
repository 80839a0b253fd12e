#include "cluster/coordinator/credentials.hpp"

#include <gtest/gtest.h>

#include "base/error.hpp"

namespace millrace::coordinator {
namespace {

ClusterSettings settings_for(const std::string& host) {
  return {{{"head", "", {host, 7400}, {host, 7401}, {host, 7402}, {host, 7403}}}};
}

TEST(ClusterFolder, IsNeverMadeOverAnotherClustersKeys) {
  const TemporaryFolder root;
  const ClusterFolder folder{root.path()};
  init_cluster(folder, settings_for("localhost"));
  const std::string token = folder.token();
  EXPECT_THROW(init_cluster(folder, settings_for("localhost")), BadInput);
  EXPECT_EQ(folder.token(), token);
  EXPECT_EQ(folder.administrator_digest(), digest_of(token));
}

TEST(ClusterFolder, RefusesAHostThatWouldAddNamesToTheCertificate) {
  const TemporaryFolder root;
  EXPECT_THROW(init_cluster({root.path()}, settings_for("a,DNS:b")), BadInput);
  EXPECT_TRUE(std::filesystem::is_empty(root.path()));
}

TEST(ClusterFolder, ReadsATokenSavedOnWindowsAndRefusesANewerFormat) {
  const TemporaryFolder root;
  const ClusterFolder folder{root.path()};
  write_file_durably(folder.token_file(), bytes_of("abc\r\n"));
  EXPECT_EQ(folder.token(), "abc");
  write_file_durably(folder.settings_file(), bytes_of(R"({"format": 2, "coordinators": [{}]})"));
  EXPECT_THROW(folder.settings(), BadInput);
}

}  // namespace
}  // namespace millrace::coordinator
