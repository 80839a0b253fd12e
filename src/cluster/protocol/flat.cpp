#include "cluster/protocol/flat.hpp"

#include "cluster/protocol/flat_codec.hpp"
#include "cluster/protocol/tree.hpp"

namespace millrace::inline protocol {
namespace flat {

// Seven bits in a byte, the lowest first.
void Writer::number(std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<std::uint8_t>(value | 0x80));
  bytes.push_back(static_cast<std::uint8_t>(value));
}

void Writer::append(ByteView more) { bytes.insert(bytes.end(), more.begin(), more.end()); }

// One byte has been left for it, which serves most records.
void Writer::put_length_at(std::size_t place) {
  const std::size_t length = bytes.size() - place - 1;
  bytes[place] = static_cast<std::uint8_t>(length);
  if (length < 0x80) return;
  Writer longer;
  longer.number(length);
  bytes[place] = longer.bytes.back();
  bytes.insert(bytes.begin() + static_cast<Index>(place), longer.bytes.begin(),
               longer.bytes.end() - 1);
}

std::uint64_t Reader::number() {
  std::uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const std::uint64_t byte = take(1)[0];
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  fail("a message has a number that is too long");
}

ByteView Reader::take(std::uint64_t count) {
  if (count > rest_.size()) fail("a message is cut short");
  return std::exchange(rest_, rest_.subspan(count)).first(count);
}

}  // namespace flat

#define MILLRACE_TRAVELS(Type)         \
  template Bytes flatten(const Type&); \
  template Type unflatten<Type>(ByteView)

MILLRACE_TRAVELS(Heartbeat);
MILLRACE_TRAVELS(Lease);
MILLRACE_TRAVELS(Summary);
MILLRACE_TRAVELS(Letter);
MILLRACE_TRAVELS(Post);
MILLRACE_TRAVELS(Bulletin);
MILLRACE_TRAVELS(CoordinatorReply);
MILLRACE_TRAVELS(SheetHead);
MILLRACE_TRAVELS(SheetTask);
MILLRACE_TRAVELS(std::optional<Manifest>);
MILLRACE_TRAVELS(std::vector<ShortAddress>);

}  // namespace millrace::inline protocol
