#include "cluster/worker/witness.hpp"

#include <gtest/gtest.h>

#include "worker/stand_ins.hpp"

namespace millrace {
namespace {

TEST(Witness, TheFirstOrdersOfANewClusterAreNotedThoughTheyHaveNoMark) {
  const TemporaryFolder folder;
  const Path file = folder.path() / "testimony.json";
  const DiskAges ages{{"coordinator-1", 1}};
  Witness witness(file, kKey);
  witness.note({}, ages);
  EXPECT_TRUE(eventually([] {}, [&] { return Witness(file, kKey).testimony().ages == ages; }));
}

}  // namespace
}  // namespace millrace
