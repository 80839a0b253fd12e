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

TEST(Witness, ANoteThatIsDamagedOrDeletedIsKnownToHaveBeenThere) {
  const TemporaryFolder folder, earlier;
  const Path file = folder.path() / "testimony.json", old = earlier.path() / "testimony.json";
  {
    Witness witness(file, kKey);
    EXPECT_FALSE(witness.testimony().is_lost);
    witness.note({.commit = 1, .author = 1}, {});
    ASSERT_TRUE(
        eventually([] {}, [&] { return Witness(file, kKey).testimony().mark.commit == 1; }));
  }
  std::filesystem::remove(file);
  EXPECT_TRUE(Witness(file, kKey).testimony().is_lost);

  write_file_durably(old, {});
  EXPECT_FALSE(Witness(old, kKey).testimony().is_lost);
  write_file_durably(old, Bytes(512));
  EXPECT_TRUE(Witness(old, kKey).testimony().is_lost);
}

}  // namespace
}  // namespace millrace
