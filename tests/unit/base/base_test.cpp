#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/fsuid.h>
#include <sys/stat.h>

#include <cmath>
#include <csignal>
#include <thread>

#include "base/buffer.hpp"
#include "base/file.hpp"
#include "base/json.hpp"
#include "base/portable_math.hpp"
#include "base/process.hpp"
#include "base/sparse_buffer.hpp"
#include "base/thread_pool.hpp"

namespace millrace {
namespace {

TEST(Files, DurableWriteReplacesTheFileAndLeavesNothingElse) {
  const TemporaryFolder folder;
  const Path path = folder.path() / "a" / "b" / "file";
  create_folders(path.parent_path());
  write_file_durably(path, bytes_of("a longer first version"));
  write_file_durably(path, bytes_of("second"));
  EXPECT_EQ(read_file(path), "second");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(path.parent_path()), {}), 1);
}

TEST(Files, AFolderCanBeMadeInOneThatCannotBeRead) {
  const TemporaryFolder folder;
  ASSERT_EQ(::chmod(folder.path().c_str(), 0333), 0);
  std::jthread([&] {
    ::setfsuid(65534);  // root could read it anyway; for others this does nothing
    EXPECT_NO_THROW(create_folders(folder.path() / "new"));
  }).join();
  ::chmod(folder.path().c_str(), 0700);
  EXPECT_TRUE(std::filesystem::is_directory(folder.path() / "new"));
}

TEST(Files, AFolderThatCannotBeSyncedIsNoError) { EXPECT_NO_THROW(sync_folder("/proc")); }

TEST(Files, ALockIsHeldUntilItsFileCloses) {
  const TemporaryFolder folder;
  File other(folder.path() / "lock", O_RDWR | O_CREAT);
  {
    File first(other.path(), O_RDWR);
    EXPECT_TRUE(first.try_lock());
    EXPECT_FALSE(other.try_lock());
  }
  EXPECT_TRUE(other.try_lock());
}

TEST(Files, ReadingPastTheEndIsAnError) {
  const TemporaryFolder folder;
  File file(folder.path() / "file", O_RDWR | O_CREAT);
  const Index far = Index{5} << 30;
  file.write_at(far, bytes_of("end"));
  Bytes read(3);
  file.read_at(far, read);
  EXPECT_EQ(text_of(read), "end");
  EXPECT_THROW(file.read_at(far + 1, read), std::system_error);
}

TEST(Cbor, KeepsEveryBitOfADouble) {
  const std::vector<double> values{0.1, -0.0, 5e-324, 1.0, 1.7976931348623157e308};
  const auto copy = decode<std::vector<double>>(encode(values));
  EXPECT_THAT(bytes_of(std::span(copy)), testing::ElementsAreArray(bytes_of(std::span(values))));
}

TEST(Cbor, DeepNestingIsRefusedWithoutExhaustingTheStack) {
  EXPECT_ANY_THROW(parse_cbor(Bytes(1 << 22, 0x81)));  // arrays of one array of ...
  EXPECT_ANY_THROW(parse_cbor(Bytes(1 << 22, 0x7f)));  // strings in parts, in parts, ...
  EXPECT_ANY_THROW(parse_cbor(Bytes(1 << 22, 0x5f)));
}

TEST(PortableMath, AgreesWithTheCLibraryToRoundOff) {
  for (const double x : {1e-3, 0.7, 2.9, 41.0}) {
    EXPECT_DOUBLE_EQ(portable::sin(x), std::sin(x));
    EXPECT_DOUBLE_EQ(portable::tanh(x), std::tanh(x));
    EXPECT_DOUBLE_EQ(portable::pow(x, 0.88), std::pow(x, 0.88));
  }
  EXPECT_EQ(portable::cos_pi(3, 2), 0);
  EXPECT_EQ(portable::sin_pi(-1, 6), -0.5);
}

TEST(PageReserve, GivesAReleasedBuffersPagesToTheNextOfItsSizeZeroed) {
  constexpr Index kSize = 1 << 20;
  PageReserve pages;
  Buffer first(kSize);
  const double* const place = first.data();
  std::ranges::fill(first.span(), 1);
  first = {};
  const Buffer larger(2 * kSize), second(kSize);
  EXPECT_EQ(second.data(), place);
  EXPECT_EQ(std::ranges::count(second.span(), 0), kSize);
}

TEST(PageReserve, ServesASlightlySmallerBufferButNoFarSmallerOne) {
  constexpr Index kSize = 1 << 20;
  PageReserve pages;
  const double* const place = Buffer(kSize).data();
  const Buffer far_smaller(kSize / 2), smaller(kSize - 1000);
  EXPECT_EQ(smaller.data(), place);
}

TEST(PageReserve, KeepsNothingWhileItIsClosed) {
  constexpr Index kSize = 1 << 20;
  PageReserve pages;
  Buffer before(kSize), meanwhile(kSize), after(kSize);
  before = {};
  {
    const PageReserve::Closed closed(pages);
    meanwhile = {};
  }
  EXPECT_EQ(pages.take(kSize * sizeof(double)), nullptr);
  const double* const place = after.data();
  after = {};
  void* const kept = pages.take(kSize * sizeof(double));
  ASSERT_EQ(kept, place);
  pages.keep(kept, kSize * sizeof(double));
}

TEST(PageReserve, NeitherKeepsNorServesASparseBuffer) {
  constexpr Index kSize = 1 << 20;
  PageReserve pages;
  std::ignore = SparseBuffer<double>(kSize).data();
  EXPECT_EQ(pages.take(kSize * sizeof(double)), nullptr);
  const double* const kept = Buffer(kSize).data();
  EXPECT_NE(SparseBuffer<double>(kSize).data(), kept);
}

TEST(Buffer, IsZeroedAndAlignedAtEverySize) {
  for (const Index size : {1, 1000, 1 << 20}) {
    const Buffer buffer(size);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(buffer.data()) % 64, 0U);
    EXPECT_EQ(std::ranges::count(buffer.span(), 0.0), size);
  }
}

TEST(ThreadPool, RunsEachTaskOnce) {
  ThreadPool pool(4);
  std::vector<int> runs(37);
  for (int loop = 0; loop < 500; ++loop) pool.for_each(37, [&](Index task, int) { ++runs[task]; });
  EXPECT_THAT(runs, testing::Each(500));
}

TEST(Process, ChildGetsItsArgumentsEnvironmentAndLog) {
  const TemporaryFolder folder;
  Child child({.program = "/bin/sh",
               .arguments = {"-c", "echo $GREETING; exit 7"},
               .environment = {"GREETING=hello"},
               .log = folder.path() / "log"});
  while (!child.status()) std::this_thread::yield();
  EXPECT_EQ(child.status(), 7);
  EXPECT_EQ(read_file(folder.path() / "log"), "hello\n");
}

TEST(Process, MissingProgramIsAnError) {
  EXPECT_THROW(launch({.program = "/no/such/program"}), std::system_error);
}

TEST(Process, EndKillsARunningChild) {
  EXPECT_EQ(Child({.program = "/bin/sleep", .arguments = {"100"}}).end(), 128 + SIGKILL);
}

}  // namespace
}  // namespace millrace
