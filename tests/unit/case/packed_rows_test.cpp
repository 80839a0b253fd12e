#include "case/packed_rows.hpp"

#include <gmock/gmock.h>

#include "base/json.hpp"

namespace millrace {
namespace {

std::vector<Row> unpacked(ByteView packed) {
  std::vector<Row> rows;
  unpack_rows(packed, rows);
  return rows;
}

// A job that gains columns twice.
std::vector<Row> growing_rows() {
  std::vector<Row> rows;
  for (Index step = 1; step <= 9; ++step) {
    Row& row = rows.emplace_back(Row{.step = Step(step), .time = 0.1 * static_cast<double>(step)});
    if (step > 3) row["top_stress"] = -row.time;
    if (step > 6) row["heat, \"mean\""] = 1 / row.time;
  }
  return rows;
}

TEST(PackedRows, ThoseOfVersionOneOpenUnchanged) {
  struct {
    Index step = 7;
    std::array<double, 11> values{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
  } const stored;
  const ByteView bytes = bytes_of(std::span(&stored, 1));
  const std::vector<Row> expected{{Step(7), 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}};
  EXPECT_EQ(unpacked(bytes), expected);
  EXPECT_TRUE(std::ranges::equal(pack_plain_rows(expected), bytes));
}

TEST(PackedRows, ColumnsCanBeAddedAnywhereInALogThatIsJoinedAnywhere) {
  const std::vector<Row> rows = growing_rows();
  for (std::size_t cut = 0; cut <= rows.size(); ++cut) {
    Bytes packed = pack_rows(std::span(rows).first(cut));
    const Bytes rest = pack_rows(std::span(rows).subspan(cut));
    packed.insert(packed.end(), rest.begin(), rest.end());
    EXPECT_EQ(unpacked(packed), rows);
  }
  EXPECT_EQ(decode<std::vector<Row>>(encode(rows)), rows);
}

TEST(PackedRows, OnesThatAreCutShortOrNewerAreRefused) {
  const std::vector<Row> rows = growing_rows();
  const Bytes packed = pack_rows(std::span(rows).last(3));
  for (std::size_t size = 1; size < packed.size(); ++size)
    EXPECT_ANY_THROW(unpacked(ByteView(packed).first(size))) << size;
  const Index newer = -4;
  EXPECT_THAT([&] { unpacked(bytes_of(std::span(&newer, 1))); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("newer")));
}

// A changed name of a column counts too.
TEST(PackedRows, NoFlippedBitGivesAnotherRowThatIsSound) {
  std::vector<Row> rows = growing_rows();
  std::ranges::for_each(rows, &Row::put_seal);
  for (const auto pack : {pack_rows, pack_sealed_rows}) {
    Bytes packed = pack(rows);
    require_packed(packed, rows);
    for (std::size_t bit = 0; bit < 8 * packed.size(); bit += 3) {
      packed[bit / 8] ^= 1 << bit % 8;
      EXPECT_ANY_THROW(require_packed(packed, rows)) << bit;
      packed[bit / 8] ^= 1 << bit % 8;
    }
  }
}

TEST(PackedRows, ALogWithoutSealsGoesOnWithThem) {
  std::vector<Row> rows = growing_rows();
  std::ranges::for_each(rows, &Row::put_seal);
  Bytes packed = pack_rows(std::span(rows).first(5));
  const Bytes rest = pack_sealed_rows(std::span(rows).subspan(5));
  packed.insert(packed.end(), rest.begin(), rest.end());
  EXPECT_TRUE(std::ranges::equal(unpacked(packed), rows, {}, &Row::seal, &Row::seal));
}

TEST(Row, ItsSealIsAsLogsHaveStoredIt) {
  Row row = growing_rows().back();
  row.put_seal();
  EXPECT_EQ(row.seal, 13984114128898084360U);
}

TEST(Row, ItsHashCoversEveryColumn) {
  Row row = growing_rows().back();
  const std::uint64_t before = row.hash();
  row["top_stress"] = std::nextafter(row["top_stress"], 0);
  EXPECT_NE(row.hash(), before);
}

}  // namespace
}  // namespace millrace
