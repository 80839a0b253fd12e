#include "files/pending_file.hpp"

#include <gtest/gtest.h>

namespace millrace {
namespace {

TEST(PendingFile, TwoWritersOfOneFileEachLeaveItWhole) {
  const TemporaryFolder folder;
  const Path path = folder.path() / "table.csv";
  CsvFile first(path), second(path);
  first.cell("a longer row");
  first.end_row();
  second.cell("short");
  second.end_row();
  first.close().commit();
  EXPECT_EQ(read_file(path), "a longer row\n");
  second.close().commit();
  EXPECT_EQ(read_file(path), "short\n");
}

}  // namespace
}  // namespace millrace
