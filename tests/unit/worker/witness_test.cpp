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

TEST(Witness, AShortNoteReplacesOneOfSeveralSectors) {
  const TemporaryFolder folder;
  const Path file = folder.path() / "testimony.json";
  Witness witness(file, kKey);
  for (const Index term : {1, 2}) {
    const DiskAges ages{{std::string(term == 1 ? 600 : 6, 'c'), 1}};
    witness.note({.commit = term, .author = term}, ages);
    EXPECT_TRUE(eventually([] {}, [&] { return Witness(file, kKey).testimony().ages == ages; }));
  }
}

TEST(Witness, ReceiptsOutlastItAndALaterOneReplacesThoseThatItImplies) {
  const TemporaryFolder folder;
  const Path file = folder.path() / "testimony.json";
  const Receipt first{.job = "1", .through = Step(10)}, other{.job = "2", .through = Step(10)},
      later{.job = "1", .through = Step(20)};
  const Receipts expected{other, later};
  Witness witness(file, kKey);
  witness.keep({first, other, later, first});
  EXPECT_TRUE(eventually([] {}, [&] { return Witness(file, kKey).receipts() == expected; }));
}

TEST(Witness, DamagedReceiptsProveNothing) {
  const TemporaryFolder folder;
  const std::string text = R"({"format":1,"receipts":[{"job":"1","through":9}],"sum":0})";
  write_file_durably(folder.path() / "receipts.json", bytes_of(text));
  EXPECT_TRUE(Witness(folder.path() / "testimony.json", kKey).receipts().empty());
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
