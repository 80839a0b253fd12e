#include "cluster/coordinator/store/disk.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <thread>

#include "coordinator/test_cluster.hpp"

namespace millrace::coordinator {
namespace {

using namespace std::chrono_literals;

void expect_a_copy_to_be_known(bool is_in_place, std::chrono::seconds age) {
  const TemporaryFolder folder, copy;
  const Site site{.data_folder = folder.path()}, restored{.data_folder = copy.path()};
  const Path file = folder.path() / "disk.json";
  write_disk_record(site, {.stamp = is_in_place ? add_stamp(restored, 0) : 0});
  if (struct statx status{}; ::statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME, &status) != 0 ||
                             (status.stx_mask & STATX_BTIME) == 0)
    GTEST_SKIP() << "this file system keeps no times of birth";
  EXPECT_FALSE(is_a_copy(restored, read_disk_record(site).value()));

  // As `cp -a` does, that much later. With no wait only the time of writing shows it.
  if (age.count() == 0) std::this_thread::sleep_for(30ms);
  std::filesystem::copy_file(file, copy.path() / "disk.json");
  std::filesystem::last_write_time(copy.path() / "disk.json",
                                   std::filesystem::last_write_time(file) - age);
  EXPECT_TRUE(is_a_copy(restored, read_disk_record(restored).value()));
  write_disk_record(restored, read_disk_record(restored).value());
  EXPECT_TRUE(is_a_copy(restored, read_disk_record(restored).value()));
}

TEST(Disk, ACopyOfAFolderThatHasNoStampIsKnownAndStaysSo) { expect_a_copy_to_be_known(false, 1s); }

TEST(Disk, SoIsOneThatIsMadeAtOnce) { expect_a_copy_to_be_known(false, 0s); }

TEST(Disk, SoIsOneThatIsPutBackBesideItsStamp) { expect_a_copy_to_be_known(true, 1s); }

TEST(Disk, ACopyThatIsSetAsideIsAWholeDataFolderDespiteAnEarlierTry) {
  const TemporaryFolder folder;
  const Site site{.data_folder = folder.path()};
  const Path log = "etcd/member/wal/0.wal", aside = folder.path() / "set-aside/000001";
  for (const Path& file : {log, Path("files/rows"), Path("etcd.copy/member/half")}) {
    create_folders((folder.path() / file).parent_path());
    write_file_durably(folder.path() / file, bytes_of(file.string()));
  }
  write_disk_record(site, {.age = 7});
  set_copy_aside(site);
  File(folder.path() / log, O_WRONLY).write_at(0, bytes_of(std::string("rewritten")));
  EXPECT_EQ(read_file(aside / log), log.string());
  EXPECT_EQ(read_file(aside / "files/rows"), "files/rows");
  EXPECT_EQ(read_disk_record({.data_folder = aside}).value().age, 7);
  EXPECT_FALSE(std::filesystem::exists(aside / "etcd/member/half"));
}

}  // namespace
}  // namespace millrace::coordinator
