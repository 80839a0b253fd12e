// Large messages of a sample, which carry the sum of their values from end to end. So no moment of
// their copying, packing and unpacking goes unchecked.
#pragma once

#include <cstring>

#include "analysis/sampling/whole_round.hpp"
#include "base/bit_sum.hpp"
#include "base/error.hpp"

namespace millrace::inline analysis {

inline constexpr Index kBytesOfSum = sizeof(std::uint64_t);

// The values of a message that was allocated with room for their sum.
template <class Real>
std::span<Real> values_in(const Message& message) {
  return {reinterpret_cast<Real*>(message.bytes().data()),
          (message.size() - kBytesOfSum) / sizeof(Real)};
}
inline Message with_sum(Message message, std::uint64_t sum) {
  std::memcpy(message.bytes().last(kBytesOfSum).data(), &sum, kBytesOfSum);
  return message;
}

// As WholeRound, for such messages.
class SummedRound {
 public:
  template <class Real>
  void receive(auto& exchange) {
    messages_.resize(exchange.size());
    for (Index count = 0; count < exchange.size(); ++count) {
      Arrival arrival = exchange.receive();
      // Either machine may be at fault, so neither is accused.
      if (arrival.from != exchange.place() && !holds<Real>(arrival.message))
        fail("{} changed on its way between two ranks", kWaitingSample);
      messages_[arrival.from] = std::move(arrival.message);
    }
  }

  const Message& operator[](Index member) const { return messages_[member]; }

  // After their last use. Throws WrongBits if one has changed.
  template <class Real>
  void release() {
    if (!std::ranges::all_of(messages_, holds<Real>)) throw WrongBits(kWaitingSample);
    messages_.clear();
  }

 private:
  template <class Real>
  static bool holds(const Message& message) {
    std::uint64_t sum = 0;
    std::memcpy(&sum, message.bytes().last(kBytesOfSum).data(), kBytesOfSum);
    return bit_sum(values_in<Real>(message)) == sum;
  }

  std::vector<Message> messages_;
};

}  // namespace millrace::inline analysis
