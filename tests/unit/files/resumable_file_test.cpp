#include "files/export/resumable_file.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

namespace millrace {
namespace {

TEST(ResumableFile, AWriterThatHasLostItsLockCannotReachItsSuccessorsFile) {
  const TemporaryFolder folder;
  const FolderLock lock(folder.path(), {});
  File frozen(lock.unfinished() / "data.part", O_WRONLY | O_CREAT);
  ResumableFile file(lock, "data", folder.path() / "data", 1,
                     [](const Path& path) { File(path, O_WRONLY | O_CREAT | O_TRUNC).sync(); });
  file.fill(1, 1, [](Index /*part*/, File& partial) { partial.write_at(0, bytes_of("new")); });
  file.commit();
  frozen.write_at(0, bytes_of("old"));
  EXPECT_EQ(read_file(folder.path() / "data"), "new");
}

}  // namespace
}  // namespace millrace
