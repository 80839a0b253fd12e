#include <gtest/gtest.h>

#include <random>

#include "cluster/client/client.hpp"
#include "cluster/protocol/percent_coding.hpp"
#include "files/export/diagnostics_file.hpp"
#include "files/slabs.hpp"
#include "grid/view.hpp"

namespace millrace {
namespace {

void write_rows(const Path& path, Index count) {
  DiagnosticsFile file(path);
  for (Index step = 1; step <= count; ++step) {
    file.add({.step = Step(step), .time = static_cast<double>(step) / 3, .dt = -1e-300});
    if (step % 7 == 0) file.flush();
  }
  file.trim();
}

TEST(DiagnosticsFile, RowsThatLackAColumnHaveNanInIt) {
  const TemporaryFolder folder;
  DiagnosticsFile file(folder.path() / "rows.csv");
  file.add({.step = Step(1), .extra = {{"top", 1}}});
  file.flush();
  file.add({.step = Step(2), .extra = {{"heat", 2}}});
  file.trim();
  const std::string text = read_file(folder.path() / "rows.csv");
  EXPECT_NE(text.find(",energy_residual,top,heat\n1,"), std::string::npos);
  EXPECT_NE(text.find(",1.0000000000000000e+00,nan\n2,"), std::string::npos);
  EXPECT_TRUE(text.ends_with(",nan,2.0000000000000000e+00\n"));
}

TEST(DiagnosticsFile, AnyDamageIsMended) {
  const TemporaryFolder folder;
  const Path path = folder.path() / "diagnostics.csv";
  write_rows(path, 30);
  const std::string whole = read_file(path);
  EXPECT_NE(whole.find("\n1,3.3333333333333331e-01,-1.0000000000000000e-300,"), std::string::npos);
  std::mt19937 random(1);
  for (int trial = 0; trial < 60; ++trial) {
    std::string damaged = whole;
    const std::size_t place = random() % whole.size();
    if (trial % 3 == 0) damaged.resize(place);
    if (trial % 3 == 1) damaged[place] = '\0';
    if (trial % 3 == 2) damaged += whole.substr(place);
    write_file_durably(path, bytes_of(damaged));
    write_rows(path, 30);
    ASSERT_EQ(read_file(path), whole);
  }
}

TEST(DiagnosticsFile, RowsThatAreRightNeverVanish) {
  const TemporaryFolder folder;
  const Path path = folder.path() / "diagnostics.csv";
  write_rows(path, 30);
  const std::string whole = read_file(path);
  DiagnosticsFile again(path);
  again.flush();
  EXPECT_EQ(read_file(path), whole);
}

TEST(Slabs, TileABoxWithinTheirLimit) {
  const Box box{{2, 9}, {1, 6}, {3, 7}};
  for (const Index limit : {4, 9, 20, 21, 45, 1000}) {
    std::vector<double> visits(box.size());
    const View view = View::packed(visits.data(), box);
    for (const Box& slab : slabs_of(box, limit)) {
      ASSERT_LE(slab.size(), limit);
      ASSERT_EQ(slab.x, box.x);
      for (Index j = slab.y.begin; j < slab.y.end; ++j)
        for (Index k = slab.z.begin; k < slab.z.end; ++k) ++*view.line(j, k);
    }
    EXPECT_EQ(std::count(visits.begin(), visits.end(), 1.0), box.y.size() * box.z.size());
  }
}

TEST(Paths, ANameStaysOnePart) { EXPECT_EQ(job_path("../a?b c"), "/v1/jobs/..%2Fa%3Fb%20c"); }

TEST(Paths, EveryByteComesBack) {
  std::string text = "%41";
  for (int byte = 0; byte < 256; ++byte) text.push_back(static_cast<char>(byte));
  EXPECT_EQ(percent_decoded(percent_encoded(text)), text);
  for (const char* broken : {"%", "a%4", "%zz", "%-1"})
    EXPECT_THROW(percent_decoded(broken), BadInput) << broken;
}

}  // namespace
}  // namespace millrace
