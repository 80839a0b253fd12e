#include "cluster/coordinator/store/etcd_wal.hpp"

#include <isa-l/crc.h>

#include <cstring>
#include <map>
#include <set>

#include "base/error.hpp"
#include "cluster/coordinator/store/etcd_process.hpp"
#include "cluster/coordinator/store/head.hpp"

namespace millrace::coordinator {
namespace {

// A log is a run of records, each after a word that has its size and padding, and then zeros. A
// record is a protocol buffer of its type, a CRC-32C of all data so far, and its data.
using Word = std::uint64_t;
constexpr int kPaddingShift = 56;
constexpr Word kHasPadding = 0x80;
constexpr Word kEntryType = 2, kStateType = 3, kCrcType = 4;
constexpr std::size_t kSectorBytes = 512;
constexpr std::size_t kMostRecordBytes = std::size_t{1} << 30;
// A deposed leader's transactions fail, but are in the log too. It sends only a few.
constexpr std::size_t kHeadsKept = 100;

// Its fields 1 to 3 where they are numbers, and the one that is not.
struct Message {
  std::array<Word, 3> numbers{};
  std::string_view data;
};

std::string_view take(std::string_view& rest, Word size) {
  if (size > rest.size()) fail("etcd's write-ahead log is cut short");
  return std::exchange(rest, rest.substr(size)).substr(0, size);
}

Word take_number(std::string_view& rest) {
  Word number = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const auto byte = static_cast<std::uint8_t>(take(rest, 1).front());
    number |= Word{byte & 0x7fU} << shift;
    if (byte < 0x80) break;
  }
  return number;
}

Message message_in(std::string_view rest) {
  Message message;
  while (!rest.empty()) {
    const Word tag = take_number(rest), field = tag >> 3, value = take_number(rest);
    if (tag % 8 != 0)
      message.data = take(rest, value);
    else if (field >= 1 && field <= message.numbers.size())
      message.numbers.at(field - 1) = value;
  }
  return message;
}

// The first of that number that is a message or text. Empty if there is none.
std::string_view part_of(std::string_view rest, Word field) {
  while (!rest.empty()) {
    const Word tag = take_number(rest), value = take_number(rest);
    const std::string_view part = take(rest, tag % 8 != 0 ? value : 0);
    if (tag >> 3 == field && !part.empty()) return part;
  }
  return {};
}

// As in etcd's InternalRaftRequest, TxnRequest, RequestOp and PutRequest. The head is put first.
std::string_view head_put_by(std::string_view request) {
  constexpr Word kTxn = 6, kSuccess = 2, kPut = 2, kKey = 1, kValue = 2;
  const std::string_view put = part_of(part_of(part_of(request, kTxn), kSuccess), kPut);
  return part_of(put, kKey) == kHeadKey ? part_of(put, kValue) : std::string_view();
}

// As etcd judges it: the file ends within the record, or some sector of that was never written.
bool is_torn(std::string_view file, std::size_t start) {
  Word frame = 0;
  if (file.size() - start < sizeof frame) return true;
  std::memcpy(&frame, &file[start], sizeof frame);
  const std::size_t end = start + sizeof frame + frame % (Word{1} << kPaddingShift);
  if (end - start > kMostRecordBytes) return false;  // its size is damaged
  for (std::size_t at = start + sizeof frame; at < std::min(end, file.size());) {
    const std::size_t next = std::min(end, at / kSectorBytes * kSectorBytes + kSectorBytes);
    if (file.substr(at, next - at).find_first_not_of('\0') == std::string_view::npos)
      return end >= file.size() || file.find_first_not_of('\0', end) == std::string_view::npos;
    at = next;
  }
  return end > file.size() && file.back() != '\0';
}

std::string field_of(int tag, Word number) {
  std::string text(1, static_cast<char>(tag));
  for (; number >= 0x80; number >>= 7) text += static_cast<char>(number | 0x80);
  return text + static_cast<char>(number);
}

std::uint32_t crc_after(std::uint32_t crc, std::string_view data) {
  Bytes bytes(data.begin(), data.end());
  return ~crc32_iscsi(bytes.data(), static_cast<int>(bytes.size()), ~crc);
}

struct Wal {
  std::optional<std::uint32_t> crc;
  std::array<Word, 3> state{};  // the term, the vote and the index that is committed
  LogEnd end;
  std::map<Word, std::string> heads;  // by their entries' indices
  Path last_file;
  std::string last_records;  // of that file

  explicit Wal(const Site& site) {
    std::set<Path> files;
    for (const auto& file : std::filesystem::directory_iterator(etcd_folder(site) / "member/wal"))
      if (file.path().extension() == ".wal") files.insert(file);
    for (const Path& file : files) {
      last_records = read_file(last_file = file);
      last_records.resize(read(last_records, file == *files.rbegin()));
    }
  }

  // Returns how much of the file is in use.
  std::size_t read(std::string_view file, bool is_last) {
    std::string_view rest = file;
    while (rest.find_first_not_of('\0') != std::string_view::npos) {
      const std::size_t start = file.size() - rest.size();
      try {
        take_record(rest);
      } catch (const std::runtime_error&) {
        if (is_last && is_torn(file, start)) return start;
        throw;
      }
    }
    return file.size() - rest.size();
  }

  void take_record(std::string_view& rest) {
    Word frame = 0;
    std::memcpy(&frame, take(rest, sizeof frame).data(), sizeof frame);
    const Message record = message_in(take(rest, frame % (Word{1} << kPaddingShift)));
    take(rest, (frame >> kPaddingShift) % sizeof(Word));
    const Word type = record.numbers[0], stored = record.numbers[1];
    if (stored !=
        (type == kCrcType ? crc.value_or(stored) : crc_after(crc.value_or(0), record.data)))
      fail("etcd's write-ahead log is damaged");
    crc = stored;
    if (type == kStateType) state = message_in(record.data).numbers;
    if (type != kEntryType) return;
    const Message entry = message_in(record.data);
    const auto [kind, term, index] = entry.numbers;
    end = {static_cast<Index>(term), static_cast<Index>(index)};
    heads.erase(heads.lower_bound(index), heads.end());  // a later leader has overwritten those
    if (const auto head = kind == 0 ? head_put_by(entry.data) : ""; !head.empty())
      heads[index] = head;
    if (heads.size() > kHeadsKept) heads.erase(heads.begin());
  }

  std::string record_of_commit() const {
    const std::string data = field_of(8, state[0]) + field_of(16, state[1]) +
                             field_of(24, std::max<Word>(state[2], end.index));
    const std::string record = field_of(8, kStateType) +
                               field_of(16, crc_after(crc.value_or(0), data)) +
                               field_of(26, data.size()) + data;
    const Word padding = -record.size() % sizeof(Word);
    const Word frame = record.size() | (padding > 0 ? kHasPadding | padding : 0) << kPaddingShift;
    return std::string(text_of(bytes_of(std::span(&frame, 1)))) + record +
           std::string(padding, '\0');
  }
};

}  // namespace

LogEnd end_of_wal(const Site& site) {
  Wal wal(site);
  for (const auto& [index, text] : wal.heads) {
    const Head head = head_in(text);
    wal.end.changed = std::max(wal.end.changed, head.changed);
    wal.end.has_earlier_head |= head.format < kFirstFormatWithChanges;
  }
  return wal.end;
}

void commit_whole_wal(const Site& site) {
  if (const Wal wal(site); std::cmp_greater(wal.end.index, wal.state[2]))
    write_file_durably(wal.last_file, bytes_of(wal.last_records + wal.record_of_commit()), 0600);
}

}  // namespace millrace::coordinator
