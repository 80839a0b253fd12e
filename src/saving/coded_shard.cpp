#include "saving/coded_shard.hpp"

#include "base/error.hpp"
#include "base/wrong_bits.hpp"
#include "kernels/coding/exact_coding.hpp"

namespace millrace::inline saving::storage {
namespace {

using Word = BrickCoder::Word;

constexpr Index kCodeFormat = 1;  // the table's last entry
constexpr Index kWordBytes = sizeof(Word);

// With so many, writing takes longer than coding. Each has a few megabytes.
constexpr int kMostCoders = 8;

constexpr Index kBytesAtOnce = 1 << 20;  // of codes that are fetched, or else one brick's
constexpr std::size_t kMostTables = 32;
constexpr Index kMostBegunBytes = 6 << 20;

}  // namespace

std::span<const double> stored_profile(const SplitView& array) {
  const Box& box = array.box();
  if (array.profile == nullptr || box.empty()) return {};
  return {array.profile + box.y.begin, array.profile + box.y.end};
}

Index plain_bytes(const ShardRecord& shard) {
  Index sum = 0;
  for (const Piece& piece : shard.pieces) sum += piece.bytes();
  return sum;
}

CodedLayout::CodedLayout(std::span<const Piece> pieces) {
  for (const Piece& piece : pieces) {
    profiles.push_back(profiles.back() + piece.profile_bytes());
    bricks.push_back(bricks.back() + Bricks(piece.box).count());
  }
}

Index CodedLayout::table_bytes() const { return (bricks.back() + 2) * Index{sizeof(Index)}; }

bool CodedLayout::allows(Index bytes) const {
  return bytes % kWordBytes == 0 && bytes >= profiles.back() + table_bytes();
}

Payload coded_payload(std::span<const NamedArray> arrays, ThreadPool& threads) {
  return [arrays, &threads](const std::function<void(ByteView)>& add) {
    std::vector<Index> table{0};
    for (const auto& [name, view] : arrays) {
      const ByteView profile = bytes_of(stored_profile(view));
      add(profile);
      table.back() += std::ssize(profile);
    }
    std::vector<BrickCoder> coders(std::min(threads.size(), kMostCoders));
    std::vector<ByteView> codes(coders.size());
    for (const NamedArray& array : arrays) {
      const Bricks bricks(array.view.box());
      for (Index first = 0; first < bricks.count(); first += std::ssize(coders)) {
        const Index count = std::min(std::ssize(coders), bricks.count() - first);
        threads.for_each(count, [&](Index n, int) {
          codes[n] = bytes_of(coders[n].encode(array.view.fluctuation, bricks[first + n]));
        });
        for (const ByteView code : std::span(codes).first(count)) {
          add(code);
          table.push_back(table.back() + std::ssize(code));
        }
      }
    }
    table.push_back(kCodeFormat);
    add(bytes_of(std::span(table)));
  };
}

void BrickReader::read(Gather& gather, const ShardRecord& shard, Index piece, const Box& part,
                       const Take& take) {
  // A client has a reader for each of many shards, and few threads.
  thread_local BrickCoder coder;
  thread_local std::vector<Word> fetched;

  const Piece& stored = shard.pieces.kept()[piece];
  const bool is_float = stored.form.is_float;
  const CodedLayout layout(shard.pieces.kept());
  const Index* const offsets = &table_of(gather, shard, layout)[layout.bricks[piece]];
  const Bricks bricks(stored.box);
  const Begun at_hand = take_begun(shard.rank, piece);
  Begun begun{shard.rank, piece};
  const auto words_to_fetch = [&](Index number) {
    if (at_hand.codes.contains(number)) return Index{0};
    const Index words = (offsets[number + 1] - offsets[number]) / kWordBytes;
    if (words > BrickCoder::most_words(bricks[number], is_float))
      throw WrongBits("the table of a coded shard");
    return words;
  };

  const std::vector<Index> numbers = bricks.meeting(part);
  for (auto first = numbers.begin(), end = first; first != numbers.end(); first = end) {
    Index words = 0;
    while (end != numbers.end() && words * kWordBytes < kBytesAtOnce)
      words += words_to_fetch(*end++);
    fetched.resize(std::max(std::ssize(fetched), words));
    std::vector<BrickCoder::Code> codes;
    for (Word* room = fetched.data(); const Index number : std::span(first, end)) {
      const std::span code(room, words_to_fetch(number));
      gather.add(offsets[number], writable_bytes_of(code));
      room += code.size();
      const auto kept = at_hand.codes.find(number);
      codes.push_back(kept != at_hand.codes.end() ? BrickCoder::Code(kept->second) : code);
    }
    gather.flush();
    for (auto number = first; const BrickCoder::Code code : codes) {
      const AnyConstView cells = coder.decode(code, bricks[*number], is_float);
      take(cells);
      if (!BrickCoder::is_code_of(code, cells))
        throw WrongBits(fmt::format("the code of \"{}\"", stored.array));
      if (box_of(cells).y.end > part.y.end && begun.bytes < kMostBegunBytes) {
        begun.codes[*number].assign(code.begin(), code.end());
        begun.bytes += std::ssize(code) * kWordBytes;
      }
      ++number;
    }
  }
  keep(std::move(begun));
}

const std::vector<Index>& BrickReader::table_of(Gather& gather, const ShardRecord& shard,
                                                const CodedLayout& layout) {
  if (const auto known = std::ranges::find(tables_, shard.rank, &Table::rank);
      known != tables_.end())
    return known->offsets;
  const Index place = shard.bytes - layout.table_bytes();
  std::vector<Index> table(layout.table_bytes() / sizeof(Index));
  gather.add(place, writable_bytes_of(std::span(table)));
  const WordSum sum = gather.flush();
  require_as_read(word_sum(bytes_of(std::span(table))), sum, "the table of a coded shard");
  if (table.back() != kCodeFormat)
    fail("shard {} has code {}, and this millrace reads only {}: upgrade millrace", shard.rank,
         table.back(), kCodeFormat);
  table.pop_back();
  if (table.front() != layout.profiles.back() || table.back() != place ||
      !std::ranges::is_sorted(table))
    throw WrongBits("the table of a coded shard");
  if (tables_.size() == kMostTables) tables_.pop_front();
  return tables_.emplace_back(Table{shard.rank, std::move(table)}).offsets;
}

BrickReader::Begun BrickReader::take_begun(Rank rank, Index piece) {
  const auto found = std::ranges::find_if(
      begun_, [&](const Begun& begun) { return begun.rank == rank && begun.piece == piece; });
  if (found == begun_.end()) return {rank, piece};
  Begun begun = std::move(*found);
  begun_.erase(found);
  return begun;
}

void BrickReader::keep(Begun begun) {
  if (begun.codes.empty()) return;
  Index bytes = begun.bytes;
  for (const Begun& earlier : begun_) bytes += earlier.bytes;
  for (; bytes > kMostBegunBytes && !begun_.empty(); begun_.pop_front())
    bytes -= begun_.front().bytes;
  begun_.push_back(std::move(begun));
}

void verify_code(const CopyReader& file, const ShardRecord& shard,
                 const std::function<void()>& on_progress) {
  const Seal seal(file.copy());
  Bytes chunks;
  // Every brick is wanted, so the numbers have no gaps.
  const auto read_chunks = [&](std::span<const Index> numbers, const auto& use) {
    chunks.resize(std::max(chunks.size(), numbers.size() * kChunkBytes));
    const Chunks some = chunks_at(Chunks(chunks), 0, std::ssize(numbers));
    file.read(numbers.front(), some);
    if (!seal.holds(numbers.front(), some))
      fail<BadCopy>("{} fails its checksum", file.copy().name());
    use(some);
    on_progress();
  };
  Gather gather(read_chunks, 1);
  BrickReader reader;
  for (Index number = 0; const Piece& piece : shard.pieces)
    reader.read(gather, shard, number++, piece.box, [](const AnyConstView&) {});
}

}  // namespace millrace::inline saving::storage
