#include "cluster/coordinator/store/etcd_wal.hpp"

#include <isa-l/crc.h>

#include <cstring>
#include <set>

#include "base/error.hpp"
#include "cluster/coordinator/store/etcd_process.hpp"

namespace millrace::coordinator {
namespace {

// A log is a run of records, each after a word that has its size and padding, and then zeros. A
// record is a protocol buffer of its type, a CRC-32C of all data so far, and its data.
using Word = std::uint64_t;
constexpr int kPaddingShift = 56;
constexpr Word kHasPadding = 0x80;
constexpr Word kEntryType = 2, kStateType = 3, kCrcType = 4;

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
  Path last_file;
  std::string last_records;  // of that file

  explicit Wal(const Site& site) {
    std::set<Path> files;
    for (const auto& file : std::filesystem::directory_iterator(etcd_folder(site) / "member/wal"))
      if (file.path().extension() == ".wal") files.insert(file);
    for (const Path& file : files) {
      last_records = read_file(last_file = file);
      last_records.resize(read(last_records));
    }
  }

  // Returns how much of the file is in use.
  std::size_t read(const std::string& file) {
    std::string_view rest = file;
    while (rest.find_first_not_of('\0') != std::string_view::npos) {
      Word frame = 0;
      std::memcpy(&frame, take(rest, sizeof frame).data(), sizeof frame);
      const Message record = message_in(take(rest, frame % (Word{1} << kPaddingShift)));
      take(rest, (frame >> kPaddingShift) % sizeof(Word));
      const Word type = record.numbers[0], stored = record.numbers[1];
      crc = type == kCrcType ? crc.value_or(stored) : crc_after(crc.value_or(0), record.data);
      if (crc != stored) fail("etcd's write-ahead log is damaged");
      if (type == kEntryType) {
        const Message entry = message_in(record.data);
        end = {entry.numbers[1], entry.numbers[2]};
      }
      if (type == kStateType) state = message_in(record.data).numbers;
    }
    return file.size() - rest.size();
  }

  std::string record_of_commit() const {
    const std::string data = field_of(8, state[0]) + field_of(16, state[1]) +
                             field_of(24, std::max(state[2], end.second));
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

LogEnd end_of_wal(const Site& site) { return Wal(site).end; }

void commit_whole_wal(const Site& site) {
  if (const Wal wal(site); wal.end.second > wal.state[2])
    write_file_durably(wal.last_file, bytes_of(wal.last_records + wal.record_of_commit()), 0600);
}

}  // namespace millrace::coordinator
