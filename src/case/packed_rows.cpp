#include "case/packed_rows.hpp"

#include <bit>
#include <cstring>

#include "base/json.hpp"
#include "base/wrong_bits.hpp"

namespace millrace::inline cases {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr Index kTableVersion = 2;
constexpr Index kSealsVersion = 3;
// The first of kRowColumns, to which columns are only ever added at the end.
constexpr std::size_t kPlainColumns = 11;

template <class Number>
void put(Bytes& packed, Number number) {
  const ByteView bytes = bytes_of(std::span(&number, 1));
  packed.insert(packed.end(), bytes.begin(), bytes.end());
}

ByteView take_bytes(ByteView& packed, Index count) {
  if (count < 0 || count > std::ssize(packed)) fail("a job's rows are cut short");
  return std::exchange(packed, packed.subspan(count)).first(count);
}

template <class Number>
Number take(ByteView& packed) {
  Number number{};
  std::memcpy(&number, take_bytes(packed, sizeof number).data(), sizeof number);
  return number;
}

void put_plain(Bytes& packed, const Row& row) {
  put(packed, row.step.value);
  for (const auto& [name, column] : std::span(kRowColumns).first(kPlainColumns))
    put(packed, row.*column);
}

void put_table(Bytes& packed, std::span<const Row> rows) {
  std::vector<std::string_view> names;
  rows.front().for_each_column([&](std::string_view name, double) { names.push_back(name); });
  const Bytes header = encode(names);
  for (const Index number : {-kTableVersion, std::ssize(rows), std::ssize(header)})
    put(packed, number);
  packed.insert(packed.end(), header.begin(), header.end());
  for (const Row& row : rows) {
    put(packed, row.step.value);
    row.for_each_column([&](std::string_view, double value) { put(packed, value); });
  }
}

void take_table(ByteView& packed, std::vector<Row>& rows) {
  const auto count = take<Index>(packed);
  const auto header_bytes = take<Index>(packed);
  const auto names = decode<std::vector<std::string>>(take_bytes(packed, header_bytes));
  for (Index taken = 0; taken < count; ++taken) {
    Row& row = rows.emplace_back(Row{Step(take<Index>(packed))});
    for (const std::string& name : names) row[name] = take<double>(packed);
    row.put_seal();
  }
}

void take_seals(ByteView& packed, std::span<Row> rows) {
  const auto count = take<std::size_t>(packed);
  if (count > rows.size()) fail("a job's log has more seals than rows");
  for (Row& row : rows.last(count)) row.seal = take<std::uint64_t>(packed);
}

bool have_same_columns(const Row& a, const Row& b) {
  return std::ranges::equal(a.extra, b.extra,
                            [](const auto& x, const auto& y) { return x.first == y.first; });
}

}  // namespace

Bytes pack_rows(std::span<const Row> rows) {
  Bytes packed;
  while (!rows.empty()) {
    const auto end = std::ranges::find_if_not(
        rows, [&](const Row& row) { return have_same_columns(row, rows.front()); });
    const std::span alike(rows.begin(), end);
    if (rows.front().columns() > Index{kPlainColumns})
      put_table(packed, alike);
    else
      for (const Row& row : alike) put_plain(packed, row);
    rows = rows.subspan(alike.size());
  }
  return packed;
}

Bytes pack_sealed_rows(std::span<const Row> rows) {
  Bytes packed = pack_rows(rows);
  for (const Index number : {-kSealsVersion, std::ssize(rows)}) put(packed, number);
  for (const Row& row : rows) put(packed, row.seal);
  return packed;
}

Bytes pack_plain_rows(std::span<const Row> rows) {
  Bytes packed;
  for (const Row& row : rows) put_plain(packed, row);
  return packed;
}

void unpack_rows(ByteView packed, std::vector<Row>& rows) {
  while (!packed.empty()) {
    const auto first = take<Index>(packed);
    if (first == -kTableVersion) {
      take_table(packed, rows);
    } else if (first == -kSealsVersion) {
      take_seals(packed, rows);
    } else if (first < 0) {
      fail("a job's rows have a version above {}: use a newer millrace", kSealsVersion);
    } else {
      Row& row = rows.emplace_back(Row{Step(first)});
      for (const auto& [name, column] : std::span(kRowColumns).first(kPlainColumns))
        row.*column = take<double>(packed);
      row.put_seal();
    }
  }
}

void require_packed(ByteView packed, std::span<const Row> rows) {
  std::vector<Row> found;
  unpack_rows(packed, found);
  const auto is_same = [](const Row& copy, const Row& row) {
    return copy.is_sound() && (row.seal == 0 || copy.seal == row.seal);
  };
  if (!std::ranges::equal(found, rows, is_same)) throw WrongBits("a row of diagnostics");
}

}  // namespace millrace::inline cases
