#include "files/hdf5.hpp"

#include <gtest/gtest.h>
#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/lsan_interface.h>
#endif

#include "small_disk.hpp"

namespace millrace {
namespace {

TEST(Hdf5, AFileDoesNotChangeOnceItHasItsName) {
  const TemporaryFolder folder;
  const Path path = folder.path() / "index.h5";
  std::string committed;
  {
    hdf5::Writer file(path);
    file.set("name", "value");
    const std::vector axes{file.axis("x", std::vector<double>(4, 1))};
    file.create_virtual("u", axes, {{"part.h5", "u", {{0, 4}}}});
    file.commit();
    committed = read_file(path);
  }
  EXPECT_TRUE(read_file(path) == committed);
}

TEST(Hdf5, ADiskThatIsFullForAMomentGivesAWholeFileOrNone) {
#ifdef __SANITIZE_ADDRESS__
  const __lsan::ScopedDisabler leaks;  // HDF5 1.10 never frees a file that it has failed to close
#endif
  const TemporaryFolder folder;
  const SmallDisk disk(folder.path());
  if (!disk.is_mounted()) GTEST_SKIP() << "only root can mount a small disk";
  const Path path = folder.path() / "values.h5";
  const Path filler = folder.path() / "filler";
  const std::vector<double> positions(40, 1);
  const std::vector<double> values(40 * 40, 2);
  const auto names = {"a", "b", "c"};

  Index whole = 0;
  Index refused = 0;
  for (std::size_t room = 4 << 10; room <= 64 << 10; room += 4 << 10) {
    write_file_durably(filler, Bytes(std::filesystem::space(folder.path()).available - room));
    try {
      hdf5::Writer file(path);
      const std::vector axes{file.axis("x", positions), file.axis("y", positions)};
      for (const char* name : names) file.add(name, axes, values);
      std::filesystem::remove(filler);
      file.commit();
    } catch (const std::system_error& error) {
      EXPECT_EQ(error.code(), std::errc::no_space_on_device);
      EXPECT_FALSE(std::filesystem::exists(path));
      std::filesystem::remove(filler);
      ++refused;
      continue;
    }
    for (const char* name : names)
      EXPECT_TRUE(hdf5::Reader(path).find(name).value().read_all() == values) << room;
    std::filesystem::remove(path);
    ++whole;
  }
  EXPECT_GT(whole, 0);
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace millrace
