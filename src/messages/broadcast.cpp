#include "messages/broadcast.hpp"

#include <algorithm>

namespace millrace::inline messages {
namespace {

constexpr Index kValuesInABroadcast = 512;

}  // namespace

Broadcast::Broadcast(Team& team)
    : is_first_(team.rank() == Rank(0)),
      largest_(team, Reduction::Over::job, Reduction::To::all, 0, kValuesInABroadcast) {}

// Each round has the count of all the bytes, and then some of them.
Bytes Broadcast::operator()(ByteView bytes) {
  Bytes received;
  std::vector<double> values(kValuesInABroadcast);
  do {
    std::ranges::fill(values, 0);
    if (is_first_) {
      const ByteView rest = bytes.subspan(received.size());
      values[0] = static_cast<double>(bytes.size());
      std::copy_n(rest.begin(), std::min(rest.size(), values.size() - 1), values.begin() + 1);
    }
    largest_.start(values);
    largest_.finish(values);
    const Index left = static_cast<Index>(values[0]) - std::ssize(received);
    for (const double byte : std::span(values).subspan(1, std::min(left, kValuesInABroadcast - 1)))
      received.push_back(static_cast<std::uint8_t>(byte));
  } while (static_cast<double>(received.size()) < values[0]);
  return received;
}

}  // namespace millrace::inline messages
