// The rounds of messages in which a sample's parts pass between ranks.
#pragma once

#include <vector>

#include "base/wrong_bits.hpp"
#include "messages/all_to_all.hpp"

namespace millrace::inline analysis {

// As WrongBits takes it. Each part of a sample is checked after its last use.
inline constexpr const char* kWaitingSample = "a sample for the statistics";

// Sends `message_for(member)` to each member, beginning with the next so that none is swamped.
template <class Make>
void send_to_each(AllToAll& exchange, const Make& message_for) {
  for (Index count = 1; count <= exchange.size(); ++count) {
    const Index member = (exchange.place() + count) % exchange.size();
    exchange.send(member, message_for(member));
  }
}

// One message from each member, so that they can be used in a fixed order. The first may wait long
// for the last, so each is summed as it arrives.
class WholeRound {
 public:
  void receive(auto& exchange) {
    messages_.resize(exchange.size());
    for (Index count = 0; count < exchange.size(); ++count) {
      Arrival arrival = exchange.receive();
      sum_ += checksum(arrival.message.bytes());
      messages_[arrival.from] = std::move(arrival.message);
    }
  }

  // By member.
  const std::vector<Message>& messages() const { return messages_; }
  const Message& operator[](Index member) const { return messages_[member]; }

  // After their last use. Throws WrongBits if one has changed.
  void release() {
    for (const Message& message : messages_) sum_ -= checksum(message.bytes());
    messages_.clear();
    require_same_sum(std::exchange(sum_, 0), 0, kWaitingSample);
  }

 private:
  std::vector<Message> messages_;
  std::uint64_t sum_ = 0;
};

}  // namespace millrace::inline analysis
